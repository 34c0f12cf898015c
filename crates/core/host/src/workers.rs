//! Sharing the work on rooms among threads.
//!
//! Most of a busy host's time goes into closing turns and applying them. That work reads what the host's replicas share,
//! and changes only its own group. So the groups that are due at one moment are divided into parts, which the driver may
//! run at once. The parts' frames are then queued in order, so the effects are the same whoever ran them.

use crate::context::Context;
use crate::outbox::EdgeFrames;

/// Threads that a driver lends to its core.
pub trait Workers: Send {
    /// Into how many parts to divide the work of about this many turns.
    fn parts_for(&self, turns: usize) -> usize;

    /// Calls each of `parts` once, on any thread and in any order, and returns when all have ended.
    fn run(&self, parts: &mut [&mut (dyn FnMut() + Send)]);
}

/// What a part has produced.
#[derive(Default)]
pub struct Output {
    pub frames: EdgeFrames,
    pub turns_saved: u64,
    pub divergences: u64,
}

/// Does `work` on each of `items`, which have about this many `turns` together.
pub fn share<T: Send>(
    workers: Option<&dyn Workers>,
    (items, turns): (&mut [T], usize),
    cx: &mut Context,
    work: impl Fn(&mut T, &Context, &mut Output) + Sync,
) {
    let do_part = |part: &mut [T], cx: &Context, output: &mut Output| {
        cx.formats.in_use.scope(|| part.iter_mut().for_each(|item| work(item, cx, output)));
    };
    let count = workers.map_or(1, |workers| workers.parts_for(turns).min(items.len()));
    let Some(workers) = workers.filter(|_| count > 1) else {
        let mut output = Output::default();
        do_part(items, cx, &mut output);
        return take(output, cx);
    };
    cov_mark::hit!(rooms_shared_among_workers);
    let len = items.len().div_ceil(count);
    let mut outputs = Vec::from_iter(items.chunks(len).map(|_| Output::default()));
    let (shared, do_part) = (&*cx, &do_part);
    let parts = items.chunks_mut(len).zip(&mut outputs);
    let mut parts = Vec::from_iter(parts.map(|(part, out)| move || do_part(part, shared, out)));
    workers.run(&mut Vec::from_iter(parts.iter_mut().map(|it| it as &mut (dyn FnMut() + Send))));
    outputs.into_iter().for_each(|output| take(output, cx));
}

fn take(output: Output, cx: &mut Context) {
    cx.out.append(output.frames);
    cx.stats.turns_saved += output.turns_saved;
    cx.stats.divergences += output.divergences;
}
