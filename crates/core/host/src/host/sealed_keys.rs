//! Hands the idempotency keys of a sealed key group to the next, which answers no call until it has them.
//!
//! A sealed replica offers one batch again and again. The leader logs it, and acknowledges it once its state has it.

use crate::group::idempotency::TiedKey;
use crate::host::replicas::Replica;
use crate::host::state::Host;
use crate::wire::PeerMessage;
use ironfield_protocol::{Digest, GroupId, NodeId};

/// That makes an entry about as large as a `Preload`.
const KEYS_PER_BATCH: usize = 1500;

impl Host {
    /// A sealed key group of which this host still has keys, and its next batch.
    pub(super) fn sealed_keys(&self) -> Option<(GroupId, &[TiedKey])> {
        self.cx.cell.register.sealed.iter().find_map(|&id| {
            let keys = &self.replicas.get(id)?.sealed()?.keys;
            Some((id, keys.rchunks(KEYS_PER_BATCH).next()?))
        })
    }

    pub(super) fn offer_sealed_keys(&mut self) {
        let cell = &self.cx.cell;
        if let Some((_, keys)) = self.sealed_keys()
            && let Some(id) = cell.register.key_group_id().filter(|&id| !cell.is_sealed(id))
            && let Some((_, leader)) = cell.announcement(self.cx.now, id)
        {
            let keys = keys.to_vec();
            match leader == cell.me {
                true => self.on_sealed_keys(leader, keys),
                false => self.cx.out.peer(leader, &PeerMessage::SealedKeys(keys)),
            }
        }
    }

    pub(super) fn on_sealed_keys(&mut self, from: NodeId, keys: Vec<TiedKey>) {
        let Some((id, last)) = self.cx.cell.register.key_group_id().zip(keys.last()) else {
            return;
        };
        let (count, last) = (keys.len(), last.key);
        self.replicas.wake(id);
        if self.replicas.leading(id, &mut self.cx).is_some_and(|mut it| it.inherit_keys(keys)) {
            match from == self.cx.me() {
                true => self.on_keys_inherited(count, last),
                false => self.cx.out.peer(from, &PeerMessage::KeysInherited(count, last)),
            }
        }
    }

    pub(super) fn on_keys_inherited(&mut self, count: usize, last: Digest) {
        if let Some((id, batch)) = self.sealed_keys()
            && (batch.len(), batch.last().map(|it| it.key)) == (count, Some(last))
            && let Some(Replica::Sealed(sealed)) = self.replicas.wake(id)
        {
            sealed.keys.truncate(sealed.keys.len() - count);
            self.offer_sealed_keys();
        }
    }
}
