//! A backend and an operator. Each answer that they get is checked against those that came before its request.

use crate::network::{deliver, url_of};
use crate::world::{World, ms};
use axum::http::Request;
use ironfield_protocol::api::{Cluster, Created, MatchStatus};
use ironfield_protocol::{GroupId, MatchId, NodeId};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};
use tokio::task::JoinSet;
use tokio::time::sleep;

/// What has been said of one match.
#[derive(Clone, Copy, Default)]
pub struct Told {
    pub turns: u32,
    pub has_ended: bool,
    pub is_archived: bool,
    is_seat_removed: bool,
}

#[derive(Default)]
pub struct History {
    pub matches: BTreeMap<MatchId, Told>,
    keys: BTreeMap<u32, MatchId>,
    has_decommissioned: bool,
    /// The groups of which two replicas were on machines that have been destroyed. Only they may lose anything.
    pub doomed: BTreeSet<GroupId>,
    pub destroyed: BTreeSet<NodeId>,
    pub force_closes_ordered: BTreeSet<GroupId>,
    pub are_keys_doomed: bool,
    pub ids_given: BTreeSet<NodeId>,
}

pub struct Answer {
    pub status: u16,
    pub body: bytes::Bytes,
}

impl Answer {
    pub fn json<T: DeserializeOwned>(&self) -> Option<T> {
        (200..300).contains(&self.status).then(|| serde_json::from_slice(&self.body).unwrap())
    }
}

/// Asks any host. The status is 0 if there is no answer.
pub async fn ask(world: &World, line: &str, key: Option<u32>, body: Value) -> Answer {
    ask_host(world, world.any_host(), line, key, body).await
}

pub async fn ask_host(
    world: &World,
    host: NodeId,
    line: &str,
    key: Option<u32>,
    body: Value,
) -> Answer {
    let (method, path) = line.split_once(' ').unwrap();
    let mut request = Request::builder().method(method).uri(url_of(host) + path);
    request = request.header("authorization", format!("Bearer {}", world.keys.api_key()));
    request = key.into_iter().fold(request, |it, key| it.header("idempotency-key", key));
    let response = deliver(world, host, request.body(body.to_string().into()).unwrap()).await;
    let (status, body) =
        response.map(|it| (it.status().as_u16(), it.into_body())).unwrap_or_default();
    let shown = String::from_utf8_lossy(if status < 300 { &[] } else { &body });
    world.note(format_args!("host {host} answers {line} with {status} {shown}"));
    world.count(if matches!(status, 0 | 503) {
        "requests that failed"
    } else {
        "requests answered"
    });
    Answer { status, body }
}

/// The clients run until the set is dropped.
pub fn start(world: &World, has_operator: bool) -> JoinSet<()> {
    let mut clients = JoinSet::new();
    for is_operator in [false, false, false, false, false, false, has_operator] {
        let world = world.clone();
        clients.spawn(async move {
            loop {
                sleep(ms(fastrand::u64(..if is_operator { 2000 } else { 400 }))).await;
                if is_operator {
                    act_as_operator(&world).await
                } else {
                    act_as_backend(&world).await
                }
            }
        });
    }
    clients
}

async fn act_as_backend(world: &World) {
    let known = fastrand::choice(Vec::from_iter(world.lock().history.matches.clone()));
    let Some((id, before)) = known.filter(|_| fastrand::u8(..25) > 0) else {
        return create(world).await;
    };
    let post = async |verb: &str, body| {
        ask(world, &format!("POST /v1/matches/{id}/{verb}"), None, body).await
    };
    let tell = |change: fn(&mut Told)| change(world.lock().history.matches.get_mut(&id).unwrap());
    let answer = match fastrand::u8(..20) {
        0 => {
            let answer = post("end", json!({})).await;
            answer.json::<MatchStatus>().inspect(|_| tell(|it| it.has_ended = true));
            answer
        }
        1 => {
            let answer = post("seats/0/remove", json!({})).await;
            answer.json::<MatchStatus>().inspect(|_| tell(|it| it.is_seat_removed = true));
            answer
        }
        2..5 => {
            let answer = post("passes", json!({ "seat": 0 })).await;
            let is_dead = before.is_seat_removed || before.is_archived;
            world.expect(answer.status != 200 || !is_dead, || {
                format!("a pass for a dead seat of {id}")
            });
            answer
        }
        5..12 => {
            let answer = post("passes", json!({ "spectators": 1 })).await;
            world.expect(answer.status != 200 || !before.is_archived, || {
                format!("a pass for the archived {id}")
            });
            answer
        }
        12 if before.has_ended => {
            ask(world, &format!("GET /v1/matches/{id}/replay"), None, Value::Null).await
        }
        _ => inspect(world, id, before).await,
    };
    world.expect(answer.status != 404, || format!("a false 404 for {id}: {:?}", answer.body));
}

/// Keys are drawn from a few, so many creates are retries.
async fn create(world: &World) {
    let key = fastrand::u32(..60);
    let spec = json!({ "seats": 3, "start_timeout_s": 0, "abandon_after_s": 3600 });
    let answer = ask(world, "POST /v1/matches", Some(key), json!({ "spec": spec })).await;
    let first = world.lock().history.keys.get(&key).copied();
    let is_sealed = answer.status == 409
        && first.is_none_or(|it| is_doomed(world, it))
        && !world.lock().history.doomed.is_empty();
    world.expect(matches!(answer.status, 0 | 201 | 503) || is_sealed, || {
        format!("a create failed for good: {:?}", answer.body)
    });
    let Some(Created { status: MatchStatus { id, .. }, .. }) = answer.json() else { return };
    let first = *world.lock().history.keys.entry(key).or_insert(id);
    let history_is_lost = world.lock().history.are_keys_doomed || is_doomed(world, first);
    world.expect(first == id || history_is_lost, || {
        format!("one key has made both {first} and {id}")
    });
    world.lock().history.matches.entry(id).or_default();
}

async fn inspect(world: &World, id: MatchId, before: Told) -> Answer {
    let answer = ask(world, &format!("GET /v1/matches/{id}"), None, Value::Null).await;
    if let Some(MatchStatus { room, replicas, cut_off, .. }) = answer.json() {
        let is_current = room.turns >= before.turns && room.phase.is_over() >= before.has_ended;
        let is_sealed = cut_off.is_some() && is_doomed(world, id);
        is_sealed.then(|| world.count("statuses of cut-offs"));
        world.expect(is_current && cut_off.is_none() || is_sealed, || {
            format!("a stale status of {id}: {room:?}")
        });
        replicas.is_empty().then(|| world.count("archived statuses"));
        let mut cell = world.lock();
        let is_archived = replicas.is_empty() && has_left_every_leader(cell.hosts.values(), id);
        let told = cell.history.matches.get_mut(&id).unwrap();
        told.turns = room.turns.max(told.turns);
        told.has_ended |= room.phase.is_over();
        told.is_archived |= is_archived;
    }
    answer
}

fn is_doomed(world: &World, id: MatchId) -> bool {
    world.lock().history.doomed.contains(&id.group())
}

/// The archive also answers for an ended match whose leader is out of reach. That one still takes spectators.
fn has_left_every_leader<'a>(
    mut hosts: impl Iterator<Item = &'a crate::host::Host>,
    id: MatchId,
) -> bool {
    hosts.all(|host| host.core.timeline(id).is_none())
}

async fn act_as_operator(world: &World) {
    let down = fastrand::choice(Vec::from_iter(world.lock().stopped.keys().copied()));
    // Two of the five may go: one by each way.
    let is_complete = {
        let cell = world.lock();
        cell.hosts.len() + cell.stopped.len() == crate::world::HOSTS.len()
    };
    match (fastrand::u8(..40), down) {
        (0, _) => {
            let line = format!("POST /v1/nodes/{}/decommission", world.any_host());
            let is_first = !std::mem::replace(&mut world.lock().history.has_decommissioned, true);
            if is_first {
                ask(world, &line, None, Value::Null).await;
            }
        }
        (1..25, Some(host)) if is_complete => {
            match ask(world, &format!("DELETE /v1/nodes/{host}"), None, Value::Null).await.status {
                200 => on_removed(world, host),
                409 => world.count("removals refused"),
                _ => {}
            }
        }
        _ => _ = passes_health(world).await,
    }
}

/// Checks that no group counts on a host that has been removed, and destroys its disk.
pub fn on_removed(world: &World, host: NodeId) {
    let mut cell = world.lock();
    let mut leaders = Vec::from_iter(
        cell.hosts.values().flat_map(|it| it.core.active_replicas()).filter(|it| it.leads),
    );
    leaders.sort_by_key(|it| it.log.last().term);
    let members = BTreeMap::from_iter(
        leaders.iter().map(|it| (it.group, it.log.committed_voters().contains(&host))),
    );
    let needing = members.into_iter().find(|it| it.1).map(|it| it.0);
    cell.stop(host, world.now());
    let is_news = cell.stopped.remove(&host).is_some();
    drop(cell);
    world.note(format_args!("host {host} has been removed"));
    is_news.then(|| world.count("hosts removed"));
    world.expect(needing.is_none(), || {
        format!("an unsafe removal: {needing:?} counts on host {host}")
    });
}

/// `health` may pass only if every host that was not removed runs, and reaches the others.
pub async fn passes_health(world: &World) -> bool {
    let changes = world.lock().changes;
    let cluster = ask(world, "GET /v1/cluster", None, Value::Null).await.json::<Cluster>();
    let Some(cluster) = cluster.inspect(|it| world.note(format_args!("{:?}", it.problems))) else {
        return false;
    };
    let cell = world.lock();
    let members = || cluster.nodes.iter().map(|it| it.info.id);
    let is_whole = members()
        .all(|a| members().all(|b| cell.hosts.get(&a).is_some_and(|it| cell.reaches(it.run, b))));
    let is_settled = cell.changes == changes;
    drop(cell);
    if cluster.problems.is_empty() {
        world.count("health passed");
        world.expect(is_whole || !is_settled, || "health passes in a broken cell".into());
    }
    cluster.problems.is_empty()
}

pub async fn await_health(world: &World) {
    for _ in 0..240 {
        if passes_health(world).await {
            return;
        }
        sleep(ms(500)).await;
    }
    world.expect(false, || "health does not pass in a calm cell".into());
}

/// In a calm cell, every match that was created has its status.
pub async fn check_every_match(world: &World) {
    let matches = world.lock().history.matches.clone();
    for (id, before) in matches {
        let mut status = 0;
        // A removed host gives no answer.
        while status == 0 {
            status = inspect(world, id, before).await.status;
        }
        world.expect(status == 200 || status == 409 && is_doomed(world, id), || {
            format!("a calm cell answers {status} for {id}")
        });
    }
}
