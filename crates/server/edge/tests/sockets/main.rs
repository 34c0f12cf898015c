//! Edge threads on real sockets, between a fake host and plain blocking clients.

mod fake_host;
mod peer;
mod udp;
mod webtransport;

use fake_host::{FakeHost, OLD_TURNS};
use ironfield_protocol::client::{Action, ClientMessage, CloseReason, Start, VERSION};
use ironfield_protocol::ticket::{Grant, Ticket};
use ironfield_protocol::{CellId, MatchId, NodeId, NodeInfo, Seat};
use ironfield_server_edge::{Addresses, Config, Handle, Tuning};
use ironfield_server_membership::{Member, Membership, Status};
use ironfield_server_net::{Faults, Keys};
use peer::{Got, Peer};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

struct Site {
    host: FakeHost,
    config: Config,
    edge: Handle,
    _dir: tempfile::TempDir,
}

fn until(what: &str, is_so: impl Fn() -> bool) {
    let start = Instant::now();
    while !is_so() {
        assert!(start.elapsed() < Duration::from_secs(30), "never: {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

fn site(change: impl FnOnce(&mut Config)) -> Site {
    let dir = tempfile::tempdir().unwrap();
    let any = Some(([127, 0, 0, 1], 0).into());
    let mut config = Config {
        membership: Membership::new(NodeInfo { id: NodeId(1), ..NodeInfo::default() }),
        keys: Keys::generate(&dir.path().join("keys"), &[]).unwrap(),
        faults: Faults::none(),
        threads: 2,
        listen: Addresses::default(),
        advertised_webtransport: None,
        own_host: None,
        plaintext: true,
        tuning: Tuning::default(),
    };
    (config.listen.tcp, config.listen.tls, config.listen.websocket) = (any, any, any);
    change(&mut config);
    let host = FakeHost::start(CellId(0), (!config.plaintext).then(|| config.keys.clone()));
    config.membership.update(|view| view.add_seed(host.info.clone()));
    let edge = ironfield_server_edge::start(config.clone()).unwrap();
    until("ready", || edge.is_ready());
    Site { host, config, edge, _dir: dir }
}

impl Site {
    fn tcp(&self) -> Peer {
        Peer::connect(self.edge.addresses().tcp.unwrap(), None, false)
    }

    fn ticket(&self, match_id: MatchId, grant: Grant) -> String {
        self.config.keys.tickets().sign(&Ticket {
            match_id,
            grant,
            expires_unix_s: !0,
            generation: Default::default(),
        })
    }

    fn join(&self, mut peer: Peer, match_id: MatchId, grant: Grant, from: u32) -> Peer {
        let ticket = &self.ticket(match_id, grant);
        peer.say(&ClientMessage::Hello { version: VERSION, ticket, start: Start::Turn(from) });
        peer
    }

    fn player(&self, peer: Peer, seat: u8, from: u32) -> Peer {
        let mut peer = self.join(peer, self.host.match_id(), Grant::Seat(Seat(seat)), from);
        assert_eq!(peer.get(), Got::Welcome);
        peer
    }

    /// The player reads nothing until the match is over, and talks on after the edge's `Bye`.
    fn slow_reader_gets_the_whole_match(&self, peer: Peer) {
        let mut slow = self.player(peer, 0, 0);
        let mut brisk = self.player(self.tcp(), 1, OLD_TURNS);
        slow.say(&ClientMessage::Act(Action::Input { seq: 1, payload: b"move", not_before: 0 }));
        assert_eq!(brisk.get(), Got::Turn(OLD_TURNS));
        slow.say(&ClientMessage::Act(Action::Finish));
        assert_eq!(brisk.get(), Got::Turn(OLD_TURNS + 1));
        std::thread::sleep(Duration::from_millis(300));
        for turn in 0..OLD_TURNS + 2 {
            assert_eq!(slow.get(), Got::Turn(turn));
            if turn == OLD_TURNS - 20 {
                until("disconnected", || self.edge.stats().players == 0);
                (0..3).for_each(|token| slow.say(&ClientMessage::Ping { token }));
            }
        }
        assert_eq!(slow.get(), Got::Bye(CloseReason::Ended));
    }
}

#[test]
fn tcp_carries_a_match() {
    let site = site(|_| {});
    site.slow_reader_gets_the_whole_match(site.tcp());
}

#[test]
fn tls_carries_a_match() {
    let site = site(|config| config.plaintext = false);
    let address = site.edge.addresses().tls.unwrap();
    site.slow_reader_gets_the_whole_match(Peer::connect(address, Some(&site.config.keys), false));
}

#[test]
fn ws_and_wss_carry_a_match() {
    for plaintext in [true, false] {
        let site = site(|config| config.plaintext = plaintext);
        let address = site.edge.addresses().websocket.unwrap();
        let tls = (!plaintext).then_some(&site.config.keys);
        site.slow_reader_gets_the_whole_match(Peer::connect(address, tls, true));
    }
}

#[test]
fn plain_http_is_told_to_upgrade() {
    let site = site(|_| {});
    let mut socket = TcpStream::connect(site.edge.addresses().websocket.unwrap()).unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\nHost: edge\r\n\r\n").unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 426"), "{answer}");
}

#[test]
fn a_second_server_cannot_share_the_port() {
    let site = site(|_| {});
    let again = Config { listen: site.edge.addresses(), ..site.config.clone() };
    let error = ironfield_server_edge::start(again).err().expect("it started");
    assert_eq!(error.kind(), std::io::ErrorKind::AddrInUse);
}

#[test]
fn unauthenticated_callers_that_fill_every_socket_make_way_for_a_player() {
    let site = site(|config| (config.threads, config.tuning.connections_max) = (1, 16));
    let mut callers: Vec<Peer> = (0..24).map(|_| site.tcp()).collect();
    site.player(site.tcp(), 0, OLD_TURNS);
    assert_eq!(callers[0].get(), Got::Bye(CloseReason::Overloaded));
}

#[test]
fn a_pass_is_good_for_one_view_and_one_standby_however_many_threads_there_are() {
    let site = site(|config| config.threads = 8);
    let (match_id, grant) = (site.host.match_id(), Grant::View { serial: 1 });
    let ticket = Ticket { match_id, grant, expires_unix_s: !0, generation: Default::default() };
    let ticket = &site.config.keys.tickets().sign(&ticket);
    let mut peers = Vec::new();
    for _ in 0..30 {
        let (mut standby, mut view) =
            (site.tcp(), site.join(site.tcp(), match_id, grant, OLD_TURNS));
        standby.say(&ClientMessage::Standby { version: VERSION, ticket });
        assert_eq!(view.get(), Got::Welcome);
        peers.extend([standby, view]);
    }
    assert_eq!(peers[1].get(), Got::Bye(CloseReason::Displaced));
    until("one of each is left", || {
        let stats = site.edge.stats();
        (stats.spectators, stats.standbys, stats.unauthenticated) == (1, 1, 0)
    });
}

#[test]
fn what_one_pass_leaves_unread_on_displaced_connections_keeps_no_spectator_out() {
    let site = site(|config| (config.threads, config.tuning.memory_bytes) = (1, 1 << 20));
    let view =
        |serial, from| site.join(site.tcp(), site.host.match_id(), Grant::View { serial }, from);
    let mut displaced = Vec::new();
    for serial in 1..=60 {
        let mut unread = view(0, 0);
        assert_eq!([unread.get(), unread.get()], [Got::Welcome, Got::Turn(0)]);
        displaced.push(unread);
        // This gives its socket time to fill. A busy machine can only make the attack weaker.
        std::thread::sleep(Duration::from_millis(30));
        assert_eq!(view(serial, OLD_TURNS).get(), Got::Welcome);
    }
}

#[test]
fn a_long_write_is_cut_into_short_records_and_messages() {
    let site = site(|config| config.plaintext = false);
    let Addresses { tls, websocket, .. } = site.edge.addresses();
    for (address, is_websocket) in [(tls, false), (websocket, true)] {
        let peer = Peer::connect(address.unwrap(), Some(&site.config.keys), is_websocket);
        let mut player = site.player(peer, 0, 0);
        (0..OLD_TURNS / 2).for_each(|turn| assert_eq!(player.get(), Got::Turn(turn)));
        // The TLS library may finish two records in one read.
        let most = if is_websocket { 4096 } else { 2 * 4096 };
        assert!(player.longest_piece <= most, "{} bytes came as one", player.longest_piece);
    }
}

#[test]
fn a_match_of_another_cell_is_served_over_a_peer_made_for_it() {
    let site = site(|config| config.threads = 1);
    let far = FakeHost::start(CellId(3), None);
    let members = [Member { info: far.info.clone(), status: Status::default() }];
    site.config.membership.update(|view| view.set_members_of_other_cell(CellId(3), members.into()));
    std::thread::sleep(Duration::from_millis(200));
    assert_eq!(site.edge.stats().upstreams, 1);

    let mut viewer = site.join(site.tcp(), far.match_id(), Grant::View { serial: 0 }, 5);
    assert_eq!([viewer.get(), viewer.get()], [Got::Welcome, Got::Turn(5)]);
    assert_eq!(Vec::from_iter(site.edge.foreign_cells()), [CellId(3)]);
}

#[test]
fn a_foreign_host_is_dialed_often_while_spectators_wait_for_a_leader() {
    let (site, cell) = (site(|config| config.threads = 1), CellId(3));
    let dead = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let peer_address = Some(dead.local_addr().unwrap().to_string());
    let info = NodeInfo { id: NodeId(7), cell, peer_address, ..NodeInfo::default() };
    let members = [Member { info, status: Status::default() }];
    site.config.membership.update(|view| view.set_members_of_other_cell(cell, members.into()));
    // Left alone, the dialer would take over 45 s to make this many attempts.
    let dials = std::thread::spawn(move || dead.incoming().take(20).for_each(drop));
    let match_id = MatchId::new(cell, site.host.match_id().group(), 1);
    until("dialed 20 times", || {
        let mut viewer = site.join(site.tcp(), match_id, Grant::View { serial: 0 }, 0);
        assert_eq!(viewer.get(), Got::Bye(CloseReason::Unreachable));
        dials.is_finished()
    });
}

#[test]
fn an_edge_cut_off_from_its_hosts_sends_its_clients_elsewhere() {
    let site = site(|_| {});
    let mut player = site.player(site.tcp(), 0, OLD_TURNS);
    site.config.faults.apply("isolate_peers on").unwrap();
    assert_eq!(player.get(), Got::Bye(CloseReason::Unreachable));
    until("not ready", || !site.edge.is_ready());
    site.config.faults.apply("isolate_peers off").unwrap();
    until("ready again", || site.edge.is_ready());
}

#[test]
fn more_callers_than_are_admitted_at_once_all_get_an_answer() {
    let site = site(|config| config.threads = 1);
    // Some hang up before they are answered, and must give their places back too.
    (0..300).for_each(|_| drop(site.tcp()));
    let view =
        |serial| site.join(site.tcp(), site.host.match_id(), Grant::View { serial }, OLD_TURNS);
    let viewers: Vec<Peer> = (0..300).map(view).collect();
    viewers.into_iter().for_each(|mut viewer| assert_eq!(viewer.get(), Got::Welcome));
}

/// With this tick, a thread that slept between batches would fall behind the callers.
#[test]
fn a_distant_player_gets_in_though_callers_have_been_coming_for_six_seconds() {
    let site =
        site(|config| (config.threads, config.tuning.tick) = (1, Duration::from_millis(200)));
    let _keeps_the_thread_ticking = site.player(site.tcp(), 1, OLD_TURNS);
    let port = site.edge.addresses().websocket.unwrap();
    for _ in 0..60 {
        (0..100).for_each(|_| drop(TcpStream::connect(port).unwrap()));
        std::thread::sleep(Duration::from_millis(100));
    }
    // The upgrade has been answered, and the `Hello` takes a round trip.
    let distant = Peer::connect(port, None, true);
    std::thread::sleep(Duration::from_millis(600));
    site.player(distant, 0, OLD_TURNS);
}

#[test]
#[cfg(target_os = "linux")]
fn a_hello_from_a_caller_that_has_hung_up_takes_nobodys_seat() {
    let site = site(|config| config.threads = 1);
    let mut player = site.player(site.tcp(), 0, OLD_TURNS);
    let caller = TcpStream::connect(site.edge.addresses().tcp.unwrap()).unwrap();
    until("it is accepted", || site.edge.stats().unauthenticated == 1);
    // The `Hello` is held back, so that it arrives in one packet with the end of the stream.
    socket2::SockRef::from(&caller).set_tcp_cork(true).unwrap();
    let peer = Peer::over(caller.try_clone().unwrap());
    site.join(peer, site.host.match_id(), Grant::Seat(Seat(0)), OLD_TURNS);
    drop(caller);
    until("it is gone", || site.edge.stats().unauthenticated == 0);
    player.say(&ClientMessage::Act(Action::Input { seq: 1, payload: b"move", not_before: 0 }));
    assert_eq!(player.get(), Got::Turn(OLD_TURNS));
}

/// Closing a socket that has unread bytes resets it, so the edge's next write fails.
#[test]
#[cfg(target_os = "linux")]
fn the_last_words_of_a_player_whose_socket_is_full_are_heard() {
    for (plaintext, is_websocket) in [(true, false), (false, false), (true, true), (false, true)] {
        let site = site(|config| (config.threads, config.plaintext) = (1, plaintext));
        let Addresses { tcp, tls, websocket, .. } = site.edge.addresses();
        let address = if is_websocket { websocket } else { tcp.filter(|_| plaintext).or(tls) };
        let keys = (!plaintext).then_some(&site.config.keys);
        let mut leaver = site.player(Peer::connect(address.unwrap(), keys, is_websocket), 0, 0);
        let mut stayer = site.player(site.tcp(), 1, OLD_TURNS);
        // This gives its socket time to fill. A busy machine can only make the test weaker.
        std::thread::sleep(Duration::from_millis(500));
        let inputs = (1..=12).map(|seq| Action::Input { seq, payload: &[7; 1000], not_before: 0 });
        leaver.say_all(&Vec::from_iter(inputs.chain([Action::Finish]).map(ClientMessage::Act)));
        drop(leaver);
        (OLD_TURNS..=OLD_TURNS + 12).for_each(|turn| assert_eq!(stayer.get(), Got::Turn(turn)));
    }
}

#[test]
fn a_browsers_headers_are_taken_up_to_the_limit_and_a_refusal_says_why() {
    let site = site(|_| ());
    let upgrade = "GET /1 HTTP/1.1\r\nHost: a\r\nConnection: keep-alive, Upgrade\r\nUpgrade: websocket\r\n\
                   Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n";
    let with_cookie = |total: usize| {
        format!("{upgrade}Cookie: \u{e9}{}\r\n\r\n", "x".repeat(total - upgrade.len() - 14))
    };
    for (request, status, words) in [
        (with_cookie(16 << 10), 101, ""),
        (format!("{upgrade}{}\r\n", "X-Proxy: 1\r\n".repeat(500)), 101, ""),
        (with_cookie((16 << 10) + 1), 431, "16384 bytes"),
        (with_cookie(70 << 10), 431, "16384 bytes"),
        (
            upgrade.replace("Upgrade: websocket\r\n", "") + "\r\n",
            426,
            "Upgrade: websocket\" header",
        ),
        ("\x16\x03\x01".into(), 400, "TLS"),
    ] {
        let mut tcp = TcpStream::connect(site.edge.addresses().websocket.unwrap()).unwrap();
        tcp.write_all(request.as_bytes()).unwrap();
        let mut answer = [0; 1024];
        let answer =
            tcp.read(&mut answer).map(|len| String::from_utf8_lossy(&answer[..len])).unwrap();
        assert!(
            answer.starts_with(&format!("HTTP/1.1 {status}")) && answer.contains(words),
            "{answer}"
        );
    }
}

#[test]
fn empty_websocket_messages_are_metered() {
    let site = site(|config| config.threads = 1);
    let peer = Peer::connect(site.edge.addresses().websocket.unwrap(), None, true);
    site.player(peer, 2, OLD_TURNS).flood_with_empty_messages();
    until("it is left unread", || site.edge.stats().reads_throttled > 0);
    site.player(site.tcp(), 0, OLD_TURNS);
}

#[test]
fn tls_key_updates_are_metered() {
    let site = site(|config| (config.threads, config.plaintext) = (1, false));
    let mut tcp = TcpStream::connect(site.edge.addresses().tls.unwrap()).unwrap();
    let name = "localhost".try_into().unwrap();
    let mut tls = rustls::ClientConnection::new(site.config.keys.trust().tls(), name).unwrap();
    tls.complete_io(&mut tcp).unwrap();
    tls.set_buffer_limit(None);
    // rustls itself allows only a few updates in a row, so each run of them carries one byte of a
    // `Hello` that is 500 bytes long. That is 200 KB of records for 400 bytes of data.
    for byte in [0xf4, 0x03].into_iter().chain([0; 400]) {
        (0..20).for_each(|_| tls.refresh_traffic_keys().unwrap());
        tls.writer().write_all(&[byte]).unwrap();
    }
    std::thread::spawn(move || {
        while tls.write_tls(&mut tcp).is_ok_and(|len| len > 0) {}
        tcp.read_to_end(&mut Vec::new())
    });
    until("it is left unread", || site.edge.stats().reads_throttled > 0);
    site.player(site.tcp(), 0, OLD_TURNS);
}
