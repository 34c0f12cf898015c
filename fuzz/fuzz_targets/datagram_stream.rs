//! The other end has the keys and lies. It may end the connection, but not panic it, make it hold
//! more than a window, or keep it sending or waking without end.
#![no_main]

use ironfield_fuzz::Edit;
use ironfield_protocol::Time;
use ironfield_transport_udp::PACKET_MAX;
use ironfield_transport_udp::fuzzing::{Body, Channel, Form, Side};
use std::time::Duration;

#[derive(arbitrary::Arbitrary, Debug)]
enum Step {
    Write { end: bool, len: u16 },
    Read { end: bool, len: u16 },
    Wait(u8),
    Move { end: bool },
    Close { end: bool },
    Deliver { end: bool, place: u8, edits: Vec<Edit> },
    Widen,
}

/// The most packets that the client and the server send at once, and the most bytes that each holds.
const LIMITS: [(u32, usize); 2] = [(328, 96 << 10), (200, 256 << 10)];

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let mut now = Time::ZERO;
    let mut ends =
        [Side::Client, Side::Server].map(|side| Channel::new(now, side, Duration::from_millis(20)));
    let (mut sent, mut numbers): ([Vec<(u32, Form, Vec<u8>)>; 2], _) = (Default::default(), [1; 2]);
    for step in steps {
        match step {
            Step::Write { end, len } => _ = ends[usize::from(end)].write(&vec![0; len.into()]),
            Step::Read { end, len } => _ = ends[usize::from(end)].consume(len.into()),
            Step::Wait(ticks) => now += Duration::from_millis(5) * ticks.into(),
            Step::Move { end } => ends[usize::from(end)].moved(true),
            Step::Close { end } => ends[usize::from(end)].close(now),
            Step::Deliver { end, place, edits } if !sent[usize::from(!end)].is_empty() => {
                let waiting = &mut sent[usize::from(!end)];
                let (number, form, mut plain) = waiting.remove(usize::from(place) % waiting.len());
                edits.iter().for_each(|edit| edit.apply(&mut plain));
                if let Form::Lean(lean) = form {
                    ends[usize::from(end)].receive_lean(now, number, lean, &plain);
                } else if let Some((body, data)) = Body::parse(&plain) {
                    ends[usize::from(end)].receive(now, number, &body, data);
                }
            }
            Step::Deliver { .. } => {}
            Step::Widen => ends[1].widen(),
        }
        let each = ends.iter_mut().zip(&mut sent).zip(&mut numbers).zip(LIMITS);
        for (((end, sent), number), (packets_max, window)) in each {
            let (mut plain, first) = (Vec::new(), *number);
            while let Some(form) = end.transmit(now, *number, &mut plain) {
                assert!(plain.len() + 13 + 16 <= PACKET_MAX && *number - first < packets_max);
                sent.push((*number, form, plain.clone()));
                *number += 1;
            }
            assert!(end.deadline() > now && end.readable().len() <= window);
        }
    }
});
