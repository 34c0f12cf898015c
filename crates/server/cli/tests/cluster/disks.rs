//! Nothing saved is lost (P18): not with the power, and not with a disk's bits.

use crate::harness::{COMPACT_OFTEN, Cell, ask, until};
use ironfield_loadtest::cluster::disk;
use ironfield_server_storage::segment::{self, SegmentId};
use std::path::{Path, PathBuf};

fn segments(data: &Path) -> Vec<PathBuf> {
    let mut files = disk::files(&data.join("segments"));
    files.retain(|file| file.extension().unwrap() == "seg");
    files
}

fn is_sound(file: &Path) -> bool {
    let id = SegmentId::of_file(file.file_name().unwrap().to_str().unwrap()).unwrap();
    std::fs::read(file).is_ok_and(|bytes| segment::verify(id, &bytes).is_ok())
}

fn cut_all_power(cell: &Cell) {
    std::thread::scope(|scope| {
        for host in cell.hosts() {
            scope.spawn(move || cell.switch(&[host], "power_loss"));
        }
    });
    cell.hosts().into_iter().for_each(|host| cell.cluster.kill(host));
    cell.restart(&cell.hosts());
}

#[test]
fn matches_resume_after_power_cuts_of_every_host() {
    let cell = Cell::start(3, &[COMPACT_OFTEN]);
    let game = cell.play();
    cut_all_power(&cell);
    game.advance();

    // Slow syncs make sure that there is something unsynced to lose.
    cell.switch(&cell.hosts(), "slow_disk on");
    let head = game.head();
    until("a slow sync has been waited for", || game.head() > head + 10);
    cut_all_power(&cell);
    game.advance();

    cell.switch(&cell.hosts(), "archive_down on");
    game.end();
    cut_all_power(&cell);
    game.check(&ask(|| cell.api.replay(game.id)));
}

#[test]
fn a_corrupt_log_and_corrupt_segments_are_repaired_from_peers() {
    let cell = Cell::start(3, &[COMPACT_OFTEN]);
    let game = cell.play();
    let (hurt, others) = game.replicas();
    until("there are segments", || segments(&cell.data(hurt)).len() >= 4);

    cell.cluster.kill(hurt);
    disk::corrupt(&cell.data(hurt), &mut fastrand::Rng::with_seed(1)).unwrap();
    let damaged = segments(&cell.data(hurt));
    assert!(!damaged.iter().any(|file| is_sound(file)));
    cell.restart(&[hurt]);
    game.advance();
    until("they are repaired", || damaged.iter().all(|file| is_sound(file)));

    // The proof: the match outlives both of the copies that were never damaged.
    cell.await_health();
    cell.switch(&cell.hosts(), "archive_down on");
    cell.cluster.kill(others[0]);
    game.end();
    cell.cluster.kill(others[1]);
    others.iter().for_each(|&other| disk::wipe(&cell.data(other)).unwrap());
    cell.restart(&others);
    // The survivor cannot know that the other two saved nothing without it.
    let is_stopped = |error: String| error.contains("on every disk");
    until("it stops", || cell.api.inspect(game.id).is_err_and(|it| is_stopped(it.to_string())));
    // The group is sealed, so the survivor's segments reach a reader by way of the store.
    cell.switch(&[hurt], "archive_down off");
    // An order that a starting host misses is answered with an error, though the others carry it out.
    until("it goes on", || {
        crate::damage::accept_damage(&cell, game.id);
        cell.api.inspect(game.id).is_ok()
    });
    game.check(&ask(|| cell.api.replay(game.id)));
}
