//! A [`Handle`] with no threads behind it. The simulation of the API drives the core itself, and answers from here.

use crate::archive::{ArchiveJob, CopyJob, Question, Receipt, SealsJob, WitnessJob};
use crate::handle::Handle;
use crate::jobs::Scrubbed;
use crate::mailbox::{Caller, Mailbox, Message};
use crate::stats::Board;
use crossbeam_channel::Receiver;
use ironfield_core_host::{CallId, Host, InArchive, Input, Job, Recording, Refusal, Reply};
use ironfield_server_net::LocalHost;
use ironfield_server_storage::Blob;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// The replica thread's end of a [`Handle`]. Dropping it fails every call, as a host's stop does.
pub struct Detached {
    inbox: Receiver<Message>,
    mailbox: Mailbox,
    board: Board,
    callers: BTreeMap<CallId, Caller>,
    calls_made: u64,
}

impl Detached {
    pub fn new() -> std::io::Result<(Detached, Handle)> {
        let waker = Arc::new(mio::Waker::new(mio::Poll::new()?.registry(), mio::Token(0))?);
        let ((mailbox, inbox), board) = (Mailbox::new(waker.clone()), Board::new());
        let handle = Handle::new(
            mailbox.clone(),
            board.clone(),
            Scrubbed::complete(),
            LocalHost::new(waker).0,
            None,
        );
        Ok((Detached { inbox, mailbox, board, callers: BTreeMap::new(), calls_made: 0 }, handle))
    }

    /// The next thing that the API has sent the core. Downloads are answered on the way, with what `replay` makes.
    pub fn next_input(
        &mut self,
        replay: impl Fn(&Recording) -> Option<Blob>,
    ) -> Option<Input<'static>> {
        loop {
            match self.inbox.try_recv().ok()? {
                Message::Done(done) => return Some(Input::Done(done)),
                Message::StoreMark(mark) => return Some(Input::StoreMark(mark)),
                Message::Call(call, caller) => {
                    self.calls_made += 1;
                    self.callers.insert(CallId(self.calls_made), caller);
                    return Some(Input::Call(CallId(self.calls_made), call));
                }
                Message::Download(it) => {
                    it.caller.reply.send(replay(&it.recording).ok_or(Refusal::Unavailable)).ok();
                }
                _ => {}
            }
        }
    }

    pub fn reply(&mut self, call: CallId, reply: Result<Reply, Refusal>) {
        self.callers.remove(&call).map(|caller| caller.reply.send(reply).ok());
    }

    /// Shows the core's figures through the handle. It has used no processor time.
    pub fn publish(&self, core: &Host) {
        self.board.publish(core.stats(), Duration::MAX);
        self.board.publish_given_up(core.given_up());
        self.board.publish_stopped_groups(core.stopped_groups());
        self.board.publish_recorded_hosts(core.recorded_hosts());
        self.board.publish_group_sizes(
            core.groups().into_iter().filter_map(|id| core.group_size(id)).collect(),
        );
    }

    /// The archive's form of a job about a match, a seal, a live copy whose blocks have been read, or this host's record. Any other job is given back.
    pub fn for_archive(
        &self,
        job: Job,
        replay: impl Fn(&Recording) -> Option<Blob>,
    ) -> Result<Option<ArchiveJob>, Box<Job>> {
        let mailbox = self.mailbox.clone();
        Ok(Some(match job {
            Job::Archive(recording) => {
                let receipt = Receipt::new(recording.status.id, mailbox);
                let Some(file) = replay(&recording) else { return Ok(None) };
                ArchiveJob::Store {
                    status: Box::new(recording.status),
                    replay: Some(file.into()),
                    receipt,
                }
            }
            Job::AskArchive { room, term } => {
                ArchiveJob::Ask(Question { room, answer: InArchive::Unknown, term, mailbox })
            }
            Job::Witness { founding, to_store } => {
                ArchiveJob::Witness(WitnessJob { founding, to_store, held: None, mailbox })
            }
            Job::AnnounceSeals(groups) => {
                ArchiveJob::AnnounceSeals(SealsJob { groups, is_stored: false, mailbox })
            }
            Job::Copy(group, step) => ArchiveJob::Copy(CopyJob::new(group, *step, mailbox)),
            other => return Err(Box::new(other)),
        }))
    }
}
