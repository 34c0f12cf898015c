//! Sits on one hop of a running cell, and spoils the messages that the fuzzer picks.

use crate::Edit;
use arbitrary::Arbitrary;
use ironfield_protocol::frame;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hop {
    /// From one player only.
    ClientToEdge,
    EdgeToClient,
    EdgeToHost,
    HostToEdge,
    HostToHost,
    /// The records that a restarted host finds in its log.
    LogToHost,
}

/// Messages are picked by kind, or heartbeats would get all the attention. Kinds are numbered in
/// the order in which they first pass.
#[derive(Arbitrary, Debug)]
struct Plot {
    kind: u8,
    nth: u8,
    deed: Deed,
}

#[derive(Arbitrary, Debug)]
enum Deed {
    Spoil(Edit),
    /// A spoilt copy goes ahead of the real one.
    Forge(Edit),
    Drop,
    /// The last message of this kind goes again, ahead of it.
    Replay(u8),
}

const KINDS_MAX: u8 = 20;

/// A run is slow, so an input holds many plots. With a fixed size, changing one moves no other.
const PLOT_BYTES: usize = 24;

struct Kind {
    tag: [u8; 3],
    seen: usize,
    last: Vec<u8>,
}

pub struct Tamperer {
    hop: Hop,
    plots: Vec<Plot>,
    kinds: Vec<Kind>,
}

impl Tamperer {
    pub fn new(hop: Hop, input: &[u8]) -> Tamperer {
        let plot = |bytes| Plot::arbitrary_take_rest(arbitrary::Unstructured::new(bytes));
        Tamperer {
            hop,
            plots: input.chunks(PLOT_BYTES).flat_map(plot).collect(),
            kinds: Vec::new(),
        }
    }

    /// The bodies that arrive when `frames` are sent on `hop`.
    pub fn pass(&mut self, hop: Hop, frames: &[u8]) -> Vec<Vec<u8>> {
        let mut arriving = Vec::new();
        for body in frame::each(frames).map(|body| body.expect("a core writes whole frames")) {
            if hop == self.hop {
                self.tamper(body, &mut arriving);
            } else {
                arriving.push(body.to_vec());
            }
        }
        arriving
    }

    fn tamper(&mut self, body: &[u8], arriving: &mut Vec<Vec<u8>>) {
        // The variant, and the variants inside it, of each hop's nested messages.
        let tag = match (self.hop, body) {
            (Hop::ClientToEdge, [1, action, ..]) | (Hop::EdgeToHost, [0, _, _, action, ..]) => {
                [0, 1, *action]
            }
            (Hop::HostToHost, [0, _, _, _, _, _, _, 0, raft, ..]) => [0, 1, *raft],
            (Hop::HostToHost, [0, _, _, _, _, _, _, group, ..]) => [0, 2, *group],
            _ => [body[0], 0, 0],
        };
        let index = self.kinds.iter().position(|kind| kind.tag == tag).unwrap_or_else(|| {
            self.kinds.push(Kind { tag, seen: 0, last: Vec::new() });
            self.kinds.len() - 1
        });
        let seen = self.kinds[index].seen;
        // Most kinds pass only a few times, so low numbers are the likelier.
        let picks = |plot: &&Plot| {
            let nth = if plot.nth < 128 { plot.nth % 8 } else { plot.nth - 128 };
            usize::from(plot.kind % KINDS_MAX) == index && usize::from(nth) == seen
        };
        let mut message = Some(body.to_vec());
        for plot in self.plots.iter().filter(picks) {
            match &plot.deed {
                Deed::Spoil(edit) => message.iter_mut().for_each(|message| edit.apply(message)),
                Deed::Forge(edit) => {
                    arriving.push(body.to_vec());
                    arriving.last_mut().into_iter().for_each(|copy| edit.apply(copy));
                }
                Deed::Drop => message = None,
                Deed::Replay(kind) => {
                    arriving.push(self.kinds[usize::from(*kind) % self.kinds.len()].last.clone());
                }
            }
        }
        arriving.extend(message);
        self.kinds[index] = Kind { tag, seen: seen + 1, last: body.to_vec() };
    }
}
