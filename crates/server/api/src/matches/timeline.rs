//! Fetches a match's timeline from its replicas or from the archive, and shows it as JSON.

use crate::matches::Inspect;
use crate::matches::archive::failed;
use crate::rpc::Rpc;
use crate::rpc::leader::{AtCore, unexpected};
use crate::{Error, Node, Result};
use bytes::Bytes;
use futures_util::future::join_all;
use ironfield_core_host::timeline::data::{SeatTimeline, Timeline};
use ironfield_core_host::timeline::note::Wait;
use ironfield_core_host::timeline::survey::{Answer, Survey};
use ironfield_core_host::{Call, Refusal, Reply};
use ironfield_protocol::format::Format;
use ironfield_protocol::{MatchId, NodeInfo};
use ironfield_server_archive::{Attachment, Attachments, Lookup};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::time::Duration;

/// How long a host gets to answer. One copy will do, and it is wanted most when other hosts are silent.
const COPY_TIMEOUT: Duration = Duration::from_secs(2);

/// A timeline of up to this size is enclosed in its match's status, and so costs the archive no write.
const ENCLOSED_BYTES_MAX: usize = 8 << 10;

/// Asks a host for the timeline of a match of its cell, and since when that stands still, if it does.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadTimeline(pub MatchId);

impl Rpc for ReadTimeline {
    const NAME: &str = "timeline";
    type Response = (Timeline, Option<u64>);

    async fn handle(self, node: &Node) -> Result<Self::Response> {
        let hosts = node.own_hosts();
        let answers = join_all(hosts.iter().map(|host| node.copy_of_timeline(host, self.0))).await;
        let id = self.0;
        match Survey::of(answers.into_iter().map(|it| it.unwrap_or(Answer::Silent))) {
            Survey::Released => Ok((node.timeline_of_no_replica(id, true).await?, None)),
            Survey::NoCopy => Ok((node.timeline_of_no_replica(id, false).await?, None)),
            Survey::Live { timeline, standing_since_ms, may_be_outdated } => {
                if may_be_outdated
                    && let Lookup::Found(archived) = node.archived_timeline(id).await?
                {
                    return Ok((archived, None));
                }
                Ok((timeline, standing_since_ms))
            }
        }
    }
}

impl Node {
    async fn copy_of_timeline(&self, host: &NodeInfo, id: MatchId) -> Result<Answer> {
        let call = AtCore(Call::Timeline(id));
        let answer = tokio::time::timeout(COPY_TIMEOUT, self.call_core(host, &call)).await;
        match answer.map_err(Error::unavailable)?? {
            Ok(Reply::Timeline(copy)) => Ok(Answer::Copy(copy)),
            Ok(_) => Err(unexpected()),
            Err(Refusal::NoSuchMatch) => Ok(Answer::NoCopy),
            Err(Refusal::Archived) => Ok(Answer::Released),
            Err(other) => Err(other.into()),
        }
    }

    async fn archived_timeline(&self, id: MatchId) -> Result<Lookup<Timeline>> {
        let found = self.host()?.archive.find_attachment(self, id, Attachment::Network).await;
        Ok(match found.map_err(failed)? {
            Lookup::Found(bytes) => {
                Lookup::Found(Format::NEWEST.read_tagged(&bytes).map_err(Error::unavailable)?.1)
            }
            Lookup::Absent => Lookup::Absent,
            Lookup::Unreadable => Lookup::Unreadable,
        })
    }

    /// A replica that is recovering has no copy either, so only the match's status can show that it is not live.
    async fn timeline_of_no_replica(&self, id: MatchId, is_released: bool) -> Result<Timeline> {
        match self.archived_timeline(id).await? {
            Lookup::Found(timeline) => Ok(timeline),
            Lookup::Unreadable => Err(Error::unavailable(
                "part of the archive is out of reach, which may have the match's timeline",
            )),
            Lookup::Absent => {
                if is_released || Inspect(id).handle(self).await?.replicas.is_empty() {
                    Err(Error::not_found("the match's timeline was not kept"))
                } else {
                    Err(Error::unavailable("the match's replicas are starting"))
                }
            }
        }
    }

    /// Archives this host's copy of an ended match's timeline, or returns it to be enclosed in the status.
    pub(crate) async fn attach_timeline(&self, id: MatchId) -> Result<Attachments> {
        let Answer::Copy(copy) = self.copy_of_timeline(&self.info, id).await? else {
            return Ok([].into());
        };
        let bytes = Bytes::from(self.version().format_in_use.tagged(&copy.timeline));
        if bytes.len() <= ENCLOSED_BYTES_MAX {
            return Ok([(Attachment::Network, bytes)].into());
        }
        self.host()?.archive.attach(self, id, Attachment::Network, bytes).await.map_err(failed)?;
        Ok([].into())
    }

    /// The answer to `GET /v1/matches/{id}/timeline`.
    pub(crate) async fn timeline(&self, id: MatchId) -> Result<String> {
        let (timeline, standing_since) =
            self.call_cell(self.cell_to_read(id), &ReadTimeline(id)).await?;
        // That of a large match takes tens of milliseconds to write.
        crate::matches::recorded::blocking(move || {
            Ok(json_of(&timeline, standing_since).to_string())
        })
        .await
    }
}

fn json_of(timeline: &Timeline, standing_since: Option<u64>) -> Value {
    let leaders = timeline
        .leaders
        .iter()
        .map(|it| json!({ "node": it.host, "from_unix_ms": it.at_ms, "failover": it.is_failover }));
    json!({
        "standing_since_unix_ms": standing_since,
        "stalls": Value::from_iter(timeline.stalls.iter().map(json_of_wait)),
        "leaders": Value::from_iter(leaders),
        "seats": Value::from_iter(timeline.seats.iter().map(|seat| json_of_seat(seat, timeline))),
    })
}

fn json_of_wait(wait: &Wait) -> Value {
    json!({ "turn": wait.turn, "from_unix_ms": wait.from_ms, "until_unix_ms": wait.until_ms })
}

fn json_of_seat(seat: &SeatTimeline, timeline: &Timeline) -> Value {
    let connections = seat.connections.iter().map(|it| {
        json!({
            "cell": it.endpoint.cell,
            "edge": it.endpoint.edge,
            "transport": it.endpoint.transport,
            "from_unix_ms": it.from_ms,
            "until_unix_ms": it.until_ms,
        })
    });
    let stalls = seat.stalls.iter().map(|stall| {
        let mut json = json_of_wait(&stall.wait);
        json["cause"] = json!(timeline.cause(stall));
        json
    });
    let spans = seat.spans.iter().map(|(time, span)| {
        let mean = |sum: u32| (span.samples > 0).then(|| f64::from(sum) / f64::from(span.samples));
        json!({
            "from_unix_ms": time.start,
            "until_unix_ms": time.end,
            "round_trip_ms": mean(span.round_trip_sum_ms).map(|ms| ms.round() as u32),
            "round_trip_max_ms": (span.samples > 0).then_some(span.round_trip_max_ms),
            "loss_percent": mean(span.lost_sum_per_mille).map(|it| it.round() / 10.0),
            "lag_max_turns": span.lag_max_turns,
            "stalls": span.stalls,
        })
    });
    let minutes = seat.minutes.total();
    json!({
        "minutes": minutes.played,
        "rough_minutes": minutes.rough,
        "rough_by_servers": minutes.rough_by_servers,
        "reconnections": seat.connection_count.saturating_sub(1),
        "connections": Value::from_iter(connections),
        "stalls": Value::from_iter(stalls),
        "spans": Value::from_iter(spans),
    })
}
