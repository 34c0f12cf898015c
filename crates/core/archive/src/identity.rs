//! Makes sure that every host uses its cell's own archive, and no other.
//!
//! A mistyped prefix, or a volume that is not mounted, looks like an archive that is empty. So an
//! archive holds a *mark*, and each host records its cell's place and mark in its data directory.
//! Hosts ask each other what they find and have recorded. One whose store is not the recorded archive
//! stores, expires and denies nothing, until that is mended or an operator accepts the move.
//!
//! A copy of a bucket has its mark too. So a host that reaches the bucket by an endpoint which it has not
//! used before leaves a *token* there, and is let in only if a host that has the right bucket sees it. A
//! copy of a folder is told apart by its [stamp](crate::stamp), and then counts as an empty one.

pub(crate) mod absence;
pub(crate) mod acceptance;
pub(crate) mod news;
pub(crate) mod provenance;
pub(crate) mod renewal;
mod restores;
pub(crate) mod roster;
pub(crate) mod round;
pub(crate) mod state;
pub(crate) mod verdict;
