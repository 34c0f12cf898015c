//! Sends and receives signals. None is kept for resending, since a late one is of no use.

use ironfield_protocol::Seat;
use ironfield_protocol::signal::{SIGNAL_BYTES_MAX, SignalRate};
use std::collections::VecDeque;

const UNREAD_MAX: usize = 1024;

/// A player's message for this seat. It is in no turn, so it must not change the game's world.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signal {
    /// The seat that sent it.
    pub from: Seat,
    /// The message. The server does not check it, so the game must.
    pub payload: Vec<u8>,
}

/// The reason why a signal was not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignalError {
    /// The client has not joined yet, or is between connections.
    #[error("the client is not connected")]
    NotConnected,
    /// A spectator cannot send signals.
    #[error("a spectator cannot send signals")]
    Spectator,
    /// The payload is over 256 bytes.
    #[error("the signal is over {SIGNAL_BYTES_MAX} bytes")]
    TooLarge,
    /// The seat has sent over ten a second. One for over 32 seats counts as several.
    #[error("too many signals have been sent just now")]
    TooOften,
    /// The match is over for this client.
    #[error("the match is over for this client")]
    Over,
}

#[derive(Default)]
pub(crate) struct Signals {
    pub rate: SignalRate,
    pub unread: VecDeque<Signal>,
}

impl Signals {
    pub fn receive(&mut self, from: Seat, payload: &[u8]) {
        if self.unread.len() == UNREAD_MAX {
            self.unread.pop_front();
        }
        if payload.len() <= SIGNAL_BYTES_MAX {
            self.unread.push_back(Signal { from, payload: payload.into() });
        }
    }
}
