//! The datagram transport through real sockets: the edge's half, and the SDK's choice of it.

use super::*;
use ironfield_client::{Client, Notice, Options, Transport};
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

#[test]
fn the_sdk_joins_over_udp_and_over_tls_where_udp_is_dropped_refused_or_flooded() {
    let site = udp_site();
    let Addresses { udp, tls, .. } = site.edge.addresses();
    let black_hole = UdpSocket::bind("127.0.0.1:0").unwrap();
    let (dropped, refused) = (black_hole.local_addr().ok(), Some(([127, 0, 0, 1], 9).into()));
    let paths = [(udp, None), (dropped, tls), (refused, tls), (Some(only_retries()), tls)];
    for (seat, (udp, tls)) in (0..).map(Seat).zip(paths) {
        let [udp, tls] = [udp, tls].map(|address| address.map(|address| address.to_string()));
        let match_id = site.host.match_id();
        let ticket = Ticket {
            match_id,
            grant: Grant::Seat(seat),
            expires_unix_s: !0,
            generation: Default::default(),
        };
        let pass = Pass {
            match_id,
            seat: Some(seat),
            ticket: site.config.keys.tickets().sign(&ticket),
            edges: vec![EdgeAddress { udp, tls, ..EdgeAddress::default() }],
        };
        let config = ironfield_client::Config { from_seed: true, ..Default::default() };
        let options =
            Options { transport: Transport::Udp, trust: site.config.keys.trust(), config };
        let (mut client, start) = (Client::connect(pass, options).unwrap(), Instant::now());
        while !matches!(client.next_notice(), Some(Notice::Connected { .. })) {
            assert!(start.elapsed().as_secs() < 30, "seat {seat}: {:?}", client.last_error());
            client.wait(Duration::from_millis(50));
        }
    }
}
