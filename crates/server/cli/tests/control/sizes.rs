//! The smallest and the largest matches, from their creation to their replay.

use crate::lab::{Lab, text, until};
use crate::player::play;
use ironfield_protocol::api::{MatchStatus, Pass, Passes, ProblemCode};
use ironfield_protocol::client::{ClientMessage, CloseReason, ServerMessage, Start, VERSION};
use ironfield_protocol::{Seat, SeatSet, frame};
use serde_json::json;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;

pub fn assert_refuses_version_1(pass: &Pass) {
    let mut socket = TcpStream::connect(pass.edges[0].tcp.as_ref().unwrap()).unwrap();
    let (mut sent, mut answer, start) = (Vec::new(), Vec::new(), Start::Turn(0));
    frame::put(&mut sent, &ClientMessage::Hello { version: VERSION, ticket: &pass.ticket, start });
    socket.write_all(&sent).unwrap();
    socket.read_to_end(&mut answer).unwrap();
    let first = frame::decode(frame::each(&answer).next().unwrap().unwrap()).unwrap();
    let ServerMessage::Bye { why: CloseReason::BadVersion, detail } = first else {
        panic!("{first:?}")
    };
    assert!(detail.contains("more than eight seats"), "{detail}");
}

#[test]
fn a_match_of_any_size_is_played_flagged_and_archived() {
    let lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    for seats in [0, 251] {
        let answer = api.post("/v1/matches", json!({ "spec": { "seats": seats } }));
        answer.assert_refused(400, ProblemCode::BadRequest, "must be from 1 to 250");
    }
    for (seats, rate) in [(1, 16_384), (10, 16_384), (250, 2097)] {
        // JSON escapes every byte of these ids, so they make the longest request.
        let players: Vec<_> = (0..seats).map(|n| format!("{n:\u{1}>64}")).collect();
        let spec = json!({ "seats": seats, "start_timeout_s": 2, "snapshot_every_turns": 20 });
        let created = api.create(&seats.to_string(), json!({ "spec": spec, "players": players }));
        assert_eq!((created.passes.len(), created.status.spec.seat_bytes_per_s), (seats, rate));
        let path = format!("/v1/matches/{}", created.status.id);
        let Passes { passes: views } =
            api.post(&format!("{path}/passes"), json!({ "spectators": 1 })).json();
        let (liar, honest) =
            (created.passes.last().filter(|_| seats > 1), &created.passes[..seats.min(9)]);
        if let Some(pass) = liar {
            [&created.passes[0], pass, &views[0]].into_iter().for_each(assert_refuses_version_1);
        }
        let mut clients: Vec<_> =
            honest.iter().chain(&views).map(|pass| play(pass, true)).collect();
        let _liar = liar.map(|pass| play(pass, false));
        let status = until("a snapshot is vouched for", || {
            Some(api.try_get::<MatchStatus>(&path)?).filter(|it| !it.room.snapshots.is_empty())
        });
        let minority: SeatSet = liar.map(|_| Seat(seats as u8 - 1)).into_iter().collect();
        let flagged = status.room.divergences.last().map(|flag| flag.minority);
        assert_eq!(flagged.unwrap_or_default(), minority);
        api.post(&format!("{path}/end"), json!({}));
        let hash = clients.pop().unwrap().join().unwrap().hash();
        assert!(clients.into_iter().all(|client| client.join().unwrap().hash() == hash));
        let file = lab.path("replay");
        let replay = until("it has a replay", || {
            Some(api.call(&format!("GET {path}/replay?version=2"))).filter(|it| it.status == 200)
        });
        std::fs::write(&file, replay.body).unwrap();
        let shown = text(
            &Command::new(env!("CARGO_BIN_EXE_ironfield"))
                .args(["replay", "verify", "--simulate"])
                .arg(&file)
                .output()
                .unwrap(),
        );
        let verdict = if seats == 1 {
            "as 1 seats".into()
        } else {
            format!("[{}] reported otherwise", seats - 1)
        };
        assert!(shown.contains(&verdict), "{shown}");
    }
}
