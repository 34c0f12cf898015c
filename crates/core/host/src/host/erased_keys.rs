//! What a host does when damage may have erased every trace of the cell's key group.
//!
//! The cell then looks new, but a host whose log has a gap knows better. A new key group would
//! forget the idempotency keys without a word, so the host stands in for the one that may have been
//! lost: it reports a group with the id [`STAND_IN`] whose log is lost. That stops any founding, and
//! `health` names it, until a real key group turns up or an operator accepts the damage.
//!
//! One damaged disk cannot have erased a key group, so a lone stand-in stops no founding once every
//! other host has said that it knows of none.

use crate::api::call::{GroupView, Role};
use crate::host::state::Host;
use crate::raft::members::REPLICAS;
use ironfield_protocol::GroupId;

/// The highest id, so that any real key group takes precedence.
pub const STAND_IN: GroupId = GroupId([u8::MAX; _]);

impl Host {
    pub(super) fn suspects_erased_keys(&self) -> bool {
        self.cx.wal.may_lack_groups()
            && self.cx.cell.key_group.is_none()
            && self.key_groups().next().is_none()
            && !self.accepts_erased_keys
    }

    /// Whether one host reports a stand-in, and all the others are heard and hold no key group.
    ///
    /// A key group that has taken a key is on at least two disks (see [`crate::cell::anchors`]), so
    /// one of the others would have it. A silent host may be damaged too, so it is waited for.
    pub(super) fn intact_disks_rule_out_erased_keys(&self) -> bool {
        let (cell, now) = (&self.cx.cell, self.cx.now);
        let heard = || cell.hosts().filter(|&(host, _)| !cell.is_silent(now, host));
        let held = heard().filter_map(|(_, peer)| peer.status.holds_key_group);
        held.eq([STAND_IN])
            && cell.hosts_not_lost().all(|host| !cell.is_silent(now, host))
            && cell.hosts_not_lost().count() >= REPLICAS
    }

    pub(super) fn stand_in_view(&self) -> Option<GroupView> {
        self.suspects_erased_keys().then(|| GroupView {
            id: STAND_IN,
            role: Role::Recovering,
            leader: None,
            term: 0,
            replicas: vec![self.cx.me()],
            learners: Vec::new(),
            rooms: 0,
            commits: false,
            recent_elections: 0,
            log_lost: true,
            waits_for_archive: false,
            turns_lost: Vec::new(),
            waiting_for: Vec::new(),
        })
    }
}
