//! A machine: a disk, a clock, and while it is up a process that is a host, an edge or both.

use crate::disk::Disk;
use crate::edge::EdgeDriver;
use crate::event_queue::{Event, ms};
use crate::fault::Fault;
use crate::host::{HostDriver, HostEvent};
use crate::net::{MachineState, Owner, Packet, Socket};
use crate::sim::World;
use ironfield_protocol::{NodeId, Time};
use std::time::Duration;

pub enum ProcessEvent {
    Host(Box<HostEvent>),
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
        let nanos = world.events.now.as_nanos();
        Time::from_nanos(nanos - nanos / self.loses_one_in) + self.origin + world.skipped
    }

    pub fn schedule(self, wait: Duration, event: ProcessEvent, world: &mut World) {
        let Process { machine, start, .. } = self;
        world.events.after(wait, Event::Process { machine, start, event });
    }
}

pub struct Machine {
    index: usize,
    starts: u32,
    pub disk: Disk,
    pub host: Option<HostDriver>,
    pub edge: Option<EdgeDriver>,
    /// What came due while the process was frozen.
    deferred: Vec<ProcessEvent>,
    /// It will never be back.
    pub gone: bool,
    /// The fault that it will have to the end of the run, if any.
    pub lasting_fault: Option<Fault>,
}

impl Machine {
    pub fn new(index: usize) -> Machine {
        let (disk, deferred) = Default::default();
        Machine {
            index,
            starts: 0,
            disk,
            host: None,
            edge: None,
            deferred,
            gone: false,
            lasting_fault: None,
        }
    }

    pub fn is_up(&self) -> bool {
        self.host.is_some() || self.edge.is_some()
    }

    /// Whether it can never again do a replica's work, so that the cell must replace it.
    pub fn is_lost(&self) -> bool {
        self.gone || self.lasting_fault.is_some_and(Fault::disables)
    }

    /// Whether it is neither gone nor sick, so that everything is expected of it.
    pub fn is_healthy(&self) -> bool {
        !self.gone && self.lasting_fault.is_none()
    }

    pub fn start(&mut self, world: &mut World) {
        if self.is_up() || self.gone {
            return;
        }
        if (world.roster()..world.scenario.hosts).contains(&self.index) {
            return world.net.close_sockets(self.index, MachineState::Off, &mut world.events);
        }
        tracing::info!("node {} starts", node(self.index));
        self.starts += 1;
        world.builds.on_start(self.index);
        self.lasting_fault.take_if(|lasting_fault| *lasting_fault == Fault::Freeze);
        let process = Process {
            machine: self.index,
            start: self.starts,
            origin: ms(world.events.rng.u64(..100_000)),
            loses_one_in: world.events.rng.u64(1000..100_000),
        };
        world.net.machine_state[self.index] = MachineState::Running;
        world.net.retransmit(200, &mut world.events);
        if self.index < world.scenario.hosts {
            self.host = Some(HostDriver::start(process, &mut self.disk, world));
        }
        if world.scenario.edges.contains(&self.index) {
            self.edge = Some(EdgeDriver::start(process, world));
        }
        self.run_periodic_tasks(world);
    }

    /// `machine_state` is `Empty` for a kill, and `Off` for a loss of power.
    pub fn stop(&mut self, machine_state: MachineState, world: &mut World) {
        if let Some(host) = self.host.take() {
            host.crash(machine_state == MachineState::Off, &mut self.disk, world);
            // Of all old copies, one from the very end of a run is the hardest to tell from new.
            self.disk.back_up();
        }
        self.disk.marker.take_if(|_| machine_state == MachineState::Off);
        self.edge = None;
        self.deferred.clear();
        world.net.close_sockets(self.index, machine_state, &mut world.events);
    }

    pub fn freeze(&mut self, world: &mut World) {
        if self.is_up() {
            world.net.machine_state[self.index] = MachineState::Frozen;
        }
    }

    /// Its timers and its backlog of packets race, as they do in a real process.
    pub fn thaw(&mut self, world: &mut World) {
        let is_for_ever = self.lasting_fault == Some(Fault::Freeze);
        if world.net.machine_state[self.index] == MachineState::Frozen && !is_for_ever {
            world.net.machine_state[self.index] = MachineState::Running;
            world.net.retransmit(2, &mut world.events);
            let (machine, start, wait) = (self.index, self.starts, world.events.some_ms(0..2));
            for event in self.deferred.drain(..) {
                world.events.after(wait, Event::Process { machine, start, event });
            }
        }
    }

    pub fn on_event(&mut self, start: u32, event: ProcessEvent, world: &mut World) {
        if start != self.starts {
            return;
        }
        if world.net.machine_state[self.index] == MachineState::Frozen {
            return self.deferred.push(event);
        }
        match (event, &mut self.host, &mut self.edge) {
            (ProcessEvent::Host(event), Some(host), _) => {
                host.on_event(*event, &mut self.disk, world)
            }
            (ProcessEvent::WakeHost, Some(host), _) => host.wake(&mut self.disk, world),
            (ProcessEvent::TickEdge, _, Some(edge)) => edge.tick(world),
            (ProcessEvent::WakeEdge, _, Some(edge)) => edge.wake(world),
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

    pub fn run_periodic_tasks(&mut self, world: &mut World) {
        if world.net.machine_state[self.index] != MachineState::Running {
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
