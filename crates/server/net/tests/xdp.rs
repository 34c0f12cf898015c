//! Receiving through XDP, on a veth pair between network namespaces that each test makes for itself. That needs root:
//! `sudo -E cargo test -p ironfield-server-net --test xdp -- --ignored`.
#![cfg(target_os = "linux")]

mod namespaces;

use ironfield_server_net::{Faults, Steering, UdpSocket};
use ironfield_transport_udp::Ends;
use namespaces::{Machine, until};
use std::net::UdpSocket as Client;

const STEERING: Steering = Steering { kind: 9, offset: 1 };
const THREADS: usize = 3;

/// What one thread has received.
#[derive(Debug, Default, PartialEq)]
struct Heard {
    by_socket: Vec<(Ends, Vec<u8>)>,
    by_xdp: Vec<(Ends, Vec<u8>)>,
}

struct Network {
    server: Machine,
    players: Machine,
    bound: &'static str,
    dialled: &'static str,
}

/// A server's sockets, and a client that the second of them has diverted.
struct Host {
    sockets: Vec<UdpSocket>,
    client: Client,
    ends: Ends,
}

impl Network {
    fn new(bound: &'static str, dialled: &'static str) -> Network {
        let (players, server) = (Machine::new(), Machine::new());
        server.ip(&format!("link add near type veth peer name far netns {};", players.path()));
        for (machine, name, host) in
            [(&players, "far", 2), (&server, "near", 1), (&server, "near", 7)]
        {
            machine.ip(&format!(
                "address add 198.18.0.{host}/24 dev {name}; address add fd00::{host}/64 dev {name} nodad;
                 link set {name} up;"
            ));
        }
        Network { server, players, bound, dialled }
    }

    fn client(&self, port: u16) -> Client {
        self.players.ip("");
        let client = Client::bind((if self.dialled.contains(':') { "::" } else { "0.0.0.0" }, 0));
        let client = client.unwrap();
        client.connect((self.dialled, port)).unwrap();
        client
    }

    fn bind(&self, port: u16, threads: usize) -> Vec<UdpSocket> {
        self.server.ip("");
        let address = std::net::SocketAddr::new(self.bound.parse().unwrap(), port);
        UdpSocket::bind(address, threads, STEERING, &Faults::none()).unwrap()
    }

    fn host(&self, port: u16) -> Host {
        let mut sockets = self.bind(port, THREADS);
        UdpSocket::attach_xdp(&mut sockets, STEERING, &["near".into()]).unwrap();
        let client = self.client(port);
        // Attaching may take the link down for a moment.
        let ends = until("the client is heard", || {
            client.send(&[9, 1]).ok();
            sockets[1].receive().next().map(|(from, _)| from).ok_or(())
        });
        client.send(&[9, 1, 1]).unwrap();
        until("all that it sent has come", || {
            sockets[1].receive().find(|(_, packet)| packet.len() == 3).map(drop).ok_or(())
        });
        sockets[1].divert(ends);
        Host { sockets, client, ends }
    }

    fn has_xdp_program(&self) -> bool {
        self.server.ip("");
        let shown = std::process::Command::new("ip").args(["link", "show", "near"]).output();
        String::from_utf8(shown.unwrap().stdout).unwrap().contains("prog/xdp")
    }
}

impl Host {
    /// Reads these threads' packets until `count` have come.
    #[track_caller]
    fn hear(&mut self, threads: std::ops::Range<usize>, count: usize) -> Heard {
        let mut heard = Heard::default();
        until("the packets arrive", || {
            let own = |(from, packet): (Ends, &[u8])| (from, packet.to_vec());
            for socket in &mut self.sockets[threads.clone()] {
                for _ in 0..100 {
                    heard.by_xdp.extend(socket.receive_diverted().map(own));
                    heard.by_socket.extend(socket.receive().map(own));
                }
            }
            let so_far = heard.by_socket.len() + heard.by_xdp.len();
            if so_far >= count { Ok(()) } else { Err(so_far) }
        });
        heard
    }

    #[track_caller]
    fn assert_diverted(&mut self, packet: &[u8]) {
        self.client.send(packet).unwrap();
        let thread = usize::from(packet[1]);
        let by_xdp = vec![(self.ends, packet.to_vec())];
        assert_eq!(self.hear(thread..thread + 1, 1), Heard { by_xdp, by_socket: vec![] });
    }
}

/// Runs a story for each way of binding, for the host that has the XDP hook and for another beside it.
fn in_every_setting(story: impl Fn(&Network, &mut Host) + Sync) {
    let addresses = [
        ("198.18.0.1", "198.18.0.1"),
        ("fd00::7", "fd00::7"),
        ("0.0.0.0", "198.18.0.7"),
        ("::", "198.18.0.7"),
        ("::", "fd00::1"),
    ];
    std::thread::scope(|scope| {
        for (bound, dialled) in addresses {
            let story = &story;
            let run = move || {
                let network = Network::new(bound, dialled);
                for host in &mut [7400, 7401, 7402].map(|port| network.host(port)) {
                    story(&network, host);
                }
            };
            let thread = std::thread::Builder::new().name(format!("{bound} {dialled}"));
            thread.spawn_scoped(scope, run).unwrap();
        }
    });
}

#[test]
#[ignore = "needs root"]
fn a_diverted_client_reaches_the_thread_that_it_names_as_it_would_by_the_socket() {
    in_every_setting(|network, host| {
        let by_udp = || {
            network.server.count("snmp", "Udp:", 1)
                + network.server.count("snmp6", "Udp6InDatagrams", 1)
        };
        let before = by_udp();
        for (thread, len) in [(0, 2), (1, 41), (2, 500), (1, 1199)] {
            let packet = Vec::from_iter([9, thread].into_iter().chain((2..len).map(|it| it as u8)));
            host.assert_diverted(&packet);
        }
        assert_eq!(by_udp(), before);
    });
}

#[test]
#[ignore = "needs root"]
fn the_socket_gets_all_else() {
    in_every_setting(|network, host| {
        let stranger = network.client(host.client.peer_addr().unwrap().port());
        let (handshake, for_no_thread, too_long, in_fragments) =
            (vec![1; 96], vec![9, 3, 0], [9, 1].repeat(650), [9, 1].repeat(1000));
        for packet in [vec![], vec![9], handshake, for_no_thread, too_long, in_fragments] {
            host.client.send(&packet).unwrap();
        }
        stranger.send(&[9, 1, 0]).unwrap();
        let heard = host.hear(0..THREADS, 7);
        assert_eq!((heard.by_socket.len(), heard.by_xdp), (7, vec![]));
    });
}

#[test]
#[ignore = "needs root"]
fn a_flood_that_overflows_the_socket_costs_a_diverted_client_nothing() {
    in_every_setting(|network, host| {
        let stranger = network.client(host.client.peer_addr().unwrap().port());
        let dropped = || {
            network.server.count("snmp", "Udp:", 5)
                + network.server.count("snmp6", "Udp6RcvbufErrors", 1)
        };
        let before = dropped();
        until("the socket overflows", || {
            (0..5000).for_each(|_| drop(stranger.send(&[9, 1].repeat(500))));
            if dropped() > before { Ok(()) } else { Err(()) }
        });
        for number in 0..100 {
            host.client.send(&[9, 1, number]).unwrap();
        }
        let mut numbers = Vec::new();
        until("all of its packets arrive", || {
            numbers.extend(host.sockets[1].receive_diverted().map(|(_, packet)| packet[2]));
            if numbers.len() == 100 { Ok(()) } else { Err(numbers.len()) }
        });
    });
}

#[test]
#[ignore = "needs root"]
fn a_full_ring_overflows_into_the_socket_and_is_used_again_once_read() {
    in_every_setting(|_, host| {
        // They are a fifth more than the ring holds.
        for _ in 0..5000 {
            host.client.send(&[9, 1].repeat(500)).unwrap();
        }
        let heard = host.hear(1..2, 5000);
        assert!(heard.by_xdp.len() > 3000 && heard.by_socket.len() > 500);
        host.assert_diverted(&[9, 1, 5]);
    });
}

#[test]
#[ignore = "needs root"]
fn hosts_come_and_go_without_disturbing_each_other() {
    let network = Network::new("198.18.0.1", "198.18.0.1");
    let (first, mut second) = (network.host(7400), network.host(7401));
    assert!(network.has_xdp_program());
    let Host { sockets, client, .. } = first;
    drop(sockets);
    // A child that another test is starting may hold the descriptors for a moment.
    until("the hook is free", || if network.has_xdp_program() { Err(()) } else { Ok(()) });
    until("the client is told that nobody listens", || client.send(&[9, 1]).err().ok_or(()));
    second.assert_diverted(&[9, 1, 1]);

    let mut first = network.host(7400);
    assert!(network.has_xdp_program());
    first.assert_diverted(&[9, 1, 2]);
    second.assert_diverted(&[9, 1, 3]);
}

#[test]
#[ignore = "needs root"]
fn what_cannot_be_attached_is_explained() {
    let network = Network::new("198.18.0.1", "198.18.0.1");
    let attach = |threads, device: &str| {
        UdpSocket::attach_xdp(
            &mut network.bind(0, threads),
            STEERING,
            &["near".into(), device.into()],
        )
    };
    let refusal = attach(1, "absent").unwrap_err().to_string();
    assert!(refusal.contains("unknown network interface absent"), "{refusal}");
    until("nothing is left", || if network.has_xdp_program() { Err(()) } else { Ok(()) });
    attach(62, "near").unwrap();
    assert!(attach(63, "near").unwrap_err().to_string().contains("at most 62 edge threads"));
}
