//! Counts the spectators' passes that this node has issued.

use ironfield_protocol::MatchId;
use std::collections::HashMap;
use std::sync::Mutex;

/// The most matches whose audiences one node keeps count of.
const AUDIENCES_MAX: usize = 65_536;

/// How many spectators' passes this node has issued for each match.
#[derive(Default)]
pub struct Audiences(Mutex<HashMap<MatchId, u32>>);

impl Audiences {
    pub fn of(&self, id: MatchId) -> u32 {
        self.0.lock().unwrap().get(&id).copied().unwrap_or(0)
    }

    pub fn grow(&self, id: MatchId, by: u32) {
        let mut audiences = self.0.lock().unwrap();
        if audiences.len() >= AUDIENCES_MAX {
            // The counts are halved until half of the matches drop out. Only large audiences
            // matter, and they survive that.
            while audiences.len() >= AUDIENCES_MAX / 2 {
                audiences.values_mut().for_each(|count| *count /= 2);
                audiences.retain(|_, count| *count > 0);
            }
        }
        let count = audiences.entry(id).or_default();
        *count = count.saturating_add(by);
    }
}
