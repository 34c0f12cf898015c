//! TLS 1.3 after its handshake: records, key updates and alerts (RFC 8446, sections 4.6.3, 5 and 6).
//!
//! A short record is sealed on the stack, and whole records are opened in the reader's own buffer. So
//! a connection that keeps up has no buffer, and a turn touches only one key and a few words.

use crate::keys::{Cipher, Secret, TAG_LEN};
use rustls::AlertDescription as Alert;
use rustls::pki_types::CertificateDer;
use std::io::{self, ErrorKind, Read, Write};
use std::ops::Range;

pub const HEADER_LEN: usize = 5;
pub const PLAIN_MAX: usize = 1 << 14;
const RECORD_MAX: usize = HEADER_LEN + PLAIN_MAX + 256;

/// What a record adds to its contents: the header, their type and the tag.
const OVERHEAD: usize = HEADER_LEN + 1 + TAG_LEN;

// The types of records' contents, and of the messages in handshake records.
const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const DATA: u8 = 23;
const NEW_SESSION_TICKET: u8 = 4;
const KEY_UPDATE: u8 = 24;

/// The most plain bytes that are sealed on the stack.
const SHORT_MAX: usize = 1024 - OVERHEAD;

/// The most plain bytes that are sealed before the socket has taken the earlier ones.
const BATCH_MAX: usize = 64 << 10;

/// The most records in a row that may carry no data.
const IDLE_RECORDS_MAX: u8 = 64;

pub fn record_len(header: &[u8; HEADER_LEN]) -> usize {
    HEADER_LEN + usize::from(u16::from_be_bytes([header[3], header[4]]))
}

/// What the handshake settled. A record of data needs none of it.
pub struct Agreed {
    pub is_client: bool,
    pub ours: Secret,
    pub theirs: Secret,
    pub exporter: Secret,
    pub peer_certificates: Option<Vec<CertificateDer<'static>>>,
}

/// Why nothing more can be read.
#[derive(Clone, Copy)]
enum End {
    Closed,
    Told(Alert),
    Refused(Alert),
}

#[repr(C)]
pub struct Records {
    progress: Progress,
    sealer: Cipher,
    opener: Cipher,
    agreed: Box<Agreed>,
}

#[derive(Default)]
struct Progress {
    /// Sealed records that the socket has not taken.
    unsent: Vec<u8>,
    plain_max: usize,
    owes_update: bool,
    idle_records: u8,
    end: Option<End>,
    /// The bytes in `plain`, which the reader has yet to take, and then the beginning of a record.
    held: Vec<u8>,
    plain: Range<usize>,
    /// The beginning of a handshake message.
    message: Vec<u8>,
}

impl Records {
    pub fn new(
        sealer: Cipher,
        opener: Cipher,
        agreed: Agreed,
        plain_max: usize,
        unsent: Vec<u8>,
    ) -> Records {
        let progress = Progress { unsent, plain_max, ..Progress::default() };
        Records { progress, sealer, opener, agreed: Box::new(agreed) }
    }

    /// Takes what had arrived by the handover: `plain` bytes, and the `raw` ones after them.
    pub fn begin_with(&mut self, plain: Vec<u8>, raw: &[u8]) {
        (self.progress.plain, self.progress.held) = (0..plain.len(), plain);
        self.open_with_held(raw);
    }

    pub fn agreed(&self) -> &Agreed {
        &self.agreed
    }

    pub fn has_unsent(&self) -> bool {
        !self.progress.unsent.is_empty()
    }

    pub fn prefetch(&self, is_write: bool) {
        ironfield_prefetch::value(&self.progress);
        ironfield_prefetch::value(if is_write { &self.sealer } else { &self.opener });
    }

    pub fn send(&mut self, socket: &mut impl Write, bytes: &[u8]) -> io::Result<usize> {
        self.transmit(socket)?;
        if bytes.is_empty() || self.has_unsent() {
            return Ok(0);
        }
        self.failure()?;
        let plain_max = self.progress.plain_max;
        if bytes.len() <= SHORT_MAX.min(plain_max) && !self.needs_new_key() {
            let record = &mut [0; SHORT_MAX + OVERHEAD][..bytes.len() + OVERHEAD];
            seal(&mut self.sealer, DATA, bytes, record);
            let written = write_some(socket, record)?;
            self.progress.unsent.extend_from_slice(&record[written..]);
            return Ok(bytes.len());
        }
        let mut taken = 0;
        while taken < bytes.len() && !self.has_unsent() {
            for piece in bytes[taken..bytes.len().min(taken + BATCH_MAX)].chunks(plain_max) {
                if self.needs_new_key() {
                    self.queue(HANDSHAKE, &[KEY_UPDATE, 0, 0, 1, 0]);
                    (self.sealer, self.progress.owes_update) = (self.agreed.ours.update(), false);
                }
                self.queue(DATA, piece);
                taken += piece.len();
            }
            self.transmit(socket)?;
        }
        Ok(taken)
    }

    pub fn close(mut self, socket: &mut impl Write) {
        if self.failure().is_ok() {
            self.queue(ALERT, &[1, Alert::CloseNotify.into()]);
        }
        self.transmit(socket).ok();
    }

    fn needs_new_key(&self) -> bool {
        self.progress.owes_update || self.sealer.is_worn()
    }

    fn queue(&mut self, kind: u8, contents: &[u8]) {
        let unsent = &mut self.progress.unsent;
        let start = unsent.len();
        unsent.resize(start + contents.len() + OVERHEAD, 0);
        seal(&mut self.sealer, kind, contents, &mut unsent[start..]);
    }

    fn transmit(&mut self, socket: &mut impl Write) -> io::Result<()> {
        if self.has_unsent() {
            let written = write_some(socket, &self.progress.unsent)?;
            discard(&mut self.progress.unsent, written);
        }
        Ok(())
    }

    pub fn read(&mut self, socket: &mut (impl Read + Write), into: &mut [u8]) -> io::Result<usize> {
        loop {
            // As in the handshake, errors in writing are left for `send` to report.
            self.transmit(socket).ok();
            let Progress { held, plain, end, .. } = &mut self.progress;
            if plain.start < plain.end {
                let len = (&held[plain.clone()]).read(into)?;
                plain.start += len;
                if plain.start == plain.end {
                    discard(held, std::mem::take(plain).end);
                }
                return Ok(len);
            } else if end.is_some() {
                return self.failure().map(|()| 0);
            }
            match socket.read(into)? {
                0 => return Ok(0),
                len if held.is_empty() => {
                    let (plain_len, opened) = self.open(&mut into[..len]);
                    self.progress.held.extend_from_slice(&into[opened..len]);
                    if plain_len > 0 {
                        return Ok(plain_len);
                    }
                }
                len => self.open_with_held(&into[..len]),
            }
        }
    }

    fn open_with_held(&mut self, raw: &[u8]) {
        let (mut held, start) = (std::mem::take(&mut self.progress.held), self.progress.plain.end);
        held.extend_from_slice(raw);
        let (plain_len, opened) = self.open(&mut held[start..]);
        held.drain(start + plain_len..start + opened);
        (self.progress.held, self.progress.plain.end) = (held, start + plain_len);
    }

    /// Opens the whole records in `raw`, and moves their data to its front. Returns the lengths of
    /// that data and of those records.
    fn open(&mut self, raw: &mut [u8]) -> (usize, usize) {
        let (mut plain_len, mut opened) = (0, 0);
        while self.progress.end.is_none()
            && let Some((header, rest)) = raw[opened..].split_first_chunk_mut()
        {
            let len = record_len(header);
            let data_len = match rest.get_mut(..len - HEADER_LEN) {
                _ if header[0] != DATA => Err(End::Refused(Alert::UnexpectedMessage)),
                _ if len > RECORD_MAX => Err(End::Refused(Alert::RecordOverflow)),
                Some(body) => self.open_record(header, body),
                None => break,
            };
            match data_len {
                Ok(data_len) => {
                    raw.copy_within(opened + HEADER_LEN..opened + HEADER_LEN + data_len, plain_len);
                    (plain_len, opened) = (plain_len + data_len, opened + len);
                }
                Err(end) => {
                    if let End::Refused(alert) = end {
                        self.queue(ALERT, &[2, alert.into()]);
                    }
                    (self.progress.end, opened) = (Some(end), raw.len());
                }
            }
        }
        (plain_len, opened)
    }

    /// Returns how much data is now at the front of `body`.
    fn open_record(&mut self, header: &[u8], body: &mut [u8]) -> Result<usize, End> {
        let padded = self.opener.open(header, body).ok_or(End::Refused(Alert::BadRecordMac))?;
        if padded.len() > PLAIN_MAX + 1 {
            return Err(End::Refused(Alert::RecordOverflow));
        }
        let unexpected = End::Refused(Alert::UnexpectedMessage);
        let len = padded.iter().rposition(|&byte| byte != 0).ok_or(unexpected)?;
        match (padded[len], &padded[..len]) {
            (HANDSHAKE, part @ [_, ..]) => self.take_messages(part).ok_or(unexpected)?,
            _ if !self.progress.message.is_empty() => return Err(unexpected),
            (DATA, []) => {}
            (DATA, _) => {
                self.progress.idle_records = 0;
                return Ok(len);
            }
            (ALERT, &[_level, alert]) => match alert.into() {
                Alert::UserCanceled => {}
                Alert::CloseNotify => return Err(End::Closed),
                alert => return Err(End::Told(alert)),
            },
            _ => return Err(unexpected),
        }
        self.progress.idle_records += 1;
        if self.progress.idle_records > IDLE_RECORDS_MAX { Err(unexpected) } else { Ok(0) }
    }

    /// Gives `None` if the other end has sent a message that it may not.
    #[cold]
    fn take_messages(&mut self, part: &[u8]) -> Option<()> {
        let Progress { message, owes_update, .. } = &mut self.progress;
        message.extend_from_slice(part);
        while message.len() > 4 {
            let len = match message[..] {
                // Nothing may follow it in its record, since that would be under the old key.
                [KEY_UPDATE, 0, 0, 1, asks_for_ours @ (0 | 1)] => {
                    *owes_update |= asks_for_ours == 1;
                    self.opener = self.agreed.theirs.update();
                    message.len()
                }
                // A client need not use a ticket.
                [NEW_SESSION_TICKET, 0, high, low, ..] if self.agreed.is_client => {
                    4 + usize::from(u16::from_be_bytes([high, low]))
                }
                _ => return None,
            };
            if message.len() < len {
                break;
            }
            discard(message, len);
        }
        Some(())
    }

    fn failure(&self) -> io::Result<()> {
        let error = match self.progress.end {
            None | Some(End::Closed) => return Ok(()),
            Some(End::Told(alert)) => rustls::Error::AlertReceived(alert),
            Some(End::Refused(Alert::BadRecordMac)) => rustls::Error::DecryptError,
            Some(End::Refused(Alert::RecordOverflow)) => rustls::Error::PeerSentOversizedRecord,
            Some(End::Refused(_)) => {
                rustls::InvalidMessage::UnexpectedMessage("after the handshake").into()
            }
        };
        Err(io::Error::new(ErrorKind::InvalidData, error))
    }
}

/// Fills `record`, which must be [`OVERHEAD`] longer than `contents`.
fn seal(sealer: &mut Cipher, kind: u8, contents: &[u8], record: &mut [u8]) {
    let (header, body) = record.split_at_mut(HEADER_LEN);
    let [high, low] = (body.len() as u16).to_be_bytes();
    header.copy_from_slice(&[DATA, 3, 3, high, low]);
    body[..contents.len()].copy_from_slice(contents);
    body[contents.len()] = kind;
    sealer.seal(header, body);
}

/// Writes until the socket is full, and returns how much it took.
fn write_some(socket: &mut impl Write, bytes: &[u8]) -> io::Result<usize> {
    let mut written = 0;
    while written < bytes.len() {
        match socket.write(&bytes[written..]) {
            Ok(0) => break,
            Ok(len) => written += len,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            Err(error) => return Err(error),
        }
    }
    Ok(written)
}

/// Removes the first `len` bytes, and frees the buffer if that was all.
fn discard(buffer: &mut Vec<u8>, len: usize) {
    if len == buffer.len() { *buffer = Vec::new() } else { drop(buffer.drain(..len)) }
}
