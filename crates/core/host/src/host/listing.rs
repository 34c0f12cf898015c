//! Lists and searches the matches that this host leads.
//!
//! Names are folded before they are compared, and all of a host's can take seconds. So a [`Scan`] goes in
//! short steps, between which a driver lets turns close.

use crate::api::call::{Call, Listing, Reply};
use crate::group::state::{Hosted, State};
use crate::host::replicas::Replica;
use crate::host::state::Host;
use ironfield_core_search::{Filter, Findings, Key, Text, Version, fold};
use ironfield_protocol::api::{MatchPage, PAGE_BYTES_MAX, Phase};
use ironfield_protocol::format::Format;
use std::borrow::Cow;

const LIST_MAX: usize = 1000;

/// A step ends after this many rooms and bytes of names. The costliest take about half a millisecond.
const STEP_WORK: usize = 1024;

enum Question {
    List(Text),
    Search(Box<Filter>),
}

/// A listing or a search that is under way.
struct Scan {
    question: Question,
    limit: usize,
    /// The groups as they were at its start, less those whose lead has since been lost.
    listing: Listing,
    /// The matches that fit if their names do. The first to be listed is last.
    unread: Vec<Key>,
    reading: Option<Names>,
    hits: Vec<Key>,
}

/// One match's label, and then its players' ids.
struct Names {
    key: Key,
    texts: Vec<String>,
    folded: usize,
}

fn key_of(hosted: &Hosted) -> Key {
    let ended = hosted.room.ended_unix_s().filter(|_| hosted.phase() != Phase::CutOff);
    Key::new(hosted.id, hosted.room.created_unix_s(), ended)
}

/// The state of a match's group, if this host leads that.
fn led_state<'a>(host: &'a Host, key: &Key) -> Option<&'a State> {
    let group = host.replicas.get(key.id.group()).and_then(Replica::active)?;
    group.leader().map(|_| &group.state)
}

impl Host {
    /// Begins to answer `call`, if it is a `List` or a `Search`. Each call of the result takes one short step, and
    /// the last gives the reply.
    pub fn scan(&self, call: &Call) -> Option<impl FnMut(&mut Host) -> Option<Reply> + use<>> {
        let led = self.replicas.active().filter_map(|it| Some((it, it.leader()?)));
        let (mut led, mut unread) = (Vec::from_iter(led), Vec::new());
        let (question, limit) = match *call {
            Call::List { after, ref search, phase, limit } => {
                let search = Text::new(search);
                led.sort_unstable_by_key(|(group, _)| group.consensus.group);
                let rooms =
                    led.iter().flat_map(|(it, leader)| leader.matches_like(&search, &it.state));
                let rooms = rooms.filter(|it| phase.is_none_or(|phase| it.phase() == phase));
                unread.extend(rooms.filter(|it| Some(it.id) > after).map(key_of));
                // The keys are in the opposite order, which this sort turns round in one pass.
                unread.sort_by_key(|key| std::cmp::Reverse(key.id));
                (Question::List(search), limit.min(LIST_MAX))
            }
            Call::Search(ref filter, limit) => {
                let rooms = led.iter().flat_map(|(group, _)| group.state.rooms()).map(|it| it.1);
                let rooms = rooms.filter(|it| filter.admits(key_of(it), it.phase().is_over()));
                unread.extend(rooms.map(key_of));
                unread.sort_unstable();
                (Question::Search(filter.clone()), limit)
            }
            _ => return None,
        };
        let groups = self.replicas.iter().filter(|it| it.1.sealed().is_none()).map(|it| it.0);
        let groups_led = self.replicas.led().map(|(id, _)| id).collect();
        let listing = Listing { matches: Vec::new(), groups: groups.collect(), groups_led };
        let mut scan = Scan { question, limit, listing, unread, reading: None, hits: Vec::new() };
        Some(move |host: &mut Host| scan.advance(host).then(|| scan.reply(host)))
    }

    /// Takes all the steps at once, for a driver whose clock stands still meanwhile.
    pub(super) fn scan_whole(&mut self, call: &Call) -> Option<Reply> {
        let mut step = self.scan(call)?;
        std::iter::repeat_with(|| step(self)).flatten().next()
    }
}

impl Question {
    fn needs_names(&self) -> bool {
        match self {
            Question::List(search) => !search.is_empty(),
            Question::Search(it) => {
                [&it.player, &it.label, &it.anywhere].iter().any(|text| !text.is_empty())
            }
        }
    }

    fn fits(&self, Names { key, texts, .. }: &Names) -> bool {
        let mut names = texts.iter().map(String::as_str);
        match self {
            Question::List(search) => {
                names.any(|name| search.is_in_folded(name)) || search.is_in_id(key.id)
            }
            Question::Search(filter) => {
                filter.fits(*key, names.next().unwrap_or_default(), names, Cow::Borrowed)
            }
        }
    }
}

impl Scan {
    /// Takes one step, and returns whether that was the last.
    fn advance(&mut self, host: &Host) -> bool {
        if let Question::List(_) = self.question {
            // A page that has become short between two steps would pass for the last.
            self.hits.retain(|key| led_state(host, key).is_some_and(|it| it.find(key.id).is_ok()));
        }
        let mut work = 0;
        while work < STEP_WORK {
            work += 1;
            let Some(names) = &mut self.reading else {
                // One hit beyond the limit shows where the next page begins.
                match self.unread.pop().filter(|_| self.hits.len() <= self.limit) {
                    Some(key) if self.question.needs_names() => self.open(host, key),
                    Some(key) => self.hits.push(key),
                    None => return true,
                }
                continue;
            };
            if let Some(text) = names.texts.get_mut(names.folded) {
                work += text.len();
                names.folded += 1;
                if let Cow::Owned(folded) = fold(text) {
                    *text = folded;
                }
            } else {
                self.hits.extend(self.question.fits(names).then_some(names.key));
                self.reading = None;
            }
        }
        false
    }

    /// Copies a match's names, unless it has gone to the archive.
    fn open(&mut self, host: &Host, key: Key) {
        let Some(state) = led_state(host, &key) else {
            return self.listing.groups_led.retain(|&id| id != key.id.group());
        };
        self.reading = state.find(key.id).ok().map(|(_, hosted)| {
            let names = [hosted.label.as_str()].into_iter().chain(hosted.room.players());
            Names { key, texts: names.map(String::from).collect(), folded: 0 }
        });
    }

    fn reply(&self, host: &mut Host) -> Reply {
        if let Question::Search(_) = self.question {
            let mut found = Findings::default();
            self.hits.iter().for_each(|&key| found.add(key, Version::OnReplicas, self.limit));
            return Reply::Found(found, self.listing.clone());
        }
        let mut listing = self.listing.clone();
        listing.groups_led.retain(|&id| host.replicas.leader(id).is_some());
        // A host of an earlier format would take a page that ends by its bytes for the last.
        let bytes_max = if host.format() >= Format(5) { PAGE_BYTES_MAX } else { usize::MAX };
        let status = |&Key { id, .. }: &Key| {
            let leading = host.replicas.leading(id.group(), &mut host.cx)?;
            Some(leading.status(leading.state.find(id).ok()?.1))
        };
        (listing.matches, _) =
            MatchPage::fill(self.hits.iter().filter_map(status), self.limit, bytes_max);
        Reply::Matches(listing)
    }
}
