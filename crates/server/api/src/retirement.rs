//! Carries out the [retirement] of a cell: asks its hosts and the other cells, and writes each stage to etcd.

use crate::archive;
use crate::envelope::Target;
use crate::error::{Error, Result, nothing_changed};
use crate::leader::unexpected;
use crate::node::Node;
use crate::rpc::{ListMembers, Rpc};
use futures_util::future::join_all;
use ironfield_core_control::retirement;
use ironfield_core_host::{Call, Reply};
use ironfield_protocol::{CellId, NodeInfo};
use ironfield_server_membership::{Bequest, CellRecord, Draft, Stage};
use serde::{Deserialize, Serialize};
use std::fmt::Display;

fn etcd_failed(error: anyhow::Error) -> Error {
    Error::caused_by("recording that in etcd", error)
}

/// The version of the record of `cell`, which a command about that cell must name.
pub async fn version(node: &Node, cell: CellId) -> u64 {
    // This brings the view up to date. If it fails, so will the command, and that says why.
    node.registry.draft(cell).await.ok();
    node.membership.view().record(cell).map_or(0, |record| record.version)
}

/// Reads the record of `cell` in order to change it, unless it has changed since the command was given.
async fn draft_as_of(node: &Node, cell: CellId, as_of: u64) -> Result<Draft<'_>> {
    let draft = node.registry.draft(cell).await.map_err(etcd_failed)?;
    if draft.record.version != as_of {
        return Err(nothing_changed(format_args!(
            "the record of cell {cell} has changed since this order was given; give it again"
        )));
    }
    Ok(draft)
}

/// It writes a new version even of the same stage, which voids any earlier command that is still on its way.
async fn move_to(draft: &mut Draft<'_>, stage: Stage) -> Result<()> {
    draft.record.stage = stage;
    draft.save().await.map_err(etcd_failed)
}

/// Closes this node's cell to new matches. It succeeds only once the cell may be stopped.
pub async fn close(node: &Node, as_of: u64) -> Result<()> {
    retirement::check_closing(&node.membership.view()).map_err(nothing_changed)?;
    let mut draft = draft_as_of(node, node.info.cell, as_of).await?;
    move_to(&mut draft, Stage::Closed).await?;
    confirm_empty(node, &draft.record).await?;
    // A create that was under way may have finished since its host was asked.
    move_to(&mut draft, Stage::Sealed).await?;
    let empty = async {
        let bequests = confirm_empty(node, &draft.record).await?;
        Ok(Stage::Empty { sharers: find_sharers(node, bequests.clone()).await?, bequests })
    };
    match empty.await {
        Ok(empty) => move_to(&mut draft, empty).await,
        Err(why) => move_to(&mut draft, Stage::Closed).await.and(Err(why)),
    }
}

pub async fn reopen(node: &Node, as_of: u64) -> Result<()> {
    let cell = node.info.cell;
    if node.membership.view().is_only_cell() {
        return Err(nothing_changed(format_args!("cell {cell} is not closed")));
    }
    let mut draft = draft_as_of(node, cell, as_of).await?;
    let was_open = draft.record.stage == Stage::Open;
    move_to(&mut draft, Stage::Open).await?;
    if was_open {
        return Err(nothing_changed(format_args!("cell {cell} is not closed")));
    }
    Ok(())
}

fn not_yet(node: &Node, why: impl Display) -> Error {
    Error::conflict(format_args!(
        "cell {} takes no new matches now, but may not be stopped yet: {why}. Give the command \
         again later",
        node.info.cell
    ))
}

async fn confirm_empty(node: &Node, record: &CellRecord) -> Result<Vec<Bequest>> {
    let hosts = node.own_hosts();
    let answers = node.call_each(&hosts, &ConfirmEmpty(record.clone())).await;
    let explain = |(host, answer): (NodeInfo, Result<Bequest>)| {
        answer.map_err(|why| not_yet(node, format_args!("host {}: {why}", host.id)))
    };
    hosts.into_iter().zip(answers).map(explain).collect()
}

/// Finds the cells that could be this one's heir. The tokens are only a moment old, so a cell that
/// sees them has the archive itself, and not a copy that may be partial or never be repaired.
async fn find_sharers(node: &Node, bequests: Vec<Bequest>) -> Result<Vec<CellId>> {
    let question = CouldInherit { cell: node.info.cell, bequests, is_forwarded: false };
    let mut others = node.membership.view().cells();
    others.retain(|&cell| cell != node.info.cell);
    let answers = join_all(others.iter().map(|&cell| node.call_cell(cell, &question))).await;
    let answers = Vec::from_iter(others.into_iter().zip(answers));
    let sharers =
        Vec::from_iter(answers.iter().filter(|it| matches!(it.1, Ok(true))).map(|it| it.0));
    match answers.iter().find_map(|(cell, answer)| Some((cell, answer.as_ref().err()?))) {
        Some((cell, why)) if sharers.is_empty() => Err(not_yet(
            node,
            format_args!("cell {cell} may share its archive, but cannot say: {why}"),
        )),
        _ => Ok(sharers),
    }
}

fn retention_s(node: &Node) -> Result<u64> {
    Ok(node
        .host()?
        .archive
        .custody
        .own_retention()
        .map_or(u64::MAX, |retention| retention.as_secs()))
}

/// Asks whether every host of a cell sees all the tokens of `cell`, and keeps replays as long.
#[derive(Clone, Serialize, Deserialize)]
pub struct CouldInherit {
    cell: CellId,
    bequests: Vec<Bequest>,
    /// The host is to answer only for itself.
    is_forwarded: bool,
}

impl Rpc for CouldInherit {
    const NAME: &str = "could-inherit";
    type Response = bool;

    async fn handle(self, node: &Node) -> Result<bool> {
        let seen = node.host()?.archive.store().tokens(self.cell).await.map_err(archive::failed)?;
        let could = retirement::could_inherit(&self.bequests, &seen, retention_s(node)?);
        if !could || self.is_forwarded {
            return Ok(could);
        }
        let question = CouldInherit { is_forwarded: true, ..self };
        let others = node.own_hosts().into_iter().filter(|host| !node.is_me(host));
        let ask = async |host: NodeInfo| node.call_at(&node.target(&host)?, &question).await;
        join_all(others.map(ask)).await.into_iter().try_fold(true, |all, could| Ok(all & could?))
    }
}

/// Tells a host how far its cell has closed, and fails unless it then holds no match.
#[derive(Clone, Serialize, Deserialize)]
pub struct ConfirmEmpty(CellRecord);

impl Rpc for ConfirmEmpty {
    const NAME: &str = "confirm-empty";
    type Response = Bequest;

    async fn handle(self, node: &Node) -> Result<Bequest> {
        let is_sealed = self.0.stage == Stage::Sealed;
        let host = node.host()?;
        node.membership.update(|view| view.merge_record(self.0));
        let Reply::Overview(overview) = host.core.call(Call::Overview).await? else {
            return Err(unexpected());
        };
        retirement::check_empty(&overview, node.lifecycle.is_draining())
            .map_err(Error::conflict)?;
        let token = fastrand::u64(..);
        if is_sealed {
            host.archive.store().leave_token(token).await.map_err(archive::failed)?;
        }
        Ok(Bequest { token, retention_s: retention_s(node)? })
    }
}

/// Records that `cell` is gone for good, and that this node's cell is its heir.
pub async fn retire(node: &Node, cell: CellId, accepts_loss: bool, as_of: u64) -> Result<()> {
    let view = node.membership.view();
    if view.is_retired(cell) {
        return Err(nothing_changed(format_args!("cell {cell} is already retired")));
    }
    // All are asked at once, so that those that are dead use up nobody's time.
    let meant = view.identity_of(cell, None);
    let ask = async |url| node.call_at(&Target::new(url, meant), &ListMembers).await;
    let answers = join_all(node.entry_points_of(cell).into_iter().map(ask)).await;
    if cell == node.info.cell || answers.iter().any(Result::is_ok) {
        return Err(nothing_changed(format_args!(
            "cell {cell} is still running; close it with `close-cell`, stop its nodes, and ask a \
             node of another cell"
        )));
    }
    if view.record(cell).is_none() {
        return Err(Error::not_found(format_args!("no cell {cell} is known here")));
    }
    let mut draft = draft_as_of(node, cell, as_of).await?;
    if draft.record.retired {
        return Err(nothing_changed(format_args!("cell {cell} is already retired")));
    }
    if !accepts_loss {
        ensure_nothing_is_lost(node, cell, &draft.record.stage).await?;
    }
    (draft.record.retired, draft.record.heir) = (true, Some(node.info.cell));
    draft.record.contacts.clear();
    draft.save().await.map_err(etcd_failed)?;
    tracing::warn!(%cell, accepts_loss, "an operator has retired a cell");
    Ok(())
}

async fn ensure_nothing_is_lost(node: &Node, cell: CellId, stage: &Stage) -> Result<()> {
    let bequests = retirement::bequests_to(node.info.cell, cell, stage).map_err(nothing_changed)?;
    // This cell may have moved its archive or changed its retention since.
    let question = CouldInherit { cell, bequests: bequests.into(), is_forwarded: false };
    let why = match question.handle(node).await {
        Ok(true) => return Ok(()),
        Ok(false) => "it no longer has that archive, or now keeps replays less long".into(),
        Err(why) => format!("one of its hosts cannot say what it keeps: {why}"),
    };
    Err(nothing_changed(format_args!(
        "cell {} cannot take over the archive of cell {cell}, since {why}; mend that, or say \
         `--accept-loss`",
        node.info.cell
    )))
}
