//! Decides whether the backend may make an announcement, and puts those that wait in a turn.

use super::Sequencer;
use super::record_builder::RecordBuilder;
use crate::announcements::{Announcement, HEADER_BYTES, Waiting};
use crate::officials::{OrderError, Vacancy};
use crate::record::Note;
use ironfield_protocol::api::Phase;
use ironfield_protocol::registration::check_player_id;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{InputSeq, PassGeneration, Seat, SeatSet, Time, TurnNumber};

/// How many input numbers a seat must have left to be assigned. That is over four hours of one in each
/// turn, at the highest rate.
const NUMBERS_LEFT_MIN: InputSeq = 1 << 20;

impl Sequencer {
    /// Whether the seat has yet to be assigned its first player.
    pub fn is_open(&self, seat: Seat) -> bool {
        self.record.state.roster.open.contains(seat)
    }

    /// Checks an announcement, and returns `false` if it has been made already.
    pub(super) fn is_new_announcement(
        &self,
        key: u64,
        announcement: &Announcement,
        vacancy: Option<Vacancy>,
    ) -> Result<bool, OrderError> {
        let state = &self.record.state;
        if let Announcement::Assignment { player: Some(id), .. } = announcement {
            check_player_id(id)?;
        }
        if state.announcements.is_repeat(key, announcement)? {
            return Ok(false);
        }
        if state.is_closed_to_officials() {
            return Err(OrderError::Over);
        }
        if let Announcement::Assignment { seat, player, .. } = announcement {
            let is_named = !state.roster.players.is_empty() || !state.roster.open.is_empty();
            if is_named && player.is_none() {
                return Err(OrderError::NoPlayer);
            }
            self.check_vacancy(*seat, vacancy)?;
        }
        state.announcements.check_room(announcement).map(|()| true)
    }

    fn check_vacancy(&self, seat: Seat, vacancy: Option<Vacancy>) -> Result<(), OrderError> {
        let state = &self.record.state;
        let lasts = |it: &Vacancy| {
            state.vacant().contains(seat) && state.joined_at.get(&seat) < Some(&it.turns)
        };
        let Vacancy { generation, .. } =
            vacancy.filter(lasts).ok_or(OrderError::SeatTaken(seat))?;
        let last_input = PassGeneration(generation.0.saturating_add(1)).last_input();
        if generation != state.officials.pass_generation(seat) {
            Err(OrderError::Overtaken)
        } else if state.seats_with_outcomes().contains(seat) {
            // A backfill would otherwise erase one side of a dispute.
            Err(OrderError::HasOutcome(seat))
        } else if state.last_seq[seat].max(state.first_seq[seat])
            > Some(last_input - NUMBERS_LEFT_MIN)
        {
            Err(OrderError::NumbersUsedUp(seat))
        } else {
            Ok(())
        }
    }

    pub(super) fn announce(&mut self, now: Time, key: u64, announcement: &Announcement) {
        let grace = self.spec.start_timeout_s * TurnNumber::from(self.spec.turn_hz);
        let noted = Box::new(announcement.clone());
        self.record.note(Note::Announced { key, announcement: noted, grace });
        if let Some(seat) = announcement.seat() {
            self.unseat(now, seat);
            self.uploads.forgive(seat);
            self.lifecycle.expect_newcomer(now, seat, &self.record.state);
        }
    }
}

impl RecordBuilder {
    /// Puts every announcement that waits in the turn that is being written.
    pub fn add_announcements(&mut self) {
        if self.state.phase == Phase::Waiting {
            close_recorded_log(self);
        }
        // Applying its event takes each out of the queue.
        while let Some(Waiting { announcement, leaver }) =
            self.state.announcements.waiting.front().cloned()
        {
            if let Some(seat) = leaver {
                self.event(Event::Left { seat });
            }
            let (len, event) = match announcement {
                Announcement::Assignment { seat, data, .. } => {
                    (data.len(), Event::Assigned { seat, data })
                }
                Announcement::Input(payload) => (payload.len(), Event::BackendInput { payload }),
            };
            self.announced_bytes += len + HEADER_BYTES;
            self.event(event);
        }
    }
}

/// Says what a recorded log has left unsaid, in the turn that starts the match which goes on from it.
fn close_recorded_log(record: &mut RecordBuilder) {
    let state = &record.state;
    // Ahead of `Started`, these are seats that left the recorded match, and not no-shows of this one.
    for seat in ((state.roster.departed & state.attendance.leaving) - state.roster.left).iter() {
        record.event(Event::Left { seat });
    }
    // A seat that has loaded the last turn's snapshot has no report with which to end its lag.
    if !record.state.lagging.is_empty() {
        record.event(Event::Lagging { seats: SeatSet::EMPTY });
    }
}
