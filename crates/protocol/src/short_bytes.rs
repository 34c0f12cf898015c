//! A string of bytes that needs no allocation if it is short.

use std::ops::Deref;

/// Holds up to `N` bytes in place, and more in a box. `N` must be below 256.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShortBytes<const N: usize>(Held<N>);

/// Room for nine in ten of a strategy game's commands, in 48 bytes.
pub type InputBytes = ShortBytes<46>;

#[derive(Clone, Debug, PartialEq, Eq)]
enum Held<const N: usize> {
    Short { len: u8, padded: [u8; N] },
    Long(Box<[u8]>),
}

impl<const N: usize> From<&[u8]> for ShortBytes<N> {
    #[inline]
    fn from(bytes: &[u8]) -> Self {
        const { assert!(N <= u8::MAX as usize) };
        let mut padded = [0; N];
        let Some(start) = padded.get_mut(..bytes.len()) else {
            return ShortBytes(Held::Long(bytes.into()));
        };
        start.copy_from_slice(bytes);
        ShortBytes(Held::Short { len: bytes.len() as u8, padded })
    }
}

impl<const N: usize> Deref for ShortBytes<N> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Held::Short { len, padded } => &padded[..usize::from(*len)],
            Held::Long(bytes) => bytes,
        }
    }
}

#[test]
fn bytes_of_any_length_come_back_unchanged() {
    for len in 0..300 {
        let bytes = Vec::from_iter((0..len).map(|at| at as u8));
        assert_eq!(*InputBytes::from(&bytes[..]), bytes);
    }
    assert_ne!(InputBytes::from(&[0][..]), InputBytes::from(&[0, 0][..]));
}
