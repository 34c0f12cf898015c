//! The record: what one tick adds to a room. It is a frame of *notes*, followed by a turn if the
//! tick has one.
//!
//! Notes are saved like turns, so they survive a failover. They are never sent to clients, because
//! a seat that could read another seat's hash could copy it.
//!
//! **The order of the variants below is the disk format.**

use crate::Announcement;
use crate::officials::ImposedPause;
use crate::postmortems::EvidenceId;
use crate::state::Attendance;
use ironfield_protocol::api::{FlagSenders, Postmortem};
use ironfield_protocol::client::SnapshotClaim;
use ironfield_protocol::format::{Format, Needs};
use ironfield_protocol::frame::Malformed;
use ironfield_protocol::upstream::Epoch;
use ironfield_protocol::{
    InputSeq, Link, Outcome, PassGeneration, Seat, SeatSet, StateHash, TurnNumber, frame,
};
use serde::{Deserialize, Serialize};

/// A fact that the replicas must keep and that clients must not see.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Note {
    /// An entry for the report log.
    Reported(ReportEntry),
    /// A seat's claim in a snapshot vote.
    Vouched(Seat, SnapshotClaim),
    /// Every seat has voted on the snapshot of this turn, or has had ample time to.
    SnapshotVoteClosed(TurnNumber),
    /// The oldest turn that may still need a divergence flag. The next leader compares from there.
    Uncompared(Option<TurnNumber>),
    /// A seat has connected, gone away or asked for something.
    Attendance(Box<Attendance>),
    /// This much more time has gone by without turns, before the start or in a pause.
    Idled { ms: u32 },
    /// A fact about the match's result or its officials.
    League(LeagueNote),
    /// A new connection of this seat is told to number its inputs from here.
    FirstSeq(Seat, InputSeq),
    /// A connection with this epoch has taken the seat, so none with a lower one may.
    Seated(Seat, Epoch),
    /// A game with this login has had the seat, so none with a lower one may take it.
    LoggedIn(Seat, InputSeq),
    /// This record's turn holds `Joined` for the seat.
    Joining(Seat),
    /// The seat says that its game had played this many turns when it gave its outcome.
    OutcomeDated(Seat, TurnNumber),
    /// The backend has said to start now, with this many turns' worth of `start_timeout_s` left.
    StartOrdered(TurnNumber),
    /// The next turn holds this. A player that it assigns in mid-match has `grace` turns to come.
    Announced { key: u64, announcement: Box<Announcement>, grace: TurnNumber },
    /// The reissue that follows gives the seat to another player.
    Substituted(Seat),
    /// The backend has asked to suspend the match, so its next turn is the last of play.
    Suspending,
    /// The bytes of this snapshot, whose turn has this link, are safe in the archive.
    SnapshotArchived(Box<SnapshotClaim>, Link),
    /// The removal that follows is of a player who has given an outcome and gone.
    Vacated(Seat),
    /// This postmortem has been opened, or has grown, because of a flag that points at these seats.
    Postmortem(Box<Postmortem>, SeatSet),
    /// This piece of evidence is safe in the archive.
    EvidenceArchived(EvidenceId),
    /// A flag has these seats in its minority.
    Outvoted(SeatSet),
    /// The seat's reports of this turn and later ones are those of a new game.
    NewGame(Seat, TurnNumber),
    /// The seat's player is no no-show before this turn.
    Due(Seat, TurnNumber),
    /// A game that has lost this seat may still be playing.
    TwoGames(Seat),
    /// A hash report will never be compared with all the others.
    Unjudged(Needs<4>),
    /// Who sent the hashes that this turn's flags have shown so far.
    Senders(Needs<4>, Box<FlagSenders>),
    /// The seat has had no connection since the match's clock read this many milliseconds.
    Away(Needs<5>, Seat, u64),
    /// No absence before this reading counts towards abandoning the match.
    DesertedFrom(Needs<5>, u64),
}

/// A fact about a match's result, or about what its officials have done.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum LeagueNote {
    /// Play began at this time by the leader's wall clock.
    Started { unix_s: u64 },
    /// Play stopped at this time by the leader's wall clock.
    Ended { unix_s: u64 },
    /// A seat said what the outcome was, when the newest turn that it had `reported` was this one.
    Outcome { seat: Seat, outcome: Outcome, reported: Option<TurnNumber> },
    /// An imposed pause begins, changes or ends.
    Pause(Option<ImposedPause>),
    /// An official resumed the match without these seats, and it will not pause for them again.
    NoLongerAwaited(SeatSet),
    /// An official removed this seat.
    Removed(Seat),
    /// An official revoked the seat's passes below `generation`, perhaps for a new player.
    Reissued { seat: Seat, generation: PassGeneration, player: Option<String>, token: u64 },
    /// An official ordered a pause with this limit, or else the end of a pause.
    PauseOrdered { limit_s: Option<u32> },
}

/// An entry of the report log. Entries are kept for as long as the match, so that a report can be
/// compared with the others however late it comes.
///
/// Segments hold entries with no format tag. A later format may therefore add a variant, but no
/// field.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum ReportEntry {
    /// A seat's hash of the game's state after `turn`.
    Report { turn: TurnNumber, seat: Seat, hash: StateHash },
    /// A `Diverged` event has pointed at `suspects` for `turn`, so it need not be raised again.
    Flagged {
        turn: TurnNumber,
        #[serde(with = "ironfield_protocol::one_byte")]
        suspects: SeatSet,
    },
    /// The same, for suspects that do not fit in one byte.
    FlaggedWide { turn: TurnNumber, suspects: SeatSet },
    /// The report that follows came from the seat's occupant with this place, who took the seat after `turn`.
    BySuccessor { needs: Needs<4>, turn: TurnNumber, seat: Seat, occupancy: u16 },
}

/// The first byte of a [`ReportEntry::Report`].
const REPORT_TAG: u8 = 0;

impl ReportEntry {
    pub fn flagged(turn: TurnNumber, suspects: SeatSet) -> ReportEntry {
        match suspects.bits() {
            Some(_) => ReportEntry::Flagged { turn, suspects },
            None => ReportEntry::FlaggedWide { turn, suspects },
        }
    }

    /// Appends the entry as [`report_entries`] reads it, whatever the present format.
    pub fn put(self, out: &mut Vec<u8>) {
        Format::REHEARSAL.scope(|| frame::put_value(out, &self));
    }

    pub fn turn(self) -> TurnNumber {
        match self {
            ReportEntry::Report { turn, .. }
            | ReportEntry::BySuccessor { turn, .. }
            | ReportEntry::Flagged { turn, .. }
            | ReportEntry::FlaggedWide { turn, .. } => turn,
        }
    }
}

/// The entries that were written to `bytes` one after another. It ends after the first error.
pub(crate) fn report_entries(bytes: &[u8]) -> impl Iterator<Item = Result<ReportEntry, Malformed>> {
    report_entries_about(bytes, |_| true)
}

/// The same, but only those about a turn that `is_wanted`. It passes over another report without decoding it all.
pub(crate) fn report_entries_about(
    mut bytes: &[u8],
    is_wanted: impl Fn(TurnNumber) -> bool,
) -> impl Iterator<Item = Result<ReportEntry, Malformed>> {
    std::iter::from_fn(move || {
        while !bytes.is_empty() {
            if let [REPORT_TAG, rest @ ..] = bytes
                && let mut rest = rest
                && frame::take_value(&mut rest).is_ok_and(|turn| !is_wanted(turn))
                && let Some(rest) = rest.get(size_of::<Seat>() + size_of::<StateHash>()..)
            {
                bytes = rest;
                continue;
            }
            match Format::REHEARSAL.scope(|| frame::take_value::<ReportEntry>(&mut bytes)) {
                Ok(entry) if !is_wanted(entry.turn()) => {}
                entry => {
                    bytes = if entry.is_ok() { bytes } else { &[] };
                    return Some(entry);
                }
            }
        }
        None
    })
}

#[test]
fn layouts_are_as_recorded() {
    ironfield_layout_test::check("room", |layouts| {
        layouts.add::<Note>("note").add::<ironfield_protocol::turn::Item>("item of a turn");
    });
}
