//! A store that takes seconds over every request, in simulated time.

use crate::rig::*;
use ironfield_protocol::{CellId, NodeId};
use ironfield_server_archive::{Location, Store};
use object_store::ObjectStoreExt;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use std::sync::Arc;
use std::time::Duration;

#[tokio::test(start_paused = true)]
async fn hosts_that_start_beside_a_slow_store_come_to_use_it() {
    let (site, wait) = (Site::new().await, Duration::from_secs(3));
    let objects = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
    let open = |host: usize| {
        let (cell, scratch, host) = (CellId(0), site.data(host), NodeId(host as u32));
        Store::over(
            objects.clone(),
            Location { archive: "s3://slow", keys: None, cell, host, scratch },
        )
    };
    // This store ignores the condition on an upload in parts, so hosts would not mark it.
    objects.put(&"cells/0/mark".into(), "c1 1".into()).await.unwrap();
    let is_used =
        |cell: &Cell| cell.hosts().iter().all(|it| it.archive().store().mark_number().is_some());
    let cell = site.idle_with([None; 3], open);
    cell.work_during(until("the store is used", async || is_used(&cell))).await;

    objects.config_mut(|it| {
        (it.wait_get_per_call, it.wait_put_per_call, it.wait_delete_per_call) = (wait, wait, wait);
        (it.wait_list_per_call, it.wait_list_with_delimiter_per_call) = (wait, wait);
    });
    let cell = site.idle_with([None; 3], open);
    cell.work_during(tokio::time::sleep(Duration::from_secs(90))).await;
    assert!(is_used(&cell));
}
