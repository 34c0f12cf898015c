//! The results feed passes only what has expired, or what an operator has given up.

use crate::archive::{HASTY, follow, plan_s3, result_of, start_s3};
use crate::archive_faults::{archive_a_match, objects};
use crate::lab::{Lab, until};
use ironfield_protocol::api::{FeedEvent, FeedPage};
use ironfield_protocol::turn::Divergence;
use ironfield_protocol::{MatchId, SeatSet};
use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

/// Reads on until a page is empty, and returns the cursor. `None` if the feed says to wait.
pub fn catch_up(lab: &Lab, mut cursor: String) -> Option<String> {
    loop {
        let page: FeedPage = lab.api(1).try_get(&format!("/v1/feed?cursor={cursor}"))?;
        if page.events.is_empty() {
            return Some(page.cursor);
        }
        cursor = page.cursor;
    }
}

#[test]
fn a_batch_that_is_missing_before_its_time_is_waited_for_until_its_loss_is_accepted() {
    let lab = Lab::new(false).with_cell(HASTY);
    // With more matches than hosts, some stream has a second batch, which names the first.
    let ids = ["a", "b", "c", "d"].map(|label| archive_a_match(&lab, label));
    let (shared, whole) = (lab.store.objects(), objects(&lab.store.objects()));
    let second = whole.keys().find(|path| path.ends_with("0/1.json")).unwrap();
    let first = second.with_file_name("0.json");
    fs::remove_file(shared.join(&first)).unwrap();
    assert_eq!(catch_up(&lab, String::new()), None, "the cursor passed a missing batch");
    lab.await_problem(2, "admin accept-archive");

    fs::write(shared.join(&first), &whole[&first]).unwrap();
    lab.await_members(2, 3);
    ids.iter().for_each(|&id| drop(follow(&lab.api(1), &mut String::new(), result_of(id))));

    fs::remove_file(shared.join(&first)).unwrap();
    assert_eq!(catch_up(&lab, String::new()), None);
    lab.run_ok(2, "admin accept-archive");
    assert!(catch_up(&lab, String::new()).is_some());
    lab.await_members(2, 3);
}

/// Forwards to S3, but denies that it has `lost` until that is written with no condition.
fn deny(listener: TcpListener, s3: SocketAddr, lost: Arc<Mutex<Option<String>>>) {
    for mut from in listener.incoming().flatten() {
        let (mut to, lost) = (TcpStream::connect(s3).unwrap(), lost.clone());
        let (mut back_from, mut back_to) = (to.try_clone().unwrap(), from.try_clone().unwrap());
        std::thread::spawn(move || std::io::copy(&mut back_from, &mut back_to));
        std::thread::spawn(move || {
            let mut buffer = [0; 1 << 16];
            while let Ok(len @ 1..) = from.read(&mut buffer) {
                let (text, mut lost) =
                    (String::from_utf8_lossy(&buffer[..len]), lost.lock().unwrap());
                let is =
                    |method, path: &String| text.starts_with(&format!("{method} /bucket/{path} "));
                lost.take_if(|path| is("PUT", path) && !text.contains("if-none-match"));
                match lost.as_ref().is_some_and(|path| is("GET", path)) {
                    true => {
                        from.write_all(b"HTTP/1.1 404 Not Found\r\ncontent-length: 0\r\n\r\n").ok()
                    }
                    false => to.write_all(&buffer[..len]).ok(),
                };
            }
        });
    }
}

#[test]
fn the_loss_of_a_batch_that_a_bucket_still_lists_can_be_accepted() {
    let (mut lab, lost) = (Lab::new(false), Arc::<Mutex<Option<String>>>::default());
    let (listener, s3) =
        (TcpListener::bind(plan_s3(&mut lab)).unwrap(), lab.ports.claim().unwrap());
    let (_s3, also) = (start_s3(&lab, s3), lost.clone());
    std::thread::spawn(move || deny(listener, s3, also));
    let lab = lab.with_cell(&format!("{HASTY} --archive s3://bucket"));
    archive_a_match(&lab, "lost");
    let batch = objects(&lab.path("s3/bucket")).into_keys().find(|it| it.starts_with("./feed"));
    *lost.lock().unwrap() = Some(batch.unwrap().to_str().unwrap()["./".len()..].into());
    assert_eq!(catch_up(&lab, String::new()), None);
    lab.run_ok(2, "admin accept-archive");
    assert!(catch_up(&lab, String::new()).is_some());
}

#[test]
fn the_feed_does_not_say_caught_up_at_a_host_that_cannot_list_the_store() {
    let lab = Lab::new(false).with_cell(HASTY);
    let cursor = until("the feed answers", || catch_up(&lab, String::new()));
    lab.switch(1, "archive_down on");
    assert_eq!(catch_up(&lab, cursor.clone()), None);
    assert!(lab.api(2).try_get::<FeedPage>("/v1/feed").is_some(), "another host can");
    lab.switch(1, "archive_down off");
    let id = archive_a_match(&lab, "late");
    follow(&lab.api(1), &mut cursor.clone(), result_of(id));
}

#[test]
fn a_host_that_is_added_beside_a_dead_one_does_not_hold_the_feed_up() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    lab.kill(3);
    lab.plan(4, "host", &format!("{HASTY} {}", lab.as_peer(1)));
    lab.start(4);
    until("the new host gives an empty page", || lab.api(4).try_get::<FeedPage>("/v1/feed"));
    until("the feed answers", || catch_up(&lab, String::new()));
}

#[test]
fn a_batch_that_has_expired_is_not_waited_for_after_the_cells_time_has_been_behind() {
    const MONTH_S: i32 = 30 * 24 * 3600;
    let mut lab = Lab::new(false).with_cell(HASTY);
    let restart_all = |lab: &mut Lab, error_s| {
        (1..=3).for_each(|host| lab.kill(host));
        lab.restart_with_wrong_clock(1, error_s);
        [2, 3].into_iter().for_each(|host| lab.start(host));
        lab.await_members(1, 3);
    };
    ["a", "b", "c", "d"].into_iter().for_each(|label| _ = archive_a_match(&lab, label));
    // Each host saves the newest batch that it knows of, and takes a store without it for a restored one.
    // So none may have saved a batch that has a successor, like the one that is deleted below.
    until("the hosts have saved the newest batch", || {
        let anchor = |host| {
            let saved = fs::read(lab.path(&format!("data-{host}/feed-heads"))).ok()?;
            let saved: serde_json::Value = serde_json::from_slice(&saved).ok()?;
            let batch = &saved["anchor"]["batch"]["Batch"];
            Some((batch["stream"].as_u64()?, batch["number"].as_u64()?))
        };
        let is_newest = |(stream, number): (u64, u64)| {
            let next = format!("feed/0/{stream}/0/{}.json", number + 1);
            !lab.store.objects().join(next).exists()
        };
        (1..=3).all(|host| anchor(host).is_some_and(is_newest)).then_some(())
    });
    // A month later, a sweep deletes a batch that another still names.
    restart_all(&mut lab, MONTH_S);
    let second = objects(&lab.store.objects()).into_keys().find(|it| it.ends_with("0/1.json"));
    fs::remove_file(lab.store.objects().join(second.unwrap().with_file_name("0.json"))).unwrap();
    assert!(catch_up(&lab, String::new()).is_some());

    // The machines then boot a month behind, and are put right.
    restart_all(&mut lab, 0);
    assert_eq!(catch_up(&lab, String::new()), None, "by this time it is too young");
    (1..=3).for_each(|host| lab.switch(host, &format!("clock_jump {MONTH_S}")));
    until("the feed answers", || catch_up(&lab, String::new()));
    lab.await_members(1, 3);
}

fn made_up_cursor(streams: u64) -> String {
    use base64::Engine;
    let (positions, mut bytes) = ((0..streams).map(|n| (u64::MAX - n, 1u64)), Vec::new());
    ironfield_protocol::frame::put_value(
        &mut bytes,
        &std::collections::BTreeMap::from_iter(positions),
    );
    base64::engine::general_purpose::URL_SAFE_NO_PAD.encode(bytes)
}

/// Asks over HTTP/2 with a cursor that is as long as after this many runs of hosts.
fn assert_cursor_is_taken(streams: u64) {
    let (lab, cursor) = (Lab::new(false).with_cell(""), made_up_cursor(streams));
    let http = reqwest::blocking::Client::builder().http2_prior_knowledge().build().unwrap();
    let ask = || http.get(format!("{}/v1/feed?cursor={cursor}", lab.url(1)));
    let status = until("an answer", || {
        let status = ask().bearer_auth(&lab.api(1).key).send().map(|it| it.status().as_u16()).ok();
        (status != Some(503)).then_some(status)
    });
    assert_eq!(status, Some(200), "the cursor is too long");
}

#[test]
fn a_cursor_that_is_made_up_is_not_saved() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    lab.kill(3);
    let path = format!("/v1/feed?cursor={}", made_up_cursor(4000));
    until("a page", || lab.api(1).try_get::<FeedPage>(&path));
    assert!(!lab.store.objects().join("feed/0/0").exists(), "it has a bookmark");
}

#[test]
fn the_feed_takes_its_cursor_after_thousands_of_restarts() {
    assert_cursor_is_taken(4000);
}

#[test]
fn the_feed_takes_its_cursor_however_many_restarts_there_were() {
    const RUNS: u64 = 5000;
    let lab = Lab::new(false).with_cell(HASTY);
    let divergence = Divergence { turn: 0, minority: SeatSet::EMPTY, hashes: vec![] };
    let write_batch = |run: u64, number: u64| {
        let (label, divergence) = (format!("{run}-{number}"), divergence.clone());
        let event = FeedEvent::Divergence { match_id: MatchId::default(), label, divergence };
        let event = serde_json::to_string(&event).unwrap();
        let shelf = lab.store.objects().join(format!("feed/0/{}/0", u64::MAX - run));
        fs::create_dir_all(&shelf).unwrap();
        let batch = format!(r#"{{"previous":null,"events":[{event}]}}"#);
        fs::write(lab.path("batch"), batch).unwrap();
        fs::rename(lab.path("batch"), shelf.join(format!("{number}.json"))).unwrap();
    };
    // Reads to the end, from each host in turn, and returns the labels.
    let read_on = |cursor: &mut String| {
        let mut labels = Vec::new();
        for host in (1..=3).cycle() {
            assert!(cursor.len() < 60_000, "the cursor is too long");
            let path = format!("/v1/feed?cursor={cursor}");
            let page: FeedPage = until("a page", || lab.api(host).try_get(&path));
            *cursor = page.cursor;
            if page.events.is_empty() {
                break;
            }
            labels.extend(page.events.into_iter().filter_map(|event| match event {
                FeedEvent::Divergence { label, .. } => Some(label),
                _ => None,
            }));
        }
        labels
    };
    // The hosts of these two runs have checked in, and so may write more.
    for run in [RUNS - 1, 0] {
        let check_in = format!("cells/0/hosts/{}.1.1.{}.ever", 100 + run, u64::MAX - run);
        fs::write(lab.store.objects().join(check_in), "").unwrap();
    }
    (0..RUNS).for_each(|run| write_batch(run, 0));
    let mut cursor = String::new();
    let labels = read_on(&mut cursor);
    assert_eq!([labels.len(), BTreeSet::from_iter(&labels).len()], [RUNS as usize; 2]);

    // These two streams were read first and last.
    [RUNS - 1, 0].into_iter().for_each(|run| write_batch(run, 1));
    assert_eq!(read_on(&mut cursor), [format!("{}-1", RUNS - 1), "0-1".into()]);

    // Readers who come to the same place share a bookmark.
    let bookmarks = || objects(&lab.store.objects().join("feed/0/0")).len();
    read_on(&mut String::new());
    let saved = bookmarks();
    read_on(&mut String::new());
    assert_eq!(bookmarks(), saved);

    // If the saved part of the cursor is lost, events come again and none is skipped.
    fs::remove_dir_all(lab.store.objects().join("feed/0/0")).unwrap();
    assert!(read_on(&mut cursor).contains(&format!("{}-0", RUNS - 2)));
}
