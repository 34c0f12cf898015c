//! The saved state of *announcements*: the assignments and inputs that the backend puts in a turn.
//!
//! An announcement is saved at once, as a note, and the next turn holds it, whichever leader closes
//! that turn and however long a pause comes first. Its key is kept for as long as the match, so no
//! retry is too late to be recognised.

use crate::OrderError;
use crate::roster::ledger::ASSIGNMENTS_MAX;
use ironfield_protocol::limits::{INPUT_BYTES_MAX, SEATS_MAX};
use ironfield_protocol::{Digest, Seat, TurnNumber, frame};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// The most inputs of one match's backend. Their keys then take 300 KB of each checkpoint.
const INPUTS_MAX: u32 = 16_384;

/// The most that an announcement takes in a turn beyond its bytes, with the `Left` that may precede it.
pub(crate) const HEADER_BYTES: usize = 7;
/// The most bytes of announcements in one turn. Every seat can be assigned before the start.
pub(crate) const TURN_SHARE_BYTES: usize = SEATS_MAX as usize * (INPUT_BYTES_MAX + HEADER_BYTES);

/// What the backend puts in a turn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Announcement {
    /// The seat has a new player, of whom clients learn only the `data`.
    Assignment { seat: Seat, player: Option<String>, data: Vec<u8> },
    /// The backend's own input.
    Input(Vec<u8>),
}

impl Announcement {
    /// The seat that it assigns.
    pub fn seat(&self) -> Option<Seat> {
        match *self {
            Announcement::Assignment { seat, .. } => Some(seat),
            Announcement::Input(_) => None,
        }
    }

    /// What clients get, and its name in a request.
    fn content(&self) -> (&[u8], &'static str) {
        match self {
            Announcement::Assignment { data, .. } => (data, "data"),
            Announcement::Input(payload) => (payload, "payload"),
        }
    }

    /// Tells a retry from a key that was used again by mistake.
    fn fingerprint(&self) -> [u8; 4] {
        let mut bytes = Vec::new();
        frame::put_value(&mut bytes, self);
        let Digest(digest) = Digest::of(&bytes);
        std::array::from_fn(|at| digest[at])
    }
}

/// An announcement that waits for the next turn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Waiting {
    pub announcement: Announcement,
    /// The seat of a former occupant, of whom no turn has said `Left` yet.
    pub leaver: Option<Seat>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Announcements {
    pub waiting: VecDeque<Waiting>,
    /// The turn and the fingerprint of each, by its key.
    made: BTreeMap<u64, (TurnNumber, [u8; 4])>,
    assignments: u32,
    /// Whether some turn holds one, if only in a recorded log.
    is_any_in_a_turn: bool,
}

impl Announcements {
    pub fn is_empty(&self) -> bool {
        !self.is_any_in_a_turn && self.waiting.is_empty()
    }

    pub fn turn_of(&self, key: u64) -> Option<TurnNumber> {
        self.made.get(&key).map(|&(turn, _)| turn)
    }

    /// Whether this very announcement has been made already.
    pub fn is_repeat(&self, key: u64, announcement: &Announcement) -> Result<bool, OrderError> {
        let (bytes, field) = announcement.content();
        match self.made.get(&key) {
            _ if bytes.len() > INPUT_BYTES_MAX => Err(OrderError::TooLong(field)),
            Some(&(_, made)) if made != announcement.fingerprint() => Err(OrderError::KeyReused),
            made => Ok(made.is_some()),
        }
    }

    /// Checks that the match, and its next turn, have room for one more.
    pub fn check_room(&self, announcement: &Announcement) -> Result<(), OrderError> {
        let (count, most, what) = match announcement.seat() {
            Some(_) => (self.assignments, ASSIGNMENTS_MAX, "assignments"),
            None => {
                (self.made.len() as u32 - self.assignments, INPUTS_MAX, "inputs from its backend")
            }
        };
        let all = self.waiting.iter().map(|it| &it.announcement).chain([announcement]);
        match all.map(|it| it.content().0.len() + HEADER_BYTES).sum() {
            _ if count >= most => Err(OrderError::TooMany(most, what)),
            0..=TURN_SHARE_BYTES => Ok(()),
            _ => Err(OrderError::TurnFull),
        }
    }

    pub fn add(&mut self, key: u64, turn: TurnNumber, waiting: Waiting) {
        self.assignments += u32::from(waiting.announcement.seat().is_some());
        self.made.insert(key, (turn, waiting.announcement.fingerprint()));
        self.waiting.push_back(waiting);
    }

    /// Notes that the turn which is being added holds the next one.
    pub fn note_in_turn(&mut self) {
        self.is_any_in_a_turn = true;
        self.waiting.pop_front();
    }
}
