//! Makes the jobs that keep the store's [live copies](crate::uploader::copies) up to date.

use crate::context::Context;
use crate::group::Group;
use crate::host::replicas::Replica;
use crate::host::state::Host;
use crate::ids::{SegmentId, SegmentNumber};
use crate::interface::Job;
use bytes::Bytes;
use ironfield_core_archive::{Listed, Piece, PieceName, StoppedGroups};
use ironfield_protocol::MatchId;
use ironfield_protocol::format::Needs;
use std::collections::{BTreeMap, BTreeSet};

impl Host {
    /// Follows the groups that this host leads. Call it once a second.
    pub(super) fn review_copies(&mut self) {
        if Needs::<4>::met_by(self.cx.formats.in_use).is_none() {
            return;
        }
        let mut groups = BTreeMap::from_iter(self.replicas.led());
        groups.retain(|&id, _| {
            self.replicas.get(id).and_then(Replica::log).is_some_and(|it| !it.checkpoint.key_group)
        });
        self.cx.uploader.copies.follow(self.cx.now, &groups, self.cx.witness.mark);
    }

    /// The groups that have been sealed or given up. They have no leader, so their copies are left to the archive.
    pub fn stopped_groups(&self) -> StoppedGroups {
        let (cell, register) = (&self.cx.cell, &self.cx.cell.register);
        let groups =
            BTreeSet::from_iter(register.sealed.union(&register.untraced.given_up).copied());
        let are_disks_done = groups.is_subset(&register.announced_seals)
            && !self.has_sealed_matches()
            && !cell.is_another_archiving_a_seal(self.cx.now);
        StoppedGroups { groups, are_disks_done }
    }

    /// Begins at most one job, since making a list holds up the turns for a moment.
    pub(super) fn copy_next_group(&mut self) {
        let (cx, replicas) = (&mut self.cx, &self.replicas);
        let checkpoint = |id| Some(replicas.get(id)?.log()?.checkpoint.at);
        let may_begin = cx.uploader.may_copy(cx.now);
        let mut copies = std::mem::take(&mut cx.uploader.copies);
        let job = copies.due(cx.now, checkpoint).into_iter().find_map(|id| {
            let group = replicas.get(id).and_then(Replica::active)?;
            let original = group.original()?;
            let is_on_disk = |number| cx.segments.has(SegmentId { group: id, number });
            let draft = |name| draft(group, name, cx);
            let step = copies.begin(cx.now, id, original, is_on_disk, draft, may_begin)?;
            Some(Job::Copy(id, Box::new(step)))
        });
        cx.uploader.copies = copies;
        job.into_iter().for_each(|job| cx.out.job(job));
    }
}

/// The piece of this name, but for the turns of its blocks, which are on the disk.
fn draft(group: &Group, name: PieceName, cx: &Context) -> Piece {
    let (state, mut list, mut blocks) = (&group.state, Vec::new(), Vec::<(MatchId, Bytes)>::new());
    let segment = name.segment.map(|(term, count)| SegmentNumber { term, count });
    let mut tails = name.list.map(|_| state.tails());
    for (slot, hosted) in state.rooms() {
        if segment.is_some_and(|it| hosted.history.has_block_in(it)) {
            blocks.push((hosted.id, Bytes::new()));
        }
        // Nobody has been told of a match that is loading, and one that is archived needs no rescue.
        let is_archived = group.leader().is_some_and(|it| it.has_archived(slot));
        if let Some(tails) = tails.as_mut().filter(|_| !hosted.loading && !is_archived) {
            list.push(Listed {
                status: hosted.status(&[], cx),
                turns: hosted.turns_served(),
                bytes: hosted.history.bytes(),
                segments: hosted.history.segments().map(Into::into).collect(),
                tail: std::mem::take(&mut tails[slot.0 as usize]),
            });
        }
    }
    Piece { group: group.consensus.group, name, list, blocks }
}
