//! The directory's copy on disk, which lets a node restart while etcd is down.

use crate::Directory;
use ironfield_protocol::format::Stamped;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::sync::watch;

/// Changes come in bursts when a cluster starts, and each write costs two syncs.
const WRITE_GAP: Duration = Duration::from_millis(250);
const RETRY_GAP: Duration = Duration::from_secs(5);

/// A copy that is damaged, or of a newer format, is no copy: it is only a cache, and everything
/// in it can be learned again.
pub fn load(path: &Path) -> Option<Directory> {
    let file = fs::read(path).ok()?;
    let directory = decode(&file);
    if directory.is_none() {
        tracing::warn!(path = %path.display(), "ignoring an unreadable copy of the registry");
    }
    directory
}

pub async fn keep(path: PathBuf, mut changes: watch::Receiver<Directory>) {
    while changes.changed().await.is_ok() {
        let (path, file) = (path.clone(), encode(&changes.borrow_and_update()));
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || save(&path, &file)).await {
            tracing::warn!(%error, "cannot save a copy of the registry");
            changes.mark_changed();
            tokio::time::sleep(RETRY_GAP).await;
        }
        tokio::time::sleep(WRITE_GAP).await;
    }
}

/// A line with the checksum, then JSON: a flipped digit in an address would still parse.
fn encode(directory: &Directory) -> String {
    let json =
        serde_json::to_string_pretty(&Stamped::new(directory)).expect("a directory serialises");
    format!("{}\n{json}", blake3::hash(json.as_bytes()))
}

fn decode(file: &[u8]) -> Option<Directory> {
    let (sum, json) = str::from_utf8(file).ok()?.split_once('\n')?;
    (blake3::hash(json.as_bytes()).to_hex().as_str() == sum)
        .then(|| serde_json::from_str::<Stamped<Directory>>(json).ok().map(|it| it.value))?
}

fn save(path: &Path, contents: &str) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(contents.as_bytes())?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(path.parent().unwrap_or(Path::new(".")))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_protocol::NodeInfo;

    #[test]
    fn a_copy_reads_back_unless_any_byte_has_changed() {
        let directory = Directory::new(NodeInfo::default());
        let file = encode(&directory).into_bytes();
        assert_eq!(decode(&file), Some(directory));
        for at in 0..file.len() {
            let mut damaged = file.clone();
            damaged[at] ^= 1;
            assert_eq!(decode(&damaged), None);
        }
    }
}
