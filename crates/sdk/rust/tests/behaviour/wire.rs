//! Between the words of a script and the bytes on the wire.

use ironfield_client::claim;
use ironfield_protocol::client::{
    Action, Aside, ClientMessage, CloseReason, Refusal, SPEAKS_VERSION_2, ServerMessage,
    SnapshotHeader, Start, Welcome,
};
use ironfield_protocol::turn::{Divergence, EndReason, Event, Input, Turn, TurnWriter};
use ironfield_protocol::{EdgeAddress, Link, MatchSpec, NodeId, Seat, SeatSet, frame};
use serde::de::DeserializeOwned;
use std::fmt::Debug;
use std::str::FromStr;

pub const SEAT: Seat = Seat(1);

pub fn number<T: FromStr>(word: &str) -> T {
    word.parse().unwrap_or_else(|_| panic!("`{word}` is not a number"))
}

/// A word's own bytes, or for `9_bytes` that many.
pub fn payload(word: &str) -> Vec<u8> {
    word.strip_suffix("_bytes").map_or_else(|| word.into(), |len| vec![0; number(len)])
}

fn word_for(payload: &[u8]) -> String {
    match payload {
        [] | [0, ..] => format!("{}_bytes", payload.len()),
        _ => String::from_utf8_lossy(payload).into(),
    }
}

/// `InputRefused { seq: 5, why: WindowFull }` as `input_refused 5 window_full`.
pub fn words(value: impl Debug) -> String {
    let snake =
        |c: char| if c.is_uppercase() { format!("_{}", c.to_lowercase()) } else { c.into() };
    let text = String::from_iter(format!("{value:?}").chars().map(snake));
    let values =
        text.split(|c| " ,(){}".contains(c)).filter(|it| !it.is_empty() && !it.ends_with(':'));
    Vec::from_iter(values.map(|it| it.trim_start_matches('_'))).join(" ")
}

fn variant<T: Debug + DeserializeOwned>(word: &str) -> T {
    let mut all = (0..=u8::MAX).map_while(|tag| frame::decode(&[tag]).ok());
    all.find(|it| words(it) == word).unwrap_or_else(|| panic!("`{word}` is no reason"))
}

/// Edge `a` is node 1, and so on.
pub fn edge(letter: char) -> EdgeAddress {
    let node = letter as u32 - 'a' as u32 + 1;
    EdgeAddress { node: NodeId(node), websocket: Some(node.to_string()), ..EdgeAddress::default() }
}

pub fn letter(node: u32) -> char {
    (b'a' + node as u8 - 1).into()
}

pub fn describe(message: ClientMessage) -> String {
    let hash = |hash: ironfield_protocol::StateHash| u64::from_be_bytes(hash.0);
    let pass = |version, ticket| format!(" version {version} ticket {ticket}");
    match (message, Aside::of(message)) {
        (_, Some(Aside::Signal { payload, .. })) => format!("signal {}", word_for(payload)),
        (_, Some(Aside::Stall(stall))) => words(stall),
        (_, Some(aside)) => words(aside),
        (ClientMessage::Hello { version, ticket, start }, _) => {
            let start = match start {
                Start::Turn(turn) => format!("from {turn}"),
                Start::Snapshot { before: u32::MAX } => "newest".into(),
                Start::Snapshot { before } => format!("before {before}"),
            };
            format!("hello {start}{}", pass(version, ticket))
        }
        (ClientMessage::Standby { version, ticket }, _) => {
            format!("standby{}", pass(version, ticket))
        }
        (ClientMessage::Return { version, ticket }, _) => {
            format!("return{}", pass(version, ticket))
        }
        (ClientMessage::Watch { primary }, _) => format!("watch {}", letter(primary.0)),
        (ClientMessage::Ping { token: SPEAKS_VERSION_2 }, _) => "speaks 2".into(),
        (ClientMessage::Loaded { turn: u32::MAX }, _) => "loaded any".into(),
        (ClientMessage::Outcome(it), _) => format!("outcome {}", word_for(it)),
        (ClientMessage::EarlyOutcome(it), _) => format!("early_outcome {}", word_for(it)),
        (ClientMessage::Act(action), _) => match action {
            Action::Input { seq, payload } => format!("input {seq} {}", word_for(payload)),
            Action::Report { turn, hash: it } => format!("report {turn} hash {}", hash(it)),
            Action::Vouch(it) => {
                assert_eq!(it, claim(it.turn, it.hash, &it.hash.0));
                format!("vouch {} hash {}", it.turn, hash(it.hash))
            }
            Action::Upload { turn, packed_len, offset, bytes } => {
                assert_eq!((packed_len as usize, offset), (bytes.len(), 0));
                let state = lz4_flex::block::decompress(bytes, 8).unwrap();
                format!("upload {turn} world {}", u64::from_be_bytes(state.try_into().unwrap()))
            }
            action => words(action),
        },
        (message, _) => words(message),
    }
}

/// The match, as the edges know it.
#[derive(Default)]
pub struct Match {
    pub seat: Option<Seat>,
    pub log: Vec<Vec<u8>>,
}

impl Match {
    fn spec() -> MatchSpec {
        MatchSpec { seats: 3, snapshot_bytes_max: 1000, ..MatchSpec::default() }
    }

    fn link_before(&self, turn: usize) -> Link {
        let last = self.log[..turn].last().map(|it| Turn::parse(it).unwrap().link());
        last.unwrap_or_else(|| Link::genesis(&Match::spec()))
    }

    /// Adds a turn to the log, and returns its frame.
    pub fn close_turn(&mut self, items: &[&str]) -> Vec<u8> {
        let mut bytes = Vec::new();
        let mut writer = TurnWriter::new(&mut bytes, self.log.len() as u32);
        for item in items.split(|&word| word == "+") {
            match item {
                [] => {}
                ["input", seq, it] => {
                    writer.input(Input { seat: SEAT, seq: number(seq), payload: &payload(it) })
                }
                _ => writer.event(event(item)),
            }
        }
        writer.finish(self.link_before(self.log.len()));
        self.log.push(bytes);
        self.turns(self.log.len() - 1..self.log.len())
    }

    pub fn turns(&self, turns: std::ops::Range<usize>) -> Vec<u8> {
        self.log[turns].iter().flat_map(|turn| framed(ServerMessage::Turn(turn))).collect()
    }

    /// The frames for what an edge says.
    pub fn encode(&mut self, message: &[&str]) -> Vec<u8> {
        let option = |name, usual: u64| {
            message.windows(2).find(|it| it[0] == name).map_or(usual, |it| number(it[1]))
        };
        framed(match *message {
            ["turn", ref items @ ..] => return self.close_turn(items),
            ["turns", range] => {
                let (from, until) = range.split_once("..").expect("a range of turns");
                return self.turns(number(from)..until.parse().unwrap_or(self.log.len()));
            }
            ["welcome", ..] => ServerMessage::Welcome(Welcome {
                spec: MatchSpec { turn_hz: option("turn_hz", 10) as u8, ..Match::spec() },
                seat: self.seat,
                head: self.log.len() as u32,
                first_seq: option("first_seq", 1) as u32,
                silence_ms: 400,
            }),
            [kind @ ("snapshot" | "header"), turn, ..] => {
                let hash = option("hash", number::<u64>(turn) + 1);
                let vouched = option("vouched", hash);
                let packed = lz4_flex::block::compress(&option("sent", vouched).to_be_bytes());
                let mut claim = claim(number(turn), hash.into(), &vouched.to_be_bytes());
                claim.len = option("len", 8) as u32;
                let (link, packed_len) =
                    (self.link_before(claim.turn as usize + 1), packed.len() as u32);
                let mut frames =
                    framed(ServerMessage::Snapshot(SnapshotHeader { claim, link, packed_len }));
                if kind == "snapshot" {
                    frames.extend(framed(ServerMessage::Chunk(&packed)));
                }
                return frames;
            }
            ["chunk", bytes] => return framed(ServerMessage::Chunk(&payload(bytes))),
            ["bye", why, ref detail @ ..] => {
                let why: CloseReason = variant(why);
                return framed(ServerMessage::Bye { why, detail: &detail.join(" ") });
            }
            ["alive"] => ServerMessage::Alive,
            ["leave_refused"] => ServerMessage::LeaveRefused,
            ["pong", token] => ServerMessage::Pong { token: number(token) },
            ["receipt", reports] => ServerMessage::Receipt { reports: number(reports) },
            ["withdrawn", turn] => ServerMessage::Withdrawn { turn: number(turn) },
            ["departure", turn] => ServerMessage::Departure { turn: number(turn) },
            ["upload_wanted", turn] => ServerMessage::UploadWanted { turn: number(turn) },
            ["refused", seq, why] => {
                ServerMessage::Refused { seq: number(seq), why: variant::<Refusal>(why) }
            }
            ["move", edges] => ServerMessage::Move { edges: edges.chars().map(edge).collect() },
            ["congested", it] => {
                ServerMessage::Advice { is_congested: it == "true", down: Vec::new() }
            }
            ["down", edges] => {
                let down = edges.chars().map(|it| edge(it).node).collect();
                ServerMessage::Advice { is_congested: false, down }
            }
            _ => panic!("no edge says {message:?}"),
        })
    }
}

fn event(item: &[&str]) -> Event {
    match item {
        ["started"] => Event::Started { present: SeatSet::all(3) },
        ["paused"] => Event::Paused,
        ["resumed"] => Event::Resumed,
        ["left"] => Event::Left { seat: SEAT },
        ["assigned"] => Event::Assigned { seat: SEAT, data: Vec::new() },
        ["snapshot_due"] => Event::SnapshotDue,
        ["ending"] => Event::Ending { reason: EndReason::Requested },
        ["ended"] => Event::Ended { hashes: Vec::new() },
        ["diverged", turn, "hashes", hashes @ ..] => {
            let is_alone = |at: &usize| hashes.iter().filter(|&it| *it == hashes[*at]).count() == 1;
            let minority = match (0..3).filter(is_alone).collect::<Vec<_>>()[..] {
                [seat] => SeatSet::from_bits(1 << seat),
                _ => SeatSet::EMPTY,
            };
            let hashes = (0..).map(Seat).zip(hashes.iter().map(|it| number::<u64>(it).into()));
            Event::Diverged(Divergence { turn: number(turn), minority, hashes: hashes.collect() })
        }
        _ => panic!("no turn holds {item:?}"),
    }
}

pub fn framed(message: ServerMessage) -> Vec<u8> {
    let mut bytes = Vec::new();
    frame::put(&mut bytes, &message);
    bytes
}
