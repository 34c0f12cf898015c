//! Remembers which host leads each group.

use ironfield_protocol::{GroupId, NodeId};
use std::collections::HashMap;
use std::sync::Mutex;

/// The size of the cache of leaders. It only saves a hop, so a full cache is simply emptied.
const LEADERS_MAX: usize = 65_536;

/// The host that last answered as the leader of each group.
#[derive(Default)]
pub struct Leaders(Mutex<HashMap<GroupId, NodeId>>);

impl Leaders {
    pub fn get(&self, group: GroupId) -> Option<NodeId> {
        self.0.lock().unwrap().get(&group).copied()
    }

    pub fn remember(&self, group: GroupId, leader: NodeId) {
        let mut leaders = self.0.lock().unwrap();
        if leaders.len() >= LEADERS_MAX {
            leaders.clear();
        }
        leaders.insert(group, leader);
    }
}
