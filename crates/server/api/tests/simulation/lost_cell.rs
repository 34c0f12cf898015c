//! Cell 0 is given up, in a storm or just after one. Its heir rescues its matches, while the heir's own hosts crash and
//! its store comes and goes. In some seeds the lost cell was only cut off, and plays on.

use crate::clients::{self, Answer, ask};
use crate::world::{self, HOSTS, World, ms};
use futures_util::TryStreamExt;
use ironfield_protocol::api::{Created, FeedEvent, FeedPage, MatchStatus};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Replay};
use ironfield_protocol::{CellId, Identity, MatchId};
use ironfield_server_membership::CellRecord;
use object_store::ObjectStore;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout};

/// Retries as a backend should.
pub async fn insist(world: &World, line: &str, key: Option<u32>, body: Value) -> Answer {
    for _ in 0..1000 {
        match ask(world, line, key, body.clone()).await {
            Answer { status: 0 | 503, .. } => sleep(ms(200)).await,
            answer => return answer,
        }
    }
    panic!("{line} is never answered");
}

pub async fn get(world: &World, path: String) -> Answer {
    insist(world, &format!("GET /v1/{path}"), None, Value::Null).await
}

pub async fn post(world: &World, id: MatchId, verb: &str, body: Value) -> Answer {
    let key = Some(fastrand::u32(1000..));
    insist(world, &format!("POST /v1/matches/{id}/{verb}"), key, body).await
}

pub async fn replay(world: &World, id: MatchId) -> Replay {
    Replay::read(&get(world, format!("matches/{id}/replay")).await.body, BODY_BYTES_MAX).unwrap()
}

/// A match of one build with a backfilled seat, its fork, and the fork of that. It returns the last.
async fn make_a_line(world: &World, key: u32) -> MatchId {
    let spec = json!({ "seats": 3, "start_timeout_s": 0, "abandon_after_s": 3600, "build": "v7" });
    let body = json!({ "spec": spec, "players": ["ann", "bob", null] });
    let made = insist(world, "POST /v1/matches", Some(key), body).await;
    let mut id = made.json::<Created>().unwrap().status.id;
    let assigned = post(world, id, "seats/2/assign", json!({ "player": "cat" })).await;
    assert_eq!(assigned.status, 200, "{:?}", assigned.body);
    for _ in 0..2 {
        sleep(ms(2000)).await;
        id = post(world, id, "fork", json!({})).await.json::<Created>().unwrap().status.id;
    }
    id
}

/// Crashes hosts and interrupts the store, often enough to hit every step of a rescue.
async fn harass(world: &World) {
    let until = Instant::now() + ms(20_000);
    while Instant::now() < until {
        sleep(ms(fastrand::u64(..1500))).await;
        let host = world.any_host();
        match fastrand::bool() {
            true => world.lock().stop(host, world.now()),
            false => world.lock().is_store_down = true,
        }
        sleep(ms(fastrand::u64(..300))).await;
        world.lock().is_store_down = false;
        world.start(host);
    }
}

/// Reads the lost cell's feed from `cursor`, until it has caught up after an event that is `last`.
async fn follow(heir: &World, cursor: &mut String, last: fn(&FeedEvent) -> bool) -> Vec<FeedEvent> {
    let mut events = Vec::new();
    for _ in 0..1000 {
        let query = format!("feed?cell=0&cut_off=true&sealed=true&cursor={cursor}");
        let page: FeedPage = get(heir, query).await.json().unwrap();
        *cursor = page.cursor;
        if page.events.is_empty() && events.iter().any(last) {
            return events;
        }
        events.extend(page.events);
        sleep(ms(200)).await;
    }
    panic!("the feed never gets that far");
}

/// Asks about the matches while they are rescued. Each gets a status, or else is said to be lost.
async fn inspect_all(heir: &World, ids: Vec<MatchId>) -> BTreeMap<MatchId, Option<MatchStatus>> {
    let inspect = async |id| {
        let answer = get(heir, format!("matches/{id}")).await;
        let is_lost = String::from_utf8_lossy(&answer.body).contains("cell 0 was lost");
        assert!(answer.status == 200 || answer.status == 409 && is_lost, "{:?}", answer.body);
        (id, answer.json())
    };
    futures_util::future::join_all(ids.into_iter().map(inspect)).await.into_iter().collect()
}

/// Asks for each replay many times over, so that some request overlaps the moment at which its match is rescued.
async fn download_all(heir: &World, ids: &[MatchId]) {
    let download = async |id| {
        sleep(ms(fastrand::u64(..200))).await;
        assert_ne!(get(heir, format!("matches/{id}/replay")).await.status, 404, "{id} is denied");
    };
    futures_util::future::join_all(ids.iter().flat_map(|id| [id; 4]).map(download)).await;
}

pub async fn play(is_calm_first: bool, plays_on: bool) {
    let (lost, _keys) = world::start_cell(Handle::current()).await;
    let heir = lost.neighbour(CellId(1)).await;
    lost.lock().is_stormy = true;
    let users = clients::start(&lost, true);
    let storm = timeout(
        ms(fastrand::u64(20_000..40_000)),
        lost.inject_faults(std::time::Duration::MAX, 20_000),
    );
    let (_, line) = tokio::join!(storm, async {
        let line = timeout(ms(20_000), make_a_line(&lost, 999)).await;
        line.ok()
    });
    drop(users);
    let told = lost.lock().history.matches.clone();
    if is_calm_first {
        lost.calm();
        clients::await_health(&lost).await;
    }
    let line = match line {
        None if is_calm_first => Some(make_a_line(&lost, 998).await),
        line => line.filter(|_| is_calm_first),
    };
    sleep(ms(if is_calm_first { 10_000 } else { 0 })).await;
    match plays_on {
        true => lost.calm(),
        false => HOSTS.into_iter().for_each(|host| lost.lock().stop(host, lost.now())),
    }

    let identity = Identity { cell: CellId(0), ..Identity::default() };
    let record =
        CellRecord { identity, retired: true, heir: Some(CellId(1)), ..Default::default() };
    for host in heir.lock().hosts.values() {
        host.membership.update(|view| view.merge_record(record.clone()));
    }
    let (mut cursor, ids) = (String::new(), Vec::from_iter(told.keys().copied().chain(line)));
    let is_last = |it: &FeedEvent| matches!(it, FeedEvent::Sealed { .. });
    let ((), (), early, mut events) = tokio::join!(
        harass(&heir),
        download_all(&heir, &ids),
        inspect_all(&heir, ids.clone()),
        follow(&heir, &mut cursor, is_last)
    );
    // A host that restarts goes through it all again.
    HOSTS.into_iter().for_each(|host| heir.lock().stop(host, heir.now()));
    heir.calm();
    sleep(ms(15_000)).await;
    let query = format!("feed?cell=0&cut_off=true&sealed=true&cursor={cursor}");
    events.extend(get(&heir, query).await.json::<FeedPage>().unwrap().events);
    assert_eq!(events.iter().filter(|it| is_last(it)).count(), 1);

    let (mut cut_off, mut results) = (BTreeMap::new(), BTreeMap::new());
    for event in events {
        match event {
            FeedEvent::CutOff { status } => {
                assert!(status.is_sealed() && cut_off.insert(status.id, status).is_none())
            }
            FeedEvent::Result { status } => {
                assert_eq!(*results.entry(status.id).or_insert(status.clone()), status)
            }
            _ => {}
        }
    }
    for (id, status) in inspect_all(&heir, ids).await {
        let (told, announced) =
            (told.get(&id).copied().unwrap_or_default(), results.get(&id).or(cut_off.get(&id)));
        // A cell that plays on may give two hosts different lists.
        assert!(plays_on || (&status, announced) == (&early[&id], status.as_ref()), "{id}");
        assert!(status.is_some() || announced.is_none() && !is_calm_first, "{id} has vanished");
        let Some(status) = status else { continue };
        let is_result = status.cut_off.is_none();
        assert!(is_result || !(told.is_archived || told.has_ended && is_calm_first), "{id}");
        assert!(!is_calm_first || status.room.turns >= told.turns, "{id} has lost old turns");
        assert!(status.turns_lost || replay(&heir, id).await.turn_count() == status.room.turns);
    }
    assert!(!cut_off.is_empty());

    if let Some(line) = line {
        assert_eq!(post(&heir, line, "fork", json!({})).await.status, 400);
        let body = json!({ "players": ["ann", "bob", "cat"], "cell": 1 });
        let fork = insist(&heir, &format!("POST /v1/matches/{line}/fork"), None, body).await;
        let fork = fork.json::<Created>().unwrap().status;
        assert_eq!((fork.id.cell(), fork.spec.build.as_deref()), (CellId(1), Some("v7")));
        for status in [&fork, &cut_off[&line]] {
            let occupants = &status.result.as_ref().unwrap().seats[2].occupants;
            assert!(occupants.iter().map(|it| it.player.as_deref()).eq([Some("cat")]));
        }
        post(&heir, fork.id, "end", json!({})).await;
        let kept = replay(&heir, line).await;
        assert!(replay(&heir, fork.id).await.framed().starts_with(kept.framed()));
        if plays_on {
            let ended: MatchStatus = post(&lost, line, "end", json!({})).await.json().unwrap();
            let is_it = |it: &FeedEvent| matches!(it, FeedEvent::Result { status } if status.parent.is_some());
            follow(&heir, &mut cursor, is_it).await;
            let status: MatchStatus = get(&heir, format!("matches/{line}")).await.json().unwrap();
            assert_eq!((status.result, status.cut_off), (ended.result, None));
            assert!(replay(&heir, line).await.framed().starts_with(kept.framed()));
        }
    }
    HOSTS.into_iter().for_each(|host| lost.lock().stop(host, lost.now()));
    sleep(ms(125_000)).await;
    let objects = heir.lock().objects.clone();
    let left: Vec<_> = objects.list(Some(&"live/0".into())).try_collect().await.unwrap();
    assert_eq!(left, []);
    [lost, heir].into_iter().for_each(|it| assert_eq!(it.finish().violation, None));
}
