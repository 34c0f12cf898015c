//! Rules on each case in `substitutes.txt`.

use ironfield_client::{Game, adjudicate};
use ironfield_protocol::replay::{Header, Replay};
use ironfield_protocol::turn::{EndReason, Event, Input, Turn, TurnWriter};
use ironfield_protocol::{
    Exit, MatchResult, MatchSpec, Occupant, Seat, SeatResult, SeatSet, StateHash,
};

const SEAT: Seat = Seat(1);
const PLAYERS: [&str; 3] = ["bob", "max", "zed"];

struct Idle;

impl Game for Idle {
    fn begin(_: &MatchSpec) -> Idle {
        Idle
    }

    fn step(&mut self, _: &Turn) {}

    fn hash(&self) -> StateHash {
        0.into()
    }

    fn save(&self) -> Vec<u8> {
        Vec::new()
    }

    fn load(_: &[u8]) -> Option<Idle> {
        Some(Idle)
    }
}

struct Story {
    replay: Replay,
    turns: u32,
    occupants: Vec<Occupant>,
}

impl Story {
    fn turn(&mut self, write: impl FnOnce(&mut TurnWriter)) {
        let mut bytes = Vec::new();
        let mut turn = TurnWriter::new(&mut bytes, self.turns);
        write(&mut turn);
        turn.finish(self.replay.link());
        self.replay.push(&bytes).unwrap();
        self.turns += 1;
    }

    fn event(&mut self, event: Event) {
        self.turn(|turn| turn.event(event));
    }

    fn hand_over(&mut self, exit: Exit) {
        self.occupants.last_mut().unwrap().exit = Some(exit);
        let (player, from_turn) = (Some(PLAYERS[self.occupants.len()].into()), Some(self.turns));
        self.occupants.push(Occupant { player, from_turn, ..Occupant::default() });
    }

    fn tell(&mut self, word: &str, has_left: bool) {
        match word {
            "start" => self.event(Event::Started { present: SeatSet::all(2) }),
            "start-without" => self.event(Event::Started { present: SeatSet::all(1) }),
            "lag" => self.event(Event::Lagging { seats: SeatSet::from_iter([SEAT]) }),
            "catch-up" => self.event(Event::Lagging { seats: SeatSet::EMPTY }),
            "input" => self.turn(|turn| turn.input(Input { seat: SEAT, seq: 1, payload: b"go" })),
            "drop" => self.event(Event::Dropped { seat: SEAT }),
            "join" => self.event(Event::Joined { seat: SEAT }),
            "leave" => self.event(Event::Left { seat: SEAT }),
            "assign" => {
                self.hand_over(if has_left { Exit::Left } else { Exit::Dropped });
                self.turn(|turn| {
                    if !has_left {
                        turn.event(Event::Left { seat: SEAT });
                    }
                    turn.event(Event::Assigned { seat: SEAT, data: vec![] });
                });
            }
            "wait" => {
                let spec = &self.replay.header().spec;
                (0..spec.start_timeout_s * u32::from(spec.turn_hz)).for_each(|_| self.turn(|_| {}));
            }
            "reissue" => self.hand_over(Exit::Substituted),
            "no-show" => self.occupants.last_mut().unwrap().no_show = true,
            _ => panic!("{word} means nothing"),
        }
    }
}

fn forfeits(words: &str) -> Vec<String> {
    let occupants = vec![Occupant { player: Some(PLAYERS[0].into()), ..Occupant::default() }];
    let mut story = Story { replay: Replay::new(Header::default()), turns: 0, occupants };
    let mut has_left = false;
    for word in words.split_whitespace() {
        story.tell(word, has_left);
        has_left = word == "leave";
    }
    story.event(Event::Left { seat: Seat(0) });
    story.event(Event::Ending { reason: EndReason::Finished });
    story.event(Event::Ended { hashes: vec![] });
    let Story { mut replay, occupants, .. } = story;
    let Occupant { player, no_show, .. } = occupants.last().unwrap().clone();
    let seats =
        vec![SeatResult::default(), SeatResult { no_show, occupants, ..Default::default() }];
    replay.set_result(Some(MatchResult { seats, ..MatchResult::default() }));
    let ruling = adjudicate(&replay, |_: &Idle| None).unwrap();
    let former = ruling.former_occupants.into_iter().filter(|it| it.forfeits);
    former
        .flat_map(|it| it.player)
        .chain(player.filter(|_| ruling.forfeits.contains(SEAT)))
        .collect()
}

#[test]
fn a_substitute_and_its_forerunner_each_answer_only_for_themselves() {
    let lines = include_str!("substitutes.txt").lines();
    let mut wrong = Vec::new();
    for line in lines.filter(|it| !it.is_empty() && !it.starts_with('#')) {
        let (words, expected) = line.split_once('=').unwrap();
        let found = forfeits(words).join(" ");
        wrong.extend((found != expected.trim()).then(|| format!("{line}, not [{found}]")));
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}
