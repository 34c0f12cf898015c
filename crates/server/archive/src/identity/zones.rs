//! Keeps the [covers](ironfield_core_archive::Covers) by which a whole zone can lose its folders.

use super::{Stage, State, Whereabouts};
use crate::store::Standing;
use crate::{Archive, Cell, Keeper, with_failure_domains};
use ironfield_protocol::NodeId;
use std::collections::BTreeMap;

impl Archive {
    /// Works out whether other zones have all that this host had, and all that the empty and the old among the
    /// `heard` folders had. If this one is empty, the `doubted` count as old.
    pub(super) fn review_covers(
        &self,
        state: &mut State,
        members: &[Keeper],
        heard: &BTreeMap<NodeId, Whereabouts>,
        doubted: &[NodeId],
    ) {
        // A host that is in doubt writes nothing, and may have yet to learn of the other zones.
        if *self.store.standing() != Standing::Doubted {
            state.roster.covers.review(&with_failure_domains(members.into()));
        }
        let has_lost = |it: &Whereabouts| {
            it.may_have_lost_folder() || it.restore.is_some() || it.comparers.is_old()
        };
        let is_doubted = |host| state.own.may_have_lost_folder() && doubted.contains(host);
        let others = heard.iter().filter(|(host, it)| has_lost(it) || is_doubted(host));
        let others = others.map(|(&host, _)| host);
        let all = Vec::from_iter(others.chain([self.store.host]));
        state.own.is_covered = state.roster.are_covered(&all);
    }

    /// Notes that all of this host's objects had enough copies among the `checked` hosts, at that stage.
    pub(crate) fn note_checked(&self, stage: Stage, checked: &[Keeper], keepers: &[Keeper]) {
        let is_whole = matches!(*self.store.standing(), Standing::Confirmed(_));
        let roster = &mut self.identity.state().roster;
        if is_whole && roster.note_checked(self.store.host, stage, checked, keepers) {
            self.identity.wake.notify_one();
        }
    }

    /// Whether hosts record covers. One of format 1 would write with no regard to zones.
    pub(crate) fn keeps_covers(&self, cell: &impl Cell) -> bool {
        self.store.is_folder() && cell.format().0 >= 2
    }

    /// The end of a sentence that begins "Host 1", until this host has every cover on its disk.
    pub(crate) fn cover_problem(&self, cell: &impl Cell) -> Option<String> {
        let keepers = self.keeps_covers(cell).then(|| with_failure_domains(cell.keepers()))?;
        let saved = &self.identity.state().own.roster;
        let owing =
            keepers.iter().find(|it| !it.is_leaving && saved.is_cover_owed(it.id, &keepers));
        owing.map(|it| format!("waits for host {} to check its copies in other zones", it.id))
    }
}
