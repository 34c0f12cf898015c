//! Decides how much to send again before anything is known to be lost.
//!
//! Redundancy repairs a loss without a round trip, but a server's operator pays for every byte. So
//! a server adds it in steps, according to what it knows of the path:
//!
//! | The path | A turn's packet repeats the turn before | A second packet follows with |
//! |---|---|---|
//! | Has proved clean | no | |
//! | Is new, lost a packet in the last ten minutes, or loses under 0.25% | yes | |
//! | Loses up to 2% | no | the parity of both turns |
//! | Loses more, or has lately lost both of a turn's packets | yes | both turns |
//! | Has just been idle | yes | the turn |
//!
//! A turn that is too long to repeat is sent twice on a path that is new or has lately lost a packet.
//!
//! The first packets after an idle time have no history to go by, and they matter most: they carry
//! a join, or a failover to a standby connection.
//!
//! Duplicates are a luxury. Neither end sends them while the server is short of packets or of time,
//! and what is lost then says nothing about the path, so it is no reason to send them afterwards.
//!
//! `journal/repairs.md` compares this with the alternatives.

use crate::channel::Side;
use crate::loss::Loss;
use ironfield_protocol::Time;
use std::time::Duration;

/// A skipped packet counts as lost if it has not arrived this long after its successor.
const REORDERING_MAX: Duration = Duration::from_millis(60);

/// How long a path counts as lossy after one lost packet. At 1% loss a player misses a packet about
/// every ten seconds.
const LOSSY_FOR: Duration = Duration::from_secs(60);

/// How long a server goes on repeating after a path has ceased to count as lossy.
const REPEATS_FOR: Duration = Duration::from_secs(540);

/// How long it goes on repeating after congestion, which may well return. Repeats cost no packets.
const REPEATS_AFTER_CONGESTION: Duration = Duration::from_secs(10);

/// A path has proved clean once it has carried this many packets with new bytes and lost none. A
/// path that loses 1% each way passes about one time in forty.
const PROBATION_PACKETS: u32 = 256;

/// Below this rate of loss, too few turns wait for the next one's repeat to show in the 99th percentile.
const LIGHT_LOSS: f32 = 0.0025;
/// Above this rate, and with more than a few losses to go by, parity would leave too many stalls.
const HEAVY_LOSS: f32 = 0.02;
const HEAVY_LOSSES_MIN: f32 = 4.0;
/// The rate is an average over about this many packets, in both directions.
const RATE_PACKETS: f32 = 1024.0;

/// Redundancy is added only if the round trip is at least this long. On a shorter path a
/// retransmission is just as quick, and loss usually means an overloaded machine, which more
/// packets would make worse.
pub const ROUND_TRIP_MIN: Duration = Duration::from_millis(10);

/// A stream that has had no new bytes for this long is idle. A standby is idle between its pings,
/// and a connection that carries a running match never is.
const IDLE_AFTER: Duration = Duration::from_secs(2);

/// How many packets with new bytes are protected after the stream has been idle.
const PROTECTED_AFTER_IDLE: u8 = 8;

/// How well a server can afford packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Supply {
    /// It can afford duplicates.
    #[default]
    Spare,
    /// It can afford the packets that are needed, but for the moment no duplicates of its own.
    Enough,
    /// It is congested, and tells its clients so.
    Short,
}

/// Which earlier bytes a packet carries again, as far as they are still unacknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Repeat {
    Nothing,
    /// The new bytes of the packet before.
    PreviousPacket,
    Everything,
}

/// What a second packet carries, shortly after one that ends a burst of new bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FollowUp {
    /// Those bytes again, and so much before them.
    Duplicate(Repeat),
    /// The parity of those bytes and of the packet before, which repairs either.
    Parity,
}

/// What is added to protect the new bytes of one packet, and those before them.
#[derive(Clone, Copy, Debug)]
pub struct Redundancy {
    pub repeat: Repeat,
    pub follow_up: Option<FollowUp>,
    /// Whether a burst that is too long to be repeated is sent twice, though others have no follow-up.
    pub duplicates_long_bursts: bool,
    /// Whether a retransmission is. It has cost a round trip already, and must not cost another.
    pub duplicates_repairs: bool,
    /// Whether a loss is unlikely enough to be left for the next turn to show.
    pub trusts_path: bool,
}

/// What one end knows about its path's losses, and about its own recent sending.
#[derive(Default)]
pub struct PathHistory {
    supply: Supply,
    /// A packet number that was skipped, and when it will count as lost.
    missing: Option<(u32, Time)>,
    lossy_until: Time,
    other_end_has_missed_a_packet: bool,
    /// Until when an earlier loss is a reason to repeat.
    repeats_until: Time,
    packets_with_new_bytes: u32,
    /// When the stream will be idle, unless it gets new bytes first.
    idle_at: Time,
    protected_packets_left: u8,
    /// Counts of packets and of losses, in which older ones weigh less.
    packets_lately: f32,
    lost_lately: f32,
    /// Until when a loss that the redundancy did not hide is a reason for more.
    outdone_until: Time,
}

impl PathHistory {
    pub fn set_supply(&mut self, now: Time, supply: Supply) {
        if self.is_congested() || supply == Supply::Short {
            (self.missing, self.lossy_until) = (None, Time::ZERO);
            self.repeats_until = self.repeats_until.max(now + REPEATS_AFTER_CONGESTION);
        }
        self.supply = supply;
    }

    pub fn is_congested(&self) -> bool {
        self.supply == Supply::Short
    }

    /// Notes that packet `number` has arrived, when the highest before it was `newest`.
    pub fn on_arrival(&mut self, now: Time, number: u32, newest: u32) {
        match self.missing.take() {
            Some((missing, _)) if missing == number => {}
            Some((_, lost_at)) if lost_at <= now => self.lossy_until = now + LOSSY_FOR,
            still_missing => self.missing = still_missing,
        }
        if number.saturating_sub(newest) > 1 {
            self.missing.get_or_insert((number - 1, now + REORDERING_MAX));
        }
    }

    /// Notes whether the other end says that it has lately missed a packet.
    pub fn on_report(&mut self, has_missed_a_packet: bool) {
        self.other_end_has_missed_a_packet = has_missed_a_packet;
    }

    pub fn on_new_bytes_sent(&mut self, now: Time) {
        self.packets_with_new_bytes += 1;
        if self.is_lossy(now) {
            self.repeats_until = now + REPEATS_FOR;
        }
        if now >= self.idle_at {
            self.protected_packets_left = PROTECTED_AFTER_IDLE;
        }
        self.protected_packets_left = self.protected_packets_left.saturating_sub(1);
        self.idle_at = now + IDLE_AFTER;
    }

    /// Notes what became of a run of packets, in either direction.
    pub fn note_losses(&mut self, loss: Loss) {
        let kept = RATE_PACKETS / (RATE_PACKETS + loss.packets as f32);
        self.packets_lately = (self.packets_lately + loss.packets as f32) * kept;
        self.lost_lately = (self.lost_lately + loss.missed as f32) * kept;
    }

    /// Notes that the other end has a gap in its stream.
    pub fn note_gap(&mut self, now: Time) {
        if self.is_lossy(now) {
            self.outdone_until = now + LOSSY_FOR;
        }
    }

    /// Whether this end has lately missed a packet.
    pub fn has_missed_a_packet(&self, now: Time) -> bool {
        now < self.lossy_until
    }

    fn is_lossy(&self, now: Time) -> bool {
        self.has_missed_a_packet(now) || self.other_end_has_missed_a_packet
    }

    /// What a server sends after each small turn on a lossy path.
    fn follow_up_for_losses(&self, now: Time, reads_parity: bool) -> Option<FollowUp> {
        let heavy = (HEAVY_LOSS * self.packets_lately).max(HEAVY_LOSSES_MIN);
        if now < self.outdone_until || self.lost_lately > heavy {
            Some(FollowUp::Duplicate(Repeat::PreviousPacket))
        } else if self.lost_lately < LIGHT_LOSS * self.packets_lately {
            None
        } else if reads_parity {
            Some(FollowUp::Parity)
        } else {
            Some(FollowUp::Duplicate(Repeat::Nothing))
        }
    }

    /// The redundancy for the next packet that `side` sends.
    pub fn redundancy(
        &self,
        now: Time,
        side: Side,
        least_round_trip: Duration,
        reads_parity: bool,
    ) -> Redundancy {
        let is_far = least_round_trip >= ROUND_TRIP_MIN;
        let may_duplicate = is_far && self.supply == Supply::Spare;
        let was_idle = now >= self.idle_at || self.protected_packets_left > 0;
        let (is_lossy, is_new) =
            (self.is_lossy(now), self.packets_with_new_bytes < PROBATION_PACKETS);
        let follow_up = match side {
            _ if !may_duplicate || !is_lossy && !was_idle => None,
            Side::Client => Some(FollowUp::Duplicate(Repeat::Everything)),
            Side::Server if was_idle => Some(FollowUp::Duplicate(Repeat::Nothing)),
            Side::Server => self.follow_up_for_losses(now, reads_parity),
        };
        let is_in_doubt = is_lossy || was_idle || is_new || now < self.repeats_until;
        let repeat = match side {
            // A client's messages are few, are acknowledged within a period, and are not billed.
            Side::Client => Repeat::Everything,
            Side::Server if follow_up == Some(FollowUp::Parity) => Repeat::Nothing,
            Side::Server if is_far && is_in_doubt => Repeat::PreviousPacket,
            Side::Server => Repeat::Nothing,
        };
        Redundancy {
            repeat,
            follow_up,
            duplicates_long_bursts: side == Side::Server && may_duplicate && (is_lossy || is_new),
            duplicates_repairs: may_duplicate,
            trusts_path: side == Side::Server && !is_lossy && !self.is_congested(),
        }
    }
}
