//! When a leader syncs its own copy of new turns.
//!
//! Its followers are a majority without it, and a sync costs as much as a hundred rooms' turns. So while
//! they all keep up, the leader's copy rides on the next sync that its host makes for another leader. If
//! the followers are late all the same, it syncs after all, and does so at once for a while.

use ironfield_protocol::Time;
use std::time::Duration;

/// The longest that a committed entry waits for a sync to ride on.
pub const RIDE_AWAITED_FOR: Duration = Duration::from_millis(90);

/// How long the followers have to commit an entry by themselves. It is the most that this costs a turn.
const FOLLOWERS_AWAITED_FOR: Duration = Duration::from_millis(3);

/// How long the leader then syncs every entry at once.
const PROMPT_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct OwnSync {
    /// The last entry that is left to the followers, and when the first of those should be committed.
    awaited: Option<(u64, Time)>,
    prompt_until: Time,
    /// The latest entry of turns. No other kind is common enough to be worth putting off.
    pub turns_index: u64,
}

impl OwnSync {
    /// Leaves this entry to the followers, if it holds turns and they have not lately been late.
    pub fn try_to_put_off(&mut self, index: u64, now: Time) -> bool {
        let may = std::mem::take(&mut self.turns_index) == index && now >= self.prompt_until;
        if may {
            self.awaited = Some((index, self.deadline().min(now + FOLLOWERS_AWAITED_FOR)));
        }
        may
    }

    pub fn deadline(&self) -> Time {
        self.awaited.map_or(Time::NEVER, |(_, until)| until)
    }

    /// Whether the sync that was put off must begin now.
    pub fn has_become_urgent(&mut self, committed: u64, now: Time) -> bool {
        self.awaited.take_if(|(index, _)| *index <= committed);
        let is_late = self.awaited.take_if(|(_, until)| now >= *until).is_some();
        if is_late {
            cov_mark::hit!(leader_synced_for_a_late_follower);
            self.prompt_until = now + PROMPT_FOR;
        }
        is_late
    }
}
