//! A host's whole copy of a step that is to be kept, so that later steps may [overtake](crate::job_state::JobState::overtaken) it.
//!
//! Its slices have keys of their own, and so outlast the snapshot that they were copied for, and that snapshot's leader.

use crate::Step;
use crate::commit::CommitRecord;
use crate::host::{Action, Context, Source};
use crate::kept::WholeCopyId;
use crate::local::Copied;
use crate::message::{Order, WholeCopyOrder};
use crate::piece::PieceKey;
use crate::saved::Manifest;

#[derive(Clone, Debug)]
pub struct WholeCopy {
    /// Its hash is that of the slices so far.
    id: WholeCopyId,
    copied: Copied,
}

impl WholeCopy {
    fn origin(&self) -> u64 {
        !self.id.snapshot
    }

    fn key(&self, index: u32) -> PieceKey {
        Manifest::slice_key(self.id.step, self.origin(), index)
    }

    /// `None` while a slice is missing.
    pub fn id(&self) -> Option<WholeCopyId> {
        (self.copied.slices.len() == self.id.count as usize).then_some(self.id)
    }
}

/// A worker has copied these slices of a whole copy, each to its source. This replaces the sources.
pub fn handle_copied(cx: &mut Context, order: &Order, copied: &Copied, sources: &mut [Source]) {
    let Order { step, snapshot, count, .. } = *order;
    release_if(cx, |_, whole| whole.id.snapshot != snapshot);
    let whole = cx.whole_copy.get_or_insert_with(|| WholeCopy {
        id: WholeCopyId { step, snapshot, count, state_hash: 0 },
        copied: Copied { slices: Vec::new(), ..*copied },
    });
    for (slice, source) in copied.slices.iter().zip(sources) {
        whole.copied.slices.push(*slice);
        whole.id.state_hash = whole.id.state_hash.wrapping_add(slice.blocks);
        let key = whole.key(slice.index);
        cx.out.push_back(Action::KeepSlice(key, std::mem::replace(source, Source::Kept(key))));
    }
}

/// The slices that this order asks of the whole copy, with their sources.
pub fn ordered_slices(cx: &Context, order: &Order) -> Option<(Copied, Vec<Source>)> {
    let Some(WholeCopyOrder::Save(id)) = order.whole_copy else { return None };
    let whole = cx.whole_copy.as_ref().filter(|whole| whole.id() == Some(id))?;
    let mut copied = whole.copied.clone();
    copied.slices.retain(|slice| order.slices.contains(&slice.index));
    let sources = copied.slices.iter().map(|slice| Source::Kept(whole.key(slice.index))).collect();
    Some((copied, sources))
}

/// The overtaken step, if this host has no whole copy of it.
pub fn lacked_step(cx: &Context) -> Option<Step> {
    let step = cx.job.overtaken()?;
    let own = cx.whole_copy.as_ref().and_then(WholeCopy::id);
    own.is_none_or(|own| !own.is_result_of(&cx.job, step)).then_some(step)
}

/// Releases the copy once its step is given up, or a committed record no longer waits for its snapshot.
pub fn release_unneeded(cx: &mut Context) {
    release_if(cx, |cx, whole| {
        let step = whole.id.step;
        let awaits_it = |record: &CommitRecord| record.step <= step && record.kept.lacks(step);
        step > cx.job.agreed || !(awaits_it(&cx.job.commit) || awaits_it(&cx.committed))
    });
}

fn release_if(cx: &mut Context, is_unneeded: impl Fn(&Context, &WholeCopy) -> bool) {
    if let Some(whole) = cx.whole_copy.as_ref().filter(|whole| is_unneeded(cx, whole)) {
        cx.out.push_back(Action::ReleaseSlices(whole.origin()));
        cx.whole_copy = None;
    }
}
