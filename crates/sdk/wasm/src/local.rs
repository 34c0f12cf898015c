//! A match with no server. Its module is apart from the client's, so the two exchange only bytes.

use crate::settings::{GivenPass, Spec};
use crate::{at, from_js, to_js};
use ironfield_client::protocol::replay::Codec;
use ironfield_client::protocol::{MatchSpec, Seat};
use ironfield_client::{self as core, ConnId};
use tsify::Ts;
use wasm_bindgen::prelude::*;

#[wasm_bindgen(js_name = defaultSpec)]
pub fn default_spec(seats: Option<u8>) -> Ts<Spec> {
    to_js(Spec(seats.map(MatchSpec::with_seats).unwrap_or_default()))
}

#[wasm_bindgen]
pub struct LocalMatch(core::LocalMatch);

#[wasm_bindgen]
impl LocalMatch {
    #[wasm_bindgen(constructor)]
    pub fn new(spec: Ts<Spec>, unix_s: f64) -> Result<LocalMatch, JsValue> {
        let made = core::LocalMatch::new(from_js("the spec", spec)?.0, unix_s as u64);
        Ok(LocalMatch(made.map_err(JsError::from)?))
    }

    pub fn pass(&mut self, seat: u8) -> Result<Ts<GivenPass>, JsError> {
        Ok(to_js(GivenPass(self.0.pass(Seat(seat))?)))
    }

    pub fn open(&mut self) -> u64 {
        self.0.open().0
    }

    pub fn close(&mut self, conn: u64) {
        self.0.close(ConnId(conn));
    }

    #[wasm_bindgen(js_name = closeSeat)]
    pub fn close_seat(&mut self, seat: u8) {
        self.0.close_seat(Seat(seat));
    }

    pub fn write(&mut self, conn: u64, bytes: &[u8]) {
        self.0.write(ConnId(conn), bytes);
    }

    pub fn read(&mut self, conn: u64) -> Vec<u8> {
        self.0.read(ConnId(conn))
    }

    pub fn tick(&mut self, now: f64) {
        self.0.tick(at(now));
    }

    pub fn replay(&self) -> Vec<u8> {
        self.0.replay().write(Codec::Plain)
    }
}
