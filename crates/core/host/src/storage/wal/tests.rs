use super::*;
use crate::raft::log::{Body, Checkpoint};
use crate::raft::members::Members;
use ironfield_protocol::NodeId;

const A: GroupId = GroupId([1; _]);
const B: GroupId = GroupId([2; _]);

fn second(count: u64) -> Time {
    Time::ZERO + Duration::from_secs(count)
}

fn log() -> Log {
    let members = Members { voters: vec![NodeId(1)], ..Members::default() };
    let (at, (segments, state)) = (Position::BOOTSTRAP, Default::default());
    let checkpoint = Checkpoint {
        at,
        members,
        lineage: Default::default(),
        key_group: false,
        segments,
        state,
        tablets: Vec::new(),
    };
    Log::from_image(Image { hard_state: HardState::default(), checkpoint, entries: Vec::new() })
        .unwrap()
}

/// Flushes, and returns the batch that the driver is told to trim before, if any.
fn flush(wal: &mut Wal, now: Time) -> Option<BatchNumber> {
    let mut out = Outbox::default();
    wal.flush(now, &mut out);
    std::iter::from_fn(|| out.pop()).find_map(|effect| match effect {
        Effect::Trim { before } => Some(before),
        _ => None,
    })
}

fn sync(wal: &mut Wal, now: Time, batch: BatchNumber) -> Vec<GroupId> {
    let mut woken = Vec::new();
    wal.on_logged(now, batch, &mut woken);
    woken
}

#[test]
fn nothing_is_trimmed_until_what_replaces_it_is_on_the_disk() {
    let (mut wal, now) = (Wal::default(), second(0));
    for (group, batch) in [(A, 1), (B, 2)] {
        assert_eq!(wal.base(now, group, &log()), batch);
        flush(&mut wal, now);
    }
    assert_eq!(wal.base(now, A, &log()), 3);
    wal.plan_trim();
    assert_eq!(sync(&mut wal, now, 2), [A, B]);
    assert!(wal.is_logged(2) && !wal.is_logged(3));
    assert_eq!(flush(&mut wal, now), None);
    sync(&mut wal, now, 3);
    assert_eq!(flush(&mut wal, now), Some(2));
    assert_eq!(flush(&mut wal, now), None);
}

#[test]
fn a_base_is_stale_once_it_is_old_and_on_the_disk() {
    let mut wal = Wal::default();
    wal.base(second(5), A, &log());
    flush(&mut wal, second(5));
    assert_eq!(wal.bases_before(second(6)).count(), 0);
    sync(&mut wal, second(5), 1);
    assert_eq!([4, 5, 6].map(|at| wal.bases_before(second(at)).count()), [0, 0, 1]);
    wal.forget(A);
    assert_eq!(wal.bases_before(second(6)).count(), 0);
}

#[test]
fn a_disk_is_slow_while_it_stalls_or_after_two_slow_syncs_in_a_row() {
    let mut wal = Wal::default();
    for (batch, after) in [(1, 0), (2, 3)] {
        wal.base(second(10 * batch), A, &log());
        flush(&mut wal, second(10 * batch));
        let done = second(10 * batch + 3);
        assert_eq!((wal.stalled_for(done).as_secs(), wal.sync_time(done).as_secs()), (3, 3));
        sync(&mut wal, done, batch);
        assert_eq!((wal.stalled_for(done).as_secs(), wal.sync_time(done).as_secs()), (0, after));
    }
}

#[test]
fn the_log_is_backed_up_while_too_much_waits_for_the_disk() {
    let (mut wal, now) = (Wal::default(), second(0));
    let body = Body::Command(vec![0; 33 << 20].into());
    let entries = [Entry { at: Position { term: 1, index: 2 }, body }];
    for is_backed_up in [false, true] {
        wal.append(A, &log(), HardState::default(), &entries);
        flush(&mut wal, now);
        assert_eq!(wal.is_backed_up(), is_backed_up);
    }
    sync(&mut wal, now, 1);
    assert!(!wal.is_backed_up());
    assert!(wal.unlogged_bytes > 33 << 20, "the second batch still waits");
}

#[test]
fn a_new_format_is_saved_with_the_next_batch_and_only_once() {
    let (mut wal, now) = (Wal::default(), second(0));
    wal.base(now, A, &log());
    flush(&mut wal, now);
    assert_eq!(wal.adopt(Format::REHEARSAL), 2);
    for is_announced in [true, false] {
        let mut out = Outbox::default();
        wal.flush(now, &mut out);
        assert_eq!(matches!(out.pop(), Some(Effect::Adopt(_))), is_announced);
    }
}

#[test]
fn an_incarnation_counts_as_saved_only_once_its_batch_is_on_disk() {
    let (mut wal, now, host) = (Wal::default(), second(0), NodeId(2));
    let (mut register, incarnation) = (Register::default(), Incarnation::default().successor(7));
    register.incarnations.merge([(host, incarnation)]);
    assert!(!wal.has_saved(host, incarnation));
    wal.set_register(register);
    wal.flush(now, &mut Outbox::default());
    assert!(!wal.has_saved(host, incarnation));
    wal.on_logged(now, 1, &mut Vec::new());
    assert!(wal.has_saved(host, incarnation));
}
