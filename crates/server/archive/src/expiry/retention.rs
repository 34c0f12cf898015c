//! How long replays are kept. Each host's setting is in its [check-in](crate::store::CheckIn), and the longest prevails,
//! so that one host's mistake deletes nothing.

use crate::store::CheckIn;
use crate::{Archive, Cell, Result};
use anyhow::{Context, bail, ensure};
use ironfield_protocol::{CellId, NodeId};
use std::time::Duration;

impl Archive {
    /// The longest retention that the cell's hosts have recorded, which is `None` for ever.
    pub async fn longest_retention(&self) -> Result<Option<Duration>> {
        let recorded = of_members(&self.store.check_ins(self.store.cell).await?);
        let longer = |one: Option<Duration>, (_, other)| one.zip(other).map(|(a, b)| a.max(b));
        Ok(recorded.into_iter().fold(self.retention, longer))
    }

    /// The retention of the replays of `owner`, which is this cell or one that it has inherited. It is the longest
    /// of any cell that has held them, and fails if that is for ever.
    pub(crate) async fn retention_of(&self, cell: &impl Cell, owner: CellId) -> Result<Duration> {
        let own = self.store.check_ins(self.store.cell).await?;
        let mut retentions = of_members(&own);
        let hosts = cell.keepers().into_iter().map(|it| it.id).chain(cell.unlisted().await);
        for host in hosts {
            if !own.iter().any(|it| it.host == host) {
                bail!("host {host} has yet to record how long it keeps replays");
            }
            // A host may have restarted with a new setting, and not have reached the store since.
            retentions.extend(self.identity.retention_told_by(host).map(|it| (host, it)));
        }
        if owner != self.store.cell {
            for holder in cell.former_holders(owner) {
                let retired = of_members(&self.store.check_ins(holder).await?);
                ensure!(!retired.is_empty(), "cell {holder} has recorded no retention");
                retentions.extend(retired);
            }
        }
        self.store.ensure_in_place().await?;
        retentions.into_iter().try_fold(Duration::ZERO, |longest, (host, retention)| {
            Ok(longest
                .max(retention.with_context(|| format!("host {host} keeps replays for ever"))?))
        })
    }
}

/// The retentions in these check-ins, but for those of hosts that have been removed.
fn of_members(check_ins: &[CheckIn]) -> Vec<(NodeId, Option<Duration>)> {
    let is_removed = |disk| check_ins.iter().any(|it| it.disk == disk && it.run.is_none());
    let members = check_ins.iter().filter(|it| !is_removed(it.disk));
    members.filter_map(|it| Some((it.host, it.run?.retention))).collect()
}
