//! The listings, searches and other surveys that wait for the replica thread.
//!
//! They get a slice of each iteration, and turns and other calls go between the slices. They take their steps in
//! turn, so a long one holds up no other. They wait here and not with their callers, whose thread has a low
//! priority and may not run for a long time.

use crate::mailbox::Caller;
use ironfield_core_host::{Call, Host, Reply};
use ironfield_protocol::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// The most listings that begin together.
const LISTS_TOGETHER_MAX: usize = 32;

/// The next ones wait this many times as long as those took to begin. The thread has a high priority, so a crowd of
/// spectators who look their matches up would otherwise take a whole core from the edges.
const REST_FACTOR: u32 = 7;

/// Takes the next step of a [`Host::scan`].
pub type Steps = Box<dyn FnMut(&mut Host) -> Option<Reply> + Send>;

pub enum Survey {
    Asked(Box<Call>),
    Begun(Steps),
}

#[derive(Default)]
pub struct Listings {
    /// The listings that have not begun.
    lists: VecDeque<(Call, Caller)>,
    lists_due: Time,
    scans: VecDeque<(Survey, Caller)>,
    /// Those that take one step. They have every other turn, since `health` cannot wait for a crowd of scans.
    reads: VecDeque<(Survey, Caller)>,
    is_scans_turn: bool,
}

impl Listings {
    /// Keeps a call if it is a survey, and otherwise gives it back.
    pub fn set_aside(&mut self, call: Call, caller: Caller) -> Option<(Call, Caller)> {
        let queue = match call {
            Call::List { .. } => {
                self.lists.push_back((call, caller));
                return None;
            }
            Call::Search(..) => &mut self.scans,
            Call::Overview | Call::Timeline(..) => &mut self.reads,
            _ => return Some((call, caller)),
        };
        queue.push_back((Survey::Asked(Box::new(call)), caller));
        None
    }

    /// Takes the listings that should begin now, and whose callers are still waiting.
    pub fn take_lists(&mut self, now: Time) -> Vec<(Call, Caller)> {
        let due = std::iter::from_fn(|| self.lists.pop_front_if(|_| now >= self.lists_due));
        due.filter(|(_, caller)| !caller.reply.is_closed()).take(LISTS_TOGETHER_MAX).collect()
    }

    /// Notes how much processor time it `took` to begin them.
    pub fn rest(&mut self, now: Time, took: Duration) {
        self.lists_due = now + took * (1 + REST_FACTOR);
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

    /// When there is next something to do.
    pub fn deadline(&self) -> Time {
        if !self.scans.is_empty() || !self.reads.is_empty() {
            Time::ZERO
        } else if self.lists.is_empty() {
            Time::NEVER
        } else {
            self.lists_due
        }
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
    assert!(matches!(&listings.take_lists(Time::ZERO)[..], [(call, _)] if *call == list(1)));
    assert_eq!(listings.deadline(), Time::NEVER);
}

#[test]
fn a_crowd_of_listings_begins_in_batches_that_take_an_eighth_of_the_thread() {
    let (mut listings, mut answers) = (Listings::default(), Vec::new());
    for _ in 0..40 {
        let (reply, answer) = tokio::sync::oneshot::channel();
        let call = Call::List { after: None, search: "final".into(), phase: None, limit: 1 };
        assert!(listings.set_aside(call, Caller { reply, _slot: Box::new(()) }).is_none());
        answers.push(answer);
    }
    let at = |ms| Time::ZERO + Duration::from_millis(ms);
    assert_eq!(listings.take_lists(at(0)).len(), 32);
    listings.rest(at(0), Duration::from_millis(5));
    assert_eq!((listings.take_lists(at(39)).len(), listings.deadline()), (0, at(40)));
    assert_eq!(listings.take_lists(at(40)).len(), 8);
}
