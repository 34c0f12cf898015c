//! Disks forget what they had saved. The cell compares every turn with its first copy, so a split
//! ends any of these stories.

use crate::cell::{Cell, Disk};
use crate::sealing::seal;
use ironfield_core_host::{Call, Refusal, Reply, Role};
use ironfield_protocol::{CellId, Digest, GroupId, MatchId, NodeId, Seat};

/// How a host comes back.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Return {
    Rebooted,
    Wiped,
    /// On a backup, with the machine's memory intact.
    Restored,
    RestoredAndRebooted,
}
use Return::*;

fn come_back(cell: &mut Cell, host: NodeId, how: Return, backup: &Disk) {
    let own = cell.disks[&host].clone();
    let disk = match how {
        Rebooted => Disk { marker: None, ..own },
        Wiped => Disk::default(),
        Restored => Disk { marker: own.marker, ..backup.clone() },
        RestoredAndRebooted => Disk { marker: None, ..backup.clone() },
    };
    cell.disks.insert(host, disk);
    cell.restart(host);
}

fn is_stopped(cell: &mut Cell, hosts: &[NodeId], id: MatchId) -> bool {
    let mut views = hosts.iter().flat_map(|&host| cell.overview(host).groups);
    views.any(|view| view.id == id.group() && view.log_lost)
}

fn is_led(cell: &mut Cell, hosts: &[NodeId], id: MatchId) -> bool {
    hosts.iter().any(|&host| cell.call(host, Call::Inspect(id)).is_ok())
}

/// The group must stand still through a power cut, and be sealed once one host is given the command.
fn assert_waits_for_the_command(cell: &mut Cell, hosts: &[NodeId], id: MatchId) {
    for _before_and_after_a_power_cut in 0..2 {
        cell.run_ms(8000);
        assert!(is_stopped(cell, hosts, id) && !is_led(cell, hosts, id));
        hosts.iter().for_each(|&host| cell.start(host));
    }
    cell.run_ms(3000);
    seal(cell, hosts, id);
    assert!(!is_stopped(cell, hosts, id));
}

/// The hosts see a power cut. The players are ahead, so the match must never have another turn.
fn assert_is_cut_off(cell: &mut Cell, id: MatchId) {
    let delivered = cell.turns.len();
    cell.run_ms(45_000);
    let [(room, kept)] = cell.prefixes[..] else { panic!("it is not cut off once") };
    assert_eq!((room, cell.cut_offs.last(), cell.turns.len()), (id, Some(&kept), delivered));
}

/// Two hosts are backed up. The third hears them for `heard_ms` more, and is then left behind.
fn leave_the_third_behind(cell: &mut Cell, heard_ms: u32) -> (MatchId, [NodeId; 3], [Disk; 2]) {
    let (id, hosts @ [a, b, c]) = cell.play();
    let backups = [a, b].map(|host| cell.disks[&host].clone());
    cell.run_ms(heard_ms);
    cell.cut_off.insert(c);
    cell.run_ms(3000);
    [a, b].into_iter().for_each(|host| cell.stop(host));
    cell.cut_off.clear();
    (id, hosts, backups)
}

#[test]
fn two_disks_that_show_that_they_forgot_stop_their_group_until_the_order() {
    for returns in [[Wiped, Wiped], [Restored, Restored], [Wiped, Restored]] {
        let mut cell = Cell::new(3);
        let (id, hosts, backups) = leave_the_third_behind(&mut cell, 0);
        (0..2).for_each(|at| come_back(&mut cell, hosts[at], returns[at], &backups[at]));
        assert_waits_for_the_command(&mut cell, &hosts, id);
    }
}

#[test]
fn no_client_is_told_of_a_backups_cut_off_while_a_replica_with_more_turns_runs() {
    let mut cell = Cell::new(3);
    let (id, hosts, backups) = leave_the_third_behind(&mut cell, 3000);
    (0..2).for_each(|at| come_back(&mut cell, hosts[at], Restored, &backups[at]));
    cell.run_ms(8000);
    assert_eq!(cell.call(hosts[0], Call::AcceptDamage(id.group())), Ok(Reply::Done));
    cell.run_ms(1500);
    let [(_, kept)] = cell.prefixes[..] else { panic!("it is not cut off once") };
    assert!(!cell.cut_offs.is_empty());
    assert_eq!(cell.cut_offs, vec![kept; cell.cut_offs.len()]);
}

#[test]
fn two_backups_that_the_third_host_heard_later_stop_their_group_though_all_have_rebooted() {
    for is_third_rebooted in [false, true] {
        cov_mark::check!(witness_showed_that_the_disk_is_old);
        let mut cell = Cell::new(3);
        let (id, hosts, backups) = leave_the_third_behind(&mut cell, 300);
        (0..2).for_each(|at| come_back(&mut cell, hosts[at], RestoredAndRebooted, &backups[at]));
        if is_third_rebooted {
            cell.start(hosts[2]);
        }
        assert_waits_for_the_command(&mut cell, &hosts, id);
    }
}

/// What the two had sent to the third was held up, and comes after their next incarnations have spoken.
#[test]
fn late_frames_of_a_superseded_incarnation_show_that_its_disk_is_old() {
    let mut cell = Cell::new(3);
    let (id, hosts @ [a, b, c]) = cell.play();
    cell.stalled.insert(c);
    let backups = [a, b].map(|host| cell.disks[&host].clone());
    cell.run_ms(1000);
    cell.stalled.clear();
    cell.cut_links.push([a, b]);
    (0..2).for_each(|at| come_back(&mut cell, hosts[at], RestoredAndRebooted, &backups[at]));
    cell.run_ms(50);
    cell.cut_links.clear();
    cell.release();
    assert_waits_for_the_command(&mut cell, &hosts, id);
}

#[test]
fn a_host_outside_the_group_is_a_witness_too() {
    let mut cell = Cell::new(4);
    let (id, hosts, backups) = leave_the_third_behind(&mut cell, 0);
    (0..2).for_each(|at| come_back(&mut cell, hosts[at], RestoredAndRebooted, &backups[at]));
    assert_waits_for_the_command(&mut cell, &hosts, id);
}

#[test]
fn backups_from_before_an_accepted_loss_are_not_believed_after_it() {
    let mut cell = Cell::new(3);
    let (id, hosts @ [a, b, c]) = cell.play();
    let backups = [a, b].map(|host| cell.disks[&host].clone());
    cell.stop(c);
    cell.run_ms(1000);
    cell.call(a, Call::AcceptLoss(c)).unwrap();
    cell.start(b);
    cell.run_ms(3000);
    cell.start(c);
    cell.run_ms(3000);
    cell.cut_off.insert(c);
    cell.run_ms(3000);
    cell.cut_off.clear();
    (0..2).for_each(|at| come_back(&mut cell, hosts[at], Restored, &backups[at]));
    assert_waits_for_the_command(&mut cell, &hosts, id);
}

#[test]
fn a_host_that_was_taken_for_lost_does_not_revive_a_group_whose_other_disks_were_wiped() {
    let mut cell = Cell::new(4);
    let (id, hosts @ [a, b, c], _) = leave_the_third_behind(&mut cell, 0);
    cell.stop(c);
    [a, b].into_iter().for_each(|host| come_back(&mut cell, host, Wiped, &Disk::default()));
    cell.run_ms(1000);
    cell.call(a, Call::AcceptLoss(c)).unwrap();
    for _until_the_cell_has_settled in 0..3 {
        cell.run_ms(6000);
        for host in (1..=4).map(NodeId).filter(|&host| host != c) {
            for view in cell.overview(host).groups {
                _ = cell.call(host, Call::AcceptDamage(view.id));
            }
        }
    }
    cell.start(c);
    assert_waits_for_the_command(&mut cell, &hosts, id);
}

#[test]
fn one_forgetful_disk_needs_no_operator_even_in_a_power_cut() {
    for how in [Rebooted, Wiped, Restored, RestoredAndRebooted] {
        let mut cell = Cell::new(3);
        let (_, [a, b, c], backups) = leave_the_third_behind(&mut cell, 300);
        come_back(&mut cell, a, how, &backups[0]);
        [b, c].into_iter().for_each(|host| cell.start(host));
        let before = cell.turns.len();
        cell.run_ms(3000);
        assert!(cell.turns.len() > before + 10, "{how:?}");
    }
}

#[test]
fn a_host_that_began_blank_is_not_in_doubt_about_a_group_that_invited_it_later() {
    let mut cell = Cell::new(3);
    let [first, second, third] = [1, 2, 3].map(NodeId);
    come_back(&mut cell, third, Wiped, &Disk::default());
    cell.run_ms(1000);
    cell.stop(third);
    cell.run_ms(1000);
    cell.play();
    cell.cut_off.insert(third);
    for _ in 0..12 {
        cell.start(third);
        cell.run_ms(10);
    }
    cell.cut_off.clear();
    come_back(&mut cell, second, Wiped, &Disk::default());
    [first, third].into_iter().for_each(|host| cell.start(host));
    let before = cell.turns.len();
    cell.run_ms(3000);
    assert!(cell.turns.len() > before + 10);
}

#[test]
fn a_match_that_only_two_wiped_disks_held_is_not_denied() {
    let mut cell = Cell::new(3);
    let hosts @ [a, b, c] = [1, 2, 3].map(NodeId);
    let unknown = MatchId::new(CellId(0), GroupId([1; _]), 1);
    assert_eq!(cell.call(c, Call::Inspect(unknown)), Err(Refusal::NoSuchMatch));
    cell.stop(c);
    cell.run_ms(1000);
    let (id, _) = cell.play();
    [a, b].into_iter().for_each(|host| come_back(&mut cell, host, Wiped, &Disk::default()));
    cell.restart(c);
    cell.run_ms(20_000);
    for host in hosts {
        assert_eq!(cell.call(host, Call::Inspect(id)), Err(Refusal::NotLeader { hint: None }));
    }
}

#[test]
fn a_turn_that_one_disk_is_known_to_have_lost_is_not_given_up_beside_a_backup() {
    let mut cell = Cell::new(3);
    let (id, hosts @ [a, b, c]) = cell.play();
    cell.cut_off.insert(c);
    cell.run_ms(500);
    let (backup, turns) = (cell.disks[&b].clone(), cell.turns.len());
    while cell.turns.len() == turns {
        cell.run_ms(1);
    }
    // The damage takes the newest turn, and all that the first host has heard of the second since.
    cell.lose_from_turn(a, turns);
    cell.cut_off.clear();
    come_back(&mut cell, b, RestoredAndRebooted, &backup);
    [a, c].into_iter().for_each(|host| cell.start(host));
    assert_waits_for_the_command(&mut cell, &hosts, id);
}

/// Moves every group from hosts 1 to 3 onto hosts 4 to 6, and then cuts the power.
fn move_away(cell: &mut Cell) {
    for host in (1..=3).map(NodeId) {
        cell.call(NodeId(4), Call::GiveUp { host, given_up: true }).unwrap();
    }
    cell.run_ms(20_000);
    assert!((1..=3).all(|host| cell.overview(NodeId(host)).groups.is_empty()));
    (1..=6).for_each(|host| cell.stop(NodeId(host)));
}

fn grow_to_six(cell: &mut Cell) {
    cell.disks.extend((4..=6).map(|host| (NodeId(host), Disk::default())));
    (4..=6).for_each(|host| cell.start(NodeId(host)));
    cell.run_ms(5000);
}

#[test]
fn former_hosts_on_backups_wait_for_the_hosts_that_the_group_may_have_moved_to() {
    let mut cell = Cell::new(3);
    let (id, former) = cell.play();
    grow_to_six(&mut cell);
    let backups = cell.disks.clone();
    move_away(&mut cell);
    former
        .iter()
        .for_each(|&host| come_back(&mut cell, host, RestoredAndRebooted, &backups[&host]));
    cell.run_ms(8000);
    assert!(!is_led(&mut cell, &former, id));

    (4..=6).for_each(|host| cell.start(NodeId(host)));
    let before = cell.turns.len();
    cell.run_ms(5000);
    assert!(cell.turns.len() > before + 10);
}

#[test]
fn a_power_cut_with_one_wiped_disk_does_not_wait_for_an_unrelated_dead_host() {
    let mut cell = Cell::new(5);
    let (_, hosts) = cell.play();
    let dead = (1..=5).map(NodeId).find(|host| !hosts.contains(host)).unwrap();
    cell.disks.insert(hosts[0], Disk::default());
    (1..=5).for_each(|host| cell.start(NodeId(host)));
    cell.stop(dead);
    let before = cell.turns.len();
    cell.run_ms(5000);
    assert!(cell.turns.len() > before + 10);
}

/// Every disk and every memory is as after a power cut at the time of the backups.
#[test]
fn backups_that_are_newer_than_anything_a_witness_has_heard_change_no_turn() {
    let mut cell = Cell::new(3);
    let (id, hosts, backups) = leave_the_third_behind(&mut cell, 0);
    (0..2).for_each(|at| come_back(&mut cell, hosts[at], RestoredAndRebooted, &backups[at]));
    assert_is_cut_off(&mut cell, id);
}

/// One player lost contact as the backups were made, and only that one returns. The hosts and that player
/// see just what they do after a power cut at that moment, from which the match must resume without the rest.
#[test]
#[should_panic(expected = "the match goes on without turns that were delivered")]
fn backups_change_no_turn_though_no_player_who_had_the_later_ones_returns() {
    let mut cell = Cell::new(3);
    let (id, hosts) = cell.play();
    let (backups, had) = (cell.disks.clone(), cell.turns.len());
    cell.run_ms(3000);
    cell.turns.truncate(had);
    cell.players_stay_away = true;
    hosts.iter().for_each(|&host| come_back(&mut cell, host, RestoredAndRebooted, &backups[&host]));
    cell.run_ms(5000);
    cell.claim(cell.raft_leaders(id)[0], Seat(0), Some(had as u32));
    cell.run_ms(45_000);
    assert!(cell.turns.len() <= had + 1, "the match goes on without turns that were delivered");
}

/// Every disk that runs is as after a power cut of the cell when it had three hosts.
#[test]
fn backups_from_before_the_cell_grew_change_no_turn() {
    let mut cell = Cell::new(3);
    let (id, former) = cell.play();
    let backups = cell.disks.clone();
    grow_to_six(&mut cell);
    move_away(&mut cell);
    cell.disks = backups;
    former.iter().for_each(|&host| cell.start(host));
    assert_is_cut_off(&mut cell, id);
}

#[test]
fn a_late_copy_of_the_order_does_not_accept_a_second_loss() {
    let mut cell = Cell::new(3);
    let (id, hosts @ [a, b, _], _) = leave_the_third_behind(&mut cell, 0);
    let own = [a, b].map(|host| cell.disks[&host].clone());
    let wipe_two = |cell: &mut Cell| {
        [a, b].into_iter().for_each(|host| come_back(cell, host, Wiped, &Disk::default()));
        cell.run_ms(5000);
    };
    wipe_two(&mut cell);
    let view = cell.overview(a).groups.into_iter().find(|view| view.id == id.group()).unwrap();
    let command = Call::AsOf(view.term, Box::new(Call::AcceptDamage(id.group())));
    (0..2).for_each(|at| come_back(&mut cell, hosts[at], RestoredAndRebooted, &own[at]));
    cell.run_ms(8000);
    assert!(is_led(&mut cell, &hosts, id));
    wipe_two(&mut cell);
    assert!(matches!(cell.call(a, command), Err(Refusal::NoEffect(_))));
    assert!(is_stopped(&mut cell, &hosts, id));
}

#[test]
fn a_match_is_cut_off_at_a_learners_log_if_the_loss_of_all_its_voters_logs_is_accepted() {
    let mut cell = Cell::new(4);
    let (id, voters) = cell.play();
    let hosts = [1, 2, 3, 4].map(NodeId);
    let learner = hosts.into_iter().find(|host| !voters.contains(host)).unwrap();
    cell.call(voters[0], Call::GiveUp { host: voters[2], given_up: true }).unwrap();
    let has_joined = |cell: &mut Cell| {
        let mut views = cell.overview(learner).groups.into_iter();
        views.any(|view| view.id == id.group() && view.role == Role::Follower)
    };
    while !has_joined(&mut cell) {}
    voters.into_iter().for_each(|host| come_back(&mut cell, host, Wiped, &Disk::default()));
    assert_waits_for_the_command(&mut cell, &hosts, id);
}

#[test]
fn a_witness_is_believed_however_often_two_backups_have_restarted_while_it_was_down() {
    for bootstraps_groups in [false, true] {
        let mut cell = Cell::new(3);
        let (id, hosts @ [a, b, c], backups) = leave_the_third_behind(&mut cell, 2000);
        cell.stop(c);
        (0..2).for_each(|at| come_back(&mut cell, hosts[at], RestoredAndRebooted, &backups[at]));
        for _ in 0..12 {
            cell.run_ms(600);
            if bootstraps_groups {
                cell.call(a, Call::Allocate).unwrap();
            }
            [a, b].into_iter().for_each(|host| cell.start(host));
        }
        cell.restart(c);
        assert_waits_for_the_command(&mut cell, &hosts, id);
    }
}

#[test]
fn a_group_goes_on_by_itself_when_two_hosts_get_their_own_disks_back() {
    let mut cell = Cell::new(3);
    let (id, hosts @ [a, b, _]) = cell.play();
    let own = [a, b].map(|host| cell.disks[&host].clone());
    [a, b].into_iter().for_each(|host| come_back(&mut cell, host, Wiped, &Disk::default()));
    cell.run_ms(5000);
    assert!(is_stopped(&mut cell, &hosts, id));
    (0..2).for_each(|at| come_back(&mut cell, hosts[at], RestoredAndRebooted, &own[at]));
    cell.run_ms(8000);
    assert!(is_led(&mut cell, &hosts, id));
}

#[test]
fn a_key_group_whose_three_disks_were_wiped_is_replaced_only_after_init() {
    let mut cell = Cell::new(6);
    let (hosts, holders) =
        ((1..=6).map(NodeId), cell.overview(NodeId(1)).groups.remove(0).replicas);
    let claim = |cell: &mut Cell, serial| {
        let candidate = MatchId::new(CellId(0), GroupId([1; _]), serial);
        let call = Call::Claim { key: Digest::of(b"key"), request: Digest::of(b""), candidate };
        hosts.clone().any(|host| cell.call(host, call.clone()) == Ok(Reply::Id(candidate)))
    };
    assert!(claim(&mut cell, 1));
    holders.iter().for_each(|&host| come_back(&mut cell, host, Wiped, &Disk::default()));
    cell.run_ms(15_000);
    assert!(!claim(&mut cell, 2) && cell.overview(NodeId(1)).awaits_init);
    let init = |as_of| Call::AsOf(as_of, Box::new(Call::Init));
    let late = cell.call(NodeId(1), init(0));
    assert!(matches!(late, Err(Refusal::NoEffect(_))), "it was given before the loss");
    let lost = cell.overview(NodeId(1)).key_generation;
    assert_eq!(cell.call(NodeId(1), init(lost.into())), Ok(Reply::Done));
    cell.run_ms(2000);
    assert!(claim(&mut cell, 2));
}

#[test]
fn the_doubts_of_new_hosts_end_although_a_host_has_been_given_up() {
    let mut cell = Cell::new(4);
    cell.call(NodeId(1), Call::GiveUp { host: NodeId(4), given_up: true }).unwrap();
    cell.disks.extend((5..=6).map(|host| (NodeId(host), Disk::default())));
    (5..=6).for_each(|host| cell.start(NodeId(host)));
    cell.run_ms(10_000);
    let unknown = MatchId::new(CellId(0), GroupId([1; _]), 1);
    assert_eq!(cell.call(NodeId(1), Call::Inspect(unknown)), Err(Refusal::NoSuchMatch));
}

/// The three that run see a power cut with one wiped disk, beside a dead host that never held the group.
#[test]
fn an_unwitnessed_backup_beside_a_wiped_disk_changes_no_turn_while_one_host_is_down() {
    let mut cell = Cell::new(4);
    let (id, hosts @ [a, b, c]) = cell.play();
    let replacement = (1..=4).map(NodeId).find(|host| !hosts.contains(host)).unwrap();
    cell.stop(c);
    let backup = cell.disks[&b].clone();
    cell.run_ms(40_000);
    cell.stop(replacement);
    come_back(&mut cell, a, Wiped, &backup);
    come_back(&mut cell, b, RestoredAndRebooted, &backup);
    cell.start(c);
    assert_is_cut_off(&mut cell, id);

    // Its log is the longer, and replaces nothing.
    let delivered = cell.turns.len();
    cell.start(replacement);
    cell.run_ms(15_000);
    assert!(cell.turns.len() == delivered && cell.overview(replacement).ready);
}

#[test]
fn a_run_on_empty_volumes_does_not_let_backups_pass() {
    for how in [Wiped, Restored] {
        let mut cell = Cell::new(3);
        let (id, hosts, backups) = leave_the_third_behind(&mut cell, 0);
        (0..2).for_each(|at| come_back(&mut cell, hosts[at], how, &Disk::default()));
        cell.run_ms(5000);
        (0..2).for_each(|at| come_back(&mut cell, hosts[at], Restored, &backups[at]));
        match how {
            Wiped => assert_is_cut_off(&mut cell, id),
            _ => assert_waits_for_the_command(&mut cell, &hosts, id),
        }
    }
}

/// Two hosts start on empty volumes in this way, and then get their own back without a reboot.
fn run_on_empty_volumes(how: Return) {
    let mut cell = Cell::new(3);
    let (id, hosts @ [a, b, _]) = cell.play();
    let own = [a, b].map(|host| cell.disks[&host].clone());
    [a, b].into_iter().for_each(|host| come_back(&mut cell, host, how, &Disk::default()));
    cell.run_ms(5000);
    assert!(is_stopped(&mut cell, &hosts, id));
    (0..2).for_each(|at| come_back(&mut cell, hosts[at], Restored, &own[at]));
    cell.run_ms(15_000);
    assert!(is_led(&mut cell, &hosts, id), "every disk is whole, and the group stands still");
    let before = cell.turns.len();
    cell.run_ms(2000);
    assert!(cell.turns.len() > before + 10);
}

#[test]
fn a_group_goes_on_by_itself_when_two_hosts_get_their_own_disks_back_without_a_reboot() {
    run_on_empty_volumes(Restored);
}

/// The hosts see just what they do in the first case of `a_run_on_empty_volumes_does_not_let_backups_pass`.
#[test]
fn a_group_goes_on_by_itself_when_two_machines_that_booted_on_empty_volumes_get_their_own_back() {
    run_on_empty_volumes(Wiped);
}

#[test]
fn a_match_that_only_two_wiped_disks_held_is_not_denied_after_an_order_for_another_group() {
    let mut cell = Cell::new(3);
    let hosts @ [a, b, c] = [1, 2, 3].map(NodeId);
    let key_group = cell.overview(c).groups[0].id;
    cell.stop(c);
    cell.run_ms(1000);
    let (id, _) = cell.play();
    [a, b].into_iter().for_each(|host| come_back(&mut cell, host, Wiped, &Disk::default()));
    cell.restart(c);
    cell.run_ms(8000);
    assert_eq!(cell.call(c, Call::Inspect(id)), Err(Refusal::NotLeader { hint: None }));
    cell.call(c, Call::AcceptDamage(key_group)).unwrap();
    cell.run_ms(20_000);
    let is_denied = |host| cell.call(host, Call::Inspect(id)) == Err(Refusal::NoSuchMatch);
    assert!(!hosts.into_iter().any(is_denied), "a match that never ended is said not to exist");
}

/// No disk forgets anything. A group waits for its third host, while the other two reboot again and
/// again, and take part in a new group each time.
fn reboot_beside_a_waiting_group(reboots: usize) {
    let mut cell = Cell::new(3);
    let (id, hosts @ [a, b, c]) = cell.play();
    cell.stop(c);
    for _ in 0..reboots {
        [a, b].into_iter().for_each(|host| cell.start(host));
        cell.run_ms(600);
        cell.call(a, Call::Allocate).unwrap();
        assert!(!is_led(&mut cell, &[a, b], id));
    }
    [a, b].into_iter().for_each(|host| cell.start(host));
    cell.restart(c);
    cell.run_ms(15_000);
    assert!(is_led(&mut cell, &hosts, id), "every disk is whole, and the group stands still");
}

#[test]
fn a_waiting_group_goes_on_by_itself_after_two_hosts_have_rebooted_seven_times() {
    reboot_beside_a_waiting_group(7);
}

#[test]
fn a_waiting_group_goes_on_by_itself_after_two_hosts_have_rebooted_eight_times() {
    reboot_beside_a_waiting_group(8);
    reboot_beside_a_waiting_group(40);
}

/// Without a reboot, the hosts found two more cells on empty disks, one after the other. Then they get these.
fn found_other_cells_and_return(cell: &mut Cell, hosts: [NodeId; 3], disks: [Disk; 3]) {
    for _ in 0..2 {
        hosts.into_iter().for_each(|host| come_back(cell, host, Restored, &Disk::default()));
        cell.run_ms(5000);
        assert!(cell.call(hosts[0], Call::Allocate).is_ok(), "no cell was founded");
    }
    hosts.into_iter().zip(disks).for_each(|(host, disk)| come_back(cell, host, Restored, &disk));
}

#[test]
fn a_cell_goes_on_by_itself_after_its_hosts_have_founded_another_elsewhere() {
    for has_rebooted in [false, true] {
        let mut cell = Cell::new(3);
        let (_, hosts) = cell.play();
        let own = hosts.map(|host| cell.disks[&host].clone());
        cell.disks.values_mut().filter(|_| has_rebooted).for_each(|disk| disk.marker = None);
        found_other_cells_and_return(&mut cell, hosts, own);
        let before = cell.turns.len();
        cell.run_ms(8000);
        assert!(cell.turns.len() > before + 10, "it stands still");
    }
}

#[test]
fn backups_do_not_pass_after_their_hosts_have_founded_another_cell() {
    for has_rebooted in [false, true] {
        let mut cell = Cell::new(3);
        let (id, hosts) = cell.play();
        let backups = hosts.map(|host| cell.disks[&host].clone());
        cell.run_ms(1000);
        cell.disks.values_mut().filter(|_| has_rebooted).for_each(|disk| disk.marker = None);
        found_other_cells_and_return(&mut cell, hosts, backups);
        match has_rebooted {
            true => assert_is_cut_off(&mut cell, id),
            false => assert_waits_for_the_command(&mut cell, &hosts, id),
        }
    }
}

/// Nobody can tell a blank host that was never heard from one that has had the group and was wiped.
#[test]
fn one_backup_stops_no_group_that_was_founded_while_a_new_host_had_yet_to_start() {
    let [creator, restored, away, new] = [1, 2, 3, 4].map(NodeId);
    let mut cell = Cell::new(3);
    cell.stop(away);
    cell.call(creator, Call::GiveUp { host: away, given_up: true }).unwrap();
    cell.disks.insert(new, Disk::default());
    [creator, restored].into_iter().for_each(|host| cell.restart(host));
    cell.run_ms(5000);
    let backup = cell.disks[&restored].clone();
    let (id, _) = cell.play();

    come_back(&mut cell, restored, Restored, &backup);
    [creator, away, new].into_iter().for_each(|host| cell.restart(host));
    let before = cell.turns.len();
    cell.run_ms(10_000);
    assert!(!is_stopped(&mut cell, &[creator, restored, away, new], id));
    assert!(cell.turns.len() > before + 50);
}
