//! Duties and turns as flat structs, which every engine's bindings can read.

use ironfield_client::Request;
use ironfield_protocol::turn::{Event, Item};
use ironfield_protocol::{Seat, SeatSet};

#[repr(C)]
#[derive(Clone, Copy)]
pub enum IronfieldDutyKind {
    /// Make the world from `seats`, `seed` and the match's setup, which is in `bytes`.
    /// It may come again, as may `RESTORE`: it then replaces the world.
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

/// Its pointers are good until the next `ironfield_next_duty` or `ironfield_close`.
#[repr(C)]
pub struct IronfieldDuty {
    pub kind: IronfieldDutyKind,
    pub turn: u32,
    pub seed: u64,
    pub seats: u8,
    pub turn_hz: u8,
    /// Not ended by a zero.
    pub bytes: *const u8,
    pub len: usize,
    pub items: *const IronfieldItem,
    pub item_count: usize,
}

#[repr(C)]
#[derive(Clone, Copy)]
pub enum IronfieldItemKind {
    /// `seat` sent `payload`, which may be any bytes at all. `number` is its sequence number.
    Input,
    /// Play begins with `seats` in.
    Started,
    /// `seat` is in, late or again.
    Joined,
    /// `seat` has gone for good.
    Left,
    /// `seat` has been away for too long. It may come back.
    Dropped,
    /// `seats` are now away or far behind.
    Lagging,
    /// `seats` now ask for a pause.
    PauseAsked,
    Paused,
    Resumed,
    /// A `SAVE` duty follows, if one is wanted.
    SnapshotDue,
    /// Hashes after turn `number` differ. `seats` are outside the majority, if there is one.
    Diverged,
    /// No later turn has inputs. `number` is 0 if the matchmaker ended the match, 1 if its players
    /// did, and 2 if it was abandoned.
    Ending,
    Ended,
}

/// Fields that its kind does not name are 0.
#[repr(C)]
pub struct IronfieldItem {
    pub kind: IronfieldItemKind,
    pub seat: u8,
    /// Bit n stands for seat n.
    pub seats: u8,
    pub number: u32,
    pub payload: *const u8,
    pub len: usize,
}

/// The result points into `duty` and `items`.
pub(crate) fn flatten(duty: &Request, items: &mut Vec<IronfieldItem>) -> IronfieldDuty {
    use IronfieldDutyKind as Kind;
    items.clear();
    let (kind, turn, bytes) = match duty {
        Request::Begin { spec } => (Kind::Begin, 0, spec.setup.as_bytes()),
        Request::Restore { turn, state } => (Kind::Restore, *turn, &state[..]),
        Request::Play(saved) => {
            let turn = saved.turn();
            items.extend(turn.items().map(flatten_item));
            (Kind::Play, turn.number(), saved.bytes())
        }
        Request::Hash { turn } => (Kind::Hash, *turn, &[][..]),
        Request::Save { turn } => (Kind::Save, *turn, &[][..]),
    };
    IronfieldDuty {
        kind,
        turn,
        seed: 0,
        seats: 0,
        turn_hz: 0,
        bytes: bytes.as_ptr(),
        len: bytes.len(),
        items: items.as_ptr(),
        item_count: items.len(),
    }
}

fn flatten_item(item: Item) -> IronfieldItem {
    use IronfieldItemKind as Kind;
    let plain = |kind| IronfieldItem {
        kind,
        seat: 0,
        seats: 0,
        number: 0,
        payload: std::ptr::null(),
        len: 0,
    };
    let of_seat = |kind, seat: Seat| IronfieldItem { seat: seat.0, ..plain(kind) };
    let of_seats = |kind, seats: SeatSet| IronfieldItem { seats: seats.0, ..plain(kind) };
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
        },
    }
}
