//! The leader's half of a match: it hears the seats, decides, and writes one record a tick.
//!
//! Records are saved a little after they are written, so the sequencer keeps its own copy of the
//! match's state and runs ahead of the [`Room`]. Whatever leaves the server is decided on the
//! `Room`, which is saved; that is why some calls take one.

mod draft;
mod inputs;
mod judge;
mod late_reports;
mod lifecycle;
mod recall;
mod row;
mod uploads;

pub use late_reports::{RecallRequest, Recalled};

use crate::record::Note;
use crate::{Room, ballot};
use draft::Draft;
use inputs::Inputs;
use ironfield_protocol::api::Phase;
use ironfield_protocol::client::{Action, SnapshotClaim, SnapshotHeader};
use ironfield_protocol::turn::Event;
use ironfield_protocol::{InputSeq, MatchSpec, Seat, SeatSet, Time, TurnNumber};
use judge::Judge;
use lifecycle::Lifecycle;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use uploads::Uploads;

/// When players are asked for the bytes of a snapshot that won its vote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UploadPolicy {
    /// When someone wants to join from it.
    #[default]
    OnDemand,
    /// As soon as it has won.
    Periodic,
}

/// Something that the sequencer needs done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RoomEffect {
    /// Ask this seat for a snapshot, which is `len` bytes long when unpacked.
    AskUpload { seat: Seat, turn: TurnNumber, len: u32 },
    /// Run [`check_snapshot`](crate::check_snapshot), keep the bytes if they pass, and answer with
    /// [`Sequencer::snapshot_checked`].
    Check { seat: Seat, header: SnapshotHeader, packed: Vec<u8> },
    /// The answer to [`Sequencer::find_snapshot`]: a snapshot that passed its check, or none.
    Found { asker: u64, before: TurnNumber, turn: Option<TurnNumber> },
    /// Run [`RecallRequest::judge`] on another thread, and answer with [`Sequencer::recalled`]. A
    /// request that is not answered is repeated.
    Recall(Arc<RecallRequest>),
}

#[derive(Debug)]
pub struct Sequencer {
    spec: MatchSpec,
    draft: Draft,
    inputs: Inputs,
    lifecycle: Lifecycle,
    judge: Judge,
    uploads: Box<Uploads>,
    /// Nobody is waiting for a snapshot, so most polls need not touch `uploads`.
    uploads_idle: bool,
    /// The first turn of this sequencer's own. A vote cut short by a failover gets its time anew.
    first_turn: TurnNumber,
    snapshot_every: TurnNumber,
    /// No ballot is open, so most ticks need not look at them.
    ballots_settled: bool,
}

impl Sequencer {
    /// `room` must have finished loading, and have applied every record written before.
    pub fn new(room: &Room, now: Time, policy: UploadPolicy) -> Sequencer {
        let spec = room.spec().clone();
        Sequencer {
            draft: Draft::new(room.life.clone()),
            inputs: Inputs::new(&spec, &room.life),
            lifecycle: Lifecycle::new(&room.life, now),
            judge: Judge::new(room),
            uploads: Box::new(Uploads::new(policy, now)),
            uploads_idle: false,
            first_turn: room.turns(),
            snapshot_every: ballot::interval(&spec),
            ballots_settled: false,
            spec,
        }
    }

    /// A connection takes `seat`, and will now send every input that it has not seen saved.
    /// Returns where it should start numbering if it remembers none.
    pub fn attach(&mut self, now: Time, seat: Seat) -> InputSeq {
        if seat.0 >= self.spec.seats {
            return 0;
        }
        let seen_before = self.lifecycle.has_seen(seat);
        self.detach(now, seat);
        self.lifecycle.attach(seat);
        self.uploads.attach(seat);
        self.inputs.restart(seat, &self.draft.life, seen_before)
    }

    pub fn detach(&mut self, now: Time, seat: Seat) {
        if self.lifecycle.attached().contains(seat) {
            self.lifecycle.detach(now, seat);
            self.uploads.detach(seat);
        }
    }

    /// Whatever a seat has no right to do is ignored: the edge has already told its sender why.
    pub fn act(&mut self, now: Time, seat: Seat, action: Action) {
        let life = &self.draft.life;
        if !self.lifecycle.attached().contains(seat) || life.phase == Phase::Ended {
            return;
        }
        match action {
            Action::Input { seq, payload } => {
                if self.lifecycle.admits_input(seat, life) {
                    self.inputs.offer(seat, seq, payload);
                }
            }
            // A seat that has left may still watch, but it has no say about the turns since.
            Action::Report { turn, .. } | Action::Vouch(SnapshotClaim { turn, .. })
                if life.had_left_before(seat, turn) => {}
            Action::Report { turn, hash } => self.judge.hear(seat, turn, hash, life.turns),
            Action::Vouch(claim) => self.vouch(seat, claim),
            Action::Upload { turn, packed_len, offset, bytes } => {
                self.uploads.receive(now, seat, turn, uploads::Chunk { packed_len, offset, bytes });
            }
            Action::CannotUpload { turn } => self.uploads.decline(seat, turn),
            Action::Ready => self.lifecycle.roll().ready.insert(seat),
            Action::WantPause(true) => self.lifecycle.roll().want_pause.insert(seat),
            Action::WantPause(false) => self.lifecycle.roll().want_pause.remove(seat),
            Action::Finish => self.lifecycle.roll().finished.insert(seat),
            Action::Leave => self.lifecycle.leave(seat),
        }
    }

    /// Whether `seat` has had an input with the highest number, and so can have no more.
    pub fn is_out_of_input_numbers(&self, seat: Seat) -> bool {
        self.draft.life.last_seq.get(seat.index()) == Some(&Some(InputSeq::MAX))
    }

    fn vouch(&mut self, seat: Seat, claim: SnapshotClaim) {
        let life = &self.draft.life;
        self.judge.hear(seat, claim.turn, claim.hash, life.turns);
        if life.ballots.get(claim.turn).is_some_and(|ballot| ballot.is_news(seat, claim)) {
            self.draft.note(Note::Vouched(seat, claim));
        }
    }

    /// The matchmaker wants the match over. This is forgotten if the leader fails within a period.
    pub fn request_end(&mut self) {
        self.lifecycle.request_end();
    }

    /// Call once a period, in every phase. Appends one record to `out`, or returns `false`.
    pub fn close(&mut self, now: Time, out: &mut Vec<u8>) -> bool {
        if matches!(self.draft.life.phase, Phase::Loading | Phase::Ended) {
            return false;
        }
        self.judge.file_reports(&mut self.draft);
        self.close_ballots();
        let took_inputs = self.draft.life.phase != Phase::Ending;
        let has_turn =
            self.lifecycle.review(now, &self.spec, self.inputs.waiting(), &mut self.draft);
        if has_turn {
            self.judge.flag(&mut self.draft);
            self.announce_snapshot();
        }
        self.judge.note_unjudged(&mut self.draft);
        if !has_turn {
            return self.draft.finish_without_turn(out);
        }
        self.draft.finish(&self.spec, out, |turn, life| {
            if took_inputs {
                self.inputs.take(turn, life);
            }
        });
        true
    }

    fn announce_snapshot(&mut self) {
        let life = &self.draft.life;
        let due = life.turns > 0 && life.turns.is_multiple_of(self.snapshot_every);
        if due && life.ending.is_none() {
            self.draft.event(Event::SnapshotDue);
            self.ballots_settled = false;
        }
    }

    fn close_ballots(&mut self) {
        while !self.ballots_settled {
            let life = &self.draft.life;
            let electorate = SeatSet::all(self.spec.seats) - life.left;
            let mut open = life.ballots.iter().filter(|ballot| !ballot.closed).peekable();
            self.ballots_settled = open.peek().is_none();
            let ripe = open.find(|ballot| {
                let waited = life.turns - ballot.turn.max(self.first_turn);
                ballot.voters().covers(electorate) || waited > ballot::voting_turns(&self.spec)
            });
            let Some(turn) = ripe.map(|ballot| ballot.turn) else { return };
            drop(open);
            self.draft.note(Note::BallotClosed(turn));
        }
    }

    /// Looks for the newest snapshot of a turn below `before`. [`RoomEffect::Found`] answers, at the
    /// latest on the first poll a second from now.
    pub fn find_snapshot(&mut self, now: Time, room: &Room, asker: u64, before: TurnNumber) {
        self.uploads.find(now, room, asker, before);
        self.uploads_idle = false;
    }

    pub fn snapshot_checked(&mut self, _now: Time, turn: TurnNumber, seat: Seat, ok: bool) {
        self.uploads.checked(turn, seat, ok);
    }

    /// The caller no longer holds the bytes of this snapshot.
    pub fn snapshot_evicted(&mut self, turn: TurnNumber) {
        self.uploads.evicted(turn);
    }

    /// The answer to [`RoomEffect::Recall`].
    pub fn recalled(&mut self, _now: Time, answer: Recalled) {
        self.judge.recalled(answer, self.draft.life.turns);
    }

    /// A [`RoomEffect::Recall`] met a damaged segment, which is being fetched from a peer.
    pub fn recall_failed(&mut self, now: Time) {
        self.judge.recall.failed(now);
    }

    /// Call until it returns `None`, after every other call but an input's.
    pub fn poll(&mut self, now: Time, room: &Room) -> Option<RoomEffect> {
        self.poll_within(now, room, u32::MAX)
    }

    /// The total size of the snapshots that are being uploaded or checked.
    pub fn upload_len(&self) -> u32 {
        if self.uploads_idle { 0 } else { self.uploads.len_under_way() }
    }

    /// As [`Sequencer::poll`], but asks for no snapshot larger than `upload_len_max`.
    pub fn poll_within(
        &mut self,
        now: Time,
        room: &Room,
        upload_len_max: u32,
    ) -> Option<RoomEffect> {
        let room_effect = self.judge.poll(now, room);
        if room_effect.is_some() || self.uploads_idle {
            return room_effect;
        }
        self.uploads.len_max = upload_len_max;
        let room_effect = self.uploads.poll(now, room);
        self.uploads_idle = self.uploads.is_idle();
        room_effect
    }
}
