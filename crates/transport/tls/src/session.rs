//! A connection while rustls runs it: under TLS 1.3 until the first plain bytes have come, and under
//! TLS 1.2 for good. An edge sends its session tickets before any plain bytes, so rustls gets them.

use crate::keys::{SecretLog, Suite};
use crate::records::{Agreed, HEADER_LEN, PLAIN_MAX, Records, record_len};
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;

pub struct Session {
    pub connection: Connection,
    secrets: Arc<SecretLog>,
    fragment_max: Option<usize>,
    /// The header of the record that is arriving, and how much of that record rustls has been given.
    header: [u8; HEADER_LEN],
    given: usize,
    plain: VecDeque<u8>,
    has_ended: bool,
}

impl Session {
    pub fn client(config: &ClientConfig, host: &str) -> io::Result<Session> {
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let (mut own, secrets) = (config.clone(), SecretLog::before(&config.key_log));
        (own.key_log, own.enable_secret_extraction) = (secrets.clone(), true);
        let client = ClientConnection::new(Arc::new(own), name).map_err(io::Error::other)?;
        Ok(Session::new(client.into(), secrets, config.max_fragment_size))
    }

    pub fn server(config: &ServerConfig) -> io::Result<Session> {
        let (mut own, secrets) = (config.clone(), SecretLog::before(&config.key_log));
        (own.key_log, own.enable_secret_extraction) = (secrets.clone(), true);
        let server = ServerConnection::new(Arc::new(own)).map_err(io::Error::other)?;
        Ok(Session::new(server.into(), secrets, config.max_fragment_size))
    }

    fn new(connection: Connection, secrets: Arc<SecretLog>, fragment_max: Option<usize>) -> Self {
        let (header, given, plain, has_ended) = Default::default();
        Session { connection, secrets, fragment_max, header, given, plain, has_ended }
    }

    /// Copies out plain bytes. It gives 0 at the end of the stream, and `None` if more must be received.
    pub fn take_plain(&mut self, into: &mut [u8]) -> Option<usize> {
        (self.has_ended || !self.plain.is_empty()).then(|| self.plain.read(into).unwrap_or(0))
    }

    /// Gives rustls raw bytes, one record at a time. If it is time to [hand over](Self::hand_over), it
    /// stops at the end of a record and returns the rest.
    pub fn receive<'a>(&mut self, mut raw: &'a [u8]) -> io::Result<Option<&'a [u8]>> {
        while !raw.is_empty() && !self.has_ended {
            self.header.iter_mut().skip(self.given).zip(raw).for_each(|(to, from)| *to = *from);
            // A header that is not whole gives a wrong length, but one that is beyond `raw`.
            let left = record_len(&self.header) - self.given;
            let len = self.connection.read_tls(&mut &raw[..left.min(raw.len())])?;
            (raw, self.given) = (&raw[len..], if len == left { 0 } else { self.given + len });
            let state = self.connection.process_new_packets();
            let state = state.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
            self.has_ended = state.peer_has_closed();
            if state.plaintext_bytes_to_read() > 0 {
                let mut plain = vec![0; state.plaintext_bytes_to_read()];
                self.connection.reader().read_exact(&mut plain)?;
                self.plain.extend(plain);
                if self.suite().is_some() {
                    return Ok(Some(raw));
                }
            }
        }
        Ok(None)
    }

    fn suite(&self) -> Option<Suite> {
        Suite::of(self.connection.negotiated_cipher_suite()?.suite())
    }

    /// Takes the keys out of rustls. `unread` are the raw bytes that it has not been given.
    pub fn hand_over(mut self, unread: &[u8]) -> io::Result<Records> {
        let lacking = || io::Error::other("rustls did not show the connection's secrets");
        let is_client = matches!(self.connection, Connection::Client(_));
        let secrets = self.suite().and_then(|suite| self.secrets.take(suite));
        let [client, server, exporter] = secrets.ok_or_else(lacking)?;
        let (mut ours, mut theirs) = if is_client { (client, server) } else { (server, client) };

        // rustls holds its answer to a key update back until the next write.
        let _ = self.connection.writer().write(&[])?;
        let mut unsent = Vec::new();
        self.transmit(&mut unsent)?;
        let peer_certificates = self.connection.peer_certificates().map(<[_]>::to_vec);
        let in_use = self.connection.dangerous_extract_secrets().map_err(io::Error::other)?;
        let sealer = ours.catch_up(&in_use.tx).ok_or_else(lacking)?;
        let opener = theirs.catch_up(&in_use.rx).ok_or_else(lacking)?;
        let plain_max = self.fragment_max.map_or(PLAIN_MAX, |max| max - HEADER_LEN);
        let agreed = Agreed { is_client, ours, theirs, exporter, peer_certificates };
        let mut records = Records::new(sealer, opener, agreed, plain_max, unsent);
        records.begin_with(self.plain.into(), unread);
        Ok(records)
    }

    pub fn send(&mut self, socket: &mut impl Write, bytes: &[u8]) -> io::Result<usize> {
        self.transmit(socket)?;
        let mut taken = 0;
        while taken < bytes.len()
            && (self.connection.is_handshaking() || !self.connection.wants_write())
        {
            match self.connection.writer().write(&bytes[taken..])? {
                0 => break,
                len => taken += len,
            }
            self.transmit(socket)?;
        }
        Ok(taken)
    }

    pub fn close(mut self, socket: &mut impl Write) {
        self.connection.send_close_notify();
        self.transmit(socket).ok();
    }

    /// Writes as many of the waiting records as the socket takes.
    pub fn transmit(&mut self, socket: &mut impl Write) -> io::Result<()> {
        while self.connection.wants_write() {
            match self.connection.write_tls(socket) {
                Ok(0) => break,
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
