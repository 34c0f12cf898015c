//! The archive is down, hangs, or fails only some writes, while matches are saved and end.

use crate::cell::{Cell, create_call};
use ironfield_core_host::{Call, Config, Done, Input, Job, Reply, SaveCall};
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::client::{Action, SnapshotClaim};
use ironfield_protocol::upstream::{FeedId, ToHost, Urgency};
use ironfield_protocol::{Digest, MatchId, MatchSpec, NodeId, Seat};
use std::collections::BTreeMap;
use std::time::Duration;

const LEADER: NodeId = NodeId(1);
const HOSTS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
const BUDGET: u64 = 192 << 20;
const STALLERS_LEN: u32 = (BUDGET / 3) as u32 - (400 << 10);
const SNAPSHOT_EVERY: u32 = 20;

#[derive(Clone, Copy, PartialEq)]
enum Answer {
    Stored,
    Refused,
    NotYet,
}
use Answer::{NotYet, Refused, Stored};

/// A cell, the players of its duels, and an archive that the story answers for.
struct Scene {
    cell: Cell,
    /// Every duel's state, which does not compress, and the same as an LZ4 block.
    state: (Digest, u32),
    packed: Vec<u8>,
    duels: BTreeMap<MatchId, FeedId>,
    /// The duels whose seats claim a third of the budget, and never upload.
    stallers: Vec<MatchId>,
    /// If this is set, they do upload, at 80 KB a second. These are their uploads, and how far each has got.
    drips: Option<BTreeMap<(MatchId, Seat, u32), u32>>,
    uploads: usize,
    open: Vec<(NodeId, Job)>,
    /// How many writes of results and snapshots have begun.
    tries: usize,
}

impl Scene {
    fn new(state_bytes: usize) -> Scene {
        Scene::configured(state_bytes, |_| {})
    }

    fn configured(state_bytes: usize, configure: fn(&mut Config)) -> Scene {
        let (mut cell, mut state) = (Cell::configured(3, configure), vec![0; state_bytes]);
        cell.archive_jobs = Some(Vec::new());
        fastrand::Rng::with_seed(1).fill(&mut state);
        let packed = lz4_flex::block::compress(&state);
        let state = (Digest::of(&state), state_bytes as u32);
        Scene {
            cell,
            state,
            packed,
            duels: BTreeMap::new(),
            stallers: Vec::new(),
            drips: None,
            uploads: 0,
            open: Vec::new(),
            tries: 0,
        }
    }

    fn create(&mut self, spec: MatchSpec) -> MatchId {
        // A host that avoids leading names another.
        let mut allocate = |host| self.cell.call(host, Call::Allocate);
        let Some(Ok(Reply::Id(id))) =
            HOSTS.into_iter().map(&mut allocate).find(|it| matches!(it, Ok(Reply::Id(_))))
        else {
            panic!("no id")
        };
        self.cell.call(self.leader_of(id), create_call(id, spec)).unwrap();
        id
    }

    fn leader_of(&self, id: MatchId) -> NodeId {
        self.cell.raft_leaders(id)[0]
    }

    fn status(&mut self, id: MatchId) -> MatchStatus {
        let Ok(Reply::Status(status)) = self.cell.call(self.leader_of(id), Call::Inspect(id))
        else {
            panic!("no status")
        };
        *status
    }

    /// Creates matches, and ends them at once.
    fn end_matches(&mut self, count: usize) -> Vec<MatchId> {
        let ids = Vec::from_iter((0..count).map(|_| self.create(MatchSpec::default())));
        ids.iter().for_each(|&id| _ = self.cell.call(self.leader_of(id), Call::End(id)).unwrap());
        ids
    }

    /// Starts duels, and has both seats of each vouch for a snapshot.
    fn start_duels(&mut self, count: u64) {
        for feed in (5000..5000 + count).map(FeedId) {
            let match_id = self.create(MatchSpec {
                seats: 2,
                snapshot_every_turns: SNAPSHOT_EVERY,
                snapshot_bytes_max: 64 << 20,
                drop_after_s: 3600,
                abandon_after_s: 3600,
                ..MatchSpec::default()
            });
            self.duels.insert(match_id, feed);
            self.cell.other_feeds.insert(feed, Vec::new());
            let (host, urgency) = (self.leader_of(match_id), Urgency::Player);
            self.cell.tell(host, &ToHost::Open { feed, match_id, from: Some(0), urgency });
            for seat in [Seat(0), Seat(1)] {
                let (conn, generation) = (seat.0.into(), Default::default());
                let (epoch, next_turn, login, link) = Default::default();
                let attach =
                    ToHost::Attach { feed, seat, conn, epoch, generation, next_turn, login, link };
                self.cell.tell(host, &attach);
                self.cell.tell(host, &ToHost::Act { feed, seat, action: Action::Ready });
            }
        }
        self.run_s(3, |_, _| Stored);
    }

    /// Has every duel vouch for its newest snapshot, and asks once for that to be saved. Returns their turns.
    fn save_all(&mut self) -> Vec<u32> {
        let duels = self.duels.clone();
        let vouch = |(&id, &feed): (&MatchId, &FeedId)| {
            let turn = (self.status(id).room.turns - 1) / SNAPSHOT_EVERY * SNAPSHOT_EVERY;
            let (digest, len) = self.state;
            let len = if self.stallers.contains(&id) { STALLERS_LEN } else { len };
            let action = Action::Vouch(SnapshotClaim { turn, hash: 7.into(), digest, len });
            for seat in [Seat(0), Seat(1)] {
                self.cell.tell(self.leader_of(id), &ToHost::Act { feed, seat, action });
            }
            turn
        };
        let turns = Vec::from_iter(duels.iter().map(vouch));
        self.cell.run_ms(300);
        for (&id, turn) in duels.keys().zip(&turns) {
            let save = Call::Save(id, SaveCall::ArchiveSnapshot { before: turn + 1 });
            assert!(matches!(self.cell.call(self.leader_of(id), save), Ok(Reply::Done)));
        }
        turns
    }

    /// The turn of each duel's newest archived snapshot.
    fn saved(&mut self) -> Vec<u32> {
        let ids = Vec::from_iter(self.duels.keys().copied());
        let newest = |id| self.status(id).archived_snapshots.last().map_or(0, |it| it.claim.turn);
        ids.into_iter().map(newest).collect()
    }

    fn run_s(&mut self, seconds: u32, answer: impl Fn(NodeId, &Job) -> Answer) {
        for _ in 0..seconds * 20 {
            self.cell.run_ms(50);
            self.upload_what_is_wanted();
            self.drip();
            let new = self.cell.archive_jobs.replace(Vec::new()).unwrap();
            self.tries += new.iter().filter(|it| !matches!(it.1, Job::Witness { .. })).count();
            for (host, job) in std::mem::take(&mut self.open).into_iter().chain(new) {
                let done = match (answer(host, &job), job) {
                    (NotYet, job) => {
                        self.open.push((host, job));
                        continue;
                    }
                    (answer, Job::ArchiveSnapshot { task, .. }) => {
                        Done::SnapshotArchived { task, ok: answer == Stored }
                    }
                    (Refused, Job::Archive(it)) => Done::Archived { room: it.status.id, ok: false },
                    (Refused, _) => Done::Witnessed(None),
                    (Stored, job) => {
                        self.cell.work(host, job);
                        continue;
                    }
                };
                self.cell.give(host, Input::Done(done));
            }
            for host in HOSTS {
                assert!(self.cell.stats(host).unarchived_snapshot_bytes <= BUDGET);
            }
        }
    }

    fn upload_what_is_wanted(&mut self) {
        for (&id, &feed) in self.duels.iter().filter(|it| !self.stallers.contains(it.0)) {
            for (seat, turn) in self.cell.other_feeds.insert(feed, Vec::new()).unwrap() {
                let (packed_len, bytes) = (self.packed.len() as u32, &self.packed[..]);
                let action = Action::Upload { turn, packed_len, offset: 0, bytes };
                self.cell.tell(self.cell.raft_leaders(id)[0], &ToHost::Act { feed, seat, action });
                self.uploads += 1;
            }
        }
    }

    fn drip(&mut self) {
        let Some(drips) = &mut self.drips else { return };
        for &id in &self.stallers {
            let asked = self.cell.other_feeds.insert(self.duels[&id], Vec::new()).unwrap();
            drips.extend(asked.into_iter().map(|(seat, turn)| ((id, seat, turn), 0)));
        }
        for (&(id, seat, turn), offset) in drips {
            let (feed, packed_len, bytes) = (self.duels[&id], STALLERS_LEN, &[0; 4000]);
            let action = Action::Upload { turn, packed_len, offset: *offset, bytes };
            self.cell.tell(self.cell.raft_leaders(id)[0], &ToHost::Act { feed, seat, action });
            *offset += bytes.len() as u32;
        }
    }

    fn are_archived(&self, ids: &[MatchId]) -> bool {
        ids.iter().all(|id| self.cell.archived.contains(id))
    }

    fn handovers(&self) -> u64 {
        HOSTS.iter().map(|&host| self.cell.stats(host).handovers).sum()
    }
}

#[test]
fn saves_behind_a_hung_archive_stay_within_the_budget_and_the_newest_are_stored_afterwards() {
    let mut scene = Scene::new(8 << 20);
    scene.start_duels(30);
    for _ in 0..5 {
        scene.save_all();
        scene.run_s(4, |_, _| NotYet);
    }
    let writes = scene.open.iter().filter_map(|(_, job)| match job {
        Job::ArchiveSnapshot { task, packed } => Some((task.room, packed.len())),
        _ => None,
    });
    assert_eq!(BTreeMap::from_iter(writes).len(), scene.tries, "a match has two writes open");
    assert!((1..=24).contains(&scene.uploads), "{} uploads of 8 MiB", scene.uploads);
    assert!(scene.cell.stats(LEADER).oldest_upload_wait_seconds >= 19);

    let newest = scene.save_all();
    scene.run_s(5, |_, _| Stored);
    assert_eq!(scene.saved(), newest);
    let stats = scene.cell.stats(LEADER);
    assert_eq!((stats.unarchived_snapshot_bytes, stats.oldest_upload_wait_seconds), (0, 0));
}

#[test]
fn no_seat_uploads_a_snapshot_twice_in_an_outage_and_the_host_tries_one_write_at_a_time() {
    // The cache holds two of these snapshots.
    let mut scene = Scene::configured(1 << 20, |config| config.snapshot_cache_bytes = 3 << 20);
    scene.start_duels(30);
    let (ended, turns) = (scene.end_matches(40), scene.save_all());
    scene.run_s(10, |_, _| Refused);
    scene.tries = 0;
    scene.run_s(60, |_, _| Refused);
    assert!((20..=31).contains(&scene.tries), "{} tries in a minute", scene.tries);
    assert!(scene.cell.stats(LEADER).oldest_result_wait_seconds >= 68);

    scene.run_s(6, |_, _| Stored);
    assert_eq!((scene.saved(), scene.uploads), (turns, 30));
    assert!(scene.are_archived(&ended));
    assert_eq!(scene.cell.stats(LEADER).oldest_result_wait_seconds, 0);
}

#[test]
fn a_newer_snapshot_takes_the_place_of_one_that_still_waits() {
    let mut scene = Scene::new(1 << 20);
    scene.start_duels(1);
    let mut newest = Vec::new();
    for _ in 0..10 {
        newest = scene.save_all();
        scene.run_s(4, |_, _| Refused);
        assert!(scene.cell.stats(LEADER).unarchived_snapshot_bytes < 2 << 20);
    }
    scene.run_s(3, |_, _| Stored);
    assert_eq!(scene.saved(), newest);
}

#[test]
fn the_budget_is_freed_when_a_save_is_given_up_its_match_ends_or_another_host_leads() {
    let ends: [fn(&mut Scene, MatchId); 3] = [
        |scene, _| scene.run_s(600, |_, _| Refused),
        |scene, id| _ = scene.cell.call(LEADER, Call::End(id)),
        |scene, _| scene.cell.cut_off.extend([LEADER]),
    ];
    for end in ends {
        let mut scene = Scene::new(1000);
        scene.start_duels(1);
        scene.save_all();
        scene.run_s(3, |_, _| Refused);
        assert!(scene.cell.stats(LEADER).unarchived_snapshot_bytes > 0);
        let id = *scene.duels.keys().next().unwrap();
        end(&mut scene, id);
        scene.run_s(20, |_, _| Refused);
        assert_eq!(scene.cell.stats(LEADER).unarchived_snapshot_bytes, 0);
    }
}

#[test]
fn matches_whose_uploads_fail_again_and_again_keep_no_other_from_being_saved() {
    let mut scene = Scene::new(1 << 20);
    scene.start_duels(4);
    scene.stallers = scene.duels.keys().copied().take(3).collect();
    for _ in 0..30 {
        scene.save_all();
        scene.run_s(2, |_, _| Stored);
    }
    assert!(scene.saved()[3] > 0, "the other match was never saved");
}

#[test]
fn matches_that_claim_large_states_and_drip_them_keep_no_other_from_being_saved() {
    for count in [3, 9] {
        let mut scene = Scene::new(1 << 20);
        scene.start_duels(count + 1);
        scene.stallers = scene.duels.keys().copied().take(count as usize).collect();
        scene.drips = Some(BTreeMap::new());
        let turns = scene.save_all();
        scene.run_s(16, |_, _| Stored);
        assert_eq!(scene.saved().last(), turns.last(), "beside {count}");
    }
}

#[test]
fn snapshots_that_are_never_answered_hold_up_no_result() {
    let mut scene = Scene::new(1000);
    scene.start_duels(40);
    scene.save_all();
    let answer = |_, job: &Job| if let Job::ArchiveSnapshot { .. } = job { NotYet } else { Stored };
    scene.run_s(2, answer);
    assert_eq!(scene.open.len(), 16);
    let ended = scene.end_matches(30);
    scene.run_s(3, answer);
    assert!(scene.are_archived(&ended));
}

#[test]
fn matches_that_the_archive_always_refuses_hold_up_no_other() {
    let mut scene = Scene::new(0);
    let refused = scene.end_matches(5);
    let answer = |_, job: &Job| match job {
        Job::Archive(it) if refused.contains(&it.status.id) => Refused,
        _ => Stored,
    };
    for _ in 0..10 {
        scene.run_s(15, answer);
        let ended = scene.end_matches(3);
        scene.run_s(5, answer);
        assert!(scene.are_archived(&ended));
    }
}

#[test]
fn a_host_that_cannot_use_the_archive_lets_others_lead_until_it_can() {
    let mut scene = Scene::new(0);
    let (live, _) = scene.cell.play();
    let (ended, turn) = (scene.end_matches(20), scene.cell.turns.len());
    let answer = |host, _: &Job| if host == LEADER { Refused } else { Stored };
    scene.run_s(20, answer);
    assert!(scene.are_archived(&ended));
    scene.run_s(200, answer);
    assert_eq!((scene.cell.stats(LEADER).rooms_led, scene.cell.stats(LEADER).handovers), (0, 0));

    scene.run_s(70, |_, _| Stored);
    assert_eq!(scene.leader_of(live), LEADER);
    assert!(scene.cell.longest_gap_since(turn) < Duration::from_millis(130));
}

#[test]
fn idle_hosts_show_that_they_can_use_the_archive_when_one_cannot() {
    let mut scene = Scene::new(0);
    let ended = scene.end_matches(1);
    scene.run_s(20, |host, _| if host == LEADER { Refused } else { Stored });
    assert!(scene.are_archived(&ended));
}

#[test]
fn a_host_that_can_store_only_its_record_lets_others_lead_if_they_have_stored_matches() {
    let mut scene = Scene::new(0);
    for host in HOSTS {
        let Ok(Reply::Id(id)) = scene.cell.call(host, Call::Allocate) else { panic!("no id") };
        scene.cell.call(host, create_call(id, MatchSpec::default())).unwrap();
        scene.cell.call(host, Call::End(id)).unwrap();
    }
    scene.run_s(3, |_, _| Stored);
    let ended = scene.end_matches(1);
    let answer = |host, job: &Job| {
        if host == LEADER && matches!(job, Job::Archive(_)) { Refused } else { Stored }
    };
    scene.run_s(20, answer);
    assert!(scene.are_archived(&ended));
}

#[test]
fn an_outage_for_every_host_moves_no_group_and_delays_no_turn() {
    for fault in [Refused, NotYet] {
        let mut scene = Scene::new(0);
        scene.cell.play();
        scene.run_s(20, |_, _| Stored);
        let (before, turn) = (scene.handovers(), scene.cell.turns.len());
        let ended = scene.end_matches(20);
        for _ in 0..6 {
            // A request that hangs fails in the end.
            scene.run_s(19, |_, _| fault);
            scene.run_s(1, |_, _| Refused);
        }
        // The other hosts are the first to find the archive back.
        scene.run_s(5, |host, _| if host == LEADER { fault } else { Stored });
        scene.run_s(30, |_, _| Stored);
        assert!(scene.are_archived(&ended));
        assert_eq!(scene.handovers(), before);
        assert!(scene.cell.longest_gap_since(turn) < Duration::from_millis(110));
    }
}

#[test]
fn a_new_leader_counts_the_time_that_a_result_has_waited_already() {
    let mut scene = Scene::new(0);
    let id = scene.end_matches(1)[0];
    scene.run_s(100, |_, _| Refused);
    let old = scene.leader_of(id);
    scene.cell.cut_off.insert(old);
    scene.run_s(15, |_, _| Refused);
    let others = HOSTS.iter().filter(|&&it| it != old);
    assert!(others.map(|&it| scene.cell.stats(it).oldest_result_wait_seconds).max() > Some(110));
}
