//! The simulated network. Its connections behave like TCP's: bytes may come late, stall or end, but
//! they come in order and are never wrong.
//!
//! A cut link loses nothing by itself. It holds packets back until it heals or one end gives up.

use crate::event_queue::{Event, EventQueue, ms};
use ironfield_core_host::PeerChannel;
use ironfield_protocol::Time;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The most machines in a run: sixteen hosts and a gateway.
pub const MACHINES_MAX: usize = 17;

/// The place of all the bots, which is treated as one more machine when links are cut.
pub const OUTSIDE: usize = MACHINES_MAX;

/// A connection between servers that has carried nothing for this long is dropped, as the real
/// keepalive would drop it.
const KEEPALIVE: Duration = Duration::from_secs(3);

/// A lost packet is sent again after this, twice, and then after twice as long each time. It holds up all behind it.
const RETRANSMIT_AFTER: Duration = ms(50);

/// These take as long as [`KEEPALIVE`], after which a real connection would be dialled again.
const LOSSES_MAX: u32 = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owner {
    /// The host on this machine, as a peer of another.
    Peer(usize, PeerChannel),
    /// The host on this machine, serving an edge.
    Host(usize),
    /// The edge on this machine, towards a host.
    Upstream(usize),
    /// The edge on this machine, serving a client.
    Edge(usize),
    Bot(usize),
}

impl Owner {
    pub fn place(self) -> usize {
        match self {
            Owner::Peer(at, _) | Owner::Host(at) | Owner::Upstream(at) | Owner::Edge(at) => at,
            Owner::Bot(_) => OUTSIDE,
        }
    }
}

/// One end of a connection. The dialler's end has an even number, and the other end has the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Socket(pub usize);

impl Socket {
    pub fn peer_socket(self) -> Socket {
        Socket(self.0 ^ 1)
    }

    pub fn is_dialler(self) -> bool {
        self.0.is_multiple_of(2)
    }
}

pub enum Packet {
    Opened,
    Bytes(Vec<u8>),
    Closed,
}

struct End {
    owner: Owner,
    open: bool,
    delay: Duration,
    inbox: VecDeque<(Time, Packet)>,
    /// Whether an `Arrival` for this end is in the event queue.
    awaited: bool,
    heard: Time,
}

/// Whether a machine is running, which decides what it does with a packet.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum MachineState {
    #[default]
    Running,
    /// The kernel accepts packets, but the process does not read them.
    Frozen,
    /// The machine is up but has no process, so it answers with resets.
    NoProcess,
    Off,
}

#[derive(Default)]
pub struct Net {
    ends: Vec<End>,
    /// The ends that are open, and those that were closed since the periodic tasks last ran.
    open: Vec<Socket>,
    /// How many faults block the way from one place to another.
    cuts: [[u8; OUTSIDE + 1]; OUTSIDE + 1],
    pub machine_state: [MachineState; OUTSIDE + 1],
    /// How much longer packets take between each machine and the other servers, each way.
    pub lag: [Duration; MACHINES_MAX],
    /// The percentage of packets that are lost between two servers' machines, the lower one first.
    pub loss: BTreeMap<(usize, usize), u8>,
    /// How many faults keep other servers from opening connections to each machine.
    firewalls: [u8; MACHINES_MAX],
    /// Until then, many datagrams are lost on every path.
    pub lossy_until: Time,
}

impl Net {
    pub fn owner(&self, socket: Socket) -> Owner {
        self.ends[socket.0].owner
    }

    pub fn passes(&self, from: usize, to: usize) -> bool {
        self.cuts[from][to] == 0
    }

    /// Whether a handshake would get through and be answered by a running process.
    pub fn reaches(&self, from: usize, to: usize) -> bool {
        self.may_dial(from, to) && self.machine_state[to] == MachineState::Running
    }

    fn may_dial(&self, from: usize, to: usize) -> bool {
        let is_walled_off = is_between_servers(from, to) && self.firewalls[to] > 0;
        self.passes(from, to) && self.passes(to, from) && !is_walled_off
    }

    /// Other servers can no longer dial this machine, and the connections that they dialled are
    /// reset. The ones that it dials go on working, in both directions.
    pub fn raise_firewall(&mut self, machine: usize, events: &mut EventQueue) {
        self.firewalls[machine] += 1;
        for socket in self.open.clone() {
            let (from, to) = (self.owner(socket).place(), self.owner(socket.peer_socket()).place());
            if socket.is_dialler() && to == machine && is_between_servers(from, to) {
                self.reset(socket, events);
            }
        }
    }

    pub fn lower_firewall(&mut self, machine: usize) {
        self.firewalls[machine] -= 1;
    }

    pub fn cut(&mut self, links: &[(usize, usize)]) {
        links.iter().for_each(|&(from, to)| self.cuts[from][to] += 1);
    }

    pub fn mend(&mut self, links: &[(usize, usize)], events: &mut EventQueue) {
        self.release(links, 200, events);
    }

    /// Undoes a cut. The packets that it held back arrive within this many milliseconds.
    pub fn release(&mut self, links: &[(usize, usize)], within_ms: u64, events: &mut EventQueue) {
        links.iter().for_each(|&(from, to)| self.cuts[from][to] -= 1);
        self.retransmit(within_ms, events);
    }

    /// Tries every stalled packet again, within this many milliseconds.
    pub fn retransmit(&mut self, within_ms: u64, events: &mut EventQueue) {
        for (socket, end) in self.ends.iter_mut().enumerate() {
            if !end.awaited && !end.inbox.is_empty() {
                end.awaited = true;
                let wait = events.some_ms(0..within_ms);
                events.after(wait, Event::Arrival(Socket(socket)));
            }
        }
    }

    /// Opens a connection, and returns the dialler's end. If nobody can answer, that end hears
    /// nothing or a reset.
    pub fn dial(
        &mut self,
        from: Owner,
        to: Owner,
        delay: Duration,
        events: &mut EventQueue,
    ) -> Socket {
        let socket = Socket(self.ends.len());
        let (here, there) = (from.place(), to.place());
        let way = self.may_dial(here, there);
        let accepted = way
            && matches!(self.machine_state[there], MachineState::Running | MachineState::Frozen);
        for (owner, open) in [(from, true), (to, accepted)] {
            let (inbox, heard) = (VecDeque::new(), events.now);
            self.ends.push(End { owner, open, delay, inbox, awaited: false, heard });
        }
        self.open.extend([socket, socket.peer_socket()]);
        if accepted {
            self.post(socket.peer_socket(), Packet::Opened, events);
            self.post(socket, Packet::Opened, events);
        } else if way && self.machine_state[there] == MachineState::NoProcess {
            self.post(socket, Packet::Closed, events);
        }
        socket
    }

    fn post(&mut self, to: Socket, packet: Packet, events: &mut EventQueue) {
        let (here, there) = (self.owner(to.peer_socket()).place(), self.owner(to).place());
        let end = &mut self.ends[to.0];
        let mut due = events.now + events.about(end.delay);
        if is_between_servers(here, there) {
            due += self.lag[here] + self.lag[there];
            let loss = self.loss.get(&(here.min(there), here.max(there)));
            let mut losses = 0u32;
            while losses < LOSSES_MAX && loss.is_some_and(|&percent| events.rng.u8(..100) < percent)
            {
                due += RETRANSMIT_AFTER * (1 << losses.saturating_sub(1));
                losses += 1;
            }
        }
        end.inbox.push_back((due, packet));
        if !std::mem::replace(&mut end.awaited, true) {
            events.at(due, Event::Arrival(to));
        }
    }

    pub fn send(&mut self, from: Socket, bytes: Vec<u8>, events: &mut EventQueue) {
        if self.ends[from.0].open {
            self.post(from.peer_socket(), Packet::Bytes(bytes), events);
        }
    }

    /// How many of the packets sent from this socket have yet to be read.
    pub fn unread(&self, from: Socket) -> usize {
        self.ends[from.peer_socket().0].inbox.len()
    }

    pub fn close(&mut self, socket: Socket, events: &mut EventQueue) {
        if std::mem::take(&mut self.ends[socket.0].open) {
            self.post(socket.peer_socket(), Packet::Closed, events);
        }
    }

    /// Returns the next packet for the owner of `socket`. Call it until it returns `None`.
    pub fn receive(&mut self, socket: Socket, events: &mut EventQueue) -> Option<Packet> {
        let (from, to) = (self.owner(socket.peer_socket()).place(), self.owner(socket).place());
        let stalled = !self.passes(from, to)
            || matches!(self.machine_state[to], MachineState::Frozen | MachineState::Off);
        let end = &mut self.ends[socket.0];
        end.awaited = false;
        let due = end.inbox.front().filter(|_| !stalled)?.0;
        if !end.open {
            end.inbox.clear();
            if self.ends[socket.peer_socket().0].open {
                self.post(socket.peer_socket(), Packet::Closed, events);
            }
            return None;
        }
        if due > events.now {
            end.awaited = true;
            events.at(due, Event::Arrival(socket));
            return None;
        }
        let (_, packet) = end.inbox.pop_front()?;
        (end.open, end.awaited) = (!matches!(packet, Packet::Closed), true);
        Some(packet)
    }

    /// Ends the connections of a process that is gone. The other ends are told only if the machine
    /// still has power.
    pub fn close_sockets(
        &mut self,
        machine: usize,
        machine_state: MachineState,
        events: &mut EventQueue,
    ) {
        self.machine_state[machine] = machine_state;
        for socket in self.open.clone() {
            if self.owner(socket).place() == machine {
                if machine_state == MachineState::NoProcess {
                    self.close(socket, events);
                } else if !self.passes(machine, self.owner(socket.peer_socket()).place()) {
                    // The packets that a cut link held back were still in this machine's memory, so
                    // they are lost.
                    self.ends[socket.peer_socket().0].inbox.clear();
                }
                self.ends[socket.0].open = false;
            }
        }
        self.retransmit(1, events);
    }

    /// The open ends that belong to this machine.
    pub fn sockets_of(&self, machine: usize) -> Vec<Socket> {
        let is_its =
            |socket: &Socket| self.ends[socket.0].open && self.owner(*socket).place() == machine;
        self.open.iter().copied().filter(is_its).collect()
    }

    /// Returns the ends of connections between servers whose keepalive has run out.
    pub fn timed_out(&mut self, now: Time) -> Vec<Socket> {
        self.open.retain(|socket| self.ends[socket.0].open);
        let mut silent = Vec::new();
        for &socket in &self.open {
            let (near, far) = (self.owner(socket), self.owner(socket.peer_socket()).place());
            let speaks = self.machine_state[far] == MachineState::Running
                && self.ends[socket.peer_socket().0].open;
            if (speaks && self.passes(far, near.place()))
                || self.machine_state[near.place()] == MachineState::Frozen
                || matches!(near, Owner::Edge(_) | Owner::Bot(_))
            {
                self.ends[socket.0].heard = now;
            } else if now - self.ends[socket.0].heard > KEEPALIVE {
                silent.push(socket);
            }
        }
        silent
    }

    /// Applies packet loss as a TCP connection feels it: as a wait for a retransmission, or else as
    /// a reset that loses whatever was in flight.
    pub fn disturb(&mut self, events: &mut EventQueue) {
        let Some(&socket) = events.rng.choice(&self.open) else { return };
        if events.one_in(2) {
            let wait = ms(200 << events.rng.u32(..4));
            self.post(socket, Packet::Bytes(Vec::new()), events);
            self.ends[socket.0].inbox.iter_mut().for_each(|(due, _)| *due += wait);
        } else {
            self.reset(socket, events);
        }
    }

    /// Ends a connection at both ends, and loses whatever was in flight.
    fn reset(&mut self, socket: Socket, events: &mut EventQueue) {
        for socket in [socket, socket.peer_socket()] {
            self.ends[socket.0].inbox.retain(|(_, packet)| matches!(packet, Packet::Opened));
            self.post(socket, Packet::Closed, events);
        }
    }
}

fn is_between_servers(from: usize, to: usize) -> bool {
    from != to && from != OUTSIDE && to != OUTSIDE
}
