//! The copies of one WebSocket's bytes, which travel over WebTransport.

use crate::at;
use ironfield_protocol::copies::{Copier, Header, Merger};
use js_sys::Uint8Array;
use wasm_bindgen::prelude::*;

/// Both directions of one WebSocket. It must be shown every byte of each.
#[wasm_bindgen]
#[derive(Default)]
pub struct Copies {
    merger: Merger,
    /// It is there while a session is open.
    copier: Option<Copier>,
    written: u64,
}

#[wasm_bindgen]
impl Copies {
    #[wasm_bindgen(constructor)]
    pub fn new() -> Copies {
        Copies::default()
    }

    #[wasm_bindgen(js_name = setOpen)]
    pub fn set_open(&mut self, is_open: bool) {
        self.copier = is_open.then(Copier::default);
    }

    /// Takes the WebSocket's next bytes, and returns those that are new.
    #[wasm_bindgen(js_name = readMessage)]
    pub fn read_message(&mut self, bytes: &[u8]) -> Vec<u8> {
        self.merger.push_reliable(bytes);
        self.unread()
    }

    /// Takes a datagram, and returns the bytes that now follow those returned before.
    #[wasm_bindgen(js_name = readDatagram)]
    pub fn read_datagram(&mut self, now: f64, datagram: &[u8]) -> Vec<u8> {
        if let Some((copier, (header, data))) = self.copier.as_mut().zip(Header::parse(datagram)) {
            copier.note_arrival(at(now), header);
            self.merger.push_copy(header.offset, data, u64::MAX);
        }
        self.unread()
    }

    fn unread(&mut self) -> Vec<u8> {
        let mut bytes = vec![0; self.merger.unread_len()];
        self.merger.read(&mut bytes);
        bytes
    }

    /// Takes what is sent on the WebSocket, and returns the datagrams to send.
    pub fn write(&mut self, now: f64, bytes: &[u8]) -> Vec<Uint8Array> {
        let mut datagrams = Vec::new();
        if let Some(copier) = &mut self.copier {
            copier.write(at(now), self.written, bytes, |it| datagrams.push(it[..].into()));
        }
        self.written += bytes.len() as u64;
        datagrams
    }

    /// When `duplicate` is due.
    #[wasm_bindgen(getter, js_name = duplicateAt)]
    pub fn duplicate_at(&self) -> Option<f64> {
        Some(self.copier.as_ref()?.duplicate_at()?.as_nanos() as f64 / 1e6)
    }

    pub fn duplicate(&mut self, now: f64) -> Vec<Uint8Array> {
        let mut datagrams = Vec::new();
        if let Some(copier) = &mut self.copier {
            copier.duplicate(at(now), |it| datagrams.push(it[..].into()));
        }
        datagrams
    }
}
