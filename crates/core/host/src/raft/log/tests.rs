use super::*;
use ironfield_protocol::NodeId;
use raft::Storage;

fn at(term: u64, index: u64) -> Position {
    Position { term, index }
}

fn entries(term: u64, indexes: std::ops::RangeInclusive<u64>) -> Vec<Entry> {
    let body = Body::Command("ten bytes.".into());
    indexes.map(|index| Entry { at: at(term, index), body: body.clone() }).collect()
}

/// A checkpoint at `start`, and entries up to `last`, all of term 2.
fn image(start: u64, last: u64) -> Image {
    let members = crate::raft::consensus::rig::members();
    let (segments, state) = Default::default();
    let checkpoint = Checkpoint {
        tablets: Vec::new(),
        at: at(2, start),
        members,
        lineage: Default::default(),
        key_group: false,
        segments,
        state,
    };
    let hard_state = HardState { term: 2, vote: 3, commit: start };
    Image { hard_state, checkpoint, entries: entries(2, start + 1..=last) }
}

fn log(start: u64, last: u64) -> Log {
    Log::from_image(image(start, last)).unwrap()
}

#[test]
fn an_image_that_contradicts_itself_makes_no_log() {
    let flaws: [fn(&mut Image); 8] = [
        |it| it.checkpoint.members.voters.clear(),
        |it| it.checkpoint.members.learners.push(NodeId(1)),
        |it| it.checkpoint.members.learners.push(NodeId(0)),
        |it| *it = image(0, 0),
        |it| *it = image(NUMBER_MAX, 0),
        |it| it.hard_state.term = NUMBER_MAX + 1,
        |it| drop(it.entries.remove(0)),
        |it| drop(it.entries.remove(1)),
    ];
    for (number, spoil) in flaws.into_iter().enumerate() {
        let mut image = image(5, 9);
        spoil(&mut image);
        assert!(Log::from_image(image).is_none(), "flaw {number}");
    }
    assert_eq!(log(5, 9).image(), image(5, 9));
}

#[test]
fn entries_replace_the_tail_but_never_the_checkpoint_and_leave_no_hole() {
    let (mut log, hard_state) = (log(5, 9), HardState { term: 3, vote: 0, commit: 99 });
    assert!(!log.append(hard_state, entries(3, 5..=6)));
    assert!(!log.append(hard_state, entries(3, 11..=12)));
    assert_eq!(log.image(), image(5, 9));
    assert!(log.append(hard_state, entries(3, 7..=8)));
    assert_eq!((log.last(), log.hard_state.commit), (at(3, 8), 8));
    assert_eq!([6, 7, 8].map(|index| log.before(index)), [at(2, 5), at(2, 6), at(3, 7)]);
    assert!(log.contains(at(2, 5)) && log.contains(at(3, 7)));
    assert!(!log.contains(at(2, 7)) && !log.contains(at(2, 4)));
}

#[test]
fn a_graft_keeps_the_older_checkpoint_only_if_its_entries_lead_to_the_newer() {
    assert_eq!(log(7, 9).grafted_onto(&log(3, 8)).image().entries, image(3, 9).entries);
    let mut other_branch = log(3, 6);
    assert!(other_branch.append(other_branch.hard_state, entries(1, 7..=8)));
    let mut same_checkpoint = log(3, 8);
    same_checkpoint.checkpoint = Checkpoint { key_group: true, ..image(7, 7).checkpoint };
    for older in [log(3, 6), log(8, 9), other_branch, same_checkpoint] {
        assert_eq!(log(7, 9).grafted_onto(&older).image(), image(7, 9));
    }
}

#[test]
fn raft_is_told_what_was_compacted_and_what_is_not_there_yet() {
    let mut log = log(3, 9);
    log.checkpoint.at = at(2, 6);
    log.compact(5);
    assert_eq!(log.base(), at(2, 5));
    log.compact(8);
    assert_eq!((log.first_index(), log.last_index()), (Ok(7), Ok(9)));
    assert_eq!((log.term(6), log.term(9)), (Ok(2), Ok(2)));
    assert_eq!(log.term(5), Err(StorageError::Compacted.into()));
    assert_eq!(log.term(10), Err(StorageError::Unavailable.into()));
    assert!(log.snapshot(0, 0).is_err());
    let eraftpb::HardState { term, vote, commit, .. } = log.initial_state().unwrap().hard_state;
    assert_eq!(HardState { term, vote, commit }, log.hard_state);

    let read = |low, high, bytes: u64| {
        let entries = log.entries(low, high, bytes, GetEntriesContext::empty(false));
        entries.ok().map(|entries| entries.iter().map(|entry| entry.index).collect::<Vec<_>>())
    };
    assert_eq!(read(6, 9, 99), None);
    assert_eq!(read(7, 9, 99), Some(vec![7, 8]));
    assert_eq!(read(7, 10, 20), Some(vec![7, 8]));
    assert_eq!(read(8, 10, 1), Some(vec![8]), "one entry goes through, however large");
}

#[test]
fn a_removal_counts_only_once_it_is_committed_and_an_addition_at_once() {
    let changes =
        [(6, Change::AddLearner(NodeId(4), Default::default())), (7, Change::Remove(NodeId(1)))];
    let entries = changes.map(|(index, it)| Entry { at: at(2, index), body: Body::Members(it) });
    assert_eq!(Entry::from_raft(&entries[0].to_raft()), entries[0]);
    for (commit, members) in [(5, &[1, 2, 3, 4][..]), (6, &[1, 2, 3, 4]), (7, &[2, 3, 4])] {
        let mut log = log(5, 5);
        assert!(log.append(HardState { commit, ..log.hard_state }, entries.to_vec()));
        assert_eq!(log.possible_members().all().map(|id| id.0).collect::<Vec<_>>(), members);
    }
}
