//! What is archived stays as it is, and what cannot be read is never taken for gone.

use crate::archive::{HASTY, end, follow, plan_s3, replay, result_of, start_s3};
use crate::archive_faults::{archive_a_match, folder, objects};
use crate::lab::{Lab, until};
use ironfield_protocol::MatchId;
use ironfield_protocol::api::{Cluster, FeedEvent, FeedPage, MatchPage, Phase};
use std::fs;

#[test]
fn an_accepted_loss_revives_no_archived_match_even_while_the_archive_cannot_be_read() {
    let flags = format!("{HASTY} --archive shared");
    let mut lab = Lab::new(false).with_cell(&flags);
    let [id, live] = ["archived", "live"].map(|label| lab.api(1).create_running(label));
    // Host 3 is left with a log in which both matches are live.
    lab.await_members(3, 3);
    lab.kill(3);
    end(&lab.api(1), id);
    let archived = lab.api(1).status_once(id, |status| status.replicas.is_empty());
    let whole = replay(&lab.api(1), id);
    [1, 2].into_iter().for_each(|host| lab.kill(host));

    lab.plan(4, "host", &format!("{flags} {}", lab.as_peer(3)));
    for host in [3, 4] {
        lab.start(host);
        until("it answers", || lab.api(host).try_get::<Cluster>("/v1/cluster"));
        lab.switch(host, "archive_down on");
    }
    for line in ["admin accept-loss 1", "admin accept-loss 2"] {
        until("the loss is accepted", || lab.run(3, line).status.success().then_some(()));
    }
    let api = lab.api(3);
    let listed = || api.try_get::<MatchPage>("/v1/matches").unwrap_or_default().matches;
    until("health says that a group waits for the archive", || {
        assert!(listed().iter().all(|status| status.id != id), "the archived match is live again");
        let problems = api.try_get::<Cluster>("/v1/cluster")?.problems;
        problems.iter().any(|it| it.contains("until the archive can be read")).then_some(())
    });

    [3, 4].into_iter().for_each(|host| lab.switch(host, "archive_down off"));
    assert_eq!(api.status_once(id, |_| true), archived);
    let turns = api.status_once(live, |_| true).room.turns;
    api.status_once(live, |status| status.room.turns > turns);
    until("health has no more to say of the archive", || {
        let problems = api.try_get::<Cluster>("/v1/cluster")?.problems;
        problems.iter().all(|it| !it.contains("until the archive can be read")).then_some(())
    });
    assert!(listed().iter().all(|status| status.id != id || status.room.phase == Phase::Ended));
    assert_eq!(end(&api, id), archived);
    assert!(replay(&api, id) == whole);
    end(&api, live);
    for event in follow(&api, &mut String::new(), result_of(live)) {
        assert!(!result_of(id)(&event) || event == FeedEvent::Result { status: archived.clone() });
    }
}

/// Hosts 1 and 2 archive a match, and are accepted as lost. Hosts 3, 4 and 5 play it on. Returns its first replay too.
fn play_an_archived_match_again() -> (Lab, MatchId, Vec<u8>) {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let id = lab.api(1).create_running("twice");
    // Host 3 is left with a log in which the match is live.
    lab.await_members(3, 3);
    lab.kill(3);
    end(&lab.api(1), id);
    let turns = lab.api(1).status_once(id, |status| status.replicas.is_empty()).room.turns;
    [1, 2].into_iter().for_each(|host| lab.kill(host));

    lab.start(3);
    for host in [4, 5] {
        lab.plan(host, "host", &format!("{HASTY} {}", lab.as_peer(3)));
        lab.start(host);
    }
    for line in ["admin accept-loss 1", "admin accept-loss 2"] {
        until("the loss is accepted", || lab.run(3, line).status.success().then_some(()));
    }
    let first = fs::read(folder(&lab, 1).join(format!("replays/0/{}/{id}.replay", id.group())));
    lab.api(3).status_once(id, |status| status.room.turns > turns);
    (lab, id, first.unwrap())
}

#[test]
fn a_host_that_returns_while_its_archived_match_is_played_again_does_not_undo_the_new_ending() {
    let (mut lab, id, _) = play_an_archived_match_again();
    let (api, file) = (lab.api(3), format!("replays/0/{}/{id}.replay", id.group()));
    lab.start(1);
    until("its version has been set aside", || {
        let is_copied = (3..=5).any(|host| folder(&lab, host).join(&file).exists());
        assert!(!is_copied, "the version that was given up has spread");
        folder(&lab, 1).join("superseded").exists().then_some(())
    });
    let turns = end(&api, id).room.turns;
    assert_eq!(api.status_once(id, |status| status.replicas.is_empty()).room.turns, turns);
}

#[test]
fn a_host_that_returns_from_its_accepted_loss_serves_the_same_replay_as_the_others() {
    let (mut lab, id, first) = play_an_archived_match_again();
    let api = lab.api(3);
    until("it ends", || {
        api.try_send(&format!("POST /v1/matches/{id}/end"), None, vec![])
            .filter(|it| it.status == 200)
    });
    api.status_once(id, |status| status.replicas.is_empty());

    let (status, second) = (api.status_once(id, |_| true), replay(&api, id));
    assert!(first != second);

    // Both come back, so that their version has as many copies as a new one needs.
    [1, 2].into_iter().for_each(|host| lab.start(host));
    let route = format!("GET /v1/matches/{id}/replay");
    let served = |host| lab.api(host).try_send(&route, None, vec![]).filter(|it| it.status == 200);
    let assert_all_agree = || {
        for host in 1..=5 {
            let body = until("a replay", || served(host)).body;
            assert!(body == second, "two hosts serve different replays");
            assert_eq!(lab.api(host).status_once(id, |_| true), status);
        }
    };
    assert_all_agree();
    for host in [1, 2] {
        until("its version has been set aside", || {
            let aside = fs::read_dir(folder(&lab, host).join("superseded/0")).ok()?.next()?.ok()?;
            (fs::read(aside.path().join(format!("{id}.replay"))).ok()? == first).then_some(())
        });
    }
    assert_all_agree();
}

/// Reads the feed while `hide` is in force, and then checks that the cursor has skipped nothing.
fn the_cursor_skips_nothing(lab: &Lab, ids: &[MatchId], hide: impl Fn(bool)) {
    hide(true);
    let page = lab.api(1).try_get::<FeedPage>("/v1/feed");
    let (mut cursor, mut events) = page.map(|it| (it.cursor, it.events)).unwrap_or_default();
    assert!(events.len() < ids.len(), "nothing was hidden");
    hide(false);
    for &id in ids {
        if !events.iter().any(result_of(id)) {
            events.extend(follow(&lab.api(1), &mut cursor, result_of(id)));
        }
    }
}

#[test]
fn a_garbled_read_from_a_bucket_is_neither_a_skipped_result_nor_a_missing_replay() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let _s3 = start_s3(&lab, address);
    let lab = lab.with_cell(&format!("{HASTY} --archive s3://bucket/league"));
    let (id, bucket) = (archive_a_match(&lab, "kept"), lab.path("s3/bucket/league"));
    the_cursor_skips_nothing(&lab, &[id], |is_garbled| {
        for (path, mut bytes) in objects(&bucket) {
            *bytes.last_mut().unwrap() ^= 1;
            fs::write(bucket.join(path), bytes).unwrap();
        }
        for route in [format!("GET /v1/matches/{id}"), format!("GET /v1/matches/{id}/replay")] {
            assert_eq!(lab.api(1).call(&route).status, if is_garbled { 503 } else { 200 });
        }
    });
}

#[test]
fn a_result_whose_last_copy_is_on_a_silent_host_is_waited_for() {
    let lab = Lab::new(false).with_cell(HASTY);
    // With more matches than hosts, some stream has a second batch, which names the first.
    let ids = ["a", "b", "c", "d"].map(|label| archive_a_match(&lab, label));
    lab.await_members(1, 3);
    the_cursor_skips_nothing(&lab, &ids, |is_silent| {
        lab.switch(3, if is_silent { "archive_down on" } else { "archive_down off" });
        for folder in [1, 2].map(|host| folder(&lab, host)).iter().filter(|_| is_silent) {
            let firsts = objects(folder).into_keys().filter(|path| path.ends_with("0/0.json"));
            firsts.for_each(|path| fs::remove_file(folder.join(path)).unwrap());
        }
    });
}
