//! An ordinary turn touches the heap on no replica. It has a binary to itself, for the allocator.

use ironfield_core_room::{Room, Sequencer, UploadPolicy};
use ironfield_protocol::client::Action;
use ironfield_protocol::format::Format;
use ironfield_protocol::registration::Registration;
use ironfield_protocol::turn::{Event, TurnWriter};
use ironfield_protocol::{Link, MatchSpec, Seat, Time};
use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

struct Counting;

thread_local!(static ALLOCATIONS: Cell<u32> = const { Cell::new(0) });

// SAFETY: every call goes to the system allocator unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATIONS.set(ALLOCATIONS.get() + 1);
        // SAFETY: the caller's promises are the ones that `System` needs.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: `block` came from `System`, with this layout.
        unsafe { System.dealloc(block, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: Counting = Counting;

#[test]
fn a_turn_with_inputs_allocates_nothing() {
    let mut room = Room::new(MatchSpec { seats: 8, ..MatchSpec::default() }, false);
    let (mut now, mut record) = (Time::ZERO, Vec::new());
    let mut sequencer = Sequencer::new(&room, now, UploadPolicy::OnDemand, Format::NEWEST);
    for seat in (0..8).map(Seat) {
        sequencer.attach(now, seat);
        sequencer.act(now, seat, Action::Ready);
    }
    for seq in 0..500 {
        if seq == 100 {
            ALLOCATIONS.set(0);
        }
        now += room.spec().period();
        sequencer.act(
            now,
            Seat(seq as u8 % 8),
            Action::Input { seq, payload: &[0; 24], not_before: 0 },
        );
        record.clear();
        assert!(
            sequencer.close(now, 0, &mut record)
                && room.apply(&record, Format::NEWEST).unwrap().is_some()
        );
        assert_eq!(sequencer.poll(now, &room), None);
    }
    assert_eq!(ALLOCATIONS.get(), 0);
}

#[test]
fn a_recorded_vote_allocates_nothing_for_each_player() {
    let spec = MatchSpec::with_seats(250);
    let (mut link, mut room) = (Link::genesis(&spec), Room::new(spec, true));
    let players = (0..250).map(|seat| format!("player {}", seat / 2)).collect();
    room.register(Registration { players, ..Registration::default() }, None);
    ALLOCATIONS.set(0);
    for number in 0..100 {
        let mut turn = Vec::new();
        let mut writer = TurnWriter::new(&mut turn, number);
        writer.event(Event::SnapshotDue);
        link = writer.finish(link);
        room.preload(&turn, Format::NEWEST).unwrap();
    }
    assert!(ALLOCATIONS.get() < 1000, "{} allocations", ALLOCATIONS.get());
}
