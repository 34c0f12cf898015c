//! More creates come at once than the cell has room for, while its hosts are slow to hear each other.

use crate::clients::ask_host;
use crate::simulate;
use crate::world::{self, World, ms};
use futures_util::future::join_all;
use ironfield_protocol::NodeId;
use serde_json::json;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::time::sleep;

/// Four of the five hosts take 40,000 connections. Matches stop at 95% of those, which is this many of 40 seats.
const ROOM: usize = 950;

/// Asks each host for `each` matches at once, and returns how many were made.
async fn rush(world: &World, each: usize) -> usize {
    let body = json!({ "spec": { "seats": 40, "turn_hz": 1, "start_timeout_s": 600 } });
    let hosts = Vec::from_iter(world.lock().hosts.keys().copied());
    let create = |&host| ask_host(world, host, "POST /v1/matches", None, body.clone());
    let answers = join_all(hosts.repeat(each).iter().map(create)).await;
    answers.iter().filter(|it| it.status == 201).count()
}

/// The matches that a settled cell takes in `story`.
fn taken(
    slow_calls: Option<(&'static str, Duration)>,
    story: impl AsyncFn(&World) -> usize,
) -> usize {
    simulate(0, async {
        let (world, _keys) = world::start_cell(Handle::current()).await;
        sleep(ms(15_000)).await;
        world.lock().slow_calls = slow_calls;
        let taken = story(&world).await;
        world.finish();
        taken
    })
}

#[test]
fn a_rush_takes_no_more_than_there_is_room_for_though_the_coordinator_is_slow() {
    let taken = taken(Some(("/reserve", ms(1000))), async |world| rush(world, 400).await);
    assert!((ROOM * 9 / 10..=ROOM * 5 / 4).contains(&taken), "{taken}");
}

#[test]
fn the_next_coordinator_does_not_give_out_the_room_that_the_last_has_just_given() {
    let taken = taken(None, async |world| {
        let before = rush(world, 180).await;
        world.lock().stop(NodeId(1), world.now());
        before + rush(world, 200).await
    });
    assert!((900..=ROOM * 21 / 20).contains(&taken), "{taken}");
}

#[test]
fn matches_that_are_slow_to_be_made_keep_their_room() {
    let taken = taken(Some(("/core", ms(3500))), async |world| {
        let later = async {
            sleep(ms(6000)).await;
            world.lock().slow_calls = None;
            rush(world, 180).await
        };
        let (slow, quick) = tokio::join!(rush(world, 180), later);
        slow + quick
    });
    assert!((900..=ROOM * 21 / 20).contains(&taken), "{taken}");
}
