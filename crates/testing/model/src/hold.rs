//! The group's one match, as its two seats see it, and the hold in which they confirm its log.
//!
//! There are no timers. A seat either returns while the room is held, or stays away for good.

use crate::state::{Body, Entry, Id, Log, Process, Role, SEATS, State, turns};
use crate::{Rule, Shortcut, Spec, require};

/// What a log says of the match.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Playing,
    /// So many entries were known to be committed when the hold began.
    Held(u8),
    CutOff(u8),
}

impl Phase {
    pub fn after(entries: &[Entry]) -> Phase {
        entries.iter().fold(Phase::Playing, |phase, entry| match (phase, entry.body) {
            (Phase::Playing, Body::Hold { known }) => Phase::Held(known),
            (Phase::Held(_), Body::PlayOn) => Phase::Playing,
            (Phase::Held(known), Body::CutOff) => Phase::CutOff(known),
            _ => phase,
        })
    }
}

/// Whether one of the two has a turn in whose place the other has another.
fn differ(one: &[Entry], other: &[Entry]) -> bool {
    one.iter().zip(other).any(|(ours, theirs)| ours != theirs)
}

impl Process {
    /// Whether a hold is called for that its log lacks.
    pub(crate) fn owes_a_hold(&self) -> bool {
        let hold_from = self.disk.caveats.hold_from;
        let is_hold = |it: &Entry| matches!(it.body, Body::Hold { .. }) && it.term >= hold_from;
        hold_from > 0 && !self.disk.log.entries.iter().any(is_hold)
    }

    /// Whether it has committed entries of a leader that stalled, and no hold yet. It then serves nothing.
    fn awaits_a_hold(&self) -> bool {
        let (log, hold_from) = (&self.disk.log, self.disk.caveats.hold_from);
        let mut later =
            log.entries[..log.commit].iter().filter(|it| it.term >= hold_from).peekable();
        hold_from > 0 && later.peek().is_some() && later.all(|it| it.body == Body::Empty)
    }
}

impl Spec {
    /// The entry with which a leader opens its term, if that is not a turn.
    pub(crate) fn opening_entry(&self, me: &Process) -> Option<Body> {
        let log = &me.disk.log;
        if me.owes_a_hold() {
            return Some(Body::Hold { known: log.commit as u8 });
        }
        (!self.may_close_a_turn(log)).then_some(Body::Empty)
    }

    /// With no seats to hear, a hold holds nothing back, which only allows more behaviours.
    pub(crate) fn may_close_a_turn(&self, log: &Log) -> bool {
        self.scenario.returning.is_none() || Phase::after(&log.entries) == Phase::Playing
    }

    /// The turns that a replica with this log sends, relays or archives.
    pub(crate) fn served(&self, log: &Log) -> Vec<Entry> {
        let end = match Phase::after(&log.entries[..log.commit]) {
            Phase::Held(known) | Phase::CutOff(known)
                if self.keeps(Rule::HoldCommitsNoTurnByItself) =>
            {
                known.into()
            }
            _ => log.commit,
        };
        turns(&log.entries[..end])
    }

    pub(crate) fn deliver(&self, state: &State, id: Id, seat: u8) -> Option<State> {
        let me = state.get(id)?;
        let served = self.served(&me.disk.log);
        require(me.is_active() && !me.awaits_a_hold())?;
        require(served.len() > state.seats[usize::from(seat)].len())?;
        let mut next = state.clone();
        next.seats[usize::from(seat)] = served;
        Some(next)
    }

    /// A seat tells the leader of a held room how many turns it has, and the link of the last.
    pub(crate) fn attach(&self, state: &State, id: Id, seat: u8) -> Option<State> {
        let (log, seat) = (held_log(state.get(id)?)?, usize::from(seat));
        let (had, logged) = (&state.seats[seat], turns(&log.entries));
        let (claim, end) = (had.len(), logged.len());
        let is_believed = !self.takes(Shortcut::ClaimNeedsProof(seat as u8));
        if claim > end && is_believed && self.keeps(Rule::SeatThatIsAheadCutsOff)
            || claim <= end && differ(had, &logged) && self.keeps(Rule::SeatNamesItsLink)
        {
            return Some(decide(state, id, Body::CutOff));
        }
        let mut next = state.clone();
        next.edit(id).confirms[seat] = Some(claim >= end && is_believed);
        Some(next)
    }

    /// Ends a hold: by playing on if the seats allow that, and otherwise after ten minutes.
    pub(crate) fn end_hold(&self, state: &State, id: Id) -> Option<State> {
        let me = state.get(id)?;
        held_log(me)?;
        let has_attached = |&seat: &u8| me.confirms[usize::from(seat)].is_some();
        let is_confirmed = match self.keeps(Rule::OnlyASeatAtTheEndConfirms) {
            true => me.confirms.contains(&Some(true)),
            false => me.confirms != [None; SEATS],
        };
        let has_waited = self.scenario.returning?.iter().all(has_attached);
        require(has_waited || is_confirmed && !self.keeps(Rule::HoldAwaitsTheOtherSeats))?;
        let plays_on = is_confirmed
            || !me.confirms.contains(&None)
            || self.takes(Shortcut::MarksConfirmTheLog);
        Some(decide(state, id, if plays_on { Body::PlayOn } else { Body::CutOff }))
    }

    /// Whether a seat, the archive or a replica has a turn in whose place another of them has another.
    pub(crate) fn has_two_histories(&self, state: &State) -> bool {
        let told = || state.seats.iter().chain(&state.archived);
        let is_untold = |history: &Vec<Entry>| told().any(|it| differ(it, history));
        let replicas = state.processes.iter().filter(|it| it.is_active() && !it.awaits_a_hold());
        told().any(|it| !it.is_empty())
            && (told().any(is_untold)
                || replicas.into_iter().any(|it| is_untold(&self.served(&it.disk.log))))
    }
}

/// The log of a leader that has applied a hold, and has not proposed to end it.
fn held_log(me: &Process) -> Option<&Log> {
    let log = &me.disk.log;
    require(matches!(me.role, Role::Leader { .. }) && log.commit == log.entries.len())?;
    matches!(Phase::after(&log.entries), Phase::Held(_)).then_some(log)
}

fn decide(state: &State, id: Id, body: Body) -> State {
    let mut next = state.clone();
    let me = next.edit(id);
    me.disk.log.entries.push(Entry { term: me.disk.term, body });
    me.confirms = [None; SEATS];
    next
}
