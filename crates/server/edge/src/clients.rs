//! One thread's client sockets. This module tells the edge what they have ready, and moves bytes
//! when the edge says so. It makes no decision about whom to serve first, or whom to turn away.

mod lines;
mod live;

use crate::Config;
use crate::client_stream::{ClientStream, READ_BYTES, Received, Scratch};
use crate::config::Share;
use crate::datagrams::Datagrams;
use crate::listeners::Listener;
use crate::pass_shares::{Held, NodeShares, PassShares};
use crate::transport::Transport;
use crate::unsent::{Counted, Unsent};
use ironfield_core_edge::{ConnId, Edge, Job, Source, Upcoming};
use ironfield_prefetch::{self as prefetch, Depth};
use ironfield_protocol::Time;
use ironfield_server_webtransport::Port;
use ironfield_transport_udp::{Caller, Event as DatagramEvent, Packets};
use mio::event::Event;
use mio::{Registry, Token};
use slab::Slab;
use std::io::{self, ErrorKind};

/// How many connections one task accepts from one listener, which takes about a millisecond.
const ACCEPT_BATCH: usize = 64;

/// What a [`ConnId`] stands for.
enum Slot {
    /// A UDP caller that waits for the answer to its first packet. The task that reads it sends
    /// that answer and frees the slot. If the handshake succeeds, the connection gets a new slot
    /// later.
    Calling(Caller),
    Open(Client),
}

struct Client {
    stream: ClientStream,
    /// Whether it has been sent `Bye`, after which whatever it sends is thrown away.
    is_closing: bool,
    /// Whether the edge has been told that the socket is full.
    is_blocked: bool,
    /// Its part of `Clients::unsent`.
    counted: Counted,
    /// Its pass's share of the node, if it is a spectator or a standby.
    held: Option<Box<Held>>,
}

impl Client {
    fn slot(stream: ClientStream) -> Slot {
        Slot::Open(Client {
            stream,
            is_closing: false,
            is_blocked: false,
            counted: Counted::default(),
            held: None,
        })
    }
}

pub struct Clients {
    registry: Registry,
    slots: Slab<Slot>,
    live: live::Live,
    unsent: Unsent,
    scratch: Scratch,
    passes: PassShares,
    /// The bytes that closed sockets had sent since they were last counted.
    uncounted_bytes: u64,
    lines: lines::Lines,
}

impl Clients {
    pub fn new(registry: Registry, share: &Share, scratch: Scratch, passes: NodeShares) -> Clients {
        Clients {
            registry,
            // The table has its full size from the start, because growing it would delay turns just
            // as a crowd arrives.
            slots: Slab::with_capacity(share.edge.clients_max),
            live: live::Live::default(),
            unsent: Unsent::new(share.unsent_bytes_max),
            scratch,
            passes: PassShares::new(passes),
            uncounted_bytes: 0,
            lines: lines::Lines::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub fn is_short_of_memory(&self) -> bool {
        self.unsent.is_over_budget()
    }

    pub fn udp(&mut self) -> Option<&mut Datagrams> {
        self.scratch.udp.as_mut()
    }

    pub fn webtransport(&mut self) -> Option<&mut Port> {
        self.scratch.webtransport.as_mut()
    }

    /// The packets that have come over UDP so far.
    pub fn received(&self) -> Packets {
        self.scratch.udp.as_ref().map(|udp| udp.server.received()).unwrap_or_default()
    }

    pub fn copied(&self) -> Packets {
        self.scratch.copied
    }

    /// Accepts one batch of the connections that wait at a listener, and asks for another task
    /// if more may be waiting.
    pub fn accept(&mut self, now: Time, listener: &mut Listener, config: &Config, edge: &mut Edge) {
        if listener.called_at.is_none() {
            return;
        }
        for _ in 0..ACCEPT_BATCH {
            if !edge.takes_a_socket(now) {
                return;
            }
            let (tcp, address, arrived) = match listener.accept(now) {
                Ok(accepted) => accepted,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                // The process is out of descriptors or memory. The caller waits in the backlog.
                Err(_) => {
                    return metrics::counter!("ironfield_edge_accept_errors_total").increment(1);
                }
            };
            let source = Source { ip: address.ip(), is_verified: true };
            if !edge.lets_socket_in(now, arrived, source) {
                continue;
            }
            let round_trip = ironfield_server_net::round_trip(&tcp);
            match listener.stream(tcp, config).and_then(|stream| self.register(stream)) {
                Ok(slot) => {
                    let id = self.add(now, arrived, slot, source, edge);
                    edge.note_round_trip(id, round_trip);
                }
                Err(error) => tracing::debug!(%error, "could not take a client"),
            }
        }
        edge.request(Job::Accept, listener.called_at.unwrap_or(now));
    }

    /// Registers a new socket with the poller, under the id that it is about to be given.
    fn register(&mut self, mut stream: ClientStream) -> io::Result<Slot> {
        if let Transport::Stream(stream) = &mut stream.transport {
            stream.register(&self.registry, Token(self.slots.vacant_key()))?;
        }
        Ok(Client::slot(stream))
    }

    /// Hands a new connection to the edge, and closes whichever the edge has no place for.
    fn add(
        &mut self,
        now: Time,
        arrived: Time,
        slot: Slot,
        source: Source,
        edge: &mut Edge,
    ) -> ConnId {
        let socket = match &slot {
            Slot::Open(Client {
                stream: ClientStream { transport: Transport::Stream(_), .. },
                ..
            }) => ironfield_core_edge::SocketKind::Dedicated,
            _ => ironfield_core_edge::SocketKind::Shared,
        };
        self.live.note(ConnId(self.slots.vacant_key()), &slot);
        let id = ConnId(self.slots.insert(slot));
        if let Some(victim) = edge.accept(now, arrived, id, source, socket) {
            if let Slot::Open(client @ Client { is_closing: false, .. }) = &mut self.slots[victim.0]
            {
                client.stream.write(
                    now,
                    victim,
                    &ironfield_core_edge::refusal(),
                    true,
                    &mut self.scratch,
                );
            }
            self.close(victim);
        }
        id
    }

    /// Takes note of the poller's event for a client's socket.
    pub fn ready(&mut self, now: Time, event: &Event, edge: &mut Edge) {
        let id = ConnId(event.token().0);
        let Some(Slot::Open(client)) = self.slots.get_mut(id.0) else { return };
        let Transport::Stream(stream) = &mut client.stream.transport else { return };
        stream.ready(event);
        self.retry(now, id, event.is_read_closed(), edge);
    }

    /// Does for UDP what `accept` and `ready` do for TCP. Returns whether packets were left unread.
    pub fn receive_datagrams(&mut self, now: Time, edge: &mut Edge) -> bool {
        let udp = self.scratch.udp.as_mut();
        let has_unread = udp.is_some_and(|udp| udp.receive(now, live::Intake { now, edge }));
        let source = |it: Caller| Source { ip: it.ends.client.ip(), is_verified: it.is_verified };
        while let Some(udp) = self.udp()
            && let Some(caller) =
                udp.server.next_caller_if(|it| edge.lets_in(now, source(it), it.is_new))
        {
            let id = self.add(now, now, Slot::Calling(caller), source(caller), edge);
            edge.readable(now, id);
        }
        while let Some(udp) = &mut self.scratch.udp
            && let Some(event) = udp.server.next_event()
        {
            let (DatagramEvent::Opened(handle) | DatagramEvent::Ready(handle)) = event;
            let has_hung_up = udp.server.closed(handle).is_some();
            let id = if event == DatagramEvent::Ready(handle) {
                udp.owner(handle)
            } else {
                udp.adopt(handle, ConnId(self.slots.vacant_key()));
                let source = Source { ip: udp.server.address(handle).ip(), is_verified: true };
                let slot = Client::slot(ClientStream::new(Transport::Datagram(handle), false));
                let id = self.add(now, now, slot, source, edge);
                edge.note_handshake(now, id);
                id
            };
            if self.slots.contains(id.0) {
                self.retry(now, id, has_hung_up, edge);
            }
        }
        has_unread
    }

    /// Takes what browsers have sent over WebTransport.
    pub fn receive_copies(&mut self, now: Time, edge: &mut Edge) {
        for arrival in self.webtransport().map(Port::take_arrivals).unwrap_or_default() {
            if let Some(Slot::Open(client)) = self.slots.get_mut(arrival.owner)
                && client.stream.browser.as_mut().is_some_and(|it| it.receive(&arrival))
            {
                edge.readable(now, ConnId(arrival.owner));
            }
        }
    }

    /// Disconnects the clients whose passes are now in use at other threads.
    pub fn drop_displaced(&mut self, now: Time, edge: &mut Edge) {
        while let Some(tenancy) = self.passes.next_displaced() {
            if let Some(Slot::Open(client)) = self.slots.get_mut(tenancy.conn.0)
                && client.held.take_if(|held| held.tenancy == tenancy).is_some()
                && edge.pass_use(tenancy.conn).is_some()
            {
                edge.displace(now, tenancy.conn);
            }
        }
    }

    /// Tries every socket again, for when a fault switch has changed what they may do.
    pub fn retry_all(&mut self, now: Time, edge: &mut Edge) {
        let ids: Vec<ConnId> = self.slots.iter().map(|(id, _)| ConnId(id)).collect();
        ids.into_iter().for_each(|id| self.retry(now, id, false, edge));
    }

    fn retry(&mut self, now: Time, id: ConnId, has_hung_up: bool, edge: &mut Edge) {
        if has_hung_up && edge.hung_up(now, id) {
            return self.close(id);
        }
        edge.readable(now, id);
        if let Slot::Open(Client { stream, .. }) = &mut self.slots[id.0]
            && stream.is_full()
        {
            match stream.flush(&mut self.scratch.udp) {
                Ok(()) => self.after_write(now, id, edge),
                Err(_) => self.report_and_close(now, id, edge),
            }
        }
    }

    /// Starts to load what a task will need of its client's socket.
    pub fn prefetch(&self, task: Upcoming, depth: Depth) {
        let Some(slot @ Slot::Open(client)) = self.slots.get(task.conn().0) else { return };
        match (&client.stream.transport, &self.scratch.udp, task, depth) {
            (.., Depth::Entry) => prefetch::value(slot),
            (Transport::Stream(stream), ..) => {
                stream.prefetch(depth, matches!(task, Upcoming::Write(_)))
            }
            (&Transport::Datagram(handle), Some(udp), Upcoming::Write(_), _) => {
                udp.server.prefetch_for_sending(handle, depth);
            }
            _ => {}
        }
    }

    /// Performs a [`Task::Read`](ironfield_core_edge::Task::Read).
    pub fn read(&mut self, now: Time, id: ConnId, edge: &mut Edge) {
        let client = match &mut self.slots[id.0] {
            Slot::Open(client) => client,
            &mut Slot::Calling(caller) => {
                if let Some(udp) = self.udp() {
                    udp.server.answer(now, caller);
                }
                return self.report_and_close(now, id, edge);
            }
        };
        let mut len_so_far = 0;
        while len_so_far < READ_BYTES {
            match client.stream.read(client.is_closing, &mut self.scratch) {
                Ok(Some(Received { raw_len, bytes })) => {
                    edge.receive(now, id, raw_len, bytes);
                    len_so_far += raw_len.max(bytes.len());
                    client.stream.set_live(edge.is_for_a_player(id), &mut self.scratch);
                    if edge.expects_upload(id) {
                        client.stream.transport.widen(&mut self.scratch.udp);
                    }
                    let pass_use = edge.pass_use(id);
                    if pass_use != client.held.as_ref().map(|held| held.pass_use) {
                        client.held = pass_use.map(|it| Box::new(self.passes.take_over(it, id)));
                    }
                }
                Ok(None) => return,
                Err(_) => return self.report_and_close(now, id, edge),
            }
        }
        edge.readable(now, id);
    }

    /// Performs a [`Task::Write`](ironfield_core_edge::Task::Write).
    pub fn write(&mut self, now: Time, id: ConnId, bytes: &[u8], is_last: bool, edge: &mut Edge) {
        let Slot::Open(client) = &mut self.slots[id.0] else {
            // The only thing that the edge writes to a UDP caller is `Bye`, when the caller has
            // waited for too long.
            return self.report_and_close(now, id, edge);
        };
        if is_last {
            client.is_closing = true;
            client.stream.transport.dismiss(&mut self.scratch.udp);
        }
        client.stream.write(now, id, bytes, is_last, &mut self.scratch);
        self.after_write(now, id, edge);
        while let Some(victim) = self.unsent.victim() {
            self.report_and_close(now, victim, edge);
        }
    }

    fn after_write(&mut self, now: Time, id: ConnId, edge: &mut Edge) {
        let client = match &mut self.slots[id.0] {
            Slot::Open(client) if !client.stream.is_broken() => client,
            // Its last words may still be unread. The read that finds no more closes it.
            Slot::Open(Client { is_closing: false, .. }) => return self.retry(now, id, true, edge),
            _ => return self.report_and_close(now, id, edge),
        };
        let (mut bytes, is_full) = (client.stream.unsent_bytes(), client.stream.is_full());
        if client.is_closing {
            bytes += client.stream.transport.held_bytes(&mut self.scratch.udp);
        }
        self.unsent.count(
            id,
            &mut client.counted,
            Counted { bytes, is_closing: client.is_closing },
        );
        if client.is_closing && !is_full {
            client.stream.transport.finish(&mut self.scratch.udp);
        } else if is_full && !client.is_blocked {
            edge.blocked(now, id);
        } else if !is_full && client.is_blocked {
            edge.unblocked(now, id);
        }
        client.is_blocked = is_full;
    }

    /// Closes a connection that the edge still knows, and tells the edge.
    fn report_and_close(&mut self, now: Time, id: ConnId, edge: &mut Edge) {
        edge.closed(now, id);
        self.close(id);
    }

    /// Closes a connection that the edge has forgotten.
    pub fn close(&mut self, id: ConnId) {
        match self.slots.remove(id.0) {
            Slot::Calling(caller) => {
                if let Some(udp) = self.udp() {
                    udp.server.ignore(caller);
                }
            }
            Slot::Open(mut client) => {
                self.uncounted_bytes += client.stream.transport.take_wire_bytes();
                self.unsent.count(id, &mut client.counted, Counted::default());
                client.stream.transport.close(&self.registry, &mut self.scratch.udp);
            }
        }
    }
}
