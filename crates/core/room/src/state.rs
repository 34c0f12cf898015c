//! The state of a match: its phase, its newest turn and who is in it.
//!
//! The state follows from the saved records alone, so it is the same on every replica.

use crate::announcements::Announcements;
use crate::officials::Officials;
use crate::postmortems::Postmortems;
use crate::record::{LeagueNote, Note, ReportEntry};
use crate::results::{GivenOutcome, Results};
use crate::roster::Roster;
use crate::saves::Saves;
use crate::seating::{Handover, Seating};
use crate::size;
use crate::snapshot_vote::SnapshotVotes;
use crate::timers::Timers;
use ironfield_prefetch as prefetch;
use ironfield_protocol::api::{Phase, Presence};
use ironfield_protocol::format::{Format, Since};
use ironfield_protocol::ledger::SeatChange;
use ironfield_protocol::registration::Policy;
use ironfield_protocol::turn::{EndReason, Event, Input};
use ironfield_protocol::upstream::Epoch;
use ironfield_protocol::{
    InputSeq, Link, MatchSpec, PassGeneration, PerSeat, Seat, SeatSet, StateHash, TurnNumber,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Which seats are connected, and what each has asked for. This is saved, so that players need not
/// repeat their requests to a new leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Attendance {
    /// The seats that have ever connected.
    pub seen: SeatSet,
    /// The seats that have a connection, or lost it so recently that a failover could be the cause.
    pub connected: SeatSet,
    /// The seats whose game has loaded and caught up.
    pub ready: SeatSet,
    /// The seats that ask for a pause.
    pub want_pause: SeatSet,
    /// The seats that say that the game is over, and have no earlier input still waiting for a turn.
    pub finished: SeatSet,
    /// The seats that have asked to leave, and have no input still waiting for a turn.
    pub leaving: SeatSet,
    /// The seats whose outcome was saved ahead of earlier inputs, which are not yet in a turn.
    pub owing_inputs: SeatSet,
}

/// Everything that the rules need to know about a match's past.
///
/// A host updates thousands of these in each period. The fields that every turn changes come first,
/// and `repr(C)` keeps them together in memory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct MatchState {
    pub phase: Phase,
    /// Whether the turn being added holds `SnapshotDue`. The vote opens once the turn's link is
    /// known.
    pub snapshot_due: bool,
    /// How many turns the match has, which is also the number of the next one.
    pub turns: TurnNumber,
    /// The link of the newest turn.
    pub link: Link,
    /// For each seat, the number of its newest input that is in a turn.
    pub last_seq: PerSeat<Option<InputSeq>>,
    /// For each seat, how many bytes of the turns are its inputs. Before format 5, recorded turns did not count.
    pub input_bytes: PerSeat<u32>,
    /// For each seat, the newest turn that it has reported a hash for.
    pub reported: PerSeat<Option<TurnNumber>>,
    pub attendance: Attendance,
    pub roster: Roster,
    pub lagging: SeatSet,
    pub pause_asked: SeatSet,
    /// The time spent waiting for the match to start.
    pub waited_ms: u32,
    /// The time spent in pauses that the players asked for.
    pub paused_ms: u32,
    /// The turn that holds `Ending`, and the reason that it gives.
    pub ending: Option<(TurnNumber, EndReason)>,
    /// Each seat's hash after the turn that holds `Ending`, in the order of the seats.
    pub final_hashes: Vec<(Seat, StateHash)>,
    /// For each seat, the last input number that a connection was told to start from.
    pub first_seq: PerSeat<Option<InputSeq>>,
    /// The highest epoch that has held each seat.
    pub epochs: BTreeMap<Seat, Epoch>,
    pub snapshot_votes: SnapshotVotes,
    pub policy: Policy,
    pub officials: Officials,
    pub results: Results,
    /// The turn that last dropped each seat or started without it, unless an official has paused since.
    pub absent_at: PerSeat<Option<TurnNumber>>,
    /// The turn that last held `Joined` for each seat.
    pub joined_at: BTreeMap<Seat, TurnNumber>,
    /// The latest login of each seat's present player.
    pub logins: BTreeMap<Seat, InputSeq>,
    pub saves: Saves,
    pub seating: Seating,
    pub announcements: Announcements,
    /// Most matches have no divergence, and so need no space for this.
    pub postmortems: Option<Box<Postmortems>>,
    #[serde(default, with = "Since::<5>")]
    pub timers: Timers,
}

impl MatchState {
    pub fn new(spec: &MatchSpec, phase: Phase) -> MatchState {
        MatchState {
            phase,
            snapshot_due: false,
            turns: 0,
            link: Link::genesis(spec),
            last_seq: PerSeat::default(),
            input_bytes: PerSeat::default(),
            reported: PerSeat::default(),
            attendance: Attendance::default(),
            roster: Roster::default(),
            lagging: SeatSet::EMPTY,
            pause_asked: SeatSet::EMPTY,
            waited_ms: 0,
            paused_ms: 0,
            ending: None,
            final_hashes: Vec::new(),
            first_seq: PerSeat::default(),
            epochs: BTreeMap::new(),
            snapshot_votes: SnapshotVotes::default(),
            policy: Policy::default(),
            officials: Officials::default(),
            results: Results::default(),
            absent_at: PerSeat::filled(spec.seats, None),
            joined_at: BTreeMap::new(),
            logins: BTreeMap::new(),
            saves: Saves::default(),
            seating: Seating::default(),
            announcements: Announcements::default(),
            postmortems: None,
            timers: Timers::default(),
        }
    }

    /// Starts to load the fields that every turn changes.
    #[inline]
    pub fn prefetch(&self) {
        prefetch::value(&self.turns);
        prefetch::value(&self.last_seq);
        prefetch::value(&self.input_bytes);
    }

    /// Applies a note of the record that is being added in `format`.
    pub fn note(&mut self, note: Note, format: Format) {
        match note {
            Note::Reported(ReportEntry::Report { turn, seat, hash }) => {
                self.report(turn, seat, hash)
            }
            Note::Vouched(seat, claim) => self.snapshot_votes.vouch(seat, claim),
            Note::SnapshotVoteClosed(turn) => self.snapshot_votes.close(turn),
            Note::Attendance(attendance) => {
                let (before, now) =
                    (std::mem::replace(&mut self.attendance, *attendance), *attendance);
                let news = (now.leaving - before.leaving) | (now.finished - before.finished);
                news.iter().for_each(|seat| self.note_leaver(seat, format));
            }
            Note::Idled { ms } => self.idle(ms, format),
            Note::Away(_, seat, since_ms) => _ = self.timers.away_since_ms.insert(seat, since_ms),
            Note::DesertedFrom(_, ms) => self.timers.deserted_from_ms = Some(ms),
            Note::Reported(_) | Note::Uncompared(_) => {}
            Note::League(note) => {
                self.league_note(note, format);
                self.await_the_absent_if_ordered();
            }
            Note::Seated(seat, epoch) => _ = self.epochs.insert(seat, epoch),
            Note::LoggedIn(seat, login) => _ = self.logins.insert(seat, login),
            Note::Joining(seat) => _ = self.joined_at.insert(seat, self.turns),
            Note::OutcomeDated(seat, played) => {
                if let Some(given) = self.results.outcomes.get_mut(&seat) {
                    given.date(played);
                }
            }
            Note::StartOrdered(time_left) => {
                self.seating.is_start_ordered = true;
                self.seating.start_due = self.turns.saturating_add(time_left);
                self.seating.is_start_due_firm = format >= Format(3);
            }
            Note::Vacated(seat) => {
                self.change_seat(seat, SeatChange::HadGone(self.exit(seat)), format)
            }
            Note::Announced { key, announcement, grace, .. } => {
                self.announce(key, *announcement, grace, format)
            }
            Note::Substituted(seat) => self.substitute(seat, format),
            Note::Suspending => self.saves.suspended_at = Some(self.turns),
            Note::SnapshotArchived(claim, link) => self.saves.note_archived(*claim, link),
            Note::Postmortem(postmortem, suspects) => {
                self.postmortems.get_or_insert_default().note(*postmortem, suspects)
            }
            Note::EvidenceArchived(id) => {
                self.postmortems.get_or_insert_default().archived.push(id)
            }
            Note::Outvoted(seats) => {
                let outvoted = &mut self.postmortems.get_or_insert_default().outvoted;
                *outvoted = *outvoted | seats;
            }
            Note::TwoGames(seat) => _ = self.seating.two_games.insert(seat, self.turns + 1),
            Note::NewGame(seat, from) => _ = self.seating.new_games.insert(seat, from),
            Note::Due(seat, turn) => self.seating.set_due(seat, turn),
            Note::Senders(_, it) => self.postmortems.get_or_insert_default().note_senders(*it),
            Note::Unjudged(_) => self.results.has_unjudged_reports = true,
            Note::FirstSeq(seat, seq) => {
                self.first_seq[seat] = Some(seq);
                self.timers.away_since_ms.remove(&seat);
            }
        }
    }

    fn idle(&mut self, ms: u32, format: Format) {
        if format >= Format(5) {
            self.timers.idled_ms = self.timers.idled_ms.saturating_add(ms.into());
        }
        match self.phase {
            _ if self.officials.pause.is_some() => self.officials.spend_pause(ms),
            Phase::Paused => self.paused_ms = self.paused_ms.saturating_add(ms),
            _ => self.waited_ms = self.waited_ms.saturating_add(ms),
        }
    }

    fn league_note(&mut self, note: LeagueNote, format: Format) {
        let MatchState { officials, results, .. } = self;
        match note {
            LeagueNote::Started { unix_s } => results.started_unix_s = Some(unix_s),
            LeagueNote::Ended { unix_s } => results.ended_unix_s = Some(unix_s),
            LeagueNote::Outcome { seat, outcome, reported } => {
                results.outcomes.insert(seat, GivenOutcome::new(outcome, self.turns, reported));
                self.note_leaver(seat, format);
            }
            LeagueNote::PauseOrdered { limit_s } => {
                if limit_s != officials.last_limit_s {
                    officials.orders_before_last_run = officials.pause_orders;
                }
                officials.pause_orders = officials.pause_orders.wrapping_add(1);
                officials.last_limit_s = limit_s;
            }
            LeagueNote::Pause(pause) => officials.pause = pause,
            LeagueNote::NoLongerAwaited(seats) => officials.charge(seats, u32::MAX),
            LeagueNote::Removed(seat) => {
                let next = PassGeneration(officials.pass_generation(seat).0.saturating_add(1));
                officials.revoke_passes_below(seat, next);
                self.change_seat(seat, SeatChange::Removed, format);
                self.hand_over(seat, Handover::Removal);
            }
            LeagueNote::Reissued { seat, generation, player, token } => {
                officials.revoke_passes_below(seat, generation);
                officials.reissue_tokens[seat] = token;
                player.into_iter().for_each(|id| self.roster.rename(seat, id));
                // At the very turn of an assignment it would pass for the former occupant's.
                if self.turns == 0 || self.seating.held_from(seat) < self.turns {
                    results.reissued_at.insert(seat, self.turns);
                }
                self.hand_over(seat, Handover::Reissue);
            }
        }
    }

    fn report(&mut self, turn: TurnNumber, seat: Seat, hash: StateHash) {
        self.reported[seat] = Some(turn).max(self.reported[seat]);
        self.snapshot_votes.report(turn, seat, hash);
        let Some((last, _)) = self.ending else { return };
        if let Some(given) = self.results.outcomes.get_mut(&seat) {
            given.note_report(turn, last);
        }
        if turn == last
            && let Err(at) = self.final_hashes.binary_search_by_key(&seat, |&(seat, _)| seat)
        {
            self.final_hashes.insert(at, (seat, hash));
        }
    }

    /// Applies an input of the turn that is being added.
    pub fn input(&mut self, input: &Input) {
        self.last_seq[input.seat] = Some(input.seq);
        let bytes = &mut self.input_bytes[input.seat];
        *bytes = bytes.saturating_add(size::encoded_len(input));
    }

    /// Applies an event of the turn that is being added in `format`.
    pub fn event(&mut self, event: &Event, format: Format) {
        self.roster.follow(self.turns, event, format);
        match *event {
            Event::Started { .. } => {
                self.phase = Phase::Playing;
                if format < Format(5) {
                    self.input_bytes = PerSeat::default();
                }
                self.absent_at.values_mut().for_each(|at| *at = Some(self.turns));
            }
            Event::Joined { .. } | Event::Left { .. } => {}
            Event::Dropped { seat } => self.absent_at[seat] = Some(self.turns),
            Event::Lagging { seats } => self.lagging = seats,
            Event::PauseAsked { seats } => self.pause_asked = seats,
            Event::Paused => {
                (self.phase, self.pause_asked) = (Phase::Paused, SeatSet::EMPTY);
                self.await_the_absent_if_ordered();
            }
            Event::Resumed => self.phase = Phase::Playing,
            Event::SnapshotDue => {
                self.snapshot_due = true;
                self.results.shows_digests |= format >= Format(5);
            }
            Event::Diverged(ref flag) => {
                self.snapshot_votes.withdrawals.flagged(flag);
                self.seating.note_flag(flag);
                // The flags of a recorded log are about other players.
                let is_own = self.results.started_unix_s.is_some();
                if !flag.minority.is_empty() && format >= Format(if is_own { 4 } else { 5 }) {
                    let payers = if is_own { flag.minority } else { SeatSet::EMPTY };
                    self.postmortems.get_or_insert_default().flag_bytes.charge(flag, payers);
                }
            }
            Event::Ending { reason } => {
                (self.phase, self.ending) = (Phase::Ending, Some((self.turns, reason)));
                self.results.finished_in_play = self.attendance.finished;
            }
            Event::Ended { .. } => {
                self.phase = Phase::Ended;
                self.results.shows_digests = format >= Format(3);
            }
            Event::Assigned { seat, .. } => {
                self.seating.note_assigned(seat, self.turns);
                if format >= Format(5) {
                    self.seating.excuse_input_bytes(seat, self.input_bytes[seat]);
                }
                self.announcements.note_in_turn();
            }
            Event::BackendInput { .. } => self.announcements.note_in_turn(),
        }
    }

    /// An official who pauses the match may be waiting for an absent seat, which can then join at once.
    fn await_the_absent_if_ordered(&mut self) {
        if self.officials.has_paused() {
            self.absent_at.values_mut().for_each(|at| *at = None);
        }
    }

    /// Completes the turn that is being added.
    pub fn advance(&mut self, link: Link, spec: &MatchSpec, format: Format) {
        if std::mem::take(&mut self.snapshot_due) {
            let barred = self.roster.left | self.roster.players.second_seats(self.roster.left);
            self.snapshot_votes.open(self.turns, link, self.roster.playing, barred, spec);
            let retired = self.snapshot_votes.withdrawals.retired.iter();
            let loaders = retired.map(|won| self.possible_loaders(won, spec.seats)).collect();
            self.snapshot_votes.withdrawals.trim_retired(loaders, format);
        }
        self.link = link;
        self.turns += 1;
    }

    /// The seats that have been in a flag's minority, and may have reloaded the majority's world since.
    pub fn outvoted(&self) -> SeatSet {
        self.postmortems.as_ref().map_or(SeatSet::EMPTY, |it| it.outvoted)
    }

    pub fn presence(&self, seat: Seat) -> Presence {
        [
            (self.roster.left, Presence::Left),
            (self.roster.open, Presence::Open),
            (self.dropped_here() & self.attendance.leaving, Presence::Left),
            (self.dropped_here(), Presence::Dropped),
            (self.attendance.connected, Presence::Connected),
            (self.attendance.seen, Presence::Away),
        ]
        .into_iter()
        .find(|(seats, _)| seats.contains(seat))
        .map_or(Presence::Expected, |(_, presence)| presence)
    }
}
