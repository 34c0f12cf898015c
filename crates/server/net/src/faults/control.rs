//! The control socket, which is the only way to turn a fault switch on.

use super::{ARCHIVE_DOWN, DISK_FULL, ISOLATE, ISOLATE_PEERS, ONE_WAY, POWER_LOSS, SLOW_DISK};
use super::{Faults, Shared, UNCHECKED_DRAINS};
use crate::{clock, lock};
use std::io::{self, BufRead, BufReader, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

impl Faults {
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
}

fn switch(name: &str) -> Result<u32, String> {
    Ok(match name {
        "isolate" => ISOLATE,
        "isolate_peers" => ISOLATE_PEERS,
        "one_way" => ONE_WAY,
        "slow_disk" => SLOW_DISK,
        "disk_full" => DISK_FULL,
        "archive_down" => ARCHIVE_DOWN,
        "unchecked_drains" => UNCHECKED_DRAINS,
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
    use crate::Traffic::*;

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
