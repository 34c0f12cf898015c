//! What an origin's head says of a match that is over.

use ironfield_core_origin::{
    Effect, Origin, Refusal, Replay, Request, RequestId, TICK, ViewId, ticket,
};
use ironfield_protocol::broadcast::{File, Head, Stage};
use ironfield_protocol::client::{
    ClientMessage, CloseReason, ServerMessage, Start, TURNS_LOST, Welcome, cut_off_detail,
};
use ironfield_protocol::ticket::TicketKeys;
use ironfield_protocol::turn::TurnWriter;
use ironfield_protocol::{Link, MatchId, MatchSpec, Time, frame};
use std::time::Duration;

const ID: MatchId = MatchId([1; 16]);
const TURNS: u32 = 126;

struct Rig {
    origin: Origin,
    now: Time,
    stage: Stage,
    /// The edge lifts the spectators' delay a tick after its `Welcome`.
    delay: u32,
    lifting: Option<ViewId>,
    refusal: Option<CloseReason>,
    is_archived: bool,
    /// Why there is no replay, if there is none.
    no_replay: Option<Refusal>,
    last_status: u16,
    /// Whether the edge finds the turns within the delay to be lost.
    has_lost_turns: bool,
    /// Whether the edge says nothing at all, as for a match of a lost cell.
    is_silent: bool,
}

impl Rig {
    fn new(stage: Stage, delay: u32) -> Rig {
        let origin = Origin::new(TicketKeys::new([1; 32], vec![]), 0);
        Rig {
            origin,
            now: Time::ZERO,
            stage,
            delay,
            lifting: None,
            refusal: None,
            is_archived: false,
            no_replay: None,
            last_status: 0,
            has_lost_turns: false,
            is_silent: false,
        }
    }

    fn send(&mut self, view: ViewId, turns: std::ops::Range<u32>) {
        let mut out = Vec::new();
        for number in turns.clone() {
            let mut bytes = Vec::new();
            TurnWriter::new(&mut bytes, number).finish(Link::default());
            frame::put(&mut out, &ServerMessage::Turn(&bytes));
        }
        if turns.end == TURNS {
            let detail = if self.stage == Stage::CutOff { &cut_off_detail(TURNS) } else { "" };
            frame::put(&mut out, &ServerMessage::Bye { why: CloseReason::Ended, detail });
        }
        self.origin.received(self.now, view, &out);
    }

    fn greet(&mut self, view: ViewId, hello: &[u8]) {
        let hello = frame::decode(frame::each(hello).next().unwrap().unwrap());
        let Ok(ClientMessage::Hello { start: Start::Turn(from), .. }) = hello else { panic!() };
        let (spec, head, mut out) = (MatchSpec::default(), TURNS - self.delay, Vec::new());
        let welcome = ServerMessage::Welcome(Welcome {
            spec,
            seat: None,
            head,
            first_seq: 0,
            silence_ms: 400,
        });
        frame::put(
            &mut out,
            &self.refusal.map_or(welcome, |why| ServerMessage::Bye { why, detail: "" }),
        );
        self.origin.received(self.now, view, &out);
        self.send(view, from..head);
        self.lifting = Some(view);
    }

    /// Asks for the head, and lets three seconds pass.
    fn head(&mut self) -> Option<Head> {
        let (keys, mut head) = (TicketKeys::new([1; 32], vec![]), None);
        let path = format!(
            "/v1/broadcasts/{ID}/{}/head.bin",
            ticket(&keys, ID, None, 0, Duration::from_secs(3600))
        );
        self.origin.request(self.now, RequestId(0), Request::check(&path, &keys, 0).unwrap());
        for _ in 0..60 {
            while let Some(effect) = self.origin.next_effect() {
                match effect {
                    Effect::Dial(view, hello) if !self.is_silent => self.greet(view, &hello),
                    Effect::FindReplay(id) => {
                        let Rig { stage, is_archived, .. } = *self;
                        let replay =
                            Replay { spec: MatchSpec::default(), turns: TURNS, stage, is_archived };
                        self.origin.replay_found(
                            self.now,
                            id,
                            self.no_replay.map_or(Ok(replay), Err),
                        );
                    }
                    Effect::Answer(_, it) => {
                        self.last_status = it.status;
                        head =
                            File::Head.contents(ID, &it.body).map(|it| frame::decode(it).unwrap())
                    }
                    _ => {}
                }
            }
            self.now += TICK;
            if let Some(view) = self.lifting.take_if(|_| self.has_lost_turns) {
                let (why, detail, mut out) = (CloseReason::NoSuchMatch, TURNS_LOST, Vec::new());
                frame::put(&mut out, &ServerMessage::Bye { why, detail });
                self.origin.received(self.now, view, &out);
            } else if let Some(view) = self.lifting.take() {
                self.send(view, TURNS - self.delay..TURNS);
            }
            self.origin.tick(self.now);
        }
        head
    }
}

#[test]
fn a_match_that_was_cut_off_is_not_called_live_while_its_end_is_looked_up_again() {
    let mut rig = Rig::new(Stage::CutOff, 62);
    rig.head();
    for _ in 0..3 {
        assert_eq!(rig.head().map(|it| (it.turns, it.stage)), Some((TURNS, Stage::CutOff)));
    }
}

#[test]
fn an_edge_that_fails_as_the_match_ends_costs_no_viewer_its_snapshot() {
    for stage in [Stage::Ended, Stage::CutOff] {
        let mut rig = Rig { refusal: Some(CloseReason::Overloaded), ..Rig::new(stage, 0) };
        assert_eq!(rig.head().map(|it| it.withdrawn), None);
        rig.refusal = None;
        assert_eq!(rig.head().map(|it| (it.stage, it.withdrawn)), Some((stage, Some(vec![]))));
    }
}

#[test]
fn a_match_that_no_edge_can_serve_comes_from_its_replay() {
    for (why, is_archived) in [(CloseReason::NoSuchMatch, false), (CloseReason::Overloaded, true)] {
        let mut rig = Rig { refusal: Some(why), is_archived, ..Rig::new(Stage::Ended, 0) };
        assert_eq!(rig.head().map(|it| (it.turns, it.withdrawn)), Some((TURNS, None)));
    }
}

#[test]
fn a_viewer_of_a_match_that_has_expired_or_was_lost_in_a_seal_is_not_told_to_retry() {
    for (why, status) in [(Refusal::NoSuchMatch, 410), (Refusal::TurnsLost, 409)] {
        let refusal = Some(CloseReason::NoSuchMatch);
        let mut rig = Rig { refusal, no_replay: Some(why), ..Rig::new(Stage::Ended, 0) };
        assert!(rig.head().is_none());
        assert_eq!(rig.last_status, status);
    }
}

#[test]
fn a_match_whose_turns_are_lost_is_not_called_live_until_they_are_back() {
    let no_replay = Some(Refusal::TurnsLost);
    let mut rig = Rig { has_lost_turns: true, no_replay, ..Rig::new(Stage::CutOff, TURNS) };
    rig.head();
    for _ in 0..3 {
        assert_eq!((rig.head().map(|it| it.stage), rig.last_status), (None, 409));
    }
    rig.has_lost_turns = false;
    rig.head();
    assert_eq!(rig.head().map(|it| (it.turns, it.stage)), Some((TURNS, Stage::CutOff)));
}

#[test]
fn a_lone_viewer_learns_of_an_abort_though_the_edge_never_answers_for_its_match() {
    let mut rig = Rig { is_silent: true, is_archived: true, ..Rig::new(Stage::CutOff, 0) };
    rig.head();
    for stage in [Stage::CutOff, Stage::CutOff, Stage::Ended] {
        // The viewer comes back after the last answer has expired.
        rig.now += Duration::from_secs(1);
        rig.stage = stage;
        assert_eq!(rig.head().map(|it| it.stage), Some(stage));
    }
}
