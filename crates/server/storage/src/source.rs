//! The bytes of an object that is to be stored, which need not exist all at once.

use crate::Blob;
use std::io::{self, Read};
use std::sync::Arc;

/// Bytes that can be read any number of times. Clones share them.
#[derive(Clone)]
pub enum Source {
    Blob(Blob),
    /// Each reading makes them anew, so they take neither memory nor disk. Their length is not known.
    Stream(Arc<dyn Fn() -> io::Result<Box<dyn Read + Send>> + Send + Sync>),
}

impl Source {
    pub fn stream<R: Read + Send + 'static>(
        open: impl Fn() -> io::Result<R> + Send + Sync + 'static,
    ) -> Source {
        Source::Stream(Arc::new(move || Ok(Box::new(open()?))))
    }

    /// Returns a reader that starts at the beginning. Reading may block.
    pub fn reader(&self) -> io::Result<Box<dyn Read + Send>> {
        match self {
            Source::Blob(blob) => Ok(Box::new(blob.reader())),
            Source::Stream(open) => open(),
        }
    }
}

impl From<Blob> for Source {
    fn from(blob: Blob) -> Source {
        Source::Blob(blob)
    }
}
