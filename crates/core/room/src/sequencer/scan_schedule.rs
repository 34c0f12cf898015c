//! Decides when to scan the reports on disk: one scan at a time, and at a limited rate.

use super::report_scan::ReportScan;
use ironfield_protocol::{Time, TurnNumber};
use std::sync::Arc;
use std::time::Duration;

/// The average number of turns between scans. A scan reads the disk, and any seat can cause one. A
/// slow or restarted player needs one or two a minute. This spacing is half the time within which a
/// divergence must be flagged.
const SPACING_TURNS: u32 = 20;
/// How many scans may follow each other without that spacing.
const BURST: u32 = 4;

/// How long a scan that is not answered is asked for again. After that a new one is begun, which
/// lets the detector forget what has piled up meanwhile.
const TIMEOUT: Duration = Duration::from_secs(60);

/// A scan that has failed this often, two turns apart, was not rescued by a follower either.
const FAILURES_BEFORE_HOLDING: u32 = 4;

/// While a read hangs, turns are held back once a report has waited this many for its scan. That leaves time for its flag.
const HUNG_TURNS_MAX: u32 = 30;

/// The longest that turns are held back for a scan. By then its segments are repaired or lost.
const HOLD_MAX: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(super) struct ScanSchedule {
    state: ScanState,
    spacing: Duration,
    /// When the next scan would be due, had all the scans so far been evenly spaced.
    next_due: Time,
    /// When turns were first held back, since the last scan that succeeded.
    held_since: Option<Time>,
    /// Since when some report has waited for the next scan, and for the one under way.
    next_awaited: Option<Time>,
    awaited: Time,
    /// Whether the scan under way is behind a read that hangs.
    is_stalled: bool,
}

#[derive(Debug)]
enum ScanState {
    Idle,
    /// The host is asked to run the scan at `again`, and repeatedly until `until`.
    Asked {
        request: Arc<ReportScan>,
        again: Time,
        until: Time,
        failures: u32,
    },
}

impl ScanSchedule {
    pub fn new(period: Duration) -> ScanSchedule {
        ScanSchedule {
            state: ScanState::Idle,
            spacing: period * SPACING_TURNS,
            next_due: Time::ZERO,
            held_since: None,
            next_awaited: None,
            awaited: Time::ZERO,
            is_stalled: false,
        }
    }

    /// Whether no scan is under way. During a scan the detector must forget nothing, because the
    /// result may lack the newest reports.
    pub fn is_idle(&self) -> bool {
        matches!(self.state, ScanState::Idle)
    }

    /// Notes whether any report waits for a scan that has yet to begin.
    pub fn note_waiting(&mut self, now: Time, is_waiting: bool) {
        self.next_awaited = is_waiting.then(|| self.next_awaited.unwrap_or(now));
    }

    /// Whether a new scan may begin now.
    pub fn may_begin(&self, now: Time) -> bool {
        let is_allowed = self.next_due < now + BURST * self.spacing;
        if self.is_idle() && !is_allowed {
            cov_mark::hit!(report_scan_is_rate_limited);
        }
        self.is_idle() && is_allowed
    }

    /// Begins a scan, which the next poll asks for.
    pub fn begin(&mut self, now: Time, request: ReportScan) {
        // A scan that begins early must not put the next one off by more than the spacing.
        self.next_due = self.next_due.clamp(now, now + BURST * self.spacing) + self.spacing;
        self.awaited = self.next_awaited.take().unwrap_or(now);
        let (request, until) = (Arc::new(request), now + TIMEOUT);
        self.state = ScanState::Asked { request, again: now, until, failures: 0 };
    }

    /// The oldest turn that the scan under way will compare.
    pub fn first_uncompared(&self) -> Option<TurnNumber> {
        match &self.state {
            ScanState::Idle => None,
            ScanState::Asked { request, .. } => request.uncompared.first(),
        }
    }

    /// Returns the request if it should be made, or made again, now.
    pub fn poll(&mut self, now: Time) -> Option<Arc<ReportScan>> {
        let ScanState::Asked { request, again, .. } = &mut self.state else { return None };
        (now >= *again).then(|| {
            *again = now + self.spacing;
            request.clone()
        })
    }

    /// Repeats the request at once. The job of an earlier scan has ended, and the host passes over
    /// a request while it has such a job.
    pub fn ask_again(&mut self, now: Time) {
        if let ScanState::Asked { again, .. } = &mut self.state {
            *again = now;
        }
    }

    /// Brings the next attempt forward. The last one met a damaged segment, whose repair is now
    /// under way. Returns how often the scan under way has failed, or 0 if there is none.
    pub fn failed(&mut self, now: Time) -> u32 {
        let ScanState::Asked { again, failures, .. } = &mut self.state else { return 0 };
        *again = now + self.spacing / 10;
        *failures += 1;
        if *failures >= FAILURES_BEFORE_HOLDING {
            self.held_since.get_or_insert(now);
        }
        *failures
    }

    /// Notes whether the scan under way, if there is one, is behind a read that hangs.
    pub fn stalled(&mut self, is_stalled: bool) {
        self.is_stalled = is_stalled && !self.is_idle();
    }

    /// Whether the match must wait for a repair, or for a read that hangs. A flag's deadline is counted in turns, so waiting
    /// keeps P17 (divergence flagged) when no replica can read the old reports just now.
    pub fn holds_turns_back(&self, now: Time) -> bool {
        let overdue =
            self.is_stalled.then(|| self.awaited + self.spacing / SPACING_TURNS * HUNG_TURNS_MAX);
        self.held_since.or(overdue).is_some_and(|since| since <= now && now - since < HOLD_MAX)
    }

    /// Gives up on a request whose answer is overdue, and returns it.
    pub fn expire(&mut self, now: Time) -> Option<Arc<ReportScan>> {
        self.end_if(|_, until| now >= until)
    }

    /// If the request with this serial number is awaited, ends it and returns it.
    pub fn finish(&mut self, serial: u64) -> Option<Arc<ReportScan>> {
        let request = self.end_if(|request, _| request.serial == serial)?;
        self.held_since = None;
        Some(request)
    }

    fn end_if(&mut self, is_over: impl Fn(&ReportScan, Time) -> bool) -> Option<Arc<ReportScan>> {
        let ScanState::Asked { request, until, .. } = &self.state else { return None };
        let request = is_over(request, *until).then(|| request.clone())?;
        (self.state, self.is_stalled) = (ScanState::Idle, false);
        Some(request)
    }
}
