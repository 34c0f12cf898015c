//! Two hosts that share no group are cut off together, and make a match. No older group names them both, so only the
//! record of changed disks keeps the cell from removing the one that has the last copy.

use crate::apart::{REMOVE_AFTER, create_at, order, start_on, strangers};
use crate::clients::ask_host;
use crate::host::Disk;
use crate::machines::destroy;
use crate::simulate;
use crate::world::{self, Cell, HOSTS, World, ms};
use ironfield_protocol::NodeId;
use serde_json::Value;
use tokio::runtime::Handle;
use tokio::time::sleep;

const NEWCOMER: NodeId = NodeId(6);

#[derive(Clone, Copy, Default)]
struct Start {
    is_format_3: bool,
    /// Whether a new host joins the two, unheard by the rest.
    has_newcomer: bool,
}

/// The host that keeps its disk and stays cut off, the one that does not, and one that is never cut off.
struct Cast {
    keeper: NodeId,
    loser: NodeId,
    near: NodeId,
    /// The loser's disk before the match.
    backup: Disk,
}

/// Plays `faults` once the match is made and the loser has stopped, and then waits for longer than the cell does.
fn assert_is_kept(start: Start, faults: impl AsyncFnOnce(&World, Cast)) {
    let outcome = simulate(0, async {
        let old_builds = HOSTS.into_iter().filter(|_| start.is_format_3).collect();
        let cell = Cell { remove_after: REMOVE_AFTER, old_builds, ..Cell::default() };
        let (world, _keys) = world::start(Handle::current(), cell).await;
        let [keeper, loser, near] = strangers(&world);
        world.cut_off([keeper, loser, NEWCOMER].into());
        if start.has_newcomer {
            world.lock().addresses.push(NEWCOMER);
            start_on(&world, NEWCOMER, Disk::default());
        }
        sleep(ms(3000)).await;
        world.lock().is_store_down = true;
        let backup = world.lock().hosts[&loser].backup();
        let id = create_at(&world, keeper).await.expect("the two make a match");
        world.lock().stop(loser, world.now());
        world.cut_off([keeper, NEWCOMER].into());
        world.lock().is_store_down = false;

        faults(&world, Cast { keeper, loser, near, backup }).await;
        sleep(REMOVE_AFTER + ms(30_000)).await;
        world.cut_off([].into());
        sleep(ms(40_000)).await;
        if start.has_newcomer {
            // Its group has lost two disks, so the match is kept only as far as the third has it.
            let seal = format!("POST /v1/groups/{}/accept-damage", id.group());
            assert_eq!(ask_host(&world, near, &seal, None, Value::Null).await.status, 200);
            sleep(ms(10_000)).await;
        }
        let line = format!("GET /v1/matches/{id}");
        assert_eq!(ask_host(&world, near, &line, None, Value::Null).await.status, 200);
        world.finish()
    });
    assert_eq!(outcome.violation, None);
}

/// Restarts each host but the keeper, on this build.
async fn roll(world: &World, keeper: NodeId) {
    sleep(ms(5000)).await;
    for host in HOSTS.into_iter().filter(|&it| it != keeper) {
        world.lock().old_builds.remove(&host);
        world.lock().stop(host, world.now());
        world.start(host);
        sleep(ms(3000)).await;
    }
}

/// Destroys the loser's machine and says so, or else starts it on an empty disk.
async fn lose_disk(world: &World, cast: &Cast, is_destroyed: bool) {
    if is_destroyed {
        destroy(world, &[cast.loser]);
        order(world, cast.near, cast.loser, "destroyed").await;
    } else {
        start_on(world, cast.loser, Disk::default());
    }
    sleep(ms(2000)).await;
}

#[test]
fn neither_silence_nor_decommission_removes_a_host_whose_partner_has_lost_its_disk() {
    for (is_destroyed, is_ordered) in [(false, false), (false, true), (true, false), (true, true)] {
        assert_is_kept(Start::default(), async |world, cast| {
            lose_disk(world, &cast, is_destroyed).await;
            if is_ordered {
                order(world, cast.near, cast.keeper, "decommission").await;
            }
        });
    }
}

#[test]
fn silence_removes_no_host_whose_partner_is_restored_though_the_rest_restart_or_are_upgraded() {
    for is_format_3 in [false, true] {
        assert_is_kept(Start { is_format_3, ..Start::default() }, async |world, cast| {
            start_on(world, cast.loser, cast.backup);
            roll(world, cast.keeper).await;
        });
    }
}

#[test]
fn silence_removes_no_host_whose_accepted_loss_has_been_taken_back() {
    for is_destroyed in [false, true] {
        assert_is_kept(Start::default(), async |world, cast| {
            lose_disk(world, &cast, is_destroyed).await;
            order(world, cast.near, cast.keeper, "accept-loss").await;
            sleep(ms(8000)).await;
            let undo = format!("DELETE /v1/nodes/{}/give-up", cast.keeper);
            assert_eq!(ask_host(world, cast.near, &undo, None, Value::Null).await.status, 200);
        });
    }
}

#[test]
fn silence_removes_no_host_that_joined_unheard_beside_two_that_are_then_destroyed() {
    assert_is_kept(Start { has_newcomer: true, ..Start::default() }, async |world, cast| {
        destroy(world, &[cast.keeper, cast.loser]);
        for host in [cast.keeper, cast.loser] {
            order(world, cast.near, host, "destroyed").await;
        }
        // Their flags name the newcomer.
        roll(world, cast.keeper).await;
    });
}
