//! Scripts that nobody wrote. They expect nothing, except that both SDKs do the same.
//!
//! The two draw their random waits differently. So these have no standby, and enough edges that no
//! backoff is still running when its edge's turn comes again.

use crate::sdk::Sdk;
use crate::stage::Stage;
use fastrand::Rng;
use ironfield_protocol::client::Start;

const STEPS: usize = 60;

pub fn compare(one: &mut dyn Sdk, other: &mut dyn Sdk, seed: u64) -> Result<(), String> {
    let (mut one, mut other) = (Stage::new(one, seed), Stage::new(other, seed));
    let (mut rng, mut story) = (Rng::with_seed(seed), String::new());
    let role = if rng.u8(..5) == 0 { "spectator" } else { "player" };
    let mut steps = vec![format!("{role} edges abcdefghijklmnop"), "a opens".into()];
    // These ride on whichever message leaves next.
    steps.push("ignore stall, lag".into());
    steps.extend(vec!["match: turn".into(); rng.usize(..3) * 12]);
    for _ in 0..STEPS {
        for step in steps {
            let (done, others) = (perform(&mut one, &step), perform(&mut other, &step));
            story += &format!("\n{step}");
            if done != others {
                return Err(format!("seed {seed}:{story}\none did {done:?}\nthe other {others:?}"));
            }
            story.extend(done.iter().map(|it| format!(" > {it}")));
            // The two measure a path differently, so no connection may be slow to open.
            if one.edges.conns[1..].last().is_some_and(|conn| conn.unsent.is_some()) {
                break;
            }
        }
        steps = draw(&one, &mut rng).split("; ").map(String::from).collect();
    }
    Ok(())
}

/// Takes a step, lets a little time pass, and returns what the SDK has done.
fn perform(stage: &mut Stage, step: &str) -> Vec<String> {
    let mut left = if step.starts_with("match:") { 0 } else { 20 };
    match step.strip_prefix("wait ") {
        Some(ms) => left = crate::wire::number(ms),
        None => stage.step(step).unwrap(),
    }
    let mut done = Vec::new();
    while left > 0 {
        left -= stage.run(left);
        done.extend(stage.unexpected.drain(..));
    }
    done.sort_by_key(|it| it.split(' ').next().map(String::from));
    done
}

fn draw(stage: &Stage, rng: &mut Rng) -> String {
    let (conn, head) = (stage.edges.conns.last().unwrap(), stage.edges.game.log.len());
    let (edge, seq) = (conn.edge, rng.u8(1..6));
    // A turn whose hash is reported.
    let turn = rng.usize(..head.max(1)) / 10 * 10;
    if conn.unsent.is_some() {
        return format!("{edge} opens");
    }
    if let (Some(start), None) = (conn.start, conn.alive_at) {
        let has_snapshot =
            head > 0 && (matches!(start, Start::Snapshot { .. }) || rng.u8(..10) == 0);
        let start = match rng.u8(..if has_snapshot { 8 } else { 1 }) {
            0..3 => "turns 0..".into(),
            3 => format!("header {turn}"),
            _ => {
                let flaw = rng.choice(["", "", "", " hash 99", " vouched 99", " sent 99"]).unwrap();
                format!("snapshot {turn}{flaw}; {edge}: turns {turn}..")
            }
        };
        return format!("{edge}: welcome; {edge} idles; {edge}: {start}");
    }
    if conn.is_closed && rng.bool() {
        return "game: renew edges abcdefghijklmnop".into();
    }
    let hashes = [(); 3].map(|()| rng.choice([turn + 1, 99, 98]).unwrap().to_string()).join(" ");
    let (whom, choices) = match rng.u8(..20) {
        0..5 => (
            "game: ".into(),
            "send x|send x|send x|want_pause true|want_pause false|signal x|thaws".into(),
        ),
        5..7 => ("game: ".into(), "finish|finish_with won|leave|freezes".into()),
        7..9 => ("wait ".into(), "100|200|700|5000".into()),
        9..14 => (
            format!("{edge}: turn "),
            format!(
                "input {seq} x|input {seq} y|paused|resumed|started|snapshot_due|diverged {turn} hashes {hashes}"
            ),
        ),
        14 => (format!("{edge}: turn "), "left|assigned|left + assigned|ending|ended".into()),
        15 => return vec![format!("{edge}: turn"); rng.usize(1..40)].join("; "),
        16..18 => (
            format!("{edge}: "),
            format!(
                "receipt {seq}|refused {seq} window_full|refused {seq} out_of_order|leave_refused|\
                 withdrawn {turn}|departure {head}|upload_wanted {}|pong 1|chunk 3_bytes|chunk 30_bytes",
                head.saturating_sub(1)
            ),
        ),
        18 => {
            return format!(
                "match: turn {}; {edge} resets",
                rng.choice(["paused", "resumed", "left"]).unwrap()
            );
        }
        _ => (
            format!("{edge}: bye "),
            format!(
                "ended|ended cut off: {head} turns were kept|unreachable|unreachable turns lost: turn 0|\
                 malformed|bad_ticket|displaced superseded: by a later game"
            ),
        ),
    };
    let (whom, choices): (String, String) = (whom, choices);
    whom + rng.choice(Vec::from_iter(choices.split('|'))).unwrap()
}
