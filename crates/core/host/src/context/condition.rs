//! What is wrong with this host, as far as it knows. It tells the cell in each status.

use ironfield_protocol::Time;
use std::time::Duration;

/// How long a trouble lasts after the last sign of it. A slow disk looks healthy just after each
/// sync, so a trouble has to outlast that.
const TROUBLE_LASTS: Duration = Duration::from_secs(1);

/// How long a host in trouble waits before it hands its groups over. Hosts that share a disk all
/// stall together, and this gives it time to hear that the others are no better.
const HAND_OVER_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Condition {
    pub draining: bool,
    pub out_of_room: bool,
    /// Whether other hosts cannot reach this one's API. It then avoids leading.
    pub is_api_unreachable: bool,
    /// Its disk is failing or slow, or its network is slow.
    pub degraded: Trouble,
    /// No edge reaches it.
    pub unreached: Trouble,
    segments_failing_since: Option<Time>,
}

impl Condition {
    pub fn set_segments_failing(&mut self, now: Time, are_failing: bool) {
        let since = self.segments_failing_since.unwrap_or(now);
        self.segments_failing_since = are_failing.then_some(since);
    }

    /// For how long the segments have taken no write.
    pub fn segments_failing_for(&self, now: Time) -> Duration {
        self.segments_failing_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// Whether a trouble has lasted so long that another host should lead.
    pub fn calls_for_a_handover(&self, now: Time) -> bool {
        let mut spells = self.degraded.0.iter().chain(&self.unreached.0);
        spells.any(|spell| now - spell.first_sign >= HAND_OVER_AFTER)
    }
}

/// A fault that shows only now and then. It is present from its first sign until there has been
/// none for [`TROUBLE_LASTS`].
#[derive(Default)]
pub struct Trouble(Option<Spell>);

#[derive(Clone, Copy)]
struct Spell {
    first_sign: Time,
    /// Never before `first_sign`, and never in the future.
    last_sign: Time,
}

impl Trouble {
    pub fn note_sign(&mut self, now: Time) {
        self.0.get_or_insert(Spell { first_sign: now, last_sign: now }).last_sign = now;
    }

    pub fn end_if_over(&mut self, now: Time) {
        debug_assert!(self.0.is_none_or(|it| (it.first_sign..=now).contains(&it.last_sign)));
        self.0.take_if(|spell| now >= spell.last_sign + TROUBLE_LASTS);
    }

    pub fn is_present(&self) -> bool {
        self.0.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_trouble_counts_from_its_first_sign_and_ends_a_second_after_its_last() {
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        let mut condition = Condition::default();
        condition.degraded.note_sign(at(0));
        condition.degraded.note_sign(at(200));
        assert_eq!([249, 250].map(|ms| condition.calls_for_a_handover(at(ms))), [false, true]);
        condition.degraded.end_if_over(at(1199));
        assert!(condition.degraded.is_present());
        condition.degraded.end_if_over(at(1200));
        assert!(!condition.degraded.is_present());
        condition.degraded.note_sign(at(1300));
        assert!(!condition.calls_for_a_handover(at(1549)));
    }
}
