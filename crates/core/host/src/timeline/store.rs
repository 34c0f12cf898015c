//! The timelines that one host holds, and how the replicas of a group keep theirs alike.
//!
//! A leader sends its notes once a second, in numbered batches, and its successor numbers on. A replica
//! that finds a gap in the numbers fetches the sender's timelines. If the sender is the one that is behind, it
//! fetches too. So a timeline lasts as long as one of its replicas keeps running.

use super::data::{Standstill, Timeline};
use super::minutes::MinuteCounts;
use super::note::Note;
use super::recent::RecentMinutes;
use crate::outbox::Outbox;
use crate::wire::{PeerMessage, TimelineMessage};
use ironfield_protocol::{GroupId, MatchId, NodeId, Time};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const SEND_EVERY: Duration = Duration::from_secs(1);

/// A page of timelines takes no more once it has this many seats. It is then encoded in well under a millisecond.
const PAGE_SEATS: usize = 64;

/// How long a page may take. The host then goes on to its next fetch, and asks again later.
const PAGE_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Timelines {
    pub groups: BTreeMap<GroupId, GroupTimelines>,
    /// Only the first is under way, so that a host which has missed everything crowds out no turn.
    fetches: VecDeque<Fetch>,
    asked_at: Option<Time>,
    /// The minutes that this host has counted as a leader: in all, and lately.
    pub counted: MinuteCounts,
    recent: RecentMinutes,
}

#[derive(Default)]
pub struct GroupTimelines {
    pub by_match: FxHashMap<MatchId, Timeline>,
    /// The matches that the group's state lacked at the last tidying, and when the next is due.
    pub unknown: Vec<MatchId>,
    pub tidy_at: Time,
    /// When the last standstill that was noted began.
    pub stood_since: Option<Time>,
    /// Whether this replica has noted, as it was deposed, what the others have yet to be told to fetch.
    has_news: bool,
    /// What its leaders have counted. It outlives their restarts, and the matches.
    recent: RecentMinutes,
    unsent: Vec<(MatchId, Note)>,
    last_batch: u32,
    send_at: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Fetch {
    host: NodeId,
    group: GroupId,
    after: Option<MatchId>,
}

fn send(
    out: &mut Outbox,
    to: impl IntoIterator<Item = NodeId>,
    group: GroupId,
    message: TimelineMessage,
) {
    let message = PeerMessage::Timelines(group, message);
    to.into_iter().for_each(|host| out.peer(host, &message));
}

impl GroupTimelines {
    fn send_minutes(
        &self,
        now: Time,
        id: GroupId,
        to: impl IntoIterator<Item = NodeId>,
        out: &mut Outbox,
    ) {
        send(out, to, id, TimelineMessage::Minutes(self.recent.steps(now).collect()));
    }
}

impl Timelines {
    pub fn get(&self, id: MatchId) -> Option<&Timeline> {
        self.groups.get(&id.group())?.by_match.get(&id)
    }

    /// Takes a note of this host's own, as the match's leader.
    pub fn note(&mut self, now: Time, id: MatchId, note: Note) {
        let group = self.groups.entry(id.group()).or_default();
        // The next leader could only guess when this began, and would put it down to the failover.
        if matches!(note, Note::Absent { .. }) {
            group.send_at = now;
        }
        group.unsent.push((id, note.clone()));
        let counts = group.by_match.entry(id).or_default().apply(note);
        self.count(now, id.group(), counts);
    }

    /// Notes that the match was waiting for a turn when this host ceased to lead it.
    pub(crate) fn note_deposed(&mut self, id: MatchId, standstill: Standstill) {
        let group = self.groups.entry(id.group()).or_default();
        group.by_match.entry(id).or_default().add_standstill(standstill);
        group.has_news = true;
    }

    /// Has the other replicas fetch what only this one knows.
    pub fn share_news(&mut self, id: GroupId, to: impl Iterator<Item = NodeId>, out: &mut Outbox) {
        if self.groups.get_mut(&id).is_some_and(|group| std::mem::take(&mut group.has_news)) {
            send(out, to, id, TimelineMessage::Behind);
        }
    }

    fn count(&mut self, now: Time, group: GroupId, counts: MinuteCounts) {
        self.counted += counts;
        self.recent.add(now, counts);
        self.groups.entry(group).or_default().recent.add(now, counts);
    }

    /// The minutes that this host has counted in the last five.
    pub fn recent(&self, now: Time) -> MinuteCounts {
        self.recent.total(now)
    }

    /// Those that any leader has counted, for each group that this host holds.
    pub fn recent_by_group(&self, now: Time) -> Vec<(GroupId, MinuteCounts)> {
        self.groups.iter().map(|(&id, group)| (id, group.recent.total(now))).collect()
    }

    pub fn is_batch_due(&self, now: Time, id: GroupId) -> bool {
        let has_any =
            |it: &GroupTimelines| !it.by_match.is_empty() || it.recent.steps(now).next().is_some();
        self.groups.get(&id).is_some_and(|it| now >= it.send_at && has_any(it))
    }

    /// Sends the group's new notes. Even an empty batch shows a replica that it has missed some.
    pub fn send_batch(
        &mut self,
        now: Time,
        id: GroupId,
        to: impl Iterator<Item = NodeId>,
        out: &mut Outbox,
    ) {
        let Some(group) = self.groups.get_mut(&id) else { return };
        (group.last_batch, group.send_at) = (group.last_batch.wrapping_add(1), now + SEND_EVERY);
        let room_for_as_many = Vec::with_capacity(group.unsent.len());
        let notes = std::mem::replace(&mut group.unsent, room_for_as_many);
        let to = Vec::from_iter(to);
        group.send_minutes(now, id, to.iter().copied(), out);
        send(out, to, id, TimelineMessage::Batch { number: group.last_batch, notes });
    }

    /// Handles another replica's message about a group that this host holds, and perhaps `leads`.
    pub fn on_message(
        &mut self,
        now: Time,
        (host, id): (NodeId, GroupId),
        message: TimelineMessage,
        leads: bool,
        out: &mut Outbox,
    ) {
        let group = self.groups.entry(id).or_default();
        match message {
            TimelineMessage::Batch { number, notes } => {
                for (id, note) in notes {
                    group.by_match.entry(id).or_default().apply(note);
                }
                // If this host leads next, its first batch must not overtake the old leader's last.
                group.send_at = if leads { group.send_at } else { now + 2 * SEND_EVERY };
                let last = std::mem::replace(&mut group.last_batch, number);
                if number <= last {
                    send(out, [host], id, TimelineMessage::Behind);
                }
                if number != last.wrapping_add(1) {
                    self.fetch_from(host, id);
                }
            }
            TimelineMessage::Minutes(steps) => {
                if group.recent.merge(now, &steps) && !leads {
                    group.send_minutes(now, id, [host], out);
                }
            }
            TimelineMessage::Behind => self.fetch_from(host, id),
            TimelineMessage::Fetch { after } => {
                let mut later =
                    Vec::from_iter(group.by_match.iter().filter(|it| Some(*it.0) > after));
                later.sort_unstable_by_key(|it| it.0);
                let (mut timelines, mut seats) = (Vec::new(), 0);
                while let Some(&(&id, timeline)) =
                    later.get(timelines.len()).filter(|_| seats < PAGE_SEATS)
                {
                    seats += timeline.seats.len().max(1);
                    timelines.push((id, timeline.clone()));
                }
                let is_last = timelines.len() == later.len();
                send(out, [host], id, TimelineMessage::Page { after, timelines, is_last });
            }
            TimelineMessage::Page { after, timelines, is_last } => {
                cov_mark::hit!(timelines_were_fetched);
                let (next, mut counts) = (timelines.last().map(|it| it.0), MinuteCounts::default());
                for (id, timeline) in timelines {
                    counts += group.by_match.entry(id).or_default().merge(timeline);
                }
                if leads {
                    self.count(now, id, counts);
                }
                if let Some(fetch) =
                    self.fetches.pop_front_if(|it| *it == Fetch { host, group: id, after })
                {
                    if !is_last {
                        self.fetches.push_front(Fetch { after: next, ..fetch });
                    }
                    self.ask(now, out);
                }
            }
        }
    }

    fn fetch_from(&mut self, host: NodeId, group: GroupId) {
        let fetch = Fetch { host, group, after: None };
        if !self.fetches.contains(&fetch) {
            self.fetches.push_back(fetch);
        }
    }

    /// Begins a fetch if none is under way, and gives up those that `can_answer` rules out.
    pub fn tend_fetches(
        &mut self,
        now: Time,
        can_answer: impl Fn(NodeId, GroupId) -> bool,
        out: &mut Outbox,
    ) {
        if self.asked_at.is_some_and(|at| now - at < PAGE_TIMEOUT) {
            return;
        }
        if self.asked_at.is_some() {
            self.fetches.rotate_left(1);
        }
        for hopeless in self.fetches.iter().filter(|it| !can_answer(it.host, it.group)) {
            // The next batch then shows a gap again, whoever sends it.
            self.groups.entry(hopeless.group).and_modify(|group| group.last_batch = 0);
        }
        self.fetches.retain(|it| can_answer(it.host, it.group));
        self.ask(now, out);
    }

    fn ask(&mut self, now: Time, out: &mut Outbox) {
        self.asked_at = self.fetches.front().map(|&Fetch { host, group, after }| {
            send(out, [host], group, TimelineMessage::Fetch { after });
            now
        });
    }
}
