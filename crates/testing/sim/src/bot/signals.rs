//! A bot's signals. A cheat sends them past its SDK, whatever its rate, its pass or its seat allow.

use super::Bot;
use crate::oracle::Party;
use crate::roles::{Behaviour, OfficialStep};
use crate::world::World;
use ironfield_protocol::SeatSet;
use ironfield_protocol::client::Aside;
use ironfield_protocol::signal::Recipients;

const CHEATS_BURST: usize = 20;

impl Bot {
    fn party(&self) -> Party {
        Party { room: self.checker.room, seat: self.pass.seat, generation: self.generation }
    }

    /// Signals to some seats, if the match is one whose seats change hands.
    pub(super) fn send_signals(&mut self, world: &mut World) {
        if !matches!(world.plans[self.checker.room].steps[..], [(_, OfficialStep::Input), ..]) {
            return;
        }
        let (now, to) = (world.events.now, SeatSet::from_bits(world.events.rng.u8(..)));
        if self.behaviour == Behaviour::Honest {
            // An error is expected between connections.
            _ = self.session.signal(now, to, &world.oracle.new_signal(self.party(), to));
            return;
        }
        let mut bytes = Vec::new();
        for _ in 0..CHEATS_BURST {
            let payload = &world.oracle.new_signal(self.party(), to);
            Aside::Signal { to: Recipients(to), payload }.put(&mut bytes);
        }
        self.session.send_raw(now, &bytes);
    }

    pub(super) fn read_signals(&mut self, world: &mut World) {
        while let Some(signal) = self.session.next_signal() {
            world.oracle.on_signal(self.party(), &signal);
        }
    }
}
