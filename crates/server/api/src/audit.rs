//! The audit: lines in the log, with the name of the key, for each request that may change something.
//!
//! The rest of the log drops lines when it cannot keep up. An order is instead held back until its
//! first line has been written, and is refused if that fails. A second line says how it ended.

use axum::extract::Request;
use axum::http::{Method, header};
use axum::response::Response;
use ironfield_server_net::keys::KeyName;
use ironfield_server_rpc::key_shares::Slot;
use ironfield_server_rpc::{Error, Result};
use std::cell::Cell;
use std::io::{self, Write};
use std::net::IpAddr;
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;
use tokio::sync::oneshot;

/// The `tracing` target of audit lines. They must be sent to an [`AuditWriter`].
pub const AUDIT_TARGET: &str = "audit";

/// The most bytes of a path and its query that a line holds.
const PATH_BYTES_MAX: usize = 512;

/// The most lines that wait to be written. It is more than all keys' requests in progress can make.
const QUEUED_MAX: usize = 8192;

/// How long an order waits for its line before it is refused.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a line about a refusal counts against its key's share.
const REFUSAL_COUNTS_FOR: Duration = Duration::from_secs(60);

thread_local! {
    /// Whether this thread's last line was written. `tracing` does not report a writer's errors.
    static IS_WRITTEN: Cell<bool> = const { Cell::new(false) };
}

/// Writes audit lines straight to standard error, and blocks for as long as that takes.
pub struct AuditWriter;

impl Write for AuditWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        IS_WRITTEN.set(io::stderr().write_all(line).is_ok());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// What a line says about one request.
#[derive(Clone)]
pub struct Line {
    key: KeyName,
    from: IpAddr,
    method: Method,
    path: String,
    stage: &'static str,
    status: Option<u16>,
    /// The path of the match that the request created.
    created: Option<String>,
}

impl Line {
    /// Returns `None` for a request that changes nothing.
    pub fn of(request: &Request, key: KeyName, from: IpAddr) -> Option<Line> {
        let method = Some(request.method().clone()).filter(|method| !method.is_safe())?;
        let path = request.uri().path_and_query().map_or("", |path| path.as_str());
        let path = path[..path.floor_char_boundary(PATH_BYTES_MAX)].into();
        Some(Line { key, from, method, path, stage: "received", status: None, created: None })
    }

    fn answered(&mut self, response: &Response) {
        let location = response.headers().get(header::LOCATION);
        self.created = location.and_then(|path| path.to_str().ok()).map(String::from);
        (self.stage, self.status) = ("answered", Some(response.status().as_u16()));
    }

    /// Writes the line, and returns whether that worked.
    fn write(&self) -> bool {
        let Line { key, from, method, path, stage, status, created } = self;
        tracing::info!(
            target: AUDIT_TARGET, %key, %from, %method, path, status, created, "a request was {stage}"
        );
        IS_WRITTEN.take()
    }
}

/// The queue of the thread that writes the lines.
pub struct Audit(Option<SyncSender<Queued>>);

struct Queued {
    line: Line,
    is_written: oneshot::Sender<bool>,
}

impl Audit {
    pub fn start() -> io::Result<Audit> {
        let (sender, queue) = mpsc::sync_channel::<Queued>(QUEUED_MAX);
        std::thread::Builder::new().name("audit".into()).spawn(move || {
            for Queued { line, is_written } in queue {
                is_written.send(line.write()).ok();
            }
        })?;
        Ok(Audit(Some(sender)))
    }

    /// Takes every line for written. Simulated time cannot wait for a thread.
    pub fn discarding() -> Audit {
        Audit(None)
    }

    fn queue(&self, line: Line) -> oneshot::Receiver<bool> {
        let (is_written, answer) = oneshot::channel();
        match &self.0 {
            Some(queue) => drop(queue.try_send(Queued { line, is_written })),
            None => _ = is_written.send(true),
        }
        answer
    }

    /// Writes `line`, and only then starts `order`.
    pub async fn carry_out(
        &self,
        line: Line,
        order: impl Future<Output = Response>,
    ) -> Result<Response> {
        let is_written = tokio::time::timeout(WRITE_TIMEOUT, self.queue(line.clone()));
        let mut last = LastLine { audit: self, line: Line { stage: "abandoned", ..line } };
        if is_written.await != Ok(Ok(true)) {
            return Err(Error::unavailable("this node cannot write its audit log; try another"));
        }
        let response = order.await;
        last.line.answered(&response);
        Ok(response)
    }

    /// Logs a request that was refused before it began. That takes one of the key's slots for a
    /// while, so that a key which may give no orders cannot fill the log.
    pub fn refused(&self, mut line: Line, refusal: &Response, slot: Slot) {
        line.answered(refusal);
        self.queue(line);
        tokio::spawn(async move {
            tokio::time::sleep(REFUSAL_COUNTS_FOR).await;
            drop(slot);
        });
    }
}

/// Queues its line when it is dropped, since a caller that hangs up cancels its request's future.
struct LastLine<'a> {
    audit: &'a Audit,
    line: Line,
}

impl Drop for LastLine<'_> {
    fn drop(&mut self) {
        self.audit.queue(self.line.clone());
    }
}
