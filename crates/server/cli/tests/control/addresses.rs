//! Nodes that are reached by another name, or at another port, than the one they started with.

use crate::lab::{Lab, text, until};
use crate::player::play_over;
use ironfield_client::{Options, Transport};
use ironfield_protocol::NodeId;
use ironfield_protocol::api::{Cluster, MatchStatus};
use serde_json::json;
use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread;

/// Forwards TCP connections from one port to another, as a container's port mapping does.
struct PortMapping {
    bound: SocketAddr,
    advertised: SocketAddr,
    connections: Arc<AtomicUsize>,
}

impl PortMapping {
    fn to(bound: SocketAddr) -> PortMapping {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let advertised = listener.local_addr().unwrap();
        let connections = Arc::new(AtomicUsize::new(0));
        let count = connections.clone();
        thread::spawn(move || {
            for outer in listener.incoming().flatten() {
                let Ok(inner) = TcpStream::connect(bound) else { continue };
                count.fetch_add(1, Relaxed);
                forward(outer.try_clone().unwrap(), inner.try_clone().unwrap());
                forward(inner, outer);
            }
        });
        PortMapping { bound, advertised, connections }
    }
}

fn forward(mut from: TcpStream, mut to: TcpStream) {
    to.set_nodelay(true).ok();
    thread::spawn(move || {
        io::copy(&mut from, &mut to).ok();
        to.shutdown(Shutdown::Both).ok();
    });
}

#[test]
fn servers_and_clients_reach_a_host_through_the_ports_that_it_advertises() {
    let mut lab = Lab::new(true).with_cell("");
    let [tls, websocket] = [(); 2].map(|()| PortMapping::to(lab.ports.claim().unwrap()));
    lab.plan(4, "host", &lab.as_peer(1));
    let host = lab.server(4);
    let [api, peer] = [host.api, host.peer_address].map(PortMapping::to);
    let url = format!("wss://{}/edge-4", websocket.advertised);
    host.arguments.extend([
        format!("--advertise-api={}", api.advertised),
        format!("--advertise-peer-address={}", peer.advertised),
        format!("--tls={}", tls.bound),
        format!("--advertise-tls={}", tls.advertised),
        format!("--websocket={}", websocket.bound),
        format!("--advertise-websocket={url}"),
    ]);
    lab.start(4);
    [1, 4].into_iter().for_each(|id| lab.await_members(id, 4));

    // Only host 4 offers these two transports, so the players must go through its mappings.
    let matchmaker = lab.api(4);
    let created = matchmaker.create("k", json!({ "spec": { "turn_hz": 50 } }));
    let edge = created.passes[0].edges.iter().find(|edge| edge.node == NodeId(4)).unwrap();
    assert_eq!(edge.tls, Some(tls.advertised.to_string()));
    assert_eq!(edge.websocket, Some(url));
    let players = [(0, Transport::Tls), (1, Transport::WebSocket)].map(|(seat, transport)| {
        let options = Options { transport, trust: lab.keys.trust(), ..Options::default() };
        play_over(&created.passes[seat], options, true)
    });
    matchmaker.status_once(created.status.id, |status| status.room.turns > 20);
    matchmaker.call(&format!("POST /v1/matches/{}/end", created.status.id)).bytes();
    let [first, second] = players.map(|player| player.join().unwrap().hash());
    assert_eq!(first, second);
    for mapping in [api, peer, tls, websocket] {
        assert!(mapping.connections.load(Relaxed) > 0, "nobody dialled {}", mapping.advertised);
    }
}

#[test]
fn a_hosts_edge_reaches_it_although_its_advertised_address_does_not_lead_back() {
    let mut lab = Lab::new(false);
    // The others dial host 1 at the address in their flags.
    let nowhere = format!("--advertise-peer-address {}", lab.ports.claim().unwrap());
    let lab = lab.with_hosts([&nowhere, "--avoid-leading", "--avoid-leading"]);
    let api = lab.api(2);
    let create =
        |key: u32| api.create(&key.to_string(), json!({ "spec": { "start_timeout_s": 600 } }));
    let created = (0..50).map(create).find(|it| it.status.leader == Some(NodeId(1))).unwrap();
    let players = Vec::from_iter(created.passes.into_iter().map(|mut pass| {
        pass.edges.retain(|edge| edge.node == NodeId(1));
        crate::player::play(&pass, true)
    }));
    api.status_once(created.status.id, |status| status.room.turns > 0);
    api.call(&format!("POST /v1/matches/{}/end", created.status.id)).bytes();
    players.into_iter().for_each(|player| assert!(player.join().is_ok()));
}

#[test]
fn passes_name_a_proxy_that_ends_tls_and_a_port_for_all_clients() {
    let mut lab = Lab::new(false);
    let [udp, websocket] = [(); 2].map(|()| lab.ports.claim().unwrap());
    let mut lab = lab.with_cell("");
    let flags = format!(
        "{} --udp {udp} --websocket {websocket} --advertise-clients play.example.com:443 \
         --advertise-websocket wss://web.example.com/edge-4",
        lab.as_peer(1)
    );
    lab.plan(4, "gateway", &flags);
    lab.start(4);
    lab.await_members(4, 4);

    let created = lab.api(4).create("k", json!({}));
    let edge = created.passes[0].edges.iter().find(|edge| edge.node == NodeId(4)).unwrap();
    assert_eq!(edge.tcp.as_deref(), Some("play.example.com:443"));
    assert_eq!(edge.udp.as_deref(), Some("play.example.com:443"));
    // The listener itself is plain `ws`, since this lab runs with `--plaintext`.
    assert_eq!(edge.websocket.as_deref(), Some("wss://web.example.com/edge-4"));
}

#[test]
fn a_name_is_added_to_the_certificate_of_a_running_cluster() {
    let lab = Lab::new(true).with_cell("");
    let old_trust = std::fs::read(lab.path("keys/trust.pem")).unwrap();
    let is_reached_as = |name| accepts_certificate(&lab, name, &old_trust);
    assert!(is_reached_as("localhost") && !is_reached_as("four.example.com"));

    for name in ["four.example.com", "five.example.com"] {
        lab.run_ok(1, &format!("keys add-name keys {name}"));
        until("the new name is certified", || is_reached_as(name).then_some(()));
    }
    assert!(is_reached_as("four.example.com") && !is_reached_as("six.example.com"));
    lab.await_members(1, 3);

    let with_port = lab.run(1, "keys add-name keys six.example.com:7000");
    assert!(!with_port.status.success() && text(&with_port).contains("not a host name"));
}

/// No public authority certifies a private address, yet nodes dial each other's APIs by those.
#[test]
fn a_public_certificate_is_shown_by_the_api_only_to_those_who_dial_its_names() {
    let lab = Lab::new(true);
    let public = rcgen::generate_simple_self_signed(["play.example.com".into()]).unwrap();
    std::fs::write(lab.path("keys/public.pem"), public.cert.pem()).unwrap();
    std::fs::write(lab.path("keys/public-authority.pem"), public.cert.pem()).unwrap();
    std::fs::write(lab.path("keys/public.key"), public.signing_key.serialize_pem()).unwrap();
    let lab = lab.with_cell("");

    assert!(accepts_certificate(&lab, "play.example.com", public.cert.pem().as_bytes()));
    // This is the name that deploy/prometheus.yml asks for.
    let trust = std::fs::read(lab.path("keys/trust.pem")).unwrap();
    assert!(accepts_certificate(&lab, "node.ironfield.invalid", &trust));
    lab.run_ok(2, "admin health");
}

#[test]
fn the_expiry_of_a_public_certificate_is_a_metric_and_then_a_problem() {
    let lab = Lab::new(false).with_cell("");
    let key = rcgen::KeyPair::generate().unwrap();
    std::fs::write(lab.path("keys/public.key"), key.serialize_pem()).unwrap();
    let install = |year, expiry: f64| {
        let mut params = rcgen::CertificateParams::new(["play.example.com".into()]).unwrap();
        params.not_after = rcgen::date_time_ymd(year, 1, 1);
        std::fs::write(lab.path("keys/public.pem"), params.self_signed(&key).unwrap().pem())
            .unwrap();
        for host in 1..=3 {
            let shown = || lab.metric(host, "ironfield_certificate_expiry_timestamp_seconds");
            crate::lab::until("the expiry is shown", || shown().filter(|&shown| shown == expiry));
        }
    };
    install(2020, 1_577_836_800.0);
    let health = lab.run(1, "admin health");
    let said = crate::lab::text(&health);
    assert!(!health.status.success() && said.contains("certificate that has expired"), "{said}");
    install(2100, 4_102_444_800.0);
    lab.await_members(1, 3);
}

/// Whether a client that trusts `authorities` can call host 1's API under this name. Like a browser
/// or curl, and unlike our own tools, it checks that the certificate bears the name.
fn accepts_certificate(lab: &Lab, name: &str, authorities: &[u8]) -> bool {
    let api = lab.servers[&1].api;
    let builder = ironfield_server_api::Client::builder(None)
        .tls_certs_only(reqwest::Certificate::from_pem_bundle(authorities).unwrap())
        .resolve(name, api);
    let client = reqwest::blocking::ClientBuilder::from(builder).build().unwrap();
    client.get(format!("https://{name}:{}/healthz", api.port())).send().is_ok()
}

#[test]
fn a_host_whose_api_cannot_be_reached_hands_its_groups_over() {
    let mut lab = Lab::new(false).with_cell("");
    let created = lab.api(1).create("first", json!({ "spec": { "start_timeout_s": 600 } }));
    let (id, host) = (created.status.id, created.status.leader.unwrap().0);
    let nowhere = lab.ports.claim().unwrap();
    lab.kill(host);
    lab.server(host).arguments.push(format!("--advertise-api={nowhere}"));
    lab.start(host);
    let leader =
        || Some(lab.api(host).try_get::<MatchStatus>(&format!("/v1/matches/{id}"))?.leader?.0);
    until("its group has come home", || (leader()? == host).then_some(()));
    until("it has handed the group over", || (leader()? != host).then_some(()));
    let api = lab.api(host % 3 + 1);
    api.create("second", json!({}));
    crate::season::order::<MatchStatus>(&api, id, "end", json!({}));
}

#[test]
fn hosts_that_restart_while_the_name_server_is_down_find_each_other() {
    let (mut lab, named) = (Lab::new(false), |text: String| text.replace("127.0.0.1", "localhost"));
    (1..=3).for_each(|id| lab.plan(id, "host", ""));
    let peers: Vec<_> = (1..=3).map(|id| named(lab.as_peer(id))).collect();
    for server in lab.servers.values_mut() {
        server.arguments.extend(peers.clone());
        server.arguments.push(named(format!("--advertise-api={}", server.api)));
    }
    (1..=3).for_each(|id| lab.start(id));
    lab.await_members(1, 3);
    let has_saved = |id| lab.path(&format!("data-{id}/addresses")).exists();
    until("the addresses are saved", || (1..=3).all(has_saved).then_some(()));
    (1..=3).for_each(|id| lab.kill(id));
    lab.preload("no_names");
    (1..=3).for_each(|id| lab.start(id));
    lab.await_members(1, 3);
}

/// Host 3 calls the others, and they cannot call it. Its gossip must not hide that.
#[test]
fn health_never_misses_an_api_that_only_calls_out() {
    let mut lab = Lab::new(false).with_cell("");
    let nowhere = lab.ports.claim().unwrap();
    lab.kill(3);
    lab.server(3).arguments.push(format!("--advertise-api={nowhere}"));
    lab.start(3);
    let words = "Host 1 cannot call the API of host(s) 3";
    lab.await_problem(3, words);
    let mut first_uptime_s = None;
    until("it has gossiped three more times", || {
        let cell: Cluster = lab.api(3).try_get("/v1/cluster")?;
        let node = |id| cell.nodes.iter().find(|it| it.info.id == NodeId(id) && it.uptime_s > 0);
        let uptime_s = node(1).and(node(3))?.uptime_s;
        let is_named = |it: &String| it.starts_with("Host 1 cannot call") && it.contains('3');
        assert!(cell.problems.iter().any(is_named), "the cut was missed: {:?}", cell.problems);
        (uptime_s > *first_uptime_s.get_or_insert(uptime_s) + 15).then_some(())
    });
}
