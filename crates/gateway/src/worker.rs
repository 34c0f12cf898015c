//! One edge thread's loop.
//!
//! No client's packet wakes it. A wake-up costs about as much as a packet, so taking a few
//! milliseconds' packets at a time is most of what makes the edge cheap. While hosts have much to say
//! it runs on a tick. Otherwise it waits for them, or until the next batch of inputs is due.

use crate::Config;
use crate::budget::{Budgets, Work};
use crate::clients::Clients;
use crate::config::Share;
use crate::datagrams::Datagrams;
use crate::handle::{Order, Shared};
use crate::listeners::Listener;
use ironfield_edge::{Edge, Lane, TrunkEffect};
use ironfield_net::{Purpose, TrunkConfig, TrunkEvent, Trunks, clock, wait_for_events};
use ironfield_protocol::Time;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

/// A client's token is its id. These are far above any.
const UDP_TOKEN: usize = 1 << 27;
const FIRST_LISTENER_TOKEN: usize = 1 << 28;
const TRUNKS_TOKEN: usize = 1 << 29;

const EVENTS_MAX: usize = 8192;

/// Datagrams go out after this many deliveries, so that a lane's budget counts their cost too.
const DELIVERIES_PER_SEND: usize = 64;

/// How long a thread that has no clients waits for one at a time.
const IDLE_POLL: Duration = Duration::from_millis(25);

/// Keeps a thread from spinning if inputs are not batched at all.
const REST_MIN: Duration = Duration::from_millis(1);

/// How often keys, orders and figures are looked at.
const CHORES_EVERY: Duration = Duration::from_millis(50);

pub struct Worker {
    config: Config,
    shared: Arc<Shared>,
    poll: Poll,
    /// A poller within `poll`, so that the thread can wait for hosts alone.
    trunk_poll: Poll,
    trunk_events: Events,
    edge: Edge,
    listeners: Vec<Listener>,
    clients: Clients,
    trunks: Trunks,
    out: Vec<u8>,
    budgets: Budgets,
    batch_due: Time,
    chores_due: Time,
    keys_version: u64,
    faults_version: u64,
}

impl Worker {
    pub fn new(
        config: Config,
        share: Share,
        mut listeners: Vec<Listener>,
        udp: Option<Datagrams>,
        shared: Arc<Shared>,
    ) -> io::Result<Worker> {
        let (poll, trunk_poll) = (Poll::new()?, Poll::new()?);
        let within = &mut SourceFd(&trunk_poll.as_raw_fd());
        poll.registry().register(within, Token(TRUNKS_TOKEN), Interest::READABLE)?;
        for (index, listener) in listeners.iter_mut().enumerate() {
            let token = Token(FIRST_LISTENER_TOKEN + index);
            poll.registry().register(&mut listener.socket, token, Interest::READABLE)?;
        }
        let trunks = TrunkConfig {
            roster: config.roster.clone(),
            keys: (!config.plaintext).then(|| config.keys.clone()),
            faults: config.faults.clone(),
            dial: vec![Purpose::Edge],
            listener: None,
            first_token: 0,
        };
        Ok(Worker {
            keys_version: config.keys.version(),
            faults_version: config.faults.version(),
            edge: Edge::new(share.edge.clone(), config.keys.tickets()),
            clients: Clients::new(poll.registry().try_clone()?, share, udp),
            trunks: Trunks::new(trunk_poll.registry(), trunks)?,
            trunk_events: Events::with_capacity(EVENTS_MAX),
            out: Vec::new(),
            budgets: Budgets::new(config.tuning.budgets),
            batch_due: Time::ZERO,
            chores_due: Time::ZERO,
            config,
            shared,
            poll,
            trunk_poll,
            listeners,
        })
    }

    pub fn run(mut self) {
        let mut events = Events::with_capacity(EVENTS_MAX);
        loop {
            let timeout = if self.clients.is_empty() { IDLE_POLL } else { Duration::ZERO };
            if let Some(udp) = self.clients.udp() {
                udp.watch(self.poll.registry(), Token(UDP_TOKEN), !timeout.is_zero());
            }
            match self.poll.poll(&mut events, Some(timeout)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                outcome => outcome.expect("a poller fails only if it is misused"),
            }
            self.config.faults.freeze_if_powered_off();
            let now = clock::now();
            if now >= self.chores_due && !self.chores(now) {
                return;
            }
            if now >= self.batch_due {
                self.batch_due = now + self.config.tuning.trunk_batch;
            }
            self.note_events(now, &events);
            let heard = self.read_trunks(now);
            let unfinished = self.pass(now);
            self.shared.note_pass(clock::now() - now);
            if !unfinished {
                self.rest(now, heard);
            }
        }
    }

    /// After a pass that began at `began`, in which a host was `heard` or not.
    fn rest(&mut self, began: Time, heard: bool) {
        let tick_due = began + self.config.tuning.tick;
        let batch_due = self.batch_due.min(began + IDLE_POLL);
        if self.clients.is_empty() {
            std::thread::sleep(clock::until(tick_due));
        } else if heard {
            std::thread::sleep(clock::until(tick_due.min(batch_due.max(began + REST_MIN))));
        } else {
            self.poll_trunks(clock::until(batch_due.max(began + REST_MIN)));
        }
    }

    fn poll_trunks(&mut self, timeout: Duration) {
        wait_for_events(&mut self.trunk_poll, &mut self.trunk_events, Some(timeout));
        for event in &self.trunk_events {
            self.trunks.ready(event);
        }
    }

    /// Does what there is to do, most urgent first, and says whether some had to be left.
    fn pass(&mut self, now: Time) -> bool {
        let mut unfinished = self.clients.receive_datagrams(now, &mut self.edge);
        self.clients.read_admitted(now, &mut self.edge);
        self.edge.tick(now);
        self.write_trunks(now);
        let behind = self.write_clients(now, Lane::Live);
        self.budgets.note_live(now, behind);
        self.edge.set_short_of_time(self.budgets.is_short_of_time(now));
        let crowded = self.serve_newcomers(now);
        self.budgets.note_newcomers(now, crowded);
        self.write_clients(now, Lane::Watching);
        self.write_clients(now, Lane::Joining);
        self.write_trunks(now);
        if let Some(udp) = self.clients.udp() {
            unfinished |= udp.greet(&self.budgets.start(Work::Datagrams));
            unfinished |= udp.send_bulk(clock::now(), &self.budgets.start(Work::Datagrams));
        }

        unfinished || crowded || self.edge.has_backlog() || self.trunks.deadline() <= now
    }

    /// Says whether any had to be left waiting.
    fn serve_newcomers(&mut self, now: Time) -> bool {
        let mut left = self.write_clients(now, Lane::Resuming);
        let budget = self.budgets.start(Work::Accepting);
        for listener in &mut self.listeners {
            left |= self.clients.accept(now, listener, &self.config, &budget, &mut self.edge);
        }
        left | self.clients.greet(now, &self.budgets.start(Work::Greeting), &mut self.edge)
    }

    fn note_events(&mut self, now: Time, events: &Events) {
        for event in events {
            match event.token().0 {
                TRUNKS_TOKEN => self.poll_trunks(Duration::ZERO),
                token @ FIRST_LISTENER_TOKEN.. => {
                    self.listeners[token - FIRST_LISTENER_TOKEN].called = true;
                }
                UDP_TOKEN => {}
                _ => self.clients.ready(now, event, &mut self.edge),
            }
        }
        let version = self.config.faults.version();
        if std::mem::replace(&mut self.faults_version, version) != version {
            self.clients.retry_all(now, &mut self.edge);
        }
    }

    /// Says whether any host said anything.
    fn read_trunks(&mut self, now: Time) -> bool {
        let (mut heard, mut garbled) = (false, None);
        self.trunks.poll(now, |event| match event {
            TrunkEvent::Up { node, format, .. } => self.edge.trunk_opened(now, node.id, node.cell, format),
            TrunkEvent::Down { node, .. } => self.edge.trunk_closed(now, node),
            TrunkEvent::Frame { link, node, body, .. } => {
                heard = true;
                if let Err(error) = self.edge.trunk_frame(now, node, body) {
                    tracing::warn!(%node, %error, "closing the trunk to a host that makes no sense");
                    self.edge.trunk_closed(now, node);
                    garbled.get_or_insert_with(Vec::new).push(link);
                }
            }
        });
        garbled.into_iter().flatten().for_each(|link| self.trunks.close(link));
        heard
    }

    fn write_trunks(&mut self, now: Time) {
        while let Some((node, effect)) = self.edge.poll_trunk(now, &mut self.out) {
            let Some(link) = self.trunks.link_to(node, Purpose::Edge) else { continue };
            match effect {
                TrunkEffect::Send => self.trunks.send(link, &self.out),
                TrunkEffect::Reset => self.trunks.close(link),
            }
        }
        self.trunks.flush(now);
    }

    /// Says whether the lane's budget ran out.
    fn write_clients(&mut self, now: Time, lane: Lane) -> bool {
        let (budget, mut delivered, mut spent) =
            (self.budgets.start(Work::Writing(lane)), 0, false);
        while !spent {
            let Some(delivery) = self.edge.poll_client(now, lane, &mut self.out) else { break };
            self.clients.deliver(now, delivery, &self.out, &mut self.edge);
            delivered += 1;
            if delivered % DELIVERIES_PER_SEND == 0 {
                self.send_datagrams(now);
            }
            spent = budget.is_spent();
        }
        self.send_datagrams(now);
        spent
    }

    fn send_datagrams(&mut self, now: Time) {
        if let Some(udp) = self.clients.udp() {
            udp.send_prompt(now);
        }
    }

    /// Returns whether to go on.
    fn chores(&mut self, now: Time) -> bool {
        self.chores_due = now + CHORES_EVERY;
        let version = self.config.keys.version();
        if std::mem::replace(&mut self.keys_version, version) != version {
            self.edge.set_keys(self.config.keys.tickets());
            if let Some(udp) = self.clients.udp() {
                udp.server.set_secrets(self.config.keys.datagram_secrets());
            }
        }
        self.clients.udp().into_iter().for_each(Datagrams::publish);
        self.edge.set_unix_s(clock::unix_s());
        self.edge.set_short_of_memory(self.clients.is_short_of_memory());
        self.clients.end_lingering(now, &mut self.edge);
        self.trunks.dial_cells(self.edge.cells().skip(1));
        self.shared.report(self.edge.stats(), self.edge.cells().skip(1).collect());
        match self.shared.take_order() {
            Some(Order::Drain(edges)) => self.edge.drain(edges),
            Some(Order::Stop) => return false,
            None => {}
        }
        true
    }
}
