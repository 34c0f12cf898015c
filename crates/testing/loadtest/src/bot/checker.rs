//! Checks each turn that a bot receives, independently of the SDK's own checks, and keeps the
//! fingerprints by which the report compares all clients of a match.
//!
//! A turn's link is a hash of that turn and all earlier ones, so one fingerprint covers everything
//! that a client received up to it. Most clients keep only their last fingerprint. One player of
//! each match, the *reference*, keeps enough of them that every other client's has a counterpart.

use crate::context::ShardContext;
use crate::plan::MatchPlan;
use crate::tally::Fingerprint;
use crate::workload::Misbehaviour;
use ironfield_demo_game::World;
use ironfield_protocol::turn::{Input, Turn};
use ironfield_protocol::{InputSeq, Link, PerSeat, Seat, StateHash, Time, TurnNumber};
use std::collections::VecDeque;
use std::time::Duration;

/// The seconds between fingerprints. Clients also go on taking them for this long after the
/// measured time, so that every measured turn is covered.
const FINGERPRINT_EVERY_S: u32 = 1;
const FINGERPRINTS_END_AFTER: Duration = Duration::from_secs(FINGERPRINT_EVERY_S as u64);
/// How many seconds of fingerprints the reference player keeps. It takes them for one second longer
/// than the others, so that it passes their last one.
const REFERENCE_TAIL_S: u32 = 3;

pub struct TurnChecker {
    next: TurnNumber,
    last_seqs: PerSeat<Option<InputSeq>>,
    fingerprints: VecDeque<Fingerprint>,
    fingerprints_max: usize,
    fingerprint_every: TurnNumber,
    /// The first turn that needs a fingerprint. No client stops earlier, so replaying an old log
    /// costs no hashing.
    fingerprints_from: TurnNumber,
    state_is_true: bool,
}

impl Fingerprint {
    pub fn new(turn: TurnNumber, link: Link, state: Option<StateHash>) -> Fingerprint {
        let link = std::array::from_fn(|i| link.0[i]);
        let fold =
            |hash: StateHash| hash.0.chunks(2).fold([0; 2], |a, b| [a[0] ^ b[0], a[1] ^ b[1]]);
        Fingerprint { turn, link, state: state.map(fold) }
    }
}

impl TurnChecker {
    pub fn new(
        match_plan: &MatchPlan,
        seat: Option<Seat>,
        incarnation: u32,
        context: &ShardContext,
    ) -> TurnChecker {
        let fingerprint_every = FINGERPRINT_EVERY_S * u32::from(match_plan.spec.turn_hz);
        let tail = match_plan.spec.spectator_delay_turns + REFERENCE_TAIL_S * fingerprint_every;
        let fingerprints_max = match seat {
            Some(seat)
                if seat == match_plan.reference_seat() && context.may_stop_early(match_plan) =>
            {
                usize::MAX
            }
            Some(seat) if seat == match_plan.reference_seat() => {
                tail.div_ceil(fingerprint_every) as usize
            }
            _ => 1,
        };
        let desyncs = seat.is_some_and(|it| {
            match_plan
                .misbehaviours_of(it)
                .any(|misbehaviour| misbehaviour.what == Misbehaviour::Desync)
        });
        let from_seed = seat.is_some() && incarnation == 0;
        TurnChecker {
            next: 0,
            last_seqs: Default::default(),
            fingerprints: VecDeque::new(),
            fingerprints_max,
            fingerprint_every,
            fingerprints_from: match_plan.age.saturating_sub(tail),
            state_is_true: !desyncs && (from_seed || !match_plan.liars_can_win()),
        }
    }

    pub fn is_reference(&self) -> bool {
        self.fingerprints_max > 1
    }

    pub fn resume_at(&mut self, next: TurnNumber) {
        (self.next, self.last_seqs) = (next, Default::default());
    }

    /// Checks that `turn` is the next one expected, and takes a fingerprint if one is due. `world`
    /// must already have played the turn.
    pub fn turn(
        &mut self,
        now: Time,
        turn: &Turn,
        world: &World,
        context: &ShardContext,
    ) -> Result<(), String> {
        let number = turn.number();
        let expected = std::mem::replace(&mut self.next, number + 1);
        let due = number >= self.fingerprints_from && number.is_multiple_of(self.fingerprint_every);
        let fingerprints_end =
            context.window.end() + FINGERPRINTS_END_AFTER * (1 + u32::from(self.is_reference()));
        if due && now <= fingerprints_end {
            self.fingerprint(turn, world);
        }
        if number == expected { Ok(()) } else { Err(format!("P3: turn {expected} is missing")) }
    }

    pub fn fingerprint(&mut self, turn: &Turn, world: &World) {
        if self.fingerprints.len() == self.fingerprints_max {
            self.fingerprints.pop_front();
        }
        let state = self.state_is_true.then(|| world.hash());
        self.fingerprints.push_back(Fingerprint::new(turn.number(), turn.link(), state));
    }

    /// Checks that the input's seat exists, and that the seat's inputs come once each and in order.
    pub fn input(&mut self, &Input { seat, seq, .. }: &Input, seats: u8) -> Result<(), String> {
        if seat.0 >= seats {
            return Err(format!("P6: there is no seat {seat}"));
        }
        match self.last_seqs[seat].replace(seq) {
            Some(last) if last == seq => Err(format!("P4: seat {seat}'s input {seq} comes again")),
            Some(last) if last > seq => {
                Err(format!("P5: seat {seat}'s input {seq} follows {last}"))
            }
            _ => Ok(()),
        }
    }

    pub fn into_fingerprints(self) -> Vec<Fingerprint> {
        self.fingerprints.into()
    }
}
