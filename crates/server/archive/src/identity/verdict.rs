//! Whether a host's store is its cell's, given what every host that answers has found.

use super::{Record, Whereabouts};
use crate::Lookup;
use ironfield_protocol::NodeId;

/// What an older release recorded in place of a URL, if each host kept the archive in a folder.
const FOLDERS: &str = "folders";

impl Whereabouts {
    /// Whether it finds the right mark, and has yet to show that this is not in a copy of the store.
    pub(super) fn needs_proof(&self, cluster: &str) -> bool {
        let Lookup::Found(mark) = &self.mark else { return false };
        self.record.as_ref().map_or(mark.starts_with(cluster), |record| {
            self.finds(&record.place, &record.mark) && self.right_at != Some(record.moves)
        })
    }

    /// Whether it finds the mark of another cluster.
    pub(super) fn is_foreign(&self, cluster: &str) -> bool {
        matches!(&self.mark, Lookup::Found(mark) if !mark.starts_with(cluster))
    }

    fn finds(&self, place: &str, mark: &str) -> bool {
        self.place == place && matches!(&self.mark, Lookup::Found(found) if found == mark)
    }
}

/// Each text is the end of a sentence that begins "Host 1".
#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Right,
    /// The cell is new, and the store is to be given a mark.
    Unmarked,
    /// It has the mark, but may be a copy of the store.
    Unproven,
    /// It is the recorded store, but the archive may have moved while the host was away.
    Unconfirmed,
    /// The cell is new, and may yet be refused for having another's number.
    Unlisted,
    /// The store cannot be read.
    Unknown,
    /// The cell's archive is in the folders of an older release.
    InFolders,
    /// It has the mark, and lacks something that was stored.
    Incomplete(String),
    Wrong(String),
}

/// What a host knows of its cell, apart from the archive.
pub struct Setting<'a> {
    /// The marks that this cluster writes begin with this.
    pub cluster: &'a str,
    pub is_founded: bool,
    /// How many hosts it has, less those that are given up.
    pub hosts: usize,
    /// One of those that has been a part of the founded cell, and has never answered this host.
    pub unheard: Option<NodeId>,
}

/// Returns the record that this host should keep, and its verdict on its own store. `all` includes `own`.
pub fn judge(
    own: &Whereabouts,
    all: &[&Whereabouts],
    setting: &Setting,
) -> (Option<Record>, Verdict) {
    let records = || all.iter().filter_map(|host| host.record.as_ref());
    let Some(record) = records().max_by_key(|record| record.moves) else {
        return choose(own, all, setting);
    };
    if records().any(|other| other.moves == record.moves && other != record) {
        let why = "knows of two archives that are each said to be the cell's";
        return (own.record.clone(), Verdict::Wrong(why.into()));
    }
    let (place, right) = (&own.place, &record.place);
    let verdict = match own.mark {
        _ if right == FOLDERS => Verdict::InFolders,
        _ if place != right => {
            Verdict::Wrong(format!("is set to use {place}, but the cell's archive is {right}"))
        }
        _ if own.finds(right, &record.mark) => {
            let is_right = |host: &Whereabouts| {
                host.right_at == Some(record.moves) && host.finds(right, &record.mark)
            };
            let is_shown = is_right(own) || all.iter().any(|it| it.sees_token && is_right(it));
            if is_shown { Verdict::Right } else { Verdict::Unproven }
        }
        Lookup::Unreadable => Verdict::Unknown,
        _ => Verdict::Wrong(
            "does not find the cell's archive in the store, which has been emptied, restored from a \
             backup or replaced"
                .into(),
        ),
    };
    (Some(record.clone()), verdict)
}

/// A new cell takes the store that most of its hosts find, so that one slip decides nothing. Hosts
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
    let agreeing = 1 + all.iter().filter(|it| it.sees_token && it.finds(&place, &mark)).count();
    let looking = all.iter().filter(|host| host.mark != Lookup::Unreadable).count();
    if agreeing < 2 || 2 * agreeing <= looking {
        return (None, waits);
    }
    (Some(Record { moves: 0, place, mark }), Verdict::Right)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(place: &str, mark: Option<&str>, record: Option<Record>) -> Whereabouts {
        let mark = mark.map_or(Lookup::Absent, |mark| Lookup::Found(mark.into()));
        Whereabouts { place: place.into(), mark, record, right_at: Some(0), ..Default::default() }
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
    fn the_latest_move_prevails_and_rival_records_stop_everyone() {
        let at = |moves, place| Whereabouts {
            right_at: Some(moves),
            ..host(place, Some("us 1"), record(moves, place, "us 1"))
        };
        assert_eq!(verdicts([at(0, "s3://b"), at(1, "s3://c")]), [false, true]);
        assert_eq!(verdicts([at(1, "s3://b"), at(1, "s3://c")]), [false, false]);
    }
}
