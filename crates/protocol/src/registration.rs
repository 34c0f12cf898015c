//! What a backend says about a match beyond its spec: who plays, and how absences are handled.
//!
//! These are kept apart from [`MatchSpec`] because every client is sent the spec, and a client that
//! is already shipped cannot read a spec with more fields. Only servers see what is here.

use crate::api::Relative;
use crate::format::Since;
use crate::limits::PLAYER_ID_BYTES_MAX;
use crate::{MatchSpec, SeatSet};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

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
    /// outcome. `docs/season.md` says how many must have.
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
        check_time("disconnect_pause_s", self.policy.disconnect_pause_s, 0)?;
        check_time("finish_timeout_s", self.policy.finish_timeout_s, 1)
    }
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
