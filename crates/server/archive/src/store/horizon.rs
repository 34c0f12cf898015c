//! How far a cell's replays have expired. Each time is the name of an empty object, and the latest prevails, so hosts
//! that sweep at once need not win a race.

use super::Store;
use crate::{Result, layout};
use ironfield_protocol::CellId;

#[derive(Clone, Copy)]
pub enum Horizon {
    /// An object from before this time may have been deleted. It is raised before a sweep.
    Begun,
    /// Every match from before this time has been deleted. It is raised after a sweep.
    Swept,
}

impl Horizon {
    fn path(self, owner: CellId) -> String {
        let name = match self {
            Horizon::Begun => "begun",
            Horizon::Swept => "swept",
        };
        format!("{}/{name}", layout::horizon_path(owner))
    }
}

impl Store {
    /// It is `None` until the first sweep of `owner`'s replays.
    pub(crate) async fn horizon(&self, horizon: Horizon, owner: CellId) -> Result<Option<u64>> {
        Ok(self.numbers_in(horizon.path(owner), "").await?.pop())
    }

    pub(crate) async fn raise(&self, horizon: Horizon, owner: CellId, unix_s: u64) -> Result<()> {
        let path = horizon.path(owner);
        let earlier = self.numbers_in(path.clone(), "").await?;
        if earlier.last() < Some(&unix_s) {
            self.put_empty(format!("{path}/{unix_s}")).await?;
            // The last one stays, since a listing that is under way may miss the new one.
            for old in earlier.iter().rev().skip(1) {
                self.delete(format!("{path}/{old}")).await?;
            }
        }
        Ok(())
    }
}
