//! Describes a match for the API and for the archive. Any replica can, since a sealed group has no leader.

use crate::api::call::Recording;
use crate::context::Context;
use crate::group::history::Turns;
use crate::group::state::{Hosted, State};
use crate::interface::Job;
use crate::storage::segments::Loss;
use ironfield_protocol::api::{MatchStatus, Phase};
use ironfield_protocol::{NodeId, frame};
use std::time::Duration;

impl Hosted {
    /// The phase that the match's status shows.
    pub fn phase(&self) -> Phase {
        match self.room.phase() {
            _ if self.cut_off.is_some() => Phase::CutOff,
            Phase::Ended if self.held.is_some() => Phase::Ending,
            phase => phase,
        }
    }

    /// The match's status, as this host reports it.
    pub fn status(&self, replicas: &[NodeId], cx: &Context) -> MatchStatus {
        let mut status = MatchStatus {
            id: self.id,
            label: self.label.clone(),
            spec: self.room.spec().clone(),
            leader: Some(cx.me()),
            replicas: replicas.into(),
            turns_lost: cx.segments.has_lost_turns(self.id, &cx.cell),
            room: self.room.status(),
            policy: self.room.policy(),
            result: Some(self.room.result()),
            held: self.held.is_some(),
            cut_off: None,
            other_history: self.lifted.iter().flat_map(|it| it.other_history.iter()).collect(),
            suspended: self.room.is_suspended(),
            parent: self.room.parent(),
            archived_snapshots: self.room.archived_snapshots(),
        };
        status.room.phase = self.phase();
        if status.held && self.room.is_ended() {
            // Its last turns may be a deposed leader's, so it has no result yet.
            status.room.final_hashes.clear();
            status.result.iter_mut().for_each(|result| result.agreement = None);
        }
        if let Some(cut_off) = self.cut_off.clone() {
            status.cut(cut_off);
        }
        status
    }
}

impl Turns<'_> {
    /// Where all of the match's turns are, for making its replay.
    pub fn recording(self, status: MatchStatus) -> Box<Recording> {
        let (segments, mut tail) = (self.history.cold_segments().collect(), Vec::new());
        self.in_memory_from(0).for_each(|turn| frame::put_bytes(&mut tail, turn));
        Box::new(Recording { status, segments, tail: tail.into() })
    }
}

impl Context {
    /// Begins to archive a match, which [`Done::Archived`](crate::Done::Archived) answers.
    ///
    /// Returns false if it cannot begin yet: the uploader has no slot or is backing off, or some of the
    /// match's turns are missing and nobody has accepted that.
    pub fn archive(&mut self, state: &State, hosted: &Hosted, replicas: &[NodeId]) -> bool {
        let age = || {
            let ended_unix_s = hosted.room.result().ended_unix_s.filter(|&it| it > 0);
            Duration::from_secs(ended_unix_s.map_or(0, |it| self.unix_s.saturating_sub(it)))
        };
        let may_begin = self.segments.loss(hosted.id) != Some(Loss::Unresolved)
            && self.uploader.begin_result(self.now, hosted.id, age);
        if may_begin {
            let status = hosted.status(replicas, self);
            self.out.job(Job::Archive(state.turns(hosted).recording(status)));
        }
        may_begin
    }
}
