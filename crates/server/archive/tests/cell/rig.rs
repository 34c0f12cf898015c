//! The store, the hosts, and the matches that the tests offer them.

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use ironfield_protocol::api::{FeedEvent, MatchStatus};
use ironfield_protocol::replay::{Codec, Header, Replay};
use ironfield_protocol::turn::TurnWriter;
use ironfield_protocol::{CellId, Digest, MatchId, MatchSpec, NodeId};
use ironfield_server_archive::*;
use ironfield_server_net::keys::STORE_BUCKET;
use ironfield_server_net::{Faults, Keys};
use ironfield_server_store::{Access, Directory, serve};
use serde_json::json;
use std::collections::BTreeSet;
use std::fs;
use std::io::Read;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};
use tokio::time::Instant;

pub const ID: MatchId = MatchId([0; 16]);

pub const BRIEFLY: Option<Duration> = Some(Duration::from_secs(1));

/// The store and the hosts' disks, which outlast any run of the hosts.
pub struct Site {
    root: tempfile::TempDir,
    keys: Keys,
    url: String,
}

impl Site {
    pub async fn new() -> Site {
        let root = tempfile::tempdir().unwrap();
        let keys = Keys::generate(&root.path().join("keys"), &[]).unwrap();
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("ironfield://{}", listener.local_addr().unwrap());
        let directory = Directory::open(&root.path().join("store"), STORE_BUCKET).unwrap();
        let access = Access { keys: keys.clone(), extra_key: None, tls: true };
        tokio::spawn(serve(directory, listener, access));
        let site = Site { root, keys, url };
        // Just after a sweep has deleted a folder's last object, the store removes the folder, and `plant` may be about
        // to use it. An empty subfolder prevents that, and no listing shows it.
        fs::create_dir_all(site.object("replays/0/pin")).unwrap();
        site
    }

    pub fn open_store(&self, host: usize) -> Store {
        let (cell, host, scratch) = (CellId(0), NodeId(host as u32), self.root.path().into());
        let location = Location { archive: &self.url, keys: Some(&self.keys), cell, host, scratch };
        Store::open(location, Faults::none()).unwrap()
    }

    pub fn data(&self, host: usize) -> PathBuf {
        self.root.path().join(format!("data-{host}"))
    }

    /// Hosts with these retentions, which answer calls and do no work of their own.
    pub fn idle(&self, retentions: [Option<Duration>; 3]) -> Cell<'_> {
        self.idle_with(retentions, |host| self.open_store(host))
    }

    pub fn idle_with(
        &self,
        retentions: [Option<Duration>; 3],
        open: impl Fn(usize) -> Store,
    ) -> Cell<'_> {
        let archives = std::array::from_fn(|host| {
            fs::create_dir_all(self.data(host)).unwrap();
            let home = Home { cluster: "c1".into(), data: self.data(host), reserve_bytes: 0 };
            Archive::new(open(host), home, retentions[host])
        });
        Cell {
            site: self,
            awaits_listing: false.into(),
            archives,
            apart: Mutex::default(),
            inherited: Mutex::default(),
        }
    }

    /// Starts the hosts, and runs `story` once they all use the store.
    pub async fn run(&self, story: impl AsyncFnOnce(&Cell)) {
        self.run_keeping([None; 3], story).await;
    }

    pub async fn run_keeping(&self, kept: [Option<Duration>; 3], story: impl AsyncFnOnce(&Cell)) {
        let cell = &self.idle(kept);
        cell.work_during(async {
            until("the cell is well", async || cell.is_well()).await;
            story(cell).await;
        })
        .await;
    }

    /// The file of the object with this key.
    pub fn object(&self, key: impl AsRef<std::path::Path>) -> PathBuf {
        self.root.path().join("store").join(STORE_BUCKET).join(key)
    }

    /// The file of the match's object with this extension.
    pub fn file(&self, extension: &str) -> PathBuf {
        self.object(format!("replays/0/{}/{ID}.{extension}", ID.group()))
    }

    /// The files of the match's cut-off with this many turns.
    pub fn cut_off(&self, turns: u32) -> [PathBuf; 2] {
        let key = |it| format!("replays/0/{}/cut-off/{ID}.{turns}.{it}", ID.group());
        ["cut", "json"].map(|it| self.object(key(it)))
    }

    /// Writes an object behind the hosts' backs.
    pub fn plant(&self, key: &str, bytes: impl AsRef<[u8]>) -> PathBuf {
        let (draft, path) = (self.root.path().join("draft"), self.object(key));
        fs::write(&draft, bytes).unwrap();
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::rename(draft, &path).unwrap();
        path
    }

    pub fn back_up(&self) {
        let copy = [self.object(""), self.root.path().join("backup")];
        // It fails if a token is deleted while it runs.
        while !Command::new("cp").arg("-aT").args(&copy).status().unwrap().success() {}
    }

    /// Replaces the store's objects with the backup, or with nothing if there is none.
    pub fn restore(&self) {
        let (backup, objects) = (self.root.path().join("backup"), self.object(""));
        fs::create_dir_all(&backup).unwrap();
        let (cwd, swap) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
        rustix::fs::renameat_with(cwd, &backup, cwd, &objects, swap).unwrap();
    }

    /// Returns once some host has begun and finished a whole sweep of this cell's replays.
    pub async fn await_sweep(&self) {
        // Of four sweeps, some host has made two.
        for _ in 0..4 {
            let stray = self.plant("replays/0/stray", "");
            until("a host has swept", async || !stray.exists()).await;
        }
    }
}

pub struct Cell<'a> {
    pub site: &'a Site,
    pub awaits_listing: AtomicBool,
    archives: [Archive; 3],
    /// The hosts on one side of a partition. Both sides reach the store.
    pub apart: Mutex<BTreeSet<usize>>,
    pub inherited: Mutex<Vec<CellId>>,
}

impl Cell<'_> {
    pub fn host(&self, index: usize) -> Host<'_> {
        Host { cell: self, index }
    }

    pub fn hosts(&self) -> [Host<'_>; 3] {
        [0, 1, 2].map(|index| self.host(index))
    }

    pub fn is_well(&self) -> bool {
        self.archives.iter().all(|it| it.problem().is_none() && it.store().mark_number().is_some())
    }

    pub async fn work_during(&self, story: impl Future<Output = ()>) {
        let hosts = self.hosts();
        tokio::select! {
            biased;
            () = Box::pin(story) => {}
            _ = join_all(hosts.iter().map(|host| host.archive().run(host))) => unreachable!(),
        }
    }

    /// Does what `ironfield admin accept-archive` does, and returns once every host has followed.
    pub async fn accept_archive(&self) {
        let (host, all) = (self.host(0), [0, 1, 2].map(NodeId));
        let order = async || {
            let (as_of, is_awaited) = host.archive().pending_move(&host, &all).await.unwrap();
            assert!(is_awaited, "no host waits for the order");
            let Ok(order) = host.archive().check_move(&host, &all, as_of).await else {
                return false;
            };
            host.archive().accept_move(&host, &all, order).await.is_ok()
        };
        until("the order is carried out", order).await;
        until("the cell is well", async || self.is_well()).await;
    }
}

/// The cell as one host sees it.
pub struct Host<'a> {
    cell: &'a Cell<'a>,
    index: usize,
}

impl Host<'_> {
    fn reach(&self, host: NodeId) -> Result<&Archive> {
        let (index, apart) = (host.0 as usize, self.cell.apart.lock().unwrap());
        ensure!(apart.contains(&index) == apart.contains(&self.index), "it is cut off");
        Ok(&self.cell.archives[index])
    }

    pub fn archive(&self) -> &Archive {
        &self.cell.archives[self.index]
    }

    pub async fn add(&self, turns: u32) -> Result<()> {
        self.offer(version(turns)).await
    }

    pub async fn offer(&self, (status, replay): (MatchStatus, Blob)) -> Result<()> {
        self.archive().add_match(status, Some(Source::Blob(replay)), Attachments::new()).await
    }

    /// Whether a client would be told that there is no such match.
    pub async fn denies(&self, id: MatchId) -> bool {
        matches!(self.archive().find_match(self, id, Part::Status).await, Ok(Lookup::Absent))
    }

    /// Every event that a reader would get before it was told that it has caught up.
    pub async fn feed(&self) -> Result<Vec<FeedEvent>> {
        let (archive, mut cursor) = (self.archive(), Positions::new());
        archive.look_at_feed().await?;
        let backlog = archive.backlog(&[CellId(0)], &cursor).await?;
        let deadline = Instant::now() + Duration::from_secs(60);
        let (events, held_up) = archive.read_page(self, backlog, &mut cursor, deadline).await;
        held_up.map(|()| events)
    }

    pub async fn results(&self) -> Vec<MatchStatus> {
        let result = |it| if let FeedEvent::Result { status } = it { Some(status) } else { None };
        self.feed().await.unwrap().into_iter().filter_map(result).collect()
    }
}

impl ironfield_server_archive::Cell for Host<'_> {
    fn me(&self) -> NodeId {
        NodeId(self.index as u32)
    }

    fn has_joined(&self, _: NodeId) -> bool {
        true
    }

    fn awaits_listing(&self) -> bool {
        self.cell.awaits_listing.load(Ordering::Relaxed)
    }

    fn keepers(&self) -> Vec<Keeper> {
        (0..3).map(|id| Keeper::alone(NodeId(id))).collect()
    }

    fn inherited(&self) -> Vec<CellId> {
        self.cell.inherited.lock().unwrap().clone()
    }

    /// Each inherited cell was retired into the one before it.
    fn former_holders(&self, owner: CellId) -> Vec<CellId> {
        self.inherited().into_iter().rev().skip_while(|&it| it != owner).collect()
    }

    async fn probe(&self, host: NodeId, probe: Probe) -> Result<ProbeAnswer> {
        Ok(self.reach(host)?.answer_probe(probe))
    }

    async fn whereabouts(&self, host: NodeId, inquiry: Inquiry) -> Result<Whereabouts> {
        Ok(self.reach(host)?.whereabouts(inquiry).await)
    }

    async fn tell_head(&self, host: NodeId, stream: u64, head: Head) -> Result<()> {
        self.reach(host).map(|archive| archive.hear_head(stream, head))
    }

    async fn heads(&self, host: NodeId, own: Digest) -> Result<HeadsReport> {
        Ok(self.reach(host)?.report_heads(own))
    }

    async fn keep_aside(&self, host: NodeId, name: Name, file: Blob) -> Result<()> {
        self.reach(host)?.keep_aside(name, file).await
    }
}

/// The version of the match that has this many turns.
pub fn version(turns: u32) -> (MatchStatus, Blob) {
    version_of(ID, turns)
}

pub fn other(number: u64) -> (MatchStatus, Blob) {
    version_of(MatchId::new(ID.cell(), ID.group(), number), 3)
}

fn version_of(id: MatchId, turns: u32) -> (MatchStatus, Blob) {
    let mut replay = Replay::new(Header { match_id: id, ..Header::default() });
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
        "id": id, "label": "", "spec": MatchSpec::default(), "replicas": [], "room": room,
        "policy": {}, "result": ironfield_protocol::MatchResult::default(),
    });
    (serde_json::from_value(status).unwrap(), Blob::Memory(replay.write(Codec::Zstd).into()))
}

pub fn bytes(blob: &Blob) -> Vec<u8> {
    let mut bytes = Vec::new();
    blob.reader().read_to_end(&mut bytes).unwrap();
    bytes
}

pub fn set_date(path: &PathBuf, date: SystemTime) {
    fs::File::open(path).unwrap().set_modified(date).unwrap();
}

/// The limit is only so that a broken test ends.
pub async fn until(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let began = Instant::now();
    while !holds().await {
        assert!(began.elapsed() < Duration::from_secs(60), "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

pub async fn in_a_cell(story: impl AsyncFnOnce(&Cell)) {
    Site::new().await.run(story).await;
}
