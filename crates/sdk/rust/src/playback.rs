//! The queue of verified turns that wait for the game, and the hashes that the game has given back.

use crate::request::{Request, SavedTurn};
use crate::saved_states::useful_turns;
use ironfield_protocol::client::SnapshotClaim;
use ironfield_protocol::replay::MATCH_BYTES_MAX;
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::{MatchSpec, Seat, SeatSet, StateHash, Time, TurnNumber};
use std::collections::VecDeque;

/// When this many bytes of turns are waiting, a viewer stops fetching. Further turns then wait in the cache.
const WAITING_BYTES_HIGH: usize = 256 << 10;
/// The same for one that is paced, which keeps several seconds of turns in hand.
const PACED_BYTES_HIGH: usize = 4 << 20;
/// When this many bytes are waiting, the session disconnects for a while. That is more than a match's turns come to.
const WAITING_BYTES_MAX: usize = 2 * MATCH_BYTES_MAX;
/// The approximate memory cost of a waiting turn, in addition to its bytes.
const TURN_OVERHEAD_BYTES: usize = 64;
/// When more turns than this are waiting, the game is behind and none is delayed. The jitter buffer
/// never holds this many, even at 60 turns a second.
const BEHIND_TURNS: usize = 10;
/// How many turns a hash is remembered for. The room announces a divergence within 40 turns of the
/// reports, which may themselves be late.
const REMEMBERED_TURNS: TurnNumber = 128;

struct Waiting {
    turn: SavedTurn,
    number: TurnNumber,
    release: Time,
    has_events: bool,
}

/// A turn for which the players' hashes differ, and this game's hash has no majority.
#[derive(Clone, Copy)]
pub(crate) struct Desync {
    pub turn: TurnNumber,
    /// Whether a snapshot that the game came from is the likely cause: another hash has a majority,
    /// or the dispute is about that very snapshot. Otherwise nobody can tell which game is wrong.
    pub discredits_snapshot: bool,
    /// Whether another hash has a majority. For a player the event must also have its seat in the minority, with this game's hash,
    /// so that no seat takes over the majority's world unless that is on the record.
    pub is_outvoted: bool,
}

/// A turn for which some seats contradict this game, while others in play have yet to report.
struct Dispute {
    turn: TurnNumber,
    against: SeatSet,
    reporters: SeatSet,
    is_told: bool,
}

impl Dispute {
    /// Whether a majority contradicts the game, or nobody is left to break a tie.
    fn is_lost(&self, in_play: SeatSet) -> bool {
        2 * self.against.len() > (self.reporters | in_play).len() || self.reporters.covers(in_play)
    }
}

/// Where the game's world has come from, if it has one yet.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum World {
    #[default]
    Missing,
    Loading {
        turn: TurnNumber,
        hash: StateHash,
    },
    Seeded,
    Restored {
        turn: TurnNumber,
        hash: StateHash,
    },
}

#[derive(Default)]
pub(crate) struct Playback {
    pub world: World,
    /// A request that must be handed out before the next turn.
    request: Option<Request>,
    turns: VecDeque<Waiting>,
    waiting_bytes: usize,
    /// Whether each turn waits for its time however many are waiting, as those of a broadcast do.
    pub is_paced: bool,
    /// The number of the next turn to play.
    pub played: TurnNumber,
    /// The number of turns that the match had when this playback began.
    pub goal: TurnNumber,
    /// The turn that held `Ending`, whose hash the room is waiting for.
    pub ending: Option<TurnNumber>,
    /// Whether that turn suspended the match.
    pub is_suspended: bool,
    /// The game's hash after that turn.
    pub final_hash: Option<StateHash>,
    /// A desync that the owner has not been told of yet.
    pub desync: Option<Desync>,
    /// The desyncs in the turns below `goal`, but for those that later reports overturned. The first is told once a
    /// later turn has been played, since a `Started` would show them to be about the players of a recorded log.
    old_desyncs: Vec<Desync>,
    /// The turn of the last flag, if that did not outvote this game.
    pub upheld: Option<TurnNumber>,
    /// The latest dispute that is still open.
    dispute: Option<Dispute>,
    /// The turn of a dispute that the owner has not been told of yet.
    pub disputed: Option<TurnNumber>,
    /// The seats that the turns played show to be out of play. A snapshot hides those that went before it.
    out_of_play: SeatSet,
    /// The last turn that held `SnapshotDue`.
    pub snapshot_due: Option<TurnNumber>,
    pub lagging: SeatSet,
    hashes: VecDeque<(TurnNumber, StateHash)>,
}

impl Playback {
    pub fn begin(&mut self, spec: &MatchSpec) {
        (self.world, self.request) = (World::Seeded, Some(Request::Begin { spec: spec.clone() }));
    }

    pub fn restore(&mut self, SnapshotClaim { turn, hash, .. }: SnapshotClaim, state: Vec<u8>) {
        self.world = World::Loading { turn, hash };
        self.request = Some(Request::Restore { turn, state });
        self.played = turn.saturating_add(1);
    }

    /// The turn of the snapshot that the world came from, if it did.
    pub fn snapshot_turn(&self) -> Option<TurnNumber> {
        match self.world {
            World::Loading { turn, .. } | World::Restored { turn, .. } => Some(turn),
            World::Missing | World::Seeded => None,
        }
    }

    pub fn push(&mut self, turn: &Turn, has_events: bool, release: Time) {
        self.waiting_bytes += turn.bytes().len() + TURN_OVERHEAD_BYTES;
        let (number, turn) = (turn.number(), SavedTurn::new(turn));
        self.turns.push_back(Waiting { turn, number, release, has_events });
    }

    #[cfg(feature = "test-hooks")]
    pub fn prefetch(&self) {
        ironfield_prefetch::end_of_ring(self.turns.as_slices());
    }

    pub fn stop_pacing(&mut self) {
        if std::mem::take(&mut self.is_paced) {
            self.turns.iter_mut().for_each(|waiting| waiting.release = Time::ZERO);
        }
    }

    /// Frees what waits for a game that will ask for no more.
    pub fn discard_waiting(&mut self) {
        (self.request, self.turns, self.waiting_bytes) = (None, VecDeque::new(), 0);
    }

    pub fn turns_waiting(&self) -> usize {
        self.turns.len()
    }

    pub fn is_empty(&self) -> bool {
        self.request.is_none() && self.turns.is_empty()
    }

    pub fn is_ending_next(&self) -> bool {
        let next = self.turns.front().filter(|it| it.has_events && self.request.is_none());
        next.is_some_and(|it| it.turn.turn().events().any(|it| matches!(it, Event::Ending { .. })))
    }

    pub fn is_full(&self) -> bool {
        self.waiting_bytes > if self.is_paced { PACED_BYTES_HIGH } else { WAITING_BYTES_HIGH }
    }

    pub fn is_overfull(&self) -> bool {
        self.waiting_bytes > WAITING_BYTES_MAX
    }

    /// Whether the game has a world, and has been given every request up to its next turn.
    pub fn is_between_turns(&self) -> bool {
        self.request.is_none() && matches!(self.world, World::Seeded | World::Restored { .. })
    }

    pub fn next_at(&self) -> Time {
        match self.turns.front() {
            _ if self.request.is_some() => Time::ZERO,
            Some(_) if !self.is_between_turns() => Time::NEVER,
            Some(_) if self.turns.len() > BEHIND_TURNS && !self.is_paced => Time::ZERO,
            Some(waiting) => waiting.release,
            None => Time::NEVER,
        }
    }

    /// Returns the next request that is due. `seat` is `None` for a spectator.
    pub fn next(&mut self, now: Time, spec: &MatchSpec, seat: Option<Seat>) -> Option<Request> {
        if let Some(request) = self.request.take() {
            return Some(request);
        }
        if now < self.next_at() {
            return None;
        }
        let Waiting { turn, number, has_events, .. } = self.turns.pop_front()?;
        self.waiting_bytes -= turn.bytes().len() + TURN_OVERHEAD_BYTES;
        if self.turns.is_empty() {
            // The next turn then goes at the start of the buffer, which is what is prefetched.
            self.turns.clear();
            self.turns.shrink_to(2 * BEHIND_TURNS);
        }
        self.played = number.saturating_add(1);
        if number.is_multiple_of(spec.hash_every_turns) {
            self.request = Some(Request::Hash { turn: number });
        }
        if has_events {
            self.is_suspended |= turn.turn().suspends();
            let worth_saving =
                seat.is_some() && number.saturating_add(useful_turns(spec)) >= self.goal;
            for event in turn.turn().events() {
                self.observe(number, event, spec, seat, worth_saving);
            }
        }
        if number >= self.goal {
            self.release_old_desync();
            self.review_dispute(spec);
        }
        Some(Request::Play(turn))
    }

    fn in_play(&self, spec: &MatchSpec) -> SeatSet {
        SeatSet::all(spec.seats) - self.out_of_play
    }

    /// Tells of a new dispute, and makes it a desync once the seats that it waited for have gone.
    fn review_dispute(&mut self, spec: &MatchSpec) {
        let Some(mut dispute) = self.dispute.take() else { return };
        let turn = dispute.turn;
        if dispute.is_lost(self.in_play(spec)) {
            let desync = Desync { turn, discredits_snapshot: false, is_outvoted: false };
            self.desync.get_or_insert(desync);
            return;
        }
        if !std::mem::replace(&mut dispute.is_told, true) {
            self.disputed = Some(turn);
        }
        self.dispute = Some(dispute);
    }

    fn release_old_desync(&mut self) {
        self.desync = self.desync.or(std::mem::take(&mut self.old_desyncs).first().copied());
    }

    fn observe(
        &mut self,
        turn: TurnNumber,
        event: Event,
        spec: &MatchSpec,
        seat: Option<Seat>,
        worth_saving: bool,
    ) {
        if event == Event::SnapshotDue {
            self.snapshot_due = Some(turn);
        }
        match event {
            Event::SnapshotDue if worth_saving => self.request = Some(Request::Save { turn }),
            Event::SnapshotDue => _ = self.request.get_or_insert(Request::Hash { turn }),
            Event::Ending { .. } => {
                self.request.get_or_insert(Request::Hash { turn });
                self.ending = Some(turn);
            }
            Event::Lagging { seats } => self.lagging = seats,
            Event::Started { present } => {
                (self.old_desyncs, self.dispute) = Default::default();
                self.out_of_play = SeatSet::all(spec.seats) - present;
            }
            Event::Joined { seat } => self.out_of_play.remove(seat),
            Event::Left { seat } | Event::Dropped { seat } => self.out_of_play.insert(seat),
            Event::Diverged(flag) => {
                self.compare(flag.turn, &flag.hashes, Some(flag.minority), spec, seat);
                let has_snapshot = self.snapshot_turn().is_some();
                let can_wait = |it: &mut Desync| !(it.discredits_snapshot && has_snapshot);
                if turn < self.goal {
                    self.old_desyncs.extend(self.desync.take_if(can_wait));
                }
            }
            Event::Ended { hashes } => {
                self.release_old_desync();
                self.compare(self.ending.unwrap_or(turn), &hashes, None, spec, seat);
                self.review_dispute(spec);
            }
            _ => {}
        }
    }

    pub fn remember(&mut self, turn: TurnNumber, hash: StateHash) {
        let oldest = turn.saturating_sub(REMEMBERED_TURNS);
        while self.hashes.pop_back_if(|(kept, _)| *kept >= turn).is_some() {}
        while self.hashes.pop_front_if(|(kept, _)| *kept < oldest).is_some() {}
        self.hashes.push_back((turn, hash));
        if self.ending == Some(turn) {
            self.final_hash = Some(hash);
        }
    }

    /// Compares the game's hash of `turn` with those that the players reported. The final hashes have no `minority`.
    fn compare(
        &mut self,
        turn: TurnNumber,
        votes: &[(Seat, StateHash)],
        minority: Option<SeatSet>,
        spec: &MatchSpec,
        seat: Option<Seat>,
    ) {
        let restored = match self.world {
            World::Restored { turn: from, hash } if from == turn => Some(hash),
            _ => None,
        };
        let remembered = self.hashes.iter().find(|(kept, _)| *kept == turn).map(|kept| kept.1);
        // A `Diverged` event may arrive after the hash has been forgotten. The event includes this
        // seat's own report, which came from this game if it played that turn live.
        let reported = votes.iter().find(|vote| Some(vote.0) == seat && turn >= self.goal);
        let Some(own) = restored.or(remembered).or(reported.map(|vote| vote.1)) else { return };
        let seats_of = |is_meant: &dyn Fn(StateHash) -> bool| -> SeatSet {
            votes.iter().filter(|vote| is_meant(vote.1)).map(|vote| vote.0).collect()
        };
        // A seat that has given two hashes counts once, and backs neither.
        let backers = |hash| seats_of(&|it| it == hash) - seats_of(&|it| it != hash);
        let has_majority = |hash| {
            let count = backers(hash).len();
            count >= 2 && 2 * count > seats_of(&|_| true).len()
        };
        let is_outnumbered = !has_majority(own) && votes.iter().any(|vote| has_majority(vote.1));
        let dispute = Dispute {
            turn,
            against: seats_of(&|it| it != own),
            reporters: seats_of(&|_| true),
            is_told: self.dispute.as_ref().is_some_and(|it| it.turn == turn && it.is_told),
        };
        let is_lost = dispute.is_lost(self.in_play(spec));
        // The room names a minority only once a majority of the seats in play is against it.
        let is_undecided = minority.map_or(!is_lost, |it| it.is_empty())
            && votes.iter().any(|it| it.1 != votes[0].1);
        let is_outvoted = is_outnumbered && !is_undecided;
        let is_open = is_undecided && !is_lost && !has_majority(own) && restored.is_none();
        if !(is_outvoted || is_open && is_outnumbered) {
            self.upheld = Some(turn);
        }
        if is_open {
            self.dispute = Some(dispute);
            return;
        }
        self.dispute.take_if(|it| it.turn == turn);
        if has_majority(own) {
            self.old_desyncs.retain(|it| it.turn != turn);
        } else if votes.iter().any(|vote| vote.1 != own) {
            // If one turn has several `Diverged` events, one with a majority is the most
            // informative.
            // A rival cannot take a player's own snapshot from it by changing its word.
            let stands = seat.is_some_and(|seat| backers(own).contains(seat))
                && seats_of(&|it| it == own) == seats_of(&|_| true);
            let discredits_snapshot = is_outvoted || (restored.is_some() && !stands);
            if discredits_snapshot || self.desync.is_none() {
                let is_recorded = |seat| {
                    minority.is_some_and(|it| it.contains(seat)) && votes.contains(&(seat, own))
                };
                let is_outvoted = is_outvoted && seat.is_none_or(is_recorded);
                self.desync = Some(Desync { turn, discredits_snapshot, is_outvoted });
            }
        }
    }
}
