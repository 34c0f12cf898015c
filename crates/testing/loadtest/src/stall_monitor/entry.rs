//! The lines of a stall monitor's file. They are short, because a thousand files must be collected.

use std::time::Duration;

pub const LOG_FILE: &str = "witness.log";

/// The rule: a machine that stood still for longer than this had a fault.
pub const STALL: Duration = Duration::from_millis(100);
/// The rule: a path that was silent for longer than this had a fault.
pub const SILENCE: Duration = Duration::from_millis(200);

/// One thing that a stall monitor saw. Its times are in milliseconds since the last `Begin`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry {
    /// The stall monitor was started, or started again.
    Begin { machine: u32, unix_ms: i64, is_real_time: bool },
    /// One core stood still.
    Stall { from: i64, until: i64 },
    /// A write and a sync of one block were slow.
    Sync { from: i64, until: i64 },
    /// A peer's beat is overdue. This is written at once, since the peer may never be heard again.
    Lost { peer: u32, from: i64 },
    /// A peer whose beat was overdue has been heard again.
    Silence { peer: u32, from: i64, until: i64 },
    /// The percentages of all cores' time that were busy and stolen, in the second before `at`.
    Cpu { at: i64, busy: i64, stolen: i64 },
    /// How far a peer's clock is ahead of this machine's.
    Offset { peer: u32, us: i64 },
}

impl Entry {
    /// Returns the entry's line. The newline comes first and a full stop last, so that a line that
    /// a power cut has torn is recognised, and does not spoil the next.
    pub fn line(self) -> String {
        match self {
            Entry::Begin { machine, unix_ms, is_real_time } => {
                format!("\nbegin {machine} {unix_ms} {}.", u8::from(is_real_time))
            }
            Entry::Stall { from, until } => format!("\nstall {from} {until}."),
            Entry::Sync { from, until } => format!("\nsync {from} {until}."),
            Entry::Lost { peer, from } => format!("\nlost {peer} {from}."),
            Entry::Silence { peer, from, until } => format!("\nsilence {peer} {from} {until}."),
            Entry::Cpu { at, busy, stolen } => format!("\ncpu {at} {busy} {stolen}."),
            Entry::Offset { peer, us } => format!("\noffset {peer} {us}."),
        }
    }

    pub fn parse(line: &str) -> Option<Entry> {
        let (word, numbers) = line.strip_suffix('.')?.split_once(' ')?;
        let numbers: Vec<i64> =
            numbers.split(' ').map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let who = u32::try_from(numbers[0]).ok()?;
        Some(match (word, &numbers[..]) {
            ("begin", &[_, unix_ms, real_time]) => {
                Entry::Begin { machine: who, unix_ms, is_real_time: real_time == 1 }
            }
            ("stall", &[from, until]) => Entry::Stall { from, until },
            ("sync", &[from, until]) => Entry::Sync { from, until },
            ("lost", &[_, from]) => Entry::Lost { peer: who, from },
            ("silence", &[_, from, until]) => Entry::Silence { peer: who, from, until },
            ("cpu", &[at, busy, stolen]) => Entry::Cpu { at, busy, stolen },
            ("offset", &[_, us]) => Entry::Offset { peer: who, us },
            _ => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_line_is_read_back_whole_or_not_at_all() {
        for entry in [
            Entry::Begin { machine: 7, unix_ms: 1_800_000_000_000, is_real_time: true },
            Entry::Stall { from: 10, until: 200 },
            Entry::Sync { from: 10, until: 200 },
            Entry::Lost { peer: 3, from: 10 },
            Entry::Silence { peer: 3, from: 10, until: 400 },
            Entry::Cpu { at: 1000, busy: 81, stolen: 20 },
            Entry::Offset { peer: 3, us: -1500 },
        ] {
            let line = &entry.line()[1..];
            assert_eq!(Entry::parse(line), Some(entry));
            assert!((0..line.len()).all(|torn| Entry::parse(&line[..torn]).is_none()));
        }
    }
}
