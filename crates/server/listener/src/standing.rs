//! What a server knows of a caller, and the limits on one that it does not know.

use std::net::IpAddr;
use std::time::Duration;

/// How long a connection may stay without being kept. A kept one's key is checked this often.
pub const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);

/// A connection is closed after this long without a request. Hosts close theirs to the store after 90 s.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// The feed's cursor is what makes a request's head long.
pub const HEAD_BYTES_MAX: u32 = 64 << 10;

/// What a server knows of the other end of a connection.
pub trait Standing {
    /// A caller at this address that has shown nothing yet.
    fn unknown(ip: IpAddr) -> Self;

    fn ip(&self) -> IpAddr;

    fn is_kept(&self) -> bool;

    /// Whether it has a request in progress that has shown a key.
    fn is_being_served(&self) -> bool;
}
