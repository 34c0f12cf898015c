//! A machine: a disk, a clock, and while it is up a process that is a host, an edge or both.

use crate::agenda::{Event, ms};
use crate::disk::Disk;
use crate::edge::EdgeDriver;
use crate::fault::Fault;
use crate::host::{HostChore, HostDriver};
use crate::net::{Owner, Packet, Presence, Socket};
use crate::sim::World;
use ironfield_protocol::{NodeId, Time};
use std::time::Duration;

pub enum Chore {
    Host(Box<HostChore>),
    WakeHost,
    TickEdge,
    /// The edge has finished a pass, and has more to do.
    WakeEdge,
}

pub fn node(machine: usize) -> NodeId {
    NodeId(machine as u32 + 1)
}

pub fn machine_of(node: NodeId) -> usize {
    node.0 as usize - 1
}

/// One start of one machine: what its drivers need to tell the time and to plan their chores.
#[derive(Clone, Copy)]
pub struct Process {
    pub machine: usize,
    start: u32,
    /// What its clock read at true time 0.
    origin: Duration,
    /// Its clock loses one part in this many. None gains, since then no host could keep P9.
    loses_one_in: u64,
}

impl Process {
    pub fn now(self, world: &World) -> Time {
        let nanos = world.agenda.now.as_nanos();
        Time::from_nanos(nanos - nanos / self.loses_one_in) + self.origin + world.skipped
    }

    pub fn later(self, wait: Duration, chore: Chore, world: &mut World) {
        let Process { machine, start, .. } = self;
        world.agenda.after(wait, Event::Chore { machine, start, chore });
    }
}

pub struct Machine {
    index: usize,
    starts: u32,
    pub disk: Disk,
    pub host: Option<HostDriver>,
    pub edge: Option<EdgeDriver>,
    /// What came due while the process was frozen.
    put_off: Vec<Chore>,
    /// It will never be back.
    pub gone: bool,
    /// The fault that it will have to the end of the run, if any.
    pub sickness: Option<Fault>,
}

impl Machine {
    pub fn new(index: usize) -> Machine {
        let (disk, put_off) = Default::default();
        Machine {
            index,
            starts: 0,
            disk,
            host: None,
            edge: None,
            put_off,
            gone: false,
            sickness: None,
        }
    }

    pub fn is_up(&self) -> bool {
        self.host.is_some() || self.edge.is_some()
    }

    /// Whether it can never again do a replica's work, so that the cell must replace it.
    pub fn is_lost(&self) -> bool {
        self.gone || self.sickness.is_some_and(Fault::disables)
    }

    /// Whether it is neither gone nor sick, so that everything is expected of it.
    pub fn is_healthy(&self) -> bool {
        !self.gone && self.sickness.is_none()
    }

    pub fn start(&mut self, world: &mut World) {
        if self.is_up() || self.gone {
            return;
        }
        if (world.roster()..world.scenario.hosts).contains(&self.index) {
            return world.net.vacate(self.index, Presence::Off, &mut world.agenda);
        }
        tracing::info!("node {} starts", node(self.index));
        self.starts += 1;
        world.builds.on_start(self.index);
        self.sickness.take_if(|sickness| *sickness == Fault::Freeze);
        let process = Process {
            machine: self.index,
            start: self.starts,
            origin: ms(world.agenda.rng.u64(..100_000)),
            loses_one_in: world.agenda.rng.u64(1000..100_000),
        };
        world.net.presence[self.index] = Presence::Running;
        world.net.retransmit(200, &mut world.agenda);
        if self.index < world.scenario.hosts {
            self.host = Some(HostDriver::start(process, &mut self.disk, world));
        }
        if world.scenario.edges.contains(&self.index) {
            self.edge = Some(EdgeDriver::start(process, world));
        }
        self.make_rounds(world);
    }

    /// `presence` is `Empty` for a kill, and `Off` for a loss of power.
    pub fn stop(&mut self, presence: Presence, world: &mut World) {
        if let Some(host) = self.host.take() {
            host.crash(presence == Presence::Off, &mut self.disk, world);
            // Of all old copies, one from the very end of a run is the hardest to tell from new.
            self.disk.back_up();
        }
        self.disk.marker.take_if(|_| presence == Presence::Off);
        self.edge = None;
        self.put_off.clear();
        world.net.vacate(self.index, presence, &mut world.agenda);
    }

    pub fn freeze(&mut self, world: &mut World) {
        if self.is_up() {
            world.net.presence[self.index] = Presence::Frozen;
        }
    }

    /// Its timers and its backlog of packets race, as they do in a real process.
    pub fn thaw(&mut self, world: &mut World) {
        let is_for_ever = self.sickness == Some(Fault::Freeze);
        if world.net.presence[self.index] == Presence::Frozen && !is_for_ever {
            world.net.presence[self.index] = Presence::Running;
            world.net.retransmit(2, &mut world.agenda);
            let (machine, start, wait) = (self.index, self.starts, world.agenda.some_ms(0..2));
            for chore in self.put_off.drain(..) {
                world.agenda.after(wait, Event::Chore { machine, start, chore });
            }
        }
    }

    pub fn on_chore(&mut self, start: u32, chore: Chore, world: &mut World) {
        if start != self.starts {
            return;
        }
        if world.net.presence[self.index] == Presence::Frozen {
            return self.put_off.push(chore);
        }
        match (chore, &mut self.host, &mut self.edge) {
            (Chore::Host(chore), Some(host), _) => host.on_chore(*chore, &mut self.disk, world),
            (Chore::WakeHost, Some(host), _) => host.wake(&mut self.disk, world),
            (Chore::TickEdge, _, Some(edge)) => edge.tick(world),
            (Chore::WakeEdge, _, Some(edge)) => edge.wake(world),
            _ => {}
        }
    }

    pub fn on_packet(&mut self, socket: Socket, packet: Packet, world: &mut World) {
        match (world.net.owner(socket), &mut self.host, &mut self.edge) {
            (Owner::Peer(..) | Owner::Host(_), Some(host), _) => {
                host.on_packet(socket, packet, &mut self.disk, world);
            }
            (_, _, Some(edge)) => edge.on_packet(socket, packet, world),
            _ => unreachable!("a stopped process has no open socket"),
        }
    }

    pub fn make_rounds(&mut self, world: &mut World) {
        if world.net.presence[self.index] != Presence::Running {
            return;
        }
        if let Some(host) = &mut self.host {
            host.redial(world);
        }
        if let Some(edge) = &mut self.edge {
            edge.redial(world);
        }
    }
}
