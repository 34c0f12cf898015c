//! The SDK and the reference game, doing what an honest game does.

use ironfield_client::{Config, Duty, Notice, Session};
use ironfield_demo_game::World;
use ironfield_protocol::Time;
use ironfield_protocol::api::Pass;

pub struct Player {
    pub session: Session,
    pub world: Option<World>,
    pub saw_the_end: bool,
}

impl Player {
    pub fn new(now: Time, pass: Pass, from_seed: bool) -> Player {
        let config = Config { seed: 1, jitter_buffer: false, from_seed, ..Config::default() };
        Player { session: Session::new(now, pass, config), world: None, saw_the_end: false }
    }

    pub fn step(&mut self, now: Time) {
        let Player { session, world, .. } = self;
        session.tick(now);
        while let Some(duty) = session.next_duty(now) {
            match (duty, world.as_mut()) {
                (Duty::Begin { spec }, _) => *world = Some(World::new(&spec)),
                (Duty::Restore { state, .. }, _) => {
                    *world = World::decode(&state).ok();
                    session.restored(now, world.as_ref().map(World::hash));
                }
                (Duty::Play(saved), Some(world)) => {
                    world.step(&saved.turn());
                    session.send(now, &[1, 2, 3, world.turns() as u8]).ok();
                }
                (Duty::Hash { turn }, Some(world)) => session.report(now, turn, world.hash()),
                (Duty::Save { turn }, Some(world)) => {
                    session.save(now, turn, world.hash(), world.encode());
                }
                (duty, None) => panic!("{duty:?} came before there was a world"),
            }
        }
        while let Some(notice) = session.next_notice() {
            self.saw_the_end |= matches!(notice, Notice::Ended);
        }
    }
}
