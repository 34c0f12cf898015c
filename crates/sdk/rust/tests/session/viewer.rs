//! A viewer's session, and a cache that a test can make misbehave.

use crate::rig::pass;
use ironfield_client::{Config, Failure, Notice, Request, Session};
use ironfield_protocol::broadcast::{Chunk, File, Head, Offer, Stage, step};
use ironfield_protocol::client::SnapshotHeader;
use ironfield_protocol::turn::{Event, Turn, TurnWriter};
use ironfield_protocol::{Link, MatchSpec, PackedDigest, Pass, Time, frame};
use std::time::Duration;

const FRAME: Duration = Duration::from_millis(10);
/// The status of a response that never comes.
const SILENCE: u16 = 0;
const STATE: &[u8] = b"a world";

struct Viewing {
    session: Session,
    now: Time,
    spec: MatchSpec,
    log: Vec<Vec<u8>>,
    head: Head,
    offer: Option<Offer>,
    asked: Vec<String>,
    played: Vec<(Time, u32)>,
    notices: Vec<Notice>,
}

fn sealed(file: File, contents: &[u8]) -> Vec<u8> {
    [contents, &file.checksum(pass(None).match_id, contents)].concat()
}

impl Viewing {
    /// A match of 2,000 turns, of which the head names so many.
    fn new(turns: u32) -> Viewing {
        let spec = MatchSpec { spectator_delay_turns: 600, ..MatchSpec::default() };
        let (mut log, mut link) = (vec![Vec::new(); 2000], Link::genesis(&spec));
        for (number, bytes) in (0..).zip(&mut log) {
            let mut turn = TurnWriter::new(bytes, number);
            (number == 1999).then(|| turn.event(Event::Ended { hashes: vec![] }));
            link = turn.finish(link);
        }
        let caches = vec!["http://first".into(), "http://second".into()];
        let pass = Pass { edges: vec![], caches, ..pass(None) };
        let session = Session::new(Time::ZERO, pass, Config::default());
        let head = Head { turns, stage: Stage::Live, withdrawn: Some(vec![]) };
        let (now, offer, asked, played, notices) = Default::default();
        Viewing { session, now, spec, log, head, offer, asked, played, notices }
    }

    fn offer(&mut self, turn: u32) {
        let packed = lz4_flex::block::compress(STATE);
        let link = Turn::parse(&self.log[turn as usize]).unwrap().link();
        let claim = ironfield_client::claim(turn, 1.into(), STATE);
        let header = SnapshotHeader { claim, link, packed_len: packed.len() as u32 };
        self.offer = Some(Offer { header, name: PackedDigest::of(&packed) });
    }

    fn contents(&self, file: File) -> Vec<u8> {
        let mut out = Vec::new();
        match file {
            File::Head => frame::put_value(&mut out, &self.head),
            File::Offer => frame::put_value(&mut out, &self.offer),
            File::Spec => frame::put_value(&mut out, &self.spec),
            File::Turns(chunk) => (chunk.first..chunk.end())
                .for_each(|turn| frame::put_bytes(&mut out, &self.log[turn as usize])),
            File::Part { .. } => out = lz4_flex::block::compress(STATE),
        }
        out
    }

    fn run(&mut self, seconds: u32) {
        self.run_with(seconds, |it, file| (200, sealed(file, &it.contents(file))));
    }

    fn run_with(&mut self, seconds: u32, cache: impl Fn(&Viewing, File) -> (u16, Vec<u8>)) {
        for _ in 0..100 * seconds {
            self.now += FRAME;
            self.session.tick(self.now);
            if let Some(fetch) = self.session.next_fetch() {
                let file = File::named(fetch.url.rsplit('/').next().unwrap()).unwrap();
                self.asked.push(fetch.url);
                let (status, body) = cache(self, file);
                if status != SILENCE {
                    self.session.fetched(self.now, fetch.id, status, &body);
                }
            }
            while let Some(request) = self.session.next_request(self.now) {
                match request {
                    Request::Play(turn) => {
                        assert_eq!(turn.bytes(), self.log[turn.turn().number() as usize]);
                        self.played.push((self.now, turn.turn().number()));
                    }
                    Request::Restore { .. } => self.session.restored(self.now, Some(1.into())),
                    _ => {}
                }
            }
            self.notices.extend(std::iter::from_fn(|| self.session.next_notice()));
        }
    }

    /// Lets the match go on. The first cache answers as `first` says, if it says anything.
    fn play(&mut self, seconds: u32, first: impl Fn(File) -> Option<(u16, Vec<u8>)>) {
        for _ in 0..seconds {
            self.head.turns += u32::from(self.spec.turn_hz);
            self.run_with(1, |it, file| {
                let fault = first(file).filter(|_| it.is_at("first"));
                fault.unwrap_or_else(|| (200, sealed(file, &it.contents(file))))
            });
        }
    }

    fn is_at(&self, cache: &str) -> bool {
        self.asked.last().unwrap().starts_with(&format!("http://{cache}"))
    }

    fn was_even_from(&self, turn: u32) -> bool {
        let mut pairs = self.played.windows(2).filter(|pair| pair[0].1 >= turn).peekable();
        pairs.peek().is_some() && pairs.all(|pair| pair[1].0 - pair[0].0 == self.spec.period())
    }

    fn turns_behind(&self) -> u32 {
        self.head.turns - self.played.last().unwrap().1
    }

    fn has_played(&self, turns: std::ops::Range<u32>) -> bool {
        self.played.iter().map(|it| it.1).eq(turns)
    }
}

#[test]
fn turns_are_played_evenly_though_the_head_is_stale_and_the_end_lifts_the_delay() {
    let mut viewing = Viewing::new(0);
    for visible in (1000..1400).step_by(20) {
        viewing.head.turns = visible - visible % step(&viewing.spec);
        viewing.run(2);
    }
    (viewing.head.turns, viewing.head.stage) = (2000, Stage::Ended);
    viewing.run(70);
    assert!(viewing.has_played(0..2000) && viewing.notices.last() == Some(&Notice::Ended));
    let mut gaps = viewing.played[990..].windows(2).map(|pair| pair[1].0 - pair[0].0);
    assert!(gaps.all(|gap| gap == viewing.spec.period()));
    assert!(viewing.asked.len() < 90, "{}", viewing.asked.len());
}

#[test]
fn a_chunk_that_the_cache_keeps_wrong_is_fetched_in_halves() {
    const BAD: File = File::Turns(Chunk { first: 0, count: 64 });
    let spoilers: [fn(&Viewing) -> Vec<u8>; 5] = [
        |_| vec![],
        |it| sealed(BAD, &it.contents(BAD))[..100].into(),
        |it| sealed(File::Spec, &it.contents(File::Spec)),
        // These two have good checksums, so only the chain can tell.
        |it| sealed(BAD, &[&it.contents(BAD)[320..], &it.contents(BAD)[..320]].concat()),
        |it| sealed(BAD, &[&it.contents(BAD)[..639], &[0]].concat()),
    ];
    for spoil in spoilers {
        let mut viewing = Viewing::new(64);
        viewing.run_with(10, |it, file| {
            (200, if file == BAD { spoil(it) } else { sealed(file, &it.contents(file)) })
        });
        assert!(viewing.has_played(0..64), "{:?}", viewing.asked);
    }
}

#[test]
fn turns_of_another_history_are_never_played() {
    let mut viewing = Viewing::new(64);
    viewing.spec.seed += 1;
    viewing.run(10);
    assert!(viewing.played.is_empty());
    assert_eq!(viewing.notices.last(), Some(&Notice::Failed(Failure::BrokenChain { turn: 0 })));
}

#[test]
fn a_withdrawn_snapshot_is_given_up_and_a_stale_offer_does_not_bring_it_back() {
    let mut viewing = Viewing::new(128);
    viewing.offer(99);
    viewing.run(10);
    assert!(viewing.has_played(100..128));
    (viewing.head.turns, viewing.head.withdrawn) = (256, Some(vec![99]));
    viewing.run(2);
    viewing.head.withdrawn = Some(vec![]);
    viewing.run(5);
    assert!(viewing.has_played(100..128));
    assert!(viewing.notices.contains(&Notice::SnapshotRejected { turn: 99 }));
    viewing.offer(199);
    viewing.played.clear();
    viewing.run(15);
    assert!(viewing.has_played(200..256));
}

#[test]
fn a_viewer_that_was_away_until_the_archive_trusts_its_snapshot_no_longer() {
    let mut viewing = Viewing::new(128);
    viewing.offer(99);
    viewing.run(10);
    viewing.head = Head { turns: 2000, stage: Stage::Ended, withdrawn: None };
    viewing.played.clear();
    viewing.run(5);
    assert!(viewing.has_played(0..2000));
}

#[test]
fn a_viewer_tells_of_an_outage_moves_to_the_next_cache_and_leaves_at_once() {
    let mut viewing = Viewing::new(64);
    viewing.run(1);
    viewing.run_with(5, |_, _| (502, vec![]));
    assert_eq!(viewing.notices.last(), Some(&Notice::Interrupted));
    viewing.head.turns = 128;
    while viewing.session.received_turns() < 128 {
        viewing.run_with(1, |it, file| {
            let is_first = it.asked.last().unwrap().starts_with("http://first");
            (if is_first { 502 } else { 200 }, sealed(file, &it.contents(file)))
        });
        assert!(viewing.asked.len() < 50);
    }
    assert!(matches!(viewing.notices.last(), Some(Notice::Connected { again: true, .. })));
    viewing.session.leave(viewing.now);
    viewing.run(1);
    assert_eq!(viewing.notices.last(), Some(&Notice::Ended));
}

fn pass_for(caches: &[&str]) -> Pass {
    let caches = caches.iter().map(|it| format!("http://{it}")).collect();
    Pass { edges: vec![], caches, ..pass(None) }
}

#[test]
fn a_viewer_that_has_turns_which_its_ended_match_has_lost_is_told_of_the_split() {
    for turns in [86, 128] {
        let mut viewing = Viewing::new(128);
        viewing.run(10);
        (viewing.head.turns, viewing.head.stage) = (turns, Stage::Ended);
        viewing.run(2);
        assert_eq!(
            viewing.notices.last(),
            Some(&Notice::Failed(Failure::BrokenChain { turn: 128 }))
        );
    }
}

#[test]
fn a_viewer_leaves_a_cache_whose_head_is_stuck_but_stays_through_a_pause() {
    let mut viewing = Viewing::new(64);
    viewing.run(22);
    viewing.play(3, |_| None);
    assert!(viewing.is_at("first") && !viewing.notices.contains(&Notice::Interrupted));
    let stuck = sealed(File::Head, &viewing.contents(File::Head));
    viewing.play(20, |file| (file == File::Head).then(|| (200, stuck.clone())));
    assert!(viewing.turns_behind() < 70, "{}", viewing.turns_behind());
    viewing.play(130, |file| (file == File::Head).then(|| (200, stuck.clone())));
    assert!(viewing.was_even_from(300));
}

#[test]
fn a_first_cache_that_hangs_costs_one_freeze_and_is_used_again_once_it_works() {
    let mut viewing = Viewing::new(64);
    viewing.play(30, |_| Some((SILENCE, vec![])));
    viewing.session.renew(viewing.now, pass_for(&["first", "second"])).unwrap();
    viewing.play(130, |_| Some((SILENCE, vec![])));
    assert!(viewing.was_even_from(300));
    viewing.run(120);
    viewing.play(3, |_| None);
    assert!(viewing.is_at("first"));
}

#[test]
fn a_refusal_is_final_only_once_every_cache_has_given_it() {
    let mut viewing = Viewing::new(64);
    viewing.session =
        Session::new(Time::ZERO, pass_for(&["first", "second", "third"]), Config::default());
    viewing.run_with(15, |it, file| {
        (if it.is_at("third") { 200 } else { 403 }, sealed(file, &it.contents(file)))
    });
    assert!(viewing.has_played(0..64));
    viewing.run_with(15, |_, _| (403, vec![]));
    assert!(matches!(viewing.notices.last(), Some(Notice::Failed(_))));
}

#[test]
fn a_viewer_catches_up_after_its_snapshot_is_withdrawn() {
    let mut viewing = Viewing::new(200);
    viewing.offer(99);
    viewing.play(20, |_| None);
    (viewing.offer, viewing.head.withdrawn) = (None, Some(vec![99]));
    viewing.play(5, |_| None);
    assert!(viewing.notices.contains(&Notice::SnapshotRejected { turn: 99 }));
    assert!(viewing.turns_behind() < 70, "{}", viewing.turns_behind());
}

#[test]
fn the_delayed_turns_of_a_match_that_ends_in_a_pause_are_not_rushed() {
    let mut viewing = Viewing::new(1390);
    viewing.run(15);
    (viewing.head.turns, viewing.head.stage) = (2000, Stage::Ended);
    viewing.run(70);
    assert!(viewing.has_played(0..2000) && viewing.was_even_from(1390));
}

#[test]
fn a_viewer_keeps_to_its_snapshot_while_an_origin_fetches_it_and_leaves_one_that_is_gone() {
    for (status, first_turn) in [(503, 101), (404, 201)] {
        let mut viewing = Viewing::new(300);
        viewing.offer(100);
        let older = viewing.offer;
        viewing.offer(200);
        let failures = std::cell::Cell::new(0);
        viewing.run_with(10, |it, file| match file {
            File::Offer if failures.get() == 0 => {
                let mut contents = Vec::new();
                frame::put_value(&mut contents, &older);
                (200, sealed(file, &contents))
            }
            File::Part { .. } if failures.replace(failures.get() + 1) < 2 => (status, Vec::new()),
            _ => (200, sealed(file, &it.contents(file))),
        });
        assert_eq!(viewing.played[0].1, first_turn);
    }
}
