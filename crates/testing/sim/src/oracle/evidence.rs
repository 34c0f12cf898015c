//! Checks the evidence of divergences, and that a seat with a bug gets back in step and stays on the record.

use super::{Oracle, Verdict, require};
use crate::bot::Behaviour;
use crate::scenario::Scenario;
use ironfield_core_host::{Evidence, EvidenceId, EvidenceKind, EvidenceTask};
use ironfield_core_room::check_snapshot;
use ironfield_protocol::{Agreement, MatchId, Seat, SeatSet, StateHash, Time, TurnNumber};
use std::collections::BTreeSet;
use std::time::Duration;

/// How long a postmortem and a reload may take once nothing fails.
const SETTLED_WITHIN: Duration = Duration::from_secs(20);

type Parts = Vec<(String, StateHash)>;

#[derive(Default)]
pub struct Postmortems {
    given: BTreeSet<(usize, Seat, TurnNumber, StateHash, Parts)>,
    archived: BTreeSet<(MatchId, EvidenceId)>,
    /// The seat of the first match whose game has a bug, and when the faults end.
    planted: Option<(Seat, Time)>,
}

impl Oracle {
    pub fn expect_postmortem(&mut self, scenario: &Scenario) {
        if scenario.has_desync {
            let plan = &scenario.matches[0];
            let seat = plan.players.iter().position(|&it| it == Behaviour::Diverging);
            let seat = seat.filter(|_| plan.steps.is_empty());
            self.postmortems.planted =
                seat.map(|it| (Seat(it as u8), Time::ZERO + scenario.heal_at));
        }
    }

    pub fn on_parts(
        &mut self,
        room: usize,
        seat: Seat,
        turn: TurnNumber,
        hash: StateHash,
        parts: &[(&str, StateHash)],
    ) {
        let parts = parts.iter().map(|&(name, hash)| (name.into(), hash)).collect();
        self.postmortems.given.insert((room, seat, turn, hash, parts));
    }

    /// Checks that evidence is what the seats that it names have said, and that those are of its side.
    pub fn on_evidence(&mut self, task: EvidenceTask, evidence: &Evidence, packed: &[u8]) {
        let Some(room) = self.room_of(task.room) else { return };
        let (model, EvidenceId { turn, side, .. }) = (&self.models[room], task.id);
        let (seats, sources): (_, SeatSet) = match evidence {
            Evidence::Parts(parts) => {
                let list = || parts.hashes.iter().map(|it| (it.name.clone(), it.hash)).collect();
                let has_given = |&seat: &Seat| {
                    self.postmortems.given.contains(&(room, seat, turn, side, list()))
                };
                (parts.seats, parts.seats.iter().filter(has_given).collect())
            }
            Evidence::State(stored, seats) => {
                let claim = stored.header.claim;
                let is_sound = check_snapshot(&stored.header, packed).is_some()
                    && model.flags.contains(&(turn, claim.turn));
                (
                    *seats,
                    model
                        .vouches
                        .iter()
                        .filter(|it| is_sound && it.claim == claim)
                        .map(|it| it.seat)
                        .collect(),
                )
            }
        };
        let of_side = model.reports.iter().filter(|it| (it.turn, it.hash) == (turn, side));
        let is_true =
            !seats.is_empty() && (sources & of_side.map(|it| it.seat).collect()).covers(seats);
        self.expect("evidence", is_true, || {
            format!("{seats:?} did not give {:?}: {evidence:?}", task.id)
        });
    }

    pub fn on_evidence_archived(&mut self, task: EvidenceTask) {
        self.postmortems.archived.insert((task.room, task.id));
        self.tally.add("pieces of evidence archived", 1);
    }

    pub(super) fn check_planted_desync(&mut self) -> Verdict {
        let Some((seat, healed_at)) = self.postmortems.planted else { return Ok(()) };
        let model = &self.models[0];
        let (Some(id), Some(&(turn, told))) = (model.id, model.flags.first()) else {
            return Ok(());
        };
        let had_time =
            model.closed(model.turns() - 1) - model.closed(told).max(healed_at) >= SETTLED_WITHIN;
        if !had_time || !model.is_archived || self.may_have_forgotten(0) {
            return Ok(());
        }

        for report in model.reports.iter().filter(|it| it.turn == turn) {
            for kind in [EvidenceKind::Parts, EvidenceKind::State] {
                let wanted = EvidenceId { turn, side: report.hash, kind };
                let is_there = self.postmortems.archived.contains(&(id, wanted));
                require("evidence", is_there, || format!("{wanted:?} is not in the archive"))?;
            }
        }
        let last = model.reports.iter().filter(|it| it.seat == seat).max_by_key(|it| it.turn);
        let is_in_step = last.is_some_and(|it| model.hash(it.turn) == Some(it.hash));
        require("resync", is_in_step == (model.spec.seats > 2), || {
            format!("{seat:?} of {} is in step at the end: {is_in_step}", model.spec.seats)
        })?;
        let agreement = self.archived.agreement(id);
        require("resync", agreement == Some(Agreement::Disagreed), || {
            format!("the result is {agreement:?}")
        })?;
        self.tally.add("whole postmortems", 1);
        self.tally.add("seats that reloaded", is_in_step.into());
        Ok(())
    }
}
