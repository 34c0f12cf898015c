//! What becomes of each thing that is saved for a seat, when another player or game takes it.
//!
//! The patterns here name every field, so a new one does not compile until it has been given its place.
//! `Sequencer::unseat` does the same for what only the leader keeps.

use crate::results::Results;
use crate::state::MatchState;
use ironfield_protocol::Seat;

/// Why a seat's passes are revoked.
///
/// A game that is merely started again keeps all that is saved. It only has a new login, and begins a new run of
/// reports, as it does after each of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Handover {
    /// The seat gets a new occupant, who answers for nothing so far, by the announcement with this key.
    Assignment { key: u64 },
    /// The same player or a substitute gets a new pass, and the seat's place in the game. The old pass may have been stolen.
    Reissue,
    /// An official takes the player out.
    Removal,
}

impl MatchState {
    pub fn hand_over(&mut self, seat: Seat, why: Handover) {
        let MatchState {
            // These are not about a seat.
            phase: _,
            snapshot_due: _,
            turns: _,
            link: _,
            waited_ms: _,
            paused_ms: _,
            ending: _,
            policy: _,
            announcements: _,
            // These only rise, whoever has the seat. Its `Tenure` says where the present occupant's share begins.
            last_seq: _,
            first_seq: _,
            epochs: _,
            input_bytes: _,
            reported: _,
            joined_at: _,
            // It has been told already.
            roster: _,
            // The leader writes these anew.
            attendance: _,
            lagging: _,
            pause_asked: _,
            // These are about past turns, and stay with whoever had the seat then.
            seating: _,
            saves: _,
            // No seat changes hands once the match is ending.
            final_hashes: _,
            // These change below.
            absent_at,
            logins,
            officials,
            postmortems,
            results,
            snapshot_votes,
            timers,
        } = self;
        let Results {
            created_unix_s: _,
            started_unix_s: _,
            ended_unix_s: _,
            finished_in_play: _,
            shows_digests: _,
            has_unjudged_reports: _,
            outcomes,
            reissued_at,
        } = results;
        outcomes.remove(&seat);
        timers.away_since_ms.remove(&seat);
        postmortems.iter_mut().for_each(|it| it.flag_bytes.forget(seat));
        match why {
            Handover::Removal => snapshot_votes.bar(seat),
            Handover::Reissue => {
                snapshot_votes.bar(seat);
                logins.remove(&seat);
            }
            Handover::Assignment { key } => {
                logins.remove(&seat);
                absent_at[seat] = None;
                officials.hand_over(seat, key);
                self.seating.former_reissues.extend(reissued_at.remove_entry(&seat));
            }
        }
    }
}
