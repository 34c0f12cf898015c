//! What a caller with no key, or with a retired one, can do to the store.

use super::Rig;
use crate::floods::most_memory_mib_of;
use crate::lab::until;
use ironfield_server_net::keys::{Kind, RotationStep, rotate};
use std::fs;
use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

/// The status of the next answer, or `None` if the store hangs up instead.
fn status_on(socket: &mut TcpStream) -> Option<u16> {
    let mut head = Vec::new();
    while !head.ends_with(b"\r\n\r\n") {
        let mut byte = [0];
        match socket.read_exact(&mut byte) {
            Ok(()) => head.extend(byte),
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                panic!("the store waits for more")
            }
            Err(_) => return None,
        }
    }
    String::from_utf8_lossy(&head[9..12]).parse().ok()
}

#[test]
fn a_write_that_was_begun_with_a_key_fails_once_that_is_retired() {
    let mut rig = Rig::new();
    assert_eq!(rig.put("kept", b"old"), 200);
    let (path, list) = rig.upload("kept", &[b"parts"]);
    let requests = [
        (format!("POST {path}"), list.as_bytes()),
        (format!("PUT {path}&partNumber=2"), b"part"),
        ("PUT /kept".into(), b"whole"),
    ];
    let held = requests.map(|(line, body)| {
        let mut socket = rig.begin(&line, &[("expect", "100-continue")], body);
        assert_eq!(status_on(&mut socket), Some(100));
        (socket, body)
    });
    for step in [RotationStep::Add, RotationStep::Use, RotationStep::Retire] {
        rotate(&rig.lab.path("keys"), Kind::Ticket, step).unwrap();
    }
    until("the key is refused", || (rig.call("GET /kept").status == 403).then_some(()));
    for (mut socket, body) in held {
        socket.write_all(body).ok();
        assert!(matches!(status_on(&mut socket), Some(403) | None));
    }
    rig.lab.keys.reload().unwrap();
    let key = rig.lab.keys.store_keys().remove(0);
    (rig.key.key_id, rig.key.secret_key) = (key.id, key.secret);
    assert_eq!(rig.get("kept"), b"old");
}

#[test]
fn at_no_level_does_the_log_have_a_key_a_signature_or_a_callers_words() {
    let mut rig = Rig::new();
    rig.restart_after("export IRONFIELD_LOG=trace,s3s::ops=trace");
    assert_eq!(rig.put("kept", b"old"), 200);
    rig.key.secret_key = "guess".into();
    assert_eq!(rig.ask("DELETE /kept", &[("colour", "vermilion")], b"").status, 403);
    // The log is written in order, so this line comes after any about those requests.
    fs::write(rig.lab.path("keys/ticket.keys"), "cut sho").unwrap();
    let read = || fs::read_to_string(rig.lab.path("store.log")).ok();
    let log = until("it logs", || read().filter(|log| log.contains("keys are unusable")));
    for words in [&rig.key.key_id, "ignature", "vermilion"] {
        assert!(!log.contains(words), "{log}");
    }
}

#[test]
fn a_form_or_a_long_head_is_refused_before_it_is_whole() {
    let rig = Rig::new();
    let form = "content-type: Multipart/Form-Data; boundary=b\r\ncontent-length: 9000000\r\n\r\n";
    for (rest, status) in [(form.into(), 501), (format!("a: {}", "a".repeat(300_000)), 431)] {
        let mut socket = rig.connect();
        write!(socket, "POST /archive HTTP/1.1\r\nhost: a\r\n{rest}").ok();
        assert!(status_on(&mut socket).is_none_or(|it| it == status));
    }
}

#[test]
fn strangers_get_few_connections_and_push_no_host_out() {
    ironfield_server_net::Descriptors::shares();
    let rig = Rig::new();
    let mut host = rig.begin("PUT /kept", &[("expect", "100-continue")], b"new");
    assert_eq!(status_on(&mut host), Some(100));
    let before = most_memory_mib_of(rig.process.as_ref().unwrap());
    let head = format!("GET / HTTP/1.1\r\na: {}", "a".repeat(60_000));
    let mut strangers = Vec::from_iter((0..5000).map(|_| rig.connect()));
    strangers.iter_mut().for_each(|socket| drop(socket.write_all(head.as_bytes())));
    assert_eq!(rig.put("other", b""), 200);
    host.write_all(b"new").unwrap();
    assert_eq!(status_on(&mut host), Some(200));
    assert_eq!(status_on(&mut strangers[0]), None);
    let taken = most_memory_mib_of(rig.process.as_ref().unwrap()) - before;
    assert!(taken < 250, "they took {taken} MiB");
}
