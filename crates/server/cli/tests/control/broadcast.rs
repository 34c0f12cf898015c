//! Broadcasts, and the passes that are refused in their favour.

mod nginx;

use crate::lab::{Lab, until};
use crate::openapi::Api;
use crate::player::{Sitting, play, sit};
use ironfield_client::{Client, Config, Failure, Notice, Options, Request};
use ironfield_protocol::api::{MatchStatus, Pass, ProblemCode};
use ironfield_protocol::broadcast::{CONTENTS_BYTES_MAX, Chunk, File, Head, Offer, Stage};
use ironfield_protocol::client::CloseReason;
use ironfield_protocol::replay::{BODY_BYTES_MAX, Replay};
use ironfield_protocol::{MatchId, frame};
use nginx::Nginx;
use serde_json::{Value, json};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// A broadcast's files, at a cache or an origin.
struct Folder {
    http: reqwest::blocking::Client,
    id: MatchId,
    url: String,
}

impl Folder {
    fn new(lab: &Lab, base: &str, pass: &Pass) -> Folder {
        let url = format!("{base}/v1/broadcasts/{}/{}", pass.match_id, pass.ticket);
        Folder { http: lab.api(1).http, id: pass.match_id, url }
    }

    /// A file's contents, or else the status.
    fn get(&self, file: File) -> Result<Vec<u8>, u16> {
        let response = self.http.get(format!("{}/{file}", self.url)).send().unwrap();
        let (status, headers) = (response.status().as_u16(), response.headers());
        assert_eq!(headers["access-control-allow-origin"], "*");
        if status != 200 {
            assert_eq!(headers["cache-control"], "no-store");
            return Err(status);
        }
        Ok(file.contents(self.id, &response.bytes().unwrap()).unwrap().into())
    }

    /// The same, once the answer is not to try again.
    fn settled(&self, file: File) -> Result<Vec<u8>, u16> {
        until("the origin answers", || Some(self.get(file)).filter(|it| *it != Err(503)))
    }

    fn head_once(&self, wanted: impl Fn(&Head) -> bool) -> Head {
        let head = || frame::decode(&self.get(File::Head).ok()?).ok().filter(&wanted);
        until("the head gets there", head)
    }

    fn offer(&self) -> Option<Offer> {
        frame::decode(&self.settled(File::Offer).unwrap()).unwrap()
    }
}

fn turns(first: u32, count: u32) -> File {
    File::Turns(Chunk { first, count })
}

fn broadcast(api: &Api, id: MatchId, request: Value) -> Pass {
    api.post(&format!("/v1/matches/{id}/broadcast"), request).json()
}

fn options(lab: &Lab, from_seed: bool) -> Options {
    let config = Config { from_seed, jitter_buffer: false, ..Config::default() };
    Options { trust: lab.keys.trust(), config, ..Options::default() }
}

fn view(pass: &Pass, options: Options) -> JoinHandle<Sitting> {
    std::thread::spawn(sit(pass, options, true))
}

fn failure_of(client: &mut Client) -> Failure {
    until("the client gives up", || {
        while client.next_request().is_some() {}
        std::iter::from_fn(|| client.next_notice())
            .find_map(|notice| if let Notice::Failed(why) = notice { Some(why) } else { None })
    })
}

#[test]
fn viewers_behind_nginx_watch_through_a_leaders_death_and_from_the_archive() {
    let mut lab = Lab::new(true).with_cell("--linger-s 3");
    let (cache, api) = (Nginx::start(&mut lab), lab.api(1));
    let spec = json!({ "turn_hz": 50, "snapshot_every_turns": 50, "spectator_delay_turns": 25 });
    let created = api.create("final", json!({ "spec": spec }));
    let (id, leader) = (created.status.id, created.status.leader.unwrap().0);
    let pass = broadcast(&api, id, json!({ "caches": [cache.url] }));
    let (folder, early) = (Folder::new(&lab, &cache.url, &pass), view(&pass, options(&lab, true)));
    let players = [0, 1].map(|seat| play(&created.passes[seat], true));
    until("a snapshot is offered", || folder.offer());
    let before = folder.head_once(|head| head.turns >= 64).turns;
    let live = [1, 2, 3].map(|at| Folder::new(&lab, &lab.url(at), &pass).settled(turns(0, 64)));

    // A frozen host is the harder death for a cache, since it still accepts connections.
    lab.signal(leader, libc::SIGSTOP);
    let late = view(&pass, options(&lab, false));
    folder.head_once(|head| head.turns >= before + 200);
    lab.kill(leader);
    let (survivor, api) = (leader % 3 + 1, lab.api(leader % 3 + 1));
    let ended: MatchStatus = api.call(&format!("POST /v1/matches/{id}/end")).json();
    let hash = players.map(|player| player.join().unwrap().hash())[0];
    let [early, late] = [early, late].map(|viewer| viewer.join().unwrap());
    assert_eq!([early.world.hash(), late.world.hash()], [hash; 2]);
    assert!(early.restored.is_none() && late.restored.is_some());

    // This origin has forgotten the match, and no edge can tell it anything.
    lab.start(leader);
    api.status_once(id, |status| status.replicas.is_empty());
    lab.await_members(survivor, 3);
    let origin = Folder::new(&lab, &lab.url(leader), &pass);
    let head = Head { turns: ended.room.turns, stage: Stage::Ended, withdrawn: None };
    assert_eq!(origin.head_once(|_| true), head);
    let archived = origin.settled(turns(0, 64)).unwrap();
    assert!(live.iter().all(|chunk| chunk.as_ref() == Ok(&archived)));
    let pass = broadcast(&api, id, json!({ "caches": [lab.url(leader)] }));
    assert_eq!(view(&pass, options(&lab, false)).join().unwrap().world.hash(), hash);
}

#[test]
fn nginx_does_not_hide_origins_that_hang_nor_let_one_address_fill_their_queues() {
    let mut lab = Lab::new(true).with_cell("");
    let (cache, api) = (Nginx::start(&mut lab), lab.api(1));
    let pass = broadcast(&api, api.create_running("final"), json!({ "caches": [cache.url] }));
    let folder = &Folder::new(&lab, &cache.url, &pass);
    folder.head_once(|_| true);
    (1..=3).for_each(|host| lab.signal(host, libc::SIGSTOP));

    // One viewer's request is always under way, which is what lets nginx give the others the old head.
    let is_done = AtomicBool::new(false);
    let (is_done, deadline) = (&is_done, Instant::now() + Duration::from_secs(240));
    let keep_asking = move |file_of_round: &dyn Fn(u32) -> File| {
        let rounds = (0..).take_while(|_| !is_done.load(Relaxed) && Instant::now() < deadline);
        for file in rounds.map(file_of_round) {
            _ = folder.http.get(format!("{}/{file}", folder.url)).send();
            std::thread::sleep(Duration::from_millis(50));
        }
    };
    std::thread::scope(|crowd| {
        (0..8).for_each(|_| drop(crowd.spawn(move || keep_asking(&|_| File::Head))));
        let all_fail = || {
            let asks = [(); 8].map(|()| {
                crowd.spawn(|| folder.http.get(format!("{}/head.bin", folder.url)).send())
            });
            let answers = asks.map(|ask| ask.join().unwrap());
            answers.iter().flatten().all(|it| it.status().is_server_error()).then_some(())
        };
        // A round takes up to a minute once the head has expired, since its requests fail one by one.
        until("the old head is no longer served", all_fail);
        // Only a new file is sure to reach the nodes, whatever the cache makes of a failure.
        for viewer in 0..260 {
            crowd.spawn(move || keep_asking(&|round| turns(260 * round + viewer, 1)));
        }
        until("the address is limited", || {
            let log = std::fs::read_to_string(lab.path("nginx.log")).unwrap();
            log.contains("limiting connections").then_some(())
        });
        is_done.store(true, Relaxed);
    });
}

#[test]
fn nginx_lets_a_crowd_on_one_address_wait_for_one_file() {
    let mut lab = Lab::new(true).with_cell("");
    let (cache, api) = (Nginx::start(&mut lab), lab.api(1));
    let pass = broadcast(&api, api.create_running("final"), json!({ "caches": [cache.url] }));
    let Folder { http, url, .. } = Folder::new(&lab, &cache.url, &pass);
    (1..=3).for_each(|host| lab.signal(host, libc::SIGSTOP));
    // Their file has failed before, and long enough ago for the cache to try it again.
    let time_out = |turn| http.get(format!("{url}/{}", turns(turn, 1))).send();
    for turn in [0, 1] {
        until("the nodes give no answer", || time_out(turn).ok().filter(|it| it.status() == 504));
    }
    let ask = |_| {
        let request = http.get(format!("{url}/{}", turns(0, 1)));
        // On a busy machine, so many handshakes at once may time out.
        let send = move || request.try_clone().unwrap().send();
        std::thread::spawn(
            move || {
                while send().is_err_and(|it| it.is_connect() && it.is_timeout()) {}
            },
        )
    };
    let crowd = Vec::from_iter((0..320).map(ask));
    (2..4).for_each(|turn| _ = time_out(turn));
    (1..=3).for_each(|host| lab.signal(host, libc::SIGCONT));
    until("every viewer has had an answer, or has given up", || {
        let is_over = crowd.iter().all(JoinHandle::is_finished);
        let log = std::fs::read_to_string(lab.path("nginx.log")).unwrap();
        assert!(!log.contains("limiting connections"), "viewers who share a file were refused");
        is_over.then_some(())
    });
}

#[test]
fn nginx_gives_nothing_early_or_to_a_stranger_and_keeps_no_refusal() {
    let mut lab = Lab::new(true).with_cell("");
    let (cache, api) = (Nginx::start(&mut lab), lab.api(1));
    let spec = json!({ "turn_hz": 50, "snapshot_every_turns": 20, "spectator_delay_turns": 70 });
    let created = api.create("delayed", json!({ "spec": spec }));
    let (id, caches) = (created.status.id, json!({ "caches": [cache.url] }));
    let players = [0, 1].map(|seat| play(&created.passes[seat], true));
    api.status_once(id, |status| status.room.turns > 110);
    let paused: MatchStatus = api.call(&format!("POST /v1/matches/{id}/pause")).json();
    let (pass, visible) = (broadcast(&api, id, caches.clone()), paused.room.turns - 70);
    let folder = Folder::new(&lab, &cache.url, &pass);
    assert_eq!(folder.head_once(|head| head.turns >= visible).turns, visible);
    assert!(until("an offer", || folder.offer()).header.claim.turn < visible);
    assert!(folder.settled(turns(visible - 1, 1)).is_ok());
    let (next, last) = (turns(visible, 1), turns(paused.room.turns - 1, 1));
    assert_eq!([next, last].map(|early| folder.get(early)), [Err(503), Err(404)]);

    let asked = || {
        let metric = r#"ironfield_broadcast_requests_total{status="200"}"#;
        (1..=3).filter_map(|host| lab.metric(host, metric)).sum::<f64>()
    };
    let (first, before) = (folder.settled(turns(0, 32)), asked());
    assert!(first.is_ok() && (0..50).all(|_| folder.get(turns(0, 32)) == first));
    assert_eq!(asked(), before, "the cache has the chunk");
    let of_another_match = broadcast(&api, api.create_running("other"), caches).ticket;
    for ticket in [of_another_match, created.passes[0].ticket.clone(), "x".into()] {
        let stranger = Folder::new(&lab, &cache.url, &Pass { ticket, ..pass.clone() });
        assert_eq!([File::Head, turns(0, 32)].map(|it| stranger.get(it)), [Err(403), Err(403)]);
    }
    let at_edges = Pass { edges: created.passes[0].edges.clone(), caches: vec![], ..pass.clone() };
    let mut client = Client::connect(at_edges, options(&lab, true)).unwrap();
    assert_eq!(failure_of(&mut client), Failure::Closed(CloseReason::BadTicket));

    api.call(&format!("POST /v1/matches/{id}/resume")).bytes();
    let brief = broadcast(&api, id, json!({ "caches": [cache.url], "ticket_ttl_s": 5 }));
    let briefly = Folder::new(&lab, &cache.url, &brief);
    assert_eq!(briefly.settled(turns(0, 32)), first);
    let mut client = Client::connect(brief, options(&lab, true)).unwrap();
    assert_eq!(failure_of(&mut client), Failure::Closed(CloseReason::ExpiredTicket));
    assert_eq!(briefly.get(turns(0, 32)), Err(401), "the cache's copy has expired too");
    std::thread::scope(|crowd| {
        let ask = || (0..20).for_each(|_| assert_eq!(briefly.get(turns(0, 32)).err(), Some(401)));
        (0..4).for_each(|_| drop(crowd.spawn(ask)));
    });
    assert!(folder.settled(next).is_ok() && folder.settled(last).is_ok());

    let played = client.played_turns();
    client.renew(pass).unwrap();
    until("it plays on", || client.next_request().filter(|_| client.played_turns() > played));
    api.call(&format!("POST /v1/matches/{id}/suspend")).bytes();
    while !client.is_over() {
        if client.next_request().is_none() {
            client.wait(Duration::from_millis(50));
        }
    }
    let notices = Vec::from_iter(std::iter::from_fn(|| client.next_notice()));
    assert!(notices.ends_with(&[Notice::Suspended, Notice::Ended]), "{notices:?}");
    players.into_iter().for_each(|player| drop(player.join().unwrap()));
}

#[test]
fn a_match_of_several_megabytes_is_split_alike_while_live_and_in_the_archive() {
    let lab = Lab::new(false).with_cell("--linger-s 1");
    let api = lab.api(1);
    let spec = json!({ "seats": 8, "turn_hz": 60, "seat_bytes_per_s": 256 << 10 });
    let created = api.create("heavy", json!({ "spec": spec }));
    let id = created.status.id;
    let connect = |pass: &Pass| Client::connect(pass.clone(), options(&lab, true)).unwrap();
    let mut players = Vec::from_iter(created.passes.iter().map(connect));
    // How full the turns get depends on how fast this thread runs.
    let (mut sizes, mut firsts) = (Vec::new(), (0..).step_by(128));
    let first = until("128 turns are too large for a file, and 16 of them are not", || {
        let first = firsts.next()?;
        while sizes.len() < first + 140 {
            for (seat, player) in players.iter_mut().enumerate() {
                while let Some(request) = player.next_request() {
                    if let (0, Request::Play(turn)) = (seat, request) {
                        sizes.push(turn.bytes().len());
                    }
                }
                while player.stats().inputs_waiting < 30 && player.send(&[7; 1000]).is_ok() {}
                player.wait(Duration::from_millis(1));
            }
        }
        let size = |from: usize, count: usize| sizes[from..][..count].iter().sum::<usize>();
        let is_heavy = size(first, 128) > CONTENTS_BYTES_MAX;
        (is_heavy && size(first + 64, 16) < CONTENTS_BYTES_MAX - 1024).then_some(first as u32)
    });
    let pass = broadcast(&api, id, json!({ "caches": [lab.url(2)] }));
    let files = [turns(first, 128), turns(first + 64, 16), turns(first + 127, 1)];
    let live = files.map(|file| Folder::new(&lab, &lab.url(1), &pass).settled(file).unwrap());
    assert!(live[0].is_empty() && !live[1].is_empty());

    drop(players);
    api.call(&format!("POST /v1/matches/{id}/end")).bytes();
    api.status_once(id, |status| status.replicas.is_empty());
    let origin = Folder::new(&lab, &lab.url(2), &pass);
    assert!(files.map(|file| origin.settled(file).unwrap()) == live);
    let (mut viewer, mut seen) = (connect(&pass), Vec::new());
    while !viewer.is_over() {
        match viewer.next_request() {
            Some(Request::Play(turn)) => seen.push(turn),
            Some(_) => {}
            None => viewer.wait(Duration::from_millis(50)),
        }
    }
    let file = api.call(&format!("GET /v1/matches/{id}/replay")).bytes();
    let replay = Replay::read(&file, BODY_BYTES_MAX).unwrap();
    assert!(replay.turns().map(|it| it.bytes()).eq(seen.iter().map(|it| it.bytes())));
}

#[test]
fn passes_that_do_not_fit_point_to_the_broadcast_until_their_match_is_over() {
    let lab = Lab::new(false).with_cell("");
    let api = lab.api(2);
    let [id, next] = ["final", "next"].map(|label| api.create_running(label));
    let ask = |id| api.post(&format!("/v1/matches/{id}/passes"), json!({ "spectators": 1000 }));
    ask(id).bytes();
    // Their connections alone would fit.
    let refusal = (0..20).map(|_| ask(id)).find(|answer| answer.status != 200);
    let words = format!("POST /v1/matches/{id}/broadcast");
    refusal.expect("20,000 were admitted").assert_refused(503, ProblemCode::Overloaded, &words);
    assert_eq!(ask(next).status, 503);
    api.post(&format!("/v1/matches/{}/passes", api.create_running("new")), json!({ "seat": 0 }))
        .bytes();

    let path = format!("/v1/matches/{id}/broadcast");
    for caches in [json!([]), json!(["cdn.example.com"]), json!(["https://cdn.example.com/?a=1"])] {
        let answer = api.post(&path, json!({ "caches": caches }));
        answer.assert_refused(400, ProblemCode::BadRequest, "`caches`");
    }
    let pass = broadcast(&api, id, json!({ "caches": [" HTTPS://CDN.example.com/final/"] }));
    assert_eq!(pass.caches, ["https://cdn.example.com/final"]);

    api.call(&format!("POST /v1/matches/{id}/end")).bytes();
    until("its unused passes stop counting", || (ask(next).status == 200).then_some(()));
}
