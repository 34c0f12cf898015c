//! A crowd of players behind one server's bottleneck. Time is simulated, so the bounds here say
//! nothing of this machine.

mod support;

use ironfield_protocol::Time;
use ironfield_transport_udp::{Client, Event, Handle, Server};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use support::play::{INPUTS_PER_S, TURN_LEN};
use support::*;

const PLAYERS: usize = 300;
/// The packets a second that it takes to send each turn on time.
const DEMAND: f64 = 10.0 * PLAYERS as f64;
const STEP_MS: u64 = 4;
const QUEUE_MAX: usize = 200;

struct Player {
    client: Client,
    handle: Option<Handle>,
    /// The share of packets that its own path loses, each way.
    loss: f64,
    /// When each turn that is on its way was written, and its length.
    turns: VecDeque<(Time, usize)>,
}

impl Player {
    fn new(now: Time, loss: f64) -> Player {
        Player { client: client(now), handle: None, loss, turns: VecDeque::new() }
    }
}

struct Packet {
    direction: usize,
    player: usize,
    bytes: Vec<u8>,
}

struct Crowd {
    now: Time,
    steps: usize,
    random: fastrand::Rng,
    server: Server,
    players: Vec<Player>,
    bottleneck: VecDeque<Packet>,
    queue_max: usize,
    under_way: BTreeMap<(Time, u64), Packet>,
    /// Until when every packet is lost, in each direction.
    dark_until: [Time; 2],
    turn_len: usize,
    /// Whether a player's turn is due at that step.
    is_due: fn(usize, usize) -> bool,
}

#[derive(Debug, Default)]
struct Outcome {
    turns: f64,
    /// Turns that arrived within 300 ms, which with the wait for a turn to close makes 400.
    in_time: f64,
    sent: f64,
    dropped: f64,
    was_limited: bool,
    was_congested: bool,
}

impl Crowd {
    fn new(loss_of: impl Fn(usize) -> f64) -> Crowd {
        let player = |index| Player::new(Time::ZERO, loss_of(index));
        let mut crowd = Crowd {
            now: Time::ZERO,
            steps: 0,
            random: fastrand::Rng::with_seed(1),
            server: server(1),
            players: (0..PLAYERS).map(player).collect(),
            bottleneck: VecDeque::new(),
            queue_max: QUEUE_MAX,
            under_way: BTreeMap::new(),
            dark_until: [Time::ZERO; 2],
            turn_len: TURN_LEN,
            is_due: |player, step| (step + player).is_multiple_of(100 / STEP_MS as usize),
        };
        crowd.play(0.1, 2);
        crowd
    }

    fn launch(&mut self, packet: Packet) {
        let is_dark = self.now < self.dark_until[packet.direction];
        if !is_dark && self.random.f64() >= self.players[packet.player].loss {
            let arrival = self.now + ms(self.random.u64(40..50));
            self.under_way.insert((arrival, self.random.u64(..)), packet);
        }
    }

    /// Plays behind a bottleneck that passes the demand divided by `load`.
    fn play(&mut self, load: f64, seconds: u64) -> Outcome {
        let (mut outcome, mut tokens) = (Outcome::default(), 0.0);
        for _ in 0..seconds * 1000 / STEP_MS {
            (self.now, self.steps) = (self.now + ms(STEP_MS), self.steps + 1);
            self.deliver();
            (0..self.players.len()).for_each(|index| self.act(index, &mut outcome));
            self.transmit(&mut outcome);
            tokens = f64::min(tokens, 1.0) + DEMAND / load * ms(STEP_MS).as_secs_f64();
            while let Some(packet) = self.bottleneck.pop_front_if(|_| tokens >= 1.0) {
                tokens -= 1.0;
                self.launch(packet);
            }
            outcome.was_limited |= self.server.pacing().limit.is_some();
        }
        println!("load {load}: {outcome:?}");
        outcome
    }

    fn deliver(&mut self) {
        while let Some(first) = self.under_way.first_entry().filter(|it| it.key().0 <= self.now) {
            let Packet { direction, player, bytes } = first.remove();
            match direction {
                UP => self.server.receive(self.now, address(1, player as u16), &bytes),
                _ => self.players[player].client.receive(self.now, &bytes),
            }
        }
        answer_callers(&mut self.server, self.now);
        while let Some(Event::Opened(handle) | Event::Ready(handle)) = self.server.next_event() {
            self.players[usize::from(self.server.address(handle).port())].handle = Some(handle);
            self.server.consume(handle, usize::MAX);
        }
    }

    /// Writes a player's turn if it is due, and lets the player read and send.
    fn act(&mut self, index: usize, outcome: &mut Outcome) {
        let Player { client, handle, turns, .. } = &mut self.players[index];
        if let Some(handle) = handle.filter(|_| (self.is_due)(index, self.steps)) {
            let taken = self.server.write(handle, &vec![0; self.turn_len]);
            turns.push_back((self.now, taken));
            outcome.turns += 1.0;
        }
        while let Some((written, len)) = turns.pop_front_if(|it| client.readable().len() >= it.1) {
            client.consume(len);
            outcome.in_time += f64::from(self.now - written <= ms(300));
        }
        // Inputs, and a hash report each second.
        if self.random.f64() < (INPUTS_PER_S + 1.0) * Duration::from_millis(STEP_MS).as_secs_f64() {
            client.write(&[0; 28]);
        }
        outcome.was_congested |= client.is_congested();
        let mut bytes = Vec::new();
        while self.players[index].client.transmit(self.now, &mut bytes) {
            self.launch(Packet { direction: UP, player: index, bytes: std::mem::take(&mut bytes) });
        }
    }

    fn transmit(&mut self, outcome: &mut Outcome) {
        let mut bytes = Vec::new();
        while let Some(to) = self.server.transmit(self.now, &mut bytes) {
            let (player, bytes) = (to.client.port().into(), std::mem::take(&mut bytes));
            outcome.sent += 1.0;
            if self.bottleneck.len() < self.queue_max {
                self.bottleneck.push_back(Packet { direction: DOWN, player, bytes });
            } else {
                outcome.dropped += 1.0;
            }
        }
    }
}

#[test]
fn a_server_over_capacity_bends_and_is_back_to_normal_10_s_after_the_load_falls() {
    let mut crowd = Crowd::new(|_| 0.0);
    crowd.play(1.4, 3);
    let over = crowd.play(1.4, 10);
    assert!(over.was_congested && over.dropped < 0.03 * over.sent);
    assert!(over.in_time > 0.95 * over.turns);
    crowd.play(2.0, 5);
    crowd.play(0.7, 10);
    let after = crowd.play(0.7, 5);
    assert!(after.dropped == 0.0 && after.sent < 1.05 * after.turns && !after.was_congested);
}

#[test]
fn a_newcomer_to_a_limited_server_does_not_wait_behind_answers_that_nobody_wants_any_more() {
    let mut crowd = Crowd::new(|_| 0.0);
    crowd.play(2.0, 3);
    let mut init = Vec::new();
    client(crowd.now).transmit(crowd.now, &mut init);
    for host in (2..200).cycle().take(2000) {
        crowd.server.receive(crowd.now, address(host, 0), &init);
        answer_callers(&mut crowd.server, crowd.now);
    }
    crowd.players.push(Player::new(crowd.now, 0.0));
    crowd.play(2.0, 1);
    assert!(crowd.players[PLAYERS].client.is_connected());
}

#[test]
fn duplicates_for_lossy_paths_give_way_to_turns_and_return_when_there_is_room() {
    let mut crowd = Crowd::new(|_| 0.05);
    crowd.play(0.8, 5);
    let short = crowd.play(0.8, 15);
    assert!(short.dropped < 0.03 * short.sent && short.in_time > 0.98 * short.turns);
    crowd.play(0.3, 15);
    let roomy = crowd.play(0.3, 3);
    assert!(roomy.sent > 1.8 * roomy.turns && !roomy.was_congested);
}

#[test]
fn neither_every_paths_own_loss_nor_a_few_terrible_paths_count_as_congestion() {
    let losses: [fn(usize) -> f64; 3] =
        [|_| 0.01, |_| 0.05, |index| if index % 6 == 0 { 0.5 } else { 0.0 }];
    for loss_of in losses {
        let outcome = Crowd::new(loss_of).play(0.1, 20);
        assert!(!outcome.was_limited && !outcome.was_congested);
    }
}

/// One pass can leave any number of such connections behind, and have them all lie.
#[test]
fn the_losses_of_clients_that_have_been_told_to_go_limit_nobody() {
    let mut crowd = Crowd::new(|_| 0.0);
    crowd.players.iter().for_each(|player| crowd.server.dismiss(player.handle.unwrap()));
    assert!(!crowd.play(2.0, 3).was_limited);
}

/// One pass can make any number of new connections, each of which displaces the last.
#[test]
fn the_losses_of_connections_in_their_first_second_limit_nobody() {
    let mut crowd = Crowd::new(|_| 0.0);
    crowd.server = server(1);
    crowd.under_way.clear();
    crowd.players = (0..PLAYERS).map(|_| Player::new(crowd.now, 0.0)).collect();
    assert!(!crowd.play(2.0, 1).was_limited);
    assert!(crowd.play(2.0, 2).was_limited);
}

#[test]
fn an_outage_in_either_direction_or_both_is_not_congestion_and_hides_no_bottleneck() {
    for (directions, loss) in
        [(&[UP, DOWN][..], 0.0), (&[DOWN], 0.0), (&[UP], 0.0), (&[DOWN], 0.01)]
    {
        let mut crowd = Crowd::new(|_| loss);
        for length in [100, 300, 450, 1500] {
            directions.iter().for_each(|&it| crowd.dark_until[it] = crowd.now + ms(length));
            let outcome = crowd.play(0.1, 3);
            assert!(!outcome.was_limited && !outcome.was_congested, "{directions:?}, {length} ms");
        }
        directions.iter().for_each(|&it| crowd.dark_until[it] = crowd.now + ms(300));
        assert!(crowd.play(2.0, 1).was_limited);
    }
}

/// A hundred players get a turn of this many bytes, all at once, each second. Jitter shuffles its packets.
fn large_match(turn_len: usize) -> Crowd {
    let is_due = |player, step: usize| player < 100 && step % (1000 / STEP_MS as usize) == 1;
    Crowd { turn_len, is_due, queue_max: usize::MAX, ..Crowd::new(|_| 0.0) }
}

#[test]
fn packets_of_a_large_turn_that_overtake_each_other_are_not_congestion() {
    for turn_len in [3000, 8000, 17_000] {
        let outcome = large_match(turn_len).play(0.001, 15);
        assert!(!outcome.was_limited && !outcome.was_congested, "turns of {turn_len} bytes");
    }
}

#[test]
fn a_bottleneck_that_drops_parts_of_large_turns_is_congestion() {
    let mut crowd = Crowd { turn_len: 3000, ..Crowd::new(|_| 0.0) };
    assert!(!crowd.play(0.01, 3).was_limited);
    assert!(crowd.play(0.6, 1).was_limited);
}
