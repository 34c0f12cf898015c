//! Named bytes beside a match's replay.

use crate::cell::{Cell, Host, ID, in_a_cell, open_archive, results, until, version};
use bytes::Bytes;
use ironfield_server_archive::{Attached, Attachment, Lookup};
use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const STATE: Attachment = Attachment::State(2);

async fn find(host: &Host<'_>, attachment: Attachment) -> Lookup<Bytes> {
    host.archive().find_attachment(host, ID, attachment).await.unwrap()
}

async fn add_with(host: &Host<'_>, record: &'static str) -> anyhow::Result<()> {
    let ((status, replay), record) = (version(9), [(Attachment::Network, record.into())]);
    host.archive().add_match_with(host, status, Some(replay), record.into()).await
}

#[tokio::test]
async fn an_enclosed_attachment_takes_no_object_and_stays_out_of_the_feed() {
    in_a_cell(async |cell| {
        add_with(&cell.host(0), "first").await.unwrap();
        add_with(&cell.host(1), "second").await.unwrap();
        let host = cell.host(2);
        assert_eq!(find(&host, Attachment::Network).await, Lookup::Found("first".into()));
        assert_eq!(find(&host, STATE).await, Lookup::Absent);
        assert_eq!(fs::read_dir(host.file("json").parent().unwrap()).unwrap().count(), 2);
        assert_eq!(results(host.archive().store()).await, [version(9).0, version(9).0]);
    })
    .await;
}

#[tokio::test]
async fn statuses_that_differ_only_in_their_attachments_count_as_copies() {
    in_a_cell(async |cell| {
        let mut statuses = Vec::new();
        for record in ["a", "b", "c"] {
            add_with(&cell.host(0), record).await.unwrap();
            statuses.push(fs::read(cell.host(0).file("json")).unwrap());
            (0..3).for_each(|host| fs::remove_file(cell.host(host).file("json")).unwrap());
        }
        (0..3).for_each(|host| fs::write(cell.host(host).file("json"), &statuses[host]).unwrap());
        cell.host(0).add(9).await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn an_attachment_of_its_own_is_copied_checked_and_never_replaced() {
    in_a_cell(async |cell| {
        let [first, second, third] = [0, 1, 2].map(|index| cell.host(index));
        let file = |host: &Host| host.file("state-0000000000000002.attachment");
        cell.silent.lock().unwrap().insert(2);
        first.archive().attach(&first, ID, STATE, "first".into()).await.unwrap();
        second.archive().attach(&second, ID, STATE, "second".into()).await.unwrap();
        cell.silent.lock().unwrap().clear();
        until("the third host has a copy", async || file(&third).exists()).await;
        fs::write(file(&first), b"rot").unwrap();
        assert_eq!(find(&first, STATE).await, Lookup::Found("first".into()));
        fs::copy(file(&third), third.file("state-0000000000000003.attachment")).unwrap();
        assert_eq!(find(&third, Attachment::State(3)).await, Lookup::Unreadable);
    })
    .await;
}

#[tokio::test]
async fn the_folder_of_a_silent_host_counts_as_empty_once_its_loss_is_accepted() {
    in_a_cell(async |cell| {
        cell.silent.lock().unwrap().insert(2);
        assert_eq!(find(&cell.host(0), STATE).await, Lookup::Unreadable);
        cell.off.lock().unwrap().insert(2);
        assert_eq!(find(&cell.host(0), STATE).await, Lookup::Absent);
    })
    .await;
}

#[tokio::test]
async fn an_attachment_expires_with_its_status_and_no_sooner() {
    let root = tempfile::tempdir().unwrap();
    let files = |cell: &Cell, extension| [0, 1, 2].map(|index| cell.host(index).file(extension));
    let date_status = |cell: &Cell, date| {
        files(cell, "json").map(|it| fs::File::open(it).unwrap().set_modified(date).unwrap())
    };
    Cell::run(root.path(), async |cell| {
        let host = cell.host(0);
        host.archive().attach(&host, ID, Attachment::Network, "old".into()).await.unwrap();
        host.add(9).await.unwrap();
        date_status(cell, SystemTime::now() + Duration::from_secs(3600));
    })
    .await;
    Cell::run_after_sweeps(root.path(), async |cell| {
        let are_kept = || files(cell, "network.attachment").map(|it| it.exists());
        assert_eq!(are_kept(), [true; 3]);
        date_status(cell, UNIX_EPOCH);
        until("it has expired", async || are_kept() == [false; 3]).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_only_copy_goes_to_a_second_machine_without_waiting_for_a_silent_archive() {
    let root = tempfile::tempdir().unwrap();
    let cell = Cell::idle(root.path(), [0, 1, 2].map(|index| open_archive(root.path(), index, 0)));
    let (host, slots) = (cell.host(0), tokio::sync::Semaphore::new(1));
    let files = [Attached::new(&host, ID, STATE, "state".into()).await.unwrap()];
    // This never sleeps, so the paused clock stands still. Its limit is only so that a broken test ends.
    let copied = async {
        let began = std::time::Instant::now();
        while (0..3).filter(|&it| cell.host(it).archive().has_set_aside() == Some(true)).count() < 2
        {
            assert!(began.elapsed() < Duration::from_secs(40), "it is only in memory");
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        () = copied => {}
        outcome = host.archive().attach_only_copies(&host, &files, &slots) => panic!("{outcome:?}"),
    }
}
