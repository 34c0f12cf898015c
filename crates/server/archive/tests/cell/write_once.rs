//! A match is offered in a second version, with some of the first stored, and objects are not what their names say.

use crate::rig::*;
use ironfield_protocol::CellId;
use ironfield_server_archive::{Lookup, Name};
use std::fs;

fn has_replay(site: &Site, turns: u32) -> bool {
    fs::read(site.file("replay")).ok() == Some(bytes(&version(turns).1))
}

#[tokio::test]
async fn no_object_is_ever_replaced_even_if_it_is_damaged() {
    let site = Site::new().await;
    let (store, name) = (site.open_store(0), Name::Replay(ID));
    let put = async |turns| store.put(name, version(turns).1).await.is_ok();
    assert_eq!([put(9).await, put(9).await, put(5).await], [true, true, false]);
    assert!(has_replay(&site, 9));
    fs::write(site.file("replay"), b"rot").unwrap();
    assert_eq!(store.checksum_of(name).await.unwrap(), Lookup::Unreadable);
    assert!(!put(9).await);
}

#[tokio::test]
async fn a_host_that_missed_a_match_announces_the_archived_version_and_not_its_own() {
    in_a_cell(async |cell| {
        cell.apart.lock().unwrap().insert(2);
        cell.host(0).add(9).await.unwrap();
        cell.apart.lock().unwrap().clear();
        cell.host(2).add(5).await.unwrap();
        assert!(has_replay(cell.site, 9));
        assert_eq!(cell.host(1).results().await, [version(9).0, version(9).0]);
    })
    .await;
}

#[tokio::test]
async fn a_replay_without_a_status_gets_one_that_agrees_with_it() {
    for offered in [Some(9), Some(5), None] {
        in_a_cell(async |cell| {
            let host = cell.host(0);
            cell.host(1).archive().store().put(Name::Replay(ID), version(9).1).await.unwrap();
            match offered {
                Some(turns) => host.add(turns).await.unwrap(),
                None => assert!(host.archive().complete_match(ID).await.unwrap()),
            }
            let [status] = &host.results().await[..] else { panic!() };
            assert_eq!((status.room.turns, status.result.is_some()), (9, offered == Some(9)));
            assert!(has_replay(cell.site, 9));
        })
        .await;
    }
}

#[tokio::test]
async fn a_match_with_a_damaged_replay_is_not_absent() {
    in_a_cell(async |cell| {
        let host = cell.host(0);
        let has_it = async || host.archive().complete_match(ID).await.ok();
        let is_absent = async || {
            matches!(host.archive().find(&host, Name::Replay(ID)).await, Ok(Lookup::Absent))
        };
        assert_eq!((has_it().await, is_absent().await), (Some(false), true));
        cell.site.plant(&format!("replays/0/{}/{ID}.replay", ID.group()), "rot");
        assert_eq!((has_it().await, is_absent().await), (None, false));
    })
    .await;
}

#[tokio::test]
async fn a_file_with_another_objects_contents_is_damaged() {
    in_a_cell(async |cell| {
        let (host, site, another) = (cell.host(0), cell.site, other(1).0.id);
        host.add(9).await.unwrap();
        host.offer(other(1)).await.unwrap();
        let store = host.archive().store();
        let (stream, _) = store.feeds_of(&[CellId(0)]).await.unwrap().streams.pop_first().unwrap();
        let batch = |number| site.object(format!("feed/0/{stream}/0/{number}.json"));
        let of_another = |it| site.file(it).with_file_name(format!("{another}.{it}"));
        let first = Name::Batch { stream, number: 0 };
        for (name, file, source) in [
            (Name::Replay(ID), site.file("replay"), of_another("replay")),
            (Name::Status(ID), site.file("json"), of_another("json")),
            (Name::Status(ID), site.file("json"), batch(0)),
            (first, batch(0), batch(1)),
            (first, batch(0), site.file("json")),
        ] {
            let right = fs::read(&file).unwrap();
            fs::copy(source, &file).unwrap();
            assert_eq!(store.checksum_of(name).await.unwrap(), Lookup::Unreadable, "{name:?}");
            fs::write(&file, right).unwrap();
            assert!(store.checksum_of(name).await.unwrap().found().is_some());
        }
    })
    .await;
}
