//! Random walks, for a scenario that is too large to be searched to the end.
//!
//! A uniform choice of steps would spend every fault before the group had moved. So most steps are
//! messages, among a set of processes that changes now and then.

use crate::{Outcome, Spec};
use fastrand::Rng;
use stateright::Model;
use std::ops::Range;

const TRIES_PER_WALK: usize = 600;

impl Spec {
    /// Takes one walk for each seed, until one splits. A state is counted each time it is visited.
    pub fn walk(&self, seeds: Range<u64>) -> Outcome {
        let start = self.init_states().remove(0);
        let mut outcome = Outcome::default();
        for mut rng in seeds.map(Rng::with_seed) {
            let (mut state, mut path, mut running) = (start.clone(), Vec::new(), Vec::new());
            for tries in 0..TRIES_PER_WALK {
                if tries % 15 == 0 {
                    running = self.scenario.running.clone();
                    running.retain(|_| rng.u8(..4) > 0);
                }
                let mut steps = self.messages(&state, &running);
                if rng.u8(..6) == 0 {
                    let index = rng.usize(..self.scenario.allowances.len());
                    let allowance = &self.scenario.allowances[index];
                    let is_due = !allowance.is_of_faults() || rng.u8(..4) == 0;
                    if is_due && state.spent[index] < allowance.times {
                        steps = allowance.steps.clone();
                    }
                }
                rng.shuffle(&mut steps);
                let mut possible =
                    steps.into_iter().filter_map(|it| Some((it, self.next_state(&state, it)?)));
                let Some((step, next)) = possible.next() else { continue };
                state = next;
                path.push(step);
                outcome.states += 1;
                outcome.commits_after_its_faults |= self.has_committed_after_its_faults(&state);
                if self.has_split(&state) {
                    return Outcome { split: Some(path), ..outcome };
                }
            }
        }
        outcome
    }
}
