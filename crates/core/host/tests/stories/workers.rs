//! A host that shares its rooms among threads does just what it would do alone.

use crate::cell::{Cell, Disk, create_call};
use ironfield_core_host::{Call, Reply, Workers};
use ironfield_protocol::client::Action;
use ironfield_protocol::upstream::{FeedId, ToHost, Urgency};
use ironfield_protocol::{MatchId, MatchSpec, NodeId, Seat, StateHash};

/// Gives each group a thread of its own.
struct Threads;

impl Workers for Threads {
    fn parts_for(&self, _turns: usize) -> usize {
        usize::MAX
    }

    fn run(&self, parts: &mut [&mut (dyn FnMut() + Send)]) {
        std::thread::scope(|scope| parts.iter_mut().for_each(|part| _ = scope.spawn(part)));
    }
}

/// Seats two players in each match at its leader, and has them play for three seconds. Their feeds begin at `first_feed`.
fn play(cell: &mut Cell, matches: &[MatchId], first_feed: u64) {
    let feeds = (first_feed..).map(FeedId).zip(matches);
    let feeds = Vec::from_iter(feeds.map(|(feed, &id)| (feed, id, cell.raft_leaders(id)[0])));
    for &(feed, match_id, leader) in &feeds {
        cell.other_feeds.insert(feed, Vec::new());
        cell.tell(leader, &ToHost::Open { feed, match_id, from: None, urgency: Urgency::Player });
        for (seat, conn) in [(Seat(0), 0), (Seat(1), 1)] {
            let (epoch, next_turn, login, link, generation) = Default::default();
            let attach =
                ToHost::Attach { feed, seat, conn, epoch, next_turn, link, generation, login };
            cell.tell(leader, &attach);
            cell.tell(leader, &ToHost::Act { feed, seat, action: Action::Ready });
        }
    }
    for step in 0..30 {
        for &(feed, _, leader) in &feeds {
            let (seq, seat) = (first_feed as u32 + step, Seat(step as u8 % 2));
            let input = Action::Input { seq, payload: b"a command", not_before: 0 };
            let report = Action::Report { turn: step / 10 * 10, hash: StateHash::default() };
            for action in [input, report] {
                cell.tell(leader, &ToHost::Act { feed, seat, action });
            }
        }
        cell.run_ms(100);
    }
}

/// All that three hosts send and log while they play matches in six groups, and lose their leader.
fn transcript(workers: Option<fn() -> Box<dyn Workers>>) -> Vec<(NodeId, Vec<u8>)> {
    let mut cell = Cell::default();
    (cell.workers, cell.transcript) = (workers, Some(Vec::new()));
    cell.configure = Some(|config| config.rooms_per_group = 2);
    cell.disks.extend((1..=3).map(|id| (NodeId(id), Disk::default())));
    (1..=3).for_each(|id| cell.start(NodeId(id)));
    cell.run_ms(1000);
    let matches = Vec::from_iter((0..12).map(|_| {
        let Ok(Reply::Id(id)) = cell.call(NodeId(1), Call::Allocate) else { panic!("no id") };
        let spec = MatchSpec { start_timeout_s: 0, ..MatchSpec::with_seats(2) };
        cell.call(NodeId(1), create_call(id, spec)).unwrap();
        id
    }));
    play(&mut cell, &matches, 100);
    cell.stop(NodeId(1));
    cell.run_ms(1000);
    play(&mut cell, &matches, 200);
    assert!(!cell.receipts.is_empty(), "no report was saved");
    cell.transcript.unwrap()
}

#[test]
fn threads_change_no_byte_that_a_host_sends_or_logs() {
    let alone = transcript(None);
    let has_input = |(_, bytes): &&(_, Vec<u8>)| bytes.windows(9).any(|it| it == b"a command");
    assert!(alone.iter().filter(has_input).count() > 100, "few inputs were played");
    cov_mark::check!(rooms_shared_among_workers);
    let shared = transcript(Some(|| Box::new(Threads)));
    assert_eq!(alone.len(), shared.len());
    assert_eq!(alone.iter().zip(&shared).position(|(one, other)| one != other), None);
}
