//! Named bytes beside a match's replay.

use crate::cell::{Host, ID, in_a_cell, results, until, version};
use bytes::Bytes;
use ironfield_server_archive::{Attachment, Lookup};
use std::fs;

const STATE: Attachment = Attachment::State(2);

async fn find(host: &Host<'_>, attachment: Attachment) -> Lookup<Bytes> {
    host.archive().finder.find_attachment(host, ID, attachment).await.unwrap()
}

async fn add_with(host: &Host<'_>, record: &'static str) -> anyhow::Result<()> {
    let ((status, replay), record) = (version(9), [(Attachment::Network, record.into())]);
    host.archive().ingest.add_match_with(host, status, Some(replay), record.into()).await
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
        first.archive().ingest.attach(&first, ID, STATE, "first".into()).await.unwrap();
        second.archive().ingest.attach(&second, ID, STATE, "second".into()).await.unwrap();
        cell.silent.lock().unwrap().clear();
        until("the third host has a copy", async || file(&third).exists()).await;
        fs::write(file(&first), b"rot").unwrap();
        assert_eq!(find(&first, STATE).await, Lookup::Found("first".into()));
        fs::copy(file(&third), third.file("state-0000000000000003.attachment")).unwrap();
        assert_eq!(find(&third, Attachment::State(3)).await, Lookup::Unreadable);
    })
    .await;
}
