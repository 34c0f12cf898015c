//! `ironfield dev` as a place to develop for other devices.

use crate::lab::{BINARY, Lab, until};
use crate::openapi::Api;
use crate::player::play_over;
use ironfield_client::{Client, Conditions, Options, Request, Transport, Trust};
use ironfield_loadtest::cluster::ChildGuard;
use ironfield_protocol::api::Phase;
use ironfield_protocol::replay::{BODY_BYTES_MAX, Replay};
use serde_json::json;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

/// No listener that is bound to 127.0.0.1 answers at this address.
const OTHER_ADDRESS: &str = "127.0.77.1";

/// Returns its URL and its key too.
fn start(lab: &Lab, run: &str) -> (ChildGuard, String, String) {
    let mut command = Command::new(BINARY);
    command.args(["dev", "--no-bots", "--port=0", "--listen", OTHER_ADDRESS]);
    command.arg("--data").arg(lab.path("kept"));
    let dev = lab.spawn(command, run);
    let log = until("dev is ready", || {
        let log = fs::read_to_string(lab.path(&format!("{run}.log"))).ok();
        log.filter(|log| log.contains("Ctrl-C"))
    });
    let after = |words| log.split(words).nth(1).unwrap().split_whitespace().next().unwrap().into();
    (dev, after("IRONFIELD_URL="), after("IRONFIELD_KEY="))
}

#[test]
fn dev_takes_games_at_another_address_with_the_keys_of_its_last_run() {
    let lab = Lab::new(false);
    let data = lab.path("kept");
    fs::create_dir_all(data.join("data")).unwrap();
    fs::write(data.join("data/level"), "the game's own").unwrap();
    let mut first = None;
    for run in ["first", "second"] {
        let (mut dev, url, printed_key) = start(&lab, run);
        let url = &url;
        let (key, pem) = first.get_or_insert_with(|| {
            let pem = fs::read(data.join("keys/trust.pem")).unwrap();
            (printed_key, pem)
        });
        let trust = Trust::from_pem(&*pem).unwrap();
        let served = Api::new(url, "", &trust).unchecked("GET /trust.pem", None, vec![]);
        assert_eq!(served.unwrap().bytes(), *pem);

        let api = Api::new(url, key, &trust);
        let created = api.create("k", json!({ "spec": { "turn_hz": 50, "start_timeout_s": 600 } }));
        let edge = &created.passes[0].edges[0];
        for address in [&edge.udp, &edge.tls, &edge.websocket] {
            assert!(address.as_ref().unwrap().contains(OTHER_ADDRESS));
        }
        let players = [(0, Transport::Udp), (1, Transport::Tls)].map(|(seat, transport)| {
            let options = Options { transport, trust: trust.clone(), ..Options::default() };
            play_over(&created.passes[seat], options, true)
        });
        let id = created.status.id;
        api.status_once(id, |it| it.room.seats.iter().all(|seat| seat.reported_turn >= Some(20)));
        crate::archive::end(&api, id);
        let [one, other] = players.map(|player| player.join().unwrap().hash());
        assert_eq!(one, other);
        dev.signal(libc::SIGINT);
        assert!(until("dev has stopped", || dev.0.try_wait().unwrap()).success());
    }
    assert_eq!(fs::read(data.join("data/level")).unwrap(), b"the game's own");
}

#[test]
fn dev_lends_its_key_to_no_caller() {
    let lab = Lab::new(false);
    let (mut dev, url, key) = start(&lab, "dev");
    // An HTTP client would resolve the dots before it sent the request.
    let status = |path: &str, headers: &str| {
        let mut socket = TcpStream::connect(url.strip_prefix("http://").unwrap()).unwrap();
        write!(socket, "GET {path} HTTP/1.1\r\nHost: a\r\n{headers}\r\n").unwrap();
        BufReader::new(socket).lines().next().unwrap().unwrap()[9..12].to_owned()
    };
    assert_eq!(status("/v1/key", &format!("Authorization: Bearer {key}\r\n")), "200");
    for climb in ["../", "%2e%2e/", "..\\", "a/../../"] {
        assert_eq!(status(&format!("/v1/broadcasts/{climb}key"), ""), "401", "{climb}");
    }
    // The answer comes without the body, so that is not being gathered.
    assert_eq!(status("/v1/broadcasts/../key", "Content-Length: 60000000\r\n"), "401");
    dev.signal(libc::SIGINT);
    until("dev has stopped", || dev.0.try_wait().unwrap());
}

#[test]
fn dev_refuses_an_address_that_nobody_can_dial() {
    let output = Command::new(BINARY).args(["dev", "--listen=0.0.0.0"]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("by which others reach this machine"));
    assert!(!output.status.success());
}

#[test]
fn a_player_on_an_imitated_path_loses_no_input_when_its_edge_and_its_leader_die() {
    const INPUTS: u8 = 100;
    let lab = Lab::new(false);
    let (mut dev, url, key) = start(&lab, "dev");
    let trust = Trust::from_pem(fs::read(lab.path("kept/keys/trust.pem")).unwrap()).unwrap();
    let api = Api::new(&url, &key, &trust);
    let spec =
        json!({ "seats": 1, "turn_hz": 50, "snapshot_every_turns": 0, "start_timeout_s": 600 });
    let mut created = api.create("k", json!({ "spec": spec }));
    let (id, mut pass) = (created.status.id, created.passes.remove(0));
    let leader = api.status_once(id, |it| it.leader.is_some()).leader.unwrap();
    pass.edges.sort_by_key(|edge| edge.node != leader);
    let options = Options { transport: Transport::Udp, trust, ..Options::default() };
    let mut client = Client::connect(pass, options).unwrap();
    let [round_trip, jitter] = [80, 20].map(Duration::from_millis);
    client.imitate(Conditions { round_trip, jitter, loss_percent: 5 });

    let mut sent = 0;
    while !client.is_over() {
        match client.next_request() {
            Some(Request::Play(_)) if sent < INPUTS => {
                client.send(&[sent]).unwrap();
                sent += 1;
                if sent == INPUTS / 2 {
                    let measured = client.stats().round_trip;
                    assert!(measured.is_zero() || measured >= round_trip, "{measured:?}");
                    let kill = format!("POST /dev/hosts/{leader}/kill");
                    api.unchecked(&kill, None, vec![]).unwrap().bytes();
                } else if sent == INPUTS {
                    client.finish();
                }
            }
            Some(Request::Hash { turn }) => client.report(turn, 7),
            Some(_) => {}
            None => client.wait(Duration::from_millis(50)),
        }
    }
    api.status_once(id, |it| it.room.phase == Phase::Ended);
    let replay = Replay::read(&crate::archive::replay(&api, id), BODY_BYTES_MAX).unwrap();
    let saved = replay.turns().flat_map(|turn| turn.inputs()).map(|input| input.payload[0]);
    assert_eq!(Vec::from_iter(saved), Vec::from_iter(0..INPUTS));
    dev.signal(libc::SIGINT);
    until("dev has stopped", || dev.0.try_wait().unwrap());
}
