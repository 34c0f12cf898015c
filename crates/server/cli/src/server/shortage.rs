//! Outlasts a shortage of descriptors while a node starts.
//!
//! By then some of the node's parts may be running, so the process replaces itself and begins again. To its data
//! directory that is a kill and a restart.

use std::os::unix::process::CommandExt;
use std::process::Command;
use std::time::Duration;

const PAUSE: Duration = Duration::from_secs(1);

/// The time for the log to be written, and for the runtime to hand on a signal that it has noted.
const FLUSH_TIME: Duration = Duration::from_millis(50);

/// It is set for a process that replaces one which ran short.
const MARK: &str = "IRONFIELD_RAN_SHORT";

const STOP_SIGNALS: [libc::c_int; 2] = [libc::SIGTERM, libc::SIGINT];

/// Some libraries keep only the text of the system's error.
pub fn has_caused(error: &anyhow::Error) -> bool {
    let text = format!("{error:#}");
    let is_named = |code| text.contains(&std::io::Error::from_raw_os_error(code).to_string());
    is_named(libc::EMFILE) || is_named(libc::ENFILE)
}

/// Pauses if this process replaces one that ran short. The caller must already be listening for signals.
pub async fn pause_if_replacement() {
    if std::env::var_os(MARK).is_some() {
        mask_stop_signals(libc::SIG_UNBLOCK);
        tokio::time::sleep(PAUSE).await;
    }
}

/// Replaces this process, and never returns. The caller must go on listening for signals.
pub async fn start_again(error: &anyhow::Error) {
    // A signal that the runtime had only noted would be lost with the process's memory.
    extern "C" fn exit(_: libc::c_int) {
        // SAFETY: a signal's handler may call this.
        unsafe { libc::_exit(0) }
    }
    for signal in STOP_SIGNALS {
        // SAFETY: the handler has the right type, and touches no memory.
        unsafe { libc::signal(signal, exit as *const () as libc::sighandler_t) };
    }
    tracing::error!(error = format!("{error:#}"), "too few descriptors; starting again");
    tokio::time::sleep(FLUSH_TIME).await;
    loop {
        // One that comes meanwhile then waits for the new process's handler.
        mask_stop_signals(libc::SIG_BLOCK);
        let error = replace_process();
        mask_stop_signals(libc::SIG_UNBLOCK);
        tracing::warn!(%error, "cannot start again yet");
        tokio::time::sleep(PAUSE).await;
    }
}

/// It goes by the command line, since an upgrade may have deleted the file that is running.
fn replace_process() -> std::io::Error {
    let mut arguments = std::env::args_os();
    Command::new(arguments.next().unwrap_or_default()).args(arguments).env(MARK, "1").exec()
}

fn mask_stop_signals(how: libc::c_int) {
    // SAFETY: zero is a valid set of signals, and the set outlives each call.
    unsafe {
        let mut signals = std::mem::zeroed();
        for signal in STOP_SIGNALS {
            libc::sigaddset(&mut signals, signal);
        }
        libc::pthread_sigmask(how, &signals, std::ptr::null_mut());
    }
}
