//! Decides when a player sends an input and what it holds, from a Poisson process, at even
//! intervals or from a recorded trace.

use crate::workload::Inputs;
use anyhow::{Context, ensure};
use fastrand::Rng;
use ironfield_demo_game::Script;
use ironfield_protocol::limits::INPUT_BYTES_MAX;
use ironfield_protocol::short_bytes::InputBytes;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

pub enum Source {
    Random {
        per_s: f64,
        bytes: [u32; 2],
        /// Whether the inputs are evenly spaced, and only their sizes are random.
        is_even: bool,
    },
    /// A recorded trace. `ring` holds the time and payload of every input, with the traced players
    /// laid end to end. Each bot starts at a random moment and wraps around, so the mean rate is
    /// the trace's.
    Trace { ring: Vec<(f64, Payload)>, speed: f64 },
}

/// What an input holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Payload {
    /// An order of the demo game, filled up to this size with random bytes.
    Sized(usize),
    /// A real command.
    Recorded(Arc<[u8]>),
}

impl Payload {
    pub fn bytes(&self, script: &mut Script) -> InputBytes {
        thread_local!(static ORDER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
        match self {
            Payload::Sized(size) => ORDER.with_borrow_mut(|order| {
                order.clear();
                script.write_order(*size, order);
                order[..].into()
            }),
            Payload::Recorded(bytes) => bytes[..].into(),
        }
    }
}

/// One player's place in a `Source`.
pub struct Cursor {
    rng: Rng,
    index: usize,
    at_s: f64,
}

impl Source {
    pub fn new(inputs: &Inputs) -> anyhow::Result<Source> {
        let Some(file) = &inputs.trace else {
            let (per_s, bytes) = (inputs.per_s.unwrap_or(2.5), inputs.bytes.unwrap_or([8, 40]));
            return Ok(Source::Random { per_s, bytes, is_even: inputs.even });
        };
        let text = ironfield_server_net::text::read(file).map_err(anyhow::Error::from);
        let ring = text.and_then(|text| ring(&text));
        let ring = ring.with_context(|| format!("cannot use the trace {}", file.display()))?;
        Ok(Source::Trace { ring, speed: inputs.speed.unwrap_or(1.0) })
    }

    pub fn cursor(&self, mut rng: Rng) -> Cursor {
        let Source::Trace { ring, .. } = self else { return Cursor { rng, index: 0, at_s: 0.0 } };
        let at_s = rng.f64() * ring[ring.len() - 1].0;
        Cursor { rng, index: ring.partition_point(|input| input.0 < at_s), at_s }
    }

    /// Returns the seconds until a player's next input, and its payload.
    pub fn next(&self, cursor: &mut Cursor) -> (f64, Payload) {
        let (work, rate, payload) = match self {
            Source::Random { per_s, bytes, is_even } => {
                let size = cursor.rng.u32(bytes[0]..=bytes[1]) as usize;
                let work = if *is_even { 1.0 } else { -(1.0 - cursor.rng.f64()).ln() };
                (work, *per_s, Payload::Sized(size))
            }
            Source::Trace { ring, speed } => {
                if cursor.index == ring.len() {
                    (cursor.index, cursor.at_s) = (0, 0.0);
                }
                let (at_s, payload) = ring[cursor.index].clone();
                cursor.index += 1;
                (at_s - std::mem::replace(&mut cursor.at_s, at_s), *speed, payload)
            }
        };
        (if rate > 0.0 { work / rate } else { f64::INFINITY }, payload)
    }
}

fn ring(text: &str) -> anyhow::Result<Vec<(f64, Payload)>> {
    let mut rows =
        csv::ReaderBuilder::new().trim(csv::Trim::All).flexible(true).from_reader(text.as_bytes());
    let header = rows.headers()?.clone();
    let column = |name: &str| {
        let mut found = header.iter().enumerate().filter(|(_, it)| it.eq_ignore_ascii_case(name));
        found.next().filter(|_| found.next().is_none()).map(|(at, _)| at).with_context(|| {
            format!("its header, on line 1, must have one column `{name}`, with commas between the columns")
        })
    };
    let has_payloads = header.iter().any(|it| it.eq_ignore_ascii_case("payload"));
    let names = ["match", "player", "ms", if has_payloads { "payload" } else { "bytes" }];
    let columns = names.into_iter().map(column).collect::<anyhow::Result<Vec<_>>>()?;
    let mut players: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for row in rows.records() {
        let row = row?;
        if row.iter().all(str::is_empty) {
            continue;
        }
        let line = row.position().map_or(0, csv::Position::line);
        let (found, expected) = (row.len(), header.len());
        ensure!(found == expected, "line {line} has {found} columns, and the header {expected}");
        let number = |index: usize| {
            let (name, value) = (names[index], &row[columns[index]]);
            value.parse::<u32>().with_context(|| {
                format!("on line {line}, `{name}` is {value:?} and no whole number")
            })
        };
        let (len, payload) = if has_payloads {
            let bytes = hex::decode(&row[columns[3]])
                .with_context(|| format!("on line {line}, `payload` is not hexadecimal"))?;
            (bytes.len(), Payload::Recorded(bytes.into()))
        } else {
            number(3).map(|len| (len as usize, Payload::Sized(len as usize)))?
        };
        ensure!(len <= INPUT_BYTES_MAX, "line {line} has too large an input");
        players.entry((number(0)?, number(1)?)).or_default().push((number(2)?, payload));
    }
    let mut ring: Vec<(f64, Payload)> = Vec::new();
    for mut inputs in players.into_values() {
        inputs.sort_by_key(|input| input.0);
        let start_s = ring.last().map_or(0.0, |input| input.0);
        ring.extend(
            inputs.into_iter().map(|(ms, payload)| (start_s + f64::from(ms) / 1e3, payload)),
        );
    }
    ensure!(ring.last().is_some_and(|input| input.0 > 0.0), "it spans no time");
    Ok(ring)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_are_found_by_name() {
        let usual = ring("match,player,ms,bytes\n0,0,500,1\n0,1,250,3\n").unwrap();
        assert_eq!(ring("ms,match,player,bytes\n500,0,0,1\n250,0,1,3\n").unwrap(), usual);
        let exported =
            "Bytes, note ,\"MS\",match,player\r\n1,\"a,b\",500,0,0\r\n,,,,\r\n3,,250,0,1";
        assert_eq!(ring(exported).unwrap(), usual);
        for (text, words) in [
            ("0,0,500,1\n0,1,250,3", "header"),
            ("match,player,s,bytes\n0,0,5,1", "`ms`"),
            ("match,player,ms,bytes,ms\n0,0,5,1,6", "`ms`"),
            ("match,player,ms,bytes\n0,0,1,500,1", "line 2 has 5 columns"),
            ("match,player,ms,bytes\n0,0,1.500,1", "line 2, `ms`"),
        ] {
            assert!(ring(text).unwrap_err().to_string().contains(words), "{text}");
        }
    }

    #[test]
    fn a_trace_keeps_its_rate_and_wraps_around() {
        let ring = ring("match,player,ms,bytes\n0,0,500,1\n0,1,250,3\n0,0,750,2\n").unwrap();
        let source = Source::Trace { ring, speed: 2.0 };
        let mut cursor = source.cursor(Rng::with_seed(1));
        let lap: Vec<_> = (0..4).map(|_| source.next(&mut cursor)).skip(1).collect();
        assert_eq!(lap.iter().map(|input| input.0).sum::<f64>(), 0.5);
        assert!([1, 2, 3].iter().all(|&size| lap.iter().any(|it| it.1 == Payload::Sized(size))));
    }

    #[test]
    fn a_trace_may_hold_the_commands_themselves() {
        let real = ring("match,player,ms,payload\n0,0,500,01Ff\n").unwrap();
        assert_eq!(real, [(0.5, Payload::Recorded([1, 255].into()))]);
        for (payload, words) in [("1", "line 2, `payload`"), (&"00".repeat(1025), "too large")] {
            let error = ring(&format!("match,player,ms,payload\n0,0,500,{payload}")).unwrap_err();
            assert!(error.to_string().contains(words), "{error}");
        }
    }
}
