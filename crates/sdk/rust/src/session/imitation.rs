//! The part of a session that puts an imitated path between it and its owner.

use super::Session;
use crate::imitation::{Arrival, Path};
use crate::{Conditions, ConnId};
use ironfield_protocol::Time;

impl Session {
    /// Imitates a worse network from now on, for trying a game out. The session connects again, as it would on
    /// another network. `Conditions::default()` ends the imitation. The viewer of a broadcast is not affected.
    ///
    /// What is held back leaves only in a call to the session, so each direction may take up to a frame longer.
    pub fn imitate(&mut self, now: Time, conditions: Conditions) {
        let seed = self.config.seed ^ now.as_nanos();
        self.path.get_or_insert_with(|| Path::new(seed).into()).conditions = conditions;
        self.reconnect(now);
    }

    /// Gives what has arrived to the imitated path, and returns whether there is one.
    pub(super) fn holds_back(
        &mut self,
        now: Time,
        conn: ConnId,
        arrival: impl FnOnce() -> Arrival,
    ) -> bool {
        let Some(path) = &mut self.path else { return false };
        path.receive(now, conn, arrival());
        self.take_arrivals(now);
        true
    }

    /// Handles what has reached the end of the imitated path.
    pub(super) fn take_arrivals(&mut self, now: Time) {
        // Without its path, the session takes these as it would take its owner's.
        let Some(mut path) = self.path.take() else { return };
        while let Some((conn, arrival)) = path.next_arrival(now) {
            match arrival {
                Arrival::Answered => self.answered(now, conn),
                Arrival::Connected => self.connected(now, conn),
                Arrival::Bytes(bytes) => self.received(now, conn, &bytes),
                Arrival::Closed => self.closed(now, conn),
            }
        }
        self.path = Some(path);
    }
}
