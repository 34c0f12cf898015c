//! Machines die for good, and an autoscaler starts new ones. Nobody gives a command, but for the cloud's word
//! that a machine is destroyed.

use crate::clients::{self, ask, ask_host};
use crate::host::Disk;
use crate::world::{self, Cell, HOSTS, Outcome, World, ms};
use crate::{simulate, sweep};
use futures_util::future::join_all;
use ironfield_protocol::api::{Cluster, Joined};
use ironfield_protocol::{GroupId, NodeId};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tempfile::TempDir;
use tokio::runtime::Handle;
use tokio::time::{sleep, timeout};

const REMOVE_AFTER: Duration = ms(15_000);
const STORM_LASTS: Duration = ms(70_000);

pub async fn start_cell(old_builds: &[NodeId]) -> (World, TempDir) {
    let old_builds = old_builds.iter().copied().collect();
    let cell = Cell { remove_after: REMOVE_AFTER, old_builds, ..Cell::default() };
    let (world, keys) = world::start(Handle::current(), cell).await;
    tokio::spawn(watch_removals(world.clone()));
    (world, keys)
}

/// Checks each removal as soon as any host has made it known. The removed machine is then switched off.
async fn watch_removals(world: World) {
    let (mut seen, mut groups) = (BTreeSet::new(), BTreeMap::new());
    loop {
        sleep(ms(50)).await;
        note_doomed(&mut world.lock(), &mut groups);
        let views = Vec::from_iter(world.lock().hosts.values().map(|it| it.membership.view()));
        for host in views.iter().flat_map(|it| it.removed()).filter(|&it| seen.insert(it)) {
            clients::on_removed(&world, host);
            world.count("removals");
        }
    }
}

/// Follows the members of the `groups`, and notes those that have lost two to the cloud.
fn note_doomed(cell: &mut Cell, groups: &mut BTreeMap<GroupId, (u64, bool, Vec<NodeId>)>) {
    for it in cell.hosts.values().flat_map(|it| it.core.active_replicas()).filter(|it| it.leads) {
        let (term, members) = (it.log.last().term, it.log.possible_members());
        if groups.get(&it.group).is_none_or(|known| known.0 <= term) {
            groups.insert(it.group, (term, it.log.checkpoint.key_group, members.all().collect()));
        }
    }
    let history = &mut cell.history;
    for (&group, (_, has_keys, members)) in groups {
        if members.iter().filter(|it| history.destroyed.contains(it)).count() >= 2 {
            history.doomed.insert(group);
            history.are_keys_doomed |= *has_keys;
        }
    }
}

pub fn destroy(world: &World, machines: &[NodeId]) {
    world.note(format_args!("machines {machines:?} are destroyed"));
    let mut cell = world.lock();
    machines.iter().for_each(|&it| cell.stop(it, world.now()));
    machines.iter().for_each(|it| drop(cell.stopped.remove(it)));
    cell.history.destroyed.extend(machines);
    cell.addresses.retain(|it| !machines.contains(it));
}

/// Starts a new machine, which asks any host for its id.
pub async fn launch(world: &World) -> NodeId {
    let id = loop {
        let answer = ask(world, "POST /v1/nodes/join", None, json!({ "is_host": true })).await;
        match answer.json::<Joined>() {
            Some(joined) => break joined.id,
            None => sleep(ms(1000)).await,
        }
    };
    let is_new = world.lock().history.ids_given.insert(id);
    world.expect(is_new, || format!("two machines have been given the id {id}"));
    world.lock().stopped.insert(id, Disk::default());
    world.lock().addresses.push(id);
    world.start(id);
    world.count("machines joined");
    id
}

/// Keeps five machines.
pub async fn scale(world: World) {
    loop {
        sleep(ms(fastrand::u64(..10_000))).await;
        let alive = {
            let Cell { addresses, hosts, stopped, .. } = &mut *world.lock();
            addresses.retain(|it| hosts.contains_key(it) || stopped.contains_key(it));
            addresses.len()
        };
        join_all((alive..HOSTS.len()).map(|_| launch(&world))).await;
    }
}

pub async fn say_destroyed(world: &World, host: NodeId) {
    while ask(world, &format!("POST /v1/nodes/{host}/destroyed"), None, Value::Null).await.status
        != 200
    {
        sleep(ms(1000)).await;
    }
}

pub async fn members(world: &World) -> Vec<NodeId> {
    loop {
        if let Some(cell) = ask(world, "GET /v1/cluster", None, Value::Null).await.json::<Cluster>()
        {
            return cell.nodes.iter().map(|it| it.info.id).collect();
        }
        sleep(ms(100)).await;
    }
}

pub async fn make_matches(world: &World) {
    let users = clients::start(world, false);
    sleep(ms(10_000)).await;
    drop(users);
}

pub async fn end_well(world: &World) -> Outcome {
    clients::await_health(world).await;
    clients::check_every_match(world).await;
    world.finish()
}

/// Destroys `deaths` machines together, amid outages of which some outlast the cell's patience.
async fn play(deaths: usize, is_confirmed: bool) -> Outcome {
    let (world, _keys) = start_cell(&[]).await;
    world.lock().is_stormy = true;
    let (users, scaler) = (clients::start(&world, false), tokio::spawn(scale(world.clone())));
    let cloud = async {
        sleep(ms(fastrand::u64(10_000..40_000))).await;
        let dead = fastrand::choose_multiple(world.lock().addresses.clone(), deaths);
        destroy(&world, &dead);
        let confirm = async |&host| {
            sleep(ms(fastrand::u64(..20_000))).await;
            say_destroyed(&world, host).await;
        };
        // A cloud may deliver its event twice.
        let events = join_all(dead.iter().chain(&dead).filter(|_| is_confirmed).map(confirm));
        let is_told = timeout(ms(200_000), events).await.is_ok();
        world.expect(is_told, || "the cell never takes the cloud's word".into());
    };
    let faults = || world.inject_faults(STORM_LASTS, 30_000);
    let storm = async {
        tokio::join!(faults(), faults());
        drop(users);
        world.lock().is_stormy = false;
    };
    tokio::join!(cloud, storm);
    clients::await_health(&world).await;
    scaler.abort();
    end_well(&world).await
}

#[test]
fn a_dead_machine_is_replaced_with_no_command_and_nothing_is_lost() {
    sweep(async || play(1, false).await, &["removals", "machines joined", "partitions"]);
}

#[test]
fn two_destroyed_machines_cost_only_the_groups_that_both_held() {
    sweep(async || play(2, true).await, &["removals", "machines joined", "statuses of cut-offs"]);
}

fn story(old_builds: &[NodeId], story: impl AsyncFnOnce(&World)) {
    let outcome = simulate(0, async {
        let (world, _keys) = start_cell(old_builds).await;
        make_matches(&world).await;
        story(&world).await;
        end_well(&world).await
    });
    assert_eq!(outcome.violation, None);
}

#[test]
fn a_host_that_returns_at_any_moment_of_its_removal_either_serves_or_stops() {
    let mut outcomes = BTreeSet::new();
    for away_ms in (14_000..18_000).step_by(500) {
        story(&[], async |world| {
            world.lock().stop(HOSTS[0], world.now());
            sleep(ms(away_ms)).await;
            world.start(HOSTS[0]);
            sleep(ms(10_000)).await;
            let stays = members(world).await.contains(&HOSTS[0]);
            assert_eq!(stays, world.lock().hosts.contains_key(&HOSTS[0]));
            assert!(stays || ms(away_ms) + ms(500) >= REMOVE_AFTER);
            outcomes.insert(stays);
        });
    }
    assert_eq!(outcomes.len(), 2);
}

#[test]
fn silence_alone_accepts_no_loss_and_a_minority_removes_nobody() {
    story(&[], async |world| {
        world.cut_off([HOSTS[0], HOSTS[1]].into());
        sleep(5 * REMOVE_AFTER).await;
        world.cut_off([].into());
        clients::await_health(world).await;
        assert_eq!(members(world).await, HOSTS);
    });
}

#[test]
fn a_host_that_dies_while_it_is_cut_off_with_another_is_removed_once_that_is_back() {
    story(&[], async |world| {
        world.cut_off([HOSTS[0], HOSTS[1]].into());
        sleep(REMOVE_AFTER).await;
        let has_group_without = |host: NodeId, other| {
            let replicas = Vec::from_iter(
                world.lock().hosts[&host]
                    .core
                    .active_replicas()
                    .map(|it| it.log.committed_voters()),
            );
            replicas.iter().any(|voters| !voters.contains(&other))
        };
        let (dying, _) = [(HOSTS[0], HOSTS[1]), (HOSTS[1], HOSTS[0])]
            .into_iter()
            .find(|&(a, b)| has_group_without(a, b))
            .unwrap();
        destroy(world, &[dying]);
        world.cut_off([].into());
    });
}

#[test]
fn one_destroyed_machine_beside_a_silent_one_seals_nothing() {
    story(&[], async |world| {
        destroy(world, &[HOSTS[0]]);
        world.lock().stop(HOSTS[1], world.now());
        say_destroyed(world, HOSTS[0]).await;
        sleep(3 * REMOVE_AFTER).await;
        world.start(HOSTS[1]);
        clients::await_health(world).await;
        assert_eq!(members(world).await, HOSTS[1..]);
    });
}

#[test]
fn a_cell_of_format_3_removes_nobody_for_silence_and_takes_the_clouds_word_once_upgraded() {
    story(&[HOSTS[4]], async |world| {
        destroy(world, &[HOSTS[0]]);
        sleep(3 * REMOVE_AFTER).await;
        let line = format!("POST /v1/nodes/{}/destroyed", HOSTS[0]);
        for host in [HOSTS[1], HOSTS[4]] {
            assert_eq!(ask_host(world, host, &line, None, Value::Null).await.status, 409);
        }
        let new = launch(world).await;
        assert!(members(world).await.starts_with(&HOSTS));
        world.lock().old_builds.clear();
        world.lock().stop(HOSTS[4], world.now());
        world.start(HOSTS[4]);
        sleep(3 * REMOVE_AFTER).await;
        assert!(members(world).await.starts_with(&HOSTS));
        say_destroyed(world, HOSTS[0]).await;
        clients::await_health(world).await;
        assert_eq!(members(world).await, [&HOSTS[1..], &[new]].concat());
    });
}

#[test]
fn a_crowd_that_joins_at_once_through_every_host_gets_no_id_twice() {
    story(&[], async |world| {
        world.lock().is_stormy = true;
        let join = |_| ask(world, "POST /v1/nodes/join", None, json!({ "is_host": true }));
        let mut ids = Vec::new();
        for _ in 0..15 {
            ids.extend(
                join_all((0..12).map(join))
                    .await
                    .iter()
                    .filter_map(|it| Some(it.json::<Joined>()?.id)),
            );
        }
        world.lock().is_stormy = false;
        assert!((80..=100).contains(&ids.len()), "{}", ids.len());
        assert_eq!(BTreeSet::from_iter(&ids).len(), ids.len());
    });
}
