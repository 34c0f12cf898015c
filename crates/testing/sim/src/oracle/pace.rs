//! Checks how long a well-behaved client waits for a turn, under P8 (failover within 2 s), P10
//! (keeps the rate) and P11 (a slow player stalls nobody). It also checks P13 (late joiners catch
//! up). These checks apply only to runs whose faults come one at a time.

use super::{Verdict, require};
use crate::event_queue::ms;
use crate::overload::RECOVER_WITHIN;
use crate::scenario::FaultMode;
use crate::tally::{self, Tally};
use ironfield_protocol::Time;
use std::ops::Range;
use std::time::Duration;

/// How late a turn may be, beyond its period: with no fault, and then in the cases that follow.
const QUIET: Duration = ms(250);
const HANDOVER: Duration = ms(200);
const FAILOVER: Duration = ms(2000);

const CATCH_UP: Duration = ms(10_000);

pub struct Pace {
    fault_mode: FaultMode,
    /// When a machine failed or returned, and whether that was part of a drain.
    disruptions: Vec<(Time, bool)>,
    /// From the start of an overload until the cell must have recovered. It may be empty.
    excused: Range<Time>,
}

impl Pace {
    pub fn new(fault_mode: FaultMode) -> Pace {
        Pace { fault_mode, disruptions: Vec::new(), excused: Time::ZERO..Time::ZERO }
    }

    pub fn overloaded(&mut self, during: &Range<Duration>) {
        self.excused = Time::ZERO + during.start..Time::ZERO + during.end + RECOVER_WITHIN;
    }

    /// Returns how much of a wait counts. If it met an overload, only the part after the recovery does.
    fn unexcused(&self, from: Time, to: Time) -> Duration {
        if to > self.excused.start { to - from.max(self.excused.end) } else { to - from }
    }

    pub fn disturbed(&mut self, at: Time, planned: bool) {
        self.disruptions.push((at, planned));
    }

    pub fn undone(&mut self, at: Time) {
        self.disturbed(at, self.disruptions.last().is_some_and(|&(_, planned)| planned));
    }

    pub(super) fn check_join(&self, from: Time, to: Time, tally: &mut Tally) -> Verdict {
        if self.fault_mode == FaultMode::Overlapping {
            return Ok(());
        }
        tally.peak("ms to join at most", (to - from).as_millis() as u64);
        require("P13", self.unexcused(from, to) <= CATCH_UP, || {
            format!("a join took {:?}", to - from)
        })
    }

    /// Checks P10 (keeps the rate) over runs of turns, because gaps that each pass could add up.
    /// `behind` is the most by which a fault-free run that ends at `from` was late, and is updated
    /// to the same for `to`.
    pub(super) fn check_run(
        &self,
        (from, to): (Time, Time),
        period: Duration,
        behind: &mut Duration,
        tally: &mut Tally,
    ) -> Verdict {
        if self.fault_mode == FaultMode::Overlapping
            || self.disruptions_near(from, to).next().is_some()
        {
            *behind = Duration::ZERO;
            return Ok(());
        }
        *behind = (*behind + self.unexcused(from, to)).saturating_sub(period * 21 / 20);
        tally.peak("ms behind at most, with no fault", behind.as_millis() as u64);
        require("P10", *behind <= QUIET, || format!("a steady client fell {behind:?} behind"))
    }

    fn disruptions_near(&self, from: Time, to: Time) -> impl Iterator<Item = &(Time, bool)> {
        self.disruptions.iter().filter(move |&&(at, _)| at < to && from < at + FAILOVER)
    }

    pub(super) fn check(
        &self,
        from: Time,
        to: Time,
        period: Duration,
        tally: &mut Tally,
    ) -> Verdict {
        if !self.excused.is_empty() {
            tally.peak(
                "ms between turns at most, in an overload too",
                (to - from).as_millis() as u64,
            );
        }
        let late = self.unexcused(from, to).saturating_sub(period);
        tally.add("turns that were over 250 ms late", u64::from(late > QUIET));
        tally.peak("ms late at most, whatever the faults", late.as_millis() as u64);
        let is_noticeable = late > ms(30) && self.disruptions_near(from, to).next().is_none();
        tally.add("turns that were over 30 ms late, outside failovers", is_noticeable.into());
        if self.fault_mode == FaultMode::Overlapping || late <= ms(50) {
            return Ok(());
        }
        let near = || self.disruptions_near(from, to);
        let (promise, limit, peak) = match near().filter(|(_, planned)| !planned).count() as u32 {
            0 if near().count() > 0 => ("drain", HANDOVER, tally::LATE_IN_A_DRAIN),
            0 => ("P10", QUIET, tally::LATE_WITH_NO_FAULT),
            1 => ("P8", FAILOVER, tally::LATE_IN_A_FAILOVER),
            disruptions => ("P8", FAILOVER * disruptions, tally::LATE_IN_A_RETURN),
        };
        tally.peak(peak, late.as_millis() as u64);
        require(promise, late <= limit, || format!("a steady client's turn was {late:?} late"))
    }
}
