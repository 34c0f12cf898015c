//! Trying a game out with no server, or on a worse network than the real one.

use crate::driver::Driver;
use crate::error::create;
use crate::handle::IronfieldClient;
use crate::pointers::read_text;
use crate::replay::IronfieldReplay;
use ironfield_client::protocol::Seat;
use ironfield_client::{Client, Conditions, Config, LocalError};
use std::ffi::c_char;
use std::time::Duration;

/// Starts a match that needs no server, for a tutorial or offline play, and takes its first seat. `spec_json` is like
/// `spec` in the HTTP API, such as `{"seats": 1, "turn_hz": 30}`. Returns null if that is not
/// valid, and `ironfield_error` says why.
///
/// The game's loop is the same as on a server, and so are the match's rules. It starts as soon as its clients have
/// loaded, with its other seats empty. It runs only while a client is polled.
///
/// # Safety
/// `spec_json` ends with a zero.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_local(spec_json: *const c_char) -> *mut IronfieldClient {
    // SAFETY: as the caller promises.
    let spec = unsafe { read_text(spec_json) };
    create(|| {
        let spec = ironfield_json::from_slice(spec.unwrap_or_default())
            .map_err(|error| format!("the spec is not valid: {error}"))?;
        let client = Client::local(spec, Config::default());
        Ok(IronfieldClient::new(client.map_err(|it| it.to_string())?.into()))
    })
}

fn ask<T>(
    client: &IronfieldClient,
    call: impl FnOnce(&Client) -> Result<T, LocalError>,
) -> Result<T, String> {
    match &client.driver {
        Driver::Client(client) => call(client),
        Driver::OwnSockets { .. } => Err(LocalError::NotLocal),
    }
    .map_err(|error| error.to_string())
}

/// Returns a client for another seat of this local match, for a bot or for a second player at this screen. Returns null
/// if that seat is not free, and `ironfield_error` says why.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_join_local(client: &IronfieldClient, seat: u8) -> *mut IronfieldClient {
    create(|| Ok(IronfieldClient::new(ask(client, |it| it.join_local(Seat(seat)))?.into())))
}

/// Returns the replay of this local match so far, or null if the match is not local. Once the match has ended, the
/// replay has its result too. Free it with `ironfield_close_replay`.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_local_replay(client: &IronfieldClient) -> *mut IronfieldReplay {
    create(|| ask(client, Client::local_replay).map(IronfieldReplay::new))
}

/// Imitates a worse network from now on, for trying a game out. Every round trip gets longer by `round_trip_ms`, and by
/// up to `jitter_ms` at random. A lost packet comes a round trip late, and holds up those behind it. The client
/// connects again, as it would on another network. Zeros end the imitation.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_imitate(
    client: &mut IronfieldClient,
    round_trip_ms: u32,
    jitter_ms: u32,
    loss_percent: u8,
) {
    let [round_trip, jitter] =
        [round_trip_ms, jitter_ms].map(|ms| Duration::from_millis(ms.into()));
    client
        .call(|session, now| session.imitate(now, Conditions { round_trip, jitter, loss_percent }));
}
