//! Gets the bytes of a winning snapshot from one of the seats that backed it, and answers the edges
//! that ask for a snapshot.
//!
//! One seat is asked at first. Until an upload finishes, another backer is asked as well every
//! `HEDGE_AFTER`, and the first to finish wins. So the fastest backer decides how long a snapshot
//! takes, and a slow seat cannot hold it up. A seat has one upload at a time, of no more than the
//! length that was voted on. None of this is saved: a new leader simply asks again.

use super::RoomEffect;
use super::lifecycle::RECONNECT_GRACE;
use crate::snapshot_vote::{SnapshotVote, SnapshotVotes};
use crate::{Room, UploadPolicy, snapshot};
use ironfield_protocol::client::SnapshotHeader;
use ironfield_protocol::upstream::StoredSnapshot;
use ironfield_protocol::{PackedDigest, Seat, SeatSet, Time, TurnNumber};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// How long a request waits for an upload before it is answered with an older snapshot, or none.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(900);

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

/// One piece of an upload.
pub(super) struct Chunk<'a> {
    pub packed_len: u32,
    pub offset: u32,
    pub bytes: &'a [u8],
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
    /// The seats that sent wrong bytes. They are not asked again.
    liars: SeatSet,
    /// The seats whose upload stalled or was overtaken. They are asked last.
    stallers: SeatSet,
    /// For each snapshot, the seats that could not upload it.
    failed: BTreeMap<TurnNumber, SeatSet>,
    /// The snapshots whose bytes passed their check, and which the host still holds.
    checked: BTreeMap<TurnNumber, StoredSnapshot>,
    /// The uploads in progress, in the order in which they were asked for.
    under_way: Vec<Upload>,
    requests: VecDeque<Request>,
    /// The `before` of recent requests. The search for a snapshot goes on after its request has
    /// timed out, so that the next request finds it. There is at most one for each vote, newest first.
    searches: Vec<TurnNumber>,
}

#[derive(Debug)]
struct Upload {
    seat: Seat,
    header: SnapshotHeader,
    stage: UploadStage,
    asked_at: Time,
    deadline: Time,
}

#[derive(Debug)]
enum UploadStage {
    Receiving(Vec<u8>),
    Received(Vec<u8>),
    Checking,
}

/// An edge's request for the newest snapshot of a turn below `before`.
#[derive(Clone, Copy, Debug)]
struct Request {
    requester: u64,
    before: TurnNumber,
    deadline: Time,
}

impl Uploads {
    pub fn new(policy: UploadPolicy, now: Time) -> Uploads {
        Uploads {
            policy,
            len_max: u32::MAX,
            settled_at: now + RECONNECT_GRACE,
            resting: SeatSet::EMPTY,
            ask_again_at: now,
            back_off: Duration::ZERO,
            attached: SeatSet::EMPTY,
            liars: SeatSet::EMPTY,
            stallers: SeatSet::EMPTY,
            failed: BTreeMap::new(),
            checked: BTreeMap::new(),
            under_way: Vec::new(),
            requests: VecDeque::new(),
            searches: Vec::new(),
        }
    }

    pub fn attach(&mut self, seat: Seat) {
        self.attached.insert(seat);
        self.failed.values_mut().for_each(|seats| seats.remove(seat));
    }

    pub fn detach(&mut self, seat: Seat) {
        self.attached.remove(seat);
        if self.take(|upload| upload.seat == seat && upload.is_receiving()).is_some() {
            self.stallers.insert(seat);
        }
    }

    pub fn find(&mut self, now: Time, room: &Room, requester: u64, before: TurnNumber) {
        let request = Request { requester, before, deadline: now + REQUEST_TIMEOUT };
        if self.requests.len() < REQUESTS_MAX {
            self.requests.push_back(request);
        } else {
            self.requests.push_front(Request { deadline: now, ..request });
        }
        // Requests that want the same snapshot share one search.
        let newest =
            room.state.snapshot_votes.iter().rev().find(|b| b.turn < before && b.is_closed());
        if let Some(before) = newest.map(|vote| vote.turn + 1)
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

    /// Notes a snapshot that passed its check, and gives up the other uploads of it.
    fn accept(&mut self, winner: Upload, name: PackedDigest) {
        let claim = winner.header.claim;
        self.checked.insert(claim.turn, StoredSnapshot { header: winner.header, name });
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
        self.checked.retain(|_, stored| stored.name != name);
    }

    pub fn len_under_way(&self) -> u32 {
        self.under_way.iter().map(Upload::len).sum()
    }

    /// For each upload that is still arriving, its seat, and its bytes times its age in milliseconds.
    pub fn burdens(&self, now: Time) -> impl Iterator<Item = (Seat, u64)> {
        let arriving = self.under_way.iter().filter(|upload| upload.is_receiving());
        arriving
            .map(move |it| (it.seat, u64::from(it.len()) * (now - it.asked_at).as_millis() as u64))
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
        let unwanted = self.requests.is_empty() && self.searches.is_empty();
        unwanted && self.under_way.is_empty() && self.policy == UploadPolicy::OnDemand
    }

    /// `unsaved` is the votes as they will be once every record so far is saved. A claim must win
    /// there too, so that a leader which can save nothing still heeds the disputes that it hears.
    pub fn poll(&mut self, now: Time, room: &Room, unsaved: &SnapshotVotes) -> Option<RoomEffect> {
        while let Some(overdue) = self.under_way.iter().find(|upload| now >= upload.deadline) {
            self.give_up(overdue.seat);
        }
        let check = self.under_way.iter_mut().find_map(Upload::check);
        check.or_else(|| self.ask(now, room)).or_else(|| self.answer(now, room, unsaved))
    }

    fn ask(&mut self, now: Time, room: &Room) -> Option<RoomEffect> {
        if self.policy == UploadPolicy::Periodic
            && let Some(vote) = winners(room, TurnNumber::MAX).next()
            && let Some(effect) = self.ask_for(now, room, vote)
        {
            return Some(effect);
        }
        let mut at = 0;
        while let Some(&before) = self.searches.get(at) {
            match self.best(now, room, before).filter(|vote| !self.is_checked(vote)) {
                Some(vote) => match self.ask_for(now, room, vote) {
                    Some(effect) => return Some(effect),
                    None => at += 1,
                },
                None => _ = self.searches.remove(at),
            }
        }
        None
    }

    fn ask_for(&mut self, now: Time, room: &Room, vote: &SnapshotVote) -> Option<RoomEffect> {
        let is_slow =
            |upload: &Upload| upload.is_receiving() && now - upload.asked_at >= HEDGE_AFTER;
        // A seat that sits on one snapshot must hold up no other.
        if !self.under_way.iter().filter(|it| it.header.claim.turn == vote.turn).all(is_slow) {
            return None;
        }
        let (claim, _) = vote
            .winner()
            .filter(|(claim, _)| claim.len <= self.len_max && !self.is_checked(vote))?;
        let busy: SeatSet = self.under_way.iter().map(|upload| upload.seat).collect();
        let busy = if now < self.ask_again_at { busy | self.resting } else { busy };
        let seat = ((self.untried(vote) & self.attached) - busy).iter().min_by_key(|&seat| {
            // All else being equal, the seats upload in rotation, since an upload costs bandwidth.
            let rotation = seat.0.wrapping_add(vote.link.0[0]) % room.spec().seats;
            (self.stallers.contains(seat), room.state.lagging.contains(seat), rotation)
        })?;
        let is_kept = |turn: &TurnNumber| room.state.snapshot_votes.get(*turn).is_some();
        self.failed.retain(|turn, _| is_kept(turn));
        self.checked.retain(|turn, _| is_kept(turn));
        self.under_way.push(Upload {
            seat,
            header: SnapshotHeader { claim, link: vote.link, packed_len: 0 },
            stage: UploadStage::Receiving(Vec::new()),
            asked_at: now,
            deadline: now + STALL,
        });
        Some(RoomEffect::AskUpload { seat, turn: vote.turn })
    }

    fn answer(&mut self, now: Time, room: &Room, unsaved: &SnapshotVotes) -> Option<RoomEffect> {
        let at = self.requests.iter().position(|request| {
            now >= request.deadline
                || self.best(now, room, request.before).is_none_or(|best| self.is_checked(best))
        })?;
        let Request { requester, before, .. } = self.requests.remove(at)?;
        let mut held = winners(room, before).filter_map(|vote| self.stored(vote));
        let snapshot = held.find(|stored| unsaved.is_winner(stored.header.claim));
        Some(RoomEffect::Found { requester, before, snapshot })
    }

    /// The vote of the newest snapshot that the host holds or may yet get.
    fn best<'a>(&self, now: Time, room: &'a Room, before: TurnNumber) -> Option<&'a SnapshotVote> {
        let reachable =
            if now < self.settled_at { room.state.attendance.connected } else { SeatSet::EMPTY };
        winners(room, before).find(|vote| {
            self.is_checked(vote)
                || self.under_way.iter().any(|upload| upload.header.claim.turn == vote.turn)
                || !(self.untried(vote) & (self.attached | reachable)).is_empty()
        })
    }

    /// The bytes that the host holds of the vote's present winner.
    fn stored(&self, vote: &SnapshotVote) -> Option<StoredSnapshot> {
        let (claim, _) = vote.winner()?;
        self.checked.get(&vote.turn).copied().filter(|stored| stored.header.claim == claim)
    }

    fn is_checked(&self, vote: &SnapshotVote) -> bool {
        self.stored(vote).is_some()
    }

    /// The backers of a vote's winner that may still be asked for it.
    fn untried(&self, vote: &SnapshotVote) -> SeatSet {
        let failed = self.failed.get(&vote.turn).copied().unwrap_or_default();
        vote.winner().map_or(SeatSet::EMPTY, |(_, backers)| backers - failed - self.liars)
    }
}

/// The votes on turns below `before` that have a winner which is not too large, newest first.
fn winners(room: &Room, before: TurnNumber) -> impl Iterator<Item = &SnapshotVote> {
    room.state.snapshot_votes.iter().rev().filter(move |vote| {
        vote.turn < before
            && vote.winner().is_some_and(|(claim, _)| claim.len <= room.spec().snapshot_bytes_max)
    })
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
