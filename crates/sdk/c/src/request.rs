//! Requests and turns as flat structs, which every engine's bindings can read.

use crate::seats::IronfieldSeats;
use ironfield_client::Request;
use ironfield_client::protocol::turn::{Event, Item, Turn};
use ironfield_client::protocol::{MatchSpec, Seat, SeatSet};

/// The kinds of thing that a game must do to stay in sync.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum IronfieldRequestKind {
    /// Create the world from `seats`, `seed` and the match's setup, which is in `bytes`. This
    /// request or `RESTORE` may come again if a snapshot was wrong, and it then replaces the world.
    Begin,
    /// Load the world from `bytes`, and answer with `ironfield_restored`.
    Restore,
    /// Apply `items` in order, and advance the world by one turn.
    Play,
    /// Answer with `ironfield_report`.
    Hash,
    /// Answer with `ironfield_save`. Equal worlds must give equal bytes.
    Save,
}

/// Something that the game must do. Its pointers are valid until the next request from the same
/// client or replay, or until that is closed, or the replay is changed.
#[repr(C)]
pub struct IronfieldRequest {
    /// What the game must do.
    pub kind: IronfieldRequestKind,
    /// The turn to play, or the turn after which the world is hashed, saved or loaded.
    pub turn: u32,
    /// The seed for the game's random numbers.
    pub seed: u64,
    /// How many players the match has.
    pub seats: u8,
    /// How many turns the match has in a second.
    pub turn_hz: u8,
    /// Whether the turn holds the `ENDING` of a match that was suspended, and so is meant to go on as a fork.
    pub suspends: bool,
    /// The setup for `BEGIN`, the state for `RESTORE`, or the encoded turn for `PLAY`. The bytes
    /// are not followed by a zero.
    pub bytes: *const u8,
    /// The length of `bytes`.
    pub len: usize,
    /// The turn's inputs and events, for `PLAY`.
    pub items: *const IronfieldItem,
    /// The length of `items`.
    pub item_count: usize,
}

/// The kinds of input and event that a turn can hold.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum IronfieldItemKind {
    /// `seat` sent `payload`, which may be any bytes at all. `number` is its sequence number.
    Input,
    /// Play begins, with `seats` connected.
    Started,
    /// `seat` has joined late, or has come back after being dropped.
    Joined,
    /// The player of `seat` has gone for good.
    Left,
    /// `seat` has been away for too long. It may come back.
    Dropped,
    /// `seats` are now away or far behind.
    Lagging,
    /// `seats` now ask for a pause.
    PauseAsked,
    /// The match is paused.
    Paused,
    /// The pause is over.
    Resumed,
    /// A `SAVE` request follows, if this client's state is wanted.
    SnapshotDue,
    /// Hashes after turn `number` differ. `seats` are outside the majority, if there is one.
    Diverged,
    /// No later turn has inputs. `number` is 0 if the matchmaker ended the match, 1 if its players
    /// did, and 2 if it was abandoned.
    Ending,
    /// This is the match's last turn.
    Ended,
    /// The backend has given `seat` to a new player, whom `payload` describes.
    Assigned,
    /// The backend sent `payload`. No player can forge this.
    BackendInput,
}

/// One input or event in a turn. Fields that its kind does not use are 0.
#[repr(C)]
pub struct IronfieldItem {
    /// What this item is.
    pub kind: IronfieldItemKind,
    /// The seat that it concerns.
    pub seat: u8,
    /// The seats that it concerns.
    pub seats: IronfieldSeats,
    /// A number whose meaning depends on the kind.
    pub number: u32,
    /// An input's bytes. The server does not check them, so the game must.
    pub payload: *const u8,
    /// The length of `payload`.
    pub len: usize,
}

impl IronfieldRequest {
    /// A request with no items.
    pub(crate) fn new(
        spec: &MatchSpec,
        kind: IronfieldRequestKind,
        turn: u32,
        bytes: &[u8],
    ) -> Self {
        IronfieldRequest {
            kind,
            turn,
            seed: spec.seed,
            seats: spec.seats,
            turn_hz: spec.turn_hz,
            suspends: false,
            bytes: bytes.as_ptr(),
            len: bytes.len(),
            items: std::ptr::dangling(),
            item_count: 0,
        }
    }
}

/// The items of the last turn that C was given, and what they point to outside the turn's bytes.
#[derive(Default)]
pub(crate) struct FlatItems {
    items: Vec<IronfieldItem>,
    announced: Vec<Vec<u8>>,
}

impl FlatItems {
    /// Converts a request to its C form. The result points into `self` and `request`.
    pub fn flatten(&mut self, spec: &MatchSpec, request: &Request) -> IronfieldRequest {
        use IronfieldRequestKind as Kind;
        let (kind, turn, bytes) = match request {
            Request::Begin { spec } => (Kind::Begin, 0, spec.setup.as_bytes()),
            Request::Restore { turn, state } => (Kind::Restore, *turn, &state[..]),
            Request::Play(saved) => return self.play(spec, &saved.turn()),
            Request::Hash { turn } => (Kind::Hash, *turn, &[][..]),
            Request::Save { turn } => (Kind::Save, *turn, &[][..]),
        };
        IronfieldRequest::new(spec, kind, turn, bytes)
    }

    /// A turn's items. They point into `self` and the turn's bytes.
    pub fn of(&mut self, turn: &Turn) -> &[IronfieldItem] {
        let FlatItems { items, announced } = self;
        items.clear();
        announced.clear();
        items.extend(turn.items().map(|item| flatten_item(item, announced)));
        items
    }

    /// The request to play a turn. It points into `self` and the turn's bytes.
    pub fn play(&mut self, spec: &MatchSpec, turn: &Turn) -> IronfieldRequest {
        let items = self.of(turn);
        let is_ending = items.iter().any(|item| matches!(item.kind, IronfieldItemKind::Ending));
        IronfieldRequest {
            suspends: is_ending && turn.suspends(),
            items: items.as_ptr(),
            item_count: items.len(),
            ..IronfieldRequest::new(spec, IronfieldRequestKind::Play, turn.number(), turn.bytes())
        }
    }
}

fn flatten_item(item: Item, announced: &mut Vec<Vec<u8>>) -> IronfieldItem {
    use IronfieldItemKind as Kind;
    let plain = |kind| IronfieldItem {
        kind,
        seat: 0,
        seats: SeatSet::EMPTY.into(),
        number: 0,
        payload: std::ptr::null(),
        len: 0,
    };
    let of_seat = |kind, seat: Seat| IronfieldItem { seat: seat.0, ..plain(kind) };
    let of_seats = |kind, seats: SeatSet| IronfieldItem { seats: seats.into(), ..plain(kind) };
    let mut with_bytes = |item, bytes: Vec<u8>| {
        let item = IronfieldItem { payload: bytes.as_ptr(), len: bytes.len(), ..item };
        announced.push(bytes);
        item
    };
    match item {
        Item::Input(input) => IronfieldItem {
            number: input.seq,
            payload: input.payload.as_ptr(),
            len: input.payload.len(),
            ..of_seat(Kind::Input, input.seat)
        },
        Item::Event(event) => match event {
            Event::Started { present } => of_seats(Kind::Started, present),
            Event::Joined { seat } => of_seat(Kind::Joined, seat),
            Event::Left { seat } => of_seat(Kind::Left, seat),
            Event::Dropped { seat } => of_seat(Kind::Dropped, seat),
            Event::Lagging { seats } => of_seats(Kind::Lagging, seats),
            Event::PauseAsked { seats } => of_seats(Kind::PauseAsked, seats),
            Event::Paused => plain(Kind::Paused),
            Event::Resumed => plain(Kind::Resumed),
            Event::SnapshotDue => plain(Kind::SnapshotDue),
            Event::Diverged(flag) => {
                IronfieldItem { number: flag.turn, ..of_seats(Kind::Diverged, flag.minority) }
            }
            Event::Ending { reason } => {
                IronfieldItem { number: reason as u32, ..plain(Kind::Ending) }
            }
            Event::Ended { .. } => plain(Kind::Ended),
            Event::Assigned { seat, data } => with_bytes(of_seat(Kind::Assigned, seat), data),
            Event::BackendInput { payload } => with_bytes(plain(Kind::BackendInput), payload),
        },
    }
}
