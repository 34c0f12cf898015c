//! Groups that may have lost a saved turn, and hosts that return after their loss was accepted. The cell
//! compares every turn and every archived prefix with the first copy, so a split ends any of these stories.

use crate::cell::{Cell, DISBAND_AFTER_MS, Disk, create_call};
use crate::departures::{remove, remove_after_restarts};
use ironfield_core_host::{Call, Obstacle, Refusal, Reply};
use ironfield_protocol::client::Action;
use ironfield_protocol::turn::Turn;
use ironfield_protocol::upstream::{FeedId, ToHost, Urgency};
use ironfield_protocol::{Digest, Link, MatchId, MatchSpec, NodeId, Seat, frame};

const FOUR: [NodeId; 4] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4)];

/// Has one of `hosts` seal the match's group, and returns how many of its turns are kept.
pub fn seal(cell: &mut Cell, hosts: &[NodeId], id: MatchId) -> u32 {
    let command = Call::AcceptDamage(id.group());
    assert!(hosts.iter().rev().any(|&host| cell.call(host, command.clone()) == Ok(Reply::Done)));
    cell.run_ms(8000);
    assert_eq!(cell.raft_leaders(id), []);
    kept(cell, id).expect("the match was not cut off")
}

/// The longest prefix of the match that the archive has.
fn kept(cell: &Cell, id: MatchId) -> Option<u32> {
    cell.prefixes.iter().filter(|it| it.0 == id).map(|it| it.1).max()
}

fn accept_losses(cell: &mut Cell, at: NodeId, lost: &[NodeId]) {
    cell.run_ms(1000);
    lost.iter().for_each(|&host| drop(cell.call(at, Call::AcceptLoss(host)).unwrap()));
    cell.run_ms(3000);
}

fn add_host(cell: &mut Cell, host: NodeId) {
    cell.disks.insert(host, Disk::default());
    cell.start(host);
}

fn assert_turns_flow(cell: &mut Cell) {
    let before = cell.turns.len();
    cell.run_ms(5000);
    assert!(cell.turns.len() > before + 10);
}

#[track_caller]
fn assert_is_not_denied(cell: &mut Cell, host: NodeId, id: MatchId) {
    let refusal = cell.call(host, Call::Inspect(id)).unwrap_err();
    assert!(matches!(refusal, Refusal::Sealed), "{refusal:?}");
}

fn is_stopped(cell: &mut Cell, host: NodeId, id: MatchId) -> bool {
    cell.overview(host).groups.iter().any(|view| view.id == id.group() && view.log_lost)
}

/// Makes the leader's next turn one that no other history has.
fn act(cell: &mut Cell, leader: NodeId, payload: &[u8]) {
    let (feed, seat, generation) = (cell.feed(), Seat(0), Default::default());
    let next_turn = Some(cell.turns.len() as u32);
    cell.tell(
        leader,
        &ToHost::Attach {
            feed,
            seat,
            conn: 0,
            epoch: None,
            generation,
            next_turn,
            login: Default::default(),
            link: None,
        },
    );
    cell.tell(
        leader,
        &ToHost::Act { feed, seat, action: Action::Input { seq: 1, payload, not_before: 0 } },
    );
}

/// The third host falls behind, and the other two are then accepted as lost.
fn lose_two(cell: &mut Cell) -> (MatchId, [NodeId; 3], u32) {
    let (id, hosts @ [a, b, c]) = cell.play();
    cell.run_ms(10_000);
    cell.cut_off.insert(c);
    let shared = cell.turns.len() as u32;
    cell.run_ms(3000);
    [a, b].into_iter().for_each(|host| cell.stop(host));
    cell.cut_off.clear();
    accept_losses(cell, c, &[a, b]);
    (id, hosts, shared)
}

#[test]
fn accepting_the_loss_of_two_hosts_neither_seals_their_group_nor_lets_it_go_on() {
    let mut cell = Cell::new(5);
    let (id, [a, b, c], _) = lose_two(&mut cell);
    let before = cell.turns.len();
    for _before_and_after_a_reboot in 0..2 {
        cell.run_ms(10_000);
        assert_eq!(cell.call(c, Call::Inspect(id)), Err(Refusal::LogLost(id.group())));
        let views = cell.overview(c).groups;
        assert!(views.iter().any(|view| view.stopped_matches == [id]));
        cell.start(c);
    }
    assert_eq!((cell.turns.len(), kept(&cell, id)), (before, None));

    [a, b].into_iter().for_each(|host| cell.start(host));
    assert_turns_flow(&mut cell);
}

#[test]
fn a_sealed_match_is_archived_and_its_clients_are_told() {
    cov_mark::check!(group_sealed);
    let mut cell = Cell::new(4);
    let (id, [_, _, c], shared) = lose_two(&mut cell);
    let kept = seal(&mut cell, &[c], id);
    assert!((shared - 1..=shared).contains(&kept));
    assert_eq!((cell.cut_offs.last(), cell.prefixes.len()), (Some(&kept), 1));
    assert_eq!(cell.call(c, Call::Inspect(id)), Err(Refusal::Archived));
    assert_eq!(cell.call(c, create_call(id, MatchSpec::default())), Err(Refusal::Archived));
    assert!(cell.overview(c).groups.iter().all(|view| view.id != id.group()));
}

#[test]
fn a_deposed_leaders_unsaved_turns_are_not_kept() {
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    cell.cut_off.insert(a);
    let shared = cell.turns.len() as u32;
    act(&mut cell, a, b"never saved");
    assert_turns_flow(&mut cell);
    [b, c].into_iter().for_each(|host| cell.stop(host));
    cell.cut_off.clear();
    cell.start(a);
    accept_losses(&mut cell, a, &[b, c]);
    assert!(seal(&mut cell, &[a], id) <= shared);
}

#[test]
fn a_match_whose_creation_is_not_known_to_be_committed_is_cut_off_before_its_first_turn() {
    let mut cell = Cell::new(3);
    let (first, [a, b, c]) = cell.play();
    let Ok(Reply::Id(id)) = cell.call(a, Call::Allocate) else { panic!("no id") };
    cell.call(a, create_call(id, MatchSpec::default())).unwrap();
    [a, b].into_iter().for_each(|host| cell.stop(host));
    accept_losses(&mut cell, c, &[a, b]);
    seal(&mut cell, &[c], first);
    assert_eq!(kept(&cell, id), Some(0));
}

#[test]
fn a_resumed_match_whose_turns_are_not_known_to_be_committed_keeps_them() {
    let mut cell = Cell::new(3);
    let (first, [a, b, c]) = cell.play();
    let mut turns = Vec::new();
    cell.turns[..5].iter().for_each(|(_, turn)| frame::put_bytes(&mut turns, turn));
    let Ok(Reply::Id(id)) = cell.call(a, Call::Allocate) else { panic!("no id") };
    let (spec, label, registration) = Default::default();
    cell.call(a, Call::Create { id, spec, label, recorded: true, registration }).unwrap();
    cell.call(a, Call::Preload { id, turns: turns.into(), last: true }).unwrap();
    [a, b].into_iter().for_each(|host| cell.stop(host));
    cell.start(c);
    accept_losses(&mut cell, c, &[a, b]);
    seal(&mut cell, &[c], first);
    assert_eq!(kept(&cell, id), Some(5));
}

#[test]
fn the_players_of_a_match_that_no_remaining_disk_knows_hear_of_a_cut_off_unless_it_is_archived() {
    for is_archived in [false, true] {
        let mut cell = Cell::new(3);
        let (first, [a, b, c]) = cell.play();
        cell.stop(c);
        let Ok(Reply::Id(id)) = cell.call(a, Call::Allocate) else { panic!("no id") };
        assert_eq!(id.group(), first.group());
        cell.call(a, create_call(id, MatchSpec::default())).unwrap();
        if is_archived {
            cell.call(a, Call::End(id)).unwrap();
            cell.run_ms(2000);
        }
        [a, b].into_iter().for_each(|host| cell.stop(host));
        cell.start(c);
        accept_losses(&mut cell, c, &[a, b]);
        seal(&mut cell, &[c], first);
        assert_is_not_denied(&mut cell, c, id);
        cell.cut_offs.clear();
        // The first try has the archive asked.
        for feed in [1000, 1001].map(FeedId) {
            let open = ToHost::Open { feed, match_id: id, from: Some(5), urgency: Urgency::Player };
            cell.tell(c, &open);
            cell.run_ms(100);
        }
        assert_eq!(cell.cut_offs, if is_archived { vec![] } else { vec![0] });
    }
}

#[test]
fn a_match_gets_no_final_answer_while_a_replica_that_knows_less_has_yet_to_archive_it() {
    let mut cell = Cell::new(3);
    let (first, [a, b, c]) = cell.play();
    let Ok(Reply::Id(id)) = cell.call(a, Call::Allocate) else { panic!("no id") };
    cell.cut_off.insert(a);
    cell.call(a, create_call(id, MatchSpec::default())).unwrap_err();
    assert_turns_flow(&mut cell);
    [a, b].into_iter().for_each(|host| cell.stop(host));
    cell.cut_off.clear();
    accept_losses(&mut cell, c, &[a, b]);
    seal(&mut cell, &[c], first);
    cell.archive_is_down = true;
    cell.start(a);
    cell.run_ms(5000);
    assert_eq!(cell.call(c, Call::Inspect(id)), Err(Refusal::Unavailable));
    cell.archive_is_down = false;
    cell.run_ms(5000);
    assert_eq!(kept(&cell, id), Some(0));
}

#[test]
fn a_replica_that_runs_on_beside_two_blank_disks_lists_the_matches_that_a_seal_would_cut_off() {
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    [a, b].into_iter().for_each(|host| add_host(&mut cell, host));
    cell.run_ms(1000);
    assert!(is_stopped(&mut cell, a, id));
    assert!(cell.overview(c).groups.iter().any(|view| view.stopped_matches == [id]));
}

#[test]
fn a_majority_that_returns_after_the_seal_adds_to_the_prefix_and_closes_no_turn() {
    let mut cell = Cell::new(3);
    let (id, hosts @ [a, b, c], _) = lose_two(&mut cell);
    let (short, delivered) = (seal(&mut cell, &[c], id), cell.turns.len());
    [a, b].into_iter().for_each(|host| cell.start(host));
    cell.run_ms(10_000);
    assert!(short < delivered as u32 - 20 && kept(&cell, id) >= Some(delivered as u32 - 1));
    hosts.into_iter().for_each(|host| cell.start(host));
    cell.run_ms(10_000);
    assert_eq!((cell.turns.len(), cell.raft_leaders(id)), (delivered, vec![]));
}

/// The two run all along, and go on playing until they hear of the seal.
#[test]
fn a_group_that_is_sealed_while_it_plays_elsewhere_keeps_every_turn() {
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    cell.cut_off.insert(c);
    accept_losses(&mut cell, c, &[a, b]);
    cell.stop_watching();
    cell.call(c, Call::AcceptDamage(id.group())).unwrap();
    cell.run_ms(3000);
    let short = kept(&cell, id).unwrap();
    cell.watch(id, a);
    assert_turns_flow(&mut cell);
    cell.cut_off.clear();
    cell.run_ms(10_000);
    assert!(kept(&cell, id) == Some(cell.turns.len() as u32) && kept(&cell, id) > Some(short));
    assert_eq!(cell.raft_leaders(id), []);
}

/// Whatever their clocks say, neither side has a majority of the voters, so neither goes on.
#[test]
fn two_sides_that_each_take_the_other_for_lost_make_no_second_history() {
    for clock_moves_by in [-86_400, -3, 0, 86_400] {
        let mut cell = Cell::new(3);
        cell.unix_s = 1_800_000_000;
        let (id, [a, b, c]) = cell.play();
        cell.stop(c);
        accept_losses(&mut cell, a, &[c]);
        cell.start(b);
        assert_turns_flow(&mut cell);

        [a, b].into_iter().for_each(|host| cell.stop(host));
        cell.unix_s = cell.unix_s.strict_add_signed(clock_moves_by);
        let delivered = cell.turns.len();
        add_host(&mut cell, NodeId(4));
        cell.start(c);
        accept_losses(&mut cell, c, &[a, b]);
        assert!(is_stopped(&mut cell, c, id));
        seal(&mut cell, &[c], id);
        [a, b].into_iter().for_each(|host| cell.start(host));
        cell.run_ms(10_000);
        assert_eq!(cell.turns.len(), delivered);
        assert!(kept(&cell, id) >= Some(delivered as u32 - 1));
    }
}

/// Every disk that saw the seal is restored, so the group is sealed twice.
#[test]
fn a_disk_from_a_seal_that_every_other_host_forgot_changes_no_turn() {
    let mut cell = Cell::new(3);
    let (id, hosts @ [a, ..]) = cell.play();
    hosts.into_iter().for_each(|host| crate::damage::lose(&mut cell, host, 3));
    let (old, delivered) = (cell.disks.clone(), cell.turns.len());
    let mut first = None;
    for _ in 0..2 {
        cell.disks = old.clone();
        hosts.into_iter().for_each(|host| cell.start(host));
        cell.run_ms(3000);
        seal(&mut cell, &hosts, id);
        first.get_or_insert(cell.disks[&a].clone());
    }
    cell.disks.insert(a, first.unwrap());
    cell.start(a);
    cell.run_ms(15_000);
    assert_eq!((cell.turns.len(), cell.raft_leaders(id)), (delivered, vec![]));
}

#[test]
fn a_match_that_had_ended_keeps_its_result_and_an_unknown_one_waits_for_every_host() {
    let mut cell = Cell::new(4);
    let (id, hosts @ [a, b, c]) = cell.play();
    let outsider = (1..=4).map(NodeId).find(|host| !hosts.contains(host)).unwrap();
    let Ok(Reply::Id(unknown)) = cell.call(a, Call::Allocate) else { panic!("no id") };
    cell.archive_is_down = true;
    cell.call(a, Call::End(id)).unwrap();
    cell.run_ms(1000);
    [a, b].into_iter().for_each(|host| cell.stop(host));
    accept_losses(&mut cell, c, &[a, b]);
    cell.call(c, Call::AcceptDamage(id.group())).unwrap();
    cell.run_ms(10_000);
    assert_eq!(cell.overview(c).sealed_matches, [id]);
    assert_eq!(cell.call(c, Call::Inspect(id)), Err(Refusal::Unavailable));
    assert_is_not_denied(&mut cell, c, unknown);

    cell.stop(c);
    cell.run_ms(10_000);
    assert_eq!(cell.call(outsider, Call::Inspect(id)), Err(Refusal::LogLost(id.group())));
    let mut views = cell.overview(outsider).hosts.into_iter();
    assert!(views.any(|it| it.id == c && it.partners_given_up == 2), "it could be removed");
    cell.archive_is_down = false;
    cell.start(c);
    cell.run_ms(5000);
    assert_eq!((cell.archived.contains(&id), kept(&cell, id)), (true, None));
    assert_eq!(cell.call(outsider, Call::Inspect(id)), Err(Refusal::NotLeader { hint: Some(c) }));
}

#[test]
fn a_sealed_replica_is_dropped_in_the_end_and_its_group_never_comes_back() {
    cov_mark::check!(sealed_replica_dropped);
    let mut cell = Cell::configured(3, |config| config.linger = crate::ms(1000));
    let (id, hosts @ [a, b, c], _) = lose_two(&mut cell);
    let backups = cell.disks.clone();
    seal(&mut cell, &[c], id);
    [a, b].into_iter().for_each(|host| cell.start(host));
    cell.run_ms(DISBAND_AFTER_MS);
    for host in hosts {
        assert!(cell.disks[&host].segments.is_empty() && cell.overview(host).ready);
        assert_is_not_denied(&mut cell, host, id);
    }
    for host in [a, b] {
        cell.disks.insert(host, backups[&host].clone());
        cell.start(host);
    }
    cell.run_ms(10_000);
    assert_eq!(cell.raft_leaders(id), []);
}

#[test]
fn a_sealed_replica_fetches_a_segment_from_another_and_gives_up_only_one_that_is_on_no_disk() {
    for is_on_no_disk in [false, true] {
        let mut cell = Cell::new(3);
        let (id, [a, b, c]) = cell.play();
        cell.run_ms(10_000);
        cell.stop(b);
        cell.run_ms(1000);
        [a, c].into_iter().for_each(|host| cell.stop(host));
        let segments = Vec::from_iter(cell.disks[&c].segments.keys().copied());
        for host in [c].into_iter().chain(is_on_no_disk.then_some(b)) {
            cell.disks.get_mut(&host).unwrap().segments.pop_first();
        }
        cell.disks.insert(a, Disk::default());
        cell.disks.get_mut(&b).unwrap().batches.clear();
        [a, b, c].into_iter().for_each(|host| cell.restart(host));
        cell.run_ms(5000);
        cell.call(c, Call::AcceptDamage(id.group())).unwrap();
        cell.run_ms(20_000);
        assert!(kept(&cell, id).is_some() && cell.overview(c).sealed_matches.is_empty());
        assert_eq!(cell.stats(c).segments_missing, 0);
        let left = &cell.disks[&c].segments;
        assert_eq!(!left.contains_key(&segments[0]), is_on_no_disk);
        assert!(segments[1..].iter().all(|it| left.contains_key(it)), "sound turns were deleted");
    }
}

#[test]
fn the_last_sealed_replica_calls_no_turns_lost_that_the_archive_has() {
    for restarts in [false, true] {
        let mut cell = Cell::new(3);
        let (id, hosts @ [_, _, c]) = cell.play();
        cell.run_ms(10_000);
        hosts[..2].iter().for_each(|&host| add_host(&mut cell, host));
        cell.start(c);
        cell.run_ms(5000);
        seal(&mut cell, &[c], id);
        assert_eq!(cell.replays, [id].into());
        cell.disks.get_mut(&c).unwrap().segments.clear();
        if restarts {
            cell.restart(c);
            cell.run_ms(30_000);
        }
        let urgency = Urgency::Spectator;
        for feed in (1000..1030).map(FeedId) {
            cell.tell(c, &ToHost::Open { feed, match_id: id, from: None, urgency });
            cell.tell(c, &ToHost::Fetch { feed: FeedId(1000), from: 0, urgency });
            cell.run_ms(1000);
        }
        assert_eq!(cell.lost_pages, [0; 0]);
        assert!([1000, 1029].iter().all(|&it| cell.closed.contains(&FeedId(it))));
    }
}

#[test]
fn a_seal_gives_up_no_segment_for_read_errors_that_pass() {
    let mut cell = Cell::new(3);
    let (id, hosts @ [_, _, c]) = cell.play();
    cell.run_ms(10_000);
    hosts[..2].iter().for_each(|&host| add_host(&mut cell, host));
    cell.start(c);
    cell.run_ms(5000);
    let files = std::mem::take(&mut cell.disks.get_mut(&c).unwrap().segments);
    cell.call(c, Call::AcceptDamage(id.group())).unwrap();
    cell.run_ms(15_000);
    assert_eq!(kept(&cell, id), None, "it was archived without its turns");
    cell.disks.get_mut(&c).unwrap().segments = files;
    cell.run_ms(5000);
    assert!(kept(&cell, id).is_some() && cell.stats(c).segments_missing == 0);
    assert!(!cell.disks[&c].segments.is_empty());
}

/// The unreadable files are on the host with the last log, or on one that has lost its own.
#[test]
fn a_seal_keeps_files_that_it_cannot_read_and_archives_their_turns_once_it_can() {
    for has_the_log in [true, false] {
        let mut cell = Cell::configured(3, |config| config.linger = crate::ms(1000));
        let (id, hosts @ [a, b, c]) = cell.play();
        cell.run_ms(10_000);
        cell.disks.insert(a, Disk::default());
        cell.disks.get_mut(&b).unwrap().batches.clear();
        let (holder, other) = if has_the_log { (c, b) } else { (b, c) };
        cell.disks.get_mut(&other).unwrap().segments.clear();
        hosts.into_iter().for_each(|host| cell.restart(host));
        let files = std::mem::take(&mut cell.disks.get_mut(&holder).unwrap().segments);
        cell.run_ms(5000);
        cell.call(c, Call::AcceptDamage(id.group())).unwrap();
        cell.run_ms(40_000);
        assert_eq!((cell.prefixes.len(), cell.replays.len()), (1, 0));
        assert_eq!((cell.stats(c).segments_missing, cell.overview(c).segments_missing), (0, 0));

        cell.call(c, Call::Drain(true)).unwrap();
        cell.idle_s(1500);
        assert!(files.keys().all(|&it| !cell.deleted.contains(&(holder, it))), "it was deleted");
        cell.disks.get_mut(&holder).unwrap().segments.extend(files);
        cell.idle_s(30);
        assert_eq!((cell.prefixes.len(), &cell.replays), (2, &[id].into()));
        assert!(cell.disks[&c].segments.is_empty(), "the replica has stayed");
    }
}

/// Seals a match whose last files cannot be read, and returns the host with its log and the one with those files.
fn seal_beside_unreadable_files(
    cell: &mut Cell,
    has_the_log: bool,
) -> (MatchId, [NodeId; 2], Disk) {
    let (id, hosts @ [a, b, c]) = cell.play();
    cell.run_ms(10_000);
    cell.disks.insert(a, Disk::default());
    cell.disks.get_mut(&b).unwrap().batches.clear();
    let (holder, other) = if has_the_log { (c, b) } else { (b, c) };
    cell.disks.get_mut(&other).unwrap().segments.clear();
    hosts.into_iter().for_each(|host| cell.restart(host));
    let readable = cell.disks[&holder].clone();
    cell.disks.get_mut(&holder).unwrap().segments.clear();
    cell.run_ms(5000);
    seal_all_that_have_stopped(cell, &FOUR);
    cell.run_ms(40_000);
    assert_eq!((cell.prefixes.len(), cell.replays.len()), (1, 0));
    (id, [c, holder], readable)
}

#[test]
fn a_host_with_the_last_files_of_a_sealed_match_is_removed_only_once_they_can_be_read() {
    for has_the_log in [true, false] {
        let mut cell = Cell::new(4);
        let (id, [_, holder], readable) = seal_beside_unreadable_files(&mut cell, has_the_log);
        let asked = Vec::from_iter(FOUR.into_iter().filter(|&it| it != holder).chain([holder]));
        cell.call(asked[0], Call::Decommission(holder)).unwrap();
        for _before_and_after_a_restart in 0..2 {
            cell.idle_s(60);
            assert!(remove(&mut cell, holder, &asked).is_err(), "the last files have gone");
            cell.disks.get_mut(&holder).unwrap().segments = readable.segments.clone();
            cell.restart(holder);
            cell.disks.get_mut(&holder).unwrap().segments.clear();
        }
        assert!(readable.segments.keys().all(|&it| !cell.deleted.contains(&(holder, it))));
        cell.disks.get_mut(&holder).unwrap().segments.extend(readable.segments);
        cell.idle_s(30);
        assert_eq!(cell.replays, [id].into());
        assert_eq!(remove(&mut cell, holder, &asked), Ok(()));
    }
}

#[test]
fn files_that_stay_unreadable_go_only_by_an_order_that_comes_after_their_host_was_given_up() {
    for has_the_log in [true, false] {
        let mut cell = Cell::new(4);
        let (id, [_, holder], _) = seal_beside_unreadable_files(&mut cell, has_the_log);
        let asked = Vec::from_iter(FOUR.into_iter().filter(|&it| it != holder).chain([holder]));
        let order = |term| Call::AsOf(term, Box::new(Call::AcceptDamage(id.group())));
        assert!(matches!(cell.call(holder, order(0)), Err(Refusal::NoEffect(_))));
        cell.call(asked[0], Call::Decommission(holder)).unwrap();
        cell.idle_s(30);
        assert!(cell.call(holder, order(2)).is_err(), "a late copy of the seal has counted");
        cell.idle_s(1);
        assert_eq!(remove(&mut cell, holder, &asked), Err(Obstacle::LastFiles(id.group())));
        cell.call(holder, order(0)).unwrap();
        cell.idle_s(1);
        assert_eq!(remove(&mut cell, holder, &asked), Ok(()));
    }
}

/// Stops and decommissions `host`, restarts the others in turn, and returns those.
fn stop_and_forget(cell: &mut Cell, host: NodeId) -> Vec<NodeId> {
    let others = Vec::from_iter(FOUR.into_iter().filter(|&it| it != host));
    cell.stop(host);
    cell.call(others[0], Call::Decommission(host)).unwrap();
    cell.idle_s(30);
    for &other in &others {
        cell.restart(other);
        cell.idle_s(10);
    }
    others
}

#[test]
fn a_stopped_host_with_a_seals_last_files_stays_though_the_others_have_restarted() {
    for (has_the_log, returns) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut cell = Cell::new(4);
        let (id, [_, holder], readable) = seal_beside_unreadable_files(&mut cell, has_the_log);
        let mut asked = stop_and_forget(&mut cell, holder);
        assert_eq!(remove(&mut cell, holder, &asked), Err(Obstacle::Unarchived(id.group())));
        if returns {
            cell.disks.get_mut(&holder).unwrap().segments.extend(readable.segments);
            cell.restart(holder);
            cell.idle_s(30);
            assert_eq!(cell.replays, [id].into());
            asked.push(holder);
        } else {
            accept_losses(&mut cell, asked[0], &[holder]);
        }
        assert_eq!(remove(&mut cell, holder, &asked), Ok(()));
    }
}

#[test]
fn a_dead_host_that_has_nothing_of_an_unfinished_seal_is_removed() {
    for nth in 0..3 {
        let mut cell = Cell::new(4);
        let (_, [holder, _], _) = seal_beside_unreadable_files(&mut cell, true);
        let dead = FOUR.into_iter().filter(|&it| it != holder).nth(nth).unwrap();
        let asked = stop_and_forget(&mut cell, dead);
        assert_eq!(remove_after_restarts(&mut cell, dead, &asked), Ok(()));
    }
}

fn seal_all_that_have_stopped(cell: &mut Cell, hosts: &[NodeId]) {
    for &host in hosts {
        for view in cell.overview(host).groups.into_iter().filter(|it| it.log_lost) {
            cell.call(host, Call::AcceptDamage(view.id)).unwrap();
        }
        cell.run_ms(1100);
    }
}

#[test]
fn a_stopped_host_with_a_seals_only_unarchived_log_stays_even_if_it_never_heard_of_the_seal() {
    for has_heard in [true, false] {
        let mut cell = Cell::new(4);
        let (id, [a, b, c]) = cell.play();
        [a, b].into_iter().for_each(|host| add_host(&mut cell, host));
        cell.run_ms(5000);
        cell.archive_is_down = true;
        if !has_heard {
            cell.cut_off.insert(c);
        }
        seal_all_that_have_stopped(&mut cell, &[a, b]);
        cell.run_ms(10_000);
        let asked = stop_and_forget(&mut cell, c);
        assert_eq!(remove(&mut cell, c, &asked), Err(Obstacle::Unarchived(id.group())));
        (cell.archive_is_down, cell.cut_off) = Default::default();
        cell.restart(c);
        cell.idle_s(30);
        assert_eq!(cell.replays, [id].into());
        stop_and_forget(&mut cell, c);
        assert_eq!(remove(&mut cell, c, &asked), Ok(()));
    }
}

#[test]
fn a_dead_host_is_removed_once_another_has_archived_all_that_its_sealed_replica_had() {
    for is_the_longer in [false, true] {
        let mut cell = Cell::new(4);
        let (id, [a, b, c], _) = lose_two(&mut cell);
        cell.archive_is_down = true;
        seal_all_that_have_stopped(&mut cell, &[c]);
        cell.start(a);
        add_host(&mut cell, b);
        cell.run_ms(15_000);
        for host in [a, b] {
            cell.call(c, Call::GiveUp { host, given_up: false }).unwrap();
        }
        cell.run_ms(5000);
        let dead = if is_the_longer { a } else { c };
        let asked = stop_and_forget(&mut cell, dead);
        let refusal = Err(Obstacle::Unarchived(id.group()));
        assert_eq!(remove(&mut cell, dead, &asked), refusal);
        cell.archive_is_down = false;
        cell.idle_s(30);
        assert_eq!(remove(&mut cell, dead, &asked), if is_the_longer { refusal } else { Ok(()) });
    }
}

#[test]
fn a_seal_keeps_unreadable_files_however_long_their_repair_takes() {
    let mut cell = Cell::new(4);
    let (id, [_, holder], readable) = seal_beside_unreadable_files(&mut cell, true);
    cell.now += crate::ms(30 * 86_400_000);
    cell.idle_s(30);
    cell.disks.get_mut(&holder).unwrap().segments.extend(readable.segments);
    cell.idle_s(30);
    assert_eq!(cell.replays, [id].into());
}

#[test]
fn unreadable_files_are_not_swept_up_while_the_host_with_their_log_is_down() {
    let mut cell = Cell::new(4);
    let (id, [last, holder], readable) = seal_beside_unreadable_files(&mut cell, false);
    cell.stop(last);
    cell.idle_s(700);
    assert!(readable.segments.keys().all(|&it| !cell.deleted.contains(&(holder, it))));
    cell.disks.get_mut(&holder).unwrap().segments.extend(readable.segments);
    cell.restart(last);
    cell.idle_s(30);
    assert_eq!(cell.replays, [id].into());
}

#[test]
fn a_sealed_replica_makes_way_only_once_another_has_archived_its_longer_prefix() {
    let mut cell = Cell::new(3);
    let (id, [a, _, c], _) = lose_two(&mut cell);
    let short = seal(&mut cell, &[c], id);
    cell.stop_watching();
    cell.archive_is_down = true;
    cell.start(a);
    cell.run_ms(5000);
    let segments = &mut cell.disks.get_mut(&a).unwrap().segments;
    let segment = *segments.keys().find(|it| it.group == id.group()).unwrap();
    segments.remove(&segment);
    cell.call(c, Call::Drain(true)).unwrap();
    cell.run_ms(1000);
    (cell.archive_is_down, cell.replays) = Default::default();
    cell.run_ms(40_000);
    assert!(kept(&cell, id) > Some(short) && cell.replays.contains(&id), "its turns are lost");
    assert!(cell.deleted.contains(&(c, segment)), "the replica has stayed");
}

#[test]
fn the_feed_names_the_group_of_a_match_that_no_remaining_disk_knows() {
    let mut cell = Cell::new(3);
    let (first, [a, b, c]) = cell.play();
    cell.stop(c);
    let Ok(Reply::Id(id)) = cell.call(a, Call::Allocate) else { panic!("no id") };
    cell.call(a, create_call(id, MatchSpec::default())).unwrap();
    [a, b].into_iter().for_each(|host| cell.stop(host));
    cell.start(c);
    accept_losses(&mut cell, c, &[a, b]);
    seal(&mut cell, &[c], first);
    cell.idle_s(60);
    assert!(kept(&cell, id).is_none() && cell.seal_events == [id.group()]);
}

/// Seals the group at `last`, which has its only log and has yet to find that its first segment is gone.
/// That segment is sound on `holder`.
fn seal_and_assert_that_the_segment_is_fetched(
    cell: &mut Cell,
    id: MatchId,
    last: NodeId,
    holder: NodeId,
) {
    let segments = &mut cell.disks.get_mut(&last).unwrap().segments;
    let segment = *segments.keys().find(|it| it.group == id.group()).unwrap();
    segments.remove(&segment);
    assert!(cell.disks[&holder].segments.contains_key(&segment));
    cell.call(last, Call::AcceptDamage(id.group())).unwrap();
    cell.run_ms(30_000);
    assert!(kept(cell, id).is_some());
    assert!(cell.disks[&last].segments.contains_key(&segment), "saved turns were given up");
}

#[test]
fn a_seal_keeps_the_segments_of_a_replica_that_has_lost_its_log() {
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    cell.run_ms(10_000);
    cell.stop(c);
    cell.run_ms(3000);
    [a, b].into_iter().for_each(|host| cell.stop(host));
    cell.disks.insert(a, Disk::default());
    let disk = cell.disks.get_mut(&b).unwrap();
    disk.batches.drain(..disk.batches.len() - 1);
    disk.has_gap = true;
    [a, b, c].into_iter().for_each(|host| cell.start(host));
    cell.run_ms(5000);
    let views = cell.overview(b).groups;
    assert!(views.iter().any(|view| view.id == id.group() && view.replicas.is_empty()));
    seal_and_assert_that_the_segment_is_fetched(&mut cell, id, c, b);
}

/// The only log that is left is older than the holder's joining.
#[test]
fn a_sealed_replica_fetches_a_segment_from_a_member_that_its_log_does_not_name() {
    let mut cell = Cell::new(4);
    let (id, hosts @ [a, b, c]) = cell.play();
    let spare = (1..=4).map(NodeId).find(|host| !hosts.contains(host)).unwrap();
    cell.run_ms(10_000);
    let backup = cell.disks[&c].clone();
    cell.stop(b);
    accept_losses(&mut cell, a, &[b]);
    cell.run_ms(20_000);
    [a, c, spare].into_iter().for_each(|host| cell.stop(host));
    cell.disks.extend([(a, Disk::default()), (c, backup)]);
    cell.disks.get_mut(&spare).unwrap().batches.clear();
    [a, c, spare].into_iter().for_each(|host| cell.start(host));
    accept_losses(&mut cell, c, &[b]);
    cell.run_ms(5000);
    seal_and_assert_that_the_segment_is_fetched(&mut cell, id, c, spare);
}

/// Otherwise a host that has kept the files of one could pass them off as the other's.
#[test]
fn two_histories_from_the_same_backups_name_no_later_segment_alike() {
    let mut cell = Cell::new(3);
    let (first, hosts @ [a, ..]) = cell.play();
    let backups = cell.disks.clone();
    let mut later_segments = || {
        hosts.into_iter().for_each(|host| cell.stop(host));
        cell.disks.clone_from(&backups);
        hosts.into_iter().for_each(|host| cell.start(host));
        cell.stop_watching();
        cell.run_ms(3000);
        cell.turns.clear();
        assert_eq!(cell.play().0.group(), first.group());
        cell.run_ms(10_000);
        Vec::from_iter(cell.disks[&a].segments.keys().copied())
    };
    let (one, other) = (later_segments(), later_segments());
    let mut later = one.iter().filter(|it| !backups[&a].segments.contains_key(it)).peekable();
    assert!(later.peek().is_some() && later.all(|it| !other.contains(it)), "{one:?} {other:?}");
}

#[test]
fn a_sealed_key_group_is_replaced_and_the_cell_takes_matches_again() {
    let mut cell = Cell::new(3);
    let (_, [a, b, c]) = cell.play();
    cell.stop_watching();
    [a, b].into_iter().for_each(|host| add_host(&mut cell, host));
    cell.run_ms(5000);
    for view in cell.overview(c).groups {
        cell.call(a, Call::AcceptDamage(view.id)).unwrap();
    }
    cell.run_ms(10_000);
    assert!([a, b, c].into_iter().all(|host| cell.overview(host).ready));
    let (candidate, _) = cell.play();
    let claim = Call::Claim { key: Digest::of(b"key"), request: Digest::of(b""), candidate };
    assert_eq!(cell.call(NodeId(1), claim), Ok(Reply::Id(candidate)));
}

#[test]
fn a_sealed_key_groups_last_disk_hands_its_keys_on_before_any_is_claimed_again() {
    let mut cell = Cell::configured(3, |config| config.tablet_rows_min = 100);
    let (first, [a, b, c]) = cell.play();
    cell.stop_watching();
    let claim = |cell: &mut Cell, number: u32, candidate| {
        let key = Digest::of(&number.to_le_bytes());
        let call = Call::Claim { key, request: key, candidate };
        [a, b, c]
            .into_iter()
            .cycle()
            .take(30_000)
            .find_map(|host| cell.call(host, call.clone()).ok())
    };
    for number in 0..2500 {
        assert_eq!(claim(&mut cell, number, first), Some(Reply::Id(first)));
    }
    [a, b].into_iter().for_each(|host| add_host(&mut cell, host));
    cell.start(c);
    cell.run_ms(5000);
    for view in cell.overview(c).groups {
        cell.call(c, Call::AcceptDamage(view.id)).unwrap();
    }
    let is_kept =
        |cell: &mut Cell, key| claim(cell, key, MatchId::default()) == Some(Reply::Id(first));
    let forgotten = Vec::from_iter((0..2500).rev().filter(|&key| !is_kept(&mut cell, key)));
    assert!(forgotten.is_empty(), "{} keys, from {}", forgotten.len(), forgotten[0]);
}

#[test]
fn a_game_that_restarts_after_a_seal_numbers_its_inputs_above_those_in_the_turns() {
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    act(&mut cell, a, b"saved as input 1");
    cell.run_ms(3000);
    [a, b].into_iter().for_each(|host| cell.stop(host));
    accept_losses(&mut cell, c, &[a, b]);
    seal(&mut cell, &[c], id);
    cell.first_seqs.clear();
    act(&mut cell, c, b"never saved");
    cell.run_ms(10);
    assert!(cell.first_seqs[0] > 1);
}

/// The third host has saved the entry that makes a segment, and never learns that it is committed.
#[test]
fn a_sealed_replica_offers_every_segment_that_it_has_as_entries() {
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    let of_group = |cell: &Cell, host| {
        cell.disks[&host].segments.keys().copied().find(|it| it.group == id.group())
    };
    cell.lags.insert(a, crate::ms(10));
    while of_group(&cell, a).is_none() {
        cell.run_ms(1);
    }
    cell.lags.clear();
    [a, b, c].into_iter().for_each(|host| cell.stop(host));
    cell.run_ms(100);
    let segment = of_group(&cell, a).unwrap();
    assert_eq!(of_group(&cell, c), None);
    cell.start(c);
    accept_losses(&mut cell, c, &[a, b]);
    seal(&mut cell, &[c], id);
    assert!(cell.disks[&c].segments.get(&segment) == cell.disks[&a].segments.get(&segment));
}

/// Seals the group, while seats come back with these last turns and links.
fn begin_to_seal_before(cell: &mut Cell, host: NodeId, id: MatchId, claims: &[(u8, u32, Link)]) {
    cell.call(host, Call::AcceptDamage(id.group())).unwrap();
    cell.run_ms(500);
    for &(seat, next_turn, link) in claims {
        cell.open(host);
        let (feed, seat, next_turn, link) = (cell.feed(), Seat(seat), Some(next_turn), Some(link));
        let (conn, epoch, generation, login) = Default::default();
        let attach = ToHost::Attach { feed, seat, conn, epoch, generation, next_turn, link, login };
        cell.tell(host, &attach);
    }
}

/// The same, and returns how many turns are kept.
fn seal_before(cell: &mut Cell, host: NodeId, id: MatchId, claims: &[(u8, u32, Link)]) -> u32 {
    begin_to_seal_before(cell, host, id, claims);
    cell.run_ms(3000);
    cell.open(host);
    cell.run_ms(10);
    let [(_, kept)] = cell.prefixes[..] else { panic!("{:?}", cell.prefixes) };
    assert!(!cell.cut_offs.is_empty() && cell.cut_offs.iter().all(|&told| told == kept));
    kept
}

fn link_before(cell: &Cell, next_turn: u32) -> Link {
    Turn::parse(&cell.turns[next_turn as usize - 1].1).unwrap().link()
}

#[test]
fn a_seal_keeps_the_last_turn_of_the_remaining_disk_if_two_seats_had_it_and_none_had_another() {
    for (seats, is_disputed, is_kept) in
        [([0, 1], false, true), ([0, 0], false, false), ([0, 1], true, false)]
    {
        let mut cell = Cell::new(3);
        let (id, [a, b, c]) = cell.play();
        [a, b].into_iter().for_each(|host| cell.stop(host));
        cell.start(c);
        accept_losses(&mut cell, c, &[a, b]);
        let had = cell.turns.len() as u32;
        let mut claims = Vec::from(seats.map(|seat| (seat, had, link_before(&cell, had))));
        claims.extend(is_disputed.then_some((1, had, Link([7; 8]))));
        assert_eq!(seal_before(&mut cell, c, id, &claims), had - u32::from(!is_kept));
    }
}

#[test]
fn a_sealed_replica_keeps_its_last_turn_through_a_restart_beside_an_outage_of_the_archive() {
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    [a, b].into_iter().for_each(|host| cell.stop(host));
    cell.start(c);
    accept_losses(&mut cell, c, &[a, b]);
    let had = cell.turns.len() as u32;
    let claims = [0, 1].map(|seat| (seat, had, link_before(&cell, had)));
    assert_eq!(seal_before(&mut cell, c, id, &claims), had);
    for _before_and_after_the_log_is_trimmed in 0..2 {
        cell.prefixes.clear();
        cell.start(c);
        cell.idle_s(30);
        assert_eq!(kept(&cell, id).unwrap(), had, "the restart has lost a kept turn");
    }
}

#[test]
fn players_hear_that_their_last_turn_is_kept_only_once_a_disk_or_the_archive_has_that() {
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    [a, b].into_iter().for_each(|host| cell.stop(host));
    cell.start(c);
    accept_losses(&mut cell, c, &[a, b]);
    let had = cell.turns.len() as u32;
    let claims = [0, 1].map(|seat| (seat, had, link_before(&cell, had)));
    begin_to_seal_before(&mut cell, c, id, &claims);
    cell.full_disks.insert(c);
    for (is_down, told) in [(true, None), (false, Some(had))] {
        cell.archive_is_down = is_down;
        cell.run_ms(5000);
        cell.open(c);
        cell.run_ms(10);
        assert_eq!(cell.cut_offs.first().copied(), told);
    }
}

#[test]
fn seats_that_had_as_many_turns_as_a_deposed_leader_do_not_have_its_turns_kept() {
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    let (feed, seat) = (cell.feed(), Seat(0));
    act(&mut cell, a, b"saved");
    cell.tell(a, &ToHost::Act { feed, seat, action: Action::Ready });
    cell.run_ms(1050);
    cell.cut_off.insert(a);
    let shared = cell.turns.len() as u32;
    cell.tell(
        a,
        &ToHost::Act {
            feed,
            seat,
            action: Action::Input { seq: 5000, payload: b"never saved", not_before: 0 },
        },
    );
    assert_turns_flow(&mut cell);
    [b, c].into_iter().for_each(|host| cell.stop(host));
    cell.cut_off.clear();
    cell.start(a);
    accept_losses(&mut cell, a, &[b, c]);
    let claims = [0, 1].map(|seat| (seat, shared + 1, link_before(&cell, shared + 1)));
    let kept = seal_before(&mut cell, a, id, &claims);
    assert!(kept <= shared, "{kept} turns are kept, of which {shared} were saved");
}

/// A known issue. With no player back, the disk is the same if the leader died before it had saved that turn, and
/// another took its place.
#[test]
#[should_panic(expected = "a turn that was delivered is not kept")]
fn a_seal_keeps_the_last_turn_that_the_remaining_disk_has() {
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    [a, b].into_iter().for_each(|host| cell.stop(host));
    cell.start(c);
    accept_losses(&mut cell, c, &[a, b]);
    let kept = seal(&mut cell, &[c], id);
    assert_eq!(kept as usize, cell.turns.len(), "a turn that was delivered is not kept");
}

#[test]
fn a_replica_that_was_left_behind_cannot_seal_a_group_that_plays() {
    let mut cell = Cell::new(6);
    let (id, [a, b, c]) = cell.play();
    cell.loses_notices = true;
    cell.cut_off.insert(c);
    for host in [a, b] {
        cell.run_ms(40_000);
        cell.stop(host);
    }
    cell.run_ms(40_000);
    cell.cut_off.clear();
    accept_losses(&mut cell, c, &[a, b]);
    assert!(cell.call(c, Call::AcceptDamage(id.group())).is_err());
    assert_turns_flow(&mut cell);
}

/// One host is dead, and the operator names the other by mistake while that reboots.
#[test]
fn a_loss_that_no_group_has_acted_on_costs_nothing() {
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    cell.stop(c);
    assert_turns_flow(&mut cell);
    cell.stop(b);
    accept_losses(&mut cell, a, &[b]);
    cell.start(b);
    accept_losses(&mut cell, a, &[c]);
    assert_turns_flow(&mut cell);
    assert_eq!(kept(&cell, id), None);
}

#[test]
fn a_wiped_disk_beside_a_lost_host_stops_their_group() {
    let mut cell = Cell::new(3);
    let (id, [a, b, c]) = cell.play();
    cell.cut_off.insert(c);
    cell.run_ms(3000);
    cell.stop(a);
    add_host(&mut cell, b);
    cell.cut_off.clear();
    accept_losses(&mut cell, b, &[a]);
    cell.run_ms(5000);
    assert!(is_stopped(&mut cell, b, id) && cell.raft_leaders(id).is_empty());
    cell.start(a);
    cell.run_ms(5000);
    assert_turns_flow(&mut cell);
}

/// Two hosts play on without the first. One of them is then lost, and the other comes back on a backup.
/// The players are ahead, so the match is cut off, and the group goes on with another.
#[test]
fn a_lost_hosts_log_replaces_nothing_that_its_group_has_saved_without_it() {
    cov_mark::check!(recovered_without_a_host);
    let mut cell = Cell::new(3);
    let (first, [a, b, c]) = cell.play();
    let backup = cell.disks[&b].clone();
    cell.stop(a);
    for _each_takes_a_term in 0..5 {
        [b, c].into_iter().for_each(|host| cell.restart(host));
        cell.run_ms(2000);
    }
    cell.stop(c);
    cell.disks.insert(b, backup);
    [a, b].into_iter().for_each(|host| cell.start(host));
    accept_losses(&mut cell, a, &[c]);
    cell.run_ms(3000);
    assert!(kept(&cell, first).is_some());

    cell.turns.clear();
    let (second, _) = cell.play();
    assert_eq!(second.group(), first.group());
    cell.start(c);
    assert_turns_flow(&mut cell);
    [a, b, c].into_iter().for_each(|host| cell.start(host));
    assert_turns_flow(&mut cell);
    cell.stop(a);
    assert_turns_flow(&mut cell);
}
