//! The part of a session that watches a broadcast. It takes the place of the connection to an edge, and
//! hands turns and snapshots to the same checks.

use super::{Position, Session, SessionState};
use crate::caches::{Caches, Fetch};
use crate::pacing::{Pacing, reserve};
use crate::trace::Trace;
use crate::{ConnId, Failure, Notice};
use ironfield_protocol::broadcast::{
    CHUNK_TURNS_MAX, CONTENTS_BYTES_MAX, Chunk, File, Head, Offer, PATH, Stage,
};
use ironfield_protocol::client::{CloseReason, Start};
use ironfield_protocol::turn::Turn;
use ironfield_protocol::{MatchSpec, NodeId, Time, TurnNumber, frame};
use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::time::Duration;

const HEAD_EVERY: Duration = Duration::from_secs(1);

/// After this many failures to get a snapshot's next part, the viewer plays from the seed.
const PART_FAILURES_MAX: u32 = 8;

/// After this many, it asks which snapshot is on offer. Until then an origin may only be fetching the part.
const PART_FAILURES_TO_ASK: u32 = PART_FAILURES_MAX / 2;

/// What a viewer is said to be connected to. No node has this id.
const NO_NODE: NodeId = NodeId(0);

pub(super) struct Viewer {
    pub caches: Caches,
    head_due: Time,
    /// This is `None` until the first head.
    stage: Option<Stage>,
    withdrawn: BTreeSet<TurnNumber>,
    /// Whether a head has listed the withdrawals up to the match's end.
    knows_all_withdrawals: bool,
    /// The snapshot that is being downloaded, and how many of its parts have come.
    download: Option<(Offer, usize)>,
    /// Whether that may no longer be had.
    is_offer_stale: bool,
    part_failures: u32,
    /// The most turns to ask for at once.
    count_max: u32,
    is_interrupted: bool,
    pacing: Pacing,
}

impl Viewer {
    pub fn new(caches: Vec<String>, seed: u64) -> Viewer {
        Viewer {
            caches: Caches::new(caches, seed),
            head_due: Time::ZERO,
            stage: None,
            withdrawn: BTreeSet::new(),
            knows_all_withdrawals: false,
            download: None,
            is_offer_stale: false,
            part_failures: 0,
            count_max: CHUNK_TURNS_MAX,
            is_interrupted: false,
            pacing: Pacing::default(),
        }
    }

    /// When to play a turn that is `behind` the head's last by so many.
    pub fn release(&mut self, now: Time, spec: &MatchSpec, behind: u32) -> Time {
        self.pacing.release(now, spec, behind, self.stage.unwrap_or(Stage::Live))
    }

    /// Whether the match went to the archive unseen, so that any snapshot may have been withdrawn.
    fn has_missed_the_end(&self) -> bool {
        self.stage != Some(Stage::Live) && !self.knows_all_withdrawals
    }
}

impl Session {
    /// Takes the HTTP request that the owner must make. Only a session whose pass is for a broadcast has any.
    pub fn next_fetch(&mut self) -> Option<Fetch> {
        self.viewer.as_mut()?.caches.untaken.take()
    }

    /// Reports that some of a response has come. Without that, a long one on a slow link is given up.
    pub fn fetch_progressed(&mut self, now: Time, id: ConnId) {
        self.viewer.iter_mut().for_each(|viewer| viewer.caches.progressed(now, id));
    }

    /// Reports that a request has got no whole response.
    pub fn fetch_failed(&mut self, now: Time, id: ConnId) {
        if let Some(file) = self.viewer.as_mut().and_then(|it| it.caches.finish(id)) {
            self.file_failed(now, file, None);
            self.tick(now);
        }
    }

    /// Passes in a whole response, whatever its status.
    pub fn fetched(&mut self, now: Time, id: ConnId, status: u16, body: &[u8]) {
        let Some(file) = self.viewer.as_mut().and_then(|it| it.caches.finish(id)) else { return };
        let contents = file.contents(self.pass_for.0, body).filter(|_| status == 200);
        if contents.and_then(|contents| self.read_file(now, file, contents)).is_some() {
            self.viewer().caches.succeeded(file);
            let is_idle = self.state == SessionState::Receiving && self.file_needed().is_none();
            if is_idle && self.viewer().caches.begin_trial(now) {
                self.fetch(now, File::Head);
            }
        } else {
            // A cache may keep a bad copy of a chunk, but its halves are other files.
            if let (File::Turns(chunk), 200 | 404) = (file, status) {
                self.viewer().count_max = chunk.count.div_ceil(2);
            }
            if let (File::Part { .. }, 200 | 404) = (file, status) {
                self.viewer().is_offer_stale = true;
            }
            let why = if status == 200 { "is wrong".into() } else { format!("got a {status}") };
            self.out.setback = Some((id, format!("{file} {why}")));
            let refusal = match status {
                401 => Some(Failure::Closed(CloseReason::ExpiredTicket)),
                403 => Some(Failure::Closed(CloseReason::BadTicket)),
                409 => Some(Failure::TurnsLost),
                410 => Some(Failure::Closed(CloseReason::NoSuchMatch)),
                _ => None,
            };
            self.file_failed(now, file, refusal);
        }
        self.tick(now);
    }

    fn viewer(&mut self) -> &mut Viewer {
        self.viewer.as_mut().expect("only a viewer fetches")
    }

    fn file_failed(&mut self, now: Time, file: File, refusal: Option<Failure>) {
        let viewer = self.viewer();
        if let File::Part { .. } = file {
            viewer.part_failures += 1;
            viewer.is_offer_stale |= viewer.part_failures >= PART_FAILURES_TO_ASK;
        }
        let is_final = viewer.caches.failed(now, file, refusal.is_some());
        self.out.trace(now, || Trace::Dialed { node: NO_NODE });
        if let Some(failure) = refusal.filter(|_| is_final) {
            self.fail(failure);
        }
    }

    pub(super) fn tick_viewer(&mut self, now: Time) {
        if let Some((id, _)) = self.viewer().caches.awaited().filter(|&(_, until)| now >= until) {
            self.out.setback = Some((id, "the cache is silent".into()));
            return self.fetch_failed(now, id);
        }
        let is_failing = self.viewer().caches.is_failing();
        match (std::mem::replace(&mut self.viewer().is_interrupted, is_failing), is_failing) {
            (false, true) => self.out.notify(Notice::Interrupted),
            (true, false) if self.spec.is_some() => self.welcome_viewer(now),
            _ => {}
        }
        if self.viewer_deadline().is_some_and(|due| now >= due) {
            let file = self.file_needed().filter(|_| now < self.viewer().head_due);
            self.fetch(now, file.unwrap_or(File::Head));
        }
    }

    fn fetch(&mut self, now: Time, file: File) {
        let folder = format!("{PATH}{}/{}", self.pass_for.0, self.ticket);
        self.viewer().caches.fetch(now, &folder, file);
    }

    pub(super) fn viewer_deadline(&self) -> Option<Time> {
        let viewer = self.viewer.as_ref()?;
        Some(viewer.caches.deadline(self.file_needed().map_or(viewer.head_due, |_| Time::ZERO)))
    }

    /// The next file to fetch, apart from the head.
    fn file_needed(&self) -> Option<File> {
        let viewer = self.viewer.as_ref().filter(|it| it.stage.is_some() && self.wants_bytes())?;
        match (&self.position, viewer.download) {
            _ if self.spec.is_none() => Some(File::Spec),
            (Position::Undecided { download: Some(_), .. }, Some((offer, parts)))
                if !viewer.is_offer_stale =>
            {
                offer.parts().nth(parts).or(Some(File::Offer))
            }
            (Position::Undecided { .. }, _) => Some(File::Offer),
            (&Position::Flowing { next, .. }, _) => {
                let count_max = viewer.count_max.min(self.head.saturating_sub(next));
                Chunk::longest(next, count_max).map(File::Turns)
            }
        }
    }

    /// Returns `None` if the file is of no use.
    fn read_file(&mut self, now: Time, file: File, contents: &[u8]) -> Option<()> {
        match file {
            File::Head => self.read_head(now, frame::decode(contents).ok()?),
            File::Spec => {
                let spec = frame::decode::<MatchSpec>(contents).ok();
                self.spec = Some(spec.filter(|spec| spec.check().is_ok())?);
                self.viewer().is_interrupted = false;
                self.welcome_viewer(now);
            }
            File::Offer => self.read_offer(now, frame::decode(contents).ok()?)?,
            File::Part { .. } => {
                let viewer = self.viewer();
                viewer.download.as_mut()?.1 += 1;
                viewer.part_failures = 0;
                self.read_chunk(now, None, contents).ok()?;
            }
            File::Turns(chunk) => self.read_turns(now, chunk, contents)?,
        }
        if let Position::Undecided { start, .. } = self.position
            && (self.head == 0 || start == Start::Turn(0))
        {
            self.read_offer(now, None);
        }
        if self.received_turns() >= self.head && self.state == SessionState::Receiving {
            match self.viewer().stage {
                Some(Stage::CutOff) => {
                    (self.state, self.cut_off_at) = (SessionState::Complete, Some(self.head));
                    self.close_all();
                }
                // The last turn ends the session, so this one has had turns that the match has lost.
                Some(Stage::Ended) => {
                    self.fail(Failure::BrokenChain { turn: self.received_turns() })
                }
                Some(Stage::Live) | None => {}
            }
        }
        Some(())
    }

    fn welcome_viewer(&mut self, now: Time) {
        self.out.trace(now, || Trace::Welcomed { node: NO_NODE, head: self.head });
        self.out.notify(Notice::Connected { node: NO_NODE, again: self.welcomes > 0 });
        self.welcomes = self.welcomes.saturating_add(1);
    }

    /// Heads come from many origins through many caches, so this one may be older than the last.
    fn read_head(&mut self, now: Time, Head { turns, stage, withdrawn }: Head) {
        let head = self.head;
        let known = self.viewer().stage.map(|known| (known != Stage::Live, head));
        let news =
            known.map_or(Ordering::Greater, |known| (stage != Stage::Live, turns).cmp(&known));
        self.viewer().caches.head_came(now, news);
        if stage != Stage::Live || self.viewer().stage.is_none_or(|known| known == stage) {
            self.head = if stage == Stage::Live { self.head.max(turns) } else { turns };
            self.viewer().stage = Some(stage);
        }
        let loaded = self.playback.snapshot_turn();
        let viewer = self.viewer();
        viewer.head_due = now + HEAD_EVERY;
        viewer.knows_all_withdrawals |= stage != Stage::Live && withdrawn.is_some();
        viewer.withdrawn.extend(withdrawn.into_iter().flatten());
        let is_void = |turn: &_| viewer.withdrawn.contains(turn) || viewer.has_missed_the_end();
        let void = loaded.filter(is_void);
        if viewer.download.is_some_and(|(offer, _)| is_void(&offer.header.claim.turn)) {
            viewer.download = None;
        }
        if let Some(turn) = void {
            self.start_again(now, turn, TurnNumber::MAX);
        }
    }

    fn read_offer(&mut self, now: Time, offer: Option<Offer>) -> Option<()> {
        let Position::Undecided { start, download } = &self.position else { return Some(()) };
        let (start, is_downloading) = (*start, download.is_some());
        let is_paced = self.config.jitter_buffer && self.viewer().stage == Some(Stage::Live);
        let reserve = if is_paced { reserve(self.spec.as_ref()?) } else { 0 };
        self.playback.goal = self.head.saturating_sub(reserve);

        let viewer = self.viewer();
        viewer.pacing = Pacing::default();
        let is_usable = |offer: &Offer| {
            matches!(start, Start::Snapshot { before } if offer.header.claim.turn < before)
                && offer.header.packed_len > 0
                && viewer.part_failures < PART_FAILURES_MAX
                && !viewer.has_missed_the_end()
        };
        let Some(offer) = offer.filter(is_usable) else {
            self.begin_from_seed(now);
            return Some(());
        };
        if viewer.withdrawn.contains(&offer.header.claim.turn) {
            return None;
        }
        viewer.is_offer_stale = false;
        let goes_on =
            |(begun, parts): (Offer, usize)| begun == offer && parts < offer.parts().count();
        if is_downloading && viewer.download.is_some_and(goes_on) {
            return Some(());
        }
        viewer.download = Some((offer, 0));
        self.read_header(now, offer.header).ok()
    }

    fn read_turns(&mut self, now: Time, chunk: Chunk, contents: &[u8]) -> Option<()> {
        let count_max = &mut self.viewer().count_max;
        if contents.is_empty() {
            *count_max = Some(chunk.count / 2).filter(|&half| half > 0)?;
            return Some(());
        }
        if contents.len() <= CONTENTS_BYTES_MAX / 4 {
            *count_max = CHUNK_TURNS_MAX.min(2 * *count_max);
        }
        for turn in frame::each(contents) {
            self.extend_chain(now, &turn.and_then(Turn::parse).ok()?, None).ok()?;
        }
        (self.received_turns() == chunk.end()).then_some(())
    }
}
