//! A bot's game loop: the SDK's requests, and what the league learns from each turn.

use super::{Bot, Surroundings};
use crate::history::ClientLine;
use crate::shard::{Finished, Job};
use ironfield_client::{Request, SavedState};
use ironfield_demo_game::World;
use ironfield_protocol::turn::{Event, Item, Turn};
use ironfield_protocol::{Time, TurnNumber};

/// Seat 0 asks for the match's end. Each later seat waits this much longer, in case it is gone.
const END_STAGGER_S: u32 = 2;

impl Bot {
    /// Returns whether it has done all that it can for now.
    pub(super) fn play(
        &mut self,
        now: Time,
        requests_max: usize,
        around: &mut Surroundings,
    ) -> bool {
        for _ in 0..requests_max {
            if self.mischief.as_ref().is_some_and(|mischief| mischief.dawdles(now)) {
                return true;
            }
            match self.session.next_request(now) {
                None => return true,
                Some(Request::Begin { spec }) => {
                    self.world = Some(World::new(&spec));
                    self.chain.resume_at(0);
                }
                Some(Request::Restore { turn, state }) => {
                    self.world = World::decode(&state).ok();
                    self.session.restored(now, self.world.as_ref().map(World::hash));
                    self.chain.resume_at(turn + 1);
                    self.meter.restored(self.session.head().saturating_sub(turn + 1));
                }
                Some(Request::Play(saved)) => self.play_turn(now, &saved.turn(), around),
                Some(Request::Hash { turn }) => self.report(now, turn, false),
                Some(Request::Save { turn }) => self.report(now, turn, true),
            }
        }
        false
    }

    fn play_turn(&mut self, now: Time, turn: &Turn, around: &mut Surroundings) {
        let (Some(world), number) = (&mut self.world, turn.number()) else { return };
        world.step(turn);
        if let Some(mischief) = &mut self.mischief {
            mischief.played(now, turn, world, around.counts);
        }
        if let Some(pen) = &mut self.pen
            && number.is_multiple_of(self.game.spec.hash_every_turns)
        {
            pen.write(now, ClientLine::Hash { n: number, hash: world.hash() });
        }
        let mut broken = self.chain.turn(now, turn, world, around.stage).err();
        if self.seat.is_some()
            && self.caught_up
            && number >= self.game.age
            && !self.meter.has_joined()
        {
            self.go_live(now, around);
        }
        self.meter.turn(now, number, around);
        for item in turn.items() {
            let checked = match item {
                Item::Input(input) => self.chain.input(&input).and_then(|()| {
                    let own = self.hands.as_mut().filter(|_| Some(input.seat) == self.seat);
                    let settled =
                        |at, landed: bool| self.meter.command(at, landed.then_some(now), around);
                    own.map_or(Ok(()), |hands| hands.landed(&input, number, settled))
                }),
                Item::Event(event) => self.event(&event, turn, around),
            };
            broken = broken.or(checked.err());
        }
        broken = broken.or_else(|| self.hands.as_ref()?.check_pace(now, number).err());
        if let Some(what) = broken {
            self.violation(around.counts, format!("{what} in turn {number}"));
        }
        self.consider_ending(number, around);
    }

    fn go_live(&mut self, now: Time, around: &mut Surroundings) {
        self.meter.go_live(now, around.stage);
        self.hands.iter_mut().for_each(|hands| hands.begin(now, &self.game, around.stage));
        around.stage.progress.seated(self.game.key.generation == 0 && self.life == 0);
    }

    fn event(
        &mut self,
        event: &Event,
        turn: &Turn,
        around: &mut Surroundings,
    ) -> Result<(), String> {
        match event {
            Event::Diverged(it) if !self.game.has_liars() && self.chain.is_witness() => {
                return Err(format!("P14: honest players disagree about turn {}", it.turn));
            }
            Event::Ending { .. } => {
                // Inputs still on their way have no match left to land in.
                self.hands = None;
                self.meter.stop();
            }
            Event::Ended { .. } => {
                self.world.iter().for_each(|world| self.chain.mark(turn, world));
                let (key, id, turns) = (self.game.key, self.id, turn.number() + 1);
                let hash = self.world.as_ref().filter(|_| self.mischief.is_none()).map(World::hash);
                let finished = Finished { key, id, turns, link: turn.link(), hash };
                if self.seat.is_some() {
                    around.stage.finished(finished);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn consider_ending(&mut self, number: TurnNumber, around: &mut Surroundings) {
        let Some(seat) = self.seat.filter(|_| !self.asked_for_end && self.hands.is_some()) else {
            return;
        };
        let patience = u32::from(seat.0) * END_STAGGER_S * u32::from(self.game.spec.turn_hz);
        if number + 1 >= self.game.length + patience {
            self.asked_for_end = true;
            around.stage.post(Job::End(self.game.key, self.id));
        }
    }

    fn report(&mut self, now: Time, turn: TurnNumber, with_state: bool) {
        let Some(world) = &self.world else { return };
        let pen = self.pen.as_deref_mut();
        match &mut self.mischief {
            Some(mischief) if mischief.is_silent() && self.seat.is_some() => {}
            Some(mischief) if with_state => mischief.save(now, turn, world, &mut self.session, pen),
            None if with_state && self.seat.is_some() => {
                let kept = world.clone();
                self.session.save(now, turn, world.hash(), SavedState::lazy(move || kept.encode()));
            }
            _ => self.session.report(now, turn, world.hash()),
        }
    }
}
