//! What one machine's witness saw, read back from its file and put on the run's clock.

use super::entry::Entry;
use std::collections::BTreeSet;
use std::ops::Range;

/// The rule: a machine is starved in a second of which this share is stolen, and for this long afterwards.
pub const STARVED_SHARE: f64 = 0.2;
const RECOVERY_MS: f64 = 1000.0;

/// Milliseconds into the measured time. They are negative before it.
pub type Span = Range<f64>;

#[derive(Debug, Default)]
pub struct Record {
    /// Whether the witness ever lacked real-time priority. If so, the run's own load may have caused
    /// what it saw.
    pub was_ordinary: bool,
    pub stalls: Vec<Span>,
    pub syncs: Vec<Span>,
    /// Each silence of a peer. One whose end was never seen lasts for ever.
    pub silences: Vec<(u32, Span)>,
    /// When each second ended, and its busy and stolen shares.
    pub seconds: Vec<(f64, [f64; 2])>,
    pub offset_max_ms: Option<f64>,
}

impl Record {
    /// Returns the seconds of the measured time in which the rule calls this machine starved.
    pub fn starved_seconds(&self) -> BTreeSet<u32> {
        let stolen = self.seconds.iter().filter(|(_, [_, stolen])| *stolen >= STARVED_SHARE);
        let spans = stolen.map(|&(end, _)| end - 1000.0..end + RECOVERY_MS);
        spans.flat_map(|it| (it.start / 1e3) as u32..(it.end / 1e3).ceil() as u32).collect()
    }

    /// Returns the machine and its record, or `None` if no witness ever began to write this text.
    pub fn parse(text: &str, start_unix_s: f64) -> Option<(u32, Record)> {
        let (mut record, mut whose, mut origin_ms) = (Record::default(), None, 0.0);
        for entry in text.lines().filter_map(Entry::parse) {
            let ms = move |since_begin: i64| origin_ms + since_begin as f64;
            match entry {
                Entry::Begin { machine, unix_ms, is_real_time } => {
                    (whose, origin_ms) = (Some(machine), unix_ms as f64 - start_unix_s * 1e3);
                    record.was_ordinary |= !is_real_time;
                }
                Entry::Stall { from, until } => record.stalls.push(ms(from)..ms(until)),
                Entry::Sync { from, until } => record.syncs.push(ms(from)..ms(until)),
                Entry::Lost { peer, from } => record.silences.push((peer, ms(from)..f64::INFINITY)),
                Entry::Silence { peer, from, until } => {
                    record.silences.retain(|it| *it != (peer, ms(from)..f64::INFINITY));
                    record.silences.push((peer, ms(from)..ms(until)));
                }
                Entry::Cpu { at, busy, stolen } => {
                    record.seconds.push((ms(at), [busy, stolen].map(|it| it as f64 / 100.0)));
                }
                Entry::Offset { us, .. } => {
                    let known = record.offset_max_ms.unwrap_or(0.0);
                    record.offset_max_ms = Some(known.max((us as f64 / 1e3).abs()));
                }
            }
        }
        Some((whose?, record))
    }
}

pub fn overlap(a: &Span, b: &Span) -> bool {
    a.start < b.end && b.start < a.end
}
