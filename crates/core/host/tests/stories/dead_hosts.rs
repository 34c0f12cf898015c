//! What a cell does about dead hosts, as the control core decides it from these hosts' own reports.

use crate::cell::{Cell, Disk};
use crate::departures::remove;
use ironfield_core_control::health::evidence::Evidence;
use ironfield_core_control::health::report::NodeReport;
use ironfield_core_control::removal::Inquiry;
use ironfield_core_host::{Call, Input, Member, Obstacle};
use ironfield_protocol::api::{NodeState, NodeStatus, NodeVersion};
use ironfield_protocol::format::{Format, Needs};
use ironfield_protocol::{NodeId, NodeInfo};
use std::time::Duration;

const FOUNDERS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

/// Long enough for a silent host to be given up, and for its replicas to be made again.
const REPLACED_WITHIN_MS: u32 = 45_000;

fn playing(hosts: u32) -> Cell {
    let mut cell = Cell::new(hosts);
    cell.play();
    cell.run_ms(10_000);
    cell
}

/// The members' reports, if only the `running` hosts answer.
fn evidence(cell: &mut Cell, running: &[NodeId]) -> Evidence {
    let members = Vec::from_iter(cell.disks.keys().copied());
    let report = |id: NodeId| {
        let (machine, peer_address) = (id.to_string(), Some(format!("host-{id}:7001")));
        let info = NodeInfo { id, machine, peer_address, ..NodeInfo::default() };
        if !running.contains(&id) {
            return NodeReport::unanswered(info);
        }
        let version = Some(NodeVersion {
            format_in_use: cell.format(id),
            newest_format: Format::NEWEST,
            build: String::new(),
        });
        NodeReport {
            status: NodeStatus { info, version, state: NodeState::Ready, ..NodeStatus::default() },
            core: Some(cell.overview(id)),
            segments_verified: true,
            unix_s: Some(0),
            ..NodeReport::default()
        }
    };
    Evidence { reports: members.into_iter().map(report).collect() }
}

fn announce_members(cell: &mut Cell) {
    let member = |&id: &NodeId| Member { id, machine: id.to_string(), zone: String::new() };
    let roster = Vec::from_iter(cell.disks.keys().map(member));
    roster.iter().for_each(|host| cell.give(host.id, Input::Roster(roster.clone())));
}

fn start_blank(cell: &mut Cell, host: NodeId) {
    cell.disks.insert(host, Disk::default());
    cell.start(host);
    announce_members(cell);
}

fn report_destroyed(cell: &mut Cell, host: NodeId, running: &[NodeId]) {
    assert_eq!(evidence(cell, running).disbelief(host), None);
    let call = Call::Destroyed(Needs::met_by(Format::NEWEST).unwrap(), host);
    running.iter().for_each(|&it| _ = cell.call(it, call.clone()).unwrap());
}

/// Lets time pass, in which the cell seals the groups that have lost most of their disks.
fn heal_for_s(cell: &mut Cell, running: &[NodeId], seconds: u32) {
    for _ in 0..seconds {
        cell.run_ms(1000);
        for (group, term) in evidence(cell, running).groups_to_seal() {
            let order = Call::AsOf(term, Box::new(Call::AcceptDamage(group)));
            running.iter().for_each(|&host| _ = cell.call(host, order.clone()));
        }
    }
}

/// Two machines of three are destroyed, and blank ones take their ids.
fn is_match_aborted_by_itself(reports_both_first: bool) -> bool {
    let (mut cell, [survivor, first, second]) = (playing(3), FOUNDERS);
    [first, second].into_iter().for_each(|host| cell.stop(host));
    cell.run_ms(3000);
    report_destroyed(&mut cell, first, &[survivor]);
    heal_for_s(&mut cell, &[survivor], 3);
    if reports_both_first {
        report_destroyed(&mut cell, second, &[survivor]);
        heal_for_s(&mut cell, &[survivor], 3);
    }
    start_blank(&mut cell, first);
    heal_for_s(&mut cell, &[survivor, first], 3);
    if !reports_both_first {
        report_destroyed(&mut cell, second, &[survivor, first]);
        heal_for_s(&mut cell, &[survivor, first], 3);
    }
    start_blank(&mut cell, second);
    heal_for_s(&mut cell, &FOUNDERS, 40);
    !cell.prefixes.is_empty()
}

#[test]
#[should_panic(expected = "the group of two destroyed machines waits for an operator")]
fn a_group_is_sealed_though_a_successor_starts_before_the_second_destroyed_machine_is_reported() {
    assert!(is_match_aborted_by_itself(true));
    assert!(
        is_match_aborted_by_itself(false),
        "the group of two destroyed machines waits for an operator"
    );
}

/// Host 4 leaves the cell, and host 5 joins and dies. The other processes then restart in turn.
fn removal_after_a_rolling_restart(was_former_destroyed: bool) -> Result<(), Obstacle> {
    let (mut cell, [former, dead]) = (playing(4), [4, 5].map(NodeId));
    if was_former_destroyed {
        cell.stop(former);
        cell.run_ms(3000);
        report_destroyed(&mut cell, former, &FOUNDERS);
        cell.run_ms(15_000);
        remove(&mut cell, former, &FOUNDERS).unwrap();
    } else {
        cell.call(FOUNDERS[0], Call::Decommission(former)).unwrap();
        cell.run_ms(15_000);
        remove(&mut cell, former, &[1, 2, 3, 4].map(NodeId)).unwrap();
        cell.stop(former);
    }
    cell.disks.remove(&former);
    start_blank(&mut cell, dead);
    cell.run_ms(15_000);
    cell.stop(dead);
    cell.run_ms(REPLACED_WITHIN_MS);
    for host in FOUNDERS {
        cell.restart(host);
        cell.run_ms(5000);
    }
    cell.run_ms(REPLACED_WITHIN_MS);
    // The restarts have erased its lists of the hosts that ran beside it.
    remove(&mut cell, dead, &FOUNDERS)
}

#[test]
#[should_panic(expected = "a machine that was destroyed earlier keeps it: Err(Forgotten)")]
fn a_dead_host_is_removed_after_a_rolling_restart_though_an_earlier_one_was_destroyed() {
    assert_eq!(removal_after_a_rolling_restart(false), Ok(()));
    let removal = removal_after_a_rolling_restart(true);
    assert!(removal.is_ok(), "a machine that was destroyed earlier keeps it: {removal:?}");
}

/// Host 3 dies, and host 4 joins in its place. One host then reboots on its own disk.
fn obstacle_after_a_reboot_of(rebooted: NodeId) -> Option<Obstacle> {
    let (mut cell, dead, running) = (playing(3), NodeId(3), [1, 2, 4].map(NodeId));
    cell.stop(dead);
    cell.run_ms(3000);
    start_blank(&mut cell, NodeId(4));
    cell.run_ms(REPLACED_WITHIN_MS);
    cell.start(rebooted);
    cell.run_ms(10_000);
    cell.call(running[0], Call::Decommission(dead)).unwrap();
    cell.run_ms(REPLACED_WITHIN_MS);
    let (evidence, restarted) = (evidence(&mut cell, &running), vec![vec![rebooted]]);
    Inquiry { id: dead, evidence, testified: running.into(), restarted }.case().obstacle()
}

#[test]
#[should_panic(expected = "the replacement is said to have lost its data: Some(Outlived(")]
fn a_dead_host_is_decommissioned_though_its_replacement_has_rebooted() {
    assert_eq!(obstacle_after_a_reboot_of(NodeId(2)), None);
    let obstacle = obstacle_after_a_reboot_of(NodeId(4));
    assert!(obstacle.is_none(), "the replacement is said to have lost its data: {obstacle:?}");
}

/// Host 1 reboots, and host 2 dies this long after `health` has passed again. Returns whether the cell removes it.
fn is_next_host_removed(wait_ms: u32) -> bool {
    let (mut cell, all, running) = (playing(4), [1, 2, 3, 4].map(NodeId), [1, 3, 4].map(NodeId));
    let dead = NodeId(2);
    assert_eq!(evidence(&mut cell, &all).problems(), []);
    cell.start(all[0]);
    let passes = (0..300).any(|_| {
        cell.run_ms(100);
        evidence(&mut cell, &all).problems().is_empty()
    });
    assert!(passes, "`health` never passes");
    cell.run_ms(wait_ms);
    cell.stop(dead);
    cell.run_ms(2 * REPLACED_WITHIN_MS);
    let (evidence, restarted) = (evidence(&mut cell, &running), vec![Vec::new()]);
    let inquiry = Inquiry { id: dead, evidence, testified: running.into(), restarted };
    assert_eq!(inquiry.objection(), None);
    inquiry.is_abandoned(Duration::from_millis(REPLACED_WITHIN_MS.into()))
}

#[test]
#[should_panic(expected = "a reboot from before a passing health check keeps the dead host")]
fn a_host_that_dies_as_soon_as_health_passes_after_anothers_reboot_is_removed() {
    assert!(is_next_host_removed(10_000));
    assert!(
        is_next_host_removed(0),
        "a reboot from before a passing health check keeps the dead host"
    );
}
