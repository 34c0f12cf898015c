//! The job of judging late hash reports, which every driver runs in the same way.

use crate::SegmentNumber;
use bytes::Bytes;
use ironfield_core_room::{ReportScan, ScanResult};
use ironfield_protocol::MatchId;
use std::sync::Arc;

#[derive(Debug)]
pub struct LateReportsJob {
    pub room: MatchId,
    pub(crate) segments: Vec<SegmentNumber>,
    /// The compacted reports that were still in memory. They follow those in `segments`.
    pub(crate) warm: Vec<Bytes>,
    pub(crate) request: Arc<ReportScan>,
}

impl LateReportsJob {
    /// `read` gives the room's reports in one segment, or `None` if that segment is damaged or
    /// missing, which the error then names. Only one segment's reports are held at a time.
    pub fn run<Reports: Into<Bytes>>(
        self,
        mut read: impl FnMut(SegmentNumber) -> Option<Reports>,
    ) -> Result<ScanResult, SegmentNumber> {
        let mut unreadable = None;
        let cold = self.segments.iter().map_while(|&number| {
            let reports = read(number);
            unreadable = reports.is_none().then_some(number);
            reports.map(Into::into)
        });
        let answer = self.request.run(cold.chain(self.warm));
        unreadable.map_or(Ok(answer), Err)
    }
}
