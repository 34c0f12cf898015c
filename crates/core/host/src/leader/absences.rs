//! Notes in a match's timeline who has connected, and who has lost their connection, was waited for or was dropped.
//! An absence that the servers began does not count towards a drop while they are too full to end it.

use crate::group::command::Slot;
use crate::group::state::Hosted;
use crate::leader::absentees::Gone;
use crate::leader::state::{Leading, Led};
use crate::leader::subscribers::Subscribers;
use crate::timeline::note::{Absence, Arrival, Comeback, Note};
use ironfield_protocol::format::Needs;
use ironfield_protocol::smoothness::is_stall;
use ironfield_protocol::{Seat, TurnNumber};
use std::time::Duration;

/// A closed connection is noted only after this long. By then a `Leave` or an outcome that came just before is saved.
const GOODBYE_SAVED_WITHIN_MS: u64 = 300;

/// An edge reports a silence that is longer than this, so a longer wait for a hash is no sign of a dead line.
const UNSEEN_GAP_MAX: Duration = Duration::from_secs(8);

/// Only so much of an absence can be excused, however long the edges stay full. A flood may be what fills them.
const EXCUSED_FOR_MAX_MS: u64 = 120_000;

/// A connection that ends this soon, while the edges are full, was probably given up before its `Welcome` came.
const NEW_CONNECTION_FOR: Duration = Duration::from_secs(20);

/// How a seat came to have no connection.
#[derive(Clone, Copy)]
pub(super) enum Loss {
    /// The edge says that the connection has ended, after this long in silence.
    Closed(Duration),
    /// The same, of a connection that no longer held its seat.
    Replaced(Duration),
    /// The feed of the player's edge has closed.
    EdgeLost,
}

impl Leading<'_> {
    /// Takes a connection that has been given a seat, which `replaced` held until now. If the connection is new,
    /// `starts_at` is the first turn that its client needs, which is 0 if it has no world.
    pub(super) fn on_seated(
        &mut self,
        slot: Slot,
        (seat, conn): (Seat, u64),
        replaced: Option<u64>,
        starts_at: Option<TurnNumber>,
    ) {
        let (Some(hosted), Some(led)) = (self.state.get(slot), self.leader.led(slot)) else {
            return;
        };
        let Some(needs) = Needs::met_by(self.cx.formats.in_use) else { return };
        // An edge's faults are dated in turns, so in a lobby, a pause or a hold they would never grow old.
        if !hosted.expects_turns() || !hosted.may_go_on() {
            let place = &mut led.subscribers.places[seat];
            (place.edge_faults, place.silent_edge) = Default::default();
        }
        let now_ms = self.cx.unix_ms_at(self.cx.now);
        let generation = hosted.room.pass_generation(seat);
        let line = self.cx.timelines.get(hosted.id).and_then(|it| it.seats.get(seat.index()));
        let last = line.and_then(|it| it.troubles.arrivals.last());
        let played = hosted.room.reported_turn(seat);
        let lacks_world = starts_at.zip(played).is_some_and(|(first, played)| first <= played)
            && last.is_some_and(|it| it.generation == generation)
            // An outvoted game connects again to load the majority's world, which is a stall only if it takes long.
            && !hosted.room.was_outvoted(seat);
        if led.subscribers.places[seat].arrived.replace(generation) != Some(generation) {
            let player = hosted.room.player(seat).map(String::from);
            let arrival = Box::new(Arrival { generation, at_ms: now_ms, player });
            self.cx.timelines.note(self.cx.now, hosted.id, Note::Arrived(needs, seat, arrival));
        }
        let absentees = &mut led.subscribers.absentees;
        absentees.unseen.remove(seat);
        if let Some(old) = replaced.filter(|&old| old != conn) {
            absentees.replaced.insert(seat, (old, now_ms));
        }
        let Gone { conn: old, absence, noted } = match absentees.gone.remove(&seat) {
            Some(gone) => gone,
            // Nobody saw the former client go. It was gone at the latest when its next hash was due.
            None if lacks_world => {
                let (place, spec) = (&led.subscribers.places[seat], hosted.room.spec());
                let due = played.unwrap_or(0) + spec.hash_every_turns;
                let turn = due.min(hosted.room.turns());
                let gap = (led.period * (hosted.room.turns() - turn)).min(UNSEEN_GAP_MAX);
                let absence = Absence {
                    from_ms: now_ms.saturating_sub(gap.as_millis() as u64 + 1),
                    turn,
                    noticed_ms: now_ms.saturating_sub(1),
                    is_edge_at_fault: place.was_edge_lost_since(turn, spec),
                    is_inferred: true,
                    ..Absence::default()
                };
                Gone { conn: replaced, absence, noted: None }
            }
            None => return,
        };
        let gap = Duration::from_millis(now_ms.saturating_sub(absence.from_ms));
        let is_felt =
            old != Some(conn) && hosted.expects_turns() && is_stall(gap, led.period, lacks_world);
        if noted.is_some() || is_felt && hosted.room.whereabouts().expected.contains(seat) {
            let comeback = if lacks_world { Comeback::WithoutWorld } else { Comeback::Resumed };
            let absence = Absence { until_ms: Some(now_ms), comeback, ..absence };
            self.note_absence(hosted, seat, absence, false);
        }
    }

    /// Takes the end of a connection that has held its seat.
    pub(super) fn on_unseated(&mut self, slot: Slot, seat: Seat, conn: u64, loss: Loss) {
        let (Some(hosted), Some(led)) = (self.state.get(slot), self.leader.led(slot)) else {
            return;
        };
        if !hosted.room.whereabouts().expected.contains(seat) || hosted.is_over() {
            return;
        }
        let silence = match loss {
            Loss::Closed(silence) | Loss::Replaced(silence) => silence,
            Loss::EdgeLost => Duration::ZERO,
        };
        let now_ms = self.cx.unix_ms_at(self.cx.now);
        let silent_turns = silence.div_duration_f64(led.period) as TurnNumber;
        let turn = hosted.room.turns().saturating_sub(silent_turns);
        let turn = turn.max(hosted.room.reported_turn(seat).map_or(0, |it| it + 1));
        let place = &led.subscribers.places[seat];
        let is_new = led.period * turn.saturating_sub(place.came_at) < NEW_CONNECTION_FOR;
        let mut absence = Absence {
            from_ms: now_ms.saturating_sub(silence.as_millis() as u64),
            turn,
            noticed_ms: now_ms,
            is_edge_at_fault: matches!(loss, Loss::EdgeLost)
                || place.was_edge_lost_since(turn, hosted.room.spec())
                || is_new && self.cx.full_edges.keep_callers_out(self.cx.now),
            ..Absence::default()
        };
        let absentees = &mut led.subscribers.absentees;
        if !matches!(loss, Loss::Replaced(_)) {
            absentees.gone.insert(seat, Gone { conn: Some(conn), absence, noted: None });
            if !absence.is_edge_at_fault
                && let Some(sequencer) = &led.sequencer
            {
                let next_turn = sequencer.turns_closed();
                self.leader.closed_connections.push((slot, seat, next_turn));
            }
        } else if let Some(&(old, replaced_ms)) = absentees.replaced.get(&seat)
            && old == conn
            && absence.from_ms < replaced_ms
        {
            absentees.replaced.remove(&seat);
            (absence.noticed_ms, absence.until_ms) = (replaced_ms - 1, Some(replaced_ms));
            absence.has_paused_the_match = hosted.room.whereabouts().awaited.contains(seat);
            self.note_absence(hosted, seat, absence, false);
        }
    }

    /// Notes each closed connection as soon as its room has saved a later turn. That shows that the room was sound, and
    /// would have had the player's goodbye. A later leader could not tell the absence from one that a failover began.
    pub(super) fn confirm_closed_connections(&mut self) {
        let Some(needs) = Needs::met_by(self.cx.formats.in_use) else {
            return self.leader.closed_connections.clear();
        };
        let state = self.state;
        for (slot, seat, turn) in std::mem::take(&mut self.leader.closed_connections) {
            let (Some(hosted), Some(led)) = (state.get(slot), self.leader.led(slot)) else {
                continue;
            };
            let gone = led.subscribers.absentees.gone.get(&seat);
            let Some(&Gone { absence, noted: None, .. }) = gone else { continue };
            if hosted.is_over() || !hosted.room.whereabouts().expected.contains(seat) {
                continue;
            }
            if hosted.room.turns() > turn {
                // The player may yet be back in time, so no minute is rough so far.
                let note = Note::Absent { needs, seat, absence: Box::new(absence), is_felt: false };
                self.cx.timelines.note(self.cx.now, hosted.id, note);
            } else {
                self.leader.closed_connections.push((slot, seat, turn));
            }
        }
    }

    /// Notes what has changed for the players who are away. It is called twice a second.
    pub(super) fn review_absences(&mut self, slot: Slot, hosted: &Hosted) {
        let Some(led) = self.leader.led(slot) else { return };
        let Subscribers { absentees, places, .. } = &mut led.subscribers;
        let seats = hosted.room.whereabouts();
        if seats.missing.is_empty() && absentees.gone.is_empty() {
            return;
        }
        let now_ms = self.cx.unix_ms_at(self.cx.now);
        for seat in seats.missing.iter() {
            if absentees.gone.contains_key(&seat) || places[seat].holder.is_some() {
                continue;
            }
            let mut is_unseen = absentees.unseen.contains(seat);
            absentees.unseen.remove(seat);
            let line = self.cx.timelines.get(hosted.id).and_then(|it| it.seats.get(seat.index()));
            let last = line.and_then(|it| it.troubles.arrivals.last());
            let generation = hosted.room.pass_generation(seat);
            // The player of a pass that has just been reissued is absent only once the match waits for it, or drops it.
            if last.is_some_and(|it| it.generation < generation) {
                let needs = Needs::met_by(self.cx.formats.in_use);
                let is_missed = (seats.awaited | seats.dropped).contains(seat) && !hosted.is_over();
                let Some(needs) = needs.filter(|_| is_missed) else { continue };
                let player = hosted.room.player(seat).map(String::from);
                let arrival = Box::new(Arrival { generation, at_ms: now_ms, player });
                self.cx.timelines.note(self.cx.now, hosted.id, Note::Arrived(needs, seat, arrival));
                is_unseen = false;
            }
            let absence = if is_unseen {
                let began_earlier = absentees.missing_at_takeover.contains(seat);
                // One who was there until then may have been on the lost leader's edge.
                Absence { began_earlier, is_edge_at_fault: !began_earlier, ..absentees.at_takeover }
            } else {
                // It went in the lobby, or has never come.
                let (from_ms, noticed_ms, turn) = (now_ms, now_ms, hosted.room.turns());
                Absence { from_ms, noticed_ms, turn, began_earlier: true, ..Absence::default() }
            };
            absentees.gone.insert(seat, Gone { conn: None, absence, noted: None });
        }
        let mut news = Vec::new();
        for (&seat, Gone { absence, noted, .. }) in &mut absentees.gone {
            // An edge that opens its feed again brings its players back with it, so that loss gets the room's grace.
            let is_saved = seats.missing.contains(seat);
            let is_certain = !absence.is_edge_at_fault
                && seats.expected.contains(seat)
                && hosted.may_go_on()
                && now_ms >= absence.noticed_ms + GOODBYE_SAVED_WITHIN_MS;
            absence.has_paused_the_match |= seats.awaited.contains(seat);
            if seats.dropped.contains(seat) {
                absence.dropped_ms.get_or_insert(now_ms);
            }
            if (is_saved || is_certain) && noted.replace(*absence) != Some(*absence) {
                news.push((seat, *absence, is_saved));
            }
        }
        for (seat, absence, is_saved) in news {
            self.note_absence(hosted, seat, absence, is_saved);
        }
        self.excuse_absences(slot, hosted, now_ms);
    }

    /// Excuses the seats that have lost their connection through a server's fault, if the edges are full.
    fn excuse_absences(&mut self, slot: Slot, hosted: &Hosted, now_ms: u64) {
        let Some(Led { sequencer: Some(sequencer), subscribers, .. }) = self.leader.led(slot)
        else {
            return;
        };
        let timeline = self.cx.timelines.get(hosted.id);
        for (&seat, Gone { absence, .. }) in &subscribers.absentees.gone {
            // Only the timeline knows how an absence began under an earlier leader.
            let line = timeline.and_then(|it| it.seats.get(seat.index()));
            let noted = line.and_then(|it| it.troubles.absences.last());
            let first = noted.filter(|it| absence.began_earlier && it.until_ms.is_none());
            let Absence { is_edge_at_fault, from_ms, .. } = *first.unwrap_or(absence);
            if is_edge_at_fault
                && now_ms < from_ms + EXCUSED_FOR_MAX_MS
                && self.cx.full_edges.keep_callers_out(self.cx.now)
            {
                sequencer.excuse(self.cx.now, seat);
            }
        }
    }

    /// A leader that has been deposed sees its players go too. So an absence that the log does not show waits for proof
    /// that this host still leads.
    fn note_absence(&mut self, hosted: &Hosted, seat: Seat, absence: Absence, is_saved: bool) {
        let Some(needs) = Needs::met_by(self.cx.formats.in_use) else { return };
        let is_felt = hosted.expects_turns() || absence.has_paused_the_match;
        let note = Note::Absent { needs, seat, absence: Box::new(absence), is_felt };
        match is_saved {
            true => self.cx.timelines.note(self.cx.now, hosted.id, note),
            false => self.leader.unconfirmed_notes.push_back((None, hosted.id, note)),
        }
    }
}
