//! Carries a connection through a rotation of the cluster's authority, or closes it.
//!
//! When its keys change, each end shows its present certificate, and checks the other's again. So
//! `retire` puts out whoever has only the old one, and honest nodes never have to dial again.

use super::connection::{Connection, Control};
use crate::Keys;
use crate::keys::Proof;
use std::io;

impl Connection {
    /// Fails if the other end of a connection that is up is no longer accepted.
    pub fn follow_keys(&mut self, keys: &Keys) -> io::Result<()> {
        let version = keys.version();
        if std::mem::replace(&mut self.shown.keys_version, version) == version {
            return Ok(());
        }
        let credentials = keys.node_credentials();
        if let Some(offered) = self.shown.offered.take_if(|it| credentials.accept(it)) {
            self.shown.accepted = Some(offered);
        }
        let theirs = self.shown.accepted.clone().or_else(|| self.stream.peer_certificate());
        if !theirs.is_some_and(|theirs| credentials.accept(&theirs)) {
            return Err(io::Error::other("its certificate's authority has been retired"));
        }
        if let Some(proof) = credentials.prove(&self.binding(self.dialed.is_some())?) {
            self.send_control(&Control::Certificate(proof));
        }
        Ok(())
    }

    pub fn on_proof(&mut self, proof: Proof) -> io::Result<()> {
        let certificate = proof.open(&self.binding(self.dialed.is_none())?);
        self.shown.offered = Some(certificate.ok_or_else(|| io::Error::other("a false proof"))?);
        Ok(())
    }

    /// What one end signs. It differs between the ends, so that a proof cannot be sent back.
    fn binding(&self, is_dialer: bool) -> io::Result<Vec<u8>> {
        let end = if is_dialer { "dialer" } else { "listener" };
        let label = format!("EXPORTER-Ironfield certificate of the {end}");
        let secret = self.stream.export_secret(label.as_bytes());
        Ok([label.as_bytes(), &secret.ok_or(io::ErrorKind::Unsupported)?].concat())
    }
}
