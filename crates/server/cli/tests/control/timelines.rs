//! A timeline is never denied while its match is live, and never goes back once that is archived.

use crate::lab::{Lab, until};
use crate::player::play;
use ironfield_protocol::api::ProblemCode;
use serde_json::{Value, json};

#[test]
fn a_live_matchs_timeline_is_not_denied_while_its_hosts_restart() {
    let mut lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let spec = json!({ "start_timeout_s": 0, "abandon_after_s": 3600 });
    let id = api.create("live", json!({ "spec": spec })).status.id;
    let line = format!("GET /v1/matches/{id}/timeline");
    for _ in 0..3 {
        (1..=3).for_each(|host| lab.kill(host));
        let (api, line) = (lab.api(1), line.clone());
        let asker = std::thread::spawn(move || {
            let ask = || api.try_send(&line, None, vec![]).filter(|it| it.status != 503);
            // The hosts recover within moments of hearing each other, so this hardly pauses.
            until("the timeline is answered", || (0..200).find_map(|_| ask())).status
        });
        (1..=3).for_each(|host| lab.start(host));
        assert_eq!(asker.join().unwrap(), 200);
    }
}

#[test]
fn a_cell_in_format_1_says_why_a_live_match_has_no_timeline() {
    let lab = Lab::new(false).with_cell("--format-max=1");
    let api = lab.api(1);
    let id = api.create_running("old");
    let answer = api.call(&format!("GET /v1/matches/{id}/timeline"));
    answer.assert_refused(409, ProblemCode::Conflict, "format 2");
}

#[test]
fn a_follower_that_is_cut_off_does_not_replace_an_archived_timeline() {
    let lab = Lab::new(false).with_cell("--linger-s=1");
    let api = lab.api(1);
    let created = api.create("duel", json!({ "spec": { "seats": 2 } }));
    let id = created.status.id;
    let mut passes = created.passes;
    passes.iter_mut().for_each(|pass| pass.edges.retain(|edge| edge.node.0 != 3));
    let players = Vec::from_iter(passes.iter().map(|pass| play(pass, true)));
    let path = format!("/v1/matches/{id}/timeline");
    let last_sample = || {
        let timeline: Value = api.try_get(&path)?;
        let connections = timeline["seats"][0]["connections"].as_array()?;
        connections.iter().filter_map(|it| it["until_unix_ms"].as_u64()).max()
    };
    let sample_after = |ms| until("a sample comes", || last_sample().filter(|&it| it > ms));
    // Host 3 has had the first by the time of the second.
    sample_after(sample_after(0));

    lab.switch(3, "isolate_peers on");
    let shown = sample_after(sample_after(0));
    let end = || api.try_send(&format!("POST /v1/matches/{id}/end"), None, vec![]);
    until("the match is ended", || end().filter(|it| it.status != 503)).bytes();
    players.into_iter().for_each(|player| drop(player.join().unwrap()));
    api.status_once(id, |status| status.replicas.is_empty());
    // The other follower releases the match a moment after its leader, and nothing shows when.
    for _ in 0..40 {
        assert!(sample_after(0) >= shown);
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
}
