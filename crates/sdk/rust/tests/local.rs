//! Local matches, and the imitated network in front of one. The tests that use a `Table` run in simulated time.

use ironfield_client::protocol::replay::{BODY_BYTES_MAX, Codec, Replay};
use ironfield_client::protocol::turn::{Event, Turn};
use ironfield_client::protocol::{Agreement, MatchSpec, Seat, SeatSet, StateHash, Time};
use ironfield_client::{
    Client, Conditions, Config, ConnId, Effect, Game, Guess, LocalError, LocalMatch, Notice,
    Request, Session, adjudicate, check_determinism,
};
use std::collections::BTreeMap;
use std::time::Duration;

/// A world that is a running hash of its turns' inputs.
#[derive(Clone, Default)]
struct Tally(u64);

impl Game for Tally {
    fn begin(spec: &MatchSpec) -> Tally {
        Tally(spec.seed)
    }

    fn step(&mut self, turn: &Turn) {
        let bytes = turn.inputs().flat_map(|it| [it.seat.0, it.payload[0]]).chain([0xff]);
        self.0 = bytes.fold(self.0, |hash, it| (hash ^ u64::from(it)).wrapping_mul(0x100000001b3));
    }

    fn hash(&self) -> StateHash {
        self.0.into()
    }

    fn save(&self) -> Vec<u8> {
        self.0.to_le_bytes().into()
    }

    fn load(state: &[u8]) -> Option<Tally> {
        Some(Tally(u64::from_le_bytes(state.try_into().ok()?)))
    }
}

fn perform(world: &mut Tally, request: Request, session: &mut Session, now: Time) {
    match request {
        Request::Begin { spec } => *world = Tally::begin(&spec),
        Request::Restore { .. } => panic!("a local match keeps no snapshot"),
        Request::Play(saved) => world.step(&saved.turn()),
        Request::Hash { turn } => session.report(now, turn, world.hash()),
        Request::Save { turn } => session.save(now, turn, world.hash(), world.save()),
    }
}

fn final_hash(replay: &Replay) -> StateHash {
    check_determinism::<Tally>(&replay.header().spec, replay.turns()).unwrap()
}

fn spec(seats: u8) -> MatchSpec {
    MatchSpec { seats, turn_hz: 50, seed: 7, snapshot_every_turns: 20, ..MatchSpec::default() }
}

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

#[test]
fn clients_with_no_server_play_a_duel_whose_replay_a_referee_accepts() {
    let first = Client::local(spec(2), Config::default()).unwrap();
    for seat in [0, 2].map(Seat) {
        assert_eq!(first.join_local(seat).err(), Some(LocalError::Seat(seat)));
    }
    let second = first.join_local(Seat(1)).unwrap();
    let mut games = [first, second].map(|client| (client, Tally::default()));
    while games.iter().any(|(client, _)| !client.is_over()) {
        for (client, world) in &mut games {
            client.wait(ms(5));
            while let Some(request) = client.next_request() {
                let is_turn = matches!(request, Request::Play(_));
                client.with_session(|session, now| perform(world, request, session, now));
                match client.played_turns() {
                    1..=25 if is_turn => drop(client.send(&[9]).unwrap()),
                    50 if is_turn => client.finish_with(b"a draw").unwrap(),
                    _ => {}
                }
            }
        }
    }
    let file = games[1].0.local_replay().unwrap().write(Codec::Zstd);
    let replay = Replay::read(&file, BODY_BYTES_MAX).unwrap();
    assert!(replay.is_complete());
    assert_eq!(replay.turns().flat_map(|turn| turn.inputs()).count(), 50);
    assert_eq!(replay.result().unwrap().agreement, Some(Agreement::Agreed));
    let hash = final_hash(&replay);
    assert!(games.iter().all(|(client, _)| client.final_hash() == Some(hash)));
    let ruling = adjudicate(&replay, |_: &Tally| Some(b"a draw".to_vec())).unwrap();
    assert_eq!(ruling.honest, SeatSet::all(2));
}

#[test]
fn settings_outside_their_limits_are_refused() {
    let error = Client::local(MatchSpec { turn_hz: 0, ..spec(1) }, Config::default()).err();
    assert!(error.unwrap().to_string().starts_with("`turn_hz` is 0"));
}

struct Player {
    session: Session,
    world: Tally,
    ends: BTreeMap<ConnId, ConnId>,
    notices: Vec<Notice>,
    sent: BTreeMap<u32, Time>,
    /// How long each input took to come back.
    waits: Vec<Duration>,
    is_predicting: bool,
}

struct Table {
    local: LocalMatch,
    players: Vec<Player>,
    now: Time,
}

impl Table {
    /// The first seats have players.
    fn new(spec: MatchSpec, players: u8) -> Table {
        let mut local = LocalMatch::new(spec, 0).unwrap();
        let player = |seat| Player {
            session: Session::new(Time::ZERO, local.pass(Seat(seat)).unwrap(), Config::default()),
            world: Tally::default(),
            ends: BTreeMap::new(),
            notices: Vec::new(),
            sent: BTreeMap::new(),
            waits: Vec::new(),
            is_predicting: false,
        };
        Table { players: (0..players).map(player).collect(), local, now: Time::ZERO }
    }

    fn run(&mut self, span_ms: u64) {
        for _ in 0..span_ms {
            self.now += ms(1);
            self.local.tick(self.now);
            self.players.iter_mut().for_each(|it| it.frame(self.now, &mut self.local));
        }
    }

    /// Each player sends this many inputs, at every point of a period in turn.
    fn send(&mut self, count: u8) {
        for payload in 0..count {
            for Player { session, sent, .. } in &mut self.players {
                sent.insert(session.send(self.now, &[payload]).unwrap(), self.now);
            }
            self.run(107);
        }
    }

    fn imitate(&mut self, conditions: Conditions) {
        self.players.iter_mut().for_each(|it| it.session.imitate(self.now, conditions));
    }

    /// Ends the match, and checks that its replay has each input once, and the hash of every game.
    fn finish(&mut self) -> Replay {
        self.players.iter_mut().for_each(|it| it.session.finish(self.now));
        self.run(20_000);
        let replay = self.local.replay();
        assert!(replay.is_complete());
        for (player, seat) in self.players.iter().zip(0..) {
            let inputs = replay.turns().flat_map(|turn| turn.inputs());
            let own = inputs.filter(|it| it.seat == Seat(seat)).map(|it| it.seq);
            assert!(own.eq(player.sent.keys().copied()));
            assert_eq!(player.session.final_hash(), Some(final_hash(&replay)));
            assert_eq!((player.notices.last(), player.ends.len()), (Some(&Notice::Ended), 0));
        }
        replay
    }
}

impl Player {
    fn frame(&mut self, now: Time, local: &mut LocalMatch) {
        let session = &mut self.session;
        for (&conn, &end) in &self.ends {
            let bytes = local.read(end);
            if !bytes.is_empty() {
                session.received(now, conn, &bytes);
            }
        }
        // An owner that sleeps until the deadline must miss nothing.
        if now >= session.deadline() {
            session.tick(now);
        }
        while let Some(request) = session.next_request(now) {
            perform(&mut self.world, request, session, now);
        }
        while self.is_predicting
            && matches!(session.next_guess(now), Some(Guess::RollBack | Guess::Play(_)))
        {}
        while let Some(effect) = session.next_effect() {
            match effect {
                Effect::Dial { conn, .. } => {
                    self.ends.insert(conn, local.open());
                    session.connected(now, conn);
                }
                Effect::Send { conn, bytes } => local.write(self.ends[&conn], &bytes),
                Effect::Close { conn } => local.close(self.ends.remove(&conn).unwrap()),
            }
        }
        while let Some(notice) = session.next_notice() {
            if let Notice::InputSaved { seq } = notice {
                self.waits.push(now - self.sent[&seq]);
            }
            self.notices.push(notice);
        }
    }
}

#[test]
fn a_match_starts_at_once_with_its_other_seats_empty_and_ends_without_them() {
    let mut table = Table::new(spec(4), 1);
    table.run(100);
    assert!(table.players[0].session.played_turns() > 0);
    table.send(10);
    let replay = table.finish();
    let present = SeatSet::all(1);
    assert_eq!(replay.turns().next().unwrap().events().next(), Some(Event::Started { present }));
    assert!(replay.turn_count() < 100);
}

#[test]
fn a_match_stands_still_while_its_game_does() {
    let mut table = Table::new(spec(1), 1);
    table.run(1000);
    table.now += Duration::from_secs(3600);
    table.run(1000);
    assert!((100..=115).contains(&table.players[0].session.played_turns()));
    assert!(!table.players[0].notices.contains(&Notice::Interrupted));
    table.finish();
}

#[test]
fn players_pause_signal_and_leave_as_on_a_server() {
    let mut table = Table::new(spec(2), 2);
    table.run(200);
    table.players.iter_mut().for_each(|it| it.session.want_pause(table.now, true));
    table.run(200);
    let paused_at = table.local.replay().turn_count();
    table.players[0].session.signal(table.now, SeatSet::from_iter([Seat(1)]), b"back?").unwrap();
    table.run(20_000);
    assert_eq!(table.local.replay().turn_count(), paused_at);
    assert_eq!(table.players[1].session.next_signal().unwrap().payload, b"back?");
    assert!(table.players[0].session.next_signal().is_none());
    table.players.iter_mut().for_each(|it| it.session.want_pause(table.now, false));
    table.send(5);
    assert!(table.players.iter().all(|it| it.waits.len() == 5));
    table.players.iter_mut().for_each(|it| it.session.leave(table.now));
    while table.players.iter().any(|it| !it.session.is_over()) {
        table.run(1);
    }
    assert!(table.local.replay().is_complete());
}

#[test]
fn a_game_that_diverges_is_told_and_the_match_goes_on() {
    for seats in [2, 3] {
        let mut table = Table::new(spec(seats), seats);
        table.run(500);
        table.players[1].world.0 ^= 1;
        table.send(200);
        assert!(table.players[1].notices.iter().any(|it| matches!(it, Notice::OutOfSync { .. })));
        assert!(table.players.iter().all(|it| it.waits.len() == 200), "{seats} seats");
    }
}

#[test]
fn an_imitated_path_adds_its_round_trip_its_jitter_and_its_losses() {
    let waits = |jitter_ms, loss_percent| {
        let mut table = Table::new(spec(1), 1);
        table.imitate(Conditions { round_trip: ms(80), jitter: ms(jitter_ms), loss_percent });
        table.run(2000);
        table.send(250);
        let round_trip = table.players[0].session.stats().round_trip;
        table.finish();
        let mut waits = table.players.remove(0).waits;
        waits.sort();
        (round_trip, waits)
    };
    // An input also waits up to 20 ms for its turn, and each step of the table is a millisecond.
    let (round_trip, clean) = waits(0, 0);
    assert!((ms(80)..=ms(82)).contains(&round_trip), "{round_trip:?}");
    assert!(clean[0] >= ms(80) && clean[249] <= ms(103), "{clean:?}");
    let (_, jittery) = waits(40, 0);
    assert!(jittery[125] >= ms(100) && jittery[249] <= ms(143), "{jittery:?}");
    let (_, lossy) = waits(0, 5);
    assert!(lossy[125] <= ms(103) && lossy[240] >= ms(160), "{lossy:?}");
}

#[test]
fn no_input_is_lost_while_the_imitated_path_changes_under_predicting_players() {
    for seed in 0..30 {
        let (mut table, mut rng) = (Table::new(spec(2), 2), fastrand::Rng::with_seed(seed));
        table.players[0].is_predicting = true;
        table.run(100);
        for _ in 0..6 {
            let (round_trip, jitter) = (ms(rng.u64(..600)), ms(rng.u64(..200)));
            table.imitate(Conditions {
                round_trip,
                jitter,
                loss_percent: rng.choice([0, 2, 30, 100]).unwrap(),
            });
            table.send(rng.u8(..30));
        }
        table.imitate(Conditions::default());
        table.run(20_000);
        table.finish();
    }
}

/// Polls local clients until `is_done`, and returns the notices of the last. Its world is wrong if `has_bug`.
fn poll(
    clients: &mut [Client],
    has_bug: bool,
    is_done: impl Fn(&[Client], &[Notice]) -> bool,
) -> Vec<Notice> {
    let (mut notices, last) = (Vec::new(), clients.len() - 1);
    while !is_done(clients, &notices) {
        for (at, client) in clients.iter_mut().enumerate() {
            client.wait(ms(5));
            while let Some(request) = client.next_request() {
                let mut world = Tally(u64::from(has_bug && at == last));
                client.with_session(|session, now| perform(&mut world, request, session, now));
            }
        }
        notices.extend(std::iter::from_fn(|| clients[last].next_notice()));
    }
    notices
}

fn local_clients(seats: u8) -> Vec<Client> {
    let mut clients = vec![Client::local(spec(seats), Config::default()).unwrap()];
    (1..seats).for_each(|seat| clients.push(clients[0].join_local(Seat(seat)).unwrap()));
    clients
}

#[test]
fn a_local_game_that_is_outvoted_is_told_and_promised_no_reload() {
    let is_told =
        |notices: &[Notice]| notices.iter().any(|it| matches!(it, Notice::OutOfSync { .. }));
    let notices = poll(&mut local_clients(3), true, |_, notices| is_told(notices));
    assert!(!notices.contains(&Notice::Resyncing), "{notices:?}");
}

#[test]
fn a_local_match_ends_once_each_client_has_left_or_been_dropped_in_either_order() {
    for bot_goes_first in [false, true] {
        let mut clients = local_clients(2);
        poll(&mut clients, false, |clients, _| clients[1].played_turns() > 2);
        if bot_goes_first {
            clients.pop();
        }
        clients[0].leave();
        poll(&mut clients, false, |clients, _| clients[0].is_over());
        clients.truncate(1);
        let replay = clients[0].local_replay().unwrap();
        assert!(replay.is_complete() && replay.result().is_some());
    }
}
