//! Lists and deletes files for a sweep.

use super::{Place, Store};
use crate::folder::Folder;
use crate::{Name, Result, layout};
use futures_util::StreamExt;
use ironfield_protocol::CellId;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use std::sync::Arc;

/// The files of a folder or of a bucket, whether or not they are the archive's objects.
pub struct Files(Arc<dyn ObjectStore>, CellId);

impl Store {
    pub(crate) async fn files(&self) -> Result<Files> {
        self.reach_own()?;
        let objects: Arc<dyn ObjectStore> = match &self.place {
            Place::Folder(..) => Arc::new(self.in_folder(Folder::objects).await?),
            Place::Bucket(bucket) => Arc::new(bucket.objects.clone()),
        };
        Ok(Files(objects, self.cell))
    }
}

impl Files {
    /// Visits each file that `cell` has under `section`, with the object that it holds and its date. It goes on past
    /// a directory that cannot be read, and fails afterwards.
    pub async fn visit(
        &self,
        section: &str,
        cell: CellId,
        mut visit: impl FnMut(Path, Option<Name>, i64),
    ) -> Result<()> {
        let (mut listing, mut outcome) =
            (self.0.list(Some(&format!("{section}/{cell}").into())), Ok(()));
        while let Some(file) = listing.next().await {
            match file {
                Ok(file) => {
                    let name = layout::name_at(self.1, file.location.as_ref());
                    visit(file.location, name, file.last_modified.timestamp());
                }
                Err(error) => outcome = Err(error.into()),
            }
        }
        outcome
    }

    pub async fn delete(&self, path: &Path) -> Result<()> {
        match self.0.delete(path).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            other => Ok(other?),
        }
    }
}
