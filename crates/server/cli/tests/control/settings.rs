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
        ("--webtransport 127.0.0.1:1", "--websocket"),
        ("--websocket 127.0.0.1:1 --webtransport 127.0.0.1:1 --udp 127.0.0.1:1", "of their own"),
        ("--tls 127.0.0.1:1 --websocket 127.0.0.1:2 --advertise-clients a:443", "only one of"),
        ("", "a host needs the setting `archive`"),
        ("--archive replays", "no longer keep the archive in folders"),
        ("--archive ftp://somewhere", "begins with s3:// or ironfield://"),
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
        // The release before must still start on a disk whose host was refused for its archive.
        assert!(!words.contains("archive") || !lab.path("data").exists(), "it has written");
    }
}

#[test]
fn an_address_that_nobody_can_dial_is_not_advertised() {
    let lab = Lab::new(false);
    let host = "host --config node.toml --id 1 --keys nowhere --peer 2@a:1@a:2 --api 127.0.0.1:1 \
                --peer-address 127.0.0.1:2 --tls 127.0.0.1:3 --udp 127.0.0.1:3 --tcp 127.0.0.1:4 --websocket 127.0.0.1:5";
    let refuse = |setting: &str, value: &str| {
        // PowerShell writes UTF-16.
        let line = format!("\u{feff}{setting} = '{value}'");
        let bytes = Vec::from_iter(line.encode_utf16().flat_map(u16::to_le_bytes));
        std::fs::write(lab.path("node.toml"), bytes).unwrap();
        assert_refused(&lab, host, &format!("for '--{} ", setting.replace('_', "-")));
    };
    let nobodys =
        ["0.0.0.0", "[::]", "[::ffff:0.0.0.0]", "224.0.0.1", "255.255.255.255", "[fe80::1]"];
    let no_names = ["0", "10.0.0.256", "a..b", "a\u{a0}b", "*.example", "${HOST}", "a,b", "\"a\""];
    for value in nobodys.into_iter().chain(no_names) {
        for listener in ["", "_clients", "_api", "_peer_address", "_tls", "_udp", "_tcp"] {
            refuse(&format!("advertise{listener}"), value);
        }
        refuse("advertise_websocket", &format!("wss://{value}/1"));
    }
    for url in ["wss://example.com:0", "wss://example.com/#1", "wss://me:secret@example.com"] {
        refuse("advertise_websocket", url);
    }
}

#[test]
fn an_api_key_may_end_in_a_carriage_return() {
    let lab = Lab::new(false).with_cell("");
    let mut health = Command::new(BINARY);
    health.args(["admin", "health", "--url", &lab.url(1)]);
    let output = health.env("IRONFIELD_KEY", lab.keys.api_key() + "\r").output().unwrap();
    assert!(text(&output).starts_with("Cell 0"), "{}", text(&output));
}

#[test]
fn the_example_files_are_sound_and_a_flag_wins_over_them() {
    let lab = Lab::new(false);
    for role in ["host", "gateway"] {
        std::fs::copy(root().join(format!("deploy/{role}.toml")), lab.path("node.toml")).unwrap();
        let example = std::fs::read_to_string(lab.path("node.toml")).unwrap();
        assert!(!example.contains("\nretention_days"), "it would delete replays");
        // The keys are read once all else has been checked, and before anything is opened.
        let line = format!("{role} --keys elsewhere --data data --config node.toml");
        assert_refused(&lab, &line, "elsewhere/");
        assert!(!lab.path("data").exists(), "it has written");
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
