//! What a flood of requests straight at an origin can cost its edge and its machine's link.

use ironfield_core_origin::{Effect, Origin, Request, RequestId, ViewId, ticket};
use ironfield_protocol::client::{ClientMessage, ServerMessage, Start, Welcome};
use ironfield_protocol::ticket::TicketKeys;
use ironfield_protocol::turn::{Input, TurnWriter};
use ironfield_protocol::{Link, MatchId, MatchSpec, Seat, Time, frame};
use std::collections::BTreeSet;
use std::time::Duration;

const TURNS: u32 = 1 << 20;
const HOUR: Duration = Duration::from_secs(3600);

fn keys() -> TicketKeys {
    TicketKeys::new([1; 32], vec![])
}

#[derive(Default)]
struct Costs {
    open: BTreeSet<ViewId>,
    dials: usize,
    bytes: usize,
    answers: usize,
    served: BTreeSet<RequestId>,
}

/// What an edge sends for this `Hello`, as far as a test's chunks go. Each turn has a kilobyte.
fn edge(hello: &[u8]) -> Vec<u8> {
    let hello = frame::decode(frame::each(hello).next().unwrap().unwrap());
    let Ok(ClientMessage::Hello { start: Start::Turn(from), .. }) = hello else { panic!() };
    let (spec, mut out) = (MatchSpec::default(), Vec::new());
    let welcome = Welcome { spec, seat: None, head: TURNS, first_seq: 0, silence_ms: 400 };
    frame::put(&mut out, &ServerMessage::Welcome(welcome));
    for number in (from..TURNS).take(64) {
        let mut bytes = Vec::new();
        let mut turn = TurnWriter::new(&mut bytes, number);
        turn.input(Input { seat: Seat(0), seq: number, payload: &[0; 1000] });
        turn.finish(Link::default());
        frame::put(&mut out, &ServerMessage::Turn(&bytes));
    }
    out
}

/// Makes 10,000 requests in a second, each for some match's file.
fn flood(wanted: impl Fn(u64) -> (u8, String)) -> Costs {
    let (mut origin, mut costs) = (Origin::new(keys(), 0), Costs::default());
    for n in 0..=10_000 {
        let mut now = Time::ZERO + Duration::from_micros(100 * n);
        if n < 10_000 {
            let (id, name) = wanted(n);
            let id = MatchId([id; 16]);
            let path =
                format!("/v1/broadcasts/{id}/{}/{name}.bin", ticket(&keys(), id, None, 0, HOUR));
            origin.request(now, RequestId(n), Request::check(&path, &keys(), 0).unwrap());
        } else {
            now += Duration::from_secs(60);
            origin.tick(now);
        }
        while let Some(effect) = origin.next_effect() {
            match effect {
                Effect::Dial(view, hello) => {
                    costs.open.insert(view);
                    costs.dials += 1;
                    origin.received(now, view, &edge(&hello));
                }
                Effect::Close(view) => assert!(costs.open.remove(&view)),
                Effect::Answer(id, answer) => {
                    (costs.answers, costs.bytes) =
                        (costs.answers + 1, costs.bytes + answer.body.len());
                    costs.served.extend((answer.status == 200).then_some(id));
                }
                _ => {}
            }
        }
    }
    assert!(costs.answers == 10_000 && costs.open.is_empty() && origin.is_idle());
    costs
}

#[test]
fn any_number_of_heads_costs_the_edge_one_spectator() {
    let costs = flood(|_| (1, "head".into()));
    assert!(costs.served.len() == 10_000 && costs.dials <= 3);
}

#[test]
fn a_flood_of_chunks_is_limited_and_leaves_room_for_heads_and_other_matches() {
    for (stride, count) in [(0, 64), (64, 64), (1, 1)] {
        let costs = flood(|n| match n % 1000 {
            998 => (1, "head".into()),
            999 => (2, format!("turns-{}-64", 64 * n)),
            _ => (1, format!("turns-{}-{count}", stride * n)),
        });
        assert!(costs.dials < 500 && costs.bytes < 28 << 20, "{} {}", costs.dials, costs.bytes);
        assert!((0..10_000).all(|n| n % 1000 < 998 || costs.served.contains(&RequestId(n))));
    }
}

#[test]
fn an_hour_of_requests_for_a_pass_gives_a_cache_few_tickets_and_none_outlives_its_time() {
    let (id, mut tickets) = (MatchId::default(), BTreeSet::new());
    for now in 1_000_000..1_003_600 {
        let ticket = ticket(&keys(), id, None, now, 12 * HOUR);
        let path = format!("/v1/broadcasts/{id}/{ticket}/head.bin");
        let is_valid_after =
            |hours: u64| Request::check(&path, &keys(), now + 3600 * hours).is_ok();
        assert!(is_valid_after(9) && !is_valid_after(12));
        tickets.insert(ticket);
    }
    assert!(tickets.len() <= 2);
}
