//! A matchmaker's part in suspending its match, or rewinding it while it plays on, and in making the fork.

use super::{Matchmaker, MatchmakerState};
use crate::oracle::Inheritance;
use crate::sim::{Sim, World};
use ironfield_core_host::{Call, Reply, SaveCall};
use ironfield_protocol::api::{MatchStatus, Phase};
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::{MatchId, SeatSet, Time, TurnNumber};

/// How a match gets its fork.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Saving {
    Suspend,
    /// The match plays on, and the fork has this many of its turns.
    Rewind(TurnNumber),
}

impl Saving {
    pub(super) fn call(self, id: MatchId) -> Call {
        match self {
            Saving::Suspend => save_call(id, SaveCall::Suspend),
            Saving::Rewind(before) => save_call(id, SaveCall::ArchiveSnapshot { before }),
        }
    }
}

pub(super) fn save_call(id: MatchId, call: SaveCall) -> Call {
    Call::Save(id, call)
}

impl Matchmaker {
    /// When the match was forked from its parent, or zero if it has none.
    pub fn forked_at(&self) -> Time {
        self.inheritance.map_or(Time::ZERO, |it| it.asked_at)
    }

    /// Says how to fork the match, if it is under way and the time for that has come.
    pub(super) fn saving_due(&mut self, status: &MatchStatus, world: &mut World) -> Option<Saving> {
        let is_under_way =
            matches!(status.room.phase, Phase::Playing | Phase::Paused) && !status.held;
        self.forks_at.pop_if(|at| is_under_way && Time::ZERO + *at <= world.events.now)?;
        let turns = status.room.turns.saturating_sub(world.events.rng.u32(..60));
        // An official would take the end of its match for a lost order.
        let may_end = world.plans[self.room].steps.is_empty();
        Some(if may_end && !world.events.one_in(3) {
            Saving::Suspend
        } else {
            Saving::Rewind(turns)
        })
    }

    pub(super) fn on_save_reply(
        &mut self,
        id: MatchId,
        saving: Saving,
        reply: Reply,
        world: &mut World,
    ) -> MatchmakerState {
        let Reply::Status(status) = reply else { return self.state };
        let turns = if let Saving::Rewind(turns) = saving { turns } else { status.room.turns };
        if status.cut_off.is_none() && !world.oracle.may_have_forgotten(self.room) {
            self.to_fork = Some((status.clone(), turns, self.called_at));
        }
        if saving != Saving::Suspend {
            return MatchmakerState::Live(id);
        }
        world.oracle.tally.add("matches suspended", status.suspended.into());
        self.end_at = world.events.now;
        MatchmakerState::Replay(id)
    }
}

impl Sim<'_> {
    /// Makes the forks that are due, once the oracle has seen their turns.
    pub(crate) fn fork_matches(&mut self) {
        for room in 0..self.matchmakers.len() {
            let (parent, oracle) = (&mut self.matchmakers[room], &mut self.world.oracle);
            let Some((status, turns, asked_at)) =
                parent.to_fork.take_if(|it| it.1 <= oracle.models[room].turns())
            else {
                continue;
            };
            let recorded = oracle.models[room].turns_to_resume(turns);
            let inheritance: Inheritance =
                oracle.on_fork(room, &status, recorded.len() as TurnNumber, asked_at);
            let forks_at = std::mem::take(&mut parent.forks_at);
            let vacated = vacated(&recorded);
            let fork = self.go_on_from(room, recorded);
            self.arrivals.retain(|&(_, room, seat)| {
                room != fork || seat.is_none_or(|it| !vacated.contains(it))
            });
            self.world.oracle.inherit(fork, room, &inheritance);
            (self.matchmakers[fork].inheritance, self.matchmakers[fork].forks_at) =
                (Some(inheritance), forks_at);
        }
    }
}

/// The seats whose players have left for good by the end of these turns, and so do not come to a fork.
fn vacated(turns: &[Vec<u8>]) -> SeatSet {
    let mut seats = SeatSet::EMPTY;
    for event in turns.iter().flat_map(|it| Turn::parse(it)).flat_map(|it| it.events()) {
        match event {
            Event::Left { seat } => seats.insert(seat),
            Event::Assigned { seat, .. } => seats.remove(seat),
            _ => {}
        }
    }
    seats
}
