//! What a fork asks of its parent's cell, and of its own.

use crate::archive::error::failed;
use crate::matches::Matches;
use crate::replays::assemble;
use ironfield_core_host::{Call, SaveCall};
use ironfield_protocol::api::{ProblemCode, Relative};
use ironfield_protocol::{MatchId, NodeId, TurnNumber};
use ironfield_server_archive::{Blob, Lookup, Name, SnapshotFile};
use ironfield_server_rpc::leader::unexpected;
use ironfield_server_rpc::transfer::Transfer;
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};

/// Only a node of format 3 asks this, before it saves or forks a match. Every cell that this build runs can do both.
#[derive(Clone, Serialize, Deserialize)]
pub struct EnsureUpgraded;

impl Rpc for EnsureUpgraded {
    const NAME: &str = "ensure-upgraded";
    type Server = Matches;
    type Response = ();

    async fn handle(self, _: &Matches) -> Result<()> {
        Ok(())
    }
}

/// Asks the leader of a live match for a replay of its first `turns`.
#[derive(Clone, Serialize, Deserialize)]
pub struct AssembleSoFar {
    pub id: MatchId,
    pub leader: NodeId,
    pub turns: TurnNumber,
}

impl Transfer for AssembleSoFar {
    const NAME: &str = "assemble-so-far";
    type Server = Matches;

    async fn handle(self, node: &Matches, _: Option<Blob>) -> Result<Option<Blob>> {
        let leader = node.own_host(self.leader).ok_or_else(unexpected)?;
        if !node.is_me(&leader) {
            return node.transfer_at(&node.target(&leader)?, &self, None).await;
        }
        let call = Call::Save(self.id, SaveCall::Recording);
        // The match may have gone to the archive just now, where a retry will find it.
        assemble(node, call, self.turns).await.map_err(|error| match error.code() {
            ProblemCode::NotFound => Error::unavailable("the match has just left its replicas"),
            _ => error,
        })
    }
}

/// Asks a host for the file of a match's snapshot. There is none if that has expired.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetSnapshot(pub MatchId, pub TurnNumber);

impl Transfer for GetSnapshot {
    const NAME: &str = "get-snapshot";
    type Server = Matches;

    async fn handle(self, node: &Matches, _: Option<Blob>) -> Result<Option<Blob>> {
        let found = node.host()?.archive.find(node, Name::of_snapshot(self.0, self.1)).await;
        match found.unwrap_or_default() {
            Lookup::Unreadable => Err(Error::unavailable(format_args!(
                "the snapshot of turn {} is damaged, or the archive is out of reach",
                self.1
            ))),
            lookup => Ok(lookup.found()),
        }
    }
}

/// Has a host of a fork's cell archive the file of its parent's snapshot as the fork's own.
#[derive(Clone, Serialize, Deserialize)]
pub struct PutSnapshot {
    pub parent: MatchId,
    pub turn: TurnNumber,
    pub fork: MatchId,
}

impl Transfer for PutSnapshot {
    const NAME: &str = "put-snapshot";
    type Server = Matches;

    async fn handle(self, node: &Matches, file: Option<Blob>) -> Result<Option<Blob>> {
        let name = Name::of_snapshot(self.parent, self.turn);
        let file = SnapshotFile::read(name, file.ok_or_else(unexpected)?).await.map_err(failed)?;
        let copy = SnapshotFile { id: self.fork, ..file };
        node.host()?.archive.add_snapshot(copy).await.map_err(failed)?;
        Ok(None)
    }
}

/// Has a host note in the archive that a match has this fork.
#[derive(Clone, Serialize, Deserialize)]
pub struct AddFork(pub MatchId, pub Relative);

impl Rpc for AddFork {
    const NAME: &str = "add-fork";
    type Server = Matches;
    type Response = ();

    async fn handle(self, node: &Matches) -> Result<()> {
        node.host()?.archive.add_fork(self.0, self.1).await.map_err(failed)
    }
}

/// Asks a host for all the forks of a match of its cell.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListForks(pub MatchId);

impl Rpc for ListForks {
    const NAME: &str = "list-forks";
    type Server = Matches;
    type Response = Vec<Relative>;

    async fn handle(self, node: &Matches) -> Result<Vec<Relative>> {
        node.host()?.archive.forks(node, self.0).await.map_err(failed)
    }
}
