//! The checks on what hosts keep outside their logs: compacted segments, and the archive.

use crate::health::evidence::Evidence;
use crate::health::problem::{Problem, ProblemName};

pub fn segments_are_sound(evidence: &Evidence) -> Vec<Problem> {
    let problems =
        evidence.reports.iter().filter_map(|report| {
            let id = report.status.info.id;
            match report.core.as_ref()?.segments_missing {
                0 if report.segments_verified => None,
                0 => Some(ProblemName::SegmentsUnverified.says(format!(
                    "Host {id} has not finished verifying the segments on its disk."
                ))),
                count => Some(
                    ProblemName::SegmentsMissing
                        .says(format!("Segments that host {id} lacks, or has damaged: {count}.")),
                ),
            }
        });
    problems.collect()
}

pub fn archive_is_in_order(evidence: &Evidence) -> Vec<Problem> {
    let repairing = evidence.reports.iter().filter(|report| report.status.repairing_archive);
    let problems = repairing.map(|report| {
        let id = report.status.info.id;
        let problem = report.archive_problem.as_deref().unwrap_or("is copying its archive");
        ProblemName::ArchiveUnsafe.says(format!("Host {id} {problem}."))
    });
    problems.collect()
}
