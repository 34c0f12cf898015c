//! What a node gives away when it calls another, and what is left to a thief after a rotation.

use crate::lab::{Lab, text, until};
use crate::openapi::Api;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;

/// A server outside the cluster. Its certificate is from the issuer in the lab's `public-authority.pem`.
struct Stranger {
    listener: TcpListener,
    tls: Arc<rustls::ServerConfig>,
}

impl Stranger {
    fn beside(lab: &Lab) -> Stranger {
        let public = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        std::fs::write(lab.path("keys/public-authority.pem"), public.cert.pem()).unwrap();
        let provider = ironfield_transport_tls::PROVIDER.clone();
        let mut tls = rustls::ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_single_cert(vec![public.cert.der().clone()], public.signing_key.into())
            .unwrap();
        tls.alpn_protocols = vec![b"h2".into()];
        Stranger { listener: TcpListener::bind("127.0.0.1:0").unwrap(), tls: Arc::new(tls) }
    }

    fn port(&self) -> u16 {
        self.listener.local_addr().unwrap().port()
    }

    /// Waits for a caller, and returns whether that sends anything after the handshake.
    fn is_sent_a_request(&self) -> bool {
        let tls = rustls::ServerConnection::new(self.tls.clone()).unwrap();
        rustls::StreamOwned::new(tls, self.listener.accept().unwrap().0).read(&mut [0; 99]).is_ok()
    }
}

#[test]
fn a_new_node_joins_only_those_who_show_the_clusters_certificate() {
    for role in ["host", "gateway"] {
        let mut lab = Lab::new(true);
        let stranger = Stranger::beside(&lab);
        lab.plan(1, role, &format!("--join localhost:{}", stranger.port()));
        lab.start(1);
        assert!(!stranger.is_sent_a_request(), "a {role} sent its key to a stranger");
    }
}

#[test]
fn a_new_node_follows_no_redirect() {
    let [first, second] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let mut lab = Lab::new(false);
    lab.plan(1, "gateway", &format!("--join {}", first.local_addr().unwrap()));
    lab.start(1);
    let mut call = first.accept().unwrap().0;
    let elsewhere = second.local_addr().unwrap();
    let head = format!("Location: http://{elsewhere}/\r\nContent-Length: 0\r\nConnection: close");
    assert_ne!(call.read(&mut [0; 999]).unwrap(), 0);
    write!(call, "HTTP/1.1 307 Temporary Redirect\r\n{head}\r\n\r\n").unwrap();
    first.accept().expect("it tries again");
    second.set_nonblocking(true).unwrap();
    assert!(second.accept().is_err(), "it went where it was sent");
}

#[test]
fn a_node_calls_only_those_who_show_the_clusters_certificate() {
    let lab = Lab::new(true);
    let stranger = Stranger::beside(&lab);
    let (lab, trap, port) = (lab.with_cell(""), &stranger.listener, stranger.port());
    let is_caught = std::thread::scope(|scope| {
        let is_caught = scope.spawn(|| stranger.is_sent_a_request());
        assert!(!lab.run(1, &format!("admin add https://localhost:{port}")).status.success());
        is_caught.join().unwrap()
    });
    assert!(!is_caught, "a stranger with a public certificate was sent a request");

    let refusal = text(&lab.run(1, &format!("admin add http://127.0.0.1:{port}")));
    trap.set_nonblocking(true).unwrap();
    assert!(trap.accept().is_err() && refusal.contains("--plaintext"), "{refusal}");
}

/// Whatever a node sends to a member, a thief who is still a member can keep.
#[test]
fn no_secret_in_a_header_opens_the_calls_between_nodes() {
    let lab = Lab::new(true).with_cell("");
    let api = Api::new(&lab.url(1), &lab.keys.peer_key(), &lab.keys.trust());
    assert_eq!(api.unchecked("POST /internal/rpc/members", None, vec![]).unwrap().status, 401);
}

#[test]
fn a_node_that_is_left_with_a_retired_certificate_is_put_out() {
    let mut lab = Lab::new(true).with_cell("");
    ironfield_loadtest::cluster::disk::copy(&lab.path("keys"), &lab.path("stolen")).unwrap();
    lab.plan(4, "gateway", &format!("{} --keys stolen", lab.as_peer(1)));
    lab.start(4);
    lab.await_members(4, 4);
    let thief = lab.api(4);

    for step in ["add", "use", "retire"] {
        lab.run_ok(1, &format!("keys rotate keys authority {step}"));
    }
    for route in ["GET /readyz", "GET /v1/cluster"] {
        let status = || thief.unchecked(route, None, vec![]).map(|answer| answer.status);
        until("no host serves the thief", || status().filter(|&status| status == 503));
    }
    lab.keys.reload().unwrap();
    lab.run_ok(1, "admin remove 4");
    lab.await_members(1, 3);
}

#[test]
fn health_fails_until_every_node_has_read_each_step_of_a_rotation() {
    let lab = Lab::new(true);
    ironfield_loadtest::cluster::disk::copy(&lab.path("keys"), &lab.path("third")).unwrap();
    let lab = lab.with_hosts(["", "", "--keys third"]);
    let await_problem = |words: &str| {
        until(words, || text(&lab.run(1, "admin health")).contains(words).then_some(()));
    };
    let copy = |file: &str| {
        std::fs::copy(lab.path("keys").join(file), lab.path("third").join(file)).unwrap();
    };

    lab.run_ok(1, "keys rotate keys ticket add");
    await_problem("`ticket` keys differ");
    std::fs::write(lab.path("third/ticket.keys"), "cut sho").unwrap();
    await_problem("Node 3 cannot read its keys");
    copy("ticket.keys");
    lab.await_members(1, 3);

    lab.run_ok(1, "keys rotate keys authority add");
    await_problem("`authority` keys differ");
    copy("authority.pem");
    lab.await_members(1, 3);
}

#[test]
fn health_fails_if_a_step_of_a_rotation_has_reached_no_node() {
    let lab = Lab::new(true);
    ironfield_loadtest::cluster::disk::copy(&lab.path("keys"), &lab.path("installed")).unwrap();
    let lab = lab.with_cell("--keys installed");
    lab.run_ok(1, "keys rotate keys matchmaker add");
    let health = lab.run(1, "admin health");
    assert!(!health.status.success() && text(&health).contains("`matchmaker` keys are not those"));
}

#[test]
fn health_fails_until_the_store_has_read_each_step_of_a_rotation() {
    let lab = Lab::new(true);
    ironfield_loadtest::cluster::disk::copy(&lab.path("keys"), &lab.path("hosts")).unwrap();
    let lab = lab.with_cell("--keys hosts");
    let steps = [("ticket", "add"), ("ticket", "use"), ("ticket", "retire"), ("authority", "add")];
    for (kind, step) in steps {
        lab.run_ok(1, &format!("keys rotate hosts {kind} {step}"));
        lab.await_problem(1, &format!("last answered host(s) 1, 2, 3, its `{kind}` keys were not"));
        for file in ["ticket.keys", "authority.pem"] {
            std::fs::copy(lab.path("hosts").join(file), lab.path("keys").join(file)).unwrap();
        }
        lab.await_members(1, 3);
    }
}

#[test]
fn the_health_of_all_cells_fails_while_they_have_different_keys() {
    let (mut lab, _etcd) = crate::retirement::two_cells("");
    ironfield_loadtest::cluster::disk::copy(&lab.path("keys"), &lab.path("stale")).unwrap();
    for host in [21, 22, 23] {
        lab.kill(host);
        lab.server(host).arguments.extend(["--keys".into(), "stale".into()]);
        lab.start(host);
    }
    lab.run_ok(11, "keys rotate keys matchmaker add");
    let says = |words: &str| {
        let cells: serde_json::Value = lab.api(11).try_get("/v1/cells")?;
        Some(cells.to_string().contains(words))
    };
    until("it is seen", || says("`matchmaker` keys are not those of cell 1").filter(|&it| it));
    std::fs::copy(lab.path("keys/matchmaker.keys"), lab.path("stale/matchmaker.keys")).unwrap();
    until("it is mended", || says("KeysDiffer").filter(|&it| !it));
}

#[test]
fn a_connection_goes_with_its_api_key_unless_it_has_shown_the_next() {
    let lab = Lab::new(false).with_cell("");
    // Returns whether the node answered. `HEAD` has no body to read.
    let ask = |socket: &mut TcpStream, path: &str, key: &str| {
        let request =
            format!("HEAD {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {key}\r\n\r\n");
        socket.write_all(request.as_bytes()).ok();
        let lines = BufReader::new(socket).lines().map_while(Result::ok);
        Vec::from_iter(lines.take_while(|line| !line.is_empty())).first().cloned()
    };
    let ok = Some("HTTP/1.1 200 OK".to_owned());
    let [mut thief, mut honest] =
        [(); 2].map(|()| TcpStream::connect(lab.servers[&1].api).unwrap());
    for socket in [&mut thief, &mut honest] {
        assert_eq!(ask(socket, "/v1/key", &lab.keys.api_key()), ok);
    }
    for step in ["add", "use"] {
        lab.run_ok(1, &format!("keys rotate keys operator {step}"));
    }
    lab.keys.reload().unwrap();
    let next = lab.keys.api_key();
    until("the next key is taken", || (ask(&mut honest, "/v1/key", &next) == ok).then_some(()));
    lab.run_ok(1, "keys rotate keys operator retire");
    until("the thief is closed", || ask(&mut thief, "/healthz", "").is_none().then_some(()));
    assert_eq!(ask(&mut honest, "/v1/key", &next), ok);
}
