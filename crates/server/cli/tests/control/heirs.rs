//! Which cell may succeed a lost one, and what cells in different formats say of each other's matches.

use crate::archive_place::restart;
use crate::cells::{await_cells, init, start_etcd};
use crate::lab::{Lab, text, until};
use crate::retirement::two_cells;
use crate::saves::post;
use crate::upgrades::await_format;
use ironfield_loadtest::cluster::ChildGuard;
use ironfield_protocol::format::Format;
use serde_json::{Value, json};

const LOST: [u32; 3] = [21, 22, 23];

/// Cell 2 moves from the store of cell 1 to that of cell 3, and is then lost.
fn lose_a_cell_that_has_moved() -> (Lab, ChildGuard) {
    let mut lab = Lab::new(false);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let etcd = start_etcd(&lab, "etcd", ports);
    let [old, new] = ["old", "new"].map(|it| format!("{}/{it}", lab.store.url()));
    lab.store.restart().unwrap();
    for id in [11, 12, 13, 21, 22, 23, 31, 32, 33] {
        let (cell, archive) = (id / 10, if id > 30 { &new } else { &old });
        lab.plan(
            id,
            "host",
            &format!("--etcd http://{} --cell {cell} --archive={archive}", ports[0]),
        );
        lab.start(id);
    }
    init(&lab, 11);
    [11, 21, 31].into_iter().for_each(|id| await_cells(&lab, id, 3));
    let last_mark = |lab: &Lab, prefix: &str| {
        let entries = |it| std::fs::read_dir(it).into_iter().flatten().flatten();
        let foundings = entries(lab.store.objects().join(prefix).join("witness/2"));
        let marks = foundings.flat_map(|it| entries(it.path()));
        marks.filter_map(|it| it.metadata().ok()?.modified().ok()).max()
    };
    until("the old store is used", || last_mark(&lab, "old"));
    LOST.into_iter().for_each(|host| restart(&mut lab, host, &new));
    until("it is accepted", || lab.run(21, "admin accept-archive").status.success().then_some(()));
    // A match that plays keeps the marks rising. A store's dates are whole seconds.
    lab.api(21).create("live", json!({ "cell": 2, "spec": { "start_timeout_s": 0 } }));
    until("the new store is used", || {
        let later = last_mark(&lab, "new")?.duration_since(last_mark(&lab, "old")?).ok()?;
        (later.as_secs() > 1).then_some(())
    });
    LOST.into_iter().for_each(|host| lab.kill(host));
    (lab, etcd)
}

#[test]
fn a_cell_that_has_only_the_store_which_the_lost_one_has_left_is_not_its_heir() {
    let (lab, _etcd) = lose_a_cell_that_has_moved();
    let await_refusal = |words: &str| {
        until(words, || {
            let output = lab.run(11, "admin retire-cell 2 --accept-loss");
            assert!(!output.status.success(), "the wrong cell has taken the order");
            text(&output).contains(words).then_some(())
        })
    };
    await_refusal("ask a node of cell 3");
    [11, 12, 13].into_iter().for_each(|host| lab.switch(host, "archive_down on"));
    await_refusal("cell 1 cannot read its store");
    until("the right cell takes the order", || {
        lab.run(31, "admin retire-cell 2 --accept-loss").status.success().then_some(())
    });
}

/// The known issue `archive-misses-a-late-change`.
#[test]
#[should_panic(expected = "the wrong cell has taken the order")]
fn a_cell_with_the_store_that_the_lost_one_has_left_is_not_its_heir_though_no_other_answers() {
    let (mut lab, _etcd) = lose_a_cell_that_has_moved();
    [31, 32, 33].into_iter().for_each(|host| lab.kill(host));
    let output = until("a verdict", || {
        let output = lab.run(11, "admin retire-cell 2 --accept-loss");
        (output.status.success() || text(&output).contains("does not share")).then_some(output)
    });
    assert!(!output.status.success(), "the wrong cell has taken the order");
}

#[test]
fn a_node_held_at_format_3_shows_all_of_a_newer_cells_match_and_is_closed_from_that_cell() {
    let (lab, _etcd) = two_cells("--format-max=3");
    await_format(&lab, LOST.into_iter(), Format::NEWEST);
    let (held, own) = (lab.api(11), lab.api(21));
    let body = json!({ "cell": 2, "spec": { "start_timeout_s": 0 }, "players": ["ann", "bob"] });
    let id = own.create("substituted", body).status.id;
    post(&own, id, "seats/1/reissue", Some("max"), json!({ "player": "max" })).bytes();
    post(&own, id, "end", None, json!({})).bytes();
    own.status_once(id, |it| it.replicas.is_empty());
    for (path, part) in
        [(format!("matches/{id}/timeline"), "/seats"), ("search?cell=2".into(), "/matches/0/room")]
    {
        let [far, near] = [&held, &own].map(|api| {
            until(&path, || api.try_get::<Value>(&format!("/v1/{path}"))?.pointer(part).cloned())
        });
        assert_eq!(far, near);
    }

    let close = |flag| lab.run(21, &format!("admin close-cell 1 {flag}"));
    until("it waits for the keys", || text(&close("")).contains("format 4").then_some(()));
    until("it is closed", || close("--forget-keys").status.success().then_some(()));
}
