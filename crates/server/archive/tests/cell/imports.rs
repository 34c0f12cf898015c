//! An import beside a cell that runs.

use crate::expiry::found;
use crate::rig::*;
use std::fs;

#[tokio::test]
async fn a_second_import_reaches_the_feed_and_the_searches_of_a_running_cell() {
    let (old, site) = (Site::new().await, Site::new().await);
    old.run(async |cell| {
        for number in 0..3 {
            cell.host(0).offer(other(number)).await.unwrap();
        }
    })
    .await;
    let stream = fs::read_dir(old.object("feed/0")).unwrap().next().unwrap().unwrap().path();
    let name = |number| other(number).0.id.to_string();
    // Copies the files of the old cell that are `wanted` to a folder, and imports that.
    let import = async |folder: &str, wanted: &[&str]| {
        let folder = old.data(0).join(folder);
        for file in walkdir::WalkDir::new(old.object("")).into_iter().map(Result::unwrap) {
            let key = file.path().strip_prefix(old.object("")).unwrap();
            if wanted.iter().any(|it| file.path().to_string_lossy().contains(it)) {
                fs::create_dir_all(folder.join(key).parent().unwrap()).unwrap();
                fs::copy(file.path(), folder.join(key)).unwrap();
            }
        }
        site.import(folder).await;
    };
    let batch = |number| format!("{}/0/{number}.json", stream.display());
    site.run(async |cell| {
        let host = cell.host(0);
        import("first", &[&name(0), &batch(0)]).await;
        assert_eq!((host.results().await.len(), found(&host).await), (1, 1));
        // The last match's batch has expired, so only a listing can find it.
        import("second", &[&name(1), &batch(1), &name(2)]).await;
        assert_eq!((host.results().await.len(), found(&host).await), (2, 3));
    })
    .await;
}
