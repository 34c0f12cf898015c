//! The listings, searches and other surveys that wait for the replica thread.
//!
//! They get a slice of each iteration, and turns and other calls go between the slices. They take their steps in
//! turn, so a long one holds up no other. They wait here and not with their callers, whose thread has a low
//! priority and may not run for a long time.

use crate::mailbox::Caller;
use ironfield_core_host::{Call, Host, Reply};
use std::collections::VecDeque;

/// Takes the next step of a [`Host::scan`].
pub type Steps = Box<dyn FnMut(&mut Host) -> Option<Reply> + Send>;

pub enum Survey {
    Asked(Box<Call>),
    Begun(Steps),
}

#[derive(Default)]
pub struct Listings {
    scans: VecDeque<(Survey, Caller)>,
    /// Those that take one step. They have every other turn, since `health` cannot wait for a crowd of scans.
    reads: VecDeque<(Survey, Caller)>,
    is_scans_turn: bool,
}

impl Listings {
    /// Keeps a call if it is a survey, and otherwise gives it back.
    pub fn set_aside(&mut self, call: Call, caller: Caller) -> Option<(Call, Caller)> {
        let queue = match call {
            Call::List { .. } | Call::Search(..) => &mut self.scans,
            Call::Overview | Call::Timeline(..) => &mut self.reads,
            _ => return Some((call, caller)),
        };
        queue.push_back((Survey::Asked(Box::new(call)), caller));
        None
    }

    pub fn go_on_later(&mut self, steps: Steps, caller: Caller) {
        self.scans.push_back((Survey::Begun(steps), caller));
    }

    /// Returns the next whose caller is still waiting.
    pub fn pop(&mut self) -> Option<(Survey, Caller)> {
        let mut queues = [&mut self.reads, &mut self.scans];
        queues.rotate_left(self.is_scans_turn.into());
        self.is_scans_turn ^= true;
        let mut all = queues.into_iter().flat_map(|it| std::iter::from_fn(|| it.pop_front()));
        all.find(|(_, caller)| !caller.reply.is_closed())
    }

    pub fn is_empty(&self) -> bool {
        self.scans.is_empty() && self.reads.is_empty()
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
    assert!(matches!(listings.pop(), Some((Survey::Asked(call), _)) if *call == list(1)));
    assert!(listings.is_empty());
}
