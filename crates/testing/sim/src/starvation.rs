//! [`Fault::Starve`](crate::Fault::Starve): a machine loses its time in short pieces, as under a crowded hypervisor.

use crate::event_queue::{Event, ms};
use crate::fault::Undo;
use crate::net::MachineState;
use crate::sim::Sim;
use ironfield_protocol::Time;
use std::time::Duration;

/// The pieces' lengths are exponentially distributed with this mean, as in the load tester.
const PIECE: Duration = ms(10);

/// The next step in starving one machine.
#[derive(Clone, Copy, Debug)]
pub struct Theft {
    pub at: usize,
    pub percent: u8,
    pub until: Time,
    /// Whether this step ends a piece, or else begins one.
    pub gives_back: bool,
}

impl Sim<'_> {
    pub fn continue_theft(&mut self, theft: Theft) {
        let (machine, world) = (&mut self.machines[theft.at], &mut self.world);
        world.operator.disturbed_at = world.events.now;
        let wait = if theft.gives_back {
            if std::mem::take(&mut machine.is_robbed) {
                machine.thaw_within(1, world);
            }
            PIECE * u32::from(100 - theft.percent) / u32::from(theft.percent)
        } else if world.events.now >= theft.until {
            return world.oracle.pace.undone(world.events.now);
        } else {
            let piece = PIECE.mul_f64(-(1.0 - world.events.rng.f64()).ln());
            let piece = piece.min(theft.until - world.events.now);
            if world.net.machine_state[theft.at] == MachineState::Running {
                machine.freeze(world);
                machine.is_robbed = true;
                machine.edge.iter_mut().for_each(|edge| edge.interrupt(piece, world));
            }
            piece
        };
        let next = Theft { gives_back: !theft.gives_back, ..theft };
        world.events.after(wait, Event::Undo(Undo::Theft(next)));
    }
}
