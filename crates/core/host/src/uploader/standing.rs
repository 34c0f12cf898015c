//! Decides when a host that cannot use the archive lets others lead, so that they archive its matches.
//!
//! That helps only if they can, so they must show it: while any host's writes fail, every host keeps storing its record
//! in the archive. In an outage of the whole archive nobody moves, or the last host to notice it would lead every group.

use crate::cell::status::ArchiveUse;
use ironfield_protocol::Time;
use std::time::Duration;

/// For how long a stored record shows that this host reaches the archive. It stores one every 2 s when asked to.
const REACHES_FOR: Duration = Duration::from_secs(6);

/// For how long a match or a snapshot that was stored shows that the archive takes this host's writes.
const WRITES_FOR: Duration = Duration::from_secs(600);

/// For how long this host's writes must have failed while those of most others succeeded.
const FAILING_ALONE_FOR: Duration = Duration::from_secs(10);

/// A host that leads nothing has no results with which to try. So it leads again once it has stored its record for this long.
const STANDS_ASIDE_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Standing {
    reached_at: Option<Time>,
    written_at: Option<Time>,
    others_work_since: Option<Time>,
    aside_until: Time,
    is_aside: bool,
    own: ArchiveUse,
}

impl Standing {
    /// Notes that the archive has taken or given this host's record.
    pub fn on_record(&mut self, now: Time) {
        self.reached_at = Some(now);
    }

    pub(super) fn on_written(&mut self, now: Time) {
        (self.reached_at, self.written_at) = (Some(now), Some(now));
    }

    /// `others` is what the hosts that this one hears say of themselves.
    pub(super) fn review(&mut self, now: Time, failing_since: Option<Time>, others: &[ArchiveUse]) {
        let is_recent = |at: Option<Time>, time| at.is_some_and(|at| now - at < time);
        let reaches = is_recent(self.reached_at, REACHES_FOR);
        // Another host is of no help unless it gets further than this one.
        let needed = if reaches { ArchiveUse::Writes } else { ArchiveUse::Reaches };
        let working = others.iter().filter(|&&it| it >= needed).count();
        self.others_work_since =
            (2 * working > others.len()).then(|| self.others_work_since.unwrap_or(now));
        let has_lasted =
            |since: Option<Time>| since.is_some_and(|it| now - it >= FAILING_ALONE_FOR);
        if has_lasted(self.others_work_since)
            && (has_lasted(failing_since) || self.is_aside && !reaches)
        {
            if !self.is_aside {
                tracing::warn!(
                    "this host cannot write to the archive, though others can; it hands its groups to them"
                );
            }
            self.aside_until = now + STANDS_ASIDE_FOR;
        }
        self.is_aside = now < self.aside_until;
        self.own = match () {
            () if failing_since.is_some() || self.is_aside => ArchiveUse::Fails,
            () if !reaches => ArchiveUse::Unknown,
            () if is_recent(self.written_at, WRITES_FOR) => ArchiveUse::Writes,
            () => ArchiveUse::Reaches,
        };
    }

    /// Whether other hosts should lead in this one's place.
    pub fn is_aside(&self) -> bool {
        self.is_aside
    }

    /// What this host tells the others.
    pub fn own(&self) -> ArchiveUse {
        self.own
    }
}
