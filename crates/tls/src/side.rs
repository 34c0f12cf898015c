//! Runs rustls's unbuffered state machine, a client's or a server's, until it has to wait.

use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::server::{ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{ConnectionState, EncodeError, EncodeTlsData, UnbufferedStatus};
use rustls::unbuffered::{EncryptError, WriteTraffic};

/// More than the headers and tags of the longest send, and a change of keys before it.
const OVERHEAD_BYTES: usize = 256;

type Error = Box<dyn std::error::Error + Send + Sync>;

pub enum Side {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

/// What to encrypt, if the handshake has come far enough.
#[derive(Clone, Copy)]
pub enum Saying<'a> {
    Nothing,
    Data(&'a [u8]),
    Goodbye,
}

/// In the order of a connection's life.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    Handshaking,
    Open,
    PeerClosed,
    Failed,
}

impl Side {
    /// Gives `heard` all that `incoming` holds, and adds to `outgoing` what is to be sent, even if it
    /// fails. Returns the end of `incoming`, with which the next run must begin.
    pub fn run<'i>(
        &mut self,
        incoming: &'i mut [u8],
        heard: impl FnMut(&[u8]),
        saying: Saying,
        outgoing: &mut Vec<u8>,
    ) -> Result<(Phase, &'i [u8]), Error> {
        match self {
            Side::Client(client) => run(client, incoming, heard, saying, outgoing),
            Side::Server(server) => run(server, incoming, heard, saying, outgoing),
        }
    }
}

/// rustls gives both sides this method, but no trait for it.
trait Machine {
    type Data;
    fn step<'c, 'i>(&'c mut self, incoming: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Data>;
    /// Whether it holds a record that is ready to go.
    fn has_record(&self) -> bool;
}

impl Machine for UnbufferedClientConnection {
    type Data = ClientConnectionData;
    fn step<'c, 'i>(&'c mut self, incoming: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Data> {
        self.process_tls_records(incoming)
    }
    fn has_record(&self) -> bool {
        self.wants_write()
    }
}

impl Machine for UnbufferedServerConnection {
    type Data = ServerConnectionData;
    fn step<'c, 'i>(&'c mut self, incoming: &'i mut [u8]) -> UnbufferedStatus<'c, 'i, Self::Data> {
        self.process_tls_records(incoming)
    }
    fn has_record(&self) -> bool {
        self.wants_write()
    }
}

fn run<'i>(
    machine: &mut impl Machine,
    mut incoming: &'i mut [u8],
    mut heard: impl FnMut(&[u8]),
    saying: Saying,
    outgoing: &mut Vec<u8>,
) -> Result<(Phase, &'i [u8]), Error> {
    let mut open = Phase::Open;
    loop {
        let UnbufferedStatus { mut discard, state } = machine.step(incoming);
        let mut stop = None;
        match state {
            Ok(ConnectionState::ReadTraffic(mut traffic)) => {
                while let Some(record) = traffic.next_record().transpose()? {
                    discard += record.discard;
                    heard(record.payload);
                }
            }
            Ok(ConnectionState::EncodeTlsData(record)) => encode(record, outgoing)?,
            Ok(ConnectionState::TransmitTlsData(records)) => records.done(),
            Ok(ConnectionState::WriteTraffic(traffic)) => {
                encrypt(traffic, saying, outgoing)?;
                stop = Some(open);
            }
            Ok(ConnectionState::BlockedHandshake) if open == Phase::Open => {
                stop = Some(Phase::Handshaking);
            }
            Ok(ConnectionState::PeerClosed) => open = Phase::PeerClosed,
            Ok(_) => return Err("the TLS connection is closed".into()),
            Err(error) => {
                while machine.has_record()
                    && let Ok(ConnectionState::EncodeTlsData(alert)) = machine.step(incoming).state
                {
                    encode(alert, outgoing)?;
                }
                return Err(error.into());
            }
        }
        incoming = &mut incoming[discard..];
        if let Some(phase) = stop {
            return Ok((phase, incoming));
        }
    }
}

fn encode<D>(mut record: EncodeTlsData<D>, outgoing: &mut Vec<u8>) -> Result<(), EncodeError> {
    let Err(EncodeError::InsufficientSize(size)) = record.encode(&mut []) else { return Ok(()) };
    append(outgoing, size.required_size, |room| record.encode(room))
}

fn encrypt<D>(
    mut traffic: WriteTraffic<D>,
    saying: Saying,
    outgoing: &mut Vec<u8>,
) -> Result<(), EncryptError> {
    match saying {
        Saying::Nothing => Ok(()),
        Saying::Data(data) => {
            append(outgoing, data.len() + OVERHEAD_BYTES, |room| traffic.encrypt(data, room))
        }
        Saying::Goodbye => {
            append(outgoing, OVERHEAD_BYTES, |room| traffic.queue_close_notify(room))
        }
    }
}

fn append<E>(
    outgoing: &mut Vec<u8>,
    len_max: usize,
    write: impl FnOnce(&mut [u8]) -> Result<usize, E>,
) -> Result<(), E> {
    let start = outgoing.len();
    outgoing.resize(start + len_max, 0);
    let written = write(&mut outgoing[start..]);
    outgoing.truncate(start + written.as_ref().map_or(0, |&len| len));
    written.map(drop)
}
