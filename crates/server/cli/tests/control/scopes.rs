//! What each kind of API key may do, and the audit lines that it leaves.

use crate::lab::{Lab, text, until};
use crate::openapi::{Api, DESCRIPTION};
use ironfield_protocol::api::Created;
use ironfield_server_net::keys::Scope;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

/// The policy, stated apart from the server's table of routes. A route that fits none of these
/// rules fails the test until somebody decides who may call it.
fn scope_needed(method: &str, path: &str) -> Scope {
    match (method, path.split('/').nth(2)) {
        ("GET", _) if path.contains("/divergences/") => Scope::Matchmaker,
        ("GET", _) => Scope::ReadOnly,
        (_, Some("matches")) => Scope::Matchmaker,
        (_, Some("cells" | "cluster" | "nodes" | "groups")) => Scope::Operator,
        _ => panic!("no scope has been decided for {method} {path}"),
    }
}

pub fn client(lab: &Lab, scope: Scope) -> Api {
    let key = lab.run_ok(1, &format!("keys show keys --scope {scope}"));
    Api::new(&lab.url(1), key.trim(), &lab.keys.trust())
}

fn name_of(api: &Api) -> Value {
    api.call("GET /v1/key").json::<Value>()["name"].take()
}

/// The audit lines of a node that logs in JSON, which say how a request ended. It checks that each
/// request that was not refused had a line of its own before that one, and that no read had one.
fn audit_lines(lab: &Lab, node: u32) -> Vec<Value> {
    let log = fs::read_to_string(lab.path(&format!("node-{node}.log"))).unwrap();
    let lines = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let (mut received, mut ended) = (Vec::new(), Vec::new());
    for line in lines.filter(|line| line["target"] == "audit") {
        let request = json!([line["key"], line["method"], line["path"]]);
        if line["message"] == "a request was received" {
            assert_ne!(line["method"], "GET", "{line}");
            received.push(request);
        } else {
            let announced = received.iter().position(|it| *it == request);
            assert!(line["status"] == 403 || announced.is_some(), "{line}");
            if let Some(at) = announced {
                received.remove(at);
            }
            ended.push(line);
        }
    }
    ended
}

#[test]
fn every_scope_is_tried_on_every_route_and_every_attempt_at_a_change_is_audited() {
    let mut lab = Lab::new(false);
    lab.environment.push(("IRONFIELD_LOG", "error".into()));
    let lab = lab.with_cell("--log-format json");
    let clients = Scope::ALL.map(|scope| (scope, client(&lab, scope)));
    let outsiders =
        ["", &lab.keys.peer_key()].map(|key| Api::new(&lab.url(1), key, &lab.keys.trust()));
    let mut expected_audit = Vec::new();
    for (pattern, operations) in DESCRIPTION["paths"].as_object().unwrap() {
        // No id is valid, so a request that gets past the guard does no harm.
        let path = pattern.replace("{id}", "x").replace("{seat}", "0");
        for method in ["GET", "POST", "PUT", "PATCH", "DELETE"] {
            let line = format!("{method} {path}");
            let status = |api: &Api| api.unchecked(&line, None, b"not JSON".into()).unwrap().status;
            let operation = &operations[method.to_lowercase()];
            if operation.is_null() {
                assert_eq!(status(&clients[2].1), 405, "{line} is served but not described");
                continue;
            }
            if ["/healthz", "/readyz"].contains(&pattern.as_str()) {
                assert_eq!((status(&outsiders[0]), &operation["security"]), (200, &json!([])));
                continue;
            }
            if pattern.starts_with("/v1/broadcasts/") {
                // It takes a ticket, for which no key will do.
                assert_eq!((status(&clients[2].1), &operation["security"]), (403, &json!([])));
                continue;
            }
            let needed = scope_needed(method, pattern);
            assert_eq!(operation["security"], json!([{ "key": [needed.to_string()] }]), "{line}");
            outsiders.iter().for_each(|api| assert_eq!(status(api), 401, "{line}"));
            // The cell has been founded already, and its archive is in place, and it says so.
            let is_needless =
                ["/v1/cluster/init", "/v1/cluster/accept-archive", "/v1/cluster/accept-damage"]
                    .contains(&&**pattern);
            let answers = if is_needless { [409; 2] } else { [200, 400] };
            for (scope, api) in &clients {
                let (status, allowed) =
                    (status(api), if *scope < needed { [403; 2] } else { answers });
                assert!(allowed.contains(&status), "{line} with {scope}: {status}");
                if method != "GET" {
                    expected_audit.push(json!([name_of(api), method, path, status]));
                }
            }
        }
    }
    for (scope, api) in &clients {
        assert_eq!(api.unchecked("POST /internal/rpc/order", None, vec![]).unwrap().status, 401);
        assert_eq!(api.call("GET /v1/key").json::<Value>()["scope"], scope.to_string());
    }
    let audit = until("all is logged", || {
        Some(audit_lines(&lab, 1)).filter(|lines| lines.len() >= expected_audit.len())
    });
    let essence = |it: &Value| json!([it["key"], it["method"], it["path"], it["status"]]);
    assert_eq!(audit.iter().map(essence).collect::<Vec<_>>(), expected_audit);
}

/// The test above reaches every described route, and `openapi.rs` checks that every route of
/// `public.rs` is described. This one fails if a route is added anywhere else.
#[test]
fn no_other_route_is_served_without_a_scope() {
    let folder = crate::lab::root().join("crates/server/api/src");
    let sources =
        fs::read_dir(folder).unwrap().map(|file| fs::read_to_string(file.unwrap().path()));
    let source: String = sources
        .flatten()
        .flat_map(|it| it.into_bytes())
        .filter(|byte| !byte.is_ascii_whitespace())
        .map(char::from)
        .collect();
    let paths = source.split(".route(\"").skip(1).filter_map(|rest| rest.split('"').next());
    let unscoped: BTreeSet<_> = paths.filter(|path| !path.starts_with("/console")).collect();
    assert_eq!(unscoped, ["/", "/healthz", "/openapi.json", "/readyz"].into());
}

#[test]
fn an_audit_line_names_a_new_match_and_is_written_for_a_caller_that_hangs_up() {
    let mut lab = Lab::new(false).with_cell("--log-format json");
    let api = client(&lab, Scope::Matchmaker);
    let Created { status, .. } = api.create("k", json!({}));
    let line_where = |lab: &Lab, field: &str, value: String| {
        until("it is audited", || audit_lines(lab, 1).into_iter().find(|it| it[field] == value))
    };
    let line = line_where(&lab, "created", format!("/v1/matches/{}", status.id));
    assert_eq!([&line["key"], &line["from"]], [&name_of(&api), &json!("127.0.0.1")]);

    // Without a majority the request waits for seconds. `100 Continue` shows that it has begun.
    [2, 3].into_iter().for_each(|host| lab.kill(host));
    let (path, key) = (format!("/v1/matches/{}/passes", status.id), &api.key);
    let mut socket = std::net::TcpStream::connect(lab.servers[&1].api).unwrap();
    let headers =
        format!("Authorization: Bearer {key}\r\nExpect: 100-continue\r\nContent-Length: 10");
    write!(socket, "POST {path} HTTP/1.1\r\nHost: a\r\n{headers}\r\n\r\n").unwrap();
    std::io::Read::read_exact(&mut socket, &mut [0; 25]).unwrap();
    socket.write_all(br#"{"seat":0}"#).unwrap();
    drop(socket);
    let line = line_where(&lab, "path", path);
    assert_eq!([&line["key"], &line["status"]], [&name_of(&api), &Value::Null]);
}

#[test]
fn a_folder_from_before_scopes_gains_them_and_rotates_one_under_a_running_cluster() {
    let lab = Lab::new(false);
    for file in ["keys/read-only.keys", "keys/matchmaker.keys"] {
        fs::remove_file(lab.path(file)).unwrap();
    }
    let lab = lab.with_cell("");
    let operator = lab.api(1);
    operator.create_running("the one key still opens everything");
    let missing = text(&lab.run(1, "keys show keys --scope read-only"));
    assert!(missing.contains("ironfield keys rotate keys read-only add"), "{missing}");

    let await_status = |api: &Api, wanted| {
        until("the keys are reloaded", || {
            (api.call("GET /metrics").status == wanted).then_some(())
        });
    };
    lab.run_ok(1, "keys rotate keys read-only add");
    let old = client(&lab, Scope::ReadOnly);
    await_status(&old, 200);
    lab.run_ok(1, "keys rotate keys read-only add");
    lab.run_ok(1, "keys rotate keys read-only use");
    let new = client(&lab, Scope::ReadOnly);
    await_status(&new, 200);
    let names = [&new, &old, &operator].map(name_of);
    let listed = lab.run_ok(1, "keys list keys");
    let listed: Vec<_> = listed.lines().filter_map(|line| line.split(' ').next()).collect();
    assert_eq!(json!(listed), json!(names));
    assert_ne!(names[0], names[1]);
    lab.run_ok(1, "keys rotate keys read-only retire");
    await_status(&old, 401);
    [&new, &operator].into_iter().for_each(|api| await_status(api, 200));
}

/// Many clients write a request's body apart from its headers.
#[test]
fn a_refusal_that_needs_no_body_keeps_the_connection_or_says_that_it_does_not() {
    let lab = Lab::new(false).with_cell("");
    let key = lab.keys.scoped_api_key(Scope::ReadOnly).unwrap();
    let head = format!("HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {key}\r\n");
    let mut socket = TcpStream::connect(lab.servers[&1].api).unwrap();
    socket
        .write_all(format!("POST /v1/matches {head}Content-Length: 2\r\n\r\n").as_bytes())
        .unwrap();
    std::thread::sleep(Duration::from_millis(200));
    socket.write_all(format!("{{}}GET /v1/key {head}Connection: close\r\n\r\n").as_bytes()).ok();
    let mut answers = String::new();
    socket.read_to_string(&mut answers).ok();
    let refusal = answers.split("\r\n\r\n").next().unwrap();
    assert!(refusal.starts_with("HTTP/1.1 403"), "{answers}");
    assert!(answers.contains("HTTP/1.1 200") || refusal.contains("connection: close"), "{answers}");
}
