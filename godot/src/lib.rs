//! The Rust SDK as a class of Godot 4. It decides nothing: `values` gives the SDK's types the shapes that
//! GDScript expects, and README.md lists them.

mod values;

use godot::prelude::*;
use ironfield_client::protocol::replay::{BODY_BYTES_MAX, Codec, Replay};
use ironfield_client::protocol::{Pass, Seat, SeatSet, StateHash};
use ironfield_client::{Client, Conditions};
use std::fmt::Display;
use std::time::Duration;

struct Extension;

// SAFETY: the library runs no code of its own when it is loaded, and uses Godot only from its callers' threads.
#[gdextension]
unsafe impl ExtensionLibrary for Extension {}

/// A player's or a spectator's connection to one match. It fails over and resends by itself.
#[derive(GodotClass)]
#[class(no_init, base = RefCounted)]
struct IronfieldClient {
    client: Client,
}

type Failure = Box<dyn std::error::Error>;

/// Shows an error in Godot's debugger.
fn shown<T>(outcome: Result<T, impl Display>) -> Option<T> {
    outcome.map_err(|error| godot_error!("Ironfield: {error}")).ok()
}

fn create(make: impl FnOnce() -> Result<Client, Failure>) -> Option<Gd<IronfieldClient>> {
    shown(make()).map(|client| Gd::from_object(IronfieldClient { client }))
}

fn read_pass(json: &GString) -> Result<Pass, String> {
    ironfield_json::from_slice(json.to_string().as_bytes())
        .map_err(|error| format!("the pass is not valid: {error}"))
}

/// GDScript's integers are signed, and a hash is their 64 bits.
fn hash_of(bits: i64) -> StateHash {
    bits.cast_unsigned().into()
}

#[godot_api]
impl IronfieldClient {
    #[func]
    fn join(pass_json: GString, options: AnyDictionary) -> Option<Gd<IronfieldClient>> {
        create(|| Ok(Client::connect(read_pass(&pass_json)?, values::options(&options)?)?))
    }

    #[func]
    fn local(spec_json: GString, options: AnyDictionary) -> Option<Gd<IronfieldClient>> {
        create(|| {
            let spec = ironfield_json::from_slice(spec_json.to_string().as_bytes())
                .map_err(|error| format!("the spec is not valid: {error}"))?;
            Ok(Client::local(spec, values::options(&options)?.config)?)
        })
    }

    #[func]
    fn join_local(&self, seat: u8) -> Option<Gd<IronfieldClient>> {
        create(|| Ok(self.client.join_local(Seat(seat))?))
    }

    #[func]
    fn local_replay(&self) -> PackedByteArray {
        shown(self.client.local_replay()).map(|it| it.write(Codec::Zstd).into()).unwrap_or_default()
    }

    #[func]
    fn read_replay(file: PackedByteArray) -> VarDictionary {
        let replay = shown(Replay::read(file.as_slice(), BODY_BYTES_MAX));
        replay.as_ref().map(values::replay).unwrap_or_default()
    }

    #[func]
    fn next_request(&mut self) -> VarDictionary {
        self.client.next_request().map(values::request).unwrap_or_default()
    }

    #[func]
    fn next_guess(&mut self) -> VarDictionary {
        self.client.next_guess().map(values::guess).unwrap_or_default()
    }

    #[func]
    fn next_notice(&mut self) -> VarDictionary {
        self.client.next_notice().map(values::notice).unwrap_or_default()
    }

    #[func]
    fn next_signal(&mut self) -> VarDictionary {
        self.client.next_signal().map(values::signal).unwrap_or_default()
    }

    #[func]
    fn send(&mut self, payload: PackedByteArray) -> i64 {
        shown(self.client.send(payload.as_slice())).map_or(-1, i64::from)
    }

    #[func]
    fn send_signal(&mut self, seats: PackedByteArray, payload: PackedByteArray) -> bool {
        let to = SeatSet::from_iter(seats.as_slice().iter().copied().map(Seat));
        shown(self.client.signal(to, payload.as_slice())).is_some()
    }

    #[func]
    fn report(&mut self, turn: u32, hash: i64) {
        self.client.report(turn, hash_of(hash));
    }

    #[func]
    fn report_parts(&mut self, turn: u32, hash: i64, parts: AnyDictionary) -> bool {
        let part =
            |(name, hash): (Variant, Variant)| Ok((name.to_string(), hash_of(hash.try_to()?)));
        let parts = parts.iter_shared().map(part).collect::<Result<Vec<_>, ConvertError>>();
        shown(parts)
            .and_then(|it| shown(self.client.report_parts(turn, hash_of(hash), &it)))
            .is_some()
    }

    #[func]
    fn save(&mut self, turn: u32, hash: i64, state: PackedByteArray) {
        self.client.save(turn, hash_of(hash), state.to_vec());
    }

    #[func]
    fn restored(&mut self, has_loaded: bool, hash: i64) {
        self.client.restored(has_loaded.then(|| hash_of(hash)));
    }

    #[func]
    fn want_pause(&mut self, paused: bool) {
        self.client.want_pause(paused);
    }

    #[func]
    fn finish(&mut self) {
        self.client.finish();
    }

    #[func]
    fn finish_with(&mut self, outcome: PackedByteArray) -> bool {
        shown(self.client.finish_with(outcome.as_slice())).is_some()
    }

    #[func]
    fn leave(&mut self) {
        self.client.leave();
    }

    #[func]
    fn renew(&mut self, pass_json: GString) -> bool {
        shown(read_pass(&pass_json)).and_then(|pass| shown(self.client.renew(pass))).is_some()
    }

    #[func]
    fn reconnect(&mut self) {
        self.client.with_session(|session, now| session.reconnect(now));
    }

    #[func]
    fn imitate(&mut self, round_trip_ms: u32, jitter_ms: u32, loss_percent: u8) {
        let [round_trip, jitter] =
            [round_trip_ms, jitter_ms].map(|ms| Duration::from_millis(ms.into()));
        self.client.imitate(Conditions { round_trip, jitter, loss_percent });
    }

    #[func]
    fn is_over(&self) -> bool {
        self.client.is_over()
    }

    #[func]
    fn status(&self) -> VarDictionary {
        values::status(&self.client)
    }

    #[func]
    fn seat_stats(&self, seat: u8) -> VarDictionary {
        values::seat_stats(self.client.seat_stats(Seat(seat)))
    }
}
