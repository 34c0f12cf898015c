//! What all of an origin's broadcasts share.

use crate::allowance::Allowance;
use crate::files::Files;
use crate::interface::Effect;
use ironfield_protocol::Time;
use ironfield_protocol::ticket::TicketKeys;
use std::collections::VecDeque;

/// The most that one origin sends, so that no flood of requests crowds turns off its machine's link.
pub(crate) const BYTES_PER_S: u32 = 32 << 20;

/// What all of an origin's broadcasts share.
pub(crate) struct Context {
    pub(crate) now: Time,
    pub(crate) unix_s: u64,
    pub(crate) keys: TicketKeys,
    pub(crate) serial: u64,
    pub(crate) files: Files,
    pub(crate) allowance: Allowance,
    pub(crate) effects: VecDeque<Effect>,
}
