//! Methods for Ironfield's own load tester and simulator, which audit a session or make it
//! misbehave.

use super::Session;
use crate::saved_states::SavedStates;
use crate::{SavedState, Trace};
use ironfield_prefetch as prefetch;
use ironfield_protocol::Time;
use ironfield_protocol::client::SnapshotClaim;

impl Session {
    /// Takes the oldest entry of the record that `Config::trace` turns on.
    pub fn next_trace(&mut self) -> Option<(Time, Trace)> {
        self.out.next_trace()
    }

    /// The entries that have not been taken, those that are held back among them.
    pub fn untaken_traces(&self) -> impl Iterator<Item = &Trace> {
        self.out.untaken_traces()
    }

    /// Whether the record is being held back until the game has loaded a snapshot.
    pub fn holds_traces(&self) -> bool {
        self.out.holds_traces()
    }

    /// Starts to load the queues that the next turn will use, and those of inputs if one is on its
    /// way or `may_send`.
    pub fn prefetch(&self, may_send: bool) {
        self.out.lean.prefetch(may_send);
        self.playback.prefetch();
        if !may_send {
            prefetch::room_after(&self.rebuilt[..0]);
        }
        if may_send || self.outbox.inputs_waiting() > 0 {
            self.outbox.prefetch();
            prefetch::end_of_ring(self.out.effects.as_slices());
            prefetch::end_of_ring(self.out.notices.as_slices());
        }
    }

    /// Stops reading, or starts again, without taking the silence for a dead edge.
    pub fn hold_reading(&mut self, now: Time, held: bool) {
        if std::mem::replace(&mut self.held, held) && !held {
            self.route.reset_silence_timer(now);
        }
    }

    /// Ignores every request to move. The session still leaves an edge that fails.
    pub fn stay(&mut self) {
        self.stays = true;
    }

    /// Lets go of every saved state. If the room wants one of them, it asks another player.
    pub fn forget_states(&mut self) {
        self.saved_states = SavedStates::default();
    }

    /// Puts any bytes on the wire, to test a server.
    pub fn send_raw(&mut self, now: Time, bytes: &[u8]) {
        if let Some(conn) = self.route.current() {
            self.out.write(now, conn.id, |wire| wire.extend_from_slice(bytes));
        }
    }

    /// Like `save`, but the caller supplies the claim, which may be a false one.
    pub fn vouch(&mut self, now: Time, claim: SnapshotClaim, state: impl Into<SavedState>) {
        self.save_with_claim(now, claim, state.into());
    }
}
