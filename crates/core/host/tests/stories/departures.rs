//! Hosts that leave for good, and those that come to have their ids.

use crate::cell::{Cell, Disk, create_call};
use ironfield_core_host::{Call, Health, Input, Member, Obstacle, Refusal, RemovalCase, Reply};
use ironfield_protocol::NodeId;

fn settled(hosts: u32) -> Cell {
    let mut cell = Cell::new(hosts);
    cell.run_ms(5000);
    cell
}

/// Removes `host` if the answers of the `asked` hosts allow that.
pub fn remove(cell: &mut Cell, host: NodeId, asked: &[NodeId]) -> Result<(), Obstacle> {
    remove_given(cell, host, asked, Vec::new())
}

/// The same, where its last list of the running hosts shows that they have all restarted.
pub fn remove_after_restarts(
    cell: &mut Cell,
    host: NodeId,
    asked: &[NodeId],
) -> Result<(), Obstacle> {
    remove_given(cell, host, asked, vec![asked.to_vec()])
}

fn remove_given(
    cell: &mut Cell,
    host: NodeId,
    asked: &[NodeId],
    restarted: Vec<Vec<NodeId>>,
) -> Result<(), Obstacle> {
    let answers = Vec::from_iter(asked.iter().map(|&it| (it, cell.overview(it))));
    let cores = answers.iter().map(|(id, core)| (*id, core)).collect();
    let case = RemovalCase { host, asked: asked.to_vec(), cores, restarted };
    case.obstacle().map_or(Ok(()), Err)?;
    cell.call(asked[0], case.call()).unwrap();
    cell.run_ms(100);
    Ok(())
}

fn start_blank(cell: &mut Cell, hosts: &[NodeId]) {
    for &host in hosts {
        let marker = cell.disks[&host].marker.clone();
        cell.disks.insert(host, Disk { marker, ..Disk::default() });
        cell.restart(host);
    }
}

fn hosts_but(cell: &Cell, gone: &[NodeId]) -> Vec<NodeId> {
    cell.disks.keys().copied().filter(|it| !gone.contains(it)).collect()
}

#[test]
fn blank_disks_under_removed_ids_are_in_service_and_have_lost_nothing_until_they_are_wiped() {
    let (mut cell, extra) = (settled(5), [4, 5].map(NodeId));
    for host in extra {
        let Ok(Reply::Id(id)) = cell.call(host, Call::Allocate) else { panic!("no id") };
        cell.call(host, create_call(id, Default::default())).unwrap();
    }
    for (gone, host) in extra.into_iter().enumerate() {
        let running = hosts_but(&cell, &extra[..gone]);
        cell.call(NodeId(1), Call::Decommission(host)).unwrap();
        assert!(matches!(remove(&mut cell, host, &running), Err(Obstacle::Groups(_))));
        cell.run_ms(8000);
        remove(&mut cell, host, &running).unwrap();
        assert!(cell.is_removed(host));
    }
    start_blank(&mut cell, &extra);
    cell.run_ms(10_000);
    let overview = cell.overview(NodeId(1));
    assert_eq!(Vec::from_iter(overview.hosts.iter().map(|it| it.health)), [Health::Up; 5]);
    assert_eq!(overview.untraced, 0);

    start_blank(&mut cell, &extra);
    cell.run_ms(10_000);
    assert_ne!(cell.overview(NodeId(1)).untraced, 0);
}

#[test]
fn hosts_that_died_in_turn_are_removed_after_a_power_cut_and_stop_on_their_old_disks() {
    let mut cell = settled(5);
    let (id, [a, b, c]) = cell.play();
    let staying = hosts_but(&cell, &[b, c]);
    for host in [b, c] {
        cell.stop(host);
        cell.run_ms(40_000);
    }
    staying.iter().for_each(|&host| cell.start(host));
    cell.run_ms(35_000);
    assert_eq!(cell.raft_leaders(id), [], "the group waits for one of the two");
    assert_eq!([b, c].map(|host| remove(&mut cell, host, &staying)), [Ok(()), Ok(())]);
    for &host in &staying {
        cell.give(host, Input::Roster(staying.iter().copied().map(Member::unknown).collect()));
    }
    cell.run_ms(8000);
    cell.watch(id, a);

    [b, c].into_iter().for_each(|host| cell.restart(host));
    let before = cell.turns.len();
    cell.run_ms(5000);
    assert!([b, c].iter().all(|&it| cell.is_removed(it) && cell.hold_from(it, id).is_none()));
    assert!(cell.turns.len() > before + 10);
}

#[test]
fn two_hosts_that_may_have_played_on_by_themselves_block_each_others_removal() {
    let (mut cell, apart, staying) = (settled(5), [4, 5].map(NodeId), [1, 2, 3].map(NodeId));
    cell.cut_links.extend(apart.iter().flat_map(|&one| staying.map(|other| [one, other])));
    cell.run_ms(2000);
    let Ok(Reply::Id(id)) = cell.call(apart[0], Call::Allocate) else { panic!("no id") };
    cell.call(apart[0], create_call(id, Default::default())).unwrap();
    cell.run_ms(40_000);
    assert_eq!(remove(&mut cell, apart[0], &staying), Err(Obstacle::Silent(vec![apart[1]])));
}

#[test]
fn a_group_that_lost_turns_with_two_removed_hosts_does_not_go_on_beside_their_successors() {
    let mut cell = settled(6);
    let (id, [a, b, c]) = cell.play();
    let staying = hosts_but(&cell, &[a, b, c]);
    cell.stop(c);
    cell.run_ms(1000);
    [a, b].into_iter().for_each(|host| cell.stop(host));
    cell.run_ms(1000);
    for host in [a, b, c] {
        cell.call(staying[0], Call::AcceptLoss(host)).unwrap();
    }
    // The key group may still name them, which is beside the point here.
    for host in [a, b] {
        let removal = Call::Remove { host, was_lost: true };
        cell.call(staying[0], Call::AsOf(1, Box::new(removal))).unwrap();
    }
    cell.run_ms(1000);
    start_blank(&mut cell, &[a, b]);
    cell.run_ms(20_000);
    assert!(!cell.overview(a).is_in_doubt && !cell.overview(b).is_in_doubt);
    cell.restart(c);
    cell.run_ms(20_000);
    assert_eq!(cell.call(c, Call::Inspect(id)), Err(Refusal::LogLost(id.group())));
}

#[test]
fn taking_a_host_back_calls_its_decommissioning_off_and_a_late_removal_is_refused() {
    let (mut cell, first, host) = (settled(4), NodeId(1), NodeId(4));
    cell.call(first, Call::Decommission(host)).unwrap();
    assert!(cell.call(first, Call::Decommission(NodeId(3))).is_err(), "two would stay");
    assert_eq!(cell.overview(NodeId(2)).departures.requested, [host]);
    for given_up in [false, true] {
        cell.call(NodeId(2), Call::GiveUp { host, given_up }).unwrap();
    }
    cell.run_ms(2000);
    assert_eq!(cell.overview(first).departures.requested, []);
    let removal = Call::Remove { host, was_lost: false };
    assert!(cell.call(first, Call::AsOf(1, Box::new(removal))).is_err());
}

#[test]
fn a_removal_waits_until_enough_hosts_can_record_it_and_then_outlasts_a_wipe() {
    for are_taken_for_lost in [false, true] {
        let (mut cell, first, host) = (settled(5), NodeId(1), NodeId(4));
        let down = hosts_but(&cell, &[first, host]);
        cell.call(first, Call::Decommission(host)).unwrap();
        cell.run_ms(8000);
        down.iter().for_each(|&it| cell.stop(it));
        cell.run_ms(1000);
        for &lost in down.iter().filter(|_| are_taken_for_lost) {
            cell.call(first, Call::AcceptLoss(lost)).unwrap();
        }
        assert!(remove(&mut cell, host, &[first, host]).is_err(), "one disk alone has the removal");

        down.iter().for_each(|&it| cell.restart(it));
        cell.run_ms(5000);
        cell.stop(host);
        cell.run_ms(1000);
        let staying = hosts_but(&cell, &[host]);
        remove(&mut cell, host, &staying).unwrap();
        start_blank(&mut cell, &[first]);
        cell.restart(host);
        cell.run_ms(5000);
        assert!(cell.is_removed(host));
    }
}

#[test]
fn a_former_members_list_does_not_let_a_voter_of_a_leaderless_group_be_removed() {
    let mut cell = settled(6);
    let (id, mut members) = cell.play();
    members.sort();
    let [a, b, former] = members;
    let others = hosts_but(&cell, &[former]);
    cell.cut_links.extend(others.iter().map(|&other| [former, other]));
    cell.run_ms(40_000);
    let view = cell.overview(a).groups.into_iter().find(|it| it.id == id.group()).unwrap();
    let heir = view.replicas.into_iter().find(|it| !members.contains(it)).unwrap();
    cell.stop(heir);
    cell.cut_links.extend([[a, b]]);
    cell.run_ms(40_000);
    assert_eq!(cell.raft_leaders(id), []);

    let asked = hosts_but(&cell, &[heir]);
    let answers = Vec::from_iter(asked.iter().map(|&it| cell.overview(it)));
    let cores = asked.iter().copied().zip(&answers).collect();
    // No host has restarted since it died.
    let case = RemovalCase { host: heir, asked, cores, restarted: vec![Vec::new()] };
    assert_eq!(case.obstacle(), Some(Obstacle::Groups(1)));
}

#[test]
fn a_host_that_a_cut_off_one_last_saw_empty_is_not_removed_with_a_groups_last_log() {
    let mut cell = settled(8);
    let mut empty = hosts_but(&cell, &[NodeId(1)]);
    empty.retain(|&it| cell.overview(it).groups.is_empty());
    let apart = empty[0];
    let others = hosts_but(&cell, &[apart]);
    cell.cut_links.extend(others.iter().map(|&other| [apart, other]));
    cell.run_ms(2000);
    let (_, members) = cell.play();
    let last = members.into_iter().find(|it| empty.contains(it)).unwrap();
    cell.stop(last);
    start_blank(&mut cell, &Vec::from_iter(members.into_iter().filter(|&it| it != last)));
    cell.run_ms(40_000);
    let (running, in_touch) = (hosts_but(&cell, &[last]), hosts_but(&cell, &[last, apart]));
    for &host in &running {
        _ = cell.call(host, Call::GiveUp { host: last, given_up: true });
    }
    assert_eq!(remove(&mut cell, last, &in_touch), Err(Obstacle::Silent(vec![apart])));
    assert!(remove(&mut cell, last, &running).is_err(), "the last log is given up");
}

#[test]
fn a_host_that_has_been_removed_cannot_be_taken_back() {
    let (mut cell, first, host) = (settled(4), NodeId(1), NodeId(4));
    cell.call(first, Call::Decommission(host)).unwrap();
    cell.run_ms(8000);
    let all = hosts_but(&cell, &[]);
    remove(&mut cell, host, &all).unwrap();
    let answer = cell.call(first, Call::GiveUp { host, given_up: false });
    assert!(matches!(answer, Err(Refusal::Invalid(_))), "{answer:?}");
}

#[test]
fn a_cell_whose_founding_a_power_cut_undid_needs_no_init_after_two_hosts_are_replaced() {
    let (mut cell, hosts) = (Cell::default(), [1, 2, 3, 4, 5].map(NodeId));
    cell.disks.extend(hosts.map(|host| (host, Disk::default())));
    cell.sync_time = crate::ms(5);
    hosts.iter().for_each(|&host| cell.start(host));
    while !cell.has_proposal(hosts[0]) {
        cell.run_ms(1);
    }
    hosts.iter().for_each(|&host| cell.start(host));
    cell.run_ms(1000);
    for gone in 0..2 {
        cell.call(hosts[4], Call::Decommission(hosts[gone])).unwrap();
        cell.run_ms(1000);
        let running = Vec::from_iter(hosts[gone..].iter().copied().rev());
        remove(&mut cell, hosts[gone], &running).unwrap();
    }
    assert!(hosts[2..].iter().all(|&host| cell.overview(host).groups.is_empty()));
    start_blank(&mut cell, &hosts[..2]);
    cell.run_ms(15_000);
    assert!(hosts.iter().all(|&host| cell.overview(host).ready), "it still has no key group");
}

/// Hosts that do not hear each other each take one request too many. A new group then needs a host that is leaving.
#[test]
fn no_host_is_removed_while_it_may_be_given_a_new_group() {
    let (mut cell, hosts) = (settled(4), [1, 2, 3, 4].map(NodeId));
    let idle = *hosts.iter().find(|&&it| cell.overview(it).groups.is_empty()).unwrap();
    let others = hosts_but(&cell, &[idle]);
    cell.cut_off.extend(hosts);
    cell.call(others[0], Call::Decommission(idle)).unwrap();
    cell.call(others[1], Call::Decommission(others[2])).unwrap();
    cell.cut_off.clear();
    cell.run_ms(8000);
    let asked = [&others[..], &[idle]].concat();
    assert_eq!(remove(&mut cell, idle, &asked), Err(Obstacle::TooFewWouldStay));
    cell.call(others[0], Call::GiveUp { host: others[2], given_up: false }).unwrap();
    cell.run_ms(8000);
    assert_eq!(remove(&mut cell, idle, &asked), Ok(()));
}

/// It takes up the key group as soon as another host has heard the proposal.
#[test]
fn a_host_that_has_proposed_the_key_group_is_not_removed() {
    let (mut cell, hosts, founder) = (Cell::default(), [5, 4, 3, 2, 1].map(NodeId), NodeId(1));
    cell.disks.extend(hosts.map(|host| (host, Disk::default())));
    cell.loses_notices = true;
    hosts.iter().for_each(|&host| cell.start(host));
    cell.run_ms(1000);
    hosts.iter().for_each(|&it| _ = cell.call(it, Call::Decommission(founder)).unwrap());
    cell.run_ms(2000);
    assert!(cell.has_proposal(founder) && cell.overview(founder).groups.is_empty());
    assert_eq!(remove(&mut cell, founder, &hosts), Err(Obstacle::Groups(1)));
    cell.loses_notices = false;
    cell.run_ms(15_000);
    assert_eq!(remove(&mut cell, founder, &hosts), Ok(()));
}

#[test]
fn a_host_that_returns_while_it_is_being_removed_founds_no_group() {
    for (has_restarted, away_ms) in
        [false, true].into_iter().flat_map(|it| [(it, 0), (it, 330), (it, 660)])
    {
        let mut cell = settled(5);
        let is_idle = |&host: &NodeId| cell.overview(host).groups.is_empty();
        let host = (2..=5).map(NodeId).find(is_idle).unwrap();
        cell.cut_off.insert(host);
        cell.run_ms(1000);
        cell.call(NodeId(1), Call::Decommission(host)).unwrap();
        cell.run_ms(3000 + away_ms);
        if has_restarted {
            cell.restart(host);
        }
        cell.cut_off.clear();
        for _ in 0..300 {
            assert!(cell.call(host, Call::Allocate).is_err());
            assert_eq!(cell.overview(host).groups, []);
            cell.run_ms(5);
        }
    }
}

/// Cuts the first of two hosts off until the cell does without it, and then the second. The two reach each other.
fn cut_off_in_turn(cell: &mut Cell, apart: [NodeId; 2]) -> Vec<NodeId> {
    let staying = hosts_but(cell, &apart);
    cell.cut_off.insert(apart[0]);
    cell.run_ms(40_000);
    cell.cut_off = apart.into();
    cell.run_ms(40_000);
    cell.cut_off.clear();
    cell.cut_links.extend(apart.iter().flat_map(|&one| staying.iter().map(move |&it| [one, it])));
    staying
}

fn makes_a_match(cell: &mut Cell, host: NodeId) -> bool {
    let Ok(Reply::Id(id)) = cell.call(host, Call::Allocate) else { return false };
    cell.call(host, create_call(id, Default::default())).is_ok()
}

#[test]
fn hosts_that_can_be_removed_in_turn_make_no_match_when_they_meet_unseen() {
    let (mut cell, apart) = (settled(5), [4, 5].map(NodeId));
    let staying = cut_off_in_turn(&mut cell, apart);
    for _ in 0..100 {
        cell.run_ms(50);
        assert!(apart.iter().all(|&host| !makes_a_match(&mut cell, host)));
    }
    assert_eq!(apart.map(|host| remove(&mut cell, host, &staying)), [Ok(()), Ok(())]);
}

#[test]
fn hosts_that_have_parted_and_been_seen_together_again_block_each_others_removal() {
    cov_mark::check!(rift_closed);
    let (mut cell, apart) = (settled(5), [4, 5].map(NodeId));
    let staying = cut_off_in_turn(&mut cell, apart);
    let links = std::mem::take(&mut cell.cut_links);
    cell.run_ms(2000);
    cell.cut_links = links;
    cell.run_ms(2000);
    assert!(makes_a_match(&mut cell, apart[0]));
    cell.run_ms(40_000);
    assert_eq!(remove(&mut cell, apart[0], &staying), Err(Obstacle::Silent(vec![apart[1]])));
}

#[test]
fn a_host_is_not_removed_while_two_silent_ones_may_have_given_it_a_group() {
    let (mut cell, [host, a, b]) = (settled(7), [5, 6, 7].map(NodeId));
    let staying = hosts_but(&cell, &[host, a, b]);
    cell.cut_off.insert(host);
    cell.run_ms(40_000);
    cell.cut_off.clear();
    cell.cut_links
        .extend([host, a, b].iter().flat_map(|&one| staying.iter().map(move |&it| [one, it])));
    cell.run_ms(2000);
    assert!(makes_a_match(&mut cell, host));
    cell.run_ms(40_000);
    assert_eq!(remove(&mut cell, host, &staying), Err(Obstacle::Silent(vec![a, b])));
}

#[test]
fn in_format_3_hosts_that_were_cut_off_in_turn_block_each_others_removal() {
    let mut cell = Cell::configured(5, |it| it.format_max = ironfield_protocol::format::Format(3));
    cell.run_ms(5000);
    let apart = [4, 5].map(NodeId);
    let staying = cut_off_in_turn(&mut cell, apart);
    cell.run_ms(2000);
    assert!(makes_a_match(&mut cell, apart[0]));
    assert_eq!(remove(&mut cell, apart[0], &staying), Err(Obstacle::Silent(vec![apart[1]])));
    assert_eq!(remove(&mut cell, apart[1], &staying), Err(Obstacle::Silent(vec![apart[0]])));
}

#[test]
fn a_removal_that_is_held_up_until_its_host_is_back_in_service_is_refused() {
    let mut cell = settled(4);
    let all = hosts_but(&cell, &[]);
    let host = *all.iter().find(|&&it| cell.overview(it).groups.is_empty()).unwrap();
    let staying = hosts_but(&cell, &[host]);
    cell.stop(host);
    cell.run_ms(2000);
    cell.restart(host);
    cell.run_ms(2000);
    let late = Call::AsOf(0, Box::new(Call::Remove { host, was_lost: false }));
    assert!(matches!(cell.call(staying[0], late), Err(Refusal::Invalid(_))));
    cell.run_ms(2000);
    assert!(!cell.is_removed(host));
}
