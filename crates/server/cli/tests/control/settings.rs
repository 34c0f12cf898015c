use crate::lab::{BINARY, Lab, root, text};
use std::process::Command;

#[track_caller]
fn assert_refused(lab: &Lab, line: &str, words: &str) {
    let mut command = Command::new(BINARY);
    let output = command.args(line.split_whitespace()).current_dir(lab.path("")).output().unwrap();
    assert!(
        output.status.code() == Some(2) && text(&output).contains(words),
        "{line}: {}",
        text(&output)
    );
}

#[test]
fn wrong_settings_are_refused_in_words() {
    let mut lab = Lab::new(false);
    let [api, peer_address, taken] = [(); 3].map(|()| lab.ports.claim().unwrap());
    let _occupant = std::net::TcpListener::bind(taken).unwrap();
    let alone = format!("host --id 1 --data data --api {api} --peer-address {peer_address}");
    assert_refused(&lab, &alone, "--keys");
    assert_refused(&lab, &format!("{alone} --keys keys"), "name the others with --peer");
    std::fs::write(lab.path("typo.toml"), "rooms_per_grup = 3").unwrap();
    std::fs::write(lab.path("type.toml"), "plaintext = 'yes'").unwrap();
    let cases = [
        ("--keys nowhere", "ironfield keys new"),
        ("--id 0", "above 0"),
        ("--peer 3@x", "an id and two addresses"),
        ("--peer 3@127.0.0.1:3@127.0.0.1:2", "clash"),
        ("--tcp 0.0.0.0:7002 --advertise example.com", "say --plaintext"),
        ("--tls 0.0.0.0:7002", "--advertise"),
        ("--advertise example.com:443", "such as --advertise-tls"),
        ("--advertise-udp example.com:443", "--udp"),
        ("--websocket 127.0.0.1:1 --advertise-websocket ws://example.com", "use wss://"),
        ("--tls 127.0.0.1:1 --websocket 127.0.0.1:2 --advertise-clients a:443", "only one of"),
        ("--archive data/replays", "must not be inside"),
        ("--archive ftp://somewhere", "only folders and s3://"),
        ("--rooms-per-group 0", "--rooms-per-group"),
        (&format!("--api {taken}"), "cannot listen on --api"),
        ("--config typo.toml", "`rooms_per_grup` is not a setting"),
        ("--config type.toml", "true or false"),
    ];
    for (flags, words) in cases {
        assert_refused(
            &lab,
            &format!("{alone} --keys keys --peer 2@127.0.0.1:1@127.0.0.1:2 {flags}"),
            words,
        );
    }
}

#[test]
fn the_example_files_are_sound_and_a_flag_wins_over_them() {
    let lab = Lab::new(false);
    for role in ["host", "gateway"] {
        std::fs::copy(root().join(format!("deploy/{role}.toml")), lab.path("node.toml")).unwrap();
        let example = std::fs::read_to_string(lab.path("node.toml")).unwrap();
        assert!(!example.contains("\nretention_days"), "it would delete replays");
        // The keys are read once all else has been checked, and before anything is opened.
        assert_refused(&lab, &format!("{role} --keys elsewhere --config node.toml"), "elsewhere/");
    }
}

#[test]
fn the_readmes_cargo_run_knows_which_program_is_meant() {
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args(["metadata", "--no-deps", "--format-version=1"]).current_dir(root());
    let metadata: serde_json::Value =
        serde_json::from_slice(&cargo.output().unwrap().stdout).unwrap();
    let packages = metadata["packages"].as_array().unwrap();
    let defaults: Vec<_> = packages.iter().filter_map(|it| it["default_run"].as_str()).collect();
    assert_eq!(defaults, ["ironfield"]);
}
