//! The listings that wait for the replica thread.
//!
//! Each takes it milliseconds, so it does one in each iteration, and turns and other calls go between
//! them. They wait here and not with their callers, whose thread has a low priority and may not run
//! for a long time.

use crate::mailbox::Caller;
use ironfield_core_host::Call;
use std::collections::VecDeque;

#[derive(Default)]
pub struct Listings(VecDeque<(Call, Caller)>);

impl Listings {
    /// Keeps a call if it is a listing, and otherwise gives it back.
    pub fn set_aside(&mut self, call: Call, caller: Caller) -> Option<(Call, Caller)> {
        if !matches!(call, Call::List { .. }) {
            return Some((call, caller));
        }
        self.0.push_back((call, caller));
        None
    }

    /// Returns the oldest whose caller is still waiting.
    pub fn pop(&mut self) -> Option<(Call, Caller)> {
        std::iter::from_fn(|| self.0.pop_front()).find(|(_, caller)| !caller.reply.is_closed())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[test]
fn listings_whose_callers_have_gone_hold_up_no_other_call() {
    let mut listings = Listings::default();
    let mut ask = |call| {
        let (reply, answer) = tokio::sync::oneshot::channel();
        (listings.set_aside(call, Caller { reply, _slot: Box::new(()) }).is_some(), answer)
    };
    let list = |limit| Call::List { after: None, search: String::new(), phase: None, limit };
    assert!((0..400).all(|_| !ask(list(1000)).0));
    assert!(ask(Call::Place).0);
    let _still_waiting = ask(list(1));
    assert!(matches!(listings.pop(), Some((Call::List { limit: 1, .. }, _))));
    assert!(listings.is_empty());
}
