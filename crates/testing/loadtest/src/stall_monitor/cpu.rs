//! Reads how the machine's cores have spent their time.

use super::entry::Entry;
use super::log::Log;
use std::time::{Duration, Instant};

/// The ticks of all cores since the machine started.
#[derive(Clone, Copy)]
pub struct Ticks {
    pub all: f64,
    pub idle: f64,
    /// The ticks in which a core had work, but the hypervisor ran something else.
    stolen: f64,
}

impl Ticks {
    pub fn read() -> Option<Ticks> {
        let stat = std::fs::read_to_string("/proc/stat").ok()?;
        let words = stat.split_whitespace().skip(1).take(8);
        let ticks: Vec<f64> = words.map(|word| word.parse().ok()).collect::<Option<_>>()?;
        let &[_, _, _, idle, waiting, _, _, stolen] = &ticks[..] else { return None };
        Some(Ticks { all: ticks.iter().sum(), idle: idle + waiting, stolen })
    }
}

pub(super) fn watch(log: &Log) -> Option<()> {
    let mut before = Ticks::read()?;
    loop {
        std::thread::sleep(Duration::from_secs(1));
        let now = Ticks::read()?;
        let percent = |ticks: f64| (100.0 * ticks / (now.all - before.all)).round() as i64;
        let (idle, stolen) = (now.idle - before.idle, now.stolen - before.stolen);
        let busy = percent(now.all - before.all - idle - stolen);
        log.add(Entry::Cpu { at: log.ms(Instant::now()), busy, stolen: percent(stolen) });
        before = now;
    }
}
