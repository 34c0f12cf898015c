//! What one host knows of the feed in a bucket, so that it asks the bucket only what the hosts cannot say.

use crate::heads::{
    FinishedStreams, Head, Heads, HeadsReport, PAGE_EVENTS, Positions, Reliable, Stream, Unread,
};
use crate::identity::renewal::Proof;
use crate::identity::state::{CellView, Identity};
use crate::keeper::Keeper;
use crate::name::Name;
use crate::standing::Standing;
use crate::survey::{Backlog, NextBatches};
use fastrand::Rng;
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, Digest, NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// While anybody reads the feed, one host of the cell lists its streams this often.
const CHECK_EVERY: Duration = Duration::from_secs(65);

/// After any change in this, the bucket may have batches of which no host that counts has heard.
#[derive(PartialEq)]
pub struct Situation {
    standing: Standing,
    moves: u64,
    format: Format,
    inherited: Vec<CellId>,
    hosts: BTreeSet<(NodeId, bool, String, String)>,
    doubts: u64,
}

/// Which of the bucket's streams a reader must list, to find those that have no head here.
pub enum Streams {
    None,
    /// Those of this cell, for [`Tracker::untold`].
    Own,
    /// The same, but the reader relies on the listing, so the bucket must then show its mark.
    OwnInPlace,
    All,
}

/// Wherever a method takes `swept_before`, that is [`Custodian::feed_swept_before`](crate::Custodian::feed_swept_before).
pub struct Tracker {
    writing: Stream,
    stream: u64,
    /// How often the archive had moved, when this began.
    moves: u64,
    heads: Heads,
    finished: FinishedStreams,
    /// The streams that the last look at the whole feed found. Some services list a stream that is empty.
    found: BTreeSet<Stream>,
    /// How things stood before that look.
    looked_in: Option<Situation>,
    /// How often another look has been called for.
    doubts: u64,
    checked_at: Option<Time>,
    rng: Rng,
}

impl Tracker {
    pub(crate) fn new(cell: CellId, moves: u64, mut rng: Rng) -> Tracker {
        let (heads, finished, found, looked_in, doubts, checked_at) = Default::default();
        let stream = rng.u64(1..);
        Tracker {
            writing: (stream, cell),
            stream,
            moves,
            heads,
            finished,
            found,
            looked_in,
            doubts,
            checked_at,
            rng,
        }
    }

    /// Begins anew if the archive has moved, and returns whether it has.
    pub(crate) fn follow_move(&mut self, moves: u64) -> bool {
        let has_moved = moves != self.moves;
        if has_moved {
            let new = Tracker::new(self.writing.1, moves, self.rng.fork());
            *self = Tracker { writing: self.writing, doubts: self.doubts + 1, ..new };
        }
        has_moved
    }

    /// The stream that this host should write.
    pub fn stream(&self) -> u64 {
        self.stream
    }

    /// Notes the one that its archiver does write. That is the former until its last batch is done.
    pub fn note_writing(&mut self, stream: u64) {
        self.writing.0 = stream;
    }

    pub fn heads(&self) -> &Heads {
        &self.heads
    }

    /// Takes a host's word that it has stored a batch.
    pub fn hear(&mut self, stream: u64, head: Head) {
        self.heads.merge([((stream, self.writing.1), head)]);
    }

    /// One of the batches that were stored last.
    pub fn latest(&self) -> Option<Proof> {
        let (&(stream, owner), head) = self.heads.0.iter().max_by_key(|it| it.1.unix_s)?;
        Some((Name::batch(self.writing.1, owner, stream, head.newest), head.unix_s))
    }

    /// Calls for another look at the whole feed.
    pub fn doubt(&mut self) {
        self.doubts += 1;
    }

    pub fn situation(&self, identity: &Identity, cell: CellView) -> Situation {
        let CellView { keepers, inherited, format, .. } = cell;
        let hosts = keepers.into_iter().map(|it| (it.id, it.is_leaving, it.machine, it.zone));
        let (standing, moves) = (identity.standing().clone(), identity.moves());
        Situation {
            standing,
            moves,
            format,
            inherited,
            hosts: hosts.collect(),
            doubts: self.doubts,
        }
    }

    pub fn has_looked_in(&self, situation: &Situation) -> bool {
        self.looked_in.as_ref() == Some(situation)
    }

    /// Takes in a listing of every stream, and of their ends.
    pub fn on_look(&mut self, streams: BTreeSet<Stream>, heads: Heads, swept_before: u64) {
        self.heads.0.retain(|it, head| heads.0.contains_key(it) || head.unix_s >= swept_before);
        self.heads.merge(heads.0);
        self.found = streams;
    }

    /// Notes how things stood before that look.
    pub fn note_looked_in(&mut self, situation: Situation) {
        self.looked_in = Some(situation);
    }

    /// Hosts pass on only these, or they would never be rid of a stream.
    pub fn unexpired_heads(&self, swept_before: u64) -> Heads {
        let mut heads = self.heads.clone();
        heads.0.retain(|_, head| head.unix_s >= swept_before);
        heads
    }

    /// What to tell a host whose own unexpired heads have this digest.
    pub fn report(
        &self,
        now: Time,
        situation: &Situation,
        swept_before: u64,
        theirs: Digest,
    ) -> HeadsReport {
        let heads = self.unexpired_heads(swept_before);
        // The asker may have heard of a move that this host has yet to follow.
        let are_stale = situation.moves != self.moves || situation.standing == Standing::Doubted;
        HeadsReport {
            heads: if are_stale || heads.digest() == theirs { Heads::default() } else { heads },
            writing: self.writing,
            // A host of format 1 tells nobody what it writes.
            has_looked: situation.format >= Format(2) && self.has_looked_in(situation),
            has_checked_lately: self.checked_at.is_some_and(|at| now - at < CHECK_EVERY),
        }
    }

    /// Takes in one round of reports, this host's own among them. `before` is what it knew when it began to ask.
    /// It `may_rely` on heads only if it has looked itself, and the `keepers` are all the hosts that there are.
    pub fn on_reports(
        &mut self,
        keepers: Vec<Keeper>,
        before: &Heads,
        reports: &mut BTreeMap<NodeId, HeadsReport>,
        may_rely: bool,
    ) -> Reliable {
        reports.values_mut().for_each(|it| self.heads.merge(std::mem::take(&mut it.heads.0)));
        let reliable = may_rely.then(|| self.finished.weigh(keepers, before, reports));
        reliable.unwrap_or(Reliable::Only(BTreeSet::new()))
    }

    /// A host that has looked at the whole feed lists its streams only if there is reason to, or it is time.
    pub fn streams_to_list(
        &mut self,
        now: Time,
        me: NodeId,
        cells: &[CellId],
        reliable: &Reliable,
        reports: &BTreeMap<NodeId, HeadsReport>,
    ) -> Streams {
        if !reports[&me].has_looked {
            return Streams::All;
        }
        let is_checked = reports.values().any(|it| it.has_checked_lately);
        if !cells.contains(&self.writing.1) || is_checked && *reliable == Reliable::All {
            return Streams::None;
        }
        self.checked_at = Some(now);
        if *reliable == Reliable::All { Streams::Own } else { Streams::OwnInPlace }
    }

    /// Those of the `listed` streams of which no host has told.
    pub fn untold(
        &mut self,
        mut listed: BTreeSet<Stream>,
        reports: &BTreeMap<NodeId, HeadsReport>,
    ) -> BTreeSet<Stream> {
        listed.retain(|it| !self.heads.0.contains_key(it) && !self.found.contains(it));
        listed.retain(|stream| reports.values().all(|it| it.writing != *stream));
        self.doubts += u64::from(!listed.is_empty());
        listed
    }

    /// Begins to work out the batches of `cells` from `cursor` on. The `untold` streams are listed in any case.
    pub fn plan(
        &mut self,
        cells: &[CellId],
        cursor: &Positions,
        reliable: Reliable,
        untold: BTreeSet<Stream>,
        swept_before: u64,
    ) -> Listings {
        let (mut heads, mut backlog, mut to_list) = (self.heads.clone(), Backlog::new(), untold);
        heads.0.retain(|(_, owner), _| cells.contains(owner));
        for (&stream, head) in &heads.0 {
            let known = head.batches_from(next_in(cursor, stream), PAGE_EVENTS);
            let known = known.filter(|it| it.is_empty() || head.unix_s >= swept_before);
            match known.filter(|_| reliable.includes(stream)) {
                None => to_list.extend([stream]),
                known => backlog.extend([(stream, known)]),
            }
        }
        // The order is random, so that streams which are held up do not starve the others.
        let mut to_list = Vec::from_iter(to_list);
        self.rng.shuffle(&mut to_list);
        let later = to_list.split_off(heads.enough_for_a_page(&to_list, cursor));
        backlog.extend(later.into_iter().map(|stream| (stream, None)));
        Listings { streams: to_list, heads, backlog }
    }
}

fn next_in(cursor: &Positions, (stream, _): Stream) -> u64 {
    cursor.get(&stream).copied().unwrap_or(0)
}

/// A backlog that waits for some streams to be listed.
pub struct Listings {
    pub streams: Vec<Stream>,
    heads: Heads,
    backlog: Backlog,
}

impl Listings {
    pub fn into_backlog(self, listed: NextBatches, cursor: &Positions) -> Backlog {
        let Listings { heads, mut backlog, .. } = self;
        for (stream, numbers) in listed {
            let mut unread: Option<Unread> =
                numbers.map(|numbers| numbers.into_iter().map(|it| (it, None)).collect());
            // A stream's last batch is missed too, though no other names it.
            if let Some(unread) = unread.as_mut().filter(|it| it.is_empty())
                && let Some(head) =
                    heads.0.get(&stream).filter(|it| it.newest >= next_in(cursor, stream))
            {
                unread.insert(head.newest, Some(head.unix_s));
            }
            backlog.insert(stream, unread);
        }
        backlog
    }
}
