//! Cheats forge a snapshot on real processes, while a crowd joins with the SDK. Every spectator must
//! reach the players' hash, whether it joined before the forgery was overturned or after.

use crate::lab::{Lab, until};
use crate::season::order;
use ironfield_client::{Client, Notice, Options, Request, claim};
use ironfield_demo_game::World;
use ironfield_protocol::api::{Created, MatchStatus, Pass, Passes, Reissued};
use ironfield_protocol::replay::{Codec, Header, Replay};
use ironfield_protocol::turn::TurnWriter;
use ironfield_protocol::{MatchSpec, TurnNumber};
use serde_json::json;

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
                // Nobody vouches when a flag asks for a snapshot, since that too would hide a forgery.
                (Request::Hash { turn } | Request::Save { turn }, Some(world)) => {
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
