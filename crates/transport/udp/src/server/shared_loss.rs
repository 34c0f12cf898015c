//! Tells everybody's congestion from some players' bad paths, in one direction.
//!
//! A bad path loses the packets of a few clients, or a steady few of everybody's. A bottleneck next
//! to the server takes packets from most clients, and far more than they usually lose. A client can
//! lie about its losses, so none may supply more than a fiftieth of a sample.

use crate::loss::Loss;
use ironfield_protocol::Time;
use std::time::Duration;

/// A sample is judged once it has this many packets and is this old. A loss of 5% then reads as
/// under 10% by five standard deviations. One that fills too slowly is dropped.
const SAMPLE_PACKETS: f64 = 600.0;
const SAMPLE_AGE_MIN: Duration = Duration::from_millis(100);
const SAMPLE_AGE_MAX: Duration = Duration::from_secs(2);
const PACKETS_PER_CLIENT_MAX: f64 = SAMPLE_PACKETS / 50.0;

/// Loss is shared only if this part of the clients have missed a packet this lately.
const HIT_SHARE_MIN: f64 = 0.4;
const HIT_FOR: Duration = Duration::from_secs(2);

/// This much shared loss is congestion with no other sign. Less may be the clients' paths.
const LOSS_SURE: f64 = 0.10;
/// Loss has risen if it is this much above one and a half times the usual.
const LOSS_RISE: f64 = 0.025;
/// The most loss that can count as usual, so that long congestion never does.
const USUAL_LOSS_MAX: f64 = 0.06;

/// A queue is filling if packets wait this much longer than usual. It fills before it drops
/// anything, and a turn crosses it three times: twice between hosts, and once to the player.
const QUEUE_FILLING: Duration = Duration::from_millis(20);
/// This many timed packets show that a known bottleneck's queue is filling. A limit can pass the
/// capacity so quickly that the queue would overflow before a whole sample had been taken.
const QUEUE_PACKETS: f64 = 200.0;
/// A wait this much longer than usual shows that a rise in loss is an overflowing queue.
const QUEUE_FULL: Duration = Duration::from_millis(50);
/// A queue is shared only if [`HIT_SHARE_MIN`] of the clients wait this much longer than usual.
/// Otherwise a few clients that acknowledge late could raise the mean by themselves.
const QUEUE_FELT: Duration = Duration::from_millis(10);
/// One packet counts as having waited at most this long.
const QUEUEING_MAX: Duration = Duration::from_millis(200);

/// One connection's part in the samples.
#[derive(Default)]
pub struct LossShare {
    /// When the last sample that it had a part in began, and how many packets it supplied.
    sample: Option<Time>,
    packets: f64,
    hit_until: Time,
    /// Whether that sample has had one of its waits.
    was_timed: bool,
}

#[derive(Default)]
struct Sample {
    began: Time,
    packets: f64,
    missed: f64,
    /// How many packets' queueing is known, and its sum in seconds.
    timed: f64,
    queueing: f64,
    clients: u32,
    clients_hit: u32,
    /// The clients whose queueing is known, and those of them that felt a queue.
    clients_timed: u32,
    clients_delayed: u32,
}

impl Sample {
    fn mean_queueing(&self) -> f64 {
        self.queueing / self.timed.max(1.0)
    }

    /// How much longer than `usual` seconds packets wait in a queue that the clients share.
    fn extra_wait(&self, usual: f64) -> Duration {
        let is_shared =
            f64::from(self.clients_delayed) >= HIT_SHARE_MIN * f64::from(self.clients_timed);
        let extra = if is_shared { self.mean_queueing() - usual } else { 0.0 };
        Duration::from_secs_f64(extra.max(0.0))
    }
}

/// What a common bottleneck is doing to packets, beyond what the clients' paths do.
#[derive(Clone, Copy)]
pub struct Overload {
    /// The share that it drops.
    pub loss: f64,
    pub queueing: Duration,
}

pub struct SharedLoss {
    sample: Sample,
    /// The share of packets that the clients' paths lose whatever this server does.
    usual_loss: f64,
    /// How long packets wait in those paths' queues, in seconds.
    usual_queueing: f64,
}

impl Default for SharedLoss {
    /// Paths count as bad until they have shown otherwise, which takes only a few samples.
    fn default() -> SharedLoss {
        SharedLoss { sample: Sample::default(), usual_loss: USUAL_LOSS_MAX, usual_queueing: 0.0 }
    }
}

impl SharedLoss {
    pub fn note(&mut self, now: Time, share: &mut LossShare, loss: Loss) {
        let sample = &mut self.sample;
        if loss.missed > 0 {
            share.hit_until = now + HIT_FOR;
        }
        if share.sample.replace(sample.began) != Some(sample.began) {
            (share.packets, share.was_timed) = (0.0, false);
            sample.clients += 1;
            sample.clients_hit += u32::from(now < share.hit_until);
        }
        // A late packet takes back a miss, and needs room although it adds no packet.
        let size = f64::from(loss.packets.max(loss.missed.unsigned_abs()).max(1));
        let weight = ((PACKETS_PER_CLIENT_MAX - share.packets) / size).clamp(0.0, 1.0);
        share.packets += weight * size;
        sample.packets += weight * f64::from(loss.packets);
        sample.missed += weight * f64::from(loss.missed);
        if let Some(queueing) = loss.queueing {
            sample.timed += weight * size;
            sample.queueing += weight * size * queueing.min(QUEUEING_MAX).as_secs_f64();
            if !std::mem::replace(&mut share.was_timed, true) {
                let extra = queueing.saturating_sub(QUEUE_FELT).as_secs_f64();
                sample.clients_timed += 1;
                sample.clients_delayed += u32::from(extra > self.usual_queueing);
            }
        }
    }

    /// Returns the overload that a complete sample shows. Weaker signs will do where a bottleneck
    /// is known already.
    pub fn judge(&mut self, now: Time, is_bottleneck_known: bool) -> Option<Overload> {
        let is_filling = is_bottleneck_known
            && self.sample.timed >= QUEUE_PACKETS
            && self.sample.extra_wait(self.usual_queueing) >= QUEUE_FILLING;
        let is_complete = is_filling || self.sample.packets >= SAMPLE_PACKETS;
        if now - self.sample.began < if is_complete { SAMPLE_AGE_MIN } else { SAMPLE_AGE_MAX } {
            return None;
        }
        let sample =
            std::mem::replace(&mut self.sample, Sample { began: now, ..Sample::default() });
        let loss =
            is_complete.then(|| (sample.missed / sample.packets.max(1.0)).clamp(0.0, 1.0))?;
        let is_shared = f64::from(sample.clients_hit) >= HIT_SHARE_MIN * f64::from(sample.clients);
        let has_loss_risen = loss >= 1.5 * self.usual_loss + LOSS_RISE;
        let overload = Overload {
            loss: if is_shared { (loss - self.usual_loss).max(0.0) } else { 0.0 },
            queueing: sample.extra_wait(self.usual_queueing),
        };
        let is_overloaded = if is_bottleneck_known {
            is_shared && has_loss_risen || is_filling
        } else {
            is_shared && loss >= LOSS_SURE || has_loss_risen && overload.queueing >= QUEUE_FULL
        };
        learn(&mut self.usual_loss, loss.min(USUAL_LOSS_MAX));
        learn(&mut self.usual_queueing, sample.mean_queueing());
        is_overloaded.then_some(overload)
    }
}

/// Moves what is usual towards a sample, and upwards only slowly. Cuts end congestion within a few
/// samples, so what lasts for longer belongs to the clients' paths.
fn learn(usual: &mut f64, sample: f64) {
    *usual += (sample - *usual) / if sample < *usual { 6.0 } else { 32.0 };
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two hundred honest clients lose one packet in twenty, and others claim to have lost all.
    fn is_congested_with(liars: usize) -> bool {
        let (mut shared, now) = (SharedLoss::default(), Time::ZERO + SAMPLE_AGE_MIN);
        for index in 0..200 {
            let loss = Loss {
                since: now,
                passed_at: now,
                packets: 5,
                missed: (index % 4 == 0).into(),
                queueing: None,
            };
            shared.note(now, &mut LossShare::default(), loss);
        }
        for mut liar in std::iter::repeat_with(LossShare::default).take(liars) {
            let lie = Loss { since: now, passed_at: now, packets: 13, missed: 13, queueing: None };
            (0..1000).for_each(|_| shared.note(now, &mut liar, lie));
        }
        shared.judge(now, false).is_some()
    }

    #[test]
    fn one_client_cannot_make_up_congestion_however_often_it_reports() {
        assert!(!is_congested_with(1) && is_congested_with(60));
    }

    /// Three hundred honest clients meet no queue, and others claim loss and long waits.
    fn is_queue_full_with(liars: usize, is_bottleneck_known: bool) -> bool {
        let mut shared = SharedLoss { usual_loss: 0.0, ..SharedLoss::default() };
        let now = Time::ZERO + SAMPLE_AGE_MIN;
        let truth = Loss {
            since: now,
            passed_at: now,
            packets: 2,
            missed: 0,
            queueing: Some(Duration::ZERO),
        };
        let lie = Loss {
            since: now,
            passed_at: now,
            packets: 12,
            missed: 12,
            queueing: Some(QUEUEING_MAX),
        };
        for loss in [truth; 300].into_iter().chain(vec![lie; liars]) {
            shared.note(now, &mut LossShare::default(), loss);
        }
        shared.judge(now, is_bottleneck_known).is_some()
    }

    #[test]
    fn a_few_clients_cannot_make_up_a_queue() {
        for is_known in [false, true] {
            assert!(!is_queue_full_with(30, is_known) && is_queue_full_with(300, is_known));
        }
    }

    #[test]
    fn a_known_bottlenecks_filling_queue_does_not_wait_for_a_whole_sample() {
        let (mut shared, now) = (SharedLoss::default(), Time::ZERO + SAMPLE_AGE_MIN);
        let run = Loss { packets: 5, queueing: Some(2 * QUEUE_FILLING), ..Loss::default() };
        (0..50).for_each(|_| shared.note(now, &mut LossShare::default(), run));
        assert!(shared.judge(now, false).is_none() && shared.judge(now, true).is_some());
    }
}
