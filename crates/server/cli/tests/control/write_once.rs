//! What is archived stays as it is, and what cannot be read is never taken for gone.

use crate::archive::{HASTY, end, follow, plan_s3, replay, result_of, start_s3};
use crate::archive_faults::{archive_a_match, objects};
use crate::lab::{Lab, until};
use crate::openapi::Api;
use ironfield_protocol::api::{
    Cluster, FeedEvent, FeedPage, MatchPage, MatchStatus, Phase, ProblemCode,
};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Replay};
use ironfield_protocol::{CutOffReason, MatchId};
use std::collections::BTreeSet;
use std::fs;

#[test]
fn an_accepted_loss_revives_no_archived_match_even_while_the_archive_cannot_be_read() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let [id, live] = ["archived", "live"].map(|label| lab.api(1).create_running(label));
    // Host 3 is left with a log in which both matches are live.
    lab.await_members(3, 3);
    lab.kill(3);
    end(&lab.api(1), id);
    let archived = lab.api(1).status_once(id, |status| status.replicas.is_empty());
    let whole = replay(&lab.api(1), id);
    [1, 2].into_iter().for_each(|host| lab.kill(host));

    lab.plan(4, "host", &format!("{HASTY} {}", lab.as_peer(3)));
    for host in [3, 4] {
        lab.start(host);
        until("it answers", || lab.api(host).try_get::<Cluster>("/v1/cluster"));
        lab.switch(host, "archive_down on");
    }
    seal_without_hosts_1_and_2(&lab, &[id, live]);
    let api = lab.api(3);
    let listed = || api.try_get::<MatchPage>("/v1/matches").unwrap_or_default().matches;
    for route in [format!("GET /v1/matches/{id}"), format!("GET /v1/matches/{id}/replay")] {
        assert_eq!(api.call(&route).status, 503);
        assert!(listed().iter().all(|status| status.id != id), "the archived match is live again");
    }

    [3, 4].into_iter().for_each(|host| lab.switch(host, "archive_down off"));
    assert_eq!(api.status_once(id, |_| true), archived);
    assert_eq!(api.status_once(live, |_| true).room.phase, Phase::CutOff);
    assert!(listed().iter().all(|status| status.id != id));
    assert_eq!(end(&api, id), archived);
    assert!(replay(&api, id) == whole);
    let result = FeedEvent::Result { status: archived };
    let events = until("the sealed replica has offered it too", || {
        Some(events_of(&api, id)?).filter(|it| it.len() > 1)
    });
    assert!(events.iter().all(|event| *event == result), "{events:?}");
}

/// Accepts the loss of both, and seals the groups of these matches once they have stopped.
fn seal_without_hosts_1_and_2(lab: &Lab, ids: &[MatchId]) {
    crate::lost_cells::lose_live_copies(&lab.store.objects());
    let groups = BTreeSet::from_iter(ids.iter().map(|id| format!("accept-damage {}", id.group())));
    for line in ["accept-loss 1".into(), "accept-loss 2".into()].into_iter().chain(groups) {
        until(&line, || lab.run(3, &format!("admin {line}")).status.success().then_some(()));
    }
}

/// The results and the cut-offs of this match in the feed.
fn events_of(api: &Api, id: MatchId) -> Option<Vec<FeedEvent>> {
    let mut events = api.try_get::<FeedPage>("/v1/feed?cut_off=true")?.events;
    events.retain(|event| {
        matches!(event, FeedEvent::Result { status } | FeedEvent::CutOff { status } if status.id == id)
    });
    Some(events)
}

#[test]
fn a_result_that_returns_with_its_lost_hosts_outranks_the_cut_off_and_is_the_only_one() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let id = lab.api(1).create_running("once");
    // Host 3 is left with a log in which the match is live.
    lab.api(1).status_once(id, |status| status.room.turns > 20);
    lab.await_members(3, 3);
    lab.kill(3);
    // The result has yet to reach the store.
    [1, 2].into_iter().for_each(|host| lab.switch(host, "archive_down on"));
    end(&lab.api(1), id);
    let ended = lab.api(1).status_once(id, |status| status.room.phase == Phase::Ended);
    let archived = MatchStatus { leader: None, replicas: Vec::new(), ..ended };
    let whole = replay(&lab.api(1), id);
    [1, 2].into_iter().for_each(|host| lab.kill(host));

    lab.start(3);
    for host in [4, 5] {
        lab.plan(host, "host", &format!("{HASTY} {}", lab.as_peer(3)));
        lab.start(host);
    }
    seal_without_hosts_1_and_2(&lab, &[id]);
    let api = lab.api(3);
    let cut = api.status_once(id, |_| true);
    assert_eq!(cut.cut_off.as_ref().unwrap().reason, CutOffReason::Sealed);
    let route = format!("GET /v1/matches/{id}/replay");
    let served = |api: &Api| api.try_send(&route, None, vec![]).filter(|it| it.status == 200);
    let prefix = until("a replay", || served(&api)).body;
    let [prefix, all] = [&prefix, &whole].map(|file| Replay::read(file, BODY_BYTES_MAX).unwrap());
    let kept = all.turns().take(cut.room.turns as usize).map(|turn| turn.bytes());
    assert!(!prefix.is_complete() && prefix.turns().map(|turn| turn.bytes()).eq(kept));
    let cut_off = FeedEvent::CutOff { status: cut };
    until("the feed has it", || events_of(&api, id).filter(|it| it.contains(&cut_off)));

    [1, 2].into_iter().for_each(|host| lab.start(host));
    for api in (1..=5).map(|host| lab.api(host)) {
        assert_eq!(api.status_once(id, |status| status.cut_off.is_none()), archived);
        assert!(until("a replay", || served(&api)).body == whole, "hosts serve different replays");
    }
    let result = FeedEvent::Result { status: archived };
    let events = until("the feed has it", || events_of(&api, id).filter(|it| it.contains(&result)));
    assert!(events.iter().all(|event| [&result, &cut_off].contains(&event)), "{events:?}");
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
fn a_seal_denies_no_match_that_the_remaining_disk_has_missed_and_hides_no_result() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let known = Vec::from_iter((0..6).map(|n| lab.api(1).create_running(&format!("known {n}"))));
    lab.await_members(3, 3);
    lab.kill(3);
    let mut made = (0..100).map(|n| lab.api(1).create_running(&format!("missed {n}")));
    let is_in_an_old_group = |id: &MatchId| known.iter().any(|it| it.group() == id.group());
    let [live, ended] = [(); 2].map(|()| made.find(is_in_an_old_group).unwrap());
    end(&lab.api(1), ended);
    let archived = lab.api(1).status_once(ended, |status| status.replicas.is_empty());
    let whole = replay(&lab.api(1), ended);
    [1, 2].into_iter().for_each(|host| lab.kill(host));
    lab.start(3);
    seal_without_hosts_1_and_2(&lab, &[live, ended]);
    for host in [1, 2] {
        fs::remove_dir_all(lab.path(&format!("data-{host}"))).unwrap();
        lab.start(host);
    }

    let api = lab.api(3);
    assert_eq!(api.status_once(ended, |_| true), archived);
    assert!(replay(&api, ended) == whole);
    for route in [format!("GET /v1/matches/{live}"), format!("GET /v1/matches/{live}/replay")] {
        let answer =
            until("a final answer", || Some(api.call(&route)).filter(|it| it.status != 503));
        answer.assert_refused(409, ProblemCode::Conflict, "cut off");
    }
}
