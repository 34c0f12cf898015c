//! Opens postmortems, and gets each side's parts and state from its seats into the archive.
//!
//! The turn that holds the flag also asks for a snapshot. So every seat vouches for its state, whichever side
//! it is on, and a side's state is uploaded and checked like any snapshot. No turn waits for any of this.

use super::uploads::Uploads;
use super::{RoomEffect, Sequencer};
use crate::Room;
use crate::postmortems::{EvidenceId, EvidenceKind, Postmortems};
use crate::record::Note;
use crate::saves::Winner;
use crate::vote_hashes::{count, everyone};
use ironfield_protocol::api::{Phase, SideParts};
use ironfield_protocol::format::Needs;
use ironfield_protocol::parts::{self, Part};
use ironfield_protocol::upstream::StoredSnapshot;
use ironfield_protocol::{Seat, SeatSet, StateHash, Time, TurnNumber};
use std::time::Duration;

/// For how long a leader asks the seats, and for how long it then waits for an upload, or for an archive that has
/// taken the match itself.
const ASKED_FOR: Duration = Duration::from_secs(60);
const GIVEN_UP_AFTER: Duration = Duration::from_secs(600);

/// The time between two rounds of asking, or two tries at the archive.
const ROUND: Duration = Duration::from_secs(2);
const RETRIES_APART_MAX: Duration = Duration::from_secs(30);

/// How long a side's other seats have to give their parts, once one has.
const ANSWERS_WITHIN: Duration = Duration::from_secs(10);

/// How often the seats that have all failed to upload a state are asked again.
const UPLOAD_RETRIES_MAX: u8 = 2;

/// What a side has given.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Evidence {
    Parts(SideParts),
    /// A state whose bytes the host holds, and the seats that vouch for it.
    State(StoredSnapshot, SeatSet),
}

/// The search for one piece of evidence. It ends with the leader's term.
#[derive(Debug)]
pub(super) struct Collection {
    id: EvidenceId,
    since: Time,
    /// When to go on. It is `NEVER` while the archive has the evidence.
    due: Time,
    /// The seats that have been asked for their parts in the round that began at `round_began`.
    asked: SeatSet,
    round_began: Time,
    answers: Vec<(Vec<Part>, SeatSet)>,
    answers_close_at: Time,
    upload_retries: u8,
    /// Whether the evidence was there to be archived when it was last due.
    is_in_hand: bool,
    /// When the archive took the ended match, and so showed that it works.
    match_archived_at: Time,
}

impl Collection {
    fn new(now: Time, id: EvidenceId) -> Collection {
        Collection {
            id,
            since: now,
            due: now,
            asked: SeatSet::EMPTY,
            round_began: now,
            answers: Vec::new(),
            answers_close_at: Time::NEVER,
            upload_retries: 0,
            is_in_hand: false,
            match_archived_at: Time::NEVER,
        }
    }

    /// Evidence in hand has no other copy, so it outlasts any outage of the archive.
    fn is_given_up(&self, now: Time) -> bool {
        now - if self.is_in_hand { self.match_archived_at } else { self.since } >= GIVEN_UP_AFTER
    }

    /// The searches that earlier leaders left unfinished.
    pub fn unfinished(room: &Room, now: Time) -> Vec<Collection> {
        let postmortems = room.state.postmortems.as_deref().filter(|_| !room.is_ended());
        let missing =
            postmortems.into_iter().flat_map(|it| it.all.iter().flat_map(|one| it.missing(one)));
        missing.map(|id| Collection::new(now, id)).collect()
    }

    /// Only what is saved counts here, so that the archive gets nothing about a flag that is then lost.
    fn poll(&mut self, now: Time, room: &Room, uploads: &mut Uploads) -> Option<RoomEffect> {
        self.is_in_hand = false;
        let postmortem = room.state.postmortems.as_ref()?.get(self.id.turn)?;
        let seats = postmortem.sides.iter().find(|side| side.hash == self.id.side)?.seats;
        let may_ask = now - self.since < ASKED_FOR && !room.is_ended();
        let evidence = match self.id.kind {
            EvidenceKind::Parts => match self.agreed_parts(now, seats) {
                Some(parts) => Evidence::Parts(parts),
                None if may_ask => return self.ask_for_parts(now, seats & uploads.attached()),
                None => return None,
            },
            EvidenceKind::State => {
                let vote = room.state.snapshot_votes.get(postmortem.state_turn?)?;
                let state = vote.state_of(seats, room.spec())?;
                match uploads.stored(&state) {
                    Some(stored) => Evidence::State(stored, state.backers),
                    None if may_ask => return self.ask_for_state(now, room, &state, uploads),
                    None => return None,
                }
            }
        };
        (self.due, self.is_in_hand) = (Time::NEVER, true);
        Some(RoomEffect::ArchiveEvidence(self.id, Box::new(evidence)))
    }

    /// The list that most of the side give, so that one seat with the right hash cannot point at a wrong part.
    fn agreed_parts(&self, now: Time, side: SeatSet) -> Option<SideParts> {
        let (parts, seats) = self.answers.iter().max_by_key(|(_, seats)| seats.len())?;
        let is_settled = 2 * seats.len() > side.len()
            || everyone(&self.answers).covers(side)
            || now >= self.answers_close_at;
        is_settled.then(|| SideParts { seats: *seats, hashes: parts.clone() })
    }

    fn ask_for_parts(&mut self, now: Time, seats: SeatSet) -> Option<RoomEffect> {
        // Ever more seldom, since a game that has no parts never answers.
        if now - self.round_began >= ROUND.max((self.round_began - self.since) / 2) {
            (self.round_began, self.asked) = (now, everyone(&self.answers));
        }
        let seat = (seats - self.asked).iter().next()?;
        self.asked.insert(seat);
        Some(RoomEffect::AskParts { seat, turn: self.id.turn })
    }

    fn ask_for_state(
        &mut self,
        now: Time,
        room: &Room,
        state: &Winner,
        uploads: &mut Uploads,
    ) -> Option<RoomEffect> {
        // A request is lost if it meets a player between connections.
        if self.upload_retries < UPLOAD_RETRIES_MAX && uploads.try_again(state) {
            (self.upload_retries, self.due) = (self.upload_retries + 1, now + ROUND);
            return None;
        }
        uploads.ask_one_seat(now, room, state)
    }
}

impl Sequencer {
    /// Notes what follows from the flags of the turn being written, and returns whether it must ask for a snapshot.
    pub(super) fn review_flags(&mut self, now: Time) -> bool {
        if self.record.flags().next().is_none() {
            return false;
        }

        let (state, none) = (&self.record.state, Postmortems::default());
        let state_turn = (self.snapshot_every > 0 && state.ending.is_none()).then_some(state.turns);
        // An outvoted seat reloads from the next snapshot. A liar can at most double their number.
        let may_hasten = state.snapshot_votes.has_room_for_an_early_one(self.snapshot_every);
        let mut wants_snapshot = false;
        for flag in Vec::from_iter(self.record.flags().cloned()) {
            let postmortems = self.record.state.postmortems.as_deref().unwrap_or(&none);
            let first_turn = |seat| self.record.state.roster.occupied_from(seat);
            let (news, outvoted) =
                (postmortems.after(&flag, state_turn, first_turn), postmortems.outvoted);
            wants_snapshot |= may_hasten && !flag.minority.is_empty();
            if let Some((postmortem, suspects)) = news {
                wants_snapshot |= postmortem.state_turn == state_turn;
                for id in postmortems.missing(&postmortem) {
                    if self.collections.iter().all(|it| it.id != id) {
                        self.collections.push(Collection::new(now, id));
                    }
                }
                self.uploads_idle = false;
                self.record.note(Note::Postmortem(Box::new(postmortem), suspects));
            }
            let source = |seat, hash| self.detector.source(flag.turn, seat, hash);
            if let Some(needs) = Needs::met_by(self.record.format)
                && let Some(senders) = self.record.state.new_senders(&flag, source)
            {
                self.record.note(Note::Senders(needs, Box::new(senders)));
            }
            if !outvoted.covers(flag.minority) {
                self.record.note(Note::Outvoted(flag.minority));
            }
        }
        wants_snapshot && state_turn.is_some()
    }

    /// Whether the seat's state of `turn` would be taken for that of its earlier game, which is on a side of a postmortem.
    pub(super) fn would_pass_for_evidence(&self, seat: Seat, turn: TurnNumber) -> bool {
        self.record.state.postmortems.iter().flat_map(|it| &it.all).any(|it| {
            it.state_turn == Some(turn)
                && self.detector.new_games.get(&seat) > Some(&it.turn)
                && it.sides.iter().any(|side| side.seats.contains(seat))
        })
    }

    /// Takes a seat's answer to [`RoomEffect::AskParts`]. Only its first counts.
    pub fn report_parts(
        &mut self,
        now: Time,
        seat: Seat,
        turn: TurnNumber,
        hash: StateHash,
        parts: &[u8],
    ) {
        let id = EvidenceId { turn, side: hash, kind: EvidenceKind::Parts };
        let postmortem = self.record.state.postmortems.as_ref().and_then(|it| it.get(turn));
        let mut sides = postmortem.iter().flat_map(|it| &it.sides);
        if sides.any(|side| side.hash == hash && side.seats.contains(seat))
            && let Some(collection) = self.collections.iter_mut().find(|it| it.id == id)
            && let Some(parts) = parts::decode(parts)
        {
            count(&mut collection.answers, seat, parts);
            collection.answers_close_at = collection.answers_close_at.min(now + ANSWERS_WITHIN);
        }
    }

    pub(super) fn collect_evidence(&mut self, now: Time, room: &Room) -> Option<RoomEffect> {
        self.collections.retain(|it| !it.is_given_up(now));
        let mut due = self.collections.iter_mut().filter(|it| it.due <= now);
        due.find_map(|it| it.poll(now, room, &mut self.uploads))
    }

    /// Whether to release the match would lose evidence that its seats have given.
    pub fn holds_evidence(&self) -> bool {
        self.collections.iter().any(|it| it.is_in_hand || !it.answers.is_empty())
    }

    /// Notes that the archive has taken the ended match, so that it will take the evidence too.
    pub fn match_archived(&mut self, now: Time) {
        for collection in &mut self.collections {
            collection.match_archived_at = now;
            // No more answers can come.
            collection.answers_close_at = collection.answers_close_at.min(now);
        }
    }

    /// Takes the answer to a [`RoomEffect::ArchiveEvidence`].
    pub fn evidence_archived(&mut self, now: Time, id: EvidenceId, is_safe: bool) {
        let Some(at) = self.collections.iter().position(|it| it.id == id) else { return };
        if !is_safe {
            let collection = &mut self.collections[at];
            let failing = now - collection.since;
            return collection.due = now + (failing / 4).clamp(ROUND, RETRIES_APART_MAX);
        }
        self.collections.remove(at);
        if self.record.state.phase != Phase::Ended {
            self.record.note(Note::EvidenceArchived(id));
        }
    }
}
