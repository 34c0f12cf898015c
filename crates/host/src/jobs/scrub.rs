//! Reads every segment now and then, so that damage is repaired while the other copies are sound,
//! and not found on the day that this copy is the last.

use super::budget::Class;
use super::in_core;
use crate::mailbox::{Letter, Mailbox};
use crossbeam_channel::{RecvTimeoutError, Sender, TryRecvError};
use ironfield_store::segment::{SegmentError, Segments};
use std::io;
use std::time::Duration;

/// The first pass is at once: a host that has just started is the likeliest to have been hurt.
const REST: Duration = Duration::from_secs(600);

/// The thread ends once the sender is dropped.
pub fn spawn(class: Class, segments: Segments, mailbox: Mailbox) -> io::Result<Sender<()>> {
    let (running, stopped) = crossbeam_channel::bounded(0);
    class.spawn(move |mut budget| {
        loop {
            for id in segments.list().unwrap_or_default() {
                if stopped.try_recv() == Err(TryRecvError::Disconnected) {
                    return;
                }
                match segments.verify(id) {
                    Ok(bytes) => budget.spend(bytes),
                    Err(SegmentError::Damaged) => {
                        tracing::warn!(group = %id.group, id.number, "a segment is damaged");
                        mailbox.post(Letter::Damaged(in_core(id)));
                    }
                    // Deleted since it was listed, or unreadable for now.
                    Err(SegmentError::Missing | SegmentError::Io(_)) => {}
                }
            }
            if stopped.recv_timeout(REST) == Err(RecvTimeoutError::Disconnected) {
                return;
            }
        }
    })?;
    Ok(running)
}
