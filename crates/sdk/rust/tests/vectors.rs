//! Pins `docs/vectors.json`, which clients in other languages are tested against.
//! After a deliberate change, `BLESS=1 cargo test -p ironfield-client --test vectors` rewrites it.

use ironfield_client::claim;
use ironfield_demo_game::{Script, World, setup};
use ironfield_protocol::client::{
    Action, Aside, ClientMessage, CloseReason, Refusal, SPEAKS_VERSION_2, SeatPing, ServerMessage,
    SnapshotClaim, SnapshotHeader, Stall, Start, VERSION, Welcome,
};
use ironfield_protocol::lean::{ClientEnd, Encoder, put_without_own};
use ironfield_protocol::limits::SERVER_FRAME_MAX;
use ironfield_protocol::signal::Recipients;
use ironfield_protocol::turn::{Divergence, EndReason, Event, Input, Item, Turn, TurnWriter};
use ironfield_protocol::{
    Digest, EdgeAddress, Link, MatchSpec, NodeId, Seat, SeatSet, StateHash, frame,
};
use serde_json::{Value, json};

const HASH: StateHash = StateHash([0x01, 0x23, 0x45, 0x67, 0x89, 0xab, 0xcd, 0xef]);
const STATE: &[u8] = b"ironfield ironfield ironfield ironfield ironfield: a small state";

fn spec() -> MatchSpec {
    MatchSpec {
        seats: 3,
        seed: 0x0012_3456_789a_bcde,
        setup: "map=fjörd".into(),
        ..MatchSpec::default()
    }
}

fn snapshot_claim() -> SnapshotClaim {
    claim(600, HASH, STATE)
}

fn hex_of(write: impl FnOnce(&mut Vec<u8>)) -> String {
    let mut bytes = Vec::new();
    write(&mut bytes);
    hex::encode(bytes)
}

fn varints() -> Vec<Value> {
    let values = [0, 1, 127, 128, 300, 16_383, 16_384, 41_200, u32::MAX.into(), u64::MAX];
    let vector = |value: u64| json!({"value": value.to_string(), "hex": hex_of(|out| frame::put_value(out, &value))});
    values.map(vector).into()
}

fn client_messages() -> Vec<Value> {
    let hello = |start| ClientMessage::Hello { version: VERSION, ticket: "TICKET", start };
    let actions = [
        Action::Input { seq: 300, payload: &[1, 2, 3], not_before: 0 },
        Action::Input { seq: 301, payload: &[], not_before: 0 },
        Action::Report { turn: 41_200, hash: HASH },
        Action::Vouch(snapshot_claim()),
        Action::Upload { turn: 600, packed_len: 20_000, offset: 16_384, bytes: &[9, 8, 7] },
        Action::CannotUpload { turn: 600 },
        Action::Ready,
        Action::WantPause(true),
        Action::WantPause(false),
        Action::Finish,
        Action::Leave,
    ];
    let others = [
        hello(Start::Turn(41_200)),
        hello(Start::Snapshot { before: u32::MAX }),
        ClientMessage::Ping { token: 200 },
    ];
    others.into_iter().chain(actions.map(ClientMessage::Act)).map(client_vector).collect()
}

/// These have a list of their own, so that a client which does without them still passes the rest.
fn optional_client_messages() -> Vec<Value> {
    let messages = [
        ClientMessage::Standby { version: VERSION, ticket: "TICKET" },
        ClientMessage::Fetch { from: 41_200, until: 41_204 },
        ClientMessage::Outcome(&[1, 2, 3]),
        ClientMessage::Watch { primary: NodeId(300) },
        ClientMessage::Return { version: VERSION, ticket: "TICKET" },
        ClientMessage::Loaded { turn: 600 },
        ClientMessage::WantReceipts,
        ClientMessage::WantDeparture,
        ClientMessage::WantAdvice,
        ClientMessage::EarlyOutcome(&[1, 2, 3]),
    ];
    messages.map(client_vector).into()
}

fn asides() -> Vec<Value> {
    let vector = |it: Aside| json!({"message": it, "frame": hex_of(|out| it.put(out))});
    [Aside::Login(513), Aside::Played(41_200), Aside::Link(Link(*b"ironlink"))].map(vector).into()
}

/// The messages that only a client which has asked for them is sent.
fn optional_server_messages() -> Vec<Value> {
    let vector = |it| json!({"message": it, "frame": hex_of(|out| frame::put(out, &it))});
    [
        ServerMessage::Withdrawn { turn: 600 },
        ServerMessage::Receipt { reports: 300 },
        ServerMessage::Departure { turn: 600 },
        ServerMessage::Advice { is_congested: true, down: vec![NodeId(2), NodeId(300)] },
        ServerMessage::LeaveRefused,
        ServerMessage::PartsWanted { turn: 600 },
    ]
    .map(vector)
    .into()
}

fn client_vector(message: ClientMessage) -> Value {
    json!({"message": message, "frame": hex_of(|out| frame::put(out, &message))})
}

fn server_messages(turn: &[u8]) -> Vec<Value> {
    use CloseReason::*;
    let welcome = |seat| {
        ServerMessage::Welcome(Welcome {
            spec: spec(),
            seat,
            head: 41_200,
            first_seq: 513,
            silence_ms: 400,
        })
    };
    let edge = EdgeAddress {
        node: NodeId(200),
        tcp: Some("10.0.0.2:7000".into()),
        websocket: Some("wss://edge.example:7002".into()),
        ..EdgeAddress::default()
    };
    let header = SnapshotHeader { claim: snapshot_claim(), link: Link([7; 8]), packed_len: 130 };
    let mut messages = vec![
        ServerMessage::Turn(turn),
        welcome(Some(Seat(2))),
        welcome(None),
        ServerMessage::Snapshot(header),
        ServerMessage::Chunk(&[0x55; 130]),
        ServerMessage::UploadWanted { turn: 600 },
        ServerMessage::Alive,
        ServerMessage::Pong { token: 200 },
        ServerMessage::Move { edges: vec![edge] },
    ];
    let refusals = [Refusal::TooLarge, Refusal::WindowFull, Refusal::OutOfOrder];
    messages.extend(refusals.map(|why| ServerMessage::Refused { seq: 300, why }));
    let close_reasons = [
        Ended,
        Unreachable,
        Overloaded,
        TimedOut,
        Displaced,
        Malformed,
        BadVersion,
        BadTicket,
        ExpiredTicket,
        NoSuchMatch,
    ];
    messages.extend(close_reasons.map(|why| ServerMessage::Bye { why, detail: "why" }));
    messages
        .iter()
        .map(|message| json!({"message": message, "frame": hex_of(|out| frame::put(out, message))}))
        .collect()
}

fn malformed_server_frames() -> Vec<Value> {
    let cases = [
        ("ffffffffff", "a length that is no u32"),
        ("c18014", "a length over the limit"),
        ("00", "no tag"),
        ("017f", "an unknown tag"),
        ("020600", "a byte after the message"),
        ("03030500", "bytes that run past the frame"),
        ("06078080808010", "a varint over 32 bits"),
        ("04090001ff", "text that is not UTF-8"),
        ("0408010102", "an option that is neither 0 nor 1"),
    ];
    let vector = |(frame, why): (&str, &str)| {
        let bytes = hex::decode(frame).unwrap();
        let body = frame::take(&mut &bytes[..], SERVER_FRAME_MAX);
        assert!(body.and_then(|body| frame::decode::<ServerMessage>(body.unwrap())).is_err());
        json!({"frame": frame, "why": why})
    };
    cases.map(vector).into()
}

/// Chains each list of items to the one before.
fn write_log<'a>(spec: &MatchSpec, turns: impl IntoIterator<Item = Vec<Item<'a>>>) -> Vec<Vec<u8>> {
    let mut link = Link::genesis(spec);
    let write = |(items, number): (Vec<Item>, u32)| {
        let mut bytes = Vec::new();
        let mut writer = TurnWriter::new(&mut bytes, number);
        for item in items {
            match item {
                Item::Input(input) => writer.input(input),
                Item::Event(event) => writer.event(event),
            }
        }
        link = writer.finish(link);
        bytes
    };
    turns.into_iter().zip(0..).map(write).collect()
}

fn every_kind_of_item() -> Vec<Vec<Item<'static>>> {
    let input = |seat, seq, payload| Item::Input(Input { seat: Seat(seat), seq, payload });
    let events = |events: &[Event]| events.iter().cloned().map(Item::Event).collect::<Vec<_>>();
    let (seat, seats) = (Seat(2), SeatSet::from_bits(0b011));
    let hashes = vec![(Seat(0), HASH), (Seat(1), HASH), (seat, StateHash([0xee; 8]))];
    let divergence =
        Divergence { turn: 0, minority: SeatSet::from_bits(0b100), hashes: hashes.clone() };
    vec![
        events(&[Event::Started { present: seats }]),
        vec![],
        vec![Item::Event(Event::Joined { seat }), input(0, 1, &[1, 2, 3]), input(2, 300, &[])],
        // Longer than one BLAKE3 chunk.
        vec![input(1, 1, &[0xa5; 1024])],
        events(&[Event::Lagging { seats }, Event::PauseAsked { seats }, Event::Paused]),
        events(&[Event::Resumed, Event::Diverged(divergence), Event::SnapshotDue]),
        events(&[Event::Dropped { seat }, Event::Left { seat }]),
        events(&[Event::Ending { reason: EndReason::Finished }]),
        events(&[Event::Ended { hashes }]),
    ]
}

/// The items that only a large match has, which need version 2.
fn every_kind_of_wide_event() -> Vec<Vec<Item<'static>>> {
    let seats = SeatSet::from_iter([1, 8, 249].map(Seat));
    let hashes = vec![(Seat(0), HASH), (Seat(249), StateHash([0xee; 8]))];
    let events = [
        Event::Started { present: SeatSet::all(9) },
        Event::Lagging { seats },
        Event::PauseAsked { seats },
        Event::Diverged(Divergence { turn: 0, minority: seats, hashes }),
    ];
    vec![events.map(Item::Event).to_vec()]
}

/// The rest of what version 2 adds.
fn version_2() -> Value {
    let events = [
        Event::Assigned { seat: Seat(2), data: vec![1, 200] },
        Event::BackendInput { payload: vec![3; 130] },
    ];
    let (to, payload) = (SeatSet::from_iter([1, 17].map(Seat)), &[1, 200][..]);
    let (sent, received) = (
        Aside::Signal { to: Recipients(to), payload },
        ServerMessage::Signal { from: Seat(2), payload },
    );
    let stall = Stall { turn: 300, wait_ms: 164_000, ago_ms: 20 };
    let asides = [Aside::WantPings, Aside::Stall(stall), Aside::Lag(200)];
    let pings = ServerMessage::Pings(vec![SeatPing { round_trip_ms: 180, lag_turns: 3 }]);
    json!({
        "ping": client_vector(ClientMessage::Ping { token: SPEAKS_VERSION_2 }),
        "turns": chain(&write_log(&spec(), [events.map(Item::Event).to_vec()]))["turns"],
        "smoothness_sent": asides.map(|it| json!({"message": it, "frame": hex_of(|out| it.put(out))})),
        "pings_received": {"message": pings, "frame": hex_of(|out| frame::put(out, &pings))},
        "signal_sent": {"message": {"to": to, "payload": payload}, "frame": hex_of(|out| sent.put(out))},
        "signal_received": {"message": received, "frame": hex_of(|out| frame::put(out, &received))},
    })
}

/// One connection of seat 1 in version 3: all that it sends, and then all the turns that it is sent.
fn version_3() -> Value {
    let input = |seat, seq, payload| Item::Input(Input { seat: Seat(seat), seq, payload });
    let (own, long) = (&b"build a farm by the mill"[..], Vec::from_iter(0..=200));
    let mut turns = vec![
        vec![input(0, 7, b"march to the north gate"), input(1, 512, b"hello")],
        vec![],
        vec![input(0, 8, b"march to the south gate"), input(1, 513, own)],
        vec![
            Item::Event(Event::SnapshotDue),
            input(0, 9, &long),
            input(0, 10, b""),
            input(40, 1, b"new"),
        ],
        vec![input(1, 514, own), input(40, 2, b"far"), input(0, 600, b"after a gap")],
        vec![
            input(0, 601, b"march to the south gate, and wait for the others"),
            input(1, 515, &long),
        ],
    ];
    turns.push(vec![input(0, 602, b"wait for the others, then burn the keep")]);
    turns.resize(30, vec![]);
    let actions = [
        Action::Input { seq: 512, payload: b"hello", not_before: 0 },
        Action::Input { seq: 513, payload: own, not_before: 0 },
        Action::Input { seq: 520, payload: b"aimed", not_before: 300 },
        Action::Input { seq: 521, payload: b"aimed", not_before: 302 },
        Action::Report { turn: 300, hash: HASH },
        Action::Report { turn: 310, hash: HASH },
    ];
    let (mut end, mut encoder) = (ClientEnd::new(Some(Seat(1))), Encoder::default());
    let sent = actions.map(|it| {
        let message = match it {
            Action::Input { seq, payload, not_before } => {
                json!({"Input": {"seq": seq, "payload": payload, "not_before": not_before}})
            }
            _ => json!(it),
        };
        json!({"message": message, "frame": hex_of(|out| end.put(it, out))})
    });
    let received = write_log(&spec(), turns).into_iter().map(|saved| {
        let (turn, mut wire, mut rebuilt) = (Turn::parse(&saved).unwrap(), Vec::new(), Vec::new());
        let body = |wire: &[u8]| frame::each(wire).next().unwrap().unwrap().to_vec();
        encoder.put(&turn, &mut wire);
        if turn.number() == 2 {
            put_without_own(&body(&std::mem::take(&mut wire)), Seat(1), &mut wire);
        }
        if turn.number() == 0 {
            wire.clear();
            frame::put(&mut wire, &ServerMessage::Turn(&saved));
            end.note(&turn);
        } else {
            end.rebuild(&body(&wire), &mut rebuilt).unwrap();
            assert_eq!(rebuilt, saved);
        }
        json!({"frame": hex::encode(wire), "turn": hex::encode(saved)})
    });
    json!({"seat": 1, "sent": sent, "received": Vec::from_iter(received)})
}

/// The asides of a game that reports parts.
fn parts() -> Value {
    let (list, mut parts) = (vec![("units", HASH), ("金", StateHash([0xee; 8]))], Vec::new());
    frame::put_value(&mut parts, &list);
    json!({
        "has_parts": hex_of(|out| Aside::HasParts.put(out)),
        "message": {"turn": 600, "hash": HASH, "parts": list},
        "frame": hex_of(|out| Aside::Parts { turn: 600, hash: HASH, parts: &parts }.put(out)),
    })
}

fn chain(log: &[Vec<u8>]) -> Value {
    let turns = log.iter().map(|bytes| {
        let turn = Turn::parse(bytes).unwrap();
        let items = turn.items().map(|item| match item {
            Item::Input(Input { seat, seq, payload }) => {
                json!({"seat": seat, "seq": seq, "payload": hex::encode(payload)})
            }
            Item::Event(event) => json!({ "event": event }),
        });
        let items: Vec<_> = items.collect();
        json!({"number": turn.number(), "items": items, "link": turn.link(), "hex": hex::encode(bytes)})
    });
    json!({"spec": spec(), "genesis": Link::genesis(&spec()), "turns": turns.collect::<Vec<_>>()})
}

/// `given` turns with inputs, and then empty ones, in which the orders play out.
fn game(seats: u8, state_bytes: u32) -> Value {
    const GIVEN: usize = 40;
    const CHECKED: [u32; 6] = [0, 1, 39, 100, 500, 1999];
    let spec = MatchSpec { seats, setup: setup(state_bytes), ..spec() };
    let mut script = Script::new(spec.seed, Seat(0));
    let mut orders: Vec<_> = (0..GIVEN).map(|number| script.order(number % 7)).collect();
    for (seat, order) in orders[8..].iter_mut().take(16).enumerate() {
        *order = if seat < 8 { vec![1, 0b1111, 128, 120] } else { vec![2, 0b11_0000, 8] };
    }
    let turns = (0..2000).map(|number| {
        let seat = Seat((number % usize::from(seats)) as u8);
        let input = |payload| Item::Input(Input { seat, seq: number as u32, payload });
        let event = match number {
            0 => Some(Event::Started { present: SeatSet::from_bits(1) }),
            1 => Some(Event::Joined { seat }),
            30 => Some(Event::Dropped { seat }),
            39 => Some(Event::Left { seat }),
            _ => None,
        };
        event
            .map(Item::Event)
            .into_iter()
            .chain(orders.get(number).map(|order| input(order)))
            .collect()
    });
    let log = write_log(&spec, turns);
    let (mut world, mut hashes) = (World::new(&spec), Vec::new());
    let initial_hash = world.hash();
    for (bytes, turn) in log.iter().zip(0..) {
        world.step(&Turn::parse(bytes).unwrap());
        hashes.extend(CHECKED.contains(&turn).then(|| json!({"turn": turn, "hash": world.hash()})));
    }
    assert!(world.players().iter().any(|player| player.kills > 0));
    json!({
        "spec": spec,
        "initial_hash": initial_hash,
        "turns": log[..GIVEN].iter().map(hex::encode).collect::<Vec<_>>(),
        "then_empty_turns_through": 1999,
        "hashes": hashes,
        "final_state": hex::encode(world.encode()),
    })
}

#[test]
fn the_published_vectors_are_what_the_code_does() {
    let log = write_log(&spec(), every_kind_of_item());
    let vectors = json!({
        "version": VERSION,
        "varints": varints(),
        "client_messages": client_messages(),
        "optional_client_messages": optional_client_messages(),
        "server_messages": server_messages(&log[1]),
        "asides": asides(),
        "optional_server_messages": optional_server_messages(),
        "malformed_server_frames": malformed_server_frames(),
        "chain": chain(&log),
        "wide_events": chain(&write_log(&spec(), every_kind_of_wide_event()))["turns"],
        "version_2": version_2(),
        "version_3": version_3(),
        "parts": parts(),
        "snapshot": {
            "state": hex::encode(STATE),
            "packed": hex::encode(lz4_flex::block::compress(STATE)),
            "digest": Digest::of(STATE),
        },
        "reference_game": [game(2, 0), game(5, 1777), game(8, 0), game(53, 0)],
    });
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../docs/vectors.json");
    if std::env::var_os("BLESS").is_some() {
        std::fs::write(path, layout(&vectors, 0) + "\n").unwrap();
    }
    let published: Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert!(published == vectors, "the wire format or the game has changed");
}

/// JSON with one vector to a line.
fn layout(value: &Value, depth: usize) -> String {
    let (line, indent) = (value.to_string(), "  ".repeat(depth));
    let is_vector = value.get("frame").or(value.get("hex")).is_some();
    let (open, close, parts): (_, _, Vec<_>) = match value {
        _ if is_vector || line.len() <= 80 => return line,
        Value::Array(items) => {
            ('[', ']', items.iter().map(|item| layout(item, depth + 1)).collect())
        }
        Value::Object(fields) => {
            let field = |(name, value)| format!("\"{name}\": {}", layout(value, depth + 1));
            ('{', '}', fields.iter().map(field).collect())
        }
        _ => return line,
    };
    format!("{open}\n{indent}  {}\n{indent}{close}", parts.join(&format!(",\n{indent}  ")))
}
