//! Sees one match through its life with the calls that the HTTP API makes, retrying at any host.

use crate::agenda::{Event, ms};
use crate::edge::{self, UNIX_S};
use crate::host::{Caller, HostChore, read_replay};
use crate::machine::{Machine, machine_of, node};
use crate::net::OUTSIDE;
use crate::scenario::MatchPlan;
use crate::sim::World;
use bytes::Bytes;
use ironfield_game::Script;
use ironfield_protocol::api::Pass;
use ironfield_protocol::ticket::{Grant, Ticket};
use ironfield_protocol::turn::{self, Input, TurnWriter};
use ironfield_protocol::{Digest, Link, MatchId, Seat, SeatSet, Time, frame};
use ironfield_replica::{Call, Refusal, Reply};
use std::time::Duration;

const CALL_TIMEOUT: Duration = ms(2000);
const TURNS_PER_PRELOAD: usize = 250;

pub enum Errand {
    /// Make the next call, unless this attempt has been answered meanwhile.
    Call {
        attempt: u32,
    },
    Reply {
        attempt: u32,
        reply: Box<Result<Reply, Refusal>>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Place,
    Allocate,
    Claim(MatchId),
    Create(MatchId),
    Preload(MatchId, usize),
    /// It is inspected now and then.
    Live(MatchId),
    End(MatchId),
    Replay(MatchId),
    Done,
}

pub struct Matchmaker {
    room: usize,
    pub stage: Stage,
    /// Known once the match can be joined.
    pub id: Option<MatchId>,
    /// The match that its idempotency key is tied to.
    claimed: Option<MatchId>,
    recorded: Vec<Vec<u8>>,
    attempt: u32,
    host: usize,
    pub end_at: Time,
}

impl Matchmaker {
    pub fn new(room: usize, world: &mut World) -> Matchmaker {
        let plan = &world.scenario.matches[room];
        let recorded = record_a_log(plan);
        world.oracle.open_book(&plan.spec, &recorded);
        world.agenda.after(plan.created_at, Event::Matchmaker(room, Errand::Call { attempt: 0 }));
        let end_at = plan.end_at.map_or(Time::NEVER, |at| Time::ZERO + at);
        let (stage, id, claimed) = (Stage::Place, None, None);
        Matchmaker { room, stage, id, claimed, recorded, attempt: 0, host: 0, end_at }
    }

    pub fn on_errand(&mut self, errand: Errand, machines: &[Machine], world: &mut World) {
        match errand {
            Errand::Call { attempt } if attempt == self.attempt => self.call(machines, world),
            Errand::Reply { attempt, reply } if attempt == self.attempt => {
                let wait = match *reply {
                    Ok(reply) => self.on_reply(reply, machines, world),
                    Err(refusal) => self.on_refusal(refusal, world),
                };
                self.call_after(wait, world);
            }
            _ => {}
        }
    }

    fn call_after(&mut self, wait: Duration, world: &mut World) {
        self.attempt += 1;
        let errand = Errand::Call { attempt: self.attempt };
        world.agenda.after(wait, Event::Matchmaker(self.room, errand));
    }

    fn call(&mut self, machines: &[Machine], world: &mut World) {
        if let (Stage::Live(id), true) = (self.stage, world.agenda.now >= self.end_at) {
            self.stage = Stage::End(id);
        }
        let Some(call) = self.next_call(&world.scenario.matches[self.room]) else { return };
        match machines[self.host].host.as_ref().filter(|_| world.net.reaches(OUTSIDE, self.host)) {
            Some(host) => {
                self.call_after(CALL_TIMEOUT, world);
                let caller = Caller::Matchmaker { room: self.room, attempt: self.attempt };
                host.later(ms(1), HostChore::Call(caller, call), world);
            }
            None => {
                self.host = world.agenda.rng.usize(..world.scenario.hosts);
                self.call_after(ms(100), world);
            }
        }
    }

    fn next_call(&self, plan: &MatchPlan) -> Option<Call> {
        let key = Digest::of(&self.room.to_le_bytes());
        Some(match self.stage {
            Stage::Place => Call::Place,
            Stage::Allocate => Call::Allocate,
            Stage::Claim(candidate) => Call::Claim { key, request: key, candidate },
            Stage::Create(id) => {
                let (spec, recorded) = (plan.spec.clone(), !self.recorded.is_empty());
                Call::Create { id, spec, label: String::new(), recorded }
            }
            Stage::Preload(id, from) => {
                let (mut turns, rest) = (Vec::new(), &self.recorded[from..]);
                rest.iter()
                    .take(TURNS_PER_PRELOAD)
                    .for_each(|turn| frame::put_bytes(&mut turns, turn));
                Call::Preload {
                    id,
                    turns: Bytes::from(turns),
                    last: rest.len() <= TURNS_PER_PRELOAD,
                }
            }
            Stage::Live(id) => Call::Inspect(id),
            Stage::End(id) => Call::End(id),
            Stage::Replay(id) => Call::Recording(id),
            Stage::Done => return None,
        })
    }

    /// Returns how long to wait before the next call.
    fn on_reply(&mut self, reply: Reply, machines: &[Machine], world: &mut World) -> Duration {
        let recorded = self.recorded.len();
        self.stage = match (self.stage, reply) {
            (Stage::Place, Reply::Host(host)) => {
                self.host = machine_of(host);
                Stage::Allocate
            }
            (Stage::Allocate, Reply::Id(id)) => Stage::Claim(id),
            (Stage::Claim(_), Reply::Id(id)) => {
                let first = *self.claimed.get_or_insert(id);
                world.oracle.expect("idempotency", id == first, || "a key was tied to two matches");
                // Now and then the caller never hears of it, and starts again.
                if world.agenda.one_in(4) { Stage::Place } else { Stage::Create(id) }
            }
            (Stage::Create(id), Reply::Status(_)) if recorded > 0 => Stage::Preload(id, 0),
            (Stage::Preload(id, from), Reply::Status(_)) if from + TURNS_PER_PRELOAD < recorded => {
                Stage::Preload(id, from + TURNS_PER_PRELOAD)
            }
            (Stage::Create(id) | Stage::Preload(id, _), Reply::Status(_)) => {
                tracing::info!("match {} is {id}, on node {}", self.room, node(self.host));
                self.id = Some(id);
                world.oracle.books[self.room].id = Some(id);
                Stage::Live(id)
            }
            (Stage::Live(_), Reply::Status(_)) => {
                self.host = world.agenda.rng.usize(..world.scenario.hosts);
                return ms(500);
            }
            (Stage::End(id), Reply::Status(_)) => Stage::Replay(id),
            (Stage::Replay(_), Reply::Recording(recording)) => {
                let Some(turns) = read_replay(&recording, &machines[self.host].disk) else {
                    return ms(500);
                };
                world.oracle.on_replay(self.room, &turns);
                Stage::Done
            }
            (stage, reply) => panic!("{reply:?} is no answer in {stage:?}"),
        };
        Duration::ZERO
    }

    fn on_refusal(&mut self, refusal: Refusal, world: &mut World) -> Duration {
        let refuser = node(self.host);
        self.host = world.agenda.rng.usize(..world.scenario.hosts);
        match refusal {
            Refusal::NotLeader { hint: Some(leader) } => {
                self.host = machine_of(leader);
                return ms(20);
            }
            // No run comes near any other limit.
            Refusal::Full if !world.a_disk_has_filled => {
                world.oracle.fail("capacity", format!("node {refuser} is full, but no disk was"));
            }
            Refusal::NotLeader { .. } | Refusal::Unavailable | Refusal::Full => {
                if self.stage == Stage::Allocate {
                    self.stage = Stage::Place;
                }
            }
            Refusal::LogLost(_) | Refusal::TurnsLost if world.scenario.may_lose_data() => {}
            Refusal::Archived if world.oracle.books[self.room].archived => self.stage = Stage::Done,
            refusal => {
                let what = format!("node {refuser} refused {:?}: {refusal}", self.stage);
                world.oracle.fail("P18", what);
            }
        }
        ms(150)
    }

    /// A pass for a seat, or for one more spectator.
    pub fn pass(&self, seat: Option<Seat>, world: &mut World) -> Option<Pass> {
        let (room, rng) = (self.id?, &mut world.agenda.rng);
        let grant = seat.map_or_else(|| Grant::View { serial: rng.u64(..) }, Grant::Seat);
        let ticket = Ticket { room, grant, expires_unix_s: UNIX_S + 86_400 };
        let mut edges: Vec<_> = world.scenario.edges.iter().copied().map(edge::address).collect();
        rng.shuffle(&mut edges);
        Some(Pass { match_id: room, seat, ticket: edge::ticket_keys().sign(&ticket), edges })
    }
}

fn record_a_log(plan: &MatchPlan) -> Vec<Vec<u8>> {
    let (spec, mut link) = (&plan.spec, Link::genesis(&plan.spec));
    let mut script = Script::new(spec.seed, Seat(0));
    let write_turn = |number: u32| {
        let mut bytes = Vec::new();
        let mut turn = TurnWriter::new(&mut bytes, number);
        if number == 0 {
            turn.event(turn::Event::Started { present: SeatSet::all(spec.seats) });
        } else if number.is_multiple_of(spec.snapshot_every_turns) {
            turn.event(turn::Event::SnapshotDue);
        }
        let seat = Seat((number % u32::from(spec.seats)) as u8);
        turn.input(Input { seat, seq: number, payload: &script.order(12) });
        link = turn.finish(link);
        bytes
    };
    (0..plan.recorded_turns).map(write_turn).collect()
}
