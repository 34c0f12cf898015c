//! What the operator knows and has done so far.

use crate::wire::MACHINES_MAX;
use ironfield_core_host::inspect::{Incarnation, Past};
use ironfield_core_host::{Overview, SegmentId};
use ironfield_protocol::{GroupId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Default)]
pub struct Operator {
    /// Each host's last overview, and when it was asked for.
    pub(super) views: [Option<(Time, Overview)>; MACHINES_MAX],
    /// When the last fault was injected or undone. An earlier overview says nothing of the cell's
    /// health.
    pub disturbed_at: Time,
    /// The highest term that each group has shown.
    pub(super) terms: BTreeMap<GroupId, u64>,
    pub last_election_at: Time,
    /// The one machine that may lack something that it once had on disk.
    pub damaged: Option<usize>,
    pub need: Need,
    pub losses: Losses,
    pub departures: Departures,
    /// The links that are cut for ever, each in one direction.
    pub cut_links: Vec<(usize, usize)>,
    /// The hosts that were given up, and are to be taken back.
    pub to_take_back: Vec<usize>,
}

#[derive(Default)]
pub struct Departures {
    /// The hosts that are to leave, and how long each then stays away.
    pub(crate) wanted: BTreeMap<usize, Duration>,
    /// The hosts that have left, and when each is started again.
    pub(crate) away: BTreeMap<usize, Time>,
    /// The hosts that are on no list of members.
    pub unlisted: BTreeSet<usize>,
    /// The hosts that have been on no blank disk since the command to remove them, and whether that was carried out.
    pub(crate) on_old_disks: BTreeMap<usize, bool>,
}

impl Departures {
    /// Notes a host's start, and returns whether it is on a disk from before its removal.
    pub fn on_start(&mut self, at: usize, is_blank: bool) -> bool {
        self.on_old_disks.retain(|&other, _| other != at || !is_blank);
        self.on_old_disks.get(&at) == Some(&true)
    }
}

/// A disk that lacks what its host had saved.
pub struct Rollback {
    pub machine: usize,
    pub past: Past,
    /// What the host had saved.
    pub saved: Past,
    /// The disk's own record of having forgotten, which changes once the host is told that it is old.
    pub owned_up: Incarnation,
}

#[derive(Default)]
pub struct Losses {
    /// The groups of which corruption has destroyed an entry that no other disk had.
    pub sole_copies: BTreeSet<GroupId>,
    /// The disks that have started with nothing to show that they are old, since the cell was whole.
    pub hidden: Vec<Rollback>,
    /// Set once a host has started on a disk from before its cell used format 2.
    pub has_restored_format_1: bool,
    /// Set once the cell's founding is on no disk but those of `written_off`. The cell is then founded
    /// anew, and knows no earlier key.
    pub is_cell_erased: bool,
    /// The hosts that `accept-loss` or `init` has let the cell go on without.
    pub written_off: BTreeSet<usize>,
    /// Set once `init` has been given. It gives up keys, and no turn.
    pub are_keys_given_up: bool,
    /// For each match, the segments that were on no disk when a client was last told so.
    pub(crate) segments: BTreeMap<usize, BTreeSet<SegmentId>>,
    pub(crate) next_commands: Time,
}

#[derive(Default)]
pub struct Need {
    /// When the last reboot that has begun will stop its host. A cell looks whole until then.
    pub(crate) last_reboot_at: Time,
    pub(crate) for_accept_loss: bool,
    /// A script has had the loss accepted. That must be enough, whatever happens afterwards.
    pub(crate) was_met: bool,
}
