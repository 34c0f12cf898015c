//! Objects that come back from a folder whose loss an operator accepts.

use crate::cell::{ID, SILENT_AFTER, bytes, in_a_cell, until, version};
use ironfield_protocol::NodeId;
use ironfield_server_archive::Name;

#[tokio::test]
async fn a_last_copy_is_served_again_only_once_its_folder_would_be_missed() {
    in_a_cell(async |cell| {
        let reader = cell.host(0);
        reader.add(3).await.unwrap();
        for host in [0, 2].map(|index| cell.host(index)) {
            until("it has a copy", async || host.file("replay").exists()).await;
            std::fs::remove_file(host.file("replay")).unwrap();
        }
        cell.silent.lock().unwrap().extend([1, 2]);
        for host in [2, 1] {
            reader.archive().custody.write_off(&[NodeId(host)], &[], host.into()).await.unwrap();
        }
        // The round of asking that the orders began must not find it back already.
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        cell.silent.lock().unwrap().remove(&1);
        let find = async || reader.archive().finder.find(&reader, Name::Replay(ID)).await.found();
        until("it is served", async || find().await.is_some()).await;
        assert!(
            reader.archive().custody.may_have_last_copies(NodeId(1)),
            "it would pass for a new host"
        );
    })
    .await;
}

#[tokio::test]
async fn what_is_copied_in_by_hand_before_a_loss_is_accepted_is_copied_on_before_health_passes() {
    in_a_cell(async |cell| {
        let hosts = [0, 1, 2].map(|index| cell.host(index));
        let path = hosts[0].file("replay");
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, bytes(&version(3).1)).unwrap();
        hosts[0].archive().custody.write_off(&[NodeId(9)], &[], 1).await.unwrap();
        until("it has checked", async || {
            !hosts[0].archive().custody.may_have_last_copies(NodeId(0))
        })
        .await;
        assert!(hosts.iter().all(|host| host.file("replay").exists()), "it has one copy");
    })
    .await;
}

#[tokio::test]
async fn a_batch_that_is_copied_back_into_one_folder_is_copied_on_before_health_passes() {
    in_a_cell(async |cell| {
        let hosts = [0, 1, 2].map(|index| cell.host(index));
        let (reader, name) = (&hosts[0], Name::Batch { stream: 1, number: 0 });
        assert!(reader.archive().feed.find_batch(reader, name, Some(u64::MAX / 2)).await.is_err());
        std::fs::create_dir_all(reader.path(name).parent().unwrap()).unwrap();
        std::fs::write(reader.path(name), r#"{"previous":null,"events":[]}"#).unwrap();
        reader.archive().feed.find_batch(reader, name, None).await.unwrap();
        until("all is well", async || hosts.iter().all(|it| it.archive().problem(it).is_none()))
            .await;
        assert!(hosts.iter().all(|host| host.path(name).exists()), "it has one copy");
    })
    .await;
}

/// Hosts 1 and 2 are accepted as lost while they run. Host 1 then reads a replay, and cannot reach `silent` or `apart`.
async fn assert_a_lost_host_serves_nothing(silent: &[usize], apart: &[usize]) {
    in_a_cell(async |cell| {
        let (other, lost) = (cell.host(0), cell.host(1));
        lost.add(3).await.unwrap();
        cell.silent.lock().unwrap().extend(silent);
        cell.apart.lock().unwrap().extend(apart);
        tokio::time::sleep(SILENT_AFTER).await;
        other.archive().custody.write_off(&[NodeId(1), NodeId(2)], &[], 1).await.unwrap();
        let served = lost.archive().finder.get_own(&lost, Name::Replay(ID)).await.unwrap().found();
        let is_missed = other.archive().custody.may_have_last_copies(NodeId(1));
        assert!(is_missed || served.is_none(), "it serves what would not be missed");
    })
    .await;
}

#[tokio::test]
async fn a_running_host_serves_nothing_until_it_has_heard_of_its_accepted_loss() {
    assert_a_lost_host_serves_nothing(&[1, 2], &[]).await;
}

/// A known issue. It cannot tell this from the death of the others.
#[tokio::test]
#[should_panic(expected = "it serves what would not be missed")]
async fn a_lost_host_that_hears_no_other_serves_nothing() {
    assert_a_lost_host_serves_nothing(&[0, 1, 2], &[]).await;
}

/// A known issue. The two hear each other, and cannot tell this from the death of the third.
#[tokio::test]
#[should_panic(expected = "it serves what would not be missed")]
async fn a_lost_host_that_is_still_cut_off_serves_nothing() {
    assert_a_lost_host_serves_nothing(&[], &[0]).await;
}

#[tokio::test]
async fn a_folder_that_returns_from_its_loss_mends_the_damaged_copies_of_the_others() {
    in_a_cell(async |cell| {
        let hosts = [0, 1, 2].map(|index| cell.host(index));
        hosts[0].add(5).await.unwrap();
        hosts[..2].iter().for_each(|it| std::fs::write(it.file("replay"), b"rot").unwrap());
        hosts[0].archive().custody.write_off(&[NodeId(2)], &[], 1).await.unwrap();
        for host in &hosts {
            let find = async || host.archive().finder.find(host, Name::Replay(ID)).await.found();
            until("it is served", async || find().await.is_some()).await;
            assert_eq!(find().await.as_ref().map(bytes), Some(bytes(&version(5).1)));
        }
        until("all is well", async || cell.is_well()).await;
    })
    .await;
}
