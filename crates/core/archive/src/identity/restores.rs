//! Keeps a folder that is known to be a backup from denying what no other folder can give back.
//!
//! Each time that a host learns that its disk is a backup, it draws a number for that *restore*. The other
//! folders make up for one restore. They may not if a second overlaps it, or if the host had last copies. The
//! host then denies nothing until an operator's order has named the number. So an order covers only a restore
//! that came before it.

use super::provenance::{Restore, have_checked_each_other};
use super::state::Identity;
use super::verdict::{Verdict, Whereabouts};
use crate::keeper::{Keeper, with_failure_domains};
use crate::standing::Standing;
use ironfield_protocol::{NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};

impl Identity {
    /// The verdict on a folder that has the right mark. `heard` has the answers of this round, its own among them.
    pub(super) fn judge_restore(
        &mut self,
        now: Time,
        members: &[Keeper],
        heard: &BTreeMap<NodeId, Whereabouts>,
        lost: &[NodeId],
    ) -> Verdict {
        let (me, members) = (self.me(), with_failure_domains(members.into()));
        let mut awaited = members.iter().filter(|it| it.id != me && !lost.contains(&it.id));
        // Another disk may yet be exposed. Its host must then find this restore, and not be filled from it.
        let checkers = heard.iter().map(|(&host, it)| (host, &it.checkers));
        let are_all_checked = have_checked_each_other(checkers, lost);
        if let Some(restore) =
            self.provenance.restore().filter(|it| !self.roster.is_excused(me, it.number))
        {
            // Two hosts on one machine never have the only copies, nor do two of a zone that is covered.
            let machine = members.iter().find(|it| it.id == me).map(|it| &it.machine);
            let mut elsewhere = members.iter().filter(|it| {
                Some(&it.machine) != machine && !self.roster.are_covered(&[me, it.id])
            });
            // Two restores do not overlap if one host had filled the other before its own.
            let overlaps = |host, other: &Whereabouts| {
                let has_filled_it = other.comparers.include(me);
                let Some(theirs) = other.restore else {
                    return other.comparers.is_old() && !has_filled_it;
                };
                (restore.is_late || !has_filled_it)
                    && (theirs.is_late || !self.comparers().include(host))
            };
            if self.roster.may_have_last_copies(me)
                || elsewhere.any(|it| heard.get(&it.id).is_some_and(|other| overlaps(it.id, other)))
            {
                self.provenance.note_made_up(now, false);
                return Verdict::Restored;
            }
            if !are_all_checked || awaited.clone().any(|it| !heard.contains_key(&it.id)) {
                self.provenance.note_made_up(now, false);
                return Verdict::Unheard;
            }
        }
        let is_made_up = are_all_checked
            && self.provenance.is_old()
            && members.len() > 1
            && awaited.all(|it| self.comparers().include(it.id));
        self.provenance.note_made_up(now, is_made_up);
        Verdict::Right
    }

    /// Whether this folder is a backup that may lack what it shared with `host` alone. It must not vouch for that
    /// one, whose own restore would then seem not to overlap this.
    pub(crate) fn awaits_copies_from(&self, host: NodeId) -> bool {
        self.provenance.restore().is_some_and(|it| !self.roster.is_excused(self.me(), it.number))
            && !self.comparers().include(host)
            && !self.are_covered(&[self.me(), host])
    }

    /// Notes which `hosts` have told this run how far its disk had come, and whether that shows that it `is_old`.
    /// Returns whether a restore begins. No later run would be shown that again, so it must be remembered at once.
    pub fn on_disk_checked(&mut self, hosts: &BTreeSet<NodeId>, is_old: bool) -> bool {
        let is_news = is_old && self.own_up();
        self.provenance.note_checked_by(hosts);
        (self.prompts.identify, self.prompts.monitor) = (true, true);
        is_news
    }

    /// Acts on a witness's word that the disk is old. What was compared before that proves nothing.
    fn own_up(&mut self) -> bool {
        if self.provenance.is_restored_in_this_run() {
            return false;
        }
        if !self.is_folder() || !self.began_with_record {
            // A blank disk is no backup, though it may stand beside an earlier copy of its folder.
            self.provenance.set_old(true);
            return false;
        }
        let restore = Restore { number: self.rng.u64(..), is_late: true };
        self.provenance.begin_restore(restore);
        if self.has_begun_life {
            self.roster.excuse(restore.number);
        }
        if self.standing.is_confirmed() {
            self.standing = Standing::Filling { only_id: None };
        }
        self.prompts.renew_epoch = true;
        true
    }
}
