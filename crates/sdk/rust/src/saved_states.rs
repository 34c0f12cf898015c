//! The states that a player has saved, kept in case the room asks for one as a snapshot. Most are
//! never asked for, so they are not compressed here.

use ironfield_protocol::client::SnapshotClaim;
use ironfield_protocol::{Digest, MatchSpec, StateHash, TurnNumber};
use std::borrow::Cow;
use std::collections::VecDeque;

/// The most states kept. A room never has more snapshots than this within its spectator delay.
const STATES_MAX: usize = 256;
/// The most turns for which a snapshot vote stays open, which is 3 s at 60 turns a second.
const VOTE_TURNS: TurnNumber = 180;
const BYTES_MAX: u64 = 256 << 20;

/// A world's serialised bytes, or a function that produces them. A `Vec<u8>` converts into this.
pub struct SavedState(Source);

enum Source {
    Bytes(Vec<u8>),
    Lazy(Box<dyn Fn() -> Vec<u8> + Send>),
}

impl SavedState {
    /// Keeps a function instead of the bytes, which saves memory if the world is much smaller than
    /// its serialised form. `encode` must return the same bytes every time.
    pub fn lazy(encode: impl Fn() -> Vec<u8> + Send + 'static) -> SavedState {
        SavedState(Source::Lazy(Box::new(encode)))
    }

    pub(crate) fn bytes(&self) -> Cow<'_, [u8]> {
        match &self.0 {
            Source::Bytes(bytes) => Cow::Borrowed(bytes),
            Source::Lazy(encode) => Cow::Owned(encode()),
        }
    }
}

impl From<Vec<u8>> for SavedState {
    fn from(bytes: Vec<u8>) -> SavedState {
        SavedState(Source::Bytes(bytes))
    }
}

/// Describes a saved state for the room's snapshot vote.
pub fn claim(turn: TurnNumber, hash: StateHash, state: &[u8]) -> SnapshotClaim {
    let len = u32::try_from(state.len()).unwrap_or(u32::MAX);
    SnapshotClaim { turn, hash, digest: Digest::of(state), len }
}

/// Returns how many turns a saved state stays useful for. A delayed spectator needs an older
/// snapshot, and one more is kept in case that one is bad.
pub(crate) fn useful_turns(spec: &MatchSpec) -> TurnNumber {
    let apart = spec.snapshot_every_turns.max(spec.spectator_delay_turns / (STATES_MAX as u32 / 2));
    spec.spectator_delay_turns.max(VOTE_TURNS).saturating_add(apart.saturating_mul(2))
}

#[derive(Default)]
pub(crate) struct SavedStates {
    /// The states, oldest first.
    states: VecDeque<(SnapshotClaim, SavedState)>,
}

impl SavedStates {
    pub fn keep(&mut self, claim: SnapshotClaim, state: SavedState, spec: &MatchSpec) {
        let oldest_useful = claim.turn.saturating_sub(useful_turns(spec));
        self.states.retain(|(kept, _)| (oldest_useful..claim.turn).contains(&kept.turn));
        self.states.push_back((claim, state));
        while self.states.len() > STATES_MAX || self.bytes() > BYTES_MAX {
            self.states.pop_front();
        }
    }

    fn bytes(&self) -> u64 {
        self.states.iter().map(|(claim, _)| u64::from(claim.len)).sum()
    }

    /// The bytes of a state, unless it is not kept, or its function has failed and so given none.
    pub fn get(&self, turn: TurnNumber) -> Option<Cow<'_, [u8]>> {
        let (claim, state) = self.states.iter().find(|(claim, _)| claim.turn == turn)?;
        Some(state.bytes()).filter(|bytes| !bytes.is_empty() || claim.len == 0)
    }
}
