//! A thread that runs thousands of bots on one poll.
//!
//! The thread sleeps for a tick and then handles everything that has arrived, because waking for
//! each packet would cost more than the bots do. Bots that are playing come first. Bots that are
//! reconnecting, bots that are replaying a log and bots that are leaving wait in three queues, each
//! of which gets a limited time in every iteration.

use crate::bot::{Bot, BotEnv, Next};
use crate::clock;
use crate::context::{BotSpec, ShardContext, Status};
use crate::histogram::tenths_of_ms;
use crate::tally::Tally;
use crate::workload::Transport;
use anyhow::Result;
use crossbeam_channel::Receiver;
use ironfield_client as sdk;
use ironfield_prefetch as prefetch;
use ironfield_protocol::Time;
use ironfield_protocol::limits::SMALL_MATCH_SEATS;
use mio::{Events, Poll, Token};
use slab::Slab;
use std::collections::VecDeque;
use std::time::Duration;

/// How long after its planned end a match in a lost cell is given up.
const DOOMED_WAIT: Duration = Duration::from_secs(5);

/// The capacity of the table of bots, which is as many as a process may have sockets. Unused
/// entries take no memory, whereas growing the table would stall every bot while megabytes were
/// copied.
const BOTS_RESERVED: usize = 20_000;
const EVENTS_MAX: usize = 4096;
/// How many bots are prefetched together. A bot is large, and more at once were slower.
const PREFETCHED_BOTS: usize = 8;
const NEW_BOTS_PER_ITERATION_MAX: usize = 32;
/// The most work that a playing bot does in one step. It covers the turns and hashes that pile up
/// during a failover.
const LIVE_REQUESTS_MAX: usize = 64;
/// The most work that a queued bot does in one step. It takes about a fifth of a millisecond, so
/// that a queue keeps to its time.
const BACKLOG_REQUESTS_MAX: usize = 256;
/// The least that a bot of a large match may do in one step.
const REQUESTS_MIN: usize = 16;
/// The least time that each queue gets in one iteration. The thread does not sleep while any bot is
/// reconnecting, so those bots also get all its idle time.
const QUEUE_TIME_MIN: Duration = Duration::from_millis(1);
/// A fully loaded machine has no idle time for reconnecting bots. Once their queue has been waiting
/// this long, it gets as much time in each iteration as the playing bots took.
const RECONNECT_STARVATION_LIMIT: Duration = Duration::from_millis(400);
const STATUS_EVERY: Duration = Duration::from_millis(500);

pub struct BotThread<'a> {
    context: &'a ShardContext,
    number: usize,
    inbox: Receiver<BotSpec>,
    poll: Poll,
    dialer: sdk::Dialer,
    bots: Slab<PolledBot>,
    /// When each bot next needs a step, by its key in `bots`. Every turn moves a bot's deadline, so
    /// scanning them all costs less than keeping a heap.
    deadlines: Vec<Time>,
    queues: [VecDeque<usize>; 3],
    tally: Tally,
}

#[derive(Clone, Copy)]
enum Queue {
    Reconnecting,
    Replaying,
    Leaving,
}

struct PolledBot {
    bot: Bot,
    /// When it joined a queue, if it is in one.
    queued_at: Option<Time>,
    /// If its cell will be lost, when it stops waiting for its match's end.
    gives_up_at: Option<Time>,
}

impl<'a> BotThread<'a> {
    pub fn new(context: &'a ShardContext) -> Result<BotThread<'a>> {
        let transport = match context.plan.workload.cluster.transport {
            Transport::Tcp => sdk::Transport::Tcp,
            Transport::Tls => sdk::Transport::Tls,
            Transport::Websocket => sdk::Transport::WebSocket,
            Transport::Udp => sdk::Transport::Udp,
        };
        let (poll, number) = (Poll::new()?, context.progress.register_bot_thread());
        let trust = sdk::Trust::from_pem(context.assignment.access.trust_pem.as_bytes())?;
        let mut dialer = sdk::Dialer::new(poll.registry(), transport, trust)?;
        dialer.set_loopback_source(
            [127, 2, context.assignment.index as u8, 1 + (number % 250) as u8].into(),
        );
        Ok(BotThread {
            context,
            number,
            inbox: context.inbox(number),
            dialer,
            poll,
            bots: Slab::with_capacity(BOTS_RESERVED),
            deadlines: Vec::new(),
            queues: Default::default(),
            tally: Tally::new(context.plan.slots.len()),
        })
    }

    pub fn run(mut self) -> Result<Tally> {
        let (mut events, mut status_at) = (Events::with_capacity(EVENTS_MAX), Time::ZERO);
        let (mut unqueued_at, mut drained_at) = (Time::ZERO, clock::now());
        while !(self.context.is_closed() && self.bots.is_empty()) {
            let began = clock::now();
            for _ in 0..NEW_BOTS_PER_ITERATION_MAX {
                let Ok(bot_spec) = self.inbox.try_recv() else { break };
                self.add_bot(bot_spec);
            }
            // Socket events come first, so that a bot whose deadline has passed has already seen
            // what arrived.
            let mut more = self.take_events(&mut events)?;
            self.wake_due(clock::now());
            let played_at = clock::now();
            let playing = played_at - began;
            if !more {
                // Whatever was just handled arrived after the poll was last found empty.
                self.record_lag(std::mem::replace(&mut drained_at, began), played_at);
            }
            let is_overdue = began - unqueued_at >= RECONNECT_STARVATION_LIMIT;
            let share = if is_overdue { playing } else { Duration::ZERO };
            if self.serve_queue(Queue::Reconnecting, share) {
                more = true;
            } else {
                unqueued_at = began;
            }
            let replaying = self.serve_queue(Queue::Replaying, playing / 16);
            more |= self.serve_queue(Queue::Leaving, Duration::ZERO);
            if began >= status_at {
                status_at = began + STATUS_EVERY;
                self.context.progress.report_status(self.number, self.status(began));
            }
            if !more && replaying {
                // Replaying gets only half of the idle time. With all of it, the bots would take
                // the servers' share of the machine.
                std::thread::sleep(QUEUE_TIME_MIN);
            } else if !more {
                clock::sleep_until(began + self.context.assignment.tick);
            }
        }
        Ok(self.tally)
    }

    fn record_lag(&mut self, since: Time, now: Time) {
        let window = &self.context.window;
        // The history goes on after the measured time, so a lag there can break a promise too.
        if since >= window.start() {
            self.tally.lag.record_playing(window.run_ms(now), now - since);
        }
    }

    fn add_bot(&mut self, bot_spec: BotSpec) {
        let length = bot_spec.match_plan.spec.period() * bot_spec.match_plan.length;
        let gives_up_at = self
            .context
            .is_doomed(bot_spec.pass.match_id)
            .then(|| clock::now() + length + DOOMED_WAIT);
        let bot =
            Bot::new(bot_spec, Token(self.bots.vacant_key() * sdk::Sockets::TOKENS), self.context);
        let key = self.bots.insert(PolledBot { bot, queued_at: None, gives_up_at });
        self.deadlines.resize(self.deadlines.len().max(key + 1), Time::NEVER);
        self.wake(key);
    }

    fn wake_due(&mut self, now: Time) {
        let due = self.deadlines.iter().enumerate().filter(|&(_, &at)| at <= now);
        for keys in due.map(|(key, _)| key).collect::<Vec<_>>().chunks(PREFETCHED_BOTS) {
            self.prefetch(keys.iter().copied(), true);
            for &key in keys {
                self.deadlines[key] = Time::NEVER;
                self.wake(key);
            }
        }
    }

    /// Handles one batch of socket events, and returns whether more may be waiting.
    fn take_events(&mut self, events: &mut Events) -> Result<bool> {
        match self.poll.poll(events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => return Ok(true),
            outcome => outcome?,
        }
        let events: Vec<_> = events.iter().collect();
        for events in events.chunks(PREFETCHED_BOTS) {
            let keys = events.iter().map(|event| event.token().0 / sdk::Sockets::TOKENS);
            self.prefetch(keys.clone(), false);
            for event in events {
                if let Some(polled) = self.bots.get_mut(event.token().0 / sdk::Sockets::TOKENS) {
                    polled.bot.sockets.on_event(event);
                }
            }
            keys.for_each(|key| self.wake(key));
        }
        Ok(events.len() == EVENTS_MAX)
    }

    /// `may_send` is for bots whose deadline has come, which is usually that of an input.
    fn prefetch(&self, keys: impl Iterator<Item = usize> + Clone, may_send: bool) {
        let bots = keys.filter_map(|key| self.bots.get(key));
        bots.clone().for_each(prefetch::large_value);
        prefetch::group(bots, |polled, depth| polled.bot.prefetch(depth, may_send));
    }

    /// Steps the bots in `queue` for about `time`, and returns whether any are still waiting.
    fn serve_queue(&mut self, queue: Queue, time: Duration) -> bool {
        let mut now = clock::now();
        let until = now + time.max(QUEUE_TIME_MIN);
        while let Some(key) = self.queues[queue as usize].pop_front() {
            if let Some(queued_at) = self.bots.get_mut(key).and_then(|it| it.queued_at.take()) {
                let longest = match queue {
                    Queue::Reconnecting => Some(&mut self.tally.lag.reconnecting_max),
                    Queue::Replaying => Some(&mut self.tally.lag.replaying_max),
                    Queue::Leaving => None,
                };
                if let Some(longest) = longest.filter(|_| self.context.window.measures(queued_at)) {
                    *longest = tenths_of_ms(now - queued_at).max(*longest);
                }
                self.step(key, BACKLOG_REQUESTS_MAX);
            }
            now = clock::now();
            if now >= until {
                break;
            }
        }
        !self.queues[queue as usize].is_empty()
    }

    fn wake(&mut self, key: usize) {
        let Some(PolledBot { bot, .. }) = self.bots.get(key) else { return };
        if bot.is_reconnecting() || bot.is_catching_up() || bot.is_leaving(self.context) {
            self.defer(key)
        } else {
            self.step(key, LIVE_REQUESTS_MAX)
        }
    }

    fn defer(&mut self, key: usize) {
        let polled = &mut self.bots[key];
        if polled.queued_at.is_none() {
            polled.queued_at = Some(clock::now());
            let queue = match &polled.bot {
                bot if bot.is_reconnecting() => Queue::Reconnecting,
                bot if bot.is_leaving(self.context) => Queue::Leaving,
                _ => Queue::Replaying,
            };
            self.queues[queue as usize].push_back(key);
        }
    }

    fn step(&mut self, key: usize, requests_max: usize) {
        let polled = &mut self.bots[key];
        if polled.gives_up_at.is_some_and(|at| clock::now() > at) {
            self.context.enter_next(self.bots.remove(key).bot.match_plan().key);
            self.deadlines[key] = Time::NEVER;
            return self.context.progress.bot_went();
        }
        // A turn's work grows with its match's seats.
        let eighths = usize::from(polled.bot.match_plan().spec.seats.div_ceil(SMALL_MATCH_SEATS));
        let requests_max = (requests_max / eighths).max(REQUESTS_MIN);
        let is_judged = polled.gives_up_at.is_none();
        let counts = match is_judged {
            true => &mut self.tally.populations[polled.bot.match_plan().population],
            false => &mut Default::default(),
        };
        let env = &mut BotEnv { context: self.context, counts, dialer: &mut self.dialer };
        self.deadlines[key] = Time::NEVER;
        match polled.bot.step(requests_max, env) {
            Next::At(at) => self.deadlines[key] = at,
            Next::Busy => self.defer(key),
            Next::Gone(exit) => {
                let (log, next_incarnation) = self.bots.remove(key).bot.finish(exit, env);
                self.tally.clients.extend(is_judged.then_some(log));
                match next_incarnation {
                    Some(bot_spec) => self.add_bot(bot_spec),
                    None => self.context.progress.bot_went(),
                }
            }
        }
    }

    fn status(&self, now: Time) -> Status {
        let mut status = Status::default();
        for (_, PolledBot { bot, .. }) in &self.bots {
            bot.edge().into_iter().for_each(|node| *status.connected.entry(node).or_default() += 1);
            status.turns_replayed += u64::from(bot.turns_replayed());
        }
        let second = (self.context.window.run_ms(now) as usize / 1000).saturating_sub(1);
        for counts in &self.tally.populations {
            counts.seconds.get(second).into_iter().for_each(|it| status.commands.add(&it.commands));
            status.violations += counts.violations.count;
        }
        status
    }
}
