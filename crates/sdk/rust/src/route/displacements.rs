//! Tells a seat that another game has taken from one that this client's own late `Hello` has.

use ironfield_protocol::Time;
use std::time::Duration;

/// For this long after the client starts, a `Hello` from before the game was restarted may still
/// arrive at an edge.
const RESTART_GRACE: Duration = Duration::from_millis(30_000);
/// The longest that an abandoned `Hello` can take to arrive. No connection survives a longer
/// outage.
const ABANDONED_HELLO_LIFE: Duration = Duration::from_millis(600_000);
const ABANDONED_HELLOS_MAX: u8 = 8;

pub(super) struct Displacements {
    /// Whether a working connection has ever been displaced.
    pub has_had_one: bool,
    /// How many attempts were abandoned after sending `Hello`. Each of those messages may still
    /// reach the room, which would then disconnect this same client as displaced.
    abandoned_hellos: u8,
    abandoned_hellos_until: Time,
    restart_grace_until: Time,
}

impl Displacements {
    pub fn new(now: Time) -> Displacements {
        Displacements {
            has_had_one: false,
            abandoned_hellos: 0,
            abandoned_hellos_until: now,
            restart_grace_until: now + RESTART_GRACE,
        }
    }

    pub fn hello_sent(&mut self, now: Time) {
        if now >= std::mem::replace(&mut self.abandoned_hellos_until, now + ABANDONED_HELLO_LIFE) {
            self.abandoned_hellos = 0;
        }
    }

    pub fn hello_abandoned(&mut self) {
        self.abandoned_hellos = ABANDONED_HELLOS_MAX.min(self.abandoned_hellos + 1);
    }

    /// Notes a `Displaced` close, and returns whether a late `Hello` from this client may have caused it.
    /// Each `Hello` excuses only one, so two real clients cannot keep taking a seat from each other.
    pub fn excuse(&mut self, now: Time) -> bool {
        self.has_had_one = true;
        if self.abandoned_hellos > 0 && now < self.abandoned_hellos_until {
            self.abandoned_hellos -= 1;
            return true;
        }
        now < std::mem::take(&mut self.restart_grace_until)
    }
}
