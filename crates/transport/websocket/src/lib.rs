//! A byte stream in WebSocket frames (RFC 6455), for the servers and the Rust SDK alike. The stream
//! is the concatenation of the binary messages, which may be cut anywhere.
//!
//! `tungstenite` parses and formats the headers. Its own socket is not used, since it gathers whole
//! messages in buffers of each connection, and draws masks from thread-local storage, which is gone
//! by the time that an `atexit` handler runs.

#![forbid(unsafe_code)]
#![deny(missing_docs)]

use std::io::{self, Cursor, ErrorKind};
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

/// The longest message that a server accepts. It holds a few chunks of a snapshot, or a full window
/// of inputs.
const CLIENT_MESSAGE_MAX: u64 = 128 * 1024;

const HEADER_MAX: usize = 14;
const CONTROL_PAYLOAD_MAX: usize = 125;
const NORMAL_CLOSURE: [u8; 2] = 1000u16.to_be_bytes();

/// One end of a WebSocket, after the upgrade.
#[derive(Default)]
pub struct Framer {
    is_client: bool,
    /// Whether a frame that continues the last message is due.
    is_in_message: bool,
    /// The mask of the present frame, turned so that it begins at the next byte.
    mask: [u8; 4],
    frame_left: u64,
    message_len: u64,
    /// The beginning of a header, or of a control frame.
    partial: Vec<u8>,
}

impl Framer {
    /// The end that dialled, which masks what it sends.
    pub fn client() -> Framer {
        Framer { is_client: true, ..Framer::default() }
    }

    /// The end that accepted.
    pub fn server() -> Framer {
        Framer::default()
    }

    /// Appends `bytes` to `out` as one message. Only a client can fail, if it gets no random mask.
    pub fn wrap(&self, bytes: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
        self.put(OpCode::Data(Data::Binary), bytes, out)
    }

    /// Appends a text message, which is no part of the stream.
    pub fn wrap_text(&self, text: &str, out: &mut Vec<u8>) -> io::Result<()> {
        self.put(OpCode::Data(Data::Text), text.as_bytes(), out)
    }

    /// Appends the frame that closes the connection.
    pub fn close(&self, out: &mut Vec<u8>) -> io::Result<()> {
        self.put(OpCode::Control(Control::Close), &NORMAL_CLOSURE, out)
    }

    /// Takes `bytes` from the socket, moves what they carry to their front, and returns its length.
    /// It also returns why the connection has ended after that, if it has. Frames that must be sent
    /// in answer are appended to `answers`.
    pub fn unwrap(&mut self, bytes: &mut [u8], answers: &mut Vec<u8>) -> (usize, io::Result<()>) {
        let (mut carried, mut at) = (0, 0);
        while at < bytes.len() {
            if self.frame_left == 0 {
                match self.gather_head(&bytes[at..], answers) {
                    Ok(taken) => at += taken,
                    Err(error) => return (carried, Err(error)),
                }
            }
            let len = self.frame_left.min((bytes.len() - at) as u64) as usize;
            bytes.copy_within(at..at + len, carried);
            if !self.is_client {
                apply_mask(self.mask, &mut bytes[carried..carried + len]);
                self.mask.rotate_left(len % 4);
            }
            (carried, at, self.frame_left) =
                (carried + len, at + len, self.frame_left - len as u64);
        }
        (carried, Ok(()))
    }

    /// Like `take_head`, for a head that may come in pieces. Returns how many of `bytes` it took.
    fn gather_head(&mut self, bytes: &[u8], answers: &mut Vec<u8>) -> io::Result<usize> {
        let bytes = &bytes[..bytes.len().min(HEADER_MAX + CONTROL_PAYLOAD_MAX)];
        let earlier = std::mem::take(&mut self.partial);
        let so_far = if earlier.is_empty() { bytes } else { &[&earlier, bytes].concat() };
        Ok(match self.take_head(so_far, answers)? {
            Some(len) => len - earlier.len(),
            None => {
                self.partial = so_far.to_vec();
                bytes.len()
            }
        })
    }

    /// Takes the header of a message's frame, or a whole control frame. Returns its length, if it has all come.
    fn take_head(&mut self, bytes: &[u8], answers: &mut Vec<u8>) -> io::Result<Option<usize>> {
        let mut cursor = Cursor::new(bytes);
        let Some((header, len)) = FrameHeader::parse(&mut cursor).map_err(io::Error::other)? else {
            return Ok(None);
        };
        let header_len = cursor.position() as usize;
        if header.mask.is_some() == self.is_client || header.rsv1 || header.rsv2 || header.rsv3 {
            return Err(violation("is wrongly masked, or has an extension"));
        }
        match (header.opcode, self.is_in_message) {
            (OpCode::Data(Data::Binary), false) => self.message_len = len,
            (OpCode::Data(Data::Continue), true) => {
                self.message_len = self.message_len.saturating_add(len);
            }
            (OpCode::Data(_), _) => return Err(violation("is not binary, or is out of order")),
            (OpCode::Control(_), _) if !header.is_final || len > CONTROL_PAYLOAD_MAX as u64 => {
                return Err(violation("is too long for a control frame"));
            }
            (OpCode::Control(kind), _) => {
                let Some(payload) = bytes[header_len..].get(..len as usize) else {
                    return Ok(None);
                };
                let mut payload = payload.to_vec();
                apply_mask(header.mask.unwrap_or_default(), &mut payload);
                self.answer(kind, &payload, answers)?;
                return Ok(Some(header_len + payload.len()));
            }
        }
        if !self.is_client && self.message_len > CLIENT_MESSAGE_MAX {
            return Err(violation("makes its message too long"));
        }
        (self.frame_left, self.is_in_message) = (len, !header.is_final);
        self.mask = header.mask.unwrap_or_default();
        Ok(Some(header_len))
    }

    fn answer(&self, kind: Control, payload: &[u8], answers: &mut Vec<u8>) -> io::Result<()> {
        match kind {
            Control::Ping => self.put(OpCode::Control(Control::Pong), payload, answers),
            Control::Pong => Ok(()),
            Control::Close | Control::Reserved(_) => {
                self.close(answers)?;
                Err(io::Error::new(ErrorKind::UnexpectedEof, "the other end hung up"))
            }
        }
    }

    fn put(&self, opcode: OpCode, payload: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
        let mask = self.is_client.then(getrandom::u32).transpose();
        let mask = mask.map_err(|error| io::Error::other(error.to_string()))?.map(u32::to_ne_bytes);
        let header = FrameHeader { opcode, mask, ..FrameHeader::default() };
        header.format(payload.len() as u64, out).map_err(io::Error::other)?;
        let start = out.len();
        out.extend_from_slice(payload);
        mask.into_iter().for_each(|mask| apply_mask(mask, &mut out[start..]));
        Ok(())
    }
}

fn apply_mask(mask: [u8; 4], bytes: &mut [u8]) {
    let xor = |word: &mut [u8]| word.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
    let (words, rest) = bytes.as_chunks_mut::<4>();
    words.iter_mut().for_each(|word| xor(word));
    xor(rest);
}

fn violation(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("a WebSocket frame {what}"))
}
