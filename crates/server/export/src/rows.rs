//! Turns a page of the feed into rows.

use anyhow::{Context, Result};
use ironfield_core_search::{Key, players_of};
use ironfield_protocol::api::FeedEvent;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::{BTreeMap, BTreeSet};

/// The most JSON in one statement, apart from its last row. PostgreSQL refuses a value of 256 MiB, which a page of a batch
/// that 0.4 wrote may pass.
const SLICE_BYTES_MAX: usize = 8 << 20;

#[derive(Default)]
pub struct Rows {
    pub matches: Vec<Match>,
    pub divergences: Vec<Value>,
    pub seals: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct Match {
    id: String,
    ended_unix_s: u64,
    label: String,
    cut_off_turns: Option<u32>,
    #[serde(skip)]
    players: BTreeSet<String>,
    status: Value,
}

impl Match {
    /// What the table of players needs, without the status, which PostgreSQL would parse again.
    pub fn players(&self) -> Value {
        json!({ "id": self.id, "ended_unix_s": self.ended_unix_s, "players": self.players })
    }

    /// The greater of two versions of a match prevails.
    fn rank(&self) -> u64 {
        self.cut_off_turns.map_or(u64::MAX, u64::from)
    }
}

impl Rows {
    /// It fails on an event that it does not know, since the cursor must not pass that.
    pub fn of(events: Vec<Value>) -> Result<Rows> {
        let (mut rows, mut matches) = (Rows::default(), BTreeMap::<_, Match>::new());
        for mut event in events {
            replace_nuls(&mut event);
            let known = FeedEvent::deserialize(&event);
            match known.context("the feed has an event of a later release: upgrade this program")? {
                FeedEvent::Result { status } | FeedEvent::CutOff { status } => {
                    let row = Match {
                        id: status.id.to_string(),
                        ended_unix_s: Key::of(&status).unix_s,
                        cut_off_turns: status.cut_off.as_ref().map(|it| it.turns),
                        players: players_of(&status).map(String::from).collect(),
                        label: status.label,
                        status: event["status"].take(),
                    };
                    if matches.get(&status.id).is_none_or(|it| it.rank() < row.rank()) {
                        matches.insert(status.id, row);
                    }
                }
                FeedEvent::Divergence { match_id, divergence, .. } => {
                    rows.divergences.push(json!({
                        "match_id": match_id,
                        "turn": divergence.turn,
                        "divergence": event["divergence"].take(),
                    }))
                }
                FeedEvent::Sealed { id_prefix, .. } => rows.seals.push(id_prefix),
            }
        }
        Ok(Rows { matches: matches.into_values().collect(), ..rows })
    }
}

/// Splits rows into parts that each fit in a statement.
pub fn slices<T: Serialize>(rows: &[T]) -> impl Iterator<Item = &[T]> {
    let mut bytes = 0;
    rows.split_inclusive(move |row| {
        bytes += serde_json::to_vec(row).expect("rows serialise").len();
        let is_last = bytes >= SLICE_BYTES_MAX;
        if is_last {
            bytes = 0;
        }
        is_last
    })
}

/// PostgreSQL stores no text with U+0000, and one such label would stop a cell's export. It becomes U+2400, its symbol.
fn replace_nuls(value: &mut Value) {
    match value {
        Value::String(text) if text.contains('\0') => *text = text.replace('\0', "\u{2400}"),
        Value::Array(items) => items.iter_mut().for_each(replace_nuls),
        Value::Object(members) => members.values_mut().for_each(replace_nuls),
        _ => {}
    }
}
