//! The result and the remarks of a replay. A referee is given them back.

use crate::numbers;
use ironfield_client::protocol::{self, Digest, Outcome, PassGeneration, Seat};
use serde::{Deserialize, Serialize};
use serde_bytes::{ByteArray, ByteBuf};
use tsify::Tsify;

/// Who played a match, when, and what each seat says that the outcome was.
#[derive(Tsify, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
#[tsify(missing_as_null)]
pub struct MatchResult {
    /// Whether the seats say the same.
    #[tsify(type = "Agreement | null")]
    agreement: Option<protocol::Agreement>,
    /// When the match was created, in seconds since 1970.
    created_unix_s: Option<f64>,
    /// When play began, in seconds since 1970.
    started_unix_s: Option<f64>,
    /// When play stopped, in seconds since 1970.
    ended_unix_s: Option<f64>,
    /// One entry for each seat, in order.
    seats: Vec<SeatResult>,
}

/// Whether the seats of an ended match say the same.
#[derive(Tsify, Serialize)]
#[serde(remote = "protocol::Agreement", rename_all = "snake_case")]
#[allow(dead_code, reason = "it only declares the type")]
enum Agreement {
    Disagreed,
    NoShow,
    Agreed,
    Unconfirmed,
}

/// One seat's part of a match's result.
#[derive(Tsify, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
#[tsify(missing_as_null)]
struct SeatResult {
    /// The backend's id for the seat's player, if it gave one.
    player: Option<String>,
    /// Whether the seat's player had time to come, and was never in play.
    no_show: bool,
    /// Whether the seat said that the game was over.
    finished: bool,
    /// What the seat says that the outcome was.
    outcome: Option<ByteBuf>,
    /// Whether an official removed the seat from the match.
    removed: bool,
    /// How many times an official revoked the seat's passes.
    pass_generation: u32,
    /// How many turns the match had when the seat gave its outcome.
    turns_at_outcome: Option<u32>,
    /// Whether the seat never had a player.
    open: bool,
    /// If the seat was assigned or had a substitute, everybody who had it, in order. The other fields are
    /// about the last of them.
    occupants: Vec<Occupant>,
}

/// One of the players who have had a seat.
#[derive(Tsify, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
#[tsify(missing_as_null)]
struct Occupant {
    /// The backend's id for the player, if it gave one.
    player: Option<String>,
    /// The first turn in which the seat was this player's, or `null` if the match was created so.
    from_turn: Option<u32>,
    /// How the player came to lose the seat, or `null` for the last occupant, unless it had gone before a
    /// removal dropped its outcome.
    exit: Option<protocol::Exit>,
    /// Whether the player was a no-show.
    no_show: bool,
}

/// How a player came to lose its seat to another.
#[derive(Tsify, Serialize)]
#[serde(remote = "protocol::Exit", rename_all = "snake_case")]
#[allow(dead_code, reason = "it only declares the type")]
enum Exit {
    Left,
    Dropped,
    Removed,
    Substituted,
}

/// What a referee needs to know about a match, and can see in neither its turns nor its result.
#[derive(Tsify, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Remarks {
    /// For each occupant whose seat was reissued, that seat and how many turns the match had when it last
    /// was. Its hashes of those turns, since the seat was assigned, may be another player's.
    reissued_at: Vec<Reissue>,
    /// The snapshots that a player may have loaded on others' word alone, and the seats that vouched for them.
    /// Older servers kept no `digest` of the bytes.
    #[serde(skip_serializing_if = "Option::is_none")]
    snapshots: Option<Vec<WonSnapshot>>,
    /// What is kept of those for which that list had no room.
    #[serde(skip_serializing_if = "Option::is_none")]
    unlisted: Option<UnlistedSnapshots>,
    /// In a match that began with another's turns, the snapshots that the other's players may have loaded.
    #[serde(skip_serializing_if = "Option::is_none")]
    recorded_snapshots: Option<Vec<WonSnapshot>>,
}

#[derive(Tsify, Serialize, Deserialize)]
struct Reissue {
    seat: u8,
    turns: u32,
}

#[derive(Tsify, Serialize, Deserialize)]
#[tsify(large_number_types_as_bigints)]
struct WonSnapshot {
    turn: u32,
    hash: u64,
    seats: Vec<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[tsify(type = "Uint8Array")]
    digest: Option<ByteArray<32>>,
}

/// Checksums of some snapshots. They show a referee whether any was forged, though not which.
#[derive(Tsify, Serialize, Deserialize)]
struct UnlistedSnapshots {
    /// Their turns, in the order of the checksums.
    runs: Vec<Run>,
    /// A hash chain of their hashes.
    #[tsify(type = "Uint8Array")]
    hashes: ByteArray<32>,
    /// A hash chain of their digests.
    #[tsify(type = "Uint8Array")]
    digests: ByteArray<32>,
    /// The seats that vouched for every one of them.
    vouchers: Vec<u8>,
}

#[derive(Tsify, Serialize, Deserialize)]
struct Run {
    first: u32,
    step: u32,
    count: u32,
}

impl From<protocol::MatchResult> for MatchResult {
    fn from(it: protocol::MatchResult) -> MatchResult {
        let occupant = |protocol::Occupant { player, from_turn, exit, no_show }| Occupant {
            player,
            from_turn,
            exit,
            no_show,
        };
        let seat = |it: protocol::SeatResult| SeatResult {
            player: it.player,
            no_show: it.no_show,
            finished: it.finished,
            outcome: it.outcome.map(|it| it.0.into()),
            removed: it.removed,
            pass_generation: it.pass_generation.0,
            turns_at_outcome: it.turns_at_outcome,
            open: it.open,
            occupants: it.occupants.into_iter().map(occupant).collect(),
        };
        MatchResult {
            agreement: it.agreement,
            created_unix_s: it.created_unix_s.map(|it| it as f64),
            started_unix_s: it.started_unix_s.map(|it| it as f64),
            ended_unix_s: it.ended_unix_s.map(|it| it as f64),
            seats: it.seats.into_iter().map(seat).collect(),
        }
    }
}

impl From<MatchResult> for protocol::MatchResult {
    fn from(it: MatchResult) -> protocol::MatchResult {
        let occupant = |Occupant { player, from_turn, exit, no_show }| protocol::Occupant {
            player,
            from_turn,
            exit,
            no_show,
        };
        let seat = |it: SeatResult| protocol::SeatResult {
            player: it.player,
            no_show: it.no_show,
            finished: it.finished,
            outcome: it.outcome.map(|it| Outcome(it.into_vec())),
            removed: it.removed,
            pass_generation: PassGeneration(it.pass_generation),
            turns_at_outcome: it.turns_at_outcome,
            open: it.open,
            occupants: it.occupants.into_iter().map(occupant).collect(),
        };
        protocol::MatchResult {
            agreement: it.agreement,
            created_unix_s: it.created_unix_s.map(|it| it as u64),
            started_unix_s: it.started_unix_s.map(|it| it as u64),
            ended_unix_s: it.ended_unix_s.map(|it| it as u64),
            seats: it.seats.into_iter().map(seat).collect(),
        }
    }
}

impl From<protocol::Remarks> for Remarks {
    fn from(remarks: protocol::Remarks) -> Remarks {
        let protocol::Remarks { reissued_at, snapshots, unlisted, recorded_snapshots } = remarks;
        let won = |it: protocol::WonSnapshot| WonSnapshot {
            turn: it.turn,
            hash: it.hash.into(),
            seats: numbers(it.seats),
            digest: it.digest.map(|it| it.0.into()),
        };
        let listed = |all: Vec<_>| (!all.is_empty()).then(|| all.into_iter().map(won).collect());
        Remarks {
            reissued_at: reissued_at
                .into_iter()
                .map(|(Seat(seat), turns)| Reissue { seat, turns })
                .collect(),
            snapshots: listed(snapshots),
            recorded_snapshots: listed(recorded_snapshots),
            unlisted: unlisted.map(|it| UnlistedSnapshots {
                runs: it
                    .runs
                    .into_iter()
                    .map(|(first, step, count)| Run { first, step, count })
                    .collect(),
                hashes: it.hashes.0.into(),
                digests: it.digests.0.into(),
                vouchers: numbers(it.vouchers),
            }),
        }
    }
}

impl From<Remarks> for protocol::Remarks {
    fn from(remarks: Remarks) -> protocol::Remarks {
        let Remarks { reissued_at, snapshots, unlisted, recorded_snapshots } = remarks;
        let set = |seats: Vec<u8>| seats.into_iter().map(Seat).collect();
        let won = |it: WonSnapshot| protocol::WonSnapshot {
            turn: it.turn,
            hash: it.hash.into(),
            seats: set(it.seats),
            digest: it.digest.map(|it| Digest(*it)),
        };
        protocol::Remarks {
            reissued_at: reissued_at.into_iter().map(|it| (Seat(it.seat), it.turns)).collect(),
            snapshots: snapshots.into_iter().flatten().map(won).collect(),
            recorded_snapshots: recorded_snapshots.into_iter().flatten().map(won).collect(),
            unlisted: unlisted.map(|it| {
                Box::new(protocol::UnlistedSnapshots {
                    runs: it.runs.into_iter().map(|it| (it.first, it.step, it.count)).collect(),
                    hashes: Digest(*it.hashes),
                    digests: Digest(*it.digests),
                    vouchers: set(it.vouchers),
                })
            }),
        }
    }
}
