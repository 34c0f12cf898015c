//! Everything that the seats have reported about one turn, and what follows from it.

use crate::record::ReportEntry;
use crate::seating::NewGames;
use crate::senders::Source;
use crate::vote_hashes::count;
use ironfield_protocol::format::OptionalSince;
use ironfield_protocol::turn::Divergence;
use ironfield_protocol::{PerSeat, Seat, SeatSet, StateHash, TurnNumber};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

pub(super) type Turns = RangeInclusive<TurnNumber>;
pub(super) type ReportsByTurn = BTreeMap<TurnNumber, TurnReports>;

/// While the seats agree, its size does not depend on their number.
#[derive(Debug, Default)]
pub(super) struct TurnReports {
    pub reporters: SeatSet,
    /// The hash that was reported first.
    hash: StateHash,
    dissent: Option<Box<Dissent>>,
}

#[derive(Debug, Default)]
struct Dissent {
    /// The reporters, grouped by their first hash.
    camps: Vec<(StateHash, SeatSet)>,
    /// Which of those each reporter is in.
    camp_of: PerSeat<u8>,
    /// The seats that reported two different hashes. Such a seat differs from every other, so a
    /// third hash adds nothing.
    equivocating: SeatSet,
    /// The second hash of one such seat, so that a flag always shows a difference.
    second: Option<(Seat, StateHash)>,
    /// The suspects of the flags raised for this turn so far.
    flagged: SeatSet,
    /// Whether one of those flags has left out a suspect of an earlier one.
    has_cleared: bool,
    /// Whether the last of them showed no majority. A scan does not return this: clients have long stopped waiting.
    was_tied: bool,
    /// The seats whose first hash came from a later occupant, and that occupant's place.
    successors: BTreeMap<Seat, u16>,
}

impl Dissent {
    fn note_flag(&mut self, suspects: SeatSet) {
        self.has_cleared |= !suspects.is_empty() && !suspects.covers(self.flagged);
        self.flagged = self.flagged | suspects;
    }
}

impl TurnReports {
    fn dissent(&mut self) -> &mut Dissent {
        let so_far = (!self.reporters.is_empty()).then_some((self.hash, self.reporters));
        let new = || Box::new(Dissent { camps: Vec::from_iter(so_far), ..Dissent::default() });
        self.dissent.get_or_insert_with(new)
    }

    /// A reporter's first hash, and the seats that share it.
    fn camp(&self, seat: Seat) -> (StateHash, SeatSet) {
        let camp = |it: &Dissent| it.camps[usize::from(it.camp_of[seat])];
        self.dissent.as_deref().map_or((self.hash, self.reporters), camp)
    }

    /// Who sent `hash`, if it is the seat's first.
    pub fn source(&self, seat: Seat, hash: StateHash) -> Option<Source> {
        let successor = self.dissent.as_ref().and_then(|it| it.successors.get(&seat));
        (self.reporters.contains(seat) && self.camp(seat).0 == hash)
            .then(|| successor.map_or(Source::Occupant, |&at| Source::Successor(at)))
    }

    fn equivocating(&self) -> SeatSet {
        self.dissent.as_ref().map_or(SeatSet::EMPTY, |it| it.equivocating)
    }

    /// Adds an entry, and returns whether it said anything new.
    pub fn add(&mut self, entry: ReportEntry) -> bool {
        match entry {
            ReportEntry::Report { seat, hash, .. } => return self.add_report(seat, hash),
            ReportEntry::BySuccessor { seat, occupancy, .. } => {
                if !self.reporters.contains(seat) {
                    self.dissent().successors.insert(seat, occupancy);
                }
            }
            ReportEntry::Flagged { suspects, .. } | ReportEntry::FlaggedWide { suspects, .. } => {
                self.dissent().note_flag(suspects);
                self.dissent().was_tied = suspects.covers(self.reporters);
            }
        }
        true
    }

    fn add_report(&mut self, seat: Seat, hash: StateHash) -> bool {
        if self.reporters.contains(seat) {
            let is_new = self.camp(seat).0 != hash && !self.equivocating().contains(seat);
            if is_new {
                let dissent = self.dissent();
                dissent.equivocating.insert(seat);
                dissent.second = Some((seat, hash));
            }
            return is_new;
        }
        if self.reporters.is_empty() {
            self.hash = hash;
        }
        if hash != self.hash || self.dissent.is_some() {
            let Dissent { camps, camp_of, .. } = self.dissent();
            camp_of[seat] = camps.iter().take_while(|(held, _)| *held != hash).count() as u8;
            count(camps, seat, hash);
        }
        self.reporters.insert(seat);
        true
    }

    /// Adds what was reported about the same turn after these reports were read from disk.
    pub fn merge(&mut self, newer: &TurnReports) {
        let earlier = self.reporters;
        newer.firsts().for_each(|(seat, hash)| _ = self.add_report(seat, hash));
        if let Some(newer) = &newer.dissent {
            let dissent = self.dissent();
            dissent.equivocating = dissent.equivocating | newer.equivocating;
            dissent.second = dissent.second.or(newer.second);
            dissent
                .successors
                .extend(newer.successors.iter().filter(|it| !earlier.contains(*it.0)));
            dissent.has_cleared |= newer.has_cleared;
            dissent.was_tied = newer.was_tied;
            dissent.note_flag(newer.flagged);
        }
    }

    fn firsts(&self) -> impl Iterator<Item = (Seat, StateHash)> {
        self.reporters.iter().map(|seat| (seat, self.camp(seat).0))
    }

    /// Whether any two of the reports differ.
    fn differs(&self) -> bool {
        self.dissent.as_ref().is_some_and(|it| it.camps.len() > 1 || !it.equivocating.is_empty())
    }

    /// The other reporters with which this one agrees here, and those from which it differs.
    fn friends_and_foes(&self, seat: Seat) -> (SeatSet, SeatSet) {
        let (others, unsteady) = (self.reporters - SeatSet::from_iter([seat]), self.equivocating());
        let camp = if unsteady.contains(seat) { SeatSet::EMPTY } else { self.camp(seat).1 };
        let friends = others & (camp - unsteady);
        (friends, others - friends)
    }

    fn minority(&self) -> Option<SeatSet> {
        let Some(dissent) = &self.dissent else { return Some(SeatSet::EMPTY) };
        let mut camps = dissent.camps.iter().map(|&(_, seats)| seats - dissent.equivocating);
        camps.find(|camp| 2 * camp.len() > self.reporters.len()).map(|camp| self.reporters - camp)
    }

    /// Whether no hash has a majority once the `silent` seats are counted too, but their reports could give one that.
    pub fn is_undecided(&self, silent: SeatSet) -> bool {
        let Some(dissent) = &self.dissent else { return false };
        let sizes = dissent.camps.iter().map(|&(_, seats)| (seats - dissent.equivocating).len());
        let (largest, voters) = (sizes.max().unwrap_or(0), (self.reporters | silent).len());
        2 * largest <= voters && 2 * (largest + (silent - self.reporters).len()) > voters
    }

    /// The seats that a flag would point at: the minority, or every reporter if there is no
    /// majority.
    pub fn suspects(&self) -> SeatSet {
        self.minority().unwrap_or(self.reporters)
    }

    pub fn is_flagged(&self) -> bool {
        self.dissent.as_ref().is_some_and(|it| !it.flagged.is_empty())
    }

    /// The suspects that no earlier flag for this turn has pointed at.
    pub fn new_suspects(&self) -> SeatSet {
        self.dissent.as_ref().map_or(SeatSet::EMPTY, |it| self.suspects() - it.flagged)
    }

    /// Whether a flag now would be the first to clear a seat, or would show a majority where the last showed none.
    /// That is how a late report breaks a tie, so that the odd seat reloads and the others are not alarmed.
    fn is_overturned(&self) -> bool {
        self.dissent.as_deref().is_some_and(|it| {
            !it.has_cleared && !self.suspects().covers(it.flagged)
                || it.was_tied && self.minority().is_some()
        })
    }

    /// Whether a flag now would point at a seat that no earlier one for this turn did, or overturn one.
    pub fn needs_a_flag(&self) -> bool {
        self.differs() && (!self.new_suspects().is_empty() || self.is_overturned())
    }

    /// The fewest seats whose hashes tell a client what all would: those that have yet to be shown as outvoted,
    /// and enough of the majority to outnumber them, even if a second hash is counted.
    pub fn essential_reporters(&self) -> SeatSet {
        let Some(minority) = self.minority() else { return self.reporters };
        let new = self.new_suspects();
        let mut shown = if new.is_empty() || self.is_overturned() { minority } else { new };
        self.dissent.iter().flat_map(|it| it.second).for_each(|(seat, _)| shown.insert(seat));
        shown | (self.reporters - minority).iter().take(shown.len() + 2).collect()
    }

    /// The flag for these reports, with the hashes of the `listed` seats.
    pub fn divergence(&self, turn: TurnNumber, listed: SeatSet) -> Divergence {
        let minority = self.minority().unwrap_or_default();
        // Clients count the hashes, so a seat that is outvoted already must not be against the others twice.
        let majority = (self.reporters - minority).iter().next().filter(|_| !minority.is_empty());
        let is_outvoted = |seat| majority.is_some_and(|it| self.camp(it).0 != self.camp(seat).0);
        let second = self.dissent.as_ref().and_then(|it| it.second);
        let firsts = self.firsts().filter(|&(seat, _)| listed.contains(seat));
        let hashes = firsts.chain(second.filter(|&(seat, _)| !is_outvoted(seat))).collect();
        Divergence { turn, minority, hashes }
    }
}

/// A turn's reports as a scan returns them, perhaps from another host.
#[derive(Debug, Serialize, Deserialize)]
#[serde(rename = "TurnReports")]
pub(super) struct EachSeat {
    reporters: SeatSet,
    first: PerSeat<StateHash>,
    equivocating: SeatSet,
    second: Option<(Seat, StateHash)>,
    differs: bool,
    flagged: SeatSet,
    #[serde(default, with = "OptionalSince::<2>")]
    has_cleared: bool,
    #[serde(default, with = "OptionalSince::<4>")]
    successors: BTreeMap<Seat, u16>,
}

impl From<TurnReports> for EachSeat {
    fn from(reports: TurnReports) -> EachSeat {
        let (reporters, differs) = (reports.reporters, reports.differs());
        let mut first = PerSeat::default();
        reports.firsts().for_each(|(seat, hash)| first[seat] = hash);
        let Dissent { equivocating, second, flagged, has_cleared, successors, .. } =
            *reports.dissent.unwrap_or_default();
        EachSeat {
            reporters,
            first,
            equivocating,
            second,
            differs,
            flagged,
            has_cleared,
            successors,
        }
    }
}

impl From<EachSeat> for TurnReports {
    fn from(sent: EachSeat) -> TurnReports {
        let mut reports = TurnReports::default();
        sent.reporters.iter().for_each(|seat| _ = reports.add_report(seat, sent.first[seat]));
        if !(sent.equivocating | sent.flagged).is_empty() || !sent.successors.is_empty() {
            let dissent = reports.dissent();
            (dissent.equivocating, dissent.second) = (sent.equivocating, sent.second);
            (dissent.flagged, dissent.has_cleared) = (sent.flagged, sent.has_cleared);
            dissent.successors = sent.successors;
        }
        reports
    }
}

/// The turns that need a flag, among `turns` and the hash interval after them. The later turns are
/// included because a new report that agrees can cut one run of disagreement in two. `reports` must
/// be complete for one hash interval on either side.
pub(super) fn owed_flags(
    reports: &ReportsByTurn,
    new_games: &NewGames,
    turns: Turns,
    hash_every: TurnNumber,
) -> impl Iterator<Item = TurnNumber> {
    reports
        .range(*turns.start()..=turns.end() + hash_every)
        .filter(move |&(&turn, reported)| {
            reported.needs_a_flag() && begins_a_run(reports, new_games, turn, hash_every)
        })
        .map(|(&turn, _)| turn)
}

/// Whether two seats differ at `turn` that agreed when they were last compared. If that comparison
/// is missing they may have agreed in it, so the turn begins a run of disagreement then too. So it does if
/// that comparison was of a seat's earlier game.
fn begins_a_run(
    reports: &ReportsByTurn,
    new_games: &NewGames,
    turn: TurnNumber,
    hash_every: TurnNumber,
) -> bool {
    let reported = &reports[&turn];
    reported.reporters.iter().any(|seat| {
        let game_from = new_games.get(&seat).copied().filter(|&from| from <= turn).unwrap_or(0);
        let earlier = reports.range(turn.saturating_sub(hash_every).max(game_from)..turn).rev();
        let (_, mut new_foes) = reported.friends_and_foes(seat);
        for (_, earlier) in earlier.filter(|(_, it)| it.reporters.contains(seat)) {
            let (friends, foes) = earlier.friends_and_foes(seat);
            if !(new_foes & friends).is_empty() {
                return true;
            }
            new_foes = new_foes - foes;
        }
        !new_foes.is_empty()
    })
}
