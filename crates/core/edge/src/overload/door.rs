//! Decides which callers' first packets get as far as the [gate](super::gate), while a thread is short of time.
//!
//! A caller gives up within a second or so, and calls again. In a long queue every handshake would be spent on one that
//! has gone, while its retries took the time from those who are being served. So the door lets only as many wait as the
//! gate reads promptly, and ignores the rest. If even ignoring them is costly, it has most of them dropped unread.
//!
//! A TCP caller waits in the kernel's backlog, which the door keeps short in the same way. It does so only once the
//! thread is overloaded, since a caller that the kernel drops loses a second, which no failover can spare.

use crate::{Edge, Source};
use ironfield_protocol::Time;
use std::time::Duration;

/// A short queue is one that is read within about this time. An ignored client asks again as soon, so the thread is
/// not left without callers.
const PERIOD: Duration = Duration::from_millis(250);

/// A queue of this length is short, however few have been read lately.
const SHORT_QUEUE_MIN: usize = 16;

/// First packets are thinned out once this many short queues' worth are ignored in a period. Half of them are then
/// still more than the gate reads.
const THIN_FROM_QUEUES: usize = 2;

/// A caller that has waited this long to be accepted is turned away without a handshake. Its client
/// gives up after 4 s, so a longer queue would spend every handshake on one that is about to.
pub(crate) const BACKLOG_WAIT_MAX: Duration = Duration::from_secs(2);

/// How long the backlog stays short after it last held more callers than the thread could take, if the overload lasts.
const SHORT_BACKLOG_FOR: Duration = Duration::from_secs(10);

const THINNING_MAX: u32 = 6;

#[derive(Default)]
pub struct Door {
    period_ends: Time,
    /// The gate's count of reads when this period began, and how many the last period had.
    reads_before: usize,
    last_reads: usize,
    /// How many packets that thinning could have dropped have been ignored in this period.
    ignored: usize,
    thinning: u32,
    /// How many sockets have been let in during this period. The gate does not know yet that they wait.
    sockets: usize,
    short_backlog_until: Time,
}

impl Edge {
    /// Whether the driver should [`accept`](Self::accept) the sender of a first packet. If not, it drops the packet.
    /// One that has echoed a cookie has been answered before, and so may finish. A packet `is_new` if it has no cookie,
    /// true or false.
    pub fn lets_in(&mut self, now: Time, source: Source, is_new: bool) -> bool {
        if source.is_verified || !self.advice.is_short_of_time(now) {
            return true;
        }
        let short = self.short_queue();
        let is_crowded = self.gate.addresses_waiting >= short;
        // Thinning hits everybody, so one address's excess must not cause it.
        self.door.ignored += usize::from(is_crowded && is_new);
        let is_let_in = !is_crowded && self.gate.waiting_at(source) < short;
        self.counts.evicted += u64::from(!is_let_in);
        is_let_in
    }

    /// Whether the driver should take another caller from a listener's backlog, or leave them all there for now.
    pub fn takes_a_socket(&mut self, now: Time) -> bool {
        let is_crowded = self.advice.is_overloaded(now)
            && self.gate.addresses_waiting.max(self.door.sockets) >= self.short_queue();
        if is_crowded {
            self.door.short_backlog_until = now + SHORT_BACKLOG_FOR;
        }
        !is_crowded
    }

    /// Whether the driver should [`accept`](Self::accept) the caller that it has taken, which has waited since `arrived`.
    /// If not, it closes the socket before it has spent anything on it.
    pub fn lets_socket_in(&mut self, now: Time, arrived: Time, source: Source) -> bool {
        if !self.advice.is_overloaded(now) {
            return true;
        }
        let is_stale = now - arrived > BACKLOG_WAIT_MAX;
        if is_stale {
            self.door.short_backlog_until = now + SHORT_BACKLOG_FOR;
        }
        let is_let_in = !is_stale && self.gate.waiting_at(source) < self.short_queue();
        // The sockets of an address that has some in the gate already are no crowd, and must not shorten everybody's backlog.
        self.door.sockets += usize::from(is_let_in && !self.gate.has_any_of(source));
        self.counts.evicted += u64::from(!is_let_in);
        is_let_in
    }

    /// Whether the kernel should let only a few callers wait at a listener. A client that UDP does not answer tries TLS too.
    pub fn wants_a_short_backlog(&self, now: Time) -> bool {
        self.door.thinning > 0
            || self.advice.is_overloaded(now) && now < self.door.short_backlog_until
    }

    /// How many times the driver should halve the first packets that have no cookie, at random, before it reads them.
    pub fn thinning(&self) -> u32 {
        self.door.thinning
    }

    fn short_queue(&self) -> usize {
        SHORT_QUEUE_MIN.max(self.door.last_reads).max(self.gate.reads - self.door.reads_before)
    }

    /// The sweep calls this.
    pub(crate) fn adjust_door(&mut self, now: Time) {
        self.scheduler.is_overloaded = self.advice.is_overloaded(now);
        let (short, door) = (self.short_queue(), &self.door);
        if now < door.period_ends {
            return;
        }
        let thinning = match door.ignored {
            0 => door.thinning.saturating_sub(1),
            ignored if ignored >= THIN_FROM_QUEUES * short => THINNING_MAX.min(door.thinning + 1),
            _ => door.thinning,
        };
        let (reads_before, last_reads) = (self.gate.reads, self.gate.reads - door.reads_before);
        let (period_ends, ignored, sockets) = (now + PERIOD, 0, 0);
        self.door =
            Door { period_ends, reads_before, last_reads, ignored, thinning, sockets, ..self.door };
    }
}
