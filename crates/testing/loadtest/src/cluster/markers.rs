//! A place for the restart markers of one local cluster, which goes when the cluster does. Hosts
//! would otherwise leave their markers in a shared folder until the machine reboots.

use ironfield_protocol::NodeId;
use std::io;
use std::path::Path;
use std::process::Command;
use tempfile::TempDir;

/// A temporary folder in memory, if this machine has a place for one.
pub struct Markers(Option<TempDir>);

impl Default for Markers {
    fn default() -> Markers {
        Markers(tempfile::Builder::new().prefix("ironfield-markers-").tempdir_in("/dev/shm").ok())
    }
}

impl Markers {
    /// Has the host that `command` starts keep its marker here.
    pub fn keep_for(&self, command: &mut Command) {
        command.envs(self.folder().map(|folder| ("RUNTIME_DIRECTORY", folder.join("run"))));
    }

    /// Loses every marker, as a reboot of all the machines does.
    pub fn lose(&self) -> io::Result<()> {
        self.folder().map_or(Ok(()), |folder| super::disk::wipe(&folder.join("run")))
    }

    /// Loses one host's marker, as a reboot of its machine does.
    pub fn lose_that_of(&self, host: NodeId) -> io::Result<()> {
        let (files, name) = (self.folder().map(super::disk::files), format!("/host-{host}-"));
        let mut own = files.into_iter().flatten().filter(|it| it.to_string_lossy().contains(&name));
        own.try_for_each(std::fs::remove_file)
    }

    fn folder(&self) -> Option<&Path> {
        self.0.as_ref().map(TempDir::path)
    }
}
