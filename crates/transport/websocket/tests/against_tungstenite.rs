//! Runs both of our ends against tungstenite's, with the bytes cut at random.

use fastrand::Rng;
use ironfield_transport_websocket::Framer;
use std::io::{Cursor, ErrorKind};
use tungstenite::protocol::Role;
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};
use tungstenite::{Message, WebSocket};

fn encode(role: Role, messages: impl IntoIterator<Item = Message>) -> Vec<u8> {
    let mut socket = WebSocket::from_raw_socket(Cursor::new(Vec::new()), role, None);
    messages.into_iter().for_each(|message| socket.send(message).unwrap());
    socket.into_inner().into_inner()
}

fn decode(role: Role, bytes: Vec<u8>) -> Vec<Message> {
    let mut socket = WebSocket::from_partially_read(Cursor::new(Vec::new()), bytes, role, None);
    std::iter::from_fn(|| socket.read().ok()).collect()
}

fn fragment(bytes: &[u8], kind: Data, is_last: bool) -> Message {
    Message::Frame(Frame::message(bytes.to_vec(), OpCode::Data(kind), is_last))
}

fn ends(seed: u64) -> (Framer, Role) {
    [(Framer::server(), Role::Client), (Framer::client(), Role::Server)]
        .into_iter()
        .nth(seed as usize % 2)
        .unwrap()
}

#[test]
fn every_byte_arrives_before_the_close_and_every_ping_is_answered() {
    for seed in 0..60 {
        let (mut rng, (mut ours, theirs)) = (Rng::with_seed(seed), ends(seed));
        let (mut said, mut messages, mut pongs) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..20 {
            let mut bytes = vec![0; rng.choice([0, 1, 125, 126, 300, 70_000]).unwrap()];
            rng.fill(&mut bytes);
            let (first, rest) = bytes.split_at(rng.usize(..=bytes.len()));
            let ping = rest[..rest.len().min(125)].to_vec();
            messages.push(fragment(first, Data::Binary, false));
            messages.extend([Message::Ping(ping.clone().into()), Message::Pong("unasked".into())]);
            messages.extend([fragment(rest, Data::Continue, true), Message::binary(bytes.clone())]);
            pongs.push(Message::Pong(ping.into()));
            said.extend(bytes.repeat(2));
        }
        messages.push(Message::Close(None));
        let (mut heard, mut answers, mut end) = (Vec::new(), Vec::new(), Ok(()));
        for piece in encode(theirs, messages).chunks_mut([1, 7, 4096][seed as usize % 3]) {
            end.unwrap();
            let len;
            (len, end) = ours.unwrap(piece, &mut answers);
            heard.extend_from_slice(&piece[..len]);
        }
        assert!(heard == said, "seed {seed}");
        assert_eq!(end.unwrap_err().kind(), ErrorKind::UnexpectedEof);
        let mut answers = decode(theirs, answers);
        assert!(answers.pop().unwrap().is_close());
        assert_eq!(answers, pongs);
    }
}

#[test]
fn what_we_wrap_is_a_binary_message() {
    for (ours, theirs) in [0, 1].map(ends) {
        for len in [0, 3, 125, 126, 65_536] {
            let (bytes, mut out) = (Vec::from_iter((0..len).map(|it| it as u8)), Vec::new());
            ours.wrap(&bytes, &mut out).unwrap();
            assert_eq!(decode(theirs, out), [Message::binary(bytes)]);
        }
    }
}

#[test]
fn a_server_refuses_a_wrong_frame_after_delivering_what_came_before() {
    let half = |kind| fragment(&[0; 70_000], kind, false);
    for wrong in [
        encode(Role::Server, [Message::binary("not masked")]),
        encode(Role::Client, [Message::text("text")]),
        encode(Role::Client, [fragment(b"no beginning", Data::Continue, true)]),
        encode(Role::Client, [fragment(b"no end", Data::Binary, false), Message::binary("next")]),
        encode(Role::Client, [half(Data::Binary), half(Data::Continue)]),
        vec![0xc2, 0x80, 0, 0, 0, 0],
        vec![0x09, 0x80, 0, 0, 0, 0],
        vec![0x89, 0xfe, 0, 126, 0, 0, 0, 0],
    ] {
        let mut bytes = [encode(Role::Client, [Message::binary("fine")]), wrong].concat();
        let (len, end) = Framer::server().unwrap(&mut bytes, &mut Vec::new());
        assert!(bytes[..len].starts_with(b"fine"));
        assert_eq!(end.unwrap_err().kind(), ErrorKind::InvalidData);
    }
}
