//! Performs a script's steps around one SDK, and checks what it does against them.

use crate::edges::{ALIVE_EVERY_MS, Conn, Edges, PERIOD_MS};
use crate::script::Step;
use crate::sdk::{Action, Event, Sdk};
use crate::wire::{SEAT, describe, edge, letter, number, payload};
use ironfield_protocol::{MatchId, Pass, Seat, frame};
use std::collections::VecDeque;
use std::ops::RangeInclusive;

type Outcome = Result<(), String>;

pub struct Stage<'a> {
    sdk: &'a mut dyn Sdk,
    seed: u64,
    now: u64,
    pub edges: Edges,
    /// The next turn that the game's world must be given.
    next_turn: u32,
    /// What the SDK has done that no step has expected yet, as in `a: hello from 5`.
    pub unexpected: VecDeque<String>,
    ignoring: Vec<String>,
    /// What it has done that was ignored, and when.
    ignored: Vec<(u64, String)>,
}

fn range(text: &str) -> RangeInclusive<u64> {
    let (least, most) = text.split_once("..").unwrap_or((text, text));
    number(least)..=number(most)
}

/// Whether `text` begins with these whole words.
fn begins(text: &str, words: &str) -> bool {
    text.strip_prefix(words).is_some_and(|rest| rest.is_empty() || rest.starts_with(' '))
}

/// Whether `action` begins with these words, which may leave out whom it is for.
fn is_kind(action: &str, words: &str) -> bool {
    begins(action, words) || begins(action.split_once(' ').unwrap().1, words)
}

fn ensure(holds: bool, otherwise: impl FnOnce() -> String) -> Outcome {
    if holds { Ok(()) } else { Err(otherwise()) }
}

impl Stage<'_> {
    pub fn new(sdk: &mut dyn Sdk, seed: u64) -> Stage<'_> {
        let (edges, unexpected, ignoring, ignored) = Default::default();
        Stage { sdk, seed, now: 0, edges, next_turn: 0, unexpected, ignoring, ignored }
    }

    pub fn perform(&mut self, steps: &[Step]) -> Outcome {
        let end = Step { place: "the end".into(), text: "wait 20".into() };
        for Step { place, text } in steps.iter().chain([&end]) {
            self.step(text).map_err(|error| {
                let done = Vec::from_iter(self.unexpected.iter().take(12));
                format!("{place}: `{text}` at {} ms: {error}\nnot yet expected: {done:?}", self.now)
            })?;
        }
        Ok(())
    }

    pub fn step(&mut self, text: &str) -> Outcome {
        let (first, rest) = text.split_once(' ').unwrap_or((text, ""));
        match first {
            "rust" | "typescript" if first == self.sdk.name() => return self.step(rest),
            "rust" | "typescript" => {}
            ">" => return self.expect(rest),
            "after" if rest.starts_with('0') && !self.unexpected.is_empty() => {}
            "ignore" => self.ignoring.extend(rest.split(", ").map(String::from)),
            "heed" => self.ignoring.retain(|it| rest.split(", ").all(|heeded| heeded != it)),
            _ => {
                ensure(self.unexpected.is_empty(), || "the SDK has done more before it".into())?;
                return self.cause(&Vec::from_iter(text.split(' ')));
            }
        }
        Ok(())
    }

    /// Actions must come in the script's order only on one connection, or to the game.
    fn expect(&mut self, action: &str) -> Outcome {
        let whom = action.split(' ').next().unwrap();
        let next = self.unexpected.iter().position(|it| begins(it, whom));
        let at = next.filter(|&at| begins(&self.unexpected[at], action));
        self.unexpected.remove(at.ok_or("the SDK has not done this next")?);
        Ok(())
    }

    fn cause(&mut self, words: &[&str]) -> Outcome {
        match *words {
            [role @ ("player" | "spectator"), ref options @ ..] => {
                self.edges.game.seat = (role == "player").then_some(SEAT);
                let (pass, standby) = (self.pass(options), options.contains(&"standby"));
                self.handle(Event::Start { pass, standby, seed: self.seed });
            }
            ["wait", ms] => {
                let waited = self.run(number(ms));
                ensure(waited == number::<u64>(ms), || format!("it acted after {waited} ms"))?;
            }
            ["after", ms] => {
                let (ms, tick) = (range(ms), self.sdk.tick_ms());
                let waited = self.run(ms.end() + 5000);
                let is_on_time =
                    ms.start().saturating_sub(tick) <= waited && waited <= ms.end() + tick;
                ensure(is_on_time, || format!("it did nothing for {waited} ms"))?;
            }
            ["played", turns] => {
                let turns = turns.parse().unwrap_or(self.edges.game.log.len() as u32);
                ensure(self.next_turn == turns, || format!("it has played {}", self.next_turn))?;
            }
            ["counted", count, "of", ref action @ ..] => self.count(count, action)?,
            ["match:", "turn", ref items @ ..] => _ = self.edges.game.close_turn(items),
            ["match:", "keeps", turns] => self.edges.game.log.truncate(number(turns)),
            ["game:", ref call @ ..] => self.handle(self.call(call)),
            [edges, "refuse" | "refuses"] => self.edges.refusing = edges.into(),
            [name, ref deed @ ..] => {
                let conn =
                    self.edges.find(name.trim_end_matches(':')).ok_or("no such connection")?;
                if !name.ends_with(':') {
                    return self.edge_does(conn, deed);
                }
                self.edge_says(conn, deed);
            }
            [] => unreachable!(),
        }
        Ok(())
    }

    fn count(&self, count: &str, words: &[&str]) -> Outcome {
        let (action, gaps) = match words {
            [action @ .., "every", gaps] => (action.join(" "), range(gaps)),
            action => (action.join(" "), 0..=u64::MAX),
        };
        let times =
            Vec::from_iter(self.ignored.iter().filter(|it| is_kind(&it.1, &action)).map(|it| it.0));
        let is_spaced = times.windows(2).all(|pair| gaps.contains(&(pair[1] - pair[0])));
        ensure(is_spaced && range(count).contains(&(times.len() as u64)), || {
            format!("at {times:?}")
        })
    }

    fn pass(&self, options: &[&str]) -> Pass {
        let option = |name| options.windows(2).find(|it| it[0] == name).map(|it| it[1]);
        Pass {
            match_id: MatchId([option("match").map_or(1, number); 16]),
            seat: option("seat").map_or(self.edges.game.seat, |it| it.parse().ok().map(Seat)),
            ticket: option("ticket").unwrap_or("T").into(),
            edges: option("edges")
                .unwrap_or("abc")
                .chars()
                .filter(|&it| it != '-')
                .map(edge)
                .collect(),
            caches: Vec::new(),
        }
    }

    fn call(&self, call: &[&str]) -> Event {
        match *call {
            ["send", it] => Event::Send { bytes: payload(it) },
            ["signal", it] => Event::Signal { bytes: payload(it) },
            ["report", turn] => Event::Report { turn: number(turn) },
            ["want_pause", it] => Event::WantPause { pause: it == "true" },
            ["finish"] => Event::Finish,
            ["finish_with", it] => Event::FinishWith { bytes: payload(it) },
            ["leave"] => Event::Leave,
            ["renew", ref options @ ..] => Event::Renew { pass: self.pass(options) },
            [it @ ("freezes" | "thaws")] => Event::Play { plays: it == "thaws" },
            _ => panic!("no game calls {call:?}"),
        }
    }

    fn edge_says(&mut self, conn: usize, message: &[&str]) {
        let bytes = self.edges.game.encode(message);
        self.handle(Event::Receive { conn, bytes });
    }

    fn edge_does(&mut self, conn: usize, deed: &[&str]) -> Outcome {
        let end = &mut self.edges.conns[conn];
        match *deed {
            ["connects"] if !std::mem::replace(&mut end.is_connected, true) => {
                self.handle(Event::Connect { conn })
            }
            ["shakes", "hands"] if !std::mem::replace(&mut end.has_shaken_hands, true) => {
                self.edge_does(conn, &["connects"])?;
                self.handle(Event::ShakeHands { conn });
            }
            ["connects"] | ["shakes", "hands"] => {}
            ["opens"] => {
                let bytes = end.unsent.take().ok_or("it is not opening")?;
                self.edge_does(conn, &["shakes", "hands"])?;
                self.record(Action::Send { conn, bytes });
                self.handle(Event::Open { conn });
            }
            ["resets"] => self.reset(conn),
            ["plays", turns, "turns" | "turn"] => {
                for _ in 0..number(turns) {
                    self.step(&format!("wait {PERIOD_MS}"))?;
                    self.edge_says(conn, &["turn"]);
                }
            }
            ["serves", ref delays @ ..] => {
                end.delays = delays.iter().map(|it| number(it)).collect()
            }
            ["streams", ref delays @ ..] => {
                (end.delays, end.relays_until) =
                    (delays.iter().map(|it| number(it)).collect(), usize::MAX);
                self.edges.next_turn_at.get_or_insert(self.now + PERIOD_MS);
            }
            ["idles"] => end.alive_at = Some(self.now + ALIVE_EVERY_MS),
            ["pongs", delay] => end.pong_after = Some(number(delay)),
            ["stops"] => end.stop(),
            _ => panic!("no edge {deed:?}"),
        }
        Ok(())
    }

    fn reset(&mut self, conn: usize) {
        self.edges.conns[conn].is_closed = true;
        self.handle(Event::Close { conn });
    }

    /// Lets up to `ms` pass, until the SDK does something that is not ignored. Returns how long that took.
    pub fn run(&mut self, ms: u64) -> u64 {
        let began = self.now;
        loop {
            while let Some((conn, bytes)) = self.edges.take_due(self.now) {
                self.handle(Event::Receive { conn, bytes });
            }
            if !self.unexpected.is_empty() || self.now == began + ms {
                return self.now - began;
            }
            self.handle(Event::Run { until: self.edges.deadline().min(began + ms) });
        }
    }

    fn handle(&mut self, event: Event) {
        let (known, (now, actions)) = (self.edges.conns.len(), self.sdk.handle(event));
        self.now = now;
        actions.into_iter().for_each(|action| self.record(action));
        for conn in known..self.edges.conns.len() {
            if self.edges.refusing.contains(self.edges.conns[conn].edge) {
                self.reset(conn);
            }
        }
    }

    fn record(&mut self, action: Action) {
        match action {
            Action::Dial { node } => {
                let edge = letter(node);
                self.edges.conns.push(Conn { edge, unsent: Some(Vec::new()), ..Conn::default() });
                self.note(&edge.to_string(), "dial");
            }
            Action::Send { conn, bytes } => {
                if let Some(unsent) = &mut self.edges.conns[conn].unsent {
                    return unsent.extend(bytes);
                }
                for body in frame::each(&bytes) {
                    let message = frame::decode(body.unwrap()).unwrap();
                    self.edges.conns[conn].hear(self.now, message);
                    self.note(&self.edges.name(conn), &describe(message));
                }
            }
            Action::Close { conn } => {
                self.edges.conns[conn].stop();
                if !std::mem::replace(&mut self.edges.conns[conn].is_closed, true) {
                    self.note(&self.edges.name(conn), "close");
                }
            }
            Action::World { turn } => self.next_turn = turn,
            Action::Play { turn } if turn == self.next_turn => self.next_turn += 1,
            Action::Play { turn } => self.note("game", &format!("turn {turn} is out of order")),
            Action::Tell { text } => self.note("game", &text),
        }
    }

    fn note(&mut self, whom: &str, what: &str) {
        let action = match what.split(' ').collect::<Vec<_>>()[..] {
            ["connected", node, "true"] => {
                format!("game: connected again {}", letter(number(node)))
            }
            ["connected", node, _] => format!("game: connected {}", letter(number(node))),
            _ => format!("{whom}: {what}"),
        };
        if self.ignoring.iter().any(|it| is_kind(&action, it)) {
            self.ignored.push((self.now, action));
        } else {
            self.unexpected.push_back(action);
        }
    }
}
