//! An operator's orders to go on with the archive as it is now, whatever it lacks.

use super::verdict::{Record, Verdict, judge};
use super::{ANSWER_TIMEOUT, Inquiry, Whereabouts};
use crate::store::FOLDERS;
use crate::{Archive, Cell, Lookup, Result};
use anyhow::{bail, ensure};
use futures_util::future::join_all;
use ironfield_protocol::{NodeId, frame};
use tokio::time::timeout;

/// A host whose folder may be an earlier copy, which the other hosts have yet to make up for.
pub struct OldDisk {
    pub host: NodeId,
    /// The number of its restore, if that is known, its folder is in place, and no order has covered it.
    restore: Option<u64>,
    /// Whether it may have lost last copies already, whatever becomes of the other hosts.
    pub awaits_order: bool,
}

impl Archive {
    /// Takes an operator's word that the folders which these hosts have lost are gone for good.
    /// `loss` names the order, so that it counts once however often it is given. The `doubted` hosts may lack
    /// what they had shared with those.
    pub async fn write_off(&self, hosts: &[NodeId], doubted: &[NodeId], loss: u64) -> Result<()> {
        {
            let roster = &mut self.identity.state().roster;
            roster.write_off(hosts, loss);
            roster.widen_loss(loss, doubted);
        }
        self.identity.wake.notify_one();
        self.save_record().await
    }

    /// The same, and tells the hosts that answer, so that the order outlasts this one's disk.
    pub async fn write_off_everywhere(
        &self,
        cell: &impl Cell,
        hosts: &[NodeId],
        doubted: &[NodeId],
        loss: u64,
    ) -> Result<()> {
        let saved = self.write_off(hosts, doubted, loss).await;
        self.inquire(cell).await;
        saved
    }

    /// Notes that a host is being removed, so that one which takes its id later is new.
    pub async fn forget(&self, host: NodeId) -> Result<()> {
        self.identity.state().roster.begin_life(host);
        self.identity.wake.notify_one();
        self.save_record().await
    }

    /// Whether whatever the last move put in the folder of `host` has reached other hosts.
    pub fn is_copied_since_move(&self, host: NodeId) -> bool {
        self.identity.state().roster.is_copied_since_move(host)
    }

    /// Those of `hosts` whose folders have no mark, and whose data directories remember none.
    pub async fn wiped_among(&self, cell: &impl Cell, hosts: &[NodeId]) -> Vec<NodeId> {
        let if_wiped = async |&host| {
            let answer = timeout(ANSWER_TIMEOUT, cell.whereabouts(host, Inquiry::default()));
            let Whereabouts { place, mark, right_at, .. } = answer.await.ok()?.ok()?;
            (place == FOLDERS && mark == Lookup::Absent && right_at.is_none()).then_some(host)
        };
        join_all(hosts.iter().map(if_wiped)).await.into_iter().flatten().collect()
    }

    /// Those of `hosts` that are silent, or may have been restored since `lost` last compared folders with them.
    pub async fn doubted_among(
        &self,
        cell: &impl Cell,
        hosts: &[NodeId],
        lost: NodeId,
    ) -> Vec<NodeId> {
        let if_doubted = async |&host| {
            let answer = timeout(ANSWER_TIMEOUT, cell.whereabouts(host, Inquiry::default()));
            (!matches!(answer.await, Ok(Ok(it)) if it.comparers.include(lost))).then_some(host)
        };
        join_all(hosts.iter().map(if_doubted)).await.into_iter().flatten().collect()
    }

    /// Those of `hosts` that are on a backup, or have lost their data directories and kept their folders.
    pub async fn old_among(&self, cell: &impl Cell, hosts: &[NodeId]) -> Vec<OldDisk> {
        let if_old = async |&host| {
            let answer = timeout(ANSWER_TIMEOUT, cell.whereabouts(host, Inquiry::default()));
            let answer = answer.await.ok()?.ok()?;
            let roster = &self.identity.state().roster;
            let is_marked = matches!(answer.mark, Lookup::Found(_));
            (answer.comparers.is_old() || answer.restore.is_some()).then(|| OldDisk {
                host,
                restore: answer
                    .restore
                    .map(|it| it.number)
                    .filter(|&it| is_marked && !roster.is_excused(host, it)),
                awaits_order: answer.awaits_order || roster.may_have_last_copies(host),
            })
        };
        join_all(hosts.iter().map(if_old)).await.into_iter().flatten().collect()
    }

    /// Takes an operator's word to go on without what these disks have lost, and returns the hosts for which
    /// that is news. The [`write_off`](Self::write_off) that must follow saves it.
    pub fn excuse(&self, disks: &[OldDisk]) -> Vec<NodeId> {
        let roster = &mut self.identity.state().roster;
        let excuse = |disk: &OldDisk| {
            roster.excuse(disk.restore?);
            // The disk that it had before must give way if it turns up, and this one must still be missed.
            roster.begin_life(disk.host);
            roster.note(disk.host, None);
            Some(disk.host)
        };
        disks.iter().filter_map(excuse).collect()
    }

    /// If some of `hosts` wait for an operator to accept a move, a digest of how things stand.
    pub async fn pending_move(&self, cell: &impl Cell, hosts: &[NodeId]) -> Result<Option<u64>> {
        let all = self.survey(cell, hosts, None).await?;
        let setting = self.setting(cell, &self.identity.state());
        let awaits_order = |host: &Whereabouts| {
            let (_, verdict) = judge(host, &Vec::from_iter(&all), &setting);
            host.awaits_order
                || matches!(
                    verdict,
                    Verdict::Wrong(_) | Verdict::Displaced(_) | Verdict::Wiped | Verdict::Unproven
                )
        };
        Ok(all.iter().any(awaits_order).then(|| digest(&all)))
    }

    /// Takes the archive that every one of `hosts` is set to use for the cell's, whatever it lacks.
    /// `as_of` is what [`pending_move`](Self::pending_move) said when the order was given.
    pub async fn accept_move(&self, cell: &impl Cell, hosts: &[NodeId], as_of: u64) -> Result<()> {
        let all = self.survey(cell, hosts, None).await?;
        ensure!(digest(&all) == as_of, "the archive has changed since the order was given");
        if all.iter().all(|host| host.mark == Lookup::Absent) {
            self.store.write_mark(self.new_mark()).await?;
        }
        let token = self.store.post_token().await?;
        let (all, place) = (self.survey(cell, hosts, token).await, self.store.place_name.clone());
        self.store.withdraw_token(token).await;
        let all = all?;
        let Some(mark) = all.iter().find_map(|host| host.mark.clone().found()) else {
            bail!("the archive has not kept its mark")
        };
        let is_shared = all.iter().all(|host| host.sees_token);
        ensure!(place == FOLDERS || is_shared, "the hosts find different archives at {place}");
        let moves = all.iter().filter_map(|host| Some(host.record.as_ref()?.moves + 1)).max();
        let moves = moves.unwrap_or(1);
        {
            let mut state = self.identity.state();
            state.own.record = Some(Record { moves, place, mark });
            state.roster.begin_move(moves);
            // Any of them may have the only copies, and be wiped before it hears of this order.
            for (&host, found) in hosts.iter().zip(&all).filter(|_| self.store.is_folder()) {
                state.roster.note(host, found.folder);
                found.restore.into_iter().for_each(|it| state.roster.excuse(it.number));
            }
            if is_shared {
                state.own.right_at = Some(moves);
            }
        }
        self.save_record().await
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
            let (place, own) = (&answer.place, &self.store.place_name);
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
    let (found, mut bytes) =
        (all.iter().map(|host| (host.episode, &host.mark, host.restore)), Vec::new());
    frame::put_value(&mut bytes, &(moves, Vec::from_iter(found)));
    u64::from_le_bytes(*blake3::hash(&bytes).as_bytes().first_chunk().expect("it has 32"))
}
