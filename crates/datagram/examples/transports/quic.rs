//! The rival: one QUIC stream for each client, from `quinn-proto`, scheduled as our server is.

use crate::Transport;
use crate::support::{ClientEnd, ServerEnd, address, ms};
use ironfield_protocol::Time;
use quinn_proto::*;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Instant;

static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);

fn instant(time: Time) -> Instant {
    *ORIGIN + (time - Time::ZERO)
}

pub struct Quic {
    rare_acks: bool,
    client: ClientConfig,
    server: Arc<ServerConfig>,
}

impl Quic {
    /// With `rare_acks`, each end lets the other wait for a packet to ride on, as ours does.
    pub fn new(rare_acks: bool) -> Quic {
        let tuned = |others_ack_delay| {
            let (mut transport, mut acks) =
                (TransportConfig::default(), AckFrequencyConfig::default());
            acks.ack_eliciting_threshold(10u32.into()).max_ack_delay(Some(ms(others_ack_delay)));
            acks.reordering_threshold(1u32.into());
            transport.ack_frequency_config(rare_acks.then_some(acks));
            transport.mtu_discovery_config(None).initial_rtt(ms(100));
            // Left at its default of three packets, it takes jitter for loss and crawls.
            transport.packet_threshold(100).time_threshold(1.25);
            Arc::new(transport)
        };
        let made = rcgen::generate_simple_self_signed(["edge".into()]).unwrap();
        let mut roots = rustls::RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        let mut client = ClientConfig::with_root_certificates(Arc::new(roots)).unwrap();
        let key = made.signing_key.serialize_der().try_into().unwrap();
        let mut server =
            ServerConfig::with_single_cert(vec![made.cert.der().clone()], key).unwrap();
        client.transport_config(tuned(120));
        server.transport_config(tuned(1000));
        Quic { rare_acks, client, server: Arc::new(server) }
    }
}

impl Transport for Quic {
    type Client = Client;
    type Server = Server;

    fn name(&self) -> &str {
        if self.rare_acks { "quic, rare acks" } else { "quic" }
    }

    fn client(&self, now: Time) -> Client {
        let mut endpoint = Endpoint::new(Arc::default(), None, false, None);
        let dialed = endpoint.connect(instant(now), self.client.clone(), address(9, 9), "edge");
        Client { link: Link::new(dialed.unwrap()), endpoint }
    }

    fn server(&self) -> Server {
        Server {
            endpoint: Endpoint::new(Arc::default(), Some(self.server.clone()), false, None),
            links: Vec::new(),
            ready: VecDeque::new(),
            senders: VecDeque::new(),
            timers: BinaryHeap::new(),
            packet: Vec::new(),
        }
    }
}

struct Link {
    handle: ConnectionHandle,
    connection: Connection,
    stream: Option<StreamId>,
    alarm: Time,
    in_senders: bool,
}

impl Link {
    fn new((handle, connection): (ConnectionHandle, Connection)) -> Link {
        Link { handle, connection, stream: None, alarm: Time::NEVER, in_senders: false }
    }

    /// Says whether the stream has news.
    fn receive(&mut self, event: ConnectionEvent, endpoint: &mut Endpoint) -> bool {
        self.connection.handle_event(event);
        while let Some(event) = self.connection.poll_endpoint_events() {
            if let Some(answer) = endpoint.handle_event(self.handle, event) {
                self.connection.handle_event(answer);
            }
        }
        let mut news = false;
        while let Some(event) = self.connection.poll() {
            let client = self.connection.side().is_client();
            match event {
                Event::Connected if client => self.stream = self.connection.streams().open(Dir::Bi),
                Event::Stream(StreamEvent::Opened { dir }) if !client => {
                    (self.stream, news) = (self.connection.streams().accept(dir), true);
                }
                Event::Stream(_) => news = true,
                _ => {}
            }
        }
        news
    }

    fn transmit(&mut self, now: Time, out: &mut Vec<u8>) -> Option<SocketAddr> {
        if self.deadline() <= now {
            self.connection.handle_timeout(instant(now));
        }
        self.connection.poll_transmit(instant(now), 1, out).map(|transmit| transmit.destination)
    }

    fn deadline(&mut self) -> Time {
        self.connection.poll_timeout().map_or(Time::NEVER, |at| Time::ZERO + (at - *ORIGIN))
    }

    fn write(&mut self, bytes: &[u8]) -> usize {
        let stream = self.stream.filter(|_| !bytes.is_empty());
        stream.and_then(|id| self.connection.send_stream(id).write(bytes).ok()).unwrap_or(0)
    }

    fn read(&mut self, into: &mut Vec<u8>) {
        let Some(id) = self.stream else { return };
        let mut stream = self.connection.recv_stream(id);
        let mut chunks = stream.read(true).unwrap();
        while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
            into.extend_from_slice(&chunk.bytes);
        }
        _ = chunks.finalize();
    }
}

pub struct Client {
    endpoint: Endpoint,
    link: Link,
}

impl ClientEnd for Client {
    fn receive(&mut self, now: Time, packet: &[u8]) {
        let (from, unused) = (address(9, 9), &mut Vec::new());
        let event = self.endpoint.handle(instant(now), from, None, None, packet.into(), unused);
        if let Some(DatagramEvent::ConnectionEvent(_, event)) = event {
            self.link.receive(event, &mut self.endpoint);
        }
    }
    fn transmit(&mut self, now: Time, out: &mut Vec<u8>) -> bool {
        self.link.transmit(now, out).is_some()
    }
    fn deadline(&mut self) -> Time {
        self.link.deadline()
    }
    fn write(&mut self, bytes: &[u8]) -> usize {
        self.link.write(bytes)
    }
    fn read(&mut self, into: &mut Vec<u8>) {
        self.link.read(into);
    }
}

pub struct Server {
    endpoint: Endpoint,
    links: Vec<Link>,
    ready: VecDeque<usize>,
    senders: VecDeque<usize>,
    timers: BinaryHeap<Reverse<(Time, usize)>>,
    packet: Vec<u8>,
}

impl Server {
    fn stir(&mut self, index: usize) {
        if !std::mem::replace(&mut self.links[index].in_senders, true) {
            self.senders.push_back(index);
        }
    }
}

impl ServerEnd for Server {
    fn receive(&mut self, now: Time, from: SocketAddr, packet: &[u8]) {
        let (now, unused) = (instant(now), &mut Vec::new());
        match self.endpoint.handle(now, from, None, None, packet.into(), unused) {
            Some(DatagramEvent::ConnectionEvent(ConnectionHandle(index), event)) => {
                if self.links[index].receive(event, &mut self.endpoint) {
                    self.ready.push_back(index);
                }
                self.stir(index);
            }
            Some(DatagramEvent::NewConnection(incoming)) => {
                self.links
                    .push(Link::new(self.endpoint.accept(incoming, now, unused, None).unwrap()));
                self.stir(self.links.len() - 1);
            }
            _ => {}
        }
    }

    fn transmit(&mut self, now: Time, out: &mut Vec<u8>) -> Option<SocketAddr> {
        while let Some(&Reverse((alarm, index))) = self.timers.peek().filter(|top| top.0.0 <= now) {
            self.timers.pop();
            if self.links[index].alarm == alarm {
                self.links[index].alarm = Time::NEVER;
                self.stir(index);
            }
        }
        loop {
            let index = *self.senders.front()?;
            let link = &mut self.links[index];
            self.packet.clear();
            if let Some(to) = link.transmit(now, &mut self.packet) {
                out.extend_from_slice(&self.packet);
                return Some(to);
            }
            self.senders.pop_front();
            link.in_senders = false;
            let deadline = link.deadline().max(now + ms(1));
            if deadline < link.alarm {
                link.alarm = deadline;
                self.timers.push(Reverse((deadline, index)));
            }
        }
    }

    fn deadline(&mut self) -> Time {
        self.timers.peek().map_or(Time::NEVER, |top| top.0.0)
    }
    fn next_ready(&mut self) -> Option<usize> {
        self.ready.pop_front()
    }
    fn write(&mut self, connection: usize, bytes: &[u8]) -> usize {
        self.stir(connection);
        self.links[connection].write(bytes)
    }
    fn read(&mut self, connection: usize, into: &mut Vec<u8>) {
        self.links[connection].read(into);
    }
}
