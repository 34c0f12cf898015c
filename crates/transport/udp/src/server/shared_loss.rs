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

/// With no other sign of congestion, a lower loss than this is put down to the clients' paths.
const FIRST_SIGN: f64 = 0.10;
/// Once a bottleneck is known, it shows by this much loss above one and a half times the usual.
const LATER_SIGN: f64 = 0.025;
/// The most loss that can count as usual, so that long congestion never does.
const USUAL_MAX: f64 = 0.06;

/// A known bottleneck also shows when packets wait this much longer than usual, in seconds. Its
/// queue fills before it drops anything, and a turn crosses it three times on its way to a player.
const QUEUE_SIGN: f64 = 0.02;
/// One packet counts as having waited at most this long.
const QUEUEING_MAX: Duration = Duration::from_millis(200);

/// One connection's part in the samples.
#[derive(Default)]
pub struct Witness {
    /// When the last sample that it had a part in began, and how many packets it supplied.
    sample: Option<Time>,
    packets: f64,
    hit_until: Time,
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
}

#[derive(Default)]
pub struct SharedLoss {
    sample: Sample,
    /// The share of packets that the clients' paths lose whatever this server does.
    usual_loss: f64,
    /// How long packets wait in those paths' queues, and waited in the last sample, in seconds.
    usual_queueing: f64,
    last_queueing: f64,
}

impl SharedLoss {
    pub fn note(&mut self, now: Time, witness: &mut Witness, loss: Loss) {
        let sample = &mut self.sample;
        if loss.missed > 0 {
            witness.hit_until = now + HIT_FOR;
        }
        if witness.sample.replace(sample.began) != Some(sample.began) {
            witness.packets = 0.0;
            sample.clients += 1;
            sample.clients_hit += u32::from(now < witness.hit_until);
        }
        // A late packet takes back a miss, and needs room although it adds no packet.
        let size = f64::from(loss.packets.max(loss.missed.unsigned_abs()).max(1));
        let weight = ((PACKETS_PER_CLIENT_MAX - witness.packets) / size).clamp(0.0, 1.0);
        witness.packets += weight * size;
        sample.packets += weight * f64::from(loss.packets);
        sample.missed += weight * f64::from(loss.missed);
        if let Some(queueing) = loss.queueing {
            sample.timed += weight * size;
            sample.queueing += weight * size * queueing.min(QUEUEING_MAX).as_secs_f64();
        }
    }

    /// Returns the share of packets that a common bottleneck is dropping, if a sample is complete
    /// and shows one that is overloaded. The share is 0 if its queue is only filling.
    pub fn judge(&mut self, now: Time, is_bottleneck_known: bool) -> Option<f64> {
        let (age, is_full) = (now - self.sample.began, self.sample.packets >= SAMPLE_PACKETS);
        if age < if is_full { SAMPLE_AGE_MIN } else { SAMPLE_AGE_MAX } {
            return None;
        }
        let sample =
            std::mem::replace(&mut self.sample, Sample { began: now, ..Sample::default() });
        let loss = is_full.then(|| (sample.missed / sample.packets).clamp(0.0, 1.0))?;
        let queueing = sample.queueing / sample.timed.max(1.0);
        let is_shared = f64::from(sample.clients_hit) >= HIT_SHARE_MIN * f64::from(sample.clients);
        let is_overloaded = if is_bottleneck_known {
            let is_draining = queueing < 0.95 * self.last_queueing;
            let is_filling = queueing >= self.usual_queueing + QUEUE_SIGN && !is_draining;
            is_filling || is_shared && loss >= 1.5 * self.usual_loss + LATER_SIGN
        } else {
            is_shared && loss >= FIRST_SIGN
        };
        let dropped = if is_shared { (loss - self.usual_loss).max(0.0) } else { 0.0 };
        learn(&mut self.usual_loss, loss.min(USUAL_MAX));
        learn(&mut self.usual_queueing, queueing.min(self.last_queueing));
        self.last_queueing = queueing;
        is_overloaded.then_some(dropped)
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
            let loss =
                Loss { since: now, packets: 5, missed: (index % 4 == 0).into(), queueing: None };
            shared.note(now, &mut Witness::default(), loss);
        }
        for mut liar in std::iter::repeat_with(Witness::default).take(liars) {
            let lie = Loss { since: now, packets: 13, missed: 13, queueing: None };
            (0..1000).for_each(|_| shared.note(now, &mut liar, lie));
        }
        shared.judge(now, false).is_some()
    }

    #[test]
    fn one_client_cannot_make_up_congestion_however_often_it_reports() {
        assert!(!is_congested_with(1) && is_congested_with(60));
    }
}
