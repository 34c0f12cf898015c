//! What each host has last told the store about itself.
//!
//! A *check-in* is an empty object whose name has its fields, so one listing reads those of a whole cell. A host checks
//! in when it starts, and again within seconds of storing anything, and then deletes its earlier check-ins.

use super::Store;
use crate::{Result, layout};
use futures_util::future::try_join_all;
use ironfield_protocol::{CellId, NodeId};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CheckIn {
    pub host: NodeId,
    /// It rises with each check-in under the host's id. A store with a lower one than the host's disk has gone back.
    pub serial: u64,
    /// A random number that the host keeps in its data directory. A new host that takes the id has another.
    pub disk: u64,
    /// It is `None` in the check-in that the cell leaves for a host that it has removed.
    pub run: Option<Run>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    /// The stream of the feed that the host writes. It writes no batch before it has checked in.
    pub stream: u64,
    /// How long the host would keep replays. `None` is for ever.
    pub retention: Option<Duration>,
}

impl CheckIn {
    pub fn path(self, cell: CellId) -> String {
        let CheckIn { host, serial, disk, run } = self;
        let run = match run {
            Some(Run { stream, retention: Some(it) }) => format!("{stream}.{}", it.as_millis()),
            Some(Run { stream, retention: None }) => format!("{stream}.ever"),
            None => "removed".into(),
        };
        format!("{}/{host}.{serial}.{disk}.{run}", layout::check_ins_path(cell))
    }

    fn parse(name: &str) -> Option<CheckIn> {
        let [host, serial, disk, ref run @ ..] = Vec::from_iter(name.split('.'))[..] else {
            return None;
        };
        let run = match *run {
            ["removed"] => None,
            [stream, "ever"] => Some(Run { stream: stream.parse().ok()?, retention: None }),
            [stream, ms] => Some(Run {
                stream: stream.parse().ok()?,
                retention: Some(Duration::from_millis(ms.parse().ok()?)),
            }),
            _ => return None,
        };
        let (host, serial, disk) = (host.parse().ok()?, serial.parse().ok()?, disk.parse().ok()?);
        Some(CheckIn { host, serial, disk, run })
    }
}

impl Store {
    pub(crate) async fn check_ins(&self, cell: CellId) -> Result<Vec<CheckIn>> {
        let names = self.entries(layout::check_ins_path(cell)).await?;
        Ok(names.iter().filter_map(|name| CheckIn::parse(name)).collect())
    }

    /// How many hosts of `cell` have checked in, and were not removed since. A host of version 0.3 never checks in.
    pub async fn hosts_checked_in(&self, cell: CellId) -> Result<usize> {
        let mut check_ins = self.check_ins(cell).await?;
        check_ins.sort_unstable_by_key(|it| it.serial);
        let latest = BTreeMap::from_iter(check_ins.iter().map(|it| (it.host, it.run)));
        Ok(latest.values().flatten().count())
    }

    pub(crate) async fn put_check_in(&self, check_in: CheckIn) -> Result<()> {
        self.put_empty(check_in.path(self.cell)).await
    }

    /// Deletes these check-ins, but for those that record a removal.
    pub(crate) async fn delete_check_ins(&self, old: &[CheckIn]) -> Result<()> {
        let runs = old.iter().filter(|it| it.run.is_some());
        try_join_all(runs.map(|it| self.delete(it.path(self.cell)))).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_check_in_is_read_back_from_its_name() {
        let run = |retention| Some(Run { stream: u64::MAX, retention });
        for (run, name) in [
            (run(Some(Duration::from_secs(90))), "3.12.7.18446744073709551615.90000"),
            (run(None), "3.12.7.18446744073709551615.ever"),
            (None, "3.12.7.removed"),
        ] {
            let check_in = CheckIn { host: NodeId(3), serial: 12, disk: 7, run };
            assert_eq!(check_in.path(CellId(1)), format!("cells/1/hosts/{name}"));
            assert_eq!(CheckIn::parse(name), Some(check_in));
        }
        assert_eq!(["3.12.7", "3.12.7.1.2.3", "notes.txt"].map(CheckIn::parse), [None; 3]);
    }
}
