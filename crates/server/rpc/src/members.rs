//! Connects the node's [`Membership`](ironfield_server_membership::Membership) to the API, which
//! carries its lookups of other cells.

use crate::call::Rpc;
use crate::error::{Error, Result};
use crate::peers::Peers;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::{CellId, MatchId, NodeId, NodeInfo};
use ironfield_server_membership::{Member, RunId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::MissedTickBehavior;

/// The first spectator of another cell's match waits at most this long for a lookup to begin.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(100);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

impl Peers {
    pub fn own_members(&self) -> Vec<NodeInfo> {
        self.membership.view().members()
    }

    pub fn own_hosts(&self) -> Vec<NodeInfo> {
        self.membership.view().hosts(self.info.cell)
    }

    pub fn own_host(&self, id: NodeId) -> Option<NodeInfo> {
        self.own_hosts().into_iter().find(|host| host.id == id)
    }

    pub fn own_member(&self, id: NodeId) -> Result<NodeInfo> {
        let member = self.own_members().into_iter().find(|member| member.id == id);
        member.ok_or_else(|| self.no_such_node(id))
    }

    pub fn no_such_node(&self, id: NodeId) -> Error {
        Error::not_found(format_args!("cell {} has no node {id}", self.info.cell))
    }

    /// Fails until this node has a list of cells. Without one it could look for an idempotency key
    /// in the wrong cell, or leave cells out of a listing.
    pub fn ensure_cells_known(&self) -> Result<()> {
        if self.membership.view().knows_cells() {
            return Ok(());
        }
        self.ensure_listed()?;
        Err(Error::unavailable("this node has not reached etcd or its hosts yet"))
    }

    /// Fails while an idempotency key may be at a cell that etcd has lost.
    pub fn ensure_homes_of_keys_known(&self) -> Result<()> {
        self.ensure_cells_known()?;
        match self.membership.view().knows_a_confirmed_cell() {
            true => Ok(()),
            false => Err(Error::unavailable(
                "this cell is new and no older one has answered it, so a cell that etcd has lost may hold this \
                 Idempotency-Key. In a new cluster, run `ironfield admin init` once. Otherwise wait for the older cells",
            )),
        }
    }

    /// Fails while this node's cell must take no match, because etcd has never listed it.
    pub fn ensure_listed(&self) -> Result<()> {
        let Some(why) = self.membership.view().awaited_listing() else { return Ok(()) };
        Err(Error::unavailable(format_args!(
            "cell {} takes no match so far: {why}",
            self.info.cell
        )))
    }

    /// Fails while this node knows of other cells, and its own is not listed. If it left its own out of a key's
    /// order it could miss the key, and if it named it, the others would refuse every node that does not.
    pub fn ensure_others_know_own_cell(&self) -> Result<()> {
        let (view, own) = (self.membership.view(), self.info.cell);
        if view.record(own).is_some() || view.cells() == [own] {
            return Ok(());
        }
        self.ensure_listed()?;
        Err(Error::unavailable(format_args!(
            "cell {own} takes no Idempotency-Key until etcd lists it; see `ironfield admin health`"
        )))
    }

    /// Fails unless `cell` is known here and not retired. A caller takes "not found" as final, so
    /// that is not said of a cell that etcd merely does not list: etcd may have lost it.
    pub fn ensure_cell_exists(&self, cell: CellId) -> Result<()> {
        let view = self.membership.view();
        match view.record(cell) {
            _ if cell == self.info.cell => Ok(()),
            Some(record) if record.retired => {
                Err(Error::not_found(format_args!("cell {cell} has been retired")))
            }
            Some(_) => Ok(()),
            None if !view.is_only_cell() => {
                Err(Error::unavailable(format_args!("no cell {cell} is known here so far")))
            }
            None => Err(Error::not_found(format_args!("there is no cell {cell}"))),
        }
    }

    /// The cell to ask about a match that may have ended. That of a retired cell can only be in the
    /// archive, which its heir shares.
    pub fn cell_to_read(&self, id: MatchId) -> CellId {
        self.membership.view().heir_of(id.cell())
    }

    /// The members of any cell, with their statuses as a host of that cell knows them.
    pub async fn members(&self, cell: CellId) -> Result<Arc<[Member]>> {
        let fetch = self.call_cell(cell, &ListMembers);
        if cell == self.info.cell {
            return Ok(fetch.await?.into());
        }
        self.membership.members_of_other_cell(cell, fetch).await
    }

    /// The members of a match's cell, among which its leader is to be preferred.
    ///
    /// A list from gossip may be seconds old. If it says that the leader is not serving, though
    /// the leader has only just answered for this match, then the leader is asked for its own list.
    pub async fn members_for_players_of(&self, status: &MatchStatus) -> Result<Arc<[Member]>> {
        let members = self.members(self.cell_to_read(status.id)).await?;
        let leader = members.iter().find(|member| Some(member.info.id) == status.leader);
        match leader.filter(|leader| !leader.status.serving) {
            Some(leader) => {
                let first_hand = self.call(&leader.info, &ListMembers).await;
                Ok(first_hand.map_or(members, Arc::from))
            }
            None => Ok(members),
        }
    }

    /// Keeps the members of other cells fresh, for as long as clients here watch their matches or
    /// passes lead to their edges.
    pub(crate) async fn keep_looking_up_cells(&self) {
        let wanted = || &self.edge.foreign_cells() | &self.wanted_cells.all();
        let look_up = |cell| async move {
            let has_failed = self.members(cell).await.is_err();
            self.wanted_cells.note_looked_up(cell);
            if has_failed {
                tokio::time::sleep(PAUSE_AFTER_FAILURE).await;
            }
        };
        keep_looking_up(wanted, look_up).await
    }
}

/// Looks up each wanted cell again and again, one lookup at a time for each. A cell that is slow to
/// answer holds up no other.
async fn keep_looking_up<F: Future>(
    wanted: impl Fn() -> BTreeSet<CellId>,
    look_up: impl Fn(CellId) -> F,
) {
    let (mut asked, mut lookups) = (BTreeSet::new(), FuturesUnordered::new());
    let mut ticks = tokio::time::interval(LOOKUP_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            biased;
            Some(cell) = lookups.next() => {
                asked.remove(&cell);
            }
            _ = ticks.tick() => {
                let due = wanted().into_iter().filter(|&cell| asked.insert(cell));
                lookups.extend(due.map(|cell| look_up(cell).map(move |_| cell)));
            }
        }
    }
}

/// Asks a host for the members of its cell.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListMembers;

impl Rpc for ListMembers {
    const NAME: &str = "members";
    type Server = Peers;
    type Response = Vec<Member>;

    async fn handle(self, node: &Peers) -> Result<Vec<Member>> {
        Ok(node.membership.members(node.own_status()))
    }
}

/// Asks a host which process has this id in its cell. A command that names the answer cannot be
/// carried out on a later process, however long it is held up.
#[derive(Clone, Serialize, Deserialize)]
pub struct RunOf(pub NodeId);

impl Rpc for RunOf {
    const NAME: &str = "run";
    type Server = Peers;
    type Response = RunId;

    async fn handle(self, node: &Peers) -> Result<RunId> {
        let entry = node.membership.view().entry(self.0).cloned().unwrap_or_default();
        // A script may stop a gateway and then remove it, though it has left by itself.
        if entry.info.peer_address.is_some() || entry.info.api.is_none() {
            node.own_member(self.0)?;
        }
        Ok(entry.run)
    }
}

impl Peers {
    pub async fn ensure_same_run(&self, id: NodeId, run: RunId) -> Result<()> {
        if RunOf(id).handle(self).await? == run {
            return Ok(());
        }
        Err(Error::conflict(format_args!("nothing changed: node {id} has restarted meanwhile")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::RefCell;

    #[tokio::test]
    async fn a_cell_that_does_not_answer_is_asked_once_and_holds_up_no_other() {
        let (silent, prompt, asked) = (CellId(1), CellId(2), RefCell::new(Vec::new()));
        let look_up = async |cell| {
            asked.borrow_mut().push(cell);
            if cell == silent {
                std::future::pending::<()>().await;
            }
        };
        let lookups = keep_looking_up(|| [silent, prompt].into(), &look_up);
        tokio::time::timeout(Duration::from_secs(1), lookups).await.unwrap_err();
        let times = |cell| asked.borrow().iter().filter(|&&it| it == cell).count();
        assert_eq!(times(silent), 1);
        assert!(times(prompt) > 1);
    }
}
