//! Finds out which machine this is.

pub use ironfield_core_membership::machines::*;

/// The name that this machine has until it reboots.
pub fn detect() -> Option<String> {
    name_from(&std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?)
}
