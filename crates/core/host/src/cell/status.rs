//! What each host tells the others about itself.

use ironfield_protocol::format::{Format, OptionalSince, Since};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// What a host says about itself.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// An operator has asked it to hand over its groups.
    pub draining: bool,
    /// Its disk is slow or failing, or its network is slow.
    pub degraded: bool,
    /// No edge reaches it, though they reach others. It takes replicas, but should not lead.
    pub unreached: bool,
    /// It takes no new replicas.
    pub full: bool,
    /// Its log or its segments have taken no write for so long that the host should be replaced.
    pub disk_dead: bool,
    /// Its disk has only the room that is needed in order to free more.
    pub out_of_room: bool,
    /// How long a sync of its log takes at present.
    pub sync_time: Duration,
    /// Its round trip to the nearest host that it hears.
    pub least_round_trip: Duration,
    /// It should lead only if no other host can: it is configured so, is shunned, or cannot use its API or the archive.
    pub avoid_leading: bool,
    pub rooms_led: u32,
    pub rooms_held: u32,
    pub groups_recovering: u32,
    pub groups_leaderless: u32,
    /// The most hosts that it shares one group with, and that it has given up on.
    pub partners_given_up: u32,
    /// It has no replica of any group.
    pub holds_nothing: bool,
    /// It is the preferred leader of some group that it does not lead at present.
    pub awaits_a_group: bool,
    /// The digest of its tombstones.
    pub tombstones: u64,
    /// Set if it holds no key group. One is founded when every host gives the same vote.
    pub founding_vote: Option<u64>,
    /// Its disk may have lost every record of a key group, and no operator has accepted that.
    pub may_lack_groups: bool,
    /// Its disk was blank, and it does not yet know whether it is new or was wiped.
    pub may_be_new: bool,
    /// It sends heartbeats often enough to be suspected after this much silence.
    pub failure_timeout: Option<Duration>,
    /// It has keys of a sealed key group, which the present one has yet to take over.
    #[serde(default, with = "Since::<3>")]
    pub has_sealed_keys: bool,
    /// It has matches of a sealed group, which it has yet to archive.
    #[serde(default, with = "OptionalSince::<3>")]
    pub has_sealed_matches: bool,
    /// It has archived such a match without its turns, and still looks for those.
    #[serde(default, with = "OptionalSince::<3>")]
    pub seeks_sealed_turns: bool,
    #[serde(default, with = "OptionalSince::<4>")]
    pub archive: ArchiveUse,
    /// The key group is sealed, and it hears every host give the same `founding_vote` as its own.
    #[serde(default, with = "OptionalSince::<4>")]
    pub hears_all_votes: bool,
}

/// How a host's recent writes to the archive have gone, from the worst to the best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ArchiveUse {
    Fails,
    #[default]
    Unknown,
    /// It has just stored its record.
    Reaches,
    /// It has stored a match or a snapshot too, not long ago.
    Writes,
}

/// The formats that a host supports, which it tells the others with every status.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Support {
    /// The newest format that the host and all connected edges of its cell speak.
    pub(super) speaks: Format,
    /// The newest format that the host has adopted on its disk.
    pub(super) adopted: Format,
}
