//! The one limit on the work that a cell's matches may bring, which every host keeps.
//!
//! The estimate of `headroom` comes from a few seconds, and misleads both ways. It is too low while matches are being
//! loaded and joined, so a low one refuses matches only while it lasts. It is too high just when there is nothing to spare:
//! a stalled cell looks idle, and full threads put several turns in each packet. So the limit rises only on evidence.
//!
//! All amounts here are seats' turns a second.

use crate::admission::capacity::Capacity;
use crate::admission::supply::Supply;
use ironfield_core_membership::load::NodeLoad;
use ironfield_protocol::Time;
use std::time::Duration;

/// The limit moves this often, so a host must look at its cell at least as often.
pub const STEP: Duration = Duration::from_secs(1);

/// A cell that holds less than this part of its estimate is idle. Too little of the estimate is then measured to mislead.
const IDLE_BELOW_ONE_IN: u64 = 16;

/// How long after a node's return the clients and groups have moved back to it.
const SETTLES_WITHIN: Duration = Duration::from_secs(30);

/// An estimate that stays above the limit for this long is believed. A stall shows in the efforts for five seconds.
const BELIEVED_AFTER: Duration = Duration::from_secs(15);

/// The limit then rises by this share of the estimate in each step.
const RISE_PERCENT: u64 = 1;

/// A match whose players come at once shows in the efforts within ten seconds, which span this many steps.
const STEPS_REMEMBERED: usize = 11;

#[derive(Default)]
pub struct Limit {
    /// An idle cell has none.
    kept: Option<Kept>,
    /// The oldest is first.
    steps: [Step; STEPS_REMEMBERED],
    next_step: Time,
}

#[derive(Clone, Copy, Default)]
struct Step {
    held: u64,
    /// The most that the cell then seemed able to carry.
    at_best: u64,
}

struct Kept {
    max: u64,
    /// The part of the cell's load that has been measured at some time. A stall does not lower it.
    proven: u64,
    settled_at: Time,
    believed_at: Time,
}

impl Limit {
    /// What this host tells the others, so that one which restarts need not begin again.
    pub fn kept(&self) -> Option<u64> {
        self.kept.as_ref().map(|it| it.max)
    }

    /// Follows the cell, and lowers the estimate in `capacity` to the limit.
    pub fn apply(&mut self, now: Time, nodes: &[NodeLoad], capacity: &mut Capacity) {
        let Some((estimate, resource)) = capacity.headroom.seat_turns_max else { return };
        let (held, measured) = (capacity.used.seat_turns, capacity.seat_turns_measured);
        let is_step = now >= self.next_step;
        if is_step {
            self.next_step = now + STEP;
            let at_best = capacity.headroom.if_all_were_measured(held).max(estimate);
            self.steps[0] = Step { held, at_best };
            self.steps.rotate_left(1);
        }
        let at_best = self.steps.iter().map(|it| it.at_best).fold(0, u64::max);
        match &mut self.kept {
            _ if IDLE_BELOW_ONE_IN * held < estimate => self.kept = None,
            None => {
                self.kept = Kept::begin(now, nodes, at_best.max(estimate), held);
                // A host that has just started did not see that load come.
                self.steps.iter_mut().for_each(|it| it.held = it.held.max(measured));
            }
            Some(kept) if is_step => {
                let newly_proven = kept.prove(held, measured);
                // A fault can last for days, so its peaks must not lower the limit either.
                if nodes.iter().any(|node| !node.serving) {
                    kept.settled_at = now + SETTLES_WITHIN;
                } else {
                    kept.max = kept.max.min(at_best);
                    kept.rise(now, estimate, newly_proven);
                }
            }
            Some(_) => {}
        }
        let max = self.kept().unwrap_or(estimate).min(estimate);
        capacity.headroom.seat_turns_max = Some((max, resource));
        // New seats may cost far more than they are charged. So half of the limit is measured before the rest is given out.
        capacity.paced_max = Some(self.steps[0].held + max / 2);
    }
}

impl Kept {
    /// Takes over the other hosts' limit if they have one. A host that is starting or cut off misses more of its cell
    /// than a failure would take, and its own view is not worth keeping.
    fn begin(now: Time, nodes: &[NodeLoad], own: u64, held: u64) -> Option<Kept> {
        let of_others = nodes.iter().filter_map(|node| node.load.as_ref()?.seat_turns_max).min();
        let own = Supply::of_cores(nodes).is_within_reserve().then_some(own);
        let (settled_at, believed_at) = (now, now + BELIEVED_AFTER);
        Some(Kept { max: of_others.or(own)?, proven: held, settled_at, believed_at })
    }

    /// Returns how much of the load has been measured for the first time.
    fn prove(&mut self, held: u64, measured: u64) -> u64 {
        let proven = self.proven.max(measured).min(held);
        proven.saturating_sub(std::mem::replace(&mut self.proven, proven))
    }

    fn rise(&mut self, now: Time, estimate: u64, newly_proven: u64) {
        if estimate <= self.max {
            self.believed_at = now + BELIEVED_AFTER;
        } else if now >= self.settled_at {
            let slow = if now >= self.believed_at { estimate * RISE_PERCENT / 100 } else { 0 };
            self.max = estimate.min(self.max + newly_proven + slow);
        }
    }
}
