//! Gets the parts and the state of each side of a postmortem from its seats into the archive.
//!
//! The turn that holds the flag also asks for a snapshot. So every seat vouches for its state, whichever side
//! it is on, and a side's state is uploaded and checked like any snapshot. No turn waits for any of this.

use super::effects::RoomEffect;
use super::uploads::Uploads;
use crate::Room;
use crate::postmortems::{EvidenceId, EvidenceKind};
use crate::sequencer::effects::Evidence;
use crate::snapshot_vote::Winner;
use crate::vote_hashes::everyone;
use ironfield_protocol::api::SideParts;
use ironfield_protocol::parts::Part;
use ironfield_protocol::{SeatSet, Time};
use std::time::Duration;

/// For how long a leader asks the seats, and for how long it then waits for an upload or for the archive.
const ASKED_FOR: Duration = Duration::from_secs(60);

/// The time between two rounds of asking, or two tries at the archive.
pub(super) const ROUND: Duration = Duration::from_secs(2);

/// How often the seats that have all failed to upload a state are asked again.
const UPLOAD_RETRIES_MAX: u8 = 2;

/// The search for one piece of evidence. It ends with the leader's term.
#[derive(Debug)]
pub(super) struct Collection {
    pub(super) id: EvidenceId,
    pub(super) since: Time,
    /// When to go on. It is `NEVER` while the archive has the evidence.
    pub(super) due: Time,
    /// The seats that have been asked for their parts in the round that began at `round_began`.
    asked: SeatSet,
    round_began: Time,
    pub(super) answers: Vec<(Vec<Part>, SeatSet)>,
    pub(super) answers_close_at: Time,
    upload_retries: u8,
}

impl Collection {
    pub(super) fn new(now: Time, id: EvidenceId) -> Collection {
        Collection {
            id,
            since: now,
            due: now,
            asked: SeatSet::EMPTY,
            round_began: now,
            answers: Vec::new(),
            answers_close_at: Time::NEVER,
            upload_retries: 0,
        }
    }

    /// The searches that earlier leaders left unfinished.
    pub fn unfinished(room: &Room, now: Time) -> Vec<Collection> {
        let postmortems = room.state.postmortems.as_deref().filter(|_| !room.is_ended());
        let missing =
            postmortems.into_iter().flat_map(|it| it.all.iter().flat_map(|one| it.missing(one)));
        missing.map(|id| Collection::new(now, id)).collect()
    }

    /// Only what is saved counts here, so that the archive gets nothing about a flag that is then lost.
    pub(super) fn poll(
        &mut self,
        now: Time,
        room: &Room,
        uploads: &mut Uploads,
    ) -> Option<RoomEffect> {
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
        self.due = Time::NEVER;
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
