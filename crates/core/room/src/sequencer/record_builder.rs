//! Builds the next record.
//!
//! Everything that goes into the record is applied at once to the sequencer's copy of the match, by
//! the same code that the replicas will run, so the two cannot drift apart.

use crate::record::{LeagueNote, Note};
use crate::state::MatchState;
use ironfield_protocol::format::Format;
use ironfield_protocol::turn::{Divergence, Event, TurnWriter};
use ironfield_protocol::{MatchSpec, frame};

/// How many notes' space is kept between records. What a burst adds beyond it is freed.
const NOTES_CAPACITY_KEPT: usize = 16;

#[derive(Debug)]
pub(super) struct RecordBuilder {
    /// The match as it will be once everything written so far is saved.
    pub state: MatchState,
    /// The format of the command that will carry the record. It changes only while the record is empty.
    pub format: Format,
    notes: Vec<Note>,
    events: Vec<Event>,
    /// How much of the next turn its announcements take.
    pub announced_bytes: usize,
}

impl RecordBuilder {
    pub fn new(state: MatchState, format: Format) -> RecordBuilder {
        RecordBuilder { state, format, notes: Vec::new(), events: Vec::new(), announced_bytes: 0 }
    }

    pub fn prefetch_notes(&self) {
        ironfield_prefetch::end(&self.notes);
    }

    pub fn note(&mut self, note: Note) {
        self.notes.push(note.clone());
        self.state.note(note, self.format);
    }

    pub fn league_note(&mut self, note: LeagueNote) {
        self.note(Note::League(note));
    }

    pub fn event(&mut self, event: Event) {
        self.state.event(&event, self.format);
        self.events.push(event);
    }

    /// The flags of the turn that is being written.
    pub fn flags(&self) -> impl Iterator<Item = &Divergence> {
        self.events
            .iter()
            .filter_map(|it| if let Event::Diverged(flag) = it { Some(flag) } else { None })
    }

    /// Appends a record with a turn to `out`. The turn holds the events so far, and then whatever
    /// `inputs` writes.
    pub fn finish(
        &mut self,
        spec: &MatchSpec,
        out: &mut Vec<u8>,
        inputs: impl FnOnce(&mut TurnWriter, &mut MatchState),
    ) {
        self.put_notes(out);
        let mut turn = TurnWriter::new(out, self.state.turns);
        self.events.drain(..).for_each(|event| turn.event(event));
        inputs(&mut turn, &mut self.state);
        self.state.advance(turn.finish(self.state.link), spec, self.format);
    }

    /// Appends a record of notes alone to `out`, or returns `false` if there are none.
    pub fn finish_without_turn(&mut self, out: &mut Vec<u8>) -> bool {
        assert!(self.events.is_empty(), "an event needs a turn");
        let any = !self.notes.is_empty();
        if any {
            self.put_notes(out);
        }
        any
    }

    fn put_notes(&mut self, out: &mut Vec<u8>) {
        let put = |out: &mut _| self.notes.iter().for_each(|note| frame::put_value(out, note));
        self.format.scope(|| frame::put_with(out, put));
        self.notes.clear();
        self.notes.shrink_to(NOTES_CAPACITY_KEPT);
    }
}
