//! Tells the folder that a host last wrote to from an earlier copy of it, and from any other folder.
//!
//! Those have the cell's mark too. So a host counts its writes, in the folder and then in its data
//! directory. A folder with a lower count than the data directory's may lack what the host has stored.
//! A count begins at a random number, so a folder from before the host was wiped has one that is far off.

/// A folder is ahead of its host's data directory if that is a backup, but never by this many writes.
const LEAD_MAX: u64 = 1 << 32;

/// Whether a folder in which this count is `found` is current. One that is damaged is no evidence against it.
/// The data directory's `count` is 0 if it has none.
pub fn is_current(found: Option<u64>, count: u64) -> bool {
    count == 0 || found.is_none_or(|found| found.wrapping_sub(count) < LEAD_MAX)
}

/// The count after one more write.
pub fn next(found: Option<u64>, count: u64, random: impl FnOnce() -> u64) -> u64 {
    match (found, count) {
        (Some(found), _) if is_current(Some(found), count) => found.saturating_add(1),
        (_, 0) => random() / 2 + 1,
        _ => count.saturating_add(1),
    }
}
