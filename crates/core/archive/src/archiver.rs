//! The state machine that stores each ended match's three objects in order: its replay, its status,
//! and its batch of the results feed.

use crate::feed::{Begun, FeedWriter};
use crate::heads::{Head, hearers};
use crate::keeper::{Keeper, with_failure_domains};
use crate::name::Name;
use bytes::Bytes;
use ironfield_protocol::api::{FeedEvent, MatchStatus};
use ironfield_protocol::{CellId, GroupId, MatchId, NodeId};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Names one call of [`Archiver::archive`] or [`Archiver::announce_divergences`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId(u64);

/// Names the write of one object.
#[derive(Clone, Copy, Debug)]
pub struct WriteId(u64);

/// What an object holds. `R` is the driver's handle to a file, which is never looked into.
#[derive(Clone, Debug)]
pub enum Content<R> {
    File(R),
    Json(Bytes),
}

/// A match that is to be archived, because it has ended or been cut off.
pub struct Ended<R> {
    pub status: MatchStatus,
    /// The file of that status, if it has been stored already, or encloses attachments.
    pub status_file: Option<R>,
    /// A match has no replay if some of its turns are lost.
    pub replay: Option<R>,
}

#[derive(Debug)]
pub enum Effect<R> {
    /// Store the object durably, and call [`Archiver::on_written`] exactly once.
    Write { write: WriteId, name: Name, content: Content<R> },
    /// Tell `host`, which may be this one, how far the stream has got, and call [`Archiver::on_told`] exactly once.
    Tell { host: NodeId, stream: u64, head: Head },
    /// A request is complete. Its match may be released only if `is_safe`, and otherwise the driver
    /// submits it again later.
    Finished { request: RequestId, is_safe: bool },
}

/// Why an object is being stored, which decides what follows it.
enum Purpose<R> {
    Replay(Match<R>),
    Status(Match<R>),
    Batch,
    /// The object is all that this request stores.
    Alone(RequestId),
}

struct Match<R> {
    request: RequestId,
    status: Box<MatchStatus>,
    status_file: Option<R>,
}

/// Stores one host's ended matches in the archive. Its driver limits the number of unfinished
/// requests.
pub struct Archiver<R> {
    me: NodeId,
    keepers: Vec<Keeper>,
    unix_s: u64,
    feed: FeedWriter,
    /// The hosts that are being told of the newest batch, while its requests wait for one of them to hear.
    hearers: BTreeSet<NodeId>,
    objects: BTreeMap<u64, Purpose<R>>,
    last_id: u64,
    effects: VecDeque<Effect<R>>,
}

impl<R: Clone> Archiver<R> {
    /// Creates an archiver that writes to the results feed's stream number `stream`. That must be a
    /// new random number at every start, because a restored disk could not say how far the host's
    /// last stream had got.
    pub fn new(me: NodeId, stream: u64) -> Archiver<R> {
        Archiver {
            me,
            keepers: Vec::new(),
            unix_s: 0,
            feed: FeedWriter::new(stream),
            hearers: BTreeSet::new(),
            objects: BTreeMap::new(),
            last_id: 0,
            effects: VecDeque::new(),
        }
    }

    /// Sets the cell's hosts, this one included, for the objects that are begun from now on.
    pub fn set_keepers(&mut self, keepers: Vec<Keeper>) {
        self.keepers = with_failure_domains(keepers);
    }

    /// Sets the stream of the batches that are begun from now on.
    pub fn set_stream(&mut self, stream: u64) {
        self.feed.set_stream(stream);
    }

    /// Sets the time with which batches of the feed are dated from now on.
    pub fn set_time(&mut self, unix_s: u64) {
        self.unix_s = unix_s;
    }

    /// Begins to archive a match. Archiving it twice only repeats its result, or its cut-off, in the feed.
    pub fn archive(&mut self, Ended { mut status, status_file, replay }: Ended<R>) -> RequestId {
        let (request, [name, _]) = (RequestId(self.new_id()), Name::of_match(&status));
        (status.leader, status.replicas) = (None, Vec::new());
        let ended = Match { request, status: Box::new(status), status_file };
        match replay {
            Some(replay) => self.store(name, Content::File(replay), Purpose::Replay(ended)),
            None => self.store_status(ended),
        }
        request
    }

    /// Begins to store one object that no other depends on, such as a snapshot.
    pub fn store_one(&mut self, name: Name, file: R) -> RequestId {
        let request = RequestId(self.new_id());
        self.store(name, Content::File(file), Purpose::Alone(request));
        request
    }

    /// Puts the divergences of running matches in the feed, unless this host already has.
    pub fn announce_divergences(&mut self, matches: &[MatchStatus]) -> RequestId {
        let request = RequestId(self.new_id());
        let events: Vec<_> = matches.iter().flat_map(|one| self.feed.unannounced(one)).collect();
        if events.is_empty() {
            self.finish(request, true);
        } else {
            self.announce(request, events);
        }
        request
    }

    /// Puts an event in the feed for each of these groups of `cell`.
    pub fn announce_seals(&mut self, cell: CellId, groups: &[GroupId]) -> RequestId {
        let request = RequestId(self.new_id());
        let event = |&group| FeedEvent::Sealed { group, id_prefix: MatchId::prefix(cell, group) };
        self.announce(request, groups.iter().map(event).collect());
        request
    }

    pub fn on_written(&mut self, write: WriteId, is_durable: bool) {
        match self.objects.remove(&write.0).expect("each write is reported once") {
            purpose if is_durable => self.on_stored(purpose),
            Purpose::Replay(ended) | Purpose::Status(ended) => {
                cov_mark::hit!(a_replay_or_a_status_was_not_stored);
                self.finish(ended.request, false);
            }
            Purpose::Alone(request) => self.finish(request, false),
            Purpose::Batch => {
                cov_mark::hit!(a_batch_of_the_feed_was_not_stored);
                self.finish_batch(false);
            }
        }
    }

    pub fn on_told(&mut self, host: NodeId, head: Head, has_heard: bool) {
        if head == self.feed.head().1
            && self.hearers.remove(&host)
            && (has_heard || self.hearers.is_empty())
        {
            self.hearers.clear();
            if has_heard {
                self.tell_the_rest(&hearers(&self.keepers, self.me));
            }
            self.finish_batch(has_heard);
        }
    }

    pub fn poll(&mut self) -> Option<Effect<R>> {
        self.effects.pop_front()
    }

    fn on_stored(&mut self, purpose: Purpose<R>) {
        match purpose {
            Purpose::Replay(ended) => self.store_status(ended),
            Purpose::Status(Match { request, status, .. }) => {
                let mut events = self.feed.unannounced(&status);
                events.push(match status.cut_off {
                    Some(_) => FeedEvent::CutOff { status: *status },
                    None => FeedEvent::Result { status: *status },
                });
                self.announce(request, events);
            }
            Purpose::Batch => {
                self.feed.on_stored(self.unix_s);
                self.tell_of_head();
            }
            Purpose::Alone(request) => self.finish(request, true),
        }
    }

    fn store_status(&mut self, mut ended: Match<R>) {
        let content = ended
            .status_file
            .take()
            .map_or_else(|| Content::Json(status_json(&ended.status)), Content::File);
        let [_, name] = Name::of_match(&ended.status);
        self.store(name, content, Purpose::Status(ended));
    }

    fn announce(&mut self, request: RequestId, events: Vec<FeedEvent>) {
        self.feed.enqueue(request, events);
        self.begin_batch();
    }

    fn begin_batch(&mut self) {
        match self.feed.begin_batch() {
            Some(Begun::Write(name, batch)) => {
                self.store(name, Content::Json(json(&batch)), Purpose::Batch)
            }
            Some(Begun::AlreadyStored) => self.tell_of_head(),
            None => {}
        }
    }

    /// That wakes the readers who wait.
    fn tell_of_head(&mut self) {
        self.hearers = hearers(&self.keepers, self.me);
        self.tell([self.me].into_iter().chain(self.hearers.clone()).collect());
        if self.hearers.is_empty() {
            self.tell_the_rest(&BTreeSet::new());
            self.finish_batch(true);
        }
    }

    /// This host's own zone comes last, so that whoever is told of a batch knows that two zones have heard of it.
    fn tell_the_rest(&mut self, told: &BTreeSet<NodeId>) {
        let hosts = self.keepers.iter().map(|it| it.id);
        self.tell(hosts.filter(|it| *it != self.me && !told.contains(it)).collect());
    }

    fn tell(&mut self, hosts: Vec<NodeId>) {
        let (stream, head) = self.feed.head();
        self.effects.extend(hosts.into_iter().map(|host| Effect::Tell { host, stream, head }));
    }

    fn finish_batch(&mut self, is_stored: bool) {
        for request in self.feed.finish_batch(is_stored) {
            self.finish(request, is_stored);
        }
        self.begin_batch();
    }

    fn finish(&mut self, request: RequestId, is_safe: bool) {
        self.effects.push_back(Effect::Finished { request, is_safe });
    }

    fn store(&mut self, name: Name, content: Content<R>, purpose: Purpose<R>) {
        let id = self.new_id();
        self.objects.insert(id, purpose);
        self.effects.push_back(Effect::Write { write: WriteId(id), name, content });
    }

    fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }
}

/// A status as the archive keeps it, which is the same whichever hosts had the match.
pub fn status_json(status: &MatchStatus) -> Bytes {
    json(&MatchStatus { leader: None, replicas: Vec::new(), ..status.clone() })
}

fn json(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("the API's types serialise").into()
}
