//! A cache with a fixed budget of bytes, which drops whatever was used longest ago.

use std::collections::BTreeMap;

struct Cached<V> {
    value: V,
    bytes: usize,
    used: u64,
}

/// A least-recently-used cache whose values each count as a given number of bytes.
pub struct Cache<K, V> {
    entries: BTreeMap<K, Cached<V>>,
    by_use: BTreeMap<u64, K>,
    uses: u64,
    bytes: usize,
    budget: usize,
}

impl<K: Ord + Copy, V> Cache<K, V> {
    pub fn new(budget: usize) -> Self {
        Cache { entries: BTreeMap::new(), by_use: BTreeMap::new(), uses: 0, bytes: 0, budget }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn get(&mut self, key: K) -> Option<&V> {
        let cached = self.entries.get_mut(&key)?;
        self.uses += 1;
        self.by_use.remove(&std::mem::replace(&mut cached.used, self.uses));
        self.by_use.insert(self.uses, key);
        Some(&cached.value)
    }

    /// Adds a value, and returns the keys that were evicted for it. The new value stays, even if it
    /// is over the budget by itself.
    pub fn insert(&mut self, key: K, value: V, bytes: usize) -> Vec<K> {
        self.remove(key);
        let mut evicted = Vec::new();
        while let Some((_, &oldest)) = self.by_use.first_key_value()
            && self.bytes + bytes > self.budget
        {
            self.remove(oldest);
            evicted.push(oldest);
        }
        self.uses += 1;
        self.bytes += bytes;
        self.by_use.insert(self.uses, key);
        self.entries.insert(key, Cached { value, bytes, used: self.uses });
        debug_assert_eq!(self.entries.len(), self.by_use.len());
        debug_assert!(self.bytes <= self.budget || self.entries.len() == 1, "over its budget");
        evicted
    }

    fn remove(&mut self, key: K) {
        if let Some(cached) = self.entries.remove(&key) {
            self.by_use.remove(&cached.used);
            self.bytes -= cached.bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_least_recently_used_goes_first() {
        let mut cache = Cache::new(10);
        assert_eq!(cache.insert('a', (), 4), []);
        assert_eq!(cache.insert('b', (), 4), []);
        cache.get('a');
        assert_eq!(cache.insert('c', (), 4), ['b']);
        assert_eq!(cache.insert('d', (), 11), ['a', 'c']);
        assert_eq!(cache.bytes(), 11);
    }
}
