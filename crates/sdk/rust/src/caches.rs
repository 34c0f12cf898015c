//! A viewer's requests to the caches of its pass: one at a time, and again or elsewhere if one fails.

use crate::output::ConnId;
use ironfield_protocol::Time;
use ironfield_protocol::broadcast::File;
use std::time::Duration;

/// How long a cache may be silent, which lets it pass over a dead origin. Each failure in a row adds as much again.
const PATIENCE: Duration = Duration::from_secs(4);
/// The wait after a failure. It doubles with each one in a row.
const RETRY_AFTER: Duration = Duration::from_millis(125);
const GROWTHS_MAX: u32 = 4;

/// How long after leaving the pass's first cache a viewer tries it again.
const RETURN_AFTER: Duration = Duration::from_secs(120);

/// An HTTP GET that a viewer's [`Session`](crate::Session) needs its owner to make. It replaces any that is unfinished.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Fetch {
    /// The id with which to report on it.
    pub id: ConnId,
    /// What to get.
    pub url: String,
}

impl Fetch {
    /// No body is longer than this.
    pub const BODY_BYTES_MAX: usize = {
        use ironfield_protocol::broadcast::{CHECKSUM_BYTES, CONTENTS_BYTES_MAX};
        CONTENTS_BYTES_MAX + CHECKSUM_BYTES
    };
}

/// How many requests in a row have failed, and how many of the last ones were refused for good.
#[derive(Clone, Copy, Default)]
pub(crate) struct Setbacks {
    pub failures: u32,
    pub refusals: u32,
}

pub(crate) struct Caches {
    urls: Vec<String>,
    in_use: usize,
    return_at: Time,
    requests: u64,
    /// The file that is being fetched, and when that is given up.
    awaited: Option<(File, Time)>,
    pub untaken: Option<Fetch>,
    retry_at: Time,
    /// For the other files, and for the head. One may keep failing while the other works.
    setbacks: [Setbacks; 2],
    rng: fastrand::Rng,
}

impl Caches {
    pub fn new(urls: Vec<String>, seed: u64) -> Caches {
        let (in_use, return_at, requests, awaited, untaken, retry_at, setbacks) =
            Default::default();
        let rng = fastrand::Rng::with_seed(seed);
        Caches { urls, in_use, return_at, requests, awaited, untaken, retry_at, setbacks, rng }
    }

    pub fn renew(&mut self, urls: Vec<String>) {
        (self.urls, self.in_use, self.retry_at) = (urls, 0, Time::ZERO);
        self.setbacks.iter_mut().for_each(|it| it.refusals = 0);
    }

    pub fn abandon(&mut self) {
        (self.awaited, self.untaken) = (None, None);
    }

    /// The request that is under way, and when it is given up.
    pub fn awaited(&self) -> Option<(ConnId, Time)> {
        self.awaited.map(|(_, until)| (ConnId(self.requests), until))
    }

    /// When a request that is wanted from `wanted` on can be made, or the present one is given up.
    pub fn deadline(&self, wanted: Time) -> Time {
        self.awaited.map_or(wanted.max(self.retry_at), |(_, until)| until)
    }

    pub fn fetch(&mut self, now: Time, folder: &str, file: File) {
        if now >= self.return_at {
            self.in_use = 0;
        }
        self.requests += 1;
        let url = format!("{}{folder}/{file}", self.urls[self.in_use].trim_end_matches('/'));
        self.untaken = Some(Fetch { id: ConnId(self.requests), url });
        self.wait_for(now, file);
    }

    fn wait_for(&mut self, now: Time, file: File) {
        let growths = self.setbacks_of(file).failures.min(GROWTHS_MAX);
        self.awaited = Some((file, now + PATIENCE * (1 + growths)));
    }

    fn setbacks_of(&mut self, file: File) -> &mut Setbacks {
        &mut self.setbacks[usize::from(file == File::Head)]
    }

    pub fn progressed(&mut self, now: Time, id: ConnId) {
        if let Some(file) = self.finish(id) {
            self.wait_for(now, file);
        }
    }

    /// Returns the file that this request was for, unless it has been given up.
    pub fn finish(&mut self, id: ConnId) -> Option<File> {
        let (file, _) = self.awaited.take_if(|_| id.0 == self.requests)?;
        self.untaken = None;
        Some(file)
    }

    pub fn succeeded(&mut self, file: File) {
        *self.setbacks_of(file) = Setbacks::default();
    }

    pub fn failed(&mut self, now: Time, file: File, is_refused: bool) -> Setbacks {
        let setbacks = self.setbacks_of(file);
        setbacks.failures += 1;
        setbacks.refusals = if is_refused { setbacks.refusals + 1 } else { 0 };
        let setbacks = *setbacks;
        // A whole audience has one ticket, and so one seed. Only their clocks tell them apart.
        let spread = ((self.rng.u64(..) ^ now.as_nanos()) % 100) as u32;
        let wait = RETRY_AFTER * (1 << (setbacks.failures - 1).min(GROWTHS_MAX));
        self.retry_at = now + wait * (100 + spread) / 100;
        if setbacks.failures.is_multiple_of(2) {
            (self.in_use, self.return_at) =
                ((self.in_use + 1) % self.urls.len(), now + RETURN_AFTER);
        }
        setbacks
    }

    /// Whether so many requests in a row have failed that the game should be told.
    pub fn is_failing(&self) -> bool {
        self.setbacks.iter().any(|it| it.failures >= 3)
    }
}
