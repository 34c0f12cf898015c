//! Reads every segment now and then, so that damage is repaired while the other copies are sound,
//! and not found on the day that this copy is the last.

use super::budget::Class;
use super::in_core;
use super::watch::Watch;
use crate::mailbox::{Mailbox, Message};
use crossbeam_channel::{RecvTimeoutError, Sender, TryRecvError};
use ironfield_server_storage::segment::{SegmentError, Segments};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

/// The pause between two passes. The first pass starts at once, since a host that has just started
/// is the likeliest to have damaged files.
const REST: Duration = Duration::from_secs(600);

/// A pass that could not read everything is tried again this soon.
const RETRY_AFTER: Duration = Duration::from_secs(5);

/// Looking for files that have vanished takes only a listing, so it is done far more often.
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Whether the latest pass read every segment. It is false until the first pass has finished, and
/// while the scrub waits for a call that is overdue.
#[derive(Clone, Default)]
pub struct Scrubbed {
    is_complete: Arc<AtomicBool>,
    /// It is not the other threads' watch, since a busy machine may starve this thread alone.
    watch: Watch,
}

impl Scrubbed {
    /// For a host that has no files.
    pub fn complete() -> Scrubbed {
        Scrubbed { is_complete: Arc::new(true.into()), watch: Watch::default() }
    }

    pub fn get(&self) -> bool {
        self.is_complete.load(Ordering::Acquire) && self.watch.is_overdue() != Some(true)
    }
}

/// Starts the scrubbing thread, which ends once the returned sender is dropped.
pub fn spawn(
    class: Class,
    segments: Segments,
    mailbox: Mailbox,
    scrubbed: Scrubbed,
) -> io::Result<Sender<()>> {
    let (running, stopped) = crossbeam_channel::bounded(0);
    class.spawn(move |mut budget| {
        let (mut looked_at, watch) = (Instant::now(), &scrubbed.watch);
        loop {
            let listed = watch.during(|| segments.list());
            let mut is_complete = listed.is_ok();
            for id in listed.unwrap_or_default() {
                if stopped.try_recv() == Err(TryRecvError::Disconnected) {
                    return;
                }
                if looked_at.elapsed() >= LOOK_EVERY {
                    looked_at = report_vanished(&segments, &mailbox, watch);
                }
                match watch.during(|| segments.verify(id)) {
                    Ok(bytes) => budget.spend(bytes),
                    Err(SegmentError::Damaged) => {
                        tracing::warn!(segment = %id, "a segment is damaged");
                        mailbox.post(Message::Damaged(in_core(id)));
                    }
                    Err(SegmentError::Unreadable(it)) => {
                        return mailbox.post(Message::Unreadable(it));
                    }
                    // It has been deleted since it was listed.
                    Err(SegmentError::Missing) => {}
                    Err(SegmentError::Io(error)) => {
                        tracing::warn!(segment = %id, %error, "cannot read a segment");
                        is_complete = false;
                    }
                }
            }
            looked_at = report_vanished(&segments, &mailbox, watch);
            scrubbed.is_complete.store(is_complete, Ordering::Release);
            let next_pass = looked_at + if is_complete { REST } else { RETRY_AFTER };
            while looked_at < next_pass {
                if stopped.recv_timeout(LOOK_EVERY) == Err(RecvTimeoutError::Disconnected) {
                    return;
                }
                looked_at = report_vanished(&segments, &mailbox, watch);
            }
        }
    })?;
    Ok(running)
}

/// Has the core fetch the segments whose files are gone, and returns the time.
fn report_vanished(segments: &Segments, mailbox: &Mailbox, watch: &Watch) -> Instant {
    let vanished = watch.during(|| segments.vanished());
    if let Some(first) = vanished.first() {
        let count = vanished.len();
        tracing::warn!(count, %first, "segments have vanished");
    }
    vanished.into_iter().for_each(|id| mailbox.post(Message::Damaged(in_core(id))));
    Instant::now()
}
