//! All of one thread's connections to other servers. [`PeerConnections`] keeps a link up to every host of
//! the cell and admits those who call, so that a driver deals only in frames.

mod dialer;
mod greeting;
mod link;
mod resending;

pub use link::PEER_FRAME_MAX;

use crate::{Faults, Keys, Stream, Traffic};
use dialer::Dialer;
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, NodeId, NodeInfo, Time};
use ironfield_server_membership::Membership;
use link::{Control, Link, Remote};
use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token, event::Event};
use serde::{Deserialize, Serialize};
use slab::Slab;
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

/// How often the timers below, the membership and the fault switches are looked at, if nothing else
/// wakes the thread.
const UPKEEP_EVERY: Duration = Duration::from_millis(100);
const KEEP_ALIVE_AFTER: Duration = Duration::from_millis(750);

/// A dead machine sends no reset, and after a partition TCP may back off for minutes. Failover does
/// not wait for this: the cores have their own, shorter, timers.
const SILENCE_MAX: Duration = Duration::from_secs(3);

/// For connecting, TLS and the hellos: four round trips, even between continents.
const GREETING_MAX: Duration = Duration::from_secs(2);

/// A host sends its list of connected nodes whenever that changes, and also this often, because
/// older builds forget a node that they have not heard of for ten minutes.
const GOSSIP_EVERY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Purpose {
    /// Between hosts: what a turn or an election waits for.
    PeerLive,
    /// Between hosts: checkpoints and segments, kept out of the way of the above.
    PeerBulk,
    /// From an edge to a host.
    Edge,
}

/// Never used twice by one [`PeerConnections`]: a serial number above the link's slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

impl LinkId {
    fn slot(self) -> usize {
        self.0 as usize % PeerConnections::TOKENS
    }
}

pub struct PeerConfig {
    pub membership: Membership,
    /// With keys, both ends must show a certificate of the cluster. Without, links are plain TCP.
    pub keys: Option<Keys>,
    pub faults: Faults,
    /// A link for each of these is kept up to every host. Only `Edge` goes to this node itself.
    pub dial: Vec<Purpose>,
    pub listener: Option<std::net::TcpListener>,
    /// [`PeerConnections::TOKENS`] of the poller's tokens are taken, from this one on.
    pub first_token: usize,
}

#[derive(Debug)]
pub enum PeerEvent<'a> {
    Up {
        link: LinkId,
        node: &'a NodeInfo,
        purpose: Purpose,
        dialed: bool,
        /// The newest format that both ends speak.
        format: Format,
    },
    Frame {
        link: LinkId,
        node: NodeId,
        purpose: Purpose,
        body: &'a [u8],
    },
    /// Once for every `Up`. Whatever was sent on the link may or may not have arrived.
    Down {
        link: LinkId,
        node: NodeId,
        purpose: Purpose,
        dialed: bool,
    },
}

pub struct PeerConnections {
    config: PeerConfig,
    registry: Registry,
    listener: Option<TcpListener>,
    called: bool,
    links: Slab<Link>,
    links_made: u64,
    dialers: BTreeMap<Remote, Dialer>,
    /// Cells besides its own whose hosts this side dials.
    foreign_cells: Vec<CellId>,
    membership_generation: u64,
    gossip_due: Time,
    upkeep_due: Time,
    deadline: Time,
    scratch: Box<[u8]>,
}

impl PeerConnections {
    /// One for each link, and the last for the listener.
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
            called: true,
            links: Slab::new(),
            links_made: 0,
            dialers: BTreeMap::new(),
            foreign_cells: Vec::new(),
            membership_generation: 0,
            gossip_due: Time::ZERO,
            upkeep_due: Time::ZERO,
            deadline: Time::ZERO,
            scratch: vec![0; 64 << 10].into(),
        })
    }

    /// Takes note of `event`, or returns false if its token is somebody else's.
    pub fn ready(&mut self, event: &Event) -> bool {
        let slot = event.token().0.wrapping_sub(self.config.first_token);
        match self.links.get_mut(slot) {
            Some(link) => link.stream.ready(event),
            None => self.called |= slot == PeerConnections::TOKENS - 1,
        }
        slot < PeerConnections::TOKENS
    }

    /// Reads every link that has something, and makes and drops links. Call it on every pass.
    pub fn poll(&mut self, now: Time, mut handle: impl FnMut(PeerEvent)) {
        if self.called {
            self.accept(now);
        }
        let (mut unfinished, mut failed) = (false, Vec::new());
        let next_caller = self.next_unauthenticated_caller();
        for (slot, link) in &mut self.links {
            let must_wait = link.is_stranger() && Some(slot) != next_caller;
            unfinished |= must_wait && link.stream.is_readable();
            if link.failure.is_none() && !must_wait {
                let was_up = link.remote.is_some();
                // What came before an error is still good.
                let filled = link.fill(now, &mut self.scratch);
                match greeting::deliver(link, &self.config.membership, &mut handle).and(filled) {
                    Ok(more) => unfinished |= more,
                    Err(error) => link.failure = Some(error),
                }
                if !was_up && link.remote.is_some() {
                    let dialer = link.dialed.and_then(|remote| self.dialers.get_mut(&remote));
                    dialer.map(Dialer::succeeded);
                }
            }
            if link.failure.is_some() {
                failed.push(slot);
            }
        }
        failed.into_iter().for_each(|slot| self.remove(now, slot, &mut handle));
        if now >= self.deadline || self.config.membership.generation() != self.membership_generation
        {
            self.deadline = Time::NEVER;
            self.follow_membership(now);
            // After reading, so that a stall of this thread is not taken for the others' silence.
            self.upkeep(now);
            self.dial(now);
        }
        if unfinished {
            self.deadline = now;
        }
    }

    /// The one caller that has not said who it is and may be read in this pass. Each may cost a TLS
    /// handshake, and this thread also closes turns, so they take turns.
    fn next_unauthenticated_caller(&self) -> Option<usize> {
        let links = self.links.iter();
        let waiting = links.filter(|(_, link)| link.is_stranger() && link.stream.is_readable());
        waiting.min_by_key(|(_, link)| link.read_at).map(|(slot, _)| slot)
    }

    /// Writes what was put out since the last call: one system call for each link that has any.
    pub fn flush(&mut self, now: Time) {
        for (_, link) in self.links.iter_mut().filter(|(_, link)| link.failure.is_none()) {
            if let Err(error) = link.flush(now) {
                (link.failure, self.deadline) = (Some(error), now);
            }
        }
    }

    /// Keeps links to the hosts of these cells too, as far as the membership knows them, and drops any
    /// to other foreign cells. Only an edge may call another cell.
    pub fn dial_cells(&mut self, cells: impl Iterator<Item = CellId>) {
        let cells: Vec<CellId> = cells.collect();
        if cells != self.foreign_cells {
            (self.foreign_cells, self.membership_generation) = (cells, 0);
        }
    }

    /// When [`poll`](Self::poll) is next needed, if no event comes first.
    pub fn deadline(&self) -> Time {
        self.deadline
    }

    /// The link that this side dialed to `node`, while it is up.
    pub fn link_to(&self, node: NodeId, purpose: Purpose) -> Option<LinkId> {
        let id = self.dialers.get(&Remote { node, purpose })?.link?;
        self.links[id.slot()].remote.map(|_| id)
    }

    /// Where to append whole frames, none of them empty. `None` once the link is down.
    pub fn out(&mut self, id: LinkId) -> Option<&mut Vec<u8>> {
        self.link(id).map(|link| &mut link.outbox)
    }

    pub fn send(&mut self, id: LinkId, frames: &[u8]) {
        if let Some(out) = self.out(id) {
            out.extend_from_slice(frames);
        }
    }

    /// How many bytes the link has yet to write.
    pub fn backlog(&self, id: LinkId) -> usize {
        self.links.get(id.slot()).filter(|link| link.id == id).map_or(0, Link::backlog)
    }

    /// `Down` follows at the next poll. A link that this side dialed is then dialed again.
    pub fn close(&mut self, id: LinkId) {
        self.fail(id, "closed by this side");
    }

    fn fail(&mut self, id: LinkId, why: &str) {
        if let Some(link) = self.link(id) {
            link.failure.get_or_insert_with(|| io::Error::other(why));
            self.deadline = Time::ZERO;
        }
    }

    fn link(&mut self, id: LinkId) -> Option<&mut Link> {
        self.links.get_mut(id.slot()).filter(|link| link.id == id)
    }

    fn accept(&mut self, now: Time) {
        // An error other than "no more" leaves callers waiting, for the next upkeep to try again.
        self.called = false;
        // One more than this displaces the oldest, which is closed before the next call.
        let strangers_max = crate::Descriptors::shares().unauthenticated_peers * 2 / 3;
        for _ in 0..strangers_max / 2 {
            let Some(Ok((tcp, _))) = self.listener.as_ref().map(TcpListener::accept) else {
                return;
            };
            let is_stranger = |link: &&Link| link.is_stranger() && link.failure.is_none();
            let strangers = || self.links.iter().map(|(_, link)| link).filter(is_stranger);
            if strangers().count() >= strangers_max
                && let Some(oldest) = strangers().map(|link| link.id).min()
            {
                self.fail(oldest, "too many callers have not said hello");
            }
            if let Err(error) = self.add(now, tcp, None) {
                tracing::warn!(%error, "could not take a trunk connection");
            }
        }
        self.called = true;
    }

    fn add(&mut self, now: Time, tcp: TcpStream, dialed: Option<Remote>) -> io::Result<LinkId> {
        let slot = self.links.vacant_key();
        if slot >= PeerConnections::TOKENS - 1 {
            return Err(io::Error::other("too many trunks"));
        }
        resending::hasten(&tcp);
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
        self.links_made += 1;
        let id = LinkId(self.links_made * PeerConnections::TOKENS as u64 + slot as u64);
        let mut link = Link::new(id, stream, dialed, now);
        if let Some(remote) = dialed {
            link.say(&greeting::hello(&self.config.membership, remote.purpose));
        }
        self.links.insert(link);
        Ok(id)
    }

    fn remove(&mut self, now: Time, slot: usize, handle: &mut impl FnMut(PeerEvent)) {
        let mut link = self.links.remove(slot);
        let error = link.failure.take().unwrap_or_else(|| io::Error::other("closed"));
        let dialer = link.dialed.and_then(|remote| self.dialers.get_mut(&remote));
        match dialer.filter(|dialer| dialer.link == Some(link.id)) {
            Some(dialer) => {
                dialer.failed(now, &error);
                self.deadline = self.deadline.min(dialer.deadline());
            }
            None => tracing::debug!(%error, "a trunk closed"),
        }
        if let Some(Remote { node, purpose }) = link.remote {
            if !link.is_foreign {
                self.config.membership.update(|view| view.on_disconnected(node));
            }
            handle(PeerEvent::Down { link: link.id, node, purpose, dialed: link.dialed.is_some() });
        } else {
            // It may have a refusal to deliver.
            link.flush(now).ok();
        }
        link.stream.close(&self.registry);
    }

    fn follow_membership(&mut self, now: Time) {
        let generation = self.config.membership.generation();
        if std::mem::replace(&mut self.membership_generation, generation) == generation {
            return;
        }
        self.gossip_due = now;
        let (me, mut old) = (self.config.membership.me().id, std::mem::take(&mut self.dialers));
        let view = self.config.membership.view();
        let cells = self.foreign_cells.iter().chain([&self.config.membership.me().cell]);
        for host in cells.flat_map(|&cell| view.hosts_to_dial(cell)) {
            for &purpose in
                self.config.dial.iter().filter(|&&p| p == Purpose::Edge || host.id != me)
            {
                let remote = Remote { node: host.id, purpose };
                let mut dialer = old.remove(&remote).unwrap_or_else(|| Dialer::new(String::new()));
                dialer.address = host.peer_address.clone().unwrap_or_default();
                self.dialers.insert(remote, dialer);
            }
        }
        for id in old.into_values().filter_map(|dialer| dialer.link) {
            self.fail(id, "the host has left the cell");
        }
    }

    fn upkeep(&mut self, now: Time) {
        if now >= self.upkeep_due {
            (self.upkeep_due, self.called) = (now + UPKEEP_EVERY, true);
            let gossip = (now >= self.gossip_due).then(|| {
                self.gossip_due = now + GOSSIP_EVERY;
                Control::Nodes(self.config.membership.view().connected())
            });
            for (_, link) in &mut self.links {
                let (since, limit) = match link.remote {
                    None => (link.opened, GREETING_MAX),
                    Some(_) => (link.heard, SILENCE_MAX),
                };
                let is_too_old = link.format < self.config.membership.versions().in_use();
                if is_too_old && link.remote.is_some() && !link.is_foreign {
                    // It came in just before the cell moved on. Its next hello is refused.
                    link.failure.get_or_insert_with(|| io::Error::other("its format is too old"));
                    self.deadline = now;
                } else if now - since > limit {
                    link.failure.get_or_insert_with(|| io::ErrorKind::TimedOut.into());
                    self.deadline = now;
                } else if let (Some(gossip), Some(_), None) = (&gossip, link.remote, link.dialed)
                    && !link.is_foreign
                {
                    link.say(gossip);
                } else if link.remote.is_some() && now - link.spoke > KEEP_ALIVE_AFTER {
                    link.say(&Control::KeepAlive);
                }
            }
        }
        self.deadline = self.deadline.min(self.upkeep_due);
    }

    fn dial(&mut self, now: Time) {
        let mut dialers = std::mem::take(&mut self.dialers);
        for (&remote, dialer) in &mut dialers {
            match dialer.poll(now).map(|tcp| self.add(now, tcp?, Some(remote))) {
                Some(Ok(id)) => dialer.link = Some(id),
                Some(Err(error)) => dialer.failed(now, &error),
                None => {}
            }
            self.deadline = self.deadline.min(dialer.deadline());
        }
        self.dialers = dialers;
    }
}
