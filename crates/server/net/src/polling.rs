//! Waits for events, in a process that may be stopped and continued.

use mio::{Events, Poll};
use std::io::ErrorKind;
use std::time::Duration;

/// A process that was stopped comes back here. It must look at its sockets before it concludes that
/// everyone else has been silent, so an interrupted wait ends with one more look.
pub fn wait_for_events(poll: &mut Poll, events: &mut Events, mut timeout: Option<Duration>) {
    while let Err(error) = poll.poll(events, timeout) {
        assert_eq!(error.kind(), ErrorKind::Interrupted, "cannot poll: {error}");
        timeout = Some(Duration::ZERO);
    }
}
