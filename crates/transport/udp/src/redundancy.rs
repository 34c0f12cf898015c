//! Decides how much to send again before anything is known to be lost.
//!
//! Redundancy repairs a loss without a round trip, but a server's operator pays for every byte. So
//! a server adds it in two steps, according to what it knows of the path:
//!
//! | The path | Each packet repeats the one before | Each packet is sent twice |
//! |---|---|---|
//! | Has proved clean | no | no |
//! | Is new, or lost a packet in the last ten minutes | yes | no |
//! | Lost a packet in the last minute | yes | yes |
//! | Has just been idle | yes | yes |
//!
//! The first packets after an idle time have no history to go by, and they matter most: they carry
//! a join, or a failover to a standby connection.
//!
//! Duplicates are a luxury. Neither end sends them while the server is short of packets or of time,
//! and what is lost then says nothing about the path, so it is no reason to send them afterwards.
//!
//! `journal/bytes.md` compares this with the alternatives.

use crate::channel::Side;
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

/// Redundancy is added only if the round trip is at least this long. On a shorter path a
/// retransmission is just as quick, and loss usually means an overloaded machine, which more
/// packets would make worse.
const ROUND_TRIP_MIN: Duration = Duration::from_millis(10);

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
    Two,
    Everything,
}

/// What is added to protect the new bytes of one packet, and those before them.
#[derive(Clone, Copy, Debug)]
pub struct Redundancy {
    pub repeat: Repeat,
    /// Whether the new bytes are sent once more shortly afterwards, if they end a burst.
    pub duplicate: bool,
    /// Whether a retransmission is. It has cost a round trip already, and must not cost another.
    pub duplicates_repairs: bool,
    /// Whether a loss is unlikely enough to be left for the next turn to show.
    pub trusts_path: bool,
    pub parity: bool,
    pub is_server: bool,
    pub duplicate_repeats: bool,
    pub duplicate_large: bool,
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
    packets_lately: f32,
    lost_lately: f32,
    severe_until: Time,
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

    pub fn note_losses(&mut self, loss: crate::loss::Loss) {
        let kept = 1024.0 / (1024.0 + loss.packets as f32);
        self.packets_lately = (self.packets_lately + loss.packets as f32) * kept;
        self.lost_lately = (self.lost_lately + loss.missed as f32) * kept;
    }

    pub fn note_gap(&mut self, now: Time) {
        if self.is_lossy(now) {
            self.severe_until = now + LOSSY_FOR;
        }
    }

    /// Whether this end has lately missed a packet.
    pub fn has_missed_a_packet(&self, now: Time) -> bool {
        now < self.lossy_until
    }

    fn is_lossy(&self, now: Time) -> bool {
        self.has_missed_a_packet(now) || self.other_end_has_missed_a_packet
    }

    /// The redundancy for the next packet that `side` sends.
    pub fn redundancy(&self, now: Time, side: Side, least_round_trip: Duration) -> Redundancy {
        let is_far = least_round_trip >= ROUND_TRIP_MIN;
        let was_idle = now >= self.idle_at || self.protected_packets_left > 0;
        let is_at_risk = is_far && (self.is_lossy(now) || was_idle);
        let is_in_doubt =
            self.packets_with_new_bytes < PROBATION_PACKETS || now < self.repeats_until;
        let repeat = match side {
            // A client's messages are few, are acknowledged within a period, and are not billed.
            Side::Client => Repeat::Everything,
            Side::Server if is_at_risk || is_far && is_in_doubt => Repeat::PreviousPacket,
            Side::Server => Repeat::Nothing,
        };
        let trusts_path = side == Side::Server && !self.is_lossy(now) && !self.is_congested();
        let can_afford = self.supply == Supply::Spare;
        let mut it = Redundancy {
            repeat,
            trusts_path,
            duplicate: is_at_risk && can_afford,
            duplicates_repairs: is_far && can_afford,
            parity: false,
            is_server: side == Side::Server,
            duplicate_repeats: false,
            duplicate_large: false,
        };
        if it.is_server && *crate::LARGE & 2 != 0 && is_far && can_afford {
            it.duplicate_large = self.packets_with_new_bytes < PROBATION_PACKETS;
        }
        if it.is_server && it.duplicate && !was_idle {
            it.duplicate_large = true;
            let (is_severe, is_light) = (
                now < self.severe_until
                    || self.lost_lately > 0.02 * self.packets_lately && self.lost_lately > 4.0,
                self.lost_lately < *crate::STEP as f32 / 10000.0 * self.packets_lately,
            );
            match *crate::SCHEME {
                0 => {}
                1 => it.duplicate = false,
                2 => (it.duplicate, it.repeat) = (false, Repeat::Two),
                3 => it.repeat = Repeat::Nothing,
                4 => (it.repeat, it.parity) = (Repeat::Nothing, true),
                5 => it.duplicate_repeats = true,
                6 | 7 | 9 if is_severe => {}
                8 if is_severe => it.duplicate_repeats = true,
                7..=9 if is_light => it.duplicate = false,
                9 => {}
                _ => (it.repeat, it.parity) = (Repeat::Nothing, true),
            }
        }
        it
    }
}
