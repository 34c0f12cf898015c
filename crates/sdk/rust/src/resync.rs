//! How far the reload of an outvoted world has come.

use ironfield_protocol::TurnNumber;

#[derive(Default)]
pub(crate) struct Resync {
    /// The turn at which the world was outvoted, while a reload is to come.
    pub outvoted_at: Option<TurnNumber>,
    /// The turn of the snapshot that the reload waits for, once that has been due.
    pub awaited: Option<TurnNumber>,
    /// The same for the last reload.
    pub last_awaited: Option<TurnNumber>,
    pub vain_reloads: u8,
    /// How many turns the world had played that was last given up. The seat has had its say about those.
    pub spoken_below: TurnNumber,
}

impl Resync {
    /// Notes that the world which was outvoted has gone.
    pub fn forget_world(&mut self) {
        (self.outvoted_at, self.awaited) = (None, None);
    }
}
