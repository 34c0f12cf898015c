//! Operators' commands do what their outcomes say: raced, repeated, interrupted, and on both sides of a cut.

mod script;

use ironfield_sim::HostOrder::*;
use ironfield_sim::{Fault, Harm, Planned, Scenario, Tally, Target, repeat_command, run};
use script::*;

#[test]
fn a_success_is_done_and_a_refusal_changes_nothing_amid_any_faults() {
    let (mix, mut total) = ("plain,gentle,commands", Tally::default());
    for seed in 0..60 {
        total.merge(&run(&Scenario::mixed(seed, mix).unwrap()).unwrap_or_else(|violation| {
            panic!("seed {seed}: {violation}\n{} --mix {mix}", repeat_command(seed))
        }));
    }
    for what in ["commands done", "commands refused", "commands in doubt"] {
        assert!(total.get(what) > 20, "{total}");
    }
}

#[test]
fn a_refused_take_back_does_not_undo_the_order_that_it_races() {
    let host = Target::Machine(3);
    for order in [GiveUp, AcceptLoss, Decommission] {
        let tally = sweep(5, 20, |cell, step| {
            (cell.harm, cell.heal_at) = (Harm::WrongOrders, ms(7000));
            cell.faults = vec![
                fault(3000, Fault::Kill, host, 4000),
                fault(4000 + 10 * step, Fault::Command(order), host, 0),
                fault(4100, Fault::Command(TakeBack), host, 0),
            ];
        });
        assert!(tally.get("commands done") > 0 && tally.get("commands refused") > 0, "{tally}");
    }
}

/// The host that is cut off may accept a loss, since that is the way back when most are gone.
#[test]
fn a_refused_take_back_does_not_undo_a_loss_that_was_accepted_beyond_a_cut() {
    let host = Target::Machine(3);
    sweep(5, 30, |cell, _| {
        (cell.harm, cell.heal_at) = (Harm::WrongOrders, ms(9000));
        cell.faults = vec![
            fault(3000, Fault::Kill, host, 6000),
            fault(3000, Fault::IsolateFromServers, Target::Machine(4), 5000),
            fault(4000, Fault::Command(AcceptLoss), host, 0),
            fault(6000, Fault::Command(TakeBack), host, 0),
        ];
    });
}

/// Gives an order at 4 s, and these faults at each of many moments of its course.
fn interrupt(faults: impl Fn(u64) -> Vec<Planned>) {
    let tally = sweep(5, 20, |cell, step| {
        (cell.harm, cell.heal_at) = (Harm::WrongOrders, ms(11_000));
        cell.faults = faults(4000 + 20 * step);
        cell.faults.push(fault(4000, Fault::Command(GiveUp), Target::Machine(3), 0));
    });
    assert!(tally.get("commands in doubt") > 0, "{tally}");
}

/// The others then have the order already, and say that they had nothing to do.
#[test]
fn an_order_is_not_refused_if_its_arbiter_acts_and_dies_before_its_answer() {
    let slow = fault(3500, Fault::SlowSync(ms(200)), FOUNDER, 3000);
    interrupt(|at| vec![slow, fault(at, Fault::Kill, FOUNDER, 6000)]);
}

#[test]
fn an_order_is_not_done_if_every_host_stalls_before_it_acts() {
    interrupt(|at| {
        (0..5).map(|host| fault(at, Fault::Freeze, Target::Machine(host), 6000)).collect()
    });
}
