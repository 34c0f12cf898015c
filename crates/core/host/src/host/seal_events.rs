//! Puts an event in the results feed for each group that an operator has sealed or given up.
//!
//! Such a group may have had matches that no remaining disk knows. They get no event of their own, so without this one
//! a backend would wait for their results for ever.

use crate::host::state::Host;
use crate::interface::Job;
use ironfield_protocol::format::Needs;
use ironfield_protocol::{GroupId, Time};
use std::time::Duration;

/// Every host tries until one succeeds. Each begins this much later than the one before it, so that the feed seldom
/// repeats the event.
const STAGGER: Duration = Duration::from_secs(3);

impl Host {
    pub(super) fn announce_seals(&mut self) {
        let (cell, now) = (&self.cx.cell, self.cx.now);
        let stopped = cell.register.sealed.union(&cell.register.untraced.given_up).copied();
        let groups =
            Vec::from_iter(stopped.filter(|it| !cell.register.announced_seals.contains(it)));
        // A host of format 3 would pass over the event, even for a reader that wants it.
        if groups.is_empty() || Needs::<4>::met_by(self.cx.formats.in_use).is_none() {
            self.periodic.announce_seals_at.take_if(|at| *at != Time::NEVER);
            return;
        }
        let earlier = cell.others().filter(|&it| it < cell.me && !cell.is_silent(now, it)).count();
        let at = self.periodic.announce_seals_at.get_or_insert(now + STAGGER * earlier as u32);
        if now >= *at {
            *at = Time::NEVER;
            self.cx.out.job(Job::AnnounceSeals(groups));
        }
    }

    pub(super) fn on_seals_announced(&mut self, groups: Vec<GroupId>, ok: bool) {
        self.periodic.announce_seals_at = (!ok).then_some(self.cx.now + STAGGER);
        if ok {
            self.cx.cell.register.announced_seals.extend(groups);
        }
    }
}
