//! The replicated half of a match. It holds no turns, so its size does not depend on the match's
//! age.

use crate::announcements::Announcement;
use crate::officials::{ImposedPause, Order, OrderError};
use crate::record::Note;
use crate::report_log::ReportLog;
use crate::roster::{MatchStateInFormat3, Roster};
use crate::state::MatchState;
use ironfield_prefetch::{self as prefetch, Depth};
use ironfield_protocol::api::{PauseCause, Phase, RoomStatus, SeatStatus};
use ironfield_protocol::format::{Format, Retyped};
use ironfield_protocol::frame::Malformed;
use ironfield_protocol::limits::{INPUT_BYTES_MAX, TURN_BYTES_MAX};
use ironfield_protocol::registration::{Policy, Registration};
use ironfield_protocol::turn::{Divergence, Event, Item, Turn, take_item};
use ironfield_protocol::upstream::Withdrawal;
use ironfield_protocol::{
    Link, MatchResult, MatchSpec, PassGeneration, Seat, SeatSet, TurnNumber, frame,
};
use serde::{Deserialize, Serialize};

/// How many divergences a match's status shows. The turns hold all of them.
pub(crate) const DIVERGENCES_KEPT: usize = 8;

/// Why a turn of a recorded log cannot go into a new match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PreloadError {
    /// The match has finished loading, or never took a log.
    #[error("the match is no longer taking a recorded log")]
    NotLoading,
    /// The turn cannot be decoded, or is too large.
    #[error("turn {0} of the log is not a valid turn")]
    Malformed(TurnNumber),
    /// The turn is not the next one.
    #[error("the log has turn {found} where turn {expected} should be")]
    OutOfPlace { expected: TurnNumber, found: TurnNumber },
    /// The turn's link does not follow from the turn before it.
    #[error("turn {0} does not follow from the match's seats, seed, setup and earlier turns")]
    BrokenChain(TurnNumber),
    /// The turn holds an input that no room would have taken.
    #[error("turn {0} has an input that is too large, out of order or from no seat")]
    BadInput(TurnNumber),
    /// The turn holds an event about a seat that the match does not have.
    #[error("turn {0} has an event about a seat that the match does not have")]
    NoSuchSeat(TurnNumber),
    /// The turn ends the match, so nobody could play on from it.
    #[error("turn {0} ends the match; to play on, cut the log before it")]
    Ends(TurnNumber),
}

/// What every replica knows about one match. It changes only by applying saved records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    #[serde(deserialize_with = "checked_spec")]
    spec: MatchSpec,
    #[serde(with = "Retyped::<4, MatchStateInFormat3>")]
    pub(crate) state: MatchState,
    pub(crate) report_log: ReportLog,
    divergences: Vec<Divergence>,
}

/// Reads a checkpoint's settings, and treats invalid ones as damage. The rest of the crate divides
/// and indexes by these values without checking them again.
fn checked_spec<'de, D: serde::Deserializer<'de>>(from: D) -> Result<MatchSpec, D::Error> {
    let spec = MatchSpec::deserialize(from)?;
    spec.check().map(|()| spec).map_err(serde::de::Error::custom)
}

/// Whether every seat that `event` names is one of the first `seats`.
fn names_only(event: &Event, seats: u8) -> bool {
    let all = SeatSet::all(seats);
    match event {
        Event::Joined { seat }
        | Event::Left { seat }
        | Event::Dropped { seat }
        | Event::Assigned { seat, .. } => seat.0 < seats,
        Event::Started { present: set }
        | Event::Lagging { seats: set }
        | Event::PauseAsked { seats: set } => all.covers(*set),
        Event::Diverged(flag) => {
            all.covers(flag.minority) && flag.hashes.iter().all(|(seat, _)| seat.0 < seats)
        }
        _ => true,
    }
}

impl Room {
    /// A room with no turns. If `loading` is set, it takes a recorded log through [`Room::preload`]
    /// before the match begins.
    pub fn new(spec: MatchSpec, loading: bool) -> Room {
        let state = MatchState::new(&spec, if loading { Phase::Loading } else { Phase::Waiting });
        Room { spec, state, report_log: ReportLog::default(), divergences: Vec::new() }
    }

    /// Records a new match's players and policy, and when it was created.
    pub fn register(&mut self, mut registration: Registration, created_unix_s: Option<u64>) {
        self.state.results.created_unix_s = created_unix_s;
        self.state.policy = registration.policy;
        self.state.saves.parent = registration.parent;
        self.state.saves.recorded_snapshots = std::mem::take(&mut registration.recorded_snapshots);
        self.state.roster = Roster::new(registration);
    }

    /// Whether the match has, or is about to have, a turn with an announcement.
    pub fn has_announcements(&self) -> bool {
        !self.state.roster.open.is_empty() || !self.state.announcements.is_empty()
    }

    /// The turn of the saved announcement with this key. If it has assigned a `seat`, that must still be so.
    pub fn announced_turn(&self, key: u64, seat: Option<Seat>) -> Result<TurnNumber, OrderError> {
        let officials = &self.state.officials;
        let last_key = |seat| {
            self.state.seating.assignment_key(seat).unwrap_or(officials.reissue_tokens[seat])
        };
        let stands = |seat| last_key(seat) == key && !self.state.roster.removed.contains(seat);
        self.state
            .announcements
            .turn_of(key)
            .filter(|_| seat.is_none_or(stands))
            .ok_or(OrderError::Overtaken)
    }

    /// Adds the next turn of a recorded log, which a command of this `format` carries. On an error nothing changes.
    pub fn preload(&mut self, bytes: &[u8], format: Format) -> Result<(), PreloadError> {
        self.check_recorded(bytes)?;
        self.add_turn(bytes, format).map_err(|_| PreloadError::Malformed(self.state.turns))?;
        self.state.follow_recorded_turn(format);
        // Its flags are about other players.
        self.divergences.clear();
        Ok(())
    }

    fn check_recorded(&self, bytes: &[u8]) -> Result<(), PreloadError> {
        let expected = self.state.turns;
        if self.state.phase != Phase::Loading {
            return Err(PreloadError::NotLoading);
        }
        let turn = Turn::parse(bytes).ok().filter(|_| bytes.len() <= TURN_BYTES_MAX);
        let turn = turn.ok_or(PreloadError::Malformed(expected))?;
        if turn.number() != expected {
            return Err(PreloadError::OutOfPlace { expected, found: turn.number() });
        }
        if !turn.follows(self.state.link) {
            return Err(PreloadError::BrokenChain(expected));
        }
        let mut last_seq = self.state.last_seq.clone();
        let hashes_max = 2 * self.spec.seats_provided_for();
        for item in turn.items() {
            match item {
                Item::Input(input) => {
                    if input.seat.0 >= self.spec.seats
                        || input.payload.len() > INPUT_BYTES_MAX
                        || last_seq[input.seat].replace(input.seq) >= Some(input.seq)
                    {
                        return Err(PreloadError::BadInput(expected));
                    }
                }
                Item::Event(Event::Ending { .. } | Event::Ended { .. }) => {
                    return Err(PreloadError::Ends(expected));
                }
                Item::Event(Event::Diverged(flag)) if flag.hashes.len() > hashes_max => {
                    return Err(PreloadError::Malformed(expected));
                }
                Item::Event(event) if !names_only(&event, self.spec.seats) => {
                    return Err(PreloadError::NoSuchSeat(expected));
                }
                Item::Event(_) => {}
            }
        }
        Ok(())
    }

    /// Ends the loading of a recorded log. The match then waits for its players.
    pub fn finish_loading(&mut self) {
        if self.state.phase == Phase::Loading {
            self.state.begin_after_recording(self.spec.seats);
        }
    }

    /// Starts to load what an ordinary record changes.
    #[inline]
    pub fn prefetch(&self, depth: Depth) {
        if depth == Depth::Entry {
            prefetch::value(&self.spec.turn_hz);
            self.state.prefetch();
        }
        self.report_log.prefetch(depth);
    }

    /// Applies a saved record that [`Sequencer::close`](crate::Sequencer::close) wrote in `format`, and returns
    /// the bytes of its turn if it has one. After an error the room is half changed, and must not
    /// be used.
    pub fn apply<'a>(
        &mut self,
        mut record: &'a [u8],
        format: Format,
    ) -> Result<Option<&'a [u8]>, Malformed> {
        let mut notes = frame::take(&mut record, usize::MAX)?.ok_or(Malformed::BadLength)?;
        while !notes.is_empty() {
            let note = format.scope(|| frame::take_value(&mut notes))?;
            match note {
                Note::Reported(entry) => {
                    self.report_log.append(entry, self.state.turns, &self.spec)
                }
                Note::Uncompared(turn) => self.report_log.uncompared = turn,
                _ => {}
            }
            self.state.note(note, format);
            self.state.snapshot_votes.withdrawals.keep_to(format);
        }
        let turn = Some(record).filter(|it| !it.is_empty());
        if let Some(turn) = turn {
            self.state.check_turn(turn);
            self.add_turn(turn, format)?;
        }
        self.state.check_state(&self.spec);
        Ok(turn)
    }

    /// Applies a turn in a single pass. It is not validated first, because either a sequencer wrote
    /// it or `check_recorded` has accepted it.
    fn add_turn(&mut self, turn: &[u8], format: Format) -> Result<(), Malformed> {
        let (mut items, link) = turn.split_last_chunk().ok_or(Malformed::BadMessage)?;
        frame::take_value::<TurnNumber>(&mut items)?;
        while !items.is_empty() {
            match take_item(&mut items)? {
                Item::Input(input) => self.state.input(&input),
                Item::Event(event) => {
                    self.state.event(&event, format);
                    if let Event::Diverged(flag) = event
                        && self.divergences.len() < DIVERGENCES_KEPT
                    {
                        self.divergences.push(flag);
                    }
                }
            }
        }
        self.state.advance(Link(*link), &self.spec, format);
        self.state.snapshot_votes.withdrawals.keep_to(format);
        Ok(())
    }

    /// Removes and returns the hash reports since the last call. The caller stores them in a
    /// segment, beside the turns.
    pub fn take_reports(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.report_log.uncompacted)
    }

    /// A checkpoint holds the hash reports as plain bytes, so decoding it does not check them.
    pub fn has_readable_reports(&self) -> bool {
        self.report_log.is_readable()
    }

    /// The hash reports that [`Room::take_reports`] would return.
    pub fn uncompacted_reports(&self) -> &[u8] {
        &self.report_log.uncompacted
    }

    /// The match's settings.
    pub fn spec(&self) -> &MatchSpec {
        &self.spec
    }

    /// How many turns are saved.
    pub fn turns(&self) -> TurnNumber {
        self.state.turns
    }

    /// The match's phase, as of the last saved record.
    pub fn phase(&self) -> Phase {
        self.state.phase
    }

    /// Whether the match's last turn is saved.
    pub fn is_ended(&self) -> bool {
        self.state.phase == Phase::Ended
    }

    /// How many seats have a player who is being sent turns.
    pub fn seats_at_play(&self) -> usize {
        if self.phase() == Phase::Playing { self.state.attendance.connected.len() } else { 0 }
    }

    /// How the match treats players who are not there.
    pub fn policy(&self) -> Policy {
        self.state.policy
    }

    /// The ids of all who have had a seat.
    pub fn players(&self) -> impl Iterator<Item = &str> + Clone {
        self.state.roster.all_players().map(String::as_str)
    }

    pub fn created_unix_s(&self) -> Option<u64> {
        self.state.results.created_unix_s
    }

    pub fn ended_unix_s(&self) -> Option<u64> {
        self.state.results.ended_unix_s
    }

    /// The players, times and outcomes that are saved so far.
    pub fn result(&self) -> MatchResult {
        self.state.result(self.spec.seats, self.outvoted_in_format_1() - self.state.outvoted())
    }

    /// Format 1 saves no postmortem, nor who was outvoted. Only the first flags say, and a later one may have
    /// outvoted anybody.
    fn outvoted_in_format_1(&self) -> SeatSet {
        let postmortem = |turn| self.state.postmortems.as_ref().and_then(|it| it.get(turn));
        if self.divergences.len() == DIVERGENCES_KEPT
            && self.spec.seats > 2
            && postmortem(self.divergences[0].turn).is_none()
        {
            return SeatSet::all(self.spec.seats);
        }
        self.divergences.iter().fold(SeatSet::EMPTY, |all, flag| all | flag.minority)
    }

    /// The generation below which the seat's passes are revoked.
    pub fn pass_generation(&self, seat: Seat) -> PassGeneration {
        self.state.officials.pass_generation(seat)
    }

    /// Whether `order` is a copy of the last reissue of a seat that has not left since.
    pub fn is_last_reissue(&self, order: &Order) -> bool {
        let Order::Reissue { seat, generation, token, .. } = *order else { return false };
        seat.0 < self.spec.seats
            && !(self.state.attendance.leaving | self.state.roster.left).contains(seat)
            && self.state.officials.is_last_reissue(seat, generation, token)
    }

    /// Whether this is a copy of the assignment that gave a seat its present player.
    pub fn is_last_assignment(&self, key: u64, announcement: &Announcement) -> bool {
        announcement.seat().is_some()
            && self.state.announcements.is_repeat(key, announcement) == Ok(true)
            && self.announced_turn(key, announcement.seat()).is_ok()
    }

    /// The snapshots that have been withdrawn, but for the first `told`, which then counts them all.
    pub fn new_withdrawals(&self, told: &mut usize) -> impl Iterator<Item = Withdrawal> {
        let withdrawals = &self.state.snapshot_votes.withdrawals;
        let untold = withdrawals.after(std::mem::replace(told, withdrawals.count));
        untold.map(|it| self.state.seating.for_present_occupants(it))
    }

    /// Whether an official's order to start, pause or resume is saved, but the turn that shows it is not.
    pub fn has_pending_order(&self) -> bool {
        match (self.state.officials.pause, self.state.phase) {
            (Some(ImposedPause::Official { .. }), Phase::Playing) => true,
            (Some(ImposedPause::Official { left_ms }), Phase::Paused) => left_ms == 0,
            (_, Phase::Waiting) => self.state.seating.is_start_ordered,
            _ => false,
        }
    }

    /// The match's status, as the HTTP API shows it.
    pub fn status(&self) -> RoomStatus {
        let (state, vacant) = (&self.state, self.state.vacant());
        let seats = SeatSet::all(self.spec.seats).iter().map(|seat| SeatStatus {
            presence: state.presence(seat),
            lagging: state.lagging.contains(seat),
            reported_turn: state.reported[seat],
            vacant: vacant.contains(seat) && state.ending.is_none() && !self.is_suspended(),
        });
        RoomStatus {
            phase: state.phase,
            turns: state.turns,
            seats: seats.collect(),
            snapshots: state
                .snapshot_votes
                .iter()
                .filter_map(|b| b.winner().map(|_| b.turn))
                .collect(),
            divergences: self.divergences.clone(),
            end_reason: state.ending.map(|(_, reason)| reason),
            // The hashes stay hidden until the last turn shows them, or one seat could copy
            // another's.
            final_hashes: if self.is_ended() { state.final_hashes.clone() } else { Vec::new() },
            paused_by: (state.phase == Phase::Paused).then_some(match state.officials.pause {
                _ if self.is_suspended() => PauseCause::Official,
                None => PauseCause::Players,
                Some(ImposedPause::Official { .. }) => PauseCause::Official,
                Some(ImposedPause::Disconnection(_)) => PauseCause::Disconnection,
            }),
            pause_orders: state.officials.pause_orders,
            remarks: state.remarks(self.spec.seats),
            needs_version_2: self.spec.is_large() || self.has_announcements(),
            postmortems: state.postmortems.as_ref().map_or(Vec::new(), |it| it.all.clone()),
            first_passes: state.saves.first_passes.clone(),
            ledger: state.roster.ledger().cloned(),
            flag_senders: state.postmortems.as_ref().map_or(Vec::new(), |it| it.senders.clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::results::GivenOutcome;
    use ironfield_protocol::Agreement;

    /// The agreement of three seats that give one outcome, after flags with these minorities and no postmortem.
    fn agreement_after(minorities: &[u8]) -> Option<Agreement> {
        let mut room = Room::new(MatchSpec { seats: 3, ..MatchSpec::default() }, false);
        room.state.event(&Event::Started { present: SeatSet::all(3) }, Format(1));
        room.state.phase = Phase::Ended;
        let given = |seat| (seat, GivenOutcome::new(Default::default(), 0, None));
        room.state.results.outcomes = SeatSet::all(3).iter().map(given).collect();
        let flag =
            |&bits| Divergence { turn: 0, hashes: Vec::new(), minority: SeatSet::from_bits(bits) };
        room.divergences = minorities.iter().map(flag).collect();
        room.result().agreement
    }

    #[test]
    fn a_majority_that_outvoted_a_seat_in_format_1_gets_no_agreed_result() {
        assert_eq!(agreement_after(&[]), Some(Agreement::Agreed));
        assert_eq!(agreement_after(&[0b10]), Some(Agreement::Disagreed));
        assert_eq!(agreement_after(&[0; DIVERGENCES_KEPT]), Some(Agreement::Disagreed));
    }
}
