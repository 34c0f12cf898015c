//! Asks the hosts how things stand when an operator gives a command, and saves what the core makes of it.

use super::Custody;
use super::news::{ANSWER_TIMEOUT, ask, heard};
use crate::cell::Cell;
use anyhow::{Error, Result};
use ironfield_core_archive::{Inquiry, Sightings};
use ironfield_protocol::NodeId;
use std::time::Duration;

impl Custody {
    /// See [`Identity::accept_loss`](ironfield_core_archive::Identity::accept_loss).
    pub async fn accept_loss(
        &self,
        cell: &impl Cell,
        lost: NodeId,
        loss: u64,
        is_new: bool,
    ) -> Result<()> {
        let others = cell.keepers().into_iter().map(|it| it.id).filter(|&it| it != lost);
        let answers = ask(cell, &Vec::from_iter(others), Inquiry::default(), ANSWER_TIMEOUT).await;
        self.core().identity.accept_loss(lost, loss, is_new, &answers);
        self.save_and_tell(cell, &heard(answers)).await
    }

    /// See [`Identity::accept_damage`](ironfield_core_archive::Identity::accept_damage).
    pub async fn accept_damage(&self, cell: &impl Cell, hosts: &[NodeId]) -> Result<()> {
        let answers = ask(cell, hosts, Inquiry::default(), ANSWER_TIMEOUT).await;
        let is_news = self.core().identity.accept_damage(&answers);
        if is_news { self.save_and_tell(cell, &heard(answers)).await } else { Ok(()) }
    }

    /// The operator's word must outlast this host's disk.
    async fn save_and_tell(&self, cell: &impl Cell, hosts: &[NodeId]) -> Result<()> {
        tokio::join!(self.save_record(), self.tell(cell, hosts)).0
    }

    /// See [`Identity::write_off`](ironfield_core_archive::Identity::write_off).
    pub async fn write_off(&self, hosts: &[NodeId], doubted: &[NodeId], loss: u64) -> Result<()> {
        self.core().identity.write_off(hosts, doubted, loss);
        self.save_record().await
    }

    /// Notes that a host is being removed, so that one which takes its id later is new.
    pub async fn forget(&self, host: NodeId) -> Result<()> {
        self.core().identity.forget(host);
        self.save_record().await
    }

    /// If some of `hosts` wait for an operator to accept a move, a digest of how things stand.
    pub async fn pending_move(&self, cell: &impl Cell, hosts: &[NodeId]) -> Result<Option<u64>> {
        let (sightings, view) = (self.survey(cell, hosts, None).await?, cell.view());
        Ok(self.core().identity.pending_move(&view, &sightings))
    }

    /// Takes the archive that every one of `hosts` is set to use for the cell's, whatever it lacks.
    /// `as_of` is what [`pending_move`](Self::pending_move) said when the command was given.
    pub async fn accept_move(&self, cell: &impl Cell, hosts: &[NodeId], as_of: u64) -> Result<()> {
        if self.survey(cell, hosts, None).await?.prepare_move(as_of).map_err(Error::msg)? {
            let mark = self.core().identity.new_mark();
            self.store.write_mark(mark).await?;
        }
        let token = self.store.post_token().await?;
        let sightings = self.survey(cell, hosts, token).await;
        self.store.withdraw_token(token).await;
        self.core().identity.accept_move(&sightings?).map_err(Error::msg)?;
        self.save_record().await
    }

    /// What each of `hosts` finds at present.
    async fn survey(
        &self,
        cell: &impl Cell,
        hosts: &[NodeId],
        token: Option<u64>,
    ) -> Result<Sightings> {
        let answers = ask(cell, hosts, Inquiry::afresh(token), Duration::MAX).await;
        self.core().identity.sightings(answers).map_err(Error::msg)
    }
}
