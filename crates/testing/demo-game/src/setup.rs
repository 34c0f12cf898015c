//! The demo game's `MatchSpec::setup` string, which sets how large its state is.

const STATE_BYTES_MAX: u32 = 64 << 20;

/// Returns the `MatchSpec::setup` of a match whose state is padded to `state_bytes`.
pub fn setup(state_bytes: u32) -> String {
    format!("state_bytes={state_bytes}")
}

/// Whether a `MatchSpec::setup` is one that [`setup`] gives, and so names the reference game.
pub fn is_setup(setup: &str) -> bool {
    asked_state_bytes(setup).is_some()
}

pub(crate) fn state_bytes(setup: &str) -> u32 {
    asked_state_bytes(setup).unwrap_or(0).min(STATE_BYTES_MAX)
}

fn asked_state_bytes(setup: &str) -> Option<u32> {
    setup.strip_prefix("state_bytes=").filter(|rest| !rest.starts_with('+'))?.parse().ok()
}
