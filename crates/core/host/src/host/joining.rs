//! Which cell a blank host joins.
//!
//! The choice is for good, and the first founding that it hears of may be that of one host which was started
//! on another cell's directory. So it waits until the cell's other hosts bear that founding out.

use crate::cell::decisions::Verdict;
use crate::cell::register::Register;
use crate::host::state::Host;
use ironfield_protocol::{FoundingId, NodeId};
use std::time::Duration;

/// A host that has sent nothing for this long shows no founding any more.
const SHOWN_FOR: Duration = Duration::from_secs(2);

impl Host {
    pub(super) fn note_founding_shown(&mut self, from: NodeId, founding: Option<FoundingId>) {
        if self.cx.cell.register.founding.is_none() {
            self.founding.shown.insert(from, (founding, self.cx.now));
        }
    }

    /// Whether this host may merge the register that `from` has sent.
    pub(super) fn may_join(&self, from: NodeId, other: &Register) -> bool {
        let (cell, now) = (&self.cx.cell, self.cx.now);
        let shown = |host| {
            let &(founding, at) = self.founding.shown.get(&host)?;
            (now - at < SHOWN_FOR).then_some(founding)
        };
        // A founder is blank until its proposal has come back to it.
        let is_proposed = shown(from) == Some(None)
            || self.cx.wal.notes.proposal().is_some_and(|it| it.founding == other.founding);
        if cell.register.founding.is_some() || other.founding.is_none() || is_proposed {
            return true;
        }
        let (mut alike, mut unlike, mut blank, mut awaited, mut absent) = (0, 0, 1, 0, 0);
        for host in cell
            .others()
            .filter(|&host| other.decisions.verdict(host) != Verdict::Lost || host == from)
        {
            match shown(host) {
                Some(None) => blank += 1,
                Some(founding) if founding == other.founding => alike += 1,
                Some(_) => unlike += 1,
                None if cell.may_be_alive(now, host) => awaited += 1,
                None => absent += 1,
            }
        }
        // One host's word is taken only if half the hosts are heard, and no other may yet contradict it.
        alike > unlike && (alike > 1 || awaited == 0 && alike + blank >= absent)
    }
}
