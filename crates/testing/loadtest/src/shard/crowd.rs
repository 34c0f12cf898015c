//! One thread's bots, under one poll.
//!
//! The thread sleeps for a tick and then takes all that has arrived: waking for each packet would
//! cost more than the bots do. Those who are reconnecting, and then those who are replaying a log,
//! wait in a queue each, for a limited time in every pass.

use super::{Stage, Status, prefetch};
use crate::bot::{Bot, Entry, Next, Surroundings};
use crate::clock;
use crate::tally::Tally;
use crate::workload::Transport;
use anyhow::Result;
use crossbeam_channel::Receiver;
use ironfield_client as sdk;
use ironfield_protocol::Time;
use mio::{Events, Poll, Token};
use slab::Slab;
use std::collections::VecDeque;
use std::time::Duration;

/// As many as a process may have sockets. They take no memory until they are used, and growing would
/// hold every bot up while megabytes were moved.
const PLACES_RESERVED: usize = 20_000;
const EVENTS_MAX: usize = 4096;
const ADMISSIONS_PER_PASS_MAX: usize = 32;
/// A failover's worth of turns and their hashes.
const LIVE_REQUESTS_MAX: usize = 64;
/// About a fifth of a millisecond, so that the budget below is kept.
const BACKLOG_REQUESTS_MAX: usize = 256;
/// The thread does not sleep while any bot is reconnecting, so those get whatever time is spare.
const QUEUE_TIME_PER_PASS: Duration = Duration::from_millis(1);
/// On a full machine that is none. After this long, those who reconnect get as much as the rest took.
const RECONNECTING_PATIENCE: Duration = Duration::from_millis(400);
const STATUS_EVERY: Duration = Duration::from_millis(500);

pub struct Crowd<'a> {
    stage: &'a Stage,
    number: usize,
    entries: Receiver<Entry>,
    poll: Poll,
    dialer: sdk::Dialer,
    places: Slab<Place>,
    /// By place. Every turn moves a bot's alarm, and reading them all costs less than a heap does.
    alarms: Vec<Time>,
    queues: [VecDeque<usize>; 2],
    tally: Tally,
}

#[derive(Clone, Copy)]
enum Queue {
    Reconnecting,
    Replaying,
}

struct Place {
    bot: Bot,
    in_backlog: bool,
}

impl<'a> Crowd<'a> {
    pub fn new(stage: &'a Stage) -> Result<Crowd<'a>> {
        let transport = match stage.plan.workload.cluster.transport {
            Transport::Tcp => sdk::Transport::Tcp,
            Transport::Tls => sdk::Transport::Tls,
            Transport::Websocket => sdk::Transport::WebSocket,
            Transport::Udp => sdk::Transport::Udp,
        };
        let (poll, number) = (Poll::new()?, stage.progress.new_crowd());
        let trust = sdk::Trust::from_pem(stage.assignment.access.trust_pem.as_bytes())?;
        let mut dialer = sdk::Dialer::new(poll.registry(), transport, trust)?;
        dialer.set_loopback_source(
            [127, 2, stage.assignment.index as u8, 1 + (number % 250) as u8].into(),
        );
        Ok(Crowd {
            stage,
            number,
            entries: stage.door(number),
            dialer,
            poll,
            places: Slab::with_capacity(PLACES_RESERVED),
            alarms: Vec::new(),
            queues: Default::default(),
            tally: Tally::new(stage.plan.slots.len()),
        })
    }

    pub fn run(mut self) -> Result<Tally> {
        let (mut events, mut status_at) = (Events::with_capacity(EVENTS_MAX), Time::ZERO);
        let mut unqueued_at = Time::ZERO;
        while !(self.stage.is_closed() && self.places.is_empty()) {
            let began = clock::now();
            for _ in 0..ADMISSIONS_PER_PASS_MAX {
                let Ok(entry) = self.entries.try_recv() else { break };
                self.admit(entry);
            }
            // Events come first, so that an alarm finds its bot knowing what has arrived.
            let mut more = self.take_events(&mut events)?;
            self.ring_alarms(clock::now());
            let playing = clock::now() - began;
            let is_overdue = began - unqueued_at >= RECONNECTING_PATIENCE;
            let share = if is_overdue { playing } else { Duration::ZERO };
            if self.work_off(Queue::Reconnecting, share) {
                more = true;
            } else {
                unqueued_at = began;
            }
            let replaying = self.work_off(Queue::Replaying, playing / 16);
            if began >= status_at {
                status_at = began + STATUS_EVERY;
                self.stage.progress.crowd_says(self.number, self.status(began));
            }
            if !more && replaying {
                // Replays take half of the spare time. With all of it they would fill the machine.
                std::thread::sleep(QUEUE_TIME_PER_PASS);
            } else if !more {
                clock::sleep_until(began + self.stage.assignment.tick);
            }
        }
        Ok(self.tally)
    }

    fn admit(&mut self, entry: Entry) {
        let bot = Bot::new(entry, Token(self.places.vacant_key()), self.stage);
        let key = self.places.insert(Place { bot, in_backlog: false });
        self.alarms.resize(self.alarms.len().max(key + 1), Time::NEVER);
        self.wake(key);
    }

    fn ring_alarms(&mut self, now: Time) {
        let due = self.alarms.iter().enumerate().filter(|&(_, &at)| at <= now);
        for keys in due.map(|(key, _)| key).collect::<Vec<_>>().chunks(prefetch::BATCH) {
            self.fetch(keys.iter().copied());
            for &key in keys {
                self.alarms[key] = Time::NEVER;
                self.wake(key);
            }
        }
    }

    /// Returns whether there may be more.
    fn take_events(&mut self, events: &mut Events) -> Result<bool> {
        match self.poll.poll(events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => return Ok(true),
            outcome => outcome?,
        }
        let events: Vec<_> = events.iter().collect();
        for events in events.chunks(prefetch::BATCH) {
            let keys = events.iter().map(|event| event.token().0);
            self.fetch(keys.clone());
            for event in events {
                if let Some(place) = self.places.get_mut(event.token().0) {
                    place.bot.sockets.on_event(event);
                }
            }
            keys.for_each(|key| self.wake(key));
        }
        Ok(events.len() == EVENTS_MAX)
    }

    fn fetch(&self, keys: impl Iterator<Item = usize>) {
        keys.filter_map(|key| self.places.get(key)).for_each(prefetch::request);
    }

    /// Returns whether there is more.
    fn work_off(&mut self, queue: Queue, time: Duration) -> bool {
        let until = clock::now() + time.max(QUEUE_TIME_PER_PASS);
        while let Some(key) = self.queues[queue as usize].pop_front() {
            if let Some(place) = self.places.get_mut(key).filter(|place| place.in_backlog) {
                place.in_backlog = false;
                self.step(key, BACKLOG_REQUESTS_MAX);
            }
            if clock::now() >= until {
                break;
            }
        }
        !self.queues[queue as usize].is_empty()
    }

    fn wake(&mut self, key: usize) {
        let Some(Place { bot, .. }) = self.places.get(key) else { return };
        if bot.is_adrift() || bot.is_catching_up() {
            self.defer(key)
        } else {
            self.step(key, LIVE_REQUESTS_MAX)
        }
    }

    fn defer(&mut self, key: usize) {
        let place = &mut self.places[key];
        if !std::mem::replace(&mut place.in_backlog, true) {
            let queue = if place.bot.is_adrift() { Queue::Reconnecting } else { Queue::Replaying };
            self.queues[queue as usize].push_back(key);
        }
    }

    fn step(&mut self, key: usize, requests_max: usize) {
        let place = &mut self.places[key];
        let counts = &mut self.tally.populations[place.bot.game().population];
        let around = &mut Surroundings { stage: self.stage, counts, dialer: &mut self.dialer };
        self.alarms[key] = Time::NEVER;
        match place.bot.step(requests_max, around) {
            Next::At(at) => self.alarms[key] = at,
            Next::Busy => self.defer(key),
            Next::Gone(exit) => {
                let (log, next_life) = self.places.remove(key).bot.finish(exit, around);
                self.tally.clients.push(log);
                match next_life {
                    Some(entry) => self.admit(entry),
                    None => self.stage.progress.bot_went(),
                }
            }
        }
    }

    fn status(&self, now: Time) -> Status {
        let mut status = Status::default();
        for (_, Place { bot, .. }) in &self.places {
            bot.edge().into_iter().for_each(|node| *status.connected.entry(node).or_default() += 1);
            status.turns_replayed += u64::from(bot.turns_replayed());
        }
        let second = (self.stage.timetable.run_ms(now) as usize / 1000).saturating_sub(1);
        for counts in &self.tally.populations {
            counts.seconds.get(second).into_iter().for_each(|it| status.commands.add(&it.commands));
            status.violations += counts.violations.count;
        }
        status
    }
}
