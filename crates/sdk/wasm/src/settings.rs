//! A pass, a client's options and a match's settings.

use ironfield_client::{Config, protocol};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use tsify::Tsify;

/// Everything that a client needs in order to join. The matchmaker gets it from the HTTP API.
#[derive(Tsify, Serialize, Deserialize)]
#[serde(remote = "protocol::Pass")]
#[tsify(missing_as_null)]
struct Pass {
    /// The match's id, in hexadecimal.
    #[tsify(type = "string")]
    match_id: protocol::MatchId,
    /// The seat that this pass admits to, or `null` for a spectator.
    #[tsify(type = "number | null")]
    seat: Option<protocol::Seat>,
    /// How many players had the seat before this one, if the server has said.
    #[tsify(optional, type = "number")]
    occupancy: Option<u32>,
    /// The signed credential that an edge checks.
    ticket: String,
    /// The servers to connect to, in the order in which to try them.
    edges: Vec<protocol::EdgeAddress>,
    /// In a pass for a broadcast, which lists no edges, the URLs of the caches to try.
    #[serde(default)]
    caches: Vec<String>,
}

/// The addresses of one edge, which is a server that accepts clients.
#[derive(Tsify, Deserialize)]
#[serde(remote = "protocol::EdgeAddress")]
#[allow(dead_code, reason = "it only declares the type")]
struct EdgeAddress {
    /// The edge's node id.
    #[tsify(type = "number")]
    node: protocol::NodeId,
    /// The `host:port` for plain TCP, which this SDK does not use.
    #[tsify(optional, type = "string | null")]
    tcp: Option<String>,
    /// The `host:port` for TLS, which this SDK does not use.
    #[tsify(optional, type = "string | null")]
    tls: Option<String>,
    /// The URL for WebSocket. This SDK skips an edge that has none.
    #[tsify(optional, type = "string | null")]
    websocket: Option<String>,
    /// The `host:port` for UDP, which this SDK does not use.
    #[tsify(optional, type = "string | null")]
    udp: Option<String>,
}

#[derive(Tsify, Serialize, Deserialize)]
#[serde(transparent)]
pub struct GivenPass(
    #[serde(with = "Pass")]
    #[tsify(type = "Pass")]
    pub protocol::Pass,
);

/// The settings of a `Client` that do not concern the network. Every one has a default.
#[derive(Tsify, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Settings {
    /// The name of this build of the game. If the match names a build, a game of another or of none
    /// fails at once with `other_build`.
    #[tsify(optional, type = "string | undefined")]
    build: Option<String>,
    /// Whether to delay turns slightly on a jittery connection, so that they are played at an even
    /// pace. The default is true.
    #[tsify(optional)]
    jitter_buffer: Option<bool>,
    /// Whether to play every turn from the start instead of loading a snapshot. The default is false.
    #[tsify(optional)]
    from_seed: Option<bool>,
    /// Whether to keep a second, idle connection to another machine, so that a failover goes
    /// unnoticed. Without it a failover takes about a second, and the client never returns to its
    /// first edge. The default is true.
    #[tsify(optional)]
    standby: Option<bool>,
    /// Whether to load the majority's snapshot once it has outvoted this game's hash, and play on from
    /// that. The default is true, but a client that plays `fromSeed` never does.
    #[tsify(optional)]
    resync: Option<bool>,
}

impl Settings {
    pub fn into_config(self, seed: u64) -> Config {
        let usual = Config::default();
        Config {
            seed,
            browser: true,
            build: self.build.map(intern),
            jitter_buffer: self.jitter_buffer.unwrap_or(usual.jitter_buffer),
            from_seed: self.from_seed.unwrap_or(usual.from_seed),
            standby: self.standby.unwrap_or(usual.standby),
            resync: self.resync.unwrap_or(usual.resync),
            ..usual
        }
    }
}

/// Keeps a build's name for good, as the core expects, but each name only once.
pub fn intern(build: String) -> &'static str {
    thread_local!(static BUILDS: RefCell<Vec<&'static str>> = RefCell::default());
    BUILDS.with_borrow_mut(|known| {
        known
            .iter()
            .copied()
            .find(|it| *it == build)
            .unwrap_or_else(|| *known.push_mut(build.leak()))
    })
}

/// A match's settings, fixed when it is created.
#[derive(Tsify, Serialize, Deserialize)]
#[serde(remote = "protocol::MatchSpec", rename_all = "camelCase")]
#[tsify(large_number_types_as_bigints)]
struct MatchSpec {
    /// How many players the match has, from 1 to 250.
    seats: u8,
    /// How many turns the room makes each second.
    turn_hz: u8,
    /// The seed for the game's random numbers.
    seed: u64,
    /// The game's own description of the match. The server only passes it on.
    setup: String,
    /// How many turns spectators are kept behind the players.
    spectator_delay_turns: u32,
    /// How many turns lie between two hash reports.
    hash_every_turns: u32,
    /// How many turns lie between two snapshots. With 0, no snapshots are made.
    snapshot_every_turns: u32,
    /// The size of the largest saved state that can become a snapshot.
    snapshot_bytes_max: u32,
    /// How many bytes of input each seat may send in a second.
    seat_bytes_per_s: u32,
    /// How many seconds the room waits for missing players before it starts without them.
    start_timeout_s: u32,
    /// How many seconds a player may be away before the `dropped` event.
    drop_after_s: u32,
    /// How many seconds the match goes on with no player connected before it is ended.
    abandon_after_s: u32,
    /// How many seconds the match may spend paused in total.
    pause_limit_s: u32,
    /// The build of the game that plays this match, if it names one.
    #[serde(skip_serializing_if = "Option::is_none")]
    build: Option<String>,
}

#[derive(Tsify, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Spec(
    #[serde(with = "MatchSpec")]
    #[tsify(type = "MatchSpec")]
    pub protocol::MatchSpec,
);
