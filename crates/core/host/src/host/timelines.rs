//! A host's part in its matches' timelines: sending notes, noticing standstills, tidying and answering the API.

use crate::api::call::{Refusal, Reply, TimelineCopy};
use crate::group::state::Hosted;
use crate::host::replicas::Replica;
use crate::host::state::Host;
use crate::timeline::data::{Standstill, Timeline};
use crate::timeline::roster::Roster;
use crate::wire::TimelineMessage;
use ironfield_protocol::{GroupId, MatchId, NodeId};
use std::time::Duration;

/// A timeline is dropped once its match has been missing twice, this far apart. Notes may come ahead of their match.
const TIDY_EVERY: Duration = Duration::from_secs(20);

impl Host {
    pub(super) fn tend_timelines(&mut self) {
        let (cx, now) = (&mut self.cx, self.last_tick);
        for group in self.replicas.active() {
            let id = group.consensus.group;
            if group.leader().is_some() && cx.timelines.is_batch_due(now, id) {
                group.send_notes(cx);
            }
            let Some(since) = group.idle_since(now) else { continue };
            let since_ms = cx.unix_ms_at(since);
            let timelines = cx.timelines.groups.entry(id).or_default();
            if timelines.stood_since.replace(since) != Some(since) {
                for (_, hosted) in group.state.rooms().filter(|(_, it)| it.expects_turns()) {
                    let timeline = timelines.by_match.entry(hosted.id).or_default();
                    let (turn, turn_hz) = (hosted.room.turns(), hosted.room.spec().turn_hz);
                    timeline.add_standstill(Standstill::new(since_ms, turn, turn_hz, None));
                }
            }
        }
        let can_answer =
            |host, id| !cx.cell.is_silent(now, host) && self.replicas.get(id).is_some();
        cx.timelines.tend_fetches(now, can_answer, &mut cx.out);

        // One group at a time, since this visits its rooms.
        let groups = &mut cx.timelines.groups;
        let due = groups.iter_mut().filter(|(_, it)| it.tidy_at <= now);
        let Some((&id, timelines)) = due.min_by_key(|(_, it)| it.tidy_at) else { return };
        timelines.tidy_at = now + TIDY_EVERY;
        match self.replicas.get(id).map(Replica::state) {
            None => drop(groups.remove(&id)),
            Some(None) => {}
            Some(Some(state)) => {
                let is_unknown = |id: &MatchId| state.find(*id).is_err();
                for id in timelines.unknown.drain(..).filter(is_unknown) {
                    timelines.by_match.remove(&id);
                }
                timelines.unknown.extend(timelines.by_match.keys().copied().filter(is_unknown));
            }
        }
    }

    pub(super) fn on_timeline_message(
        &mut self,
        from: NodeId,
        id: GroupId,
        message: TimelineMessage,
    ) {
        let (cx, leads) = (&mut self.cx, self.replicas.leader(id).is_some());
        // A message shows that this host is no longer cut off.
        if let Some(group) = self.replicas.get(id).and_then(Replica::active) {
            let others = group.consensus.members.all().filter(|&host| host != cx.config.id);
            cx.timelines.share_news(id, others, &mut cx.out);
        }
        cx.timelines.on_message(cx.now, (from, id), message, leads, &mut cx.out);
    }

    /// This host's copy of a match's timeline. For tests.
    pub fn timeline(&self, id: MatchId) -> Option<Timeline> {
        match self.copy_timeline(id) {
            Ok(Reply::Timeline(copy)) => Some(copy.timeline),
            _ => None,
        }
    }

    /// Any replica answers, since a timeline is wanted most when its match has no leader.
    pub(super) fn copy_timeline(&self, id: MatchId) -> Result<Reply, Refusal> {
        let replica = self.replicas.get(id.group());
        let hosted = match replica.and_then(Replica::state).map(|state| state.find(id)) {
            Some(Err(Refusal::Archived)) => return Err(Refusal::Archived),
            found => found.and_then(Result::ok),
        };
        let timeline = self.cx.timelines.get(id).cloned().or(hosted.map(|_| Timeline::default()));
        let mut timeline = timeline.ok_or(Refusal::NoSuchMatch)?;
        timeline.roster = hosted.map(|(_, Hosted { room, .. })| {
            Box::new(Roster::new(room.spec(), room.turns(), room.result_of_own_turns()))
        });
        let active = replica.and_then(Replica::active).zip(hosted);
        let standing = active.map(|(group, (_, hosted))| group.standing_since_ms(hosted, &self.cx));
        let (is_well, standing_since_ms) = (standing == Some(None), standing.flatten());
        Ok(Reply::Timeline(Box::new(TimelineCopy { timeline, standing_since_ms, is_well })))
    }
}
