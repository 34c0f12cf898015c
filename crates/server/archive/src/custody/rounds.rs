//! Looks at the store and asks the other hosts, for each of the identity's rounds.

use super::Custody;
use super::failures::STORE_TIMEOUT;
use super::news::{ANSWER_TIMEOUT, ask};
use crate::cell::Cell;
use crate::folder::Folder;
use anyhow::Result;
use ironfield_core_archive::{Inquiry, Inscription, Look, Rest, Round, Whereabouts};
use ironfield_protocol::NodeId;
use ironfield_server_net::clock::now;
use std::collections::BTreeMap;
use tokio::time::{sleep, timeout};

impl Custody {
    /// Where this host keeps the archive.
    pub async fn whereabouts(&self, inquiry: Inquiry) -> Whereabouts {
        let token = inquiry.token;
        if self.core().identity.on_inquiry(inquiry) {
            self.look_at_store(self.store.read_mark()).await;
        }
        let sees_token = self.store.has_token(token).await;
        self.core().identity.whereabouts(sees_token)
    }

    async fn look_at_store(&self, read_mark: impl Future<Output = Result<Option<String>>>) {
        let is_unrecorded = self.core().identity.is_unrecorded();
        let look = async {
            let before = self.store.in_folder(Folder::volume).await.ok();
            let mark = read_mark.await?;
            let needs_id = mark.is_none() && self.store.is_folder();
            let id = if needs_id { self.store.in_folder(Folder::id).await.ok() } else { None };
            // If the volume goes in between, it is the one that had the mark.
            let volume =
                if needs_id { self.store.in_folder(Folder::volume).await.ok() } else { before };
            let is_new_here =
                is_unrecorded && self.store.in_folder(Folder::is_unstamped).await.unwrap_or(false);
            let is_earlier_copy = needs_id && self.store.in_folder(Folder::is_marked).await?;
            let has_inherited_stamp = self.store.has_inherited_stamp();
            Ok(Look { mark, id, volume, is_new_here, is_earlier_copy, has_inherited_stamp })
        };
        let look = self.failures.attempt(look).await;
        self.core().identity.on_look(now(), look);
    }

    pub(crate) async fn keep_identifying(&self, cell: &impl Cell) {
        loop {
            self.identify(cell).await;
            let Rest { at_most, is_wakeable } = self.core().identity.rest();
            tokio::select! {
                () = sleep(at_most) => {}
                () = self.round_is_due.notified(), if is_wakeable => {}
            }
        }
    }

    async fn identify(&self, cell: &impl Cell) {
        let members = cell.keepers();
        let ((), answers) =
            tokio::join!(self.look_at_store(self.read_renewed_mark(cell)), self.inquire(cell));
        let mut round = Round { members, answers, ..Round::default() };
        let doubted = self.core().identity.host_to_ask_afresh(&round);
        for (_, answer) in
            ask(cell, doubted.as_slice(), Inquiry::afresh(None), ANSWER_TIMEOUT).await
        {
            round.on_asked_afresh(answer);
        }
        if self.core().identity.needs_lost() {
            round.lost = cell.lost().await;
        }
        self.check_founding(cell, &round).await;
        self.restore_founding(cell).await;
        if self.core().identity.would_stay_empty() {
            let inherited = cell.inherited();
            let look = self.store.in_folder(move |folder| folder.id_if_empty(&inherited));
            round.empty_folder =
                timeout(STORE_TIMEOUT, look).await.ok().and_then(Result::ok).flatten();
        }
        if self.core().identity.is_readable() {
            round.is_unwritable =
                self.failures.attempt(self.store.ensure_writable()).await.is_none();
        }
        round.failure = self.failures.take();
        let view = cell.view();
        let inscription = self.core().conclude(now(), &view, round);
        match inscription {
            Some(Inscription::Stamp) => self.store.begin_stamping().await,
            Some(Inscription::Mark(mark)) => {
                _ = self.failures.attempt(self.store.write_mark(mark)).await
            }
            None => {}
        }
        if let Err(error) = self.save_record().await {
            tracing::warn!(%error, "cannot record which archive the cell uses");
        }
    }

    /// What each of the other hosts says, if it answers.
    async fn inquire(&self, cell: &impl Cell) -> BTreeMap<NodeId, Whereabouts> {
        let needs_token = self.core().identity.needs_token();
        let token = if needs_token {
            self.failures.attempt(self.store.post_token()).await.flatten()
        } else {
            None
        };
        let inquiry = self.core().identity.inquiry(token);
        let patience = if token.is_some() { STORE_TIMEOUT } else { ANSWER_TIMEOUT };
        let others = cell.keepers().into_iter().map(|it| it.id).filter(|&id| id != cell.me());
        let answers = ask(cell, &Vec::from_iter(others), inquiry, patience).await;
        timeout(STORE_TIMEOUT, self.store.withdraw_token(token)).await.ok();
        answers.into_iter().filter_map(|(host, answer)| Some((host, answer?))).collect()
    }

    async fn check_founding(&self, cell: &impl Cell, round: &Round) {
        let view = cell.view();
        let is_due = self.core().identity.is_founding_check_due(&view, round);
        let Some(founding) = cell.founding().filter(|_| is_due) else { return };
        let check = async {
            if self.store.record_founding(founding).await? {
                cell.note_refounding(founding).await?;
            }
            anyhow::Ok(())
        };
        if self.failures.attempt(check).await.is_some() {
            self.core().identity.on_founding_checked();
        }
    }
}
