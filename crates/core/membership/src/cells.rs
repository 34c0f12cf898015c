//! The cells of the cluster. A cell that a node has once heard of stays in its view for good: it
//! can be recorded as retired, but a list that lacks it says nothing.

use crate::cell_record::{CellRecord, Stage};
use crate::member::Member;
use crate::ousted::Ousted;
use crate::view::{HOSTS_MIN, View};
use ironfield_protocol::{CellId, Identity, NodeId};
use std::sync::Arc;

impl View {
    /// How a call names `cell`, or one node of it.
    pub fn identity_of(&self, cell: CellId, node: Option<NodeId>) -> Identity {
        let me = self.me().identity();
        let recorded = || self.records.get(&cell)?.identity.founding;
        let founding = if cell == me.cell { me.founding } else { recorded() };
        Identity { cell, founding, node, ..me }
    }

    /// The cells that are known and not retired, with this node's own, in order.
    pub fn cells(&self) -> Vec<CellId> {
        let live = self.records.iter().filter(|(_, record)| !record.retired);
        let mut cells: Vec<_> = live.map(|(&cell, _)| cell).collect();
        if let Err(at) = cells.binary_search(&self.me().info.cell) {
            cells.insert(at, self.me().info.cell);
        }
        cells
    }

    /// The cells in which new matches may be placed.
    ///
    /// This node's cell is left out until it can be published, as every other cell leaves it out.
    /// The others may see it published before this node does.
    pub fn cells_for_matches(&self) -> Vec<CellId> {
        let (mut cells, own) = (self.cells(), self.me().info.cell);
        if cells.len() > 1 && self.record(own).is_none() && self.own_record().is_none() {
            cells.retain(|&cell| cell != own);
        }
        cells
    }

    /// The record to publish for this node's cell, once it is founded and can hold a group.
    pub fn own_record(&self) -> Option<CellRecord> {
        let identity = self.me().identity().any_node();
        let contacts = Vec::from_iter(self.hosts(identity.cell).into_iter().filter_map(|h| h.api));
        let is_fit = identity.founding.is_some() && contacts.len() >= HOSTS_MIN;
        let mut known = self.record(identity.cell).cloned().unwrap_or_default();
        // Only one host may change the region, so that hosts which disagree do not take turns.
        let is_lowest =
            self.hosts(identity.cell).first().map(|it| it.id) == Some(self.me().info.id);
        if let Some(region) =
            self.region_setting.as_ref().filter(|_| is_lowest || known.regions.is_empty())
        {
            known.regions.retain(|it| it != region);
            known.regions.push(region.clone());
        }
        let version = known.version.saturating_add(1);
        let is_provisional = !self.knows_a_confirmed_cell();
        is_fit.then_some(CellRecord { identity, contacts, version, is_provisional, ..known })
    }

    /// Whether there are sure to be no other cells: this node has heard of none, and knows its own
    /// cell well enough to say that nobody there follows etcd.
    pub fn is_only_cell(&self) -> bool {
        self.has_heard_a_host && self.has_no_sign_of_other_cells()
    }

    pub fn has_no_sign_of_other_cells(&self) -> bool {
        self.records.is_empty() && !self.entries().any(|it| !it.removed && it.has_registry)
    }

    /// This is false until etcd has told this process which cells there are, or else, if it cannot, a host has.
    pub fn knows_cells(&self) -> bool {
        let has_read_registry = self.me().has_registry && !self.awaits_registry;
        let goes_by_hosts = !self.me().has_registry || self.registry_error.is_some();
        has_read_registry
            || goes_by_hosts && self.has_heard_a_host && !self.records.is_empty()
            || self.is_only_cell()
    }

    /// Notes that `peer` has given its list of cells. That of a host which has yet to catch up says nothing.
    pub fn note_list_from(&mut self, peer: NodeId) -> bool {
        let is_founded = self.entries().any(|it| it.founding.is_some());
        let counts =
            self.entry(peer).is_some_and(|it| it.is_host() && it.founding.is_some() == is_founded);
        counts && !std::mem::replace(&mut self.has_heard_a_host, true)
    }

    pub fn records(&self) -> Vec<CellRecord> {
        self.records.values().cloned().collect()
    }

    pub fn record(&self, cell: CellId) -> Option<&CellRecord> {
        self.records.get(&cell)
    }

    pub fn is_retired(&self, cell: CellId) -> bool {
        self.record(cell).is_some_and(|record| record.retired)
    }

    /// Whether `cell` was retired before it had shown that all its matches were archived.
    pub fn is_lost(&self, cell: CellId) -> bool {
        self.is_retired(cell) && !matches!(self.stage(cell), Stage::Empty { .. })
    }

    pub fn retired_cells(&self) -> impl Iterator<Item = CellId> {
        self.records.keys().copied().filter(|&cell| self.is_retired(cell))
    }

    /// As [`CellRecord::regions`]. Until its own cell is listed, a node goes by the settings.
    pub fn regions(&self, cell: CellId) -> &[String] {
        match self.record(cell) {
            Some(record) => &record.regions,
            None if cell != self.me().info.cell => &[],
            None if self.region_of_hosts.is_some() => self.region_of_hosts.as_slice(),
            None => self.region_setting.as_slice(),
        }
    }

    /// The region that `cell` is in now, if it has one.
    pub fn region(&self, cell: CellId) -> Option<&str> {
        self.regions(cell).last().map(String::as_str)
    }

    pub fn stage(&self, cell: CellId) -> &Stage {
        self.record(cell).map_or(&Stage::Open, |record| &record.stage)
    }

    /// The cell that answers for the matches and the feed of `cell`: itself, until it is retired.
    pub fn heir_of(&self, cell: CellId) -> CellId {
        self.line_from(cell).find(|&cell| !self.is_retired(cell)).unwrap_or(self.me().info.cell)
    }

    /// The retired cells that have answered for the matches of `cell`, beginning with itself.
    pub fn former_holders(&self, cell: CellId) -> Vec<CellId> {
        self.line_from(cell).take_while(|&cell| self.is_retired(cell)).collect()
    }

    /// A cell, the one that retired it, and so on.
    fn line_from(&self, cell: CellId) -> impl Iterator<Item = CellId> {
        let next = |&cell: &CellId| self.record(cell)?.heir;
        // Two cells that were cut off from each other may each have retired the other.
        std::iter::successors(Some(cell), next).take(self.records.len() + 1)
    }

    /// The retired cells that this node's cell answers for.
    pub fn inherited_cells(&self) -> Vec<CellId> {
        self.retired_cells().filter(|&cell| self.heir_of(cell) == self.me().info.cell).collect()
    }

    /// Each retired cell, with the one that answers for it.
    pub fn heirs(&self) -> Vec<(CellId, CellId)> {
        self.retired_cells().map(|cell| (cell, self.heir_of(cell))).collect()
    }

    /// Whether this node knows of every retirement among another node's [`heirs`](Self::heirs) that concerns its cell.
    pub fn knows_its_inheritance(&self, heirs: &[(CellId, CellId)]) -> bool {
        heirs.iter().all(|&(cell, heir)| heir != self.me().info.cell || self.heir_of(cell) == heir)
    }

    /// Takes a list of cells from a peer or from the disk.
    pub fn merge_records(&mut self, records: Vec<CellRecord>) -> bool {
        records.into_iter().fold(false, |changed, it| changed | self.merge_record(it))
    }

    /// Takes in a record, unless a later one is known or it would give a number to a second cell.
    pub fn merge_record(&mut self, record: CellRecord) -> bool {
        let cell = record.identity.cell;
        let is_stranger = record.identity.check(self.identity_of(cell, None)).is_err();
        if is_stranger
            || !self.can_be_outbid(record.version)
            || self.record(cell).is_some_and(|known| !record.outranks(known))
        {
            return false;
        }
        if record.retired && cell == self.me().info.cell {
            self.oust(Ousted::Retired(cell));
        }
        self.records.insert(cell, record);
        true
    }

    pub fn members_of_other_cell(&self, cell: CellId) -> Option<Arc<[Member]>> {
        self.other_cells.get(&cell).cloned()
    }

    /// Records what another cell has said of its members. A new status alone is not a change.
    pub fn set_members_of_other_cell(&mut self, cell: CellId, members: Arc<[Member]>) -> bool {
        debug_assert_ne!(cell, self.me().info.cell);
        let before = self.hosts(cell);
        self.other_cells.insert(cell, members);
        before != self.hosts(cell)
    }
}
