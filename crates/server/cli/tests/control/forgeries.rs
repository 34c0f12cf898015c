//! Cheats forge a snapshot on real processes, while a crowd joins with the SDK. Every spectator must
//! reach the players' hash, whether it joined before the forgery was overturned or after.

use crate::lab::{Lab, until};
use crate::season::order;
use ironfield_client::{Client, Notice, Options, Request, claim};
use ironfield_demo_game::World;
use ironfield_protocol::api::{Created, MatchStatus, Pass, Passes, Reissued};
use ironfield_protocol::client::{ClientMessage, CloseReason, ServerMessage, Start, VERSION};
use ironfield_protocol::replay::{Codec, Header, Replay};
use ironfield_protocol::turn::{Turn, TurnWriter};
use ironfield_protocol::{MatchSpec, TurnNumber, frame};
use serde_json::json;
use std::io::{Read, Write};
use std::net::TcpStream;

/// The turn of the vote. The match is made from a log that stops just before it, so that the next
/// vote, whose snapshot would hide a forgery, is two minutes away.
const VOTE_TURN: TurnNumber = 1200;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Attack {
    /// Two cheats vouch in time, and six honest seats only after the vote has closed.
    LateVotes,
    /// Two cheats outvote one honest seat, until an official removes one and replaces the other.
    Expelled,
    /// The true state is too large to vouch for, and two cheats of eight forge a small one.
    TooLarge,
}

struct Member {
    client: Client,
    world: Option<World>,
    /// A seat's world after `VOTE_TURN`, until it vouches.
    to_vouch_for: Option<World>,
    /// Whether it has had to give a snapshot up.
    is_misled: bool,
}

impl Member {
    fn join(pass: &Pass) -> Member {
        let client = Client::connect(pass.clone(), Options::default()).unwrap();
        Member { client, world: None, to_vouch_for: None, is_misled: false }
    }

    fn play(&mut self) {
        while let Some(request) = self.client.next_request() {
            match (request, &mut self.world) {
                (Request::Begin { spec }, world) => *world = Some(World::new(&spec)),
                (Request::Restore { state, .. }, world) => {
                    *world = World::decode(&state).ok();
                    self.client.restored(world.as_ref().map(World::hash));
                }
                (Request::Play(turn), Some(world)) => world.step(&turn.turn()),
                (Request::Save { turn: VOTE_TURN }, world) => self.to_vouch_for = world.clone(),
                (Request::Hash { turn }, Some(world)) => {
                    self.client.report(turn, world.hash());
                }
                (request, _) => panic!("{request:?} was not expected"),
            }
        }
        while let Some(notice) = self.client.next_notice() {
            self.is_misled |= matches!(notice, Notice::SnapshotRejected { .. });
        }
    }

    fn vouch_honestly(&mut self) {
        let world = self.to_vouch_for.take().unwrap();
        self.client.save(VOTE_TURN, world.hash(), world.encode());
    }

    fn forge(&mut self, attack: Attack) {
        let mut world = self.to_vouch_for.take().unwrap();
        let true_hash = world.hash();
        world.corrupt();
        let (hash, state) = match attack {
            Attack::TooLarge => (true_hash, b"forged".to_vec()),
            _ => (world.hash(), world.encode()),
        };
        let claim = claim(VOTE_TURN, hash, &state);
        self.client.with_session(|session, now| session.vouch(now, claim, state));
    }
}

/// Plays every member's game until `holds`.
fn play_until(what: &str, members: &mut [Member], mut holds: impl FnMut(&[Member]) -> bool) {
    until(what, || {
        members.iter_mut().for_each(Member::play);
        holds(members).then_some(())
    });
}

fn all_have_played(members: &[Member]) -> bool {
    members.iter().all(|member| member.client.played_turns() > VOTE_TURN + 1)
}

fn log_before_the_vote(spec: MatchSpec) -> Vec<u8> {
    let mut replay = Replay::new(Header { spec, ..Header::default() });
    for number in 0..VOTE_TURN - 1 {
        let mut bytes = Vec::new();
        TurnWriter::new(&mut bytes, number).finish(replay.link());
        replay.push(&bytes).unwrap();
    }
    replay.write(Codec::Plain)
}

fn withstand(attack: Attack, crowd: usize) {
    let lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let seats = if attack == Attack::Expelled { 3 } else { 8 };
    let spec = MatchSpec {
        seats: seats as u8,
        snapshot_every_turns: VOTE_TURN,
        snapshot_bytes_max: if attack == Attack::TooLarge { 100 } else { 1 << 20 },
        ..MatchSpec::default()
    };
    let created: Created =
        api.send("POST /v1/matches/from-replay", None, log_before_the_vote(spec)).json();
    let id = created.status.id;
    let Passes { passes } = order(&api, id, "passes", json!({ "spectators": crowd }));
    let (early, late) = passes.split_at(crowd / 2);
    let winners = || api.status_once(id, |_| true).room.snapshots;

    let mut all: Vec<_> = created.passes.iter().map(Member::join).collect();
    play_until("the vote opens", &mut all, |all| all.iter().all(|it| it.to_vouch_for.is_some()));
    all[..2].iter_mut().for_each(|cheat| cheat.forge(attack));
    if attack != Attack::LateVotes {
        all[2..].iter_mut().for_each(Member::vouch_honestly);
    }
    play_until("it closes", &mut all, |all| all[2].client.played_turns() > VOTE_TURN + 35);
    let has_forgery_won = attack == Attack::Expelled;
    assert_eq!(winners() == [VOTE_TURN], has_forgery_won);
    all.extend(early.iter().map(Member::join));
    play_until("half of the crowd is in", &mut all, all_have_played);

    match attack {
        Attack::LateVotes => all[2..seats].iter_mut().for_each(Member::vouch_honestly),
        Attack::Expelled => {
            let _: MatchStatus = order(&api, id, "seats/0/remove", json!({}));
            let Reissued { pass, .. } = order(&api, id, "seats/1/reissue", json!({}));
            all[1] = Member::join(&pass);
            play_until("the substitute is in", &mut all, |all| all[1].to_vouch_for.is_some());
            all[1].vouch_honestly();
        }
        Attack::TooLarge => {}
    }
    let settled = all[2].client.played_turns() + 10;
    play_until("that is saved", &mut all, |all| all[2].client.played_turns() > settled);
    all.extend(late.iter().map(Member::join));
    play_until("the rest is in", &mut all, all_have_played);

    let was_misled = |it: &Member| it.is_misled == has_forgery_won;
    play_until("the forgery is given up", &mut all, |all| {
        all[seats..][..early.len()].iter().all(was_misled)
    });

    all[..seats].iter_mut().for_each(|player| player.client.finish());
    play_until("all have played the last turn", &mut all, |all| {
        all.iter().all(|it| it.client.is_over())
    });
    let (players_hash, spectators) = (all[2].client.final_hash(), &all[seats..]);
    assert!(players_hash.is_some());
    let astray = spectators.iter().filter(|it| it.client.final_hash() != players_hash);
    assert_eq!(astray.count(), 0, "{attack:?}");
    assert!(!spectators[early.len()..].iter().any(|it| it.is_misled), "{attack:?}");
}

#[test]
fn spectators_who_join_during_an_attack_on_snapshots_reach_the_players_hash() {
    let crowd = std::env::var("IRONFIELD_CROWD").map_or(20, |count| count.parse().unwrap());
    std::thread::scope(|threads| {
        for attack in [Attack::LateVotes, Attack::Expelled, Attack::TooLarge] {
            threads.spawn(move || withstand(attack, crowd));
        }
    });
}

/// One connection of a spectator that knows nothing of `Loaded`.
struct OlderClient {
    socket: TcpStream,
    unread: Vec<u8>,
    has_snapshot: bool,
    next: TurnNumber,
    bye: Option<CloseReason>,
}

impl OlderClient {
    fn join(pass: &Pass, node: u32, start: Start) -> OlderClient {
        let edge = pass.edges.iter().find(|edge| edge.node.0 == node).unwrap();
        let mut socket = TcpStream::connect(edge.tcp.as_ref().unwrap()).unwrap();
        let (mut hello, ticket) = (Vec::new(), &pass.ticket);
        frame::put(&mut hello, &ClientMessage::Hello { version: VERSION, ticket, start });
        socket.write_all(&hello).unwrap();
        socket.set_nonblocking(true).unwrap();
        OlderClient { socket, unread: Vec::new(), has_snapshot: false, next: 0, bye: None }
    }

    fn read(&mut self) -> &OlderClient {
        _ = self.socket.read_to_end(&mut self.unread);
        let mut rest = &self.unread[..];
        while let Some(body) = frame::take(&mut rest, usize::MAX).unwrap() {
            match frame::decode(body).unwrap() {
                ServerMessage::Snapshot(_) => self.has_snapshot = true,
                ServerMessage::Turn(bytes) => self.next = Turn::parse(bytes).unwrap().number() + 1,
                ServerMessage::Bye { why, .. } => self.bye = Some(why),
                _ => {}
            }
        }
        self.unread = rest.to_vec();
        self
    }
}

/// The third seat never speaks of the vote's turn, so no flag can be raised.
#[test]
fn a_client_that_sends_no_loaded_is_stopped_though_no_seat_has_disputed_its_snapshot() {
    let mut lab = Lab::new(false).with_cell("");
    let spec = MatchSpec { seats: 3, snapshot_every_turns: VOTE_TURN, ..MatchSpec::default() };
    let created: Created =
        lab.api(1).send("POST /v1/matches/from-replay", None, log_before_the_vote(spec)).json();
    let id = created.status.id;
    let Passes { passes } = order(&lab.api(1), id, "passes", json!({ "spectators": 2 }));
    let mut all: Vec<_> = created.passes.iter().map(Member::join).collect();
    play_until("the vote opens", &mut all, |all| all.iter().all(|it| it.to_vouch_for.is_some()));
    all[..2].iter_mut().for_each(|cheat| cheat.forge(Attack::Expelled));
    play_until("it closes", &mut all, |all| all[2].client.played_turns() > VOTE_TURN + 35);

    let first = lab.api(1).status_once(id, |it| it.leader.is_some()).leader.unwrap().0;
    let (second, newest) = (first % 3 + 1, Start::Snapshot { before: TurnNumber::MAX });
    let mut misled = OlderClient::join(&passes[0], first, newest);
    play_until("the forgery is served", &mut all, |_| misled.read().next > 0);
    assert!(misled.has_snapshot);
    // Only the room's log can now say where that client came from.
    lab.kill(first);
    let _: MatchStatus = order(&lab.api(second), id, "seats/0/remove", json!({}));
    let join = |pass: usize, start| OlderClient::join(&passes[pass], second, start);
    let [mut misled, mut from_seed] = [0, 1].map(|pass| join(pass, Start::Turn(misled.next)));
    play_until("the misled one is stopped", &mut all, |_| misled.read().bye.is_some());
    assert_eq!(misled.bye, Some(CloseReason::Malformed));

    let mut afresh = join(0, newest);
    play_until("it has joined afresh", &mut all, |_| afresh.read().next > misled.next);
    assert!(!afresh.has_snapshot);
    let (mut resumed, later) = (join(0, Start::Turn(afresh.next)), afresh.next + 45);
    play_until("both play on", &mut all, |_| {
        resumed.read().next.min(from_seed.read().next) > later
    });
    assert_eq!((resumed.bye, from_seed.bye), (None, None));
}
