//! No API key can use up what another needs, and no order is carried out without its audit line.

use crate::lab::{BINARY, Lab, until};
use crate::scopes::client;
use ironfield_protocol::api::{MatchStatus, ProblemCode};
use ironfield_server_net::keys::Scope;
use ironfield_server_net::{Descriptors, SLOW_SYNC};
use serde_json::json;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

/// Sends a request on a connection of its own, and returns the start of the answer's status line.
fn ask(lab: &Lab, line: &str, headers: &str) -> (TcpStream, String) {
    let mut socket = TcpStream::connect(lab.servers[&1].api).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    socket
        .write_all(format!("{line} HTTP/1.1\r\nHost: a\r\n{headers}\r\n\r\n").as_bytes())
        .unwrap();
    let mut status = [0; 12];
    socket.read_exact(&mut status).expect("the node answers");
    (socket, String::from_utf8_lossy(&status[9..]).into())
}

#[test]
fn a_key_that_holds_every_connection_it_can_keeps_no_other_key_out() {
    let lab = Lab::new(false).with_cell("");
    let key = format!("Authorization: Bearer {}", client(&lab, Scope::ReadOnly).key);
    let more_than_all = Descriptors::shares().api + 10;
    let held: Vec<_> = (0..more_than_all).map(|_| ask(&lab, "GET /v1/key", &key)).collect();
    assert!(held.iter().all(|(_, status)| status == "200"));
    client(&lab, Scope::Matchmaker).create_running("still served");
}

#[test]
fn a_key_that_holds_every_request_slot_it_can_keeps_no_other_key_out() {
    let lab = Lab::new(false).with_cell("");
    let (greedy, operator) = (client(&lab, Scope::Matchmaker), lab.api(1));
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build().unwrap();
    let _in_runtime = runtime.enter();
    // Each of these waits for the rest of a body that never comes.
    let mut crowd = tokio::task::JoinSet::new();
    for _connection in 0..2 {
        let http = ironfield_server_api::Client::builder(Some(&lab.keys.trust()));
        let http = http.http2_prior_knowledge().build().unwrap();
        for _ in 0..600 {
            let never = futures_util::stream::pending::<std::io::Result<Vec<u8>>>();
            let request = http.post(lab.url(1) + "/v1/matches").bearer_auth(&greedy.key);
            crowd.spawn(request.body(reqwest::Body::wrap_stream(never)).send());
        }
    }
    // A request that came any sooner could hold a slot while the last of these were refused, and leave it free.
    until("they hold every slot", || {
        let mut answers = std::iter::from_fn(|| crowd.try_join_next()).flatten().flatten();
        answers.any(|answer| answer.status() == 503).then_some(())
    });
    until("it is refused", || (greedy.call("GET /v1/key").status == 503).then_some(()));
    operator.post("/v1/matches", json!({})).bytes();
}

#[test]
fn a_key_whose_requests_are_refused_can_add_only_a_little_to_the_log() {
    let lab = Lab::new(false).with_cell("");
    let (reader, path) = (client(&lab, Scope::ReadOnly), "x".repeat(30_000));
    for _ in 0..1000 {
        assert_eq!(reader.call(&format!("POST /v1/matches?{path}")).status, 403);
    }
    let id = lab.api(1).create("k", json!({})).status.id.to_string();
    let read_log = || std::fs::read_to_string(lab.path("node-1.log")).unwrap();
    let log = until("the create is audited", || Some(read_log()).filter(|log| log.contains(&id)));
    let refusals: Vec<_> = log.lines().filter(|line| line.contains("status=403")).collect();
    assert!((100..1000).contains(&refusals.len()), "{} lines", refusals.len());
    assert!(refusals.iter().all(|line| line.len() < 1000));
}

#[test]
fn an_order_whose_line_cannot_be_written_is_not_carried_out() {
    let mut lab = Lab::new(false).with_cell("");
    let id = lab.api(2).create_running("to be ended");
    lab.kill(1);
    let mut command = Command::new(BINARY);
    command.args(&lab.servers[&1].arguments).current_dir(lab.path("")).stdin(Stdio::null());
    command.stderr(std::fs::File::options().write(true).open("/dev/full").unwrap());
    lab.server(1).process = Some(ironfield_loadtest::cluster::ChildGuard::spawn(command).unwrap());
    lab.await_members(1, 3);

    let end = format!("POST /v1/matches/{id}/end");
    lab.api(1).call(&end).assert_refused(503, ProblemCode::Unavailable, "audit");
    let status: MatchStatus = lab.api(1).call(&format!("GET /v1/matches/{id}")).json();
    assert!(json!(status)["room"]["phase"] != "ended");
    lab.api(2).call(&end).bytes();
}

#[test]
fn a_connection_beyond_its_keys_share_is_served_however_much_it_asks_over_http_2() {
    let lab = Lab::new(false).with_cell("");
    let key = client(&lab, Scope::ReadOnly).key;
    let header = format!("Authorization: Bearer {key}");
    let share = Descriptors::shares().api / 8;
    let _held: Vec<_> = (0..share).map(|_| ask(&lab, "GET /v1/key", &header)).collect();
    let http = ironfield_server_api::Client::builder(Some(&lab.keys.trust()));
    let http = http.http2_prior_knowledge().build().unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        for _ in 0..40 {
            let request = http.get(lab.url(1) + "/v1/key").bearer_auth(&key);
            let answer = request.header("padding", "~".repeat(8000)).send().await;
            assert_eq!(answer.unwrap().status(), 200);
        }
    });
}

/// Asks for `path` so many times at once at each of `hosts`, with one key, and returns how long all took.
fn time_for_many(lab: &Lab, hosts: &[u32], path: &str, each: usize) -> Duration {
    let key = client(lab, Scope::ReadOnly).key;
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build().unwrap();
    let _in_runtime = runtime.enter();
    let http = ironfield_server_api::Client::builder(Some(&lab.keys.trust()));
    let http = http.http2_prior_knowledge().build().unwrap();
    let ask = |host, path| http.get(lab.url(host) + path).bearer_auth(&key).send();
    // These make the connections kept ones.
    hosts.iter().for_each(|&host| _ = runtime.block_on(ask(host, "/v1/key")).unwrap());
    let began = Instant::now();
    let all = hosts.repeat(each).into_iter().map(|host| runtime.spawn(ask(host, path)));
    let answers = runtime.block_on(futures_util::future::join_all(all));
    assert!(answers.into_iter().all(|answer| answer.unwrap().unwrap().status() == 200));
    began.elapsed()
}

#[test]
fn a_key_that_is_used_at_many_nodes_has_one_share_of_the_leader() {
    let lab = Lab::new(false).with_cell("");
    let id = lab.api(1).create_running("watched");
    (1..=3).for_each(|host| lab.switch(host, "slow_disk on"));
    let took = time_for_many(&lab, &[1, 2, 3], &format!("/v1/matches/{id}"), 500);
    // Each answer waits for a sync, and the leader took them in three rounds.
    assert!(took >= 3 * SLOW_SYNC, "they took {took:?}");
}

#[test]
fn a_key_has_only_a_few_surveys_of_the_cell_under_way() {
    let mut lab = Lab::new(false).with_cell("");
    lab.signal(3, libc::SIGSTOP);
    let took = time_for_many(&lab, &[1], "/v1/cluster", 256);
    // They went in eight rounds. Each waits up to 0.9 s for the frozen host, and any two over a second.
    assert!(took >= Duration::from_secs(3), "they took {took:?}");
}

#[test]
fn a_slow_request_beyond_its_keys_share_of_connections_is_answered() {
    let lab = Lab::new(false).with_cell("");
    let key = format!("Authorization: Bearer {}", client(&lab, Scope::Matchmaker).key);
    let share = Descriptors::shares().api / 8;
    let _held: Vec<_> = (0..share).map(|_| ask(&lab, "GET /v1/key", &key)).collect();
    let mut socket = TcpStream::connect(lab.servers[&1].api).unwrap();
    let head =
        format!("POST /v1/matches HTTP/1.1\r\nHost: a\r\n{key}\r\nContent-Length: 2\r\n\r\n{{");
    socket.write_all(head.as_bytes()).unwrap();
    // A connection that has shown no key would be gone by then.
    std::thread::sleep(Duration::from_secs(22));
    let mut status = [0; 12];
    socket.write_all(b"}").and_then(|()| socket.read_exact(&mut status)).expect("it is answered");
    assert_eq!(&status, b"HTTP/1.1 201");
}

#[test]
fn more_requests_than_a_node_has_places_for_are_each_answered() {
    let lab = Lab::new(false).with_cell("");
    let key = format!("Authorization: Bearer {}", client(&lab, Scope::Matchmaker).key);
    let head = format!(
        "POST /v1/matches HTTP/1.1\r\nHost: a\r\n{key}\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n"
    );
    let begin = |_| {
        let (mut socket, mut start) = (TcpStream::connect(lab.servers[&1].api).unwrap(), [0; 25]);
        socket.write_all(head.as_bytes()).and_then(|()| socket.read_exact(&mut start)).unwrap();
        (!start.starts_with(b"HTTP/1.1 503")).then_some(socket)
    };
    let in_progress = Vec::from_iter((0..Descriptors::shares().api * 3 / 4).filter_map(begin));
    assert!(in_progress.len() >= Descriptors::shares().api.min(1024) * 7 / 16);
    for mut socket in in_progress {
        socket
            .write_all(b"[[")
            .and_then(|()| socket.read_exact(&mut [0; 12]))
            .expect("it is answered");
    }
}

#[test]
fn a_caller_may_open_a_connection_for_each_of_many_requests_before_it_sends_any() {
    let lab = Lab::new(false).with_cell("");
    let key = client(&lab, Scope::ReadOnly).key;
    let request = format!("GET /v1/key HTTP/1.0\r\nAuthorization: Bearer {key}\r\n\r\n");
    let connect = |_| TcpStream::connect(lab.servers[&1].api).unwrap();
    let mut sockets =
        Vec::from_iter((0..(Descriptors::shares().api * 2 / 3).min(400)).map(connect));
    // The node has taken them all in once it answers the last.
    for at in [sockets.len() - 1, 0] {
        let socket = &mut sockets[at];
        socket
            .write_all(request.as_bytes())
            .and_then(|()| socket.read_exact(&mut [0; 12]))
            .expect("it is answered");
    }
}

/// If each held its slot until the frozen host was given up, the last would be refused for waiting too long.
#[test]
fn a_crowd_of_listings_does_not_queue_for_a_host_that_is_known_to_be_down() {
    let mut lab = Lab::new(false).with_cell("");
    lab.signal(3, libc::SIGSTOP);
    time_for_many(&lab, &[1], "/v1/matches", 512);
}

#[test]
fn answers_that_a_key_does_not_take_use_up_only_its_own_share_and_are_cut_off() {
    let lab = Lab::new(false).with_cell("");
    let (greedy, operator) = (client(&lab, Scope::ReadOnly), lab.api(1));
    // Each of these bytes takes two in JSON.
    let players = Vec::from_iter((0..250).map(|seat| format!("{}{seat}", "\"".repeat(60))));
    let spec = json!({ "seats": 250, "turn_hz": 1, "start_timeout_s": 3600 });
    for key in 0..16 {
        operator.create(&key.to_string(), json!({ "spec": spec, "players": players }));
    }
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build().unwrap();
    let _in_runtime = runtime.enter();
    let http = ironfield_server_api::Client::builder(Some(&lab.keys.trust()));
    let http = http.http2_prior_knowledge().http2_initial_stream_window_size(1).build().unwrap();
    let ask = |_| http.get(lab.url(1) + "/v1/matches").bearer_auth(&greedy.key).send();
    let mut unread: Vec<reqwest::Response> = Vec::new();
    while unread.iter().all(|it| it.status() == 200) {
        let bytes: u64 = unread.iter().map(|it| it.content_length().unwrap()).sum();
        assert!(bytes < 256 << 20, "the node holds {bytes} bytes for one key");
        unread
            .extend(runtime.block_on(futures_util::future::try_join_all((0..8).map(ask))).unwrap());
    }
    operator.call("GET /v1/matches").bytes();
    until("they are cut off", || (greedy.call("GET /v1/matches").status == 200).then_some(()));
}
