//! Delays, loses, repeats and delivers datagrams.

use crate::datagram::{Datagram, FAULT_LOSS, InFlight, REPEATED_ONE_IN, Transport};
use crate::event_queue::Event;
use crate::net::MachineState;
use crate::scenario::FaultMode;
use crate::sim::Sim;
use crate::wire::OUTSIDE;
use crate::world::World;
use ironfield_protocol::Time;
use std::time::Duration;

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
