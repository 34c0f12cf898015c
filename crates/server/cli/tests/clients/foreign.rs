//! The clients in other languages: the C and C# examples, and the Python client that shares no code
//! with the SDK. They play the same game and print the same lines, so each checks the others.

use crate::compilers::{self, compile_c, compile_csharp};
use crate::{Running, in_repository, start};
use ironfield_client::{Client, Options, Request};
use ironfield_loadtest::cluster::StallWatch;
use ironfield_loadtest::workload::Transport;
use ironfield_protocol::api::{Created, DivergenceReport, Pass, PassRequest, PauseCause};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Replay};
use ironfield_protocol::turn::Event;
use ironfield_protocol::{EdgeAddress, MatchSpec, NodeId, Seat, Time};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

const PLAY_CS: &str = "unity/Samples~/Play/Play.cs";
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

fn c_player(running: &Running, pass: &Pass, transport: &str) -> Player {
    Player::spawn(&mut c_command(running, pass, transport))
}

fn c_command(running: &Running, pass: &Pass, transport: &str) -> Command {
    // Names as well as numbers, so that the resolver has its turn.
    let pass = serde_json::to_string(pass).unwrap().replace("127.0.0.1", "localhost");
    let arguments = [&pass, &INPUTS.to_string(), transport, &running.cluster.access().trust_pem];
    compilers::c_command(running, "play", &arguments)
}

fn csharp_command(running: &Running, pass: &Pass, transport: &str) -> Command {
    let pass = serde_json::to_string(pass).unwrap();
    let arguments = [&pass, &INPUTS.to_string(), transport, &running.cluster.access().trust_pem];
    compilers::csharp_command(running, "Play", &arguments)
}

/// Two players lose their edge, which is also their leader; then two spectators join from a
/// snapshot. `spawn` gets 0 or 1, for which of the two it is.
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

/// The Python client knows nothing of officials or outcomes, like a game that is already shipped.
#[test]
fn python_plays_through_every_order_and_through_a_pause_for_a_disconnection() {
    let running = start(Transport::Tcp);
    let spec = json!({ "seats": 3, "turn_hz": 30 });
    let body = json!({ "spec": spec, "policy": { "disconnect_pause_s": 600 } });
    let Created { status, passes } = running.post("/v1/matches", &body);
    let order = |what: &str, body| {
        running.post::<Value>(&format!("/v1/matches/{}/{what}", status.id), &body)
    };
    let [mut stays, replaced, mut removed] = [0, 1, 2].map(|seat| python_player(&passes[seat]));
    stays.await_said("saved", 5);
    order("pause", json!({}));
    order("seats/2/remove", json!({}));
    assert!(!removed.child.wait().unwrap().success());
    order("resume", json!({}));

    drop(replaced);
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while running.api.inspect(status.id).unwrap().room.paused_by != Some(PauseCause::Disconnection)
    {
        assert!(Instant::now() < deadline, "the match does not pause");
        std::thread::sleep(Duration::from_millis(100));
    }
    let pass = serde_json::from_value(order("seats/1/reissue", json!({}))["pass"].take()).unwrap();
    let mut substitute = python_player(&pass);
    substitute.await_said("saved", 5);
    stays.await_said("saved", INPUTS);
    running.api.end(status.id).unwrap();
    [&mut stays, &mut substitute].into_iter().for_each(|player| player.await_said("ended", 1));
    assert_eq!(stays.said("ended"), substitute.said("ended"));
    assert!(stays.said("lost").is_empty() && stays.said("out of sync").is_empty());
}

/// The Python client knows nothing of parts, like a game that is already shipped.
#[test]
fn c_and_csharp_give_their_parts_after_a_divergence_and_python_plays_on() {
    let running = start(Transport::Tcp);
    compile_c(&running, "play");
    compile_csharp(&running, "Play", &[PLAY_CS]);
    let spec = MatchSpec { seats: 4, turn_hz: 30, ..MatchSpec::default() };
    let Created { status, passes } = running.api.create("parts", &spec).unwrap();
    let mut players = [
        c_player(&running, &passes[0], "tcp"),
        Player::spawn(&mut csharp_command(&running, &passes[1], "tcp")),
        python_player(&passes[2]),
    ];
    let mut odd = Client::connect(passes[3].clone(), Options::default()).unwrap();
    let (path, deadline) =
        (format!("/v1/matches/{}/divergences/0", status.id), Instant::now() + WAIT_TIMEOUT);
    let parts = loop {
        assert!(Instant::now() < deadline, "no parts have come");
        odd.wait(Duration::from_millis(50));
        while let Some(request) = odd.next_request() {
            if let Request::Hash { turn } = request {
                odd.report(turn, 13);
            }
        }
        let report = running.get::<DivergenceReport>(&path);
        let parts = report.and_then(|mut it| it.sides.remove(0).parts);
        if let Some(parts) = parts {
            break parts;
        }
    };
    assert_eq!(Vec::from_iter(parts.seats.iter()), [Seat(0), Seat(1)]);
    assert_eq!(Vec::from_iter(parts.hashes.iter().map(|it| &it.name)), ["high half", "low half"]);
    running.api.end(status.id).unwrap();
    players.iter_mut().for_each(|player| player.await_said("ended", 1));
    assert!(players.iter().all(|it| it.said("ended") == players[0].said("ended")));
}

#[test]
fn c_and_python_play_each_other_through_a_killed_host() {
    let running = start(Transport::Tcp);
    compile_c(&running, "play");
    let spawn = |at, pass: &Pass| {
        if at == 0 { c_player(&running, pass, "tcp") } else { python_player(pass) }
    };
    play_through(&running, |host| running.cluster.kill(host), spawn);
}

#[test]
fn c_and_csharp_watch_a_broadcast() {
    let running = start(Transport::Tls);
    compile_c(&running, "play");
    compile_csharp(&running, "Play", &[PLAY_CS]);
    let spec = MatchSpec { turn_hz: 30, snapshot_every_turns: 20, ..MatchSpec::default() };
    let Created { status, passes } = running.api.create("broadcast", &spec).unwrap();
    let mut clients = Vec::from_iter(passes.iter().map(|pass| c_player(&running, pass, "tls")));
    clients[0].await_said("turn", 40);
    let caches = json!({ "caches": running.cluster.access().urls });
    let pass: Pass = running.post(&format!("/v1/matches/{}/broadcast", status.id), &caches);
    for command in [c_command, csharp_command] {
        let mut viewer = Player::spawn(&mut command(&running, &pass, "tls"));
        viewer.await_said("restored", 1);
        clients.push(viewer);
    }
    running.api.end(status.id).unwrap();
    clients.iter_mut().for_each(|client| client.await_said("ended", 1));
    assert!(clients.iter().all(|client| client.said("ended") == clients[0].said("ended")));
}

#[test]
fn c_plays_through_a_frozen_host_over_tls_and_over_websocket() {
    for (transport, name) in [(Transport::Tls, "tls"), (Transport::Websocket, "websocket")] {
        let running = start(transport);
        compile_c(&running, "play");
        let freeze = |host| running.cluster.signal(host, libc::SIGSTOP);
        play_through(&running, freeze, |_, pass| c_player(&running, pass, name));
    }
}

#[test]
fn csharp_and_c_play_each_other_through_a_killed_host_over_tls() {
    let running = start(Transport::Tls);
    compile_c(&running, "play");
    compile_csharp(&running, "Play", &[PLAY_CS]);
    let spawn = |at, pass: &Pass| {
        let command = if at == 0 { csharp_command } else { c_command };
        Player::spawn(&mut command(&running, pass, "tls"))
    };
    play_through(&running, |host| running.cluster.kill(host), spawn);
}

#[test]
fn python_is_told_that_it_is_too_old_before_the_backends_first_input() {
    let running = start(Transport::Tcp);
    let spec = MatchSpec { turn_hz: 60, start_timeout_s: 0, ..MatchSpec::default() };
    let Created { status, passes } = running.api.create("older", &spec).unwrap();
    let arguments = [serde_json::to_string(&passes[0]).unwrap(), INPUTS.to_string()];
    let mut player = Player::spawn(python("client.py").args(arguments).stderr(Stdio::piped()));
    player.await_said("saved", 1);
    running.post::<Value>(&format!("/v1/matches/{}/inputs", status.id), &json!({ "payload": "" }));
    let complaint = std::io::read_to_string(player.child.stderr.take().unwrap()).unwrap();
    assert!(complaint.contains("BadVersion needs version 2:"), "{complaint}");
}

#[test]
fn c_and_csharp_exchange_signals_and_get_what_the_backend_announces() {
    let running = start(Transport::Tls);
    compile_c(&running, "play");
    compile_csharp(&running, "Play", &[PLAY_CS]);
    let Created { status, passes } =
        running.post("/v1/matches", &json!({ "players": ["ann", null] }));
    let path = format!("/v1/matches/{}", status.id);
    let mut c = c_player(&running, &passes[0], "tls");
    c.await_said("signal 0 hello", 1);
    let assigned: ironfield_protocol::api::Assigned = running
        .post(&format!("{path}/seats/1/assign"), &json!({ "player": "bob", "data": "656c66" }));
    let mut csharp = Player::spawn(&mut csharp_command(&running, &assigned.pass, "tls"));
    running.post::<Value>(&format!("{path}/inputs"), &json!({ "payload": "676f6c64" }));
    for line in ["signal 1 hello", "assigned 1 elf", "backend gold"] {
        c.await_said(line, 1);
        csharp.await_said(line, 1);
    }
}

#[test]
fn c_and_csharp_get_turns_through_their_standbys_unless_those_are_turned_off() {
    // A standby carries only the turns that are saved between the freeze and the takeover. So a
    // freeze shows nothing if the machine or its disk stood still just then.
    for _ in 0..5 {
        let (carried_turns, stalled) = freeze_the_players_edge();
        if carried_turns {
            return;
        }
        assert!(stalled, "an edge sent its standby no turn");
    }
    panic!("the machine stalled at every freeze");
}

/// Returns whether both standbys were sent turns, and whether the machine stalled before they took
/// over.
fn freeze_the_players_edge() -> (bool, bool) {
    let running = start(Transport::Tls);
    compile_c(&running, "play");
    compile_csharp(&running, "Play", &[PLAY_CS]);
    let spec = MatchSpec { seats: 4, turn_hz: 30, ..MatchSpec::default() };
    let mut passes = running.api.create("standby", &spec).unwrap().passes;
    // Everyone's first edge is one follower, so that an edge fails and the leader does not. The C
    // player's standby is at the leader, and the C# player's is at the other follower.
    let [leader, other, frozen] = passes[0].edges.clone().try_into().unwrap();
    let standby_edges = [leader, other];
    for (pass, second) in passes.iter_mut().zip(standby_edges.iter().cycle()) {
        pass.edges = vec![frozen.clone(), second.clone()];
    }
    let command =
        |seat: usize| [c_command, csharp_command][seat % 2](&running, &passes[seat], "tls");
    let since_start = StallWatch::begin(running.dir.path()).unwrap();
    let mut with = [0, 1].map(|seat| Player::spawn(&mut command(seat)));
    let mut without = [2, 3].map(|seat| Player::spawn(command(seat).arg("--no-standby")));

    with.iter_mut().for_each(|player| player.await_said("standby", 1));
    with.iter_mut().for_each(|player| player.await_said("ping", 1));
    // A standby would have been dialled within 5 s, which is 150 turns.
    for player in &mut without {
        player.await_said("turn", 180);
        assert!(player.said("standby").is_empty());
    }
    // A player joins its second edge only if the first has stalled for most of a second.
    let metrics = running.api.only(frozen.node.0 as usize - 1).metrics().unwrap();
    if !metrics.lines().any(|line| line == "ironfield_edge_players 4") {
        let is_long = |stall: &Range<Time>| stall.end - stall.start > Duration::from_millis(500);
        return (false, since_start.end().iter().any(is_long));
    }
    let watch = StallWatch::begin(running.dir.path()).unwrap();
    running.cluster.signal(frozen.node, libc::SIGSTOP);
    with.iter_mut().for_each(|player| player.await_said("connected", 2));
    let stalled = !watch.end().is_empty();
    let has_sent_turns = |edge: &EdgeAddress| {
        let metrics = running.api.only(edge.node.0 as usize - 1).metrics().unwrap();
        let mut lines = metrics.lines();
        lines.any(|it| it.starts_with("ironfield_edge_standby_turns_total") && !it.ends_with(" 0"))
    };
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !standby_edges.iter().all(has_sent_turns) {
        if Instant::now() > deadline {
            return (false, stalled);
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    (true, stalled)
}

#[test]
#[ignore = "compiles Bevy, which takes minutes"]
fn bevy_plays_through_a_killed_host() {
    let example = in_repository("examples/bevy");
    let mut cargo = Command::new(env!("CARGO"));
    cargo.current_dir(&example).args(["build", "--target-dir", "target"]);
    assert!(cargo.status().unwrap().success());
    let spawn = |pass: &Pass| {
        let mut game = Command::new(example.join("target/debug/ironfield-bevy-example"));
        Player::spawn(game.arg(serde_json::to_string(pass).unwrap()))
    };

    let running = start(Transport::Tcp);
    let spec = MatchSpec { turn_hz: 30, snapshot_every_turns: 20, ..MatchSpec::default() };
    let created = running.api.create("bevy", &spec).unwrap();
    let (id, leader) = (created.status.id, created.status.leader.unwrap());
    let mut clients: Vec<_> = created.passes.iter().map(spawn).collect();
    clients[0].await_said("saved", 20);
    running.cluster.kill(leader);
    clients[0].await_said("saved", 60);
    let survivor = running.api.only(leader.0 as usize % 3);
    let request = PassRequest { spectators: 1, ..PassRequest::default() };
    clients.push(spawn(&survivor.passes(id, &request).unwrap()[0]));
    clients.iter_mut().for_each(|client| client.await_said("ended", 1));

    let replay = Replay::read(&survivor.replay(id).unwrap(), BODY_BYTES_MAX).unwrap();
    assert_eq!(replay.turns().flat_map(|turn| turn.inputs()).count(), 2 * INPUTS);
    assert!(clients[..2].iter().all(|player| player.said("connected").len() >= 2));
    assert_eq!(clients[2].said("restored").len(), 1);
    for client in &clients {
        assert_eq!(client.said("ended"), clients[0].said("ended"));
        assert_eq!(client.said("shown"), clients[0].said("shown"));
        assert!(client.said("OutOfSync").is_empty());
    }
    assert!(clients[..2].iter().all(|player| player.said("predicted") != ["0"]));
}

#[test]
fn c_and_python_are_both_told_when_their_opponent_plays_another_game() {
    let running = start(Transport::Tcp);
    compile_c(&running, "play");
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
