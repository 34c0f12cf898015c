//! Every host stops, and comes back without some of its log.

use crate::cell::{Cell, Disk};
use crate::sealing::seal;
use ironfield_core_host::{Call, Refusal, Reply};
use ironfield_protocol::client::Action;
use ironfield_protocol::upstream::{FeedId, ToHost};
use ironfield_protocol::{MatchId, NodeId, Seat};

/// A match that has just been compacted and has then had a second's more turns, with its hosts
/// stopped.
fn stopped_match() -> (Cell, MatchId, [NodeId; 3]) {
    let mut cell = Cell::new(3);
    let (id, hosts) = cell.play();
    let segments = |cell: &Cell| cell.disks[&hosts[0]].segments.len();
    let before = segments(&cell);
    while segments(&cell) == before {
        cell.run_ms(10);
    }
    cell.run_ms(1000);
    hosts.into_iter().for_each(|host| cell.stop(host));
    (cell, id, hosts)
}

/// Takes from a host's disk the turn that is `age` turns older than the newest.
pub fn lose(cell: &mut Cell, host: NodeId, age: usize) {
    let turn = &cell.turns[cell.turns.len() - 1 - age].1;
    let batches = &mut cell.disks.get_mut(&host).unwrap().batches;
    let before = batches.len();
    batches.retain(|(_, bytes)| !bytes.windows(turn.len()).any(|window| window == turn));
    assert!(batches.len() < before);
}

fn start_all(cell: &mut Cell, hosts: [NodeId; 3], then_ms: u32) {
    hosts.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(then_ms);
}

#[test]
fn a_different_hole_in_each_log_costs_no_turn_though_the_repair_is_cut_short() {
    for interrupted_after_ms in [1, 3, 55, 105, 110, 160] {
        cov_mark::check!(log_assembled_from_pieces);
        let (mut cell, _, hosts) = stopped_match();
        let turns = cell.turns.len();
        hosts.into_iter().zip([3, 5, 7]).for_each(|(host, age)| lose(&mut cell, host, age));
        start_all(&mut cell, hosts, interrupted_after_ms);
        // The cell compares each turn that it is sent again with the first copy.
        start_all(&mut cell, hosts, 1500);
        assert!(cell.turns.len() > turns);
    }
}

#[test]
fn a_turn_that_is_on_no_disk_stops_the_match_until_a_disk_that_has_it_returns() {
    let (mut cell, id, hosts) = stopped_match();
    let (turns, backup) = (cell.turns.len(), cell.disks[&hosts[2]].clone());
    hosts.into_iter().for_each(|host| lose(&mut cell, host, 5));
    // Long enough for the log to be written out again and trimmed, twice over.
    start_all(&mut cell, hosts, 15_000);
    start_all(&mut cell, hosts, 1000);
    assert_eq!(cell.turns.len(), turns);
    for host in hosts {
        assert_eq!(cell.call(host, Call::Inspect(id)), Err(Refusal::LogLost(id.group())));
    }

    // The backup has that turn, and the later ones must come from the disks that were damaged.
    cell.disks.insert(hosts[2], backup);
    lose(&mut cell, hosts[2], 3);
    cell.start(hosts[2]);
    cell.run_ms(7000);
    assert!(cell.turns.len() > turns);
}

#[test]
fn a_turn_that_is_on_no_disk_cuts_its_match_off_before_it_once_that_is_accepted() {
    let (mut cell, id, hosts) = stopped_match();
    let lost = cell.turns.len() as u32 - 6;
    hosts.into_iter().for_each(|host| lose(&mut cell, host, 5));
    start_all(&mut cell, hosts, 1000);
    assert!((lost - 1..=lost).contains(&seal(&mut cell, &hosts[1..2], id)));
    for host in hosts {
        assert_eq!(cell.stats(host).groups_recovering, 0);
        let again = cell.call(host, Call::AcceptDamage(id.group()));
        assert!(matches!(again, Err(Refusal::NoEffect(_))));
    }
}

#[test]
fn two_hosts_that_lost_their_whole_logs_do_not_follow_a_lagging_third() {
    for has_had_a_loss in [false, true] {
        let mut cell = Cell::new(3);
        let (id, hosts @ [a, b, c]) = cell.play();
        if has_had_a_loss {
            cell.stop(c);
            cell.run_ms(1000);
            cell.call(a, Call::AcceptLoss(c)).unwrap();
            cell.start(b);
            cell.run_ms(3000);
            cell.start(c);
            cell.run_ms(3000);
        }
        cell.cut_off.insert(c);
        cell.run_ms(3000);
        for host in [a, b] {
            cell.disks.insert(host, Disk { has_gap: true, ..Disk::default() });
        }
        cell.cut_off.clear();
        start_all(&mut cell, hosts, 5000);
        assert_eq!(cell.call(c, Call::Inspect(id)), Err(Refusal::LogLost(id.group())));
        seal(&mut cell, &[c], id);
    }
}

/// Each voter can read only a third of the segment, and the first attempts to mend it fail.
#[test]
fn a_voter_is_not_replaced_while_a_damaged_segment_needs_its_pieces() {
    let mut cell = Cell::new(4);
    let (id, hosts @ [leader, stays, leaves]) = cell.play();
    let spare = (1..=4).map(NodeId).find(|host| !hosts.contains(host)).unwrap();
    cell.run_ms(10_000);
    let segment = *cell.disks[&leader].segments.keys().find(|it| it.group == id.group()).unwrap();
    for (host, parts) in hosts.into_iter().zip([0b011, 0b101, 0b110]) {
        cell.disks.get_mut(&host).unwrap().unreadable.insert(segment, parts);
    }
    cell.repairs_fail = true;
    cell.call(leader, Call::GiveUp { host: leaves, given_up: true }).unwrap();
    while cell.stats(spare).groups_recovering == 0 {
        cell.run_ms(1);
    }
    cell.run_ms(2500);
    assert!(cell.disks[&leaves].segments.contains_key(&segment), "its pieces are gone");

    cell.repairs_fail = false;
    cell.run_ms(5000);
    assert_eq!(cell.possible_members(leader, id), [leader, stays, spare]);
    assert_eq!(cell.disks[&spare].segments[&segment], cell.disks[&leader].segments[&segment]);
}

/// A story's damage keeps a segment's reports from being read, and not its turns.
#[test]
fn reports_that_are_on_no_disk_cost_neither_the_replay_nor_the_flags_of_other_turns() {
    let mut cell = Cell::new(3);
    let (id, hosts @ [leader, ..]) = cell.play();
    let feed = FeedId(1);
    for seat in [0, 1].map(Seat) {
        let (conn, generation) = (seat.0.into(), Default::default());
        cell.tell(
            leader,
            &ToHost::Attach {
                feed,
                seat,
                conn,
                epoch: None,
                generation,
                next_turn: None,
                login: None,
                link: None,
            },
        );
    }
    let report = |cell: &mut Cell, seat, turn, hash: u64| {
        let action = Action::Report { turn, hash: hash.into() };
        cell.tell(leader, &ToHost::Act { feed, seat: Seat(seat), action });
    };
    cell.run_ms(200);
    report(&mut cell, 0, 0, 7);
    cell.run_ms(10_000);
    report(&mut cell, 0, 90, 7);
    // By now the leader must read those reports from its disk.
    cell.run_ms(70_000);
    let first = *cell.disks[&leader].segments.keys().find(|it| it.group == id.group()).unwrap();
    for host in hosts {
        cell.disks.get_mut(&host).unwrap().unreadable.insert(first, 1);
    }
    report(&mut cell, 1, 0, 7);
    cell.run_ms(15_000);
    report(&mut cell, 1, 90, 8);
    cell.run_ms(3000);
    let Ok(Reply::Status(status)) = cell.call(leader, Call::Inspect(id)) else { panic!() };
    assert_eq!(status.room.divergences.iter().map(|it| it.turn).collect::<Vec<_>>(), [90]);
    assert!(!status.turns_lost);
}

/// Host 2 bootstraps a group that nobody else hears of, and damage then takes the bootstrap and an unknown
/// amount more. Hosts 1 to `hosts` run afterwards.
fn assert_a_lost_bootstrap_is_given_up(hosts: u32) {
    let (mut cell, creator) = (Cell::new(3), NodeId(2));
    cell.run_ms(4000);
    let (older, mut disk) = (cell.overview(creator).groups.len(), cell.disks[&creator].clone());
    cell.cut_off.insert(creator);
    assert!(cell.call(creator, Call::Allocate).is_err());
    assert_eq!(cell.overview(creator).groups.len(), older + 1);
    cell.stop(creator);
    let later = &cell.disks[&creator];
    disk.damaged_end = later.summaries[&(disk.batches.last().unwrap().0 + 1)].clone();
    disk.marker = later.marker.clone();
    cell.disks.insert(creator, disk);
    for host in (4..=hosts).map(NodeId) {
        cell.disks.insert(host, Disk::default());
        cell.start(host);
    }
    cell.cut_off.clear();
    cell.restart(creator);
    [1, 3].into_iter().for_each(|host| cell.restart(NodeId(host)));
    cell.run_ms(30_000);
    let groups = cell.overview(creator).groups;
    if let Some(stopped) = groups.iter().find(|group| group.log_lost) {
        assert_eq!(cell.call(creator, Call::AcceptDamage(stopped.id)), Ok(Reply::Done));
        cell.run_ms(10_000);
        assert_eq!(cell.stats(creator).groups_recovering, 0);
        panic!("an empty group needed a command");
    }
    assert_eq!(cell.stats(creator).groups_recovering, 0);
}

#[test]
fn a_founding_that_only_a_damaged_disk_had_is_given_up() {
    assert_a_lost_bootstrap_is_given_up(3);
}

/// No log names the members, so the new host's blank disk could be taken for a second copy that has been wiped.
#[test]
fn a_founding_that_only_a_damaged_disk_had_is_given_up_beside_a_new_host() {
    assert_a_lost_bootstrap_is_given_up(4);
}
