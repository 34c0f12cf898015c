//! Runs tasks in simulated time, one at a time and always in the same order.

use ironfield_protocol::Time;
use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

/// Whether a process still runs. Its tasks end with it, wherever they are.
pub type Life = Rc<Cell<bool>>;

type Task = (Life, Pin<Box<dyn Future<Output = ()>>>);

#[derive(Default)]
pub struct Tasks {
    now: Cell<Time>,
    running: Cell<usize>,
    due: RefCell<BinaryHeap<Reverse<(Time, usize)>>>,
    all: RefCell<Vec<Option<Task>>>,
}

/// Ends one task's rest, or its next.
#[derive(Default)]
pub struct Bell {
    has_rung: Cell<bool>,
    resting: Cell<Option<usize>>,
}

impl Tasks {
    pub fn now(&self) -> Time {
        self.now.get()
    }

    pub fn spawn(&self, life: &Life, task: impl Future<Output = ()> + 'static) {
        let mut all = self.all.borrow_mut();
        self.wake(all.len(), self.now());
        all.push(Some((life.clone(), Box::pin(task))));
    }

    fn wake(&self, task: usize, at: Time) {
        self.due.borrow_mut().push(Reverse((at, task)));
    }

    pub async fn sleep(&self, span: Duration) {
        self.rest(span, &Bell::default()).await;
    }

    /// Returns whether the bell has ended it.
    pub async fn rest(&self, span: Duration, bell: &Bell) -> bool {
        let (task, until) = (self.running.get(), self.now() + span);
        self.wake(task, until);
        bell.resting.set(Some(task));
        let is_over = || bell.has_rung.get() || self.now() >= until;
        poll_fn(|_| if is_over() { Poll::Ready(()) } else { Poll::Pending }).await;
        bell.resting.set(None);
        bell.has_rung.take()
    }

    pub fn ring(&self, bell: &Bell) {
        bell.has_rung.set(true);
        bell.resting.take().into_iter().for_each(|task| self.wake(task, self.now()));
    }

    /// Runs them until `life` ends, and then drops them all.
    pub fn run(&self, life: &Life) {
        while life.get() {
            let Reverse((at, id)) = self.due.borrow_mut().pop().expect("the story is asleep");
            let task = self.all.borrow_mut()[id].take();
            let Some(mut task) = task.filter(|task| task.0.get()) else { continue };
            self.now.set(at);
            self.running.set(id);
            if task.1.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
                self.all.borrow_mut()[id] = Some(task);
            }
        }
        self.all.take();
    }
}
