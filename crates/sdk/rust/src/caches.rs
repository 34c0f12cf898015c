//! A viewer's requests to the caches of its pass: one at a time, and again or elsewhere if one fails.
//!
//! Now and then it asks another cache for the head, as a *trial*, and moves there if the answer is better.
//! A trial that fails counts for nothing.

use crate::output::ConnId;
use ironfield_protocol::Time;
use ironfield_protocol::broadcast::File;
use std::cmp::Ordering;
use std::time::Duration;

/// How long a cache may be silent, which lets it pass over a dead origin. Each failure in a row adds as much again.
const PATIENCE: Duration = Duration::from_secs(4);
/// The wait after a failure. It doubles with each one in a row.
const RETRY_AFTER: Duration = Duration::from_millis(125);
const GROWTHS_MAX: u32 = 4;

/// How long after leaving the pass's first cache a viewer tries it again.
const RETURN_AFTER: Duration = Duration::from_secs(120);
/// How long that trial may take. The viewer's reserve of turns outlasts it.
const RETURN_PATIENCE: Duration = Duration::from_millis(1500);
/// A head that has stood still for this long means a pause, or a cache whose origins hang. A trial tells which.
const STUCK_AFTER: Duration = Duration::from_secs(5);

/// A viewer moves to the next cache after this many failures in a row.
const TRIES_PER_CACHE: u32 = 2;
/// One origin may have an old key or a wrong clock, so no fewer refusals in a row are final.
const REFUSALS_MIN: u32 = 4;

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
struct Setbacks {
    failures: u32,
    refusals: u32,
}

#[derive(Clone, Copy)]
struct Trial {
    cache: usize,
    patience: Duration,
    /// How its head must at least compare with the newest so far.
    bar: Ordering,
}

pub(crate) struct Caches {
    urls: Vec<String>,
    in_use: usize,
    return_at: Time,
    /// When the head counts as stuck, unless it moves first, and how often it has.
    stuck_at: Time,
    times_stuck: usize,
    /// The trial that is under way.
    trial: Option<Trial>,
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
        let (stuck_at, times_stuck, trial) = Default::default();
        Caches {
            urls,
            in_use,
            return_at,
            stuck_at,
            times_stuck,
            trial,
            requests,
            awaited,
            untaken,
            retry_at,
            setbacks,
            rng,
        }
    }

    pub fn renew(&mut self, urls: Vec<String>) {
        self.in_use = urls.iter().position(|it| *it == self.urls[self.in_use]).unwrap_or(0);
        (self.urls, self.trial, self.retry_at, self.return_at) =
            (urls, None, Time::ZERO, Time::ZERO);
        self.setbacks.iter_mut().for_each(|it| it.refusals = 0);
    }

    pub fn abandon(&mut self) {
        (self.awaited, self.untaken, self.trial) = (None, None, None);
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
        let cache = self.trial.map_or(self.in_use, |trial| trial.cache);
        self.requests += 1;
        let url = format!("{}{folder}/{file}", self.urls[cache].trim_end_matches('/'));
        self.untaken = Some(Fetch { id: ConnId(self.requests), url });
        self.wait_for(now, file);
    }

    fn wait_for(&mut self, now: Time, file: File) {
        let growths = self.setbacks_of(file).failures.min(GROWTHS_MAX);
        let patience = self.trial.map_or(PATIENCE * (1 + growths), |trial| trial.patience);
        self.awaited = Some((file, now + patience));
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

    /// Makes the next request a trial if one is due, and returns whether it did. That must be for the head.
    pub fn begin_trial(&mut self, now: Time) -> bool {
        let others = self.urls.len() - 1;
        if self.in_use != 0 && now >= self.return_at {
            self.return_at = now + RETURN_AFTER;
            self.trial = Some(Trial { cache: 0, patience: RETURN_PATIENCE, bar: Ordering::Equal });
        } else if others > 0 && now >= self.stuck_at {
            let cache = (self.in_use + 1 + self.times_stuck % others) % self.urls.len();
            (self.stuck_at, self.times_stuck) = (now + STUCK_AFTER, self.times_stuck + 1);
            self.trial = Some(Trial { cache, patience: PATIENCE, bar: Ordering::Greater });
        }
        self.trial.is_some()
    }

    /// Notes how a head that has just come compares with the newest before it.
    pub fn head_came(&mut self, now: Time, news: Ordering) {
        if news.is_gt() {
            (self.stuck_at, self.times_stuck) = (now + STUCK_AFTER, 0);
        }
        if let Some(trial) = self.trial.take().filter(|trial| news >= trial.bar) {
            self.move_to(now, trial.cache);
        }
    }

    fn move_to(&mut self, now: Time, cache: usize) {
        (self.in_use, self.return_at) = (cache % self.urls.len(), now + RETURN_AFTER);
    }

    /// Returns whether every cache has now refused the viewer for good.
    pub fn failed(&mut self, now: Time, file: File, is_refused: bool) -> bool {
        if self.trial.take().is_some() {
            return false;
        }
        let setbacks = self.setbacks_of(file);
        setbacks.failures += 1;
        setbacks.refusals = if is_refused { setbacks.refusals + 1 } else { 0 };
        let setbacks = *setbacks;
        // A whole audience has one ticket, and so one seed. Only their clocks tell them apart.
        let spread = ((self.rng.u64(..) ^ now.as_nanos()) % 100) as u32;
        let wait = RETRY_AFTER * (1 << (setbacks.failures - 1).min(GROWTHS_MAX));
        self.retry_at = now + wait * (100 + spread) / 100;
        if setbacks.failures.is_multiple_of(TRIES_PER_CACHE) {
            self.move_to(now, self.in_use + 1);
        }
        setbacks.refusals >= REFUSALS_MIN.max(TRIES_PER_CACHE * self.urls.len() as u32)
    }

    /// Whether so many requests in a row have failed that the game should be told.
    pub fn is_failing(&self) -> bool {
        self.setbacks.iter().any(|it| it.failures >= 3)
    }
}
