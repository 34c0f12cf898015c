//! Folders that have no room for more copies.

use crate::cell::{Cell, ID, open_archive, until, version};
use ironfield_protocol::MatchId;
use ironfield_protocol::api::MatchStatus;
use ironfield_server_archive::Name;
use std::fs;

const NO_ROOM: u64 = u64::MAX / 4;

#[tokio::test]
async fn a_full_folder_does_not_stop_the_repair_of_another() {
    let root = tempfile::tempdir().unwrap();
    let root = root.path();
    let id = |group: u32| MatchId::new(ID.cell(), format!("{group:012x}").parse().unwrap(), 0);
    let ids = Vec::from_iter((1..=60).map(id));
    Cell::run(root, async |cell| {
        let host = cell.host(0);
        for &id in &ids {
            let status = MatchStatus { id, turns_lost: true, ..version(0).0 };
            host.archive().add_match(&host, status, None).await.unwrap();
        }
    })
    .await;
    [1, 2]
        .map(|it| root.join(format!("{it}/replays")))
        .iter()
        .for_each(|it| fs::remove_dir_all(it).unwrap());
    let archives = [(0, 0), (1, 0), (2, NO_ROOM)].map(|(it, kept)| open_archive(root, it, kept));
    Cell::run_at_once(root, archives, async |cell| {
        let has = |index, &id| cell.host(index).path(Name::Status(id)).exists();
        until("host 1 has its copies", async || ids.iter().all(|id| has(1, id))).await;
        assert!(!ids.iter().any(|id| has(2, id)));
        let host = cell.host(0);
        let problem = || host.archive().problem(&host).unwrap();
        until("host 2 is named", async || problem().contains("host 2: its disk has no room")).await;
    })
    .await;
}
