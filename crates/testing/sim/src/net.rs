//! Connections as TCP gives them: ordered bytes that come late, stall or end, but are never wrong.
//!
//! A cut link loses nothing by itself. It holds packets back until it heals or someone gives up.

use crate::agenda::{Agenda, Event, ms};
use ironfield_core_host::PeerChannel;
use ironfield_protocol::Time;
use std::collections::VecDeque;
use std::time::Duration;

pub const MACHINES_MAX: usize = 8;

/// Where all the bots are, as far as cut links go.
pub const OUTSIDE: usize = MACHINES_MAX;

/// An upstream connection that has carried nothing for this long is dropped, as the real keepalive would.
const KEEPALIVE: Duration = Duration::from_secs(3);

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

/// One end of a connection. The dialler's is even, and the other's is the next number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Socket(pub usize);

impl Socket {
    pub fn far(self) -> Socket {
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
    /// An `Arrival` is on the agenda.
    awaited: bool,
    heard: Time,
}

/// What a machine does with packets.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Presence {
    #[default]
    Running,
    /// Its kernel takes them, but its process does not.
    Frozen,
    /// It has no process, so it answers with resets.
    Empty,
    Off,
}

#[derive(Default)]
pub struct Net {
    ends: Vec<End>,
    /// The ends that are open, and some that have been closed since the last rounds.
    open: Vec<Socket>,
    /// How many faults block the way from one place to another.
    cuts: [[u8; OUTSIDE + 1]; OUTSIDE + 1],
    pub presence: [Presence; OUTSIDE + 1],
    /// How much longer packets take between each machine and the other servers, each way.
    pub lag: [Duration; MACHINES_MAX],
    /// How many faults keep other servers from opening connections to each machine.
    firewalls: [u8; MACHINES_MAX],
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
        self.may_dial(from, to) && self.presence[to] == Presence::Running
    }

    fn may_dial(&self, from: usize, to: usize) -> bool {
        let is_walled_off = is_between_servers(from, to) && self.firewalls[to] > 0;
        self.passes(from, to) && self.passes(to, from) && !is_walled_off
    }

    /// Other servers can no longer dial this machine, and the connections that they dialled are
    /// reset. The ones that it dials go on working, in both directions.
    pub fn raise_firewall(&mut self, machine: usize, agenda: &mut Agenda) {
        self.firewalls[machine] += 1;
        for socket in self.open.clone() {
            let (from, to) = (self.owner(socket).place(), self.owner(socket.far()).place());
            if socket.is_dialler() && to == machine && is_between_servers(from, to) {
                self.reset(socket, agenda);
            }
        }
    }

    pub fn lower_firewall(&mut self, machine: usize) {
        self.firewalls[machine] -= 1;
    }

    pub fn cut(&mut self, links: &[(usize, usize)]) {
        links.iter().for_each(|&(from, to)| self.cuts[from][to] += 1);
    }

    pub fn mend(&mut self, links: &[(usize, usize)], agenda: &mut Agenda) {
        self.release(links, 200, agenda);
    }

    /// Undoes a cut. What it held back arrives within this many milliseconds.
    pub fn release(&mut self, links: &[(usize, usize)], within_ms: u64, agenda: &mut Agenda) {
        links.iter().for_each(|&(from, to)| self.cuts[from][to] -= 1);
        self.retransmit(within_ms, agenda);
    }

    /// Tries every stalled packet again, within this many milliseconds.
    pub fn retransmit(&mut self, within_ms: u64, agenda: &mut Agenda) {
        for (socket, end) in self.ends.iter_mut().enumerate() {
            if !end.awaited && !end.inbox.is_empty() {
                end.awaited = true;
                let wait = agenda.some_ms(0..within_ms);
                agenda.after(wait, Event::Arrival(Socket(socket)));
            }
        }
    }

    /// The dialler's end. If nobody can answer, it hears nothing or a reset.
    pub fn dial(&mut self, from: Owner, to: Owner, delay: Duration, agenda: &mut Agenda) -> Socket {
        let socket = Socket(self.ends.len());
        let (here, there) = (from.place(), to.place());
        let way = self.may_dial(here, there);
        let accepted = way && matches!(self.presence[there], Presence::Running | Presence::Frozen);
        for (owner, open) in [(from, true), (to, accepted)] {
            let (inbox, heard) = (VecDeque::new(), agenda.now);
            self.ends.push(End { owner, open, delay, inbox, awaited: false, heard });
        }
        self.open.extend([socket, socket.far()]);
        if accepted {
            self.post(socket.far(), Packet::Opened, agenda);
            self.post(socket, Packet::Opened, agenda);
        } else if way && self.presence[there] == Presence::Empty {
            self.post(socket, Packet::Closed, agenda);
        }
        socket
    }

    fn post(&mut self, to: Socket, packet: Packet, agenda: &mut Agenda) {
        let (here, there) = (self.owner(to.far()).place(), self.owner(to).place());
        let end = &mut self.ends[to.0];
        let mut due = agenda.now + agenda.about(end.delay);
        if is_between_servers(here, there) {
            due += self.lag[here] + self.lag[there];
        }
        end.inbox.push_back((due, packet));
        if !std::mem::replace(&mut end.awaited, true) {
            agenda.at(due, Event::Arrival(to));
        }
    }

    pub fn send(&mut self, from: Socket, bytes: Vec<u8>, agenda: &mut Agenda) {
        if self.ends[from.0].open {
            self.post(from.far(), Packet::Bytes(bytes), agenda);
        }
    }

    /// How many of the packets sent from this socket have yet to be read.
    pub fn unread(&self, from: Socket) -> usize {
        self.ends[from.far().0].inbox.len()
    }

    pub fn close(&mut self, socket: Socket, agenda: &mut Agenda) {
        if std::mem::take(&mut self.ends[socket.0].open) {
            self.post(socket.far(), Packet::Closed, agenda);
        }
    }

    /// The next packet for the owner of `socket`. Call it until there is none.
    pub fn receive(&mut self, socket: Socket, agenda: &mut Agenda) -> Option<Packet> {
        let (from, to) = (self.owner(socket.far()).place(), self.owner(socket).place());
        let stalled =
            !self.passes(from, to) || matches!(self.presence[to], Presence::Frozen | Presence::Off);
        let end = &mut self.ends[socket.0];
        end.awaited = false;
        let due = end.inbox.front().filter(|_| !stalled)?.0;
        if !end.open {
            end.inbox.clear();
            if self.ends[socket.far().0].open {
                self.post(socket.far(), Packet::Closed, agenda);
            }
            return None;
        }
        if due > agenda.now {
            end.awaited = true;
            agenda.at(due, Event::Arrival(socket));
            return None;
        }
        let (_, packet) = end.inbox.pop_front()?;
        (end.open, end.awaited) = (!matches!(packet, Packet::Closed), true);
        Some(packet)
    }

    /// A machine's process is gone. Its kernel closes its sockets, if it has the power to.
    pub fn vacate(&mut self, machine: usize, presence: Presence, agenda: &mut Agenda) {
        self.presence[machine] = presence;
        for socket in self.open.clone() {
            if self.owner(socket).place() == machine {
                if presence == Presence::Empty {
                    self.close(socket, agenda);
                } else if !self.passes(machine, self.owner(socket.far()).place()) {
                    // What a cut link held back was still in this machine's memory.
                    self.ends[socket.far().0].inbox.clear();
                }
                self.ends[socket.0].open = false;
            }
        }
        self.retransmit(1, agenda);
    }

    /// The upstream connection ends whose keepalive has run out.
    pub fn timed_out(&mut self, now: Time) -> Vec<Socket> {
        self.open.retain(|socket| self.ends[socket.0].open);
        let mut silent = Vec::new();
        for &socket in &self.open {
            let (near, far) = (self.owner(socket), self.owner(socket.far()).place());
            let speaks = self.presence[far] == Presence::Running && self.ends[socket.far().0].open;
            if (speaks && self.passes(far, near.place()))
                || self.presence[near.place()] == Presence::Frozen
                || matches!(near, Owner::Edge(_) | Owner::Bot(_))
            {
                self.ends[socket.0].heard = now;
            } else if now - self.ends[socket.0].heard > KEEPALIVE {
                silent.push(socket);
            }
        }
        silent
    }

    /// Packet loss, as a connection feels it: a wait for retransmission, or else a reset that takes
    /// whatever was in flight with it.
    pub fn disturb(&mut self, agenda: &mut Agenda) {
        let Some(&socket) = agenda.rng.choice(&self.open) else { return };
        if agenda.one_in(2) {
            let wait = ms(200 << agenda.rng.u32(..4));
            self.post(socket, Packet::Bytes(Vec::new()), agenda);
            self.ends[socket.0].inbox.iter_mut().for_each(|(due, _)| *due += wait);
        } else {
            self.reset(socket, agenda);
        }
    }

    /// Ends a connection at both ends, and loses whatever was in flight.
    fn reset(&mut self, socket: Socket, agenda: &mut Agenda) {
        for socket in [socket, socket.far()] {
            self.ends[socket.0].inbox.retain(|(_, packet)| matches!(packet, Packet::Opened));
            self.post(socket, Packet::Closed, agenda);
        }
    }
}

fn is_between_servers(from: usize, to: usize) -> bool {
    from != to && from != OUTSIDE && to != OUTSIDE
}
