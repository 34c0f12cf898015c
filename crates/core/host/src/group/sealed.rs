//! A replica of a sealed group, which may have lost a saved turn and so never closes another.
//!
//! It has left Raft, and applies only what it or the players know to be committed: the rest of its log may be a deposed
//! leader's. That makes each of its matches a prefix of what the players have, whichever replica this is
//! and whenever it turns up. It archives them, tells their clients, and is then dropped.

use crate::api::call::Refusal;
use crate::cell::sealed_holdings::Prefix;
use crate::cell::{ANNOUNCED_WITHIN, seals};
use crate::context::Context;
use crate::group::command::Command;
use crate::group::idempotency::TiedKey;
use crate::group::last_turns::{self, LastTurns};
use crate::group::replay::replay;
use crate::group::state::{Compacted, State};
use crate::ids::{BatchNumber, SegmentId};
use crate::raft::log::{Body, Log};
use crate::storage::notes::Witnessed;
use ironfield_protocol::format::{Format, Unreadable};
use ironfield_protocol::upstream::ToEdge;
use ironfield_protocol::{GroupId, MatchId, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub const REVIEW_EVERY: Duration = Duration::from_millis(200);
const ARCHIVE_RETRY_AFTER: Duration = Duration::from_secs(3);

/// For how long a segment's only file is read again before it is given up, since read errors may pass.
const REREAD_FOR: Duration = Duration::from_secs(20);

/// A replica that has archived a match without its turns reads its files this often. They are the last, and a disk
/// may yet be mended or brought back, so only an operator can have it dropped.
const LOST_TURNS_SOUGHT_EVERY: Duration = Duration::from_secs(10);

/// How long players have to confirm the last turns. A replica that is outranked waits longer than this.
const CLAIMS_WITHIN: Duration = Duration::from_secs(1);

/// A replica stays for this many times `linger`, since players may return long after the seal.
const LINGERS: u32 = 60;

pub struct Sealed {
    id: GroupId,
    pub log: Log,
    pub state: State,
    began: Time,
    has_told_edges: bool,
    /// Since when some file of a lost segment has been unreadable here.
    unreadable_since: Option<Time>,
    reread_at: Time,
    /// The matches that it has archived without their turns.
    without_turns: BTreeSet<MatchId>,
    /// It is empty once the players have had their time.
    pub last_turns: LastTurns,
    /// The batch with what they have confirmed, until the disk or the archive has that.
    unsaved: Option<BatchNumber>,
    /// The matches that this replica has yet to archive, each with the time of its next try.
    unarchived: BTreeMap<MatchId, Time>,
    /// The idempotency keys that the next key group has yet to take over.
    pub keys: Vec<TiedKey>,
}

impl Sealed {
    pub fn new(id: GroupId, mut log: Log, cx: &mut Context) -> Result<Sealed, Unreadable> {
        // The longest log has the most orders, so it must not keep fewer turns than a shorter one would.
        for (_, Prefix { last, commit, .. }) in cx.cell.register.sealed_holdings.logs(id) {
            if log.contains(last) {
                log.hard_state.commit = log.hard_state.commit.max(commit.min(last.index));
            }
        }
        let committed = committed_state(id, &log, cx)?;
        let (whole, made) = replay(id, &log, log.last().index, cx.formats.newest)?;
        let last_turns = LastTurns::between(&committed, &whole);
        let state = seal(committed, &whole, &log, &Witnessed::new(), cx.formats.newest);
        // Another replica may lack these, and know them to be committed. No two segments have one name.
        for Compacted { number, blocks } in made {
            let segment = SegmentId { group: id, number };
            if !blocks.is_empty() && !cx.segments.has(segment) {
                cx.segments.write(segment, blocks, &mut cx.out);
            }
        }
        let numbers = Vec::from_iter(log.checkpoint.segments.keys().copied());
        cx.segments.set_given_up(id, &state.segments_given_up);
        cx.segments.require(id, &numbers, &cx.cell.segment_holders(id, &log));
        // The commit index may be newer than the disk's.
        cx.wal.base(cx.now, id, &log);
        let matches = state.rooms().map(|(_, hosted)| hosted).filter(|hosted| !hosted.loading);
        let unarchived = matches.map(|hosted| (hosted.id, cx.now + REVIEW_EVERY)).collect();
        let keys = state.tied_keys();
        Ok(Sealed {
            id,
            log,
            state,
            began: cx.now,
            has_told_edges: false,
            unreadable_since: None,
            reread_at: cx.now,
            without_turns: BTreeSet::new(),
            last_turns,
            unsaved: None,
            unarchived,
            keys,
        })
    }

    /// What it announces in place of a leader's term.
    pub fn rank(&self) -> u64 {
        seals::rank(self.log.hard_state.commit)
    }

    pub fn prefix(&self, cx: &Context) -> Prefix {
        let witnessed_at = cx.wal.notes.witnessed.get(&self.id).map(|_| cx.me());
        Prefix { last: self.log.last(), commit: self.log.hard_state.commit, witnessed_at }
    }

    pub fn unarchived(&self) -> impl Iterator<Item = MatchId> {
        self.unarchived.keys().copied()
    }

    /// Whether it has archived a match without its turns, and still looks for those.
    pub fn seeks_turns(&self) -> bool {
        !self.without_turns.is_empty()
    }

    /// Whether it may have something that the archive lacks.
    pub fn is_needed(&self) -> bool {
        !self.unarchived.is_empty() || self.seeks_turns()
    }

    /// Whether no running host can read some turns of this match, and the archive is known to have them.
    pub fn leaves_to_archive(&self, room: MatchId, cx: &Context) -> bool {
        let has_archived_it =
            !self.unarchived.contains_key(&room) && !self.without_turns.contains(&room);
        let holdings = &cx.cell.register.sealed_holdings;
        cx.segments.loss(room).is_some()
            && (has_archived_it || holdings.is_archived(self.id, self.prefix(cx)))
    }

    pub fn on_archived(&mut self, room: MatchId, cx: &mut Context) {
        cx.stats.matches_archived += u64::from(self.unarchived.remove(&room).is_some());
    }

    /// Another host that has lately announced a replica which knows more.
    fn outranked_by(&self, cx: &Context) -> Option<NodeId> {
        cx.cell.sealed_replica(cx.now, self.id).filter(|&host| host != cx.me())
    }

    /// Whether it is too early to say how many turns are kept.
    pub fn must_defer(&self, cx: &Context) -> bool {
        self.awaits_other_replicas(cx) || !self.last_turns.is_empty() || self.unsaved.is_some()
    }

    /// Whether a replica that knows more has just announced itself, or has yet to have the time to.
    fn awaits_other_replicas(&self, cx: &Context) -> bool {
        let wait = if self.outranked_by(cx).is_some() { ANNOUNCED_WITHIN } else { REVIEW_EVERY };
        cx.now - self.began < wait
    }

    /// Whether a running host has a longer log, and is about to archive it. That may have orders which this one lacks,
    /// and of two cut-offs with the same turns the archive keeps the first.
    fn awaits_a_longer_log(&self, cx: &Context) -> bool {
        let holdings = &cx.cell.register.sealed_holdings;
        holdings.logs(self.id).any(|(host, prefix)| {
            prefix.last > self.log.last()
                && host != cx.me()
                && !holdings.is_archived(self.id, prefix)
                && !cx.cell.is_silent(cx.now, host)
                && cx.cell.get(host).is_some_and(|it| !it.status.seeks_sealed_turns)
        })
    }

    /// The answer to a call about this match, unless no replica that runs has it.
    pub fn refusal(&self, room: MatchId, cx: &Context) -> Option<Refusal> {
        match (self.outranked_by(cx), self.state.find(room)) {
            (Some(host), _) => Some(Refusal::NotLeader { hint: Some(host) }),
            _ if self.unarchived.contains_key(&room) => Some(Refusal::Unavailable),
            (_, Ok((_, hosted))) if !hosted.loading => Some(Refusal::Archived),
            (_, Err(Refusal::Archived)) => Some(Refusal::Archived),
            _ => (cx.now - self.began < ANNOUNCED_WITHIN).then_some(Refusal::Unavailable),
        }
    }

    /// Calls the edges once no replica is known to have more, and archives the matches that are due.
    pub fn tick(&mut self, cx: &mut Context) {
        // The longest prefix goes first, so that the feed seldom tells of a match twice.
        if self.awaits_other_replicas(cx) {
            return;
        }
        if !self.last_turns.is_empty() && cx.now - self.began >= CLAIMS_WITHIN {
            let earlier = cx.wal.notes.witnessed.get(&self.id);
            let witnessed = std::mem::take(&mut self.last_turns).witnessed(earlier);
            if !witnessed.is_empty()
                && let Ok(committed) = committed_state(self.id, &self.log, cx)
                && let Ok((whole, _)) =
                    replay(self.id, &self.log, self.log.last().index, cx.formats.newest)
            {
                self.state = seal(committed, &whole, &self.log, &witnessed, cx.formats.newest);
                self.unsaved = Some(cx.wal.set_witnessed(self.id, witnessed));
            }
            // Their feeds have been refused until now.
            self.has_told_edges = false;
        }
        self.unsaved.take_if(|batch| cx.wal.is_logged(*batch) || self.unarchived.is_empty());
        if !self.has_told_edges && self.unsaved.is_none() && self.outranked_by(cx).is_none() {
            self.has_told_edges = true;
            let leads = ToEdge::Leads { group: self.id, term: self.rank() };
            cx.feeds.edges().for_each(|edge| cx.out.edge(edge, &leads));
        }
        if !self.last_turns.is_empty() {
            return;
        }
        self.seek_lost_turns(cx);
        if self.awaits_a_longer_log(cx) {
            return;
        }
        let now = cx.now;
        for (&room, due) in self.unarchived.iter_mut().filter(|(_, due)| now >= **due) {
            let Ok((_, hosted)) = self.state.find(room) else { continue };
            let doubtful = cx.segments.take_unprobed(room, &hosted.history);
            cx.pending.probe(room, &doubtful, &mut cx.out);
            if cx.archive(&self.state, hosted, &self.log.checkpoint.members.voters) {
                *due = cx.now + ARCHIVE_RETRY_AFTER;
                match cx.segments.has_lost_turns(room, &cx.cell) {
                    true => self.without_turns.insert(room),
                    false => self.without_turns.remove(&room),
                };
            }
        }
    }

    /// Reads unreadable files again, and gives their turns up for now. A match whose turns are back is archived again.
    fn seek_lost_turns(&mut self, cx: &mut Context) {
        let is_here = |number| cx.segments.has(SegmentId { group: self.id, number });
        let is_whole = |&room: &MatchId| {
            self.state.find(room).is_ok_and(|(_, it)| it.history.segments().all(is_here))
        };
        self.unarchived
            .extend(self.without_turns.extract_if(.., is_whole).map(|room| (room, cx.now)));
        let is_new = |it: SegmentId| it.group == self.id && !cx.segments.is_given_up(it);
        if cx.now < self.reread_at && !cx.segments.lost().any(is_new) {
            return;
        }
        self.reread_at = cx.now + LOST_TURNS_SOUGHT_EVERY;
        let is_unreadable = cx.segments.verify_lost(self.id);
        self.unreadable_since = is_unreadable.then(|| self.unreadable_since.unwrap_or(cx.now));
        let has_reread = self.unreadable_since.is_none_or(|since| cx.now - since >= REREAD_FOR);
        let is_awaited = |it: SegmentId| it.group == self.id && !cx.segments.is_gone(it, &cx.cell);
        if has_reread && !cx.segments.lost().any(is_awaited) {
            cx.segments.accept_loss(self.id);
        }
    }

    /// Whether the replica can be dropped.
    pub fn is_done(&self, cx: &Context) -> bool {
        let has_lingered = cx.now - self.began >= cx.config.linger.saturating_mul(LINGERS);
        // Another replica may find its own segments damaged when it archives them.
        let may_leave = cx.is_leaving() && !cx.cell.is_another_archiving_a_seal(cx.now);
        let may_go =
            self.state.rooms().next().is_none() || has_lingered || may_leave || cx.out_of_room;
        !self.is_needed() && self.keys.is_empty() && may_go
    }
}

fn committed_state(id: GroupId, log: &Log, cx: &Context) -> Result<State, Unreadable> {
    Ok(replay(id, log, log.hard_state.commit, cx.formats.newest)?.0)
}

/// Adds to the state at the commit index what is safe of the later entries, and cuts its matches off. `whole` is the
/// state at the log's end.
fn seal(
    mut state: State,
    whole: &State,
    log: &Log,
    witnessed: &Witnessed,
    newest: Format,
) -> State {
    for entry in log.after(log.hard_state.commit) {
        let Body::Command(encoded) = &entry.body else { continue };
        let Ok((format, command)) = newest.read_tagged(encoded) else { continue };
        match command {
            Command::Records(records, _) => {
                last_turns::apply(records, format, witnessed, &mut state)
            }
            // A later match or key may have been answered too. Recorded turns are the same in any history.
            Command::Create { .. }
            | Command::Preload { .. }
            | Command::FinishFork(..)
            | Command::Claim { .. }
            | Command::ClaimAtHome { .. }
            | Command::InheritKeys(..) => _ = state.apply(command, format, encoded, |_, _| {}),
            _ => {}
        }
    }
    state.seal(whole);
    state
}
