//! Turns the stall monitors' records into faults: the true times of those that were injected, and the
//! stalls and silences that nobody injected. `deploy/league/README.md` states the rule.

use super::record::{Record, Span, overlap};
use crate::placement::{Layout, host_of, machine_of};
use crate::report::results::{InjectedFault, Source};
use std::collections::BTreeMap;

/// How far from the injector's time a fault can really have begun.
const INJECTION_DELAY_MAX_MS: f64 = 60_000.0;
/// A shorter silence is never taken for an injected fault.
const INJECTED_SILENCE_MIN_MS: f64 = 1000.0;
/// An injected fault explains whatever begins this close to it, since peers notice at different
/// moments.
const EXPLAINED_MARGIN_MS: f64 = 500.0;

/// The records of a run's stall monitors, by machine.
pub struct Testimony {
    pub layout: Layout,
    pub records: BTreeMap<u32, Record>,
}

/// A stall or a silence, or several that have one cause.
struct Incident {
    kind: &'static str,
    /// The machine to blame, or the two ends of a path.
    ends: Vec<u32>,
    span: Span,
}

impl Testimony {
    /// Returns the records of the machines in a cell.
    pub fn of_cell(&self, cell: u32) -> impl Iterator<Item = (&u32, &Record)> {
        self.records.range(self.layout.members(cell, self.layout.shards))
    }

    /// Returns when the last of a machine's peers stopped hearing it for good, if any did.
    pub fn last_heard_ms(&self, machine: u32) -> Option<f64> {
        let silences = self.of_cell(self.layout.cell_of(machine)).flat_map(|it| &it.1.silences);
        let endless = silences.filter(|(peer, span)| *peer == machine && span.end.is_infinite());
        endless.map(|(_, span)| span.start).reduce(f64::max)
    }

    /// Gives each injected fault the times at which its machine's peers saw it, where most did.
    pub fn correct_times(&self, faults: &mut [InjectedFault]) {
        let seen: Vec<_> = faults.iter().map(|it| self.silence_of(it, faults)).collect();
        for (fault, span) in faults.iter_mut().zip(seen) {
            let Some(Span { start, end }) = span else { continue };
            fault.source = Source::Peers { injected_ms: fault.from_ms };
            fault.from_ms = start;
            // A stall monitor that came back does not prove that its host did, so "never" stands.
            fault.until_ms =
                fault.until_ms.map(|noted| if end.is_finite() { end } else { noted.max(start) });
        }
    }

    /// Returns the median of the silences that the peers of a fault's machine saw.
    fn silence_of(&self, fault: &InjectedFault, all: &[InjectedFault]) -> Option<Span> {
        let &[host] = &fault.nodes[..] else { return None };
        let machine = machine_of(host);
        let distance = |it: &InjectedFault, span: &Span| (span.start - it.from_ms).abs();
        let could_be_it = |span: &&Span| {
            let mut rivals = all.iter().filter(|it| it.nodes == fault.nodes);
            span.end - span.start >= INJECTED_SILENCE_MIN_MS
                && distance(fault, span) <= INJECTION_DELAY_MAX_MS
                && rivals.all(|rival| distance(fault, span) <= distance(rival, span))
        };
        let nearest = |(_, record): (_, &Record)| {
            let its = record.silences.iter().filter(|it| it.0 == machine).map(|it| &it.1);
            let its = its.filter(could_be_it);
            its.min_by(|a, b| distance(fault, a).total_cmp(&distance(fault, b))).cloned()
        };
        let peers = || self.of_cell(self.layout.cell_of(machine)).filter(|it| *it.0 != machine);
        let seen: Vec<_> = peers().filter_map(nearest).collect();
        let median = |edge: fn(&Span) -> f64| {
            let mut edges: Vec<_> = seen.iter().map(edge).collect();
            edges.sort_by(f64::total_cmp);
            edges[edges.len() / 2]
        };
        (2 * seen.len() > peers().count()).then(|| median(|it| it.start)..median(|it| it.end))
    }

    /// Returns a fault for each stall and silence that none of `injected` explains, oldest first.
    /// `injector_err_ms` is the most by which the injector's own times can be wrong.
    pub fn faults(&self, injected: &[InjectedFault], injector_err_ms: f64) -> Vec<InjectedFault> {
        let explains = |fault: &InjectedFault, it: &Incident| {
            let margin = EXPLAINED_MARGIN_MS + fault.err_ms(injector_err_ms);
            let until_ms = fault.until_ms.unwrap_or(f64::INFINITY);
            it.ends.iter().any(|&end| fault.nodes.contains(&host_of(end)))
                && (fault.from_ms - margin..until_ms + margin).contains(&it.span.start)
        };
        let mut faults = Vec::new();
        for cell in 0..self.layout.cells {
            let mut joined: Vec<Incident> = Vec::new();
            let seen = self.incidents(cell);
            for incident in seen.filter(|it| !injected.iter().any(|fault| explains(fault, it))) {
                if !joined.iter_mut().any(|known| known.absorb(&incident)) {
                    joined.push(incident);
                }
            }
            faults.extend(joined.into_iter().map(Incident::into_fault));
        }
        faults.sort_by(|a, b| a.from_ms.total_cmp(&b.from_ms));
        faults
    }

    /// Returns a cell's stalls and then its silences, so that a silence finds the stall that caused
    /// it. A silence that never ended is left out, since a stall monitor that was stopped causes one too.
    fn incidents(&self, cell: u32) -> impl Iterator<Item = Incident> {
        let is_trusted = |machine| self.records.get(&machine).is_none_or(|it| !it.was_ordinary);
        let stalls = self.of_cell(cell).flat_map(|(&machine, record)| {
            let spans = record.stalls.iter().cloned();
            spans.map(move |span| Incident { kind: "stall", ends: vec![machine], span })
        });
        let silences = self.of_cell(cell).flat_map(|(&machine, record)| {
            let ended = record.silences.iter().filter(|it| it.1.end.is_finite()).cloned();
            ended.map(move |(peer, span)| Incident {
                kind: "silence",
                ends: vec![machine.min(peer), machine.max(peer)],
                span,
            })
        });
        stalls.chain(silences).filter(move |it| it.ends.iter().copied().all(is_trusted))
    }
}

impl Incident {
    /// Joins an incident that overlaps this one and shares a machine with it, and blames what they
    /// share. So a machine that several peers miss has one fault, and not one for each path.
    fn absorb(&mut self, other: &Incident) -> bool {
        let is_shared = |end: &u32| other.ends.contains(end);
        let is_same = overlap(&self.span, &other.span) && self.ends.iter().any(is_shared);
        if is_same {
            self.ends.retain(is_shared);
            self.span = self.span.start.min(other.span.start)..self.span.end.max(other.span.end);
        }
        is_same
    }

    fn into_fault(self) -> InjectedFault {
        InjectedFault {
            kind: self.kind.into(),
            target: match self.ends[..] {
                [a, b] => format!("the path between machines {a} and {b}"),
                _ => format!("machine {}", self.ends[0]),
            },
            nodes: self.ends.into_iter().map(host_of).collect(),
            machines: 1,
            from_ms: self.span.start,
            until_ms: Some(self.span.end),
            certain_ms: None,
            counts_as_down: false,
            source: Source::Rule,
        }
    }
}
