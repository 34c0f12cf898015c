//! Whether a host's store is its cell's archive, given what every host that answers has found.

use super::Comparers;
use super::exposure::Checkers;
use super::restores::Restore;
use super::retention::Retentions;
use super::roster::{History, Roster};
use crate::store::{FOLDERS, FOREIGN_FOLDER};
use crate::{COPIES_NEEDED, Lookup};
use ironfield_protocol::NodeId;
use ironfield_protocol::format::OptionalSince;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Which archive a cell uses. Every host keeps this in its data directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// How often an operator has accepted another archive. The highest count prevails.
    pub moves: u64,
    pub place: String,
    pub mark: String,
}

/// Where one host is set to keep the archive, and what it has found there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Whereabouts {
    pub(super) place: String,
    pub(super) mark: Lookup<String>,
    /// The id of its folder, if that has no mark.
    pub(super) folder: Option<u64>,
    pub(super) record: Option<Record>,
    /// The record's count of moves when this host last found its own store right, by its present endpoint.
    pub(super) right_at: Option<u64>,
    pub(super) retention: Option<Duration>,
    /// What it knows of each host's, since the asker may not reach them all.
    #[serde(default, with = "OptionalSince::<3>")]
    pub(super) retentions: Retentions,
    /// Batches of the feed that are older than this have expired, by some host's reckoning.
    pub(super) feed_expired_before: u64,
    /// Whether its bucket has the asker's token.
    pub(super) sees_token: bool,
    /// Tells one time of doubt from the next. It is drawn at the start, and whenever a doubt ends or a mark is back.
    pub(super) episode: u64,
    pub(super) history: History,
    /// Whether another host's folder has been lost since this one's was last found to be copied.
    pub(super) may_have_last_copies: bool,
    /// Whether another member's loss has been accepted. An order that was cut short may not have told the roster.
    pub(super) is_beside_lost_host: bool,
    /// Whether a host may be on a backup of its whole disk, and has not been sent what this one had.
    pub(super) is_beside_old_disk: bool,
    pub(super) comparers: Comparers,
    #[serde(default, with = "OptionalSince::<2>")]
    pub(super) checkers: Checkers,
    /// Its disk's last restore, until the other hosts have made up for that.
    pub(super) restore: Option<Restore>,
    /// Whether they cannot.
    pub(super) awaits_order: bool,
    /// The roster that it has on its disk.
    pub(super) roster: Roster,
    /// Whether every folder that is empty or old is in its zone, and other zones have all that those had.
    #[serde(default, with = "OptionalSince::<2>")]
    pub(super) is_covered: bool,
}

impl Whereabouts {
    /// Whether its folder is empty, and it may have had another.
    pub(super) fn may_have_lost_folder(&self) -> bool {
        self.mark == Lookup::Absent && !matches!(self.history, History::New(_))
    }

    /// Whether it finds the right mark, and has yet to show that this is not in a copy of the bucket.
    pub(super) fn needs_proof(&self, cluster: &str) -> bool {
        let Lookup::Found(mark) = &self.mark else { return false };
        self.place != FOLDERS
            && self.record.as_ref().map_or(mark.starts_with(cluster), |record| {
                self.finds(&record.place, &record.mark) && self.right_at != Some(record.moves)
            })
    }

    /// Whether it finds the mark of another cluster.
    pub(super) fn is_foreign(&self, cluster: &str) -> bool {
        matches!(&self.mark, Lookup::Found(mark) if mark != FOLDERS && !mark.starts_with(cluster))
    }

    fn finds(&self, place: &str, mark: &str) -> bool {
        self.place == place && matches!(&self.mark, Lookup::Found(found) if found == mark)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Right,
    /// The cell is new, and the store is to be given a mark.
    Unmarked,
    /// It is an empty folder, and is to be marked once the others have filled it.
    Unfilled,
    /// The host has lost its folder with its data directory, and may have had the last copy of an object.
    /// It is filled, but not marked until an operator accepts what may have been lost.
    Wiped,
    /// It is a backup, and may have lost the last copy of an object. It is filled, but denies nothing until an
    /// operator accepts that.
    Restored,
    /// It is a backup, and a host that could show it to be [`Restored`](Self::Restored) is silent.
    Unheard,
    /// It is an empty folder, and takes nothing until other hosts have recorded it.
    Unwitnessed,
    /// It has the mark, but may be a copy of the bucket.
    Unproven,
    /// It is the recorded bucket, but the archive may have moved while the host was away.
    Unconfirmed,
    /// Its mark cannot be read.
    Unknown,
    /// The reason is the end of a sentence that begins "Host 1".
    Wrong(String),
    /// Likewise. It is not the folder that the host used last, which may have the last copy of an object.
    Displaced(String),
}

/// What a host knows of its cell, apart from the archive.
pub struct Setting<'a> {
    /// The marks that this cluster writes in buckets begin with this.
    pub cluster: &'a str,
    pub is_founded: bool,
    /// How many hosts it has, less those that are given up.
    pub hosts: usize,
    /// One of those that has been a part of the founded cell, and has never answered this host.
    pub unheard: Option<NodeId>,
}

/// Returns the record that this host should keep, and its verdict on its own store. `all` includes
/// `own`.
pub fn judge(
    own: &Whereabouts,
    all: &[&Whereabouts],
    setting: &Setting,
) -> (Option<Record>, Verdict) {
    if own.finds(FOLDERS, FOREIGN_FOLDER) {
        let why =
            "finds another cluster's archive in its folder, and needs an empty one or its own";
        return (own.record.clone(), Verdict::Wrong(why.into()));
    }
    let records = || all.iter().filter_map(|host| host.record.as_ref());
    let Some(record) = records().max_by_key(|record| record.moves) else {
        return choose(own, all, setting);
    };
    if records().any(|other| other.moves == record.moves && other != record) {
        let why = "has heard of two archives that are each said to be the cell's";
        return (own.record.clone(), Verdict::Wrong(why.into()));
    }
    let (place, right) = (&own.place, &record.place);
    let verdict = match own.mark {
        _ if place != right => {
            Verdict::Wrong(format!("is set to use {place}, but the cell's archive is {right}"))
        }
        _ if own.finds(right, &record.mark) => {
            let is_right = |host: &Whereabouts| {
                host.right_at == Some(record.moves) && host.finds(right, &record.mark)
            };
            let is_shown = is_right(own) || all.iter().any(|it| it.sees_token && is_right(it));
            if is_shown || place == FOLDERS { Verdict::Right } else { Verdict::Unproven }
        }
        Lookup::Unreadable => Verdict::Unknown,
        // An empty folder is filled from the others, but only if one of them is the real thing.
        Lookup::Absent if place == FOLDERS && all.iter().any(|it| it.finds(FOLDERS, FOLDERS)) => {
            judge_empty(own, all, record)
        }
        _ => Verdict::Wrong(format!("does not find the cell's archive in the {}", kind(place))),
    };
    (Some(record.clone()), verdict)
}

/// Two folders that are empty may only be unmounted, and may have every copy of an object.
fn judge_empty(own: &Whereabouts, all: &[&Whereabouts], record: &Record) -> Verdict {
    let emptied = all.iter().filter(|host| host.may_have_lost_folder()).count();
    let is_alone = own.is_covered || emptied < COPIES_NEEDED && !own.is_beside_old_disk;
    let was_right = own.right_at == Some(record.moves);
    match own.history {
        History::Unwitnessed => Verdict::Unwitnessed,
        History::Unsure | History::New(_) => Verdict::Unfilled,
        History::Used if was_right && !is_alone => {
            Verdict::Displaced("finds its folder empty, and so does another host (an earlier copy counts as empty, and a host that has rebooted may be on one)".into())
        }
        History::Used if was_right && (own.may_have_last_copies || own.is_beside_lost_host) => {
            Verdict::Displaced("finds its folder empty, and another host's has been lost (an earlier copy counts as empty)".into())
        }
        History::Used if is_alone && !own.may_have_last_copies => Verdict::Unfilled,
        History::Used => Verdict::Wiped,
    }
}

/// A new cell takes the archive that most of its hosts find, so that one slip decides nothing. Hosts
/// that have no record may also be new to an old cell, whose other hosts they do not hear yet.
fn choose(own: &Whereabouts, all: &[&Whereabouts], setting: &Setting) -> (Option<Record>, Verdict) {
    let place = own.place.clone();
    let waits = Verdict::Wrong(format!("waits for most hosts to find the same archive, {place}"));
    if own.mark != Lookup::Unreadable && (!setting.is_founded || 2 * all.len() <= setting.hosts) {
        return (None, waits);
    }
    if let Some(host) = setting.unheard.filter(|_| own.mark != Lookup::Unreadable) {
        let why = format!("waits for host {host}, which may know the cell's archive");
        return (None, Verdict::Wrong(why));
    }
    let mark = match &own.mark {
        Lookup::Absent => return (None, Verdict::Unmarked),
        Lookup::Unreadable => return (None, Verdict::Unknown),
        Lookup::Found(mark) => mark.clone(),
    };
    if own.is_foreign(setting.cluster) {
        return (None, Verdict::Wrong(format!("finds another cluster's archive in {place}")));
    }
    let agreeing = match place == FOLDERS {
        true => all.iter().filter(|host| host.finds(&place, &mark)).count(),
        false => 1 + all.iter().filter(|host| host.sees_token && host.finds(&place, &mark)).count(),
    };
    let looking = all.iter().filter(|host| host.mark != Lookup::Unreadable).count();
    if agreeing < 2 || 2 * agreeing <= looking {
        return (None, waits);
    }
    (Some(Record { moves: 0, place, mark }), Verdict::Right)
}

fn kind(place: &str) -> &str {
    if place == FOLDERS { "folder of any running host" } else { "bucket" }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(place: &str, mark: Option<&str>, record: Option<Record>) -> Whereabouts {
        let mark = mark.map_or(Lookup::Absent, |mark| Lookup::Found(mark.into()));
        let (history, roster) = (History::Used, Roster::default());
        Whereabouts {
            place: place.into(),
            mark,
            folder: None,
            record,
            right_at: Some(0),
            retention: None,
            retentions: Retentions::default(),
            feed_expired_before: 0,
            sees_token: false,
            episode: 0,
            history,
            may_have_last_copies: false,
            is_beside_lost_host: false,
            is_beside_old_disk: false,
            comparers: Comparers::All,
            checkers: Checkers::All,
            restore: None,
            awaits_order: false,
            roster,
            is_covered: false,
        }
    }

    fn record(moves: u64, place: &str, mark: &str) -> Option<Record> {
        Some(Record { moves, place: place.into(), mark: mark.into() })
    }

    /// Whether each host finds its store right.
    fn verdicts<const N: usize>(hosts: [Whereabouts; N]) -> [bool; N] {
        let setting = Setting { cluster: "us", is_founded: true, hosts: N, unheard: None };
        std::array::from_fn(|me| {
            let mut all = hosts.clone();
            for (_, other) in all.iter_mut().enumerate().filter(|it| it.0 != me) {
                other.sees_token = other
                    .finds(&hosts[me].place, &hosts[me].mark.clone().found().unwrap_or_default());
            }
            judge(&hosts[me], &all.each_ref(), &setting).1 == Verdict::Right
        })
    }

    #[test]
    fn new_hosts_choose_nothing_while_the_cells_old_ones_are_silent() {
        let new = host("s3://typo", Some("us 2"), None);
        for (is_founded, hosts) in [(false, 3), (true, 5)] {
            assert_eq!(
                judge(
                    &new,
                    &[&new, &new],
                    &Setting { cluster: "us", is_founded, hosts, unheard: None }
                )
                .0,
                None
            );
        }
    }

    #[test]
    fn a_new_cell_takes_only_an_archive_of_its_cluster_that_most_hosts_find() {
        let finding = |mark| host("s3://b", Some(mark), None);
        assert_eq!(verdicts(["us 1", "us 1", "us 2"].map(finding)), [true, true, false]);
        assert_eq!(verdicts(["us 1", "us 1", "us 2", "us 2"].map(finding)), [false; 4]);
        assert_eq!(verdicts(["us 1"].map(finding)), [false]);
        assert_eq!(verdicts(["them 1"; 3].map(finding)), [false; 3]);
    }

    #[test]
    fn a_new_cell_does_not_take_copies_of_a_bucket_for_one() {
        let alone = host("s3://b", Some("us 1"), None);
        let setting = Setting { cluster: "us", is_founded: true, hosts: 3, unheard: None };
        assert_eq!(judge(&alone, &[&alone; 3], &setting).0, None);
    }

    #[test]
    fn neither_a_copy_of_the_bucket_nor_another_of_its_name_is_the_archive() {
        let at = |place, mark| host(place, mark, record(0, "s3://b", "us 1"));
        let right = at("s3://b", Some("us 1"));
        let hosts =
            [right, at("s3://c", Some("us 1")), at("s3://b", Some("us 2")), at("s3://b", None)];
        assert_eq!(verdicts(hosts), [true, false, false, false]);
    }

    #[test]
    fn a_new_host_does_not_keep_one_emptied_folder_from_being_filled() {
        let at = |mark| host(FOLDERS, mark, record(0, FOLDERS, FOLDERS));
        let (whole, emptied, new) = (
            at(Some(FOLDERS)),
            at(None),
            Whereabouts { right_at: None, history: History::New(7), ..at(None) },
        );
        let setting = Setting { cluster: "us", is_founded: true, hosts: 3, unheard: None };
        assert_ne!(judge(&emptied, &[&whole, &emptied, &emptied], &setting).1, Verdict::Unfilled);
        let (_, verdict) = judge(&emptied, &[&whole, &emptied, &new], &setting);
        assert_eq!(verdict, Verdict::Unfilled, "the new host has lost nothing");
    }

    #[test]
    fn an_unmounted_folder_waits_beside_that_of_a_wiped_host() {
        let at = |mark| host(FOLDERS, mark, record(0, FOLDERS, FOLDERS));
        let (whole, unmounted, wiped) = (
            at(Some(FOLDERS)),
            at(None),
            Whereabouts { right_at: None, ..host(FOLDERS, None, None) },
        );
        let setting = Setting { cluster: "us", is_founded: true, hosts: 3, unheard: None };
        let (_, verdict) = judge(&unmounted, &[&whole, &unmounted, &wiped], &setting);
        assert_ne!(verdict, Verdict::Unfilled, "it may have the last copies");
    }

    #[test]
    fn the_latest_move_prevails_and_rival_records_stop_everyone() {
        let at = |moves, place| Whereabouts {
            right_at: Some(moves),
            ..host(place, Some("us 1"), record(moves, place, "us 1"))
        };
        assert_eq!(verdicts([at(0, "s3://b"), at(1, "s3://c")]), [false, true]);
        assert_eq!(verdicts([at(1, "s3://b"), at(1, "s3://c")]), [false, false]);
    }
}
