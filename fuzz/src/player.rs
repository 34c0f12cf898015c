//! The SDK and the reference game, doing what an honest game does.

use ironfield_client::{Config, Notice, Request, Session};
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
        while let Some(request) = session.next_request(now) {
            match (request, world.as_mut()) {
                (Request::Begin { spec }, _) => *world = Some(World::new(&spec)),
                (Request::Restore { state, .. }, _) => {
                    *world = World::decode(&state).ok();
                    session.restored(now, world.as_ref().map(World::hash));
                }
                (Request::Play(saved), Some(world)) => {
                    world.step(&saved.turn());
                    session.send(now, &[1, 2, 3, world.turns() as u8]).ok();
                }
                (Request::Hash { turn }, Some(world)) => session.report(now, turn, world.hash()),
                (Request::Save { turn }, Some(world)) => {
                    session.save(now, turn, world.hash(), world.encode());
                }
                (request, None) => panic!("{request:?} came before there was a world"),
            }
        }
        while let Some(notice) = session.next_notice() {
            self.saw_the_end |= matches!(notice, Notice::Ended);
        }
    }
}
