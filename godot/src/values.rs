//! The SDK's values as Godot's dictionaries. Where the HTTP API has a form for one, it is the same here.

use crate::Failure;
use godot::prelude::*;
use ironfield_client::protocol::replay::Replay;
use ironfield_client::protocol::turn::{Event, Item, Turn};
use ironfield_client::{
    Client, Guess, Notice, Options, Request, SeatStats, Signal, Transport, Trust,
};
use serde_json::{Value, json};
use std::time::Duration;

/// Unlike Godot's own reader of JSON, this keeps all 64 bits of an integer.
fn variant(value: Value) -> Variant {
    match value {
        Value::Null => Variant::nil(),
        Value::Bool(it) => it.to_variant(),
        Value::Number(it) => {
            it.as_i64().or(it.as_u64().map(u64::cast_signed)).unwrap_or_default().to_variant()
        }
        Value::String(it) => it.to_variant(),
        Value::Array(all) => VarArray::from_iter(all.into_iter().map(variant)).to_variant(),
        Value::Object(_) => dictionary(value).to_variant(),
    }
}

fn dictionary(object: Value) -> VarDictionary {
    let mut made = VarDictionary::new();
    if let Value::Object(fields) = object {
        fields.into_iter().for_each(|(key, value)| made.set(key.as_str(), &variant(value)));
    }
    made
}

fn with(object: Value, key: &str, value: impl ToGodot) -> VarDictionary {
    let mut made = dictionary(object);
    made.set(key, &value.to_variant());
    made
}

fn bytes(bytes: &[u8]) -> PackedByteArray {
    bytes.into()
}

fn ms(span: Duration) -> u64 {
    span.as_millis() as u64
}

pub fn options(given: &AnyDictionary) -> Result<Options, Failure> {
    let mut options = Options::default();
    for (key, value) in given.iter_shared() {
        let flag = || value.try_to::<bool>().map_err(|_| format!("{key} must be true or false"));
        let text = value.to_string();
        match (key.to_string().as_str(), text.as_str()) {
            ("transport", "tcp") => options.transport = Transport::Tcp,
            ("transport", "tls") => options.transport = Transport::Tls,
            ("transport", "websocket") => options.transport = Transport::WebSocket,
            ("transport", "udp") => options.transport = Transport::Udp,
            ("transport", _) => Err("the transport must be tcp, tls, websocket or udp")?,
            ("trust_pem", pem) => options.trust = Trust::from_pem(pem.as_bytes())?,
            ("build", _) => options.config.build = Some(text.leak()),
            ("jitter_buffer", _) => options.config.jitter_buffer = flag()?,
            ("from_seed", _) => options.config.from_seed = flag()?,
            ("standby", _) => options.config.standby = flag()?,
            ("resync", _) => options.config.resync = flag()?,
            _ => Err(format!("there is no option {key}"))?,
        }
    }
    Ok(options)
}

fn item(item: Item) -> VarDictionary {
    match item {
        Item::Input(it) => with(
            json!({ "kind": "input", "seat": it.seat, "seq": it.seq }),
            "payload",
            bytes(it.payload),
        ),
        Item::Event(Event::Assigned { seat, data }) => {
            with(json!({ "kind": "assigned", "seat": seat }), "data", bytes(&data))
        }
        Item::Event(Event::BackendInput { payload }) => {
            with(json!({ "kind": "backend_input" }), "payload", bytes(&payload))
        }
        Item::Event(event) => match json!(event) {
            Value::Object(tagged) => {
                let (kind, fields) = tagged.into_iter().next().unwrap_or_default();
                with(fields, "kind", kind)
            }
            kind => dictionary(json!({ "kind": kind })),
        },
    }
}

fn turn(kind: &str, turn: Turn) -> VarDictionary {
    let items = VarArray::from_iter(turn.items().map(|it| item(it).to_variant()));
    with(json!({ "kind": kind, "turn": turn.number() }), "items", items)
}

pub fn request(request: Request) -> VarDictionary {
    match request {
        Request::Begin { spec } => dictionary(json!({ "kind": "begin", "spec": spec })),
        Request::Restore { turn, state } => {
            with(json!({ "kind": "restore", "turn": turn }), "state", bytes(&state))
        }
        Request::Play(saved) => turn("play", saved.turn()),
        Request::Hash { turn } => dictionary(json!({ "kind": "hash", "turn": turn })),
        Request::Save { turn } => dictionary(json!({ "kind": "save", "turn": turn })),
    }
}

pub fn guess(guess: Guess) -> VarDictionary {
    match guess {
        Guess::RollBack => dictionary(json!({ "kind": "roll_back" })),
        Guess::Play(guessed) => turn("guess", guessed.turn()),
    }
}

pub fn replay(replay: &Replay) -> VarDictionary {
    let turns = VarArray::from_iter(replay.turns().map(|it| turn("play", it).to_variant()));
    let head = json!({ "spec": replay.header().spec, "is_complete": replay.is_complete(), "result": replay.result() });
    with(head, "turns", turns)
}

pub fn signal(signal: Signal) -> VarDictionary {
    with(json!({ "from": signal.from }), "payload", bytes(&signal.payload))
}

pub fn notice(notice: Notice) -> VarDictionary {
    dictionary(match notice {
        Notice::Connected { node, again } => {
            json!({ "kind": "connected", "node": node, "again": again })
        }
        Notice::Interrupted => json!({ "kind": "interrupted" }),
        Notice::CaughtUp => json!({ "kind": "caught_up" }),
        Notice::InputSaved { seq } => json!({ "kind": "input_saved", "seq": seq }),
        Notice::InputRefused { seq, why } => {
            json!({ "kind": "input_refused", "seq": seq, "why": why.to_string() })
        }
        Notice::InputLost { seq } => json!({ "kind": "input_lost", "seq": seq }),
        Notice::SnapshotRejected { turn } => json!({ "kind": "snapshot_rejected", "turn": turn }),
        Notice::StateTooLarge { turn } => json!({ "kind": "state_too_large", "turn": turn }),
        Notice::Disputed { turn } => json!({ "kind": "disputed", "turn": turn }),
        Notice::OutOfSync { turn } => json!({ "kind": "out_of_sync", "turn": turn }),
        Notice::Resyncing => json!({ "kind": "resyncing" }),
        Notice::LeaveRefused => json!({ "kind": "leave_refused" }),
        Notice::Suspended => json!({ "kind": "suspended" }),
        Notice::Ended => json!({ "kind": "ended" }),
        Notice::Failed(why) => json!({ "kind": "failed", "why": why.to_string() }),
        other => json!({ "kind": "other", "why": format!("{other:?}") }),
    })
}

pub fn status(client: &Client) -> VarDictionary {
    let (stats, prediction) = (client.stats(), client.prediction_stats());
    dictionary(json!({
        "seat": client.seat(),
        "played_turns": client.played_turns(),
        "final_hash": client.final_hash().map(u64::from),
        "last_error": client.last_error().map(ToString::to_string),
        "round_trip_ms": ms(stats.round_trip),
        "jitter_ms": ms(stats.jitter),
        "has_standby": stats.has_standby,
        "reconnects": stats.reconnects,
        "turns_waiting": stats.turns_waiting,
        "inputs_waiting": stats.inputs_waiting,
        "lagging": stats.lagging,
        "turns_ahead": prediction.turns_ahead,
        "inputs_misplaced": prediction.inputs_misplaced,
    }))
}

pub fn seat_stats(stats: SeatStats) -> VarDictionary {
    dictionary(json!({ "ping_ms": stats.ping.map(ms), "lag_ms": ms(stats.lag) }))
}
