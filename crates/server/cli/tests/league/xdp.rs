//! Leagues whose hosts receive through XDP and send with the raw sender. Each test makes a network namespace, which
//! needs root: `sudo -E cargo test -p ironfield --test league xdp -- --ignored`.

use crate::verdict::report;
use crate::{BINARY, league, play};
use ironfield_loadtest::cluster::{Cluster, Launch};
use ironfield_loadtest::workload::Transport;
use serde_json::Value;
use std::process::Command;
use tempfile::tempdir;

const FLAGS: [&str; 2] = ["--udp-xdp=inlet", "--udp-sender=raw"];

#[track_caller]
fn shell(script: &str) -> String {
    let output = Command::new("sh").args(["-ec", script]).output().unwrap();
    assert!(output.status.success(), "{script}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Moves this thread to a network of its own, in which UDP for 127.0.0.0/8 crosses a veth pair. So a league on one
/// machine has a device to attach to. One host gets its XDP hook, and the others get TCX.
fn enter_network() {
    // SAFETY: it concerns only this thread's network.
    assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNET) }, 0, "this test needs root");
    shell(
        "cd /proc/sys/net/ipv4/conf; echo 0 | tee all/rp_filter default/rp_filter
         echo 1 | tee all/route_localnet all/accept_local
         own='address 02:00:00:00:00:01 numtxqueues 4 numrxqueues 4'
         ip link add outlet $own type veth peer name inlet $own
         for device in outlet inlet; do ip link set $device arp off up; done; ip link set lo up
         ip rule add pref 2 table local; ip rule delete pref 0
         ip rule add pref 1 iif lo ipproto udp table 7
         ip route add 127.0.0.0/8 dev outlet src 127.0.0.1 table 7",
    );
}

/// The packets that crossed the pair and never reached the kernel's UDP code.
fn diverted_packets() -> i64 {
    let crossed = shell("awk '/outlet:/ { print $11 }' /proc/net/dev");
    let seen = shell("awk '/^Udp: [0-9]/ { print $2 + $3 + $4 }' /proc/net/snmp");
    crossed.trim().parse::<i64>().unwrap() - seen.trim().parse::<i64>().unwrap()
}

fn has_xdp_program() -> bool {
    shell("ip link show inlet").contains("prog/xdp")
}

/// Plays a league there, and returns its report.
#[track_caller]
fn play_through_xdp(arguments: &str, required: &str) -> Value {
    enter_network();
    let out = tempdir().unwrap();
    let mut league = league(&format!("{arguments} --set cluster.transport=udp"), out.path());
    league.args(FLAGS.map(|flag| format!("--host-flag={flag}")));
    play(league, out.path(), required, &[]);
    let report = report(out.path());
    assert!(diverted_packets() > report["inputs_delivered"].as_i64().unwrap() / 2);
    report
}

#[test]
#[ignore = "needs root"]
fn players_fail_over_however_their_host_is_lost() {
    let smoke = |kind: &str| {
        let arguments =
            format!("workloads/smoke.toml --set cluster.threads=3 --set fault.0.kind={kind}");
        let report = play_through_xdp(&arguments, "P2,P3,P4,P5,P6,P8,P9,P10,P18");
        assert_eq!(report["inputs_delivered"], report["inputs_offered"]);
        assert!(report["faults"][0]["players_hit"].as_u64() >= Some(2));
    };
    std::thread::scope(|scope| {
        ["kill", "pause", "isolate", "power_loss"]
            .map(|kind| scope.spawn(move || smoke(kind)))
            .len()
    });
}

#[test]
#[ignore = "needs root"]
fn players_who_flood_or_keep_leaving_stall_nobody_through_a_failover() {
    let cheats = "[{share=0.5,kind='flood'},{share=0.2,kind='flaky'},{share=0.2,kind='garbage'}]";
    let arguments =
        format!("workloads/smoke.toml --set matches.0.players={{6=1}} --set misbehave={cheats}");
    play_through_xdp(&arguments, "P2,P3,P4,P8,P10");
}

#[test]
#[ignore = "needs root"]
fn a_full_cell_refuses_spectators_and_keeps_room_to_lose_a_host() {
    let arguments = "workloads/overfull.toml --scale 0.1 --host-flag=--connections-max=187";
    let report = play_through_xdp(arguments, "P2,P3,P4,P8");
    assert!(report["joins_failed"].as_u64() > Some(0));
    assert_eq!(report["clients_dropped"], 0);
}

#[test]
#[ignore = "needs root"]
fn a_killed_host_leaves_nothing_attached_and_one_without_the_privilege_says_so() {
    enter_network();
    let dir = tempdir().unwrap();
    let mut launch = Launch::new(BINARY, dir.path());
    launch.shape.transport = Transport::Udp;
    launch.host_flags = FLAGS.map(String::from).into();
    let cluster = Cluster::start(launch).unwrap();
    assert!(has_xdp_program());
    cluster.nodes().iter().for_each(|node| cluster.kill(node.id));
    assert!(!has_xdp_program());

    let mut host = Command::new("setpriv");
    host.args(["--bounding-set=-bpf,-sys_admin,-net_admin", BINARY, "host", FLAGS[0]]);
    host.args(["--id=9", "--udp=127.0.0.1:7400", "--archive=ironfield://127.0.0.1:1"]);
    host.args(["--api=127.0.0.1:7009", "--peer-address=127.0.0.1:7109"]);
    host.args([7, 8, 9].map(|id| format!("--peer={id}@127.0.0.1:710{id}@127.0.0.1:700{id}")));
    host.arg("--keys").arg(dir.path().join("keys")).arg("--data").arg(dir.path().join("9"));
    let printed = crate::expect_exit(2, host.output());
    assert!(printed.contains("CAP_BPF") && printed.contains("not permitted"), "{printed}");
}
