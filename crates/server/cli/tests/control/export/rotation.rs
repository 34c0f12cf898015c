//! The cluster's keys are rotated while the export runs.

use super::Postgres;
use crate::archive::HASTY;
use crate::archive_faults::archive_a_match;
use crate::lab::{BINARY, Lab, until};
use std::process::Command;

#[test]
fn the_export_follows_a_rotation_of_the_authority_and_of_its_key() {
    let mut lab = Lab::new(true).with_cell(HASTY);
    let (postgres, mut command) = (Postgres::start(&mut lab), Command::new(BINARY));
    command.args(["export", "--keys=keys", "--url", &lab.url(1), "--postgres", &postgres.url()]);
    let _export = lab.spawn(command, "export");
    archive_a_match(&lab, "before");
    postgres.await_answer("SELECT count(*) FROM ironfield_matches", "1");

    for step in ["add", "use", "retire"] {
        for kind in ["authority", "api"] {
            let reloads = |host| {
                let log = std::fs::read_to_string(lab.path(&format!("node-{host}.log"))).unwrap();
                log.matches("reloaded the keys").count()
            };
            let seen = [1, 2, 3].map(reloads);
            lab.run_ok(1, &format!("keys rotate keys {kind} {step}"));
            until("all have reloaded", || {
                (1..=3).all(|it| reloads(it) > seen[it - 1]).then_some(())
            });
        }
    }
    lab.keys.reload().unwrap();
    // This ends the connection that the export has had from before.
    lab.kill(1);
    lab.start(1);
    lab.await_members(1, 3);
    archive_a_match(&lab, "after");
    postgres.await_answer("SELECT count(*) FROM ironfield_matches", "2");
}
