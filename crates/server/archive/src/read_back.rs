//! Reads the whole archive back once after a move, before `health` lets the old one be deleted.
//!
//! An operator's copy takes one host's file for each object, whether or not that is damaged, and may cut a file
//! short. A bucket is never scrubbed, and a folder only slowly, so nothing else would show that in time.

use crate::store::Standing;
use crate::{Archive, Cell, Lookup, Name, Pacer, Result, layout};
use futures_util::{StreamExt, stream};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

const READS_AT_ONCE: usize = 8;
const BYTES_PER_S: f64 = 50e6;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// What holds up this host's reading, as the end of a sentence that begins "Host 1".
#[derive(Default)]
pub struct Obstacle(Mutex<Option<String>>);

impl Obstacle {
    fn get(&self) -> MutexGuard<'_, Option<String>> {
        self.0.lock().expect("no holder panics")
    }
}

impl Archive {
    /// Why the old archive is still needed after a move, as the end of a sentence that begins "Host 1".
    pub fn read_back_problem(&self) -> Option<String> {
        self.identity.unread_move()?;
        let waits = "waits for the archive to be read back after its move; keep the old one";
        Some(self.obstacle.get().clone().unwrap_or(waits.into()))
    }

    pub(crate) async fn keep_reading_back(&self, cell: &impl Cell) {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let Some(moves) = self.identity.unread_move() else { continue };
            // One host is enough. If two take themselves for it, the archive is only read twice.
            let able = cell.keepers().into_iter().filter(|it| !it.is_suspect && !it.is_leaving);
            let is_reader = able.map(|it| it.id).min().is_none_or(|it| it >= cell.me());
            if is_reader && matches!(*self.store.standing(), Standing::Confirmed(_)) {
                let failure = self.read_back(cell, moves).await.err();
                *self.obstacle.get() = failure.as_ref().map(cannot_read);
                if failure.is_some() {
                    tokio::time::sleep(RETRY_AFTER).await;
                }
            }
        }
    }

    /// Returns once every object has been found sound or gone, or another host or another move has made that needless.
    async fn read_back(&self, cell: &impl Cell, moves: u64) -> Result<()> {
        let (mut unread, pacer) =
            (self.store.all_names(cell.inherited()).await?, &Pacer::default());
        let is_due = || self.identity.unread_move() == Some(moves);
        while is_due() {
            let read = |name| async move { (name, self.is_damaged(name, pacer).await) };
            let names = stream::iter(std::mem::take(&mut unread));
            let mut reads = names.map(read).buffer_unordered(READS_AT_ONCE);
            let (mut damaged, mut failure) = (Vec::new(), None);
            while let Some((name, outcome)) = reads.next().await.filter(|_| is_due()) {
                match outcome {
                    Ok(false) => continue,
                    Ok(true) => damaged.push(name),
                    Err(error) => failure = Some(cannot_read(&error)),
                }
                unread.push(name);
            }
            if unread.is_empty() {
                self.identity.note_read_back(moves);
                break;
            }
            *self.obstacle.get() = failure.or_else(|| {
                let (count, path) = (damaged.len(), layout::path(self.store.cell, damaged[0]));
                Some(format!(
                    "finds damaged files in the archive after its move: {count}, such as {path}. Copy each \
                     again from another of the old folders, or delete it to accept its loss"
                ))
            });
            tokio::time::sleep(RETRY_AFTER).await;
        }
        Ok(())
    }

    async fn is_damaged(&self, name: Name, pacer: &Pacer) -> Result<bool> {
        let found = self.store.get(name).await?;
        if let Lookup::Found(blob) = &found {
            pacer.book(Duration::from_secs_f64(blob.size() as f64 / BYTES_PER_S)).await;
        }
        Ok(matches!(found, Lookup::Unreadable))
    }
}

fn cannot_read(error: &anyhow::Error) -> String {
    format!("cannot read the archive back after its move: {error:#}")
}
