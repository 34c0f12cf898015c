//! An operator's order to go on with the store as it is now, whatever it lacks.

use super::verdict::{Verdict, judge};
use super::{Inquiry, Record, Whereabouts};
use crate::store::Mark;
use crate::{Archive, Cell, Lookup, Result};
use anyhow::{bail, ensure};
use futures_util::future::join_all;
use ironfield_protocol::{NodeId, frame};
use std::time::Duration;

const FOLLOWED_WITHIN: Duration = Duration::from_secs(5);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(50);

/// An order that has passed its checks, and has changed nothing so far.
pub struct Acceptance(Record);

impl Archive {
    /// A digest of what `hosts` find in their stores, and whether any of them waits for an operator to accept that.
    pub async fn pending_move(&self, cell: &impl Cell, hosts: &[NodeId]) -> Result<(u64, bool)> {
        let all = self.survey(cell, hosts, None).await?;
        let setting = self.setting(cell, &self.identity.state());
        let awaits_order = |host: &Whereabouts| {
            let (_, verdict) = judge(host, &Vec::from_iter(&all), &setting);
            host.awaits_order
                || matches!(verdict, Verdict::Wrong(_) | Verdict::InFolders | Verdict::Unproven)
        };
        Ok((digest(&all), all.iter().any(awaits_order)))
    }

    /// Checks that all of `hosts` are set to use one store. `as_of` is what [`pending_move`](Self::pending_move) said
    /// when the order was given.
    pub async fn check_move(
        &self,
        cell: &impl Cell,
        hosts: &[NodeId],
        as_of: u64,
    ) -> Result<Acceptance> {
        let (token, place) = (Some(self.store.post_token().await?), self.store.place.clone());
        let all = self.survey(cell, hosts, token).await;
        self.store.withdraw_token(token).await;
        let all = all?;
        ensure!(digest(&all) == as_of, "the archive has changed since the command was given");
        ensure!(all.iter().all(|it| it.sees_token), "the hosts find different archives at {place}");
        let records = all.iter().filter_map(|host| host.record.as_ref());
        let last = records.map(|it| (it.count(), it.mark.clone())).max();
        let (moves, origin) = last.unwrap_or((0, as_of.to_string()));
        let mark = Mark::derived(&self.identity.home.cluster, &(origin + &place), moves + 1);
        Ok(Acceptance(Record { moves: moves + 1, place, mark }))
    }

    /// Takes that store for the cell's, and gives it a new mark. No backup or copy of it has that. If this fails, it may
    /// have taken effect all the same.
    pub async fn accept_move(
        &self,
        cell: &impl Cell,
        hosts: &[NodeId],
        Acceptance(record): Acceptance,
    ) -> Result<()> {
        let moves = record.moves;
        self.store.put_receipt(&record.mark).await?;
        self.store.replace_mark(record.mark.clone()).await?;
        // The same order at another host may have been quicker.
        self.take_in(Some(record.clone()));
        {
            let mut state = self.identity.state();
            if state.own.record.is_none() {
                self.doubt_store(&mut state, Some(record.clone()));
            }
            if state.own.record.as_ref() == Some(&record) {
                state.own.right_at = Some(moves);
                state.own.mark = Lookup::Found(record.mark.clone());
            }
        }
        self.store.proof.review.notify_one();
        self.save_record().await?;
        // The others are told at once, so that the order outlasts this host's disk. Its answer waits a little for
        // them to follow, since it says how healthy the cell is.
        let followed = async {
            let has_followed = |it: &Whereabouts| it.right_at == Some(moves);
            while !self.inquire(cell, None).await.values().all(has_followed)
                || !self.store.is_confirmed()
            {
                tokio::time::sleep(LOOK_AGAIN_AFTER).await;
            }
        };
        tokio::time::timeout(FOLLOWED_WITHIN, followed).await.ok();
        let mut all = self.inquire(cell, None).await;
        all.insert(cell.me(), self.identity.state().own.clone());
        for host in hosts {
            let theirs = all.get(host).and_then(|it| it.record.as_ref());
            let has_followed = theirs.is_some_and(|it| *it == record || it.moves > moves);
            ensure!(has_followed, "host {host} is not known to have followed");
        }
        Ok(())
    }

    /// What each of `hosts` finds at present. It fails unless all can look in the same place.
    async fn survey(
        &self,
        cell: &impl Cell,
        hosts: &[NodeId],
        token: Option<u64>,
    ) -> Result<Vec<Whereabouts>> {
        let ask =
            |&host| cell.whereabouts(host, Inquiry { afresh: true, token, ..Inquiry::default() });
        let mut all = Vec::new();
        for (&host, answer) in hosts.iter().zip(join_all(hosts.iter().map(ask)).await) {
            let Ok(answer) = answer else { bail!("host {host} does not answer") };
            let (place, own) = (&answer.place, &self.store.place);
            ensure!(
                place == own,
                "host {host} is set to use {place}, and host {} {own}",
                cell.me()
            );
            ensure!(answer.mark != Lookup::Unreadable, "host {host} cannot read its archive");
            ensure!(
                !answer.is_foreign(&self.identity.home.cluster),
                "host {host} finds another cluster's archive; to take that over, delete `cells` in it"
            );
            all.push(answer);
        }
        Ok(all)
    }
}

fn digest(all: &[Whereabouts]) -> u64 {
    let moves = all.iter().filter_map(|host| Some(host.record.as_ref()?.moves)).max();
    let (found, mut bytes) = (all.iter().map(|host| (host.episode, &host.mark)), Vec::new());
    frame::put_value(&mut bytes, &(moves, Vec::from_iter(found)));
    u64::from_le_bytes(*blake3::hash(&bytes).as_bytes().first_chunk().expect("it has 32"))
}
