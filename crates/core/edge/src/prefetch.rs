//! Loads the memory of the next few tasks or turns at once, before the first of them begins.

use crate::client::conn::{Client, Conn, ConnState, Role};
use crate::overload::scheduler::Work;
use crate::{ConnId, Edge};
use ironfield_prefetch::{self as prefetch, Depth, GROUP};
use ironfield_protocol::NodeId;
use ironfield_protocol::upstream::ToEdge;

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
            Work::FanOut(..) | Work::Close(_) | Work::Job(_) => None,
        });
        prefetch::group(tasks, |task, depth| {
            self.prefetch(task, depth);
            for_driver(task, depth);
        });
    }

    /// Prefetches the feeds of the turns among these frames, which `host` has sent.
    pub fn prefetch_for_frames(&self, host: NodeId, bodies: &[&[u8]; GROUP]) {
        let Some(upstream) = self.upstreams.get(&host) else { return };
        let ids = bodies.map(|body| match upstream.format.decode(body) {
            Ok(ToEdge::Turn { feed, .. }) => Some(feed),
            _ => None,
        });
        let keys = ids.map(|id| self.feeds.of_id(id?));
        prefetch::group(keys.into_iter().flatten(), |key, depth| match depth {
            Depth::Entry => prefetch::value(&self.feeds[key]),
            Depth::Child => self.feeds[key].ring.prefetch(),
            Depth::Grandchild => {}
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
