//! Proving, after a restart, that the disk holds everything that this host ever promised.
//!
//! A replica whose disk may be an old one must hear from both of the others before it votes: P19
//! (stale nodes wait). With one of them dead it would wait for ever. A replica that can prove its
//! disk *current* has forgotten nothing, so it counts towards the majority that it waits for.
//!
//! Nothing on a disk can prove that, because it would be rolled back with the disk. Each proof
//! therefore compares the disk with something that is kept in memory:
//!
//! - The [`notes::Marker`] is kept in the machine's own memory, and names the last batch that was synced.
//!   It outlives the process, however that ends, but not a reboot.
//! - A [`standing::Goodbye`] is kept in a peer's memory, and covers a clean reboot.
//!
//! Incarnations guard the marker against a host that has run somewhere else in between.
//! `journal/safe-restart.md` has the argument for why an old disk passes neither proof.

pub mod notes;
pub mod peers;
pub mod standing;
