//! The archive's folders in a cell that spans zones.

use crate::archive::{HASTY, follow, replay, result_of};
use crate::feed_gaps::catch_up;
use crate::lab::{Lab, until};
use crate::wiped_hosts::wipe;
use ironfield_protocol::MatchId;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

/// The lowest-numbered hosts share a zone.
const ZONES: [(u32, &str); 5] = [(1, "a"), (2, "a"), (3, "a"), (4, "b"), (5, "c")];

fn archive_a_match(lab: &Lab, label: &str) -> MatchId {
    let api = lab.api(1);
    let id = api.create_running(label);
    api.call(&format!("POST /v1/matches/{id}/end")).bytes();
    follow(&api, &mut String::new(), result_of(id));
    id
}

/// In how many zones each file of the archive is, as soon as `health` passes.
fn zones_of_files(lab: &Lab) -> BTreeMap<PathBuf, usize> {
    lab.await_members(1, ZONES.len());
    let mut files = BTreeMap::<_, BTreeSet<_>>::new();
    for (host, zone) in ZONES {
        let folder = lab.path(&format!("data-{host}.archive"));
        let mut paths = vec![folder.join("replays"), folder.join("feed")];
        while let Some(path) = paths.pop() {
            if let Ok(entries) = path.read_dir() {
                paths.extend(entries.map(|it| it.unwrap().path()));
            } else if path.is_file() {
                files.entry(path.strip_prefix(&folder).unwrap().into()).or_default().insert(zone);
            }
        }
    }
    files.into_iter().map(|(path, zones)| (path, zones.len())).collect()
}

#[test]
fn old_and_new_objects_are_in_every_zone_once_health_passes() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    archive_a_match(&lab, "before there were zones");
    for host in [4, 5] {
        lab.plan(host, "host", &format!("{HASTY} {}", lab.as_peer(1)));
    }
    for (host, zone) in ZONES {
        lab.kill(host);
        lab.server(host).arguments.push(format!("--zone={zone}"));
        lab.start(host);
    }
    let old = zones_of_files(&lab);
    assert!(old.len() >= 3 && old.values().all(|&zones| zones == 3), "{old:?}");

    archive_a_match(&lab, "with every zone");
    lab.switch(5, "archive_down on");
    archive_a_match(&lab, "while a zone takes no copy");
    lab.switch(5, "archive_down off");
    let all = zones_of_files(&lab);
    assert!(all.len() >= old.len() + 6 && all.values().all(|&zones| zones == 3), "{all:?}");
}

#[test]
fn a_zone_that_returns_blank_needs_no_operator_but_hosts_that_have_only_now_joined_it_do() {
    let flags = ["a", "b", "c"].map(|zone| format!("{HASTY} --zone={zone}"));
    let mut lab = Lab::new(false).with_hosts(flags.each_ref().map(String::as_str));
    for (host, flags) in [(4, &flags[1]), (5, &flags[2])] {
        lab.plan(host, "host", &format!("{flags} {}", lab.as_peer(1)));
        lab.start(host);
    }
    let id = archive_a_match(&lab, "before the zone was lost");
    lab.await_members(1, 5);
    assert!(lab.run_ok(1, "admin health").contains("or one whole zone"));

    [3, 5].into_iter().for_each(|host| wipe(&mut lab, host));
    until("the feed ends without the zone", || catch_up(&lab, String::new()));
    [3, 5].into_iter().for_each(|host| lab.start(host));
    lab.await_members(1, 5);
    until("the feed ends", || catch_up(&lab, String::new()));
    replay(&lab.api(5), id);

    // These two may have had the only copies of a match, whatever zone they are in now.
    [4, 5].into_iter().for_each(|host| wipe(&mut lab, host));
    let zone = lab.server(4).arguments.iter_mut().find(|it| it.starts_with("--zone"));
    *zone.unwrap() = "--zone=c".into();
    [4, 5].into_iter().for_each(|host| lab.start(host));
    lab.await_problem(1, "Host 4 has lost its archive folder");
    assert_eq!(catch_up(&lab, String::new()), None);
}
