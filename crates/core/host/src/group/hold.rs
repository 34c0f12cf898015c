//! The replicated part of a hold: which rooms are held, and what their players have claimed.
//!
//! If most replicas cannot prove their disks, their log may be a backup's. So the next leader first
//! logs a hold (`due_hold.rs`), and each live room then closes no turn until its players have been
//! heard (`leader/hearing.rs`).

use ironfield_core_room::Room;
use ironfield_protocol::format::Since;
use ironfield_protocol::{Link, MatchId, Seat, SeatSet, TurnNumber};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// A seat confirms a log if it lacks no more than this many seconds of its turns.
const CONFIRMS_WITHIN_S: TurnNumber = 3;

/// A group's latest hold. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// The term of the leader that logged it.
    pub term: u64,
    /// It is random, because a count would repeat after disks are restored.
    pub id: u64,
}

/// How many turns of each live match a leader knew to be committed when it was elected.
pub type KnownTurns = BTreeMap<MatchId, TurnNumber>;

/// The state of a room while it is held.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Held {
    /// How many of its turns were known to be committed before the hold. The rest may be a deposed
    /// leader's, whose place others took in a history that is lost. They count only if it plays on.
    pub known_turns: TurnNumber,
    pub claims: Claims,
    #[serde(default, with = "Since::<3>")]
    pub waited: Waited,
}

/// For how long a held room's leaders have listened for its players.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Waited {
    pub in_all: Duration,
    /// The part of that time in which the others could object to a seat that had confirmed the log.
    pub for_objections: Duration,
}

/// A hold that has let its room go on. A claim still counts while the room has just these `turns`, as in a pause.
#[derive(Clone, Debug, Serialize, Deserialize, PartialEq, Eq)]
pub struct Lifted {
    pub turns: TurnNumber,
    pub held: Held,
    /// The seats that have come too late for that, after this hold or an earlier one.
    pub other_history: SeatSet,
}

/// What a held room has heard from its players and their edges.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claims {
    /// The seats that have attached during this hold.
    pub attached: SeatSet,
    /// Those that came at the log's end, or just before it.
    pub confirming: SeatSet,
    /// Those that have had a turn which the log lacks.
    pub ahead: SeatSet,
    /// Whether an edge has had more turns than the log, if only for spectators.
    pub is_an_edge_ahead: bool,
    /// Of the claims to a turn in doubt, the highest that came without a link, and the highest with the log's own.
    #[serde(default, with = "Since::<3>")]
    pub unlinked_turns: TurnNumber,
    #[serde(default, with = "Since::<3>")]
    pub linked_turns: TurnNumber,
}

/// Where a returning seat stands, compared with a held room's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// It has had a turn which the log lacks.
    Ahead,
    AtTheEnd,
    /// It says nothing of the log's end. It is further back, starts from a snapshot, gives no link for a turn
    /// in doubt, or claims what the known turns rule out.
    Behind,
}

impl Place {
    /// The place of a seat that needs `next_turn`, and whose last turn has this `link`, in a room
    /// whose log ends with `last_links`.
    pub fn of(
        next_turn: Option<TurnNumber>,
        link: Option<Link>,
        room: &Room,
        known_turns: TurnNumber,
        last_links: &[Link],
    ) -> Place {
        let Some(next_turn) = next_turn.filter(|&it| it <= room.turns_max(known_turns)) else {
            return Place::Behind;
        };
        let Some(lacks) = room.turns().checked_sub(next_turn) else { return Place::Ahead };
        let is_in_doubt = next_turn > known_turns;
        let ours = last_links.iter().nth_back(lacks as usize);
        match link.zip(ours).map(|(theirs, &ours)| theirs == ours) {
            Some(false) if is_in_doubt => Place::Ahead,
            Some(false) => Place::Behind,
            _ if lacks > CONFIRMS_WITHIN_S * TurnNumber::from(room.spec().turn_hz) => Place::Behind,
            None if is_in_doubt => Place::Behind,
            _ => Place::AtTheEnd,
        }
    }
}

impl Claims {
    /// Notes that `seat` has attached. Only its first claim can confirm the log, since by a later one it
    /// may have been sent that very log.
    pub fn note(&mut self, seat: Seat, place: Place) {
        match place {
            Place::Ahead => self.ahead.insert(seat),
            Place::AtTheEnd if !self.attached.contains(seat) => self.confirming.insert(seat),
            _ => {}
        }
        self.attached.insert(seat);
    }

    pub fn is_anyone_ahead(&self) -> bool {
        self.is_an_edge_ahead || !self.ahead.is_empty()
    }
}
