//! Reads every segment now and then, so that damage is repaired while the other copies are sound,
//! and not found on the day that this copy is the last.

use super::budget::Class;
use super::in_core;
use crate::mailbox::{Mailbox, Message};
use crossbeam_channel::{RecvTimeoutError, Sender, TryRecvError};
use ironfield_server_storage::segment::{SegmentError, Segments};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

/// The pause between two passes. The first pass starts at once, since a host that has just started
/// is the likeliest to have damaged files.
const REST: Duration = Duration::from_secs(600);

/// A pass that could not read everything is tried again this soon.
const RETRY_AFTER: Duration = Duration::from_secs(5);

/// Whether the latest pass read every segment. It is false until the first pass has finished.
#[derive(Clone, Default)]
pub struct Scrubbed(Arc<AtomicBool>);

impl Scrubbed {
    pub fn get(&self) -> bool {
        self.0.load(Ordering::Acquire)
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
        loop {
            let listed = segments.list();
            let mut is_complete = listed.is_ok();
            for id in listed.unwrap_or_default() {
                if stopped.try_recv() == Err(TryRecvError::Disconnected) {
                    return;
                }
                match segments.verify(id) {
                    Ok(bytes) => budget.spend(bytes),
                    Err(SegmentError::Damaged) => {
                        tracing::warn!(group = %id.group, id.number, "a segment is damaged");
                        mailbox.post(Message::Damaged(in_core(id)));
                    }
                    Err(SegmentError::Unreadable(it)) => return mailbox.post(Message::Unreadable(it)),
                    // It has been deleted since it was listed.
                    Err(SegmentError::Missing) => {}
                    Err(SegmentError::Io(error)) => {
                        tracing::warn!(group = %id.group, id.number, %error, "cannot read a segment");
                        is_complete = false;
                    }
                }
            }
            scrubbed.0.store(is_complete, Ordering::Release);
            let rest = if is_complete { REST } else { RETRY_AFTER };
            if stopped.recv_timeout(rest) == Err(RecvTimeoutError::Disconnected) {
                return;
            }
        }
    })?;
    Ok(running)
}
