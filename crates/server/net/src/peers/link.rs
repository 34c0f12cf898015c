//! One peer connection connection: its buffers, its hello, and the frames that it keeps for itself.
//!
//! No message is empty, so an empty frame is free to mean "the next frame is a [`Control`]".

use super::{LinkId, Purpose};
use crate::Stream;
use ironfield_protocol::format::Format;
use ironfield_protocol::limits::UPSTREAM_FRAME_MAX;
use ironfield_protocol::{NodeId, NodeInfo, Time, frame};
use serde::{Deserialize, Serialize};
use std::io::{self, ErrorKind, Read};

/// A frame between two hosts, the largest of which are a group's log and a segment.
pub const PEER_FRAME_MAX: usize = 256 << 20;

/// Unsent bytes at which a link is given up: several seconds of the busiest peer connection, on top of
/// one frame of the largest size.
const BACKLOG_MAX: usize = 64 << 20;

/// All that a stranger can make us hold before it has said who it is.
const HELLO_MAX: usize = 8 << 10;

/// What one link may read before the others, and the timers, get their turn.
const READ_BUDGET: usize = 1 << 20;

/// A buffer that a burst has grown past this is given back once it is empty.
const BUFFER_KEPT: usize = 1 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Control {
    /// How builds from before format 1 said hello. They are refused.
    UnversionedHello,
    /// Sent instead of the answer.
    Refused(String),
    /// The nodes that a host is in touch with.
    Nodes(Vec<NodeInfo>),
    KeepAlive,
    Hello(Box<Hello>),
}

/// The dialer's first words, answered in kind. They are always in the first format.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Hello {
    /// The format that the sender's cell uses, as far as it knows.
    pub in_use: Format,
    /// The newest format that the sender speaks.
    pub newest: Format,
    pub purpose: Purpose,
    pub node: NodeInfo,
}

pub(super) enum Incoming<'a> {
    Control(Control),
    Message(&'a [u8]),
}

/// Who is at the other end, and why.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Remote {
    pub node: NodeId,
    pub purpose: Purpose,
}

pub(super) struct Link {
    pub id: LinkId,
    pub stream: Stream,
    /// Whom we meant to reach, if it was we who dialed.
    pub dialed: Option<Remote>,
    /// Known once the hellos have been exchanged.
    pub remote: Option<Remote>,
    /// The newest format that both ends speak, or the first until the hellos have been exchanged.
    pub format: Format,
    /// It joins two cells, which are to learn nothing of each other's nodes from it.
    pub is_foreign: bool,
    pub opened: Time,
    pub heard: Time,
    /// When it was last read from, whether or not that gave anything.
    pub read_at: Time,
    pub spoke: Time,
    /// Why the link is to be closed at the next poll.
    pub failure: Option<io::Error>,
    pub outbox: Vec<u8>,
    sent: usize,
    pub inbox: Inbox,
}

impl Link {
    pub fn new(id: LinkId, stream: Stream, dialed: Option<Remote>, now: Time) -> Link {
        Link {
            id,
            stream,
            dialed,
            remote: None,
            format: Format::FIRST,
            is_foreign: false,
            opened: now,
            heard: now,
            read_at: now,
            spoke: now,
            failure: None,
            outbox: Vec::new(),
            sent: 0,
            inbox: Inbox::default(),
        }
    }

    /// Whether it has called us, and has yet to say who it is.
    pub fn is_stranger(&self) -> bool {
        self.dialed.is_none() && self.remote.is_none()
    }

    pub fn say(&mut self, control: &Control) {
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

    /// Reads what has come, and says whether it had to leave some for later.
    pub fn fill(&mut self, now: Time, scratch: &mut [u8]) -> io::Result<bool> {
        self.read_at = now;
        self.inbox.compact();
        if self.is_stranger() {
            return self.fill_from_stranger(now, scratch);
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
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(false),
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    /// A stranger's budget counts raw bytes, since it may send TLS records that carry nothing.
    fn fill_from_stranger(&mut self, now: Time, scratch: &mut [u8]) -> io::Result<bool> {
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

    pub fn flush(&mut self, now: Time) -> io::Result<()> {
        if self.backlog() == 0 && !self.stream.has_unsent() {
            return Ok(());
        }
        self.sent += self.stream.send(&self.outbox[self.sent..])?;
        self.spoke = now;
        if self.backlog() > BACKLOG_MAX + self.frame_max() {
            return Err(io::Error::other("the other end is too far behind"));
        }
        // Moving the rest only once it is the smaller part keeps a long backlog linear.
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

    pub fn next(&mut self, max: usize) -> Result<Option<Incoming<'_>>, frame::Malformed> {
        let mut rest = &self.bytes[self.taken..];
        let incoming = match frame::take(&mut rest, max)? {
            None => return Ok(None),
            Some([]) => match frame::take(&mut rest, max)? {
                None => return Ok(None),
                // What follows the fields that we know is a later version's, and is skipped.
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
    ironfield_layout_test::check("trunk", |layouts| {
        layouts
            .add::<Control>("control")
            .add::<ToHost>("to a host")
            .add::<ToEdge>("to an edge")
            .add::<Ticket>("ticket");
    });
}
