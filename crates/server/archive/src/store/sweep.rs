//! Deletes the objects that are older than some time.

use super::{Place, Store};
use crate::bucket::cause_of;
use crate::folder::Folder;
use anyhow::{Result, bail};
use futures_util::{StreamExt, TryStreamExt};
use ironfield_core_archive::{Lookup, Name, layout};
use ironfield_protocol::CellId;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use std::future::ready;

/// A busy cell stores more objects in a second than a bucket deletes one after another.
const DELETES_AT_ONCE: usize = 8;

impl Store {
    /// Deletes what `cell` put under `section` before that time, and counts the objects. It goes on past any that
    /// cannot be deleted, and fails afterwards.
    pub(crate) async fn expire(
        &self,
        section: &str,
        cell: CellId,
        before_unix_s: u64,
    ) -> Result<usize> {
        self.reach_own()?;
        let objects: &dyn ObjectStore = match &self.place {
            Place::Folder(..) => &self.in_folder(Folder::objects).await?,
            Place::Bucket(bucket) => &bucket.objects,
        };
        let delete = |path: Path| async move {
            match objects.delete(&path).await {
                Err(object_store::Error::NotFound { .. }) => Ok(()),
                other => other,
            }
        };
        let (mut deleted, mut failure) = (0, None);
        let mut count = |outcome: object_store::Result<()>| match outcome {
            Ok(()) => deleted += 1,
            Err(error) => failure = Some(error),
        };
        let mut attachments = Vec::new();
        let listing = objects.list(Some(&format!("{section}/{cell}").into()));
        let old = listing.try_filter(|object| {
            let is_old = object.last_modified.timestamp() < before_unix_s as i64;
            ready(match layout::name_at(self.cell, object.location.as_ref()) {
                Some(Name::Attachment(_, id, _)) if is_old => {
                    attachments.push((id, object.location.clone()));
                    false
                }
                _ => is_old,
            })
        });
        let deletes =
            old.map_ok(|object| delete(object.location)).try_buffer_unordered(DELETES_AT_ONCE);
        deletes.map(&mut count).collect::<()>().await;
        // An attachment may be much older than its match's status, and stays for as long.
        for (id, path) in attachments {
            if let Lookup::Absent = self.read(Name::Status(id), 0).await? {
                count(delete(path).await);
            }
        }
        match failure {
            Some(error) => bail!("{}", cause_of(&error.into())),
            None => Ok(deleted),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_attachment_expires_with_its_status_and_no_sooner() {
        let (root, id, cell) = (tempfile::tempdir().unwrap(), Default::default(), CellId(0));
        let (archive, scratch) = (root.path().to_str().unwrap(), root.path().into());
        let location =
            crate::store::Location { archive, cell, host: ironfield_protocol::NodeId(1), scratch };
        let store = Store::open(location, ironfield_server_net::Faults::none()).unwrap();
        for (name, unix_s) in
            [(Name::of_attachment(id, crate::Attachment::Network), 10), (Name::Status(id), 30)]
        {
            let file = crate::Blob::Memory("any".into());
            store.in_folder(move |folder| folder.create(name, &file, unix_s)).await.unwrap();
        }
        let expire = async |unix_s| store.expire(layout::REPLAYS, cell, unix_s).await.unwrap();
        assert_eq!([expire(20).await, expire(40).await], [0, 2]);
    }
}
