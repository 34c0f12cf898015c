//! How a running host comes to doubt its disk, and when it stops.

use crate::api::call::RecordWait;
use crate::host::state::Host;
use crate::interface::StoredRecord;
use crate::storage::doubt::Loss;
use crate::storage::witness::Reliance;
use crate::wire::PeerMessage;
use ironfield_protocol::NodeId;
use std::time::Duration;

/// A replica whose only peer has forgotten it is without a leader within this time.
const LEADERLESS_WITHIN: Duration = Duration::from_secs(1);

impl Host {
    /// Acts on a witness's word that this host once saved more than this disk has. A replica that
    /// has recovered since has made up for it, and every other may have come further than it knows.
    pub(super) fn own_up(&mut self) {
        cov_mark::hit!(witness_showed_that_the_disk_is_old);
        tracing::warn!(
            "this host's disk is behind what the store or the other hosts last saw of it, so it is old"
        );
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

    /// Reads from the store how far this host had come, or records there how far it has.
    pub(super) fn ask_witness(&mut self) {
        let (reliance, cx) = (self.reliance(), &mut self.cx);
        cx.witness.raise_due_age(cx.now, cx.config.record_due_within, &mut cx.wal);
        if let Some(job) = cx.witness.request(cx.now, cx.config.id, &cx.wal, reliance.awaits_repair)
        {
            cx.out.job(job);
        }
    }

    /// A store with a new mark may lack the matches that it took under the old one.
    pub(super) fn on_store_mark(&mut self, mark: Option<u64>) {
        let (witness, now) = (&mut self.cx.witness, self.cx.now);
        witness.is_store_doubted = mark.is_none();
        if mark.is_some_and(|new| witness.mark.replace(new).is_some_and(|old| old != new)) {
            self.replicas.leaders().for_each(|leader| leader.archive_again(now));
        }
    }

    fn reliance(&self) -> Reliance {
        let mut reliance = Reliance { awaits_repair: false, is_unproven: false };
        for (id, replica) in self.replicas.iter() {
            if replica.damage().is_some_and(|it| it.extent.open_ended) {
                reliance.awaits_repair = true;
            } else if replica.state().is_none() && self.cx.wal.holds(id) {
                reliance.is_unproven |= !self.cx.wal.notes.has_taken_part(id);
            }
        }
        reliance
    }

    /// Why this host's record in the store has yet to vouch for its disk, if a replica needs it to.
    pub(super) fn record_wait(&self) -> Option<RecordWait> {
        self.cx.witness.wait().filter(|_| self.reliance().is_unproven)
    }

    pub(super) fn on_witnessed(&mut self, stored: Option<StoredRecord>) {
        let (reliance, cx) = (self.reliance(), &mut self.cx);
        if let Some(register) =
            cx.witness.on_answer(cx.now, cx.config.id, &mut cx.wal, reliance, stored)
        {
            self.on_register(register);
        }
    }

    /// Ends the doubt once this host cannot lack a group without knowing.
    pub(super) fn review_doubt(&mut self) {
        let (cell, now) = (&self.cx.cell, self.cx.now);
        let Some(doubt) = self.cx.wal.doubt() else { return self.note_if_all_ids_are_checked() };
        // No group is older than its cell.
        let first = cell.register.key_group.as_ref().filter(|it| it.generation == 1);
        let is_founder =
            first.is_some_and(|it| doubt.since.contains(&it.founders.incarnations.of(cell.me)));
        // Once every replica in the cell has a leader, every group that counts on this host has
        // contacted it, unless that is an erased key group.
        let has_settled =
            cell.has_seen_its_key_group_led() && cell.has_led_replicas_everywhere(now);
        if is_founder || has_settled {
            let is_shared = doubt.is_shared && !cell.is_one_zone_with(&doubt.shared_with);
            if !is_founder && is_shared && doubt.loss != Loss::Unconfirmed {
                cov_mark::hit!(two_disks_forgot_together);
                tracing::warn!(
                    "two hosts lost data at once, so a whole group may be lost; see GroupsUntraced in the runbook"
                );
                self.cx.cell.register.untraced.note_loss(self.cx.config.id, self.cx.rng.u64(1..));
                self.save_register();
            }
            self.cx.wal.end_doubt();
        }
    }

    /// Only format 1 founded groups whose ids have no check. So once none is left, none ever will be.
    fn note_if_all_ids_are_checked(&mut self) {
        let cell = &mut self.cx.cell;
        if !cell.register.untraced.hosts_of_checked_ids.contains(&cell.me)
            && cell.has_seen_its_key_group_led()
            && cell.has_led_replicas_everywhere(self.cx.now)
            && cell.knows_only_checked_ids()
        {
            cell.register.untraced.hosts_of_checked_ids.insert(cell.me);
            self.save_register();
        }
    }

    /// Tells of this disk's loss each host that may have had the only other copy of a group. One that
    /// has since had a leader for each of its replicas had no such copy, unless it tells of a loss too.
    pub(super) fn share_doubt(&mut self) {
        let cx = &mut self.cx;
        let Some(doubt) = cx.wal.doubt().cloned() else { return };
        let is_calm = |host| cx.cell.has_led_replicas_only(cx.now, host, LEADERLESS_WITHIN);
        for host in cx.cell.others().filter(|host| !doubt.cleared.contains(host)) {
            if doubt.loss != Loss::Unconfirmed {
                cx.out.peer(host, &PeerMessage::Forgot(doubt.loss));
            }
            let may_be_new = cx.cell.get(host).is_some_and(|peer| peer.status.may_be_new);
            if !may_be_new && is_calm(host) && is_calm(cx.cell.me) {
                cx.wal.amend_doubt(|doubt| _ = doubt.cleared.insert(host));
            }
        }
    }

    pub(super) fn on_forgot(&mut self, host: NodeId, loss: Loss) {
        if self.cx.cell.register.departures.is_removed(host) {
            return;
        }
        self.cx.wal.amend_doubt(|doubt| {
            if loss == Loss::Undated || !doubt.cleared.contains(&host) {
                doubt.is_shared = true;
                doubt.shared_with.insert(host);
            }
        });
    }
}
