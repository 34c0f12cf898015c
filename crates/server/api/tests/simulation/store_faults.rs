//! The store misbehaves in every way short of losing what it has confirmed: under a plain cell, under one whose machines
//! are destroyed, and under a lost cell and its heir. In the end it carries out its old requests again.

use crate::clients;
use crate::ledger::Saved;
use crate::lost_cell::{get, replay};
use crate::machines::{self, destroy, say_destroyed};
use crate::rescues::{give_up, objects, stop};
use crate::store::{LATENESS_MAX, StoreFault};
use crate::sweep;
use crate::world::{self, Outcome, World, ms};
use ironfield_protocol::api::{FeedEvent, FeedPage, MatchStatus};
use ironfield_protocol::{CellId, MatchId};
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout};

/// What the seeds of each sweep must have met with.
const EXPECTED: [&str; 7] = [
    "late changes of the store",
    "writes denied",
    "writes to a full store",
    "garbled reads",
    "crashes after a write",
    "changes repeated",
    "endings checked",
];

/// Gives the store one fault after another for about this long.
async fn disturb_store(world: &World, lasts: Duration) {
    let until = Instant::now() + lasts;
    while Instant::now() < until {
        let fault = fastrand::choice([
            StoreFault::Slow(ms(fastrand::u64(500..4000))),
            StoreFault::Full,
            StoreFault::OutOfReachOf(world.any_host()),
            StoreFault::ActsLate,
            StoreFault::DeniesWrites,
            StoreFault::Garbles,
            StoreFault::OutlivesWriters,
        ]);
        world.note(format_args!("the store of cell {} has the fault {fault:?}", world.number));
        world.lock().store_fault = fault;
        sleep(ms(fastrand::u64(2000..12_000))).await;
        world.lock().store_fault = None;
        sleep(ms(fastrand::u64(..3000))).await;
    }
}

/// Clients use the cell while its hosts and its store fail.
async fn storm(world: &World, lasts: Duration) {
    let _users = clients::start(world, false);
    let until = world.now() - ironfield_protocol::Time::ZERO + lasts;
    tokio::join!(world.inject_faults(until, 20_000), disturb_store(world, lasts));
}

/// Waits until the copies in these folders have been rescued and deleted.
async fn await_rescue(world: &World, folders: impl IntoIterator<Item = String>) {
    let deadline = Instant::now() + ms(300_000);
    for folder in folders {
        while !objects(world, &folder).await.is_empty() {
            if Instant::now() > deadline {
                return world.expect(false, || format!("{folder} is never rescued"));
            }
            sleep(ms(1000)).await;
        }
    }
}

fn saved(status: &MatchStatus) -> Saved {
    let has_result = status.room.phase.is_over() && status.cut_off.is_none();
    Saved { has_result, turns: status.room.turns }
}

/// The best that the feed of cell 0 says of each match.
async fn read_feed(world: &World) -> BTreeMap<MatchId, Saved> {
    let (mut endings, mut cursor) = (BTreeMap::<_, Saved>::new(), String::new());
    loop {
        let answer = get(world, format!("feed?cell=0&cut_off=true&cursor={cursor}")).await;
        let page: FeedPage = answer.json().unwrap_or_else(|| panic!("{:?}", answer.body));
        if page.events.is_empty() {
            return endings;
        }
        for event in page.events {
            if let FeedEvent::Result { status } | FeedEvent::CutOff { status } = event {
                let best = endings.entry(status.id).or_default();
                *best = best.and(saved(&status));
            }
        }
        cursor = page.cursor;
    }
}

/// Every match that a search of the cell finds, as soon as that calls itself complete.
async fn search(world: &World) -> BTreeSet<MatchId> {
    let (mut found, mut cursor) = (BTreeSet::new(), String::new());
    for _ in 0..120 {
        let answer = get(world, format!("search?cell={}{cursor}", world.number)).await;
        let page: Value = answer.json().unwrap();
        if page["incomplete_cells"] != serde_json::json!([]) {
            sleep(ms(1000)).await;
            continue;
        }
        let ids = page["matches"].as_array().unwrap().iter().map(|it| it["id"].as_str().unwrap());
        found.extend(ids.map(|it| it.parse::<MatchId>().unwrap()));
        let Some(next) = page["next"].as_str() else { return found };
        cursor = format!("&cursor={next}");
    }
    world.expect(false, || "searches stay incomplete in a calm cell".into());
    found
}

/// Each match that a live copy has had must have at least that much. If it is over, its status, its replay, the feed
/// and a search must agree. Returns the statuses of those.
async fn check_endings(world: &World) -> BTreeMap<MatchId, MatchStatus> {
    clients::await_health(world).await;
    let mut known = world.ledger.lock().unwrap().copied.clone();
    let (feed, found) = (read_feed(world).await, search(world).await);
    for &id in feed.keys() {
        known.entry(id).or_default();
    }
    let mut endings = BTreeMap::new();
    for (id, copied) in known {
        let copied = copied.due();
        let answer = get(world, format!("matches/{id}")).await;
        let Some(status) = answer.json::<MatchStatus>() else {
            world.expect(false, || format!("{id} had {copied:?}, and gets {:?}", answer.body));
            continue;
        };
        let now = saved(&status);
        world.expect(now.and(copied) == now, || format!("{id} had {copied:?}, and has {now:?}"));
        if status.room.phase.is_over() {
            world.count("endings checked");
            let told = feed.get(&id);
            let (turns, due) = match status.turns_lost {
                true => (0, copied.turns),
                false => (replay(world, id).await.turn_count(), now.turns),
            };
            world
                .expect(told == Some(&now), || format!("{id} has {now:?}, and its event {told:?}"));
            world.expect(turns == due, || format!("the replay of {id} has {turns} of {due} turns"));
            world.expect(found.contains(&id), || format!("a complete search lacks {id}"));
            endings.insert(id, MatchStatus { leader: None, replicas: Vec::new(), ..status });
        }
    }
    endings
}

/// Any request may have been held up until now, so the store makes half of its changes again, in any order.
/// The hosts then restart, so that they have to read it all.
async fn check_and_repeat(world: &World) {
    let before = check_endings(world).await;
    let mut changes = world.ledger.lock().unwrap().sent.clone();
    fastrand::shuffle(&mut changes);
    world.note("the store makes earlier changes again");
    world.ledger.lock().unwrap().is_repeating = true;
    for change in &changes[..changes.len() / 2] {
        world.count("changes repeated");
        change.make(world).ok();
    }
    world.ledger.lock().unwrap().is_repeating = false;
    let hosts = Vec::from_iter(world.lock().hosts.keys().copied());
    hosts.iter().for_each(|&host| world.lock().stop(host, world.now()));
    hosts.iter().for_each(|&host| world.start(host));
    let after = check_endings(world).await;
    for (id, status) in before {
        let now = after.get(&id);
        world.expect(now == Some(&status), || format!("{status:?} has become {now:?}"));
    }
}

async fn play_plain_cell() -> Outcome {
    let (world, _keys) = world::start_cell(Handle::current()).await;
    storm(&world, ms(70_000)).await;
    sleep(LATENESS_MAX).await;
    check_and_repeat(&world).await;
    machines::end_well(&world).await
}

/// Two machines are destroyed, together or far enough apart for the first to have been replaced.
async fn play_destroyed_machines() -> Outcome {
    let (world, _keys) = machines::start_cell(&[]).await;
    let scaler = tokio::spawn(machines::scale(world.clone()));
    let cloud = async {
        let mut dead = Vec::new();
        for wait_ms in [10_000..30_000, 0..[1000, 30_000][fastrand::usize(..2)]] {
            sleep(ms(fastrand::u64(wait_ms))).await;
            dead.push(world.any_host());
            destroy(&world, &dead);
        }
        for host in dead {
            sleep(ms(fastrand::u64(..10_000))).await;
            let is_told = timeout(ms(200_000), say_destroyed(&world, host)).await.is_ok();
            world.expect(is_told, || "the cell never takes the cloud's word".into());
        }
    };
    tokio::join!(cloud, storm(&world, ms(70_000)));
    sleep(LATENESS_MAX).await;
    clients::await_health(&world).await;
    scaler.abort();
    let hosts = Vec::from_iter(world.lock().hosts.values().map(|it| it.core.stopped_groups()));
    let sealed = BTreeSet::from_iter(hosts.into_iter().flat_map(|it| it.groups));
    sealed.iter().for_each(|_| world.count("force-closes"));
    await_rescue(&world, sealed.iter().map(|group| format!("live/0/{group}"))).await;
    check_and_repeat(&world).await;
    machines::end_well(&world).await
}

/// In half of the seeds, cell 0 plays on for a while after it has been given up.
async fn play_lost_cell() -> Outcome {
    let (lost, _keys) = world::start_cell(Handle::current()).await;
    let heir = lost.neighbour(CellId(1)).await;
    let given_up_after = ms(fastrand::u64(15_000..35_000));
    let plays_on_for = ms(fastrand::u64(..40_000)) * fastrand::u32(..2);
    let ruin = async {
        timeout(given_up_after + plays_on_for, storm(&lost, ms(1_000_000))).await.unwrap_err();
        stop(&lost);
        lost.lock().stopped.clear();
    };
    let rescue = async {
        sleep(given_up_after).await;
        give_up(&heir);
        disturb_store(&heir, ms(60_000)).await;
    };
    tokio::join!(ruin, rescue);
    sleep(LATENESS_MAX).await;
    await_rescue(&heir, ["live/0".into()]).await;
    check_and_repeat(&heir).await;
    let (mut outcome, of_heir) = (lost.finish(), heir.finish());
    of_heir.tally.into_iter().for_each(|it| *outcome.tally.entry(it.0).or_default() += it.1);
    Outcome { violation: outcome.violation.or(of_heir.violation), ..outcome }
}

#[test]
fn no_fault_of_the_store_loses_anything_of_a_plain_cell() {
    sweep(play_plain_cell, &EXPECTED);
}

#[test]
fn no_fault_of_the_store_loses_what_it_had_of_destroyed_machines() {
    sweep(play_destroyed_machines, &[&EXPECTED[..], &["force-closes"]].concat());
}

#[test]
fn no_fault_of_the_store_loses_what_it_had_of_a_lost_cell() {
    sweep(play_lost_cell, &EXPECTED);
}

/// After a failed write, a leader stores its list with the oldest segment that the store lacks. The list before it may
/// have had turns that are now in a later segment.
#[test]
fn a_list_that_is_stored_ahead_of_its_segments_drops_no_turns() {
    let overtaken = crate::simulate(crate::seeds().start, async {
        let (world, _keys) = world::start_cell(Handle::current()).await;
        let _users = clients::start(&world, false);
        for fault in [StoreFault::Full, StoreFault::DeniesWrites].repeat(4) {
            world.lock().store_fault = Some(fault);
            sleep(ms(if fault == StoreFault::Full { 8000 } else { 5000 })).await;
        }
        assert_eq!(world.finish().violation, None);
        world.ledger.lock().unwrap().overtaken_lists
    });
    assert!(overtaken > 0, "no list was stored ahead of its segments");
}
