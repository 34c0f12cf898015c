//! Network namespaces that a test makes for itself, and that vanish with it.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant};

/// A network namespace.
pub struct Machine(File);

impl Machine {
    pub fn new() -> Machine {
        // SAFETY: it concerns only this thread's network.
        assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNET) }, 0, "this test needs root");
        for check in
            ["6/conf/default/accept_dad", "4/conf/default/rp_filter", "4/conf/all/rp_filter"]
        {
            fs::write(format!("/proc/sys/net/ipv{check}"), "0").unwrap();
        }
        Machine(File::open("/proc/thread-self/ns/net").unwrap())
    }

    /// The name by which `ip` can find it.
    pub fn path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// Moves this thread there, and runs `ip` with each of the commands, which end with semicolons.
    pub fn ip(&self, commands: &str) {
        // SAFETY: as above.
        assert_eq!(unsafe { libc::setns(self.0.as_raw_fd(), libc::CLONE_NEWNET) }, 0);
        for command in commands.split_terminator(';') {
            let status = std::process::Command::new("ip").args(command.split_whitespace()).status();
            assert!(status.unwrap().success(), "ip {command}");
        }
    }

    /// A number from the last line of one of its files in `/proc/net` that has this label.
    pub fn count(&self, file: &str, label: &str, column: usize) -> usize {
        self.ip("");
        let text = fs::read_to_string(format!("/proc/thread-self/net/{file}")).unwrap();
        let line = text.lines().rfind(|line| line.trim().starts_with(label));
        line.map_or(0, |line| line.split_whitespace().nth(column).unwrap().parse().unwrap())
    }
}

/// The limit is only so that a broken test ends.
#[track_caller]
pub fn until<T, E: std::fmt::Debug>(what: &str, mut attempt: impl FnMut() -> Result<T, E>) -> T {
    let began = Instant::now();
    loop {
        match attempt() {
            Ok(done) => return done,
            Err(last) => {
                assert!(began.elapsed().as_secs() < 30, "gave up waiting until {what}: {last:?}")
            }
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}
