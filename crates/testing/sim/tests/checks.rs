//! Right answers and right waits that the checks must tell from wrong ones.

mod script;

use ironfield_protocol::Seat;
use ironfield_sim::OfficialStep::*;
use ironfield_sim::{Behaviour, Fault, Harm, Move, Target};
use script::*;

/// The hold takes 30 s, and the lobby then waits for its start timeout.
#[test]
fn a_lobby_with_a_no_show_starts_after_a_power_cut() {
    sweep(3, 3, |cell, _| {
        let plan = &mut cell.matches[0];
        (plan.spec.seats, plan.spec.start_timeout_s) = (3, 40);
        plan.players.push(Behaviour::Deserting);
        (cell.edges, cell.heal_at) = (vec![3], ms(4000));
        cell.faults = vec![
            fault(0, Fault::PowerLoss, Target::Machine(3), 3500),
            fault(3000, Fault::PowerCutOfAll, LEADER, 500),
        ];
    });
}

/// The player has been dropped, and returns just then to say that it leaves.
#[test]
fn an_assignment_that_crosses_the_return_of_the_seats_player_is_refused_and_then_obeyed() {
    let tally = sweep(3, 60, |cell, step| {
        let plan = &mut cell.matches[0];
        (plan.spec.seats, plan.spec.drop_after_s, plan.spec.turn_hz) = (3, 2, 2);
        plan.players.push(Behaviour::Cued);
        plan.steps = vec![
            (ms(9000), Cue(Seat(2), Move::Leave)),
            (ms(700 + 25 * step), Assign(Seat(2), Behaviour::Honest)),
        ];
        cell.edges = vec![3];
        cell.faults = vec![fault(3000, Fault::Kill, Target::Machine(3), 7000)];
    });
    assert!(tally.get("assignments that a return crossed") > 0, "{tally}");
}

#[test]
fn a_match_of_which_no_disk_had_a_trace_is_ended_and_archived_once_its_hosts_are_back() {
    let tally = sweep(5, 4, |cell, _| {
        (cell.harm, cell.edges) = (Harm::WrongOrders, vec![5]);
        for rank in 0..3 {
            cell.faults.push(fault(4000, Fault::PowerLoss, replica(rank), 10_000));
            cell.faults.push(fault(5000, Fault::AcceptLoss, replica(rank), 0));
        }
    });
    assert!(tally.get("lost matches that came back") > 0, "{tally}");
}

/// Their edge was cut off for the last 4 s, so the disks are the same if they are backups.
#[test]
#[should_panic(expected = "snapshots-confirm-nothing")]
fn players_who_were_behind_at_a_power_cut_play_on_though_one_is_gone() {
    sweep(3, 1, |cell, _| {
        cell.matches[0].spec.seats = 3;
        cell.matches[0].players.push(Behaviour::Deserting);
        cell.edges = vec![3];
        cell.faults = vec![
            fault(4000, Fault::IsolateFromServers, Target::Machine(3), 4500),
            fault(8000, Fault::PowerCutOfAll, LEADER, 500),
        ];
    });
}

/// Its absence would end the match, so it is awaited for ten minutes.
#[test]
fn a_decided_match_ends_after_a_power_cut_from_which_its_last_player_never_returns() {
    let tally = sweep(3, 3, |cell, _| {
        let plan = &mut cell.matches[0];
        plan.players = vec![Behaviour::Cued, Behaviour::Silent, Behaviour::Deserting];
        plan.spec.seats = 3;
        plan.steps = vec![(ms(3000), Cue(Seat(0), Move::Finish)), (ms(3000), Decide)];
        cell.faults = vec![fault(5000, Fault::PowerCutOfAll, LEADER, 500)];
    });
    assert!(tally.get("faults: skipped time") > 0);
}
