//! Matches that no disk or archive has, and that get no 404 because their group has had a hold or a seal.

use crate::archive::{HASTY, replay};
use crate::lab::{Lab, until};
use crate::openapi::{Answer, Api};
use crate::saves::post;
use ironfield_protocol::MatchId;
use ironfield_protocol::api::{Created, ProblemCode};
use ironfield_server_net::keys::Scope;
use serde_json::json;

fn get(api: &Api, id: MatchId, part: &str) -> Option<Answer> {
    api.try_send(&format!("GET /v1/matches/{id}{part}"), None, vec![])
}

fn says(answer: Option<Answer>, words: &str) -> bool {
    answer.is_some_and(|it| String::from_utf8_lossy(&it.body).contains(words))
}

const MAY_BE_LOST: &str = "from before it was created";

/// A cell after a power cut, and an id that its group can therefore not deny.
fn with_an_id_that_may_be_lost() -> (Lab, MatchId) {
    let mut lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let lobby = api.create("lobby", json!({ "spec": { "start_timeout_s": 600 } })).status.id;
    (1..=3).for_each(|host| lab.kill(host));
    lab.markers.lose().unwrap();
    (1..=3).for_each(|host| lab.start(host));
    let mut ids = (1..).map(|number| MatchId::new(lobby.cell(), lobby.group(), number));
    let may_be_lost = |&id: &MatchId| says(get(&api, id, ""), MAY_BE_LOST);
    (lab, until("an id is not denied", || ids.next().filter(may_be_lost)))
}

#[test]
fn a_match_that_may_be_lost_gets_a_final_answer_but_only_from_the_store() {
    let (lab, id) = with_an_id_that_may_be_lost();
    let api = lab.api(1);
    for part in ["", "/replay", "/timeline", "/forks", "/divergences/0"] {
        let answer = until("it is answered", || get(&api, id, part).filter(|it| it.status != 503));
        answer.assert_refused(409, ProblemCode::Conflict, MAY_BE_LOST);
    }
    lab.store.kill();
    assert_eq!(get(&api, id, "").unwrap().status, 503);
}

#[test]
fn a_leader_is_not_asked_again_and_again_for_a_replay_that_it_says_may_be_lost() {
    let (lab, unknown) = with_an_id_that_may_be_lost();
    let api = lab.api(1);
    let may_be_lost = |id, part| says(get(&api, id, part), MAY_BE_LOST);

    // Each question to a leader is an entry in its log.
    let logged = || lab.metric(1, "ironfield_log_bytes_total");
    let cost = |part, times| {
        let before = logged()?;
        (0..times).all(|_| may_be_lost(unknown, part)).then_some(logged()? - before)
    };
    until("its replay costs less than four of its statuses", || {
        (cost("/replay", 1)? < cost("", 4)?).then_some(())
    });
}

#[test]
fn a_read_only_key_gets_the_replay_of_a_fork_whose_parent_was_lost_in_a_seal() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let (api, reader) = (lab.api(1), crate::scopes::client(&lab, Scope::ReadOnly));
    let groups = ["a", "b", "c"].map(|key| api.create_running(key).group());
    lab.await_members(3, 3);
    lab.kill(3);
    let mut matches = (0..).map(|key: u32| api.create_running(&key.to_string()));
    let parent = until("host 3 has missed a match of a group that it knows", || {
        matches.next().filter(|id| groups.contains(&id.group()))
    });
    api.status_once(parent, |it| it.room.turns > 0);
    let fork = post(&api, parent, "fork", Some("fork"), json!({})).json::<Created>().status.id;
    post(&api, fork, "end", None, json!({})).bytes();
    api.status_once(fork, |it| it.replicas.is_empty());
    let whole = replay(&api, fork);

    (1..=2).for_each(|host| lab.kill(host));
    (1..=2).for_each(|host| std::fs::remove_dir_all(lab.path(&format!("data-{host}"))).unwrap());
    (1..=3).for_each(|host| lab.start(host));
    lab.await_problem(3, &format!("accept-damage {}", parent.group()));
    crate::lost_cells::lose_live_copies(&lab.store.objects());
    until("the parent is given up", || {
        lab.run(3, "admin accept-damage --all --yes");
        says(get(&api, parent, ""), "group was sealed").then_some(())
    });
    let is_final = |answer: &Answer| answer.status != 503;
    let answer = until("it is answered", || get(&reader, fork, "/replay").filter(is_final));
    assert_eq!(answer.bytes(), whole);
}
