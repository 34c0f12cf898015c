//! A request that the store carries out late undoes no later one.

use crate::rig::*;
use bytes::Bytes;
use ironfield_protocol::FoundingId;
use std::fs;
use std::path::{Path, PathBuf};

const FOUNDING: FoundingId = FoundingId([7; 6]);

/// Every file in this folder and below, with its contents.
fn files(folder: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let paths = fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let below = |it: PathBuf| match fs::read(&it) {
        Ok(bytes) => vec![(it, bytes)],
        Err(_) => files(&it),
    };
    paths.flat_map(below).collect()
}

#[tokio::test]
async fn late_writes_of_a_high_water_mark_hide_no_later_one_and_are_cleared_by_the_next_run() {
    let site = Site::new().await;
    let (store, folder, mut written) = (site.open_store(1), site.object("witness"), Vec::new());
    for record in ["first", "second", "third"] {
        written.extend(folder.exists().then(|| files(&folder)).into_iter().flatten());
        store.witness(FOUNDING, Some(record.into())).await.unwrap();
        assert_eq!(files(&folder).len(), 2);
    }
    written.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());

    let store = site.open_store(1);
    assert!(store.witness(FOUNDING, None).await.unwrap().contains(&Bytes::from("third")));
    store.witness(FOUNDING, Some("fourth".into())).await.unwrap();
    assert_eq!(store.witness(FOUNDING, None).await.unwrap(), ["fourth"; 2]);
}

#[tokio::test]
async fn a_high_water_mark_that_an_older_build_has_written_since_is_read_too() {
    let site = Site::new().await;
    site.open_store(1).witness(FOUNDING, Some("ours".into())).await.unwrap();
    let plain = format!("witness/0/{FOUNDING}/1");
    assert_eq!(fs::read(site.object(&plain)).unwrap(), b"ours");
    site.plant(&plain, "theirs");
    assert_eq!(site.open_store(1).witness(FOUNDING, None).await.unwrap(), ["ours", "theirs"]);
}
