//! The job of judging hash reports that arrived late, against older reports that are on disk. The
//! server and the simulator run the same code for it.

use crate::ids::SegmentNumber;
use bytes::Bytes;
use ironfield_core_room::{ReportScan, ScanResult};
use ironfield_protocol::MatchId;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// One room's late reports, and where to find the older ones to compare them with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LateReportsJob {
    pub room: MatchId,
    pub(crate) segments: Vec<SegmentNumber>,
    /// Those of `segments` that are whole on no running host. The scan does without any of these
    /// that it cannot read, or one of them would stop every later comparison.
    pub(crate) lost: Vec<SegmentNumber>,
    /// The compacted reports that were still in memory. They follow those in `segments`.
    pub(crate) warm: Vec<Bytes>,
    pub(crate) request: Arc<ReportScan>,
}

/// Why late reports could not be compared.
#[derive(Debug)]
pub enum LateReportsError {
    /// This segment is damaged or missing, and must be repaired first.
    Damaged(SegmentNumber),
    /// The reports passed their checksum and still cannot be decoded, which stops the host.
    Unreadable,
    /// The host is out of descriptors or memory, which says nothing about the segments.
    Shortage,
}

impl LateReportsJob {
    /// Runs the scan. `read` gives the room's reports in one segment, or `None` if that
    /// segment is damaged or missing, which the error then names. Only one segment's reports are in
    /// memory at a time.
    pub fn run<Reports: Into<Bytes>>(
        self,
        mut read: impl FnMut(SegmentNumber) -> Option<Reports>,
    ) -> Result<ScanResult, LateReportsError> {
        let (mut damaged, mut is_partial) = (None, false);
        let cold = self.segments.iter().map_while(|&number| {
            let reports = read(number).map(Into::into);
            is_partial |= reports.is_none();
            let reports = reports.or_else(|| self.lost.contains(&number).then(Bytes::new));
            damaged = reports.is_none().then_some(number);
            reports
        });
        let answer = self.request.run(cold.chain(self.warm));
        let mut answer = answer.map_err(|_| LateReportsError::Unreadable)?;
        answer.is_partial = is_partial;
        damaged.map_or(Ok(answer), |number| Err(LateReportsError::Damaged(number)))
    }
}
