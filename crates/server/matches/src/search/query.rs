//! Reads the parameters of a search.

use chrono::{DateTime, NaiveDate, NaiveDateTime, NaiveTime};
use ironfield_core_host::LABEL_BYTES_MAX;
use ironfield_core_search::{Filter, Key, Text};
use ironfield_protocol::{CellId, MatchId};
use ironfield_server_rpc::{Error, Result};
use serde::Deserialize;

const PAGE_DEFAULT: usize = 50;
const PAGE_MAX: usize = 200;

/// In another letter case or Unicode form, a label may take more bytes.
const TEXT_BYTES_MAX: usize = 4 * LABEL_BYTES_MAX;

const DAY_S: u64 = 24 * 3600;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SearchQuery {
    player: String,
    label: String,
    search: String,
    from: String,
    to: String,
    over: Option<bool>,
    pub cell: Option<CellId>,
    cursor: String,
    limit: Option<usize>,
}

impl SearchQuery {
    pub fn limit(&self) -> Result<usize> {
        let limit =
            Some(self.limit.unwrap_or(PAGE_DEFAULT)).filter(|it| (1..=PAGE_MAX).contains(it));
        limit
            .ok_or_else(|| Error::bad_request(format_args!("`limit` must be from 1 to {PAGE_MAX}")))
    }

    pub fn filter(&self) -> Result<Filter> {
        let from_unix_s = seconds_of("from", &self.from)?.map_or(0, |[first, _]| first);
        let to =
            seconds_of("to", &self.to)?.map(|[_, unix_s]| Key { unix_s, id: MatchId([0xff; 16]) });
        if to.is_some_and(|to| to.unix_s < from_unix_s) {
            return Err(Error::bad_request("`from` is later than `to`"));
        }
        Ok(Filter {
            player: text("player", &self.player)?,
            label: text("label", &self.label)?,
            anywhere: text("search", &self.search)?,
            from_unix_s,
            newest: to.into_iter().chain(key_at(&self.cursor)?).min(),
            is_over: self.over,
            cell: None,
        })
    }
}

fn text(name: &str, typed: &str) -> Result<Text> {
    match typed.len() > TEXT_BYTES_MAX {
        true => Err(Error::bad_request(format_args!(
            "`{name}` is longer than any label or player's id"
        ))),
        false => Ok(Text::trimmed(typed)),
    }
}

/// The first and the last second of a day or a moment.
fn seconds_of(name: &str, typed: &str) -> Result<Option<[u64; 2]>> {
    let typed = typed.trim();
    let second = |unix_s: i64| u64::try_from(unix_s).unwrap_or(0);
    if let Ok(day) = typed.parse::<NaiveDate>() {
        let first = second(day.and_time(NaiveTime::MIN).and_utc().timestamp());
        return Ok(Some([first, first + DAY_S - 1]));
    }
    // A smaller number is a year or a day, and a greater one counts milliseconds.
    let number = typed.parse::<f64>().ok().filter(|it| *it == 0.0 || (1e8..1e10).contains(it));
    let number = number.map(|it| it as i64);
    let zoned = || typed.parse::<DateTime<chrono::FixedOffset>>().ok().map(|it| it.timestamp());
    let in_utc = || typed.parse::<NaiveDateTime>().ok().map(|it| it.and_utc().timestamp());
    match number.or_else(zoned).or_else(in_utc) {
        None if !typed.is_empty() => Err(Error::bad_request(format_args!(
            "`{name}` must be a day like 2026-03-14, a time like 2026-03-14T20:00:00Z (with %2B for a +), or seconds since 1970"
        ))),
        moment => Ok(moment.map(|it| [second(it); 2])),
    }
}

pub fn cursor_at(key: Key) -> String {
    format!("{}.{}", key.unix_s, key.id)
}

fn key_at(cursor: &str) -> Result<Option<Key>> {
    let key = |(unix_s, id): (&str, &str)| {
        Some(Key { unix_s: unix_s.parse().ok()?, id: id.parse().ok()? })
    };
    match cursor.split_once('.').and_then(key) {
        None if !cursor.is_empty() => {
            Err(Error::bad_request("`cursor` is not the `next` of a search"))
        }
        key => Ok(key),
    }
}

#[test]
fn a_date_is_a_day_a_time_or_a_number_of_seconds() {
    let seconds = |typed| seconds_of("from", typed).ok();
    assert_eq!(seconds("2026-03-14"), Some(Some([1_773_446_400, 1_773_532_799])));
    for moment in [
        "1773446460",
        "1773446460.645838",
        "1.77344646E9",
        "2026-03-14T00:01:00.5Z",
        "2026-03-14T09:01:00+09:00",
        "2026-03-14T00:01:00",
    ] {
        assert_eq!(seconds(moment), Some(Some([1_773_446_460; 2])));
    }
    assert_eq!(
        ["2026", "20260314", "1773446460000", "2026-02-30", "14/03/2026"].map(seconds),
        [None; 5]
    );
}
