//! The simulated network's datagrams, which pass between bots and edges. Unlike a connection's bytes,
//! they may be lost, repeated or overtaken, and a cut link drops them.

use crate::event_queue::Event;
use crate::net::{MachineState, OUTSIDE};
use crate::scenario::FaultMode;
use crate::sim::{Sim, World};
use ironfield_protocol::Time;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

/// The private key of every edge.
pub const SECRET: [u8; 32] = [9; 32];

/// The share of datagrams that are lost during [`Fault::PacketLoss`](crate::Fault::PacketLoss).
const FAULT_LOSS: f64 = 0.4;
const REPEATED_ONE_IN: u32 = 500;

/// What carries the bytes between bots and edges.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Transport {
    /// Connections like TCP's.
    Stream,
    /// The real datagram transport. This share of its packets is lost, while faults may overlap.
    Udp { loss: f64 },
}

/// One of a bot's sockets.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Port {
    pub bot: usize,
    pub number: u16,
}

impl From<Port> for SocketAddr {
    fn from(port: Port) -> SocketAddr {
        SocketAddr::from((Ipv4Addr::from_bits(port.bot as u32 + 1), port.number))
    }
}

impl From<SocketAddr> for Port {
    fn from(address: SocketAddr) -> Port {
        let SocketAddr::V4(address) = address else { unreachable!("every bot has IPv4") };
        Port { bot: address.ip().to_bits() as usize - 1, number: address.port() }
    }
}

#[derive(Clone)]
pub enum Datagram {
    Up(Vec<u8>),
    Down(Vec<u8>),
    /// The machine's word that no process listens there.
    Refused,
}

/// A datagram on its way between a bot's socket and a machine.
#[derive(Clone)]
pub struct InFlight {
    pub port: Port,
    pub machine: usize,
    pub datagram: Datagram,
}

impl World<'_> {
    /// Puts a datagram on its path at `leaves_at`, unless the path loses it.
    pub fn send_datagram(&mut self, leaves_at: Time, flight: InFlight) {
        let passes = match flight.datagram {
            Datagram::Up(_) => self.net.passes(OUTSIDE, flight.machine),
            _ => self.net.passes(flight.machine, OUTSIDE),
        };
        if !passes || self.events.rng.f64() < self.datagram_loss() {
            return self.oracle.tally.add("datagrams lost", 1);
        }
        let delay = self.bot_delays[flight.port.bot];
        if self.events.one_in(REPEATED_ONE_IN) {
            self.events.at(leaves_at + 4 * delay, Event::Datagram(Box::new(flight.clone())));
        }
        let arrives_at = leaves_at + self.events.about(delay);
        self.events.at(arrives_at, Event::Datagram(Box::new(flight)));
    }

    /// Random loss can delay a turn for any length of time, so there is none while the promises
    /// about time apply.
    fn datagram_loss(&self) -> f64 {
        let (scenario, elapsed) = (self.scenario, self.events.now - Time::ZERO);
        let is_stormy = scenario.fault_mode == FaultMode::Overlapping && elapsed < scenario.heal_at;
        match scenario.transport {
            _ if self.events.now < self.net.lossy_until => FAULT_LOSS,
            Transport::Udp { loss } if is_stormy => loss,
            _ => 0.0,
        }
    }

    /// Draws the one-way delay of the next bot's paths.
    pub fn draw_bot_delay(&mut self) -> Duration {
        let delay = self.events.some_ms(1..25);
        self.bot_delays.push(delay);
        delay
    }
}

impl Sim<'_> {
    pub fn deliver_datagram(&mut self, flight: InFlight) {
        let (world, InFlight { port, machine, datagram }) = (&mut self.world, flight);
        match (datagram, &mut self.machines[machine].edge) {
            (Datagram::Up(bytes), Some(edge)) => edge.on_datagram(port, bytes, world),
            (Datagram::Up(_), None) if world.net.machine_state[machine] == MachineState::Off => {}
            (Datagram::Up(_), None) => {
                let refusal = InFlight { port, machine, datagram: Datagram::Refused };
                world.send_datagram(world.events.now, refusal);
            }
            (datagram, _) => self.bots[port.bot].on_datagram(port, datagram, world),
        }
    }
}
