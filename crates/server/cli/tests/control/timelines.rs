//! A timeline is never denied while its match is live, and any node of the cluster gives its findings.

use crate::cells::{await_cells, init, join, start_etcd};
use crate::lab::{Lab, until};
use ironfield_client::{Client, Options};
use ironfield_protocol::timeline::{FindingKind, TimelineReport};
use serde_json::json;
use std::time::Duration;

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
fn another_cells_gateway_names_a_player_who_went_and_one_who_never_came_also_from_the_archive() {
    let mut lab = Lab::new(false);
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let _etcd = start_etcd(&lab, "etcd", ports);
    [11, 12, 13, 21, 22, 23].into_iter().for_each(|id| join(&mut lab, id, "host", ports[0]));
    join(&mut lab, 24, "gateway", ports[0]);
    init(&lab, 11);
    await_cells(&lab, 24, 2);
    let api = lab.api(24);
    let spec = json!({ "start_timeout_s": 0, "drop_after_s": 4, "abandon_after_s": 3600 });
    let created = api.create("far", json!({ "cell": 1, "spec": spec, "players": ["ann", "bob"] }));
    let id = created.status.id;
    let mut ann = Client::connect(created.passes[0].clone(), Options::default()).unwrap();
    until("Ann has played", || {
        ann.wait(Duration::from_millis(50));
        while ann.next_request().is_some() {}
        let report = api.try_get::<TimelineReport>(&format!("/v1/matches/{id}/timeline"))?;
        (report.seats[0].minutes > 0).then_some(())
    });
    drop(ann);

    let await_findings = || {
        until("both are named", || {
            let report = api.try_get::<TimelineReport>(&format!("/v1/matches/{id}/timeline"))?;
            let of =
                |name| report.findings.iter().filter(move |it| it.player.as_deref() == Some(name));
            of("ann").find(|it| it.dropped_unix_ms.is_some())?;
            of("bob").find(|it| it.kind == FindingKind::NeverCame).map(drop)
        })
    };
    await_findings();
    api.call(&format!("POST /v1/matches/{id}/end")).bytes();
    api.status_once(id, |status| status.leader.is_none());
    await_findings();
}

#[test]
fn a_timeline_of_format_3_takes_its_players_from_the_status() {
    let lab = Lab::new(false).with_cell("--format-max=3 --linger-s 0.2");
    let api = lab.api(1);
    let spec = json!({ "start_timeout_s": 0, "abandon_after_s": 3600 });
    let id = api.create("old", json!({ "spec": spec, "players": ["ann", "bob"] })).status.id;
    api.status_once(id, |status| status.room.turns > 0);
    api.call(&format!("POST /v1/matches/{id}/end")).bytes();
    api.status_once(id, |status| status.leader.is_none());
    let path = format!("/v1/matches/{id}/timeline");
    let report = until("it is answered", || api.try_get::<TimelineReport>(&path));
    let absent = report.findings.into_iter().filter(|it| it.kind == FindingKind::NeverCame);
    assert_eq!(Vec::from_iter(absent.filter_map(|it| it.player)), ["ann", "bob"]);
}
