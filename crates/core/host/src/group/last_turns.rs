//! The turns at the end of a sealed replica's log, which it does not know to be committed.
//!
//! They may be a deposed leader's. But players get only committed turns, so those who return can show that they
//! had these very ones. A lone cheat could work out the link of a turn that it never had, so it takes two seats.

use crate::feeds::Feed;
use crate::group::command::{self, Command};
use crate::group::state::State;
use crate::storage::notes::Witnessed;
use bytes::Bytes;
use ironfield_protocol::format::Format;
use ironfield_protocol::upstream::ToHost;
use ironfield_protocol::{Link, MatchId, Seat, TurnNumber};
use std::collections::BTreeMap;

const WITNESSES_NEEDED: usize = 2;

#[derive(Default)]
pub struct LastTurns {
    rooms: BTreeMap<MatchId, InDoubt>,
    /// The feeds of those rooms that edges have asked for. The claims of their players follow at once.
    feeds: BTreeMap<Feed, MatchId>,
}

/// One room's turns from `first` on.
struct InDoubt {
    first: TurnNumber,
    links: Vec<Link>,
    /// A turn with `Ended` is left out, since a result has more in it than a link can confirm.
    kept_max: TurnNumber,
    /// How many turns each seat has shown that it had.
    had: BTreeMap<Seat, TurnNumber>,
    /// Whether a seat has had another turn in the place of one of these.
    is_disputed: bool,
}

impl InDoubt {
    /// The link of the last of this many turns, if that one is in doubt.
    fn link_before(&self, next: TurnNumber) -> Option<Link> {
        self.links.get(next.checked_sub(self.first + 1)? as usize).copied()
    }

    /// How many turns enough seats have had.
    fn confirmed(&self) -> Option<TurnNumber> {
        let mut had = Vec::from_iter(self.had.values().copied().filter(|_| !self.is_disputed));
        had.sort_unstable();
        Some(self.kept_max.min(*had.iter().nth_back(WITNESSES_NEEDED - 1)?))
    }
}

impl LastTurns {
    /// The turns that the `whole` log has, and its `committed` part lacks.
    pub fn between(committed: &State, whole: &State) -> LastTurns {
        let live = committed.rooms().filter(|(_, it)| it.may_go_on() && !it.loading);
        let rooms = live.filter_map(|(slot, hosted)| {
            let (later, first) =
                (whole.get(slot).filter(|it| it.id == hosted.id)?, hosted.room.turns());
            let mut links = whole.turns(later).last_links();
            let count = later.room.turns().checked_sub(first).filter(|&count| count > 0)?;
            let links = links.split_off(links.len().checked_sub(count as usize)?);
            let kept_max = later.room.turns() - TurnNumber::from(later.room.is_ended());
            let (had, is_disputed) = Default::default();
            Some((hosted.id, InDoubt { first, links, kept_max, had, is_disputed }))
        });
        LastTurns { rooms: rooms.collect(), feeds: BTreeMap::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.rooms.is_empty()
    }

    pub fn on_open(&mut self, feed: Feed, room: MatchId) {
        if self.rooms.contains_key(&room) {
            self.feeds.insert(feed, room);
        }
    }

    pub fn hears(&self, feed: Feed) -> bool {
        self.feeds.contains_key(&feed)
    }

    /// Notes the claim of a seat that attaches.
    pub fn on_feed(&mut self, feed: Feed, message: &ToHost, state: &State) {
        if let &ToHost::Attach { seat, generation, next_turn: Some(next), link: Some(link), .. } =
            message
            && let Some(&id) = self.feeds.get(&feed)
            && state.find(id).is_ok_and(|(_, it)| {
                seat.0 < it.room.spec().seats && generation >= it.room.pass_generation(seat)
            })
            && let Some(room) = self.rooms.get_mut(&id)
            && let Some(ours) = room.link_before(next)
        {
            room.is_disputed |= link != ours;
            room.had.insert(seat, next);
        }
    }

    /// What the players have confirmed, now or to an `earlier` run.
    pub fn witnessed(self, earlier: Option<&Witnessed>) -> Witnessed {
        let witnessed = self.rooms.into_iter().filter_map(|(id, room)| {
            // Damage may have changed the end of the log since.
            let fits = |&&(turns, link): &&_| room.link_before(turns) == Some(link);
            let earlier = earlier.and_then(|it| it.get(&id)).filter(fits).map(|it| it.0);
            let turns = room.confirmed().max(earlier)?;
            Some((id, (turns, room.link_before(turns)?)))
        });
        witnessed.collect()
    }
}

/// Applies those of an entry's records that lead up to `witnessed` turns.
pub fn apply(mut records: &[u8], format: Format, witnessed: &Witnessed, state: &mut State) {
    while let Ok((slot, record)) = command::take_record(&mut records) {
        if state.get(slot).is_some_and(|it| {
            witnessed.get(&it.id).is_some_and(|&(turns, _)| it.room.turns() < turns)
        }) {
            let mut entry = Vec::new();
            command::put_record(&mut entry, slot, |out| {
                out.extend(record);
                true
            });
            let entry = Bytes::from(entry);
            _ = state.apply(Command::Records(&entry, 0), format, &entry, |_, _| {});
        }
    }
}
