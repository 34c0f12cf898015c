//! What a backend says about a match beyond its spec: who plays, and how absences are handled.
//!
//! These are kept apart from [`MatchSpec`] because every client is sent the spec, and a client that
//! is already shipped cannot read a spec with more fields. Only servers see what is here.

use crate::api::Relative;
use crate::format::{OptionalSince, Since};
use crate::ledger::{Ledger, LedgerEntry, SeatChange};
use crate::limits::OUTCOME_BYTES_MAX;
use crate::{MatchSpec, Occupant, Outcome, Seat, SeatSet, TurnNumber, WonSnapshot};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The longest id of a player, in bytes of UTF-8.
pub const PLAYER_ID_BYTES_MAX: usize = 64;

/// The longest that any of a policy's times, or an official's pause, may be: one day.
pub const TIMEOUT_S_MAX: u32 = 86_400;

/// A match's players and its policy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    /// The backend's id for each seat's player, in order. There may be none. An open seat's is empty.
    pub players: Vec<String>,
    /// How the match treats players who are not there.
    pub policy: Policy,
    /// The seats that an official removed from the match whose replay this one goes on from.
    pub removed: SeatSet,
    /// The match that this one is a fork of.
    #[serde(default, with = "Since::<2>")]
    pub parent: Option<Relative>,
    /// What the seats take over with the recorded turns. An entry of an earlier format lacks it on every replica.
    #[serde(default, with = "OptionalSince::<3>")]
    pub inherited: BTreeMap<Seat, InheritedSeat>,
    /// The ledger that the match begins with. The fields above are what it adds up to. An entry of an earlier format
    /// lacks it on every replica.
    #[serde(default, with = "OptionalSince::<4>")]
    pub ledger: Option<Box<Ledger>>,
    /// The snapshots that the players of the recorded turns may have loaded. An entry of an earlier format lacks them on
    /// every replica.
    #[serde(default, with = "OptionalSince::<5>")]
    pub recorded_snapshots: Vec<WonSnapshot>,
}

/// What a seat takes over from the match whose turns it begins with, and those turns do not say.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InheritedSeat {
    /// The id of its player, in a match that names too few of them to have `players`.
    pub player: Option<String>,
    /// Everybody who has had the seat, if it has changed hands.
    pub occupants: Vec<Occupant>,
    /// Whether its player left after the last of the turns, in a lobby or a pause.
    pub has_departed: bool,
    /// Whether its player said that the game was over, and then left.
    pub has_finished: bool,
    /// The outcome of a player who has left, and how many turns the match had when it was given.
    pub outcome: Option<(Outcome, TurnNumber)>,
}

/// How a match treats players who do not come, do not stay or do not finish.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// Whether the match ends at `start_timeout_s` if a seat is missing, instead of starting.
    // It gives a league a result that names the no-shows, in place of a match with an empty seat: a
    // rule, with no gain to measure. Off by default, since a casual match should start with whoever
    // came. Turn it on for ranked play. journal/endings.md has the rules for no-shows.
    pub end_on_no_show: bool,
    /// The total time for which the match pauses to wait for one seat that has lost its connection
    /// or fallen silent. With 0 it never does.
    // It saves a player's position while it reconnects: a rule, with no gain to measure. Off by
    // default, since everyone then waits for one slow machine, and a loser can use it to delay the
    // end. Turn it on for ranked play (journal/season.md, journal/endings.md).
    #[schemars(range(max = TIMEOUT_S_MAX))]
    pub disconnect_pause_s: u32,
    /// How long the match goes on, pauses apart, for seats that play on after others have given an
    /// outcome. `docs/backend/season.md` says how many must have.
    #[schemars(range(min = 1, max = TIMEOUT_S_MAX))]
    pub finish_timeout_s: u32,
}

impl Default for Policy {
    fn default() -> Policy {
        Policy { end_on_no_show: false, disconnect_pause_s: 0, finish_timeout_s: 10 }
    }
}

impl Policy {
    /// Whether a request can leave the policy out.
    pub fn is_default(&self) -> bool {
        *self == Policy::default()
    }
}

/// Why a [`Registration`] is not valid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RegistrationError {
    /// There are players' ids, but not one for each seat.
    #[error("`players` must have one id, or null, for each of the {0} seats")]
    PlayerCount(u8),
    /// A player's id is empty or too long.
    #[error("a player's id, in `players` or `player`, must have 1 to {PLAYER_ID_BYTES_MAX} bytes")]
    PlayerId,
    /// The named time is below the given least value, or over a day.
    #[error("`{0}` must be from {1} to {TIMEOUT_S_MAX}")]
    Time(&'static str, u32),
    /// An uploaded replay's result has a seat, a player's id or an outcome that no match could have had.
    #[error("what the replay's result says of seat {0} is beyond the limits of a match")]
    Inherited(Seat),
}

impl Registration {
    /// The `players` of a request, which gives no id for an open seat.
    pub fn players_of(asked: &[Option<String>]) -> Result<Vec<String>, RegistrationError> {
        asked.iter().flatten().try_for_each(|id| check_player_id(id))?;
        Ok(asked.iter().map(|id| id.clone().unwrap_or_default()).collect())
    }

    /// The seats that have no player until the backend assigns one.
    pub fn open_seats(&self) -> SeatSet {
        let seats = SeatSet::all(u8::MAX).iter().zip(&self.players);
        seats.filter(|(_, id)| id.is_empty()).map(|(seat, _)| seat).collect()
    }

    /// Checks that everything is within its limits, for a match with these settings.
    pub fn check(&self, spec: &MatchSpec) -> Result<(), RegistrationError> {
        if !self.players.is_empty() && self.players.len() != usize::from(spec.seats) {
            return Err(RegistrationError::PlayerCount(spec.seats));
        }
        self.players.iter().filter(|id| !id.is_empty()).try_for_each(|id| check_player_id(id))?;
        for (&seat, InheritedSeat { player, occupants, outcome, .. }) in &self.inherited {
            let mut ids = occupants.iter().flat_map(|it| &it.player).chain(player);
            if seat.0 >= spec.seats
                || ids.any(|id| check_player_id(id).is_err())
                || occupants.iter().skip(1).any(|it| it.from_turn.is_none())
                || outcome.as_ref().is_some_and(|(it, _)| it.0.len() > OUTCOME_BYTES_MAX)
            {
                return Err(RegistrationError::Inherited(seat));
            }
        }
        let mut entries = self.ledger.iter().flat_map(|it| &it.0);
        if let Some((&seat, _)) =
            entries.find(|(seat, all)| seat.0 >= spec.seats || !are_valid(all))
        {
            return Err(RegistrationError::Inherited(seat));
        }
        check_time("disconnect_pause_s", self.policy.disconnect_pause_s, 0)?;
        check_time("finish_timeout_s", self.policy.finish_timeout_s, 1)
    }
}

/// Whether a match could have written these entries for a seat. The number of its occupants is not checked.
fn are_valid(entries: &[LedgerEntry]) -> bool {
    let is_valid = |(at, entry): (usize, &LedgerEntry)| {
        let mut same_occupant = entries[..at].iter().rev().take_while(|it| !it.change.is_arrival());
        entry.change.player().is_none_or(|id| check_player_id(id).is_ok())
            && !same_occupant.any(|it| it.change.is_like(&entry.change))
            && match &entry.change {
                SeatChange::Began { .. } => at == 0,
                SeatChange::GaveOutcome(outcome, _) => outcome.0.len() <= OUTCOME_BYTES_MAX,
                _ => true,
            }
    };
    entries.is_sorted_by_key(|it| it.turn) && entries.iter().enumerate().all(is_valid)
}

/// Checks the length of a player's id.
pub fn check_player_id(id: &str) -> Result<(), RegistrationError> {
    let fits = (1..=PLAYER_ID_BYTES_MAX).contains(&id.len());
    fits.then_some(()).ok_or(RegistrationError::PlayerId)
}

/// Checks that the time called `name` is from `least` to a day.
pub fn check_time(name: &'static str, seconds: u32, least: u32) -> Result<(), RegistrationError> {
    let fits = (least..=TIMEOUT_S_MAX).contains(&seconds);
    fits.then_some(()).ok_or(RegistrationError::Time(name, least))
}
