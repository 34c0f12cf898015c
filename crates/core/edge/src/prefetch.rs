//! Loads the memory of the next few tasks at once, before the first of them begins.

use crate::conn::{Client, Conn, ConnState, Role};
use crate::scheduler::Work;
use crate::{ConnId, Edge};
use ironfield_prefetch::{self as prefetch, Depth};

/// A task that will probably be given out soon.
#[derive(Clone, Copy)]
pub enum Upcoming {
    Read(ConnId),
    Write(ConnId),
}

impl Upcoming {
    pub fn conn(self) -> ConnId {
        let (Upcoming::Read(conn) | Upcoming::Write(conn)) = self;
        conn
    }
}

impl Edge {
    /// Prefetches for the next group of tasks, if the last group is used up. `for_driver` does the
    /// same for the driver's own memory. A driver may call this before each
    /// [`next_task`](Self::next_task).
    pub fn prefetch_upcoming(&mut self, for_driver: impl Fn(Upcoming, Depth)) {
        let Some(group) = self.scheduler.next_group() else { return };
        let tasks = group.into_iter().filter_map(|work| match work? {
            Work::Read(conn) => Some(Upcoming::Read(conn)),
            Work::Write(conn) => Some(Upcoming::Write(conn)),
            Work::Close(_) | Work::Job(_) => None,
        });
        prefetch::group(tasks, |task, depth| {
            self.prefetch(task, depth);
            for_driver(task, depth);
        });
    }

    /// Starts to load what the edge will need for one task.
    pub fn prefetch(&self, task: Upcoming, depth: Depth) {
        let Some(entry) = self.conns.entry(task.conn()) else { return };
        if depth == Depth::Entry {
            return prefetch::value(entry);
        }
        // A write usually follows the arrival of its turn, which has just loaded the feed.
        if let Upcoming::Read(_) = task
            && let Some(Conn { state: ConnState::Admitted(client), .. }) = entry
            && let Client { feed, role: Role::Player(player), .. } = client
        {
            if depth == Depth::Child {
                prefetch::value(&**player);
                self.feeds[*feed].prefetch();
            } else {
                player.unsaved.prefetch();
            }
        }
    }
}
