//! All of one thread's connections to other servers. [`PeerConnections`] keeps a connection open to
//! every host of the cell and accepts incoming ones, so that a driver deals only in frames.

mod connection;
mod dialer;
mod handshake;
mod local;
mod priority;
mod retransmission;
mod rotation;

pub use connection::PEER_FRAME_MAX;
pub use local::{LocalHost, LocalListener};

use crate::{Faults, Keys, Stream, Traffic, subscriber};
use connection::{BACKLOG_MAX, Connection, Control, READ_BUDGET, Remote};
use dialer::Dialer;
use ironfield_prefetch::GROUP;
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, NodeId, NodeInfo, Time};
use ironfield_server_membership::Membership;
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token, Waker, event::Event};
use rayon::ThreadPool;
use rayon::iter::Either;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use slab::Slab;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

/// How often the timers below and the membership are checked.
const PERIODIC_EVERY: Duration = Duration::from_millis(100);
/// How long that may wait for something else to wake the thread.
const PERIODIC_SLACK: Duration = Duration::from_millis(30);
/// A connection that has sent nothing for this long sends a keep-alive.
const KEEP_ALIVE_AFTER: Duration = Duration::from_millis(750);

/// A connection that has been silent for this long is closed and dialed again. A dead machine sends
/// no reset, and after a partition TCP may back off for minutes. Failover does not wait for this,
/// since the cores have shorter timers of their own.
const SILENCE_MAX: Duration = Duration::from_secs(3);

/// The time allowed for each step of a handshake: connecting, TLS, and the exchange of hellos.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);

/// The most that a slow link adds to each of those steps.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(8);

/// How often the bytes sent to other servers are added to the metrics.
const COUNT_EVERY: Duration = Duration::from_secs(1);

/// It takes this many writes to be worth waking another thread.
const WRITES_FOR_A_THREAD: usize = 5;

/// What a connection is for. Two servers have a separate connection for each purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Purpose {
    /// Between hosts, for the messages that a turn or an election waits for.
    PeerLive,
    /// Between hosts, for checkpoints and segments, which would otherwise delay those messages.
    PeerBulk,
    /// From an edge to a host.
    Edge,
}

/// Names one connection, and is never reused. It is a serial number in the high bits and the
/// connection's slot in the low ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

impl ConnectionId {
    fn next(made: &mut u64, slot: usize) -> ConnectionId {
        *made += 1;
        ConnectionId(*made * PeerConnections::TOKENS as u64 + slot as u64)
    }

    fn slot(self) -> usize {
        self.0 as usize % PeerConnections::TOKENS
    }
}

/// Whom a thread dials, where it listens, and with which keys.
pub struct PeerConfig {
    pub membership: Membership,
    /// With keys, both ends must show a certificate of the cluster. Without them, connections are
    /// plain TCP.
    pub keys: Option<Keys>,
    pub faults: Faults,
    /// A connection for each of these purposes is kept open to every host. Only `Edge` is also
    /// dialed to this node itself.
    pub dial: Vec<Purpose>,
    pub listener: Option<std::net::TcpListener>,
    /// The first of the [`PeerConnections::TOKENS`] poller tokens that the connections use.
    pub first_token: usize,
}

/// Something that has happened on one connection.
#[derive(Debug)]
pub enum PeerEvent<'a> {
    /// The handshake has finished.
    Up {
        connection: ConnectionId,
        node: &'a NodeInfo,
        purpose: Purpose,
        dialed: bool,
        /// The newest format that both ends speak.
        format: Format,
    },
    /// These messages between an edge and a host are about to be delivered, so their receiver may
    /// prefetch for them. Some may be empty.
    Upcoming { connection: ConnectionId, node: NodeId, bodies: &'a [&'a [u8]; GROUP] },
    /// A message has arrived.
    Frame { connection: ConnectionId, node: NodeId, purpose: Purpose, body: &'a [u8] },
    /// The connection has closed. This follows every `Up` exactly once. What was sent on the
    /// connection may or may not have arrived.
    Down { connection: ConnectionId, node: NodeId, purpose: Purpose, dialed: bool },
}

/// One thread's connections to other servers.
pub struct PeerConnections {
    config: PeerConfig,
    registry: Registry,
    listener: Option<TcpListener>,
    /// Whether connections may be waiting at the listener.
    may_accept: bool,
    connections: Slab<Connection>,
    local_side: Option<local::Side>,
    local_ends: Vec<(ConnectionId, local::End)>,
    connections_made: u64,
    dialers: BTreeMap<Remote, Dialer>,
    /// Cells besides its own whose hosts this side dials.
    foreign_cells: Vec<CellId>,
    membership_generation: u64,
    /// Whether the list of connected nodes may have changed since it was last sent.
    has_news: bool,
    count_due: Time,
    periodic_due: Time,
    deadline: Time,
    scratch: Box<[u8]>,
}

impl PeerConnections {
    /// How many poller tokens are reserved: one for each connection, and the last for the listener.
    pub const TOKENS: usize = 1 << 16;

    pub fn new(registry: &Registry, mut config: PeerConfig) -> io::Result<PeerConnections> {
        let listener = config.listener.take().map(|listener| {
            listener.set_nonblocking(true)?;
            let mut listener = TcpListener::from_std(listener);
            let token = Token(config.first_token + PeerConnections::TOKENS - 1);
            registry.register(&mut listener, token, Interest::READABLE).map(|()| listener)
        });
        Ok(PeerConnections {
            registry: registry.try_clone()?,
            listener: listener.transpose()?,
            config,
            may_accept: true,
            connections: Slab::new(),
            local_side: None,
            local_ends: Vec::new(),
            connections_made: 0,
            dialers: BTreeMap::new(),
            foreign_cells: Vec::new(),
            membership_generation: 0,
            has_news: false,
            count_due: Time::ZERO,
            periodic_due: Time::ZERO,
            deadline: Time::ZERO,
            scratch: vec![0; 64 << 10].into(),
        })
    }

    /// Accepts the edge threads of this process there too.
    pub fn listen_locally(&mut self, listener: LocalListener) {
        self.local_side = Some(local::Side::Host(listener));
    }

    /// Reaches this node's own host through memory. The thread's poll must have no other waker.
    pub fn dial_locally(&mut self, host: LocalHost) -> io::Result<()> {
        let token = Token(self.config.first_token + PeerConnections::TOKENS - 1);
        let waker = Arc::new(Waker::new(&self.registry, token)?);
        self.local_side = Some(local::Side::Edge(host, waker));
        Ok(())
    }

    /// Takes note of `event`, or returns false if its token is somebody else's.
    pub fn ready(&mut self, event: &Event) -> bool {
        let slot = event.token().0.wrapping_sub(self.config.first_token);
        match self.connections.get_mut(slot) {
            Some(connection) => connection.ready(event),
            None => self.may_accept |= slot == PeerConnections::TOKENS - 1,
        }
        slot < PeerConnections::TOKENS
    }

    /// Reads every connection that has data, and opens and closes connections. Call it on every
    /// pass of the event loop.
    pub fn poll(&mut self, now: Time, mut handle: impl FnMut(PeerEvent)) {
        if self.may_accept {
            self.accept(now);
        }
        let (mut unfinished, mut failed) = (self.poll_local(now, &mut handle), Vec::new());
        let next_unauthenticated = self.next_unauthenticated();
        for (slot, connection) in &mut self.connections {
            let must_wait = connection.is_unauthenticated() && Some(slot) != next_unauthenticated;
            unfinished |= must_wait && connection.stream.is_readable();
            if connection.failure.is_none() && !must_wait && !connection.is_quiet() {
                let was_up = connection.remote.is_some();
                // Frames that arrived before an error are still delivered.
                let filled = connection.fill(now, &mut self.scratch);
                match handshake::deliver(connection, &self.config.membership, &mut handle)
                    .and(filled)
                {
                    Ok(more) => unfinished |= more,
                    Err(error) => connection.failure = Some(error),
                }
                if !was_up && connection.remote.is_some() {
                    let dialer = connection.dialed.and_then(|remote| self.dialers.get_mut(&remote));
                    dialer.map(Dialer::succeeded);
                }
            }
            // This comes after reading, since a newer certificate may have been waiting there.
            if let (Some(keys), Some(_)) = (&self.config.keys, connection.remote)
                && let Err(error) = connection.follow_keys(keys)
            {
                connection.failure.get_or_insert(error);
            }
            if connection.failure.is_some() {
                failed.push(slot);
            }
        }
        failed.into_iter().for_each(|slot| self.remove(now, slot, &mut handle));
        if now >= self.deadline.min(self.periodic_due)
            || self.config.membership.generation() != self.membership_generation
        {
            self.deadline = Time::NEVER;
            self.follow_membership();
            // This comes after reading, so that a stall of this thread is not taken for the silence
            // of its peers.
            self.run_periodic_tasks(now);
            self.dial(now);
        }
        if unfinished {
            self.deadline = now;
        }
    }

    /// Opens, reads and closes the connections within this process. Returns whether more is waiting.
    fn poll_local(&mut self, now: Time, handle: &mut impl FnMut(PeerEvent)) -> bool {
        let Some(side) = &mut self.local_side else { return false };
        let wants_everything = side.wants_everything(now);
        let (node, purpose) = (self.config.membership.me(), Purpose::Edge);
        let (dialed, mut unfinished) = (matches!(side, local::Side::Edge(..)), false);
        while let Some(end) = side.open(self.local_ends.len()) {
            // No socket has the listener's slot.
            let connection =
                ConnectionId::next(&mut self.connections_made, PeerConnections::TOKENS - 1);
            self.local_ends.push((connection, end));
            let format = self.config.membership.versions().newest();
            handle(PeerEvent::Up { connection, node, purpose, dialed, format });
        }
        self.local_ends.retain_mut(|&mut (connection, ref mut end)| {
            if end.take_urgency() || wants_everything {
                unfinished |= end.deliver((connection, node.id), READ_BUDGET, handle);
            }
            if end.is_closed {
                handle(PeerEvent::Down { connection, node: node.id, purpose, dialed });
            }
            !end.is_closed
        });
        unfinished
    }

    fn local_end(&mut self, id: ConnectionId) -> Option<&mut local::End> {
        self.local_ends.iter_mut().find(|(other, _)| *other == id).map(|(_, end)| end)
    }

    /// The one unauthenticated connection that may be read in this poll. Each may cost a TLS
    /// handshake, and this thread also closes turns, so they are served one at a time.
    fn next_unauthenticated(&self) -> Option<usize> {
        let connections = self.connections.iter();
        let waiting = connections.filter(|(_, connection)| {
            connection.is_unauthenticated() && connection.stream.is_readable()
        });
        waiting.min_by_key(|(_, connection)| connection.read_at).map(|(slot, _)| slot)
    }

    /// Writes everything that was queued since the last call, with one system call for each
    /// connection.
    pub fn flush(&mut self, now: Time) {
        self.flush_on(None, now);
    }

    /// The same, but the threads of `pool` share the writes if there are many. Each write wakes its reader, which costs
    /// more than its bytes do.
    pub fn flush_on(&mut self, pool: Option<&ThreadPool>, now: Time) {
        let ends =
            self.local_ends.iter_mut().map(|(_, end)| end).filter(|it| !it.outbox.is_empty());
        let sockets = self.connections.iter_mut().map(|(_, connection)| connection);
        let sockets = sockets.filter(|it| it.failure.is_none() && it.has_unsent());
        let mut writers = Vec::from_iter(ends.map(Either::Left).chain(sockets.map(Either::Right)));
        let write = |writer: &mut Either<&mut local::End, &mut Connection>| match writer {
            Either::Left(end) => {
                end.flush();
                end.is_closed |= end.backlog() > BACKLOG_MAX;
            }
            Either::Right(connection) => connection.failure = connection.flush(now).err(),
        };
        match pool.filter(|_| writers.len() >= 2 * WRITES_FOR_A_THREAD) {
            Some(pool) => pool.install(|| {
                writers.par_iter_mut().with_min_len(WRITES_FOR_A_THREAD).for_each(write);
            }),
            None => writers.iter_mut().for_each(write),
        }
        let is_unfinished = |it: &Connection| it.failure.is_some() || it.may_write_more;
        if writers.iter().any(|it| matches!(it, Either::Right(it) if is_unfinished(it))) {
            self.deadline = now;
        }
    }

    /// Keeps connections to the hosts of these cells too, as far as the membership knows them, and
    /// closes those to any other foreign cell. Only an edge may dial another cell.
    pub fn dial_cells(&mut self, cells: impl Iterator<Item = CellId>) {
        let cells: Vec<CellId> = cells.collect();
        if cells != self.foreign_cells {
            (self.foreign_cells, self.membership_generation) = (cells, 0);
        }
    }

    /// Cuts short the pauses before the unconnected hosts of `cell` are dialed again. Call it for
    /// as long as something waits for one of them.
    pub fn hurry(&mut self, cell: CellId) {
        for dialer in self.dialers.values_mut().filter(|dialer| dialer.meant.cell == cell) {
            dialer.hurry();
            self.deadline = self.deadline.min(dialer.deadline());
        }
    }

    /// When [`poll`](Self::poll) is next needed, if no event comes first.
    pub fn deadline(&self) -> Time {
        self.deadline
    }

    /// The connection that this side dialed to `node` of its own cell, while it is up.
    pub fn connection_to(&self, node: NodeId, purpose: Purpose) -> Option<ConnectionId> {
        let cell = self.config.membership.me().cell;
        let id = self.dialers.get(&Remote { cell, node, purpose })?.connection?;
        self.connections[id.slot()].remote.map(|_| id)
    }

    /// The buffer to which to append whole frames, none of them empty. Returns `None` once the
    /// connection is down.
    pub fn out(&mut self, id: ConnectionId) -> Option<&mut Vec<u8>> {
        if self.connection(id).is_some() {
            return self.connection(id).map(|connection| &mut connection.outbox);
        }
        let end = self.local_end(id)?;
        end.must_wake = true;
        Some(&mut end.outbox)
    }

    /// Queues whole frames. They are dropped if the connection is down.
    pub fn send(&mut self, id: ConnectionId, frames: &[u8]) {
        if let Some(out) = self.out(id) {
            out.extend_from_slice(frames);
        }
    }

    /// The same, with no copy if nothing else is queued.
    pub fn send_buffer(&mut self, id: ConnectionId, frames: Vec<u8>) {
        match self.out(id) {
            Some(out) if out.is_empty() => *out = frames,
            Some(out) => out.extend_from_slice(&frames),
            None => {}
        }
    }

    /// Like [`send`](Self::send), but a thread of this process finds the frames only when it next wakes.
    pub fn send_without_waking(&mut self, id: ConnectionId, frames: &[u8]) {
        match self.local_end(id) {
            Some(end) => end.outbox.extend_from_slice(frames),
            None => self.send(id, frames),
        }
    }

    /// How many bytes the connection has yet to write.
    pub fn backlog(&self, id: ConnectionId) -> usize {
        self.connections
            .get(id.slot())
            .filter(|connection| connection.id == id)
            .map_or(0, Connection::backlog)
    }

    /// Closes a connection. `Down` follows at the next poll, and a connection that this side dialed
    /// is then dialed again.
    pub fn close(&mut self, id: ConnectionId) {
        self.fail(id, "closed by this side");
    }

    fn fail(&mut self, id: ConnectionId, why: &str) {
        if let Some(connection) = self.connection(id) {
            connection.failure.get_or_insert_with(|| io::Error::other(why));
            self.deadline = Time::ZERO;
        } else if let Some(end) = self.local_end(id) {
            end.is_closed = true;
            self.deadline = Time::ZERO;
        }
    }

    fn connection(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        self.connections.get_mut(id.slot()).filter(|connection| connection.id == id)
    }

    fn accept(&mut self, now: Time) {
        // After an error other than `WouldBlock`, connections go on waiting until the periodic
        // tasks try again.
        self.may_accept = false;
        // A connection beyond this many displaces another, which is closed before the next call.
        let unauthenticated_max = crate::Descriptors::shares().unauthenticated_peers * 2 / 3;
        for _ in 0..unauthenticated_max / 2 {
            let Some(Ok((tcp, from))) = self.listener.as_ref().map(TcpListener::accept) else {
                return;
            };
            if let Some(displaced) = self.handshake_to_displace(unauthenticated_max) {
                self.fail(displaced, "too many connections have not finished their handshake");
            }
            match self.add(now, tcp, None) {
                Ok(id) => self.connections[id.slot()].caller = Some(subscriber(from.ip())),
                Err(error) => tracing::warn!(%error, "could not accept a peer connection"),
            }
        }
        self.may_accept = true;
    }

    /// If there are `max` handshakes, the oldest of the address that has the most.
    fn handshake_to_displace(&self, max: usize) -> Option<ConnectionId> {
        let handshakes = || {
            let all = self.connections.iter().map(|(_, connection)| connection);
            all.filter(|it| it.is_unauthenticated() && it.failure.is_none())
        };
        if handshakes().count() < max {
            return None;
        }
        let mut places = BTreeMap::<_, usize>::new();
        handshakes().for_each(|it| *places.entry(it.caller).or_default() += 1);
        handshakes().min_by_key(|it| (Reverse(places[&it.caller]), it.id)).map(|it| it.id)
    }

    fn add(
        &mut self,
        now: Time,
        tcp: TcpStream,
        dialed: Option<Remote>,
    ) -> io::Result<ConnectionId> {
        let slot = self.connections.vacant_key();
        if slot >= PeerConnections::TOKENS - 1 {
            return Err(io::Error::other("too many peer connections"));
        }
        retransmission::shorten_timeout(&tcp);
        // This is read first, so that keys which change meanwhile count as a change.
        let shown = rotation::Shown::since(self.config.keys.as_ref().map_or(0, Keys::version));
        let stream = match (&self.config.keys, dialed) {
            (None, _) => Stream::plain(tcp),
            (Some(keys), None) => Stream::tls_server(tcp, keys.peer_server())?,
            (Some(keys), Some(_)) => {
                let (tls, name) = keys.peer_client();
                Stream::tls_client(tcp, tls, name)?
            }
        };
        let mut stream = stream.obeying(self.config.faults.clone(), Traffic::Peer);
        stream.register(&self.registry, Token(self.config.first_token + slot))?;
        let id = ConnectionId::next(&mut self.connections_made, slot);
        self.connections.insert(Connection::new(id, stream, dialed, now));
        self.connections[slot].shown = shown;
        Ok(id)
    }

    fn remove(&mut self, now: Time, slot: usize, handle: &mut impl FnMut(PeerEvent)) {
        let mut connection = self.connections.remove(slot);
        let error = connection.failure.take().unwrap_or_else(|| io::Error::other("closed"));
        let dialer = connection.dialed.and_then(|remote| self.dialers.get_mut(&remote));
        match dialer.filter(|dialer| dialer.connection == Some(connection.id)) {
            Some(dialer) => {
                if connection.remote.is_some() {
                    dialer.round_trip = retransmission::round_trip(connection.stream.tcp());
                }
                dialer.failed(now, &error);
                self.deadline = self.deadline.min(dialer.deadline());
            }
            None => tracing::debug!(%error, "a peer connection closed"),
        }
        if let Some(Remote { node, purpose, .. }) = connection.remote {
            if !connection.is_foreign {
                self.config.membership.update(|view| view.on_disconnected(node));
            }
            handle(PeerEvent::Down {
                connection: connection.id,
                node,
                purpose,
                dialed: connection.dialed.is_some(),
            });
        } else {
            // A failed handshake may have left a refusal to deliver.
            connection.flush(now).ok();
        }
        connection.stream.close(&self.registry);
    }

    fn follow_membership(&mut self) {
        let generation = self.config.membership.generation();
        if std::mem::replace(&mut self.membership_generation, generation) == generation {
            return;
        }
        self.has_news = true;
        let (me, mut old) = (self.config.membership.me().id, std::mem::take(&mut self.dialers));
        let view = self.config.membership.view();
        let cells = self.foreign_cells.iter().chain([&self.config.membership.me().cell]);
        for host in cells.flat_map(|&cell| view.hosts_to_dial(cell)) {
            if self.local_side.is_some() && (host.cell, host.id) == (view.me().info.cell, me) {
                continue;
            }
            for &purpose in
                self.config.dial.iter().filter(|&&p| p == Purpose::Edge || host.id != me)
            {
                let remote = Remote { cell: host.cell, node: host.id, purpose };
                let mut dialer = old.remove(&remote).unwrap_or_default();
                let address = host.peer_address.clone().unwrap_or_default();
                let moved_to = view.moved_to(host.id).filter(|_| host.cell == view.me().info.cell);
                dialer.aim(
                    [address].into_iter().chain(moved_to.cloned()),
                    view.identity_of(host.cell, Some(host.id)),
                );
                dialer.is_foreign = host.cell != self.config.membership.me().cell;
                self.dialers.insert(remote, dialer);
            }
        }
        for id in old.into_values().filter_map(|dialer| dialer.connection) {
            self.fail(id, "the host has left the cell");
        }
        // A process that was admitted may have been replaced since.
        for (_, connection) in &mut self.connections {
            if let Some(Err(rejection)) = connection.process.as_ref().map(|it| view.check(it)) {
                connection.failure.get_or_insert_with(|| io::Error::other(rejection));
                self.deadline = Time::ZERO;
            }
        }
    }

    /// Publishes what was sent to other nodes. An edge's connection to its own host does not
    /// count.
    fn count_bytes(&mut self) {
        let me = self.config.membership.me().id;
        let is_remote = |it: &&mut Connection| {
            it.is_foreign || it.remote.is_some_and(|remote| remote.node != me)
        };
        let remote = self.connections.iter_mut().map(|(_, it)| it).filter(is_remote);
        let (mut sent, mut packets, mut resent) = (0, 0, 0);
        for Connection { stream, .. } in remote {
            let (_, packets_before, resent_before) = stream.path();
            sent += stream.take_wire_bytes();
            let (_, packets_now, resent_now) = stream.path();
            packets += u64::from(packets_now.wrapping_sub(packets_before));
            resent += u64::from(resent_now.wrapping_sub(resent_before));
        }
        metrics::counter!("ironfield_peer_packets_total").increment(packets);
        metrics::counter!("ironfield_peer_packets_resent_total").increment(resent);
        metrics::counter!("ironfield_peer_sent_bytes_total").increment(sent);
    }

    fn run_periodic_tasks(&mut self, now: Time) {
        if now >= self.count_due {
            self.count_due = now + COUNT_EVERY;
            self.count_bytes();
        }
        if now >= self.periodic_due {
            (self.periodic_due, self.may_accept) = (now + PERIODIC_EVERY, true);
            let gossip = std::mem::take(&mut self.has_news)
                .then(|| Control::Nodes(self.config.membership.view().connected()));
            for (_, connection) in &mut self.connections {
                let is_overdue = match connection.remote {
                    None => connection.is_handshake_overdue(now),
                    Some(_) => now - connection.heard > SILENCE_MAX,
                };
                let is_too_old = connection.format < self.config.membership.versions().in_use();
                if is_too_old && connection.remote.is_some() && !connection.is_foreign {
                    // The peer connected just before the cell moved to a newer format. Its next
                    // hello will be refused.
                    connection
                        .failure
                        .get_or_insert_with(|| io::Error::other("its format is too old"));
                    self.deadline = now;
                } else if is_overdue {
                    connection.failure.get_or_insert_with(|| io::ErrorKind::TimedOut.into());
                    self.deadline = now;
                } else if let (Some(gossip), Some(_), None) =
                    (&gossip, connection.remote, connection.dialed)
                    && !connection.is_foreign
                {
                    connection.send_control(gossip);
                } else if connection.remote.is_some()
                    && now - connection.last_sent > KEEP_ALIVE_AFTER
                {
                    connection.send_control(&Control::KeepAlive);
                }
            }
        }
        self.deadline = self.deadline.min(self.periodic_due + PERIODIC_SLACK);
    }

    fn dial(&mut self, now: Time) {
        let mut dialers = std::mem::take(&mut self.dialers);
        for (&remote, dialer) in &mut dialers {
            match dialer.poll(now).map(|tcp| self.add(now, tcp?, Some(remote))) {
                Some(Ok(id)) => {
                    let hello = handshake::first_hello(
                        &self.config.membership,
                        remote.purpose,
                        dialer.meant,
                    );
                    let connection = &mut self.connections[id.slot()];
                    connection.send_control(&hello);
                    connection.handshake_timeout = dialer.handshake_timeout();
                    (connection.meant, dialer.connection) = (Some(dialer.meant), Some(id));
                }
                Some(Err(error)) => dialer.failed(now, &error),
                None => {}
            }
            self.deadline = self.deadline.min(dialer.deadline());
        }
        self.dialers = dialers;
    }
}
