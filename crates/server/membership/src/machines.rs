//! Reads the name of this machine from the kernel's boot id.

pub use ironfield_core_membership::machines::{apart_in_a_trial, count_detected};

use ironfield_core_membership::machines::PREFIX;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// The name that this machine has until it reboots.
pub fn detect() -> Option<String> {
    Some(format!("{PREFIX}{}", std::fs::read_to_string(BOOT_ID).ok()?.get(..8)?))
}
