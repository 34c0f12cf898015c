//! The record being written. All that goes into it is applied at once to the sequencer's copy of
//! the match, by the code that replicas will run, so the two cannot drift apart.

use crate::life::Life;
use crate::record::Note;
use ironfield_protocol::turn::{Event, TurnWriter};
use ironfield_protocol::{MatchSpec, frame};

/// A buffer that a burst made larger than this is given back.
const NOTES_CAPACITY_KEPT: usize = 1024;

#[derive(Debug)]
pub(super) struct Draft {
    pub life: Life,
    notes: Vec<u8>,
    events: Vec<Event>,
}

impl Draft {
    pub fn new(life: Life) -> Draft {
        Draft { life, notes: Vec::new(), events: Vec::new() }
    }

    pub fn note(&mut self, note: Note) {
        frame::put_value(&mut self.notes, &note);
        self.life.note(note);
    }

    pub fn event(&mut self, event: Event) {
        self.life.event(&event);
        self.events.push(event);
    }

    /// Appends a record with a turn: the events so far, then whatever `inputs` writes.
    pub fn finish(
        &mut self,
        spec: &MatchSpec,
        out: &mut Vec<u8>,
        inputs: impl FnOnce(&mut TurnWriter, &mut Life),
    ) {
        self.put_notes(out);
        let mut turn = TurnWriter::new(out, self.life.turns);
        self.events.drain(..).for_each(|event| turn.event(event));
        inputs(&mut turn, &mut self.life);
        self.life.advance(turn.finish(self.life.link), spec);
    }

    /// Appends a record of notes alone, if there are any.
    pub fn finish_without_turn(&mut self, out: &mut Vec<u8>) -> bool {
        assert!(self.events.is_empty(), "an event needs a turn");
        let any = !self.notes.is_empty();
        if any {
            self.put_notes(out);
        }
        any
    }

    fn put_notes(&mut self, out: &mut Vec<u8>) {
        frame::put_bytes(out, &self.notes);
        self.notes.clear();
        self.notes.shrink_to(NOTES_CAPACITY_KEPT);
    }
}
