//! What has arrived and been checked, waiting for the game; and the hashes that the game gave back.

use crate::duty::{Duty, SavedTurn};
use crate::vault::useful_turns;
use ironfield_prefetch::{Hint, Prefetch};
use ironfield_protocol::client::SnapshotClaim;
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::{MatchSpec, Seat, SeatSet, StateHash, Time, TurnNumber};
use std::collections::VecDeque;

/// Above this the session stops reading, and the rest waits in the server's log.
const WAITING_BYTES_HIGH: usize = 256 << 10;
/// Above this, which only an owner that reads regardless can reach, it hangs up for a while.
const WAITING_BYTES_MAX: usize = 16 << 20;
/// What holding a turn costs beside its bytes.
const TURN_OVERHEAD_BYTES: usize = 64;
/// More turns than the jitter buffer holds at 60 a second: the game is behind, so hold none back.
const BEHIND_TURNS: usize = 10;
/// A divergence is flagged within 40 turns of its reports, which may themselves be late.
const REMEMBERED_TURNS: TurnNumber = 128;

struct Waiting {
    turn: SavedTurn,
    number: TurnNumber,
    release: Time,
    has_events: bool,
}

/// What the game has been told to do about its world.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum World {
    #[default]
    Missing,
    Loading {
        turn: TurnNumber,
        hash: StateHash,
    },
    Seeded,
    Restored {
        turn: TurnNumber,
    },
}

#[derive(Default)]
pub(crate) struct Playback {
    pub world: World,
    /// It comes before the next turn.
    duty: Option<Duty>,
    turns: VecDeque<Waiting>,
    waiting_bytes: usize,
    /// The number of the next turn to play.
    pub played: TurnNumber,
    /// The number of turns that the match had when this playback began.
    pub goal: TurnNumber,
    /// The turn that held `Ending`: the room is waiting for its hash.
    pub ending: Option<TurnNumber>,
    /// A turn after which the game's hash is not the majority's.
    pub outvoted: Option<TurnNumber>,
    pub lagging: SeatSet,
    hashes: VecDeque<(TurnNumber, StateHash)>,
}

impl Playback {
    pub fn begin(&mut self, spec: &MatchSpec) {
        (self.world, self.duty) = (World::Seeded, Some(Duty::Begin { spec: spec.clone() }));
    }

    pub fn restore(&mut self, SnapshotClaim { turn, hash, .. }: SnapshotClaim, state: Vec<u8>) {
        self.world = World::Loading { turn, hash };
        self.duty = Some(Duty::Restore { turn, state });
        self.played = turn.saturating_add(1);
    }

    pub fn push(&mut self, turn: &Turn, has_events: bool, release: Time) {
        self.waiting_bytes += turn.bytes().len() + TURN_OVERHEAD_BYTES;
        let (number, turn) = (turn.number(), SavedTurn::new(turn));
        self.turns.push_back(Waiting { turn, number, release, has_events });
    }

    pub fn turns_waiting(&self) -> usize {
        self.turns.len()
    }

    pub fn is_empty(&self) -> bool {
        self.duty.is_none() && self.turns.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.waiting_bytes > WAITING_BYTES_HIGH
    }

    pub fn is_overfull(&self) -> bool {
        self.waiting_bytes > WAITING_BYTES_MAX
    }

    /// Whether the game has a world, and has been given every duty up to its next turn.
    pub fn is_between_turns(&self) -> bool {
        self.duty.is_none() && matches!(self.world, World::Seeded | World::Restored { .. })
    }

    pub fn next_at(&self) -> Time {
        match self.turns.front() {
            _ if self.duty.is_some() => Time::ZERO,
            Some(_) if !self.is_between_turns() => Time::NEVER,
            Some(_) if self.turns.len() > BEHIND_TURNS => Time::ZERO,
            Some(waiting) => waiting.release,
            None => Time::NEVER,
        }
    }

    /// `vouches`: whether this client is a player.
    pub fn next(&mut self, now: Time, spec: &MatchSpec, vouches: bool) -> Option<Duty> {
        if let Some(duty) = self.duty.take() {
            return Some(duty);
        }
        if now < self.next_at() {
            return None;
        }
        let Waiting { turn, number, has_events, .. } = self.turns.pop_front()?;
        self.waiting_bytes -= turn.bytes().len() + TURN_OVERHEAD_BYTES;
        if self.turns.is_empty() {
            self.turns.shrink_to(2 * BEHIND_TURNS);
        }
        self.played = number.saturating_add(1);
        if number.is_multiple_of(spec.hash_every_turns) {
            self.duty = Some(Duty::Hash { turn: number });
        }
        if has_events {
            let worth_saving = vouches && number.saturating_add(useful_turns(spec)) >= self.goal;
            for event in turn.turn().events() {
                self.witness(number, event, worth_saving);
            }
        }
        Some(Duty::Play(turn))
    }

    fn witness(&mut self, turn: TurnNumber, event: Event, worth_saving: bool) {
        match event {
            Event::SnapshotDue if worth_saving => self.duty = Some(Duty::Save { turn }),
            Event::SnapshotDue => _ = self.duty.get_or_insert(Duty::Hash { turn }),
            Event::Ending { .. } => {
                self.duty.get_or_insert(Duty::Hash { turn });
                self.ending = Some(turn);
            }
            Event::Lagging { seats } => self.lagging = seats,
            Event::Diverged(flag) => self.compare(flag.turn, &flag.hashes),
            Event::Ended { hashes } => self.compare(self.ending.unwrap_or(turn), &hashes),
            _ => {}
        }
    }

    pub fn remember(&mut self, turn: TurnNumber, hash: StateHash) {
        let oldest = turn.saturating_sub(REMEMBERED_TURNS);
        self.hashes.retain(|(kept, _)| (oldest..turn).contains(kept));
        self.hashes.push_back((turn, hash));
    }

    fn compare(&mut self, turn: TurnNumber, votes: &[(Seat, StateHash)]) {
        let Some(&(_, own)) = self.hashes.iter().find(|(kept, _)| *kept == turn) else { return };
        let wins = |hash| {
            let backers = votes.iter().filter(|vote| vote.1 == hash).count();
            backers >= 2 && 2 * backers > votes.len()
        };
        if votes.iter().any(|&(_, hash)| hash != own && wins(hash)) {
            self.outvoted = Some(turn);
        }
    }
}

impl Prefetch for Playback {
    fn prefetch(&self, hint: Hint) {
        hint.ends_of(&self.turns);
    }
}
