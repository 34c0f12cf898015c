//! A slow game that repeats two payloads and renews at any moment, while its seat changes hands in every way.

use crate::rig::{Rig, SEAT, pass};
use ironfield_client::Notice;
use ironfield_protocol::client::{
    Action, Aside, ClientMessage, CloseReason, SUPERSEDED, ServerMessage, Start, Welcome,
};
use ironfield_protocol::limits::WINDOW_INPUTS;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{Pass, frame};
use std::collections::{BTreeMap, VecDeque};

/// The edge's end of a connection.
#[derive(Default)]
struct Wire {
    messages_read: usize,
    unread: VecDeque<Vec<u8>>,
}

#[derive(Default)]
struct Room {
    generation: u32,
    occupancy: u32,
    /// The game's connection, while that has the seat.
    holder: Option<usize>,
    has_later_login: bool,
    first_seq: u32,
    last_seq: u32,
    waiting: Vec<(u32, Vec<u8>)>,
    events: Vec<Event>,
    has_finished: bool,
    is_leaving: bool,
    has_left: bool,
}

struct Scene {
    seed: u64,
    rig: Rig,
    room: Room,
    wires: BTreeMap<usize, Wire>,
    /// The occupancy of the game's pass, and those in which it gave each input, finished and left.
    occupancy: u32,
    sent: BTreeMap<u32, u32>,
    finished: Option<u32>,
    left: Option<u32>,
    landed: Vec<u32>,
}

impl Scene {
    fn say(&mut self, conn: usize, message: ServerMessage) {
        let mut bytes = Vec::new();
        frame::put(&mut bytes, &message);
        self.wires.entry(conn).or_default().unread.push_back(bytes);
    }

    fn unseat(&mut self, why: CloseReason) {
        self.room.waiting.clear();
        if let Some(conn) = self.room.holder.take() {
            self.say(conn, ServerMessage::Bye { why, detail: "" });
        }
    }

    fn attach(&mut self) -> u32 {
        self.unseat(CloseReason::Displaced);
        let room = &mut self.room;
        room.first_seq = room.first_seq.max(room.last_seq) + 2 * WINDOW_INPUTS as u32;
        room.first_seq
    }

    fn ticket(&self) -> String {
        format!("2.{}", self.room.generation)
    }

    fn renew(&mut self) {
        self.occupancy = self.room.occupancy;
        let (ticket, occupancy) = (self.ticket(), Some(self.occupancy));
        let pass = Pass { ticket, occupancy, ..pass(Some(SEAT)) };
        self.rig.session.renew(self.rig.now, pass).unwrap();
    }

    fn greet(&mut self, conn: usize, ticket: &str, start: Start) {
        let has_login =
            self.rig.conns[conn].asides().iter().any(|it| matches!(it, Aside::Login(_)));
        if ticket != self.ticket() {
            return self.say(conn, ServerMessage::Bye { why: CloseReason::BadTicket, detail: "" });
        }
        if has_login && self.room.has_later_login {
            let why = CloseReason::Displaced;
            return self.say(conn, ServerMessage::Bye { why, detail: SUPERSEDED });
        }
        let (first_seq, log, spec) = (self.attach(), self.rig.log.clone(), self.rig.spec.clone());
        (self.room.holder, self.room.has_later_login) = (Some(conn), false);
        let head = log.len() as u32;
        let welcome = Welcome { spec, seat: Some(SEAT), head, first_seq, silence_ms: 2000 };
        self.say(conn, ServerMessage::Welcome(welcome));
        if self.room.has_left {
            self.say(conn, ServerMessage::Departure { turn: head });
        }
        let from = if let Start::Turn(turn) = start { turn as usize } else { 0 };
        log[from..].iter().for_each(|turn| self.say(conn, ServerMessage::Turn(turn)));
    }

    fn edge_reads(&mut self, conn: usize) {
        let (messages, mut bytes) = (self.rig.conns[conn].messages(), Vec::new());
        let read = &mut self.wires.entry(conn).or_default().messages_read;
        let news = &messages[std::mem::replace(read, messages.len())..];
        news.iter().for_each(|it| frame::put(&mut bytes, it));
        let (seed, occupancy) = (self.seed, self.room.occupancy);
        for body in frame::each(&bytes) {
            match frame::decode(body.unwrap()).unwrap() {
                ClientMessage::Hello { ticket, start, .. } => self.greet(conn, ticket, start),
                _ if self.room.holder != Some(conn) => {}
                ClientMessage::Act(Action::Input { seq, payload, .. }) => {
                    assert_eq!(self.sent[&seq], occupancy, "an old input, in seed {seed}");
                    if seq > self.room.last_seq && !self.room.is_leaving {
                        self.room.waiting.push((seq, payload.into()));
                    }
                }
                ClientMessage::Outcome(_) | ClientMessage::Act(Action::Finish) => {
                    assert!(self.finished >= Some(occupancy), "an old outcome, in seed {seed}");
                    self.room.has_finished = true;
                }
                ClientMessage::Act(Action::Leave) => {
                    assert!(self.left >= Some(occupancy), "an old Leave, in seed {seed}");
                    self.room.is_leaving = true;
                }
                _ => {}
            }
        }
    }

    fn game_reads(&mut self, conn: usize, count: usize) {
        let unread = &mut self.wires.entry(conn).or_default().unread;
        unread.drain(..count.min(unread.len())).for_each(|bytes| self.rig.feed(conn, &bytes));
    }

    fn close_turn(&mut self) {
        let room = &mut self.room;
        let (inputs, mut events) = (room.waiting.split_off(0), room.events.split_off(0));
        if room.is_leaving && !std::mem::replace(&mut room.has_left, true) {
            events.push(Event::Left { seat: SEAT });
        }
        room.last_seq = inputs.last().map_or(room.last_seq, |it| it.0);
        let number =
            self.rig.close(&Vec::from_iter(inputs.iter().map(|it| (it.0, &*it.1))), &events);
        if let Some(conn) = room.holder {
            self.landed.extend(inputs.iter().map(|it| it.0));
            self.say(conn, ServerMessage::Turn(&self.rig.log[number].clone()));
        }
    }

    fn another_game_plays(&mut self, payload: &[u8], inputs: u32) {
        let first = self.attach();
        self.room.has_later_login = true;
        self.room.waiting.extend((first..first + inputs).map(|seq| (seq, payload.into())));
        self.close_turn();
    }

    fn reissue(&mut self) {
        self.unseat(CloseReason::BadTicket);
        (self.room.generation, self.room.has_later_login) = (self.room.generation + 1, false);
    }

    fn assign(&mut self) {
        self.reissue();
        let room = &mut self.room;
        room.events.extend((!room.has_left).then_some(Event::Left { seat: SEAT }));
        room.events.push(Event::Assigned { seat: SEAT, data: vec![] });
        (room.has_finished, room.is_leaving, room.has_left) = Default::default();
        room.occupancy += 1;
    }

    fn send(&mut self, payload: &[u8]) -> Option<u32> {
        let seq = self.rig.session.send(self.rig.now, payload).ok()?;
        self.sent.insert(seq, self.occupancy);
        Some(seq)
    }

    fn step(&mut self, rng: &mut fastrand::Rng) {
        let (now, payload) = (self.rig.now, [rng.u8(..2)]);
        let conn = self.rig.newest().saturating_sub(rng.usize(..5) / 4);
        match rng.u8(..100) {
            0..18 => self.edge_reads(conn),
            18..40 => self.game_reads(conn, rng.usize(1..5)),
            40..52 => self.close_turn(),
            52..68 => _ = self.send(&payload),
            68..76 => self.rig.play_one_request(),
            76..82 => self.rig.wait(rng.u64(..400)),
            82..90 => self.renew(),
            90..92 => self.rig.hang_up(conn),
            92..94 => self.another_game_plays(&payload, rng.u32(..4)),
            94 => self.reissue(),
            95..97 => self.assign(),
            97 if self.rig.session.finish_with(now, b"won").is_ok() => {
                self.finished = Some(self.occupancy);
            }
            98 if rng.bool() => {
                self.rig.session.leave(now);
                self.left = Some(self.occupancy);
            }
            99 if rng.u8(..4) == 0 => (0..3 * WINDOW_INPUTS).for_each(|_| _ = self.send(&payload)),
            _ => {}
        }
        self.rig.settle();
    }

    /// Lets everything arrive, and renews a game that has failed.
    fn calm(&mut self) {
        for _ in 0..12 {
            self.renew();
            self.rig.wait(400);
            self.rig.settle();
            self.close_turn();
            for conn in 0..self.rig.conns.len() {
                self.edge_reads(conn);
                self.game_reads(conn, usize::MAX);
            }
        }
    }
}

fn play(seed: u64) {
    let (mut rig, mut rng) = (Rig::seeded(Some(SEAT), false, seed), fastrand::Rng::with_seed(seed));
    (rig.playing, rig.spec.setup) = (false, Default::default());
    let (room, wires, occupancy, sent, finished, left, landed) = Default::default();
    let mut scene = Scene { seed, rig, room, wires, occupancy, sent, finished, left, landed };
    let has_ended = |scene: &Scene| scene.rig.notices.last() == Some(&Notice::Ended);
    scene.renew();
    for _ in 0..400 {
        if !has_ended(&scene) {
            scene.step(&mut rng);
        }
    }
    if !has_ended(&scene) {
        scene.rig.playing = true;
        scene.calm();
    }
    assert_eq!(has_ended(&scene), scene.left == Some(scene.occupancy), "seed {seed}");
    if !has_ended(&scene) {
        let seq = scene.send(&[0]);
        scene.calm();
        assert!(seq.is_some() && scene.landed.last() == seq.as_ref(), "no say, in seed {seed}");
        assert_eq!(scene.room.has_finished, scene.finished == Some(scene.occupancy), "seed {seed}");
        assert_eq!(scene.rig.played, Vec::from_iter(0..scene.rig.log.len() as u32), "seed {seed}");
    }
    let is_fate = |it: &&Notice| matches!(it, Notice::InputSaved { .. } | Notice::InputLost { .. });
    let mut told = scene.rig.notices.iter().filter(is_fate);
    for &seq in scene.sent.keys() {
        let is_saved = scene.landed.binary_search(&seq).is_ok();
        let fate = if is_saved { Notice::InputSaved { seq } } else { Notice::InputLost { seq } };
        assert_eq!(told.next(), Some(&fate), "seed {seed}");
    }
    assert_eq!(told.next(), None, "seed {seed}");
}

#[test]
fn a_game_that_renews_at_random_keeps_its_say_and_is_told_the_truth_of_each_input() {
    (0..2000).for_each(play);
}
