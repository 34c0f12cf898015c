//! How long an edge waits for its clients and hosts. The sweep enforces these limits.

use ironfield_protocol::upstream::ELECTION_TIMEOUT;
use std::time::Duration;

pub const PING_EVERY: Duration = Duration::from_millis(150);

/// How long a host has to answer a ping or a fetch. A fetch is then forgotten. After a ping, the
/// connection is closed and dialed again, because TCP backs off for many seconds after a partition
/// and would then deliver stale messages.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// A round trip of this length is slow. It is all the lateness that P10 (keeps the rate) allows.
pub const SLOW_ROUND_TRIP: Duration = Duration::from_millis(250);

/// How often each connection and feed is visited. The driver does its own periodic work as often.
pub const SWEEP: Duration = Duration::from_millis(50);

/// How long a connection may take to show a ticket. It is enough for TLS on a lossy path, and a long one adds to it.
pub(crate) const UNAUTHENTICATED_FOR_MAX: Duration = Duration::from_secs(5);

/// How long a client has to read its `Bye` and close the connection.
pub(crate) const LINGER: Duration = Duration::from_secs(15);

/// How long a player or standby may send nothing before it is disconnected. It should ping every 5
/// s, so by then it has missed three pings.
pub const PLAYER_SILENT_FOR_MAX: Duration = Duration::from_secs(16);

/// A player that has been silent for longer has missed a ping, and counts as away since it was last
/// heard. In a match that drops seats sooner than the limit above, it is disconnected as soon, but never before this.
pub const PING_MISSED_AFTER: Duration = Duration::from_secs(8);

/// How long a client's socket may stay full before the client is disconnected.
pub(crate) const BLOCKED_FOR_MAX: Duration = Duration::from_secs(30);

/// A client whose socket has been full for this long is a slow reader. Its leader is told before the client is
/// disconnected, since this edge may not last that long.
pub(crate) const SLOW_READER_AFTER: Duration = Duration::from_secs(5);

/// How long the edge may keep a client waiting without any progress, whatever the cause, before it
/// sends the client to another edge. Clients time only silence, and `Alive` hides such a wait from
/// them. With a sweep on either side it is under 5 s, and it allows a lost request to be repeated.
pub(crate) const WAITING_FOR_MAX: Duration = Duration::from_millis(4500);

/// How long a client is kept while its match has no leader that this edge hears. It outlasts the
/// slowest failover that is not stuck, and leaves the client time to move within P8 (failover
/// within 2 s).
pub const LEADERLESS_FOR_MAX: Duration = ELECTION_TIMEOUT.saturating_mul(3);

/// The same limit while a follower is relaying the match's turns. The client still gets its turns
/// then, but its inputs are stuck, and P7 (refusals only in failover) gives them 2 s. This is those
/// 2 s, less the time to notice the stall (a ping's interval and a sweep), to dial another edge
/// over what may be the same bad path, and to wait for a turn.
pub const RELAYED_FOR_MAX: Duration = Duration::from_millis(1350);

/// How long a feed stays open after its last client has left. A player that loses its connection is
/// usually back at once, and then finds the feed still open.
pub(crate) const UNWANTED_FEED_KEPT_FOR: Duration = Duration::from_secs(1);

/// How long the edge stays connected to another cell after the last client of that cell has left.
pub(crate) const UNWANTED_CELL_KEPT_FOR: Duration = Duration::from_secs(30);

/// How long a client may be sent nothing before it is sent `Alive`.
pub fn alive_after(period: Duration) -> Duration {
    period + Duration::from_millis(100)
}

/// The longest silence that a client is told to expect: [`alive_after`], plus a sweep and some
/// slack for a busy machine.
pub fn silence_max(period: Duration) -> Duration {
    alive_after(period) + SWEEP + Duration::from_millis(150)
}
