//! Loads the memory of the next few tasks or turns at once, before the first of them begins.

use crate::client::conn::{Client, Conn, ConnState, Role};
use crate::feed::Feed;
use crate::overload::scheduler::Work;
use crate::{ConnId, Edge};
use ironfield_prefetch::{self as prefetch, Depth, GROUP};
use ironfield_protocol::turn::{Item, take_item};
use ironfield_protocol::upstream::ToEdge;
use ironfield_protocol::{Link, NodeId, Seat, TurnNumber, frame};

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

/// Few turns of a small match have more inputs.
type Senders = [Option<Seat>; 5];

/// What a host's frame brings for its feed.
#[derive(Clone, Copy)]
enum Subject {
    Turn(Senders),
    Receipt(Seat),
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

    /// Prefetches for the turns and receipts among these frames, which `host` has sent.
    pub fn prefetch_for_frames(&self, host: NodeId, bodies: &[&[u8]; GROUP]) {
        let Some(upstream) = self.upstreams.get(&host) else { return };
        let subject = |body| match frame::decode(body) {
            Ok(ToEdge::Turn { feed, bytes }) => Some((feed, Subject::Turn(first_senders(bytes)))),
            Ok(ToEdge::Receipt { feed, seat, .. }) => Some((feed, Subject::Receipt(seat))),
            _ => None,
        };
        let subjects = upstream.format.scope(|| bodies.map(subject));
        let subjects =
            subjects.map(|it| it.and_then(|(id, subject)| Some((self.feeds.of_id(id)?, subject))));
        let subjects = subjects.iter().flatten();
        subjects.clone().for_each(|&(key, _)| prefetch::value(&self.feeds[key]));
        prefetch::group(subjects, |&(key, subject), depth| {
            let feed = &self.feeds[key];
            match subject {
                Subject::Turn(senders) => {
                    if depth == Depth::Entry {
                        feed.ring.prefetch();
                        feed.lean.prefetch();
                        self.scheduler.prefetch_for_fan_out(key);
                    } else if depth == Depth::Child {
                        feed.players().for_each(|id| self.conns.prefetch_settled(id));
                    }
                    senders
                        .into_iter()
                        .flatten()
                        .for_each(|seat| self.prefetch_sender(feed, seat, depth));
                }
                Subject::Receipt(seat) => feed
                    .player(seat)
                    .into_iter()
                    .for_each(|id| self.prefetch(Upcoming::Read(id), depth)),
            }
        });
    }

    /// Starts to load what it takes to make this seat's input lean.
    fn prefetch_sender(&self, feed: &Feed, seat: Seat, depth: Depth) {
        feed.lean.prefetch_sender(seat, depth);
        match (feed.player(seat).and_then(|id| self.conns.entry(id)), depth) {
            (Some(entry), Depth::Entry) => prefetch::value(entry),
            (
                Some(Some(Conn {
                    state: ConnState::Admitted(Client { role: Role::Player(player), .. }),
                    ..
                })),
                _,
            ) => match depth {
                Depth::Child => prefetch::value(&player.unsaved),
                _ => player.unsaved.prefetch_oldest(),
            },
            _ => {}
        }
    }

    /// Starts to load what the edge will need for one task.
    pub fn prefetch(&self, task: Upcoming, depth: Depth) {
        let Some(entry) = self.conns.entry(task.conn()) else { return };
        if depth == Depth::Entry {
            self.conns.prefetch_settled(task.conn());
            return prefetch::value(entry);
        }
        // A write usually follows the arrival of its turn, which has just loaded the feed.
        if let Upcoming::Read(_) = task
            && let Some(Conn { state: ConnState::Admitted(client), .. }) = entry
            && let Client { feed, role: Role::Player(player), .. } = client
        {
            if depth == Depth::Child {
                prefetch::value(&**player);
            } else {
                self.feeds[*feed].prefetch(player.seat);
                player.unsaved.prefetch();
            }
        }
    }
}

/// The seats of a turn's first inputs. The turn has not been checked yet.
fn first_senders(turn: &[u8]) -> Senders {
    let mut turn = &turn[..turn.len().saturating_sub(size_of::<Link>())];
    frame::take_value::<TurnNumber>(&mut turn).ok();
    std::array::from_fn(|_| match (!turn.is_empty()).then(|| take_item(&mut turn)) {
        Some(Ok(Item::Input(input))) => Some(input.seat),
        _ => None,
    })
}
