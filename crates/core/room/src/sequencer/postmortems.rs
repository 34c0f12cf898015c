//! Opens a postmortem for a divergence, records its evidence, and closes it.

use crate::Room;
use crate::postmortems::{EvidenceId, EvidenceKind, Postmortems};
use crate::record::Note;
use crate::sequencer::Sequencer;
use crate::sequencer::effects::RoomEffect;
use crate::sequencer::evidence::{Collection, ROUND};
use crate::vote_hashes::count;
use ironfield_protocol::api::Phase;
use ironfield_protocol::format::Needs;
use ironfield_protocol::{Seat, StateHash, Time, TurnNumber, parts};
use std::time::Duration;

const GIVEN_UP_AFTER: Duration = Duration::from_secs(600);

/// How long a side's other seats have to give their parts, once one has.
const ANSWERS_WITHIN: Duration = Duration::from_secs(10);

impl Sequencer {
    /// Notes what follows from the flags of the turn being written, and returns whether it must ask for a snapshot.
    pub(super) fn review_flags(&mut self, now: Time) -> bool {
        if self.record.flags().next().is_none() {
            return false;
        }
        let Some(needs) = Needs::met_by_scope() else { return false };
        let (state, none) = (&self.record.state, Postmortems::default());
        let state_turn = (self.snapshot_every > 0 && state.ending.is_none()).then_some(state.turns);
        // An outvoted seat reloads from the next snapshot. A liar can at most double their number.
        let may_hasten = state.snapshot_votes.has_room_for_an_early_one(self.snapshot_every);
        let mut wants_snapshot = false;
        for flag in Vec::from_iter(self.record.flags().cloned()) {
            let postmortems = self.record.state.postmortems.as_deref().unwrap_or(&none);
            let (news, outvoted) = (postmortems.after(&flag, state_turn), postmortems.outvoted);
            wants_snapshot |= may_hasten && !flag.minority.is_empty();
            if let Some((postmortem, suspects)) = news {
                wants_snapshot |= postmortem.state_turn == state_turn;
                for id in postmortems.missing(&postmortem) {
                    if self.collections.iter().all(|it| it.id != id) {
                        self.collections.push(Collection::new(now, id));
                    }
                }
                self.uploads_idle = false;
                self.record.note(Note::Postmortem(needs, Box::new(postmortem), suspects));
            }
            if !outvoted.covers(flag.minority) {
                self.record.note(Note::Outvoted(needs, flag.minority));
            }
        }
        wants_snapshot && state_turn.is_some()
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
        self.collections.retain(|it| now - it.since < GIVEN_UP_AFTER);
        let mut due = self.collections.iter_mut().filter(|it| it.due <= now);
        due.find_map(|it| it.poll(now, room, &mut self.uploads))
    }

    /// Takes the answer to a [`RoomEffect::ArchiveEvidence`].
    pub fn evidence_archived(&mut self, now: Time, needs: Needs<2>, id: EvidenceId, is_safe: bool) {
        let Some(at) = self.collections.iter().position(|it| it.id == id) else { return };
        if !is_safe {
            let collection = &mut self.collections[at];
            return collection.due = now + ROUND.max((now - collection.since) / 4);
        }
        self.collections.remove(at);
        if self.record.state.phase != Phase::Ended {
            self.record.note(Note::EvidenceArchived(needs, id));
        }
    }
}
