//! Live copies that are damaged, half overtaken by the archive, still growing, or left by a force-closed group.

use crate::clients::{self, ask};
use crate::lost_cell::{get, insist, post, replay};
use crate::machines::{destroy, say_destroyed};
use crate::simulate;
use crate::world::{self, HOSTS, World, ms};
use futures_util::TryStreamExt;
use ironfield_protocol::api::{Created, FeedEvent, FeedPage, MatchStatus};
use ironfield_protocol::{CellId, Identity, MatchId, NodeId, TurnNumber};
use ironfield_server_membership::CellRecord;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use serde_json::{Value, json};
use tokio::runtime::Handle;
use tokio::time::sleep;

/// Longer than a copy that stands still is kept.
const SETTLED_WITHIN: u64 = 150_000;

/// Plays a story on cell 0 and on its heir.
fn in_two_cells(story: impl AsyncFnOnce(&World, &World)) {
    simulate(0, async {
        let (lost, _keys) = world::start_cell(Handle::current()).await;
        let heir = lost.neighbour(CellId(1)).await;
        Box::pin(story(&lost, &heir)).await;
        [lost, heir].into_iter().for_each(|it| assert_eq!(it.finish().violation, None));
    });
}

/// Makes a match, and lets it play for long enough to have several pieces.
async fn play(world: &World) -> MatchId {
    let body = json!({ "spec": { "start_timeout_s": 0, "abandon_after_s": 3600 } });
    let made = insist(world, "POST /v1/matches", None, body).await;
    sleep(ms(20_000)).await;
    made.json::<Created>().unwrap().status.id
}

pub fn stop(world: &World) {
    HOSTS.into_iter().for_each(|host| world.lock().stop(host, world.now()));
}

pub fn give_up(heir: &World) {
    let identity = Identity { cell: CellId(0), ..Identity::default() };
    let record =
        CellRecord { identity, retired: true, heir: Some(CellId(1)), ..Default::default() };
    for host in heir.lock().hosts.values() {
        host.membership.update(|view| view.merge_record(record.clone()));
    }
}

pub async fn objects(world: &World, folder: &str) -> Vec<Path> {
    let store = world.lock().objects.clone();
    store.list(Some(&folder.into())).map_ok(|it| it.location).try_collect().await.unwrap()
}

async fn status(world: &World, id: MatchId) -> MatchStatus {
    let answer = get(world, format!("matches/{id}")).await;
    answer.json().unwrap_or_else(|| panic!("{id} gets {:?}", answer.body))
}

/// The turns that the status and the replay of an aborted match agree on.
async fn kept(world: &World, id: MatchId) -> TurnNumber {
    let (turns, replay) = (status(world, id).await.cut_off.unwrap().turns, replay(world, id).await);
    assert_eq!((replay.turn_count(), replay.is_complete()), (turns, false));
    turns
}

/// The turns of each event about this match after `cursor`, and whether it is a result.
async fn events(world: &World, cursor: &mut String, id: MatchId) -> Vec<(TurnNumber, bool)> {
    let mut found = Vec::new();
    loop {
        let query = format!("feed?cell=0&cut_off=true&cursor={cursor}");
        let page: FeedPage = get(world, query).await.json().unwrap();
        *cursor = page.cursor;
        if page.events.is_empty() {
            found.sort_unstable();
            return found;
        }
        found.extend(page.events.into_iter().filter_map(|event| match event {
            FeedEvent::Result { status } | FeedEvent::CutOff { status } if status.id == id => {
                Some((status.room.turns, status.cut_off.is_none()))
            }
            _ => None,
        }));
    }
}

/// Whether a search of this cell finds the match, and whether it calls itself complete.
async fn search(world: &World, id: MatchId) -> (bool, bool) {
    let page: Value = get(world, format!("search?cell={}", world.number)).await.json().unwrap();
    let is_found = page["matches"].as_array().unwrap().iter().any(|it| it["id"] == json!(id));
    (is_found, page["incomplete_cells"] == json!([]))
}

/// Ends a match, and stops its cell just after the store has taken its object with this extension.
async fn stop_amid_archiving(lost: &World, id: MatchId, extension: &str) {
    let path = Path::from(format!("replays/0/{}/{id}.{extension}", id.group()));
    let (store, line) = (lost.lock().objects.clone(), format!("POST /v1/matches/{id}/end"));
    let stopping = async {
        while store.head(&path).await.is_err() {
            sleep(ms(1)).await;
        }
        stop(lost);
    };
    tokio::join!(ask(lost, &line, None, json!({})), stopping);
}

#[test]
fn a_damaged_piece_holds_the_rescue_up_until_it_is_restored() {
    for is_the_list in [false, true] {
        in_two_cells(async |lost, heir| {
            let id = play(lost).await;
            let played = status(lost, id).await.room.turns;
            sleep(ms(10_000)).await;
            stop(lost);
            let mut pieces = objects(lost, &format!("live/0/{}", id.group())).await;
            let name = |it: &Path| ironfield_core_host::PieceName::parse(it.filename()?);
            pieces.sort_by_key(name);
            let with_turns = pieces.iter().find(|it| name(it).unwrap().segment.is_some());
            let path = if is_the_list { pieces.last() } else { with_turns }.unwrap();
            let store = lost.lock().objects.clone();
            let sound = store.get(path).await.unwrap().bytes().await.unwrap();
            store.put(path, sound.slice(1..).into()).await.unwrap();

            give_up(heir);
            sleep(ms(SETTLED_WITHIN)).await;
            let answer = ask(heir, &format!("GET /v1/matches/{id}"), None, Value::Null).await;
            assert_eq!(answer.status, 503);
            assert_eq!(search(heir, id).await, (false, false));
            let cell = get(heir, "cluster".into()).await;
            assert!(String::from_utf8_lossy(&cell.body).contains(&format!("{path} is damaged")));

            store.put(path, sound.into()).await.unwrap();
            assert!(kept(heir, id).await >= played);
            clients::await_health(heir).await;
        });
    }
}

#[test]
fn a_replay_whose_status_was_never_stored_does_not_pass_for_that_of_the_abort() {
    in_two_cells(async |lost, heir| {
        let id = play(lost).await;
        stop_amid_archiving(lost, id, "replay").await;
        give_up(heir);
        // The replay is asked for first, so that it comes before the rescue.
        let early = replay(heir, id).await;
        let turns = kept(heir, id).await;
        assert_eq!(early.turn_count(), turns);
        let body = json!({ "players": [], "cell": 1 });
        let fork: Created = post(heir, id, "fork", body).await.json().unwrap();
        assert_eq!(fork.status.parent.unwrap().turns, turns);
    });
}

#[test]
fn a_cell_that_plays_on_keeps_its_pieces_and_loses_neither_turns_nor_younger_matches() {
    in_two_cells(async |lost, heir| {
        let older = play(lost).await;
        let pieces = objects(lost, "live/0").await;
        give_up(heir);
        let first = kept(heir, older).await;
        let younger = play(lost).await;
        sleep(ms(SETTLED_WITHIN)).await;
        let left = objects(lost, "live/0").await;
        assert!(pieces.iter().all(|it| left.contains(it) || it.as_ref().ends_with("none.piece")));
        assert_eq!(events(heir, &mut String::new(), older).await, [(first, false)]);
        assert_eq!(events(heir, &mut String::new(), younger).await.len(), 1);

        let played = [status(lost, older).await, status(lost, younger).await];
        sleep(ms(10_000)).await;
        stop(lost);
        sleep(ms(SETTLED_WITHIN)).await;
        for MatchStatus { id, room, .. } in played {
            let (turns, events) =
                (kept(heir, id).await, events(heir, &mut String::new(), id).await);
            assert!(turns >= room.turns && events[1..] == [(turns, false)], "{events:?}");
        }
        assert_eq!(objects(lost, "live/0").await, []);
    });
}

#[test]
fn turns_that_reach_the_store_after_the_copy_was_deleted_are_joined_to_the_archived_ones() {
    in_two_cells(async |lost, heir| {
        let id = play(lost).await;
        // Its leader makes no request while the match is paused, and so goes on believing in its pieces.
        post(lost, id, "pause", json!({})).await;
        give_up(heir);
        sleep(ms(2 * SETTLED_WITHIN)).await;
        assert_eq!(objects(lost, "live/0").await, []);
        let first = kept(heir, id).await;
        post(lost, id, "resume", json!({})).await;
        sleep(ms(20_000)).await;
        stop(lost);
        sleep(ms(SETTLED_WITHIN)).await;
        assert!(kept(heir, id).await > first + 100);
    });
}

#[test]
fn a_copy_that_first_reaches_the_store_after_the_rescue_is_rescued() {
    in_two_cells(async |lost, heir| {
        lost.lock().is_store_down = true;
        let id = play(lost).await;
        give_up(heir);
        sleep(ms(20_000)).await;
        lost.lock().is_store_down = false;
        sleep(ms(20_000)).await;
        stop(lost);
        sleep(ms(SETTLED_WITHIN)).await;
        let events = events(heir, &mut String::new(), id).await;
        assert_eq!(events.last(), Some(&(kept(heir, id).await, false)));
    });
}

#[test]
fn the_last_result_of_a_cell_that_played_on_reaches_the_feed_and_searches() {
    for has_batch in [true, false] {
        in_two_cells(async |lost, heir| {
            let (earlier, id) = (play(lost).await, play(lost).await);
            post(lost, earlier, "end", json!({})).await;
            sleep(ms(10_000)).await;
            give_up(heir);
            sleep(ms(20_000)).await;
            let mut cursor = String::new();
            for _ in 0..20 {
                events(heir, &mut cursor, id).await;
            }
            assert_eq!(search(heir, id).await, (true, true));
            if has_batch {
                let batches = objects(lost, "feed/0").await;
                post(lost, id, "end", json!({})).await;
                while objects(lost, "feed/0").await == batches {
                    sleep(ms(1)).await;
                }
                stop(lost);
            } else {
                stop_amid_archiving(lost, id, "json").await;
                assert!(search(heir, id).await.0);
                sleep(ms(45_000)).await;
            }
            let turns = status(heir, id).await.room.turns;
            assert_eq!(events(heir, &mut cursor, id).await, [(turns, true)], "{has_batch}");
            assert_eq!(search(heir, id).await, (true, true));
        });
    }
}

/// The known issue `archive-misses-a-late-change`.
#[test]
#[should_panic(expected = "the feed lacks the result")]
fn a_result_that_is_all_that_a_given_up_cell_stores_after_a_long_silence_reaches_the_feed() {
    in_two_cells(async |lost, heir| {
        let id = play(lost).await;
        post(lost, id, "pause", json!({})).await;
        give_up(heir);
        sleep(ms(2 * SETTLED_WITHIN)).await;
        assert_eq!(objects(lost, "live/0").await, []);
        stop_amid_archiving(lost, id, "json").await;
        sleep(ms(SETTLED_WITHIN)).await;
        assert_eq!(status(heir, id).await.cut_off, None);
        let events = events(heir, &mut String::new(), id).await;
        assert!(events.iter().any(|it| it.1), "the feed lacks the result");
    });
}

#[test]
fn a_search_is_incomplete_until_the_rescue_is_over() {
    in_two_cells(async |lost, heir| {
        let id = play(lost).await;
        stop(lost);
        let store = lost.lock().objects.clone();
        let pieces = objects(lost, "live/0").await;
        // The copy turns up only after a rescue that has found nothing, and the search comes before the next.
        let aside = |it: &Path| Path::from(format!("aside/{it}"));
        for piece in &pieces {
            store.rename(piece, &aside(piece)).await.unwrap();
        }
        give_up(heir);
        sleep(ms(15_000)).await;
        for piece in &pieces {
            store.rename(&aside(piece), piece).await.unwrap();
        }
        assert_eq!(search(heir, id).await, (false, false));
        sleep(ms(5000)).await;
        assert_eq!(search(heir, id).await, (true, true));
    });
}

#[test]
fn a_match_that_exists_gets_no_404_for_its_timeline_or_for_a_fork_into_no_cell() {
    in_two_cells(async |lost, heir| {
        let id = play(lost).await;
        assert_eq!(post(lost, id, "fork", json!({ "cell": 7 })).await.status, 400);
        stop(lost);
        give_up(heir);
        assert_eq!(get(heir, format!("matches/{id}/timeline")).await.status, 409);
    });
}

/// Destroys this many of a match's replicas, after the others have been down while it played and another was made.
fn force_close(destroyed: usize) {
    simulate(0, async {
        let (world, _keys) = &world::start_cell(Handle::current()).await;
        let older = play(world).await;
        let replicas: Vec<NodeId> = status(world, older).await.replicas;
        let (doomed, stale) = replicas.split_at(destroyed);
        stale.iter().for_each(|&host| world.lock().stop(host, world.now()));
        // No other host may take the place of the one that is down.
        let spares = Vec::from_iter(HOSTS.into_iter().filter(|it| !replicas.contains(it)));
        spares.iter().for_each(|&host| world.lock().stop(host, world.now()));
        sleep(ms(10_000)).await;
        let played = status(world, older).await.room.turns;
        sleep(ms(10_000)).await;
        destroy(world, doomed);
        stale.iter().chain(&spares).for_each(|&host| world.start(host));
        sleep(ms(10_000)).await;
        for &host in doomed {
            say_destroyed(world, host).await;
        }
        if stale.is_empty() {
            world.lock().history.force_closes_ordered.insert(older.group());
            let line = format!("POST /v1/groups/{}/accept-damage", older.group());
            assert_eq!(insist(world, &line, None, Value::Null).await.status, 200);
        }
        // It is never denied meanwhile.
        status(world, older).await;
        sleep(ms(SETTLED_WITHIN)).await;
        let turns = kept(world, older).await;
        assert!(turns >= played, "{turns} of {played} turns were kept");
        assert_eq!(events(world, &mut String::new(), older).await.last(), Some(&(turns, false)));
        assert_eq!(objects(world, &format!("live/0/{}", older.group())).await, []);
        assert_eq!(world.finish().violation, None);
    });
}

#[test]
fn a_force_close_keeps_the_turns_of_the_copy_that_its_last_disk_lacks() {
    force_close(2);
}

#[test]
fn a_group_that_no_disk_remembers_is_rescued_from_its_copy() {
    force_close(3);
}
