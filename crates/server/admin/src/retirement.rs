//! Retires a cell in two steps, so that none of its replays or results is lost.
//!
//! First the running cell is closed, and records in etcd when it has archived its last match. Then
//! it is stopped, and another cell, which that record must name as sharing its archive, becomes its
//! heir. Silence proves nothing here, because a cell that is cut off is silent too.

use crate::admin::Admin;
use futures_util::future::join_all;
use ironfield_core_control::removal::{UNARCHIVED_EVIDENCE, last_files};
use ironfield_core_host::{Call, KEY_LIFE_S, Reply, Role};
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, NodeInfo};
use ironfield_server_archive::Lookup;
use ironfield_server_cell::health::gather;
use ironfield_server_matches::archive::error::failed;
use ironfield_server_membership::{Bequest, CellRecord, Draft, Stage};
use ironfield_server_rpc::error::nothing_changed;
use ironfield_server_rpc::leader::{AtCore, unexpected};
use ironfield_server_rpc::members::ListMembers;
use ironfield_server_rpc::peer_client::Target;
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};
use std::fmt::Display;
use std::time::Duration;
use tokio::time::timeout;

const REVIEW_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// One of each must fit in the 30 s that a caller allows.
const STORE_PATIENCE: Duration = Duration::from_secs(8);
const CELL_PATIENCE: Duration = Duration::from_secs(14);

fn etcd_failed(error: anyhow::Error) -> Error {
    Error::caused_by("recording that in etcd", error)
}

/// The version of the record of `cell`, which an order about that cell must name.
pub async fn version(node: &Admin, cell: CellId) -> u64 {
    // This brings the view up to date. If it fails, so will the order, and that says why.
    node.registry.draft(cell).await.ok();
    node.membership.view().record(cell).map_or(0, |record| record.version)
}

/// Reads the record of `cell` in order to change it, unless it has changed since the order was given.
async fn draft_as_of(node: &Admin, cell: CellId, as_of: u64) -> Result<Draft<'_>> {
    unless_changed(node.registry.draft(cell).await.map_err(etcd_failed)?, as_of)
}

fn unless_changed(draft: Draft<'_>, as_of: u64) -> Result<Draft<'_>> {
    let cell = draft.record.identity.cell;
    if draft.record.version != as_of {
        return Err(nothing_changed(format_args!(
            "the record of cell {cell} has changed since this command was given; run it again"
        )));
    }
    Ok(draft)
}

/// It writes a new version even of the same stage, which voids any earlier order that is still on its way.
async fn move_to(draft: &mut Draft<'_>, stage: Stage) -> Result<()> {
    draft.record.stage = stage;
    draft.save().await.map_err(etcd_failed)
}

/// Closes this node's cell to new matches. It succeeds only once the cell may be stopped.
pub async fn close(node: &Admin, as_of: u64, forgets_keys: bool) -> Result<()> {
    ensure_another_is_open(node)?;
    let mut draft = draft_as_of(node, node.info.cell, as_of).await?;
    let was_open = draft.record.stage == Stage::Open;
    move_to(&mut draft, Stage::Closed).await?;
    // That has read every record again. So of two cells that close at once, at least one sees the other.
    if was_open && let Err(refusal) = ensure_another_is_open(node) {
        return move_to(&mut draft, Stage::Open).await.and(Err(refusal));
    }
    confirm_empty(node, &draft.record, forgets_keys).await?;
    // A create that was under way may have finished since its host was asked.
    move_to(&mut draft, Stage::Sealed).await?;
    let empty = async {
        let bequests = confirm_empty(node, &draft.record, forgets_keys).await?;
        Ok(Stage::Empty { sharers: find_sharers(node, bequests.clone()).await?, bequests })
    };
    match empty.await {
        Ok(empty) => move_to(&mut draft, empty).await,
        Err(why) => move_to(&mut draft, Stage::Closed).await.and(Err(why)),
    }
}

fn ensure_another_is_open(node: &Admin) -> Result<()> {
    let view = node.membership.view();
    let is_open = |other| other != node.info.cell && *view.stage(other) == Stage::Open;
    match view.cells().into_iter().any(is_open) {
        true => Ok(()),
        false => Err(nothing_changed("no other cell is open to take the new matches")),
    }
}

pub async fn reopen(node: &Admin, as_of: u64) -> Result<()> {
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

/// Voids what `close-cell` has found, so that the cell cannot be retired until it has been closed again.
pub async fn void_closing(node: &Admin) -> Result<()> {
    // Every host has been told of the seal, but this one may not have heard what came of it.
    if *node.membership.view().stage(node.info.cell) < Stage::Sealed {
        return Ok(());
    }
    let mut draft = node.registry.draft(node.info.cell).await.map_err(etcd_failed)?;
    if matches!(draft.record.stage, Stage::Empty { .. }) {
        move_to(&mut draft, Stage::Closed).await?;
        tracing::warn!("the cell's archive or retention has changed; run `close-cell` again");
    }
    Ok(())
}

/// Voids a closing that does not cover this host's settings, which a restart may have changed.
pub async fn keep_reviewing_bequests(node: &Admin) {
    let mut reviewed = Vec::new();
    loop {
        tokio::time::sleep(REVIEW_EVERY).await;
        let view = node.membership.view();
        if let Stage::Empty { bequests, .. } = view.stage(node.info.cell)
            && *bequests != reviewed
        {
            match is_covered_by(node, bequests).await {
                Ok(true) => reviewed.clone_from(bequests),
                Ok(false) if void_closing(node).await.is_ok() => {}
                _ => tokio::time::sleep(RETRY_AFTER).await,
            }
        }
    }
}

/// Whether an heir that can take all of `bequests` has this host's archive, and keeps replays as long.
async fn is_covered_by(node: &Admin, bequests: &[Bequest]) -> Result<bool> {
    let retention_s = retention_s(node)?;
    if bequests.iter().all(|it| it.retention_s < retention_s) {
        return Ok(false);
    }
    let store = node.host()?.archive.store();
    let seen = store.tokens(node.info.cell).await.map_err(failed)?;
    Ok(bequests.iter().any(|it| seen.contains(&it.token)))
}

fn not_yet(node: &Admin, why: impl Display) -> Error {
    Error::conflict(format_args!(
        "cell {} takes no new matches now, but may not be stopped yet: {why}. Give the command \
         again later",
        node.info.cell
    ))
}

async fn confirm_empty(
    node: &Admin,
    record: &CellRecord,
    forgets_keys: bool,
) -> Result<Vec<Bequest>> {
    let hosts = node.own_hosts();
    let answers = node.call_each(&hosts, &ConfirmEmpty(record.clone())).await;
    let explain = |(host, answer): (NodeInfo, Result<Bequest>)| {
        answer.map_err(|why| not_yet(node, format_args!("host {}: {why}", host.id)))
    };
    let bequests = hosts.into_iter().zip(answers).map(explain).collect::<Result<_>>()?;
    if !forgets_keys {
        confirm_keys_have_expired(node).await?;
    }
    Ok(bequests)
}

async fn confirm_keys_have_expired(node: &Admin) -> Result<()> {
    // An older host cannot report its keys.
    if node.membership.versions().in_use() < Format(4) {
        return Err(not_yet(node, "it does not use format 4, so finish its upgrade first"));
    }
    for answer in node.call_each(&node.own_hosts(), &AtCore(Call::Overview)).await {
        let Reply::Overview(overview) = answer?? else { return Err(unexpected()) };
        if let Some(left_s @ 1..) = overview.groups.iter().map(|it| it.keys_needed_for_s).max() {
            let minutes = left_s.div_ceil(60);
            let why = format!(
                "it has its matches' idempotency keys for up to {minutes} more minute(s), and without \
                 them a retried create would make a second match"
            );
            return Err(not_yet(node, why));
        }
    }
    Ok(())
}

/// Finds the cells that could be this one's heir. The tokens are only a moment old, so a cell that
/// sees them has the archive itself, and not a copy that may be partial or never be repaired.
async fn find_sharers(node: &Admin, bequests: Vec<Bequest>) -> Result<Vec<CellId>> {
    let question =
        CouldInherit { cell: node.info.cell, bequests, is_forwarded: false, format: None };
    let format = Some(node.membership.versions().in_use());
    let in_own_format = CouldInherit { format, ..question.clone() };
    // A cell that is too old holds this one up only if it shares the archive.
    let ask = async |cell| -> Result<bool> {
        Ok(node.call_cell(cell, &question).await? && node.call_cell(cell, &in_own_format).await?)
    };
    let mut others = node.membership.view().cells();
    others.retain(|&cell| cell != node.info.cell);
    let answers = join_all(others.iter().copied().map(ask)).await;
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

fn retention_s(node: &Admin) -> Result<u64> {
    Ok(node.host()?.archive.own_retention().map_or(u64::MAX, |retention| retention.as_secs()))
}

/// Asks whether every host of a cell sees all the tokens of `cell`, and keeps replays as long.
#[derive(Clone, Serialize, Deserialize)]
pub struct CouldInherit {
    cell: CellId,
    bequests: Vec<Bequest>,
    /// The host is to answer only for itself.
    is_forwarded: bool,
    /// The format in which `cell` has written its archive, if each host must speak that.
    format: Option<Format>,
}

impl Rpc for CouldInherit {
    const NAME: &str = "could-inherit";
    type Server = Admin;
    type Response = bool;

    fn needs(&self) -> Format {
        self.format.unwrap_or(Format::FLOOR)
    }

    async fn handle(self, node: &Admin) -> Result<bool> {
        let seen = node.host()?.archive.store().tokens(self.cell).await.map_err(failed)?;
        let retention_s = retention_s(node)?;
        let can_take = |it: &Bequest| seen.contains(&it.token) && it.retention_s <= retention_s;
        let could = self.bequests.iter().all(can_take);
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
    type Server = Admin;
    type Response = Bequest;

    async fn handle(self, node: &Admin) -> Result<Bequest> {
        let is_sealed = self.0.stage == Stage::Sealed;
        let host = node.host()?;
        node.membership.update(|view| view.merge_record(self.0));
        let Reply::Overview(overview) = host.core.call(Call::Overview).await? else {
            return Err(unexpected());
        };
        let rooms = overview.groups.iter().map(|group| group.rooms as usize);
        if let rooms @ 1.. = rooms.sum::<usize>() + overview.sealed_matches.len() {
            let why = format!("it holds {rooms} match(es) that are live or wait for the archive");
            return Err(Error::conflict(why));
        }
        if let Some(&group) = overview.kept_for_lost_turns.first() {
            return Err(Error::conflict(format_args!("it {}", last_files(group))));
        }
        match host.archive.has_set_aside() {
            Some(true) => return Err(Error::conflict(format_args!("it {UNARCHIVED_EVIDENCE}"))),
            None => {
                return Err(Error::conflict(
                    "it has yet to read `unarchived` in its data directory",
                ));
            }
            Some(false) => {}
        }
        let is_recovering = overview.groups.iter().any(|group| group.role == Role::Recovering);
        if is_recovering || overview.is_in_doubt || !overview.ready && !node.is_draining() {
            return Err(Error::conflict("it has not caught up"));
        }
        if overview.untraced != 0 {
            return Err(Error::conflict(
                "several disks lost data at once, so a group may be gone without a trace; bring \
                 them back, or run `ironfield admin accept-damage --untraced` in that cell",
            ));
        }
        if !host.archive.gaps().is_empty() {
            return Err(Error::conflict(
                "part of the feed is missing; `ironfield admin health` in that cell says what to do",
            ));
        }
        if !host.archive.has_rescued_all(&*node.matches).await.map_err(failed)? {
            return Err(Error::conflict(
                "it has yet to rescue some matches from their live copies",
            ));
        }
        let token = fastrand::u64(..);
        if is_sealed {
            host.archive.store().leave_token(token).await.map_err(failed)?;
            host.archive.bequeath_heads(&*node.matches).await.map_err(failed)?;
        }
        Ok(Bequest { token, retention_s: retention_s(node)? })
    }
}

/// Records that `cell` is gone for good, and that this node's cell is its heir.
pub async fn retire(node: &Admin, cell: CellId, accepts_loss: bool, as_of: u64) -> Result<()> {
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
    let mut draft = match view.record(cell) {
        Some(_) => draft_as_of(node, cell, as_of).await?,
        None => {
            // A mistyped number must not be used up.
            let reports = gather(node).await.reports;
            if !reports.iter().any(|it| it.unrecorded_cells.contains(&cell)) {
                return Err(Error::not_found(format_args!("no cell {cell} is known here")));
            }
            unless_changed(node.registry.draft_unlisted(cell).await.map_err(etcd_failed)?, as_of)?
        }
    };
    if draft.record.retired {
        return Err(nothing_changed(format_args!("cell {cell} is already retired")));
    }
    match accepts_loss {
        true => ensure_no_better_heir(node, cell).await?,
        false => ensure_nothing_is_lost(node, cell, &draft.record.stage).await?,
    }
    (draft.record.retired, draft.record.heir) = (true, Some(node.info.cell));
    draft.record.contacts.clear();
    draft.save().await.map_err(etcd_failed)?;
    tracing::warn!(%cell, accepts_loss, "an operator has retired a cell");
    Ok(())
}

/// Only a cell that shares the store which the lost one used last can rescue its matches. That store may be lost too, and
/// so may other cells, so a cell that is silent refuses nothing.
async fn ensure_no_better_heir(node: &Admin, lost: CellId) -> Result<()> {
    let (own, mut others) = (node.info.cell, node.membership.view().cells());
    others.retain(|&cell| cell != lost && cell != own);
    if others.is_empty() {
        return Ok(());
    }
    let ask = async |cell| timeout(CELL_PATIENCE, ask_about_store(node, cell, lost)).await.ok()?;
    let answers = join_all(others.iter().copied().map(ask)).await;
    // This cell is asked last, since the lost one may still be writing.
    let ours = last_use(node, lost).await;
    let answers = Vec::from_iter(others.into_iter().zip(answers));
    let sharers = answers.iter().filter_map(|&(cell, answer)| Some((answer?.found()?, cell)));
    let unsure = answers.iter().find(|it| it.1 == Some(Lookup::Unreadable)).map(|it| it.0);
    let unsure = match sharers.max() {
        Some(_) if ours == Lookup::Unreadable => Some(own),
        Some((used, sharer)) if Some(used) > ours.found() => {
            return Err(nothing_changed(format_args!(
                "cell {own} does not share the archive of cell {lost}, so it could not rescue its matches; \
                 ask a node of cell {sharer}, which does"
            )));
        }
        // Another cell's outage must not hold up the rescue in a cell that has the lost one's objects.
        _ => unsure.filter(|_| ours.found().is_none()),
    };
    unsure.map_or(Ok(()), |cell| {
        Err(nothing_changed(format_args!(
            "cell {cell} cannot read its store, so it is not known which cell can rescue the matches of cell \
             {lost}; mend that store or move that cell's archive, and give the command again"
        )))
    })
}

/// What `cell` finds of the `lost` one in its store, unless it is silent.
async fn ask_about_store(node: &Admin, cell: CellId, lost: CellId) -> Option<Lookup<u64>> {
    if let Ok(answer) = node.call_cell(cell, &LastUse(lost)).await {
        return Some(answer);
    }
    // An older build gives no date, so its word counts only against a store that has nothing of the cell.
    let shares = node.call_cell(cell, &SharesStore(lost)).await.ok()?;
    Some(if shares { Lookup::Found(0) } else { Lookup::Absent })
}

async fn last_use(node: &Admin, lost: CellId) -> Lookup<u64> {
    let Ok(host) = node.host() else { return Lookup::Unreadable };
    match timeout(STORE_PATIENCE, host.archive.store().last_used_by(lost)).await {
        Ok(Ok(used)) => used.map_or(Lookup::Absent, Lookup::Found),
        _ => Lookup::Unreadable,
    }
}

/// Asks a host when that cell last used its store, by the store's clock.
#[derive(Clone, Serialize, Deserialize)]
pub struct LastUse(CellId);

impl Rpc for LastUse {
    const NAME: &str = "last-use-of-store";
    const SINCE: Format = Format(5);
    type Server = Admin;
    type Response = Lookup<u64>;

    /// It decides what becomes of a cell's matches, so it is asked even of a cell that is held at an older format.
    fn is_shown(&self) -> bool {
        true
    }

    async fn handle(self, node: &Admin) -> Result<Lookup<u64>> {
        Ok(last_use(node, self.0).await)
    }
}

/// Asks a host whether that cell has used its store.
#[derive(Clone, Serialize, Deserialize)]
pub struct SharesStore(CellId);

impl Rpc for SharesStore {
    const NAME: &str = "shares-store";
    const SINCE: Format = Format(4);
    type Server = Admin;
    type Response = bool;

    async fn handle(self, node: &Admin) -> Result<bool> {
        node.host()?.archive.store().is_marked_by(self.0).await.map_err(failed)
    }
}

async fn ensure_nothing_is_lost(node: &Admin, cell: CellId, stage: &Stage) -> Result<()> {
    let Stage::Empty { sharers, bequests } = stage else {
        return Err(nothing_changed(format_args!(
            "cell {cell} may hold matches that are not archived, or has changed its archive or \
             retention since it was closed; start it, and run `close-cell` \
             until that succeeds. If its disks are gone, say `--accept-loss`"
        )));
    };
    if !sharers.contains(&node.info.cell) {
        let sharers = Vec::from_iter(sharers.iter().map(|cell| cell.0));
        return Err(nothing_changed(format_args!(
            "cell {} does not share the archive of cell {cell}, or keeps replays less long, so \
             they would be lost; ask one of the cells that could take them over, which are \
             {sharers:?}, or say `--accept-loss`",
            node.info.cell
        )));
    }
    // This cell may have moved its archive or changed its retention since.
    let question =
        CouldInherit { cell, bequests: bequests.clone(), is_forwarded: false, format: None };
    let why = match question.handle(node).await {
        Ok(true) => return ensure_keys_were_awaited(node, cell, bequests).await,
        Ok(false) => "it no longer has that archive, or now keeps replays less long".into(),
        Err(why) => format!("one of its hosts cannot say what it keeps: {why}"),
    };
    Err(nothing_changed(format_args!(
        "cell {} cannot take over the archive of cell {cell}, since {why}; mend that, or say \
         `--accept-loss`",
        node.info.cell
    )))
}

/// A host of version 0.3 closes its cell without waiting for the idempotency keys, so the heir waits for them instead.
/// Each host left one of the `bequests`, after the cell's last create.
async fn ensure_keys_were_awaited(node: &Admin, cell: CellId, bequests: &[Bequest]) -> Result<()> {
    let store = node.host()?.archive.store();
    if store.hosts_checked_in(cell).await.map_err(failed)? >= bequests.len() {
        return Ok(());
    }
    let tokens = Vec::from_iter(bequests.iter().map(|it| it.token));
    let closed_for = store.age_of_tokens(cell, &tokens).await.map_err(failed)?;
    match u64::from(KEY_LIFE_S).saturating_sub(closed_for.as_secs()).div_ceil(60) {
        0 => Ok(()),
        minutes => Err(nothing_changed(format_args!(
            "cell {cell} was closed with a host of version 0.3, which does not wait for idempotency \
             keys, so a retried create could make a second match; start the cell, and retire it in \
             {minutes} minute(s) without closing it again. If your backend has stopped retrying, say \
             `--accept-loss`, which loses nothing but those keys"
        ))),
    }
}
