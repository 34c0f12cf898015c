//! The raw sender, between network namespaces that each test makes for itself. That needs root:
//! `sudo -E cargo test -p ironfield-server-net --test raw_sender -- --ignored`.
#![cfg(target_os = "linux")]

mod namespaces;

use ironfield_server_net::{Faults, Steering, UdpSender, UdpSocket};
use ironfield_transport_udp::{Batch, Ends};
use namespaces::{Machine, until};
use std::fs;
use std::time::Duration;

const BURST: usize = 50;

/// A server that has two links to a router, on which the client is too.
struct Network {
    server: Machine,
    router: Machine,
    socket: UdpSocket,
    client: std::net::UdpSocket,
    ends: Ends,
}

#[derive(Debug)]
struct Outcome {
    arrived: usize,
    by_socket: usize,
    by_link: [usize; 2],
}

fn add_link(server: &Machine, router: &Machine, n: usize) {
    let namespace = router.path();
    server
        .ip(&format!("link add near{n} index 1{n} type veth peer name far{n} netns {namespace};"));
    for (machine, name, host) in [(router, "far", 2), (server, "near", 1)] {
        machine.ip(&format!(
            "address add 198.18.{n}.{host}/24 dev {name}{n}; address add fd00:{n}::{host}/64 dev {name}{n};
             link set {name}{n} up; link set lo up;"
        ));
    }
    for table in ["arp_cache", "ndisc_cache"] {
        server.ip(&format!(
            "ntable change name {table} dev near{n} base_reachable 500 delay_probe 200 retrans 100;"
        ));
    }
}

impl Network {
    fn new(kind: UdpSender, bound: &str, dialled: &str) -> Network {
        let (router, server) = (Machine::new(), Machine::new());
        (0..2).for_each(|n| add_link(&server, &router, n));
        router.ip("address add 198.19.0.9/32 dev lo; address add fd19::9/128 dev lo;");
        let own = if dialled.contains(':') { "[fd19::9]:0" } else { "198.19.0.9:0" };
        let client = until("its address is ready", || std::net::UdpSocket::bind(own));
        client.connect((dialled, 7400)).unwrap();
        client.set_read_timeout(Some(Duration::from_millis(100))).unwrap();
        server.ip("address add 198.18.0.7/24 dev near0; address add fd00::7/64 dev near0;
             route add default via 198.18.0.2; route add default via fd00::2 metric 1;
             route add default via 198.18.1.2 metric 9; route add default via fd00:1::2 metric 9;");
        let steering = Steering { kind: 0, offset: 0 };
        let sockets = UdpSocket::bind(bound.parse().unwrap(), 1, steering, &Faults::none());
        let mut socket = sockets.unwrap().remove(0);
        socket.set_sender(kind).unwrap();
        let ends = until("the client is heard", || {
            client.send(b"hello").ok();
            socket.receive().next().map(|(from, _)| from).ok_or(())
        });
        Network { server, router, socket, client, ends }
    }

    fn counts(&self) -> [usize; 3] {
        let count = |file, label, column| self.server.count(file, label, column);
        let by_socket = count("snmp", "Udp:", 4) + count("snmp6", "Udp6OutDatagrams", 1);
        [by_socket, count("dev", "near0:", 10), count("dev", "near1:", 10)]
    }

    /// Sends packets that grow from `len` bytes. The client's socket drops any with a wrong source or checksum.
    fn burst(&mut self, len: usize, is_verified: bool) -> Outcome {
        let (before, mut batch) = (self.counts(), Batch::default());
        for len in len..len + BURST {
            batch.bytes.extend(vec![len as u8; len]);
            batch.end_packet(self.ends, is_verified);
        }
        self.socket.send(&mut batch);
        let (mut packet, mut arrived) = ([0; 2000], 0);
        while arrived < BURST
            && let Ok(len) = self.client.recv(&mut packet)
        {
            assert_eq!(packet[..len], vec![len as u8; len]);
            arrived += 1;
        }
        let after = self.counts();
        let [by_socket, first, second] = [0, 1, 2].map(|it| after[it] - before[it]);
        Outcome { arrived, by_socket, by_link: [first, second] }
    }

    #[track_caller]
    fn until_raw_on(&mut self, link: usize, len: usize) {
        until("frames arrive", || match self.burst(len, true) {
            Outcome { arrived: BURST, by_socket: 0, by_link } if by_link[link] >= BURST => Ok(()),
            other => Err(other),
        });
    }
}

/// Runs a story for both senders, and each way of binding, once frames are flowing.
fn in_every_setting(story: impl Fn(&mut Network) + Sync) {
    let addresses = [
        ("198.18.0.1:7400", "198.18.0.1"),
        ("0.0.0.0:7400", "198.18.0.7"),
        ("[::]:7400", "198.18.0.7"),
        ("[::]:7400", "fd00::1"),
        ("[::]:7400", "fd00::7"),
    ];
    std::thread::scope(|scope| {
        for (kind, story) in [(UdpSender::Packet, &story), (UdpSender::Raw, &story)] {
            for (bound, dialled) in addresses {
                let thread =
                    std::thread::Builder::new().name(format!("{kind:?} {bound} {dialled}"));
                let run = move || {
                    let mut network = Network::new(kind, bound, dialled);
                    network.until_raw_on(0, 1);
                    let uses_packet_socket = fs::read_to_string("/proc/thread-self/net/packet")
                        .unwrap()
                        .lines()
                        .any(|it| it.split_whitespace().nth(4) == Some("10"));
                    assert_eq!(uses_packet_socket, kind == UdpSender::Packet);
                    story(&mut network);
                };
                thread.spawn_scoped(scope, run).unwrap();
            }
        }
    });
}

#[test]
#[ignore = "needs root"]
fn frames_follow_a_changed_gateway_route_and_rule() {
    in_every_setting(|it| {
        it.server.ip(
            "route replace default via 198.18.1.2; route replace default via fd00:1::2 metric 1;",
        );
        it.until_raw_on(1, 50);
        it.server.ip("route add 198.19.0.0/16 via 198.18.0.2; route add fd19::/16 via fd00::2;");
        it.until_raw_on(0, 50);
        it.server.ip(
            "route add default via 198.18.1.2 table 7; route add default via fd00:1::2 table 7;",
        );
        it.until_raw_on(0, 50);
        it.server.ip(
            "rule add ipproto udp sport 7400 table 7; -6 rule add ipproto udp sport 7400 table 7;",
        );
        it.until_raw_on(1, 50);
        it.server
            .ip("route add blackhole 198.19.0.9 table 7; route add blackhole fd19::9 table 7;");
        until("nothing is sent", || {
            Some(it.burst(50, true)).filter(|it| it.arrived == 0).ok_or(())
        });
    });
}

#[test]
#[ignore = "needs root"]
fn frames_follow_a_gateway_that_changes_its_mac_unannounced() {
    in_every_setting(|it| {
        it.router.ip("link set far0 address 02:00:00:00:00:77;");
        assert_eq!(it.burst(50, true).arrived, 0);
        // IPv6 turns to the other gateway meanwhile, and stays with it for as long as it is there.
        it.until_raw_on(it.ends.client.ip().to_canonical().is_ipv6().into(), 50);
        it.server.ip("link delete near1;");
        it.until_raw_on(0, 50);
    });
}

#[test]
#[ignore = "needs root"]
fn no_frame_is_longer_than_its_link_now_allows() {
    in_every_setting(|it| {
        it.until_raw_on(0, 1150);
        // IPv6 allows no link that is too small for a packet.
        if it.ends.client.ip().to_canonical().is_ipv4() {
            it.server.ip("link set near0 mtu 600;");
            let fitting =
                |outcome: Outcome| if outcome.arrived == 23 { Ok(()) } else { Err(outcome) };
            until("only 550 to 572 bytes arrive", || fitting(it.burst(550, true)));
            it.until_raw_on(0, 523);
            it.server.ip("link set near0 mtu 1500;");
            it.until_raw_on(0, 1150);
        }
    });
}

#[test]
#[ignore = "needs root"]
fn frames_leave_a_link_that_goes_down_or_away_and_return_to_it() {
    in_every_setting(|it| {
        it.server.ip("address add 198.18.0.1/32 dev lo; address add 198.18.0.7/32 dev lo;
             address add fd00::1/128 dev lo; address add fd00::7/128 dev lo;");
        let prefer_it =
            "route replace default via 198.18.0.2; route replace default via fd00::2 metric 1;";
        it.server.ip("link set near0 down;");
        it.until_raw_on(1, 50);
        it.server.ip("link set near0 up; address replace fd00::1/64 dev near0;");
        it.server.ip(prefer_it);
        it.until_raw_on(0, 50);
        it.server.ip("link delete near0;");
        it.until_raw_on(1, 50);
        add_link(&it.server, &it.router, 0);
        it.server.ip(prefer_it);
        it.until_raw_on(0, 50);
    });
}

#[test]
#[ignore = "needs root"]
fn the_socket_serves_strangers_and_clients_on_this_machine() {
    in_every_setting(|it| {
        assert!(matches!(it.burst(50, false), Outcome { arrived: BURST, by_socket: BURST, .. }));
        let ip = it.client.peer_addr().unwrap().ip();
        it.client = std::net::UdpSocket::bind((ip, 0)).unwrap();
        it.client.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        it.ends = until("it is heard", || {
            it.client.send_to(b"here", (ip, 7400)).unwrap();
            it.socket
                .receive()
                .find(|(_, packet)| packet == b"here")
                .map(|(from, _)| from)
                .ok_or(())
        });
        // This outlasts the lookup of its route.
        for _ in 0..10 {
            assert!(matches!(it.burst(50, true), Outcome { arrived: BURST, by_socket: BURST, .. }));
            std::thread::sleep(Duration::from_millis(100));
        }
    });
}
