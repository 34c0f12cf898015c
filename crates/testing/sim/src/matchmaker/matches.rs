//! Adds a match to the run, and passes each event to its matchmaker.

use crate::matchmaker::{Matchmaker, MatchmakerState};
use crate::official::progress::Official;
use crate::roles::Behaviour;
use crate::scenario::MatchPlan;
use crate::sim::Sim;
use crate::tally;
use ironfield_protocol::{Seat, Time, turn};

impl Sim<'_> {
    /// Does what a league does when the feed tells of a cut-off: it resumes the match under a new id.
    pub(crate) fn resume_matches(&mut self) {
        for room in 0..self.matchmakers.len() {
            let (old, model) = (&mut self.matchmakers[room], &self.world.oracle.models[room]);
            if model.is_cut_off || old.state == MatchmakerState::Lost {
                self.officials[room].stand_down();
            }
            if old.is_denied && model.is_stored() {
                return self
                    .world
                    .oracle
                    .fail("P18", format!("match {room} was denied, and then archived"));
            }
            let Some(kept) = model.kept.filter(|_| !old.is_resumed) else { continue };
            (old.state, old.trying, old.is_resumed) = (MatchmakerState::Done, None, true);
            (old.attempt, old.end_at) = (old.attempt + 1, self.world.events.now);
            let recorded = model.turns_to_resume(kept);
            self.go_on_from(room, recorded);
            self.world.oracle.tally.add(tally::RESUMED, 1);
        }
    }

    /// Plans a new match with these turns of another and with honest players, and returns its index.
    pub(super) fn go_on_from(&mut self, room: usize, recorded: Vec<Vec<u8>>) -> usize {
        let (plan, next) = (self.world.plans[room].clone(), self.matchmakers.len());
        let mut players = vec![Behaviour::Honest; plan.players.len()];
        // A seat that has left in those turns can only watch.
        for event in recorded.iter().flat_map(|it| turn::Turn::parse(it)).flat_map(|it| it.events())
        {
            match event {
                turn::Event::Left { seat } => players[seat.index()] = Behaviour::Cued,
                turn::Event::Assigned { seat, .. } => players[seat.index()] = Behaviour::Honest,
                _ => {}
            }
        }
        self.arrivals.extend((0..plan.spec.seats).map(|it| (Time::ZERO, next, Some(Seat(it)))));
        let (created_at, pause_at, end_at, steps) = Default::default();
        self.world.plans.push(MatchPlan { players, created_at, pause_at, end_at, steps, ..plan });
        self.matchmakers.push(Matchmaker::new(next, recorded, &mut self.world));
        self.officials.push(Official::new(&[]));
        next
    }
}
