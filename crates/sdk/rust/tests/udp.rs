//! UDP that works only in part, against edges that are played by hand. The clock is simulated.

use base64::prelude::{BASE64_STANDARD, Engine};
use ironfield_client::{Config, Dialer, Session, Sockets, Transport, Trust};
use ironfield_protocol::api::Pass;
use ironfield_protocol::client::{ServerMessage, Welcome};
use ironfield_protocol::turn::{Turn, TurnWriter};
use ironfield_protocol::{EdgeAddress, Link, MatchId, MatchSpec, NodeId, Seat, Time, frame};
use ironfield_transport_udp::{Event, Handle, Server, ServerConfig, public_key};
use mio::{Events, Poll, Token};
use std::io::Write;
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::time::Duration;

const SECRET: [u8; 32] = [42; 32];

/// A player, and one server that stands for all three of its edges. It welcomes whoever dials over
/// UDP, and only notes who dials TLS.
struct Rig {
    now: Time,
    session: Session,
    sockets: Sockets,
    dialer: Dialer,
    poll: Poll,
    udp: UdpSocket,
    server: Server,
    tls: TcpListener,
    tls_dials: Vec<TcpStream>,
    welcomed: Vec<Handle>,
    link: Link,
    hears: bool,
    answers_dials: bool,
    speaks: bool,
    sends_turns: bool,
}

impl Rig {
    fn new() -> Rig {
        Rig::with_standby(false)
    }

    fn with_standby(standby: bool) -> Rig {
        let udp = UdpSocket::bind("127.0.0.1:0").unwrap();
        let tls = TcpListener::bind("127.0.0.1:0").unwrap();
        udp.set_nonblocking(true).and(tls.set_nonblocking(true)).unwrap();
        let edge = |node| EdgeAddress {
            node: NodeId(node),
            udp: Some(udp.local_addr().unwrap().to_string()),
            tls: Some(tls.local_addr().unwrap().to_string()),
            ..EdgeAddress::default()
        };
        let (seat, edges) = (Some(Seat(0)), [1, 2, 3].map(edge).into());
        let pass = Pass {
            match_id: MatchId::default(),
            seat,
            ticket: "T".into(),
            edges,
            occupancy: None,
            caches: vec![],
        };
        let authority = rcgen::generate_simple_self_signed(["a".into()]).unwrap().cert.pem();
        let (tag, key) = ("IRONFIELD DATAGRAM KEY", BASE64_STANDARD.encode(public_key(&SECRET)));
        let pem = format!("{authority}-----BEGIN {tag}-----\n{key}\n-----END {tag}-----");
        let (poll, trust) = (Poll::new().unwrap(), Trust::from_pem(pem).unwrap());
        let secrets = vec![SECRET];
        let config = ServerConfig { secrets, node: 1, shard: 0, shards: 1, connections_max: 64 };
        let options = Config { from_seed: true, standby, ..Config::default() };
        Rig {
            now: Time::ZERO,
            session: Session::new(Time::ZERO, pass, options),
            sockets: Sockets::new(Token(0)),
            dialer: Dialer::new(poll.registry(), Transport::Auto, trust).unwrap(),
            poll,
            udp,
            server: Server::new(config).unwrap(),
            tls,
            tls_dials: Vec::new(),
            welcomed: Vec::new(),
            link: Link::genesis(&MatchSpec::default()),
            hears: true,
            answers_dials: true,
            speaks: true,
            sends_turns: true,
        }
    }

    fn say(&mut self, handle: Handle, message: &ServerMessage) {
        let mut bytes = Vec::new();
        frame::put(&mut bytes, message);
        self.server.write(handle, &bytes);
    }

    /// Plays for so many periods of 100 ms.
    fn play(&mut self, periods: u32) {
        for _ in 0..periods {
            if let Some(&handle) = self.welcomed.last().filter(|_| self.sends_turns) {
                let mut turn = Vec::new();
                TurnWriter::new(&mut turn, self.session.received_turns()).finish(self.link);
                self.link = Turn::parse(&turn).unwrap().link();
                self.say(handle, &ServerMessage::Turn(&turn));
            }
            (0..20).for_each(|_| self.step());
        }
    }

    /// Loopback has usually delivered a packet by the time that its sender returns. The short wait is
    /// for when it has not.
    fn step(&mut self) {
        self.now += Duration::from_millis(5);
        let (now, mut packet) = (self.now, vec![0; 2048]);
        while let Ok((len, from)) = self.udp.recv_from(&mut packet) {
            if self.hears {
                self.server.receive(now, from, &packet[..len]);
            }
        }
        while let Some(caller) = self.server.next_caller() {
            match self.answers_dials {
                true => _ = self.server.answer(now, caller),
                false => self.server.ignore(caller),
            }
        }
        while let Some(event) = self.server.next_event() {
            let Event::Opened(handle) = event else { continue };
            let (spec, seat) = (MatchSpec::default(), Some(Seat(0)));
            let welcome = Welcome { spec, seat, head: 1, first_seq: 0, silence_ms: 400 };
            self.say(handle, &ServerMessage::Welcome(welcome));
            self.welcomed.push(handle);
        }
        packet.clear();
        while self.speaks
            && let Some(to) = self.server.transmit(now, &mut packet)
        {
            self.udp.send_to(&std::mem::take(&mut packet), to.client).unwrap();
        }
        let mut events = Events::with_capacity(4);
        self.poll.poll(&mut events, Some(Duration::from_millis(1))).unwrap();
        events.iter().for_each(|event| self.sockets.on_event(event));
        self.sockets.drive(now, &mut self.session, &mut self.dialer);
        self.tls_dials.extend(self.tls.accept().ok().map(|(socket, _)| socket));
    }
}

#[test]
fn a_player_whose_udp_is_not_heard_dials_tls_and_loses_no_turn_meanwhile() {
    let mut rig = Rig::new();
    rig.play(20);
    let before = rig.session.received_turns();
    rig.hears = false;
    rig.session.send(rig.now, b"move").unwrap();
    rig.play(9);
    assert!(rig.tls_dials.is_empty());
    rig.play(5);
    assert_eq!((rig.tls_dials.len(), rig.session.received_turns()), (1, before + 14));
}

#[test]
fn a_dead_edge_is_not_taken_for_one_that_does_not_hear() {
    let mut rig = Rig::new();
    rig.play(20);
    (rig.hears, rig.speaks) = (false, false);
    rig.session.send(rig.now, b"move").unwrap();
    rig.play(17);
    assert!(rig.tls_dials.is_empty());
}

#[test]
fn a_client_whose_udp_connections_stall_after_their_welcome_turns_to_tls() {
    let mut rig = Rig::new();
    rig.sends_turns = false;
    rig.play(15);
    assert_eq!((rig.welcomed.len(), rig.tls_dials.len()), (2, 1));
    // TLS is not answered, so UDP gets another chance.
    rig.play(10);
    assert!(rig.welcomed.len() > 2);
}

#[test]
fn a_busy_edge_that_has_begun_to_answer_the_fallback_is_not_given_up() {
    let mut rig = Rig::new();
    rig.sends_turns = false;
    rig.play(15);
    rig.tls_dials[0].write_all(&[22]).unwrap();
    rig.play(8);
    assert_eq!((rig.welcomed.len(), rig.tls_dials.len()), (2, 1));
}

#[test]
fn a_slow_game_notices_that_its_edge_has_hung_up() {
    let mut rig = Rig::new();
    rig.play(5);
    rig.sends_turns = false;
    let handle = *rig.welcomed.last().unwrap();
    for number in rig.session.received_turns()..10_000 {
        let mut turn = Vec::new();
        TurnWriter::new(&mut turn, number).finish(rig.link);
        rig.link = Turn::parse(&turn).unwrap().link();
        rig.say(handle, &ServerMessage::Turn(&turn));
    }
    rig.play(20);
    assert!(rig.session.stats().turns_waiting > 5000);
    let welcomes = rig.welcomed.len();
    rig.server.abort(rig.now, handle);
    rig.play(20);
    assert!(rig.welcomed.len() > welcomes && rig.session.edge().is_some());
}

/// That is how an edge behaves once the client's datagram key has been retired.
#[test]
fn a_move_tries_tls_once_a_dial_over_udp_has_had_no_answer_while_the_old_connection_worked() {
    for answers_dials in [false, true] {
        let mut rig = Rig::new();
        rig.play(20);
        rig.answers_dials = answers_dials;
        rig.say(rig.welcomed[0], &ServerMessage::Move { edges: vec![] });
        rig.play(14);
        assert_eq!(rig.tls_dials.len(), usize::from(!answers_dials));
    }
}

#[test]
fn a_standby_tries_tls_after_such_a_dial_unless_the_cell_is_congested() {
    for is_congested in [false, true] {
        let mut rig = Rig::with_standby(true);
        rig.play(5);
        rig.answers_dials = false;
        rig.say(rig.welcomed[0], &ServerMessage::Advice { is_congested, down: vec![] });
        // Each of the two dials comes within 10 s, and the first is given 3 s.
        rig.play(240);
        assert_eq!(rig.tls_dials.is_empty(), is_congested);
    }
}
