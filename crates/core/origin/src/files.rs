//! The unchanging files that an origin has made lately, so that the next cache to ask costs it nothing.

use bytes::Bytes;
use ironfield_protocol::MatchId;
use ironfield_protocol::broadcast::File;
use std::collections::BTreeMap;

/// This has room for the largest snapshot, and as much again.
const BYTES_MAX: usize = 144 << 20;
/// About what a file costs besides its bytes.
const OVERHEAD_BYTES: usize = 256;

/// The body of the file with these contents.
pub fn body(id: MatchId, file: File, contents: &[u8]) -> Bytes {
    [contents, &file.checksum(id, contents)].concat().into()
}

#[derive(Default)]
pub struct Files {
    bodies: BTreeMap<(MatchId, File), (u64, Bytes)>,
    oldest_first: BTreeMap<u64, (MatchId, File)>,
    added: u64,
    bytes: usize,
}

impl Files {
    pub fn get(&self, id: MatchId, file: File) -> Option<Bytes> {
        self.bodies.get(&(id, file)).map(|(_, body)| body.clone())
    }

    /// Whether any of a match's files is `wanted`.
    pub fn has(&self, id: MatchId, wanted: impl Fn(File) -> bool) -> bool {
        let keys = self.bodies.range((id, File::Head)..).map(|(&key, _)| key);
        keys.take_while(|key| key.0 == id).any(|key| wanted(key.1))
    }

    /// Makes a file and returns its body. The oldest files make room for it.
    pub fn add(&mut self, id: MatchId, file: File, contents: &[u8]) -> Bytes {
        let (key, body) = ((id, file), body(id, file, contents));
        self.remove(key);
        self.added += 1;
        self.bytes += body.len() + OVERHEAD_BYTES;
        self.bodies.insert(key, (self.added, body.clone()));
        self.oldest_first.insert(self.added, key);
        while self.bytes > BYTES_MAX
            && let Some((_, &oldest)) = self.oldest_first.first_key_value()
        {
            self.remove(oldest);
        }
        body
    }

    /// Forgets those of a match's files that are `unwanted`.
    pub fn forget(&mut self, id: MatchId, unwanted: impl Fn(File) -> bool) {
        let keys = self.bodies.range((id, File::Head)..).map(|(&key, _)| key);
        let keys = keys.take_while(|key| key.0 == id).filter(|key| unwanted(key.1));
        Vec::from_iter(keys).into_iter().for_each(|key| self.remove(key));
    }

    fn remove(&mut self, key: (MatchId, File)) {
        if let Some((added, body)) = self.bodies.remove(&key) {
            self.oldest_first.remove(&added);
            self.bytes -= body.len() + OVERHEAD_BYTES;
        }
    }
}
