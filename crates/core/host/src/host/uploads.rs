//! Runs the [`Uploader`](crate::uploader::Uploader) between the rooms that this host leads and the archive.

use crate::cell::status::ArchiveUse;
use crate::host::state::Host;

impl Host {
    /// Tells the rooms that have got space for a snapshot, and begins the writes that may begin.
    pub(super) fn run_uploader(&mut self) {
        while let Some(room) = self.cx.uploader.saves.grant(self.cx.now) {
            self.tell_sequencer(room, None, |sequencer, _| sequencer.archive_reserved());
        }
        self.cx.uploader.begin_writes(self.cx.now, &mut self.cx.out);
    }

    /// Gives the place of a result that has been written to one that waits. Its group would ask only at its next review.
    pub(super) fn archive_next_result(&mut self) {
        // Snapshots begin only while the results leave a place free.
        self.run_uploader();
        if let Some(room) = self.cx.uploader.next_result(self.cx.now)
            && let Some(mut leading) = self.replicas.leading_aside(room.group(), &mut self.cx)
        {
            leading.offer_to_archive(room);
        }
    }

    /// Frees what no room needs any more, and compares this host's use of the archive with that of the others.
    pub(super) fn review_uploader(&mut self) {
        let (cx, replicas) = (&mut self.cx, &mut self.replicas);
        cx.uploader.saves.free_unneeded(|room| {
            let (slot, _) = replicas.get(room.group())?.state()?.find(room).ok()?;
            let leader = replicas.leader(room.group())?;
            Some((leader.term, leader.archive_needs(slot)?))
        });
        let heard = cx.cell.others().filter(|&it| !cx.cell.is_silent(cx.now, it));
        let others = Vec::from_iter(heard.filter_map(|it| Some(cx.cell.get(it)?.status.archive)));
        cx.uploader.review(cx.now, &others);
        cx.witness.is_renewal_wanted =
            others.iter().chain([&cx.uploader.standing.own()]).any(|&it| it == ArchiveUse::Fails);
    }
}
