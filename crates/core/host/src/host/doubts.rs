//! How a running host comes to doubt its disk, and when it stops.

use crate::host::state::Host;

impl Host {
    /// Acts on a witness's word that this host once saved more than this disk has. A replica that
    /// has recovered since has made up for it, and every other may have come further than it knows.
    pub(super) fn own_up(&mut self) {
        cov_mark::hit!(witness_showed_that_the_disk_is_old);
        tracing::warn!("other hosts have heard this one save more than its disk has: it is old");
        let cx = &mut self.cx;
        cx.wal.begin_doubt();
        let groups: Vec<_> = self.replicas.iter().map(|(id, _)| id).collect();
        for id in groups {
            if !cx.wal.notes.has_taken_part(id) {
                self.replicas.recover_in_doubt(id, cx);
            }
        }
        cx.wal.add_ages(&cx.cell.register.ages);
    }

    /// Ends the doubt once this host cannot lack a group without knowing.
    pub(super) fn review_doubt(&mut self) {
        let (cell, now) = (&self.cx.cell, self.cx.now);
        let Some(doubt) = self.cx.wal.doubt() else { return };
        // No group is older than its cell.
        let first = cell.register.key_group.as_ref().filter(|it| it.generation == 1);
        let is_founder =
            first.is_some_and(|it| doubt.since.contains(&it.founders.incarnations.of(cell.me)));
        // Once every replica in the cell has a leader, every group that counts on this host has
        // contacted it, unless that is an erased key group.
        let has_settled = cell.has_seen_its_key_group_led()
            && cell.hosts_not_lost().all(|host| cell.has_led_replicas_only(now, host));
        if is_founder || has_settled {
            self.cx.wal.end_doubt();
        }
    }
}
