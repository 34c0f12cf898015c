//! Gets the bytes of a winning snapshot from the archive, or from one of the seats that backed it, and
//! answers the requests for a snapshot.
//!
//! One seat is asked at first. Every `HEDGE_AFTER` more backers are asked as well, until two uploads are
//! *steady*, and the first to finish wins. So a slow seat cannot hold a snapshot up, and good links
//! carry it at most twice. A seat has one upload at a time, of no more than the length that was voted
//! on. None of this is saved: a new leader simply asks again.

use super::RoomEffect;
use super::archive_reads::ArchiveReads;
use super::archive_writes::{ArchiveWrites, Step};
use super::lifecycle::RECONNECT_GRACE;
use super::snapshot_requests::{Asker, BRIEF_WAIT, Progress, REASSURE_EVERY, Request};
use crate::saves::Winner;
use crate::snapshot_vote::SnapshotVotes;
use crate::{Room, UploadPolicy, snapshot};
use ironfield_protocol::client::{SnapshotClaim, SnapshotHeader};
use ironfield_protocol::upstream::StoredSnapshot;
use ironfield_protocol::{PackedDigest, Seat, SeatSet, Time, TurnNumber};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The most requests that may wait. Any more are answered at once. An edge asks once for all its
/// clients, so a cell makes far fewer than this.
const REQUESTS_MAX: usize = 256;

/// How long an upload may be silent, or behind the slowest allowed rate, before it is given up.
const STALL: Duration = Duration::from_millis(1500);
/// The slowest allowed rate of an upload.
const BYTES_PER_S_MIN: u32 = 32 * 1024;

/// How long the uploads under way run before another seat is asked as well. A shorter time would
/// often make several players upload one snapshot.
const HEDGE_AFTER: Duration = Duration::from_secs(2);

/// A seat that takes longer than this to say that it cannot upload has stalled.
const DECLINE_WITHIN: Duration = Duration::from_millis(400);

/// How long the check of an upload may take. It runs on another thread, behind whatever else is
/// queued there.
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a seat is left alone after the host has had to drop its upload, at first and at most.
const BACK_OFF_MIN: Duration = Duration::from_secs(10);
const BACK_OFF_MAX: Duration = Duration::from_secs(160);

/// How long the archive waits for a backer that has lost its edge or its leader.
const RETURN_WAIT: Duration = Duration::from_secs(10);

/// One piece of an upload.
pub(super) struct Chunk<'a> {
    pub packed_len: u32,
    pub offset: u32,
    pub bytes: &'a [u8],
}

/// A full host gives up the greatest first, so that the uploads which it keeps soon make room.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Burden {
    /// Another upload of the same snapshot will finish sooner.
    is_spare: bool,
    time_left: Duration,
}

#[derive(Debug)]
pub(super) struct Uploads {
    policy: UploadPolicy,
    /// The largest snapshot that may be asked for just now. A search for a larger one waits.
    pub len_max: u32,
    /// The end of the time in which backers that are not attached may be on their way from the last
    /// leader.
    settled_at: Time,
    /// The seats whose upload the host had no room for. They are not asked before `ask_again_at`.
    resting: SeatSet,
    ask_again_at: Time,
    back_off: Duration,
    attached: SeatSet,
    /// The seats whose connection or edge has gone, and when.
    lost_at: BTreeMap<Seat, Time>,
    /// The seats that sent wrong bytes. They are not asked again.
    liars: SeatSet,
    /// The seats whose upload stalled or was overtaken. They are asked last.
    stallers: SeatSet,
    /// For each snapshot, the seats that could not upload it.
    failed: BTreeMap<TurnNumber, SeatSet>,
    /// The snapshots whose bytes passed their check, and which the host still holds.
    checked: Vec<StoredSnapshot>,
    /// The turn of the newest that the host has evicted. To upload it again unasked would only evict another room's.
    evicted_turn: Option<TurnNumber>,
    /// The newest winner that a seat has uploaded. It is served even once its vote is no longer kept, which may be
    /// before a slow upload ends.
    newest_uploaded: Option<SnapshotClaim>,
    /// The uploads in progress, in the order in which they were asked for.
    under_way: Vec<Upload>,
    requests: VecDeque<Request>,
    /// The `before` of recent requests. The search for a snapshot goes on after its request has
    /// timed out, so that the next request finds it. There is at most one for each vote, newest first.
    searches: Vec<TurnNumber>,
    archive_reads: ArchiveReads,
    pub archive_writes: ArchiveWrites,
}

#[derive(Debug)]
struct Upload {
    seat: Seat,
    header: SnapshotHeader,
    /// Otherwise it is only the state of one side of a divergence.
    has_won: bool,
    stage: UploadStage,
    asked_at: Time,
    progress: Progress,
    deadline: Time,
}

#[derive(Debug)]
enum UploadStage {
    Receiving(Vec<u8>),
    Received(Vec<u8>),
    Checking,
}

impl Uploads {
    /// `connected` is the seats that the last leader had.
    pub fn new(policy: UploadPolicy, now: Time, connected: SeatSet) -> Uploads {
        Uploads {
            policy,
            len_max: u32::MAX,
            settled_at: now + RECONNECT_GRACE,
            resting: SeatSet::EMPTY,
            ask_again_at: now,
            back_off: Duration::ZERO,
            attached: SeatSet::EMPTY,
            lost_at: connected.iter().map(|seat| (seat, now)).collect(),
            liars: SeatSet::EMPTY,
            stallers: SeatSet::EMPTY,
            failed: BTreeMap::new(),
            checked: Vec::new(),
            evicted_turn: None,
            newest_uploaded: None,
            under_way: Vec::new(),
            requests: VecDeque::new(),
            searches: Vec::new(),
            archive_reads: ArchiveReads::default(),
            archive_writes: ArchiveWrites::default(),
        }
    }

    pub fn attach(&mut self, now: Time, seat: Seat) {
        self.attached.insert(seat);
        self.lost_at.remove(&seat);
        self.archive_writes.reopen(now);
        self.failed.values_mut().for_each(|seats| seats.remove(seat));
    }

    /// Clears the record of a seat that has a new occupant.
    pub fn forgive(&mut self, seat: Seat) {
        self.liars.remove(seat);
        self.stallers.remove(seat);
    }

    pub fn note_edge(&mut self, now: Time, seat: Seat, is_heard: bool) {
        if !is_heard {
            self.lost_at.insert(seat, now);
        } else if self.attached.contains(seat) && self.lost_at.contains_key(&seat) {
            // Its uploads may have stalled through no fault of its own.
            self.attach(now, seat);
        }
    }

    pub fn detach(&mut self, heard: Time, seat: Seat) {
        self.attached.remove(seat);
        self.lost_at.insert(seat, heard);
        if self.take(|upload| upload.seat == seat && upload.is_receiving()).is_some() {
            self.stallers.insert(seat);
        }
    }

    pub fn find(&mut self, now: Time, room: &Room, asker: Asker, before: TurnNumber) {
        // Requests that want the same snapshot share one search.
        let closed =
            room.state.snapshot_votes.iter().rev().find(|b| b.turn < before && b.is_closed());
        let newest =
            closed.map(|vote| vote.turn).max(room.winners(before).next().map(|it| it.claim.turn));
        let search = newest.map(|turn| turn + 1);
        let sought = search.unwrap_or(0);
        let (since, searching_since, reassured_at) = (now, now, now);
        self.requests.push_back(Request {
            asker,
            before,
            sought,
            since,
            searching_since,
            reassured_at,
        });
        if let Some(before) = search
            && !self.searches.contains(&before)
        {
            self.searches.insert(self.searches.partition_point(|&it| it > before), before);
        }
    }

    pub fn receive(&mut self, now: Time, seat: Seat, turn: TurnNumber, chunk: Chunk) {
        let Some(upload) = self.under_way.iter_mut().find(|u| u.is(seat, turn)) else { return };
        let UploadStage::Receiving(packed) = &mut upload.stage else { return };
        if chunk.offset == 0 {
            packed.clear();
            upload.header.packed_len = chunk.packed_len;
        }
        if chunk.offset as usize != packed.len() || chunk.packed_len != upload.header.packed_len {
            // The tail of an upload that was given up on. If nothing better comes, this stalls.
            return;
        }
        if chunk.packed_len > snapshot::packed_len_max(upload.header.claim.len)
            || packed.len() + chunk.bytes.len() > chunk.packed_len as usize
        {
            self.liars.insert(seat);
            self.take(|upload| upload.seat == seat);
            return;
        }
        packed.extend_from_slice(chunk.bytes);
        upload.progress.note(now, packed.len() as u32);
        if packed.len() == chunk.packed_len as usize {
            upload.stage = UploadStage::Received(std::mem::take(packed));
            upload.deadline = now + CHECK_TIMEOUT;
        } else {
            let earned = Duration::from_secs(packed.len() as u64) / BYTES_PER_S_MIN;
            upload.deadline = now.min(upload.asked_at + earned) + STALL;
        }
    }

    pub fn decline(&mut self, now: Time, seat: Seat, turn: TurnNumber) {
        if let Some(upload) = self.take(|upload| upload.is(seat, turn) && upload.is_receiving()) {
            if now - upload.asked_at > DECLINE_WITHIN {
                self.stallers.insert(seat);
            }
            self.failed.entry(turn).or_default().insert(seat);
        }
    }

    pub fn checked(&mut self, turn: TurnNumber, seat: Seat, kept: Option<(PackedDigest, u32)>) {
        let upload = self.take(|u| u.is(seat, turn) && matches!(u.stage, UploadStage::Checking));
        match (upload, kept) {
            (Some(mut upload), Some((name, packed_len))) => {
                upload.header.packed_len = packed_len;
                self.accept(upload, name);
            }
            // The upload timed out while it was being checked.
            (None, Some(_)) => {}
            (_, None) => self.liars.insert(seat),
        }
    }

    /// Takes the answer to a read of the archive.
    pub fn read(&mut self, now: Time, turn: TurnNumber, stored: Option<StoredSnapshot>) {
        self.archive_reads.finish(now, turn, stored.is_some());
        stored.into_iter().for_each(|it| self.hold(it));
    }

    fn hold(&mut self, stored: StoredSnapshot) {
        self.checked.retain(|it| it.header.claim != stored.header.claim);
        self.checked.push(stored);
    }

    /// Notes a snapshot that passed its check, and gives up the other uploads of it.
    fn accept(&mut self, winner: Upload, name: PackedDigest) {
        let claim = winner.header.claim;
        self.hold(StoredSnapshot::new(winner.header, name));
        if winner.has_won && self.newest_uploaded.is_none_or(|it| it.turn < claim.turn) {
            self.newest_uploaded = Some(claim);
        }
        self.stallers.remove(winner.seat);
        self.back_off = Duration::ZERO;
        while let Some(loser) = self.take(|u| u.header.claim == claim && u.is_receiving()) {
            if loser.asked_at < winner.asked_at {
                self.stallers.insert(loser.seat);
            }
        }
    }

    fn take(&mut self, which: impl Fn(&Upload) -> bool) -> Option<Upload> {
        self.under_way.iter().position(which).map(|at| self.under_way.remove(at))
    }

    pub fn evicted(&mut self, name: PackedDigest) {
        let evicted = self.checked.extract_if(.., |stored| stored.name == name);
        self.evicted_turn = evicted.map(|it| it.header.claim.turn).max().max(self.evicted_turn);
    }

    pub fn len_under_way(&self) -> u32 {
        self.under_way.iter().map(Upload::len).sum()
    }

    /// The seats whose uploads hold bytes and are still arriving, each with how well the host could do without it.
    pub fn burdens(&self, now: Time) -> impl Iterator<Item = (Seat, Burden)> {
        let arriving = self.under_way.iter().filter(|it| it.is_receiving() && it.len() > 0);
        arriving.map(move |upload| {
            let rank = |it: &Upload| (it.time_left(now), it.seat);
            let mut rivals =
                self.under_way.iter().filter(|it| it.header.claim == upload.header.claim);
            let is_spare = rivals.any(|it| rank(it) < rank(upload));
            (upload.seat, Burden { is_spare, time_left: upload.time_left(now) })
        })
    }

    /// Drops a seat's upload for want of room, and returns how many bytes that frees. The seat may be
    /// asked again after a wait, which doubles each time so that the host's other uploads can finish.
    pub fn shed(&mut self, now: Time, seat: Seat) -> u32 {
        if now >= self.ask_again_at {
            self.resting = SeatSet::EMPTY;
            self.back_off = (2 * self.back_off).clamp(BACK_OFF_MIN, BACK_OFF_MAX);
        }
        self.resting.insert(seat);
        self.ask_again_at = now + self.back_off;
        // The archive gets no second chance, and the seat is not to blame.
        for request in self.requests.iter_mut().filter(|it| it.asker == Asker::Archive) {
            (request.since, request.searching_since) = (self.ask_again_at, self.ask_again_at);
        }
        self.stallers.insert(seat);
        self.take(|upload| upload.seat == seat).map_or(0, |upload| upload.len())
    }

    /// Gives up a seat's upload because it has stalled.
    fn give_up(&mut self, seat: Seat) {
        let Some(upload) = self.take(|upload| upload.seat == seat) else { return };
        self.stallers.insert(seat);
        self.failed.entry(upload.header.claim.turn).or_default().insert(seat);
    }

    /// Whether polls will find nothing to do until the next call to `find`.
    pub fn is_idle(&self) -> bool {
        let unwanted =
            self.requests.is_empty() && self.searches.is_empty() && self.archive_writes.is_empty();
        unwanted && self.under_way.is_empty() && self.policy == UploadPolicy::OnDemand
    }

    /// `unsaved` is the votes as they will be once every record so far is saved. A claim must win
    /// there too, so that a leader which can save nothing still heeds the disputes that it hears.
    pub fn poll(&mut self, now: Time, room: &Room, unsaved: &SnapshotVotes) -> Option<RoomEffect> {
        while let Some(overdue) = self.under_way.iter().find(|upload| now >= upload.deadline) {
            self.give_up(overdue.seat);
        }
        // Few seats are asked beside a steady upload, so the archive must be able to try the others if that fails.
        for request in self.requests.iter_mut().filter(|it| it.asker == Asker::Archive) {
            if self.under_way.iter().any(|it| it.is_steady(now)) {
                request.searching_since = request.searching_since.max(now);
            }
        }
        match self.archive_writes.next_step(now, room) {
            Some(Step::Reserve(len)) => return Some(RoomEffect::ReserveForArchive { len }),
            Some(Step::Find(before)) => self.find(now, room, Asker::Archive, before),
            None => {}
        }
        let check = self.under_way.iter_mut().find_map(Upload::check);
        check.or_else(|| self.ask(now, room)).or_else(|| self.answer(now, room, unsaved))
    }

    fn ask(&mut self, now: Time, room: &Room) -> Option<RoomEffect> {
        if self.policy == UploadPolicy::Periodic
            && let Some(winner) = room.winners(TurnNumber::MAX).next()
            && Some(winner.claim.turn) > self.evicted_turn
            && let Some(effect) = self.ask_for(now, room, &winner)
        {
            return Some(effect);
        }
        let mut at = 0;
        while let Some(&before) = self.searches.get(at) {
            match self.missing(now, room, before) {
                Some(winner) => match self.ask_for(now, room, &winner) {
                    Some(effect) => return Some(effect),
                    None => at += 1,
                },
                None if self.requests.iter().any(|it| it.sought == before) => at += 1,
                None => _ = self.searches.remove(at),
            }
        }
        None
    }

    /// Asks for a state that nobody waits for, so one upload at a time will do.
    pub fn ask_one_seat(&mut self, now: Time, room: &Room, state: &Winner) -> Option<RoomEffect> {
        let is_under_way = self.uploads_of(state).next().is_some();
        if is_under_way { None } else { self.ask_for(now, room, state) }
    }

    /// If every attached backer of a state has failed to upload it, lets them be asked again, and says so.
    pub fn try_again(&mut self, state: &Winner) -> bool {
        let present = (state.backers & self.attached) - self.liars;
        let failed = self.failed.get_mut(&state.claim.turn);
        let failed = failed.filter(|it| !present.is_empty() && it.covers(present));
        failed.map(|it| *it = *it - present).is_some()
    }

    pub fn attached(&self) -> SeatSet {
        self.attached
    }

    fn ask_for(&mut self, now: Time, room: &Room, winner: &Winner) -> Option<RoomEffect> {
        let Winner { claim, link, .. } = *winner;
        if claim.len > self.len_max || self.stored(winner).is_some() {
            return None;
        }
        if self.is_in_archive(now, room, winner) {
            let is_due = self.archive_reads.begin(now, claim.turn);
            if is_due || !self.archive_reads.is_slow(now, claim.turn) {
                return is_due.then_some(RoomEffect::ReadFromArchive { claim, link });
            }
        }
        if !self.wants_another_seat(now, winner) {
            return None;
        }
        let seat = (self.askable(now, winner) & self.attached).iter().min_by_key(|&seat| {
            // All else being equal, the seats take turns, since an upload costs bandwidth. A team's are apart.
            let lot = u64::from_le_bytes(link.0).wrapping_mul(u64::from(seat.0) + 1);
            (self.stallers.contains(seat), room.state.lagging.contains(seat), lot)
        })?;
        let is_kept = |turn: &TurnNumber| room.state.snapshot_votes.get(*turn).is_some();
        self.failed.retain(|turn, _| is_kept(turn));
        self.checked.retain(|it| {
            is_kept(&it.header.claim.turn)
                || Some(it.header.claim) == self.newest_uploaded
                || room.state.saves.is_archived(it.header.claim)
        });
        self.under_way.push(Upload {
            seat,
            header: SnapshotHeader { claim, link, packed_len: 0 },
            has_won: room.winners(TurnNumber::MAX).any(|it| it.claim == claim),
            stage: UploadStage::Receiving(Vec::new()),
            asked_at: now,
            progress: Progress::new(now),
            deadline: now + STALL,
        });
        Some(RoomEffect::AskUpload { seat, turn: claim.turn })
    }

    /// Only the uploads of this snapshot count, since a seat that sits on one must hold up no other.
    fn wants_another_seat(&self, now: Time, winner: &Winner) -> bool {
        let uploads = || self.uploads_of(winner);
        let slow = uploads().filter(|it| it.is_slow(now)).count();
        let on_trial_max = match uploads().filter(|it| it.is_steady(now)).count() {
            // As many more are asked as have been slow, so that a crowd of slow ones is soon passed.
            0 => {
                let failed = self.failed.get(&winner.claim.turn).copied().unwrap_or_default();
                (slow + (failed & self.stallers & winner.backers).len()).max(1)
            }
            // That seat may be far slower than it need be. But a host that is short of room wants no spare.
            1 => usize::from(now >= self.ask_again_at),
            _ => 0,
        };
        uploads().count() - slow < on_trial_max
    }

    fn answer(&mut self, now: Time, room: &Room, unsaved: &SnapshotVotes) -> Option<RoomEffect> {
        while let Some(at) = self.requests.iter().enumerate().position(|(at, request)| {
            (at >= REQUESTS_MAX && request.asker != Asker::Archive)
                || !self.keeps_waiting(now, room, request)
        }) {
            let Request { asker, before, .. } = self.requests.remove(at)?;
            let snapshot =
                self.held(room, before).find(|it| unsaved.backing_of(it.header.claim).is_some());
            let snapshot = snapshot.map(|it| StoredSnapshot {
                dissenters: room.state.saves.inherited_dissenters(it.header.claim),
                ..it
            });
            let effect = match asker {
                Asker::Edge { requester, .. } => {
                    Some(RoomEffect::Found { requester, before, snapshot })
                }
                Asker::Archive => self.archive_writes.found(now, room, before, snapshot),
            };
            if effect.is_some() {
                return effect;
            }
        }
        self.requests.iter_mut().find_map(|request| match request.asker {
            Asker::Edge { requester } if now - request.reassured_at >= REASSURE_EVERY => {
                request.reassured_at = now;
                Some(RoomEffect::StillFinding { requester, before: request.before })
            }
            _ => None,
        })
    }

    fn keeps_waiting(&self, now: Time, room: &Room, request: &Request) -> bool {
        if request.asker == Asker::Archive && self.archive_writes.is_overdue(now, request.before) {
            return false;
        }
        if request.asker == Asker::Archive
            && now < request.search_ends()
            && self.may_a_backer_return(now, room, request.sought)
        {
            return true;
        }
        let Some(wanted) = self.missing(now, room, request.sought) else { return false };
        if now - request.since < BRIEF_WAIT {
            return true;
        }
        let held = self.held(room, request.before).next().map(|it| it.header.claim.turn);
        let (deadline, search_ends) =
            (request.deadline(room.spec(), wanted.claim, held), request.search_ends());
        let is_coming = |it: &Upload| it.asked_at < search_ends && it.may_finish_by(now, deadline);
        let can_ask = now < search_ends
            && !(self.askable(now, &wanted) & self.reachable(now, room)).is_empty();
        let is_read_too_slow = self.archive_reads.is_silent(now, wanted.claim.turn)
            && request.could_have_played(now, room.spec(), wanted.claim, held);
        let has_source = can_ask || self.is_in_archive(now, room, &wanted) && !is_read_too_slow;
        // The archive gets no second chance, so it also waits for the host to have room.
        let has_room = wanted.claim.len <= self.len_max || request.asker == Asker::Archive;
        // A seat that is busy with another snapshot is asked for this one next.
        let is_next = |it: &Upload| now < search_ends && self.untried(&wanted).contains(it.seat);
        let mut uploads =
            self.under_way.iter().filter(|it| it.header.claim == wanted.claim || is_next(it));
        now < deadline && (uploads.any(is_coming) || has_source && has_room)
    }

    /// The seats that have only just lost their connection or edge, and are worth waiting for.
    pub fn just_lost(&self, now: Time, room: &Room) -> SeatSet {
        let lost = self.lost_at.iter().filter(|&(_, &at)| now - at < RETURN_WAIT);
        let lost: SeatSet = lost.map(|(&seat, _)| seat).collect();
        lost - self.liars - room.state.roster.left - room.state.attendance.leaving
    }

    /// Whether a seat that has only just been lost has a newer snapshot than the host and the archive do.
    fn may_a_backer_return(&self, now: Time, room: &Room, before: TurnNumber) -> bool {
        let state = &room.state;
        let awaited = self.just_lost(now, room);
        room.winners(before)
            .take_while(|it| self.stored(it).is_none() && !state.saves.is_archived(it.claim))
            .any(|it| !(it.backers & awaited).is_empty())
    }

    /// The newest snapshot that the host may yet get, unless it holds that or a newer one.
    fn missing(&self, now: Time, room: &Room, before: TurnNumber) -> Option<Winner> {
        let best = room.winners(before).find(|winner| {
            self.stored(winner).is_some()
                || self.is_in_archive(now, room, winner)
                || self.uploads_of(winner).next().is_some()
                || !(self.untried(winner) & self.reachable(now, room)).is_empty()
        });
        best.filter(|winner| self.stored(winner).is_none())
    }

    /// The snapshots that the host holds and may serve, newest first.
    fn held(&self, room: &Room, before: TurnNumber) -> impl Iterator<Item = StoredSnapshot> {
        let stands = |it: &SnapshotClaim| {
            it.turn < before && room.state.snapshot_votes.backing_of(*it).is_some()
        };
        let claims =
            room.winners(before).map(|it| it.claim).chain(self.newest_uploaded.filter(stands));
        let stored = |claim| self.checked.iter().copied().find(|it| it.header.claim == claim);
        let mut held = Vec::from_iter(claims.filter_map(stored));
        held.sort_by_key(|it| std::cmp::Reverse(it.header.claim.turn));
        held.into_iter()
    }

    pub fn stored(&self, Winner { claim, .. }: &Winner) -> Option<StoredSnapshot> {
        self.checked.iter().copied().find(|stored| stored.header.claim == *claim)
    }

    fn is_in_archive(&self, now: Time, room: &Room, Winner { claim, .. }: &Winner) -> bool {
        room.state.saves.is_archived(*claim) && !self.archive_reads.is_given_up(now, claim.turn)
    }

    fn uploads_of(&self, winner: &Winner) -> impl Iterator<Item = &Upload> {
        self.under_way.iter().filter(|upload| upload.header.claim == winner.claim)
    }

    /// The seats that are attached, or may be on their way from the last leader.
    fn reachable(&self, now: Time, room: &Room) -> SeatSet {
        match now < self.settled_at {
            true => self.attached | room.state.attendance.connected,
            false => self.attached,
        }
    }

    /// The backers of a snapshot that may still be asked for it.
    fn untried(&self, winner: &Winner) -> SeatSet {
        let failed = self.failed.get(&winner.claim.turn).copied().unwrap_or_default();
        winner.backers - failed - self.liars
    }

    /// Those of them that are free to be asked now.
    fn askable(&self, now: Time, winner: &Winner) -> SeatSet {
        let busy: SeatSet = self.under_way.iter().map(|upload| upload.seat).collect();
        let resting = if now < self.ask_again_at { self.resting } else { SeatSet::EMPTY };
        self.untried(winner) - busy - resting
    }
}

impl Upload {
    fn is(&self, seat: Seat, turn: TurnNumber) -> bool {
        self.seat == seat && self.header.claim.turn == turn
    }

    /// How many of its bytes have arrived.
    fn len(&self) -> u32 {
        match &self.stage {
            UploadStage::Receiving(packed) => packed.len() as u32,
            _ => self.header.packed_len,
        }
    }

    /// Whether it has had its time alone.
    fn is_slow(&self, now: Time) -> bool {
        self.is_receiving() && now - self.asked_at >= HEDGE_AFTER
    }

    fn may_finish_by(&self, now: Time, deadline: Time) -> bool {
        !self.is_slow(now) || self.time_left(now) <= deadline - now
    }

    /// Whether it has had its time alone, and comes at a good rate.
    fn is_steady(&self, now: Time) -> bool {
        self.is_slow(now) && self.progress.is_steady(now, self.len())
    }

    fn time_left(&self, now: Time) -> Duration {
        self.progress.time_left(now, self.len(), self.header.packed_len)
    }

    fn is_receiving(&self) -> bool {
        matches!(self.stage, UploadStage::Receiving(_))
    }

    fn check(&mut self) -> Option<RoomEffect> {
        let UploadStage::Received(packed) = &mut self.stage else { return None };
        let packed = std::mem::take(packed);
        self.stage = UploadStage::Checking;
        Some(RoomEffect::Check { seat: self.seat, header: self.header, packed })
    }
}
