//! Which group ids the cell gives out, and which it must never deny.

use crate::cell::Cell;
use fastrand::Rng;
use ironfield_protocol::GroupId;

impl Cell {
    /// Draws the id of a new group of rooms. With so few random bits, it must avoid those in use.
    pub fn issue_group_id(&self, rng: &mut Rng) -> GroupId {
        let untraced = &self.register.untraced;
        loop {
            let id = self.issuer.draw(untraced.series(), rng);
            let is_taken = self.tombstones.contains(id)
                || self.leaders.contains_key(&id)
                || untraced.given_up.contains(&id);
            if !is_taken {
                return id;
            }
        }
    }

    /// Whether the id shows that this cell issued it, and no operator has given up it or its series.
    pub fn stands_by(&self, group: GroupId) -> bool {
        let untraced = &self.register.untraced;
        self.issuer.series_of(group) >= Some(untraced.series())
            && !untraced.given_up.contains(&group)
    }

    fn has_check(&self, group: GroupId) -> bool {
        self.issuer.series_of(group).is_some()
    }

    /// Whether each group of rooms that has been heard of has a check in its id, or has been given up.
    pub fn knows_only_checked_ids(&self) -> bool {
        self.leaders.keys().all(|&group| {
            self.has_check(group)
                || self.register.key_group_id() == Some(group)
                || self.register.untraced.given_up.contains(&group)
                || self.is_sealed(group)
        })
    }

    /// Whether a group that no host knows may have existed, so that its matches must not be denied.
    pub fn may_have_lost(&self, group: GroupId) -> bool {
        (self.stands_by(group) || self.register.untraced.may_include(group, self.has_check(group)))
            && !self.tombstones.contains(group)
            && !self.is_sealed(group)
    }
}
