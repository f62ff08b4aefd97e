//! Which hash the newest step's result is known to have.

use super::result_hash::ResultHashes;
use crate::audit::Audit;
use crate::coordinator::Context;
use crate::coordinator::durability::{ReportedHashes, Snapshots};

/// The hash of the state on which the members have agreed in the open attempt, and the reports that add up to it.
#[derive(Clone, Copy, Debug)]
pub struct AgreedHash<'a> {
    pub hash: u64,
    pub audit: &'a Audit,
}

/// The members' hash of the newest step's result, from their reports or from the open attempt.
pub fn newest_hash(
    cx: &Context,
    result_hashes: &mut ResultHashes,
    agreed: Option<AgreedHash>,
    snapshots: &Snapshots,
) -> Option<u64> {
    let agreed = agreed.filter(|agreed| agreed.audit.is_backed(&cx.job, agreed.hash));
    let agreed = agreed.filter(|agreed| result_hashes.sole_voter(cx, agreed.audit).is_none()).map(|agreed| agreed.hash);
    let known = result_hashes.known(cx).or(agreed);
    // A survivor that is believed may be lost while its snapshot is withheld, and the attempt that proved it ends then.
    let is_believed = result_hashes.is_unchecked(&cx.job) && !result_hashes.is_contested(&cx.job);
    let saved = snapshots.saved().filter(|it| is_believed && it.step == cx.job.agreed);
    known.or(saved.filter(|_| cx.job.veteran_count() == 0).map(|it| it.state_hash))
}
