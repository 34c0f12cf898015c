//! What becomes of each thing that a match saves, when another match goes on from its turns.
//!
//! A fork is a new room that applies its parent's turns, and none of its notes. So whatever only notes say is lost,
//! unless the fork is handed it. The patterns here name every field, so a new one does not compile until it has been
//! given its place.

use crate::Room;
use crate::officials::Officials;
use crate::postmortems::Postmortems;
use crate::results::Results;
use crate::saves::Saves;
use crate::seating::Seating;
use crate::state::MatchState;
use ironfield_protocol::api::Phase;
use ironfield_protocol::format::Format;
use ironfield_protocol::{MatchResult, PassGeneration, SeatSet, TurnNumber};

impl MatchState {
    /// How many turns the match began with. One that was made from a replay before format 5 does not know.
    pub fn recorded_turns(&self) -> TurnNumber {
        self.saves.parent.map_or(self.saves.recorded_turns, |it| it.turns)
    }

    /// Completes the loading of one recorded turn, which a command of this `format` has carried.
    pub fn follow_recorded_turn(&mut self, format: Format) {
        // The starts and pauses in the log are history. They must not start this match.
        self.phase = Phase::Loading;
        if format >= Format(5) {
            self.saves.recorded_turns = self.turns;
            for seat in self.roster.taken_over_at(self.turns).iter() {
                self.seating.excuse_input_bytes(seat, self.input_bytes[seat]);
            }
        }
    }

    /// Makes a lobby of the state that the recorded turns have left.
    pub fn begin_after_recording(&mut self, seats: u8) {
        let MatchState {
            // The turns have rebuilt these, and they go on as they were.
            snapshot_due: _,
            turns: _,
            link: _,
            last_seq: _,
            input_bytes: _,
            // The turns have rebuilt these, and the first new turn says how they now stand.
            lagging: _,
            pause_asked: _,
            absent_at: _,
            // No recorded turn ends a match.
            ending: _,
            final_hashes: _,
            // These are about connections and games, and the fork's players come with new ones. A missing report is
            // overdue only from `recorded_turns`.
            reported: _,
            first_seq: _,
            epochs: _,
            logins: _,
            joined_at: _,
            timers: _,
            // Each sitting has its own policy, its own time to wait and pause, and its own announcements and keys.
            policy: _,
            waited_ms: _,
            paused_ms: _,
            announcements: _,
            // The votes on recorded turns begin again. `Room::inherit` adds the one win that the fork takes over.
            snapshot_votes: _,
            // `inherit_seats` completes these from the ledger, as it was cut.
            attendance: _,
            roster,
            // These are taken apart below.
            officials,
            postmortems,
            results,
            saves,
            seating,
            phase,
        } = self;
        let Officials {
            // A sitting has its own orders, and its own `disconnect_pause_s`.
            pause: _,
            pause_orders: _,
            last_limit_s: _,
            orders_before_last_run: _,
            reissue_tokens: _,
            waited_for_ms: _,
            // They begin above the input numbers that the turns have used.
            pass_generations,
        } = officials;
        if let Some(Postmortems {
            // The parent has the evidence of its own divergences, and its ruling has their liars.
            all: _,
            suspects: _,
            archived: _,
            senders: _,
            // The snapshot that is taken over names the seats that must not be sent it.
            outvoted: _,
            // The recorded flags count towards the match's size, and against no seat.
            flag_bytes: _,
        }) = postmortems.as_deref()
        {}
        let Results {
            // A sitting has its own times, reports and ending.
            created_unix_s: _,
            started_unix_s: _,
            ended_unix_s: _,
            finished_in_play: _,
            shows_digests: _,
            has_unjudged_reports: _,
            // No hash of a revoked pass reaches the fork.
            reissued_at: _,
            // `inherit_seats` adds those of the players who had left.
            outcomes: _,
        } = results;
        let Seating {
            // The turns have rebuilt these, with the bytes that each player's forerunners had sent. A newcomer who had
            // yet to come gets its time again.
            tenures: _,
            // A sitting has its own start, passes and games.
            is_start_ordered: _,
            start_due: _,
            is_start_due_firm: _,
            former_reissues: _,
            new_games: _,
            two_games: _,
        } = seating;
        let Saves {
            suspended_at: _,
            // These date the recorded turns, and let a referee judge those who left in them.
            parent: _,
            recorded_turns: _,
            recorded_snapshots: _,
            // `Room::inherit` has set these.
            archived: _,
            dissent: _,
            first_passes,
        } = saves;
        *phase = Phase::Waiting;
        for seat in SeatSet::all(seats).iter() {
            let first = PassGeneration::first_after(self.last_seq[seat]);
            let revoked = u32::from(roster.removed.contains(seat));
            pass_generations[seat] = PassGeneration(first.0 + revoked);
            first_passes.extend(roster.ledger().map(|_| first));
        }
        self.inherit_seats();
    }
}

impl Room {
    /// The result, without the occupants who had lost their seat by the end of the recorded turns.
    pub fn result_of_own_turns(&self) -> MatchResult {
        let (mut result, recorded) = (self.result(), self.state.recorded_turns());
        for seat in result.seats.iter_mut().filter(|_| recorded > 0) {
            let first = seat.occupants.iter().rposition(|it| it.from_turn <= Some(recorded));
            seat.occupants.drain(..first.unwrap_or(0));
        }
        result
    }
}
