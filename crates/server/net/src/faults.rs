//! Switches with which a test makes one process lose its network, its disk or its power, on a
//! machine where it may not do so for real. All are off unless a control socket was asked for.

use crate::{clock, lock};
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// How long each sync takes under `slow_disk`.
pub const SLOW_SYNC: Duration = Duration::from_millis(500);

const ISOLATE: u32 = 1;
const ISOLATE_PEERS: u32 = 1 << 1;
const ONE_WAY: u32 = 1 << 2;
const SLOW_DISK: u32 = 1 << 3;
const DISK_FULL: u32 = 1 << 4;
const ARCHIVE_DOWN: u32 = 1 << 5;
const POWER_LOSS: u32 = 1 << 6;

/// Sockets whose closing is being kept quiet. Past this many, the oldest is closed after all.
const PARKED_MAX: usize = 8192;

/// Who is at the other end of a socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    /// Players, spectators and callers of the HTTP API.
    Client,
    /// Other servers, the registry and the archive.
    Peer,
    /// An edge and its own host, which no network fault can part.
    Local,
}

type Hook = Box<dyn Fn() + Send>;

#[derive(Clone, Default)]
pub struct Faults(Arc<Shared>);

#[derive(Default)]
struct Shared {
    listening: bool,
    switches: AtomicU32,
    version: AtomicU64,
    on_change: Mutex<Vec<Hook>>,
    on_power_loss: Mutex<Vec<Hook>>,
    parked: Mutex<std::collections::VecDeque<(Traffic, mio::net::TcpStream)>>,
}

impl std::fmt::Debug for Faults {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "Faults({:#b})", self.0.switches.load(SeqCst))
    }
}

impl Faults {
    pub fn none() -> Faults {
        Faults::default()
    }

    /// Takes commands on a Unix socket, one to a line, each answered by `ok` or `error: why`.
    #[cfg(unix)]
    pub fn listen(path: &Path) -> io::Result<Faults> {
        use std::os::unix::fs::{FileTypeExt, PermissionsExt};
        // A killed process leaves its socket behind.
        if std::fs::symlink_metadata(path).is_ok_and(|old| old.file_type().is_socket()) {
            std::fs::remove_file(path)?;
        }
        let listener = std::os::unix::net::UnixListener::bind(path)?;
        std::fs::set_permissions(path, std::fs::Permissions::from_mode(0o600))?;
        let faults = Faults(Arc::new(Shared { listening: true, ..Shared::default() }));
        let switches = faults.clone();
        std::thread::Builder::new().name("faults".into()).spawn(move || {
            for socket in listener.incoming().flatten() {
                let switches = switches.clone();
                std::thread::spawn(move || switches.serve(&socket, &socket));
            }
        })?;
        Ok(faults)
    }

    /// Whether there is a control socket. If not, nobody need prepare for a power cut.
    pub fn is_listening(&self) -> bool {
        self.0.listening
    }

    fn serve(&self, commands: impl io::Read, mut answers: impl Write) -> io::Result<()> {
        for line in BufReader::new(commands).lines() {
            let answer =
                self.apply(&line?).map_or_else(|e| format!("error: {e}"), |()| "ok".into());
            answers.write_all(format!("{answer}\n").as_bytes())?;
        }
        Ok(())
    }

    /// Carries out one command of the control socket.
    pub fn apply(&self, command: &str) -> Result<(), String> {
        match command.split_whitespace().collect::<Vec<_>>()[..] {
            ["power_loss"] => {
                self.0.switches.fetch_or(POWER_LOSS, SeqCst);
                lock(&self.0.on_power_loss).iter().for_each(|hook| hook());
            }
            ["clock_jump", seconds] => {
                clock::jump(seconds.parse::<i32>().map_err(|e| format!("{seconds}: {e}"))?.into());
            }
            [name, "on"] => drop(self.0.switches.fetch_or(switch(name)?, SeqCst)),
            [name, "off"] => drop(self.0.switches.fetch_and(!switch(name)?, SeqCst)),
            _ => return Err(format!("`{command}` is not a command")),
        }
        tracing::warn!(command, "a fault switch was thrown");
        lock(&self.0.parked).retain(|(traffic, _)| !self.can_send(*traffic));
        self.0.version.fetch_add(1, SeqCst);
        lock(&self.0.on_change).iter().for_each(|hook| hook());
        Ok(())
    }

    fn any(&self, switches: u32) -> bool {
        self.0.switches.load(SeqCst) & switches != 0
    }

    pub fn can_receive(&self, traffic: Traffic) -> bool {
        !self.any(match traffic {
            Traffic::Client => POWER_LOSS | ISOLATE,
            Traffic::Peer => POWER_LOSS | ISOLATE | ISOLATE_PEERS,
            Traffic::Local => POWER_LOSS,
        })
    }

    pub fn can_send(&self, traffic: Traffic) -> bool {
        self.can_receive(traffic) && (traffic == Traffic::Local || !self.any(ONE_WAY))
    }

    pub fn slow_disk(&self) -> bool {
        self.any(SLOW_DISK)
    }

    pub fn disk_full(&self) -> bool {
        self.any(DISK_FULL)
    }

    pub fn archive_down(&self) -> bool {
        self.any(ARCHIVE_DOWN)
    }

    pub fn powered_off(&self) -> bool {
        self.any(POWER_LOSS)
    }

    /// Never returns once the power is off.
    pub fn freeze_if_powered_off(&self) {
        while self.powered_off() {
            std::thread::park();
        }
    }

    /// `hook` runs once every socket is silent, and before `power_loss` is answered.
    pub fn on_power_loss(&self, hook: impl Fn() + Send + 'static) {
        lock(&self.0.on_power_loss).push(Box::new(hook));
    }

    /// `hook` runs after every command.
    pub fn on_change(&self, hook: impl Fn() + Send + 'static) {
        lock(&self.0.on_change).push(Box::new(hook));
    }

    /// Rises with every command. A healed stream gets no new event, so try each again when it does.
    pub fn version(&self) -> u64 {
        self.0.version.load(SeqCst)
    }

    /// Closes `socket`, but not before the other end may hear of it.
    pub(crate) fn close_quietly(&self, traffic: Traffic, socket: mio::net::TcpStream) {
        if self.can_send(traffic) {
            return;
        }
        let mut parked = lock(&self.0.parked);
        if parked.len() == PARKED_MAX {
            parked.pop_front();
        }
        parked.push_back((traffic, socket));
    }
}

fn switch(name: &str) -> Result<u32, String> {
    Ok(match name {
        "isolate" => ISOLATE,
        "isolate_peers" => ISOLATE_PEERS,
        "one_way" => ONE_WAY,
        "slow_disk" => SLOW_DISK,
        "disk_full" => DISK_FULL,
        "archive_down" => ARCHIVE_DOWN,
        _ => return Err(format!("there is no switch `{name}`")),
    })
}

/// Gives `command` to the process that listens on `socket`, and waits until it has taken effect.
#[cfg(unix)]
pub fn send(socket: &Path, command: &str) -> io::Result<()> {
    let mut socket = std::os::unix::net::UnixStream::connect(socket)?;
    socket.set_read_timeout(Some(Duration::from_secs(10)))?;
    socket.write_all(format!("{command}\n").as_bytes())?;
    let mut answer = String::new();
    BufReader::new(socket).read_line(&mut answer)?;
    match answer.trim() {
        "ok" => Ok(()),
        other => Err(io::Error::other(format!("`{command}` was answered `{other}`"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Traffic::*;

    #[test]
    fn each_switch_cuts_only_its_own_traffic() {
        let table = [
            ("isolate on", [false, false, true], [false, false, true]),
            ("isolate_peers on", [true, false, true], [true, false, true]),
            ("one_way on", [false, false, true], [true, true, true]),
            ("disk_full on", [true; 3], [true; 3]),
            ("power_loss", [false; 3], [false; 3]),
        ];
        for (command, sends, receives) in table {
            let faults = Faults::none();
            faults.apply(command).unwrap();
            assert_eq!([Client, Peer, Local].map(|t| faults.can_send(t)), sends, "{command}");
            assert_eq!([Client, Peer, Local].map(|t| faults.can_receive(t)), receives, "{command}");
        }
    }

    #[test]
    fn power_loss_is_answered_after_its_hooks_and_they_run_in_silence() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("faults");
        let faults = Faults::listen(&path).unwrap();
        let (ran, seen) = std::sync::mpsc::channel();
        let inside = faults.clone();
        faults.on_power_loss(move || ran.send(inside.can_send(Local)).unwrap());
        assert!(send(&path, "gravity off").is_err());
        send(&path, "power_loss").unwrap();
        assert_eq!(seen.try_recv(), Ok(false));
    }
}
