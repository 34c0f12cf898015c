//! The older rows of a group's large tables: idempotency keys, and the ids of released matches.
//!
//! A compaction encodes a group's whole state on the replica thread, so no table may grow there. Once
//! one has a few thousand rows they move into a *tablet*, which never changes. The state and all its
//! checkpoints share a tablet's bytes, and it is logged and copied by itself. See `journal/large-tables.md`.

use bytes::Bytes;
use ironfield_protocol::Digest;
use serde::{Deserialize, Serialize};

const FINGERPRINT_BYTES: usize = 4;
const TIME_BYTES: usize = size_of::<u32>();

/// The table that a tablet's rows are from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Table {
    Keys,
    Released,
}

/// One row. All rows of a table have keys of one length, and values of one length.
pub struct Row {
    pub key: Vec<u8>,
    pub value: Vec<u8>,
    /// The greatest age of the group at which the row still counts.
    pub until_s: u32,
}

/// Rows that are searched where they lie, with no decoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tablet {
    /// The digest of `bytes`.
    pub name: Digest,
    pub table: Table,
    rows: u32,
    /// The latest `until_s` of its rows.
    until_s: u32,
    /// The keys' fingerprints, sorted, and then each row's key, time and value in that order. It is
    /// empty in a record or a message that only names the tablet.
    pub bytes: Bytes,
}

fn fingerprint(key: &[u8]) -> [u8; FINGERPRINT_BYTES] {
    *Digest::of(key).0.first_chunk().expect("a digest is longer")
}

impl Tablet {
    fn new(table: Table, mut rows: Vec<Row>) -> Tablet {
        rows.sort_by_cached_key(|row| fingerprint(&row.key));
        let mut bytes = Vec::from_iter(rows.iter().flat_map(|row| fingerprint(&row.key)));
        for Row { key, value, until_s } in &rows {
            bytes.extend(key.iter().chain(&until_s.to_le_bytes()).chain(value));
        }
        let until_s = rows.iter().map(|row| row.until_s).max().unwrap_or(0);
        Tablet {
            name: Digest::of(&bytes),
            table,
            rows: rows.len() as u32,
            until_s,
            bytes: bytes.into(),
        }
    }

    fn find(&self, wanted: [u8; FINGERPRINT_BYTES], key: &[u8], now_s: u32) -> Option<&[u8]> {
        let count = self.rows as usize;
        let (fingerprints, rows) = self.bytes.split_at_checked(count * FINGERPRINT_BYTES)?;
        let (fingerprints, width) = (fingerprints.as_chunks().0, rows.len().checked_div(count)?);
        let first = fingerprints.partition_point(|it| *it < wanted);
        (first..count).take_while(|&index| fingerprints[index] == wanted).find_map(|index| {
            let rest = rows[index * width..][..width].strip_prefix(key)?;
            let (until_s, value) = rest.split_first_chunk::<TIME_BYTES>()?;
            (now_s <= u32::from_le_bytes(*until_s)).then_some(value)
        })
    }
}

/// The tablets of one table, oldest first.
#[derive(Default)]
pub struct Tablets(Vec<Tablet>);

impl Tablets {
    /// Those of a checkpoint's tablets that belong to `table`.
    pub fn of(table: Table, all: &[Tablet]) -> Tablets {
        Tablets(all.iter().filter(|tablet| tablet.table == table).cloned().collect())
    }

    pub fn all(&self) -> &[Tablet] {
        &self.0
    }

    /// The number of rows. One that has expired is counted until its whole tablet has.
    pub fn rows(&self) -> usize {
        self.0.iter().map(|tablet| tablet.rows as usize).sum()
    }

    pub fn add(&mut self, table: Table, rows: impl Iterator<Item = Row>) {
        cov_mark::hit!(rows_moved_into_a_tablet);
        self.0.push(Tablet::new(table, rows.collect()));
    }

    /// The value of that key, unless it has expired by the group's age `now_s`.
    pub fn find(&self, key: &[u8], now_s: u32) -> Option<&[u8]> {
        let wanted = self.0.first().map(|_| fingerprint(key))?;
        self.0.iter().rev().find_map(|tablet| tablet.find(wanted, key, now_s))
    }

    /// The key and the value of each row that has not expired by `now_s`, if keys have `N` bytes.
    pub fn unexpired<const N: usize>(&self, now_s: u32) -> impl Iterator<Item = (&[u8; N], &[u8])> {
        let rows = self.0.iter().filter_map(|tablet| {
            let rows = tablet.bytes.get(tablet.rows as usize * FINGERPRINT_BYTES..)?;
            Some(rows.chunks_exact(rows.len().checked_div(tablet.rows as usize)?.max(1)))
        });
        rows.flatten().filter_map(move |row| {
            let (key, rest) = row.split_first_chunk()?;
            let (until_s, value) = rest.split_first_chunk::<TIME_BYTES>()?;
            (now_s <= u32::from_le_bytes(*until_s)).then_some((key, value))
        })
    }

    pub fn expire(&mut self, now_s: u32) {
        self.0.retain(|tablet| now_s <= tablet.until_s);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_row_is_found_until_its_own_time_and_a_tablet_goes_with_its_last() {
        let row = |n: u32| Row { key: n.to_le_bytes().into(), value: vec![n as u8], until_s: n };
        let mut tablets = Tablets::default();
        // So many that some share a fingerprint.
        tablets.add(Table::Keys, (0..200_000).map(row));
        for n in 0..200_100u32 {
            let expected = (500..200_000).contains(&n).then_some([n as u8]);
            assert_eq!(tablets.find(&n.to_le_bytes(), 500), expected.as_ref().map(|it| &it[..]));
        }
        tablets.expire(199_999);
        assert_eq!(tablets.rows(), 200_000);
        tablets.expire(200_000);
        assert_eq!(tablets.rows(), 0);
    }
}
