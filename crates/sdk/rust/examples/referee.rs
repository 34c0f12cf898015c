//! A referee for the guide's tug of war. It follows each cell's results feed, and rules on every
//! ranked match.
//!
//! It reads `IRONFIELD_URL` and `IRONFIELD_KEY`, and `IRONFIELD_TRUST` if the cluster has its own
//! `trust.pem`. `docs/backend/disputes.md` explains what it does.

#[expect(dead_code, reason = "only the game's rules are needed")]
#[path = "first_match.rs"]
pub mod first_match;

use first_match::Tug;
use ironfield_client::protocol::replay::{BODY_BYTES_MAX, Replay};
use ironfield_client::protocol::turn::{EndReason, Event};
use ironfield_client::protocol::{Agreement, CutOff, MatchId, MatchResult, Outcome, Seat};
use ironfield_client::{Trust, adjudicate};
use serde_json::Value;
use std::collections::BTreeMap;
use std::error::Error;
use std::time::Duration;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

pub struct Referee {
    http: reqwest::blocking::Client,
    url: String,
    key: String,
    /// A real referee saves these four in its database, in one transaction.
    cursors: BTreeMap<u16, String>,
    pub rulings: BTreeMap<MatchId, String>,
    /// The matches that were cut off and have no result, for the league to resume.
    pub cut_offs: BTreeMap<MatchId, CutOff>,
    /// The matches whose replay cannot be had yet. This key gets a fork's only once its ancestors have ended.
    withheld: BTreeMap<MatchId, MatchResult>,
}

impl Referee {
    pub fn new(url: &str, key: &str, trust: &Trust) -> Result<Referee> {
        let http = reqwest::blocking::Client::builder();
        let http = http.tls_backend_preconfigured((*trust.tls()).clone()).build()?;
        let (url, key) = (url.into(), key.into());
        let (cursors, rulings, cut_offs, withheld) = Default::default();
        Ok(Referee { http, url, key, cursors, rulings, cut_offs, withheld })
    }

    /// Rules on the next page of each cell's feed. After an error, the next call reads that page again.
    /// A cell that is down holds up no other.
    pub fn read_feed(&mut self) -> Result<()> {
        let mut cluster: Value = self.get("/v1/cluster")?.json()?;
        let (mut outcome, mut earlier) = (Ok(()), self.withheld.clone());
        for cell in serde_json::from_value::<Vec<u16>>(cluster["cells"].take())? {
            outcome = outcome.and(self.read_page(cell));
        }
        earlier.retain(|id, _| self.withheld.contains_key(id));
        for (id, result) in earlier {
            outcome = outcome.and(self.settle(id, result, false));
        }
        outcome
    }

    fn read_page(&mut self, cell: u16) -> Result<()> {
        let cursor = self.cursors.get(&cell).map_or("", String::as_str);
        let page: Value =
            self.get(&format!("/v1/feed?cell={cell}&cursor={cursor}&cut_off=true"))?.json()?;
        let events = page["events"].as_array().ok_or("the feed has no events")?;
        for status in events.iter().filter_map(|event| event.get("status")) {
            let id = serde_json::from_value(status["id"].clone())?;
            let result: Option<MatchResult> = serde_json::from_value(status["result"].clone())?;
            // Only a ranked match names its players, though a seat may stay open. The feed may repeat an event.
            let ranked =
                result.filter(|result| result.seats.iter().any(|seat| seat.player.is_some()));
            if let Some(result) = ranked.filter(|_| !self.rulings.contains_key(&id)) {
                if let Some(cut_off) = serde_json::from_value(status["cut_off"].clone())? {
                    self.note_cut_off(id, &result, cut_off);
                    continue;
                }
                self.settle(id, result, status["turns_lost"] == true)?;
            }
        }
        self.cursors.insert(cell, page["cursor"].as_str().ok_or("the feed has no cursor")?.into());
        Ok(())
    }

    fn settle(&mut self, id: MatchId, result: MatchResult, turns_lost: bool) -> Result<()> {
        if let Some(ruling) = self.rule(id, &result, turns_lost)? {
            println!("{id}: {ruling}");
            self.rulings.insert(id, ruling);
            self.withheld.remove(&id);
        } else {
            self.withheld.insert(id, result);
        }
        self.cut_offs.remove(&id);
        Ok(())
    }

    /// A cut-off is no ruling, since a result or a longer cut-off may still come and outrank it.
    fn note_cut_off(&mut self, id: MatchId, result: &MatchResult, cut_off: CutOff) {
        if self.cut_offs.get(&id).is_none_or(|known| known.turns < cut_off.turns) {
            let name = |seat: &Seat| result.seats[seat.index()].player.clone().unwrap_or_default();
            let [ahead, confirming] =
                [&cut_off.ahead, &cut_off.confirming].map(|it| Vec::from_iter(it.iter().map(name)));
            let claims = format!("claimed more: {ahead:?}, confirmed: {confirming:?}");
            println!("{id}: cut off after {} turns, so resume it; {claims}", cut_off.turns);
            self.cut_offs.insert(id, cut_off);
        }
    }

    fn rule(&self, id: MatchId, result: &MatchResult, turns_lost: bool) -> Result<Option<String>> {
        let name = |seat: usize| result.seats[seat].player.clone().unwrap_or_default();
        let names = |seats: Vec<usize>| seats.into_iter().map(name).collect::<Vec<_>>();
        let text = |outcome: Option<&Outcome>| {
            outcome.map_or("undecided".into(), |it| String::from_utf8_lossy(&it.0).into_owned())
        };
        Ok(Some(match result.agreement {
            Some(Agreement::Agreed) => {
                format!(
                    "{}, as agreed",
                    text(result.seats.iter().find_map(|it| it.outcome.as_ref()))
                )
            }
            _ if turns_lost => "void, since the replay is lost".into(),
            // The seats disagree, or too few have spoken. Only the game itself can say who won.
            _ => {
                let file = match self.get(&format!("/v1/matches/{id}/replay?version=2")) {
                    // None of these may hold up the rest of the feed.
                    Err(error) if error.status().is_some_and(|it| it == 404) => {
                        return Ok(Some("void, since the replay is gone".into()));
                    }
                    Err(error) if error.status().is_some_and(|it| it == 409 || it == 503) => {
                        return Ok(None);
                    }
                    answer => answer?.bytes()?,
                };
                let replay = Replay::read(&file, BODY_BYTES_MAX)?;
                if was_cancelled(&replay) {
                    return Ok(Some("void, since it was cancelled before it started".into()));
                }
                let ruling = match adjudicate(&replay, Tug::outcome) {
                    Ok(ruling) => ruling,
                    // Trying again cannot help, and would hold up the rest of the feed.
                    Err(why) => return Ok(Some(format!("for an official to decide, since {why}"))),
                };
                let [honest, mut dishonest, mut forfeits] =
                    [ruling.honest, ruling.dishonest, ruling.forfeits]
                        .map(|seats| names(seats.iter().map(|seat| seat.index()).collect()));
                for former in ruling.former_occupants {
                    dishonest.extend(former.player.clone().filter(|_| former.dishonest));
                    forfeits.extend(former.player.filter(|_| former.forfeits));
                }
                // The forfeits stand, or a cheat could stop one resumed match after another.
                if let Some(turns) = ruling.resume_from {
                    let resume = format!("resume it from its replay, with turns={turns}");
                    return Ok(Some(format!("no result; {resume}; forfeited by {forfeits:?}")));
                }
                let outcome = text(ruling.outcome.as_ref());
                let conduct = format!("honest: {honest:?}, dishonest: {dishonest:?}");
                format!("{outcome}, by replay; {conduct}; forfeited by {forfeits:?}")
            }
        }))
    }

    fn get(&self, path: &str) -> reqwest::Result<reqwest::blocking::Response> {
        self.http
            .get(format!("{}{path}", self.url))
            .bearer_auth(&self.key)
            .send()?
            .error_for_status()
    }
}

/// Whether the backend ended the match while it was waiting for its players. Its no-shows still had time to come.
fn was_cancelled(replay: &Replay) -> bool {
    replay.turns().any(|turn| {
        turn.events().any(|it| matches!(it, Event::Started { .. }))
            && turn.events().any(|it| it == Event::Ending { reason: EndReason::Requested })
    })
}

fn main() -> Result<()> {
    let variable = |name| std::env::var(name).map_err(|_| format!("set {name}"));
    let trust = match std::env::var_os("IRONFIELD_TRUST") {
        Some(path) => Trust::load(path.as_ref())?,
        None => Trust::default(),
    };
    let mut referee =
        Referee::new(&variable("IRONFIELD_URL")?, &variable("IRONFIELD_KEY")?, &trust)?;
    loop {
        if let Err(error) = referee.read_feed() {
            eprintln!("{error}; trying again");
        }
        std::thread::sleep(Duration::from_secs(1));
    }
}
