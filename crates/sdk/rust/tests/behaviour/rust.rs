//! The Rust SDK, with a game whose world is the number of turns played. That is its hash too.

use crate::sdk::{Action, Event, Sdk};
use crate::wire::words;
use ironfield_client::{Config, ConnId, Effect, Failure, Notice, Request, Session};
use ironfield_protocol::{SeatSet, Time, frame};
use std::time::Duration;

#[derive(Default)]
pub struct Rust {
    session: Option<Session>,
    now: Time,
    conns: Vec<ConnId>,
    world: u64,
    plays: bool,
    actions: Vec<Action>,
}

impl Sdk for Rust {
    fn name(&self) -> &'static str {
        "rust"
    }

    fn tick_ms(&self) -> u64 {
        0
    }

    fn handle(&mut self, event: Event) -> (u64, Vec<Action>) {
        match event {
            Event::Start { pass, standby, seed } => {
                let config = Config { jitter_buffer: false, standby, seed, ..Config::default() };
                let session = Some(Session::new(Time::ZERO, pass, config));
                *self = Rust { session, plays: true, ..Rust::default() };
            }
            Event::Run { until } => self.run(Time::ZERO + Duration::from_millis(until)),
            event => {
                let error = self.apply(event).err();
                self.actions.extend(error.map(|why| Action::Tell { text: format!("error {why}") }));
            }
        }
        self.settle();
        (self.now.as_nanos() / 1_000_000, std::mem::take(&mut self.actions))
    }
}

impl Rust {
    fn apply(&mut self, event: Event) -> Result<(), String> {
        let (session, now) = (self.session.as_mut().unwrap(), self.now);
        match event {
            Event::Connect { conn } => session.connected(now, self.conns[conn]),
            Event::ShakeHands { conn } => session.answered(now, self.conns[conn]),
            Event::Open { .. } => {}
            Event::Close { conn } => session.closed(now, self.conns[conn]),
            Event::Receive { conn, bytes } => {
                // The TypeScript SDK answers each frame as it reads it, and this one each read.
                let mut rest = &bytes[..];
                while !rest.is_empty() {
                    let all = rest;
                    frame::take(&mut rest, bytes.len()).unwrap();
                    session.received(now, self.conns[conn], &all[..all.len() - rest.len()]);
                }
            }
            Event::Renew { pass } => session.renew(now, pass).map_err(words)?,
            Event::Send { bytes } => _ = session.send(now, &bytes).map_err(words)?,
            Event::Signal { bytes } => {
                session.signal(now, SeatSet::all(2), &bytes).map_err(words)?
            }
            Event::Report { turn } => session.report(now, turn, u64::from(turn + 1).into()),
            Event::WantPause { pause } => session.want_pause(now, pause),
            Event::Finish => session.finish(now),
            Event::FinishWith { bytes } => session.finish_with(now, &bytes).map_err(words)?,
            Event::Leave => session.leave(now),
            Event::Play { plays } => self.plays = plays,
            Event::Start { .. } | Event::Run { .. } => unreachable!(),
        }
        Ok(())
    }

    /// Ticks only when the session asks for it, so a deadline that it forgets shows as a late action.
    fn run(&mut self, until: Time) {
        while self.now < until && self.actions.is_empty() {
            let due = self.session.as_ref().unwrap().deadline().min(until);
            self.now = Time::ZERO + Duration::from_millis(due.as_nanos().div_ceil(1_000_000));
            self.settle();
        }
    }

    fn settle(&mut self) {
        while self.plays && self.now >= self.session.as_ref().unwrap().next_request_at() {
            self.take_request();
        }
        let session = self.session.as_mut().unwrap();
        for ticks in 0.. {
            if self.now < session.deadline() {
                break;
            }
            assert!(ticks < 3, "the session spins");
            session.tick(self.now);
        }
        while let Some(effect) = session.next_effect() {
            let number = |id| self.conns.iter().position(|&it| it == id).unwrap();
            self.actions.push(match effect {
                Effect::Send { conn, bytes } => Action::Send { conn: number(conn), bytes },
                Effect::Close { conn } => Action::Close { conn: number(conn) },
                Effect::Dial { conn, edge } => {
                    self.conns.push(conn);
                    Action::Dial { node: edge.node.0 }
                }
            });
        }
        let notices = std::iter::from_fn(|| session.next_notice());
        self.actions.extend(notices.map(|notice| Action::Tell { text: describe(notice) }));
    }

    fn take_request(&mut self) {
        let (session, now, world) = (self.session.as_mut().unwrap(), self.now, &mut self.world);
        match session.next_request(now) {
            Some(Request::Begin { .. }) => {
                *world = 0;
                self.actions.push(Action::World { turn: 0 });
            }
            Some(Request::Restore { state, .. }) => {
                *world = u64::from_be_bytes(state[..].try_into().unwrap());
                self.actions.push(Action::World { turn: session.played_turns() });
                session.restored(now, Some((*world).into()));
            }
            Some(Request::Play(turn)) => {
                *world += 1;
                self.actions.push(Action::Play { turn: turn.turn().number() });
            }
            Some(Request::Hash { turn }) => session.report(now, turn, (*world).into()),
            Some(Request::Save { turn }) => {
                session.save(now, turn, (*world).into(), world.to_be_bytes().to_vec());
            }
            None => {}
        }
    }
}

fn describe(notice: Notice) -> String {
    match notice {
        Notice::Connected { node, again } => format!("connected {} {again}", node.0),
        Notice::Failed(Failure::Closed(why)) => format!("failed {}", words(why)),
        notice => words(notice),
    }
}
