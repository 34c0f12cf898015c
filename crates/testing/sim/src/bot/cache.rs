//! What stands between a viewer and the edges: a cache that all viewers share, and a real origin for each edge.
//!
//! The cache keeps every answer for as long as nginx would, and passes over a failing origin as `deploy/nginx.conf` does.
//! Until the faults end it also loses responses, cuts them
//! short, flips their bits and mixes them up, and keeps some of those for a while.

use crate::edge::{UNIX_S, ticket_keys};
use crate::event_queue::ms;
use crate::net::{Owner, Packet, Socket};
use crate::sim::World;
use ironfield_client::{ConnId, Fetch, Session};
use ironfield_core_origin::{
    Answer, Effect, Origin, Refusal, Replay, Request, RequestId, TICK, ViewId,
};
use ironfield_protocol::broadcast::{CONTENTS_BYTES_MAX, Chunk, Stage};
use ironfield_protocol::{MatchId, Pass, Time, frame};
use std::collections::BTreeMap;
use std::time::Duration;

const URL: &str = "https://cache.invalid";

/// nginx counts in whole seconds, so it keeps a file that may be kept for one for up to two.
const BRIEFLY: Duration = ms(2000);
const SHUNNED_FOR: Duration = ms(10_000);
const BAD_COPY_KEPT_FOR: Duration = ms(5000);

pub fn pass(match_id: MatchId) -> Pass {
    let day = Duration::from_secs(86_400);
    let ticket = ironfield_core_origin::ticket(&ticket_keys(), match_id, None, UNIX_S, day);
    Pass { match_id, seat: None, ticket, edges: vec![], occupancy: None, caches: vec![URL.into()] }
}

#[derive(Default)]
pub struct Cache {
    kept: BTreeMap<String, (Answer, Time)>,
    /// Every file that an origin has called immutable.
    immutable: BTreeMap<String, Vec<u8>>,
}

/// One viewer's way through the cache. It has origins of its own, so that many are compared.
pub struct Path {
    bot: usize,
    room: usize,
    /// By the machines of their edges.
    origins: BTreeMap<usize, Origin>,
    views: Vec<(usize, ViewId, Socket)>,
    urls: BTreeMap<RequestId, String>,
    /// Until when each origin that has failed is left out.
    shunned: BTreeMap<usize, Time>,
    retries: Vec<Fetch>,
    responses: Vec<(Time, ConnId, Answer)>,
    tick_at: Time,
}

impl Path {
    pub fn new(bot: usize, room: usize, world: &mut World) -> Path {
        let origin = |&at| (at, Origin::new(ticket_keys(), world.events.rng.u64(..)));
        let mut origins: BTreeMap<_, _> = world.scenario.edges.iter().map(origin).collect();
        origins.values_mut().for_each(|origin| origin.set_keys(ticket_keys(), UNIX_S + 7200));
        let (views, urls, shunned, retries, responses, tick_at) = Default::default();
        Path { bot, room, origins, views, urls, shunned, retries, responses, tick_at }
    }

    pub fn deadline(&self) -> Time {
        let is_idle = self.origins.values().all(Origin::is_idle);
        let tick_at = if is_idle { Time::NEVER } else { self.tick_at };
        self.responses.iter().map(|it| it.0).fold(tick_at, Time::min)
    }

    pub fn on_packet(&mut self, now: Time, socket: Socket, packet: Packet) {
        let Some(&(machine, view, _)) = self.views.iter().find(|it| it.2 == socket) else { return };
        let origin = self.origins.get_mut(&machine).expect("it has dialled");
        match packet {
            Packet::Opened => {}
            Packet::Bytes(bytes) => origin.received(now, view, &bytes),
            Packet::Closed => {
                self.views.retain(|it| it.2 != socket);
                origin.closed(now, view);
            }
        }
    }

    /// Gives the session a response that is due, if there is one.
    pub fn deliver(&mut self, now: Time, session: &mut Session) {
        for (_, id, answer) in self.responses.extract_if(.., |it| it.0 <= now) {
            session.fetched(now, id, answer.status, &answer.body);
        }
    }

    pub fn run(&mut self, session: &mut Session, world: &mut World) {
        let now = world.events.now;
        for fetch in std::mem::take(&mut self.retries).into_iter().chain(session.next_fetch()) {
            self.get(fetch, world);
        }
        if now >= self.tick_at {
            self.tick_at = now + TICK;
            self.origins.values_mut().for_each(|origin| origin.tick(now));
        }
        let mut origins = std::mem::take(&mut self.origins);
        for (&machine, origin) in &mut origins {
            while let Some(effect) = origin.next_effect() {
                self.perform(machine, origin, effect, world);
            }
        }
        self.origins = origins;
    }

    fn get(&mut self, Fetch { id, url }: Fetch, world: &mut World) {
        let now = world.events.now;
        // Now and then the viewer comes to a part of the cache that has not had the file.
        if let Some((answer, _)) = world.cache.kept.get(&url).filter(|it| now < it.1)
            && !world.events.one_in(3)
        {
            world.oracle.tally.add("files from the cache", 1);
            return self.respond(id, url, answer.clone(), world);
        }
        let request = Request::check(&url[URL.len()..], &ticket_keys(), UNIX_S);
        let mut origins = Vec::from_iter(&mut self.origins);
        world.events.rng.shuffle(&mut origins);
        let is_shunned = |machine| self.shunned.get(machine).is_some_and(|&until| now < until);
        let (_, origin) =
            origins.into_iter().min_by_key(|it| is_shunned(it.0)).expect("there are edges");
        origin.request(now, RequestId(id.0), request.expect("a viewer asks only for what it may"));
        self.urls.insert(RequestId(id.0), url);
    }

    fn perform(&mut self, machine: usize, origin: &mut Origin, effect: Effect, world: &mut World) {
        let now = world.events.now;
        match effect {
            Effect::Answer(id, answer) => {
                let url = self.urls.remove(&id).expect("a request is answered once");
                if answer.status == 503
                    && self.shunned.insert(machine, now + SHUNNED_FOR) < Some(now)
                {
                    return self.retries.push(Fetch { id: ConnId(id.0), url });
                }
                self.shunned.retain(|&it, _| it != machine || answer.status == 503);
                keep(self.room, &url, &answer, world);
                self.respond(ConnId(id.0), url, answer, world);
            }
            Effect::Dial(view, hello) => {
                let (from, to) = (Owner::Bot(self.bot), Owner::Edge(machine));
                let socket = world.net.dial(from, to, Duration::ZERO, &mut world.events);
                world.net.send(socket, hello, &mut world.events);
                self.views.push((machine, view, socket));
            }
            Effect::Close(view) => {
                for (.., socket) in self.views.extract_if(.., |it| it.1 == view) {
                    world.net.close(socket, &mut world.events);
                }
            }
            Effect::FindReplay(id) => origin.replay_found(now, id, self.find_replay(world)),
            Effect::ReadReplay(id, chunk) => {
                world.oracle.tally.add("chunks from a replay", 1);
                origin.replay_read(now, id, chunk, self.read_replay(chunk, world));
            }
            Effect::ForgetReplay(_) => {}
        }
    }

    fn respond(&mut self, id: ConnId, url: String, mut answer: Answer, world: &mut World) {
        let World { events, cache, .. } = world;
        let is_faulty = events.now < Time::ZERO + world.scenario.heal_at;
        if is_faulty && !answer.body.is_empty() && events.one_in(12) {
            world.oracle.tally.add("responses spoiled by the cache", 1);
            let (mut body, at) = (answer.body.to_vec(), events.rng.usize(..answer.body.len()));
            match events.rng.u32(..4) {
                0 => return,
                1 => body.truncate(at),
                2 => body[at] ^= 1,
                _ => {
                    body = events.rng.choice(cache.immutable.values()).cloned().unwrap_or_default()
                }
            }
            answer.body = body.into();
            if events.one_in(3) {
                cache.kept.insert(url, (answer.clone(), events.now + BAD_COPY_KEPT_FOR));
            }
        }
        self.responses.push((events.now + events.some_ms(1..120), id, answer));
    }

    fn find_replay(&self, world: &World) -> Result<Replay, Refusal> {
        let model = &world.oracle.models[self.room];
        let (turns, stage) = match model.kept {
            _ if model.is_archived && model.is_complete() => (model.turns(), Stage::Ended),
            Some(kept) => (kept, Stage::CutOff),
            _ if model.is_archived || world.oracle.is_given_up(self.room) => {
                return Err(Refusal::NoSuchMatch);
            }
            None => return Err(Refusal::Unavailable),
        };
        Ok(Replay { spec: model.spec.clone(), turns, stage, is_archived: model.is_archived })
    }

    /// The oracle has checked that the archive's turns are the model's.
    fn read_replay(&self, chunk: Chunk, world: &World) -> Result<Vec<u8>, Refusal> {
        let mut frames = Vec::new();
        for turn in chunk.first..chunk.end() {
            let bytes = world.oracle.models[self.room].bytes(turn).ok_or(Refusal::NotNamed)?;
            frame::put_bytes(&mut frames, bytes);
        }
        Ok(if frames.len() > CONTENTS_BYTES_MAX { Vec::new() } else { frames })
    }
}

/// Keeps an origin's answer as its header allows, and checks that an immutable file has not changed.
fn keep(room: usize, url: &str, answer: &Answer, world: &mut World) {
    let until = if answer.cache_control.contains("immutable") {
        let first = world.cache.immutable.entry(url.into()).or_insert_with(|| answer.body.to_vec());
        let is_same = *first == answer.body;
        world.oracle.expect("broadcast", is_same, || format!("{url} of match {room} has changed"));
        Time::NEVER
    } else if answer.cache_control.contains("s-maxage") {
        world.events.now + BRIEFLY
    } else {
        return;
    };
    world.cache.kept.insert(url.into(), (answer.clone(), until));
}
