//! Whom a cold leader must hear when its ledger has gone back and no store can say where the job stood.
//!
//! Any one member may have carried on by itself after the others dropped out, and only the lost entries and its own
//! disk would show that. So no majority will do, and an agent that stayed up may only have been cut off.

use std::collections::BTreeSet;

use crate::JobId;
use crate::message::Holdings;
use crate::record::Record;

/// What a wait says when nothing may be lost, but only an absent disk or an operator can end it.
pub const IF_GONE: &str = "If gone for good, see --accept-data-loss";

/// Whether anyone has seen an attempt that the ledger never opened. Hosts hear of an entry only once it is in there.
pub fn has_gone_back(ledger: &Record, known: &Record, answers: &[&Holdings], job: JobId) -> bool {
    let seals = answers.iter().flat_map(|held| &held.seals).filter(|seal| seal.job == job);
    let manifests = answers.iter().flat_map(|held| &held.manifests).filter(|manifest| manifest.job == job);
    let seals = seals.map(|seal| (seal.attempt, seal.step)).chain([(known.attempt, known.committed.next())]);
    let mut seen = seals.filter(|(attempt, _)| attempt.index >= ledger.floor);
    let mut saved = manifests.filter(|manifest| manifest.index >= ledger.floor);
    ledger.job.is_none()
        || saved.any(|manifest| manifest.step > ledger.committed)
        || seen.any(|(attempt, step)| {
            step > ledger.committed.next() || (attempt != ledger.attempt && attempt.index >= ledger.attempt.index)
        })
}

/// The disks of the newest membership that anything names.
pub fn last_members(known: &Record, answers: &[&Holdings], job: JobId) -> BTreeSet<u32> {
    let own = known.membership.disks();
    let seals = answers.iter().flat_map(|held| &held.seals).chain(&known.log).filter(|seal| seal.job == job);
    let manifests = answers.iter().flat_map(|held| &held.manifests).chain(&known.snapshot).filter(|it| it.job == job);
    // Each list with the step that those members were to compute, and the ledger's length then.
    let lists = seals
        .map(|seal| (seal.step, seal.attempt.index, &seal.disks))
        .chain(manifests.clone().map(|it| (it.step.next(), it.index, &it.disks)))
        .filter(|(_, index, _)| *index >= known.floor)
        .chain([(known.committed.next(), known.attempt.index, &own)]);
    if let Some((.., disks)) = lists.filter(|(.., disks)| !disks.is_empty()).max() {
        return disks.iter().copied().collect();
    }
    // The first snapshot is saved before there are members.
    let first = manifests.filter(|it| it.index >= known.floor).max_by_key(|it| it.index);
    first.iter().flat_map(|it| &it.slices).flat_map(|slice| &slice.keepers).map(|keeper| keeper.disk).collect()
}
