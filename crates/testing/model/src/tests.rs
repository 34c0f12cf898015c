//! Two cures that change no turn, and do not cure their issues. `journal/cures-that-change-turns.md` has both.

use crate::Draw::High;
use crate::Fault::Swap;
use crate::Proposal::Turn;
use crate::Source::Empty;
use crate::Step::{self, *};
use crate::scenarios::{decide, everything, led};
use crate::state::State;
use crate::{Scenario, Spec};
use stateright::Model;

fn after(steps: &[&[Step]]) -> State {
    let scenario = Scenario { opening: [led(), steps.concat()].concat(), ..everything() };
    Spec { scenario, without: None }.init_states().remove(0)
}

#[test]
fn a_seal_lacks_a_turn_whose_commit_was_announced() {
    let announced = decide(0, Turn, &[1]);
    assert_eq!(after(&[&announced]).processes[1].disk.log.commit, 3);
    let lost = [0, 1].map(|id| Fault(id, Swap(Empty, High)));
    let state = after(&[&announced, &[Deliver(0, 0)], &lost, &[Seal(2)]]);
    assert_eq!((state.seats[0].len(), state.archived.first().unwrap().len()), (2, 1));
}

#[test]
fn two_hosts_that_were_given_up_are_as_they_would_be_beside_a_dead_host() {
    let played_on = [decide(0, Turn, &[1]), vec![Deliver(0, 0)]].concat();
    let given_up = after(&[&[AcceptLoss(2, 0), AcceptLoss(2, 1), Seal(2)], &played_on]);
    assert_eq!(given_up.processes[..2], after(&[&played_on]).processes[..2]);
    assert!(given_up.seats[0].len() > given_up.archived.first().unwrap().len());
}
