//! Which snapshots an origin serves.

use ironfield_core_origin::{Effect, Origin, Request, RequestId, TICK, ticket};
use ironfield_protocol::broadcast::File;
use ironfield_protocol::client::{
    ClientMessage, ServerMessage, SnapshotClaim, SnapshotHeader, Start, Welcome,
};
use ironfield_protocol::ticket::TicketKeys;
use ironfield_protocol::turn::TurnWriter;
use ironfield_protocol::{Digest, Link, MatchId, MatchSpec, PackedDigest, StateHash, Time, frame};
use std::time::Duration;

const ID: MatchId = MatchId([1; 16]);
const HEAD: u32 = 256;
const SNAPSHOT_TURNS: [u32; 2] = [100, 200];

/// What an edge sends for this `Hello`. A snapshot's bytes are its turn.
fn edges_answer(hello: &[u8]) -> Vec<u8> {
    let hello = frame::decode(frame::each(hello).next().unwrap().unwrap());
    let Ok(ClientMessage::Hello { start, .. }) = hello else { panic!() };
    let (spec, mut out) = (MatchSpec::default(), Vec::new());
    let welcome = Welcome { spec, seat: None, head: HEAD, first_seq: 0, silence_ms: 400 };
    frame::put(&mut out, &ServerMessage::Welcome(welcome));
    match start {
        Start::Turn(from) => (from..HEAD).for_each(|number| {
            let mut bytes = Vec::new();
            TurnWriter::new(&mut bytes, number).finish(Link::default());
            frame::put(&mut out, &ServerMessage::Turn(&bytes));
        }),
        Start::Snapshot { before } => {
            let turn = SNAPSHOT_TURNS.into_iter().rfind(|&it| it < before).unwrap();
            let packed = turn.to_le_bytes();
            let claim = SnapshotClaim {
                turn,
                hash: StateHash::default(),
                digest: Digest::of(&packed),
                len: 4,
            };
            let header = SnapshotHeader { claim, link: Link::default(), packed_len: 4 };
            frame::put(&mut out, &ServerMessage::Snapshot(header));
            frame::put(&mut out, &ServerMessage::Chunk(&packed));
        }
    }
    out
}

/// The status with which a new origin answers a request for the snapshot of `turn`.
fn status_of_snapshot(turn: u32) -> u16 {
    let keys = TicketKeys::new([1; 32], vec![]);
    let file = File::Part { turn, name: PackedDigest::of(&turn.to_le_bytes()), index: 0 };
    let path = format!(
        "/v1/broadcasts/{ID}/{}/{file}",
        ticket(&keys, ID, None, 0, Duration::from_secs(3600))
    );
    let (request, mut now) = (Request::check(&path, &keys, 0).unwrap(), Time::ZERO);
    let mut origin = Origin::new(keys, 0);
    origin.request(now, RequestId(0), request);
    loop {
        while let Some(effect) = origin.next_effect() {
            match effect {
                Effect::Dial(view, hello) => origin.received(now, view, &edges_answer(&hello)),
                Effect::Answer(_, answer) => return answer.status,
                _ => {}
            }
        }
        now += TICK;
        origin.tick(now);
    }
}

#[test]
fn an_origin_serves_the_newest_snapshot_though_another_origin_offered_it() {
    assert_eq!(status_of_snapshot(200), 200);
}

#[test]
fn an_origin_serves_the_snapshot_that_another_offered_before_a_newer_one_came() {
    assert_eq!(status_of_snapshot(100), 200, "the viewer must begin again");
}

#[test]
fn a_snapshot_that_the_match_never_had_is_denied_at_once() {
    assert_eq!([150, 250].map(status_of_snapshot), [404; 2]);
}
