//! An edge thread's queues to and from the QUIC threads.

use crate::endpoint::{Batch, Endpoint};
use crate::offers::{Arrival, Offered, Offers, Write};
use ironfield_server_net::{Faults, Shares, Traffic};
use socket2::{Domain, Socket, Type};
use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tokio::sync::mpsc;

/// How many copies may wait for an edge thread. It looks at that many in under a millisecond.
const ARRIVALS_QUEUED_MAX: usize = 2048;

/// How many batches of writes may wait for a QUIC thread.
const BATCHES_QUEUED_MAX: usize = 1024;

/// What the kernel is asked to hold for a QUIC thread while that waits for a core.
const KERNEL_BUFFER: usize = 4 << 20;

pub struct Port {
    offers: Arc<Offers>,
    faults: Faults,
    arrivals: (crossbeam_channel::Sender<Arrival>, crossbeam_channel::Receiver<Arrival>),
    /// For each QUIC thread, its queue and what is about to join that.
    threads: Vec<(mpsc::Sender<Batch>, Batch)>,
    /// The QUIC thread whose bytes and time this edge thread reports as its own.
    partner: Option<Arc<Endpoint>>,
    is_short: bool,
}

/// Starts the QUIC threads, and returns a port for each edge thread. It replaces a port of 0 in `address` with the real
/// one. Browsers are told to dial `advertised`, or else that address.
pub fn start(
    address: &mut SocketAddr,
    advertised: Option<String>,
    edge_threads: usize,
    faults: &Faults,
) -> io::Result<Vec<Port>> {
    let sockets = bind(*address, edge_threads).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot take WebTransport on UDP {address}: {error}"))
    })?;
    *address = sockets[0].local_addr()?;
    let offers = Offers::new(advertised.unwrap_or_else(|| address.to_string()))?;
    let (addresses, mut queues, mut endpoints) = (Shares::default(), Vec::new(), Vec::new());
    for (index, socket) in sockets.into_iter().enumerate() {
        let (queue, batches) = mpsc::channel(BATCHES_QUEUED_MAX);
        endpoints.push(Endpoint::start(index, socket, offers.clone(), addresses.clone(), batches)?);
        queues.push(queue);
    }
    let port = |_| Port {
        offers: offers.clone(),
        faults: faults.clone(),
        arrivals: crossbeam_channel::bounded(ARRIVALS_QUEUED_MAX),
        threads: queues.iter().map(|queue| (queue.clone(), Batch::new())).collect(),
        partner: endpoints.pop(),
        is_short: false,
    };
    Ok((0..edge_threads).map(port).collect())
}

/// Binds `count` sockets to one port, among which the kernel spreads callers by their addresses.
fn bind(address: SocketAddr, count: usize) -> io::Result<Vec<UdpSocket>> {
    // Check first that the port is free. A shared bind would succeed beside another process's sockets.
    let address = UdpSocket::bind(address)?.local_addr()?;
    let bind = |_| {
        let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_reuse_port(true)?;
        socket.set_recv_buffer_size(KERNEL_BUFFER)?;
        socket.bind(&address.into())?;
        Ok(socket.into())
    };
    (0..count).map(bind).collect()
}

impl Port {
    /// Takes the copies that have come so far.
    pub fn take_arrivals(&mut self) -> Vec<Arrival> {
        let waiting = self.arrivals.1.try_iter().take(ARRIVALS_QUEUED_MAX);
        waiting.filter(|_| self.faults.can_receive(Traffic::Client)).collect()
    }

    /// Hands the writes since the last call to the QUIC threads, waking each at most once.
    pub fn flush(&mut self) {
        for (queue, batch) in self.threads.iter_mut().filter(|it| !it.1.is_empty()) {
            queue.try_send(std::mem::take(batch)).ok();
        }
    }

    /// Says whether the edge thread is short of time or of packets. It makes no copies meanwhile.
    pub fn set_short(&mut self, is_short: bool) {
        self.is_short = is_short;
    }

    /// This thread's part of the bytes that sessions have sent since the last call.
    pub fn take_wire_bytes(&mut self) -> u64 {
        self.partner.as_ref().map_or(0, |it| it.usage.wire_bytes.swap(0, Relaxed))
    }

    /// This thread's part of all the processor time that sessions have taken.
    pub fn processor_us(&self) -> u64 {
        self.partner.as_ref().map_or(0, |it| it.usage.processor_us.load(Relaxed))
    }

    pub(crate) fn can_send(&self) -> bool {
        !self.is_short && self.faults.can_send(Traffic::Client)
    }

    pub(crate) fn offer(&self, owner: usize) -> Option<(Offered, String)> {
        self.offers.make(owner, self.arrivals.0.clone())
    }

    pub(crate) fn queue(&mut self, thread: usize, session: &Offered, write: Write) {
        self.threads[thread].1.push((session.writes.clone(), write));
    }
}
