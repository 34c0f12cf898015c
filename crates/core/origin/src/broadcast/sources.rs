//! Where a broadcast's files come from: the edge while the match is on its replicas, and then its replay.

use super::{Broadcast, End, Purpose};
use crate::tail::{Gathered, Tail};
use crate::view::View;
use crate::{Context, Effect, Refusal, Replay, ViewId};
use ironfield_protocol::broadcast::{CONTENTS_BYTES_MAX, Chunk, File, Offer, Stage};
use ironfield_protocol::client::{CloseReason, ServerMessage, Start, TURNS_LOST, turns_kept};
use ironfield_protocol::frame::{self, Malformed};
use ironfield_protocol::limits::{SERVER_FRAME_MAX, WITHDRAWALS_KEPT};
use ironfield_protocol::turn::Turn;
use ironfield_protocol::{PackedDigest, Time, TurnNumber};
use std::task::Poll;
use std::time::Duration;

const DIAL_AGAIN_AFTER: Duration = Duration::from_millis(200);
const FIND_REPLAY_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// The edge confirms with the leader that a snapshot stands. That holds for this long.
const OFFER_GOOD_FOR: Duration = Duration::from_secs(1);
/// A player may have to upload a snapshot each time that the edge is asked for it. So a newer one is looked for only
/// as often as the present one would come at this rate.
const SOUGHT_BYTES_PER_S: u32 = 1 << 20;
const END_GOOD_FOR: Duration = Duration::from_secs(2);
/// An edge tells of an end only once it has lifted the spectators' delay, which takes no longer than this.
const END_TOLD_WITHIN: Duration = Duration::from_secs(5);

/// What reading an old chunk counts as, besides its bytes.
const READ_COST_BYTES: usize = 64 << 10;

impl Broadcast {
    /// How many turns the head names, and whether that is all.
    pub(super) fn progress(&mut self, cx: &mut Context) -> Poll<(TurnNumber, Stage)> {
        if let Some(end) = self.end.take_if(|end| cx.now >= end.good_until) {
            (self.tail, self.end_awaited_until) = (None, cx.now + END_TOLD_WITHIN);
            // The edge had nothing last time, and may take longer to say so again than a request waits.
            if end.is_from_replay {
                self.find_replay(cx);
            }
        }
        if let Some(end) = self.end {
            return Poll::Ready((end.turns, end.stage));
        }
        // This asks for no turn. Its `Welcome` says where the tail should begin.
        self.dial(Purpose::Tail, Start::Turn(TurnNumber::MAX), cx);
        if cx.now < self.end_awaited_until {
            return Poll::Pending;
        }
        let live = self.tail.as_mut().zip(self.spec.as_ref());
        let turns = live.and_then(|(tail, spec)| tail.head(cx.now, spec));
        turns.map_or(Poll::Pending, |turns| Poll::Ready((turns, Stage::Live)))
    }

    pub(super) fn fresh_offer(&mut self, cx: &mut Context) -> Poll<Option<Offer>> {
        self.standing_offer(cx.now)
            .map_or_else(|| self.confirmed_offer(cx), |it| Poll::Ready(Some(it)))
    }

    /// The offer, if the edge need not be asked for it. While turns come, so would its withdrawal.
    fn standing_offer(&self, now: Time) -> Option<Offer> {
        let (offer, tail, spec) = (self.offer?, self.tail.as_ref()?, self.spec.as_ref()?);
        let (header, age) = (offer.header, now - self.offered_at?);
        let votes_until = |turn: TurnNumber| turn.checked_div(spec.snapshot_every_turns);
        let may_be_outdated = votes_until(tail.next.saturating_sub(1))
            > votes_until(header.claim.turn)
            && age >= Duration::from_secs(header.packed_len.into()) / SOUGHT_BYTES_PER_S;
        (self.end.is_none() && !tail.is_quiet(now, spec) && !may_be_outdated).then_some(offer)
    }

    /// The offer that the edge has just made.
    pub(super) fn confirmed_offer(&mut self, cx: &mut Context) -> Poll<Option<Offer>> {
        if self.is_from_replay() {
            return Poll::Ready(None);
        }
        if cx.now < self.offer_good_until {
            return Poll::Ready(self.offer);
        }
        self.dial(Purpose::Offer, Start::Snapshot { before: TurnNumber::MAX }, cx);
        Poll::Pending
    }

    /// Gets the parts of the offer again, since others have taken their room.
    pub(super) fn refetch(&mut self, offer: Offer, cx: &mut Context) {
        let is_asking = self.views.contains_key(&Purpose::OldSnapshot);
        if !is_asking && cx.now >= self.dial_at && !cx.refetching.is_spent(cx.now) {
            cx.refetching.spend(cx.now, offer.header.packed_len as usize);
            let turn = offer.header.claim.turn;
            (self.old_snapshot, self.refetched) = (Some(turn), Some(offer));
            self.dial(Purpose::OldSnapshot, Start::Snapshot { before: turn + 1 }, cx);
        }
    }

    /// Gets the parts of the snapshot of `turn`, if the match still has it. Anybody may name any turn, so
    /// only one is asked for at a time, and at most one a second.
    pub(super) fn fetch_old_snapshot(&mut self, turn: TurnNumber, cx: &mut Context) -> Poll<()> {
        // The first part is the first to be evicted.
        let is_first = |it| matches!(it, File::Part { turn: of, index: 0, .. } if of == turn);
        let is_asking = self.views.contains_key(&Purpose::OldSnapshot);
        let is_recent = cx.now < self.old_snapshot_at;
        let was_denied = !is_asking && is_recent && self.old_snapshot == Some(turn);
        if was_denied || self.withdrawn.contains(&turn) || cx.files.has(self.id, is_first) {
            return Poll::Ready(());
        }
        if !is_asking && !is_recent {
            self.old_snapshot = Some(turn);
            self.dial(Purpose::OldSnapshot, Start::Snapshot { before: turn + 1 }, cx);
        }
        Poll::Pending
    }

    /// Begins to read an old chunk, unless another is being read.
    pub(super) fn begin_read(&mut self, chunk: Chunk, cx: &mut Context) {
        if self.reading.is_some() || cx.now < self.dial_at {
            return;
        }
        self.reading = Some(Gathered::new(chunk));
        self.spend(READ_COST_BYTES, cx);
        if self.is_from_replay() {
            cx.effects.push_back(Effect::ReadReplay(self.id, chunk));
        } else {
            self.dial(Purpose::OldTurns, Start::Turn(chunk.first), cx);
        }
    }

    pub fn finish_read(&mut self, chunk: Chunk, read: Result<Vec<u8>, Refusal>, cx: &mut Context) {
        if self.reading.as_ref().is_some_and(|it| it.chunk == chunk) {
            self.hang_up(Purpose::OldTurns, cx);
        }
        match read {
            Ok(contents) => _ = cx.files.add(self.id, File::Turns(chunk), &contents),
            Err(why) => self.refuse_waiters(why, cx, |file| file == File::Turns(chunk)),
        }
    }

    pub fn replay_found(&mut self, replay: Result<Replay, Refusal>, cx: &mut Context) {
        self.find_replay_at = cx.now + FIND_REPLAY_AGAIN_AFTER;
        match replay {
            _ if self.tail.is_some() => {}
            // A replay lists no withdrawals, so it would cost every viewer its snapshot.
            Ok(Replay { is_archived: false, .. }) if !self.is_gone_from_edge => {}
            Ok(Replay { spec, turns, stage, .. }) => {
                self.hang_up(Purpose::Tail, cx);
                let good_until =
                    if stage == Stage::Ended { Time::NEVER } else { cx.now + END_GOOD_FOR };
                self.end = Some(End { turns, stage, is_from_replay: true, good_until });
                (self.spec, self.dial_at) = (Some(spec), cx.now);
            }
            Err(why @ (Refusal::NoSuchMatch | Refusal::TurnsLost)) => {
                self.refuse_waiters(why, cx, |_| true)
            }
            Err(_) => {}
        }
    }

    fn is_from_replay(&self) -> bool {
        self.end.is_some_and(|end| end.is_from_replay)
    }

    fn dial(&mut self, purpose: Purpose, start: Start, cx: &mut Context) {
        if cx.now >= self.dial_at {
            self.views.entry(purpose).or_insert_with(|| View::dial(self.id, start, cx));
        }
    }

    fn hang_up(&mut self, purpose: Purpose, cx: &mut Context) {
        if let Some(view) = self.views.remove(&purpose) {
            view.close(cx);
        }
        match purpose {
            Purpose::Tail => {}
            Purpose::Offer => self.download = None,
            Purpose::OldSnapshot => (self.old_download, self.refetched) = (None, None),
            Purpose::OldTurns => self.reading = None,
        }
    }

    fn view(&mut self, id: ViewId) -> Option<(Purpose, &mut View)> {
        self.views.iter_mut().find(|(_, view)| view.id == id).map(|(&purpose, it)| (purpose, it))
    }

    pub(super) fn lose_silent_views(&mut self, cx: &mut Context) {
        while let Some(view) = self.views.values().find(|view| view.is_silent(cx.now)) {
            self.lose(view.id, cx);
        }
    }

    /// Gives up a connection that has failed. The next request that needs it makes another.
    pub fn lose(&mut self, id: ViewId, cx: &mut Context) {
        let Some((purpose, _)) = self.view(id) else { return };
        self.hang_up(purpose, cx);
        self.dial_at = cx.now + DIAL_AGAIN_AFTER;
        if purpose == Purpose::Tail {
            self.tail = None;
            // As an edge does after a hold, since the hosts may have lost turns.
            cx.files.forget(self.id, |file| matches!(file, File::Turns(_)));
            self.find_replay(cx);
        }
    }

    fn find_replay(&mut self, cx: &mut Context) {
        if cx.now >= self.find_replay_at {
            self.find_replay_at = Time::NEVER;
            cx.effects.push_back(Effect::FindReplay(self.id));
        }
    }

    pub fn received(&mut self, id: ViewId, bytes: &[u8], cx: &mut Context) {
        if self.read_frames(id, bytes, cx).is_err() {
            self.lose(id, cx);
        }
    }

    fn read_frames(&mut self, id: ViewId, bytes: &[u8], cx: &mut Context) -> Result<(), Malformed> {
        let Some((purpose, view)) = self.view(id) else { return Ok(()) };
        view.heard_at = cx.now;
        let mut joined = std::mem::take(&mut view.partial);
        joined.extend_from_slice(bytes);
        let mut rest = &joined[..];
        while let Some((_, view)) = self.view(id) {
            let Some(body) = frame::take(&mut rest, SERVER_FRAME_MAX)? else {
                view.partial = rest.to_vec();
                break;
            };
            self.read_message(purpose, frame::decode(body)?, cx)?;
        }
        Ok(())
    }

    fn read_message(
        &mut self,
        purpose: Purpose,
        message: ServerMessage,
        cx: &mut Context,
    ) -> Result<(), Malformed> {
        match (purpose, message) {
            (_, ServerMessage::Withdrawn { turn }) => self.withdraw(turn, cx),
            (Purpose::Tail, ServerMessage::Welcome(welcome)) if self.tail.is_none() => {
                let tail = Tail::new(cx.now, &welcome.spec, welcome.head);
                self.hang_up(purpose, cx);
                self.views.insert(purpose, View::dial(self.id, Start::Turn(tail.next), cx));
                (self.spec, self.tail) = (Some(welcome.spec), Some(tail));
                (self.is_gone_from_edge, self.offered_at) = (false, None);
            }
            (Purpose::Tail, ServerMessage::Turn(turn)) => {
                let number = Turn::parse(turn)?.number();
                let tail = self.tail.as_mut().filter(|tail| tail.next == number);
                tail.ok_or(Malformed::BadMessage)?.push(cx.now, turn);
            }
            (Purpose::Tail, ServerMessage::Bye { why: CloseReason::Ended, detail }) => {
                let (turns, stage) = match turns_kept(detail) {
                    Some(kept) => (kept, Stage::CutOff),
                    None => (self.tail.as_ref().ok_or(Malformed::BadMessage)?.next, Stage::Ended),
                };
                let good_until = cx.now + END_GOOD_FOR;
                self.end = Some(End { turns, stage, is_from_replay: false, good_until });
                self.has_seen_end = true;
                self.hang_up(purpose, cx);
            }
            (Purpose::Tail, ServerMessage::Bye { why, detail }) => {
                let are_lost = detail.starts_with(TURNS_LOST);
                self.is_gone_from_edge = why == CloseReason::NoSuchMatch || are_lost;
                self.lost_at = self.tail.as_ref().filter(|_| are_lost).map(|tail| tail.next);
                return Err(Malformed::BadMessage);
            }
            (Purpose::OldTurns, ServerMessage::Turn(turn)) => self.read_old_turn(turn, cx)?,
            (Purpose::OldTurns, ServerMessage::Bye { detail, .. })
                if detail.starts_with(TURNS_LOST)
                    && let Some(reading) = &self.reading =>
            {
                self.finish_read(reading.chunk, Err(Refusal::TurnsLost), cx);
            }
            (Purpose::Offer, message) => self.read_for_offer(message, cx)?,
            (Purpose::OldSnapshot, message) => self.read_old_snapshot(message, cx)?,
            (_, ServerMessage::Bye { .. }) => return Err(Malformed::BadMessage),
            _ => {}
        }
        Ok(())
    }

    fn read_old_turn(&mut self, turn: &[u8], cx: &mut Context) -> Result<(), Malformed> {
        self.spend(turn.len(), cx);
        let number = Turn::parse(turn)?.number();
        let reading = self.reading.as_mut().filter(|reading| reading.next == number);
        let reading = reading.ok_or(Malformed::BadMessage)?;
        if let (chunk, Some(contents)) = (reading.chunk, reading.push(turn)) {
            self.finish_read(chunk, Ok(contents), cx);
        }
        Ok(())
    }

    fn read_for_offer(
        &mut self,
        message: ServerMessage,
        cx: &mut Context,
    ) -> Result<(), Malformed> {
        self.offer = match message {
            ServerMessage::Snapshot(header) if self.offer.is_some_and(|it| it.header == header) => {
                self.offer
            }
            ServerMessage::Snapshot(header) => {
                self.download = Some((header, Vec::new()));
                return Ok(());
            }
            ServerMessage::Chunk(piece) => match self.take_piece(Purpose::Offer, piece, cx)? {
                None => return Ok(()),
                whole => whole,
            },
            ServerMessage::Welcome(welcome) if welcome.head == 0 => None,
            ServerMessage::Turn(_) | ServerMessage::Bye { why: CloseReason::Ended, .. } => None,
            ServerMessage::Bye { detail, .. } if detail.starts_with(TURNS_LOST) => None,
            ServerMessage::Bye { .. } => return Err(Malformed::BadMessage),
            _ => return Ok(()),
        };
        (self.offered_at, self.offer_good_until) = (Some(cx.now), cx.now + OFFER_GOOD_FOR);
        self.hang_up(Purpose::Offer, cx);
        Ok(())
    }

    fn read_old_snapshot(
        &mut self,
        message: ServerMessage,
        cx: &mut Context,
    ) -> Result<(), Malformed> {
        let fetched = match message {
            ServerMessage::Snapshot(header) if Some(header.claim.turn) == self.old_snapshot => {
                self.old_download = Some((header, Vec::new()));
                return Ok(());
            }
            ServerMessage::Chunk(piece) => {
                if self.refetched.is_none() {
                    self.spend(piece.len(), cx);
                }
                match self.take_piece(Purpose::OldSnapshot, piece, cx)? {
                    None => return Ok(()),
                    whole => whole,
                }
            }
            ServerMessage::Snapshot(_) | ServerMessage::Turn(_) | ServerMessage::Bye { .. } => None,
            _ => return Ok(()),
        };
        // Nobody has those bytes any more, or another seat has packed the state in its own way.
        if self.refetched.is_some() && self.refetched == self.offer && fetched != self.offer {
            (self.offer, self.offer_good_until) = (fetched, Time::ZERO);
        }
        self.old_snapshot_at = cx.now + OFFER_GOOD_FOR;
        self.hang_up(Purpose::OldSnapshot, cx);
        Ok(())
    }

    /// Adds a piece to a snapshot that is being downloaded. Once it is whole, makes its parts and returns its offer.
    fn take_piece(
        &mut self,
        purpose: Purpose,
        piece: &[u8],
        cx: &mut Context,
    ) -> Result<Option<Offer>, Malformed> {
        let download =
            if purpose == Purpose::Offer { &mut self.download } else { &mut self.old_download };
        let (header, packed) = download.as_mut().ok_or(Malformed::BadMessage)?;
        packed.extend_from_slice(piece);
        if packed.len() < header.packed_len as usize {
            return Ok(None);
        }
        // The tail may have told of that while this connection's bytes were on their way.
        if self.withdrawn.contains(&header.claim.turn) {
            return Err(Malformed::BadMessage);
        }
        let offer = Offer { header: *header, name: PackedDigest::of(packed) };
        for (part, contents) in offer.parts().zip(packed.chunks(CONTENTS_BYTES_MAX)) {
            cx.files.add(self.id, part, contents);
        }
        Ok(Some(offer))
    }

    fn withdraw(&mut self, withdrawn: TurnNumber, cx: &mut Context) {
        if self.withdrawn.contains(&withdrawn) {
            return;
        }
        if self.withdrawn.len() == WITHDRAWALS_KEPT {
            self.withdrawn.remove(0);
        }
        self.withdrawn.push(withdrawn);
        cx.files.forget(self.id, |it| matches!(it, File::Part { turn, .. } if turn == withdrawn));
        if self.offer.take_if(|offer| offer.header.claim.turn == withdrawn).is_some() {
            self.offer_good_until = Time::ZERO;
        }
    }
}
