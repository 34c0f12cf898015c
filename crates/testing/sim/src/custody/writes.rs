//! Drives a host's archiver, as the server's `ingest` does.

use super::disk::CELL;
use super::oracle::Debt;
use super::process::Process;
use ironfield_core_archive::layout::Partition;
use ironfield_core_archive::{Content, Effect, Ended, Name};
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::{MatchId, MatchResult, MatchSpec};
use serde_json::json;
use std::rc::Rc;

fn ended(id: MatchId) -> MatchStatus {
    let room = json!({
        "phase": "ended", "turns": 1, "seats": [], "snapshots": [], "divergences": [], "final_hashes": [],
    });
    let status = json!({
        "id": id, "label": "", "spec": MatchSpec::default(), "replicas": [], "room": room,
        "policy": {}, "result": MatchResult::default(),
    });
    serde_json::from_value(status).expect("it is a status")
}

impl Process {
    /// Plays the match with this number on the hosts that this one reaches, and tries once to archive it.
    pub async fn archive(&self, number: u8) {
        let replicas = Vec::from_iter(self.all().into_iter().filter_map(|it| self.reach(it)));
        for replica in &replicas {
            replica.machine().disk.data.register.ages[replica.host] |= 1 << number;
            replicas
                .iter()
                .filter(|it| it.host != replica.host)
                .for_each(|it| it.hear_register(replica));
        }
        let mut id = MatchId::default();
        id.0[15] = number;
        self.archiver.borrow_mut().set_keepers(self.view().keepers);
        self.archiver.borrow_mut().set_time(self.world.unix_s());
        self.archiver.borrow_mut().archive(Ended {
            status: ended(id),
            status_file: None,
            replay: Some(()),
        });
        let next = || self.archiver.borrow_mut().poll();
        while let Some(effect) = next() {
            self.core(|core, _| core.tracker.note_writing(self.archiver.borrow().stream()));
            self.perform(effect, id).await;
        }
    }

    async fn perform(&self, effect: Effect<()>, id: MatchId) {
        match effect {
            Effect::Write { write, name, content } => {
                let object = match (name, content) {
                    (Name::Batch { .. }, Content::Json(json)) => {
                        Some(Rc::new(serde_json::from_slice(&json).expect("it is a batch")))
                    }
                    _ => None,
                };
                let holders = self.hear(&[write.host], |it| it.put(name, &object, true)).await;
                self.archiver.borrow_mut().set_stream(self.core(|core, _| core.tracker.stream()));
                self.archiver.borrow_mut().on_written(write, !holders.is_empty());
            }
            Effect::Tell { host, stream, head } if !self.world.has_folders() => {
                let hear = |it: &Process| it.core(|core, _| core.tracker.hear(stream, head));
                let has_heard = self.ask(&[host], hear).await[0].1.is_some();
                self.archiver.borrow_mut().on_told(host, head, has_heard);
            }
            Effect::Stored { name, holders } if self.world.has_folders() => {
                let (keepers, partition) = (self.view().keepers, Partition::of(CELL, name));
                self.core(|core, now| core.monitor.note_stored(now, keepers, partition, &holders));
            }
            Effect::Finished { is_safe: true, .. } => {
                tracing::debug!("{:?}: {id} is archived", self.world.tasks.now());
                self.world.debts.borrow_mut().extend([Debt::Replay(id), Debt::Result(id)]);
                self.world.count("matches in an archive's custody");
            }
            Effect::Tell { .. } | Effect::Stored { .. } | Effect::Finished { .. } => {}
        }
    }
}
