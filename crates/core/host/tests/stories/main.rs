//! One story for each thing that a cell must survive. The simulator mixes them at random.

mod admissions;
mod answers;
mod balance;
mod bystanders;
mod cell;
mod cohorts;
mod damage;
mod dead_hosts;
mod decisions;
mod departures;
mod disbanding;
mod feeds;
mod findings;
mod forgetting;
mod formats;
mod founding;
mod full_edges;
mod handovers;
mod hold;
mod hold_trigger;
mod identity;
mod lagging;
mod late_reports;
mod lingering;
mod listings;
mod live_copies;
mod loading;
mod lost_segments;
mod many_keys;
mod officials;
mod orders;
mod outages;
mod placement;
mod reach;
mod rejoining;
mod relays;
mod revival;
mod sealed_orders;
mod sealing;
mod sizes;
mod slices;
mod slow_apply;
mod slow_copies;
mod standing;
mod stopping;
mod timelines;
mod unanimity;
mod untraced;
mod uploader;
mod uploads;
mod witness;
mod workers;
mod zones;

use cell::{Cell, Disk, MATCH_BYTES_MAX, create_call};
use ironfield_core_host::{Call, Input, Refusal, Reply};
use ironfield_protocol::{Digest, MatchSpec, NodeId};
use std::time::Duration;

const fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

#[test]
fn a_silent_leader_costs_under_half_a_second_and_gets_its_group_back() {
    let mut cell = Cell::new(3);
    let (_, [leader, successor, _]) = cell.play();
    let before = cell.turns.len();
    cell.stop(leader);
    cell.run_ms(10_000);
    assert!(cell.longest_gap_since(before) < ms(500));
    assert_eq!(cell.stats(successor).rooms_led, 1);

    let before = cell.turns.len();
    cell.start(leader);
    cell.run_ms(5000);
    assert_eq!(cell.stats(leader).rooms_led, 1);
    assert!(cell.longest_gap_since(before) < ms(130), "coming home is not a hitch");
}

#[test]
fn a_leader_alone_delivers_nothing() {
    let mut cell = Cell::new(3);
    let (_, [_, b, c]) = cell.play();
    cell.cut_off.extend([b, c]);
    cell.run_ms(5);
    let before = cell.turns.len();
    cell.run_ms(3000);
    assert_eq!(cell.turns.len(), before);
    cell.cut_off.clear();
    cell.run_ms(1000);
    assert!(cell.turns.len() > before);
}

#[test]
fn a_replica_that_forgot_turns_elects_nobody_until_their_holder_is_back() {
    for wiped in [false, true] {
        let mut cell = Cell::new(3);
        let (_, [a, b, c]) = cell.play();
        let old = if wiped { Disk::default() } else { cell.disks[&b].clone() };
        cell.cut_off.insert(c);
        cell.run_ms(10_000);
        cell.stop(a);
        cell.stop(b);
        cell.disks.insert(b, old);
        cell.start(b);
        cell.cut_off.clear();
        let before = cell.turns.len();
        cell.run_ms(10_000);
        assert_eq!([b, c].map(|host| cell.stats(host).rooms_led), [0, 0]);

        cell.start(a);
        cell.run_ms(3000);
        assert!(cell.turns.len() > before + 10);
        assert_eq!(cell.disks[&b].segments, cell.disks[&a].segments);
    }
}

#[test]
fn an_operator_can_go_on_without_a_replica_that_is_gone_for_good() {
    let mut cell = Cell::new(3);
    let (_, [a, b, _]) = cell.play();
    cell.stop(a);
    cell.start(b);
    cell.run_ms(3000);
    let before = cell.turns.len();
    let Ok(Reply::Overview(overview)) = cell.call(b, Call::Overview) else { panic!() };
    assert!(overview.groups.iter().all(|group| group.waiting_for == [a]));

    cell.call(b, Call::AcceptLoss(a)).unwrap();
    cell.run_ms(2000);
    assert!(cell.turns.len() > before + 10);
}

#[test]
fn a_follower_that_fell_behind_the_log_catches_up_without_the_third_replica() {
    let mut cell = Cell::new(3);
    let (_, [_, b, c]) = cell.play();
    cell.cut_off.insert(b);
    cell.run_ms(15_000);
    let before = cell.turns.len();
    cell.cut_off = [c].into();
    cell.run_ms(5000);
    assert!(cell.turns.len() > before + 30);
}

#[test]
fn a_host_that_stays_away_is_replaced_and_drops_its_copy_when_it_returns() {
    let mut cell = Cell::new(4);
    let (id, [leader, gone, _]) = cell.play();
    let before = cell.turns.len();
    cell.stop(gone);
    cell.run_ms(35_000);
    let Ok(Reply::Status(status)) = cell.call(leader, Call::Inspect(id)) else { panic!() };
    assert!(status.replicas.len() == 3 && !status.replicas.contains(&gone));
    assert!(cell.longest_gap_since(before) < ms(110));

    cell.start(gone);
    cell.run_ms(3000);
    assert_eq!((cell.stats(gone).groups_recovering, cell.stats(gone).rooms_followed), (0, 0));
    assert!(cell.disks[&gone].segments.is_empty());
}

#[test]
fn draining_hands_over_between_two_turns() {
    let mut cell = Cell::new(3);
    let (_, [leader, ..]) = cell.play();
    let before = cell.turns.len();
    cell.call(leader, Call::Drain(true)).unwrap();
    cell.run_ms(1000);
    assert_eq!(cell.stats(leader).groups_led, 0);
    assert!(cell.longest_gap_since(before) < ms(130));
}

#[test]
fn an_archived_match_leaves_nothing_behind_and_cannot_be_created_again() {
    let mut cell = Cell::new(3);
    let (id, [leader, ..]) = cell.play();
    cell.run_ms(5000);
    let Ok(Reply::Status(status)) = cell.call(leader, Call::End(id)) else { panic!() };
    cell.run_ms(80_000);
    assert!(cell.disks.values().all(|disk| disk.segments.is_empty() && disk.batches.len() < 50));
    let again = create_call(id, status.spec);
    assert_eq!(cell.call(leader, again), Err(Refusal::Archived));
}

#[test]
fn an_idempotency_key_outlives_a_power_cut_of_all() {
    let mut cell = Cell::new(3);
    let (first, hosts) = cell.play();
    let Ok(Reply::Id(second)) = cell.call(NodeId(1), Call::Allocate) else { panic!() };
    let claim = |request, candidate| Call::Claim {
        key: Digest::of(b"key"),
        request: Digest::of(request),
        candidate,
    };
    assert_eq!(cell.call(NodeId(1), claim(b"same", first)), Ok(Reply::Id(first)));

    hosts.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(5000);
    assert_eq!(cell.call(NodeId(1), claim(b"same", second)), Ok(Reply::Id(first)));
    assert_eq!(cell.call(NodeId(1), claim(b"else", second)), Err(Refusal::KeyReused));
}

#[test]
fn a_nearly_full_disk_still_has_its_log_trimmed() {
    let mut cell = Cell::new(3);
    let (_, [_, follower, _]) = cell.play();
    cell.give(follower, Input::DiskFailing(true));
    cell.run_ms(60_000);
    // The match writes ten batches a second, and the log is trimmed up to the idle key group's
    // checkpoint, which is renewed every six seconds.
    assert!(cell.disks[&follower].batches.len() < 150, "{}", cell.disks[&follower].batches.len());
}

#[test]
fn matches_that_wait_for_a_dead_archive_do_not_pile_up_in_one_group() {
    let mut cell = Cell::new(3);
    cell.archive_is_down = true;
    for _ in 0..10 {
        let create = |_| {
            let Ok(Reply::Id(id)) = cell.call(NodeId(1), Call::Allocate) else { panic!() };
            let spec = MatchSpec { start_timeout_s: 0, abandon_after_s: 1, ..Default::default() };
            let create = create_call(id, spec);
            cell.call(NodeId(1), create).unwrap();
        };
        (0..60).for_each(create);
        cell.run_ms(3000);
    }
    let Ok(Reply::Overview(overview)) = cell.call(NodeId(1), Call::Overview) else { panic!() };
    assert_eq!(cell.stats(NodeId(1)).rooms_unarchived, 600);
    assert!(overview.groups.iter().all(|group| group.rooms <= 400), "{:?}", overview.groups);
}

#[test]
fn a_match_that_goes_on_and_on_pins_no_newcomers_turns_and_is_ended_while_it_can_be_archived() {
    let mut cell = Cell::new(3);
    let (id, [leader, ..]) = cell.play();
    cell.run_ms(1_100_000);
    let Ok(Reply::Id(next)) = cell.call(leader, Call::Allocate) else { panic!() };
    assert_ne!(next.group(), id.group());

    let bytes = |cell: &Cell| cell.turns.iter().map(|turn| turn.1.len()).sum::<usize>();
    while cell.stats(leader).matches_archived == 0 {
        cell.run_ms(10_000);
        assert!(bytes(&cell) < MATCH_BYTES_MAX + 1000);
    }
    assert!(bytes(&cell) > MATCH_BYTES_MAX);
}
