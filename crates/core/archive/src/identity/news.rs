//! Lets a host hear of the orders that it has missed: its own accepted loss, and a move of the archive.
//!
//! A host that was only frozen or cut off runs on as before. So before it serves a match from its folder, or
//! denies what its bucket lacks, it asks the others what they have recorded. It need not if it did that so lately
//! that no loss can have been accepted since. A host that has just started uses its bucket only once it has asked.
//!
//! A minority of a cell cannot rule out that the rest has gone on without it, in another bucket. So it says of
//! nothing that it is absent. Folders need no such rule, since they must nearly all answer in any case.

use super::provenance::{Checkers, have_checked_each_other};
use super::roster::Roster;
use super::state::{IS_CHECKING, Identity};
use super::verdict::{Record, Whereabouts};
use crate::keeper::Keeper;
use crate::quorum::is_quorum;
use crate::standing::Standing;
use ironfield_protocol::format::OptionalSince;
use ironfield_protocol::{NodeId, Time};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// `accept-loss` is refused until a host has been silent for longer than this.
const FRESH_FOR: Duration = Duration::from_millis(400);

/// After a start, a host's calls may be refused for this long, until the others have met its new process.
const MET_WITHIN: Duration = Duration::from_secs(3);

/// What one host has recorded, as it tells another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct News {
    record: Option<Record>,
    roster: Roster,
    /// Whether it has yet to hear of the asker's folder, which may have last copies.
    lacks_folder: bool,
    #[serde(default, with = "OptionalSince::<2>")]
    checkers: Checkers,
}

impl News {
    /// Whether what these hosts have just been found to lack is not just missing from a backup that one of them
    /// knows of.
    pub fn show_disks_checked(all: &[(NodeId, News)], lost: &[NodeId]) -> bool {
        have_checked_each_other(all.iter().map(|(host, news)| (*host, &news.checkers)), lost)
    }
}

/// One time that this host has asked the others for news.
#[derive(Clone)]
pub struct Asked {
    at: Time,
    /// Whether each host that answered would miss this one's folder.
    pub is_recorded: bool,
    /// Those hosts, and this one.
    heard: Vec<NodeId>,
}

impl Asked {
    /// Whether no loss can have been accepted since.
    pub fn is_fresh(&self, now: Time) -> bool {
        now < self.at + FRESH_FOR
    }

    /// Whether most of these hosts answered, not counting the `lost`.
    pub fn has_quorum(&self, hosts: &[Keeper], lost: &[NodeId]) -> bool {
        is_quorum(&self.heard, hosts, lost)
    }
}

impl Identity {
    pub fn news_for(&mut self, host: NodeId) -> News {
        // A folder that has been exposed since it was last read takes back what it then denied.
        let checkers = match self.standing.is_confirmed() {
            true => self.provenance.checkers(),
            false => Checkers::Only(BTreeSet::new()),
        };
        let (record, roster) = (self.own.record.clone(), self.roster.clone());
        News { record, roster, lacks_folder: self.lacks_folder_of(host), checkers }
    }

    /// Takes in the answers of the hosts that were asked `at` that time.
    pub fn on_news(
        &mut self,
        at: Time,
        answers: impl IntoIterator<Item = (NodeId, News)>,
    ) -> Asked {
        let mut asked = Asked { at, is_recorded: true, heard: vec![self.me()] };
        for (host, news) in answers {
            asked.is_recorded &= !news.lacks_folder;
            asked.heard.push(host);
            self.take_in(news.record, &news.roster);
        }
        asked
    }

    /// Takes in what another host has recorded. It may be able to call this one, though this one cannot call it.
    pub(super) fn take_in(&mut self, record: Option<Record>, roster: &Roster) {
        let has_moved =
            matches!((&self.own.record, &record), (Some(own), Some(it)) if it.moves > own.moves);
        // A folder has others beside it, which are asked too. A bucket is believed by itself.
        if has_moved && !self.is_folder() {
            (self.own.record, self.standing) = (record, Standing::Doubted);
            self.problem = Some(IS_CHECKING.into());
        }
        self.prompts.identify |= self.roster.merge(roster) || has_moved;
    }

    /// Whether this run has heard every host that counts, or has had the time to and has heard one with a record.
    pub(super) fn is_record_confirmed(
        &mut self,
        now: Time,
        members: &[Keeper],
        heard: &BTreeMap<NodeId, Whereabouts>,
    ) -> bool {
        let are_all_heard = members.iter().all(|it| it.is_leaving || heard.contains_key(&it.id));
        let is_one_heard = heard.iter().any(|(&host, it)| host != self.me() && it.record.is_some());
        // A host that knows of no other has yet to learn who is in its cell.
        self.unconfirmed_since.take_if(|since| {
            are_all_heard && members.len() > 1 || is_one_heard && now - *since >= MET_WITHIN
        });
        self.unconfirmed_since.is_none()
    }
}
