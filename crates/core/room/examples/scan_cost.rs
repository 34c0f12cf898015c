//! What it costs to compare a late report, after an hour of 60 turns a second with a hash in each.
//!
//!     cargo run --release -p ironfield-core-room --example scan_cost

use ironfield_core_room::{ReportIndex, Room, RoomEffect, Sequencer, UploadPolicy};
use ironfield_protocol::client::Action;
use ironfield_protocol::format::Format;
use ironfield_protocol::{MatchSpec, Seat, SeatSet, Time};
use std::time::Instant;

const TURNS: u32 = 216_000;
const BLOCK_TURNS: u32 = 1800;

fn main() {
    for seats in [2, 8, 64] {
        run(seats, "no other late report", |_| None);
        run(seats, "a seat at half speed", |turn| turn.is_multiple_of(2).then_some(turn / 2));
        run(seats, "scattered late reports", |turn| {
            turn.is_multiple_of(10).then(|| fastrand::u32(..=turn))
        });
    }
}

/// In each turn, seat 0 may also report the turn that `late` gives.
fn run(seats: u8, name: &str, late: fn(u32) -> Option<u32>) {
    let spec = MatchSpec { seats, turn_hz: 60, hash_every_turns: 1, ..MatchSpec::default() };
    let (mut now, mut room) = (Time::ZERO, Room::new(spec.clone(), false));
    let mut sequencer = Sequencer::new(&room, now, UploadPolicy::OnDemand, Format::NEWEST);
    for seat in SeatSet::all(seats).iter() {
        sequencer.attach(now, seat);
        sequencer.act(now, seat, Action::Ready);
    }
    let (mut index, mut blocks, mut record) = (ReportIndex::default(), Vec::new(), Vec::new());
    let report = |turn| Action::Report { turn, hash: 7.into() };
    for turn in 0..TURNS + 200 {
        now += spec.period();
        record.clear();
        sequencer.close(now, 0, &mut record);
        Format::NEWEST.scope(|| room.apply(&record, Format::NEWEST)).unwrap();
        SeatSet::all(seats).iter().for_each(|seat| sequencer.act(now, seat, report(turn)));
        match turn {
            ..TURNS => {
                late(turn).into_iter().for_each(|it| sequencer.act(now, Seat(0), report(it)))
            }
            _ if turn == TURNS + 150 => sequencer.act(now, Seat(1), report(1000)),
            _ => {}
        }
        if (turn + 1).is_multiple_of(BLOCK_TURNS) {
            blocks.push(room.take_reports());
            index.add(turn / BLOCK_TURNS, turn + 1 - BLOCK_TURNS, blocks.last().unwrap());
        }
        while let Some(effect) = sequencer.poll(now, &room) {
            let RoomEffect::ScanReports(scan) = effect else { continue };
            if turn > TURNS + 150 {
                let is_needed =
                    |at| index.is_needed(&scan, at, at * BLOCK_TURNS..(at + 1) * BLOCK_TURNS);
                let needed =
                    Vec::from_iter((0..).zip(&blocks).filter(|it| is_needed(it.0)).map(|it| it.1));
                let [all, few] = [Vec::from_iter(&blocks), needed].map(|blocks| {
                    let began = Instant::now();
                    scan.run(&blocks).unwrap();
                    format!("{:>3} blocks in {:>6.1?}", blocks.len(), began.elapsed())
                });
                println!("{seats:>2} seats, {name:<22}: {all}, and with the index {few}");
            }
            // The earlier scans are not timed, so they need no blocks.
            sequencer.scan_finished(now, scan.run([[]; 0]).unwrap());
        }
    }
}
