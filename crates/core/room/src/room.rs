//! The replicated half of a match. It holds no turns, and its size does not depend on its age.

use crate::ledger::Ledger;
use crate::life::Life;
use crate::record::Note;
use ironfield_protocol::api::{Phase, RoomStatus, SeatStatus};
use ironfield_protocol::frame::Malformed;
use ironfield_protocol::limits::{INPUT_BYTES_MAX, TURN_BYTES_MAX};
use ironfield_protocol::turn::{Divergence, Event, Item, Turn};
use ironfield_protocol::{Link, MatchSpec, SeatSet, TurnNumber, frame};
use serde::{Deserialize, Serialize};

/// How many divergences a status shows. The turns hold them all.
const DIVERGENCES_KEPT: usize = 8;

/// Why a turn of a recorded log cannot go into a new match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PreloadError {
    #[error("the match is no longer taking a recorded log")]
    NotLoading,
    #[error("turn {0} of the log is not a valid turn")]
    Malformed(TurnNumber),
    #[error("the log has turn {found} where turn {expected} should be")]
    OutOfPlace { expected: TurnNumber, found: TurnNumber },
    #[error("turn {0} does not follow from the match's seats, seed, setup and earlier turns")]
    BrokenChain(TurnNumber),
    #[error("turn {0} has an input that is too large, out of order or from no seat")]
    BadInput(TurnNumber),
    #[error("turn {0} ends the match; to play on, cut the log before it")]
    Ends(TurnNumber),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    #[serde(deserialize_with = "checked_spec")]
    spec: MatchSpec,
    pub(crate) life: Life,
    pub(crate) ledger: Ledger,
    divergences: Vec<Divergence>,
}

/// Everything else divides and indexes by these settings, so a checkpoint with wrong ones is damaged.
fn checked_spec<'de, D: serde::Deserializer<'de>>(from: D) -> Result<MatchSpec, D::Error> {
    let spec = MatchSpec::deserialize(from)?;
    spec.check().map(|()| spec).map_err(serde::de::Error::custom)
}

impl Room {
    /// If `loading`, the room takes a recorded log through [`Room::preload`] before anything else.
    pub fn new(spec: MatchSpec, loading: bool) -> Room {
        let life = Life::new(&spec, if loading { Phase::Loading } else { Phase::Waiting });
        Room { spec, life, ledger: Ledger::default(), divergences: Vec::new() }
    }

    /// Adds the next turn of a recorded log. On an error nothing changes.
    pub fn preload(&mut self, bytes: &[u8]) -> Result<(), PreloadError> {
        self.check_recorded(bytes)?;
        self.add_turn(bytes).map_err(|_| PreloadError::Malformed(self.life.turns))?;
        // The log's own starts and pauses are history: they do not start this match.
        self.life.phase = Phase::Loading;
        Ok(())
    }

    fn check_recorded(&self, bytes: &[u8]) -> Result<(), PreloadError> {
        let expected = self.life.turns;
        if self.life.phase != Phase::Loading {
            return Err(PreloadError::NotLoading);
        }
        let turn = Turn::parse(bytes).ok().filter(|_| bytes.len() <= TURN_BYTES_MAX);
        let turn = turn.ok_or(PreloadError::Malformed(expected))?;
        if turn.number() != expected {
            return Err(PreloadError::OutOfPlace { expected, found: turn.number() });
        }
        if !turn.follows(self.life.link) {
            return Err(PreloadError::BrokenChain(expected));
        }
        let mut last_seq = self.life.last_seq;
        for item in turn.items() {
            match item {
                Item::Input(input) => {
                    if input.seat.0 >= self.spec.seats
                        || input.payload.len() > INPUT_BYTES_MAX
                        || last_seq[input.seat.index()].replace(input.seq) >= Some(input.seq)
                    {
                        return Err(PreloadError::BadInput(expected));
                    }
                }
                Item::Event(Event::Ending { .. } | Event::Ended { .. }) => {
                    return Err(PreloadError::Ends(expected));
                }
                Item::Event(Event::Diverged(flag)) if flag.hashes.len() > 2 * crate::SEATS => {
                    return Err(PreloadError::Malformed(expected));
                }
                Item::Event(_) => {}
            }
        }
        Ok(())
    }

    pub fn finish_loading(&mut self) {
        if self.life.phase == Phase::Loading {
            self.life.phase = Phase::Waiting;
        }
    }

    /// Applies a saved record of [`Sequencer::close`](crate::Sequencer::close), and returns the bytes
    /// of its turn if it has one. After an error the room is half changed, and must not be used.
    pub fn apply<'a>(&mut self, mut record: &'a [u8]) -> Result<Option<&'a [u8]>, Malformed> {
        let mut notes = frame::take(&mut record, usize::MAX)?.ok_or(Malformed::BadLength)?;
        while !notes.is_empty() {
            let note = frame::take_value(&mut notes)?;
            match note {
                Note::Filed(filing) => self.ledger.file(filing, self.life.turns, &self.spec),
                Note::Unjudged(turn) => self.ledger.unjudged = turn,
                _ => {}
            }
            self.life.note(note);
        }
        if record.is_empty() {
            return Ok(None);
        }
        self.add_turn(record).map(|()| Some(record))
    }

    /// Our own sequencer wrote `turn`, or `check_recorded` passed it, so this is its only reading.
    fn add_turn(&mut self, turn: &[u8]) -> Result<(), Malformed> {
        let (mut items, link) = turn.split_last_chunk().ok_or(Malformed::BadMessage)?;
        frame::take_value::<TurnNumber>(&mut items)?;
        while !items.is_empty() {
            match frame::take_value(&mut items)? {
                Item::Input(input) => self.life.input(input.seat, input.seq),
                Item::Event(Event::Diverged(flag)) if self.divergences.len() < DIVERGENCES_KEPT => {
                    self.divergences.push(flag);
                }
                Item::Event(event) => self.life.event(&event),
            }
        }
        self.life.advance(Link(*link), &self.spec);
        Ok(())
    }

    /// The hash reports since the last call, to be compacted beside the turns.
    pub fn take_reports(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.ledger.uncompacted)
    }

    pub fn uncompacted_reports(&self) -> &[u8] {
        &self.ledger.uncompacted
    }

    pub fn spec(&self) -> &MatchSpec {
        &self.spec
    }

    /// How many turns are saved.
    pub fn turns(&self) -> TurnNumber {
        self.life.turns
    }

    pub fn phase(&self) -> Phase {
        self.life.phase
    }

    pub fn is_ended(&self) -> bool {
        self.life.phase == Phase::Ended
    }

    pub fn status(&self) -> RoomStatus {
        let life = &self.life;
        let seats = SeatSet::all(self.spec.seats).iter().map(|seat| SeatStatus {
            presence: life.presence(seat),
            lagging: life.lagging.contains(seat),
            reported_turn: life.reported[seat.index()],
        });
        RoomStatus {
            phase: life.phase,
            turns: life.turns,
            seats: seats.collect(),
            snapshots: life.ballots.iter().filter_map(|b| b.winner().map(|_| b.turn)).collect(),
            divergences: self.divergences.clone(),
            end_reason: life.ending.map(|(_, reason)| reason),
            // Until the last turn shows them to all, one seat could copy another's.
            final_hashes: if self.is_ended() { life.final_hashes.clone() } else { Vec::new() },
        }
    }
}
