//! The work that hosts share or put off to save CPU, and that nobody must be left waiting for.

use crate::cell::Cell;
use ironfield_core_host::{Call, Reply, contents};
use ironfield_protocol::client::Action;
use ironfield_protocol::turn::{Item, Turn};
use ironfield_protocol::upstream::{FeedId, ToHost, Urgency};
use ironfield_protocol::{MatchSpec, NodeId, Seat};

/// Six groups of one room of five, all led by host 1, of which three fit in a cohort.
fn six_groups() -> Cell {
    let mut cell = Cell::configured(3, |config| {
        (config.rooms_per_group, config.cohort_seats_max) = (1, 15);
        config.compact_every = std::time::Duration::from_secs(3600);
    });
    for _ in 0..6 {
        let Ok(Reply::Id(id)) = cell.call(NodeId(1), Call::Allocate) else { panic!("no id") };
        let spec = MatchSpec {
            seats: 5,
            start_timeout_s: 0,
            abandon_after_s: 86_400,
            ..Default::default()
        };
        cell.call(
            NodeId(1),
            Call::Create {
                id,
                spec,
                label: String::new(),
                recorded: false,
                registration: Default::default(),
            },
        )
        .unwrap();
        cell.run_ms(300);
    }
    cell
}

#[test]
fn new_groups_share_their_syncs_at_once_as_far_as_a_cohort_has_room() {
    let mut cell = six_groups();
    let before = cell.disks[&NodeId(3)].batches.len();
    cell.run_ms(1000);
    let batches = cell.disks[&NodeId(3)].batches[before..].iter();
    let entries = batches.map(|(_, bytes)| contents(bytes).len()).filter(|&entries| entries > 0);
    assert_eq!(entries.collect::<Vec<_>>(), [3; 20]);
}

fn most_unapplied_in_two_seconds(cell: &mut Cell, host: NodeId) -> u64 {
    let after_a_step = |_| {
        cell.run_ms(1);
        cell.unapplied(host)
    };
    (0..2000).map(after_a_step).max().unwrap()
}

#[test]
fn a_follower_applies_ten_turns_at_a_time_unless_it_relays_them() {
    let mut cell = Cell::new(3);
    let (room, [leader, follower, _]) = cell.play();
    assert_eq!(most_unapplied_in_two_seconds(&mut cell, leader), 0);
    assert_eq!(most_unapplied_in_two_seconds(&mut cell, follower), 9);

    for _ in 0..10 {
        cell.ask_for_relay(follower, room, cell.turns.len());
        cell.run_ms(100);
        assert_eq!(cell.unapplied(follower), 0);
    }
}

#[test]
fn a_follower_applies_at_once_whatever_is_not_a_turn() {
    let mut cell = Cell::new(3);
    let (_, [_, follower, _]) = cell.play();
    for rooms in 2..12 {
        let Ok(Reply::Id(id)) = cell.call(NodeId(1), Call::Allocate) else { panic!("no id") };
        let spec = MatchSpec::default();
        cell.call(
            NodeId(1),
            Call::Create {
                id,
                spec,
                label: String::new(),
                recorded: false,
                registration: Default::default(),
            },
        )
        .unwrap();
        cell.run_ms(250);
        assert_eq!(cell.stats(follower).rooms_followed, rooms);
    }
}

#[test]
fn a_queued_input_is_in_the_next_turn_even_if_its_player_has_just_gone() {
    cov_mark::check_count!(action_waits_for_the_close, 2);
    let mut cell = Cell::new(3);
    let (match_id, [leader, ..]) = cell.play();
    let (feed, seat, conn) = (FeedId(1000), Seat(0), 1);
    cell.tell(leader, &ToHost::Open { feed, match_id, from: None, urgency: Urgency::Player });
    cell.tell(
        leader,
        &ToHost::Attach { feed, seat, conn, epoch: None, generation: Default::default() },
    );
    let wait_for_a_turn = |cell: &mut Cell| {
        let turns = cell.turns.len();
        while cell.turns.len() == turns {
            cell.run_ms(1);
        }
        Turn::parse(&cell.turns[turns].1)
            .unwrap()
            .items()
            .filter(|it| matches!(it, Item::Input(_)))
            .count()
    };
    wait_for_a_turn(&mut cell);

    for seq in [1, 2] {
        cell.tell(
            leader,
            &ToHost::Act { feed, seat, action: Action::Input { seq, payload: b"go" } },
        );
        if seq == 2 {
            cell.tell(leader, &ToHost::Detach { feed, seat, conn });
        }
        assert_eq!(wait_for_a_turn(&mut cell), 1, "input {seq}");
    }
}
