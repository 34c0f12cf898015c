//! Broadcasts whose snapshots together are more than an origin keeps.

use ironfield_core_origin::{Effect, Origin, Request, RequestId, TICK, ViewId, ticket};
use ironfield_protocol::broadcast::{File, Offer};
use ironfield_protocol::client::{
    ClientMessage, ServerMessage, SnapshotClaim, SnapshotHeader, Start, Welcome,
};
use ironfield_protocol::ticket::TicketKeys;
use ironfield_protocol::turn::TurnWriter;
use ironfield_protocol::{Digest, Link, MatchId, MatchSpec, Time, frame};
use std::time::Duration;

const LEN: usize = 15 << 20;

/// An origin, and an edge whose matches all close a turn with each tick.
struct Rig {
    origin: Origin,
    now: Time,
    head: u32,
    is_paused: bool,
    tails: Vec<ViewId>,
    /// The turn of the matches' only snapshot, and the byte that it is made of.
    snapshot: (u32, u8),
    /// How often the edge has been asked for a snapshot. Each time, a player may have to upload it.
    lookups: usize,
    requests: u64,
}

fn keys() -> TicketKeys {
    TicketKeys::new([1; 32], vec![])
}

impl Rig {
    fn new() -> Rig {
        Rig {
            origin: Origin::new(keys(), 0),
            now: Time::ZERO,
            head: 640,
            is_paused: false,
            tails: Vec::new(),
            snapshot: (600, 0),
            lookups: 0,
            requests: 0,
        }
    }

    fn send(&mut self, view: ViewId, message: &ServerMessage) {
        let mut out = Vec::new();
        frame::put(&mut out, message);
        self.origin.received(self.now, view, &out);
    }

    fn send_turn(&mut self, view: ViewId, number: u32) {
        let mut bytes = Vec::new();
        TurnWriter::new(&mut bytes, number).finish(Link::default());
        self.send(view, &ServerMessage::Turn(&bytes));
    }

    fn greet(&mut self, view: ViewId, hello: &[u8]) {
        let hello = frame::decode(frame::each(hello).next().unwrap().unwrap());
        let Ok(ClientMessage::Hello { start, .. }) = hello else { panic!() };
        let (spec, head, (turn, byte)) = (MatchSpec::default(), self.head, self.snapshot);
        let welcome = Welcome { spec, seat: None, head, first_seq: 0, silence_ms: 400 };
        self.send(view, &ServerMessage::Welcome(welcome));
        match start {
            Start::Turn(from) => {
                (from..head).for_each(|number| self.send_turn(view, number));
                self.tails.push(view);
            }
            Start::Snapshot { before } if turn >= before => self.send_turn(view, 0),
            Start::Snapshot { .. } => {
                self.lookups += 1;
                let (digest, len) = (Digest::default(), LEN as u32);
                let claim = SnapshotClaim { turn, hash: 7.into(), digest, len };
                let header = SnapshotHeader { claim, link: Link::default(), packed_len: len };
                self.send(view, &ServerMessage::Snapshot(header));
                let piece = [byte; 16 << 10];
                (0..LEN / piece.len()).for_each(|_| self.send(view, &ServerMessage::Chunk(&piece)));
            }
        }
    }

    fn tick(&mut self) {
        self.now += TICK;
        for view in self.tails.clone() {
            match self.is_paused {
                true => self.send(view, &ServerMessage::Alive),
                false => self.send_turn(view, self.head),
            }
        }
        self.head += u32::from(!self.is_paused);
        self.origin.tick(self.now);
    }

    fn run_s(&mut self, seconds: u32) {
        (0..20 * seconds).for_each(|_| self.tick());
    }

    /// Asks for a file of that match until the answer is not a 503. Returns its contents, or else the status.
    fn get(&mut self, game: u8, file: File) -> Result<Vec<u8>, u16> {
        let id = MatchId([game; 16]);
        let ticket = ticket(&keys(), id, None, 0, Duration::from_secs(3600));
        let request = Request::check(&format!("/v1/broadcasts/{id}/{ticket}/{file}"), &keys(), 0);
        for _ in 0..10 {
            self.requests += 1;
            self.origin.request(self.now, RequestId(self.requests), request.unwrap());
            loop {
                match self.origin.next_effect() {
                    Some(Effect::Dial(view, hello)) => self.greet(view, &hello),
                    Some(Effect::Answer(_, it)) if it.status == 503 => break,
                    Some(Effect::Answer(_, it)) => {
                        return file.contents(id, &it.body).map(Vec::from).ok_or(it.status);
                    }
                    Some(_) => {}
                    None => self.tick(),
                }
            }
        }
        Err(503)
    }

    fn offer(&mut self, game: u8) -> Option<Offer> {
        frame::decode(&self.get(game, File::Offer).unwrap()).unwrap()
    }

    fn offers(&mut self) -> Vec<Offer> {
        (0..12).map(|game| self.offer(game).unwrap()).collect()
    }
}

#[test]
fn an_offer_that_still_stands_costs_no_further_upload() {
    let mut rig = Rig::new();
    let offers = rig.offers();
    for _ in 0..10 {
        rig.run_s(1);
        assert_eq!(rig.offers(), offers);
    }
    assert_eq!(rig.lookups, offers.len());
}

#[test]
fn every_part_of_an_offer_is_served_though_the_origin_has_dropped_it() {
    let mut rig = Rig::new();
    for (offer, game) in rig.offers().into_iter().zip(0..) {
        for part in offer.parts() {
            assert_eq!(rig.get(game, part).map(|it| it.len()), Ok(1 << 20), "{game}: {part}");
        }
    }
    assert!(rig.lookups <= 24, "{} lookups", rig.lookups);
}

#[test]
fn an_offer_whose_bytes_cannot_be_had_again_gives_way_to_another() {
    // Another player has packed the state differently, or only a newer one is left.
    for snapshot in [(600, 1), (620, 0)] {
        let mut rig = Rig::new();
        let old = rig.offers()[0];
        rig.snapshot = snapshot;
        assert_eq!(rig.get(0, old.parts().next().unwrap()), Err(404));
        let new = rig.offer(0).unwrap();
        assert!(new != old && new.parts().all(|part| rig.get(0, part).is_ok()));
    }
}

#[test]
fn a_newer_snapshot_is_offered_once_it_is_due_and_an_older_one_after_a_withdrawal() {
    let mut rig = Rig::new();
    let offered = |rig: &mut Rig| rig.offer(0).unwrap().header.claim.turn;
    assert_eq!(offered(&mut rig), 600);
    rig.snapshot = (1200, 1);
    rig.run_s(29);
    assert_eq!(offered(&mut rig), 1200);
    rig.snapshot = (600, 0);
    for view in rig.tails.clone() {
        rig.send(view, &ServerMessage::Withdrawn { turn: 1200 });
    }
    assert_eq!(offered(&mut rig), 600);
}

/// An edge that is cut off from the leader hears of no withdrawal, and gets no turns either.
#[test]
fn an_offer_is_confirmed_by_the_edge_while_no_turns_come() {
    let mut rig = Rig::new();
    rig.offer(0);
    rig.is_paused = true;
    rig.run_s(1);
    rig.offer(0);
    assert_eq!(rig.lookups, 2);
}
