//! Large replays and large bodies: they are streamed, and one that is too large gets its answer.

use crate::archive::{HASTY, end, plan_s3, replay, start_s3};
use crate::lab::Lab;
use crate::openapi::Api;
use ironfield_protocol::Seat;
use ironfield_protocol::api::{Created, NodeStatus};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Codec, Header, Replay};
use ironfield_protocol::turn::{Input, TurnWriter};
use std::io::{Read, Write};
use std::net::TcpStream;

/// A log of about `mib` MiB that does not compress.
pub fn recorded(mib: u32) -> Replay {
    let (mut replay, mut payload) = (Replay::new(Header::default()), [0; 1024]);
    for number in 0..mib << 10 {
        fastrand::fill(&mut payload);
        let mut bytes = Vec::new();
        let mut turn = TurnWriter::new(&mut bytes, number);
        turn.input(Input { seat: Seat(0), seq: number, payload: &payload });
        turn.finish(replay.link());
        replay.push(&bytes).unwrap();
    }
    replay
}

/// Resumes and ends a match through host 1, and returns it once it is only in the archive.
fn archived(lab: &Lab, old: &Replay) -> Created {
    let api = lab.api(1);
    let created: Created =
        api.send("POST /v1/matches/from-replay", Some("k"), old.write(Codec::Zstd)).json();
    end(&api, created.status.id);
    api.status_once(created.status.id, |status| status.replicas.is_empty());
    created
}

fn request(lab: &Lab, host: u32, line: &str, body: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(lab.servers[&host].api).unwrap();
    let key = lab.keys.api_key();
    let headers =
        format!("Host: x\r\nAuthorization: Bearer {key}\r\nContent-Length: {}", body.len());
    socket.write_all(format!("{line} HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes()).unwrap();
    socket.write_all(body).unwrap();
    socket
}

fn status_of(socket: &mut TcpStream) -> String {
    let mut start = [0; "HTTP/1.1 200".len()];
    socket.read_exact(&mut start).unwrap();
    String::from_utf8_lossy(&start["HTTP/1.1 ".len()..]).into()
}

#[test]
fn downloads_in_progress_take_far_less_memory_than_their_replay() {
    const MIB: u32 = 32;
    const DOWNLOADS: u64 = 12;
    let (lab, old) = (Lab::new(false).with_cell(HASTY), recorded(MIB));
    let id = archived(&lab, &old).status.id;
    let rss = || lab.api(2).call("GET /v1/node").json::<NodeStatus>().rss_bytes;
    let (before, line) = (rss(), format!("GET /v1/matches/{id}/replay?codec=plain"));
    let mut stalled: Vec<_> = (0..DOWNLOADS).map(|_| request(&lab, 2, &line, &[])).collect();
    stalled.iter_mut().for_each(|socket| assert_eq!(status_of(socket), "200"));
    let grown = rss().saturating_sub(before);
    assert!(grown < DOWNLOADS * u64::from(MIB << 20) / 4, "it grew by {} MiB", grown >> 20);

    for file in [lab.api(2).call(&line).bytes(), replay(&lab.api(3), id)] {
        let new = Replay::read(&file, BODY_BYTES_MAX).unwrap();
        assert!(new.is_complete() && new.framed().starts_with(old.framed()));
    }
}

#[test]
fn a_large_replay_goes_to_s3_in_parts_and_comes_back_whole() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let _s3 = start_s3(&lab, address);
    let (lab, old) = (lab.with_cell(&format!("{HASTY} --archive s3://bucket")), recorded(11));
    let file = replay(&lab.api(2), archived(&lab, &old).status.id);
    assert!(Replay::read(&file, BODY_BYTES_MAX).unwrap().framed().starts_with(old.framed()));
}

#[test]
fn a_client_that_sends_its_whole_body_before_it_reads_still_gets_the_refusal() {
    let (lab, body) = (Lab::new(false).with_cell(""), vec![b' '; 20 << 20]);
    assert_eq!(status_of(&mut request(&lab, 1, "POST /v1/matches", &body)), "413");
    let bad_query = "POST /v1/matches/from-replay?turns=many";
    assert_eq!(status_of(&mut request(&lab, 1, bad_query, &body)), "400");
}

#[test]
fn a_client_whose_long_body_is_refused_is_told_that_its_connection_ends() {
    let lab = Lab::new(false).with_cell("");
    let mut head = [0; 150];
    request(&lab, 1, "POST /v1/matches", &[b' '; 140_000]).read_exact(&mut head).unwrap();
    assert!(String::from_utf8_lossy(&head).contains("connection: close"));
}

#[test]
fn a_replay_on_its_way_takes_none_of_the_room_that_a_host_keeps_for_its_matches() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let _s3 = start_s3(&lab, address);
    let (mut lab, old) =
        (lab.with_cell(&format!("{HASTY} --archive s3://bucket/league")), recorded(2));
    let route = format!("GET /v1/matches/{}/replay", archived(&lab, &old).status.id);
    lab.kill(3);
    // A reserve that no disk has.
    lab.server(3).arguments.push("--disk-reserve-mib=4000000000".into());
    lab.start(3);
    let answer = crate::lab::until("it answers", || lab.api(3).unchecked(&route, None, vec![]));
    assert_eq!((answer.status, lab.api(2).call(&route).status), (503, 200));
}

#[test]
fn uploads_whose_callers_hang_up_are_checked_within_their_keys_share() {
    let (mut lab, mut old) = (Lab::new(false).with_cell(""), Replay::new(Header::default()));
    for number in 0..1000 {
        let mut bytes = Vec::new();
        let mut turn = TurnWriter::new(&mut bytes, number);
        (0..10_000).for_each(|_| turn.input(Input { seat: Seat(0), seq: 1, payload: &[] }));
        turn.finish(old.link());
        old.push(&bytes).unwrap();
    }
    let (file, pid) = (old.write(Codec::Zstd), lab.server(1).process.as_ref().unwrap().0.id());
    let threads = || std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().count();
    let before = threads();
    for _ in 0..40 {
        let _upload = request(&lab, 1, "POST /v1/matches/from-replay?turns=9999", &file);
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
    let more = threads().saturating_sub(before);
    assert!(more < 12, "the checks took {more} threads");
}

#[test]
fn nor_does_a_replay_from_the_store_or_from_its_segments() {
    let (mut lab, old) = (Lab::new(false).with_cell(HASTY), recorded(2));
    let route = |id| format!("GET /v1/matches/{id}/replay");
    let stored = archived(&lab, &old).status.id;
    lab.await_members(1, 3);
    (1..=3).for_each(|host| lab.switch(host, "archive_down on"));
    let made = lab.api(1).send("POST /v1/matches/from-replay", Some("2"), old.write(Codec::Zstd));
    let held = made.json::<Created>().status.id;
    end(&lab.api(1), held);

    (1..=3).for_each(|host| lab.kill(host));
    // No host can archive, and none has the reserve.
    let name = format!("replays/0/{}/{held}.replay/in-the-way", held.group());
    std::fs::create_dir_all(lab.store.objects().join(name)).unwrap();
    for host in 1..=3 {
        lab.server(host).arguments.push("--disk-reserve-mib=4000000000".into());
        lab.start(host);
    }
    let leader = lab.api(1).status_once(held, |status| status.leader.is_some()).leader.unwrap().0;
    let asked = [(3, stored), (leader, held)].map(|(host, id)| (lab.api(host), id));
    let statuses = std::thread::scope(|threads| {
        let ask = |(api, id): (Api, _)| threads.spawn(move || api.call(&route(id)).status);
        asked.map(ask).map(|thread| thread.join().unwrap())
    });
    assert_eq!(statuses, [503, 503]);
}
