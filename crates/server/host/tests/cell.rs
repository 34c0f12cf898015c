//! Hosts in one process, driven through their handles alone.

use ironfield_core_host::{Call, Health, Reply};
use ironfield_protocol::format::Format;
use ironfield_protocol::registration::Registration;
use ironfield_protocol::replay::{BODY_BYTES_MAX, Replay};
use ironfield_protocol::{CellId, Identity, MatchSpec, NodeId, NodeInfo};
use ironfield_server_host::{ArchiveJob, Config, Handle, Tuning};
use ironfield_server_membership::gossip::{Gossip, GossipReply, LocalNode};
use ironfield_server_membership::{Load, Membership, Status};
use ironfield_server_net::{Faults, clock};
use ironfield_server_storage::{Blob, Source};
use std::iter::repeat_n;
use std::path::Path;
use std::sync::{Arc, Barrier, mpsc};
use std::time::{Duration, Instant};

struct Running {
    handle: Handle,
    seed: NodeInfo,
    membership: Membership,
    archive: mpsc::Receiver<ArchiveJob>,
}

fn start(root: &Path, id: u32, knows: &[&Running]) -> Running {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let peer_address = Some(listener.local_addr().unwrap().to_string());
    let seed = NodeInfo { id: NodeId(id), peer_address, ..NodeInfo::default() };
    let membership = Membership::new(NodeInfo { machine: format!("machine-{id}"), ..seed.clone() });
    membership.restore(&root.join(id.to_string()));
    knows.iter().for_each(|other| membership.update(|view| view.add_seed(other.seed.clone())));
    let mut replica = ironfield_core_host::Config::new(seed.id, CellId(0), 0);
    replica.compact_every = Duration::from_millis(200);
    let (data, faults, tuning) = (root.join(id.to_string()), Faults::none(), Tuning::default());
    let config = Config {
        replica,
        data,
        listener,
        membership: membership.clone(),
        keys: None,
        faults,
        tuning,
    };
    let (archiver, archive) = mpsc::channel();
    let handle = ironfield_server_host::start(config, move |job| drop(archiver.send(job))).unwrap();
    Running { handle, seed, membership, archive }
}

/// These hosts have no API, so a restarted one finds that its predecessor does not answer.
struct NoApi;

impl LocalNode for NoApi {
    type Error = &'static str;

    fn status(&self) -> Status {
        Status::default()
    }

    fn load(&self) -> Load {
        Load::default()
    }

    async fn send(&self, _: &str, _: Identity, _: &Gossip) -> Result<GossipReply, Self::Error> {
        Err("there is no API")
    }
}

fn block_on<T>(future: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap().block_on(future)
}

#[track_caller]
fn until<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(outcome) = attempt() {
            return outcome;
        }
        assert!(began.elapsed() < Duration::from_secs(30), "it never happened");
        std::thread::sleep(Duration::from_millis(20));
    }
}

impl Running {
    fn call(&self, call: Call) -> Reply {
        until(|| block_on(self.handle.call(call.clone())).ok())
    }

    fn hears(&self, other: &Running) -> bool {
        let Reply::Overview(view) = self.call(Call::Overview) else { panic!("not an overview") };
        view.hosts.iter().any(|host| host.id == other.seed.id && host.health == Health::Up)
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.handle.stop();
    }
}

#[test]
fn a_later_host_is_learnt_from_its_hello_and_remembered_over_a_restart() {
    let root = tempfile::tempdir().unwrap();
    let first = start(root.path(), 1, &[]);
    let later = start(root.path(), 2, &[&first]);
    until(|| first.hears(&later).then_some(()));
    let saved = || std::fs::read_to_string(root.path().join("1/registry")).unwrap_or_default();
    block_on(async {
        tokio::spawn(first.membership.clone().keep_saved(root.path().join("1")));
        let is_saved = async {
            while !saved().contains("machine-2") {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(30), is_saved).await.unwrap();
    });

    // It comes back at another address, so only its own memory can bring the two together.
    drop(first);
    let first = start(root.path(), 1, &[]);
    let membership = first.membership.clone();
    std::thread::spawn(move || block_on(membership.keep_holding_id(&NoApi)));
    let connected = || first.membership.view().connected();
    until(|| connected().into_iter().find(|it| it.info.id == later.seed.id));
}

#[test]
fn an_ended_match_is_offered_to_the_archive_until_it_is_stored() {
    let root = tempfile::tempdir().unwrap();
    let one = start(root.path(), 1, &[]);
    let two = start(root.path(), 2, &[&one]);
    let _three = start(root.path(), 3, &[&one, &two]);
    let Reply::Id(id) = one.call(Call::Allocate) else { panic!("not an id") };
    let spec = MatchSpec { turn_hz: 60, start_timeout_s: 0, ..MatchSpec::default() };
    one.call(Call::Create {
        id,
        spec,
        label: String::new(),
        recorded: false,
        registration: Default::default(),
    });
    until(|| (one.handle.stats().turns_saved > 30).then_some(()));
    let Reply::Status(ended) = one.call(Call::End(id)) else { panic!("not a status") };

    // The group's live copy is offered too.
    let offer = || {
        until(|| one.archive.try_recv().ok().filter(|it| matches!(it, ArchiveJob::Store { .. })))
    };
    drop(offer());
    let ArchiveJob::Store { replay, receipt, .. } = offer() else { unreachable!() };
    assert_eq!(one.handle.stats().matches_archived, 0);
    receipt.stored();
    until(|| (one.handle.stats().matches_archived == 1).then_some(()));

    let bytes = |blob: Blob| std::io::Read::bytes(std::io::BufReader::new(blob.reader()));
    let bytes = |blob| bytes(blob).collect::<Result<Vec<_>, _>>().unwrap();
    let Some(Source::Blob(replay)) = replay else { panic!("a short match is packed at once") };
    let replay = bytes(replay);
    let archived = Replay::read(&replay, BODY_BYTES_MAX).unwrap();
    assert!(archived.is_complete() && archived.turn_count() == ended.room.turns);
    let recording = until(|| match one.call(Call::Recording(id)) {
        Reply::Recording(recording) if !recording.segments.is_empty() => Some(*recording),
        _ => None,
    });
    assert_eq!(block_on(one.handle.replay(recording.clone())).map(bytes), Ok(replay));
    let mut short = recording;
    short.segments.truncate(1);
    short.tail.clear();
    assert!(block_on(one.handle.replay(short)).is_err());
}

/// The API's thread has a low priority. On a busy machine it cannot be waited for between one listing and the next.
#[test]
fn waiting_listings_are_answered_while_their_callers_thread_does_not_run() {
    let root = tempfile::tempdir().unwrap();
    let host = start(root.path(), 1, &[]);
    let list = Call::List { after: None, search: String::new(), phase: None, limit: 1 };
    let cx = &mut std::task::Context::from_waker(std::task::Waker::noop());
    let mut calls: Vec<_> = (0..100).map(|_| Box::pin(host.handle.call(list.clone()))).collect();
    calls.retain_mut(|call| call.as_mut().poll(cx).is_pending());
    if let Some(last) = calls.last_mut() {
        until(|| last.as_mut().poll(cx).is_ready().then_some(()));
    }
}

/// Runs when the replica thread is done with the call that holds it.
struct OnDone<F: FnMut()>(F);

impl<F: FnMut()> Drop for OnDone<F> {
    fn drop(&mut self) {
        self.0();
    }
}

/// Makes the calls while the replica thread stands still, and hangs up on those that are not waited
/// for. Returns their indices, in the order in which the host was done with them.
fn order_of_service(calls: impl Iterator<Item = (Call, bool)>) -> Vec<usize> {
    let root = tempfile::tempdir().unwrap();
    order_of_service_at(&start(root.path(), 1, &[]), calls)
}

fn order_of_service_at(host: &Running, calls: impl Iterator<Item = (Call, bool)>) -> Vec<usize> {
    let cx = &mut std::task::Context::from_waker(std::task::Waker::noop());
    let (gate, (done, order)) = (Arc::new(Barrier::new(2)), mpsc::channel());
    let its_gate = gate.clone();
    let stand_still = OnDone(move || (0..2).for_each(|_| _ = its_gate.wait()));
    _ = std::pin::pin!(host.handle.call_holding(Call::Place, stand_still)).poll(cx);
    gate.wait();
    let mut waiting = Vec::new();
    for (index, (call, is_waited_for)) in calls.enumerate() {
        let done = done.clone();
        let note = OnDone(move || done.send(index).unwrap());
        let mut answer = Box::pin(host.handle.call_holding(call, note));
        assert!(answer.as_mut().poll(cx).is_pending());
        waiting.extend(is_waited_for.then_some(answer));
    }
    drop(done);
    gate.wait();
    order.iter().collect()
}

fn listing() -> Call {
    Call::List { after: None, search: String::new(), phase: None, limit: 1000 }
}

/// The thread takes 64 messages and does one listing in each iteration.
#[test]
fn listings_whose_callers_have_gone_take_none_of_the_hosts_iterations() {
    let gone = repeat_n((listing(), false), 400);
    let calls = gone.chain([(listing(), true)]).chain(repeat_n((Call::Place, true), 128));
    let order = order_of_service(calls);
    assert_eq!(order[..400], Vec::from_iter(0..400), "one was kept for later");
    assert_ne!(order.last(), Some(&400), "the listing that is waited for came last");
}

#[test]
fn a_call_overtakes_the_listings_that_wait_at_the_host() {
    let order = order_of_service(repeat_n((listing(), true), 400).chain([(Call::Place, true)]));
    let ahead = order.iter().position(|&it| it == 400).unwrap();
    assert!(ahead <= 400 / 64 + 1, "it waited for {ahead} listings");
}

#[test]
fn a_call_overtakes_the_overviews_that_wait_at_the_host() {
    let order = order_of_service(repeat_n((Call::Overview, true), 30).chain([(Call::Place, true)]));
    assert_eq!(order[0], 30);
}

/// A cell whose first host leads matches with 2,000 players' ids that are slow to fold.
fn cell_with_costly_names(root: &Path) -> [Running; 3] {
    let one = start(root, 1, &[]);
    let two = start(root, 2, &[&one]);
    let three = start(root, 3, &[&one, &two]);
    for _ in 0..8 {
        let Reply::Id(id) = one.call(Call::Allocate) else { panic!("not an id") };
        let players = (0..250).map(|seat| format!("{}{seat}", "\u{fdfa}".repeat(19))).collect();
        one.call(Call::Create {
            id,
            spec: MatchSpec { start_timeout_s: 3600, ..MatchSpec::with_seats(250) },
            label: String::new(),
            recorded: false,
            registration: Registration { players, ..Registration::default() },
        });
    }
    [one, two, three]
}

/// A search and a listing, each of which must look at every name.
fn calls_for_nobody() -> [Call; 2] {
    let mut search = Call::Search(Box::default(), 50);
    let Call::Search(filter, _) = &mut search else { unreachable!() };
    (_, filter.player) = Format::NEWEST.read_tagged(&Format::NEWEST.tagged(&"nobody")).unwrap();
    [search, Call::List { after: None, search: "nobody".into(), phase: None, limit: 50 }]
}

#[test]
fn a_long_search_gives_way_to_other_work() {
    let root = tempfile::tempdir().unwrap();
    let [host, ..] = &cell_with_costly_names(root.path());
    for long in calls_for_nobody() {
        assert_eq!(
            order_of_service_at(host, [(long, true), (listing(), true)].into_iter()),
            [1, 0]
        );
    }
}

#[test]
fn searches_do_not_count_as_the_cost_of_live_matches() {
    let root = tempfile::tempdir().unwrap();
    let hosts = &cell_with_costly_names(root.path());
    // The replica thread's whole time, and the part that admission goes by.
    let times = |host: &Running| {
        let (sender, whole) = mpsc::channel();
        let note = OnDone(move || sender.send(clock::thread_processor_time()).unwrap());
        block_on(host.handle.call_holding(Call::Place, note)).ok();
        (whole.recv().unwrap(), host.handle.processor_time())
    };
    for call in calls_for_nobody() {
        let before = hosts.each_ref().map(times);
        let (whole, counted) = loop {
            // Only the leader has anything to search, and on a busy machine the lead moves.
            let at = until(|| hosts.iter().position(|it| it.handle.stats().rooms_led > 0));
            hosts[at].call(call.clone());
            let (whole, counted) = times(&hosts[at]);
            if whole - before[at].0 >= Duration::from_secs(1) {
                break (whole - before[at].0, counted.saturating_sub(before[at].1));
            }
        };
        assert!(counted < whole / 2, "{counted:?} of {whole:?} was counted");
    }
}
