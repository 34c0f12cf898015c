//! Child processes that cannot outlive this one, even if it is killed.

use crossbeam_channel::{Sender, bounded};
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::LazyLock;

type Request = (Command, Sender<io::Result<Child>>);

/// A thread that starts every child and never ends. It is needed because the kernel kills a child
/// when the *thread* that started it ends, not the process.
static PARENT: LazyLock<Sender<Request>> = LazyLock::new(|| {
    let (sender, requests) = bounded::<Request>(0);
    std::thread::spawn(move || {
        for (mut command, reply) in requests {
            let _ = reply.send(command.spawn());
        }
    });
    sender
});

/// A child process that is killed and reaped when this value is dropped.
pub struct ChildGuard(pub Child);

impl ChildGuard {
    pub fn spawn(mut command: Command) -> io::Result<ChildGuard> {
        let parent = std::process::id() as libc::pid_t;
        let die_with_parent = move || {
            // SAFETY: neither call takes a pointer.
            let is_armed = unsafe {
                libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL) == 0 && libc::getppid() == parent
            };
            if is_armed { Ok(()) } else { Err(io::ErrorKind::BrokenPipe.into()) }
        };
        // SAFETY: `tether` makes only system calls that are safe between fork and exec.
        unsafe { command.pre_exec(die_with_parent) };
        // The child gets its own process group, so that Ctrl-C reaches only the parent, which then
        // decides how its children end.
        command.process_group(0);
        let (reply, child) = bounded(1);
        PARENT.send((command, reply)).map_err(|_| io::Error::other("cannot start processes"))?;
        child.recv().map_err(io::Error::other)?.map(ChildGuard)
    }

    pub fn is_running(&mut self) -> bool {
        matches!(self.0.try_wait(), Ok(None))
    }

    pub fn signal(&mut self, signal: libc::c_int) {
        if self.is_running() {
            // SAFETY: no pointer is passed, and a child that is not reaped still owns its id.
            unsafe { libc::kill(self.0.id() as libc::pid_t, signal) };
        }
    }
}

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
