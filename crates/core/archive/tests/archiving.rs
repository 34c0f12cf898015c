//! The order of a match's writes, and what follows when some of them fail.

use ironfield_core_archive::{Archiver, Batch, Content, Effect, Ended, Keeper, Name, RequestId};
use ironfield_protocol::api::{FeedEvent, MatchStatus, Phase, RoomStatus};
use ironfield_protocol::turn::Divergence;
use ironfield_protocol::{MatchId, MatchSpec, NodeId, SeatSet};

const STREAM: u64 = 7;

/// Host 1's archiver, in a cell of five machines.
fn archiver() -> Archiver<()> {
    let mut archiver = Archiver::new(NodeId(1), STREAM);
    let keeper = |id| Keeper::alone(NodeId(id));
    archiver.set_keepers((1..=5).map(keeper).collect());
    archiver
}

/// An ended match on hosts 1, 4 and 5, which diverged once.
fn status(id: u8) -> MatchStatus {
    let room = RoomStatus {
        first_passes: Vec::new(),
        ledger: None,
        needs_version_2: false,
        postmortems: Vec::new(),
        flag_senders: Vec::new(),
        paused_by: None,
        pause_orders: 0,
        remarks: Default::default(),
        phase: Phase::Ended,
        turns: 10,
        seats: vec![],
        snapshots: vec![],
        divergences: vec![Divergence { turn: 3, minority: SeatSet::EMPTY, hashes: vec![] }],
        end_reason: None,
        final_hashes: vec![],
    };
    MatchStatus {
        policy: Default::default(),
        result: None,
        id: MatchId([id; 16]),
        label: String::new(),
        spec: MatchSpec::default(),
        leader: Some(NodeId(1)),
        replicas: [1, 4, 5].map(NodeId).into(),
        turns_lost: false,
        held: false,
        cut_off: None,
        other_history: Vec::new(),
        suspended: false,
        parent: None,
        archived_snapshots: Vec::new(),
        room,
    }
}

fn ended(id: u8, replay: Option<()>) -> Ended<()> {
    Ended { status: status(id), status_file: None, replay }
}

fn batch(number: u64) -> Name {
    Name::Batch { stream: STREAM, number }
}

#[derive(Default)]
struct Outcome {
    writes: Vec<Name>,
    /// Each batch's `previous`, and its events as letters: D for a divergence and R for a result.
    batches: Vec<(Option<u64>, String)>,
    verdicts: Vec<(RequestId, bool)>,
}

/// Carries out every write and call. `fails` picks those that fail, by the object and by the host that is told of it,
/// which is 1 for a write.
fn run(archiver: &mut Archiver<()>, fails: impl Fn(Name, u32) -> bool) -> Outcome {
    let mut outcome = Outcome::default();
    while let Some(effect) = archiver.poll() {
        match effect {
            Effect::Write { write, name, content } => {
                outcome.writes.push(name);
                if let (Name::Batch { .. }, Content::Json(json)) = (name, content) {
                    let Batch { previous, events, .. } = serde_json::from_slice(&json).unwrap();
                    let letter = |event: &FeedEvent| match event {
                        FeedEvent::Divergence { .. } => 'D',
                        FeedEvent::Result { .. } => 'R',
                        FeedEvent::CutOff { .. } => 'C',
                        FeedEvent::Sealed { .. } => 'S',
                    };
                    outcome.batches.push((previous, events.iter().map(letter).collect()));
                }
                archiver.on_written(write, !fails(name, 1));
            }
            Effect::Tell { host, head, .. } => {
                archiver.on_told(host, head, !fails(batch(head.newest), host.0))
            }
            Effect::Finished { request, is_safe } => outcome.verdicts.push((request, is_safe)),
        }
    }
    outcome
}

#[test]
fn the_replay_and_the_status_are_stored_before_the_result_is_announced() {
    let (mut archiver, id) = (archiver(), status(1).id);
    let request = archiver.archive(ended(1, Some(())));
    let outcome = run(&mut archiver, |_, _| false);
    assert_eq!(outcome.writes, [Name::Replay(id), Name::Status(id), batch(0)]);
    assert_eq!(outcome.verdicts, [(request, true)]);
}

#[test]
fn a_match_is_not_safe_if_any_of_its_objects_is_not_stored() {
    let id = status(1).id;
    for unlucky in [Name::Replay(id), Name::Status(id), batch(0)] {
        let mut archiver = archiver();
        let request = archiver.archive(ended(1, Some(())));
        let outcome = run(&mut archiver, |name, _| name == unlucky);
        assert_eq!(outcome.verdicts, [(request, false)]);
        assert_eq!(*outcome.writes.last().unwrap(), unlucky, "a later object was begun");
    }
}

#[test]
fn a_failed_batch_leaves_a_hole_that_the_next_one_names() {
    let (mut archiver, mut batches) = (archiver(), Vec::new());
    for (number, id) in (0..).zip([1, 2, 2, 3]) {
        archiver.archive(ended(id, None));
        let outcome = run(&mut archiver, |name, _| name == batch(1));
        assert_eq!(*outcome.writes.last().unwrap(), batch(number));
        batches.extend(outcome.batches);
    }
    let expected = [None, Some(0), Some(0), Some(2)].map(|previous| (previous, "DR".into()));
    assert_eq!(batches, expected);
}

#[test]
fn requests_that_wait_share_a_batch_and_a_divergence_is_announced_once() {
    let mut archiver = archiver();
    let requests = [1, 2, 3].map(|id| archiver.announce_divergences(&[status(id)]));
    let outcome = run(&mut archiver, |_, _| false);
    assert_eq!(outcome.batches, [(None, "D".into()), (Some(0), "DD".into())]);
    assert_eq!(outcome.verdicts, requests.map(|request| (request, true)));

    let again = archiver.announce_divergences(&[status(1)]);
    let ended = archiver.archive(ended(1, None));
    let outcome = run(&mut archiver, |_, _| false);
    assert_eq!(outcome.batches, [(Some(1), "R".into())]);
    assert_eq!(outcome.verdicts, [(again, true), (ended, true)]);
}

#[test]
fn one_matchs_failure_does_not_touch_another_that_is_in_hand() {
    let mut archiver = archiver();
    let [unlucky, lucky] = [1, 2].map(|id| archiver.archive(ended(id, Some(()))));
    assert_ne!(unlucky, lucky);
    let outcome = run(&mut archiver, |name, _| name == Name::Replay(status(1).id));
    assert_eq!(outcome.verdicts, [(unlucky, false), (lucky, true)]);
}

#[test]
fn a_result_in_a_bucket_is_written_once_and_is_safe_once_another_zone_has_heard_of_it() {
    let mut archiver = Archiver::new(NodeId(1), STREAM);
    let keeper =
        |(id, zone): (u32, char)| Keeper { zone: zone.into(), ..Keeper::alone(NodeId(id)) };
    archiver.set_keepers((1..).zip("aabc".chars()).map(keeper).collect());
    let attempts = [2, 2, 3].map(|last_in_reach| {
        archiver.archive(ended(1, None));
        let Outcome { writes, verdicts, .. } = run(&mut archiver, |_, host| host > last_in_reach);
        (writes.iter().filter(|it| it.match_id().is_none()).count(), verdicts[0].1)
    });
    assert_eq!(attempts, [(1, false), (0, false), (0, true)]);
}

#[test]
fn a_rescue_announces_each_ending_once_in_batches_of_bounded_size() {
    use ironfield_core_archive::Announcements;
    let (lost, heir) = (ironfield_protocol::CellId(1), ironfield_protocol::CellId(0));
    let large = |id| MatchStatus { label: "x".repeat(700_000), ..status(id) };
    let statuses = Vec::from_iter((0..100).map(large));
    let batches = Announcements::new(lost, Default::default()).add(heir, statuses.clone());
    assert!(batches.iter().all(|it| serde_json::to_vec(&it.1).unwrap().len() < 16 << 20));

    // Another host goes on where the first has crashed.
    let mut later = Announcements::new(lost, Default::default());
    batches[..3].iter().for_each(|it| later.note(&it.1));
    let rest = later.add(heir, statuses.clone());
    assert!(rest.iter().map(|it| it.0).eq(batches[3..].iter().map(|it| it.0)));
    let events = batches[..3].iter().chain(&rest).flat_map(|it| &it.1.events);
    let ids = events.filter_map(|event| match event {
        FeedEvent::Result { status } => Some(status.id),
        _ => None,
    });
    assert!(ids.eq(statuses.iter().map(|it| it.id)));
    assert!(later.add(heir, statuses).is_empty());
}

/// Its status has a tenth of a page's bytes.
fn with_a_long_history(id: u8) -> MatchStatus {
    MatchStatus { label: "x".repeat(ironfield_protocol::api::PAGE_BYTES_MAX / 10), ..status(id) }
}

#[test]
fn results_that_wait_together_go_into_batches_of_about_a_page() {
    let mut archiver = archiver();
    for status in (0..31).map(with_a_long_history) {
        archiver.archive(Ended { status, status_file: None, replay: None });
    }
    let outcome = run(&mut archiver, |_, _| false);
    let results = outcome.batches.iter().map(|(_, events)| events.matches('R').count());
    assert_eq!(Vec::from_iter(results), [1, 10, 10, 10]);
    assert_eq!(outcome.verdicts.iter().filter(|(_, is_safe)| *is_safe).count(), 31);
}

#[test]
fn a_page_of_the_feed_ends_by_its_bytes_whichever_batch_comes_first() {
    for is_first_late in [false, true] {
        let unread = [((STREAM, Default::default()), (0..30).map(|it| (it, None)).collect())];
        let mut cursor = Default::default();
        let mut reader = ironfield_core_archive::PageReader::new(unread.into(), &mut cursor);
        let mut asked = Vec::from_iter(std::iter::from_fn(|| reader.next_fetch()));
        asked.rotate_left(is_first_late.into());
        for (id @ (_, number), _) in asked {
            let events = vec![FeedEvent::Result { status: with_a_long_history(number as u8) }];
            let previous = number.checked_sub(1);
            reader.on_fetched(id, Batch { previous, events, ..Batch::default() });
        }
        assert_eq!((reader.into_events().len(), cursor[&STREAM]), (10, 10));
    }
}
