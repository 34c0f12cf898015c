//! Who is in the cluster, and how that knowledge spreads.
//!
//! Each process has one [`Membership`], which all of its threads share. It holds the node's
//! [`View`]: every member of its own cell, and the hosts' APIs in each other cell. Five sources
//! merge into that one value, so none of them has to be available for the node to work:
//!
//! | Source | What it contributes |
//! |---|---|
//! | The `--peer` flags | Where to find the first members |
//! | [Gossip](gossip) between the nodes of a cell | Every member, who takes clients, and the other cells |
//! | The entries that head connections and calls | A new member, as soon as it is accepted |
//! | The [`Registry`] in etcd | The cell's members, and the other cells |
//! | The node's own copy on disk | What it knew before it restarted |
//!
//! `ironfield-core-membership` makes the decisions. This crate has the locks, the clock, the calls and the files.
//!
//! A view says who belongs, not who is alive: a dead host stays a member until an operator removes
//! it. The host's core is told the list of hosts, and works out for itself which of them are alive.
//! No turn, failover or reconnect ever waits for this crate.

mod cache;
mod etcd;
pub mod gossip;
mod liveness;
pub mod machines;
mod other_cells;
mod registry;
mod shared;
mod signed;
mod sync;
mod tenure;
mod versions;
mod vetting;

pub use etcd::Etcd;
pub use ironfield_core_membership::{
    Bequest, CellRecord, Entry, KeysSummary, Load, Member, NodeLimits, NodeLoad, Ousted, Rejection,
    RunId, Stage, Status, View, zones,
};
pub use liveness::Liveness;
pub use registry::{Draft, Registry};
pub use shared::Membership;
pub use signed::Secrets;
pub use versions::Versions;
