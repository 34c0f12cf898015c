//! One thread's client sockets, and the moving of bytes between them and its edge.

use crate::Config;
use crate::budget::Budget;
use crate::carrier::Carrier;
use crate::config::Share;
use crate::datagrams::Datagrams;
use crate::listeners::Listener;
use crate::wire::{Scratch, Wire};
use ironfield_datagram::Event as DatagramEvent;
use ironfield_edge::{ConnId, Delivery, Edge};
use ironfield_protocol::Time;
use mio::event::Event;
use mio::{Registry, Token};
use slab::Slab;
use std::collections::{BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::time::Duration;

/// What one client may have read from it before the others get their turn: 64 KiB.
const READS_PER_PASS: usize = 4;

/// Accepting is quicker than greeting. Callers beyond this many wait in the kernel's backlog, so that
/// the handshakes that have begun are finished first. Otherwise they would displace each other for ever.
const UNGREETED_MAX: usize = 256;

/// Closing a socket that is still being sent to resets it, and the client loses whatever it has not
/// read: its last turns, or the reason. So after `Bye` we wait this long for it to close first.
const LINGER: Duration = Duration::from_secs(15);

/// A client that talks on and on after `Bye` is not waited for.
const LINGER_READS_MAX: u16 = 256;

struct Client {
    wire: Wire,
    phase: Phase,
    /// Whether it is in `to_read` or `to_greet`.
    queued: bool,
    /// Whether it has been read from once. Until then it counts in `Clients::ungreeted`.
    greeted: bool,
    hung_up: bool,
    /// Whether the edge has been told that the socket is full.
    blocked: bool,
    /// Its part of `Clients::unsent_bytes`.
    counted_bytes: usize,
}

#[derive(Clone, Copy)]
enum Phase {
    Unticketed,
    Admitted,
    Lingering { since: Time, reads: u16 },
}

pub struct Clients {
    registry: Registry,
    clients: Slab<Client>,
    to_read: VecDeque<ConnId>,
    to_greet: VecDeque<ConnId>,
    /// Not the length of `to_greet`, which strangers who talk on and on can keep long.
    ungreeted: usize,
    lingering: BTreeSet<(Time, ConnId)>,
    unsent_bytes: usize,
    share: Share,
    scratch: Scratch,
}

impl Clients {
    pub fn new(registry: Registry, share: Share, udp: Option<Datagrams>) -> Clients {
        Clients {
            registry,
            // Growing would hold turns up just as a crowd arrives.
            clients: Slab::with_capacity(share.sockets_max),
            to_read: VecDeque::new(),
            to_greet: VecDeque::new(),
            ungreeted: 0,
            lingering: BTreeSet::new(),
            unsent_bytes: 0,
            share,
            scratch: Scratch::new(udp),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.clients.is_empty()
    }

    pub fn is_short_of_memory(&self) -> bool {
        self.unsent_bytes > self.share.unsent_bytes_max
    }

    /// Takes callers in, and says whether the budget ran out first.
    pub fn accept(
        &mut self,
        now: Time,
        listener: &mut Listener,
        config: &Config,
        budget: &Budget,
        edge: &mut Edge,
    ) -> bool {
        while listener.called {
            if self.ungreeted >= UNGREETED_MAX {
                return true;
            }
            if self.clients.len() >= self.share.sockets_max && !self.make_room(now, edge) {
                return false;
            }
            match listener.socket.accept() {
                Ok((tcp, _)) => self.take_in(now, listener.wire(tcp, config), edge),
                Err(error) if error.kind() == ErrorKind::WouldBlock => listener.called = false,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                // Out of descriptors or memory after all. The caller waits in the backlog.
                Err(_) => {
                    metrics::counter!("ironfield_edge_accept_errors_total").increment(1);
                    self.make_room(now, edge);
                    return false;
                }
            }
            if budget.is_spent() {
                return true;
            }
        }
        false
    }

    fn take_in(&mut self, now: Time, wire: io::Result<Wire>, edge: &mut Edge) {
        match wire.and_then(|wire| self.add(wire)) {
            Ok(id) => edge.accept(now, id),
            Err(error) => tracing::debug!(%error, "could not take a client"),
        }
    }

    fn add(&mut self, mut wire: Wire) -> io::Result<ConnId> {
        let id = ConnId(self.clients.vacant_key());
        match (&mut wire.carrier, &mut self.scratch.udp) {
            (Carrier::Stream(stream), _) => stream.register(&self.registry, Token(id.0))?,
            (Carrier::Datagram(handle), udp) => {
                udp.iter_mut().for_each(|udp| udp.adopt(*handle, id))
            }
        }
        self.ungreeted += 1;
        Ok(ConnId(self.clients.insert(Client {
            wire,
            phase: Phase::Unticketed,
            queued: false,
            greeted: false,
            hung_up: false,
            blocked: false,
            counted_bytes: 0,
        })))
    }

    /// Closes a socket that nobody needs, if there is one, or arranges that there soon is.
    fn make_room(&mut self, now: Time, edge: &mut Edge) -> bool {
        // The newly dismissed get a moment to read why.
        let oldest = self.lingering.first().filter(|&&(since, _)| now - since > LINGER / 100);
        let Some(&(_, id)) = oldest else {
            edge.shed_unticketed(now);
            return false;
        };
        self.close(id, edge);
        true
    }

    pub fn ready(&mut self, now: Time, event: &Event, edge: &mut Edge) {
        let id = ConnId(event.token().0);
        let Some(client) = self.clients.get_mut(id.0) else { return };
        let Carrier::Stream(stream) = &mut client.wire.carrier else { return };
        stream.ready(event);
        client.hung_up |= event.is_read_closed();
        self.retry(now, id, edge);
    }

    pub fn udp(&mut self) -> Option<&mut Datagrams> {
        self.scratch.udp.as_mut()
    }

    /// Does for datagram clients what `accept` and `ready` do for the others, and says whether
    /// packets were left unread.
    pub fn receive_datagrams(&mut self, now: Time, edge: &mut Edge) -> bool {
        let unread = self.udp().is_some_and(|udp| udp.receive(now));
        while let Some(udp) = self.udp()
            && let Some(event) = udp.server.next_event()
        {
            let (DatagramEvent::Opened(handle) | DatagramEvent::Ready(handle)) = event;
            let hung_up = udp.server.closed(handle).is_some();
            let id = if event == DatagramEvent::Ready(handle) {
                udp.owner(handle)
            } else {
                if self.clients.len() >= self.share.sockets_max {
                    self.make_room(now, edge);
                }
                let added = self.add(Wire::new(Carrier::Datagram(handle), false));
                let id = added.expect("a datagram client has no socket to register");
                edge.accept(now, id);
                id
            };
            self.clients[id.0].hung_up = hung_up;
            self.retry(now, id, edge);
        }
        unread
    }

    /// Tries every socket again, for when a fault switch has changed what they may do.
    pub fn retry_all(&mut self, now: Time, edge: &mut Edge) {
        let ids: Vec<ConnId> = self.clients.iter().map(|(id, _)| ConnId(id)).collect();
        ids.into_iter().for_each(|id| self.retry(now, id, edge));
    }

    fn retry(&mut self, now: Time, id: ConnId, edge: &mut Edge) {
        self.queue(id);
        let wire = &mut self.clients[id.0].wire;
        if wire.is_full() {
            let flushed = wire.flush(&mut self.scratch.udp);
            self.after_write(now, id, flushed, edge);
        }
    }

    fn queue(&mut self, id: ConnId) {
        let client = &mut self.clients[id.0];
        if !std::mem::replace(&mut client.queued, true) {
            match client.phase {
                Phase::Unticketed => self.to_greet.push_back(id),
                Phase::Admitted | Phase::Lingering { .. } => self.to_read.push_back(id),
            }
        }
    }

    /// Reads from every client that has a ticket and has said something.
    pub fn read_admitted(&mut self, now: Time, edge: &mut Edge) {
        for _ in 0..self.to_read.len() {
            let Some(id) = self.to_read.pop_front() else { break };
            self.read(now, id, edge);
        }
    }

    /// Moves handshakes along, and says whether the budget ran out first.
    pub fn greet(&mut self, now: Time, budget: &Budget, edge: &mut Edge) -> bool {
        for _ in 0..self.to_greet.len() {
            let Some(id) = self.to_greet.pop_front() else { break };
            self.read(now, id, edge);
            if budget.is_spent() {
                return true;
            }
        }
        false
    }

    fn read(&mut self, now: Time, id: ConnId, edge: &mut Edge) {
        // One that is not queued has only inherited the id of one that was.
        let Some(client) = self.clients.get_mut(id.0).filter(|it| it.queued) else { return };
        client.queued = false;
        self.ungreeted -= usize::from(!std::mem::replace(&mut client.greeted, true));
        // It gave up waiting, perhaps while this process was frozen, and has its seat elsewhere by
        // now. Its `Hello` would take that away.
        if client.hung_up && matches!(client.phase, Phase::Unticketed) {
            return self.close(id, edge);
        }
        for _ in 0..READS_PER_PASS {
            if matches!(client.phase, Phase::Admitted) && !edge.may_read(now, id) {
                break;
            }
            let read = match client.phase {
                Phase::Lingering { .. } => client.wire.discard(&mut self.scratch),
                Phase::Unticketed | Phase::Admitted => client.wire.read(&mut self.scratch),
            };
            match (read, &mut client.phase) {
                (Ok(None), _) => return,
                (Err(_), _) | (_, Phase::Lingering { reads: LINGER_READS_MAX, .. }) => {
                    return self.close(id, edge);
                }
                (Ok(Some(_)), Phase::Lingering { reads, .. }) => *reads += 1,
                (Ok(Some(bytes)), phase) => {
                    edge.receive(now, id, bytes);
                    if matches!(phase, Phase::Unticketed) && !edge.is_unticketed(id) {
                        *phase = Phase::Admitted;
                    }
                }
            }
        }
        self.queue(id);
    }

    pub fn deliver(&mut self, now: Time, delivery: Delivery, bytes: &[u8], edge: &mut Edge) {
        let Delivery { conn: id, last } = delivery;
        let client = &mut self.clients[id.0];
        if last {
            client.phase = Phase::Lingering { since: now, reads: 0 };
            self.lingering.insert((now, id));
        }
        let written = client.wire.write(bytes, last, &mut self.scratch);
        self.after_write(now, id, written, edge);
    }

    fn after_write(&mut self, now: Time, id: ConnId, outcome: io::Result<()>, edge: &mut Edge) {
        if outcome.is_err() {
            return self.close(id, edge);
        }
        let client = &mut self.clients[id.0];
        let unsent = client.wire.unsent_bytes();
        self.unsent_bytes -= std::mem::replace(&mut client.counted_bytes, unsent);
        self.unsent_bytes += unsent;
        let is_full = client.wire.is_full();
        match (client.phase, std::mem::replace(&mut client.blocked, is_full), is_full) {
            (Phase::Lingering { .. }, _, false) => {
                client.wire.carrier.finish(&mut self.scratch.udp)
            }
            (_, false, true) => edge.blocked(now, id),
            (_, true, false) => edge.unblocked(id),
            _ => {}
        }
    }

    pub fn end_lingering(&mut self, now: Time, edge: &mut Edge) {
        while let Some(&(since, id)) = self.lingering.first()
            && now - since >= LINGER
        {
            self.close(id, edge);
        }
    }

    fn close(&mut self, id: ConnId, edge: &mut Edge) {
        self.remove(id, edge).carrier.close(&self.registry, &mut self.scratch.udp);
    }

    fn remove(&mut self, id: ConnId, edge: &mut Edge) -> Wire {
        let client = self.clients.remove(id.0);
        if let Phase::Lingering { since, .. } = client.phase {
            self.lingering.remove(&(since, id));
        }
        self.unsent_bytes -= client.counted_bytes;
        self.ungreeted -= usize::from(!client.greeted);
        edge.closed(id);
        client.wire
    }
}
