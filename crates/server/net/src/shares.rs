//! Gives each holder of a credential, such as an API key or a pass, one share of a node.
//!
//! A limit on a whole node lets one holder take everything, and a limit on each thread or connection
//! lets a holder multiply it. So whatever a holder uses is charged to its share, and every thread and
//! connection of the node is handed the same one. The share's type says what it limits.

use crate::lock;
use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::{Arc, Mutex};

/// The shares that are in use, by holder. A clone refers to the same table.
pub struct Shares<H, S>(Arc<Mutex<BTreeMap<H, Entry<S>>>>);

struct Entry<S> {
    share: Arc<S>,
    handles: usize,
}

/// A handle on one holder's share. The table forgets the share when its last handle is dropped, so
/// keep one for as long as anything is charged to it.
pub struct Share<H: Ord, S> {
    table: Shares<H, S>,
    holder: H,
    share: Arc<S>,
}

impl<H, S> Default for Shares<H, S> {
    fn default() -> Self {
        Shares(Arc::default())
    }
}

impl<H, S> Clone for Shares<H, S> {
    fn clone(&self) -> Self {
        Shares(self.0.clone())
    }
}

impl<H: Ord + Copy, S: Default> Shares<H, S> {
    /// Returns the share of `holder`, which is unused if it has no other handle.
    pub fn of(&self, holder: H) -> Share<H, S> {
        let mut table = lock(&self.0);
        let entry =
            table.entry(holder).or_insert_with(|| Entry { share: Arc::default(), handles: 0 });
        entry.handles += 1;
        Share { table: self.clone(), holder, share: entry.share.clone() }
    }
}

impl<H: Ord, S> Deref for Share<H, S> {
    type Target = S;

    fn deref(&self) -> &S {
        &self.share
    }
}

impl<H: Ord, S> Drop for Share<H, S> {
    fn drop(&mut self) {
        let mut table = lock(&self.table.0);
        let entry = table.get_mut(&self.holder).expect("an entry outlives its handles");
        entry.handles -= 1;
        if entry.handles == 0 {
            table.remove(&self.holder);
        }
    }
}

#[test]
fn a_holder_has_one_share_which_is_forgotten_with_its_last_handle() {
    let shares = Shares::<u8, Mutex<u32>>::default();
    let [first, second, other] = [1, 1, 2].map(|holder| shares.of(holder));
    *lock(&first) += 1;
    drop(first);
    assert_eq!((*lock(&second), *lock(&other)), (1, 0));
    drop((second, other));
    assert!(lock(&shares.0).is_empty());
}
