//! Named bytes beside a match's replay.

use crate::rig::*;
use bytes::Bytes;
use ironfield_server_archive::{Attached, Attachment, Lookup, Source};
use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const STATE: Attachment = Attachment::State(2);

async fn find(host: &Host<'_>, attachment: Attachment) -> Lookup<Bytes> {
    host.archive().find_attachment(host, ID, attachment).await.unwrap()
}

async fn add_with(host: &Host<'_>, record: &'static str) -> anyhow::Result<()> {
    let ((status, replay), record) = (version(9), [(Attachment::Network, record.into())]);
    host.archive().add_match(status, Some(Source::Blob(replay)), record.into()).await
}

#[tokio::test]
async fn an_enclosed_attachment_takes_no_object_and_stays_out_of_the_feed() {
    in_a_cell(async |cell| {
        add_with(&cell.host(0), "first").await.unwrap();
        add_with(&cell.host(1), "second").await.unwrap();
        let host = cell.host(2);
        assert_eq!(find(&host, Attachment::Network).await, Lookup::Found("first".into()));
        assert_eq!(find(&host, STATE).await, Lookup::Absent);
        assert_eq!(fs::read_dir(cell.site.file("json").parent().unwrap()).unwrap().count(), 2);
        assert_eq!(host.results().await, [version(9).0, version(9).0]);
    })
    .await;
}

#[tokio::test]
async fn two_hosts_that_enclose_different_attachments_at_once_both_succeed() {
    in_a_cell(async |cell| {
        let [first, second, _] = cell.hosts();
        tokio::try_join!(add_with(&first, "a"), add_with(&second, "b")).unwrap();
    })
    .await;
}

#[tokio::test]
async fn an_attachment_of_its_own_is_checked_and_never_replaced() {
    in_a_cell(async |cell| {
        let [first, second, third] = cell.hosts();
        first.archive().attach(ID, STATE, "first".into()).await.unwrap();
        second.archive().attach(ID, STATE, "second".into()).await.unwrap();
        assert_eq!(find(&third, STATE).await, Lookup::Found("first".into()));
        let file = |digest| cell.site.file(&format!("state-000000000000000{digest}.attachment"));
        fs::copy(file(2), file(3)).unwrap();
        assert_eq!(find(&third, Attachment::State(3)).await, Lookup::Unreadable);
        fs::write(file(2), b"rot").unwrap();
        assert_eq!(find(&third, STATE).await, Lookup::Unreadable);
    })
    .await;
}

#[tokio::test]
async fn an_attachment_expires_with_its_status_and_no_sooner() {
    let site = Site::new().await;
    site.run(async |cell| {
        cell.host(0).archive().attach(ID, Attachment::Network, "old".into()).await.unwrap();
        cell.host(0).add(9).await.unwrap();
    })
    .await;
    set_date(&site.file("json"), SystemTime::now() + Duration::from_secs(3600));
    site.run_keeping([BRIEFLY; 3], async |_| {
        site.await_sweep().await;
        assert!(site.file("network.attachment").exists());
        set_date(&site.file("json"), UNIX_EPOCH);
        until("it has expired", async || !site.file("network.attachment").exists()).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_only_copy_goes_to_a_second_machine_without_waiting_for_a_silent_archive() {
    let site = Site::new().await;
    let cell = site.idle([None; 3]);
    let (host, slots) = (cell.host(0), tokio::sync::Semaphore::new(1));
    let files = [Attached::new(ID, STATE, "state".into()).await.unwrap()];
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
