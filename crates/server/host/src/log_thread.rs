//! The thread that waits for the log's syncs, so that the replica thread never does.
//!
//! Whatever arrives during one sync goes into the next, so a slower disk gets larger writes, not a
//! longer queue of them.

use crate::disk_stalls::DiskStalls;
use crate::mailbox::{Alarm, DiskError, Mailbox, Message};
use crate::marker::MarkerFile;
use ironfield_core_host::{BatchNumber, Marker};
use ironfield_protocol::Identity;
use ironfield_protocol::format::Format;
use ironfield_server_storage::DataDir;
use ironfield_server_storage::wal::Wal;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// How often the thread makes sure that the log's files and the marker are still there.
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// A request from the replica thread to the log thread.
pub enum LogRequest {
    /// Save the next batch. Batches come in the order of their numbers, starting from 1.
    Append {
        bytes: Vec<u8>,
        summary: Vec<u8>,
        marker: Marker,
    },
    /// Mark the data directory as needing this format, before any later batch is written.
    Adopt(Format),
    /// Record the directory's owner anew, before any later batch is written.
    Own(Identity),
    Trim {
        before: BatchNumber,
    },
}

struct LogThread {
    wal: Wal,
    marker: Option<MarkerFile>,
    dir: Arc<DataDir>,
    unsaved_format: Option<Format>,
    unsaved_owner: Option<Identity>,
    /// What to add to the core's batch numbers to get the log's. The core counts from 1 at every
    /// start, while the log goes on counting.
    offset: u64,
    /// The queue is unbounded, because the core limits how much it has waiting for the disk.
    requests: Receiver<LogRequest>,
    unsaved: Vec<Vec<u8>>,
    /// The summaries of the batches in `unsaved`, one after another.
    summary: Vec<u8>,
    /// The marker of the last of them.
    unsaved_marker: Option<Marker>,
    trim: Option<BatchNumber>,
    next_look: Instant,
    mailbox: Mailbox,
    alarm: Alarm,
    stalls: DiskStalls,
    fsync_seconds: metrics::Histogram,
    bytes_saved: metrics::Counter,
}

/// Starts the log thread, which ends once the returned sender is dropped. Its syncs begin at least
/// `sync_batch` apart.
pub fn spawn(
    wal: Wal,
    marker: Option<MarkerFile>,
    dir: Arc<DataDir>,
    sync_batch: Duration,
    mailbox: Mailbox,
    stalls: DiskStalls,
) -> io::Result<(Sender<LogRequest>, JoinHandle<()>)> {
    // The standard channel is used because crossbeam's spins and yields before it sleeps, which
    // wastes CPU here.
    let (sender, requests) = mpsc::channel();
    let log = LogThread {
        offset: wal.next_batch() - 1,
        wal,
        marker,
        dir,
        unsaved_format: None,
        unsaved_owner: None,
        requests,
        unsaved: Vec::new(),
        summary: Vec::new(),
        unsaved_marker: None,
        trim: None,
        next_look: Instant::now() + LOOK_EVERY,
        alarm: Alarm::new(DiskError::Log, mailbox.clone()),
        mailbox,
        stalls,
        fsync_seconds: metrics::histogram!("ironfield_fsync_seconds"),
        bytes_saved: metrics::counter!("ironfield_log_bytes_total"),
    };
    let thread = thread::Builder::new().name("log".into()).spawn(move || log.run(sync_batch))?;
    Ok((sender, thread))
}

impl LogThread {
    fn run(mut self, sync_batch: Duration) {
        crate::priority::hasten();
        let mut not_before = Instant::now();
        loop {
            match self.requests.recv_timeout(LOOK_EVERY) {
                Ok(request) => self.take(request),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return self.look_at_marker(),
            }
            thread::sleep(not_before.saturating_duration_since(Instant::now()));
            not_before = Instant::now() + sync_batch;
            while let Ok(request) = self.requests.try_recv() {
                self.take(request);
            }
            while let Err(error) = self.save() {
                self.alarm.raise(error);
                if !self.wait_to_retry() {
                    return;
                }
            }
            self.alarm.clear();
            // The trim waits until now, because it is the batches before it that make the older
            // ones obsolete.
            if let Some(before) = self.trim.take()
                && let Err(error) = self.wal.trim(before + self.offset)
            {
                tracing::warn!(%error, "cannot trim the log; the next trim will cover it");
            }
        }
    }

    fn take(&mut self, request: LogRequest) {
        match request {
            LogRequest::Adopt(format) => self.unsaved_format = Some(format),
            LogRequest::Own(owner) => self.unsaved_owner = Some(owner),
            LogRequest::Append { bytes, summary, marker } => {
                self.unsaved_marker = Some(marker);
                self.unsaved.push(bytes);
                self.summary.extend(summary);
            }
            LogRequest::Trim { before } => self.trim = Some(before),
        }
    }

    fn look_at_marker(&mut self) {
        if let Some(Err(error)) = self.marker.as_mut().map(MarkerFile::restore_if_gone) {
            tracing::warn!(%error, "the restart marker is gone, and cannot be made again");
        }
    }

    fn save(&mut self) -> io::Result<()> {
        if Instant::now() >= self.next_look {
            self.look_at_marker();
            self.wal.check_files()?;
            self.next_look = Instant::now() + LOOK_EVERY;
        }
        if let Some(format) = self.unsaved_format {
            self.dir.save_format(format)?;
            self.unsaved_format = None;
        }
        if let Some(owner) = self.unsaved_owner {
            self.dir.save_owner(owner)?;
            self.unsaved_owner = None;
        }
        if self.unsaved.is_empty() {
            return Ok(());
        }
        let began = Instant::now();
        self.stalls.time(|| self.wal.append_with_summary(&self.unsaved, Some(&self.summary)))?;
        self.summary.clear();
        let took = began.elapsed();
        let batch = self.wal.next_batch() - 1 - self.offset;
        // The marker is stored first, because the core may make promises from a batch as soon as it
        // hears that the batch is logged.
        let kept = self.marker.take().zip(self.unsaved_marker.take());
        self.marker = kept.and_then(|(file, marker)| file.store(marker));
        self.mailbox.post(Message::Logged(batch));
        self.fsync_seconds.record(took);
        self.bytes_saved.increment(self.unsaved.drain(..).map(|batch| batch.len() as u64).sum());
        Ok(())
    }

    /// Waits before the next attempt to save, taking requests meanwhile. Returns false if the host is
    /// stopping.
    fn wait_to_retry(&mut self) -> bool {
        let until = Instant::now() + RETRY_AFTER;
        loop {
            match self.requests.recv_timeout(until.saturating_duration_since(Instant::now())) {
                Ok(request) => self.take(request),
                Err(error) => return error == RecvTimeoutError::Timeout,
            }
            if Instant::now() >= until {
                return true;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_protocol::NodeId;
    use ironfield_server_storage::wal::Found;
    use ironfield_server_storage::{Disk, Switches};
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    #[test]
    fn nothing_is_reported_saved_until_a_full_disk_has_room_again() {
        let root = tempfile::tempdir().unwrap();
        let full = Arc::new(AtomicBool::new(false));
        let switch = full.clone();
        let disk = Disk::with_faults(move || Switches { slow: false, full: switch.load(Relaxed) });
        let dir = Arc::new(DataDir::open(root.path(), NodeId(1), disk).unwrap());
        let mut wal = dir.recover().unwrap().replay(|_| {}).unwrap();
        wal.append(&[[0]]).unwrap();
        let (mailbox, inbox) = crate::mailbox::for_test();
        let (requests, thread) =
            spawn(wal, None, dir.clone(), Duration::ZERO, mailbox, DiskStalls::default()).unwrap();

        full.store(true, Relaxed);
        let newest = ironfield_core_host::Stamp { run: 0, batch: 1 };
        let marker = Marker { newest, required: newest, by_founding: Vec::new() };
        requests.send(LogRequest::Append { bytes: vec![1], summary: Vec::new(), marker }).unwrap();
        assert!(matches!(inbox.recv(), Ok(Message::Disk(DiskError::Log, true))));
        assert!(inbox.recv_timeout(3 * RETRY_AFTER).is_err());
        full.store(false, Relaxed);
        assert!(matches!(inbox.recv(), Ok(Message::Logged(1))));
        assert!(matches!(inbox.recv(), Ok(Message::Disk(DiskError::Log, false))));

        drop(requests);
        thread.join().unwrap();
        let mut saved = Vec::new();
        let read = dir.recover().unwrap().replay(|found| match found {
            Found::Batch { bytes, .. } => saved.extend_from_slice(bytes),
            lost => panic!("{lost:?}"),
        });
        assert!(read.is_ok());
        assert_eq!(saved, [0, 1]);
    }

    #[test]
    fn a_log_whose_files_are_gone_counts_as_failing_until_they_are_back() {
        let root = tempfile::tempdir().unwrap();
        let dir = Arc::new(DataDir::open(root.path(), NodeId(1), Disk::default()).unwrap());
        let mut wal = dir.recover().unwrap().replay(|_| {}).unwrap();
        wal.append(&[[0]]).unwrap();
        let (mailbox, inbox) = crate::mailbox::for_test();
        let (_requests, _thread) =
            spawn(wal, None, dir, Duration::ZERO, mailbox, DiskStalls::default()).unwrap();

        let (log, away) = (root.path().join("wal"), root.path().join("away"));
        for (from, to, is_failing) in [(&log, &away, true), (&away, &log, false)] {
            std::fs::rename(from, to).unwrap();
            let message = inbox.recv_timeout(Duration::from_secs(30));
            assert!(matches!(message, Ok(Message::Disk(DiskError::Log, it)) if it == is_failing));
        }
    }
}
