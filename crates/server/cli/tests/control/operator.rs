use crate::lab::{BINARY, Lab, root, text, tool, until};
use crate::openapi::Api;
use crate::player::play;
use ironfield_protocol::NodeId;
use ironfield_protocol::api::{Cluster, FeedEvent, FeedPage, MatchPage, Pass};
use serde_json::{Value, json};
use std::fs;
use std::process::Command;

#[test]
fn a_host_is_replaced_under_a_running_match() {
    let mut lab = Lab::new(false).with_cell("");
    let created = lab.api(1).create("k", json!({ "spec": { "turn_hz": 50 } }));
    let (id, old) = (created.status.id, created.status.leader.unwrap().0);
    let players: Vec<_> = created.passes.iter().map(|pass| play(pass, true)).collect();
    let other = old % 3 + 1;
    lab.plan(4, "host", &lab.as_peer(other));
    lab.start(4);
    lab.await_members(old, 4);

    lab.signal(old, libc::SIGTERM);
    let exit = until("it has drained", || lab.server(old).process.as_mut()?.0.try_wait().unwrap());
    assert!(exit.success());
    let health = lab.run(4, "admin health");
    assert!(
        !health.status.success() && text(&health).contains(&format!("Host {old} does not answer"))
    );
    assert!(text(&health).contains("does not answer. [NodeDown]\n"), "{}", text(&health));
    let all = text(&lab.run(4, "admin health --all"));
    assert!(all.contains(&format!("Cell 0: Host {old} does not answer. [NodeDown]\n")), "{all}");
    assert!(text(&lab.run(4, &format!("admin remove {old}"))).contains("still count on"));
    lab.run_ok(4, &format!("admin give-up {old}"));
    let api = lab.api(4);
    api.status_once(id, |status| {
        status.replicas.contains(&NodeId(4)) && !status.replicas.contains(&NodeId(old))
    });
    until("it can be removed", || {
        lab.run(4, &format!("admin remove {old}")).status.success().then_some(())
    });

    // This host's own list of peers still names the old one.
    lab.await_members(other, 3);
    lab.kill(other);
    lab.start(other);
    lab.await_members(other, 3);
    api.call(&format!("POST /v1/matches/{id}/end")).bytes();
    let hashes: Vec<_> = players.into_iter().map(|player| player.join().unwrap().hash()).collect();
    assert_eq!(hashes[0], hashes[1]);
}

#[test]
fn a_group_that_waits_for_a_lost_disk_says_so_and_goes_on_when_told() {
    let mut lab = Lab::new(false).with_cell("");
    let id = lab.api(1).create_running("k");
    let turns = lab.api(1).status_once(id, |status| status.room.turns > 20).room.turns;
    cut_power(&mut lab);
    until("health names the host", || {
        let health = text(&lab.run(1, "admin health"));
        (health.contains("admin accept-loss 3") && health.matches("accept-loss").count() == 1)
            .then_some(())
    });
    lab.run_ok(1, "admin accept-loss 3");
    let turns = lab.api(2).status_once(id, |status| status.room.turns > turns + 20).room.turns;

    assert!(text(&lab.run(1, "admin drain 2")).contains("would lose their majority"));
    cut_power(&mut lab);
    lab.api(2).status_once(id, |status| status.room.turns > turns + 20);
}

#[test]
fn a_match_that_a_reboot_beside_a_dead_host_stops_goes_on_after_either_remedy_that_health_names() {
    let remedies: [fn(&mut Lab); 2] =
        [|lab| lab.start(3), |lab| drop(lab.run_ok(1, "admin accept-loss 3"))];
    for remedy in remedies {
        let mut lab = Lab::new(false).with_cell("");
        let id = lab.api(1).create_running("k");
        lab.await_members(1, 3);
        lab.kill(3);
        let turns = lab.api(1).status_once(id, |_| true).room.turns;
        lab.api(1).status_once(id, |status| status.room.turns > turns + 20);
        lab.kill(2);
        lab.markers.lose_that_of(NodeId(2)).unwrap();
        lab.start(2);
        lab.await_problem(
            1,
            "Start it; or, if its disk is gone for good, run `ironfield admin accept-loss 3`",
        );

        remedy(&mut lab);

        let turns = lab.api(2).status_once(id, |_| true).room.turns;
        lab.api(2).status_once(id, |status| status.room.turns > turns + 20);
    }
}

#[test]
fn a_match_whose_other_two_hosts_are_lost_is_cut_off_and_the_feed_says_so() {
    let mut lab = Lab::new(false).with_cell("");
    let id = lab.api(1).create_running("k");
    until("all is well", || lab.run(1, "admin health").status.success().then_some(()));
    for spare in [4, 5] {
        lab.plan(spare, "host", &lab.as_peer(1));
        lab.start(spare);
    }
    [1, 4, 5].into_iter().for_each(|host| lab.await_members(host, 5));
    let turns = lab.api(1).status_once(id, |_| true).room.turns;

    [2, 3].into_iter().for_each(|host| lab.kill(host));
    [2, 3].into_iter().for_each(|host| drop(lab.run_ok(1, &format!("admin accept-loss {host}"))));

    lab.await_problem(4, &format!("accept-damage {}", id.group()));
    lab.run_ok(4, "admin accept-damage --all --yes");

    let api = lab.api(4);
    let status = api.status_once(id, |status| status.cut_off.is_some());
    assert!(status.room.turns + 2 >= turns);
    until("the feed tells of it", || {
        let page = api.call("GET /v1/feed?cut_off=true");
        let page: FeedPage = serde_json::from_slice(&page.body).ok()?;
        let is_told =
            |it: &FeedEvent| matches!(it, FeedEvent::CutOff { status, .. } if status.id == id);
        page.events.iter().any(is_told).then_some(())
    });
    // The idempotency keys were on the same three hosts, and the one that is left has handed them on.
    assert_eq!(api.create_running("k"), id);
    assert_ne!(api.create_running("another key"), id);
    until("it can be removed", || lab.run(4, "admin remove 2").status.success().then_some(()));
}

/// Hosts 1 and 2 come back from a power cut, which leaves them no proof that their disks are
/// current.
fn cut_power(lab: &mut Lab) {
    (1..=3).for_each(|host| lab.kill(host));
    lab.markers.lose().unwrap();
    (1..=2).for_each(|host| lab.start(host));
}

#[test]
fn every_key_is_rotated_under_a_running_cluster() {
    let lab = Lab::new(true).with_cell("");
    let (before, id) = (lab.api(1), lab.api(1).create_running("k"));
    for step in ["add", "use", "retire"] {
        let reloads = |host| {
            let log = fs::read_to_string(lab.path(&format!("node-{host}.log"))).unwrap();
            log.matches("reloaded the keys").count()
        };
        for kind in ["authority", "ticket", "api"] {
            let seen = [1, 2, 3].map(reloads);
            lab.run_ok(1, &format!("keys rotate keys {kind} {step}"));
            until("all have reloaded", || (1..=3).all(|h| reloads(h) > seen[h - 1]).then_some(()));
        }
        lab.keys.reload().unwrap();
        lab.await_members(2, 3);
    }
    lab.api(3).status_once(id, |_| true);
    let with_old_key = Api::new(&lab.url(1), &before.key, &lab.keys.trust());
    assert_eq!(with_old_key.call("GET /v1/cluster").status, 401);
}

#[test]
fn prometheus_accepts_the_metrics_and_the_alerts_and_dashboard_use_only_real_ones() {
    let mut lab = Lab::new(false).with_cell("");
    let etcd = format!("--etcd=http://{}", lab.ports.claim().unwrap());
    lab.kill(1);
    lab.server(1).arguments.push(etcd);
    lab.start(1);
    let api = lab.api(1);
    api.create("k", json!({ "cell": 0 }));
    let deployed = |name| fs::read_to_string(root().join("deploy").join(name)).unwrap();
    let used = deployed("alerts.yml") + &deployed("grafana.json");
    let words = used.split(|c: char| !c.is_ascii_alphanumeric() && c != '_' && c != ':');
    for recorded in words.clone().filter(|word| word.contains(":ironfield_")) {
        assert!(used.contains(&format!("- record: {recorded}\n")), "no rule records {recorded}");
    }
    let names: Vec<_> =
        words.filter(|w| w.starts_with("ironfield_") || w.starts_with("process_")).collect();
    let metrics = until("every metric in use is served", || {
        let metrics = String::from_utf8(api.call("GET /metrics").bytes()).unwrap();
        let is_served =
            |name: &&str| metrics.lines().any(|line| line.split([' ', '{']).next() == Some(name));
        names.iter().all(is_served).then_some(metrics)
    });
    fs::write(lab.path("metrics"), metrics).unwrap();

    let dashboard: Value = serde_json::from_str(&deployed("grafana.json")).unwrap();
    let rule = |panel: &Value| {
        let query = panel["targets"][0]["expr"].as_str().unwrap().replace("$__rate_interval", "1m");
        json!({ "record": format!("panel{}", panel["id"]), "expr": query })
    };
    let rules: Vec<_> = dashboard["panels"].as_array().unwrap().iter().map(rule).collect();
    let rules = json!({ "groups": [{ "name": "dashboard", "rules": rules }] });
    fs::write(lab.path("panels.yml"), rules.to_string()).unwrap();

    let checks = [
        tool("promtool")
            .args(["check", "metrics"])
            .stdin(fs::File::open(lab.path("metrics")).unwrap())
            .output(),
        tool("promtool")
            .args(["check", "rules"])
            .arg(root().join("deploy/alerts.yml"))
            .arg(lab.path("panels.yml"))
            .output(),
        tool("promtool")
            .args(["test", "rules"])
            .arg(root().join("crates/server/cli/tests/control/alerts.yml"))
            .output(),
        tool("promtool")
            .args(["check", "config", "--syntax-only"])
            .arg(root().join("deploy/prometheus.yml"))
            .output(),
    ];
    for check in checks.map(Result::unwrap) {
        assert!(check.status.success(), "{}", text(&check));
    }
}

#[test]
fn dev_plays_through_a_killed_host_and_leaves_nothing_running() {
    let mut lab = Lab::new(false);
    let address = lab.ports.claim().unwrap();
    let mut command = Command::new(BINARY);
    command.args(["dev", "--port", &address.port().to_string()]);
    let mut dev = lab.spawn(command, "dev");
    let printed = |words: &str| {
        until(words, || {
            fs::read_to_string(lab.path("dev.log")).ok().filter(|log| log.contains(words))
        })
    };
    let log = printed("turn ");
    let after =
        |words| log.split(words).skip(1).map(|rest| rest.split_whitespace().next().unwrap());
    let api =
        Api::new(&format!("http://{address}"), after("#key=").next().unwrap(), &lab.keys.trust());
    let press = |path: &str| api.unchecked(&format!("POST /dev/{path}"), None, vec![]).unwrap();
    assert_eq!(api.unchecked("GET /console/", None, vec![]).unwrap().status, 200);
    assert!(press("matches").json::<Pass>().edges[0].websocket.is_some());

    let siege = api.call("GET /v1/matches?search=siege").json::<MatchPage>().matches.remove(0);
    let hosts = api.call("GET /v1/cluster").json::<Cluster>().nodes;
    press(&format!("hosts/{}/kill", siege.leader.unwrap())).bytes();
    api.status_once(siege.id, |status| status.leader != siege.leader);
    press(&format!("matches/{}/diverge", siege.id)).bytes();
    printed("DIVERGED");
    crate::archive::end(&api, siege.id);
    crate::archive::follow(&api, &mut String::new(), crate::archive::result_of(siege.id));
    let objects = std::path::Path::new(after("hosts in ").next().unwrap()).join("store/archive");
    let stored = format!("replays/0/{}/{}.replay", siege.id.group(), siege.id);
    assert!(crate::archive::replay(&api, siege.id) == fs::read(objects.join(stored)).unwrap());

    dev.signal(libc::SIGINT);
    assert!(until("dev has stopped", || dev.0.try_wait().unwrap()).success());
    for host in hosts {
        assert!(std::net::TcpStream::connect(host.info.peer_address.unwrap()).is_err());
    }
    assert!(!std::path::Path::new(after("hosts in ").next().unwrap()).exists());
}
