//! WebTransport for browsers: datagrams that carry [copies](ironfield_protocol::copies) of a WebSocket's
//! turns and inputs. `docs/datagram.md` has the design and the wire format.
//!
//! Each edge thread has a [`Port`], and a [`Browser`] for each WebSocket that has asked for datagrams. All of
//! QUIC runs on other threads, of a lower priority. An edge thread never waits for those: a copy that finds a
//! queue full is dropped, since the WebSocket carries the same bytes.

#![forbid(unsafe_code)]

mod browser;
mod certificate;
mod congestion;
mod endpoint;
mod http3;
mod offers;
mod port;
mod session;

pub use browser::Browser;
pub use offers::Arrival;
pub use port::{Port, start};
