//! The two ends of a connection, and the ways in which it closes.

use std::time::Duration;

/// Why a connection is over. Bytes that had arrived in order can still be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Closed {
    /// One end closed the connection on purpose.
    #[error("the connection was closed")]
    Finished,
    /// The server no longer knows the connection, for example because it has restarted.
    #[error("the server no longer knows this connection")]
    Reset,
    /// The other end was silent for too long.
    #[error("the other end was silent for too long")]
    TimedOut,
    /// The other end broke the protocol.
    #[error("the other end broke the datagram protocol")]
    Violation,
}

/// Which end of a connection a channel is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// The end that dialled.
    Client,
    /// The end that accepted.
    Server,
}

impl Side {
    /// How many unread bytes this end accepts at first. A client's window fits its socket's default buffer,
    /// and allows 1.2 MB/s at a round trip of 80 ms. A server's holds two chunks of a snapshot.
    pub(crate) fn window(self) -> usize {
        if self == Side::Client { 96 << 10 } else { 32 << 10 }
    }

    /// How long this end may delay an acknowledgement. That is long enough for it to ride on a
    /// client's next input or hash report, or on a server's next turn.
    pub(crate) fn ack_delay(self) -> Duration {
        Duration::from_millis(if self == Side::Client { 1000 } else { 120 })
    }
}
