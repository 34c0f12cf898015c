//! Checks suspensions and forks. A fork's clients are judged like any others, by the vouches that it has inherited.

use super::Oracle;
use super::model::{Served, Vouch};
use super::snapshots;
use ironfield_core_archive::Name;
use ironfield_protocol::api::{ArchivedSnapshot, MatchStatus, Relative};
use ironfield_protocol::{MatchId, PassGeneration, SeatSet, Time, TurnNumber};

/// What a fork takes from its parent, besides the turns.
#[derive(Clone, Copy)]
pub struct Inheritance {
    pub parent: Relative,
    pub snapshot: Option<ArchivedSnapshot>,
    pub asked_at: Time,
}

impl Oracle {
    /// Checks the status from which a fork with this many `turns` is made, and which was asked for at that time.
    pub fn on_fork(
        &mut self,
        room: usize,
        status: &MatchStatus,
        turns: TurnNumber,
        asked_at: Time,
    ) -> Inheritance {
        for &ArchivedSnapshot { claim, .. } in &status.archived_snapshots {
            let is_safe = self.archived.is_snapshot_safe(Name::of_snapshot(status.id, claim.turn));
            self.expect("P18", is_safe, || {
                format!("the snapshot of turn {} has too few copies", claim.turn)
            });
            let served =
                Served { turn: claim.turn, digest: claim.digest, asked_at, received_at: asked_at };
            self.judge(snapshots::check_attested(&self.models[room], served));
            self.models[room].served.push(served);
        }
        if status.suspended && status.room.phase.is_over() {
            let is_whole = self.models[room].landed.values().all(|&(turn, _)| turn < turns);
            self.expect(
                "P18",
                is_whole,
                || "a suspended match has a saved input that its fork lacks",
            );
        }
        let snapshot = status.archived_snapshots.iter().copied().rfind(|it| it.claim.turn < turns);
        self.tally.add("forks", 1);
        self.tally.add("forks with a snapshot", snapshot.is_some().into());
        self.tally.add(
            "forks with their last turn's snapshot",
            snapshot.is_some_and(|it| it.claim.turn + 1 == turns).into(),
        );
        Inheritance { parent: Relative { id: status.id, turns }, snapshot, asked_at }
    }

    /// Gives a fork's model the vouches for its snapshot that stood when it was asked for.
    pub fn inherit(&mut self, fork: usize, parent: usize, inheritance: &Inheritance) {
        let Some(ArchivedSnapshot { claim, .. }) = inheritance.snapshot else { return };
        let (parent, generation) = (&self.models[parent], PassGeneration::default());
        let made = parent.vouches.iter().filter(|it| it.claim == claim);
        let stands =
            |it: &&Vouch| inheritance.asked_at <= parent.orders.barred_at(it.seat, it.generation);
        let backers: SeatSet = made.clone().filter(stands).map(|it| it.seat).collect();
        // A revoked backer is neither for the snapshot nor against it.
        let electorate = parent.electorates[&claim.turn] - made.map(|it| it.seat).collect();
        let fork = &mut self.models[fork];
        fork.vouches.extend(backers.iter().map(|seat| Vouch { seat, generation, claim }));
        fork.electorates.insert(claim.turn, electorate | backers);
    }

    /// Does what the API does before it finishes a fork.
    pub fn copy_snapshot(&mut self, inheritance: &Inheritance, fork: MatchId) {
        let Some(turn) = inheritance.snapshot.map(|it| it.claim.turn) else { return };
        let snapshots = &mut self.archived.snapshots;
        let original = snapshots.get(&Name::of_snapshot(inheritance.parent.id, turn)).cloned();
        snapshots.extend(original.map(|it| (Name::of_snapshot(fork, turn), it)));
    }
}
