//! Who is in the cluster, which process holds each id, and whom a node talks to.
//!
//! A [`View`] is what one node knows. Views merge by rank, so news may come by any route and in any order. Every
//! source names its cluster and cell, and the process that it speaks of. The module `vetting` keeps out what does not
//! fit, and `tenure` sees to it that an id has one process. `ironfield-server-membership` carries the news.

#![forbid(unsafe_code)]
// A core uses no clock, I/O, thread or unseeded randomness. clippy.toml has the list.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod calls;
mod cells;
mod entry;
pub mod gossip;
mod keys;
mod listing;
mod liveness;
mod load;
pub mod machines;
mod ousted;
mod published;
mod record;
mod tenure;
mod vetting;
mod view;
pub mod zones;

pub use calls::Calls;
pub use entry::{Entry, NEWCOMER, RunId};
pub use keys::KeysSummary;
pub use listing::Unlisted;
pub use liveness::{Member, Status, Statuses};
pub use load::{Effort, GroupLoad, Load, NodeLimits, NodeLoad};
pub use ousted::Ousted;
pub use published::{Genuine, Published, StoredCell};
pub use record::{Bequest, CellRecord, Stage};
pub use tenure::Tenure;
pub use vetting::{Clashes, Rejection, Verdict};
pub use view::View;
