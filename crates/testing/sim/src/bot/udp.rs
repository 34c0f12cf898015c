//! A bot's connections over the real datagram transport. This does for a session what the SDK's
//! sockets do, except that it never falls back to TLS.

use crate::datagram::{Datagram, InFlight, Port, SECRET};
use crate::wire::machine_of;
use crate::world::World;
use ironfield_client::{ConnId, Effect, Session};
use ironfield_protocol::Time;
use ironfield_transport_udp::{Client, public_key};
use std::sync::LazyLock;

static SERVER_KEY: LazyLock<[u8; 32]> = LazyLock::new(|| public_key(&SECRET));

struct UdpSocket {
    conn: ConnId,
    port: Port,
    machine: usize,
    client: Client,
    unsent: Vec<u8>,
    is_connected: bool,
    is_refused: bool,
}

pub struct UdpSockets {
    open: Vec<UdpSocket>,
    last_port: Port,
}

impl UdpSockets {
    pub fn new(bot: usize) -> UdpSockets {
        UdpSockets { open: Vec::new(), last_port: Port { bot, number: 0 } }
    }

    pub fn receive(&mut self, now: Time, port: Port, datagram: Datagram, session: &mut Session) {
        let Some(socket) = self.open.iter_mut().find(|socket| socket.port == port) else { return };
        let UdpSocket { conn, client, is_connected, .. } = socket;
        match datagram {
            Datagram::Down(bytes) => client.receive(now, &bytes),
            _ => socket.is_refused = true,
        }
        if !*is_connected && client.is_answered() {
            session.answered(now, *conn);
            *is_connected = client.is_connected();
            if *is_connected {
                session.connected(now, *conn);
            }
        }
        if session.is_current(*conn) {
            session.set_congested(client.is_congested());
        }
        let len = client.readable().len();
        if len > 0 {
            session.heard_over_udp();
            session.received(now, *conn, client.readable());
            client.consume(len);
        }
    }

    pub fn apply(&mut self, effect: Effect, world: &mut World) {
        match effect {
            Effect::Dial { conn, edge } => {
                self.last_port.number = self.last_port.number.wrapping_add(1);
                self.open.push(UdpSocket {
                    conn,
                    port: self.last_port,
                    machine: machine_of(edge.node),
                    client: Client::new(world.events.now, &SERVER_KEY).expect("the key is valid"),
                    unsent: Vec::new(),
                    is_connected: false,
                    is_refused: false,
                });
                world.oracle.tally.add("dials over UDP", 1);
            }
            Effect::Send { conn, bytes } => {
                let socket = self.open.iter_mut().find(|socket| socket.conn == conn);
                socket.into_iter().for_each(|socket| socket.unsent.extend(&bytes));
            }
            Effect::Close { conn } => {
                self.open.extract_if(.., |it| it.conn == conn).for_each(|it| it.abort(world));
            }
        }
    }

    /// Sends what is due, and tells the session of the connections that are over. Returns whether
    /// there was one, in which case the session may have more effects.
    pub fn flush(&mut self, session: &mut Session, world: &mut World) -> bool {
        self.open.iter_mut().for_each(|socket| socket.flush(world));
        let current = self.open.iter().find(|socket| session.is_current(socket.conn));
        session.set_unheard_from(current.map_or(Time::NEVER, |it| it.client.unheard_from()));
        let is_over = |it: &mut UdpSocket| it.is_refused || it.client.closed().is_some();
        let over: Vec<_> = self.open.extract_if(.., is_over).collect();
        over.iter().for_each(|socket| session.closed(world.events.now, socket.conn));
        !over.is_empty()
    }

    /// Forgets every connection. Half of them end without a word, as when a device loses power.
    pub fn abandon(&mut self, world: &mut World) {
        for socket in self.open.drain(..) {
            if world.events.one_in(2) {
                socket.abort(world);
            }
        }
    }

    pub fn deadline(&self) -> Time {
        self.open.iter().map(|socket| socket.client.deadline()).fold(Time::NEVER, Time::min)
    }
}

impl UdpSocket {
    fn flush(&mut self, world: &mut World) {
        if self.is_connected && !self.unsent.is_empty() {
            let taken = self.client.write(&self.unsent);
            self.unsent.drain(..taken);
        }
        let (now, mut packet) = (world.events.now, Vec::new());
        while self.client.transmit(now, &mut packet) {
            let datagram = Datagram::Up(std::mem::take(&mut packet));
            world.send_datagram(now, InFlight { port: self.port, machine: self.machine, datagram });
        }
    }

    fn abort(mut self, world: &mut World) {
        self.unsent.clear();
        self.client.abort(world.events.now);
        self.flush(world);
    }
}
