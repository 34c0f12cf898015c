//! Writes the history: a log of what the clients of some sampled matches sent and received, which
//! an independent checker reads. `audit/HISTORY.md` defines its format.
//!
//! A separate thread does the writing, so that a slow disk does not show in a bot's latency.

use crate::plan::MatchKey;
use crossbeam_channel::{Sender, TryRecvError, bounded};
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::{Digest, InputSeq, Seat, StateHash, Time, TurnNumber};
use serde::{Deserialize, Serialize};
use std::io::{self, BufWriter, Write};
use std::path::Path;
use std::thread::JoinHandle;

/// The capacity of the writer's queue, which holds several seconds of the busiest history. When it
/// is full, bots wait for the disk.
const BATCHES_QUEUED_MAX: usize = 1 << 16;
/// How often the writer polls its queue. Waking it for each batch would cost a recorded bot more
/// CPU than playing its turn does.
const WRITE_EVERY: std::time::Duration = std::time::Duration::from_millis(20);

/// The clock from which a history file's times come, and the most by which it can be wrong.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Clock {
    pub name: String,
    pub err_ms: f64,
    /// The time on this clock that the history writes as 0.
    pub origin_ns: u64,
}

/// An input's identity in the history: its seat, its sequence number and a digest of its payload.
pub type InputId = (u8, InputSeq, String);

#[derive(Serialize)]
#[serde(tag = "e", rename_all = "snake_case")]
pub enum Line<'a> {
    Begin {
        clock: &'a str,
        err: f64,
        files: u32,
        origin_ns: u64,
    },
    Done,
    Fault {
        t: f64,
        until: f64,
        machines: usize,
        majority: bool,
        rooms: Vec<String>,
        kind: &'a str,
    },
    #[serde(rename = "fault")]
    Starved {
        t: f64,
        until: f64,
        machines: usize,
        majority: bool,
        only: String,
    },
    Outage {
        t: f64,
        until: f64,
        room: &'a str,
    },
    Room {
        t: f64,
        room: &'a str,
        rate: u8,
        seats: u8,
        preloaded: TurnNumber,
        id: String,
    },
    Start {
        t: f64,
        room: &'a str,
    },
    End {
        t: f64,
        room: &'a str,
    },
}

#[derive(Serialize)]
#[serde(tag = "e", rename_all = "snake_case")]
pub enum ClientLine {
    Join {
        role: &'static str,
        #[serde(skip_serializing_if = "Option::is_none")]
        seat: Option<Seat>,
        slow: bool,
        cheat: bool,
        /// The most milliseconds that the experiment adds to its round trip.
        lag: u32,
    },
    Send {
        input: InputId,
    },
    Ack {
        input: InputId,
    },
    Refuse {
        input: InputId,
    },
    Turn {
        n: TurnNumber,
        digest: String,
        #[serde(skip_serializing_if = "Option::is_none")]
        inputs: Option<Vec<InputId>>,
    },
    Hash {
        n: TurnNumber,
        hash: StateHash,
    },
    Report {
        n: TurnNumber,
        hash: StateHash,
    },
    Upload {
        n: TurnNumber,
        digest: String,
    },
    Snapshot {
        n: TurnNumber,
        digest: String,
        hash: String,
    },
    Flag {
        n: TurnNumber,
    },
    Leave {
        early: bool,
    },
}

#[derive(Serialize)]
struct Stamped<'a> {
    #[serde(flatten)]
    line: &'a ClientLine,
    t: f64,
    room: &'a str,
    c: &'a str,
}

/// A handle through which any thread can append to one history file. An empty batch tells the
/// writer thread to finish.
#[derive(Clone)]
pub struct History {
    batches: Sender<Vec<u8>>,
    origin_ns: u64,
}

/// The thread that writes a history file. Call `finish` to complete the file.
pub struct WriterThread(History, JoinHandle<io::Result<()>>);

/// Collects one client's lines, and hands them to the writer thread in batches.
pub struct ClientRecorder {
    history: History,
    room: String,
    client: String,
    batch: Vec<u8>,
    /// Whether each turn's line lists its inputs. Its digest covers them in any case.
    pub lists_inputs: bool,
}

impl History {
    /// Creates a history file, compressed if its name ends in `.zst`. `files` is the number of
    /// files in the whole history, or 0 if that is not known yet.
    pub fn create(path: &Path, clock: &Clock, files: u32) -> io::Result<(History, WriterThread)> {
        let file = std::fs::File::create(path)?;
        let mut out: Box<dyn Write + Send> = match path.extension() {
            Some(it) if it == "zst" => Box::new(zstd::Encoder::new(file, 6)?.auto_finish()),
            _ => Box::new(BufWriter::new(file)),
        };
        let (batches, queue) = bounded::<Vec<u8>>(BATCHES_QUEUED_MAX);
        let thread = std::thread::spawn(move || {
            loop {
                match queue.try_recv() {
                    Ok(batch) if !batch.is_empty() => out.write_all(&batch)?,
                    Err(TryRecvError::Empty) => std::thread::sleep(WRITE_EVERY),
                    _ => return out.flush(),
                }
            }
        });
        let history = History { batches, origin_ns: clock.origin_ns };
        let Clock { name, err_ms: err, origin_ns } = clock;
        history.write(&Line::Begin { clock: name, err: *err, files, origin_ns: *origin_ns });
        Ok((history.clone(), WriterThread(history, thread)))
    }

    /// Converts a time to the history's unit: milliseconds from its origin, to one decimal place.
    pub fn t(&self, time: Time) -> f64 {
        ((time.as_nanos() as i64 - self.origin_ns as i64) / 100_000) as f64 / 10.0
    }

    pub fn write(&self, line: &Line) {
        let mut batch = Vec::new();
        append(&mut batch, line);
        self.submit(batch);
    }

    fn submit(&self, batch: Vec<u8>) {
        // Sending fails only if the writer thread has failed, and `finish` reports that.
        let _ = self.batches.send(batch);
    }

    pub fn recorder(&self, key: MatchKey, client: String) -> ClientRecorder {
        ClientRecorder {
            history: self.clone(),
            room: key.to_string(),
            client,
            batch: Vec::new(),
            lists_inputs: true,
        }
    }
}

impl WriterThread {
    pub fn finish(self) -> io::Result<()> {
        self.0.write(&Line::Done);
        self.0.submit(Vec::new());
        self.1.join().map_err(|_| io::Error::other("the history's thread failed"))?
    }
}

impl ClientRecorder {
    pub fn write(&mut self, time: Time, line: ClientLine) {
        let (t, room, c) = (self.history.t(time), &self.room, &self.client);
        append(&mut self.batch, &Stamped { line: &line, t, room, c });
    }

    /// Records a turn, and any divergence flags in it.
    pub fn turn(&mut self, time: Time, turn: &Turn) {
        let inputs = turn.inputs().map(|it| input_id(it.seat, it.seq, it.payload));
        let inputs = self.lists_inputs.then(|| inputs.collect());
        let digest = short(Digest::of(turn.bytes()), 12);
        self.write(time, ClientLine::Turn { n: turn.number(), digest, inputs });
        for event in turn.events() {
            if let Event::Diverged(divergence) = event {
                self.write(time, ClientLine::Flag { n: divergence.turn });
            }
        }
    }

    pub fn flush(&mut self) {
        if !self.batch.is_empty() {
            self.history.submit(std::mem::take(&mut self.batch));
        }
    }
}

fn append(batch: &mut Vec<u8>, line: &impl Serialize) {
    serde_json::to_writer(&mut *batch, line).expect("a line is plain data, and a Vec takes it");
    batch.push(b'\n');
}

pub fn input_id(seat: Seat, seq: InputSeq, payload: &[u8]) -> InputId {
    (seat.0, seq, short(Digest::of(payload), 8))
}

/// Returns the first `hex_digits` of a digest. Whole digests would be most of a history's size, and
/// no adversary is searching for collisions here.
pub fn short(digest: Digest, hex_digits: usize) -> String {
    let first = u64::from_be_bytes(std::array::from_fn(|i| digest.0[i]));
    format!("{:0hex_digits$x}", first >> (64 - 4 * hex_digits))
}
