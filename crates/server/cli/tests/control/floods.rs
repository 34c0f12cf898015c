//! A caller with no key costs a node's API little.

use crate::lab::Lab;
use ironfield_loadtest::cluster::ChildGuard;
use ironfield_server_net::Descriptors;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;

fn frame(kind: u8, flags: u8, stream: u32, body: &[u8]) -> Vec<u8> {
    let length = (body.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), body].concat()
}

fn connect(lab: &Lab) -> TcpStream {
    let socket = TcpStream::connect(lab.servers[&1].api).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    socket
}

/// Asks for `path` 1,000 times over HTTP/2, with `fields` empty header fields in each request, and
/// gives the node no window in which to send the answers' bodies. A ping follows the requests.
fn flood(lab: &Lab, path: &str, fields: usize) -> TcpStream {
    let get = [&[0x82, 0x86, 4, path.len() as u8], path.as_bytes(), &[1, 1, b'x']].concat();
    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    bytes.extend(frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]));
    // The first request puts a field into the table, and each byte 0xbe then stands for it.
    bytes.extend(frame(HEADERS, 5, 1, &[&get[..], &[0x40, 1, b'a', 0]].concat()));
    let request = [get, vec![0xbe; fields]].concat();
    (1..1000).for_each(|index| bytes.extend(frame(HEADERS, 5, 2 * index + 1, &request)));
    bytes.extend(frame(PING, 0, 0, &[0; 8]));
    let mut socket = connect(lab);
    // The node may hang up before it has read them all.
    socket.write_all(&bytes).ok();
    socket
}

/// Reads until the node has answered the ping, or else has hung up, and returns whether it answered.
fn await_pong(socket: &mut TcpStream) -> bool {
    let mut head = [0; 9];
    while socket.read_exact(&mut head).is_ok() && head[3] != PING {
        let length = u32::from_be_bytes([0, head[0], head[1], head[2]]);
        socket.read_exact(&mut vec![0; length as usize]).ok();
    }
    head[3] == PING
}

fn most_memory_mib(lab: &mut Lab) -> u64 {
    most_memory_mib_of(lab.server(1).process.as_ref().unwrap())
}

pub fn most_memory_mib_of(process: &ChildGuard) -> u64 {
    let pid = process.0.id();
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap() >> 10
}

#[test]
fn requests_with_no_key_take_little_memory_however_many_share_a_connection() {
    let mut lab = Lab::new(false).with_cell("");
    let before = most_memory_mib(&mut lab);
    for (path, fields) in [("/readyz", 450), ("/healthz", 0), ("/v1/matches", 450)] {
        let connections = (Descriptors::shares().api / 2).min(100);
        let mut held: Vec<_> = (0..connections).map(|_| flood(&lab, path, fields)).collect();
        held.iter_mut().for_each(|socket| _ = await_pong(socket));
        lab.api(1).call("GET /v1/key").bytes();
        let taken = most_memory_mib(&mut lab) - before;
        assert!(taken < 120, "requests for {path} took {taken} MiB");
    }
}

/// With one queue for all callers, the probe would wait until the flood was over.
#[test]
fn a_flood_of_probes_holds_up_no_other() {
    let lab = Lab::new(false).with_cell("");
    let probe = b"GET /readyz HTTP/1.1\r\nHost: a\r\n\r\n";
    let mut held: Vec<_> = (0..16).map(|_| flood(&lab, "/readyz", 0)).collect();
    held.iter_mut().for_each(|socket| _ = await_pong(socket));
    let (mut honest, mut status) = (connect(&lab), [0; 12]);
    honest.write_all(probe).unwrap();
    // The node closes the flood's connections after 20 s, which would end its turn in the queue.
    honest.set_read_timeout(Some(Duration::from_secs(12))).unwrap();
    honest.read_exact(&mut status).expect("the probe is answered");
    assert_eq!(&status, b"HTTP/1.1 200");
}

#[test]
fn a_connection_with_no_key_is_read_a_little_at_a_time_and_not_for_long() {
    let lab = Lab::new(false).with_cell("");
    let began = Instant::now();
    assert!(!await_pong(&mut flood(&lab, "/healthz", 450)));
    // It rested for a millisecond after each 4 KiB, and the other connections had that time.
    assert!(began.elapsed() > Duration::from_millis(30));
}

/// As when a node has forwarded the requests of a client that then hangs up.
#[test]
fn a_link_between_nodes_outlasts_many_cancelled_calls() {
    let lab = Lab::new(false).with_cell("");
    let mut bytes =
        [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(SETTINGS, 0, 0, &[])].concat();
    for stream in (1..200).step_by(2) {
        bytes.extend(frame(HEADERS, 5, stream, &[0x82, 0x86, 0x84, 1, 1, b'x']));
        bytes.extend(frame(RESET, 0, stream, &[0, 0, 0, 8]));
    }
    bytes.extend(frame(PING, 0, 0, &[0; 8]));
    let mut socket = connect(&lab);
    socket.write_all(&bytes).unwrap();
    assert!(await_pong(&mut socket));
}

#[test]
fn files_that_need_no_key_are_sent_at_a_limited_rate() {
    let lab = Lab::new(false).with_cell("");
    for path in ["/openapi.json", "/console/core.js"] {
        let (mut socket, began) = (connect(&lab), Instant::now());
        let request = format!("GET {path} HTTP/1.1\r\nHost: a\r\n");
        let requests =
            format!("{request}\r\n").repeat(200) + &request + "Connection: close\r\n\r\n";
        socket.write_all(requests.as_bytes()).unwrap();
        let bytes = std::io::copy(&mut socket, &mut std::io::sink()).unwrap();
        let per_s = bytes as f64 / began.elapsed().as_secs_f64();
        assert!(bytes > 100_000 && per_s < 11e6, "{bytes} bytes came at {per_s} a second");
    }
}
