//! `ironfield league`, as a user runs it.

mod verdict;
mod xdp;

use ironfield_loadtest::cluster::{Cluster, Launch, StallWatch};
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::time::{Duration, SystemTime};
use tempfile::tempdir;
use verdict::{assert_held, report};

const BINARY: &str = env!("CARGO_BIN_EXE_ironfield");

fn root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..")
}

fn league(arguments: &str, out: &Path) -> Command {
    let mut command = Command::new(BINARY);
    command.current_dir(root()).arg("league").args(arguments.split(' ')).arg("--out").arg(out);
    command
}

/// Returns a command's exit code, and all that it printed.
fn outcome(output: std::io::Result<Output>) -> (i32, String) {
    let Output { status, stdout, stderr } = output.unwrap();
    (status.code().unwrap_or(-1), String::from_utf8_lossy(&[stderr, stdout].concat()).into_owned())
}

/// Returns all that it printed.
#[track_caller]
fn expect_exit(code: i32, output: std::io::Result<Output>) -> String {
    let (found, printed) = outcome(output);
    assert_eq!(found, code, "{printed}");
    printed
}

/// Runs a league whose results go to `out`, and judges it as [`assert_held`] does. Returns all that
/// it printed.
#[track_caller]
fn play(mut league: Command, out: &Path, required: &str, missed: &[&str]) -> String {
    let watch = StallWatch::begin(out).unwrap();
    let (code, printed) = outcome(league.output());
    assert!(matches!(code, 0 | 1), "{printed}");
    assert_held((code, printed.clone()), out, &watch.end(), required, missed);
    printed
}

#[test]
fn the_smoke_workload_holds_with_a_kill_and_with_a_pause() {
    let smoke = |kind: &str| {
        let out = tempdir().unwrap();
        let arguments = format!("workloads/smoke.toml --set fault.0.kind={kind}");
        play(league(&arguments, out.path()), out.path(), "P2,P3,P4,P5,P6,P8,P9,P10,P18", &[]);
        let report = report(out.path());
        assert_eq!(report["populations"]["ladder"]["matches"], 20);
        assert_eq!(report["chains"]["clients_compared"], report["players"]);
        assert_eq!(report["inputs_delivered"], report["inputs_offered"]);
        assert!(report["egress_bytes_per_player_turn"].as_f64() > Some(50.0));
        assert!(report["peer_bytes_per_match_turn"].as_f64() > Some(50.0));
        assert!(report["faults"][0]["players_hit"].as_u64() >= Some(2));
        assert!(std::fs::read_to_string(out.path().join("report.html")).unwrap().contains(kind));
    };
    std::thread::scope(|scope| {
        ["kill", "pause"].map(|kind| scope.spawn(move || smoke(kind))).len()
    });
}

#[test]
fn players_who_predict_on_a_lossy_path_stay_in_sync_through_a_hosts_death() {
    let out = tempdir().unwrap();
    let arguments = "workloads/predict.toml --set duration_s=12 --set matches.0.count=3 --set matches.0.turn_hz=30 \
        --set fault=[{at_s=4,target=\"busiest\",kind=\"kill\"}] --set expect={}";
    play(league(arguments, out.path()), out.path(), "P2,P3,P4,P5,P6", &[]);
    let report = report(out.path());
    assert_eq!(report["chains"]["clients_compared"], 12);
    assert_eq!(report["inputs_delivered"], report["inputs_offered"]);
    assert!(
        report["command_p99_ms"].is_null() && report["aimed_command_p99_ms"].as_f64() > Some(80.0)
    );
    assert!(report["key_to_frame_p50_ms"].is_number() && report["misplaced_share"].is_number());
}

#[test]
fn spectators_replays_cheats_and_failing_services_work_together() {
    let out = tempdir().unwrap();
    let etcd = expect_exit(0, Command::new(root().join("scripts/tool")).arg("etcd").output());
    let etcd_folder = Path::new(etcd.lines().last().unwrap()).parent().unwrap().display();
    let mut league = league("crates/server/cli/tests/league/everything.toml", out.path());
    league.env("PATH", format!("{etcd_folder}:{}", std::env::var("PATH").unwrap()));
    play(league, out.path(), "P8,P11,P12,P14,P15,P16,P17,P18", &[]);
}

#[test]
fn a_missed_bound_is_exit_1_and_a_wrong_key_is_exit_2() {
    let out = tempdir().unwrap();
    // The fault comes too late to happen, which leaves its figure null.
    let short = league("workloads/smoke.toml --set duration_s=1", out.path());
    let text = play(short, out.path(), "", &["failover_gap_max_ms"]);
    assert_eq!(report(out.path())["ok"], false);
    assert!(text.contains("MISSED") && report(out.path())["failover_gap_max_ms"].is_null());
    let text = expect_exit(2, league("workloads/smoke.toml --set colour=red", out.path()).output());
    assert!(text.contains("colour"));
}

#[test]
fn faults_at_one_moment_are_judged_together() {
    let out = tempdir().unwrap();
    let fault = "{at_s=1,for_s=1,target='random',kind='pause'}";
    let arguments = format!(
        "workloads/smoke.toml --set duration_s=4 --set expect={{}} --set cluster.hosts=3 \
         --set fault=[{fault},{fault}]"
    );
    play(league(&arguments, out.path()), out.path(), "", &[]);
    let report = report(out.path());
    assert_eq!([0, 1].map(|index| &report["faults"][index]["majority"]), [false, false]);
    assert!(report["bot_lag_max_ms"].as_f64() > Some(0.0));
}

#[test]
fn shards_meet_through_the_api_and_go_on_when_one_dies() {
    let dir = tempdir().unwrap();
    let path = |name: &str| dir.path().join(name);
    let cluster = Cluster::start(Launch::new(BINARY, path("cluster"))).unwrap();
    std::fs::write(path("hosts"), cluster.access().urls.join("\n")).unwrap();
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 6;
    let shard = |index: u32| {
        let arguments = format!(
            "workloads/smoke.toml --set fault=[] --set expect={{}} --set duration_s=12 \
             --set matches.0.length_turns=[700,720] --set matches.0.age_turns=[650,650] \
             --set matches.0.players={{2=1}} --set spectators=[{{count=8,join_s=[0,2]}}] \
             --shard {index}/4 --failing 3 --start-at {start} --ramp-s 5 --keyed-create-every-s 2"
        );
        let mut shard = league(&arguments, &path(&format!("shards/{index}")));
        shard.arg("--hosts").arg(path("hosts")).arg("--keys").arg(path("cluster/keys"));
        shard.stderr(Stdio::piped()).spawn().unwrap()
    };
    let watch = StallWatch::begin(dir.path()).unwrap();
    let [a, b, c, mut doomed] = [0, 1, 2, 3].map(shard);
    let death = SystemTime::UNIX_EPOCH + Duration::from_secs(start + 1);
    std::thread::sleep(death.duration_since(SystemTime::now()).unwrap_or_default());
    doomed.kill().unwrap();
    doomed.wait().unwrap();
    for shard in [a, b, c] {
        expect_exit(0, shard.wait_with_output());
    }

    let stalls = watch.end();

    let merged = path("merged");
    let text = expect_exit(1, league("merge", &merged).arg(path("shards")).output());
    assert!(text.contains("shard 3 left no tally"));
    league("merge --lost 3", &merged).arg(path("shards")).output().unwrap();
    assert_eq!(report(&merged)["faults"][0]["fault"], "loss of machine 3 (node 4)");
    assert!(!report(&merged)["first_violations"].to_string().contains("left no tally"));
    let faults = format!("[[fault]]\nkind = 'kill'\nmachines = [3]\nat_unix_s = {}", start + 1);
    std::fs::write(path("faults"), faults).unwrap();
    let mut merge = league("merge", &merged);
    merge.arg(path("shards")).arg("--faults").arg(path("faults"));
    assert_held(outcome(merge.output()), &merged, &stalls, "P2,P3,P4,P9,P14,P18", &[]);
    let report = report(&merged);
    // Every match was replaced, those that the dead shard had created too.
    assert_eq!(report["chains"]["matches"], 40);
    assert_eq!(report["clients_dropped"], 0);
    assert!(report["machines"]["bots_left_out"].as_u64() > Some(5));
    assert_eq!(report["machines"]["each"].as_object().unwrap().len(), 3);
    assert!(report["keyed_creates"]["repeated"].as_u64() >= Some(3));
    assert_eq!(report["keyed_creates"]["failed"], 0);
    assert!(std::fs::read(merged.join("turn-gaps.svg")).unwrap().starts_with(b"<svg xmlns"));
}

#[test]
fn a_frozen_witness_records_its_stall_and_its_peer_the_silence() {
    let dir = tempdir().unwrap();
    let free = [(); 2].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    let addresses = free.map(|socket| socket.local_addr().unwrap());
    let folder = |machine: usize| dir.path().join(machine.to_string());
    let mut witnesses = [0, 1].map(|machine| {
        let (own, peer) =
            (addresses[machine], format!("{}@{}", 1 - machine, addresses[1 - machine]));
        let arguments = format!("witness --machine {machine} --listen {own} --peer {peer}");
        league(&arguments, &folder(machine)).arg("--disk").arg(dir.path()).spawn().unwrap()
    });
    let comes = |machine, start: &str| {
        (0..300).any(|_| {
            std::thread::sleep(Duration::from_millis(50));
            let log = std::fs::read_to_string(folder(machine).join("witness.log"));
            log.is_ok_and(|log| log.contains(start))
        })
    };
    let pid = witnesses[1].id().to_string();
    let signal = |name| {
        Command::new("sh").args(["-c", &format!("kill {name} {pid}")]).status().unwrap().success()
    };
    let seen = [
        comes(0, "offset 1 ") && signal("-STOP"),
        comes(0, "lost 1 ") && signal("-CONT"),
        comes(0, "silence 1 "),
        comes(1, "stall "),
        comes(1, "cpu "),
    ];
    for witness in &mut witnesses {
        witness.kill().and_then(|()| witness.wait()).unwrap();
    }
    assert_eq!(seen, [true; 5]);
}
