//! A replay file whose chain and checksum are right, as anybody's can be, and the room that is
//! then resumed from it.
#![no_main]

use ironfield_core_room::{Room, Sequencer, UploadPolicy};
use ironfield_fuzz::Edit;
use ironfield_protocol::format::Format;
use ironfield_protocol::replay::{Codec, Header, Replay};
use ironfield_protocol::turn::TurnWriter;
use ironfield_protocol::{MatchSpec, Seat, Time, client::Action, frame};
use std::time::Duration;

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<Vec<u8>>, Vec<Edit>)| {
    let (packed, turns, edits) = input;
    let spec = MatchSpec { seats: 3, start_timeout_s: 1, ..MatchSpec::default() };
    let mut replay = Replay::new(Header { spec, ..Header::default() });
    for items in turns {
        let mut turn = Vec::new();
        frame::put_value(&mut turn, &replay.turn_count());
        turn.extend(items);
        let link = blake3::hash(&[&replay.link().0[..], &turn].concat());
        turn.extend(&link.as_bytes()[..8]);
        replay.push(&turn).ok();
    }
    let mut empty = Vec::new();
    TurnWriter::new(&mut empty, replay.turn_count()).finish(replay.link());
    assert_eq!(replay.push(&empty).is_ok(), !replay.is_complete());

    let mut file = replay.write(if packed { Codec::Zstd } else { Codec::Plain });
    file.truncate(file.len() - 32);
    edits.iter().for_each(|edit| edit.apply(&mut file));
    file.extend(blake3::hash(&file).as_bytes());
    match Replay::read(&file, 1 << 20) {
        Ok(read) => resume(&read),
        Err(_) => assert!(!edits.is_empty()),
    }
});

fn resume(replay: &Replay) {
    let mut room = Room::new(replay.header().spec.clone(), true);
    if replay.turns().any(|turn| room.preload(turn.bytes(), Format::NEWEST).is_err()) {
        return;
    }
    room.finish_loading();
    let mut sequencer = Sequencer::new(&room, Time::ZERO, UploadPolicy::Periodic, Format::NEWEST);
    let (mut now, mut link, mut record) = (Time::ZERO, replay.link(), Vec::new());
    let seq = sequencer.attach(now, Seat(0));
    sequencer.act(now, Seat(0), Action::Ready);
    sequencer.act(now, Seat(0), Action::Input { seq, payload: b"move", not_before: 0 });
    for _ in 0..8 {
        now += Duration::from_millis(500);
        record.clear();
        if sequencer.close(now, 0, &mut record)
            && let Some(turn) = room.apply(&record, Format::NEWEST).unwrap()
        {
            let turn = ironfield_protocol::turn::Turn::parse(turn).expect("a room's own turn");
            assert!(turn.follows(std::mem::replace(&mut link, turn.link())));
        }
        while sequencer.poll(now, &room).is_some() {}
    }
    room.status();
}
