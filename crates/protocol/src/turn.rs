//! A turn: its number, its items, and the link that chains it to the turn before.
//!
//! The leader encodes a turn once. Those bytes are what is saved, sent and replayed.

use crate::frame::{self, Malformed};
use crate::seat_set::one_byte;
use crate::{InputSeq, Link, MatchSpec, Seat, SeatSet, StateHash, TurnNumber};
use serde::{Deserialize, Serialize};

/// One thing that a turn holds. A game applies a turn's items in their order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Item<'a> {
    /// A player's command.
    Input(#[serde(borrow)] Input<'a>),
    /// Something that happened to the match.
    Event(Event),
}

/// A player's command. Finding it in a turn is its only acknowledgement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Input<'a> {
    /// The seat that sent it.
    pub seat: Seat,
    /// Its number among that seat's inputs.
    pub seq: InputSeq,
    /// The command, which only the game understands.
    #[serde(with = "serde_bytes")]
    pub payload: &'a [u8],
}

/// Something that happened to a match. Events are part of turns, so every client sees each at the
/// same point in the game.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// Play begins, or begins again after a recorded log.
    Started {
        /// The seats that are in play.
        #[serde(with = "one_byte")]
        present: SeatSet,
    },
    /// A seat that was missing at the start, or was dropped, is now in play.
    Joined {
        /// That seat.
        seat: Seat,
    },
    /// A seat's player gave up its place for good.
    Left {
        /// That seat.
        seat: Seat,
    },
    /// A seat has been away for `drop_after_s`.
    Dropped {
        /// That seat.
        seat: Seat,
    },
    /// The set of seats that are away or far behind has changed. Unless it is empty, it is repeated after `SnapshotDue`.
    Lagging {
        /// The whole set, which replaces that of the last such event.
        #[serde(with = "one_byte")]
        seats: SeatSet,
    },
    /// The set of seats that ask for a pause has changed.
    PauseAsked {
        /// The whole set, which replaces that of the last such event.
        #[serde(with = "one_byte")]
        seats: SeatSet,
    },
    /// No turn follows this one until the pause is over.
    Paused,
    /// The pause is over.
    Resumed,
    /// Players should keep their state as it is after this turn, and vouch for it.
    SnapshotDue,
    /// The seats have reported different hashes for one turn.
    Diverged(#[serde(with = "DivergenceInTurn")] Divergence),
    /// The last turn with inputs. Players should report their hash after it at once.
    Ending {
        /// Why the match is ending.
        reason: EndReason,
    },
    /// The last turn of the match.
    Ended {
        /// Each seat's hash after the turn that held `Ending`.
        hashes: Vec<(Seat, StateHash)>,
    },
    /// The backend has given an open seat, or one that has `Left`, to a new player. That player is in
    /// play once `Started` or `Joined` says so.
    Assigned {
        /// That seat.
        seat: Seat,
        /// What the backend says about the player, which only the game understands.
        #[serde(with = "only_in_json")]
        data: Vec<u8>,
    },
    /// A command from the backend. No player can forge one.
    BackendInput {
        /// The command, which only the game understands.
        #[serde(with = "only_in_json")]
        payload: Vec<u8>,
    },
}

/// For the bytes of an event that a turn holds as a kind of item of its own, and in no other way.
mod only_in_json {
    use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};

    const REFUSAL: &str = "a variant of format 2 is used, which a turn holds as a kind of item";

    pub fn serialize<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { bytes.serialize(to) } else { Err(ser::Error::custom(REFUSAL)) }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u8>, D::Error> {
        if from.is_human_readable() {
            Vec::deserialize(from)
        } else {
            Err(de::Error::custom(REFUSAL))
        }
    }
}

/// A turn after which the seats reported different hashes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
pub struct Divergence {
    /// That turn.
    pub turn: TurnNumber,
    /// The seats outside the majority. It is empty if there is no majority.
    pub minority: SeatSet,
    /// The hashes that were reported. A seat that reported two may appear twice.
    pub hashes: Vec<(Seat, StateHash)>,
}

/// A [`Divergence`] as a turn holds it, which is the same in every format.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Divergence", rename = "Divergence")]
struct DivergenceInTurn {
    turn: TurnNumber,
    #[serde(with = "one_byte")]
    minority: SeatSet,
    hashes: Vec<(Seat, StateHash)>,
}

/// The first byte of an [`Item::Input`].
const INPUT: u8 = 0;

/// The kind of item that follows [`Item`]'s own: an event whose set has a seat above 7. It holds the
/// set's bytes after the first, and then the event with that first byte. So a turn is read without
/// knowing how many seats its match has.
const WIDE_EVENT: u8 = 2;
/// The kinds of item that the backend causes.
const ASSIGNED: u8 = 3;
const BACKEND_INPUT: u8 = 4;

impl Event {
    /// Follows the `Ending` of a match that is suspended. It is true in its usual sense too, so every client can read it.
    pub const SUSPENSION_MARK: Event = Event::PauseAsked { seats: SeatSet::EMPTY };

    /// The event's set of seats. None has two.
    fn seats_mut(&mut self) -> Option<&mut SeatSet> {
        match self {
            Event::Started { present: seats }
            | Event::Lagging { seats }
            | Event::PauseAsked { seats }
            | Event::Diverged(Divergence { minority: seats, .. }) => Some(seats),
            _ => None,
        }
    }
}

/// Takes one item off the front of a turn's items.
#[inline]
pub fn take_item<'a>(items: &mut &'a [u8]) -> Result<Item<'a>, Malformed> {
    let Some(mut rest) = items.strip_prefix(&[INPUT]) else { return take_event(items) };
    let input = frame::take_value(&mut rest)?;
    *items = rest;
    Ok(Item::Input(input))
}

/// The events before a turn's first input. A sequencer writes none after it.
pub fn leading_events(turn: &[u8]) -> impl Iterator<Item = Event> {
    let mut items = &turn[..turn.len().saturating_sub(size_of::<Link>())];
    frame::take_value::<TurnNumber>(&mut items).ok();
    std::iter::from_fn(move || {
        items.first().filter(|&&kind| kind != INPUT)?;
        if let Ok(Item::Event(event)) = take_event(&mut items) { Some(event) } else { None }
    })
}

#[cold]
fn take_event<'a>(items: &mut &'a [u8]) -> Result<Item<'a>, Malformed> {
    let [kind @ WIDE_EVENT..=BACKEND_INPUT, rest @ ..] = *items else {
        return frame::take_value(items);
    };
    *items = rest;
    let event = match *kind {
        WIDE_EVENT => take_wide_event(items),
        ASSIGNED => frame::take_value(items).map(|(seat, data)| Event::Assigned { seat, data }),
        _ => frame::take_value(items).map(|payload| Event::BackendInput { payload }),
    };
    event.map(Item::Event)
}

fn take_wide_event(items: &mut &[u8]) -> Result<Event, Malformed> {
    let (higher, mut event): (&[u8], Event) = frame::take_value(items)?;
    let seats = event.seats_mut().ok_or(Malformed::BadMessage)?;
    let whole = SeatSet::from_bytes(&[&seats.to_bytes()[..1], higher].concat());
    let is_shortest = higher.last().is_some_and(|&byte| byte != 0);
    *seats = whole.filter(|_| is_shortest).ok_or(Malformed::BadMessage)?;
    Ok(event)
}

/// Why a match ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum EndReason {
    /// The matchmaker ended it.
    Requested,
    /// Its players said that the game is over, or all left.
    Finished,
    /// Every player was away for `abandon_after_s`.
    Abandoned,
}

impl Link {
    /// The link that turn 0 is chained to. It does not depend on the match's id, so the turns of
    /// one match can begin a new one.
    pub fn genesis(spec: &MatchSpec) -> Link {
        let mut bytes = vec![spec.seats];
        bytes.extend_from_slice(&spec.seed.to_le_bytes());
        bytes.extend_from_slice(spec.setup.as_bytes());
        // No setup holds this byte, which is not UTF-8.
        spec.build.iter().for_each(|build| bytes.extend([0xff].iter().chain(build.as_bytes())));
        Link::default().next(&bytes)
    }

    /// The first 8 bytes of the BLAKE3 of this link followed by `body`.
    fn next(self, body: &[u8]) -> Link {
        // Most turns are short, and hashing one slice is twice as fast as setting up a hasher.
        let mut short = [0; 256];
        let hash = if let Some(joined) = short.get_mut(..8 + body.len()) {
            joined[..8].copy_from_slice(&self.0);
            joined[8..].copy_from_slice(body);
            blake3::hash(joined)
        } else {
            blake3::Hasher::new().update(&self.0).update(body).finalize()
        };
        Link(std::array::from_fn(|i| hash.as_bytes()[i]))
    }
}

/// Appends one turn to a buffer.
pub struct TurnWriter<'a> {
    out: &'a mut Vec<u8>,
    start: usize,
}

impl<'a> TurnWriter<'a> {
    /// Begins the turn with this number at the end of `out`.
    pub fn new(out: &'a mut Vec<u8>, number: TurnNumber) -> TurnWriter<'a> {
        let start = out.len();
        frame::put_value(out, &number);
        TurnWriter { out, start }
    }

    /// Adds an input.
    pub fn input(&mut self, input: Input) {
        frame::put_value(self.out, &(INPUT, input));
    }

    /// Adds an event.
    pub fn event(&mut self, mut event: Event) {
        match &event {
            Event::Assigned { seat, data } => {
                return frame::put_value(self.out, &(ASSIGNED, seat, data));
            }
            Event::BackendInput { payload } => {
                return frame::put_value(self.out, &(BACKEND_INPUT, payload));
            }
            _ => {}
        }
        let Some(seats) = event.seats_mut().filter(|seats| seats.bits().is_none()) else {
            return frame::put_value(self.out, &Item::Event(event));
        };
        let (bytes, len) = (seats.to_bytes(), seats.byte_len());
        *seats = SeatSet::from_bits(bytes[0]);
        frame::put_value(self.out, &(WIDE_EVENT, &bytes[1..len], event));
    }

    /// Adds an item that is encoded already.
    pub(crate) fn copy(&mut self, item: &[u8]) {
        self.out.extend_from_slice(item);
    }

    /// How long the turn is so far.
    pub(crate) fn written(&self) -> usize {
        self.out.len() - self.start
    }

    /// Chains the turn to `previous`, and returns its own link.
    pub fn finish(self, previous: Link) -> Link {
        let link = previous.next(&self.out[self.start..]);
        self.out.extend_from_slice(&link.0);
        link
    }
}

/// A well-formed turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn<'a> {
    bytes: &'a [u8],
    items: &'a [u8],
    number: TurnNumber,
    link: Link,
}

impl<'a> Turn<'a> {
    /// Checks that `bytes` are a well-formed turn. [`Turn::follows`] checks its link.
    pub fn parse(bytes: &'a [u8]) -> Result<Turn<'a>, Malformed> {
        let (mut items, link) = bytes.split_last_chunk().ok_or(Malformed::BadMessage)?;
        let number = frame::take_value(&mut items)?;
        let mut rest = items;
        while !rest.is_empty() {
            take_item(&mut rest)?;
        }
        Ok(Turn { bytes, items, number, link: Link(*link) })
    }

    /// The whole turn, as it is saved and sent.
    pub fn bytes(&self) -> &'a [u8] {
        self.bytes
    }

    #[cfg(feature = "internal")]
    pub(crate) fn item_bytes(&self) -> &'a [u8] {
        self.items
    }

    /// The turn's position in its match.
    pub fn number(&self) -> TurnNumber {
        self.number
    }

    /// The link that the next turn is chained to.
    pub fn link(&self) -> Link {
        self.link
    }

    /// Whether this turn is chained to the turn whose link is `previous`.
    pub fn follows(&self, previous: Link) -> bool {
        previous.next(&self.bytes[..self.bytes.len() - size_of::<Link>()]) == self.link
    }

    /// The turn's inputs and events, in order.
    pub fn items(&self) -> impl Iterator<Item = Item<'a>> + use<'a> {
        let mut rest = self.items;
        std::iter::from_fn(move || take_item(&mut rest).ok())
    }

    /// The turn's inputs, in order.
    pub fn inputs(&self) -> impl Iterator<Item = Input<'a>> + use<'a> {
        self.items().filter_map(|item| match item {
            Item::Input(input) => Some(input),
            Item::Event(_) => None,
        })
    }

    /// The turn's events, in order.
    pub fn events(&self) -> impl Iterator<Item = Event> + use<'a> {
        self.items().filter_map(|item| match item {
            Item::Event(event) => Some(event),
            Item::Input(_) => None,
        })
    }

    /// Whether this turn holds the `Ending` of a match that was suspended, and so is meant to go on as a fork.
    pub fn suspends(&self) -> bool {
        let mut rest = self.events().skip_while(|event| !matches!(event, Event::Ending { .. }));
        rest.any(|event| event == Event::SUSPENSION_MARK)
    }

    /// Whether this is the last turn of its match.
    pub fn is_last(&self) -> bool {
        self.events().any(|event| matches!(event, Event::Ended { .. }))
    }

    /// Whether it holds a word from the backend, which only a client of version 2 can read.
    pub fn has_an_announcement(&self) -> bool {
        self.events().any(|it| matches!(it, Event::Assigned { .. } | Event::BackendInput { .. }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_changed_byte_gets_past_the_chain() {
        let genesis = Link::genesis(&MatchSpec::default());
        for payload in [&[1; 3][..], &[2; 700]] {
            let (input, mut bytes) = (Input { seat: Seat(1), seq: 300, payload }, Vec::new());
            let mut writer = TurnWriter::new(&mut bytes, 41_200);
            writer.input(input);
            writer.event(Event::SnapshotDue);
            let link = writer.finish(genesis);

            let turn = Turn::parse(&bytes).unwrap();
            assert_eq!((turn.number(), turn.link()), (41_200, link));
            assert_eq!(turn.inputs().collect::<Vec<_>>(), [input]);
            assert!(turn.follows(genesis) && !turn.follows(link));
            for at in 0..bytes.len() {
                let mut forged = bytes.clone();
                forged[at] ^= 1;
                assert!(!Turn::parse(&forged).is_ok_and(|turn| turn.follows(genesis)));
            }
        }
    }

    fn items_of(event: &Event) -> Vec<u8> {
        let mut bytes = Vec::new();
        TurnWriter::new(&mut bytes, 0).event(event.clone());
        bytes.split_off(1)
    }

    fn parse(items: &[u8]) -> Result<Vec<Event>, Malformed> {
        Ok(Turn::parse(&[&[0], items, &[0; 8]].concat())?.events().collect())
    }

    #[test]
    fn only_a_set_with_a_seat_above_7_makes_an_event_wide() {
        let lagging =
            |seats: &[u8]| Event::Lagging { seats: seats.iter().copied().map(Seat).collect() };
        assert_eq!(items_of(&lagging(&[0, 7])), [1, 4, 0x81]);
        assert_eq!(items_of(&lagging(&[0, 17])), [2, 2, 0, 2, 4, 1]);
        for seats in [0, 8, 9, 160, 250].map(SeatSet::all) {
            for event in [
                Event::Started { present: seats },
                Event::Lagging { seats },
                Event::PauseAsked { seats },
                Event::Diverged(Divergence { turn: 3, minority: seats, hashes: Vec::new() }),
            ] {
                let items = items_of(&event);
                #[cfg(feature = "internal")]
                assert_eq!(crate::format::Format::NEWEST.scope(|| items_of(&event)), items);
                assert_eq!(parse(&items), Ok(vec![event]));
            }
        }
    }

    #[test]
    fn what_the_backend_causes_has_one_encoding() {
        let assigned = Event::Assigned { seat: Seat(200), data: vec![7, 200] };
        let input = Event::BackendInput { payload: vec![200] };
        for (event, items) in [(assigned, &[3, 200, 2, 7, 200][..]), (input, &[4, 1, 200])] {
            assert_eq!(items_of(&event), items);
            assert_eq!(parse(items), Ok(vec![event]));
        }
        for items in [&[1, 12, 0, 0][..], &[1, 13, 0], &[2, 1, 1, 13, 0], &[4, 2, 0], &[5]] {
            assert_eq!(parse(items), Err(Malformed::BadMessage), "{items:?}");
        }
    }

    #[test]
    fn a_wide_event_has_one_encoding() {
        let too_long = [&[2, 32][..], &[1; 32], &[4, 1]].concat();
        for items in [&[2, 0, 4, 1][..], &[2, 2, 1, 0, 4, 1], &[2, 1, 1, 6], &too_long] {
            assert_eq!(parse(items), Err(Malformed::BadMessage), "{items:?}");
        }
    }
}
