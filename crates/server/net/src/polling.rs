//! Waiting for socket events, in a process that may be stopped and continued by signals.

use mio::{Events, Poll};
use std::io::ErrorKind;
use std::time::Duration;

/// Waits for events, and polls once more if the wait is interrupted. That happens when a stopped
/// process is continued. It must then read its sockets before it concludes that its peers were
/// silent.
pub fn wait_for_events(poll: &mut Poll, events: &mut Events, mut timeout: Option<Duration>) {
    while let Err(error) = poll.poll(events, timeout) {
        assert_eq!(error.kind(), ErrorKind::Interrupted, "cannot poll: {error}");
        timeout = Some(Duration::ZERO);
    }
}
