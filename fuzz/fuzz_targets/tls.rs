//! The TLS driver, as a server or a client, against a peer whose records are spoilt on their way.
//! It may be read, sent to and closed in any state. Until it fails, it reads just what the peer
//! said.
#![no_main]

use arbitrary::Arbitrary;
use ironfield_fuzz::Edit;
use ironfield_transport_tls::{PROVIDER, Tls};
use rustls::pki_types::PrivateKeyDer;
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore};
use rustls::{ServerConfig, ServerConnection};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::sync::{Arc, LazyLock};

const HOST: &str = "edge.test";

static IDENTITY: LazyLock<rcgen::CertifiedKey<rcgen::KeyPair>> =
    LazyLock::new(|| rcgen::generate_simple_self_signed([HOST.into()]).unwrap());

#[derive(Arbitrary, Debug)]
struct Input {
    we_serve: bool,
    is_old: bool,
    has_short_records: bool,
    steps: Vec<Step>,
}

#[derive(Arbitrary, Debug)]
enum Step {
    /// The peer hears us and answers, and we read that with this much room.
    Exchange(Option<Edit>, u16),
    Inject(Vec<u8>),
    Send(u16),
    Room(u16),
    PeerSends(u16),
    PeerChangesKeys,
    PeerCloses,
}

struct Socket {
    incoming: VecDeque<u8>,
    outgoing: Vec<u8>,
    room: usize,
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.incoming.is_empty() {
            return Err(ErrorKind::WouldBlock.into());
        }
        self.incoming.read(buffer)
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match bytes.len().min(self.room - self.outgoing.len().min(self.room)) {
            0 => Err(ErrorKind::WouldBlock.into()),
            len => self.outgoing.write(&bytes[..len]),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn ends(input: &Input) -> (Tls, Connection) {
    let versions = [if input.is_old { &TLS12 } else { &TLS13 }];
    let certificate = IDENTITY.cert.der().clone();
    let key = PrivateKeyDer::try_from(IDENTITY.signing_key.serialize_der()).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(certificate.clone()).unwrap();
    let server = ServerConfig::builder_with_provider(PROVIDER.clone());
    let server = server.with_protocol_versions(&versions).unwrap().with_no_client_auth();
    let mut server = server.with_single_cert(vec![certificate], key).unwrap();
    let client = ClientConfig::builder_with_provider(PROVIDER.clone());
    let client = client.with_protocol_versions(&versions).unwrap();
    let mut client = client.with_root_certificates(roots).with_no_client_auth();
    let record_max = input.has_short_records.then_some(64);
    if input.we_serve {
        client.max_fragment_size = record_max;
        let theirs = ClientConnection::new(Arc::new(client), HOST.try_into().unwrap());
        (Tls::server(Arc::new(server)).unwrap(), theirs.unwrap().into())
    } else {
        server.max_fragment_size = record_max;
        let theirs = ServerConnection::new(Arc::new(server));
        (Tls::client(Arc::new(client), HOST).unwrap(), theirs.unwrap().into())
    }
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let (mut ours, mut theirs) = ends(&input);
    let mut socket = Socket { incoming: VecDeque::new(), outgoing: Vec::new(), room: 1 << 16 };
    let (mut said, mut heard) = (Vec::new(), Vec::new());
    let (mut is_deaf, mut has_failed) = (false, false);
    for step in input.steps.iter().take(64) {
        match step {
            Step::Exchange(edit, room) => {
                let mut records = &std::mem::take(&mut socket.outgoing)[..];
                while !is_deaf && theirs.read_tls(&mut records).is_ok_and(|len| len > 0) {
                    is_deaf = theirs.process_new_packets().is_err();
                    theirs.reader().read_to_end(&mut Vec::new()).ok();
                }
                let mut answer = Vec::new();
                while theirs.write_tls(&mut answer).is_ok_and(|len| len > 0) {}
                edit.iter().for_each(|edit| edit.apply(&mut answer));
                socket.incoming.extend(answer);
                let mut room = vec![0; 1 + usize::from(*room)];
                loop {
                    match ours.read(&mut socket, &mut room) {
                        Ok(0) => break,
                        Ok(_) if has_failed => {}
                        Ok(len) => heard.extend_from_slice(&room[..len]),
                        Err(error) => break has_failed |= error.kind() != ErrorKind::WouldBlock,
                    }
                }
            }
            Step::Inject(bytes) => socket.incoming.extend(bytes),
            Step::Send(len) => _ = ours.send(&mut socket, &vec![7; usize::from(*len)]),
            Step::Room(room) => socket.room = usize::from(*room),
            Step::PeerSends(len) => {
                let bytes: Vec<u8> = (0..*len / 16).map(|n| (n % 251) as u8).collect();
                said.extend_from_slice(&bytes[..theirs.writer().write(&bytes).unwrap_or(0)]);
            }
            Step::PeerChangesKeys => _ = theirs.refresh_traffic_keys(),
            Step::PeerCloses => {
                theirs.send_close_notify();
                // rustls asserts that it sends no alert after this one.
                is_deaf = true;
            }
        }
    }
    assert!(said.starts_with(&heard));
    ours.send(&mut socket, b"a turn").ok();
    ours.close(&mut socket);
});
