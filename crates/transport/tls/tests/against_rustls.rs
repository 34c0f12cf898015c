//! Runs our client and our server against a plain rustls connection, over a socket that splits
//! writes and stalls at random.

use fastrand::Rng;
use ironfield_transport_tls::{PROVIDER, Tls};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::PrivateKeyDer;
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, ClientConnection, Connection, RootCertStore};
use rustls::{ServerConfig, ServerConnection, SupportedProtocolVersion};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;

const HOST: &str = "edge.test";

struct Socket {
    incoming: VecDeque<u8>,
    outgoing: Vec<u8>,
    /// The most that one call moves. One call in four moves nothing.
    piece_max: usize,
    rng: Rng,
}

impl Socket {
    fn piece(&mut self, wanted: usize) -> io::Result<usize> {
        if wanted == 0 || self.rng.u8(..4) == 0 {
            return Err(ErrorKind::WouldBlock.into());
        }
        Ok(wanted.min(self.rng.usize(1..=self.piece_max)))
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.piece(buffer.len().min(self.incoming.len()))?;
        self.incoming.read(&mut buffer[..len])
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let len = self.piece(bytes.len())?;
        self.outgoing.write(&bytes[..len])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Pair {
    ours: Tls,
    theirs: Connection,
    socket: Socket,
    we_heard: Vec<u8>,
    they_heard: Vec<u8>,
    has_ended: bool,
}

impl Pair {
    fn new(version: &'static SupportedProtocolVersion, we_serve: bool, seed: u64) -> Pair {
        let made = rcgen::generate_simple_self_signed([HOST.into()]).unwrap();
        let key = PrivateKeyDer::try_from(made.signing_key.serialize_der()).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        let mut provider = CryptoProvider::clone(&PROVIDER);
        provider.cipher_suites[..3].rotate_left(seed as usize % 3);
        let provider = Arc::new(provider);
        let server = ServerConfig::builder_with_provider(provider.clone());
        let server = server.with_protocol_versions(&[version]).unwrap().with_no_client_auth();
        let mut server = server.with_single_cert(vec![made.cert.der().clone()], key).unwrap();
        let client = ClientConfig::builder_with_provider(provider);
        let client = client.with_protocol_versions(&[version]).unwrap();
        let mut client = client.with_root_certificates(roots).with_no_client_auth();

        (server.enable_secret_extraction, client.enable_secret_extraction) = (true, true);
        let mut rng = Rng::with_seed(seed);
        // Short records split a handshake's messages, whose pieces rustls then keeps in our buffer.
        let record_max = rng.bool().then_some(64);
        let (ours, mut theirs): (_, Connection) = if we_serve {
            client.max_fragment_size = record_max;
            let theirs = ClientConnection::new(Arc::new(client), HOST.try_into().unwrap());
            (Tls::server(Arc::new(server)), theirs.unwrap().into())
        } else {
            server.max_fragment_size = record_max;
            let theirs = ServerConnection::new(Arc::new(server));
            (Tls::client(Arc::new(client), HOST), theirs.unwrap().into())
        };
        theirs.set_buffer_limit(None);
        let piece_max = rng.choice([7, 1500, 300_000]).unwrap();
        let (incoming, outgoing, we_heard, they_heard) = Default::default();
        let socket = Socket { incoming, outgoing, piece_max, rng };
        Pair { ours: ours.unwrap(), theirs, socket, we_heard, they_heard, has_ended: false }
    }

    /// With half of the seeds, our end has also taken over from rustls.
    fn open(we_serve: bool, seed: u64) -> Pair {
        let mut pair = Pair::new(&TLS13, we_serve, seed);
        pair.run_until(|pair| !pair.ours.is_handshaking() && !pair.theirs.is_handshaking());
        if seed % 4 >= 2 {
            pair.they_say(b"hello");
        }
        pair
    }

    fn they_say(&mut self, bytes: &[u8]) {
        self.theirs.writer().write_all(bytes).unwrap();
        self.run_until(|pair| pair.we_heard.len() >= bytes.len());
        assert_eq!(std::mem::take(&mut self.we_heard), bytes);
    }

    fn we_say(&mut self, bytes: &[u8]) {
        let mut sent = 0;
        self.run_until(|pair| {
            sent += pair.ours.send(&mut pair.socket, &bytes[sent..]).unwrap();
            pair.they_heard.len() >= bytes.len()
        });
        assert_eq!(std::mem::take(&mut self.they_heard), bytes);
    }

    fn they_speak(&mut self) {
        while self.theirs.wants_write() {
            self.theirs.write_tls(&mut self.socket.incoming).unwrap();
        }
    }

    fn we_listen(&mut self) -> io::Result<()> {
        let mut buffer = vec![0; self.socket.rng.choice([3, 100, 20_000]).unwrap()];
        match self.ours.read(&mut self.socket, &mut buffer) {
            Ok(0) => self.has_ended = true,
            Ok(len) => self.we_heard.extend_from_slice(&buffer[..len]),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn they_listen(&mut self) -> Result<(), rustls::Error> {
        let mut bytes = &std::mem::take(&mut self.socket.outgoing)[..];
        while !bytes.is_empty() {
            self.theirs.read_tls(&mut bytes).unwrap();
            self.theirs.process_new_packets()?;
            self.theirs.reader().read_to_end(&mut self.they_heard).ok();
        }
        Ok(())
    }

    fn run_until(&mut self, mut is_done: impl FnMut(&mut Pair) -> bool) {
        for _ in 0..1_000_000 {
            if is_done(self) {
                return;
            }
            self.they_speak();
            self.we_listen().unwrap();
            self.they_listen().unwrap();
        }
        panic!("they never got there");
    }

    fn first_error(&mut self) -> io::Error {
        (0..100_000).find_map(|_| self.we_listen().err()).expect("it should have been refused")
    }

    fn bytes(&mut self, len: usize) -> Vec<u8> {
        (0..len).map(|_| self.socket.rng.u8(..)).collect()
    }
}

#[test]
fn every_byte_arrives_both_ways_though_both_speak_from_the_start_and_keys_change() {
    for seed in 0..48 {
        let version = if seed % 4 < 3 { &TLS13 } else { &TLS12 };
        let mut pair = Pair::new(version, seed % 8 < 4, seed);
        let (ours, theirs) = (pair.bytes(150_000), pair.bytes(150_000));
        let (mut we_sent, mut they_sent) = (0, 0);
        pair.run_until(|pair| {
            let len = pair.socket.rng.choice([0, 40, 5000, 100_000]).unwrap();
            let part = &ours[we_sent..ours.len().min(we_sent + len)];
            we_sent += pair.ours.send(&mut pair.socket, part).unwrap();
            let part = &theirs[they_sent..theirs.len().min(they_sent + len)];
            they_sent += pair.theirs.writer().write(part).unwrap();
            if !part.is_empty() && pair.socket.rng.u8(..4) == 0 {
                // Refused during the handshake, and by TLS 1.2.
                pair.theirs.refresh_traffic_keys().ok();
            }
            pair.we_heard.len() >= theirs.len() && pair.they_heard.len() >= ours.len()
        });
        assert!(pair.we_heard == theirs && pair.they_heard == ours, "seed {seed}");
    }
}

#[test]
fn what_was_sent_before_the_handshake_needs_no_second_call() {
    for seed in 0..8 {
        let mut pair = Pair::new(&TLS13, seed % 2 == 0, seed);
        assert_eq!(pair.ours.send(&mut pair.socket, b"hello").unwrap(), 5);
        pair.run_until(|pair| pair.they_heard == b"hello");
    }
}

#[test]
fn the_last_bytes_come_before_the_end() {
    for seed in 0..8 {
        let mut pair = Pair::open(seed % 2 == 0, seed);
        let last = pair.bytes(500);
        pair.theirs.writer().write_all(&last).unwrap();
        pair.theirs.send_close_notify();
        pair.run_until(|pair| pair.has_ended);
        assert_eq!(pair.we_heard, last);
    }
}

#[test]
fn a_socket_that_takes_nothing_holds_the_sender_back() {
    let mut pair = Pair::open(true, 0);
    let mut full = &mut [][..];
    let taken: usize = (0..100).map(|_| pair.ours.send(&mut full, &[0; 50_000]).unwrap()).sum();
    assert!(taken <= 64 << 10 && pair.ours.has_unsent());
}

#[test]
fn an_altered_record_is_refused_and_the_other_end_is_told() {
    for seed in 0..8 {
        let mut pair = Pair::open(seed % 2 == 0, seed);
        pair.theirs.writer().write_all(b"a turn").unwrap();
        pair.they_speak();
        *pair.socket.incoming.back_mut().unwrap() ^= 1;
        assert_eq!(pair.first_error().kind(), ErrorKind::InvalidData);
        assert_eq!(pair.we_heard, b"");
        while pair.ours.has_unsent() {
            pair.ours.send(&mut pair.socket, &[]).unwrap();
        }
        let alert = rustls::Error::AlertReceived(rustls::AlertDescription::BadRecordMac);
        assert_eq!(pair.they_listen(), Err(alert));
    }
}

#[test]
fn a_hostile_client_cannot_make_it_hold_more_and_more() {
    let mut pair = Pair::new(&TLS13, true, 0);
    pair.socket.piece_max = 1500;
    // A `ClientHello` of 65,535 bytes, with one in each record.
    for byte in [1, 0, 0xff, 0xff].into_iter().chain([0; 20_000]) {
        pair.socket.incoming.extend([22, 3, 3, 0, 1, byte]);
    }
    assert_eq!(pair.first_error().kind(), ErrorKind::InvalidData);
}

#[test]
fn a_client_that_announces_too_long_a_message_is_only_refused() {
    let mut pair = Pair::new(&TLS13, true, 0);
    pair.socket.incoming.extend([22, 3, 3, 0, 4, 1, 0xff, 0xff, 0xff]);
    assert_eq!(pair.first_error().kind(), ErrorKind::InvalidData);
    pair.ours.close(&mut pair.socket);
}

#[test]
fn a_damaged_handshake_is_refused_and_whatever_is_called_after_that_is_harmless() {
    let mut refusals = 0;
    for seed in 0..2000 {
        let mut pair = Pair::new(if seed % 4 < 3 { &TLS13 } else { &TLS12 }, seed % 8 < 4, seed);
        pair.socket.piece_max = 1500;
        let (mut intact, mut is_refused) = (pair.socket.rng.usize(..500), false);
        for _ in 0..60 {
            let before = pair.socket.incoming.len();
            pair.they_speak();
            for byte in pair.socket.incoming.range_mut(before..) {
                *byte ^= if intact == 0 { pair.socket.rng.u8(1..) } else { 0 };
                intact = intact.wrapping_sub(1);
            }
            is_refused |= pair.we_listen().is_err();
            pair.ours.send(&mut pair.socket, b"a turn").ok();
            pair.they_listen().ok();
        }
        refusals += u32::from(is_refused);
        pair.ours.close(&mut pair.socket);
    }
    assert!(refusals > 1000, "{refusals}");
}

#[test]
fn keys_that_changed_before_the_first_bytes_are_followed_and_the_handshake_is_remembered() {
    for seed in (0..24).filter(|seed| seed % 4 < 2) {
        let mut pair = Pair::open(seed % 2 == 0, seed);
        let exported = pair.theirs.export_keying_material([0; 32], b"a label", None).ok();
        let certificates = pair.ours.peer_certificates().map(<[_]>::to_vec);
        assert_eq!(certificates.is_none(), seed % 2 == 0);
        for _ in 0..3 {
            assert!(exported.is_some() && pair.ours.export_secret(b"a label") == exported);
            assert_eq!(pair.ours.peer_certificates(), certificates.as_deref());
            (0..seed).for_each(|_| pair.theirs.refresh_traffic_keys().unwrap());
            pair.they_say(b"an input");
            pair.we_say(b"a turn");
        }
    }
}

#[test]
fn a_key_is_changed_before_it_has_sealed_too_many_records() {
    let mut pair = Pair::open(true, 6);
    pair.we_say(b"a turn");
    let mut records = Vec::new();
    let comes_with_an_update = |_: &u32| {
        records.clear();
        assert_eq!(pair.ours.send(&mut records, &[7]).unwrap(), 1);
        records.len() == (22 + 5) + (22 + 1)
    };
    assert!((0..1 << 24).find(comes_with_an_update) > Some(1 << 20));
}

/// What our end makes of records with these contents, each of which ends with its type and any padding.
fn hear(we_serve: bool, records: &[&[u8]]) -> Result<Vec<u8>, ErrorKind> {
    use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
    let Pair { mut ours, theirs, mut socket, .. } = Pair::open(we_serve, 6);
    let (first, rustls::ConnectionTrafficSecrets::Aes128Gcm { key, iv }) =
        theirs.dangerous_extract_secrets().unwrap().tx
    else {
        panic!("that seed chooses AES-128");
    };
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, key.as_ref()).unwrap());
    for (contents, sequence) in records.iter().chain([&&[1, 0, 21][..]]).zip(first..) {
        let [high, low] = (contents.len() as u16 + 16).to_be_bytes();
        let (header, mut body) = ([23, 3, 3, high, low], contents.to_vec());
        let nonce =
            Nonce::assume_unique_for_key(rustls::crypto::cipher::Nonce::new(&iv, sequence).0);
        key.seal_in_place_append_tag(nonce, Aad::from(header), &mut body).unwrap();
        socket.incoming.extend(header.into_iter().chain(body));
    }
    let (mut heard, mut buffer) = (Vec::new(), [0; 500]);
    loop {
        match ours.read(&mut socket, &mut buffer).map_err(|error| error.kind()) {
            Ok(0) => return Ok(heard),
            Ok(len) => heard.extend_from_slice(&buffer[..len]),
            Err(ErrorKind::WouldBlock) => {}
            Err(kind) => return Err(kind),
        }
    }
}

#[test]
fn padding_empty_records_and_late_tickets_are_passed_over() {
    let ticket: [&[u8]; 2] = [&[4, 0, 0, 22], &[3, 1, 2, 3, 4, 0, 0, 1, 9, 22]];
    let records = [b"a\0\x17\0\0", &[23][..], ticket[0], ticket[1], &[1, 90, 21], b"b\x17"];
    assert_eq!(hear(false, &records).unwrap(), b"a\0b");
    assert_eq!(hear(true, &[&[23; (1 << 14) + 1]]).unwrap().len(), 1 << 14);
    assert_eq!(hear(true, &ticket), Err(ErrorKind::InvalidData));
}

#[test]
fn records_that_break_the_rules_are_refused_though_their_tags_are_right() {
    let wrong: [&[&[u8]]; 10] = [
        &[&[0, 0]],
        &[&[1, 20]],
        &[&[22]],
        &[&[1, 21]],
        &[&[2, 40, 21]],
        &[&[24, 0, 0, 1, 2, 22]],
        &[&[24, 0, 0, 1, 0, 24, 22]],
        &[&[24, 0, 22], b"a\x17"],
        &[&[23; (1 << 14) + 2]],
        &[&[23u8] as &[u8]; 100],
    ];
    for (records, we_serve) in wrong.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        assert_eq!(hear(we_serve, records), Err(ErrorKind::InvalidData), "{:?}", records[0]);
    }
}
