//! Any turns survive being made lean. Whatever is then done to a lean frame, it is refused or gives a
//! well-formed turn that follows the last, within the limit on a turn's length.
#![no_main]

use ironfield_fuzz::Edit;
use ironfield_protocol::client::Action;
use ironfield_protocol::lean::{ActionReader, ClientEnd, Encoder, put_without_own};
use ironfield_protocol::limits::{INPUT_BYTES_MAX, TURN_BYTES_MAX};
use ironfield_protocol::turn::{Input, Turn, TurnWriter};
use ironfield_protocol::{Link, Seat, frame};

const OWN: Seat = Seat(1);

/// A seat, whether its numbers skip, and the edits that make its last payload into the next.
type Step = (u8, bool, Vec<Edit>);

fn body(frame: &[u8]) -> &[u8] {
    frame::each(frame).next().unwrap().unwrap()
}

libfuzzer_sys::fuzz_target!(|input: (Vec<(Vec<Step>, bool)>, Vec<Edit>)| {
    let (turns, to_last) = input;
    let (mut encoder, mut end, mut link) =
        (Encoder::default(), ClientEnd::new(Some(OWN)), Link::default());
    let mut senders = vec![(0, Vec::new()); 256];
    for (number, (steps, spares_own)) in (0..).zip(&turns) {
        let (mut saved, mut lean, mut rebuilt) = (Vec::new(), Vec::new(), Vec::new());
        let mut writer = TurnWriter::new(&mut saved, number);
        for (seat, skips, edits) in steps.iter().take(256) {
            let (seat, (seq, payload)) = (Seat(*seat), &mut senders[usize::from(*seat)]);
            *seq += 1 + u32::from(*skips);
            edits.iter().for_each(|edit| edit.apply(payload));
            payload.truncate(INPUT_BYTES_MAX);
            writer.input(Input { seat, seq: *seq, payload });
            if seat == OWN {
                end.put(Action::Input { seq: *seq, payload, not_before: 0 }, &mut Vec::new());
            }
        }
        let previous = link;
        link = writer.finish(previous);
        let turn = Turn::parse(&saved).unwrap();
        encoder.put(&turn, &mut lean);
        if *spares_own {
            put_without_own(body(&std::mem::take(&mut lean)), OWN, &mut lean);
        }
        let mut body = body(&lean).to_vec();
        if number == 0 {
            end.note(&turn);
        } else if number as usize + 1 < turns.len() {
            end.rebuild(&body, &mut rebuilt).unwrap();
            assert_eq!(rebuilt, saved);
        } else {
            to_last.iter().for_each(|edit| edit.apply(&mut body));
            ActionReader::default().read(&body).ok();
            if end.rebuild(&body, &mut rebuilt).is_ok() {
                assert!(Turn::parse(&rebuilt).unwrap().follows(previous));
            }
            assert!(rebuilt.len() <= 2 * TURN_BYTES_MAX + body.len());
        }
    }
});
