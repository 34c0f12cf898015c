//! How format 3 and earlier store a match's seats.
//!
//! Those formats are frozen. A later field needs a row here only to make it an error to store that field in them.

use super::ledger::forgotten_until;
use crate::announcements::Announcements;
use crate::officials::ImposedPause;
use crate::players::Players;
use crate::postmortems::Postmortems;
use crate::results::GivenOutcome;
use crate::seating::{NewGames, Tenure};
use crate::snapshot_vote::SnapshotVotes;
use crate::state::{self, Attendance};
use ironfield_protocol::api::{Phase, Relative};
use ironfield_protocol::client::SnapshotClaim;
use ironfield_protocol::format::Since;
use ironfield_protocol::ledger::{Ledger, SeatChange};
use ironfield_protocol::registration::{InheritedSeat, Policy};
use ironfield_protocol::turn::EndReason;
use ironfield_protocol::upstream::Epoch;
use ironfield_protocol::{
    Exit, InputSeq, Link, MatchSpec, Occupant, PassGeneration, PerSeat, Seat, SeatSet, StateHash,
    TurnNumber,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The occupants of the seats, without the turns at which they went.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Summary {
    /// Those of each seat that has changed hands. Only the `from_turn` of the last is kept up to date.
    occupants: BTreeMap<Seat, Vec<Occupant>>,
    /// How a player had gone, whose seat was then removed so as to discard its outcome.
    exits: BTreeMap<Seat, Exit>,
}

impl Summary {
    pub fn seats(&self) -> SeatSet {
        self.occupants.keys().copied().collect()
    }

    pub fn players(&self) -> impl Iterator<Item = &String> + Clone {
        self.occupants.values().flatten().flat_map(|occupant| &occupant.player)
    }

    pub fn occupants(&self, seat: Seat, player: Option<&String>, no_show: bool) -> Vec<Occupant> {
        let mut occupants = self.occupants.get(&seat).cloned().unwrap_or_default();
        let (last, exit) = (occupants.pop(), self.exits.get(&seat).copied());
        if last.is_some() || exit.is_some() {
            let from_turn = last.and_then(|it| it.from_turn);
            occupants.push(Occupant { player: player.cloned(), from_turn, exit, no_show });
        }
        occupants
    }

    /// Applies a change of a seat that `player` has had until now.
    pub fn apply(
        &mut self,
        turn: TurnNumber,
        seat: Seat,
        change: &SeatChange,
        player: Option<&String>,
    ) {
        match *change {
            SeatChange::HadGone(exit) => _ = self.exits.insert(seat, exit),
            SeatChange::Passed { former, .. } => {
                self.exits.remove(&seat);
                let all = self.occupants.entry(seat).or_default();
                let (player, from_turn) = (player.cloned(), all.pop().and_then(|it| it.from_turn));
                let listed =
                    |(exit, no_show)| Occupant { player, from_turn, exit: Some(exit), no_show };
                all.extend(former.map(listed));
                all.push(Occupant { from_turn: Some(turn), ..Occupant::default() });
                self.trim();
            }
            _ => {}
        }
    }

    /// Takes over those who had the seat in a recorded log.
    pub fn inherit(&mut self, seat: Seat, occupants: Vec<Occupant>) {
        let Some(last) = occupants.last() else { return };
        self.exits.extend(last.exit.map(|exit| (seat, exit)));
        self.occupants.insert(seat, occupants);
        self.trim();
    }

    fn trim(&mut self) {
        let turns = self.occupants.values().flatten().flat_map(|it| it.from_turn);
        let Some(until) = forgotten_until(turns) else { return };
        self.occupants.retain(|_, all| {
            if let Some(last) = all.iter().rposition(|it| it.from_turn <= Some(until)) {
                all.drain(..last);
                all[0].from_turn = None;
            }
            all.iter().any(|it| it.from_turn.is_some())
        });
    }
}

/// Defines the stored structs, and their conversions from and to today's state. After each field comes the path of the
/// struct that has it today, or `_` if it is another of these structs.
macro_rules! stored {
    ($($(#[$derive:meta])? $name:ident { $($($since:literal)? $field:ident: $type:ty => $home:tt,)* })*) => {$(
        #[derive(Serialize, Deserialize)]
        $(#[$derive])?
        pub(crate) struct $name {
            $($(#[serde(with = $since)])? $field: $type,)*
        }

        impl From<&state::MatchState> for $name {
            fn from(state: &state::MatchState) -> $name {
                $name { $($field: stored!(@read state $home $field),)* }
            }
        }

        impl $name {
            fn move_to(self, state: &mut state::MatchState) {
                $(stored!(@write state $home $field, self.$field);)*
            }
        }
    )*};
    (@read $state:ident _ $field:ident) => { $state.into() };
    (@read $state:ident [$($home:ident).*] $field:ident) => { $state$(.$home)*.$field.clone() };
    (@write $state:ident _ $field:ident, $value:expr) => { $value.move_to($state) };
    (@write $state:ident [$($home:ident).*] $field:ident, $value:expr) => {
        $state$(.$home)*.$field = $value
    };
}

stored! {
    MatchState {
        phase: Phase => [],
        snapshot_due: bool => [],
        turns: TurnNumber => [],
        link: Link => [],
        last_seq: PerSeat<Option<InputSeq>> => [],
        input_bytes: PerSeat<u32> => [],
        reported: PerSeat<Option<TurnNumber>> => [],
        attendance: Attendance => [],
        playing: SeatSet => [roster.now],
        played: SeatSet => [roster.now],
        dropped: SeatSet => [roster.now],
        left: SeatSet => [roster.now],
        was_last_exit_chosen: bool => [roster.now],
        lagging: SeatSet => [],
        pause_asked: SeatSet => [],
        waited_ms: u32 => [],
        paused_ms: u32 => [],
        ending: Option<(TurnNumber, EndReason)> => [],
        left_at: Vec<(Seat, TurnNumber)> => [roster.now],
        final_hashes: Vec<(Seat, StateHash)> => [],
        first_seq: PerSeat<Option<InputSeq>> => [],
        epochs: BTreeMap<Seat, Epoch> => [],
        snapshot_votes: SnapshotVotes => [],
        policy: Policy => [],
        officials: Officials => _,
        results: Results => _,
        absent_at: PerSeat<Option<TurnNumber>> => [],
        "Since::<2>" joined_at: BTreeMap<Seat, TurnNumber> => [],
        "Since::<2>" logins: BTreeMap<Seat, InputSeq> => [],
        "Since::<2>" saves: Saves => _,
        "Since::<2>" seating: Seating => _,
        "Since::<2>" announcements: Announcements => [],
        "Since::<2>" postmortems: Option<Box<Postmortems>> => [],
    }
    Officials {
        pause: Option<ImposedPause> => [officials],
        removed: SeatSet => [roster.now],
        pause_orders: u32 => [officials],
        last_limit_s: Option<u32> => [officials],
        orders_before_last_run: u32 => [officials],
        pass_generations: PerSeat<PassGeneration> => [officials],
        reissue_tokens: PerSeat<u64> => [officials],
        waited_for_ms: PerSeat<u32> => [officials],
    }
    Results {
        created_unix_s: Option<u64> => [results],
        started_unix_s: Option<u64> => [results],
        ended_unix_s: Option<u64> => [results],
        players: Players => [roster.now],
        outcomes: BTreeMap<Seat, GivenOutcome> => [results],
        reissued_at: BTreeMap<Seat, TurnNumber> => [results],
        finished_in_play: SeatSet => [results],
        "Since::<3>" shows_digests: bool => [results],
        "Since::<4>" has_unjudged_reports: bool => [results],
    }
    #[derive(Default, PartialEq)]
    Saves {
        suspended_at: Option<TurnNumber> => [saves],
        parent: Option<Relative> => [saves],
        archived: Vec<(SnapshotClaim, Link)> => [saves],
        dissent: Option<Box<(TurnNumber, SeatSet)>> => [saves],
        "Since::<3>" inherited: BTreeMap<Seat, InheritedSeat> => [roster],
        "Since::<3>" departed: SeatSet => [roster.now],
        "Since::<4>" first_passes: Vec<PassGeneration> => [saves],
    }
    #[derive(Default, PartialEq)]
    Seating {
        open: SeatSet => [roster.now],
        is_start_ordered: bool => [seating],
        start_due: TurnNumber => [seating],
        tenures: BTreeMap<Seat, Tenure> => [seating],
        occupants: BTreeMap<Seat, Vec<Occupant>> => [roster.summary],
        substitutes: u32 => [roster],
        exits: BTreeMap<Seat, Exit> => [roster.summary],
        former_reissues: Vec<(Seat, TurnNumber)> => [seating],
        "Since::<3>" new_games: NewGames => [seating],
        "Since::<3>" is_start_due_firm: bool => [seating],
        "Since::<3>" two_games: BTreeMap<Seat, TurnNumber> => [seating],
        "Since::<4>" ledger: Option<Ledger> => [roster],
    }
}

impl From<MatchState> for state::MatchState {
    fn from(stored: MatchState) -> state::MatchState {
        let mut state = state::MatchState::new(&MatchSpec::default(), stored.phase);
        stored.move_to(&mut state);
        state
    }
}
