//! Where the feed ends, and what a reader of it can make the store keep.

use crate::rig::*;
use ironfield_protocol::api::FeedEvent;
use ironfield_server_archive::{Name, Positions};

/// A batch with the result of one match.
fn batch(number: u64) -> String {
    let events = serde_json::json!([FeedEvent::Result { status: other(number).0 }]);
    format!(r#"{{"previous":null,"events":{events}}}"#)
}

#[tokio::test]
async fn a_reader_gets_a_result_of_which_its_host_was_never_told() {
    in_a_cell(async |cell| {
        cell.apart.lock().unwrap().insert(2);
        // The second is added to a stream that the reader's host has listed before.
        for count in 1..=2 {
            cell.host(0).offer(other(count)).await.unwrap();
            assert_eq!(cell.host(2).results().await.len() as u64, count);
        }
    })
    .await;
}

/// A zone that is cut off may add hosts, of which the others have never heard.
#[tokio::test]
async fn a_reader_gets_the_results_of_a_host_that_no_member_knows() {
    in_a_cell(async |cell| {
        assert_eq!(cell.host(0).results().await, []);
        cell.site.plant("cells/0/hosts/9.1.1.77.ever", "");
        for number in 0..3 {
            cell.site.plant(&format!("feed/0/77/0/{number}.json"), batch(number));
            assert_eq!(cell.host(0).results().await.len() as u64, number + 1);
        }
    })
    .await;
}

#[tokio::test]
async fn a_batch_that_is_listed_and_cannot_be_found_is_reported_until_it_is_no_longer_listed() {
    in_a_cell(async |cell| {
        let (host, name) = (cell.host(0), Name::Batch { stream: 1, number: 0 });
        assert!(host.archive().find_batch(&host, name, None).await.is_err());
        assert!(host.archive().problem().unwrap().contains("feed/0/1/0/0.json"));
        until("it is forgotten", async || host.archive().problem().is_none()).await;
    })
    .await;
}

#[tokio::test]
async fn the_bookmarks_of_earlier_readers_do_not_shut_out_the_next() {
    in_a_cell(async |cell| {
        let host = cell.host(0);
        let save = async |key: &str, next| {
            host.archive().save_bookmark(key, Positions::from([(1, next)])).await
        };
        for reader in 0..30 {
            assert!(save(&format!("key {reader}"), reader).await.is_ok(), "a reader is refused");
        }
        for next in 100..130 {
            let is_saved = save("greedy", next).await.is_ok();
            assert_eq!(is_saved, next < 120, "one key saves only so many");
        }
        assert!(save("key 0", 200).await.is_ok(), "a reader is refused");
    })
    .await;
}
