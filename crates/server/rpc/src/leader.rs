//! Routes a call for a host's core to the leader of the group that it concerns, and waits out a
//! failover if need be.

use crate::call::{FAILOVER_TIMEOUT, Rpc};
use crate::error::{Error, Result};
use crate::peers::Peers;
use crate::resource::Resource;
use ironfield_core_host::{Call, Overview, Refusal, Reply};
use ironfield_protocol::api::{MatchStatus, ProblemCode};
use ironfield_protocol::{MatchId, NodeId, NodeInfo, frame};
use ironfield_server_membership::Stage;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::Instant;

const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The rates at which a leader takes the turns of an uploaded replay: about four hour-long matches
/// a second. Three hosts check those turns on the thread that closes live ones, and write them to
/// the same log. The limit on turns protects that thread, and the limit on bytes protects the disk
/// and the network.
const PRELOAD_TURNS_PER_S: f64 = 200e3;
const PRELOAD_BYTES_PER_S: f64 = 32e6;

/// What a host's core answered. A failure to reach the core is an [`Error`] instead.
pub type CoreResult = Result<Reply, Refusal>;

/// A call for the core of exactly the host that is asked.
#[derive(Clone, Serialize, Deserialize)]
pub struct AtCore(pub Call);

impl Rpc for AtCore {
    const NAME: &str = "core";
    type Server = Peers;
    type Response = CoreResult;

    fn is_shown(&self) -> bool {
        matches!(self.0, Call::Inspect(_) | Call::Peek(..) | Call::End(_) | Call::Create { .. })
    }

    async fn handle(self, node: &Peers) -> Result<CoreResult> {
        if let Call::Preload { turns, .. } = &self.0 {
            let worth_s = frame::each(turns).count() as f64 / PRELOAD_TURNS_PER_S
                + turns.len() as f64 / PRELOAD_BYTES_PER_S;
            node.preloading.book(Duration::from_secs_f64(worth_s)).await;
        }
        let slot = node.limits.take(Resource::CoreCall).await?;
        let stage = || node.membership.view().stage(node.info.cell).clone();
        match (&self.0, stage()) {
            (Call::Allocate, stage) if stage >= Stage::Closed => return Ok(Err(Refusal::Full)),
            (Call::Create { .. }, Stage::Sealed) => return Ok(Err(Refusal::Full)),
            // An interrupted try has tied its key to this id. The match is in the archive, or was never made.
            (Call::Create { .. }, Stage::Empty { .. }) => return Ok(Err(Refusal::NoSuchMatch)),
            _ => {}
        }
        let is_create = matches!(self.0, Call::Create { .. });
        let result = node.host()?.core.call_holding(self.0, slot).await;
        // A sealed cell may have been counted as empty, so nobody may come to rely on this match.
        let is_too_late = is_create && result.is_ok() && stage() >= Stage::Sealed;
        Ok(if is_too_late { Err(Refusal::Full) } else { result })
    }
}

/// A call for whichever host of the cell leads the group that it concerns.
#[derive(Clone, Serialize, Deserialize)]
pub struct AtLeader(pub Call);

impl Rpc for AtLeader {
    const NAME: &str = "leader";
    type Server = Peers;
    type Response = CoreResult;

    fn is_shown(&self) -> bool {
        matches!(self.0, Call::Inspect(_) | Call::Save(..))
    }

    async fn handle(self, node: &Peers) -> Result<CoreResult> {
        let (id, view) = (match_of(&self.0), node.membership.view());
        // An inherited match can only be in the archive.
        if id.is_some_and(|id| {
            id.cell() != node.info.cell && view.heir_of(id.cell()) == node.info.cell
        }) {
            return Ok(Err(Refusal::NoSuchMatch));
        }
        let (group, call) = (id.map(|id| id.group()), AtCore(self.0));
        let deadline = Instant::now() + FAILOVER_TIMEOUT;
        let first =
            group.and_then(|group| node.leaders.get(group)).and_then(|id| node.own_host(id));
        let mut target = first.filter(|host| !node.membership.liveness().suspects(host));
        for attempt in 0.. {
            let host = target.take().unwrap_or_else(|| node.next_to_try(attempt));
            let failure = match node.call_core(&host, &call).await {
                Ok(Err(Refusal::NotLeader { hint })) => {
                    target = hint.and_then(|id| node.own_host(id));
                    Error::unavailable("the group's leader cannot be found just now")
                }
                Ok(Err(refusal @ Refusal::Unavailable)) => refusal.into(),
                Err(error) if error.code() == ProblemCode::Conflict => return Err(error),
                Err(error) => error,
                Ok(result) => {
                    if let (Some(group), Ok(_)) = (group, &result) {
                        node.leaders.remember(group, host.id);
                    }
                    return Ok(result);
                }
            };
            if Instant::now() > deadline {
                return Err(failure);
            }
            // The first hint about the leader is usually right, so it is followed at once. Later
            // ones may go round in a circle during an election.
            if target.is_none() || attempt >= 2 {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        unreachable!("the deadline ends the loop")
    }
}

fn match_of(call: &Call) -> Option<MatchId> {
    match *call {
        Call::Create { id, .. } | Call::Preload { id, .. } | Call::Save(id, _) => Some(id),
        Call::Peek(_, id) => Some(id),
        Call::Officiate(id, _) | Call::Inspect(id) | Call::End(id) | Call::Recording(id) => {
            Some(id)
        }
        _ => None,
    }
}

impl Peers {
    /// Calls the core of one host, within the share of the key that is being served. That call makes no
    /// other, so two hosts never wait for each other's slots.
    pub async fn call_core(&self, host: &NodeInfo, call: &AtCore) -> Result<CoreResult> {
        if self.is_me(host) {
            return self.call(host, call).await;
        }
        let _slot = self.limits.take(Resource::ForwardedCall).await?;
        tokio::select! {
            biased;
            answer = self.call(host, call) => answer,
            error = self.until_silent(host) => Err(error),
        }
    }

    /// The host to call when the leader is not known. The first attempt goes to this host, which
    /// costs nothing. Later ones go to a random host, since this one may be cut off.
    pub fn next_to_try(&self, attempt: usize) -> NodeInfo {
        let others =
            self.own_hosts().into_iter().filter(|host| !self.membership.liveness().suspects(host));
        let other = (attempt > 0).then(|| fastrand::choice(others.collect::<Vec<_>>()));
        other.flatten().unwrap_or_else(|| self.info.clone())
    }
}

impl Peers {
    /// The cell as this host's core sees it.
    pub async fn overview(&self) -> Result<Overview> {
        match AtCore(Call::Overview).handle(self).await?? {
            Reply::Overview(overview) => Ok(overview),
            _ => Err(unexpected()),
        }
    }

    /// The hosts whose loss an operator has accepted.
    pub async fn lost_hosts(&self) -> Result<Vec<NodeId>> {
        let Reply::Overview(overview) = self.host()?.core.call(Call::Overview).await? else {
            return Err(unexpected());
        };
        Ok(overview.hosts.iter().filter(|host| host.lost).map(|host| host.id).collect())
    }
}

/// The match's status in a core's reply, which is an error if it holds anything else.
pub fn status_in(reply: Reply) -> Result<MatchStatus> {
    match reply {
        Reply::Status(status) => Ok(*status),
        _ => Err(unexpected()),
    }
}

/// The error for a reply that does not fit the call.
pub fn unexpected() -> Error {
    Error::unavailable("a host gave the wrong kind of answer")
}
