//! Closing the next turn of every room whose time has come, all in one entry.
//!
//! It takes three steps within one tick. The middle one does the rooms' work, and may run on another thread.

use crate::context::Context;
use crate::group::command::{self, Command, Slot};
use crate::group::state::State;
use crate::leader::room_effects::upload_len_max;
use crate::leader::state::{Leader, Leading, Led};
use crate::leader::subscribers::Receipt;
use crate::schedule::cohorts::Load;
use ironfield_core_room::RoomEffect;
use ironfield_prefetch::{self as prefetch};

/// A close that is under way.
pub struct Closing {
    /// Bit `n` is set if the rooms with `n` turns a second are due.
    due_rates: u64,
    records: Vec<u8>,
    receipts: Vec<Receipt>,
    /// The first effect of each room that has any.
    effects: Vec<(Slot, RoomEffect)>,
    load_by_rate: [Load; u64::BITS as usize],
}

impl Leader {
    /// Begins to close the turns that are due by now. The caller must see that they can be proposed.
    pub(super) fn begin_closing(&mut self, cx: &mut Context) -> Box<Closing> {
        let mut due_rates = 0u64;
        for (hz, pace) in self.paces.iter_mut().filter(|(_, pace)| pace.due() <= cx.now) {
            cx.stats.time_lost_us += pace.closed(cx.now).as_micros() as u64;
            due_rates |= 1 << hz;
        }
        let (records, receipts, effects) = Default::default();
        let load_by_rate = [Load::default(); _];
        Box::new(Closing { due_rates, records, receipts, effects, load_by_rate })
    }

    /// Has each room that is due write its record.
    pub fn close_rooms(&mut self, closing: &mut Closing, state: &State, cx: &Context) {
        self.empty_inbox(cx.now);
        let Closing { due_rates, records, receipts, effects, load_by_rate } = closing;
        records.reserve(64 * state.len());
        for (slot, hosted) in state.rooms() {
            state.prefetch_after(slot);
            prefetch::ahead(&self.rooms, slot.0 as usize, |led, depth| {
                if let Some(Led { sequencer: Some(sequencer), subscribers, .. }) = led {
                    subscribers.prefetch_feeds(depth);
                    sequencer.prefetch_close(depth);
                }
            });
            let turn_hz = hosted.room.spec().turn_hz;
            if *due_rates & 1 << turn_hz != 0
                && hosted.may_go_on()
                && let Some(led) = self.led(slot)
                && let Some(sequencer) = led.writer()
            {
                command::put_record(records, slot, |out| sequencer.close(cx.now, cx.unix_s, out));
                led.collect_receipts(receipts);
                let effect = led.sequencer.as_mut().and_then(|sequencer| {
                    sequencer.poll_within(cx.now, &hosted.room, upload_len_max(cx.uploading))
                });
                effects.extend(effect.map(|effect| (slot, effect)));
                let load = &mut load_by_rate[usize::from(turn_hz)];
                load.seats_on_tcp += led.subscribers.on_tcp.len() as u32;
                load.rooms += 1;
                load.seats += u32::from(hosted.room.spec().seats);
            }
        }
    }
}

impl Leading<'_> {
    /// Proposes the records, and books the next close.
    pub(super) fn finish_closing(&mut self, closing: Box<Closing>) {
        let (Closing { records, receipts, effects, load_by_rate, .. }, now) =
            (*closing, self.cx.now);
        for (slot, effect) in effects {
            self.perform_room_effect(slot, effect);
            self.perform_room_effects(slot);
        }
        // A receipt needs an entry even if it is only for repeats, whose first copies may be unsaved.
        if !records.is_empty() || !receipts.is_empty() {
            // The sequencers have already moved on to the next turn, so these records must not be
            // dropped.
            let command = Command::Records(&records, self.cx.unix_ms_at(now));
            let index = self.consensus.propose(&command, self.cx);
            let index = index.expect("a leader that may propose");
            self.leader.unsaved.push_back((index, now));
            self.leader.receipts.extend(receipts.into_iter().map(|receipt| (index, receipt)));
        }
        for (&turn_hz, pace) in &mut self.leader.paces {
            let load = load_by_rate[usize::from(turn_hz)];
            if load.rooms > 0 {
                self.cx.cohorts.book(turn_hz, pace, load);
            }
        }
    }
}
