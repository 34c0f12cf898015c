//! A bot's game loop. It does what the SDK asks of the game, and checks and times each turn that it
//! plays.

use super::{Bot, BotEnv};
use crate::context::{Finished, Job};
use crate::history::ClientLine;
use ironfield_client::{Request, SavedState};
use ironfield_demo_game::World;
use ironfield_protocol::turn::{Event, Item, Turn};
use ironfield_protocol::{Time, TurnNumber};

/// Seat 0 asks the API to end the match at its planned length. Each later seat waits this many
/// seconds more and then asks too, in case the earlier seats are gone.
const END_STAGGER_S: u32 = 2;

impl Bot {
    /// Does up to `requests_max` of the things that the SDK asks for, and returns whether nothing
    /// more can be done now.
    pub(super) fn play(&mut self, now: Time, requests_max: usize, env: &mut BotEnv) -> bool {
        for _ in 0..requests_max {
            if self.adversary.as_ref().is_some_and(|adversary| adversary.is_lagging(now)) {
                return true;
            }
            match self.session.next_request(now) {
                None => return true,
                Some(Request::Begin { spec }) => {
                    self.world = Some(World::new(&spec));
                    self.checker.resume_at(0);
                }
                Some(Request::Restore { turn, state }) => {
                    self.world = World::decode(&state).ok();
                    self.session.restored(now, self.world.as_ref().map(World::hash));
                    self.checker.resume_at(turn + 1);
                    self.timings.restored(self.session.head().saturating_sub(turn + 1));
                }
                Some(Request::Play(saved)) => self.play_turn(now, &saved.turn(), env),
                Some(Request::Hash { turn }) => self.report(now, turn, false),
                Some(Request::Save { turn }) => self.report(now, turn, true),
            }
        }
        false
    }

    fn play_turn(&mut self, now: Time, turn: &Turn, env: &mut BotEnv) {
        let (Some(world), number) = (&mut self.world, turn.number()) else { return };
        world.step(turn);
        if let Some(adversary) = &mut self.adversary {
            adversary.played(now, turn, world, env.counts);
        }
        if let Some(recorder) = &mut self.recorder
            && number.is_multiple_of(self.match_plan.spec.hash_every_turns)
        {
            recorder.write(now, ClientLine::Hash { n: number, hash: world.hash() });
        }
        let mut broken = self.checker.turn(now, turn, world, env.context).err();
        if self.seat.is_some()
            && self.caught_up
            && number >= self.match_plan.age
            && !self.timings.has_joined()
        {
            self.go_live(now, env);
        }
        self.timings.turn(now, number, env);
        if let Some(screen) = &mut self.screen {
            screen.draw(now, turn, self.seat, self.sender.as_ref(), env);
        }
        for item in turn.items() {
            let checked = match item {
                Item::Input(input) => {
                    self.checker.input(&input, self.match_plan.spec.seats).and_then(|()| {
                        let own = self.sender.as_mut().filter(|_| Some(input.seat) == self.seat);
                        let settled =
                            |at, landed: bool| self.timings.command(at, landed.then_some(now), env);
                        own.map_or(Ok(()), |sender| sender.landed(&input, number, settled))
                    })
                }
                Item::Event(event) => self.event(&event, turn, env),
            };
            broken = broken.or(checked.err());
        }
        broken = broken.or_else(|| self.sender.as_ref()?.check_pace(now, number).err());
        if let Some(what) = broken {
            self.violation(env.counts, format!("{what} in turn {number}"));
        }
        self.consider_ending(number, env);
    }

    fn go_live(&mut self, now: Time, env: &mut BotEnv) {
        self.timings.go_live(now, env.context);
        self.sender.iter_mut().for_each(|sender| sender.begin(now, &self.match_plan, env.context));
        env.context.progress.seated(self.match_plan.key.generation == 0 && self.incarnation == 0);
    }

    fn event(&mut self, event: &Event, turn: &Turn, env: &mut BotEnv) -> Result<(), String> {
        match event {
            Event::Diverged(it) if !self.match_plan.has_liars() && self.checker.is_reference() => {
                return Err(format!("P14: honest players disagree about turn {}", it.turn));
            }
            Event::Ending { .. } => {
                // Inputs that are still in flight can no longer reach a turn, so they do not count
                // as lost.
                self.sender = None;
                self.timings.stop();
            }
            Event::Ended { .. } => {
                self.world.iter().for_each(|world| self.checker.fingerprint(turn, world));
                let (key, id, turns) = (self.match_plan.key, self.id, turn.number() + 1);
                let hash =
                    self.world.as_ref().filter(|_| self.adversary.is_none()).map(World::hash);
                let finished = Finished { key, id, turns, link: turn.link(), hash };
                if self.seat.is_some() {
                    env.context.finished(finished);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn consider_ending(&mut self, number: TurnNumber, env: &mut BotEnv) {
        let Some(seat) = self.seat.filter(|_| !self.asked_for_end && self.sender.is_some()) else {
            return;
        };
        let stagger = u32::from(seat.0) * END_STAGGER_S * u32::from(self.match_plan.spec.turn_hz);
        if number + 1 >= self.match_plan.length + stagger {
            self.asked_for_end = true;
            env.context.post(Job::End(self.match_plan.key, self.id));
        }
    }

    fn report(&mut self, now: Time, turn: TurnNumber, with_state: bool) {
        let Some(world) = &self.world else { return };
        let recorder = self.recorder.as_deref_mut();
        match &mut self.adversary {
            Some(adversary) if adversary.is_silent() && self.seat.is_some() => {}
            Some(adversary) if with_state => {
                adversary.save(now, turn, world, &mut self.session, recorder)
            }
            None if with_state && self.seat.is_some() => {
                let kept = world.clone();
                self.session.save(now, turn, world.hash(), SavedState::lazy(move || kept.encode()));
            }
            _ => self.session.report(now, turn, world.hash()),
        }
    }
}
