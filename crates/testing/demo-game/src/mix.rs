//! The hash functions from which the game gets its state hashes and its random numbers.

/// A running hash of two 32-bit words. Each step is one-to-one, so two hashes that differ still
/// differ after absorbing the same word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Mix(pub u32, pub u32);

impl Mix {
    pub const START: Mix = Mix(0x811c_9dc5, 0x9e37_79b9);

    pub fn absorb(&mut self, word: u32) {
        self.0 = (self.0 ^ word).wrapping_mul(0x9e37_79b1).rotate_left(13);
        self.1 = self.1.wrapping_add(word).wrapping_mul(0x85eb_ca6b).rotate_left(17);
    }
}

/// Turns a counter into a pseudo-random number, with MurmurHash3's finaliser.
pub(crate) fn scramble(mut word: u32) -> u32 {
    word = (word ^ (word >> 16)).wrapping_mul(0x85eb_ca6b);
    word = (word ^ (word >> 13)).wrapping_mul(0xc2b2_ae35);
    word ^ (word >> 16)
}
