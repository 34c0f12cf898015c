//! Three archives that call each other directly.

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use ironfield_protocol::api::{FeedEvent, MatchStatus};
use ironfield_protocol::replay::{Codec, Header, Replay};
use ironfield_protocol::turn::TurnWriter;
use ironfield_protocol::{CellId, Digest, MatchId, MatchSpec, NodeId};
use ironfield_server_archive::*;
use ironfield_server_net::Faults;
use serde_json::json;
use std::collections::BTreeSet;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};
use std::time::Duration;

pub const ID: MatchId = MatchId([0; 16]);

/// `accept-loss` is refused until a host has been silent for this long.
pub const SILENT_AFTER: Duration = Duration::from_millis(450);

pub struct Cell {
    pub root: PathBuf,
    archives: [Archive; 3],
    /// What has taken the place of each archive, if its host was restarted.
    pub restarted: [OnceLock<Box<Archive>>; 3],
    /// Two hosts that cannot reach each other.
    pub cut_link: Mutex<BTreeSet<usize>>,
    /// Who has asked whom for its whereabouts.
    pub inquiries: Mutex<Vec<(usize, usize)>>,
    pub silent: Mutex<BTreeSet<usize>>,
    /// The hosts on one side of a partition.
    pub apart: Mutex<BTreeSet<usize>>,
    /// The hosts whose machines are off, and whose loss is accepted.
    pub off: Mutex<BTreeSet<usize>>,
    /// Whether probes hang, with neither an answer nor an error.
    pub drops_probes: AtomicBool,
    pub refuses_comparisons: AtomicBool,
    /// Each host that has told another that it has sent that one all that it should have, with that other.
    pub vouchings: Mutex<BTreeSet<(usize, usize)>>,
}

/// The cell as one host sees it.
pub struct Host<'a> {
    cell: &'a Cell,
    index: usize,
}

pub fn open_store(root: &Path, index: usize) -> Store {
    let (archive, host) = (root.join(index.to_string()), NodeId(index as u32));
    let archive = archive.to_str().unwrap();
    Store::open(Location { archive, cell: CellId(0), host, scratch: root.into() }, Faults::none())
        .unwrap()
}

/// The version of the match that has this many turns.
pub fn version(turns: u32) -> (MatchStatus, Blob) {
    let mut replay = Replay::new(Header { match_id: ID, ..Header::default() });
    for number in 0..turns {
        let mut bytes = Vec::new();
        TurnWriter::new(&mut bytes, number).finish(replay.link());
        replay.push(&bytes).unwrap();
    }
    let room = json!({
        "phase": "ended", "turns": turns, "seats": [], "snapshots": [], "divergences": [],
        "final_hashes": [],
    });
    let status = json!({
        "id": ID, "label": "", "spec": MatchSpec::default(), "replicas": [], "room": room,
        "policy": {}, "result": ironfield_protocol::MatchResult::default(),
    });
    (serde_json::from_value(status).unwrap(), Blob::Memory(replay.write(Codec::Zstd).into()))
}

pub fn bytes(blob: &Blob) -> Vec<u8> {
    let mut bytes = Vec::new();
    blob.reader().read_to_end(&mut bytes).unwrap();
    bytes
}

/// The results in this store's part of the feed.
pub async fn results(store: &Store) -> Vec<MatchStatus> {
    let mut results = Vec::new();
    for stream in store.streams(CellId(0)).await.unwrap() {
        for number in store.batches(CellId(0), stream, 0, usize::MAX).await.unwrap() {
            let file = store.get(Name::Batch { stream, number }).await.unwrap().found().unwrap();
            for event in read_json::<Batch>(file).await.unwrap().events {
                let FeedEvent::Result { status } = event else { continue };
                results.push(status);
            }
        }
    }
    results
}

/// The limit is only so that a broken test ends.
pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let began = std::time::Instant::now();
    while !holds().await {
        assert!(began.elapsed() < Duration::from_secs(40), "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

pub async fn in_a_cell(story: impl AsyncFnOnce(&Cell)) {
    Cell::run(tempfile::tempdir().unwrap().path(), story).await;
}

pub fn open_archive(root: &Path, index: usize, reserve_bytes: u64) -> Archive {
    let data = root.join(format!("data-{index}"));
    std::fs::create_dir_all(&data).unwrap();
    Archive::new(open_store(root, index), Home { cluster: "c1".into(), data, reserve_bytes }, None)
}

pub fn open_archives_that_keep(root: &Path, retention: Duration) -> [Archive; 3] {
    [0, 1, 2].map(|index| {
        let data = root.join(format!("data-{index}"));
        let home = Home { cluster: "c1".into(), data, reserve_bytes: 0 };
        Archive::new(open_store(root, index), home, Some(retention))
    })
}

/// These hosts say how far the archive's disk had come.
pub fn check_disk(archive: &Archive, hosts: &[u32], is_old: bool) {
    archive.note_disk_checked(&hosts.iter().copied().map(NodeId).collect(), is_old).unwrap();
}

impl Cell {
    /// Its hosts answer calls, and do no work of their own.
    pub fn idle(root: &Path, archives: [Archive; 3]) -> Cell {
        let (silent, apart, off, drops_probes, refuses_comparisons, vouchings) = Default::default();
        let (root, (restarted, cut_link, inquiries)) = (root.into(), Default::default());
        Cell {
            root,
            archives,
            restarted,
            cut_link,
            inquiries,
            silent,
            apart,
            off,
            drops_probes,
            refuses_comparisons,
            vouchings,
        }
    }

    /// The other hosts show that this one's disk is old.
    pub fn expose(&self, index: usize) {
        check_disk(self.archive(index), &[0, 1, 2], true);
    }

    pub async fn run(root: &Path, story: impl AsyncFnOnce(&Cell)) {
        Cell::run_with(root, [0, 1, 2].map(|index| open_archive(root, index, 0)), story).await;
    }

    /// Starts the hosts again with a retention of a second, and runs `story` once each has swept its folder.
    pub async fn run_after_sweeps(root: &Path, story: impl AsyncFnOnce(&Cell)) {
        let archives = open_archives_that_keep(root, Duration::from_secs(1));
        let story = async |cell: &Cell| {
            // A host has finished a sweep by the time that its next one deletes a stray file.
            for _ in 0..2 {
                let strays = [0, 1, 2].map(|index| root.join(format!("{index}/replays/0/stray")));
                for stray in &strays {
                    std::fs::create_dir_all(stray.parent().unwrap()).unwrap();
                    std::fs::write(stray, "").unwrap();
                }
                until("they have swept", async || !strays.iter().any(|it| it.exists())).await;
            }
            story(cell).await;
        };
        Cell::run_with(root, archives, story).await;
    }

    /// Runs `story` once the hosts have compared clocks, which they must do before they store.
    pub async fn run_with(root: &Path, archives: [Archive; 3], story: impl AsyncFnOnce(&Cell)) {
        let story = async |cell: &Cell| {
            while !cell.is_well() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            story(cell).await;
        };
        Cell::run_at_once(root, archives, story).await;
    }

    pub async fn run_at_once(root: &Path, archives: [Archive; 3], story: impl AsyncFnOnce(&Cell)) {
        archives.iter().for_each(|archive| check_disk(archive, &[0, 1, 2], false));
        Cell::run_unchecked(root, archives, story).await;
    }

    /// No host has yet told another how far its disk had come.
    pub async fn run_unchecked(
        root: &Path,
        archives: [Archive; 3],
        story: impl AsyncFnOnce(&Cell),
    ) {
        let cell = &Cell::idle(root, archives);
        let hosts = [0, 1, 2].map(|index| cell.host(index));
        tokio::select! {
            biased;
            () = story(cell) => {}
            _ = join_all(hosts.iter().map(|host| host.archive().run(host))) => unreachable!(),
        }
    }

    pub fn is_well(&self) -> bool {
        (0..3).map(|index| self.host(index)).all(|host| host.archive().problem(&host).is_none())
    }

    fn archive(&self, index: usize) -> &Archive {
        self.restarted[index].get().map_or(&self.archives[index], |it| it)
    }

    pub fn host(&self, index: usize) -> Host<'_> {
        Host { cell: self, index }
    }
}

impl Host<'_> {
    fn reach(&self, host: NodeId) -> Result<&Archive> {
        let index = host.0 as usize;
        ensure!(!self.cell.silent.lock().unwrap().contains(&index), "it is silent");
        let apart = self.cell.apart.lock().unwrap();
        ensure!(apart.contains(&index) == apart.contains(&self.index), "it is cut off");
        ensure!(*self.cell.cut_link.lock().unwrap() != [index, self.index].into(), "no link");
        Ok(self.cell.archive(index))
    }

    pub fn archive(&self) -> &Archive {
        self.cell.archive(self.index)
    }

    /// The path of the match's file with this extension.
    pub fn file(&self, extension: &str) -> PathBuf {
        self.cell.root.join(format!("{}/replays/0/{}/{ID}.{extension}", self.index, ID.group()))
    }

    pub fn path(&self, name: Name) -> PathBuf {
        self.cell.root.join(self.index.to_string()).join(match name {
            Name::Replay(id) => format!("replays/0/{}/{id}.replay", id.group()),
            Name::Status(id) => format!("replays/0/{}/{id}.json", id.group()),
            Name::Prefix(_, id, turns) => {
                format!("replays/0/{}/cut-off/{id}.{turns}.cut", id.group())
            }
            Name::CutOffStatus(_, id, turns) => {
                format!("replays/0/{}/cut-off/{id}.{turns}.json", id.group())
            }
            Name::Snapshot(_, id, turn) => format!("replays/0/{}/{id}.{turn}.snapshot", id.group()),
            Name::Attachment(_, id, name) => {
                format!("replays/0/{}/{id}.{name}.attachment", id.group())
            }
            Name::Fork(_, id, fork) => {
                format!("replays/0/{}/forks/{id}.{}.{}.json", id.group(), fork.turns, fork.id)
            }
            Name::Batch { stream, number } => format!("feed/0/{stream}/0/{number}.json"),
            Name::InheritedBatch { .. } => unreachable!("no cell is retired here"),
        })
    }

    pub async fn add(&self, turns: u32) -> Result<()> {
        let (status, replay) = version(turns);
        self.archive().add_match(self, status, Some(replay)).await
    }
}

impl ironfield_server_archive::Cell for Host<'_> {
    fn me(&self) -> NodeId {
        NodeId(self.index as u32)
    }

    fn has_joined(&self, _: NodeId) -> bool {
        true
    }

    async fn lost(&self) -> Vec<NodeId> {
        self.cell.off.lock().unwrap().iter().map(|&index| NodeId(index as u32)).collect()
    }

    fn keepers(&self) -> Vec<Keeper> {
        let off = self.cell.off.lock().unwrap();
        let keeper = |id| Keeper {
            is_suspect: off.contains(&(id as usize)),
            is_leaving: off.contains(&(id as usize)),
            ..Keeper::alone(NodeId(id))
        };
        (0..3).map(keeper).collect()
    }

    async fn probe(&self, host: NodeId, probe: Probe) -> Result<ProbeAnswer> {
        if self.cell.drops_probes.load(Relaxed) {
            std::future::pending::<()>().await;
        }
        let epoch = json!(probe)["epoch"].take();
        let answer = self.reach(host)?.answer_probe(probe);
        if json!(answer)["is_whole"] == true && json!(answer)["checked_against"] == epoch {
            self.cell.vouchings.lock().unwrap().insert((host.0 as usize, self.index));
        }
        Ok(answer)
    }

    async fn whereabouts(&self, host: NodeId, inquiry: Inquiry) -> Result<Whereabouts> {
        self.cell.inquiries.lock().unwrap().push((self.index, host.0 as usize));
        Ok(self.reach(host)?.whereabouts(inquiry).await)
    }

    async fn news(&self, host: NodeId) -> Result<News> {
        Ok(self.reach(host)?.news_for(self.me()))
    }

    async fn tell_head(&self, host: NodeId, stream: u64, head: Head) -> Result<()> {
        self.reach(host).map(|archive| archive.hear_head(stream, head))
    }

    async fn heads(&self, host: NodeId, own: Digest) -> Result<HeadsReport> {
        Ok(self.reach(host)?.report_heads(self, own))
    }

    async fn compare(&self, host: NodeId, summary: &Summary) -> Result<Difference> {
        ensure!(!self.cell.refuses_comparisons.load(Relaxed), "it is busy");
        self.reach(host)?.store().compare(summary.clone()).await
    }

    async fn cut_offs(&self, host: NodeId, id: MatchId) -> Result<Vec<Name>> {
        self.reach(host)?.store().cut_offs(id).await
    }

    async fn date_of_cut_offs(&self, host: NodeId, id: MatchId) -> Result<u64> {
        self.reach(host)?.store().date_of_cut_offs(id).await
    }

    async fn checksum_of(&self, host: NodeId, name: Name) -> Result<Lookup<Checksum>> {
        self.reach(host)?.store().checksum_of(name).await
    }

    async fn get(&self, host: NodeId, name: Name, _: bool) -> Result<Option<Blob>> {
        Ok(self.reach(host)?.store().get(name).await?.found())
    }

    async fn keep_aside(&self, host: NodeId, name: Name, file: Blob) -> Result<()> {
        self.reach(host)?.keep_aside(name, file).await
    }

    async fn repair(&self, host: NodeId, name: Name, blob: Blob, date: u64) -> Result<()> {
        self.reach(host)?.take_repair(name, blob, date).await
    }

    async fn put(&self, host: NodeId, name: Name, blob: Blob, date: u64) -> Result<()> {
        self.reach(host)?.take(name, blob, date).await
    }
}
