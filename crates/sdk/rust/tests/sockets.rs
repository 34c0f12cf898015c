//! The socket layer against a listener that plays an edge by hand.

use ironfield_client::{
    Client, Config, Dialer, Notice, Options, Session, Sockets, Transport, Trust,
};
use ironfield_protocol::api::Pass;
use ironfield_protocol::client::{ClientMessage, CloseReason, ServerMessage, Welcome};
use ironfield_protocol::turn::{Input, Turn, TurnWriter};
use ironfield_protocol::{EdgeAddress, Link, MatchId, MatchSpec, NodeId, Seat, Time, frame};
use mio::{Events, Poll, Token};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

fn pass(address: String) -> Pass {
    let edges = vec![EdgeAddress { tcp: Some(address), ..EdgeAddress::default() }];
    Pass {
        match_id: MatchId::default(),
        seat: None,
        ticket: "ticket".into(),
        edges,
        occupancy: None,
        caches: vec![],
    }
}

/// A client that has been welcomed. Its clock moves only when a test says so.
struct Pair {
    session: Session,
    sockets: Sockets,
    dialer: Dialer,
    poll: Poll,
    edge: TcpStream,
}

impl Pair {
    fn new() -> Pair {
        Pair::with(None, None)
    }

    fn with(seat: Option<Seat>, second_edge: Option<EdgeAddress>) -> Pair {
        let (listener, poll) = (TcpListener::bind("127.0.0.1:0").unwrap(), Poll::new().unwrap());
        let mut pass = Pass { seat, ..pass(listener.local_addr().unwrap().to_string()) };
        pass.edges.extend(second_edge);
        let mut session =
            Session::new(Time::ZERO, pass, Config { from_seed: true, ..Config::default() });
        let mut dialer = Dialer::new(poll.registry(), Transport::Tcp, Trust::default()).unwrap();
        let mut sockets = Sockets::new(Token(0));
        sockets.drive(Time::ZERO, &mut session, &mut dialer);
        let mut pair = Pair { session, sockets, dialer, poll, edge: listener.accept().unwrap().0 };
        pair.take_events();
        assert!(pair.edge.read(&mut [0; 512]).unwrap() > 0);

        let spec = MatchSpec::default();
        pair.say(ServerMessage::Welcome(Welcome {
            spec,
            seat,
            head: 0,
            first_seq: 0,
            silence_ms: 400,
        }));
        pair.take_events();
        assert!(matches!(pair.session.next_notice(), Some(Notice::Connected { .. })));
        pair
    }

    fn say(&mut self, message: ServerMessage) {
        let mut bytes = Vec::new();
        frame::put(&mut bytes, &message);
        self.edge.write_all(&bytes).unwrap();
    }

    fn await_events(&mut self) -> Events {
        let mut events = Events::with_capacity(4);
        self.poll.poll(&mut events, Some(Duration::from_secs(30))).unwrap();
        events
    }

    fn take_events(&mut self) {
        self.await_events().iter().for_each(|event| self.sockets.on_event(event));
        self.drive_at(0);
    }

    fn drive_at(&mut self, seconds: u64) {
        let now = Time::ZERO + Duration::from_secs(seconds);
        self.sockets.drive(now, &mut self.session, &mut self.dialer);
    }
}

#[test]
fn bytes_whose_event_is_still_queued_are_not_taken_for_silence() {
    let mut pair = Pair::new();
    pair.say(ServerMessage::Alive);
    pair.await_events();
    pair.drive_at(1);
    assert_eq!(pair.session.next_notice(), None);
    pair.drive_at(2);
    assert_eq!(pair.session.next_notice(), Some(Notice::Interrupted));
}

#[test]
fn a_turn_whose_event_is_still_queued_is_not_asked_of_the_standby() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let tcp = Some(listener.local_addr().unwrap().to_string());
    let second_edge = EdgeAddress { node: NodeId(2), tcp, ..EdgeAddress::default() };
    let mut pair = Pair::with(Some(Seat(0)), Some(second_edge));
    listener.set_nonblocking(true).unwrap();
    let (mut link, mut now, mut standby) = (Link::genesis(&MatchSpec::default()), Time::ZERO, None);
    let mut play = |pair: &mut Pair, after_ms, is_owner_busy: bool| {
        let (number, mut turn) = (pair.session.received_turns(), Vec::new());
        TurnWriter::new(&mut turn, number).finish(link);
        link = Turn::parse(&turn).unwrap().link();
        pair.say(ServerMessage::Turn(&turn));
        now += Duration::from_millis(after_ms);
        loop {
            let events = pair.await_events();
            events.iter().filter(|_| !is_owner_busy).for_each(|it| pair.sockets.on_event(it));
            pair.sockets.drive(now, &mut pair.session, &mut pair.dialer);
            if is_owner_busy || pair.session.received_turns() > number {
                return;
            }
        }
    };
    while !pair.session.stats().has_standby {
        play(&mut pair, 100, false);
        if let Ok((mut socket, _)) = listener.accept() {
            let mut alive = Vec::new();
            frame::put(&mut alive, &ServerMessage::Alive);
            socket.write_all(&alive).unwrap();
            standby = Some(socket);
        }
    }

    play(&mut pair, 300, true);

    drop(pair);
    let mut sent = Vec::new();
    standby.unwrap().read_to_end(&mut sent).unwrap();
    let is_fetch = |body| matches!(frame::decode(body), Ok(ClientMessage::Fetch { .. }));
    assert!(!frame::each(&sent).flatten().any(is_fetch));
}

#[test]
fn a_hang_up_that_comes_with_the_last_bytes_is_noticed() {
    let mut pair = Pair::new();
    pair.say(ServerMessage::Alive);
    pair.edge.shutdown(std::net::Shutdown::Write).unwrap();
    pair.take_events();
    if pair.session.edge().is_some() {
        pair.take_events();
    }
    assert_eq!(pair.session.next_notice(), Some(Notice::Interrupted));
}

#[test]
fn a_client_that_cannot_get_in_says_so_and_says_why() {
    let options = Options { transport: Transport::Tls, ..Options::default() };
    let (mut client, began) =
        (Client::connect(pass("127.0.0.1:1".into()), options).unwrap(), Instant::now());
    while client.next_notice() != Some(Notice::Interrupted) {
        assert!(began.elapsed() < Duration::from_secs(60));
        client.wait(Duration::from_millis(100));
    }
    assert_eq!(client.last_error().unwrap().to_string(), "edge 0 has no valid Tls address");
}

/// A `trust.pem` that fits no server.
fn some_trust() -> Trust {
    let authority = rcgen::generate_simple_self_signed(["a".into()]).unwrap().cert.pem();
    let (tag, key) = ("IRONFIELD DATAGRAM KEY", "CQ".to_owned() + &"A".repeat(41) + "=");
    Trust::from_pem(format!("{authority}-----BEGIN {tag}-----\n{key}\n-----END {tag}-----"))
        .unwrap()
}

/// UDP is silent, as it is to a wrong key. TLS is silent too, and then refuses.
#[test]
fn a_client_whose_udp_gets_no_answer_says_so_and_how_tls_failed() {
    let silent = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let tls = TcpListener::bind("127.0.0.1:0").unwrap();
    let edge = EdgeAddress {
        udp: Some(silent.local_addr().unwrap().to_string()),
        tls: Some(tls.local_addr().unwrap().to_string()),
        ..EdgeAddress::default()
    };
    let options = Options { trust: some_trust(), ..Options::default() };
    let mut client =
        Client::connect(Pass { edges: vec![edge], ..pass(String::new()) }, options).unwrap();
    let mut await_error = |part: &str| {
        let began = Instant::now();
        while !client.last_error().is_some_and(|error| error.to_string().contains(part)) {
            assert!(began.elapsed() < Duration::from_secs(30), "{:?}", client.last_error());
            client.wait(Duration::from_millis(100));
        }
    };
    await_error("no answer came");
    std::thread::spawn(move || {
        let handshake_failure = [21, 3, 3, 0, 2, 2, 40];
        let refuse = |mut socket: TcpStream| socket.write_all(&handshake_failure).map(|()| socket);
        Vec::from_iter(tls.incoming().flatten().map(refuse))
    });
    await_error("HandshakeFailure");
}

#[test]
fn a_client_that_is_sent_away_or_hears_nothing_says_so() {
    for (message, expected) in [
        (ServerMessage::Bye { why: CloseReason::Overloaded, detail: "it is full" }, "it is full"),
        (ServerMessage::Chunk(&[]), "broke the protocol"),
        (ServerMessage::Alive, "went silent"),
    ] {
        let mut pair = Pair::new();
        pair.say(message);
        pair.take_events();
        pair.drive_at((expected == "went silent").into());
        assert!(pair.sockets.last_error().is_some_and(|it| it.to_string().contains(expected)));
    }
}

/// The edges never answer, and the clock is simulated.
#[test]
fn the_default_is_udp_and_a_join_waits_for_it_before_it_dials_tls() {
    let silent = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let tls = TcpListener::bind("127.0.0.1:0").unwrap();
    tls.set_nonblocking(true).unwrap();
    let edge = |node| EdgeAddress {
        node: ironfield_protocol::NodeId(node),
        udp: Some(silent.local_addr().unwrap().to_string()),
        tls: Some(tls.local_addr().unwrap().to_string()),
        ..EdgeAddress::default()
    };
    let pass = Pass { edges: vec![edge(1), edge(2), edge(3)], ..pass(String::new()) };
    let poll = Poll::new().unwrap();
    let mut dialer = Dialer::new(poll.registry(), Transport::Auto, some_trust()).unwrap();
    let mut session = Session::new(Time::ZERO, pass, Config::default());
    let mut sockets = Sockets::new(Token(0));
    let mut drive = |span_ms: std::ops::Range<u64>| {
        for ms in span_ms {
            sockets.drive(Time::ZERO + Duration::from_millis(ms), &mut session, &mut dialer);
        }
    };
    drive(0..899);
    assert!(tls.accept().is_err(), "TLS was dialled too soon");
    silent.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    silent.recv(&mut [0; 96]).unwrap();
    drive(899..1000);
    let began = Instant::now();
    while tls.accept().is_err() {
        assert!(began.elapsed() < Duration::from_secs(30), "TLS was never dialled");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// The first edge begins its half of the TLS handshake just before a second would be dialled.
#[test]
fn a_busy_edge_that_has_begun_to_answer_over_tls_is_not_raced() {
    for transport in [Transport::Tls, Transport::WebSocket] {
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let edge = |(node, listener): (u32, &TcpListener)| {
            let address = listener.local_addr().unwrap();
            let (tls, websocket) = (Some(address.to_string()), Some(format!("wss://{address}")));
            EdgeAddress { node: NodeId(node), tls, websocket, ..EdgeAddress::default() }
        };
        let pass = Pass { edges: (1..).zip(&listeners).map(edge).collect(), ..pass(String::new()) };
        let poll = Poll::new().unwrap();
        let mut dialer = Dialer::new(poll.registry(), transport, some_trust()).unwrap();
        let mut session = Session::new(Time::ZERO, pass, Config::default());
        let mut sockets = Sockets::new(Token(0));
        sockets.drive(Time::ZERO, &mut session, &mut dialer);
        let mut pair =
            Pair { session, sockets, dialer, poll, edge: listeners[0].accept().unwrap().0 };
        pair.take_events();
        assert!(pair.edge.read(&mut [0; 4096]).unwrap() > 0);

        pair.edge.write_all(&[22]).unwrap();
        pair.await_events().iter().for_each(|event| pair.sockets.on_event(event));
        let (answered, ms) = (Time::ZERO + Duration::from_millis(800), Duration::from_millis);
        pair.sockets.drive(answered, &mut pair.session, &mut pair.dialer);
        assert_eq!(pair.session.deadline(), answered + ms(1000), "{transport:?}");
    }
}

/// The edge's last bytes are more than the sockets hold, so its hang-up arrives only if they are read.
#[test]
fn a_slow_game_loses_no_turn_that_came_before_a_hang_up() {
    const TURNS: u32 = 20_000;
    let (mut link, mut wire) = (Link::genesis(&MatchSpec::default()), Vec::new());
    for number in 0..TURNS {
        let mut turn = Vec::new();
        let mut writer = TurnWriter::new(&mut turn, number);
        writer.input(Input { seat: Seat(1), seq: number, payload: &[0; 1000] });
        writer.finish(link);
        link = Turn::parse(&turn).unwrap().link();
        frame::put(&mut wire, &ServerMessage::Turn(&turn));
    }
    for seat in [Some(Seat(0)), None] {
        let mut pair = Pair::with(seat, None);
        let (mut edge, wire) = (pair.edge.try_clone().unwrap(), wire.clone());
        std::thread::spawn(move || {
            edge.write_all(&wire).and_then(|()| edge.shutdown(std::net::Shutdown::Write))
        });
        while pair.session.edge().is_some() {
            if pair.sockets.deadline(&pair.session) > Time::ZERO {
                let events = pair.await_events();
                assert!(!events.is_empty(), "it has stayed with an edge that has hung up");
                events.iter().for_each(|event| pair.sockets.on_event(event));
            }
            let before = pair.session.received_turns();
            pair.drive_at(0);
            assert!(pair.session.received_turns() - before < 1000, "one call held up the game");
        }
        assert_eq!(pair.session.received_turns(), TURNS);
    }
}
