//! Gets the bytes of a winning snapshot from one of its backers, and answers those who want one.
//!
//! One seat is asked at first. While no upload finishes, another backer is asked beside it every
//! `HEDGE_AFTER`, and the first to finish wins. So the fastest backer decides how long a snapshot
//! takes, and a slow seat cannot hold it up. A seat has one upload at a time, of no more than the
//! length that was voted on. None of this is saved: a new leader just asks again.

use super::RoomEffect;
use super::lifecycle::RECONNECT_GRACE;
use crate::ballot::Ballot;
use crate::{Room, UploadPolicy, snapshot};
use ironfield_protocol::client::{SnapshotClaim, SnapshotHeader};
use ironfield_protocol::{Seat, SeatSet, Time, TurnNumber};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// How long an asker waits for an upload before it gets an older snapshot or none.
const ASKER_PATIENCE: Duration = Duration::from_millis(900);

/// Edges ask once for all their clients, so a cell has far fewer. Any more do not wait.
const ASKERS_MAX: usize = 256;

/// Snapshots being sought at once: one for players, one for delayed spectators, and fallbacks.
const WISHES_MAX: usize = 4;

/// An upload may be silent for this long, and behind the least rate by this much.
const STALL: Duration = Duration::from_millis(1500);
const BYTES_PER_S_MIN: u32 = 32 * 1024;

/// How long the uploads under way have to themselves before another seat is asked as well. Less
/// would often make several players pay for one snapshot.
const HEDGE_AFTER: Duration = Duration::from_secs(2);

/// The check runs on another thread, behind whatever else is queued there.
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Chunk<'a> {
    pub packed_len: u32,
    pub offset: u32,
    pub bytes: &'a [u8],
}

#[derive(Debug)]
pub(super) struct Uploads {
    policy: UploadPolicy,
    /// No larger snapshot is asked for just now. A wish for one waits.
    pub len_max: u32,
    /// Until then, backers that are not attached may be on their way from the last leader.
    settled_at: Time,
    attached: SeatSet,
    /// Seats that sent wrong bytes are not asked again; those that stalled or were overtaken are
    /// asked last.
    liars: SeatSet,
    stallers: SeatSet,
    failed: BTreeMap<TurnNumber, SeatSet>,
    checked: BTreeMap<TurnNumber, SnapshotClaim>,
    /// In the order in which they were asked for.
    under_way: Vec<Upload>,
    askers: VecDeque<Asker>,
    /// The `before` of recent askers. The search goes on after they have been answered.
    wishes: Vec<TurnNumber>,
}

#[derive(Debug)]
struct Upload {
    seat: Seat,
    header: SnapshotHeader,
    stage: Stage,
    asked_at: Time,
    deadline: Time,
}

#[derive(Debug)]
enum Stage {
    Receiving(Vec<u8>),
    Received(Vec<u8>),
    Checking,
}

#[derive(Clone, Copy, Debug)]
struct Asker {
    name: u64,
    before: TurnNumber,
    deadline: Time,
}

impl Uploads {
    pub fn new(policy: UploadPolicy, now: Time) -> Uploads {
        Uploads {
            policy,
            len_max: u32::MAX,
            settled_at: now + RECONNECT_GRACE,
            attached: SeatSet::EMPTY,
            liars: SeatSet::EMPTY,
            stallers: SeatSet::EMPTY,
            failed: BTreeMap::new(),
            checked: BTreeMap::new(),
            under_way: Vec::new(),
            askers: VecDeque::new(),
            wishes: Vec::new(),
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

    pub fn find(&mut self, now: Time, room: &Room, name: u64, before: TurnNumber) {
        let asker = Asker { name, before, deadline: now + ASKER_PATIENCE };
        if self.askers.len() < ASKERS_MAX {
            self.askers.push_back(asker);
        } else {
            self.askers.push_front(Asker { deadline: now, ..asker });
        }
        // Askers who want the same ballot make one wish.
        let newest = room.life.ballots.iter().rev().find(|b| b.turn < before && b.closed);
        if let Some(before) = newest.map(|ballot| ballot.turn + 1)
            && !self.wishes.contains(&before)
            && self.wishes.len() < WISHES_MAX
        {
            self.wishes.push(before);
        }
    }

    pub fn receive(&mut self, now: Time, seat: Seat, turn: TurnNumber, chunk: Chunk) {
        let Some(upload) = self.under_way.iter_mut().find(|u| u.is(seat, turn)) else { return };
        let Stage::Receiving(packed) = &mut upload.stage else { return };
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
            upload.stage = Stage::Received(std::mem::take(packed));
            upload.deadline = now + CHECK_TIMEOUT;
        } else {
            let earned = Duration::from_secs(packed.len() as u64) / BYTES_PER_S_MIN;
            upload.deadline = now.min(upload.asked_at + earned) + STALL;
        }
    }

    pub fn decline(&mut self, seat: Seat, turn: TurnNumber) {
        if self.take(|upload| upload.is(seat, turn) && upload.is_receiving()).is_some() {
            self.failed.entry(turn).or_default().insert(seat);
        }
    }

    pub fn checked(&mut self, turn: TurnNumber, seat: Seat, ok: bool) {
        match self.take(|u| u.is(seat, turn) && matches!(u.stage, Stage::Checking)) {
            Some(upload) if ok => self.accept(upload),
            // Too late to say for which claim: the caller's bytes for that turn are now unknown.
            None if ok => self.evicted(turn),
            _ => self.liars.insert(seat),
        }
    }

    /// Notes a snapshot that passed its check, and gives up the other uploads of it.
    fn accept(&mut self, winner: Upload) {
        let claim = winner.header.claim;
        self.checked.insert(claim.turn, claim);
        self.stallers.remove(winner.seat);
        while let Some(loser) = self.take(|u| u.header.claim == claim && u.is_receiving()) {
            if loser.asked_at < winner.asked_at {
                self.stallers.insert(loser.seat);
            }
        }
    }

    fn take(&mut self, which: impl Fn(&Upload) -> bool) -> Option<Upload> {
        self.under_way.iter().position(which).map(|at| self.under_way.remove(at))
    }

    pub fn evicted(&mut self, turn: TurnNumber) {
        self.checked.remove(&turn);
    }

    pub fn len_under_way(&self) -> u32 {
        self.under_way.iter().map(|upload| upload.header.claim.len).sum()
    }

    /// If so, polls will find nothing to do until the next `find`.
    pub fn is_idle(&self) -> bool {
        let unwanted = self.askers.is_empty() && self.wishes.is_empty();
        unwanted && self.under_way.is_empty() && self.policy == UploadPolicy::OnDemand
    }

    pub fn poll(&mut self, now: Time, room: &Room) -> Option<RoomEffect> {
        while let Some(upload) = self.take(|upload| now >= upload.deadline) {
            self.stallers.insert(upload.seat);
            self.failed.entry(upload.header.claim.turn).or_default().insert(upload.seat);
        }
        let check = self.under_way.iter_mut().find_map(Upload::check);
        check.or_else(|| self.ask(now, room)).or_else(|| self.answer(now, room))
    }

    fn ask(&mut self, now: Time, room: &Room) -> Option<RoomEffect> {
        let is_slow =
            |upload: &Upload| upload.is_receiving() && now - upload.asked_at >= HEDGE_AFTER;
        if !self.under_way.iter().all(is_slow) {
            return None;
        }
        if self.policy == UploadPolicy::Periodic
            && let Some(ballot) = winners(room, TurnNumber::MAX).next()
            && let Some(room_effect) = self.ask_for(now, room, ballot)
        {
            return Some(room_effect);
        }
        let mut at = 0;
        while let Some(&before) = self.wishes.get(at) {
            match self.best(now, room, before).filter(|ballot| !self.is_checked(ballot)) {
                Some(ballot) => match self.ask_for(now, room, ballot) {
                    Some(room_effect) => return Some(room_effect),
                    None => at += 1,
                },
                None => _ = self.wishes.remove(at),
            }
        }
        None
    }

    fn ask_for(&mut self, now: Time, room: &Room, ballot: &Ballot) -> Option<RoomEffect> {
        let (claim, _) = ballot
            .winner()
            .filter(|(claim, _)| claim.len <= self.len_max && !self.is_checked(ballot))?;
        let busy: SeatSet = self.under_way.iter().map(|upload| upload.seat).collect();
        let seat = ((self.untried(ballot) & self.attached) - busy).iter().min_by_key(|&seat| {
            // All else being equal, seats take turns: an upload costs a player bandwidth.
            let rota = seat.0.wrapping_add(ballot.link.0[0]) % room.spec().seats;
            (self.stallers.contains(seat), room.life.lagging.contains(seat), rota)
        })?;
        let is_kept = |turn: &TurnNumber| room.life.ballots.get(*turn).is_some();
        self.failed.retain(|turn, _| is_kept(turn));
        self.checked.retain(|turn, _| is_kept(turn));
        self.under_way.push(Upload {
            seat,
            header: SnapshotHeader { claim, link: ballot.link, packed_len: 0 },
            stage: Stage::Receiving(Vec::new()),
            asked_at: now,
            deadline: now + STALL,
        });
        Some(RoomEffect::AskUpload { seat, turn: ballot.turn, len: claim.len })
    }

    fn answer(&mut self, now: Time, room: &Room) -> Option<RoomEffect> {
        let at = self.askers.iter().position(|asker| {
            now >= asker.deadline
                || self.best(now, room, asker.before).is_none_or(|best| self.is_checked(best))
        })?;
        let Asker { name, before, .. } = self.askers.remove(at)?;
        let turn = winners(room, before).find(|b| self.is_checked(b)).map(|ballot| ballot.turn);
        Some(RoomEffect::Found { asker: name, before, turn })
    }

    /// The newest snapshot that is here or may yet be had.
    fn best<'a>(&self, now: Time, room: &'a Room, before: TurnNumber) -> Option<&'a Ballot> {
        let reachable =
            if now < self.settled_at { room.life.roll.connected } else { SeatSet::EMPTY };
        winners(room, before).find(|ballot| {
            self.is_checked(ballot)
                || self.under_way.iter().any(|upload| upload.header.claim.turn == ballot.turn)
                || !(self.untried(ballot) & (self.attached | reachable)).is_empty()
        })
    }

    fn is_checked(&self, ballot: &Ballot) -> bool {
        ballot.winner().is_some_and(|(claim, _)| self.checked.get(&ballot.turn) == Some(&claim))
    }

    fn untried(&self, ballot: &Ballot) -> SeatSet {
        let failed = self.failed.get(&ballot.turn).copied().unwrap_or_default();
        ballot.winner().map_or(SeatSet::EMPTY, |(_, backers)| backers - failed - self.liars)
    }
}

/// The ballots below `before` whose winner is not too large, newest first.
fn winners(room: &Room, before: TurnNumber) -> impl Iterator<Item = &Ballot> {
    room.life.ballots.iter().rev().filter(move |ballot| {
        ballot.turn < before
            && ballot.winner().is_some_and(|(claim, _)| claim.len <= room.spec().snapshot_bytes_max)
    })
}

impl Upload {
    fn is(&self, seat: Seat, turn: TurnNumber) -> bool {
        self.seat == seat && self.header.claim.turn == turn
    }

    fn is_receiving(&self) -> bool {
        matches!(self.stage, Stage::Receiving(_))
    }

    fn check(&mut self) -> Option<RoomEffect> {
        let Stage::Received(packed) = &mut self.stage else { return None };
        let packed = std::mem::take(packed);
        self.stage = Stage::Checking;
        Some(RoomEffect::Check { seat: self.seat, header: self.header, packed })
    }
}
