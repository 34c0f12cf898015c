//! Checks that a lost cell's matches could be rescued from their live copies, with none but saved turns.

use super::Oracle;
use ironfield_core_archive::{Piece, PieceName, Rescue};
use ironfield_protocol::MatchId;
use std::collections::BTreeMap;

impl Oracle {
    /// Checks a group's pieces, after one has been `written` and others have been `deleted`.
    pub fn on_copy_changed(
        &mut self,
        stored: &BTreeMap<PieceName, Piece>,
        written: Option<PieceName>,
        deleted: &[Piece],
    ) {
        self.tally.add("pieces copied", written.is_some().into());
        self.tally.add("pieces deleted", deleted.len() as u64);
        let newest = stored.values().next_back().filter(|it| it.name.list.is_some());
        for listed in written.iter().filter_map(|it| stored.get(it)).flat_map(|it| &it.list) {
            self.first_copied_at.entry(listed.status.id).or_insert(self.now);
        }
        for piece in deleted {
            self.check_deletion(piece, newest, stored);
        }
        if let Some(newest) = newest.filter(|it| Some(it.name) == written) {
            self.check_rescue(newest, stored);
        }
    }

    /// Only backups can take a match or a segment from a group before the archive has it.
    fn is_owed_a_copy(&self, id: MatchId) -> bool {
        self.room_of(id).is_some_and(|room| !self.models[room].is_stored())
            && !self.causes.given_up.contains(&id.group())
    }

    fn check_deletion(
        &mut self,
        piece: &Piece,
        newest: Option<&Piece>,
        stored: &BTreeMap<PieceName, Piece>,
    ) {
        let is_gone = |segment| stored.keys().all(|it| it.segment != Some(segment));
        let segment = piece.name.segment.filter(|&it| is_gone(it));
        for listed in newest.iter().flat_map(|it| &it.list) {
            let (id, lacks_it) =
                (listed.status.id, segment.is_some_and(|it| listed.segments.contains(&it)));
            let is_harmless = !lacks_it || !self.is_owed_a_copy(id);
            self.expect("live copy", is_harmless, || format!("turns of {id} were deleted"));
        }
        for id in piece.list.iter().map(|it| it.status.id) {
            let is_listed = newest.is_some_and(|it| it.list.iter().any(|it| it.status.id == id));
            let is_undone =
                self.first_copied_at.get(&id).is_some_and(|&at| self.may_have_lost(id.group(), at));
            let is_harmless = is_listed || is_undone || !self.is_owed_a_copy(id);
            self.expect("live copy", is_harmless, || format!("{id} has left its group's list"));
        }
    }

    fn check_rescue(&mut self, newest: &Piece, stored: &BTreeMap<PieceName, Piece>) {
        let (names, mut listed) = (Vec::from_iter(stored.keys().copied()), newest.list.iter());
        for mut round in Rescue::rounds(newest.list.clone()) {
            round.wanted(&names).iter().for_each(|name| round.add(&stored[name]));
            for ((status, replay), listed) in round.finish().zip(&mut listed) {
                let id = status.id;
                let has_all = listed
                    .segments
                    .iter()
                    .all(|&it| names.iter().any(|name| name.segment == Some(it)));
                let is_whole = status.room.turns == listed.turns && replay.is_some();
                self.expect("live copy", is_whole || !has_all, || format!("{id} is rescued short"));
                self.tally.add(if is_whole { "rescues whole" } else { "rescues short" }, 1);
                let (Some(room), Some(replay)) = (self.room_of(id), replay) else { continue };
                let model = &mut self.models[room];
                let unsaved = replay.turns().find(|&it| !model.is_saved(it, &self.disks));
                let changed = unsaved.map(|it| it.number()).filter(|&it| it < model.turns());
                model.changed_by = changed.or(model.changed_by);
                let is_true = replay.is_complete() == status.cut_off.is_none()
                    && replay.turn_count() == status.room.turns;
                self.tally.add("forks rescued", status.parent.is_some().into());
                self.expect("P2", changed.is_none(), || format!("a turn of {id} has changed"));
                let is_saved = unsaved.is_none();
                self.expect("live copy", is_saved, || format!("a turn of {id} was copied unsaved"));
                self.expect("live copy", is_true, || format!("{id}'s status belies its replay"));
            }
        }
    }
}
