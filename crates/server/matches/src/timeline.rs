//! Fetches a match's timeline from its replicas or from the archive, and shows it as JSON.

use crate::archive::error::failed;
use crate::matches::Matches;
use crate::status::Inspect;
use bytes::Bytes;
use futures_util::future::join_all;
use ironfield_core_host::timeline::data::Timeline;
use ironfield_core_host::timeline::roster::Roster;
use ironfield_core_host::timeline::survey::{Answer, Survey};
use ironfield_core_host::{Call, Refusal, Reply};
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::format::Format;
use ironfield_protocol::{MatchId, NodeInfo};
use ironfield_server_archive::{Attachment, Attachments, Lookup};
use ironfield_server_rpc::leader::{AtCore, unexpected};
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};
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
    type Server = Matches;
    type Response = (Timeline, Option<u64>);

    fn is_shown(&self) -> bool {
        true
    }

    async fn handle(self, node: &Matches) -> Result<Self::Response> {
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

impl Matches {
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
                if Inspect(id).handle(self).await?.replicas.is_empty() || is_released {
                    Err(Error::conflict("the match's timeline was not kept"))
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
        self.host()?.archive.attach(id, Attachment::Network, bytes).await.map_err(failed)?;
        Ok([].into())
    }

    /// The answer to `GET /v1/matches/{id}/timeline`.
    pub async fn timeline(&self, id: MatchId) -> Result<String> {
        let cell = self.cell_to_read(id);
        let (mut timeline, standing_since) = self.call_cell(cell, &ReadTimeline(id)).await?;
        // A timeline of format 3 or earlier has no roster. A match that stands still has no status to take it from.
        if timeline.roster.is_none() && standing_since.is_none() {
            let MatchStatus { spec, room, result, .. } = self.call_cell(cell, &Inspect(id)).await?;
            timeline.roster =
                Some(Box::new(Roster::new(&spec, room.turns, result.unwrap_or_default())));
        }
        let now_ms = ironfield_server_net::clock::unix_ms();
        // That of a large match takes tens of milliseconds to write.
        crate::recorded::blocking(move || {
            serde_json::to_string(&timeline.report(standing_since, now_ms))
                .map_err(Error::unavailable)
        })
        .await
    }
}
