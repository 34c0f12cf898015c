//! Buckets that have never worked, or cannot be trusted.

use crate::archive::{end, plan_s3, start_s3};
use crate::lab::{Lab, text, until};
use crate::seaweed::{IN_BUCKET, Seaweed};
use reqwest::Method;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

const FLAGS: [&str; 3] = ["--archive=s3://bucket --linger-s=0.2"; 3];

#[track_caller]
fn assert_health_fails_for(lab: &Lab, cause: &str) {
    lab.await_problem(1, cause);
    let health = lab.run(1, "admin health");
    assert_eq!(health.status.code(), Some(1), "{}", text(&health));
    // `health` has every host's problems, so another host may have met the error before this one.
    let log = until("host 1 has logged the cause", || {
        std::fs::read_to_string(lab.path("node-1.log")).ok().filter(|log| log.contains(cause))
    });
    let printed = log + &text(&health);
    assert!(!printed.contains("SECRET"), "{printed}");
}

#[test]
fn a_bucket_that_has_never_worked_fails_health_with_its_cause() {
    for (variable, value, cause) in [
        ("AWS_SECRET_ACCESS_KEY", "wrong", "SignatureDoesNotMatch"),
        ("AWS_ALLOW_HTTP", "false", "AWS_ALLOW_HTTP=true"),
    ] {
        let mut lab = Lab::new(false);
        let address = plan_s3(&mut lab);
        let _s3 = start_s3(&lab, address);
        lab.environment.push((variable, value.into()));
        assert_health_fails_for(&lab.with_unwell_hosts(FLAGS), cause);
    }
}

/// A cell whose bucket gives each request the status and body that `answer` returns for its first line.
fn cell_on(answer: impl Fn(&str) -> (u16, &'static str) + Send + 'static) -> Lab {
    let mut lab = Lab::new(false);
    let listener = TcpListener::bind(plan_s3(&mut lab)).unwrap();
    let serve = move |socket: TcpStream| -> std::io::Result<()> {
        let (mut reader, mut head) = (BufReader::new(&socket), String::new());
        while reader.read_line(&mut head)? > "\r\n".len() {}
        let length = head.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
        reader.read_exact(&mut vec![0; length.unwrap_or(0)])?;
        let (status, body) = answer(head.lines().next().unwrap_or_default());
        write!(&socket, "HTTP/1.1 {status} -\r\netag: 1\r\nconnection: close\r\n\r\n{body}")
    };
    std::thread::spawn(move || listener.incoming().flatten().for_each(|it| drop(serve(it))));
    lab.with_unwell_hosts(FLAGS)
}

#[test]
fn a_bucket_that_can_only_be_read_fails_health_and_its_answer_leaks_no_token() {
    let denied =
        "<Error><Code>AccessDenied</Code><Message>No</Message><Token>SECRET</Token></Error>";
    let lab = cell_on(move |line| if line.starts_with("GET") { (404, "") } else { (403, denied) });
    assert_health_fails_for(&lab, "AccessDenied");
}

#[test]
fn nothing_is_stored_in_a_bucket_that_ignores_the_condition_on_a_write() {
    for is_only_in_parts in [false, true] {
        let written = Arc::new(Mutex::new(Vec::<String>::new()));
        let puts = written.clone();
        let lab = cell_on(move |line| match line.split(' ').next() {
            Some("PUT") if !line.contains("partNumber") => {
                let mut puts = puts.lock().unwrap();
                let is_taken = puts.iter().any(|it| it == line);
                puts.push(line.into());
                (if is_taken && is_only_in_parts { 412 } else { 200 }, "")
            }
            Some("GET") => (404, ""),
            _ => (200, "<Result><UploadId>1</UploadId><ETag>1</ETag></Result>"),
        });
        end(&lab.api(1), lab.api(1).create_running("kept on its replicas"));
        assert_health_fails_for(&lab, "ignores the condition `If-None-Match`");
        let written = written.lock().unwrap().clone();
        assert!(written.iter().all(|line| line.contains("/tokens/")), "{written:?}");
    }
}

#[test]
fn an_error_does_not_pass_for_a_buckets_refusal_to_replace_an_object() {
    let (is_taken, is_failing) = (Mutex::new(false), Arc::new(Mutex::new(true)));
    let fails = is_failing.clone();
    let lab = cell_on(move |line| match line.split(' ').next() {
        Some("PUT") if !line.contains("partNumber") => {
            (if std::mem::replace(&mut is_taken.lock().unwrap(), true) { 412 } else { 200 }, "")
        }
        Some("POST") if *fails.lock().unwrap() => (503, "<Error><Code>SlowDown</Code></Error>"),
        Some("GET") => (404, ""),
        _ => (200, "<Result><UploadId>1</UploadId><ETag>1</ETag></Result>"),
    });
    lab.await_problem(1, "SlowDown");
    *is_failing.lock().unwrap() = false;
    lab.await_problem(1, "ignores the condition `If-None-Match`");
}

#[test]
fn health_fails_for_as_long_as_a_lifecycle_rule_expires_the_archive() {
    let mut lab = Lab::new(false);
    let bucket = Seaweed::start(&mut lab);
    let lab = lab.with_cell(IN_BUCKET);
    let rule = "<LifecycleConfiguration><Rule><ID>tidy</ID><Status>Enabled</Status>\
                <Filter><Prefix>replays/</Prefix></Filter><Expiration><Days>30</Days></Expiration>\
                </Rule></LifecycleConfiguration>";
    bucket.send(Method::PUT, "?lifecycle", rule).unwrap();
    lab.await_problem(1, "deletes the archive's objects");
    assert_eq!(lab.run(1, "admin health").status.code(), Some(1));
    bucket.send(Method::DELETE, "?lifecycle", "").unwrap();
    lab.await_members(1, 3);
}

#[test]
fn health_passes_if_hosts_may_not_read_the_lifecycle_rules() {
    let mut lab = Lab::new(false);
    let (front, s3) = (TcpListener::bind(plan_s3(&mut lab)).unwrap(), lab.ports.claim().unwrap());
    let (_s3, (refused, refusals)) = (start_s3(&lab, s3), std::sync::mpsc::channel());
    // The rules are asked for on a connection of their own.
    let relay = move |mut host: TcpStream| -> std::io::Result<()> {
        let mut head = [0; 4096];
        let len = host.read(&mut head)?;
        if String::from_utf8_lossy(&head[..len]).contains("lifecycle") {
            refused.send(()).ok();
            return host.write_all(b"HTTP/1.1 403 -\r\ncontent-length: 0\r\n\r\n");
        }
        let mut s3 = TcpStream::connect(s3)?;
        let (mut answers, mut back) = (s3.try_clone()?, host.try_clone()?);
        std::thread::spawn(move || std::io::copy(&mut answers, &mut back));
        std::io::copy(&mut head[..len].chain(host), &mut s3).map(drop)
    };
    std::thread::spawn(move || {
        for (host, relay) in front.incoming().flatten().zip(std::iter::repeat(relay)) {
            std::thread::spawn(move || relay(host));
        }
    });
    let lab = lab.with_cell(FLAGS[0]);
    assert_eq!(refusals.iter().take(3).count(), 3);
    lab.run_ok(1, "admin health");
}
