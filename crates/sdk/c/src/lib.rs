//! The C interface to the Rust SDK. `include/ironfield.h` is generated from this crate, so the
//! comments on public items are written for a C programmer.
//!
//! Functions take the client as a Rust reference. A C caller must therefore pass a pointer that
//! `ironfield_connect` returned, and never null.

#![deny(missing_docs)]

mod buffer;
mod driver;
mod error;
mod game;
mod guess;
mod handle;
mod limits;
mod local;
mod notice;
mod own_sockets;
mod parts;
mod playback;
mod pointers;
mod referee;
mod replay;
mod request;
mod seat_stats;
mod seats;
mod signal;
mod spec;

pub use handle::IronfieldClient;
pub use {
    buffer::*, game::*, guess::*, limits::*, local::*, notice::*, own_sockets::*, parts::*,
    playback::*, referee::*, replay::*, request::*, seat_stats::*, seats::*, signal::*, spec::*,
};

use driver::Driver;
use error::set_error;
use ironfield_client::protocol::{Pass, Time};
use ironfield_client::{
    Client, Config, Failure, Notice, Options, SavedState, SendError, Session, Transport, Trust,
};
use pointers::{intern, read_bytes, read_text};
use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;
use std::time::Duration;

/// Settings for `ironfield_connect`. A struct of all zeros gives the defaults.
// No field may be added, even in the padding, which compiled programs leave uninitialised. A new
// setting is a flag of `ironfield_connect_with_flags`.
#[repr(C)]
pub struct IronfieldOptions {
    /// One of "tcp", "tls", "websocket" and "udp". If it is null, the client uses UDP, with TLS
    /// as the fallback. UDP needs `trust_pem`. An edge that offers neither is reached over TCP.
    pub transport: *const c_char,
    /// The text of the cluster's trust.pem. If it is null, the public authorities are trusted.
    pub trust_pem: *const c_char,
    /// If true, each turn is handed over as soon as it arrives, instead of at an even pace.
    // It saves the buffer's delay, a mean of 4.6 ms at 20 ms of jitter and 28 ms at 80. Off by
    // default, since 36,000 turns then stuttered 827 times instead of never, and 11,385 instead of
    // 571. Turn it on in a game that paces turns itself, or in a bot (journal/jitter-buffer.md).
    pub no_jitter_buffer: bool,
    /// If true, the client plays every turn from the start instead of loading a snapshot.
    // It gives the game every turn, and trusts no other player's snapshot. Off by default, since a
    // late joiner must then play the whole match so far; neither the gain nor that cost was
    // measured. Turn it on for a recorder, or in a game that cannot load snapshots.
    // journal/snapshots.md has what a join from a snapshot takes.
    pub from_seed: bool,
}

/// A flag for `ironfield_connect_with_flags`: keep no standby. A standby is a second, idle
/// connection to another machine. Without it a failover takes about a second, and the client never
/// returns to its first edge.
// It saves a socket, about 3% of the bytes and 3 to 10% of the processor time. Off by default,
// since a silent edge then freezes the player for 1.0 to 1.7 s instead of about 0.3 s, over UDP.
// Turn it on where sockets are scarce and nobody watches, as in a crowd of bots
// (journal/standby.md).
pub const IRONFIELD_NO_STANDBY: u32 = 1;

/// A flag for `ironfield_connect_with_flags`: keep this game's own world even once a majority has
/// outvoted its hash, instead of loading their snapshot.
// It trusts no majority: a rule, with no gain to measure. Off by default, since a player whose game
// has a bug would play on in a wrong world. Turn it on to debug that world (journal/desyncs.md).
pub const IRONFIELD_NO_RESYNC: u32 = 2;

/// A flag for `ironfield_connect_with_flags`: the client opens no socket, and gives the game its network I/O
/// through `ironfield_next_effect`. The options `transport` and `trust_pem` then do nothing.
// It has no gain to measure. Off by default, since the game then does without UDP. Turn it on where a
// platform allows only its own sockets (journal/engines.md).
pub const IRONFIELD_OWN_SOCKETS: u32 = 4;

fn read_pass(json: Option<&[u8]>) -> Result<Pass, String> {
    ironfield_json::from_slice(json.unwrap_or_default())
        .map_err(|error| format!("the pass is not valid: {error}"))
}

/// # Safety
/// Its strings are null, or end with a zero.
unsafe fn read_options(options: &IronfieldOptions) -> Result<Options, String> {
    // SAFETY: as the caller promises.
    let (transport, pem) = unsafe { (read_text(options.transport), read_text(options.trust_pem)) };
    let transport = match transport {
        None => Transport::Auto,
        Some(b"tcp") => Transport::Tcp,
        Some(b"tls") => Transport::Tls,
        Some(b"websocket") => Transport::WebSocket,
        Some(b"udp") => Transport::Udp,
        Some(_) => return Err("the transport must be tcp, tls, websocket or udp".into()),
    };
    let trust = pem.map_or(Ok(Trust::default()), Trust::from_pem);
    let trust = trust.map_err(|error| format!("trust_pem is not valid: {error}"))?;
    let (jitter_buffer, from_seed) = (!options.no_jitter_buffer, options.from_seed);
    Ok(Options {
        transport,
        trust,
        config: Config { jitter_buffer, from_seed, ..Config::default() },
    })
}

/// Starts joining a match, with a pass as the HTTP API gave it. `options` may be null.
/// Returns null if it cannot start, and `ironfield_error` says why.
///
/// # Safety
/// Every string ends with a zero.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_connect(
    pass_json: *const c_char,
    options: Option<&IronfieldOptions>,
) -> *mut IronfieldClient {
    // SAFETY: as the caller promises.
    unsafe { ironfield_connect_with_flags(pass_json, options, 0) }
}

/// The same as `ironfield_connect`, with further settings. `flags` is 0, or any of
/// `IRONFIELD_NO_STANDBY`, `IRONFIELD_NO_RESYNC` and `IRONFIELD_OWN_SOCKETS` joined with `|`.
///
/// # Safety
/// Every string ends with a zero.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_connect_with_flags(
    pass_json: *const c_char,
    options: Option<&IronfieldOptions>,
    flags: u32,
) -> *mut IronfieldClient {
    // SAFETY: as the caller promises.
    unsafe { ironfield_connect_as_build(pass_json, options, flags, std::ptr::null()) }
}

/// The same as `ironfield_connect_with_flags`, for a game that names its `build`, which may be null.
/// If the match names a build, a game of another or of none gets the notice `FAILED` at once.
///
/// # Safety
/// Every string ends with a zero.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_connect_as_build(
    pass_json: *const c_char,
    options: Option<&IronfieldOptions>,
    flags: u32,
    build: *const c_char,
) -> *mut IronfieldClient {
    // SAFETY: as the caller promises.
    let (pass, options, build) = unsafe {
        (read_text(pass_json), options.map(|given| read_options(given)), read_text(build))
    };
    let connect = || {
        if flags & !(IRONFIELD_NO_STANDBY | IRONFIELD_NO_RESYNC | IRONFIELD_OWN_SOCKETS) != 0 {
            return Err(format!(
                "the flags {flags:#x} include one that this library does not know"
            ));
        }
        let mut options = options.transpose()?.unwrap_or_default();
        options.config.standby = flags & IRONFIELD_NO_STANDBY == 0;
        options.config.resync = flags & IRONFIELD_NO_RESYNC == 0;
        options.config.build = build.map(intern);
        let driver = match flags & IRONFIELD_OWN_SOCKETS {
            0 => Client::connect(read_pass(pass)?, options).map_err(|it| it.to_string())?.into(),
            _ => Session::new(Time::ZERO, read_pass(pass)?, options.config).into(),
        };
        Ok(IronfieldClient::new(driver))
    };
    error::create(connect)
}

/// Disconnects and frees the client, which may be null. A new client can still rejoin the seat.
///
/// # Safety
///
/// The client must not be used again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_close(client: *mut IronfieldClient) {
    // SAFETY: as the caller promises.
    unsafe { error::destroy(client) }
}

/// Returns the last error on this thread, as UTF-8. It is valid until this thread's next call.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_error() -> *const c_char {
    error::last_error()
}

/// Returns why a connection last failed, or an empty string. Look here if a client never joins. The
/// string is valid until this thread's next call.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_connection_error(client: &IronfieldClient) -> *const c_char {
    set_error(client.driver.last_error());
    ironfield_error()
}

/// Does the pending network I/O. If the game has something to do, fills `request` and returns true.
/// The client has no thread of its own, so call this in menus and pauses too.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_next_request(
    client: &mut IronfieldClient,
    request: &mut MaybeUninit<IronfieldRequest>,
) -> bool {
    client.request = client.drive(Driver::next_request).flatten();
    let (Some(next), Some(spec)) = (&client.request, client.driver.session().spec()) else {
        return false;
    };
    request.write(client.items.flatten(spec, next));
    true
}

/// Fills `notice` with the oldest unread notice and returns true, if there is one. A game may
/// ignore every notice and still stay in sync.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_next_notice(
    client: &mut IronfieldClient,
    notice: &mut MaybeUninit<IronfieldNotice>,
) -> bool {
    if let Some(failure) = client.unreported_failure.take() {
        set_error(failure);
        client.reason =
            if client.is_broken { IronfieldReason::Bug } else { IronfieldReason::CutOff };
        notice.write(IronfieldNotice { kind: IronfieldNoticeKind::Failed, number: 0 });
        return true;
    }
    let Some(next) = client.drive(Driver::next_notice).flatten() else { return false };
    match next {
        Notice::Failed(cut_off @ Failure::CutOff { .. }) => {
            client.unreported_failure = Some(cut_off.to_string());
        }
        Notice::Failed(failure) => set_error(failure),
        _ => {}
    }
    client.reason = next.into();
    notice.write(next.into());
    true
}

/// Returns the reason for the last notice, if that was `FAILED`, `CUT_OFF` or `INPUT_REFUSED`.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_reason(client: &IronfieldClient) -> IronfieldReason {
    client.reason
}

/// Blocks until there may be a request or a notice, or for `timeout_ms` at most. It is for programs
/// that have no frame loop.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_wait(client: &mut IronfieldClient, timeout_ms: u32) {
    client.drive(|driver| driver.wait(Duration::from_millis(timeout_ms.into())));
}

/// Queues an input. Unless `seq` is null, it receives the sequence number that notices will use.
///
/// # Safety
///
/// `payload` must point to `len` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_send(
    client: &mut IronfieldClient,
    payload: *const u8,
    len: usize,
    seq: Option<&mut MaybeUninit<u32>>,
) -> IronfieldSend {
    // SAFETY: as the caller promises.
    let payload = unsafe { read_bytes(payload, len) };
    match client.call(|session, now| session.send(now, payload)).unwrap_or(Err(SendError::Over)) {
        Ok(number) => {
            if let Some(seq) = seq {
                seq.write(number);
            }
            IronfieldSend::Queued
        }
        Err(error) => {
            set_error(error);
            error.into()
        }
    }
}

/// Answers a `HASH` request with the world's hash after `turn`.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_report(client: &mut IronfieldClient, turn: u32, hash: u64) {
    client.call(|session, now| session.report(now, turn, hash.into()));
}

/// Answers a `SAVE` request with the world's hash and bytes.
///
/// # Safety
///
/// `state` must point to `len` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_save(
    client: &mut IronfieldClient,
    turn: u32,
    hash: u64,
    state: *const u8,
    len: usize,
) {
    // SAFETY: as the caller promises.
    let state = unsafe { read_bytes(state, len) }.to_vec();
    client.call(|session, now| session.save(now, turn, hash.into(), state));
}

/// The same as `ironfield_save`, but the client keeps `world` instead of its bytes. That saves memory if a
/// world is much smaller than its bytes. `world` is a copy that no longer changes, so that `save` always writes
/// the same. The client calls `save` now and perhaps in later calls, and at last `destroy`. It vouches for what the
/// first call writes. A later call that fails should write nothing, and the room then asks another player.
///
/// # Safety
///
/// `world` must stay valid until it is destroyed. Neither function may use the client.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_save_lazily(
    client: &mut IronfieldClient,
    turn: u32,
    hash: u64,
    world: *mut c_void,
    save: unsafe extern "C" fn(world: *mut c_void, state: *mut IronfieldBuffer),
    destroy: unsafe extern "C" fn(world: *mut c_void),
) {
    let world = Owned { pointer: world, destroy: Some(destroy) };
    // SAFETY: as the caller promises.
    let encode = move || IronfieldBuffer::fill(|state| unsafe { save(world.get(), state) }).0;
    client.call(|session, now| session.save(now, turn, hash.into(), SavedState::lazy(encode)));
}

/// Answers a `RESTORE` request with whether the state loaded, and the world's hash if it did.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_restored(client: &mut IronfieldClient, loaded: bool, hash: u64) {
    client.call(|session, now| session.restored(now, loaded.then(|| hash.into())));
}

/// Votes to pause the match, or to resume it. The other players must agree.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_want_pause(client: &mut IronfieldClient, paused: bool) {
    client.call(|session, now| session.want_pause(now, paused));
}

/// Says that the game is over. The match ends when the other players say so too.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_finish(client: &mut IronfieldClient) {
    client.call(Session::finish);
}

/// Says that the whole game is decided, and how. The match's result shows `outcome`, which may be
/// 1,024 bytes long, and whether the other players gave the same bytes. Only the first one counts.
///
/// # Safety
///
/// `outcome` must point to `len` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_finish_with(
    client: &mut IronfieldClient,
    outcome: *const u8,
    len: usize,
) -> IronfieldSend {
    // SAFETY: as the caller promises.
    let outcome = unsafe { read_bytes(outcome, len) };
    match client
        .call(|session, now| session.finish_with(now, outcome))
        .unwrap_or(Err(SendError::Over))
    {
        Ok(()) => IronfieldSend::Queued,
        Err(error) => {
            set_error(error);
            error.into()
        }
    }
}

/// Gives up the seat for good, or stops watching. Keep polling until the status says `over`, or the
/// notice `LEAVE_REFUSED` comes.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_leave(client: &mut IronfieldClient) {
    client.call(Session::leave);
}

/// Disconnects and connects again, for example because the device has changed networks. A client finds that out by
/// itself too, but later.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_reconnect(client: &mut IronfieldClient) {
    client.call(Session::reconnect);
}

/// Switches to a new pass for the same seat or spectator. A client that has failed tries again.
/// Returns false if the pass is not valid, or is for another match or seat.
///
/// # Safety
///
/// `pass_json` must end with a zero.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_renew(
    client: &mut IronfieldClient,
    pass_json: *const c_char,
) -> bool {
    // SAFETY: as the caller promises.
    let pass = read_pass(unsafe { read_text(pass_json) });
    let renewed =
        pass.map_err(set_error).ok().and_then(|pass| client.call(|it, now| it.renew(now, pass)));
    renewed.is_some_and(|renewed| renewed.map_err(set_error).is_ok())
}

/// Gives the hash that the game reported for the turn that held `ENDING`, or returns false if it has
/// not played that turn. This is the hash that the server records in `final_hashes`. A few more
/// turns follow it, so the world's hash after the last turn differs in any game with a clock.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_final_hash(
    client: &IronfieldClient,
    hash: &mut MaybeUninit<u64>,
) -> bool {
    client.driver.session().final_hash().map(|found| hash.write(found.into())).is_some()
}

/// Returns whether the client has a standby connection, to use if a turn is late.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_has_standby(client: &IronfieldClient) -> bool {
    client.driver.session().stats().has_standby
}

/// Returns the client's current state and measurements.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_status(client: &IronfieldClient) -> IronfieldStatus {
    let status = IronfieldStatus::from(client.driver.session());
    IronfieldStatus { over: status.over || client.is_broken, ..status }
}

#[test]
fn a_panic_fails_the_client_and_spares_the_game() {
    let pass =
        cr#"{"match_id":"00000000000000000000000000000000","ticket":"","edges":[{"node":1}]}"#;
    // SAFETY: the strings end with a zero, and the client is used only until it is closed.
    unsafe {
        let client = &mut *ironfield_connect(pass.as_ptr(), None);
        assert!(!ironfield_status(client).over);
        client.drive(|_| panic!("planted"));
        assert!(ironfield_status(client).over);
        assert_eq!(ironfield_send(client, std::ptr::null(), 0, None), IronfieldSend::Over);
        assert!(ironfield_next_notice(client, &mut MaybeUninit::uninit()));
        assert_eq!(std::ffi::CStr::from_ptr(ironfield_error()), c"the SDK has a bug: planted");
        ironfield_close(client);
    }
}
