//! Many real sessions on one thread, for `scripts/audience`: `audience TRUST_PEM SECONDS COPIES SOURCE < PASSES`.
//!
//! Each pass is used COPIES times, from the loopback address SOURCE. They join over ten seconds. A player sends an
//! input in each turn, and a game's state is the link of its last turn. At the end it prints one line of JSON.

use ironfield_client::protocol::{Pass, StateHash, Time};
use ironfield_client::{Config, Dialer, Notice, Request, Session, Sockets, Transport, Trust};
use mio::{Events, Poll, Token};
use std::time::{Duration, Instant};

const JOINS_TAKE: Duration = Duration::from_secs(10);
const FRAME: Duration = Duration::from_millis(16);
const STATE_BYTES: usize = 300_000;

struct Member {
    session: Session,
    sockets: Sockets,
    due: Time,
    link: [u8; 8],
    began: Time,
    join: Option<Duration>,
    played_at: Option<Time>,
    longest_gap: Duration,
}

impl Member {
    fn run(&mut self, now: Time, dialer: &mut Dialer) {
        self.sockets.drive(now, &mut self.session, dialer);
        while let Some(request) = self.session.next_request(now) {
            self.carry_out(now, request);
        }
        while let Some(notice) = self.session.next_notice() {
            match notice {
                Notice::CaughtUp => _ = self.join.get_or_insert(now - self.began),
                Notice::Failed(_) | Notice::OutOfSync { .. } => panic!("{notice:?}"),
                _ => {}
            }
        }
        self.sockets.drive(now, &mut self.session, dialer);
        self.due = self.sockets.deadline(&self.session).min(self.session.next_request_at());
    }

    fn carry_out(&mut self, now: Time, request: Request) {
        let (session, hash) = (&mut self.session, StateHash(self.link));
        match request {
            Request::Restore { state, .. } => {
                session.restored(now, state.first_chunk().copied().map(StateHash));
            }
            Request::Play(saved) => {
                self.link = saved.turn().link().0;
                session.send(now, &[0; 20]).ok();
                self.longest_gap = self.longest_gap.max(now - self.played_at.unwrap_or(now));
                self.played_at = self.join.map(|_| now);
            }
            Request::Hash { turn } => session.report(now, turn, hash),
            Request::Save { turn } => {
                let mut state = vec![0; STATE_BYTES];
                fastrand::Rng::with_seed(turn.into()).fill(&mut state);
                state[..8].copy_from_slice(&self.link);
                session.save(now, turn, hash, state);
            }
            _ => {}
        }
    }
}

fn main() -> anyhow::Result<()> {
    let [_, trust, seconds, copies, source] = &Vec::from_iter(std::env::args())[..] else {
        anyhow::bail!("usage: audience TRUST_PEM SECONDS COPIES SOURCE < PASSES");
    };
    let passes: Vec<Pass> = serde_json::from_reader(std::io::stdin())?;
    let (count, lasts) = (passes.len() * copies.parse::<usize>()?, seconds.parse()?);
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(1024));
    let mut dialer = Dialer::new(poll.registry(), Transport::Auto, Trust::load(trust.as_ref())?)?;
    dialer.set_loopback_source(source.parse()?);

    let (started, mut members) = (Instant::now(), Vec::<Member>::new());
    let (now, mut frame_at) = (|| Time::ZERO + started.elapsed(), Time::ZERO);
    while started.elapsed().as_secs() < lasts {
        poll.poll(&mut events, Some(frame_at - now()))?;
        for event in &events {
            let member = &mut members[event.token().0 / Sockets::TOKENS];
            member.sockets.on_event(event);
            member.run(now(), &mut dialer);
        }
        if now() < frame_at {
            continue;
        }
        let joined = (started.elapsed().div_duration_f64(JOINS_TAKE) * count as f64).ceil();
        for at in members.len()..count.min(joined as usize) {
            let session = Session::new(now(), passes[at % passes.len()].clone(), Config::default());
            let (sockets, began) = (Sockets::new(Token(at * Sockets::TOKENS)), now());
            let (due, link, join, played_at, longest_gap) = Default::default();
            members.push(Member {
                session,
                sockets,
                due,
                link,
                began,
                join,
                played_at,
                longest_gap,
            });
        }
        let frame = now();
        members.iter_mut().filter(|it| it.due <= frame).for_each(|it| it.run(now(), &mut dialer));
        frame_at = frame + FRAME;
    }
    let joins = Vec::from_iter(members.iter().filter_map(|it| Some(it.join?.as_millis())));
    let gaps = Vec::from_iter(members.iter().map(|it| it.longest_gap.as_millis()));
    let played = Vec::from_iter(members.iter().map(|it| it.session.played_turns()));
    println!("{}", serde_json::json!({ "joins_ms": joins, "gaps_ms": gaps, "played": played }));
    Ok(())
}
