//! Hosts that have lost their data directories begin no archive of their own, and deny nothing that may be lost.

use crate::archive::{HASTY, replay};
use crate::archive_faults::archive_a_match;
use crate::lab::{Lab, until};
use ironfield_protocol::MatchId;
use ironfield_protocol::api::ProblemCode;
use std::fs::remove_dir_all;

pub fn wipe(lab: &mut Lab, host: u32) {
    lab.kill(host);
    remove_dir_all(lab.path(&format!("data-{host}"))).unwrap();
}

#[test]
fn two_wiped_hosts_begin_no_archive_of_their_own_while_the_thirds_api_is_out_of_reach() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    lab.kill(1);
    [2, 3].into_iter().for_each(|host| wipe(&mut lab, host));
    lab.store.empty().unwrap();
    let (known, hidden) = (lab.server(1).api.to_string(), lab.ports.claim().unwrap());
    let arguments = &mut lab.server(1).arguments;
    *arguments.iter_mut().find(|it| **it == known).unwrap() = hidden.to_string();
    arguments.push(format!("--advertise-api={known}"));
    (1..=3).for_each(|host| lab.start(host));
    lab.await_problem(2, "Host 2 waits for host 1, which may know the cell's archive");
    assert!(!lab.store.objects().join("cells/0/mark").exists(), "it marked the store");
}

#[test]
fn new_hosts_that_take_the_ids_of_removed_ones_are_new() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    crate::removal::grow(&mut lab, &[4, 5]);
    crate::removal::give_up(&lab, &[2, 3]);
    for host in [2, 3] {
        wipe(&mut lab, host);
        let remove = || lab.run(1, &format!("admin remove {host}")).status.success().then_some(());
        until("it is removed", remove);
    }
    [2, 3].into_iter().for_each(|host| lab.start(host));
    // The store's record of the removal is not theirs.
    (1..=5).for_each(|host| lab.await_members(host, 5));
}

#[test]
fn a_cell_that_is_founded_again_on_its_archive_denies_no_match_until_that_is_accepted() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let (ended, live) = (archive_a_match(&lab, "ended"), lab.api(1).create_running("live"));
    assert!(!lab.run(1, "admin accept-damage --untraced").status.success());
    let status_at = |lab: &Lab, host| lab.api(host).call(&format!("GET /v1/matches/{live}")).status;
    (1..=3).for_each(|host| lab.kill(host));
    (1..=3).for_each(|host| remove_dir_all(lab.path(&format!("data-{host}"))).unwrap());
    (1..=3).for_each(|host| lab.start(host));
    // A denial could slip out in the moment in which a host learns of the earlier founding.
    let (apis, began) = ([1, 2, 3].map(|host| lab.api(host)), std::time::Instant::now());
    while began.elapsed().as_secs() < 2 {
        let ask = |api: &crate::openapi::Api| {
            api.unchecked(&format!("GET /v1/matches/{live}"), None, vec![])
        };
        assert!(apis.iter().filter_map(ask).all(|answer| answer.status != 404));
    }
    (1..=3).for_each(|host| lab.await_members(host, 3));
    assert_eq!([1, 2, 3].map(|host| status_at(&lab, host)), [503; 3]);
    replay(&lab.api(1), ended);

    lab.run_ok(2, "admin accept-damage --untraced");
    until("all deny it", || (1..=3).all(|host| status_at(&lab, host) == 404).then_some(()));
    // A host that joins later finds the earlier founding too.
    crate::removal::grow(&mut lab, &[4]);
    until("it is still denied", || (status_at(&lab, 4) == 404).then_some(()));
}

#[test]
fn a_cell_of_which_only_the_keys_are_left_denies_no_match_until_its_group_is_given_up() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let live = lab.api(1).create_running("live");
    (1..=3).for_each(|host| wipe(&mut lab, host));
    lab.store.empty().unwrap();
    (1..=3).for_each(|host| lab.start(host));
    (1..=3).for_each(|host| lab.await_members(host, 3));
    let ask = |host, id| lab.api(host).call(&format!("GET /v1/matches/{id}"));
    let made_up = MatchId::default();
    for host in 1..=3 {
        until("a made-up id is denied", || (ask(host, made_up).status == 404).then_some(()));
        ask(host, live).assert_refused(503, ProblemCode::Unavailable, "no disk has a trace");
    }
    lab.run_ok(2, &format!("admin accept-damage {}", live.group()));
    until("all deny it", || (1..=3).all(|host| ask(host, live).status == 404).then_some(()));
}

/// If every disk were wiped, nothing else would show that the cell has had matches.
#[test]
fn a_new_cell_is_not_well_before_its_bucket_has_its_founding() {
    for _ in 0..5 {
        let mut lab = Lab::new(false);
        let address = crate::archive::plan_s3(&mut lab);
        let _s3 = crate::archive::start_s3(&lab, address);
        let lab = lab.with_cell("--archive s3://bucket");
        assert!(lab.path("s3/bucket/cells/0/foundings").exists());
    }
}
