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
        }
    }

    /// Whether no scan is under way. During a scan the detector must forget nothing, because the
    /// result may lack the newest reports.
    pub fn is_idle(&self) -> bool {
        matches!(self.state, ScanState::Idle)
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

    /// Whether the match must wait for a repair. A flag's deadline is counted in turns, so waiting
    /// keeps P17 (divergence flagged) when no replica can read the old reports just now.
    pub fn holds_turns_back(&self, now: Time) -> bool {
        self.held_since.is_some_and(|since| now - since < HOLD_MAX)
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
        self.state = ScanState::Idle;
        Some(request)
    }
}
