//! The client that a game holds a pointer to.

use crate::driver::Driver;
use crate::error::catch_panic;
use crate::notice::IronfieldReason;
use crate::request::FlatItems;
use ironfield_client::protocol::Time;
use ironfield_client::{Guess, Request, Session};

/// A player's or a spectator's connection to one match. It fails over and resends by itself.
pub struct IronfieldClient {
    pub(crate) driver: Driver,
    /// The last request, kept alive because the struct given to C points into it.
    pub(crate) request: Option<Request>,
    pub(crate) items: FlatItems,
    /// The same for the last guess.
    pub(crate) guess: Option<Guess>,
    pub(crate) guessed_items: FlatItems,
    /// That of the last notice.
    pub(crate) reason: IronfieldReason,
    /// What the last effect points to.
    pub(crate) effect: Vec<Vec<u8>>,
    /// The bytes of the last signal.
    pub(crate) signal: Vec<u8>,
    /// Set by a panic, which may have left the client half changed. It is not driven again.
    pub(crate) is_broken: bool,
    /// The message of that panic or of a cut-off, until the game has been given it with a `FAILED` notice.
    pub(crate) unreported_failure: Option<String>,
}

impl IronfieldClient {
    pub(crate) fn new(driver: Driver) -> IronfieldClient {
        IronfieldClient {
            driver,
            request: None,
            items: FlatItems::default(),
            guess: None,
            guessed_items: FlatItems::default(),
            reason: IronfieldReason::None,
            effect: Vec::new(),
            signal: Vec::new(),
            is_broken: false,
            unreported_failure: None,
        }
    }

    /// Calls the client, unless it is broken. Returns `None` if it is, or if this call breaks it.
    pub(crate) fn drive<T>(&mut self, call: impl FnOnce(&mut Driver) -> T) -> Option<T> {
        if self.is_broken {
            return None;
        }
        let outcome = catch_panic(|| call(&mut self.driver));
        self.is_broken = outcome.is_err();
        outcome.map_err(|panic| self.unreported_failure = Some(panic)).ok()
    }

    /// The same for the client's session.
    pub(crate) fn call<T>(&mut self, call: impl FnOnce(&mut Session, Time) -> T) -> Option<T> {
        self.drive(|driver| driver.with_session(call))
    }
}
