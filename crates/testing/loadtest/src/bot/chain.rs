//! What every bot checks in every turn, whatever the SDK has checked already, and the marks by
//! which all clients of a match are compared afterwards.
//!
//! A turn's link covers all the turns before it, so one mark vouches for a client's whole stream.
//! Each client keeps its last. The match's witness keeps enough for all of those to be looked up.

use crate::plan::MatchPlan;
use crate::shard::Stage;
use crate::tally::Mark;
use crate::workload::Vice;
use ironfield_demo_game::World;
use ironfield_protocol::limits::SEATS_MAX;
use ironfield_protocol::turn::{Input, Turn};
use ironfield_protocol::{InputSeq, Link, Seat, StateHash, Time, TurnNumber};
use std::collections::VecDeque;
use std::time::Duration;

/// Clients other than the witness go on marking this long after the measured time, and marks are
/// this far apart: so every measured turn is covered, and the witness has passed the last mark.
const MARK_EVERY_S: u32 = 1;
const MARKS_END_AFTER: Duration = Duration::from_secs(MARK_EVERY_S as u64);
/// The witness marks for one second longer, and keeps the last three.
const WITNESS_TAIL_S: u32 = 3;

pub struct Chain {
    next: TurnNumber,
    last_seqs: [Option<InputSeq>; SEATS_MAX as usize],
    marks: VecDeque<Mark>,
    marks_max: usize,
    mark_every: TurnNumber,
    /// Nobody stops before this turn, so the replay of an old log needs no marks.
    marks_from: TurnNumber,
    state_is_true: bool,
}

impl Mark {
    pub fn new(turn: TurnNumber, link: Link, state: Option<StateHash>) -> Mark {
        let link = std::array::from_fn(|i| link.0[i]);
        let fold =
            |hash: StateHash| hash.0.chunks(2).fold([0; 2], |a, b| [a[0] ^ b[0], a[1] ^ b[1]]);
        Mark { turn, link, state: state.map(fold) }
    }
}

impl Chain {
    pub fn new(game: &MatchPlan, seat: Option<Seat>, life: u32, stage: &Stage) -> Chain {
        let mark_every = MARK_EVERY_S * u32::from(game.spec.turn_hz);
        let tail = game.spec.spectator_delay_turns + WITNESS_TAIL_S * mark_every;
        let marks_max = match seat {
            Some(seat) if seat == game.witness() && stage.may_stop_early(game) => usize::MAX,
            Some(seat) if seat == game.witness() => tail.div_ceil(mark_every) as usize,
            _ => 1,
        };
        let desyncs =
            seat.is_some_and(|it| game.vices_of(it).any(|vice| vice.what == Vice::Desync));
        let from_seed = seat.is_some() && life == 0;
        Chain {
            next: 0,
            last_seqs: Default::default(),
            marks: VecDeque::new(),
            marks_max,
            mark_every,
            marks_from: game.age.saturating_sub(tail),
            state_is_true: !desyncs && (from_seed || !game.liars_can_win()),
        }
    }

    pub fn is_witness(&self) -> bool {
        self.marks_max > 1
    }

    pub fn resume_at(&mut self, next: TurnNumber) {
        (self.next, self.last_seqs) = (next, Default::default());
    }

    /// `world` is as it is after `turn`.
    pub fn turn(
        &mut self,
        now: Time,
        turn: &Turn,
        world: &World,
        stage: &Stage,
    ) -> Result<(), String> {
        let number = turn.number();
        let expected = std::mem::replace(&mut self.next, number + 1);
        let due = number >= self.marks_from && number.is_multiple_of(self.mark_every);
        let marks_end =
            stage.timetable.end() + MARKS_END_AFTER * (1 + u32::from(self.is_witness()));
        if due && now <= marks_end {
            self.mark(turn, world);
        }
        if number == expected { Ok(()) } else { Err(format!("P3: turn {expected} is missing")) }
    }

    pub fn mark(&mut self, turn: &Turn, world: &World) {
        if self.marks.len() == self.marks_max {
            self.marks.pop_front();
        }
        let state = self.state_is_true.then(|| world.hash());
        self.marks.push_back(Mark::new(turn.number(), turn.link(), state));
    }

    pub fn input(&mut self, &Input { seat, seq, .. }: &Input) -> Result<(), String> {
        let last = self.last_seqs.get_mut(seat.index());
        match last.ok_or_else(|| format!("P6: there is no seat {seat}"))?.replace(seq) {
            Some(last) if last == seq => Err(format!("P4: seat {seat}'s input {seq} comes again")),
            Some(last) if last > seq => {
                Err(format!("P5: seat {seat}'s input {seq} follows {last}"))
            }
            _ => Ok(()),
        }
    }

    pub fn into_marks(self) -> Vec<Mark> {
        self.marks.into()
    }
}
