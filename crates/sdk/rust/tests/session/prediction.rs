//! A predicting game against a room at the far end of a path. A rival acts in every turn, so every guess is wrong.

use crate::rig::{FIRST_SEQ, Rig, SEAT};
use ironfield_client::Guess;
use ironfield_protocol::Seat;
use ironfield_protocol::client::{Action, ClientMessage, ServerMessage};
use ironfield_protocol::turn::{Input, TurnWriter};
use std::collections::VecDeque;

const FRAME_MS: u64 = 16;
/// A frame starts no saved turn once it has spent this long on them.
const BUDGET_MS: u64 = 8;
const INPUT_EVERY_MS: u64 = 100;

struct Game {
    rig: Rig,
    conn: usize,
    period_ms: u64,
    round_trip_ms: u64,
    /// How long the game takes to play a turn, saved or guessed.
    turn_ms: u64,
    predicts: bool,
    messages_read: usize,
    next_seq: u32,
    /// When each input reaches the room, its number, and the turn that it waits for.
    inputs: VecDeque<(u64, u32, u32)>,
    /// When each answer to a ping arrives, and its token.
    pongs: VecDeque<(u64, u32)>,
}

/// Takes an attempt that has just been dialled to its welcome.
fn connect(rig: &mut Rig, conn: usize, round_trip_ms: u64) {
    rig.wait(round_trip_ms);
    rig.session.connected(rig.now, rig.conns[conn].id);
    rig.session.answered(rig.now, rig.conns[conn].id);
    rig.wait(round_trip_ms);
    rig.welcome(conn);
}

impl Game {
    fn new(turn_hz: u8, round_trip_ms: u64) -> Game {
        let mut rig = Rig::new(Some(SEAT));
        (rig.spec.turn_hz, rig.playing) = (turn_hz, false);
        connect(&mut rig, 0, round_trip_ms);
        Game {
            rig,
            conn: 0,
            period_ms: 1000 / u64::from(turn_hz),
            round_trip_ms,
            turn_ms: 0,
            predicts: true,
            messages_read: 0,
            next_seq: FIRST_SEQ,
            inputs: VecDeque::new(),
            pongs: VecDeque::new(),
        }
    }

    /// Once its inputs are saved, the player loses its connection, and makes another over a new path.
    fn change_network(&mut self, round_trip_ms: u64) {
        self.pass(1000);
        self.rig.hang_up(self.conn);
        (self.conn, self.round_trip_ms, self.messages_read) = (self.rig.newest(), round_trip_ms, 0);
        self.pongs.clear();
        connect(&mut self.rig, self.conn, round_trip_ms);
    }

    /// Lets time pass, in which the network and the room go on, and the game does nothing.
    fn pass(&mut self, ms: u64) {
        self.read_messages();
        for _ in 0..ms {
            self.rig.wait(1);
            let now = self.rig.now_ms();
            while let Some((_, token)) = self.pongs.pop_front_if(|it| it.0 <= now) {
                self.rig.say(self.conn, ServerMessage::Pong { token });
            }
            while self.rig.log.len() as u64 * self.period_ms + self.round_trip_ms / 2 <= now {
                self.deliver_a_turn();
            }
        }
    }

    fn read_messages(&mut self) {
        let (now, messages) = (self.rig.now_ms(), self.rig.conns[self.conn].messages());
        for message in &messages[self.messages_read..] {
            match *message {
                ClientMessage::Ping { token } => {
                    self.pongs.push_back((now + self.round_trip_ms, token));
                }
                ClientMessage::Act(Action::Input { seq, not_before, .. })
                    if seq == self.next_seq =>
                {
                    self.inputs.push_back((now + self.round_trip_ms / 2, seq, not_before));
                    self.next_seq += 1;
                }
                _ => {}
            }
        }
        self.messages_read = messages.len();
    }

    fn deliver_a_turn(&mut self) {
        let (at, mut bytes) = (self.rig.log.len(), Vec::new());
        let (number, closed_ms) = (at as u32, at as u64 * self.period_ms);
        let mut writer = TurnWriter::new(&mut bytes, number);
        writer.input(Input { seat: Seat(0), seq: number, payload: b"rival" });
        while let Some((_, seq, _)) =
            self.inputs.pop_front_if(|it| it.0 <= closed_ms && it.2 <= number)
        {
            writer.input(Input { seat: SEAT, seq, payload: b"own" });
        }
        writer.finish(self.rig.link_before(at));
        self.rig.log.push(bytes);
        self.rig.deliver(self.conn, at);
    }

    /// Returns the number of the newest input that this frame's guesses have shown.
    fn frame(&mut self, sends_an_input: bool) -> Option<u32> {
        let began = self.rig.now_ms();
        while self.rig.now_ms() < began + BUDGET_MS
            && self.rig.now >= self.rig.session.next_request_at()
        {
            let played = self.rig.played.len();
            self.rig.play_one_request();
            self.pass((self.rig.played.len() - played) as u64 * self.turn_ms);
        }
        if sends_an_input {
            self.rig.send(b"own");
        }
        let (mut guessed, mut shown) = (0, None);
        while self.predicts
            && let Some(guess) = self.rig.session.next_guess(self.rig.now)
        {
            if let Guess::Play(guess) = guess {
                guessed += 1;
                shown = shown.max(guess.turn().inputs().map(|it| it.seq).max());
            }
        }
        self.pass(
            (guessed * self.turn_ms).max((began + FRAME_MS).saturating_sub(self.rig.now_ms())),
        );
        shown
    }

    fn play_for_s(&mut self, seconds: u64) {
        let (end, mut next_input) = (self.rig.now_ms() + 1000 * seconds, 0);
        while self.rig.now_ms() < end {
            let is_due = self.rig.now_ms() >= next_input && !self.rig.played.is_empty();
            if is_due {
                next_input = self.rig.now_ms() + INPUT_EVERY_MS;
            }
            self.frame(is_due);
        }
        assert!(self.rig.conns[self.conn].open, "the player has lost its connection");
    }

    /// The share of the next ten seconds' inputs that are not saved in the turn in which they were shown.
    fn percent_misplaced(&mut self) -> u32 {
        let before = self.rig.session.prediction_stats();
        self.play_for_s(10);
        let after = self.rig.session.prediction_stats();
        let misplaced = after.inputs_misplaced - before.inputs_misplaced;
        100 * misplaced / (misplaced + after.inputs_on_target - before.inputs_on_target)
    }
}

#[test]
#[should_panic(expected = "of the inputs are misplaced on the longer path")]
fn inputs_land_where_they_were_shown_again_after_the_path_has_become_600_ms_longer() {
    let [from_the_start, after_a_change] = [620, 20].map(|first_round_trip_ms| {
        let mut game = Game::new(50, first_round_trip_ms);
        game.play_for_s(5);
        game.change_network(620);
        game.play_for_s(30);
        game.percent_misplaced()
    });
    assert!(from_the_start <= 5, "{from_the_start}");
    assert!(
        after_a_change <= 5,
        "{after_a_change}% of the inputs are misplaced on the longer path"
    );
}

/// How many turns wait to be played, twenty seconds after one frame that took this long.
fn turns_behind_after(frame_ms: u64, predicts: bool) -> usize {
    let mut game = Game { predicts, ..Game::new(50, 100) };
    game.play_for_s(2);
    game.turn_ms = 3;
    game.play_for_s(5);
    game.pass(frame_ms);
    game.play_for_s(20);
    game.rig.log.len() - game.rig.played.len()
}

#[test]
#[should_panic(expected = "turns behind since its long frame")]
fn a_predicting_game_catches_up_after_one_long_frame() {
    for (frame_ms, predicts) in [(FRAME_MS, true), (2000, false)] {
        let behind = turns_behind_after(frame_ms, predicts);
        assert!(behind < 10, "{behind}, after {frame_ms} ms");
    }
    let behind = turns_behind_after(2000, true);
    assert!(behind < 10, "the game is {behind} turns behind since its long frame");
}

/// The most frames that any of fifty commands takes to show.
fn frames_to_show(turn_hz: u8) -> usize {
    let mut game = Game::new(turn_hz, 40);
    game.play_for_s(10);
    let frames = (0..50).map(|idle_frames| {
        (0..20 + idle_frames).for_each(|_| _ = game.frame(false));
        let seq = game.next_seq;
        (1..100).find(|&frame| game.frame(frame == 1) == Some(seq)).expect("it never shows")
    });
    frames.max().unwrap()
}

#[test]
#[should_panic(expected = "frames to show at ten turns a second")]
fn a_command_shows_within_two_frames_at_the_default_rate() {
    assert!(frames_to_show(50) <= 2);
    let frames = frames_to_show(10);
    assert!(frames <= 2, "a command takes {frames} frames to show at ten turns a second");
}
