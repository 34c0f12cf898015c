//! What the results feed costs in a bucket, and the habits of ordinary buckets.

use crate::archive::{HASTY, follow, result_of};
use crate::archive_faults::archive_a_match;
use crate::feed_gaps::catch_up;
use crate::lab::{Lab, text, until};
use crate::player::play;
use crate::seaweed::{IN_BUCKET, Seaweed};
use ironfield_protocol::api::FeedPage;
use ironfield_protocol::api::ProblemCode::BadRequest;
use std::time::{Duration, Instant};

fn cell_on_seaweed(flags: &str) -> (Lab, Seaweed) {
    let mut lab = Lab::new(false);
    let bucket = Seaweed::start(&mut lab);
    (lab.with_cell(&format!("{IN_BUCKET} {flags}")), bucket)
}

fn page(lab: &Lab, host: u32, query: &str) -> FeedPage {
    until("a page", || lab.api(host).try_get(&format!("/v1/feed?cursor={query}")))
}

#[test]
fn an_empty_page_lists_no_finished_stream_after_restarts_and_beside_a_dead_host() {
    let (mut lab, bucket) = cell_on_seaweed("");
    let mut cursor = String::new();
    let mut read_then_idle = |lab: &Lab, id, hosts: &[u32]| {
        assert!(
            page(lab, hosts[0], &cursor).events.iter().any(result_of(id)),
            "a result was missed"
        );
        cursor = until("the feed's end", || catch_up(lab, cursor.clone()));
        let requests = bucket.requests_during(|| {
            hosts
                .repeat(8)
                .into_iter()
                .for_each(|it| assert!(page(lab, it, &cursor).events.is_empty()));
        });
        // Each page lists the streams, the check-ins, and the shelves and last batches of each host's present stream.
        let listings = requests.iter().filter(|it| it.contains("prefix=") && it.contains("feed"));
        let (pages, count) = (8 * hosts.len(), listings.count());
        assert!((pages..=pages * (1 + 2 * 3)).contains(&count), "{requests:#?}");
    };
    for (round, restarted) in [&[1][..], &[2], &[1, 2, 3]].into_iter().enumerate() {
        let id = archive_a_match(&lab, &format!("round-{round}"));
        restarted.iter().for_each(|&host| lab.kill(host));
        restarted.iter().for_each(|&host| lab.start(host));
        assert!(page(&lab, restarted[0], "").events.iter().any(result_of(id)));
        lab.await_members(1, 3);
        read_then_idle(&lab, archive_a_match(&lab, &format!("after-{round}")), &[3, 2, 1]);
    }
    let id = archive_a_match(&lab, "last");
    lab.kill(3);
    read_then_idle(&lab, id, &[2, 1]);
}

#[test]
fn a_reader_waits_for_news_at_any_node() {
    let mut in_store = Lab::new(false).with_cell(HASTY);
    let (mut in_bucket, _bucket) = cell_on_seaweed("");
    for lab in [&mut in_store, &mut in_bucket] {
        lab.plan(4, "gateway", &lab.as_peer(1));
        lab.start(4);
        lab.await_members(4, 4);
        let (lab, began) = (&*lab, Instant::now());
        assert!(page(lab, 4, "&wait=1.5").events.is_empty());
        assert!(began.elapsed() >= Duration::from_millis(1500));
        for wait in ["61", "-1", "NaN"] {
            lab.api(4)
                .call(&format!("GET /v1/feed?wait={wait}"))
                .assert_refused(400, BadRequest, "`wait`");
        }
        let readers = [1, 2, 3, 4].map(|node| lab.api(node)).map(|api| {
            std::thread::spawn(move || {
                api.call("GET /v1/feed?wait=60&search=wanted").json::<FeedPage>()
            })
        });
        let [_, id] = ["other", "wanted"].map(|label| archive_a_match(lab, label));
        for reader in readers {
            assert!(matches!(&reader.join().unwrap().events[..], [only] if result_of(id)(only)));
        }
        assert!(began.elapsed() < Duration::from_secs(60), "the news woke nobody");
    }
}

#[test]
fn a_bucket_that_is_emptied_slowly_denies_nothing_from_the_moment_that_its_mark_goes() {
    let (lab, bucket) = cell_on_seaweed("");
    let id = archive_a_match(&lab, "before");
    // Tools delete in the order of the keys, so the mark goes long before the feed and the replays.
    bucket.delete("cells/");
    (1..=3).for_each(|it| lab.await_problem(1, &format!("Host {it} does not find the cell's")));
    ["feed/", "index/", "replays/"].into_iter().for_each(|it| bucket.delete(it));
    assert_eq!(lab.api(1).call(&format!("GET /v1/matches/{id}/replay")).status, 503);
    lab.run_ok(2, "admin accept-archive");
    follow(&lab.api(2), &mut String::new(), result_of(archive_a_match(&lab, "after")));
}

#[test]
fn a_bucket_that_has_lost_all_but_its_mark_denies_nothing_and_one_order_accepts_that() {
    let (mut lab, bucket) = cell_on_seaweed("");
    let id = archive_a_match(&lab, "first");
    lab.await_members(1, 3);
    (1..=3).for_each(|host| lab.kill(host));
    (1..=3).for_each(|host| lab.start(host));
    lab.await_members(1, 3);
    // With more matches than hosts, some host announces one before the loss and one after it.
    ["a", "b", "c", "d"].into_iter().for_each(|label| _ = archive_a_match(&lab, label));
    ["feed/", "index/", "replays/"].into_iter().for_each(|it| bucket.delete(it));
    for host in 1..=3 {
        assert_eq!(lab.api(host).call(&format!("GET /v1/matches/{id}")).status, 503);
    }
    lab.await_problem(1, "or `ironfield admin accept-archive` is run");
    lab.run_ok(2, "admin accept-archive");
    for id in ["e", "f", "g", "h"].map(|label| archive_a_match(&lab, label)) {
        follow(&lab.api(3), &mut String::new(), result_of(id));
    }
    until("the feed has an end", || catch_up(&lab, String::new()));
    lab.await_members(1, 3);
}

#[test]
fn a_batch_from_after_a_bucket_was_emptied_does_not_bring_its_mark_back() {
    let (lab, bucket) = cell_on_seaweed("");
    let old = bucket.read("cells/0/mark");
    let created = lab.api(1).create("k", serde_json::json!({ "spec": { "turn_hz": 50 } }));
    let requests = bucket.requests_during(|| {
        bucket.delete("cells/");
        created
            .passes
            .iter()
            .zip([true, false])
            .for_each(|(pass, is_honest)| drop(play(pass, is_honest)));
        (1..=3).for_each(|it| lab.await_problem(1, &format!("Host {it} does not find the cell's")));
    });
    // A host's losing claim from its start can wait in SeaweedFS for over 10 s, and then land. It has another mark.
    assert_ne!(
        bucket.send(reqwest::Method::GET, "cells/0/mark", ""),
        Some(old),
        "the mark is back"
    );
    // A host that read the mark just before the deletion finds its check-in gone, and voids the store with a random mark.
    if requests.iter().any(|it| it.starts_with("PUT /bucket/cells/0/mark")) {
        let log = |host| std::fs::read_to_string(lab.path(&format!("node-{host}.log"))).unwrap();
        until("a host says that it has voided the mark", || {
            (1..=3).find(|&host| log(host).contains("lacks this host's latest check-in"))
        });
    }
}

#[test]
fn the_feed_has_an_end_again_once_an_emptied_bucket_is_accepted() {
    let (lab, bucket) = cell_on_seaweed("");
    archive_a_match(&lab, "lost");
    ["replays/", "feed/", "cells/"].into_iter().for_each(|it| bucket.delete(it));
    (1..=3).for_each(|it| lab.await_problem(1, &format!("Host {it} does not find the cell's")));
    lab.run_ok(2, "admin accept-archive");
    until("the feed has an end", || catch_up(&lab, String::new()));
}

#[test]
fn the_last_batch_of_a_stream_is_missed_too() {
    let (lab, bucket) = cell_on_seaweed("");
    archive_a_match(&lab, "lost");
    bucket.delete("feed/");
    assert_eq!(catch_up(&lab, String::new()), None);
    lab.run_ok(2, "admin accept-archive");
    assert!(catch_up(&lab, String::new()).is_some());
}

fn cell_without_a_last_batch() -> (Lab, Seaweed) {
    let (lab, bucket) = cell_on_seaweed("");
    ["a", "b", "c", "d"].into_iter().for_each(|label| _ = archive_a_match(&lab, label));
    let number = |key: &String| key.rsplit('/').next().map(String::from);
    bucket.delete(&bucket.keys("feed/").into_iter().max_by_key(number).unwrap());
    (lab, bucket)
}

#[test]
fn the_last_batch_of_a_stream_is_still_missed_after_a_restart_of_every_host() {
    let (mut lab, _bucket) = cell_without_a_last_batch();
    (1..=3).for_each(|host| lab.kill(host));
    (1..=3).for_each(|host| lab.start(host));
    assert_a_batch_is_missed(&lab);
}

#[test]
fn the_last_batch_of_a_stream_is_still_missed_after_a_rolling_restart() {
    let (mut lab, _bucket) = cell_without_a_last_batch();
    for host in 1..=3 {
        lab.kill(host);
        lab.start(host);
        until("it is ready", || {
            lab.api(host).try_send("GET /readyz", None, vec![]).filter(|it| it.status == 200)
        });
    }
    assert_a_batch_is_missed(&lab);
}

fn assert_a_batch_is_missed(lab: &Lab) {
    until("health names the batch", || {
        assert_eq!(catch_up(lab, String::new()), None, "the cursor passed a missing batch");
        text(&lab.run(1, "admin health")).contains("cannot find batches").then_some(())
    });
}

#[test]
fn replays_expire_in_a_bucket_that_has_no_bulk_delete() {
    let (lab, bucket) = cell_on_seaweed("--retention-days 0.00004");
    let requests = bucket.requests_during(|| {
        archive_a_match(&lab, "brief");
        until("it has expired", || bucket.keys("replays/").is_empty().then_some(()));
    });
    assert!(requests.iter().any(|it| it.starts_with("DELETE") && it.contains(".replay")));
    assert_eq!(bucket.keys("cells/0/tokens/"), [""; 0]);
}
