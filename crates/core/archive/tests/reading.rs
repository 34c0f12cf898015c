//! What a reader of the feed lists and fetches.

use ironfield_core_archive::*;
use ironfield_protocol::api::FeedEvent;
use ironfield_protocol::turn::Divergence;
use ironfield_protocol::{CellId, MatchId, SeatSet};

const CELL: CellId = CellId(0);

/// A batch whose events each have its number as their turn.
fn batch(number: u64, previous: Option<u64>, events: usize) -> Batch {
    let divergence = Divergence { turn: number as u32, minority: SeatSet::EMPTY, hashes: vec![] };
    let event =
        FeedEvent::Divergence { match_id: MatchId::default(), label: "".into(), divergence };
    Batch { previous, events: vec![event; events], ..Batch::default() }
}

#[derive(Default)]
struct Page {
    cursor: Positions,
    turns: Vec<u64>,
    fetches: usize,
    round_trips: usize,
}

/// Reads one page of streams 1, 2 and so on. The answers of each round trip come last first.
fn read(listed: &[Vec<u64>], fetch: impl Fn(u64, u64) -> Option<Batch>) -> Page {
    let unread = |numbers: &Vec<u64>| numbers.iter().map(|&it| (it, None)).collect();
    let unread = (1..).map(|stream| (stream, CELL)).zip(listed.iter().map(unread)).collect();
    let mut page = Page::default();
    let mut reader = PageReader::new(unread, &mut page.cursor);
    while !reader.is_full() {
        let asked = Vec::from_iter(std::iter::from_fn(|| reader.next_fetch()));
        if asked.is_empty() {
            break;
        }
        (page.fetches, page.round_trips) = (page.fetches + asked.len(), page.round_trips + 1);
        for (id @ ((stream, _), number), _) in asked.into_iter().rev() {
            match fetch(stream, number) {
                Some(batch) => reader.on_fetched(id, batch),
                None => reader.on_failed(id),
            }
        }
    }
    let turn = |event| match event {
        FeedEvent::Divergence { divergence, .. } => u64::from(divergence.turn),
        _ => unreachable!(),
    };
    page.turns = reader.into_events().into_iter().map(turn).collect();
    page
}

#[test]
fn a_batch_that_was_not_listed_is_fetched_or_waited_for_unless_it_has_expired() {
    // Batches 0, 2 and 3 were stored, and the write of 1 failed.
    let with = |two: Option<Batch>| {
        let page = read(&[vec![0, 3]], |_, number| match number {
            0 => Some(batch(0, None, 1)),
            2 => two.clone(),
            _ => Some(batch(3, Some(2), 1)),
        });
        (page.cursor[&1], page.turns)
    };
    assert_eq!(with(Some(batch(2, Some(0), 1))), (4, vec![0, 2, 3]));
    assert_eq!(with(None), (1, vec![0]));
    assert_eq!(with(Some(Batch::default())), (4, vec![0, 3]));
}

#[test]
fn a_batch_that_cannot_be_read_holds_up_its_own_stream_alone() {
    let fetch = |stream, it: u64| ((stream, it) != (1, 2)).then(|| batch(it, it.checked_sub(1), 1));
    let page = read(&[(0..100).collect(), (0..3).collect()], fetch);
    assert_eq!((page.cursor, page.turns), ([(1, 2), (2, 3)].into(), vec![0, 1, 0, 1, 2]));
}

#[test]
fn a_page_takes_few_round_trips_and_fetches_little_that_does_not_fit() {
    for (streams, events) in [(1, 1), (1, 16), (1000, 1)] {
        let listed = vec![Vec::from_iter(0..1000 / streams); streams as usize];
        let page = read(&listed, |_, it| Some(batch(it, it.checked_sub(1), events)));
        let batches = PAGE_EVENTS.div_ceil(events);
        assert_eq!((page.fetches, page.turns.len()), (batches, batches * events));
        assert_eq!(page.cursor.values().sum::<u64>(), batches as u64);
        assert!(page.round_trips <= 6, "{}", page.round_trips);
    }
}

#[test]
fn a_page_that_is_out_of_time_ends_with_its_first_events() {
    let (unread, mut cursor) = ((0..3).map(|it| (it, None)).collect(), Positions::new());
    let mut reader = PageReader::new([((1, CELL), unread)].into(), &mut cursor);
    reader.on_deadline();
    for (id @ (_, it), _) in Vec::from_iter(std::iter::from_fn(|| reader.next_fetch())) {
        reader.on_fetched(id, batch(it, it.checked_sub(1), it as usize));
    }
    assert_eq!((reader.into_events().len(), cursor[&1]), (1, 2));
}

#[test]
fn a_head_vouches_for_no_batch_from_before_a_failed_write() {
    let head = [0, 1, 3, 4].into_iter().fold(None, |head, it| Some(Head::after(head, it, 50 + it)));
    let from = |next| head.unwrap().batches_from(next, 9).map(Vec::from_iter);
    assert_eq!([2, 4, 5].map(from), [None, Some(vec![(4, Some(53))]), Some(vec![])]);
}

#[test]
fn after_a_page_of_heavy_batches_the_next_fetches_only_what_fits() {
    let (mut cursor, mut weight) = (Positions::new(), 0);
    let first_fetches = [0, 4].map(|from| {
        let unread = (from..100).map(|it| (it, None)).collect();
        let mut reader = PageReader::new([((1, CELL), unread)].into(), &mut cursor);
        reader.expect_weight(weight);
        let asked = Vec::from_iter(std::iter::from_fn(|| reader.next_fetch()));
        for &(id @ (_, it), _) in &asked {
            reader.on_fetched(id, batch(it, it.checked_sub(1), PAGE_EVENTS / 4));
        }
        weight = reader.mean_weight().unwrap();
        asked.len()
    });
    assert_eq!((first_fetches, cursor[&1]), ([32, 4], 8));
}
