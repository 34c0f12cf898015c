//! The datagram transport through real sockets: the edge's half, and the SDK's choice of it.

use super::*;
use ironfield_client::{Client, Notice, Options};
use ironfield_protocol::EdgeAddress;
use ironfield_protocol::api::Pass;
use ironfield_server_net::clock;
use std::net::{SocketAddr, UdpSocket};

/// A blocking stream that takes a new port, as a NAT might give it, after every 2,000 packets.
struct Wanderer {
    client: ironfield_transport_udp::Client,
    socket: UdpSocket,
    packets: usize,
}

fn socket_to(edge: SocketAddr) -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(edge).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(5))).unwrap();
    socket
}

impl Wanderer {
    fn send(&mut self) {
        let mut packet = Vec::new();
        while self.client.transmit(clock::now(), &mut packet) {
            self.socket.send(&std::mem::take(&mut packet)).unwrap();
        }
    }

    fn exchange(&mut self) {
        self.send();
        let mut packet = [0; 1500];
        if let Ok(len) = self.socket.recv(&mut packet) {
            self.client.receive(clock::now(), &packet[..len]);
            self.packets += 1;
            if self.packets.is_multiple_of(2000) {
                self.socket = socket_to(self.socket.peer_addr().unwrap());
            }
        }
    }
}

impl Read for Wanderer {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        while self.client.readable().is_empty() && self.client.closed().is_none() {
            self.exchange();
        }
        self.client.readable().read(buffer).inspect(|&len| self.client.consume(len))
    }
}

impl Write for Wanderer {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        let taken = self.client.write(bytes);
        self.send();
        Ok(taken)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

fn udp_site() -> Site {
    site(|config| (config.threads, config.listen.udp) = (4, config.listen.tcp))
}

#[test]
fn udp_carries_a_match_to_a_client_whose_address_keeps_changing() {
    let site = udp_site();
    let key = site.config.keys.trust().datagram_key().unwrap();
    let client = ironfield_transport_udp::Client::new(clock::now(), &key).unwrap();
    let socket = socket_to(site.edge.addresses().udp.unwrap());
    site.slow_reader_gets_the_whole_match(Peer::over(Wanderer { client, socket, packets: 0 }));
}

/// A UDP port that asks every caller for a cookie and then ignores it, as a flooded edge might.
fn only_retries() -> SocketAddr {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let (address, mut init) = (socket.local_addr().unwrap(), [0; 96]);
    std::thread::spawn(move || {
        while let Ok((_, from)) = socket.recv_from(&mut init) {
            socket.send_to(&[&[2], &init[21..37], &[7; 16]].concat(), from).ok();
        }
    });
    address
}

/// A UDP port that passes the handshake on to `edge` and back, and nothing after it.
fn only_handshakes(edge: SocketAddr) -> SocketAddr {
    let (near, far) = (UdpSocket::bind("127.0.0.1:0").unwrap(), socket_to(edge));
    let (address, mut packet) = (near.local_addr().unwrap(), [0; 1500]);
    far.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    std::thread::spawn(move || {
        while let Ok((len, from)) = near.recv_from(&mut packet) {
            if packet[0] == 1
                && let Ok(len) = far.send(&packet[..len]).and_then(|_| far.recv(&mut packet))
            {
                near.send_to(&packet[..len], from).ok();
            }
        }
    });
    address
}

fn edge_at(node: u32, udp: Option<SocketAddr>, tls: Option<SocketAddr>) -> EdgeAddress {
    let [udp, tls] = [udp, tls].map(|address| address.map(|address| address.to_string()));
    EdgeAddress { node: NodeId(node), udp, tls, ..EdgeAddress::default() }
}

/// Joins with the SDK's default transport.
fn join(site: &Site, seat: Seat, edges: Vec<EdgeAddress>) -> Client {
    let (match_id, grant) = (site.host.match_id(), Grant::Seat(seat));
    let ticket = Ticket { match_id, grant, expires_unix_s: !0, generation: Default::default() };
    let ticket = site.config.keys.tickets().sign(&ticket);
    let pass = Pass { match_id, seat: Some(seat), ticket, edges, occupancy: None, caches: vec![] };
    let config = ironfield_client::Config { from_seed: true, ..Default::default() };
    let options = Options { trust: site.config.keys.trust(), config, ..Options::default() };
    let (mut client, start) = (Client::connect(pass, options).unwrap(), Instant::now());
    while !matches!(client.next_notice(), Some(Notice::Connected { .. })) {
        assert!(start.elapsed().as_secs() < 30, "seat {seat}: {:?}", client.last_error());
        client.wait(Duration::from_millis(50));
    }
    client
}

#[test]
fn the_sdk_joins_over_udp_and_over_tls_where_udp_is_dropped_refused_flooded_or_cut_short() {
    let site = udp_site();
    let Addresses { udp, tls, .. } = site.edge.addresses();
    let black_hole = UdpSocket::bind("127.0.0.1:0").unwrap();
    let (dropped, refused) = (black_hole.local_addr().ok(), Some(([127, 0, 0, 1], 9).into()));
    let (flooded, cut_short) = (Some(only_retries()), udp.map(only_handshakes));
    let paths = [(udp, None), (dropped, tls), (refused, tls), (flooded, tls), (cut_short, tls)];
    for (seat, (udp, tls)) in (0..).map(Seat).zip(paths) {
        join(&site, seat, vec![edge_at(1, udp, tls)]);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn udp_answers_from_the_address_that_was_dialled() {
    for any in ["0.0.0.0:0", "[::]:0"] {
        if UdpSocket::bind(any).is_err() {
            continue;
        }
        let site = site(|config| config.listen.udp = any.parse().ok());
        let second = ([127, 0, 0, 2], site.edge.addresses().udp.unwrap().port()).into();
        join(&site, Seat(0), vec![edge_at(1, Some(second), None)]);
    }
}
