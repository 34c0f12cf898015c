//! What happens to an archive in one run, step by step.

use fastrand::Rng;
use ironfield_core_archive::Storage;

/// A number is a host's, counted from 0, unless it says otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// This many milliseconds pass.
    Wait(u64),
    /// Every host that runs must come to report no problem, and the feed to have an end.
    AwaitHealth,
    /// The next step comes at the first moment when no host reports a problem.
    PounceOnHealth,
    /// The host tries to archive a new match.
    Archive(usize),
    Start(usize),
    Kill(usize),
    /// It also loses its restart marker.
    PowerOff(usize),
    /// The hosts that these bits name are cut off from the others.
    Split(u8),
    /// For this many milliseconds no host hears a register, though their calls get through.
    MuteLogs(u64),
    BackUp(usize),
    /// The host is killed, and its data directory and folder go back to its last backup.
    Restore(usize),
    /// The host is killed, and loses both.
    Wipe(usize),
    /// It keeps its folder.
    WipeData(usize),
    /// This and the next three leave the host running.
    EmptyFolder(usize),
    RestoreFolder(usize),
    Unmount(usize),
    Mount(usize),
    /// As a lifecycle rule does, and a tool that begins to empty the bucket.
    DeleteMark,
    DeleteObjects,
    /// `accept-loss`, at a host that does not hear this one.
    AcceptLoss(usize),
    /// The first host is told to give the second up.
    GiveUp(usize, usize),
    AcceptArchive,
}

/// After its steps every fault is undone, and the archive must come to be healthy and to give the feed's end.
#[derive(Clone, Debug)]
pub struct Story {
    pub seed: u64,
    /// A letter for the zone of each host.
    pub zones: &'static str,
    pub storage: Storage,
    pub steps: Vec<Step>,
    /// How often that may take `accept-archive`.
    pub commands_max: u32,
    /// Whether a wrong answer is let pass if it comes of a backup that no host can know to be old.
    pub excuses_backups: bool,
}

impl Story {
    /// A cell that is healthy before these steps, and needs no operator after them.
    pub fn new(zones: &'static str, storage: Storage, steps: &[Step]) -> Story {
        let steps = steps.into();
        Story { seed: 0, zones, storage, steps, commands_max: 0, excuses_backups: false }
    }

    /// A third of the seeds stay within what needs no operator, and the rest pile faults up.
    pub fn from_seed(seed: u64) -> Story {
        let rng = &mut Rng::with_seed(seed);
        let zones =
            rng.choice(["aaa", "aaa", "abc", "aaaa", "aabc", "aabbc"]).expect("it has some");
        let storage = if rng.u8(..5) == 0 { Storage::Bucket } else { Storage::Folders };
        let mut story = Story { seed, ..Story::new(zones, storage, &[]) };
        story.steps.extend((0..zones.len()).map(Step::BackUp));
        if rng.u8(..3) == 0 {
            (0..rng.u8(1..4)).for_each(|_| story.add_one_fault(rng));
        } else {
            (story.commands_max, story.excuses_backups) = (4, true);
            story.add_many_faults(rng);
        }
        story
    }

    fn add_pause(&mut self, rng: &mut Rng) {
        let most = rng.choice([5, 50, 50, 300, 300, 1500, 1500, 6000]).expect("it has some");
        self.steps.push(Step::Wait(if rng.u8(..60) == 0 { 65_000 } else { rng.u64(..most) }));
    }

    /// A match that ends while all hosts but two are away has only two copies.
    fn add_match(&mut self, rng: &mut Rng) {
        let [writer, other] = [(); 2].map(|()| rng.usize(..self.zones.len()));
        let pair = if writer == other { 0 } else { 1 << writer | 1 << other };
        self.steps.extend([Step::Split(pair), Step::Archive(writer), Step::Split(0)]);
    }

    /// Harms one disk, or wipes one zone of three, while other hosts may restart.
    fn add_one_fault(&mut self, rng: &mut Rng) {
        use Step::*;
        let (zones, hosts) = (self.zones.as_bytes(), 0..self.zones.len());
        let [host, other] = [(); 2].map(|()| rng.usize(hosts.clone()));
        (0..rng.u8(..3)).for_each(|_| self.add_match(rng));
        self.steps.extend(rng.choice([Kill(other), PowerOff(other), Split(1 << other), Wait(0)]));
        self.add_pause(rng);
        if self.zones.contains('c') && rng.u8(..4) == 0 {
            self.steps.extend(hosts.clone().filter(|&it| zones[it] == zones[host]).map(Wipe));
        } else if self.storage == Storage::Bucket && rng.bool() {
            self.steps.extend([Wipe(host), Start(host)]);
        } else {
            let harms = [Wipe, Wipe, WipeData, Restore, EmptyFolder, RestoreFolder];
            self.steps.extend([rng.choice(harms).expect("it has some")(host), Start(host)]);
        }
        self.add_pause(rng);
        // A change under a running host takes a moment to be noticed.
        let is_quiet = self.steps.iter().any(|it| matches!(it, EmptyFolder(_) | RestoreFolder(_)));
        let wait = if is_quiet || rng.bool() { AwaitHealth } else { PounceOnHealth };
        self.steps.extend(hosts.map(Start).chain([Split(0), wait]));
    }

    /// One host keeps its disk throughout, or the cell could not be told from a new one.
    fn add_many_faults(&mut self, rng: &mut Rng) {
        use Step::*;
        let hosts = self.zones.len();
        let spared = rng.usize(..hosts);
        self.add_match(rng);
        for _ in 0..rng.u8(2..10) {
            let (any, host) = (rng.usize(..hosts), (spared + rng.usize(1..hosts)) % hosts);
            let steps = match (rng.u8(..24), self.storage) {
                (0..3, _) => {
                    self.add_match(rng);
                    continue;
                }
                (3, _) => vec![Archive(any)],
                (4, _) => vec![Kill(any)],
                (5, _) => vec![PowerOff(any)],
                (6, _) => (0..hosts).map(Start).collect(),
                (7, _) => vec![PowerOff(any), Start(any)],
                (8, _) => vec![Split(rng.u8(..1 << hosts))],
                (9, _) => vec![BackUp(host)],
                (10..13, _) => vec![Wipe(host), Start(host)],
                (13, _) => vec![WipeData(host), Start(host)],
                (14, _) => vec![Restore(host), Start(host)],
                (15, _) => vec![PowerOff(host), Restore(host), Start(host)],
                (16, _) => {
                    vec![MuteLogs(rng.u64(..3000)), PowerOff(host), Restore(host), Start(host)]
                }
                (17..19, _) => vec![PowerOff(host), Wait(500), AcceptLoss(host)],
                (19, _) => vec![AcceptArchive],
                (20, Storage::Folders) => vec![EmptyFolder(host)],
                (21, Storage::Folders) => vec![RestoreFolder(host)],
                (22, Storage::Folders) => vec![Unmount(host)],
                (_, Storage::Folders) => (0..hosts).map(Mount).collect(),
                (20, Storage::Bucket) => vec![DeleteMark],
                (21, Storage::Bucket) => {
                    vec![DeleteMark, Wait(rng.u64(..8000)), Kill(any), Start(any), DeleteObjects]
                }
                (_, Storage::Bucket) => vec![DeleteMark, DeleteObjects],
            };
            self.steps.extend(steps);
            self.add_pause(rng);
        }
    }
}
