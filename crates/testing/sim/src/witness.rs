//! What each host has heard of the others' disks, and so which rollbacks it could notice.

use crate::clock::ms;
use crate::disk::{Disk, Files};
use crate::operator::knowledge::Rollback;
use crate::wire::node;
use crate::world::World;
use ironfield_core_host::inspect::{Ages, DiskState, sender_age};
use ironfield_protocol::format::Format;
use ironfield_protocol::{NodeId, Time};
use std::time::Duration;

/// A host writes what it has heard within a second, and its disk may then be slow.
const AGES_SAVED_WITHIN: Duration = ms(2000);

/// What one process has heard of the other hosts' ages. The simulator keeps this apart from the
/// register, so that a host which forgets what it heard excuses nothing.
pub struct Witness {
    pub(crate) heard: Ages,
    /// What it had heard by that time.
    earlier: (Time, Ages),
}

impl Witness {
    pub fn new(now: Time, files: &Files) -> Witness {
        Witness { heard: files.heard.clone(), earlier: (now, files.heard.clone()) }
    }

    pub fn on_frame(&mut self, from: NodeId, frame: &[u8]) {
        if let Some((incarnation, age)) = sender_age(frame) {
            self.heard.note(from, incarnation, age);
        }
    }

    pub fn on_synced(&mut self, now: Time, files: &mut Files) {
        if now - self.earlier.0 >= AGES_SAVED_WITHIN {
            files.heard = std::mem::replace(&mut self.earlier, (now, self.heard.clone())).1;
        }
    }
}

/// Notes a start on a disk that has forgotten something, if nothing on its machine shows that.
pub fn note_rollback(machine: usize, disk: &mut Disk, world: &mut World) {
    let state = DiskState::from(disk.read_log());
    let fails_its_marker = disk.marker.is_some() && state.proven.is_none();
    if fails_its_marker || disk.files.log.is_empty() {
        // The loss stays on record, since a reboot and another backup would hide it again.
        return;
    }
    world.operator.losses.has_restored_format_1 |=
        disk.read_log().adopted_format() == Format::FIRST;
    let past = state.register.ages.of(node(machine)).clone();
    let (hidden, owned_up) = (&mut world.operator.losses.hidden, state.owned_up);
    // A second restore may go forward again, to beyond all that a witness has heard.
    for earlier in hidden.iter_mut().filter(|it| it.machine == machine && it.owned_up >= owned_up) {
        past.iter().for_each(|(incarnation, age)| _ = earlier.past.note(incarnation, age));
    }
    let saved = std::mem::take(&mut disk.saved);
    if !past.forgotten(&saved, Default::default()).is_empty() {
        hidden.push(Rollback { machine, past: past.clone(), saved, owned_up });
    }
    disk.saved = past;
}
