//! What a host does when damage may have erased every trace of the cell's key group.
//!
//! The cell then looks new, but a host whose log has a gap knows better. A new key group would
//! forget the idempotency keys without a word, so the host stands in for the one that may have been
//! lost: it reports a group with the id [`STAND_IN`] whose log is lost. That stops any founding, and
//! `health` names it, until a real key group turns up or an operator accepts the damage.

use super::Host;
use crate::{GroupView, Role};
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
            turns_lost: Vec::new(),
            waiting_for: Vec::new(),
        })
    }
}
