//! A match's timeline, as the API shows it.

use ironfield_core_host::timeline::data::{self, Cause};
use ironfield_core_host::timeline::note::Wait;
use ironfield_protocol::line::Transport;
use ironfield_protocol::{CellId, NodeId, TurnNumber};
use schemars::JsonSchema;
use serde::Serialize;

/// The answer to `GET /v1/matches/{id}/timeline`.
#[derive(Serialize, JsonSchema)]
pub struct Timeline {
    /// It is `None` unless the match is standing still now.
    standing_since_unix_ms: Option<u64>,
    /// The 32 longest.
    stalls: Vec<RoomStall>,
    /// The last 32.
    leaders: Vec<Leadership>,
    /// In order, up to the highest seat that has connected.
    seats: Vec<SeatTimeline>,
}

/// A wait for this turn.
#[derive(Serialize, JsonSchema)]
struct RoomStall {
    turn: TurnNumber,
    from_unix_ms: u64,
    until_unix_ms: u64,
}

#[derive(Serialize, JsonSchema)]
struct Leadership {
    node: NodeId,
    from_unix_ms: u64,
    /// Whether the leader before was lost, and did not hand over.
    failover: bool,
}

#[derive(Serialize, JsonSchema)]
struct SeatTimeline {
    minutes: u64,
    rough_minutes: u64,
    /// Rough minutes with a stall that the room or an edge caused.
    rough_by_servers: u64,
    reconnections: u32,
    /// The last 16.
    connections: Vec<SeatConnection>,
    /// The 16 longest.
    stalls: Vec<SeatStall>,
    /// At most 64. They last 10 s, which doubles as the match grows.
    spans: Vec<SeatSpan>,
}

#[derive(Serialize, JsonSchema)]
struct SeatConnection {
    cell: CellId,
    edge: NodeId,
    transport: Transport,
    from_unix_ms: u64,
    until_unix_ms: u64,
}

#[derive(Serialize, JsonSchema)]
struct SeatStall {
    #[serde(flatten)]
    wait: RoomStall,
    cause: Cause,
}

#[derive(Serialize, JsonSchema)]
struct SeatSpan {
    from_unix_ms: u64,
    until_unix_ms: u64,
    round_trip_ms: Option<u32>,
    round_trip_max_ms: Option<u16>,
    #[schemars(range(min = 0))]
    loss_percent: Option<f64>,
    lag_max_turns: u16,
    stalls: u16,
}

impl Timeline {
    pub fn new(timeline: &data::Timeline, standing_since_unix_ms: Option<u64>) -> Timeline {
        let leaders = timeline.leaders.iter().map(|it| Leadership {
            node: it.host,
            from_unix_ms: it.at_ms,
            failover: it.is_failover,
        });
        Timeline {
            standing_since_unix_ms,
            stalls: timeline.stalls.iter().map(RoomStall::new).collect(),
            leaders: leaders.collect(),
            seats: timeline.seats.iter().map(|seat| SeatTimeline::new(seat, timeline)).collect(),
        }
    }
}

impl RoomStall {
    fn new(wait: &Wait) -> RoomStall {
        RoomStall { turn: wait.turn, from_unix_ms: wait.from_ms, until_unix_ms: wait.until_ms }
    }
}

impl SeatTimeline {
    fn new(seat: &data::SeatTimeline, timeline: &data::Timeline) -> SeatTimeline {
        let connections = seat.connections.iter().map(|it| SeatConnection {
            cell: it.endpoint.cell,
            edge: it.endpoint.edge,
            transport: it.endpoint.transport,
            from_unix_ms: it.from_ms,
            until_unix_ms: it.until_ms,
        });
        let stalls = seat
            .stalls
            .iter()
            .map(|it| SeatStall { wait: RoomStall::new(&it.wait), cause: timeline.cause(it) });
        let spans = seat.spans.iter().map(|(time, span)| {
            let mean =
                |sum: u32| (span.samples > 0).then(|| f64::from(sum) / f64::from(span.samples));
            SeatSpan {
                from_unix_ms: time.start,
                until_unix_ms: time.end,
                round_trip_ms: mean(span.round_trip_sum_ms).map(|ms| ms.round() as u32),
                round_trip_max_ms: (span.samples > 0).then_some(span.round_trip_max_ms),
                loss_percent: mean(span.lost_sum_per_mille).map(|it| it.round() / 10.0),
                lag_max_turns: span.lag_max_turns,
                stalls: span.stalls,
            }
        });
        let minutes = seat.minutes.total();
        SeatTimeline {
            minutes: minutes.played,
            rough_minutes: minutes.rough,
            rough_by_servers: minutes.rough_by_servers,
            reconnections: seat.connection_count.saturating_sub(1),
            connections: connections.collect(),
            stalls: stalls.collect(),
            spans: spans.collect(),
        }
    }
}
