//! Retires a cell in two steps, so that none of its replays or results is lost.
//!
//! First the running cell is closed, and records in etcd when it has archived its last match. Then
//! it is stopped, and another cell, which must find that record and share that archive, becomes its
//! heir. Silence proves nothing here, because a cell that is cut off is silent too.

use crate::admin::nothing_changed;
use crate::envelope::Target;
use crate::leader::unexpected;
use crate::members::ListMembers;
use crate::rpc::Rpc;
use crate::{Error, Node, Result, archive};
use futures_util::future::join_all;
use ironfield_core_host::{Call, GroupView, Reply, Role};
use ironfield_protocol::CellId;
use ironfield_server_membership::{CellRecord, Draft, Stage};
use serde::{Deserialize, Serialize};

fn etcd_failed(error: anyhow::Error) -> Error {
    Error::caused_by("recording that in etcd", error)
}

async fn move_to(draft: &mut Draft<'_>, stage: Stage) -> Result<()> {
    if draft.record.stage == stage {
        return Ok(());
    }
    draft.record.stage = stage;
    draft.save().await.map_err(etcd_failed)
}

/// Closes this node's cell to new matches. It succeeds only once the cell may be stopped.
pub async fn close(node: &Node) -> Result<()> {
    let (view, cell) = (node.membership.view(), node.info.cell);
    if !view.cells().into_iter().any(|other| other != cell && *view.stage(other) == Stage::Open) {
        return Err(nothing_changed("no other cell is open to take the new matches"));
    }
    let mut draft = node.registry.draft(cell).await.map_err(etcd_failed)?;
    move_to(&mut draft, Stage::Closed).await?;
    tokens_of_empty_hosts(node, &draft.record).await?;
    // A create that was under way may have finished since its host was asked.
    move_to(&mut draft, Stage::Sealed).await?;
    match tokens_of_empty_hosts(node, &draft.record).await {
        Ok(tokens) => move_to(&mut draft, Stage::Empty { tokens }).await,
        Err(why) => move_to(&mut draft, Stage::Closed).await.and(Err(why)),
    }
}

pub async fn reopen(node: &Node) -> Result<()> {
    let cell = node.info.cell;
    if node.membership.view().is_only_cell() {
        return Err(nothing_changed(format_args!("cell {cell} is not closed")));
    }
    let mut draft = node.registry.draft(cell).await.map_err(etcd_failed)?;
    if draft.record.stage == Stage::Open {
        return Err(nothing_changed(format_args!("cell {cell} is not closed")));
    }
    move_to(&mut draft, Stage::Open).await
}

async fn tokens_of_empty_hosts(node: &Node, record: &CellRecord) -> Result<Vec<u64>> {
    let hosts = node.own_hosts();
    let answers = node.call_each(&hosts, &ConfirmEmpty(record.clone())).await;
    let token = |(host, answer): (&ironfield_protocol::NodeInfo, Result<u64>)| {
        answer.map_err(|why| {
            Error::conflict(format_args!(
                "cell {} takes no new matches now, but may not be stopped yet: host {}: {why}. \
                 Give the command again later",
                node.info.cell, host.id
            ))
        })
    };
    hosts.iter().zip(answers).map(token).collect()
}

/// Tells a host how far its cell has closed. If it then holds no match, it leaves a token in its
/// archive, and returns that.
#[derive(Clone, Serialize, Deserialize)]
pub struct ConfirmEmpty(CellRecord);

impl Rpc for ConfirmEmpty {
    const NAME: &str = "confirm-empty";
    type Response = u64;

    async fn handle(self, node: &Node) -> Result<u64> {
        let host = node.host()?;
        node.membership.update(|view| view.merge_record(self.0));
        let Reply::Overview(overview) = host.core.call(Call::Overview).await? else {
            return Err(unexpected());
        };
        if let rooms @ 1.. = overview.groups.iter().map(|group| group.rooms).sum::<u32>() {
            let why = format!("it holds {rooms} match(es) that are live or wait for the archive");
            return Err(Error::conflict(why));
        }
        let is_unsure = |group: &GroupView| group.role == Role::Recovering;
        if overview.groups.iter().any(is_unsure) || !overview.ready && !node.is_draining() {
            return Err(Error::conflict("it has not caught up"));
        }
        let token = node.membership.view().me().run.0;
        host.archive.store().leave_token(token).await.map_err(archive::failed)?;
        Ok(token)
    }
}

/// Records that `cell` is gone for good, and that this node's cell is its heir.
pub async fn retire(node: &Node, cell: CellId, accepts_loss: bool) -> Result<()> {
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
    let mut draft = node.registry.draft(cell).await.map_err(etcd_failed)?;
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
    let Stage::Empty { tokens } = stage else {
        return Err(nothing_changed(format_args!(
            "cell {cell} may hold matches that are not archived; start it, and run `close-cell` \
             until that succeeds. If its disks are gone, say `--accept-loss`"
        )));
    };
    let found = node.host()?.archive.store().tokens(cell).await;
    let found = found.map_err(archive::failed)?;
    if !tokens.iter().all(|token| found.contains(token)) {
        return Err(nothing_changed(format_args!(
            "cell {} does not share the archive of cell {cell}, whose replays and results could no \
             longer be read; ask a cell that does, copy that archive into this one, or say \
             `--accept-loss`",
            node.info.cell
        )));
    }
    Ok(())
}
