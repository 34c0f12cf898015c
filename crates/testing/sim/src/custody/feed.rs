//! Reads the results feed to its end, as the server's `feed` and its API do.

use super::disk::CELL;
use super::oracle::{Debts, results_in};
use super::process::{Process, id};
use crate::clock::ms;
use ironfield_core_archive::{
    Backlog, Batch, Custodian, Head, Heads, HeadsReport, Name, NextBatches, PageReader, Positions,
    Situation, Streams, Turnout, backlog_of,
};
use ironfield_protocol::Digest;
use std::collections::{BTreeMap, BTreeSet};

impl Process {
    /// Returns the results that came before an empty page, or `None` if the reader is told to try again.
    pub async fn read_feed(&self) -> Option<Debts> {
        let (mut cursor, mut results) = (Positions::new(), Debts::new());
        loop {
            let (backlog, turnout) = match self.world.has_folders() {
                true => self.survey(&cursor).await?,
                false => (self.backlog_in_bucket(&cursor).await?, None),
            };
            let before = cursor.clone();
            let is_held_up = self.read_page(backlog, &mut cursor, &mut results).await;
            if cursor.iter().all(|(stream, next)| next <= before.get(stream).unwrap_or(&0)) {
                return (!is_held_up && self.is_whole(turnout).await).then_some(results);
            }
        }
    }

    async fn read_page(
        &self,
        backlog: Backlog,
        cursor: &mut Positions,
        results: &mut Debts,
    ) -> bool {
        let unread =
            backlog.into_iter().map(|(stream, it)| (stream, it.expect("the feed is short")));
        let (mut page, mut is_held_up) = (PageReader::new(unread.collect(), cursor), false);
        while let Some((id @ ((stream, _), number), date)) = page.next_fetch() {
            match self.find_batch(Name::Batch { stream, number }, date).await {
                Some(batch) => page.on_fetched(id, batch),
                None => {
                    page.on_failed(id);
                    is_held_up = true;
                }
            }
        }
        results.extend(results_in(&page.into_events()));
        is_held_up
    }

    async fn find_batch(&self, name: Name, date: Option<u64>) -> Option<Batch> {
        let found = self.find(name).await;
        self.core(|core, now| core.on_batch_sought(now, name, date, &found)).ok()?;
        Some(found.found().flatten().as_deref().cloned().unwrap_or_default())
    }

    pub async fn review_gaps(&self) {
        for (name, date) in self.core(|core, _| core.gaps.all().clone()) {
            if date.is_none() && !self.is_doubted() && !self.store().objects.contains_key(&name) {
                self.core(|core, _| core.gaps.forget(name));
            } else {
                self.find_batch(name, date).await;
            }
        }
    }

    fn list(&self, cursor: &Positions) -> Option<NextBatches> {
        let streams = self.store().batches(cursor);
        let is_bucket_in_use = !self.world.has_folders() && !streams.is_empty();
        (!self.is_doubted() && (is_bucket_in_use || self.meets(self.standing().for_listing())))
            .then_some(streams)
    }

    async fn survey(&self, cursor: &Positions) -> Option<(Backlog, Option<Turnout>)> {
        let list = |it: &Process| {
            Some((it.core(|core, _| core.identity.comparers().clone()), it.list(cursor)?))
        };
        let before = self.core(|core, _| core.identity.roster().clone());
        let (lists, mut silent) = (self.hear(&self.all(), list).await, self.all());
        let backlog = backlog_of(lists.iter().map(|(_, (_, streams))| streams));
        let heard =
            BTreeMap::from_iter(lists.into_iter().map(|(host, (comparers, _))| (host, comparers)));
        silent.retain(|host| !heard.contains_key(host));
        (!heard.is_empty()).then_some((backlog, Some(Turnout { heard, silent, before })))
    }

    async fn is_whole(&self, turnout: Option<Turnout>) -> bool {
        let Some(turnout) = turnout else { return !self.may_have_left_bucket().await };
        let (keepers, lost) = (self.view().keepers, self.lost());
        let heard = Vec::from_iter(turnout.heard.keys().copied());
        let is_ready = |it: &Process| (!it.checked_by.borrow().is_empty()).then_some(());
        let is_nothing_hidden =
            match self.core(|core, _| turnout.weigh_silence(&core.identity, keepers, &lost)) {
                Ok(None) => true,
                Ok(Some(_)) => self.hear(&heard, is_ready).await.len() == heard.len(),
                Err(_) => false,
            };
        is_nothing_hidden && (turnout.are_compared() || self.are_disks_checked(&heard).await)
    }

    fn situation(&self) -> Situation {
        self.core(|core, _| core.tracker.situation(&core.identity, self.view()))
    }

    fn report_heads(&self, theirs: Digest) -> HeadsReport {
        let situation = self.situation();
        self.core(|core, now| core.tracker.report(now, &situation, 0, theirs))
    }

    async fn backlog_in_bucket(&self, cursor: &Positions) -> Option<Backlog> {
        (!self.is_doubted()).then_some(())?;
        let (me, before) = (id(self.host), self.core(|core, _| core.tracker.heads().clone()));
        let reports = self.hear(&self.others(), |it| Some(it.report_heads(before.digest()))).await;
        let mut reports = BTreeMap::from_iter(reports);
        let may_rely = reports.entry(me).or_insert(self.report_heads(before.digest())).has_looked;
        let (keepers, mut listed) = (self.view().keepers, self.store().batches(cursor));
        let (streams, can_list) =
            (listed.iter().map(|it| it.0).collect(), self.list(cursor).is_some());
        let is_in_place = self.is_in_place();
        let plan = self.core(|Custodian { tracker, .. }, now| {
            let reliable = tracker.on_reports(keepers, &before, &mut reports, may_rely);
            let untold = match tracker.streams_to_list(now, me, &[CELL], &reliable, &reports) {
                Streams::None => BTreeSet::new(),
                Streams::Own => tracker.untold(streams, &reports),
                Streams::OwnInPlace => tracker.untold(is_in_place.then_some(streams)?, &reports),
                Streams::All => can_list.then_some(streams)?,
            };
            Some(tracker.plan(&[CELL], cursor, reliable, untold, 0))
        })?;
        let mut of_stream = |stream| listed.extract_if(.., |it| it.0 == stream).next();
        let lists = plan
            .streams
            .iter()
            .map(|&it| of_stream(it).unwrap_or((it, Some(Vec::new()))))
            .collect();
        Some(plan.into_backlog(lists, cursor))
    }

    pub async fn keep_looking_at_feed(&self) {
        while !self.world.has_folders() {
            self.world.tasks.sleep(ms(300)).await;
            let situation = self.situation();
            if self.core(|core, _| core.tracker.has_looked_in(&situation)) {
                continue;
            }
            let Some(streams) = self.list(&Positions::new()) else { continue };
            self.world.lag().await;
            let head = |numbers: &Option<Vec<u64>>| {
                Some(Head::after(None, *numbers.as_ref()?.last()?, self.world.unix_s()))
            };
            let heads =
                streams.iter().filter_map(|(stream, numbers)| Some((*stream, head(numbers)?)));
            let streams = streams.iter().map(|it| it.0).collect();
            self.core(|core, _| core.tracker.on_look(streams, Heads(heads.collect()), 0));
            self.core(|core, _| core.tracker.note_looked_in(situation));
        }
    }
}
