//! One connection to another server: its buffers, and the control frames that are not passed on.
//!
//! No message is empty, so an empty frame is used to mean that the next frame is a [`Control`].

use super::rotation::Shown;
use super::{ConnectionId, Purpose};
use crate::Stream;
use crate::keys::Proof;
use ironfield_prefetch::GROUP;
use ironfield_protocol::format::Format;
use ironfield_protocol::limits::UPSTREAM_FRAME_MAX;
use ironfield_protocol::{CellId, Identity, NodeId, Time, frame};
use ironfield_server_membership::{Entry, Rejection};
use serde::{Deserialize, Serialize};
use std::io::{self, ErrorKind, Read};
use std::net::IpAddr;
use std::time::Duration;

/// The largest frame between two hosts. The largest messages are a group's log and a segment.
pub const PEER_FRAME_MAX: usize = 256 << 20;

/// A connection is closed when this many bytes are unsent, on top of one frame of the largest size.
/// That is several seconds of the busiest connection's traffic.
pub(super) const BACKLOG_MAX: usize = 64 << 20;

const HANDSHAKE_STEPS: u32 = 3;

/// The most that an unauthenticated peer can make this node buffer.
const HELLO_MAX: usize = 8 << 10;

/// The most that one connection reads before the other connections and the timers are served.
pub(super) const READ_BUDGET: usize = 1 << 20;

/// The most that one pass writes to a bulk connection. Encrypting and sending a whole log takes milliseconds, on the
/// thread that closes turns.
const BULK_WRITE_BUDGET: usize = 128 << 10;

/// The capacity to which a buffer shrinks once a burst has left it.
const BUFFER_KEPT: usize = 1 << 20;

/// A frame about the connection itself.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Control {
    /// Sent in place of a hello, with the reason.
    Refused(Box<Rejection>),
    /// The nodes that a host hears from.
    Nodes(Vec<Entry>),
    KeepAlive,
    Hello(Box<Hello>),
    /// The sender's certificate, after a change of its keys.
    Certificate(Proof),
}

/// The first frame from each end. It is always in the first format.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Hello {
    /// The format that the sender's cell uses, as far as it knows.
    pub in_use: Format,
    /// The newest format that the sender speaks.
    pub newest: Format,
    pub purpose: Purpose,
    pub from: Entry,
    /// Whom the sender takes the other end to be.
    pub to: Identity,
}

pub(super) enum Incoming<'a> {
    Control(Control),
    Message(&'a [u8]),
}

/// The node at the other end of a connection, and what the connection is for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Remote {
    pub cell: CellId,
    pub node: NodeId,
    pub purpose: Purpose,
}

pub(super) struct Connection {
    pub id: ConnectionId,
    pub stream: Stream,
    /// The node that this side meant to reach, if this side dialed.
    pub dialed: Option<Remote>,
    /// The other end's address, if that end dialed.
    pub caller: Option<IpAddr>,
    /// The node at the other end, once the hellos have been exchanged.
    pub remote: Option<Remote>,
    /// Whom the hello of this side names, if this side dialed.
    pub meant: Option<Identity>,
    /// The entry in the other end's hello.
    pub process: Option<Box<Entry>>,
    /// The newest format that both ends speak, or the first until the hellos have been exchanged.
    pub format: Format,
    /// Whether the other end is in another cell. The two then tell each other nothing about their
    /// cells' nodes.
    pub is_foreign: bool,
    pub shown: Shown,
    opened: Time,
    /// When the handshake was last seen to move, and whether it has moved since.
    moved_at: Time,
    has_moved: bool,
    pub handshake_timeout: Duration,
    pub heard: Time,
    /// When the connection was last read from, whether or not that gave anything.
    pub read_at: Time,
    /// Whether the last read stopped early, and may have left bytes in the TLS session.
    has_unread: bool,
    pub last_sent: Time,
    /// Why the connection is to be closed at the next poll.
    pub failure: Option<io::Error>,
    pub outbox: Vec<u8>,
    sent: usize,
    /// Whether the last write stopped for its budget, so that no event will say when to go on.
    pub may_write_more: bool,
    pub inbox: Inbox,
}

impl Connection {
    pub fn new(id: ConnectionId, stream: Stream, dialed: Option<Remote>, now: Time) -> Connection {
        Connection {
            id,
            stream,
            dialed,
            caller: None,
            remote: None,
            meant: None,
            process: None,
            format: Format::FIRST,
            is_foreign: false,
            shown: Shown::default(),
            opened: now,
            moved_at: now,
            has_moved: false,
            handshake_timeout: super::HANDSHAKE_TIMEOUT,
            heard: now,
            read_at: now,
            has_unread: false,
            last_sent: now,
            failure: None,
            outbox: Vec::new(),
            sent: 0,
            may_write_more: false,
            inbox: Inbox::default(),
        }
    }

    /// Whether the other end dialed, and has not yet finished its handshake.
    pub fn is_unauthenticated(&self) -> bool {
        self.dialed.is_none() && self.remote.is_none()
    }

    pub fn ready(&mut self, event: &mio::event::Event) {
        self.stream.ready(event);
        self.has_moved = true;
    }

    /// Each step is timed by itself, so that a link that is slow but works can be made again.
    pub fn is_handshake_overdue(&mut self, now: Time) -> bool {
        if std::mem::take(&mut self.has_moved) {
            self.moved_at = now;
        }
        let round_trip = super::retransmission::round_trip(self.stream.tcp());
        let step = self.handshake_timeout + round_trip.min(super::ROUND_TRIP_MAX);
        now - self.moved_at > step || now - self.opened > step * HANDSHAKE_STEPS
    }

    pub fn send_control(&mut self, control: &Control) {
        frame::put_bytes(&mut self.outbox, &[]);
        self.format.scope(|| frame::put(&mut self.outbox, control));
    }

    pub fn backlog(&self) -> usize {
        self.outbox.len() - self.sent
    }

    pub fn frame_max(&self) -> usize {
        match self.remote {
            None => HELLO_MAX,
            Some(Remote { purpose: Purpose::Edge, .. }) => UPSTREAM_FRAME_MAX,
            Some(_) => PEER_FRAME_MAX,
        }
    }

    /// Whether it is up, and nothing can have come since it was last read.
    pub fn is_quiet(&self) -> bool {
        self.remote.is_some() && !self.has_unread && !self.stream.is_readable()
    }

    /// Reads what has arrived, and returns whether some had to be left for later.
    pub fn fill(&mut self, now: Time, scratch: &mut [u8]) -> io::Result<bool> {
        (self.read_at, self.has_unread) = (now, true);
        self.inbox.compact();
        if self.is_unauthenticated() {
            return self.fill_unauthenticated(now, scratch);
        }
        let mut budget = self.frame_max().min(READ_BUDGET);
        while budget > 0 {
            let room = budget.min(scratch.len());
            match self.stream.read(&mut scratch[..room]) {
                Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "closed")),
                Ok(read) => {
                    self.inbox.bytes.extend_from_slice(&scratch[..read]);
                    (self.heard, budget) = (now, budget - read);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.has_unread = false;
                    return Ok(false);
                }
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    /// Reads from an unauthenticated peer. Its budget counts raw bytes, since it may send TLS
    /// records that carry nothing.
    fn fill_unauthenticated(&mut self, now: Time, scratch: &mut [u8]) -> io::Result<bool> {
        let room = HELLO_MAX.min(scratch.len());
        match self.stream.read_counted(&mut scratch[..room]) {
            (Ok(0), _) => Err(io::Error::new(ErrorKind::UnexpectedEof, "closed")),
            (Ok(read), _) => {
                self.inbox.bytes.extend_from_slice(&scratch[..read]);
                self.heard = now;
                Ok(true)
            }
            (Err(error), raw_len) if error.kind() == ErrorKind::WouldBlock => Ok(raw_len > 0),
            (Err(error), _) => Err(error),
        }
    }

    pub fn has_unsent(&self) -> bool {
        self.backlog() > 0 || self.stream.has_unsent()
    }

    pub fn flush(&mut self, now: Time) -> io::Result<()> {
        if !self.has_unsent() {
            return Ok(());
        }
        let is_bulk = self.remote.is_some_and(|it| it.purpose == Purpose::PeerBulk);
        let offered = self.backlog().min(if is_bulk { BULK_WRITE_BUDGET } else { usize::MAX });
        let taken = self.stream.send(&self.outbox[self.sent..][..offered])?;
        self.sent += taken;
        self.may_write_more = taken == offered && self.backlog() > 0;
        self.last_sent = now;
        if self.backlog() > BACKLOG_MAX + self.frame_max() {
            return Err(io::Error::other("the other end is too far behind"));
        }
        // The unsent bytes are moved to the front only once they are the smaller part, so that a
        // long backlog takes linear time.
        if self.sent >= self.backlog() {
            discard(&mut self.outbox, &mut self.sent);
        }
        Ok(())
    }
}

fn discard(buffer: &mut Vec<u8>, done: &mut usize) {
    buffer.drain(..std::mem::take(done));
    if buffer.is_empty() {
        buffer.shrink_to(BUFFER_KEPT);
    }
}

/// The bytes that have been read and not yet delivered as frames.
#[derive(Default)]
pub(super) struct Inbox {
    bytes: Vec<u8>,
    taken: usize,
}

impl Inbox {
    fn compact(&mut self) {
        if self.taken > 0 {
            discard(&mut self.bytes, &mut self.taken);
        }
    }

    /// The next few messages, without taking them. Places after a control frame are left empty.
    pub fn peek(&self, max: usize) -> [&[u8]; GROUP] {
        let mut rest = &self.bytes[self.taken..];
        let bodies = std::iter::from_fn(|| frame::take(&mut rest, max).ok()?);
        let mut messages = bodies.take_while(|body| !body.is_empty()).fuse();
        std::array::from_fn(|_| messages.next().unwrap_or_default())
    }

    pub fn next(&mut self, max: usize) -> Result<Option<Incoming<'_>>, frame::Malformed> {
        let mut rest = &self.bytes[self.taken..];
        let incoming = match frame::take(&mut rest, max)? {
            None => return Ok(None),
            Some([]) => match frame::take(&mut rest, max)? {
                None => return Ok(None),
                // Anything after the known fields was added by a later version, and is skipped.
                Some(mut body) => Incoming::Control(frame::take_value(&mut body)?),
            },
            Some(body) => Incoming::Message(body),
        };
        self.taken = self.bytes.len() - rest.len();
        Ok(Some(incoming))
    }
}

#[test]
fn layouts_are_as_recorded() {
    use ironfield_protocol::ticket::Ticket;
    use ironfield_protocol::upstream::{ToEdge, ToHost};
    ironfield_layout_test::check("peers", |layouts| {
        layouts
            .add::<Control>("control")
            .add::<ToHost>("to a host")
            .add::<ToEdge>("to an edge")
            .add::<Ticket>("ticket");
    });
}
