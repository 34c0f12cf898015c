//! The C interface to the Rust SDK. `include/ironfield.h` is generated from this crate, so the
//! comments on public items are written for a C programmer.
//!
//! Functions take the client as a Rust reference. A C caller must therefore pass a pointer that
//! `ironfield_connect` returned, and never null.

#![deny(missing_docs)]

mod error;
mod notice;
mod parts;
mod request;
mod seats;
mod signal;

pub use notice::{IronfieldNotice, IronfieldNoticeKind, IronfieldSend, IronfieldStatus};
pub use parts::ironfield_report_parts;
pub use request::{IronfieldItem, IronfieldItemKind, IronfieldRequest, IronfieldRequestKind};
pub use seats::{IronfieldSeatStats, IronfieldSeats, ironfield_has_seat, ironfield_seat_stats};
pub use signal::{IronfieldSignal, ironfield_next_signal, ironfield_signal};

use error::{catch_panic, set_error};
use ironfield_client::protocol::Pass;
use ironfield_client::{
    Client, Config, Failure, Notice, Options, Request, SendError, Transport, Trust,
};
use std::collections::BTreeSet;
use std::ffi::{CStr, c_char};
use std::mem::MaybeUninit;
use std::sync::Mutex;
use std::time::Duration;

/// A player's or a spectator's connection to one match. It fails over and resends by itself.
pub struct IronfieldClient {
    client: Client,
    /// The last request, kept alive because the struct given to C points into it.
    request: Option<Request>,
    items: Vec<IronfieldItem>,
    /// The bytes of those items that the backend has caused.
    announced: Vec<Vec<u8>>,
    /// The bytes of the last signal.
    signal: Vec<u8>,
    /// Set by a panic, which may have left the client half changed. It is not driven again.
    is_broken: bool,
    /// The message of that panic or of a cut-off, until the game has been given it with a `FAILED` notice.
    unreported_failure: Option<String>,
}

impl IronfieldClient {
    /// Calls the client, unless it is broken. Returns `None` if it is, or if this call breaks it.
    fn call<T>(&mut self, call: impl FnOnce(&mut Client) -> T) -> Option<T> {
        if self.is_broken {
            return None;
        }
        let outcome = catch_panic(|| call(&mut self.client));
        self.is_broken = outcome.is_err();
        outcome.map_err(|panic| self.unreported_failure = Some(panic)).ok()
    }
}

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

/// # Safety
/// `text` is null, or ends with a zero.
unsafe fn read_text<'a>(text: *const c_char) -> Option<&'a [u8]> {
    // SAFETY: as the caller promises.
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_bytes())
}

/// # Safety
/// `bytes` is null, or points to `len` bytes.
unsafe fn read_bytes<'a>(bytes: *const u8, len: usize) -> &'a [u8] {
    // SAFETY: as the caller promises.
    if bytes.is_null() { &[] } else { unsafe { std::slice::from_raw_parts(bytes, len) } }
}

/// Keeps one copy of each build's name for the life of the process, which is normally of one build.
fn intern(name: &[u8]) -> &'static str {
    static NAMES: Mutex<BTreeSet<&str>> = Mutex::new(BTreeSet::new());
    let (name, mut names) =
        (String::from_utf8_lossy(name), NAMES.lock().expect("nothing here panics"));
    let kept = names.get(&*name).copied().unwrap_or_else(|| name.into_owned().leak());
    names.insert(kept);
    kept
}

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

/// The same as `ironfield_connect`, with further settings. `flags` is 0, or
/// `IRONFIELD_NO_STANDBY` and `IRONFIELD_NO_RESYNC` joined with `|`.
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
        if flags & !(IRONFIELD_NO_STANDBY | IRONFIELD_NO_RESYNC) != 0 {
            return Err(format!(
                "the flags {flags:#x} include one that this library does not know"
            ));
        }
        let mut options = options.transpose()?.unwrap_or_default();
        options.config.standby = flags & IRONFIELD_NO_STANDBY == 0;
        options.config.resync = flags & IRONFIELD_NO_RESYNC == 0;
        options.config.build = build.map(intern);
        Client::connect(read_pass(pass)?, options).map_err(|error| error.to_string())
    };
    match catch_panic(connect).flatten().map_err(set_error) {
        Ok(client) => Box::into_raw(Box::new(IronfieldClient {
            client,
            request: None,
            items: Vec::new(),
            announced: Vec::new(),
            signal: Vec::new(),
            is_broken: false,
            unreported_failure: None,
        })),
        Err(()) => std::ptr::null_mut(),
    }
}

/// Disconnects and frees the client, which may be null. A new client can still rejoin the seat.
///
/// # Safety
///
/// The client must not be used again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_close(client: *mut IronfieldClient) {
    if !client.is_null() {
        // SAFETY: it came from `Box::into_raw`, and the caller gives it up.
        let client = unsafe { Box::from_raw(client) };
        catch_panic(|| drop(client)).unwrap_or_else(set_error);
    }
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
    set_error(client.client.last_error().map(ToString::to_string).unwrap_or_default());
    ironfield_error()
}

/// Does the pending network I/O. If the game has something to do, fills `request` and returns true.
/// The client has no thread of its own, so call this in menus and pauses too.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_next_request(
    client: &mut IronfieldClient,
    request: &mut MaybeUninit<IronfieldRequest>,
) -> bool {
    client.request = client.call(Client::next_request).flatten();
    let (Some(next), Some(spec)) = (&client.request, client.client.session().spec()) else {
        return false;
    };
    let flat = request::flatten(next, &mut client.items, &mut client.announced);
    request.write(IronfieldRequest {
        seed: spec.seed,
        seats: spec.seats,
        turn_hz: spec.turn_hz,
        ..flat
    });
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
        notice.write(IronfieldNotice { kind: IronfieldNoticeKind::Failed, number: 0 });
        return true;
    }
    let Some(next) = client.call(Client::next_notice).flatten() else { return false };
    match next {
        Notice::Failed(cut_off @ Failure::CutOff { .. }) => {
            client.unreported_failure = Some(cut_off.to_string());
        }
        Notice::Failed(failure) => set_error(failure),
        _ => {}
    }
    notice.write(next.into());
    true
}

/// Blocks until there may be a request or a notice, or for `timeout_ms` at most. It is for programs
/// that have no frame loop.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_wait(client: &mut IronfieldClient, timeout_ms: u32) {
    client.call(|client| client.wait(Duration::from_millis(timeout_ms.into())));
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
    match client.call(|client| client.send(payload)).unwrap_or(Err(SendError::Over)) {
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
    client.call(|client| client.report(turn, hash));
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
    client.call(|client| client.save(turn, hash, state));
}

/// Answers a `RESTORE` request with whether the state loaded, and the world's hash if it did.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_restored(client: &mut IronfieldClient, loaded: bool, hash: u64) {
    client.call(|client| client.restored(loaded.then(|| hash.into())));
}

/// Votes to pause the match, or to resume it. The other players must agree.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_want_pause(client: &mut IronfieldClient, paused: bool) {
    client.call(|client| client.want_pause(paused));
}

/// Says that the game is over. The match ends when the other players say so too.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_finish(client: &mut IronfieldClient) {
    client.call(Client::finish);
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
    match client.call(|client| client.finish_with(outcome)).unwrap_or(Err(SendError::Over)) {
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
    client.call(Client::leave);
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
    let renewed = pass.map_err(set_error).ok().and_then(|pass| client.call(|it| it.renew(pass)));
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
    client.client.final_hash().map(|found| hash.write(found.into())).is_some()
}

/// Returns whether the client has a standby connection, to use if a turn is late.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_has_standby(client: &IronfieldClient) -> bool {
    client.client.stats().has_standby
}

/// Returns the client's current state and measurements.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_status(client: &IronfieldClient) -> IronfieldStatus {
    let status = IronfieldStatus::from(client.client.session());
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
        client.call(|_| panic!("planted"));
        assert!(ironfield_status(client).over);
        assert_eq!(ironfield_send(client, std::ptr::null(), 0, None), IronfieldSend::Over);
        assert!(ironfield_next_notice(client, &mut MaybeUninit::uninit()));
        assert_eq!(CStr::from_ptr(ironfield_error()), c"the SDK has a bug: planted");
        ironfield_close(client);
    }
}
