//! A client written to the first version of `docs/datagram.md` must work for ever. This one shares
//! no code with the crate, and fails on anything that version does not describe.

mod support;

use ironfield_protocol::Time;
use ironfield_transport_udp::{Handle, Server, public_key};
use snow::resolvers::{DefaultResolver, FallbackResolver, RingResolver};
use support::{SECRET, address, answer_callers, ms, server};

struct FirstVersionClient {
    noise: snow::StatelessTransportState,
    id: [u8; 8],
    sent: u32,
    newest: u32,
    stream: Vec<u8>,
}

fn put_varint(out: &mut Vec<u8>, mut value: usize) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

fn take_varint(bytes: &mut &[u8]) -> usize {
    let len = bytes.iter().position(|byte| byte & 0x80 == 0).unwrap() + 1;
    let digits = bytes.split_off(..len).unwrap();
    digits.iter().rev().fold(0, |value, digit| value << 7 | usize::from(digit & 0x7f))
}

fn packets(server: &mut Server, now: Time) -> Vec<Vec<u8>> {
    std::iter::from_fn(|| {
        let mut packet = Vec::new();
        server.transmit(now, &mut packet).map(|_| packet)
    })
    .collect()
}

impl FirstVersionClient {
    fn connect(server: &mut Server) -> FirstVersionClient {
        let resolver = FallbackResolver::new(Box::new(RingResolver), Box::new(DefaultResolver));
        let pattern = "Noise_NK_25519_AESGCM_SHA256".parse().unwrap();
        let key = public_key(&SECRET);
        let builder = snow::Builder::with_resolver(pattern, Box::new(resolver));
        let builder = builder.prologue(b"ironfield datagram 1").unwrap();
        let mut noise = builder.remote_public_key(&key).unwrap().build_initiator().unwrap();
        let mut init = [0; 96];
        init[0] = 1;
        init[1..5].copy_from_slice(&key[..4]);
        noise.write_message(&[], &mut init[21..]).unwrap();
        server.receive(Time::ZERO, address(1, 1), &init);
        answer_callers(server, Time::ZERO);

        let (accept, mut payload) = (packets(server, Time::ZERO).remove(0), [0; 72]);
        assert_eq!(accept[0], 3);
        noise.read_message(&accept[1..], &mut payload).unwrap();
        let (noise, id) = (noise.into_stateless_transport_mode().unwrap(), payload[..8].try_into());
        FirstVersionClient { noise, id: id.unwrap(), sent: 0, newest: 0, stream: Vec::new() }
    }

    fn acknowledge(&mut self, server: &mut Server, now: Time) {
        let mut body = vec![0, 0];
        let fields = [self.newest as usize, 0, self.stream.len(), 0, 0, 0];
        fields.into_iter().for_each(|field| put_varint(&mut body, field));
        self.sent += 1;
        let mut ciphertext = vec![0; body.len() + 16];
        self.noise.write_message(self.sent.into(), &body, &mut ciphertext).unwrap();
        let packet = [&[4][..], &self.id, &self.sent.to_le_bytes(), &ciphertext].concat();
        server.receive(now, address(1, 1), &packet);
    }

    /// Reads a packet. It drops data beyond a gap, which the server must then send again.
    fn receive(&mut self, packet: &[u8]) {
        assert_eq!(packet[0], 5, "not a `Down`");
        self.newest = u32::from_le_bytes(packet[1..5].try_into().unwrap());
        let mut body = [0; 1199];
        let len = self.noise.read_message(self.newest.into(), &packet[5..], &mut body).unwrap();
        assert!(body[0] == 0 && body[1] < 8, "not a piece of the stream with known flags");
        let mut rest = &body[2..len];
        let [_, _, _, _, ranges, offset] = std::array::from_fn(|_| take_varint(&mut rest));
        assert_eq!(ranges, 0);
        let known = self.stream.len().checked_sub(offset);
        self.stream.extend(known.and_then(|known| rest.get(known..)).unwrap_or_default());
    }
}

#[test]
fn a_client_of_the_first_version_gets_every_turn_on_a_lossy_path() {
    let (mut server, mut random) = (server(1), fastrand::Rng::with_seed(1));
    let mut client = FirstVersionClient::connect(&mut server);
    let (mut now, mut written) = (Time::ZERO + ms(80), Vec::new());
    client.acknowledge(&mut server, now);
    for turn in 0..1000 {
        now += ms(100);
        let is_playing = turn < 900;
        if is_playing {
            written.extend([turn as u8; 50]);
            assert_eq!(server.write(Handle(0), &[turn as u8; 50]), 50);
        }
        for packet in packets(&mut server, now) {
            if !is_playing || random.u8(..20) > 0 {
                client.receive(&packet);
            }
        }
        if turn % 3 == 0 {
            client.acknowledge(&mut server, now + ms(80));
        }
    }
    assert!(client.stream == written);
}
