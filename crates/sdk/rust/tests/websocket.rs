//! The WebSocket transport against another implementation, which plays an edge behind a proxy.

use ironfield_client::{Client, Notice, Options, Transport};
use ironfield_protocol::api::Pass;
use ironfield_protocol::client::{ClientMessage, ServerMessage, Welcome};
use ironfield_protocol::{EdgeAddress, MatchId, MatchSpec, Seat, frame};
use std::io::{Read, Write};
use std::net::TcpListener;
use std::sync::Mutex;
use std::time::{Duration, Instant};
use tungstenite::Message;
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};

fn connect(port: u16) -> Client {
    let websocket = Some(format!("ws://localhost:{port}/edge?a=1"));
    let edges = vec![EdgeAddress { websocket, ..EdgeAddress::default() }];
    let pass = Pass {
        match_id: MatchId::default(),
        seat: Some(Seat(0)),
        ticket: "T".into(),
        edges,
        occupancy: None,
        caches: vec![],
    };
    Client::connect(pass, Options { transport: Transport::WebSocket, ..Options::default() })
        .unwrap()
}

fn wait_until(client: &mut Client, mut is_done: impl FnMut(&mut Client) -> bool) {
    let began = Instant::now();
    while !is_done(client) {
        assert!(began.elapsed() < Duration::from_secs(60), "{:?}", client.last_error());
        client.wait(Duration::from_millis(10));
        while client.next_request().is_some() {}
    }
}

/// Welcomes a client in two fragments with a ping between them, and reads until it has the pong and
/// an outcome. It then closes.
fn serve(listener: &TcpListener) -> Option<Vec<u8>> {
    let mut socket = tungstenite::accept(listener.accept().unwrap().0).ok()?;
    let (spec, seat, mut bytes) = (MatchSpec::default(), Some(Seat(0)), Vec::new());
    let welcome = Welcome { spec, seat, head: 0, first_seq: 0, silence_ms: 60_000 };
    frame::put(&mut bytes, &ServerMessage::Welcome(welcome));
    let fragment = |bytes: &[u8], kind, is_last| {
        Message::Frame(Frame::message(bytes.to_vec(), OpCode::Data(kind), is_last))
    };
    socket.write(fragment(&bytes[..5], Data::Binary, false)).ok()?;
    socket.write(Message::Ping("there?".into())).ok()?;
    socket.send(fragment(&bytes[5..], Data::Continue, true)).ok()?;
    let (mut stream, mut has_pong) = (Vec::new(), false);
    loop {
        match socket.read().ok()? {
            Message::Pong(bytes) => has_pong = bytes == "there?",
            message => stream.extend(message.into_data()),
        }
        for body in frame::each(&stream).flatten().filter(|_| has_pong) {
            if let Ok(ClientMessage::Outcome(outcome)) = frame::decode(body) {
                socket.close(None).unwrap();
                return Some(outcome.to_vec());
            }
        }
    }
}

fn give_outcome(port: u16) {
    let mut client = connect(port);
    client.finish_with(&[7; 1000]).unwrap();
    wait_until(&mut client, |client| matches!(client.next_notice(), Some(Notice::CaughtUp)));
    wait_until(&mut client, |client| client.next_notice() == Some(Notice::Interrupted));
}

/// That is when a C++ static's destructor or an `atexit` handler runs: after the thread's other
/// variables have been destroyed.
#[test]
fn a_client_can_connect_and_send_while_its_thread_exits() {
    static HAS_FINISHED: Mutex<bool> = Mutex::new(false);
    struct PlaysLast(std::cell::Cell<u16>);
    impl Drop for PlaysLast {
        fn drop(&mut self) {
            let port = self.0.get();
            *HAS_FINISHED.lock().unwrap() = std::panic::catch_unwind(|| give_outcome(port)).is_ok();
        }
    }
    thread_local!(static LAST: PlaysLast = const { PlaysLast(std::cell::Cell::new(0)) });
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let edge = std::thread::spawn(move || {
        Vec::from_iter(std::iter::repeat_with(|| serve(&listener)).flatten().take(2))
    });
    let game = std::thread::spawn(move || {
        LAST.with(|last| last.0.set(port));
        give_outcome(port);
    });
    game.join().unwrap();
    assert!(*HAS_FINISHED.lock().unwrap());
    assert_eq!(edge.join().unwrap(), [[7; 1000]; 2]);
}

#[test]
fn a_server_that_does_not_upgrade_is_given_up_with_its_answer() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut client = connect(listener.local_addr().unwrap().port());
    std::thread::spawn(move || {
        let answer = |mut socket: std::net::TcpStream| {
            let _ = socket.read(&mut [0; 1024]);
            socket.write_all(b"HTTP/1.1 502 Bad Gateway\r\n\r\n").map(|()| socket)
        };
        Vec::from_iter(listener.incoming().flatten().map(answer))
    });
    wait_until(&mut client, |it| it.last_error().is_some_and(|it| it.to_string().contains("502")));
}
