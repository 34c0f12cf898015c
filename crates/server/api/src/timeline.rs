//! Fetches a match's timeline from its replicas or from the archive, and shows it as JSON.

pub(crate) mod json;

use crate::archive::failed;
use crate::error::{Error, Result};
use crate::leader::AtCore;
use crate::node::Node;
use crate::rpc::Rpc;
use bytes::Bytes;
use futures_util::future::join_all;
use ironfield_core_host::timeline::data::Timeline;
use ironfield_core_host::{Call, Reply, TimelineCopy};
use ironfield_protocol::format::{Format, Needs};
use ironfield_protocol::{MatchId, NodeInfo};
use ironfield_server_archive::{Attachment, Attachments, Lookup};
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
    const SINCE: Format = Format(2);
    type Response = (Timeline, Option<u64>);

    async fn handle(self, node: &Node) -> Result<Self::Response> {
        let hosts = node.own_hosts();
        let answers = join_all(hosts.iter().map(|host| node.copy_of_timeline(host, self.0))).await;
        let have_all_answered = answers.iter().all(Result::is_ok);
        let copies = Vec::from_iter(answers.into_iter().flatten().flatten());
        // A replica that is only cut off sees no turns either.
        let is_well = copies.iter().any(|copy| copy.is_well);
        let standing_since =
            copies.iter().filter_map(|it| it.standing_since_ms).min().filter(|_| !is_well);
        let live = copies.into_iter().map(|copy| copy.timeline).reduce(|mut sum, timeline| {
            sum.merge(timeline);
            sum
        });
        let archived = match &live {
            Some(timeline) if !timeline.seats.is_empty() => Lookup::Absent,
            _ => node
                .host()?
                .archive
                .finder
                .find_attachment(node, self.0, Attachment::Network)
                .await
                .map_err(failed)?,
        };
        match (archived, live) {
            (Lookup::Found(bytes), _) => {
                Ok((Format::NEWEST.read_tagged(&bytes).map_err(Error::unavailable)?.1, None))
            }
            (_, Some(timeline)) => Ok((timeline, standing_since)),
            (Lookup::Absent, None) if have_all_answered => {
                Err(Error::not_found("there is no such match, or its timeline was not kept"))
            }
            _ => Err(Error::unavailable(
                "the hosts that may have the match's timeline are out of reach",
            )),
        }
    }
}

impl Node {
    async fn copy_of_timeline(&self, host: &NodeInfo, id: MatchId) -> Result<Option<TimelineCopy>> {
        let Some(needs) = Needs::met_by(self.version().format_in_use) else { return Ok(None) };
        let call = AtCore(Call::Timeline(needs, id));
        let answer = tokio::time::timeout(COPY_TIMEOUT, self.call_core(host, &call)).await;
        match answer.map_err(Error::unavailable)?? {
            Ok(Reply::Timeline(_, copy)) => Ok(Some(*copy)),
            _ => Ok(None),
        }
    }

    /// Archives this host's copy of an ended match's timeline, or returns it to be enclosed in the status. The match is
    /// archived without it if that fails.
    pub(crate) async fn attach_timeline(&self, id: MatchId) -> Result<Attachments> {
        let Some(copy) = self.copy_of_timeline(&self.info, id).await? else { return Ok([].into()) };
        let bytes = Bytes::from(self.version().format_in_use.tagged(&copy.timeline));
        if bytes.len() <= ENCLOSED_BYTES_MAX {
            return Ok([(Attachment::Network, bytes)].into());
        }
        self.host()?
            .archive
            .ingest
            .attach(self, id, Attachment::Network, bytes)
            .await
            .map_err(failed)?;
        Ok([].into())
    }

    /// The answer to `GET /v1/matches/{id}/timeline`.
    pub(crate) async fn timeline(&self, id: MatchId) -> Result<String> {
        let (timeline, standing_since) =
            self.call_cell(self.cell_to_read(id), &ReadTimeline(id)).await?;
        // That of a large match is slow to write.
        crate::recorded::blocking(move || {
            let shown = json::Timeline::new(&timeline, standing_since);
            serde_json::to_string(&shown).map_err(Error::unavailable)
        })
        .await
    }
}
