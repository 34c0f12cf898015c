//! What a turn costs in this crate: hearing the seats, closing it, and applying it three times.
//!
//!     cargo run --release -p ironfield-core-room --example turn_cost

use ironfield_core_room::{Room, Sequencer, UploadPolicy};
use ironfield_protocol::client::Action;
use ironfield_protocol::format::Format;
use ironfield_protocol::{MatchSpec, Seat, Time};
use std::time::Instant;

const SEATS: u8 = 5;

fn main() {
    for (rooms, turns) in [(1, 1_000_000), (3000, 1000)] {
        for reports in [false, true] {
            let nanos = run(rooms, turns, reports);
            println!("{rooms:>4} rooms, hash reports {reports:<5}: {nanos:>4} ns a turn");
        }
    }
}

/// Each seat sends 2.5 inputs of 24 bytes a second, and a hash every tenth turn.
fn run(rooms: u32, turns: u32, reports: bool) -> u128 {
    let spec = MatchSpec { seats: SEATS, ..MatchSpec::default() };
    let (mut now, mut record) = (Time::ZERO, Vec::new());
    let mut matches: Vec<_> = (0..rooms).map(|_| started(&spec)).collect();
    let began = Instant::now();
    for turn in 0..turns {
        now += spec.period();
        for (sequencer, replicas) in &mut matches {
            for seat in (0..SEATS).map(Seat) {
                if (turn + u32::from(seat.0)) % 4 == 0 {
                    sequencer.act(
                        now,
                        seat,
                        Action::Input { seq: turn, payload: &[0; 24], not_before: 0 },
                    );
                }
                if reports && turn % 10 == 1 {
                    sequencer.act(now, seat, Action::Report { turn: turn - 1, hash: 7.into() });
                }
            }
            record.clear();
            sequencer.close(now, 0, &mut record);
            assert_eq!(sequencer.poll(now, &replicas[0]), None);
            for room in replicas {
                assert!(room.apply(&record, Format::NEWEST).unwrap().is_some());
                if turn % 300 == 0 {
                    room.take_reports();
                }
            }
        }
    }
    began.elapsed().as_nanos() / u128::from(rooms * turns)
}

fn started(spec: &MatchSpec) -> (Sequencer, [Room; 3]) {
    let room = Room::new(spec.clone(), false);
    let mut sequencer = Sequencer::new(&room, Time::ZERO, UploadPolicy::OnDemand, Format::NEWEST);
    for seat in (0..SEATS).map(Seat) {
        sequencer.attach(Time::ZERO, seat);
        sequencer.act(Time::ZERO, seat, Action::Ready);
    }
    (sequencer, [room.clone(), room.clone(), room])
}
