//! What a leader tells edges about their feeds and seats.

use crate::cell::{Cell, create_call};
use ironfield_core_host::{Call, Reply};
use ironfield_protocol::client::Action;
use ironfield_protocol::limits::WINDOW_INPUTS;
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::upstream::{Epoch, FeedId, ToHost, Urgency};
use ironfield_protocol::{MatchSpec, NodeId, Seat};

fn attach(feed: u64, seat: u8) -> ToHost<'static> {
    ToHost::Attach {
        feed: FeedId(feed),
        seat: Seat(seat),
        conn: feed,
        epoch: None,
        generation: Default::default(),
        next_turn: None,
        login: None,
        link: None,
    }
}

#[test]
fn a_player_takes_the_newest_feed_that_only_spectators_use() {
    let mut cell = Cell::new(3);
    let (room, [leader, ..]) = cell.play();
    let open =
        |feed, urgency| ToHost::Open { feed: FeedId(feed), match_id: room, from: None, urgency };
    (1000..1300).for_each(|feed| cell.tell(leader, &open(feed, Urgency::Spectator)));
    cell.run_ms(10);
    let first_refused = cell.closed.drain(..).next().unwrap().0;

    for (feed, seat) in [(2000, 0), (2001, 1)] {
        cell.tell(leader, &open(feed, Urgency::Player));
        cell.tell(leader, &attach(feed, seat));
    }
    cell.run_ms(200);
    assert_eq!(cell.closed, [first_refused - 1, first_refused - 2].map(FeedId));
    assert_eq!(cell.attached.len(), 2);
}

/// An edge that gives up on its connection to the leader attaches its players again over a new
/// one. What it sent over the old one may still arrive, before or afterwards.
#[test]
fn a_player_is_not_displaced_by_its_own_attach_on_a_feed_that_its_edge_has_given_up() {
    let (old, new) = (FeedId(1000), FeedId(1001));
    let epochs = [Some(Epoch { term: 1, count: 1 }), None];
    for (arrivals, epoch) in epochs.into_iter().flat_map(|it| [([old, new], it), ([new, old], it)])
    {
        let mut cell = Cell::new(3);
        let (match_id, [leader, ..]) = cell.play();
        let (seat, urgency, generation) = (Seat(0), Urgency::Player, Default::default());
        for feed in arrivals {
            cell.tell(leader, &ToHost::Open { feed, match_id, from: None, urgency });
            cell.tell(
                leader,
                &ToHost::Attach {
                    feed,
                    seat,
                    conn: 7,
                    epoch,
                    generation,
                    next_turn: None,
                    login: None,
                    link: None,
                },
            );
            cell.run_ms(200);
        }
        assert_eq!(cell.displaced, [old]);
    }
}

/// The edge of the old connection never heard that it was displaced, and sends the next leader all
/// that it has not seen saved.
#[test]
fn a_displaced_connection_has_no_say_at_the_next_leader() {
    let mut cell = Cell::new(3);
    let (match_id, [first, next, _]) = cell.play();
    let (seat, urgency, generation) = (Seat(0), Urgency::Player, Default::default());
    let attach_with = |cell: &mut Cell, host, feed, conn, epoch| {
        let feed = FeedId(feed);
        cell.tell(host, &ToHost::Open { feed, match_id, from: None, urgency });
        cell.tell(
            host,
            &ToHost::Attach {
                feed,
                seat,
                conn,
                epoch,
                generation,
                next_turn: None,
                login: None,
                link: None,
            },
        );
    };
    for conn in [0, 1] {
        attach_with(&mut cell, first, 1000 + conn, conn, None);
        cell.run_ms(200);
    }
    let [old, new] = cell.epochs[..] else { panic!("{:?}", cell.epochs) };
    cell.stop(first);
    cell.run_ms(2000);
    assert_eq!(cell.raft_leaders(match_id), [next]);

    attach_with(&mut cell, next, 2000, 0, Some(old));
    cell.tell(next, &ToHost::Act { feed: FeedId(2000), seat, action: Action::Leave });
    cell.run_ms(500);
    attach_with(&mut cell, next, 2001, 1, Some(new));
    cell.run_ms(500);
    let is_left = |event| matches!(event, Event::Left { .. });
    let has_left = cell.turns.iter().any(|it| Turn::parse(&it.1).unwrap().events().any(is_left));
    assert!(!has_left, "a displaced connection gave the seat up");
    assert_eq!(cell.attached, [1000, 1001, 2001].map(FeedId));
    assert_eq!(cell.displaced, [1000, 2000].map(FeedId));
}

/// An edge asks only once, and ignores a player's inputs until it has the answer.
#[test]
fn a_seat_that_moves_while_its_leader_applies_nothing_is_confirmed_however_late() {
    let mut cell = Cell::new(3);
    let (match_id, [leader, ..]) = cell.play();
    cell.slow_segments.insert(leader);
    cell.run_ms(20_000);
    for feed in [1000, 1001] {
        let urgency = Urgency::Player;
        cell.tell(leader, &ToHost::Open { feed: FeedId(feed), match_id, from: None, urgency });
        cell.tell(leader, &attach(feed, 0));
    }
    // This is longer than a call may wait.
    cell.run_ms(10_000);
    assert_eq!(cell.attached, []);

    cell.write_segments();
    cell.run_ms(1000);
    assert_eq!(cell.attached, [1000, 1001].map(FeedId));
    assert_eq!(cell.displaced, [FeedId(1000)]);
}

#[test]
fn a_feed_is_sent_the_turns_of_a_failover_at_once_and_must_fetch_those_of_a_long_absence() {
    let mut cell = Cell::configured(3, |config| config.compact_every *= 100);
    let (match_id, [leader, ..]) = cell.play();
    cell.run_ms(20_000);
    for (missed, sent) in [(28, 28), (200, 0)] {
        let (from, urgency) = (Some(cell.turns.len() as u32 - missed), Urgency::Player);
        cell.tell(leader, &ToHost::Open { feed: FeedId(missed.into()), match_id, from, urgency });
        cell.run_ms(1);
        assert_eq!(cell.backlogs.pop(), Some(sent));
    }
}

#[test]
fn a_page_spans_small_segments_and_ends_before_one_that_cannot_be_read() {
    for is_damaged in [false, true] {
        let mut cell = Cell::new(3);
        let (match_id, [leader, ..]) = cell.play();
        cell.run_ms(20_000);
        let mut until = cell.turns.len();
        if is_damaged {
            let segments = &mut cell.disks.get_mut(&leader).unwrap().segments;
            let fourth = segments.keys().filter(|id| id.group == match_id.group()).nth(3).copied();
            until = segments.remove(&fourth.unwrap()).unwrap()[0].first as usize;
        }
        let (feed, urgency) = (FeedId(1000), Urgency::Spectator);
        cell.tell(leader, &ToHost::Open { feed, match_id, from: None, urgency });
        cell.tell(leader, &ToHost::Fetch { feed, from: 3, urgency });
        let wanted: Vec<_> = cell.turns[3..until].iter().map(|turn| turn.1.clone()).collect();
        cell.run_ms(20);
        assert!(cell.pages[0].starts_with(&wanted), "it has {} turns", cell.pages[0].len());
        assert!(!is_damaged || cell.pages == [wanted]);
    }
}

/// Each leader dies as soon as it has welcomed the player, and so before its next turn.
#[test]
fn no_leader_gives_out_input_numbers_that_an_earlier_one_has() {
    let mut cell = Cell::new(3);
    let (match_id, hosts) = cell.play();
    for id in 1000..1003 {
        let leader = hosts.into_iter().find(|&host| cell.stats(host).rooms_led == 1).unwrap();
        let (feed, urgency) = (FeedId(id), Urgency::Player);
        cell.tell(leader, &ToHost::Open { feed, match_id, from: None, urgency });
        cell.tell(leader, &attach(id, 0));
        while !cell.attached.contains(&feed) {
            cell.run_ms(1);
        }
        cell.start(leader);
        cell.run_ms(5000);
    }
    let is_clear = |a: &u32, b: &u32| a + (WINDOW_INPUTS as u32) < *b;
    assert!(cell.first_seqs.is_sorted_by(is_clear), "{:?}", cell.first_seqs);
}

/// A far edge gets one page in each round trip, and must gain on the match.
#[test]
fn a_minute_of_a_busy_match_takes_few_pages_across_regions() {
    let mut cell = Cell::configured(3, |config| config.match_bytes_max = 64 << 20);
    let Ok(Reply::Id(match_id)) = cell.call(NodeId(1), Call::Allocate) else { panic!("no id") };
    let spec = MatchSpec { start_timeout_s: 0, seat_bytes_per_s: 250_000, ..Default::default() };
    cell.call(NodeId(1), create_call(match_id, spec)).unwrap();
    cell.watch(match_id, NodeId(1));
    cell.run_ms(1000);
    let (feed, urgency) = (FeedId(1000), Urgency::Player);
    cell.tell(NodeId(1), &ToHost::Open { feed, match_id, from: None, urgency });
    cell.tell(NodeId(1), &attach(1000, 0));
    cell.lags.insert(NodeId(3), crate::ms(60));
    cell.tell(NodeId(1), &ToHost::Act { feed, seat: Seat(0), action: Action::Ready });
    for seq in 1..12_000 {
        let action = Action::Input { seq, payload: &[0; 1000], not_before: 0 };
        cell.tell(NodeId(1), &ToHost::Act { feed, seat: Seat(0), action });
        cell.run_ms(5);
    }
    let (wanted, mut got) = (Vec::from_iter(cell.turns.iter().map(|it| it.1.clone())), Vec::new());
    assert_eq!(wanted.concat().len() / 1_000_000, 12);
    while got.len() < wanted.len() {
        assert!(cell.pages.len() < 70, "70 pages held {} turns", got.len());
        cell.tell(NodeId(1), &ToHost::Fetch { feed, from: got.len() as u32, urgency });
        cell.run_ms(20);
        got.extend_from_slice(cell.pages.last().unwrap());
    }
    assert!(got.starts_with(&wanted));
}
