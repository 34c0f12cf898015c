//! Refuses recorded turns that would not fit on their replicas' disks, before they have taken any disk's reserve.
//!
//! A host that does not answer is passed over. The match's leader still refuses each piece once a reserve is reached.

use crate::matches::Matches;
use crate::recorded::blocking;
use futures_util::future::join_all;
use ironfield_protocol::NodeId;
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::format::Format;
use ironfield_server_host::free_bytes;
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::time::timeout;

/// For a while the turns are both in the log and in segments.
const COPIES: u64 = 2;

/// So few bytes are not worth a round trip.
const UNCHECKED_BYTES_MAX: u64 = 1 << 20;

/// Other loadings may take the room meanwhile, so the disks are asked again after this many bytes.
const CHECK_EVERY_BYTES: u64 = 16 << 20;

const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// When one loading asks the disks.
#[derive(Default)]
pub(super) struct Checks {
    left_at_last: Option<u64>,
}

impl Checks {
    /// Whether to ask now, with this many bytes `left` to load.
    pub fn is_due(&mut self, left: u64) -> bool {
        let is_due = left > UNCHECKED_BYTES_MAX
            && self.left_at_last.is_none_or(|last| last - left >= CHECK_EVERY_BYTES);
        if is_due {
            self.left_at_last = Some(left);
        }
        is_due
    }
}

/// Asks a host which of these hosts of its cell has less than `needed` bytes above its reserve, and how many it has.
#[derive(Clone, Serialize, Deserialize)]
pub struct FindShortDisk {
    hosts: Vec<NodeId>,
    needed: u64,
}

impl Rpc for FindShortDisk {
    const NAME: &str = "find-short-disk";
    const SINCE: Format = Format(5);
    type Server = Matches;
    type Response = Option<(NodeId, u64)>;

    async fn handle(self, node: &Matches) -> Result<Self::Response> {
        let needed = self.needed;
        let ask = async |id| {
            let host = node.own_host(id).filter(|it| !node.membership.liveness().suspects(it))?;
            if !node.is_me(&host) {
                let request = FindShortDisk { hosts: vec![id], needed };
                return node.call_at(&node.target(&host).ok()?, &request).await.ok()?;
            }
            let folder = node.scratch.clone();
            let free = blocking(move || Ok(free_bytes(&folder))).await.ok()??;
            shortage(free, node.reserve_bytes(), needed).map(|spare| (id, spare))
        };
        let answers = join_all(self.hosts.iter().map(|&id| timeout(ANSWER_WITHIN, ask(id)))).await;
        Ok(answers.into_iter().find_map(|it| it.ok()?))
    }
}

/// How much a disk can spare, if that is less than is `needed`. One that is within its reserve already may be taking
/// no turns at all, which only the leader knows.
fn shortage(free: u64, reserve: u64, needed: u64) -> Option<u64> {
    free.checked_sub(reserve).filter(|&spare| spare < needed)
}

impl Matches {
    /// Fails if a replica of the match has no room for `bytes` more of turns.
    pub(super) async fn ensure_disk_room(&self, status: &MatchStatus, bytes: u64) -> Result<()> {
        let (cell, needed) = (status.id.cell(), COPIES * bytes);
        let request = FindShortDisk { hosts: status.replicas.clone(), needed };
        match timeout(2 * ANSWER_WITHIN, self.call_cell(cell, &request)).await {
            Ok(Ok(Some((host, spare)))) => Err(Error::overloaded(format_args!(
                "loading these turns takes {} MiB of disk, and host {host} of cell {cell} has only {} MiB above its \
                 reserve; try again when it has more, or ask for fewer `turns`",
                needed.div_ceil(1 << 20),
                spare >> 20
            ))),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The least that a disk has free while matches of these sizes are loaded side by side, and how many succeed.
    fn load(mut free: u64, reserve: u64, sizes_mib: &[u64]) -> (u64, usize) {
        const PIECE: u64 = 128 << 10;
        let mut loadings = Vec::from_iter(sizes_mib.iter().map(|it| (it << 20, Checks::default())));
        while loadings.iter().any(|it| it.0 > 0) {
            loadings.retain_mut(|(left, checks)| {
                let piece = PIECE.min(*left);
                *left -= piece;
                let needed = COPIES * (*left + piece);
                let fits = !checks.is_due(*left) || shortage(free, reserve, needed).is_none();
                free -= if fits { COPIES * piece } else { 0 };
                fits
            });
        }
        (free >> 20, loadings.len())
    }

    #[test]
    fn a_match_that_cannot_fit_takes_no_room_and_neither_do_several_take_the_reserve() {
        assert_eq!(load(400 << 20, 256 << 20, &[300]), (400, 0));
        assert_eq!(load(900 << 20, 256 << 20, &[300]), (300, 1));
        assert!(load(900 << 20, 256 << 20, &[300; 4]).0 >= 256);
    }
}
