//! Two hosts are cut off from the rest, and make a match that no other host knows of. To the rest they look dead,
//! and neither may be removed while it has the last copy.

use crate::clients::{self, ask_host};
use crate::host::Disk;
use crate::machines::{destroy, end_well, launch, make_matches, members, say_destroyed};
use crate::world::{self, Cell, HOSTS, Outcome, World, ms};
use crate::{simulate, sweep};
use ironfield_protocol::api::{Cluster, Created};
use ironfield_protocol::{MatchId, NodeId};
use serde_json::{Value, json};
use std::time::Duration;
use tempfile::TempDir;
use tokio::runtime::Handle;
use tokio::time::sleep;

pub const REMOVE_AFTER: Duration = ms(60_000);

/// By this time the cell has rebuilt a silent host's replicas.
const REBUILT_AFTER: Duration = ms(25_000);

/// What becomes of the disk of one of the two.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Destroyed,
    /// The cell is told so, and a blank successor takes the id.
    Succeeded,
    Wiped,
    /// It is wiped, and its host is then decommissioned.
    WipedAndRetired,
    /// It goes back to a backup, of which the store knows nothing later.
    Restored,
}

const FATES: [Fate; 5] =
    [Fate::Destroyed, Fate::Succeeded, Fate::Wiped, Fate::WipedAndRetired, Fate::Restored];

#[derive(Clone, Copy, Debug)]
struct Scene {
    /// The host that keeps its disk and stays cut off, the one that does not, and one that is never cut off.
    /// With none, the cell has had no match, and the first two are those that hold no group.
    hosts: Option<[NodeId; 3]>,
    /// Which of the two is cut off long before the other, if one is.
    first: Option<usize>,
    fate: Fate,
    /// Whether an operator decommissions the host that stays cut off.
    is_ordered: bool,
    /// Whether the processes of the other hosts restart meanwhile.
    has_restarts: bool,
}

async fn start_idle_cell() -> (World, TempDir) {
    world::start(Handle::current(), Cell { remove_after: REMOVE_AFTER, ..Cell::default() }).await
}

/// The two hosts of an idle cell that hold no group, and one that does. An older group would keep them from removal.
pub fn strangers(world: &World) -> [NodeId; 3] {
    let mut hosts = HOSTS;
    hosts.sort_by_key(|it| world.lock().hosts[it].core.active_replicas().count());
    [hosts[0], hosts[1], hosts[4]]
}

async fn start_cell() -> (World, TempDir) {
    let (world, keys) = start_idle_cell().await;
    make_matches(&world).await;
    (world, keys)
}

/// Tries for a while, since a group that is the cell's other side's may be chosen first.
pub async fn create_at(world: &World, host: NodeId) -> Option<MatchId> {
    for _ in 0..10 {
        let answer = ask_host(world, host, "POST /v1/matches", None, json!({})).await;
        if let Some(made) = answer.json::<Created>() {
            return Some(made.status.id);
        }
        sleep(ms(200)).await;
    }
    None
}

pub async fn order(world: &World, at: NodeId, host: NodeId, verb: &str) {
    ask_host(world, at, &format!("POST /v1/nodes/{host}/{verb}"), None, Value::Null).await;
}

pub fn start_on(world: &World, host: NodeId, disk: Disk) {
    world.lock().stop(host, world.now());
    world.lock().stopped.insert(host, disk);
    world.start(host);
}

async fn cell_at(world: &World, at: NodeId) -> Cluster {
    ask_host(world, at, "GET /v1/cluster", None, Value::Null).await.json().unwrap()
}

async fn problems(world: &World, at: NodeId) -> String {
    cell_at(world, at).await.problems.join("\n")
}

async fn members_at(world: &World, at: NodeId) -> Vec<NodeId> {
    cell_at(world, at).await.nodes.iter().map(|it| it.info.id).collect()
}

async fn play(scene: Scene) -> Outcome {
    let Scene { hosts, first, fate, is_ordered, has_restarts } = scene;
    let (world, _keys) = if hosts.is_some() { start_cell().await } else { start_idle_cell().await };
    let [keeper, loser, near] = hosts.unwrap_or_else(|| strangers(&world));
    world.note(format_args!("{scene:?}"));
    if let Some(first) = first {
        world.cut_off([[keeper, loser][first]].into());
        sleep(REBUILT_AFTER).await;
    }
    world.cut_off([keeper, loser].into());
    sleep(if first.is_some() { REBUILT_AFTER } else { ms(3000) }).await;
    world.lock().is_store_down = fate == Fate::Restored;
    let backup = world.lock().hosts[&loser].backup();
    let made = create_at(&world, keeper).await;
    made.inspect(|_| world.count("matches made apart"));

    world.lock().stop(loser, world.now());
    world.cut_off([keeper].into());
    if matches!(fate, Fate::Destroyed | Fate::Succeeded) {
        destroy(&world, &[loser]);
        order(&world, near, loser, "destroyed").await;
    }
    match fate {
        Fate::Destroyed => {}
        Fate::Restored => start_on(&world, loser, backup),
        _ => start_on(&world, loser, Disk::default()),
    }
    sleep(ms(5000)).await;
    world.lock().is_store_down = false;
    if fate == Fate::WipedAndRetired {
        order(&world, near, loser, "decommission").await;
    }
    for host in HOSTS.into_iter().filter(|&it| has_restarts && it != keeper) {
        world.lock().stop(host, world.now());
        world.start(host);
        sleep(ms(3000)).await;
    }
    if is_ordered {
        order(&world, near, keeper, "decommission").await;
    }
    sleep(REMOVE_AFTER + ms(15_000)).await;
    let said = problems(&world, near).await;
    world.cut_off([].into());
    sleep(ms(40_000)).await;

    if let Some(id) = made {
        let line = format!("GET /v1/matches/{id}");
        let status = ask_host(&world, near, &line, None, Value::Null).await.status;
        world.expect(status == 200, || format!("{scene:?}: the match answers {status}"));
        let is_named = said.contains(&format!("run `ironfield admin destroyed {keeper}`"));
        world.expect(is_named, || format!("{scene:?}: health said only this: {said}"));
    }
    world.finish()
}

fn assert_is_kept(scene: Scene) {
    let outcome = simulate(0, play(scene));
    assert_eq!(outcome.violation, None);
    assert!(outcome.tally.contains_key("matches made apart"), "{scene:?}");
}

const SCENE: Scene = Scene {
    hosts: None,
    first: None,
    fate: Fate::Destroyed,
    is_ordered: false,
    has_restarts: false,
};

#[test]
fn a_host_that_is_cut_off_keeps_the_matches_that_it_made_with_one_that_is_then_destroyed() {
    assert_is_kept(SCENE);
    assert_eq!(simulate(0, play(Scene { first: Some(1), ..SCENE })).violation, None);
}

#[test]
fn a_host_that_is_cut_off_keeps_the_matches_that_it_made_with_one_that_returns_without_them() {
    for fate in [Fate::Succeeded, Fate::Wiped, Fate::WipedAndRetired, Fate::Restored] {
        assert_is_kept(Scene { fate, has_restarts: true, ..SCENE });
    }
}

#[test]
fn decommission_keeps_a_silent_host_that_made_matches_with_one_that_has_lost_its_disk() {
    for fate in [Fate::Destroyed, Fate::Wiped] {
        assert_is_kept(Scene { fate, is_ordered: true, ..SCENE });
    }
}

#[test]
fn no_seed_removes_the_last_copy_of_a_match_that_two_hosts_made_apart() {
    let play_any = async || {
        let mut hosts = HOSTS;
        fastrand::shuffle(&mut hosts);
        let fate = fastrand::choice(FATES).unwrap();
        let first = fastrand::choice([None, None, None, Some(0), Some(1)]).unwrap();
        // Nothing exposes that backup, so an operator's order is taken.
        let is_ordered = fastrand::bool() && fate != Fate::Restored;
        let hosts = (fastrand::u8(..3) == 0).then_some([hosts[0], hosts[1], hosts[2]]);
        play(Scene { hosts, first, fate, is_ordered, has_restarts: fastrand::bool() }).await
    };
    sweep(play_any, &["matches made apart"]);
}

#[test]
fn two_hosts_that_are_cut_off_together_keep_the_matches_that_they_make() {
    simulate(0, async {
        let (world, _keys) = start_cell().await;
        world.cut_off([HOSTS[0], HOSTS[1]].into());
        sleep(REBUILT_AFTER).await;
        let line = format!("GET /v1/matches/{}", create_at(&world, HOSTS[0]).await.unwrap());
        sleep(ms(90_000)).await;
        world.cut_off([].into());
        sleep(ms(30_000)).await;
        assert!(world.lock().hosts.contains_key(&HOSTS[1]), "its last copy was removed");
        assert_eq!(ask_host(&world, HOSTS[4], &line, None, Value::Null).await.status, 200);
        assert_eq!(world.finish().violation, None);
    });
}

#[test]
fn two_hosts_that_are_cut_off_in_turn_make_no_match_that_their_decommissioning_would_lose() {
    let outcome = simulate(0, async {
        let (world, _keys) = start_cell().await;
        for count in 1..=2 {
            world.cut_off(HOSTS[..count].iter().copied().collect());
            sleep(REBUILT_AFTER).await;
        }
        for &host in &HOSTS[..2] {
            assert_eq!(create_at(&world, host).await, None);
        }
        sleep(ms(90_000)).await;
        assert_eq!(members_at(&world, HOSTS[4]).await, HOSTS);
        for &host in &HOSTS[..2] {
            order(&world, HOSTS[4], host, "decommission").await;
        }
        sleep(ms(20_000)).await;
        assert_eq!(members_at(&world, HOSTS[4]).await, HOSTS[2..]);
        world.cut_off([].into());
        sleep(ms(5000)).await;
        end_well(&world).await
    });
    assert_eq!(outcome.violation, None);
}

#[test]
fn a_dead_host_is_removed_with_no_command_whatever_befell_other_disks_while_it_ran() {
    let outcome = simulate(0, async {
        let (world, _keys) = start_cell().await;
        destroy(&world, &[HOSTS[0]]);
        say_destroyed(&world, HOSTS[0]).await;
        launch(&world).await;
        clients::await_health(&world).await;
        start_on(&world, HOSTS[1], Disk::default());
        sleep(ms(10_000)).await;
        let backup = world.lock().hosts[&HOSTS[2]].backup();
        start_on(&world, HOSTS[2], backup);
        sleep(ms(10_000)).await;

        destroy(&world, &[HOSTS[3]]);
        // A new host may have an id that has been used before.
        start_on(&world, HOSTS[0], Disk::default());
        world.lock().addresses.push(HOSTS[0]);
        sleep(REMOVE_AFTER + ms(10_000)).await;
        assert!(!members(&world).await.contains(&HOSTS[3]));
        end_well(&world).await
    });
    assert_eq!(outcome.violation, None);
}

#[test]
fn a_dead_host_waits_for_an_order_once_another_has_rebooted() {
    let outcome = simulate(0, async {
        let (world, _keys) = start_cell().await;
        destroy(&world, &[HOSTS[0]]);
        sleep(REBUILT_AFTER).await;
        let disk = world.lock().hosts[&HOSTS[1]].backup();
        start_on(&world, HOSTS[1], disk);
        sleep(REMOVE_AFTER).await;
        assert!(problems(&world, HOSTS[4]).await.contains("host(s) 2 had before they rebooted"));
        order(&world, HOSTS[4], HOSTS[0], "decommission").await;
        end_well(&world).await
    });
    assert_eq!(outcome.violation, None);
}
