//! Keeps edges' inputs from waking the replica thread, which has no use for them until a turn closes.
//!
//! Links from edges have a poller of their own. The thread reads it in every pass, and so before
//! every close, but is woken by it only while some edge is waiting for answers.

use ironfield_net::{Trunks, clock, wait_for_events};
use ironfield_protocol::Time;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

/// The longest that an edge's first question lies unread. It is little beside the 500 ms that a
/// ping may take, and a host with a few groups is woken this often anyway.
const UNREAD_MAX: Duration = Duration::from_millis(20);

pub struct EdgeLinks {
    poll: Poll,
    events: Events,
    /// This poller's token in the thread's own, and whether it is registered there.
    token: Token,
    watched: bool,
    read_by: Time,
}

impl EdgeLinks {
    pub fn new(trunks: &mut Trunks, token: Token) -> io::Result<EdgeLinks> {
        let (poll, events) = (Poll::new()?, Events::with_capacity(Trunks::TOKENS));
        trunks.set_edges_aside(poll.registry().try_clone()?);
        Ok(EdgeLinks { poll, events, token, watched: false, read_by: Time::ZERO })
    }

    /// Has edges wake `thread` or not, and returns when it must wake in any case.
    pub fn watch(&mut self, thread: &Registry, wanted: bool) -> Time {
        let source = &mut SourceFd(&self.poll.as_raw_fd());
        self.watched ^= match (self.watched, wanted) {
            (false, true) => thread.register(source, self.token, Interest::READABLE).is_ok(),
            (true, false) => thread.deregister(source).is_ok(),
            _ => false,
        };
        if self.watched { Time::NEVER } else { self.read_by }
    }

    /// Tells `trunks` of all that has happened on its links from edges.
    pub fn look(&mut self, trunks: &mut Trunks) {
        wait_for_events(&mut self.poll, &mut self.events, Some(Duration::ZERO));
        for event in &self.events {
            trunks.ready(event);
        }
        self.read_by = clock::now() + UNREAD_MAX;
    }
}
