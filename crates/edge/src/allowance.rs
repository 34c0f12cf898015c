//! How fast a client may talk. One that is over its allowance is simply not read for a while: that
//! costs an honest burst a little time, and costs the edge nothing.

use ironfield_protocol::Time;
use std::time::Duration;

/// A player may send 500 KB a second: twice the most that any match lets into its turns.
const COST_PER_BYTE: Duration = Duration::from_micros(2);

/// At most 5,000 messages a second from a player, who reports hashes fast while it catches up.
const COST_PER_PLAYER_MESSAGE: Duration = Duration::from_micros(200);

/// A spectator has nothing to say but `Ping`.
const COST_PER_OTHER_MESSAGE: Duration = Duration::from_millis(50);

const BURST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Allowance {
    paid_until: Time,
}

impl Allowance {
    pub fn charge(&mut self, now: Time, is_player: bool, bytes: usize) {
        let message = if is_player { COST_PER_PLAYER_MESSAGE } else { COST_PER_OTHER_MESSAGE };
        self.paid_until = self.paid_until.max(now) + message + COST_PER_BYTE * bytes as u32;
    }

    pub fn is_spent(&self, now: Time) -> bool {
        self.paid_until > now + BURST
    }
}
