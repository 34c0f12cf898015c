//! Which segment files this host has, and getting the ones that it lacks from its peers.
//!
//! Damaged copies are exchanged too, since each may have the pieces that another lacks. A segment
//! that stays damaged after that counts as *lost*, for those rooms whose blocks cannot be read.

use crate::cell::Cell;
use crate::cell::incarnation::Incarnation;
use crate::group::history::History;
use crate::ids::{SegmentId, SegmentNumber};
use crate::interface::{Job, NewBlocks, SegmentFile};
use crate::outbox::Outbox;
use crate::storage::refusals::Request;
use crate::wire::{Lack, PeerMessage};
use ironfield_protocol::{GroupId, MatchId, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

/// The most segments that this host fetches at once. `EXPORTS_MAX` is the most that it reads for
/// its peers at once.
const FETCHES_MAX: usize = 16;
/// The same limit while some segment is damaged. Filling an empty disk can take its time, but a
/// running match may be waiting for a repair, and each further round costs it a transfer's delay.
const REPAIRS_MAX: usize = 2 * FETCHES_MAX;
const EXPORTS_MAX: usize = 128;

/// The first timeout for fetching a segment. It starts short because the first large message after
/// a start is often lost, and doubles in each round.
const FETCH_TIMEOUT_MIN: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT_MAX: Duration = Duration::from_secs(8);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The number of fruitless rounds of asking after which a segment counts as lost. Two rounds let
/// the pieces of any copy reach any other. A lost segment is still looked for, but less often.
const ROUNDS_UNTIL_LOST: u32 = 3;
/// A segment of which damaged copies exist is asked for at the usual pace for this many rounds, since
/// their holders may yet put it together.
const ROUNDS_OF_MENDING: u32 = 12;
/// Requests beyond this many that wait to be refused are told to ask again.
const REFUSALS_MAX: usize = 1024;
const RETRY_LOST_AFTER: Duration = Duration::from_secs(10);

/// A segment that this host needs and does not have whole.
#[derive(Default)]
struct Missing {
    holders: Vec<NodeId>,
    /// Those of `holders` that have not yet been asked in this round.
    untried: Vec<NodeId>,
    /// The holders that have not said that they lack it. One of them may have the only copy, or the
    /// only entries to rebuild it from, and would throw those away if the group went on without it.
    may_have: Vec<NodeId>,
    /// The holders that have said in this round that they lack it.
    lacking: BTreeSet<NodeId>,
    /// The holders that have not said so in this round or the last. Whatever one said before, it may have
    /// got the segment since, from a host that has now lost it.
    unheard: Vec<NodeId>,
    /// The incarnation that each holder had when this host last looked, once the segment is lost.
    incarnations: BTreeMap<NodeId, Incarnation>,
    retry_at: Option<Time>,
    timeout: Duration,
    /// The number of rounds in a row after which no running host had a whole copy, or could rebuild
    /// one.
    rounds_in_vain: u32,
    /// The rooms whose blocks this host has tried to read since the last round.
    probed: BTreeSet<MatchId>,
    unreadable: BTreeSet<MatchId>,
    /// Whether some holder has sent a damaged copy.
    has_pieces: bool,
    /// How often [`Segments::cut_out_damage`] has been called since the last round.
    cuts: u8,
    /// Whether a holder has been asked in this round.
    has_asked: bool,
    /// How many rounds have ended.
    rounds: u64,
    /// How many must have ended before the latest refusal can be given.
    rounds_wanted: u64,
    /// The holders that were asked together and have yet to answer, each with its deadline.
    asked_together: BTreeMap<NodeId, Time>,
    /// Their copies that came while another was being installed.
    copies: Vec<Vec<u8>>,
}

impl Missing {
    fn is_lost(&self) -> bool {
        self.rounds_in_vain >= ROUNDS_UNTIL_LOST
    }

    fn is_being_mended(&self) -> bool {
        self.has_pieces && self.rounds_in_vain < ROUNDS_OF_MENDING
    }

    /// Whether a host that may have the segment has yet to say, though it may be down.
    fn is_awaited(&self, cell: &Cell) -> bool {
        self.may_have.iter().any(|&host| host != cell.me && !cell.is_lost(host))
    }

    /// Whether every holder that is not lost has lately said that it lacks the segment.
    fn is_on_no_disk(&self, cell: &Cell) -> bool {
        !self.is_awaited(cell)
            && self.unheard.iter().all(|&host| host == cell.me || cell.is_lost(host))
    }

    /// Whether a host that may have the segment can still be asked. If this host hears nobody, it
    /// is more likely cut off than the last one running, so the others' silence proves nothing.
    fn has_hope(&self, now: Time, cell: &Cell) -> bool {
        let may_run = |host| cell.may_be_alive(now, host) || !cell.is_connected(now);
        self.may_have.iter().any(|&host| host != cell.me && may_run(host))
    }

    /// Asks at once each holder that has begun another incarnation, since it may be on another disk.
    fn ask_new_incarnations(&mut self, cell: &Cell) {
        for &host in &self.holders {
            let present = cell.incarnation_of(host);
            if self.incarnations.insert(host, present).is_some_and(|it| it != present) {
                self.lacking.remove(&host);
                self.unheard.push(host);
                self.untried.clone_from(&self.holders);
                self.retry_at = None;
            }
        }
    }

    fn begin_next_round(&mut self, now: Time, cell: &Cell) {
        let has_hope = self.has_hope(now, cell);
        self.rounds_in_vain = if has_hope { 0 } else { self.rounds_in_vain.saturating_add(1) };
        self.untried.clone_from(&self.holders);
        let lacking = std::mem::take(&mut self.lacking);
        self.unheard = self.holders.iter().copied().filter(|it| !lacking.contains(it)).collect();
        let is_hopeless = self.is_lost() && !self.is_being_mended();
        self.retry_at = Some(now + if is_hopeless { RETRY_LOST_AFTER } else { RETRY_AFTER });
        self.timeout = FETCH_TIMEOUT_MAX.min(2 * self.timeout);
        self.probed.clear();
        self.cuts = 0;
        self.has_asked = false;
    }
}

/// The state of a room that has turns in a segment which no running host can read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Loss {
    /// An operator has said to go on without those turns.
    Accepted,
    Unresolved,
}

enum Fetch {
    Asked { from: NodeId, until: Time },
    Installing,
}

/// The jobs that are to store one segment and have not finished. The disk does them in order.
#[derive(Default)]
struct Stores {
    unfinished: u32,
    /// How many of those have a deletion queued behind them, and so will leave no file.
    void: u32,
}

/// The segment files of this host, and the search for those that it lacks.
pub struct Segments {
    present: BTreeSet<SegmentId>,
    /// The files that are on disk but damaged. They are remembered so that they are deleted like
    /// any other.
    damaged: BTreeSet<SegmentId>,
    missing: BTreeMap<SegmentId, Missing>,
    /// Whether any of those may be lost. A blank host misses thousands, which a tick must not visit.
    may_have_lost_some: bool,
    /// The segments whose loss an operator has accepted. Each group's leader saves these in its log.
    given_up: BTreeSet<SegmentId>,
    /// The files that are to be read, in case they are whole again.
    to_verify: Vec<SegmentId>,
    fetches: BTreeMap<SegmentId, Fetch>,
    stores: BTreeMap<SegmentId, Stores>,
    exports: usize,
    /// The requests that are to be refused once that many rounds of asking for their segment have ended.
    refusals: Vec<(SegmentId, u64, Request)>,
}

fn all_of(group: GroupId) -> RangeInclusive<SegmentId> {
    SegmentId { group, number: SegmentNumber::MIN }..=SegmentId {
        group,
        number: SegmentNumber::MAX,
    }
}

impl Segments {
    pub fn new(present: BTreeSet<SegmentId>) -> Segments {
        let (damaged, missing, given_up, to_verify, fetches, stores, refusals) = Default::default();
        Segments {
            present,
            damaged,
            missing,
            may_have_lost_some: false,
            given_up,
            to_verify,
            fetches,
            stores,
            exports: 0,
            refusals,
        }
    }

    /// How many segments this host lacks, besides those that a sealed group has given up.
    pub fn missing(&self, cell: &Cell) -> usize {
        let is_done_without =
            |id: &&SegmentId| cell.is_sealed(id.group) && self.missing.contains_key(id);
        self.missing.len() - self.given_up.iter().filter(is_done_without).count()
    }

    /// The segments that this host has given up hope of, though it goes on asking.
    pub fn lost(&self) -> impl Iterator<Item = SegmentId> {
        self.missing.iter().filter(|(_, missing)| missing.is_lost()).map(|(&id, _)| id)
    }

    /// Whether the segment is on this disk, and is not known to be damaged.
    pub fn has(&self, id: SegmentId) -> bool {
        self.present.contains(&id)
    }

    /// The group's segments that are on this disk, whether or not they can be read.
    pub fn files(&self, group: GroupId) -> Vec<SegmentNumber> {
        let files = self.present.range(all_of(group)).chain(self.damaged.range(all_of(group)));
        files.map(|id| id.number).collect()
    }

    /// Whether no running host has the segment whole, or can put it together.
    pub fn is_lost(&self, id: SegmentId) -> bool {
        self.missing.get(&id).is_some_and(Missing::is_lost)
    }

    /// Whether the segment is lost, and nobody is still waiting for a host that may bring it back.
    pub fn is_gone(&self, id: SegmentId, cell: &Cell) -> bool {
        self.missing.get(&id).filter(|it| it.is_lost()).is_some_and(|missing| {
            self.given_up.contains(&id) || missing.is_on_no_disk(cell) && !missing.is_being_mended()
        })
    }

    /// Whether this room has turns that cannot be read in a segment which [is gone](Self::is_gone).
    pub fn has_lost_turns(&self, room: MatchId, cell: &Cell) -> bool {
        self.gone_segment(room, cell).is_some()
    }

    /// The first such segment.
    pub fn gone_segment(&self, room: MatchId, cell: &Cell) -> Option<SegmentId> {
        let mut missing = self.missing.range(all_of(room.group()));
        let gone =
            missing.find(|&(&id, it)| it.unreadable.contains(&room) && self.is_gone(id, cell));
        gone.map(|(&id, _)| id)
    }

    /// Asks the holders of a segment that is gone once more, and then answers `request`.
    pub fn refuse(&mut self, id: SegmentId, request: Request, out: &mut Outbox) {
        match self.missing.get_mut(&id).filter(|_| self.refusals.len() < REFUSALS_MAX) {
            Some(missing) => {
                missing.rounds_wanted = missing.rounds + 1 + u64::from(missing.has_asked);
                self.refusals.push((id, missing.rounds_wanted, request));
            }
            None => request.answer(false, out),
        }
    }

    fn give_refusals(&mut self, cell: &Cell, out: &mut Outbox) {
        for (id, rounds, request) in std::mem::take(&mut self.refusals) {
            match self.is_gone(id, cell) {
                true if self.missing[&id].rounds < rounds => {
                    self.refusals.push((id, rounds, request))
                }
                is_gone => request.answer(is_gone, out),
            }
        }
    }

    pub fn groups(&self) -> BTreeSet<GroupId> {
        self.present.union(&self.damaged).map(|id| id.group).collect()
    }

    pub fn write(&mut self, id: SegmentId, blocks: NewBlocks, out: &mut Outbox) {
        self.begin_store(id);
        out.job(Job::WriteSegment { id, blocks });
    }

    /// Whether a job that stores this segment is unfinished.
    pub fn is_storing(&self, id: SegmentId) -> bool {
        self.stores.contains_key(&id)
    }

    /// Notes that a job has been queued to write or install this segment.
    pub fn begin_store(&mut self, id: SegmentId) {
        self.stores.entry(id).or_default().unfinished += 1;
    }

    /// Notes that the oldest such job has finished, and returns whether its file will stay.
    pub fn finish_store(&mut self, id: SegmentId) -> bool {
        let Some(stores) = self.stores.get_mut(&id) else { return true };
        let stays = stores.void == 0;
        (stores.unfinished, stores.void) = (stores.unfinished - 1, stores.void.saturating_sub(1));
        if stores.unfinished == 0 {
            self.stores.remove(&id);
        }
        stays
    }

    pub fn on_stored(&mut self, id: SegmentId) {
        self.present.insert(id);
        self.damaged.remove(&id);
        self.missing.remove(&id);
        self.given_up.remove(&id);
        self.fetches.remove(&id);
    }

    pub fn on_damaged(&mut self, id: SegmentId) {
        if self.present.remove(&id) {
            self.damaged.insert(id);
        }
    }

    /// Takes a group's files for damaged, so that they are fetched again or mended.
    pub fn distrust(&mut self, group: GroupId) {
        self.damaged.extend(self.present.extract_if(all_of(group), |_| true));
    }

    /// Makes sure that these segments of a group are here, by fetching any that are not from
    /// `holders`.
    pub fn require(&mut self, group: GroupId, numbers: &[SegmentNumber], holders: &[NodeId]) {
        for id in numbers.iter().map(|&number| SegmentId { group, number }) {
            if !self.present.contains(&id) {
                let (untried, may_have) = (holders.to_vec(), holders.to_vec());
                let new =
                    Missing { untried, may_have, timeout: FETCH_TIMEOUT_MIN, ..Missing::default() };
                let missing = self.missing.entry(id).or_insert(new);
                // A holder that has joined since the search began may have it too.
                for &host in holders.iter().filter(|host| !missing.holders.contains(host)) {
                    if !missing.may_have.contains(&host) {
                        missing.may_have.push(host);
                        missing.untried.push(host);
                    }
                }
                // A former holder that may have the segment must still be asked, or hope would never end.
                let former = missing.may_have.iter().filter(|host| !holders.contains(host));
                missing.holders = former.chain(holders).copied().collect();
            }
        }
    }

    /// Whether the group still lacks a segment that some peer may have, and whose loss is not accepted.
    pub fn is_fetching(&self, group: GroupId, cell: &Cell) -> bool {
        let mut missing = self.missing.range(all_of(group));
        missing.any(|(id, missing)| missing.is_awaited(cell) && !self.given_up.contains(id))
    }

    /// Whether the group lacks a segment that its holders may yet mend from their damaged copies.
    pub fn may_be_mended(&self, now: Time, group: GroupId, cell: &Cell) -> bool {
        let is_absent = |&host: &NodeId| cell.is_silent(now, host) && !cell.is_lost(host);
        self.missing
            .range(all_of(group))
            .filter(|(id, it)| it.has_pieces && !self.given_up.contains(id))
            .any(|(_, missing)| missing.is_being_mended() || missing.holders.iter().any(is_absent))
    }

    /// Notes whether a room's block could be read from a segment that is not whole.
    pub fn on_read(&mut self, room: MatchId, number: SegmentNumber, is_readable: bool) {
        let Some(missing) = self.missing.get_mut(&SegmentId { group: room.group(), number }) else {
            return;
        };
        if is_readable {
            missing.unreadable.remove(&room);
        } else {
            missing.unreadable.insert(room);
        }
    }

    /// The lost segments of a room that this host has not tried to read since it last looked for
    /// them. The caller must try them, since the room's own block may be intact.
    pub fn take_unprobed(&mut self, room: MatchId, history: &History) -> Vec<SegmentNumber> {
        let missing = self.missing.range_mut(all_of(room.group()));
        let lost = missing.filter(|(id, it)| {
            it.is_lost() && history.segments().any(|number| number == id.number)
        });
        lost.filter_map(|(id, missing)| missing.probed.insert(room).then_some(id.number)).collect()
    }

    /// Whether this room has turns that no running host can read, and whether an operator has
    /// accepted that.
    pub fn loss(&self, room: MatchId) -> Option<Loss> {
        let missing = self.missing.range(all_of(room.group()));
        let lost = missing.filter(|(_, it)| it.is_lost() && it.unreadable.contains(&room));
        lost.map(
            |(id, _)| if self.given_up.contains(id) { Loss::Accepted } else { Loss::Unresolved },
        )
        .max()
    }

    /// Accepts the loss of the group's lost segments. Returns false if there was none left to
    /// accept.
    pub fn accept_loss(&mut self, group: GroupId) -> bool {
        let mut changed = false;
        for (&id, _) in self.missing.range(all_of(group)).filter(|(_, it)| it.is_lost()) {
            changed |= self.given_up.insert(id);
        }
        changed
    }

    /// Has the files of the group's lost segments read again, and returns whether any is yet to be given up.
    pub fn verify_lost(&mut self, group: GroupId) -> bool {
        let files = self.damaged.range(all_of(group)).copied();
        let lost = Vec::from_iter(files.filter(|&id| self.is_lost(id)));
        self.to_verify.retain(|id| !lost.contains(id));
        self.to_verify.extend(&lost);
        lost.iter().any(|id| !self.given_up.contains(id))
    }

    pub fn is_given_up(&self, id: SegmentId) -> bool {
        self.given_up.contains(&id)
    }

    pub fn given_up(&self, group: GroupId) -> BTreeSet<SegmentNumber> {
        self.given_up.range(all_of(group)).map(|id| id.number).collect()
    }

    /// Takes the group's own list of the segments whose loss is accepted.
    pub fn set_given_up(&mut self, group: GroupId, numbers: &BTreeSet<SegmentNumber>) {
        self.given_up.extract_if(all_of(group), |_| true).for_each(drop);
        let ids = numbers.iter().map(|&number| SegmentId { group, number });
        self.to_verify.extend(ids.clone().filter(|id| self.present.contains(id)));
        self.given_up.extend(ids);
    }

    /// Rewrites a lost segment with only these rooms, which makes it whole if all its damage is in rooms
    /// that have been released. The next call checks the file. Both are done once in each round.
    pub fn cut_out_damage(
        &mut self,
        id: SegmentId,
        rooms: impl Iterator<Item = MatchId>,
        out: &mut Outbox,
    ) {
        let Some(missing) = self.missing.get_mut(&id).filter(|_| self.damaged.contains(&id)) else {
            return;
        };
        match missing.cuts {
            0 => out.job(Job::TrimSegment { id, rooms: rooms.collect() }),
            1 => self.to_verify.push(id),
            _ => return,
        }
        missing.cuts += 1;
    }

    /// Deletes those segments of a group that `unneeded` picks.
    pub fn delete(
        &mut self,
        group: GroupId,
        out: &mut Outbox,
        unneeded: impl Fn(SegmentNumber) -> bool,
    ) {
        self.given_up.extract_if(all_of(group), |id| unneeded(id.number)).for_each(drop);
        let mut doomed = BTreeSet::new();
        for files in [&mut self.present, &mut self.damaged] {
            doomed.extend(files.extract_if(all_of(group), |id| unneeded(id.number)));
        }
        for (id, _) in self.missing.extract_if(all_of(group), |id, _| unneeded(id.number)) {
            self.fetches.remove(&id);
        }
        // A file that is on its way to the disk is deleted too.
        for (&id, stores) in self.stores.range_mut(all_of(group)) {
            if unneeded(id.number) && stores.void < stores.unfinished {
                stores.void = stores.unfinished;
                doomed.insert(id);
            }
        }
        doomed.into_iter().for_each(|id| out.job(Job::DeleteSegment(id)));
    }

    /// Times out old fetches, and asks the next holder for each segment that is still missing.
    /// `term_of` gives the term of this host's replica of a group.
    pub fn tick(
        &mut self,
        now: Time,
        cell: &Cell,
        term_of: impl Fn(GroupId) -> u64,
        out: &mut Outbox,
    ) {
        self.fetches.retain(|_, fetch| match *fetch {
            Fetch::Asked { until, .. } if now >= until => {
                cov_mark::hit!(segment_fetch_timed_out);
                false
            }
            Fetch::Asked { from, .. } => !cell.is_silent(now, from),
            Fetch::Installing => true,
        });
        while self.exports < EXPORTS_MAX
            && let Some(id) = self.to_verify.pop()
        {
            self.exports += 1;
            out.job(Job::ExportSegment { id, to: cell.me });
        }
        if std::mem::take(&mut self.may_have_lost_some) {
            self.review_lost(now, cell);
        }
        let fetches_max = if self.damaged.is_empty() { FETCHES_MAX } else { REPAIRS_MAX };
        for (&id, missing) in &mut self.missing {
            if self.fetches.len() >= fetches_max {
                break;
            }
            let is_early = missing.retry_at.is_some_and(|at| now < at);
            missing
                .asked_together
                .retain(|&host, until| now < *until && !cell.is_silent(now, host));
            let is_asking = self.fetches.contains_key(&id) || !missing.asked_together.is_empty();
            if is_asking || is_early && missing.rounds >= missing.rounds_wanted {
                continue;
            }
            missing.untried.retain(|&host| host != cell.me && cell.may_be_alive(now, host));
            if missing.rounds < missing.rounds_wanted && !missing.untried.is_empty() {
                // A client waits for this round, and its edge has no time for a round trip to each holder.
                for from in missing.untried.drain(..) {
                    out.peer(from, &PeerMessage::WantSegment { id, term: term_of(id.group) });
                    missing.asked_together.insert(from, now + missing.timeout);
                }
                missing.has_asked = true;
            } else if let Some(from) = missing.untried.pop() {
                // Followers come last in `holders`, and have more time to spare than the leader.
                out.peer(from, &PeerMessage::WantSegment { id, term: term_of(id.group) });
                self.fetches.insert(id, Fetch::Asked { from, until: now + missing.timeout });
                missing.has_asked = true;
            } else {
                if missing.may_have.iter().any(|&host| !cell.may_be_alive(now, host)) {
                    cov_mark::hit!(segment_awaited_from_an_absent_host);
                }
                missing.rounds += 1;
                missing.begin_next_round(now, cell);
                self.may_have_lost_some |= missing.is_lost();
            }
        }
        self.give_refusals(cell, out);
    }

    fn review_lost(&mut self, now: Time, cell: &Cell) {
        for missing in self.missing.values_mut().filter(|it| it.is_lost()) {
            self.may_have_lost_some = true;
            missing.ask_new_incarnations(cell);
            // A segment must stop counting as lost the moment that a host which may have it is back.
            if missing.has_hope(now, cell) {
                cov_mark::hit!(holder_of_a_lost_segment_returned);
                missing.begin_next_round(now, cell);
                missing.retry_at = None;
            }
        }
    }

    /// Answers a peer that asks for a segment. `lack` says why the segment is not here, unless this
    /// host is looking for it too.
    pub fn on_wanted(
        &mut self,
        id: SegmentId,
        to: NodeId,
        lack: impl FnOnce() -> Lack,
        cell: &Cell,
        out: &mut Outbox,
    ) {
        let is_sought = self.missing.contains_key(&id);
        let may_be_the_last = is_sought || cell.is_sealed(id.group);
        let has_pieces =
            self.present.contains(&id) || may_be_the_last && self.damaged.contains(&id);
        let is_installing = matches!(self.fetches.get(&id), Some(Fetch::Installing));
        if is_sought && self.is_storing(id) && !is_installing {
            // It is being written from this host's own entries.
            out.peer(to, &PeerMessage::NoSegment(id, Lack::NotYet));
        } else if !has_pieces {
            let lack = if is_sought { Lack::Missing } else { lack() };
            out.peer(to, &PeerMessage::NoSegment(id, lack));
        } else if self.exports < EXPORTS_MAX {
            self.exports += 1;
            out.job(Job::ExportSegment { id, to });
        }
    }

    /// Takes a file that has been read, and sends it to the peer that it was read for, if any.
    pub fn on_exported(
        &mut self,
        id: SegmentId,
        to: Option<NodeId>,
        file: Option<&SegmentFile>,
        out: &mut Outbox,
    ) {
        self.exports = self.exports.saturating_sub(1);
        if file.is_some_and(|file| !file.is_damaged) {
            self.given_up.remove(&id);
            if to.is_none() && self.is_lost(id) {
                self.on_stored(id);
            }
        }
        let Some(to) = to else { return };
        let answer = match file {
            Some(file) if file.is_damaged => PeerMessage::DamagedSegment(id, &file.bytes),
            Some(file) => PeerMessage::Segment(id, &file.bytes),
            None => PeerMessage::NoSegment(id, Lack::Missing),
        };
        out.peer(to, &answer);
    }

    /// Notes that the peer `from` cannot send this segment.
    pub fn on_lacking(&mut self, id: SegmentId, from: NodeId, lack: Lack) {
        let Some(missing) = self.missing.get_mut(&id) else { return };
        missing.asked_together.remove(&from);
        match lack {
            Lack::Obsolete => missing.may_have.clear(),
            Lack::Missing => {
                missing.may_have.retain(|&host| host != from);
                missing.unheard.retain(|&host| host != from);
                missing.lacking.insert(from);
            }
            Lack::NotYet => {}
        }
        if matches!(self.fetches.get(&id), Some(Fetch::Asked { .. })) {
            self.fetches.remove(&id);
        }
    }

    /// Uses a peer's damaged copy of a missing segment to mend this host's own. If it has none,
    /// that copy becomes its own.
    pub fn on_pieces(&mut self, id: SegmentId, from: NodeId, file: &[u8], out: &mut Outbox) {
        if let Some(missing) = self.missing.get_mut(&id) {
            missing.has_pieces = true;
            self.damaged.insert(id);
        }
        self.on_received(id, from, file, out);
        self.on_lacking(id, from, Lack::Missing);
    }

    /// Has a peer's copy of a missing segment installed.
    pub fn on_received(&mut self, id: SegmentId, from: NodeId, file: &[u8], out: &mut Outbox) {
        let Some(missing) = self.missing.get_mut(&id) else { return };
        let is_awaited = missing.asked_together.remove(&from).is_some();
        if !matches!(self.fetches.get(&id), Some(Fetch::Installing)) {
            self.install(id, file.to_vec(), out);
        } else if is_awaited {
            missing.copies.push(file.to_vec());
        }
    }

    fn install(&mut self, id: SegmentId, file: Vec<u8>, out: &mut Outbox) {
        self.fetches.insert(id, Fetch::Installing);
        self.begin_store(id);
        out.job(Job::InstallSegment { id, file });
    }

    pub fn on_installed(&mut self, id: SegmentId, ok: bool, out: &mut Outbox) {
        if !self.finish_store(id) || self.fetches.remove(&id).is_none() {
            return;
        }
        if ok {
            self.on_stored(id);
        } else if let Some(file) = self.missing.get_mut(&id).and_then(|it| it.copies.pop()) {
            self.install(id, file, out);
        }
    }
}

#[cfg(test)]
mod loss_tests {
    use super::*;
    use crate::raft::consensus::rig::{GROUP, context};
    use ironfield_protocol::CellId;

    const FIRST: SegmentNumber = SegmentNumber { term: 2, count: 0 };

    #[test]
    fn a_segment_stops_counting_as_lost_when_a_host_that_may_have_it_is_heard_again() {
        cov_mark::check!(holder_of_a_lost_segment_returned);
        let (mut cx, room) = (context(1), MatchId::new(CellId(0), GROUP, 1));
        cx.segments.require(GROUP, &[FIRST], &[1, 2, 3].map(NodeId));
        for _ in 0..10 {
            cx.now += Duration::from_secs(1);
            // Host 3 is running and lacks it too, so this host knows that it is not cut off.
            cx.cell.on_status(cx.now, NodeId(3), Default::default());
            cx.segments.on_lacking(
                SegmentId { group: GROUP, number: FIRST },
                NodeId(3),
                Lack::Missing,
            );
            cx.segments.tick(cx.now, &cx.cell, |_| 2, &mut cx.out);
        }
        cx.segments.missing.values_mut().for_each(|missing| missing.unreadable.extend([room]));
        assert!(cx.segments.loss(room).is_some());

        cx.cell.on_status(cx.now, NodeId(2), Default::default());
        cx.segments.tick(cx.now, &cx.cell, |_| 2, &mut cx.out);
        assert!(cx.segments.loss(room).is_none());
    }

    #[test]
    fn a_segment_is_not_gone_until_a_holder_that_joined_during_the_search_has_answered() {
        let (mut cx, id) = (context(1), SegmentId { group: GROUP, number: FIRST });
        cx.segments.require(GROUP, &[FIRST], &[1, 2, 3].map(NodeId));
        cx.segments.on_lacking(id, NodeId(2), Lack::Missing);
        // Host 4 has replaced host 2, and goes down before it is asked.
        cx.segments.require(GROUP, &[FIRST], &[1, 3, 4].map(NodeId));
        for _ in 0..10 {
            cx.now += Duration::from_secs(1);
            cx.cell.on_status(cx.now, NodeId(3), Default::default());
            cx.segments.on_lacking(id, NodeId(3), Lack::Missing);
            cx.segments.tick(cx.now, &cx.cell, |_| 2, &mut cx.out);
        }
        assert!(!cx.segments.is_gone(id, &cx.cell));

        cx.segments.on_lacking(id, NodeId(4), Lack::Missing);
        cx.segments.require(GROUP, &[FIRST], &[1, 3, 4].map(NodeId));
        assert!(cx.segments.is_gone(id, &cx.cell));
    }

    #[test]
    fn a_host_that_is_cut_off_calls_no_segment_lost_that_another_may_have() {
        let cell = Cell::new(&crate::Config::new(NodeId(1), CellId(0), 0));
        for (may_have, is_lost) in [(NodeId(2), false), (NodeId(1), true)] {
            let (holders, may_have) = (vec![NodeId(1), NodeId(2)], vec![may_have]);
            let mut missing = Missing { holders, may_have, ..Missing::default() };
            (0..ROUNDS_UNTIL_LOST).for_each(|_| missing.begin_next_round(Time::ZERO, &cell));
            assert_eq!(missing.is_lost(), is_lost);
        }
    }
}
