//! A store that is slow, silent or strict harms no match, and gets every result in the end.

use crate::archive::{HASTY, end, follow, plan_s3, replay, result_of, start_s3};
use crate::archive_faults::archive_a_match;
use crate::lab::{Lab, text, until};
use crate::large_replays::recorded;
use crate::saves::post;
use ironfield_loadtest::cluster::ChildGuard;
use ironfield_protocol::api::{Cluster, Created};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Codec, Replay};
use ironfield_protocol::{MatchId, NodeId};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

/// What becomes of a request to the store.
enum Fate {
    Passed,
    /// It is read, and never answered.
    Swallowed,
    Answered(u16),
}

struct Request(String);

impl Request {
    fn line(&self) -> &str {
        self.0.lines().next().unwrap_or_default()
    }

    fn header(&self, name: &str) -> Option<&str> {
        self.0.lines().find_map(|it| it.strip_prefix(name)?.strip_prefix(": "))
    }

    fn key(&self) -> String {
        self.line().split([' ', '?']).nth(1).unwrap_or_default().into()
    }

    /// Whether it has this method, and all these words in its target.
    fn is(&self, method: &str, words: &[&str]) -> bool {
        self.line().starts_with(method) && words.iter().all(|it| self.line().contains(it))
    }
}

/// A store behind a proxy, which keeps every request.
struct Proxy {
    requests: Arc<Mutex<Vec<Request>>>,
    _store: ChildGuard,
}

impl Proxy {
    fn start(lab: &mut Lab, fate: impl Fn(&Request) -> Fate + Send + Sync + 'static) -> Proxy {
        let listener = TcpListener::bind(plan_s3(lab)).unwrap();
        let (store, requests) = (lab.ports.claim().unwrap(), Arc::<Mutex<Vec<_>>>::default());
        let proxy = Proxy { requests: requests.clone(), _store: start_s3(lab, store) };
        let fate = Arc::new(move |head: &str| {
            requests.lock().unwrap().push(Request(head.into()));
            fate(&Request(head.into()))
        });
        std::thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let fate = fate.clone();
                std::thread::spawn(move || relay(socket, store, &*fate));
            }
        });
        proxy
    }

    fn count(&self, method: &str, words: &[&str]) -> usize {
        self.requests.lock().unwrap().iter().filter(|it| it.is(method, words)).count()
    }
}

fn relay(mut client: TcpStream, store: SocketAddr, fate: &dyn Fn(&str) -> Fate) -> io::Result<()> {
    let (mut reader, mut head) = (BufReader::new(client.try_clone()?), String::new());
    while reader.read_line(&mut head)? > "\r\n".len() {}
    let length = head.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.unwrap_or(0)];
    reader.read_exact(&mut body)?;
    match fate(&head) {
        Fate::Swallowed => reader.read_to_end(&mut body).map(drop),
        Fate::Answered(status) => {
            write!(client, "HTTP/1.1 {status} -\r\netag: 1\r\nconnection: close\r\n\r\n")
        }
        Fate::Passed => {
            let mut store = TcpStream::connect(store)?;
            write!(store, "{}\r\nconnection: close\r\n\r\n", head.trim_end())?;
            store.write_all(&body)?;
            io::copy(&mut store, &mut client).map(drop)
        }
    }
}

fn flags(more: &str) -> String {
    format!("--archive=s3://bucket {HASTY} {more}")
}

fn cell_behind(fate: impl Fn(&Request) -> Fate + Send + Sync + 'static) -> (Lab, Proxy) {
    let mut lab = Lab::new(false);
    let proxy = Proxy::start(&mut lab, fate);
    (lab.with_cell(&flags("")), proxy)
}

/// A match with this many MiB of turns that do not compress, and its leader.
fn large_match(lab: &Lab, mib: u32) -> (MatchId, u32) {
    let (api, file) = (lab.api(1), recorded(mib).write(Codec::Zstd));
    let id = api.send("POST /v1/matches/from-replay", Some("k"), file).json::<Created>().status.id;
    (id, api.status_once(id, |status| status.leader.is_some()).leader.unwrap().0)
}

/// Waits until a large match is only in the archive, and checks its replay there.
fn assert_archived(lab: &Lab, id: MatchId, mib: u32) {
    let api = lab.api(1);
    follow(&api, &mut String::new(), result_of(id));
    api.status_once(id, |status| status.replicas.is_empty());
    let archived = Replay::read(&replay(&api, id), BODY_BYTES_MAX).unwrap();
    assert!(archived.is_complete() && archived.turn_count() > mib << 10);
}

fn total(lab: &Lab, metric: &str) -> usize {
    (1..=3).filter_map(|host| lab.metric(host, metric)).sum::<f64>() as usize
}

/// On a busy machine the match may get a new leader meanwhile, which begins an upload of its own.
fn assert_uploaded_once(lab: &Lab, proxy: &Proxy) {
    let leaders =
        1 + total(lab, "ironfield_elections_total") + total(lab, "ironfield_handovers_total");
    assert!((1..=leaders).contains(&proxy.count("POST", &[".replay?uploads"])));
}

/// By itself, this part would take three minutes to time out.
#[test]
fn a_write_that_is_never_answered_is_sent_again_once_later_requests_are() {
    let is_first = AtomicBool::new(true);
    let (lab, proxy) = cell_behind(move |request| {
        let is_lost =
            request.is("PUT", &[".replay", "partNumber=1"]) && is_first.swap(false, Relaxed);
        if is_lost { Fate::Swallowed } else { Fate::Passed }
    });
    let (id, _) = large_match(&lab, 6);
    end(&lab.api(1), id);
    assert_archived(&lab, id, 6);
    until("it is sent again", || {
        (total(&lab, "ironfield_archive_requests_resent_total") > 0).then_some(())
    });
    assert_uploaded_once(&lab, &proxy);
}

#[test]
fn a_part_that_fails_after_some_time_is_sent_again_by_itself() {
    let tried = Mutex::new(BTreeSet::new());
    let (lab, proxy) = cell_behind(move |request| {
        let is_second = request.is("PUT", &[".replay", "partNumber=2"]);
        if !is_second || !tried.lock().unwrap().insert(request.line().to_owned()) {
            return Fate::Passed;
        }
        std::thread::sleep(Duration::from_millis(3100));
        Fate::Answered(500)
    });
    let (id, _) = large_match(&lab, 11);
    end(&lab.api(1), id);
    assert_archived(&lab, id, 11);
    assert_uploaded_once(&lab, &proxy);
    let conditional =
        |it: &&Request| it.header("if-none-match").is_some() && it.line().contains('?');
    let requests = proxy.requests.lock().unwrap();
    assert!(requests.iter().filter(conditional).all(|it| it.is("POST", &["uploadId="])));
}

#[test]
fn an_upload_is_aborted_after_a_crash_or_an_outage_that_cut_it_short() {
    for is_crash in [true, false] {
        let is_failing = Arc::new(AtomicBool::new(true));
        let fails = is_failing.clone();
        let (mut lab, proxy) = cell_behind(move |request| match fails.load(Relaxed) {
            true if request.is("PUT", &[".replay", "partNumber=2"]) && is_crash => Fate::Swallowed,
            true if request.is("PUT", &[".replay", "partNumber=2"]) => Fate::Answered(403),
            true if request.is("DELETE", &[".replay", "uploadId="]) => Fate::Answered(403),
            _ => Fate::Passed,
        });
        let (id, leader) = large_match(&lab, 6);
        end(&lab.api(1), id);
        let part = until("a second part is sent", || {
            let requests = proxy.requests.lock().unwrap();
            Some(
                requests
                    .iter()
                    .find(|it| it.is("PUT", &[".replay", "partNumber=2"]))?
                    .line()
                    .to_owned(),
            )
        });
        let upload = part.split(['?', '&', ' ']).find(|it| it.starts_with("uploadId=")).unwrap();
        if is_crash {
            lab.kill(leader);
        } else {
            until("the abort has failed", || (proxy.count("DELETE", &[upload]) > 0).then_some(()));
        }
        is_failing.store(false, Relaxed);
        let before = proxy.count("DELETE", &[upload]);
        if is_crash {
            lab.start(leader);
        }
        assert_archived(&lab, id, 6);
        until("it is aborted", || {
            (proxy.count("DELETE", &[upload]) > before || !is_crash && before > 1).then_some(())
        });
        let notes = lab.path("s3/bucket/uploads");
        until("no note is left", || {
            notes.read_dir().map_or(true, |mut it| it.next().is_none()).then_some(())
        });
    }
}

/// The second try finds the replay in the store, and must read it back to know that it is this match's.
#[test]
fn a_large_match_is_archived_with_no_temporary_file_even_if_its_first_try_stored_only_the_replay() {
    let (mut lab, is_first) = (Lab::new(false), AtomicBool::new(true));
    let proxy = Proxy::start(&mut lab, move |request| {
        let is_refused =
            request.is("PUT", &["/replays/", ".json"]) && is_first.swap(false, Relaxed);
        if is_refused { Fate::Answered(403) } else { Fate::Passed }
    });
    lab.preload("sick_disk");
    lab.environment.push(("SICK_DISK", lab.path("rule").display().to_string()));
    let lab = lab.with_cell(&flags(""));
    let (id, _) = large_match(&lab, 12);
    // A file with no name is shown by its inode's number.
    std::fs::write(lab.path("rule"), format!("read /# {}", libc::EIO)).unwrap();
    end(&lab.api(1), id);
    follow(&lab.api(1), &mut String::new(), result_of(id));
    std::fs::remove_file(lab.path("rule")).unwrap();
    assert_archived(&lab, id, 12);
    assert_uploaded_once(&lab, &proxy);
}

#[test]
fn a_store_that_takes_one_write_of_a_key_in_a_second_is_usable() {
    let written = Mutex::new(BTreeMap::new());
    let (lab, _proxy) = cell_behind(move |request| {
        let is_write = request.line().starts_with(if request.line().contains("uploadId=") {
            "POST"
        } else {
            "PUT"
        });
        let mut written = written.lock().unwrap();
        let is_too_soon = |at: &Instant| at.elapsed() < Duration::from_secs(1);
        if is_write && written.get(&request.key()).is_some_and(is_too_soon) {
            return Fate::Answered(429);
        }
        written.extend(is_write.then(|| (request.key(), Instant::now())));
        Fate::Passed
    });
    follow(&lab.api(2), &mut String::new(), result_of(archive_a_match(&lab, "throttled")));
}

/// Like a store that checks a name and only then writes it, this one takes every write that comes meanwhile.
#[test]
fn health_fails_on_a_store_that_loses_a_race_of_two_writes_and_archiving_goes_on() {
    let (mut lab, being_written) = (Lab::new(false), Mutex::new(BTreeSet::new()));
    let _proxy = Proxy::start(&mut lab, move |request| {
        if request.is("PUT", &["/tokens/"]) && request.header("if-none-match").is_some() {
            if !being_written.lock().unwrap().insert(request.key()) {
                return Fate::Answered(200);
            }
            std::thread::sleep(Duration::from_millis(500));
            being_written.lock().unwrap().remove(&request.key());
        }
        Fate::Passed
    });
    let lab = lab.with_unwell_hosts([&flags(""); 3]);
    follow(&lab.api(2), &mut String::new(), result_of(archive_a_match(&lab, "stored")));
    lab.await_problem(1, "accept both of two writes");
    assert_eq!(lab.run(1, "admin health").status.code(), Some(1));
}

#[test]
fn a_host_with_a_wrong_clock_signs_with_its_cells() {
    let (mut lab, _proxy) = cell_behind(|request| {
        let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        let hour: u64 = request.header("x-amz-date").map_or(0, |it| it[9..11].parse().unwrap());
        let is_near = [now_s - 900, now_s + 900].iter().any(|it| it / 3600 % 24 == hour);
        if is_near { Fate::Passed } else { Fate::Answered(403) }
    });
    lab.restart_with_wrong_clock(1, 5 * 3600);
    let id = archive_a_match(&lab, "skewed");
    follow(&lab.api(1), &mut String::new(), result_of(id));
}

#[test]
fn a_host_that_cannot_use_the_store_leaves_its_results_to_the_others() {
    let lab = Lab::new(false).with_cell(HASTY);
    let id = lab.api(1).create_running("stranded");
    let leader = lab.api(1).status_once(id, |status| status.leader.is_some()).leader.unwrap().0;
    lab.switch(leader, "archive_down on");
    let api = lab.api(leader % 3 + 1);
    end(&api, id);
    follow(&api, &mut String::new(), result_of(id));
}

#[test]
fn nothing_waits_for_a_silent_store_and_health_passes_until_ended_matches_fill_the_hosts() {
    let mut lab = Lab::new(false).with_cell(&format!("{HASTY} --rooms-max=20"));
    let api = lab.api(1);
    let live = api.create_running("live");
    lab.store.signal(libc::SIGSTOP);
    let create = |api: &crate::openapi::Api, key: &str| {
        let body = json!({ "spec": { "seats": 2, "start_timeout_s": 0, "abandon_after_s": 600 } });
        api.send("POST /v1/matches", Some(key), body.to_string().into())
    };
    let ended = create(&api, "first").json::<Created>().status.id;
    end(&api, ended);
    until("health tells of the outage", || {
        let notices = api.try_get::<Cluster>("/v1/cluster")?.notices.concat();
        (notices.contains("cannot use the archive") && notices.contains("that wait there: 1"))
            .then_some(())
    });
    let health = lab.run(1, "admin health");
    assert!(
        health.status.success() && text(&health).contains("cannot use the archive"),
        "{}",
        text(&health)
    );

    // The store answers nothing from here on, so whatever succeeds has not waited for it.
    let leader = api.status_once(live, |status| status.leader.is_some()).leader.unwrap();
    lab.kill(leader.0);
    let api = lab.api(leader.0 % 3 + 1);
    let status = api.status_once(live, |status| status.leader.is_some_and(|it| it != leader));
    api.status_once(live, |it| it.room.turns > status.room.turns + 10);
    for verb in ["pause", "resume", "seats/0/reissue", "seats/1/remove", "passes"] {
        let body = if verb == "passes" { json!({ "spectators": 1 }) } else { json!({}) };
        post(&api, live, verb, None, body).bytes();
    }
    let NodeId(restarted) = leader;
    lab.start(restarted);

    let mut waiting = vec![ended];
    until("creates are refused", || {
        let answer = create(&api, &format!("key-{}", waiting.len()));
        if answer.status < 300 {
            waiting.push(answer.json::<Created>().status.id);
            post(&api, *waiting.last()?, "end", None, json!({})).bytes();
        }
        let cluster = api.try_get::<Cluster>("/v1/cluster")?;
        cluster.problem_names.contains(&"FullOfResults".into()).then_some(())
    });
    assert!(waiting.len() >= 18, "only {} matches were taken", waiting.len());
    assert!(create(&api, "refused").status >= 429);

    lab.store.signal(libc::SIGCONT);
    waiting.into_iter().for_each(|id| _ = follow(&api, &mut String::new(), result_of(id)));
    lab.await_members(1, 3);
    until("a create succeeds", || (create(&api, "last").status < 300).then_some(()));
}
