//! The C interface to the SDK. `include/ironfield.h` is generated from this crate.
//!
//! A client is passed as a reference, so C must give a pointer that `ironfield_connect` returned.

mod duty;
mod notice;

pub use duty::{IronfieldDuty, IronfieldDutyKind, IronfieldItem, IronfieldItemKind};
pub use notice::{IronfieldNotice, IronfieldNoticeKind, IronfieldSend, IronfieldStatus};

use ironfield_client::{Client, Config, Notice, Options, Request, Transport, Trust};
use ironfield_protocol::api::Pass;
use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char};
use std::mem::MaybeUninit;
use std::time::Duration;

thread_local! {
    static ERROR: RefCell<CString> = RefCell::default();
}

pub struct IronfieldClient {
    client: Client,
    /// What the last duty's pointers point into.
    duty: Option<Request>,
    items: Vec<IronfieldItem>,
}

/// All zeros is the default.
#[repr(C)]
pub struct IronfieldOptions {
    /// "tcp", "tls", "websocket" or "udp". Null: TLS where an edge offers it, and otherwise TCP.
    pub transport: *const c_char,
    /// The text of the cluster's trust.pem. Null: the public authorities that browsers believe.
    pub trust_pem: *const c_char,
    /// Hand over each turn as it arrives, however unevenly.
    pub no_jitter_buffer: bool,
    /// Play the whole log, and ask for no snapshot.
    pub from_seed: bool,
}

fn complain(error: impl ToString) {
    ERROR.set(CString::new(error.to_string().replace('\0', "")).unwrap_or_default());
}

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

fn read_pass(json: Option<&[u8]>) -> Result<Pass, String> {
    serde_json::from_slice(json.unwrap_or_default())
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
    let (pass, options) =
        unsafe { (read_text(pass_json), options.map(|given| read_options(given))) };
    let connect = || {
        let options = options.transpose()?.unwrap_or_default();
        Client::connect(read_pass(pass)?, options).map_err(|error| error.to_string())
    };
    match connect().map_err(complain) {
        Ok(client) => {
            Box::into_raw(Box::new(IronfieldClient { client, duty: None, items: Vec::new() }))
        }
        Err(()) => std::ptr::null_mut(),
    }
}

/// Hangs up and frees the client, which may be null. The seat can still be rejoined.
///
/// # Safety
/// The client is not used again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_close(client: *mut IronfieldClient) {
    if !client.is_null() {
        // SAFETY: it came from `Box::into_raw`, and the caller gives it up.
        drop(unsafe { Box::from_raw(client) });
    }
}

/// The last failure on this thread, as UTF-8. It is good until this thread's next call.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_error() -> *const c_char {
    ERROR.with_borrow(|error| error.as_ptr())
}

/// Why a connection last failed, or an empty string: the place to look if a client never gets in.
/// It is good until this thread's next call.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_connection_error(client: &IronfieldClient) -> *const c_char {
    complain(client.client.last_error().map(ToString::to_string).unwrap_or_default());
    ironfield_error()
}

/// Does the network's work, and fills `duty` if there is one. Call it in menus and pauses too.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_next_duty(
    client: &mut IronfieldClient,
    duty: &mut MaybeUninit<IronfieldDuty>,
) -> bool {
    client.duty = client.client.next_request();
    let (Some(next), Some(spec)) = (&client.duty, client.client.session().spec()) else {
        return false;
    };
    let flat = duty::flatten(next, &mut client.items);
    duty.write(IronfieldDuty { seed: spec.seed, seats: spec.seats, turn_hz: spec.turn_hz, ..flat });
    true
}

/// Fills `notice` if there is one. A game may ignore them all and still stay in step.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_next_notice(
    client: &mut IronfieldClient,
    notice: &mut MaybeUninit<IronfieldNotice>,
) -> bool {
    let Some(next) = client.client.next_notice() else { return false };
    if let Notice::Failed(failure) = next {
        complain(failure);
    }
    notice.write(next.into());
    true
}

/// Sleeps until there may be a duty or a notice, or for `timeout_ms`. For loops with no frames.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_wait(client: &mut IronfieldClient, timeout_ms: u32) {
    client.client.wait(Duration::from_millis(timeout_ms.into()));
}

/// Sends an input. `seq`, unless it is null, gets the number by which notices will name it.
///
/// # Safety
/// `payload` points to `len` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_send(
    client: &mut IronfieldClient,
    payload: *const u8,
    len: usize,
    seq: Option<&mut MaybeUninit<u32>>,
) -> IronfieldSend {
    // SAFETY: as the caller promises.
    match client.client.send(unsafe { read_bytes(payload, len) }) {
        Ok(number) => {
            if let Some(seq) = seq {
                seq.write(number);
            }
            IronfieldSend::Queued
        }
        Err(error) => {
            complain(error);
            error.into()
        }
    }
}

/// The answer to a `HASH` duty.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_report(client: &mut IronfieldClient, turn: u32, hash: u64) {
    client.client.report(turn, hash);
}

/// The answer to a `SAVE` duty.
///
/// # Safety
/// `state` points to `len` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_save(
    client: &mut IronfieldClient,
    turn: u32,
    hash: u64,
    state: *const u8,
    len: usize,
) {
    // SAFETY: as the caller promises.
    client.client.save(turn, hash, unsafe { read_bytes(state, len) }.to_vec());
}

/// The answer to a `RESTORE` duty: whether the state loaded, and the world's hash if it did.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_restored(client: &mut IronfieldClient, loaded: bool, hash: u64) {
    client.client.restored(loaded.then(|| hash.into()));
}

/// Asks for a pause, or for its end. It takes the other players' agreement.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_want_pause(client: &mut IronfieldClient, paused: bool) {
    client.client.want_pause(paused);
}

/// Says that the game is over. The match ends when the other players say so too.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_finish(client: &mut IronfieldClient) {
    client.client.finish();
}

/// Gives up the seat for good, or stops watching. Go on until the client is over.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_leave(client: &mut IronfieldClient) {
    client.client.leave();
}

/// Takes a fresh pass for the same seat or view; a client that has failed tries again.
/// Returns false if the pass is not valid.
///
/// # Safety
/// `pass_json` ends with a zero.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_renew(
    client: &mut IronfieldClient,
    pass_json: *const c_char,
) -> bool {
    // SAFETY: as the caller promises.
    let pass = read_pass(unsafe { read_text(pass_json) });
    pass.map(|pass| client.client.renew(pass)).map_err(complain).is_ok()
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

#[unsafe(no_mangle)]
pub extern "C" fn ironfield_status(client: &IronfieldClient) -> IronfieldStatus {
    client.client.session().into()
}
