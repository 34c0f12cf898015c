//! A cell is given up while its matches are live, on real processes. Cell 2 is the lost one, and cell 1 its heir.

use crate::archive::{replay, result_of};
use crate::lab::{Lab, until};
use crate::openapi::Api;
use crate::retirement::two_cells;
use crate::saves::{Game, post};
use ironfield_core_host::{Piece, PieceName};
use ironfield_protocol::api::{Created, FeedEvent, FeedPage, MatchStatus, ProblemCode};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Replay};
use ironfield_protocol::{CellId, MatchId};
use serde_json::json;

const LOST: [u32; 3] = [21, 22, 23];

fn restart_lost_cell(lab: &mut Lab, change: impl Fn(&mut Vec<String>)) {
    for id in LOST {
        lab.kill(id);
        change(&mut lab.server(id).arguments);
        lab.start(id);
    }
}

fn create_running(api: &Api, key: &str) -> MatchId {
    let spec = json!({ "start_timeout_s": 0, "abandon_after_s": 3600 });
    api.create(key, json!({ "cell": 2, "spec": spec })).status.id
}

/// Waits until the store has a list in which the match has this many turns, and the segments that hold them. A new leader
/// stores its list before it has caught up with the segments.
fn await_copy(lab: &Lab, id: MatchId, turns: u32) {
    let folder = lab.store.objects().join(format!("live/2/{}", id.group()));
    until("the match is copied", || {
        let files = std::fs::read_dir(&folder).ok()?.flatten();
        let names =
            Vec::from_iter(files.filter_map(|it| PieceName::parse(it.file_name().to_str()?)));
        let name = *names.iter().max()?;
        let file = std::fs::read(folder.join(name.to_string())).ok()?;
        let list = Piece::decode(id.group(), name, &file).unwrap()?.list;
        let listed = list.iter().find(|it| it.status.id == id && it.turns >= turns)?;
        let is_stored = |&segment| names.iter().any(|it| it.segment == Some(segment));
        listed.segments.iter().all(is_stored).then_some(())
    });
}

/// Reads the lost cell's feed from `cursor`, until a wanted event has come and the reader has caught up.
fn feed(api: &Api, cursor: &mut String, wanted: impl Fn(&FeedEvent) -> bool) -> Vec<FeedEvent> {
    let mut events = Vec::new();
    until("the feed has the event", || {
        let page: FeedPage =
            api.try_get(&format!("/v1/feed?cell=2&cut_off=true&sealed=true&cursor={cursor}"))?;
        let is_done = page.events.is_empty() && events.iter().any(&wanted);
        *cursor = page.cursor;
        events.extend(page.events);
        is_done.then_some(())
    });
    events
}

fn is_about_the_cell(event: &FeedEvent) -> bool {
    matches!(event, FeedEvent::Sealed { id_prefix, .. } if id_prefix == "0002")
}

fn only_cut_off(events: &[FeedEvent], id: MatchId) -> MatchStatus {
    let found = Vec::from_iter(events.iter().filter_map(|event| match event {
        FeedEvent::CutOff { status } if status.id == id => Some(status),
        _ => None,
    }));
    assert!(found.len() == 1 && found[0].is_sealed(), "{found:?}");
    found[0].clone()
}

fn turns_of(api: &Api, id: MatchId) -> Replay {
    Replay::read(&replay(api, id), BODY_BYTES_MAX).unwrap()
}

#[test]
fn a_lost_cells_matches_are_cut_off_once_and_play_on_in_another() {
    let (mut lab, _etcd) = two_cells("");
    restart_lost_cell(&mut lab, |it| it.push("--compact-every-s=1".into()));
    let api = lab.api(11);
    let id = Game::begin(&api, Some(2)).id;
    let saved: MatchStatus = post(&api, id, "save", None, json!({})).json();
    let child: Created = post(&api, id, "fork", Some("child"), json!({ "cell": 2 })).json();
    let ended = create_running(&api, "ended");
    let result = post(&api, ended, "end", None, json!({})).json::<MatchStatus>().result;
    feed(&api, &mut String::new(), result_of(ended));
    let turns = api.status_once(id, |it| it.room.turns > saved.room.turns + 100).room.turns;
    await_copy(&lab, id, turns);
    await_copy(&lab, child.status.id, child.status.room.turns);
    LOST.into_iter().for_each(|host| lab.switch(host, "archive_down on"));
    let young = create_running(&api, "young");
    LOST.into_iter().for_each(|host| lab.kill(host));

    // Until its heir has read the store, nothing is said of a match.
    [11, 12, 13].into_iter().for_each(|host| lab.switch(host, "archive_down on"));
    lab.run_ok(11, "admin retire-cell 2 --accept-loss");
    assert_eq!(api.unchecked(&format!("GET /v1/matches/{id}"), None, vec![]).unwrap().status, 503);
    [11, 12, 13].into_iter().for_each(|host| lab.switch(host, "archive_down off"));
    let events = feed(&api, &mut String::new(), is_about_the_cell);

    let status = only_cut_off(&events, id);
    assert!(status.room.turns >= turns);
    assert_eq!(api.status_once(id, |_| true), status);
    assert_eq!(only_cut_off(&events, child.status.id).parent, child.status.parent);
    assert_eq!(api.status_once(ended, |it| it.cut_off.is_none()).result, result);
    for verb in ["GET /", "GET /replay", "GET /timeline", "GET /forks", "POST /end", "POST /fork"] {
        let (method, path) = verb.split_once(' ').unwrap();
        let line = format!("{method} /v1/matches/{young}{}", path.trim_end_matches('/'));
        let body = if path == "/fork" { "{}" } else { "" };
        until(&line, || api.try_send(&line, None, body.into()).filter(|it| it.status != 503))
            .assert_refused(409, ProblemCode::Conflict, "cell 2 was lost");
    }

    let kept = turns_of(&api, id);
    assert_eq!(kept.turn_count(), status.room.turns);
    post(&api, id, "fork", None, json!({})).assert_refused(400, ProblemCode::BadRequest, "players");
    let body = json!({ "players": ["ann", "bob"] });
    let fork: Created = post(&api, id, "fork", Some("again"), body).json();
    assert_eq!(fork.status.id.cell(), CellId(1));
    let snapshot = status.archived_snapshots.last().unwrap().claim.turn;
    let whole = Game::join(&fork).play_out(&api, Some(snapshot));
    assert!(whole.framed().starts_with(kept.framed()));

    // They are kept for this long, in case their cell still runs.
    std::thread::sleep(std::time::Duration::from_secs(100));
    let folder = lab.store.objects().join("live/2");
    until("the copies are deleted", || (!folder.exists()).then_some(()));
}

#[test]
fn a_cell_that_was_only_cut_off_plays_on_and_its_result_outranks_the_cut_off() {
    let (mut lab, _etcd) = two_cells("");
    let (api, old) = (lab.api(11), lab.api(21));
    let id = create_running(&api, "both");
    let nowhere = format!("http://{}", lab.ports.claim().unwrap());
    restart_lost_cell(&mut lab, |arguments| {
        let at = arguments.iter().position(|it| it == "--etcd").unwrap();
        arguments[at + 1] = nowhere.clone();
        arguments.push("--compact-every-s=1".into());
    });
    await_copy(&lab, id, 20);

    // It is silent only while it is given up, so it goes on copying during the rescue.
    LOST.into_iter().for_each(|host| lab.signal(host, libc::SIGSTOP));
    [11, 12, 13].into_iter().for_each(|host| lab.switch(host, "archive_down on"));
    lab.run_ok(11, "admin retire-cell 2 --accept-loss");
    LOST.into_iter().for_each(|host| lab.signal(host, libc::SIGCONT));
    await_copy(&lab, id, old.status_once(id, |_| true).room.turns + 10);
    [11, 12, 13].into_iter().for_each(|host| lab.switch(host, "archive_down off"));
    let mut cursor = String::new();
    let cut = only_cut_off(&feed(&api, &mut cursor, is_about_the_cell), id);
    let body = json!({ "players": [], "turns": cut.room.turns });
    let fork: Created = post(&api, id, "fork", Some("new"), body).json();
    let fork = fork.status.id;
    post(&api, fork, "inputs", Some("ff"), json!({ "payload": "ff" })).bytes();
    let kept = turns_of(&api, id);

    old.status_once(id, |it| it.room.turns > kept.turn_count() + 10);
    let ended: MatchStatus = post(&old, id, "end", None, json!({})).json();
    let later = feed(&api, &mut cursor, result_of(id));
    assert!(later.iter().all(result_of(id)), "{later:?}");
    assert_eq!(api.status_once(id, |it| it.cut_off.is_none()).result, ended.result);
    post(&api, fork, "end", None, json!({})).bytes();
    let (first, second) = (turns_of(&api, id), turns_of(&api, fork));
    let common = Vec::from_iter(kept.turns().take(cut.room.turns as usize).map(|it| it.link()));
    assert!(first.is_complete() && first.framed().starts_with(kept.framed()));
    assert!(second.turns().map(|it| it.link()).take(common.len()).eq(common));
    assert_ne!(first.link(), second.link());
}

/// Leaves a force-close with only what the disks have. Call it once the group has stopped.
pub fn lose_live_copies(objects: &std::path::Path) {
    let copies = objects.join("live");
    assert!(std::fs::remove_dir_all(&copies).is_ok() || !copies.exists());
}
