//! The C example, and the Python client that shares no code with the SDK. They play the same game
//! and print the same lines, so each checks the other.

use crate::{Running, in_repository, start};
use ironfield_client::{Client, Options, Request};
use ironfield_loadtest::workload::Transport;
use ironfield_protocol::api::{Pass, PassRequest};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Replay};
use ironfield_protocol::turn::Event;
use ironfield_protocol::{MatchSpec, NodeId, Seat};
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

const INPUTS: usize = 120;
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

struct Player {
    child: Child,
    output: Receiver<String>,
    lines: Vec<String>,
}

impl Player {
    fn spawn(command: &mut Command) -> Player {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let (lines, (sender, output)) =
            (BufReader::new(child.stdout.take().unwrap()).lines(), mpsc::channel());
        std::thread::spawn(move || {
            lines.map_while(Result::ok).try_for_each(|line| sender.send(line))
        });
        Player { child, output, lines: Vec::new() }
    }

    /// What followed `word` on each line that began with it.
    fn said(&self, word: &str) -> Vec<&str> {
        self.lines.iter().filter_map(|line| Some(line.strip_prefix(word)?.trim())).collect()
    }

    fn await_said(&mut self, word: &str, times: usize) {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while self.said(word).len() < times {
            let line = self.output.recv_timeout(deadline.saturating_duration_since(Instant::now()));
            let line = line.unwrap_or_else(|_| panic!("no {times} x {word} in {:?}", self.lines));
            self.lines.push(line);
        }
    }
}

impl Drop for Player {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).ok();
    }
}

fn python(script: &str) -> Command {
    let mut command = Command::new("python3");
    command.arg("-B").arg(in_repository("examples/python").join(script));
    command
}

fn python_player(pass: &Pass) -> Player {
    Player::spawn(
        python("client.py").args([serde_json::to_string(pass).unwrap(), INPUTS.to_string()]),
    )
}

fn compile_c(running: &Running) {
    // Cargo puts the library beside this test.
    let test = std::env::current_exe().unwrap();
    let libraries = test.parent().unwrap().display();
    let mut cc = Command::new("cc");
    cc.current_dir(in_repository("crates/sdk/c"))
        .args(["-std=c99", "-Wall", "-Wextra", "-Werror", "-Iinclude", "examples/play.c"])
        .args([
            &format!("-L{libraries}"),
            &format!("-Wl,-rpath,{libraries}"),
            "-lironfield_c",
            "-o",
        ])
        .arg(running.dir.path().join("play"));
    assert!(cc.status().unwrap().success());
}

fn c_player(running: &Running, pass: &Pass, transport: &str) -> Player {
    // Names as well as numbers, so that the resolver has its turn.
    let pass = serde_json::to_string(pass).unwrap().replace("127.0.0.1", "localhost");
    let arguments = [&pass, &INPUTS.to_string(), transport, &running.cluster.access().trust_pem];
    // Cargo's search path may lead to an older build of the library than the one beside this test.
    let mut play = Command::new(running.dir.path().join("play"));
    Player::spawn(play.env_remove("LD_LIBRARY_PATH").args(arguments))
}

/// Two players lose their edge, which is also their leader; then two spectators join from a snapshot.
/// `spawn` gets 0 or 1, for which of the two it is.
fn play_through(
    running: &Running,
    fault: impl FnOnce(NodeId),
    spawn: impl Fn(usize, &Pass) -> Player,
) {
    let spec = MatchSpec {
        turn_hz: 30,
        seed: u64::MAX - 7,
        snapshot_every_turns: 50,
        ..MatchSpec::default()
    };
    let created = running.api.create("foreign", &spec).unwrap();
    let (id, leader) = (created.status.id, created.status.leader.unwrap());
    assert!(created.passes.iter().all(|pass| pass.edges[0].node == leader));
    let spawn_all = |passes: &[Pass]| -> Vec<_> {
        passes.iter().enumerate().map(|(at, pass)| spawn(at, pass)).collect()
    };

    let mut players = spawn_all(&created.passes);
    players.iter_mut().for_each(|player| player.await_said("saved", 20));
    fault(leader);
    players.iter_mut().for_each(|player| player.await_said("saved", INPUTS));
    let survivor = running.api.only(leader.0 as usize % 3);
    let request = PassRequest { spectators: 2, ..PassRequest::default() };
    let mut spectators = spawn_all(&survivor.passes(id, &request).unwrap());
    spectators.iter_mut().for_each(|spectator| spectator.await_said("turn", 1));
    survivor.end(id).unwrap();
    players.iter_mut().chain(&mut spectators).for_each(|client| client.await_said("ended", 1));

    let replay = Replay::read(&survivor.replay(id).unwrap(), BODY_BYTES_MAX).unwrap();
    let inputs: Vec<_> = replay.turns().flat_map(|turn| turn.inputs()).collect();
    for (player, seat) in players.iter().zip(0..) {
        let landed = inputs
            .iter()
            .filter(|input| input.seat == Seat(seat))
            .map(|input| input.payload.to_vec());
        assert!(landed.eq((1..=INPUTS).rev().map(|count| count.to_string().into_bytes())));
        assert!(
            player
                .said("turn")
                .into_iter()
                .eq((0..replay.turn_count()).map(|turn| turn.to_string()))
        );
        assert!(player.said("connected").len() >= 2 && player.said("lost").is_empty());
    }
    assert!(spectators.iter().all(|spectator| spectator.said("restored").len() == 1));
    let absorb = |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    let mut hash = spec.seed;
    for turn in replay.turns() {
        let inputs = turn.inputs().flat_map(|input| [&[input.seat.0], input.payload].concat());
        hash = [0xff].into_iter().chain(inputs).fold(hash, absorb);
        if turn.events().any(|event| matches!(event, Event::Ending { .. })) {
            break;
        }
    }
    for client in players.iter().chain(&spectators) {
        assert_eq!(client.said("ended"), [format!("{hash:016x}")]);
        assert!(client.said("out of sync").is_empty());
    }
}

#[test]
fn python_passes_the_vectors() {
    assert!(python("wire.py").arg(in_repository("docs/vectors.json")).status().unwrap().success());
}

#[test]
fn python_plays_through_a_frozen_host() {
    let running = start(Transport::Tcp);
    let freeze = |host| running.cluster.signal(host, libc::SIGSTOP);
    play_through(&running, freeze, |_, pass| python_player(pass));
}

#[test]
fn c_and_python_play_each_other_through_a_killed_host() {
    let running = start(Transport::Tcp);
    compile_c(&running);
    let spawn = |at, pass: &Pass| {
        if at == 0 { c_player(&running, pass, "tcp") } else { python_player(pass) }
    };
    play_through(&running, |host| running.cluster.kill(host), spawn);
}

#[test]
fn c_plays_through_a_frozen_host_over_tls_and_over_websocket() {
    for (transport, name) in [(Transport::Tls, "tls"), (Transport::Websocket, "websocket")] {
        let running = start(transport);
        compile_c(&running);
        let freeze = |host| running.cluster.signal(host, libc::SIGSTOP);
        play_through(&running, freeze, |_, pass| c_player(&running, pass, name));
    }
}

#[test]
fn c_and_python_are_both_told_when_their_opponent_plays_another_game() {
    let running = start(Transport::Tcp);
    compile_c(&running);
    for language in ["c", "python"] {
        let spec = MatchSpec { turn_hz: 60, ..MatchSpec::default() };
        let [own, other] = running.api.create(language, &spec).unwrap().passes.try_into().unwrap();
        let mut player =
            if language == "c" { c_player(&running, &own, "tcp") } else { python_player(&own) };
        let mut opponent = Client::connect(other, Options::default()).unwrap();
        let opponent = std::thread::spawn(move || {
            while !opponent.is_over() {
                opponent.wait(Duration::from_millis(10));
                while let Some(request) = opponent.next_request() {
                    if let Request::Hash { turn } = request {
                        opponent.report(turn, 0);
                    }
                }
            }
        });
        player.await_said("out of sync", 1);
        running.api.end(own.match_id).unwrap();
        opponent.join().unwrap();
    }
}
