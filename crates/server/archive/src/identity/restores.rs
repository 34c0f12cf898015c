//! Keeps a folder that is known to be a backup from denying what no other folder can give back.
//!
//! Each time that a host learns that its disk is a backup, it draws a number for that *restore*. The other
//! folders make up for one restore. They may not if a second overlaps it, or if the host had last copies. The
//! host then denies nothing until an operator's order has named the number. So an order covers only a restore
//! that came before it.

use super::exposure::have_checked_each_other;
use super::verdict::Verdict;
use super::{State, Whereabouts};
use crate::store::Standing;
use crate::{Archive, Comparers, Keeper, with_failure_domains};
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A restore is remembered for this long after every host has compared folders with this one. The last of them
/// may be the witness that shows another disk to be old.
const LINGER: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Restore {
    pub number: u64,
    /// Whether the host may have passed for whole on this backup, since it learnt of it only after its start.
    is_late: bool,
}

impl Restore {
    pub fn new(is_late: bool) -> Restore {
        Restore { number: crate::random(), is_late }
    }
}

impl State {
    pub(super) fn begin_restore(&mut self, restore: Restore) {
        self.comparers = Comparers::unrecorded();
        (self.own.restore, self.is_restored_in_this_run) = (Some(restore), true);
        self.made_up_at = None;
    }

    pub(super) fn is_old(&self) -> bool {
        self.own.restore.is_some() || self.comparers.is_old()
    }

    /// The verdict on a folder that has the right mark. `heard` has the answers of this round, its own among them.
    pub(super) fn judge_restore(
        &mut self,
        me: NodeId,
        members: &[Keeper],
        heard: &BTreeMap<NodeId, Whereabouts>,
        lost: &[NodeId],
    ) -> Verdict {
        let members = with_failure_domains(members.into());
        let mut awaited = members.iter().filter(|it| it.id != me && !lost.contains(&it.id));
        // Another disk may yet be exposed. Its host must then find this restore, and not have been filled from it.
        let checkers = heard.iter().map(|(&host, it)| (host, &it.checkers));
        let are_all_checked = have_checked_each_other(checkers, lost);
        if let Some(restore) = self.own.restore.filter(|it| !self.roster.is_excused(me, it.number))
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
                    && (theirs.is_late || !self.comparers.include(host))
            };
            if self.roster.may_have_last_copies(me)
                || elsewhere.any(|it| heard.get(&it.id).is_some_and(|other| overlaps(it.id, other)))
            {
                self.made_up_at = None;
                return Verdict::Restored;
            }
            if !are_all_checked || awaited.clone().any(|it| !heard.contains_key(&it.id)) {
                self.made_up_at = None;
                return Verdict::Unheard;
            }
        }
        let is_made_up = are_all_checked
            && self.is_old()
            && members.len() > 1
            && awaited.all(|it| self.comparers.include(it.id));
        self.made_up_at = is_made_up.then(|| self.made_up_at.unwrap_or_else(Instant::now));
        if self.made_up_at.is_some_and(|at| at.elapsed() >= LINGER) {
            self.own.restore = None;
            // A lost host may never compare folders with this one, which must not count as old for ever.
            if let Comparers::Only { is_old, .. } = &mut self.comparers {
                *is_old = false;
            }
        }
        Verdict::Right
    }
}

impl Archive {
    /// Acts on a witness's word that the disk is old. What was compared before that proves nothing.
    /// Returns whether a restore begins.
    pub(super) fn own_up(&self) -> bool {
        let mut state = self.identity.state();
        if state.is_restored_in_this_run {
            return false;
        }
        if !self.store.is_folder() || !state.began_with_record {
            // A blank disk is no backup, though it may stand beside an earlier copy of its folder.
            if let Comparers::Only { is_old, .. } = &mut state.comparers {
                *is_old = true;
            }
            return false;
        }
        let restore = Restore::new(true);
        state.begin_restore(restore);
        if state.has_begun_life {
            state.roster.excuse(restore.number);
        }
        let mut standing = self.store.standing();
        if matches!(*standing, Standing::Confirmed(_)) {
            *standing = Standing::Filling { only_id: None };
        }
        drop((standing, state));
        self.monitor.renew_epoch();
        true
    }

    /// Whether this folder is a backup that may lack what it shared with `host` alone. It must not vouch for that
    /// one, whose own restore would then seem not to overlap this.
    pub(crate) fn awaits_copies_from(&self, host: NodeId) -> bool {
        let (state, me) = (self.identity.state(), self.store.host);
        state.own.restore.is_some_and(|it| !state.roster.is_excused(me, it.number))
            && !state.comparers.include(host)
            && !state.roster.are_covered(&[me, host])
    }

    /// The end of a sentence that begins "Host 1", while the others have yet to make up for a restore.
    pub(crate) fn restore_problem(&self) -> Option<String> {
        let waits = "is on a backup, and waits for every host whose loss is not accepted to compare folders with it";
        self.identity.state().own.restore.map(|_| waits.into())
    }

    /// Likewise, while the folder counts as old, or would after a restart. Another host's loss would then need an order.
    pub(crate) fn record_problem(&self) -> Option<String> {
        let state = self.identity.state();
        let saved = state.saved.as_ref();
        let is_saved = saved.is_some_and(|it| !it.comparers.is_old() && it.restore.is_none());
        (state.is_old() || !is_saved)
            .then(|| "has yet to record that its archive folder is whole".into())
    }
}
