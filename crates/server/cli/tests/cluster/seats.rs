//! Players that sleep, freeze or come back, on the SDK.

use crate::harness::{Cell, ask, spec, until};
use ironfield_client::{Client, Failure, Notice, Options, Request};
use ironfield_protocol::api::{Pass, Presence};
use ironfield_protocol::client::CloseReason;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{MatchSpec, Seat};

/// A game that runs only while a test waits for it.
struct Game {
    client: Client,
    notices: Vec<Notice>,
    events: Vec<Event>,
}

impl Game {
    fn start(pass: &Pass) -> Game {
        let client = Client::connect(pass.clone(), Options::default()).unwrap();
        let mut game = Game { client, notices: Vec::new(), events: Vec::new() };
        game.run_until_told(Notice::CaughtUp);
        game
    }

    #[track_caller]
    fn run_until(&mut self, what: &str, is_so: impl Fn(&Game) -> bool) {
        until(what, || {
            while let Some(request) = self.client.next_request() {
                if let Request::Play(turn) = request {
                    self.events.extend(turn.turn().events());
                }
            }
            self.notices.extend(std::iter::from_fn(|| self.client.next_notice()));
            is_so(self)
        });
    }

    #[track_caller]
    fn run_until_told(&mut self, notice: Notice) {
        self.run_until(&format!("{notice:?} comes"), |it| it.notices.contains(&notice));
    }

    #[track_caller]
    fn save_an_input(&mut self) {
        let seq = self.client.send(b"move").unwrap();
        self.run_until_told(Notice::InputSaved { seq });
    }
}

#[test]
fn a_laptop_that_wakes_leaves_the_seat_to_the_game_that_was_started_since() {
    let cell = Cell::start(3, &[]);
    // The laptop's first attempt goes to the desktop's edge, or to another.
    for edge in 0..2 {
        let mut game = cell.create(&MatchSpec { snapshot_every_turns: 0, ..spec(2) });
        let (mut pass, _rival) = (game.passes[0].clone(), Game::start(&game.passes.remove(1)));
        let mut laptop = Game::start(&pass);
        laptop.save_an_input();
        pass.edges.rotate_left(1 + edge);
        let mut desktop = Game::start(&pass);
        desktop.save_an_input();
        laptop.client.with_session(|session, now| session.reconnect(now));
        laptop.run_until_told(Notice::Failed(Failure::Closed(CloseReason::Displaced)));
        assert_eq!(laptop.client.stats().reconnects, 0);
        desktop.save_an_input();
        laptop.client.renew(pass).unwrap();
        laptop.run_until("the laptop is back", |it| it.client.stats().reconnects > 0);
    }
}

#[test]
fn a_player_whose_leave_crosses_its_rivals_return_plays_on() {
    let cell = Cell::start(3, &[]);
    let format = ironfield_protocol::format::Format::NEWEST.0.into();
    until("the cell uses the newest format", || {
        cell.hosts().into_iter().all(|host| cell.metric(host, "ironfield_format_in_use") >= format)
    });
    let game = cell.create(&MatchSpec { snapshot_every_turns: 0, drop_after_s: 3, ..spec(2) });
    let (mut ann, mut bob) = (Game::start(&game.passes[0]), Game::start(&game.passes[1]));
    bob.save_an_input();
    drop(bob);
    ann.run_until("Bob is dropped", |it| it.events.contains(&Event::Dropped { seat: Seat(1) }));
    let mut bob = Game::start(&game.passes[1]);
    bob.save_an_input();
    ann.client.leave();
    ann.run_until_told(Notice::LeaveRefused);
    ann.save_an_input();
    assert_eq!(ask(|| cell.api.inspect(game.id)).room.seats[0].presence, Presence::Connected);
    ann.client.leave();
    ann.run_until_told(Notice::Ended);
}
