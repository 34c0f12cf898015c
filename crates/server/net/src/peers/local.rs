//! The connections between a host and the edge threads of its own process.
//!
//! They pass buffers of whole frames through memory, so they need no handshake and no encryption. A
//! sender may also leave the other end asleep: inputs wait here until the host wakes to close turns.

use super::interface::{ConnectionId, PeerEvent, Purpose};
use ironfield_prefetch::GROUP;
use ironfield_protocol::{NodeId, Time, frame};
use mio::Waker;
use std::sync::Arc;
use std::sync::atomic::{
    AtomicBool, AtomicU64, AtomicUsize,
    Ordering::{Relaxed, SeqCst},
};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::time::Duration;

/// The host reads what it was not woken for when a close is this near. A pass takes less.
const READ_BEFORE_CLOSE: Duration = Duration::from_millis(5);

/// It also does so this often, for the edges' heartbeats.
const READ_EVERY: Duration = Duration::from_millis(20);

/// The way to the host in this process, for its edge threads.
#[derive(Clone, Debug)]
pub struct LocalHost {
    calls: Sender<End>,
    waker: Arc<Waker>,
    times: Arc<Times>,
}

/// What the host tells its edges after each of its passes, in nanoseconds.
#[derive(Debug, Default)]
struct Times {
    next_close: AtomicU64,
    vouches_until: AtomicU64,
}

/// Where that host accepts them.
pub struct LocalListener {
    calls: Receiver<End>,
    times: Arc<Times>,
    read_at: Time,
}

impl LocalHost {
    /// `waker` wakes the thread that will have the listener.
    pub fn new(waker: Arc<Waker>) -> (LocalHost, LocalListener) {
        let (calls, waiting) = mpsc::channel();
        let listener = LocalListener { calls: waiting, times: Arc::default(), read_at: Time::ZERO };
        (LocalHost { calls, waker, times: listener.times.clone() }, listener)
    }

    /// When the host will next close turns. Inputs that it gets later wait for a whole period.
    pub fn next_close(&self) -> Time {
        Time::from_nanos(self.times.next_close.load(Relaxed))
    }

    /// Until when the host tells its peers that these edges are alive.
    pub fn vouches_until(&self) -> Time {
        Time::from_nanos(self.times.vouches_until.load(Relaxed))
    }

    pub fn publish(&self, next_close: Time, vouches_until: Time) {
        self.times.next_close.store(next_close.as_nanos(), Relaxed);
        self.times.vouches_until.store(vouches_until.as_nanos(), Relaxed);
    }

    /// Connects the thread that `waker` wakes, unless the host has stopped.
    fn dial(&self, waker: &Arc<Waker>) -> Option<End> {
        let ((to_host, from_edge), (to_edge, from_host)) = (pipe(&self.waker), pipe(waker));
        self.calls.send(End::new(to_edge, from_edge)).ok()?;
        Some(End::new(to_host, from_host))
    }
}

/// Which end of these connections a thread has.
pub(super) enum Side {
    Host(LocalListener),
    Edge(LocalHost, Arc<Waker>),
}

impl Side {
    /// Whether it is time to read even what this thread was not woken for.
    pub fn wants_everything(&mut self, now: Time) -> bool {
        let Side::Host(listener) = self else { return true };
        let next_close = Time::from_nanos(listener.times.next_close.load(Relaxed));
        let is_due = now >= (next_close - READ_BEFORE_CLOSE).min(listener.read_at + READ_EVERY);
        if is_due {
            listener.read_at = now;
        }
        is_due
    }

    /// The next new connection, for a thread that has this many.
    pub fn open(&self, count: usize) -> Option<End> {
        match self {
            Side::Host(listener) => listener.calls.try_recv().ok(),
            Side::Edge(host, waker) if count == 0 => host.dial(waker),
            Side::Edge(..) => None,
        }
    }
}

struct Writer {
    buffers: Sender<Vec<u8>>,
    unread: Arc<Unread>,
    reader: Arc<Waker>,
}

struct Reader {
    buffers: Receiver<Vec<u8>>,
    unread: Arc<Unread>,
}

#[derive(Default)]
struct Unread {
    bytes: AtomicUsize,
    /// Whether the reader was woken for any of them.
    is_urgent: AtomicBool,
}

fn pipe(reader: &Arc<Waker>) -> (Writer, Reader) {
    let ((sender, buffers), unread) = (mpsc::channel(), Arc::<Unread>::default());
    let writer = Writer { buffers: sender, unread: unread.clone(), reader: reader.clone() };
    (writer, Reader { buffers, unread })
}

/// One end of a connection. Dropping it closes the connection.
pub(super) struct End {
    writer: Writer,
    reader: Reader,
    pub outbox: Vec<u8>,
    /// Whether the other end is to be woken for what is in the outbox.
    pub must_wake: bool,
    pub is_closed: bool,
}

impl End {
    fn new(writer: Writer, reader: Reader) -> End {
        End { writer, reader, outbox: Vec::new(), must_wake: false, is_closed: false }
    }

    pub fn backlog(&self) -> usize {
        self.outbox.len() + self.writer.unread.bytes.load(Relaxed)
    }

    pub fn flush(&mut self) {
        if !self.outbox.is_empty() {
            self.writer.unread.bytes.fetch_add(self.outbox.len(), Relaxed);
            self.is_closed |= self.writer.buffers.send(std::mem::take(&mut self.outbox)).is_err();
        }
        if std::mem::take(&mut self.must_wake) {
            self.writer.unread.is_urgent.store(true, SeqCst);
            // Should this fail, that thread's own timer wakes it soon.
            self.writer.reader.wake().ok();
        }
    }

    /// Whether this thread has been woken for something since the last call, or has left some unread.
    pub fn take_urgency(&self) -> bool {
        self.reader.unread.is_urgent.swap(false, SeqCst)
    }

    /// Passes on about `budget` bytes of what has arrived, and returns whether there may be more.
    pub fn deliver(
        &mut self,
        (connection, node): (ConnectionId, NodeId),
        mut budget: usize,
        handle: &mut impl FnMut(PeerEvent),
    ) -> bool {
        while budget > 0 && !self.is_closed {
            let buffer = match self.reader.buffers.try_recv() {
                Ok(buffer) => buffer,
                Err(error) => {
                    self.is_closed = error == TryRecvError::Disconnected;
                    return false;
                }
            };
            self.reader.unread.bytes.fetch_sub(buffer.len(), Relaxed);
            budget = budget.saturating_sub(buffer.len());
            let mut frames = frame::each(&buffer).flatten().peekable();
            while frames.peek().is_some() {
                let bodies: &[_; GROUP] =
                    &std::array::from_fn(|_| frames.next().unwrap_or_default());
                handle(PeerEvent::Upcoming { connection, node, bodies });
                for body in bodies.iter().take_while(|body| !body.is_empty()) {
                    handle(PeerEvent::Frame { connection, node, purpose: Purpose::Edge, body });
                }
            }
        }
        self.reader.unread.is_urgent.store(true, SeqCst);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use mio::{Events, Poll, Token};

    fn received(end: &mut End, budget: usize) -> Vec<u8> {
        let mut bytes = Vec::new();
        end.deliver((ConnectionId(1), NodeId(1)), budget, &mut |event| {
            if let PeerEvent::Frame { body, .. } = event {
                bytes.extend_from_slice(body);
            }
        });
        bytes
    }

    #[test]
    fn frames_come_in_order_and_wake_the_host_only_when_asked_to() {
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(1));
        let waker = Arc::new(Waker::new(poll.registry(), Token(0)).unwrap());
        let (local_host, listener) = LocalHost::new(waker.clone());
        let mut edge = local_host.dial(&waker).unwrap();
        let mut host = Side::Host(listener).open(0).unwrap();
        for (numbers, must_wake) in [(0..40, false), (40..50, true)] {
            numbers.for_each(|number| frame::put_bytes(&mut edge.outbox, &[number]));
            edge.must_wake = must_wake;
            edge.flush();
            poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
            assert_eq!((!events.is_empty(), host.take_urgency()), (must_wake, must_wake));
        }
        assert_eq!(received(&mut host, 1), Vec::from_iter(0..40));
        assert!(host.take_urgency(), "some is left");
        assert_eq!(edge.backlog(), 20);
        drop(edge);
        assert_eq!(received(&mut host, usize::MAX), Vec::from_iter(40..50));
        assert!(host.is_closed);
    }
}
