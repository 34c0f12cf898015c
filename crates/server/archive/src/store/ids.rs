//! The claims by which hosts give ids to new nodes, as [`ironfield_core_membership::ids`] describes. Each is an empty object.

use super::Store;
use crate::{Blob, Result, layout};
use bytes::Bytes;
use ironfield_core_membership::ids::{Claim, Ids, Kind};
use ironfield_protocol::NodeId;
use ironfield_server_net::clock;
use object_store::ObjectMeta;
use std::time::Duration;

/// Each try that fails means that another node has got its id. The node that asks tries again too.
const TRIES_MAX: usize = 16;

impl Store {
    /// Returns an id that none of the `members` has, and that no other call returns. It is `None` if none is left.
    pub async fn claim_id(
        &self,
        kind: Kind,
        members: &[NodeId],
        former: &[NodeId],
    ) -> Result<Option<NodeId>> {
        self.ensure_is_confirmed()?;
        let (ids, folder) = (Ids::new(self.cell, kind), layout::id_claims_path(self.cell, kind));
        let mut tries = 0;
        loop {
            let claims = self.claims(&folder).await?;
            let Some(number) = ids.next(&claims, members, former) else { return Ok(None) };
            let (path, empty) = (format!("{folder}/{number}").into(), Blob::Memory(Bytes::new()));
            match self.bucket()?.create(&path, empty).await {
                Err(_) if tries < TRIES_MAX => tries += 1,
                Err(error) => return Err(error),
                Ok(()) => {
                    for spent in claims.into_iter().filter(|&it| ids.is_spent(it, number)) {
                        // The next join deletes it otherwise.
                        self.delete(format!("{folder}/{}", spent.number)).await.ok();
                    }
                    return Ok(Some(ids.of(number)));
                }
            }
        }
    }

    async fn claims(&self, folder: &str) -> Result<Vec<Claim>> {
        let listed = self.bucket()?.objects.list_with_delimiter(Some(&folder.into())).await?;
        let claim = |object: &ObjectMeta| {
            let made_at_s = u64::try_from(object.last_modified.timestamp()).unwrap_or(0);
            let age = Duration::from_secs(clock::unix_s().saturating_sub(made_at_s));
            Some(Claim { number: object.location.filename()?.parse().ok()?, age })
        };
        Ok(listed.objects.iter().filter_map(claim).collect())
    }
}
