//! Pages of matches whose seats have often changed hands, and whose statuses are therefore long.

use crate::archive::{HASTY, end};
use crate::lab::{Lab, until};
use crate::openapi::Api;
use crate::player::play;
use ironfield_protocol::MatchId;
use ironfield_protocol::api::{Created, MatchStatus, PAGE_BYTES_MAX, Phase};
use serde_json::{Value, json};
use std::collections::BTreeSet;

const FORKS: usize = 90;

fn forks_of_a_long_history(lab: &Lab) -> BTreeSet<MatchId> {
    let api = lab.api(1);
    let spec = json!({ "seats": 8, "turn_hz": 60, "drop_after_s": 600, "snapshot_every_turns": 0 });
    let players = json!(["keeper", null, null, null, null, null, null, null]);
    let created = api.create("world", json!({ "spec": spec, "players": players }));
    let (id, keeper) = (created.status.id, play(&created.passes[0], true));
    api.status_once(id, |it| it.room.phase == Phase::Playing);
    std::thread::scope(|scope| {
        for seat in 1..8 {
            let api = lab.api(1);
            scope.spawn(move || {
                for round in 0..70 {
                    let (player, path) = (
                        format!("{seat}{round:063}"),
                        format!("POST /v1/matches/{id}/seats/{seat}"),
                    );
                    let body = json!({ "player": player }).to_string().into_bytes();
                    api.send(&format!("{path}/assign"), Some(&player), body).bytes();
                    api.call(&format!("{path}/remove")).bytes();
                }
            });
        }
    });
    end(&api, id);
    keeper.join().unwrap();
    let patient =
        json!({ "label": "fork", "spec": { "start_timeout_s": 600, "abandon_after_s": 600 } });
    let fork = |_| api.post(&format!("/v1/matches/{id}/fork"), patient.clone()).json::<Created>();
    (0..FORKS).map(fork).map(|it| it.status.id).collect()
}

/// The forks among a page's statuses, which must be within `pages` pages' bytes, but for the last.
fn forks_in(statuses: impl Iterator<Item = Value>, pages: usize) -> Vec<MatchId> {
    let statuses =
        Vec::from_iter(statuses.map(|it| serde_json::from_value::<MatchStatus>(it).unwrap()));
    let bytes: usize = statuses.iter().rev().skip(1).map(MatchStatus::packed_bytes).sum();
    assert!(bytes < pages * PAGE_BYTES_MAX, "a page has {bytes} bytes");
    statuses.iter().filter(|it| it.label == "fork").map(|it| it.id).collect()
}

/// Follows `next` through a listing or a search.
fn read_all(api: &Api, path: &str, parameter: &str) -> Option<BTreeSet<MatchId>> {
    let (mut found, mut next) = (BTreeSet::new(), String::new());
    loop {
        let page: Value = api.try_get(&format!("{path}{next}"))?;
        found.extend(forks_in(page["matches"].as_array()?.iter().cloned(), 1));
        let Some(text) = page["next"].as_str() else { return Some(found) };
        next = format!("&{parameter}={text}");
    }
}

#[test]
fn listings_searches_and_the_feed_end_their_pages_by_bytes_and_miss_nothing() {
    let lab = Lab::new(false).with_cell(HASTY);
    let api = lab.api(1);
    let forks = forks_of_a_long_history(&lab);
    let one = api.status_once(*forks.first().unwrap(), |_| true).packed_bytes();
    assert!(FORKS * one > 3 * PAGE_BYTES_MAX, "a status has only {one} bytes");

    for (path, parameter) in
        [("/v1/matches?limit=1000", "after"), ("/v1/search?label=fork&limit=200", "cursor")]
    {
        until(path, || read_all(&api, path, parameter).filter(|it| *it == forks));
    }
    forks.iter().for_each(|&id| _ = end(&api, id));
    let (mut found, mut cursor) = (BTreeSet::new(), String::new());
    until("the feed has them all", || {
        let page: Value = api.try_get(&format!("/v1/feed?cursor={cursor}"))?;
        found.extend(forks_in(page["events"].as_array()?.iter().map(|it| it["status"].clone()), 2));
        cursor = page["cursor"].as_str()?.into();
        (found == forks).then_some(())
    });
}
