//! `ironfield dev` as a place to develop for other devices.

use crate::lab::{BINARY, Lab, until};
use crate::openapi::Api;
use crate::player::play_over;
use ironfield_client::{Options, Transport, Trust};
use serde_json::json;
use std::fs;
use std::process::Command;

/// No listener that is bound to 127.0.0.1 answers at this address.
const OTHER_ADDRESS: &str = "127.0.77.1";

#[test]
fn dev_takes_games_at_another_address_with_the_keys_of_its_last_run() {
    let lab = Lab::new(false);
    let data = lab.path("kept");
    fs::create_dir_all(data.join("data")).unwrap();
    fs::write(data.join("data/level"), "the game's own").unwrap();
    let mut first = None;
    for run in ["first", "second"] {
        let mut command = Command::new(BINARY);
        command.args(["dev", "--no-bots", "--port=0", "--listen", OTHER_ADDRESS]);
        command.arg("--data").arg(&data);
        let mut dev = lab.spawn(command, run);
        let log = until("dev is ready", || {
            let log = fs::read_to_string(lab.path(&format!("{run}.log"))).ok();
            log.filter(|log| log.contains("Ctrl-C"))
        });
        let after = |words| log.split(words).nth(1).unwrap().split_whitespace().next().unwrap();
        let url = after("IRONFIELD_URL=");
        let (key, pem) = first.get_or_insert_with(|| {
            let pem = fs::read(data.join("keys/trust.pem")).unwrap();
            (after("IRONFIELD_KEY=").to_owned(), pem)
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
fn dev_refuses_an_address_that_nobody_can_dial() {
    let output = Command::new(BINARY).args(["dev", "--listen=0.0.0.0"]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("by which others reach this machine"));
    assert!(!output.status.success());
}
