//! Every message and text that is read without any state. What is accepted must survive a round
//! trip.
#![no_main]

use ironfield_core_host::{Call, Refusal, Reply};
use ironfield_protocol::api::{MatchStatus, Pass};
use ironfield_protocol::client::{ClientMessage, ServerMessage};
use ironfield_protocol::turn::Turn;
use ironfield_protocol::upstream::{ToEdge, ToHost};
use ironfield_protocol::{MatchSpec, NodeInfo, frame};

macro_rules! round_trip {
    ($bytes:expr, $($message:ty),*) => {$(
        if let Ok(message) = frame::decode::<$message>($bytes) {
            let mut again = Vec::new();
            frame::put_value(&mut again, &message);
            assert_eq!(frame::decode(&again), Ok(message));
        }
    )*};
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let framed: usize = frame::each(bytes).flatten().map(|body| body.len() + 1).sum();
    assert!(framed <= bytes.len());
    round_trip!(bytes, ClientMessage, ServerMessage, ToHost, ToEdge, NodeInfo, Call);
    round_trip!(bytes, Result<Reply, Refusal>);
    if let Ok(turn) = Turn::parse(bytes) {
        assert_eq!(turn.items().count(), turn.inputs().count() + turn.events().count());
        ironfield_demo_game::World::new(&MatchSpec::default()).step(&turn);
    }
    serde_json::from_slice::<Pass>(bytes).ok();
    serde_json::from_slice::<MatchStatus>(bytes).ok();
    serde_json::from_slice::<NodeInfo>(bytes).ok();
    serde_json::from_slice::<MatchSpec>(bytes).map(|spec| spec.check()).ok();
    ironfield_client::Trust::from_pem(bytes).ok();
});
