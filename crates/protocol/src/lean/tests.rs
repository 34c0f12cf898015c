use super::check::CHECK_BYTES;
use super::*;
use crate::client::{Action, ClientMessage};
use crate::limits::{INPUT_BYTES_MAX, TURN_BYTES_MAX};
use crate::turn::{Event, Input, Turn, TurnWriter};
use crate::{Link, Seat, frame};
use fastrand::Rng;

/// Bytes that are new, that repeat some of `earlier`, or that are all alike.
fn payload(rng: &mut Rng, earlier: &[u8]) -> Vec<u8> {
    let len = if rng.u8(..20) == 0 { rng.usize(..=INPUT_BYTES_MAX) } else { rng.usize(..60) };
    let mut bytes = Vec::new();
    while bytes.len() < len {
        let run = rng.usize(1..=len);
        match rng.u8(..8) {
            0 | 1 => bytes.extend((0..run).map(|_| rng.u8(..))),
            2 => bytes.extend(vec![rng.u8(..); run]),
            3 => bytes.extend(b"\xf5\x9b\xc7\xe1\xa3\xd9\x8d\xb7"),
            _ => bytes.extend(earlier.iter().rev().take(rng.usize(..1500)).rev().take(run)),
        }
    }
    bytes.truncate(len);
    bytes
}

fn random_log(rng: &mut Rng, seats: u8) -> Vec<Vec<u8>> {
    let (mut senders, mut link) = (vec![(0, Vec::new()); seats.into()], Link::default());
    let turn = |number| {
        let mut bytes = Vec::new();
        let mut writer = TurnWriter::new(&mut bytes, number);
        for _ in 0..rng.u8(..5) {
            let seat = Seat(rng.u8(..seats));
            let (seq, earlier) = &mut senders[seat.index()];
            *seq += if rng.u8(..20) == 0 { 512 } else { 1 };
            let payload = &payload(rng, earlier);
            earlier.extend(payload);
            writer.input(Input { seat, seq: *seq, payload });
            if rng.u8(..20) == 0 {
                writer.event(Event::Joined { seat });
            }
        }
        link = writer.finish(link);
        bytes
    };
    (0..300).map(turn).collect()
}

fn body(frame: &[u8]) -> &[u8] {
    frame::each(frame).next().unwrap().unwrap()
}

fn rebuilt(end: &mut ClientEnd, frame: &[u8]) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    assert!(is_turn(body(frame)));
    end.rebuild(body(frame), &mut bytes).ok().map(|()| bytes)
}

/// The lean frame of each turn of one seat, which sends these payloads.
fn encoded(payloads: &[Vec<u8>]) -> Vec<(Vec<u8>, Vec<u8>)> {
    let (mut encoder, mut link) = (Encoder::default(), Link::default());
    let turn = |(seq, payload): (u32, &Vec<u8>)| {
        let (mut saved, mut lean) = (Vec::new(), Vec::new());
        let mut writer = TurnWriter::new(&mut saved, seq);
        writer.input(Input { seat: Seat(1), seq, payload });
        link = writer.finish(link);
        encoder.put(&Turn::parse(&saved).unwrap(), &mut lean);
        (saved, lean)
    };
    (0..).zip(payloads).map(turn).collect()
}

#[test]
fn a_reader_that_begins_at_any_turn_rebuilds_all_that_rest_on_no_earlier_one() {
    let (mut lean_turns, mut whole_turns) = (0, 0);
    for seed in 0..200 {
        let rng = &mut Rng::with_seed(seed);
        let seats = [1, 2, 8, 250][seed as usize % 4];
        let (log, own, since) = (random_log(rng, seats), Seat(rng.u8(..seats)), rng.u32(..150));
        let (mut encoder, mut end) = (Encoder::default(), ClientEnd::new(Some(own)));
        let encoded_from = rng.u32(1..150);
        for turn in log.iter().map(|it| Turn::parse(it).unwrap()) {
            let mut lean = Vec::new();
            let needs_from = (turn.number() >= encoded_from).then(|| encoder.put(&turn, &mut lean));
            if turn.number() < since {
                continue;
            }
            for Input { seq, payload, .. } in turn.inputs().filter(|it| it.seat == own) {
                end.put(Action::Input { seq, payload, not_before: 0 }, &mut Vec::new());
            }
            if needs_from.is_some() && rng.bool() {
                put_without_own(body(&std::mem::take(&mut lean)), own, &mut lean);
            }
            if needs_from < Some(since) || rng.u8(..10) == 0 {
                whole_turns += 1;
                end.note(&turn);
            } else {
                lean_turns += 1;
                assert_eq!(rebuilt(&mut end, &lean).as_deref(), Some(turn.bytes()), "seed {seed}");
            }
        }
    }
    assert!(lean_turns > whole_turns, "{lean_turns} lean, {whole_turns} whole");
}

#[test]
fn a_payload_is_packed_against_a_history_of_any_length_and_garbage_never_panics() {
    let (rng, mut buffer) = (&mut Rng::with_seed(0), [0; INPUT_BYTES_MAX]);
    for len in (0..1400).flat_map(|len| [len; 20]) {
        let (mut history, mut earlier) = (history::History::default(), Vec::new());
        while earlier.len() < len {
            earlier.extend(payload(rng, &earlier));
        }
        earlier.truncate(len);
        earlier.chunks(rng.usize(1..1100)).for_each(|it| history.push(it));
        let (payload, mut packer) = (payload(rng, &earlier), packer::Packer::default());
        let Some(packed) = packer.pack(&payload, &history) else { continue };
        assert!((2..payload.len()).contains(&packed.len()));
        assert_eq!(history.unpack(packed, &mut buffer), Some(&payload[..]));
        let mut garbage = packed.to_vec();
        for _ in 0..10 {
            garbage[rng.usize(..packed.len())] = rng.u8(..) >> rng.u8(..8);
            history.unpack(&garbage[..rng.usize(..=packed.len())], &mut buffer);
        }
    }
}

#[test]
fn no_changed_bit_gets_past_the_check() {
    let turns = encoded(&[b"go to 1, 2 at once".to_vec(), b"go to 1, 2 at last".to_vec()]);
    let (saved, lean) = &turns[1];
    assert!(lean.len() < 18, "it is packed");
    for bit in 8..8 * lean.len() {
        let (mut forged, mut end, mut bytes) = (lean.clone(), ClientEnd::new(None), Vec::new());
        forged[bit / 8] ^= 1 << (bit % 8);
        end.note(&Turn::parse(&turns[0].0).unwrap());
        assert!(end.rebuild(body(&forged), &mut bytes).is_err() || bytes == *saved, "bit {bit}");
    }
}

#[test]
fn an_input_that_this_connection_did_not_send_cannot_be_left_out() {
    let turns = encoded(&[b"a".to_vec(), b"b".to_vec()]);
    let mut lean = Vec::new();
    put_without_own(body(&turns[1].1), Seat(1), &mut lean);
    for (seat, seq, payload, is_rebuilt) in
        [(1, 1, b"b", true), (1, 1, b"c", false), (1, 2, b"b", false), (0, 1, b"b", false)]
    {
        let mut end = ClientEnd::new(Some(Seat(seat)));
        end.note(&Turn::parse(&turns[0].0).unwrap());
        end.put(Action::Input { seq, payload, not_before: 0 }, &mut Vec::new());
        assert_eq!(rebuilt(&mut end, &lean).is_some(), is_rebuilt);
    }
}

#[test]
fn random_payloads_do_not_grow_and_packing_resumes_after_them() {
    let rng = &mut Rng::with_seed(1);
    let mut payloads = vec![vec![0; 100]; 400];
    payloads[..100].iter_mut().for_each(|it| rng.fill(it));
    let lengths = Vec::from_iter(encoded(&payloads).iter().map(|it| body(&it.1).len()));
    assert!(lengths[1..100].iter().all(|&len| len <= 1 + CHECK_BYTES + 1 + 100));
    assert!(lengths[260..].iter().all(|&len| len <= 1 + CHECK_BYTES + 1 + 7), "{lengths:?}");
}

#[test]
fn a_short_frame_cannot_be_rebuilt_into_more_than_the_limits() {
    let first = encoded(&[vec![0; 8]]).remove(0).0;
    // Each is an LZ4 match of `19 + 255 * long` bytes.
    let item = |step: u8, long: u8| {
        [&[step << 5 | 0x10 | (4 + long), 0x0f, 1, 0][..], &vec![255; long.into()], &[0]].concat()
    };
    for (items, is_turn_too_long) in
        [(item(1, 4), false), ([item(1, 3), item(0, 3).repeat(10_000)].concat(), true)]
    {
        let (mut end, mut bytes) = (ClientEnd::new(None), Vec::new());
        end.note(&Turn::parse(&first).unwrap());
        let outcome = end.rebuild(&[&[0xff; CHECK_BYTES][..], &items].concat(), &mut bytes);
        assert_eq!(matches!(outcome, Err(frame::Malformed::TooLong { .. })), is_turn_too_long);
        assert!(outcome.is_err() && bytes.len() < TURN_BYTES_MAX + 2 * INPUT_BYTES_MAX);
    }
}

#[test]
fn actions_are_read_as_they_were_written_whatever_comes_between_them() {
    let input = |seq| Action::Input { seq, payload: b"go", not_before: 0 };
    let aimed = |seq, not_before| Action::Input { seq, payload: b"go", not_before };
    let report = |turn| Action::Report { turn, hash: 7.into() };
    let (mut end, mut reader) = (ClientEnd::new(Some(Seat(0))), ActionReader::default());
    for (action, frame_len) in [
        (input(512), 6),
        (input(513), 4),
        (input(513), 6),
        (input(u32::MAX), 9),
        (input(0), 5),
        (aimed(1, 300), 6),
        (aimed(2, 300), 4),
        (input(3), 4),
        (aimed(4, 329), 4),
        (aimed(5, 359), 6),
        (aimed(900, 1), 7),
        (report(0), 10),
        (report(126), 10),
        (report(253), 12),
        (report(10), 11),
        (Action::Ready, 3),
    ] {
        let (mut lean, mut plain) = (Vec::new(), Vec::new());
        end.put(action, &mut lean);
        assert_eq!(
            (reader.read(body(&lean)), lean.len()),
            (Ok(ClientMessage::Act(action)), frame_len)
        );
        for other in [input(9), report(9)].map(ClientMessage::Act) {
            plain.clear();
            frame::put(&mut plain, &other);
            assert_eq!(reader.read(body(&plain)), Ok(other));
        }
    }
    for body in [&[0x41][..], &[0x7f, 1], &[0x80, 1, 2], &[0x80; 10], &[]] {
        assert!(reader.read(body).is_err(), "{body:?}");
    }
}
