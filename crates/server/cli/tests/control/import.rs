//! `ironfield archive import`, on the folders that earlier releases wrote.

use crate::archive::{HASTY, follow, result_of};
use crate::archive_faults::archive_a_match;
use crate::feed_gaps::catch_up;
use crate::lab::{BINARY, Lab, root, text, until};
use crate::search::labels;
use ironfield_loadtest::cluster::disk;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

const FOLDERS: [&str; 3] = ["data-1.archive", "data-2.archive", "data-3.archive"];
const BEFORE_THE_FIRST_RELEASE: &str = "crates/server/cli/tests/control/archive-523b1cd.tar.gz";

/// Returns the exit status, and what it printed.
pub fn import(lab: &Lab, folders: &[&str]) -> (i32, String) {
    let mut command = Command::new(BINARY);
    command.args(["archive", "import", "--keys=keys", "--archive", &lab.store.url()]).args(folders);
    let output = command.current_dir(lab.path("")).output().unwrap();
    (output.status.code().unwrap(), text(&output))
}

fn lab_with(fixture: &str) -> Lab {
    let lab = Lab::new(false);
    let mut tar = Command::new("tar");
    assert!(
        tar.arg("-xzf")
            .arg(root().join(fixture))
            .current_dir(lab.path(""))
            .status()
            .unwrap()
            .success()
    );
    lab.keys.reload().unwrap();
    lab.store.restart().unwrap();
    lab
}

fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let read = |path: PathBuf| (path.strip_prefix(folder).unwrap().into(), fs::read(path).unwrap());
    disk::files(folder).into_iter().map(read).collect()
}

/// Whether this is what an import leaves for the hosts that are running.
fn is_note(path: &Path) -> bool {
    path.starts_with("feed") && path.extension().is_some_and(|it| it == "import")
}

fn objects(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = contents(folder);
    files.retain(|path, _| path.starts_with("replays") || path.starts_with("feed"));
    files.retain(|path, _| !is_note(path));
    files
}

fn flip_a_bit(path: &Path) {
    let mut bytes = fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[test]
fn folders_of_every_release_are_merged_though_each_has_missing_and_damaged_copies() {
    let formats = [1, 2, 3].map(|format| format!("formats/{format}/disks.tar.gz"));
    for fixture in formats.iter().map(String::as_str).chain([BEFORE_THE_FIRST_RELEASE]) {
        let lab = lab_with(fixture);
        let (folders, whole) = (FOLDERS.map(|it| lab.path(it)), objects(&lab.path(FOLDERS[0])));
        assert!(whole.len() >= 3, "{fixture}");
        for (at, key) in whole.keys().enumerate() {
            fs::remove_file(folders[at % 3].join(key)).unwrap();
            flip_a_bit(&folders[(at + 1) % 3].join(key));
        }
        let (before, count) = (folders.each_ref().map(|it| contents(it)), whole.len());

        let (status, said) = import(&lab, &FOLDERS);
        assert_eq!((status, said.matches("is damaged").count()), (0, count), "{said}");
        assert!(said.contains(&format!("stored: {count}. Already there: 0.")), "{said}");
        assert!(objects(&lab.store.objects()) == whole, "{fixture}");
        let mut others = contents(&lab.store.objects());
        others.retain(|path, _| !whole.contains_key(path));
        assert_eq!(others.extract_if(.., |path, _| is_note(path)).count(), 1);
        let foundings = before[0].keys().filter(|it| it.starts_with("cells/0/foundings"));
        assert!(others.keys().eq(foundings), "{others:?}");

        let (status, said) = import(&lab, &FOLDERS);
        assert!(status == 0 && said.contains(&format!("0. Already there: {count}.")), "{said}");
        assert!(folders.each_ref().map(|it| contents(it)) == before, "it changed a folder");
    }
}

#[test]
fn an_import_names_what_it_cannot_settle_and_replaces_nothing() {
    let lab = lab_with("formats/3/disks.tar.gz");
    let whole = objects(&lab.path(FOLDERS[0]));
    let with = |ending| whole.keys().rfind(|it| it.extension().unwrap() == ending).unwrap();
    let (replay, status) = (with("replay"), with("json"));
    let assert_says = |folders: &[&str], key: &Path, words: &str| {
        let (status, said) = import(&lab, folders);
        assert!(status == 1 && said.contains(&format!("{} {words}", key.display())), "{said}");
    };
    // The second folder gets another version of the status, with a right checksum.
    let old = String::from_utf8(whole[status].clone()).unwrap();
    let covered = old[old.find(r#""format""#).unwrap()..].replacen(':', r#":1,"other":"#, 1);
    let checksum = blake3::hash(covered.as_bytes()).to_hex();
    fs::write(lab.path(FOLDERS[1]).join(status), format!(r#"{{"checksum":"{checksum}",{covered}"#))
        .unwrap();
    flip_a_bit(&lab.path(FOLDERS[0]).join(replay));
    fs::write(lab.path(FOLDERS[1]).join(replay), &whole[status]).unwrap();

    assert_says(&FOLDERS[..2], status, "differs between the folders");
    assert_says(&FOLDERS[..2], replay, "has no sound copy");
    assert!(objects(&lab.store.objects()).keys().all(|key| key != status && key != replay));

    assert_eq!(import(&lab, &FOLDERS[2..]).0, 0);
    assert_says(&FOLDERS, status, "stays as it is in the store, which differs from data-2.archive");
    assert!(objects(&lab.store.objects()) == whole);

    flip_a_bit(&lab.store.objects().join(replay));
    assert_says(&FOLDERS[2..], replay, "is damaged in the store");
}

#[test]
fn a_second_import_reaches_the_feed_and_the_searches_of_a_running_cell() {
    let old = Lab::new(false).with_cell(HASTY);
    let export = |section: &str| contents(&old.store.objects().join(section));
    // With more matches than hosts, some stream has a second batch.
    let ids = ["a", "b", "c", "d"].map(|label| archive_a_match(&old, label));
    let feed = export("feed");
    // No batch names this one, as if that had expired.
    archive_a_match(&old, "e");
    let replays = export("replays");
    drop(old);

    let lab = Lab::new(false).with_cell(HASTY);
    let api = lab.api(1);
    let add = |section: &str, files: &BTreeMap<PathBuf, Vec<u8>>, ending: &str| {
        for (key, bytes) in files.iter().filter(|it| it.0.to_string_lossy().ends_with(ending)) {
            let path = lab.path("folder").join(section).join(key);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
        let (status, said) = import(&lab, &["folder"]);
        assert_eq!(status, 0, "{said}");
    };
    add("feed", &feed, "/0.json");
    until("the feed has an end", || catch_up(&lab, String::new()));
    assert!(labels(&api, "").len() < ids.len());

    add("feed", &feed, "");
    add("replays", &replays, "");
    ids.into_iter().for_each(|id| drop(follow(&api, &mut String::new(), result_of(id))));
    assert_eq!(labels(&api, "").len(), 5);
}

#[test]
fn an_import_adds_nothing_to_the_archive_of_another_cluster() {
    let lab = lab_with("formats/3/disks.tar.gz");
    let mark = lab.store.objects().join("cells/0/mark");
    fs::create_dir_all(mark.parent().unwrap()).unwrap();
    fs::write(&mark, "0123456789abcdef 0000000000000001\n").unwrap();
    let (status, said) = import(&lab, &FOLDERS);
    assert!(status == 2 && said.contains("the archive of another cluster"), "{said}");
    assert_eq!(contents(&lab.store.objects()).len(), 1);

    fs::write(&mark, format!("{} 0000000000000001\n", lab.keys.cluster().unwrap())).unwrap();
    assert_eq!(import(&lab, &FOLDERS).0, 0);
}

#[test]
fn a_wrong_folder_or_a_dead_store_stops_an_import() {
    let (lab, other) = (lab_with("formats/3/disks.tar.gz"), lab_with("formats/2/disks.tar.gz"));
    let foreign = other.path(FOLDERS[0]);
    fs::create_dir_all(lab.path("game/replays")).unwrap();
    fs::write(lab.path("game/replays/final.rep"), "").unwrap();
    fs::create_dir_all(lab.path("hollow/feed/0")).unwrap();
    for (folder, words) in [
        ("missing", "cannot read missing"),
        ("data-1", "is not an archive folder"),
        ("game", "is not an archive folder"),
        ("hollow", "is not an archive folder"),
        (foreign.to_str().unwrap(), "belongs to the cluster"),
    ] {
        let (status, said) = import(&lab, &[FOLDERS[0], folder]);
        assert!(status == 2 && said.contains(words), "{said}");
    }
    assert!(contents(&lab.store.objects()).is_empty());
    lab.store.kill();
    let (status, said) = import(&lab, &FOLDERS);
    assert!(status == 2 && said.contains("the import stopped"), "{said}");
}
