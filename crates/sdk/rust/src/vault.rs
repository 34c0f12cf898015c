//! The states that a player has vouched for. Most are never asked for, so none is compressed here.

use ironfield_protocol::client::SnapshotClaim;
use ironfield_protocol::{Digest, MatchSpec, StateHash, TurnNumber};
use std::borrow::Cow;
use std::collections::VecDeque;

/// A room spaces its snapshots out so that no more than this fall within its spectator delay.
const STATES_MAX: usize = 256;
/// The longest that a vote stays open: 3 s at 60 turns a second.
const VOTE_TURNS: TurnNumber = 180;
const BYTES_MAX: u64 = 256 << 20;

/// A world's canonical bytes, or a way to make them again.
pub struct SavedState(Source);

enum Source {
    Bytes(Vec<u8>),
    Lazy(Box<dyn Fn() -> Vec<u8> + Send>),
}

impl SavedState {
    /// For a world that is much smaller than its bytes. `encode` must give the same ones each time.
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

/// The true claim about a state's canonical bytes.
pub fn claim(turn: TurnNumber, hash: StateHash, state: &[u8]) -> SnapshotClaim {
    let len = u32::try_from(state.len()).unwrap_or(u32::MAX);
    SnapshotClaim { turn, hash, digest: Digest::of(state), len }
}

/// How many turns back a snapshot may still be wanted: by a delayed spectator, with one to spare.
pub(crate) fn useful_turns(spec: &MatchSpec) -> TurnNumber {
    let apart = spec.snapshot_every_turns.max(spec.spectator_delay_turns / (STATES_MAX as u32 / 2));
    spec.spectator_delay_turns.max(VOTE_TURNS).saturating_add(apart.saturating_mul(2))
}

#[derive(Default)]
pub(crate) struct Vault {
    /// Oldest first.
    states: VecDeque<(SnapshotClaim, SavedState)>,
}

impl Vault {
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

    pub fn get(&self, turn: TurnNumber) -> Option<&SavedState> {
        self.states.iter().find(|(claim, _)| claim.turn == turn).map(|(_, state)| state)
    }
}
