//! The copies that docs/promises.md promises to a job without a store, counted on the disks themselves.
//!
//! A blackout with fewer than k lost disks is survived only if every piece has that many copies, and if the commit
//! record has enough witnesses. Both are owed only as far as there are hosts. The oracle counts a host once no fault has
//! touched it for a while, whether it is a member or a spare. A disk that is only late is no such fault.

use std::collections::BTreeSet;
use std::time::Duration;

use instep_protocol::commit::CommitRecord;
use instep_protocol::lineage::Ballot;
use instep_protocol::piece::PieceKey;
use instep_protocol::saved::Manifest;
use instep_protocol::{DiskId, HostId, Time};
use rustc_hash::FxHashMap;

use super::{Violation, demand};
use crate::agent::Agent;
use crate::cluster::Cluster;
use crate::ledger::LedgerId;
use crate::world::{World, ms};

/// A host counts this long after the last fault that touched it, or its way to the leader.
const RECOVERED: Duration = ms(2_500);
/// It must also have followed the leader for this long, which covers its first message and a record on its way.
const INTRODUCED: Duration = ms(300);
/// A job that makes steps and has no fault replaces a lost copy within this long.
const REPLACED_WITHIN: Duration = ms(3_000);
/// It gets one more millisecond for every so many bytes of its state, which a host may have to copy.
const COPIED_PER_MS: u64 = 500_000;

/// What a commit record has made the job rely on.
struct Reliance {
    at: Time,
    ballot: Ballot,
    /// The new piece with the fewest copies, and the disks that had synced it.
    piece: PieceKey,
    disks: BTreeSet<DiskId>,
    witnesses: usize,
}

/// The evidence on copies.
#[derive(Default)]
pub struct Copies {
    /// Every disk that has synced each piece. A copy that a fault has taken since is not the job's fault.
    synced: FxHashMap<PieceKey, BTreeSet<DiskId>>,
    /// They are judged at the next inspection.
    unjudged: Vec<Reliance>,
    /// Since when a job that is left alone has lacked a copy.
    lacking_since: Option<Time>,
}

impl Copies {
    pub fn syncs(&mut self, disk: DiskId, pieces: impl Iterator<Item = PieceKey>) {
        for piece in pieces {
            self.synced.entry(piece).or_default().insert(disk);
        }
    }

    /// Whether two disks have synced this piece.
    pub fn has_had_two(&self, piece: PieceKey) -> bool {
        self.synced.get(&piece).is_some_and(|disks| disks.len() > 1)
    }
}

/// Whether a record names another snapshot, or the same one with other copies. To admit that a copy is lost is neither.
fn is_news(old: &Manifest, new: &Manifest) -> bool {
    let mut marked = old.clone();
    for (was, is) in marked.replicas.iter_mut().flatten().zip(new.replicas.iter().flatten()) {
        if *is == HostId::lost(was.disk) {
            *was = *is;
        }
    }
    marked != *new
}

impl World {
    /// The fleet's ledger takes a commit record that follows `before` in its term.
    pub fn note_copies(&mut self, before: &CommitRecord, record: &CommitRecord) {
        if record.store.is_some() || record.is_closing {
            return;
        }
        let snapshot = record.snapshot.iter().filter(|it| before.snapshot.as_ref().is_none_or(|old| is_news(old, it)));
        let segments = record.log.iter().rev().take_while(|segment| segment.last > before.step);
        let pieces = snapshot.flat_map(|it| it.locations()).chain(segments.flat_map(|it| it.locations()));
        let copies = &mut self.oracle.copies;
        let disks = |piece: PieceKey| (piece, copies.synced.get(&piece).cloned().unwrap_or_default());
        if let Some((piece, disks)) = pieces.map(|location| disks(location.key)).min_by_key(|(_, disks)| disks.len()) {
            let witnesses = record.quorums.witnesses.len();
            copies.unjudged.push(Reliance { at: self.now, ballot: record.ballot(), piece, disks, witnesses });
        }
    }
}

impl Cluster {
    /// The machines whose hosts follow this term, have workers, and have been left alone since well before `at`.
    fn sound_machines(&self, ballot: Ballot, at: Time) -> Vec<usize> {
        let world = &self.world;
        let is_sound = |machine: &usize| {
            let node = world.machines[*machine];
            let agent = node.process.and_then(|pid| self.agents[pid].as_ref());
            let follows =
                |agent: &Agent| agent.host.record().commit.ballot() == ballot && agent.follows_since + INTRODUCED < at;
            node.troubled_until.max(world.unsettled_until) + RECOVERED < at
                && agent.is_some_and(|agent| agent.is_staying() && follows(agent))
        };
        world.fleet().filter(is_sound).collect()
    }

    /// Steps are committed, and snapshots replaced, only with all the copies that the hosts can keep.
    pub fn check_new_copies(&mut self) -> Result<(), Violation> {
        let copies = self.world.scenario.copies as usize;
        for Reliance { at, ballot, piece, disks, witnesses } in std::mem::take(&mut self.world.oracle.copies.unjudged) {
            let sound = self.sound_machines(ballot, at);
            self.world.tally.add("commit records whose copies were counted", u64::from(sound.len() > 1));
            let is_everywhere = sound.iter().all(|machine| disks.contains(&self.world.storage.disks[*machine].id));
            let (PieceKey { kind, index, step, .. }, have, hosts) = (piece, disks.len(), sound.len());
            demand!(
                have >= copies || is_everywhere,
                Saved,
                "{kind:?} {index} of step {step} is committed with {have} of {copies} copies, among {hosts} sound hosts"
            );
            let k = |hosts: usize| copies.min(hosts.div_ceil(2));
            demand!(
                k(witnesses) >= k(hosts),
                Saved as Hang,
                "step {step} has {witnesses} witnesses among {hosts} hosts"
            );
        }
        Ok(())
    }

    /// Whether every piece that is needed has all of its copies. `is_steady` says that faults are over and steps are
    /// made, so that any that are missing must soon be replaced.
    pub fn check_lost_copies(&mut self, is_steady: bool) -> Result<bool, Violation> {
        let world = &self.world;
        let record = &world.ledgers[LedgerId::FLEET.0].state.commit;
        let is_running = |machine: &usize| {
            let agent = world.machines[*machine].process.and_then(|pid| self.agents[pid].as_ref());
            agent.is_some_and(|agent| agent.is_staying())
        };
        let disks = Vec::from_iter(world.fleet().filter(is_running).map(|machine| &world.storage.disks[machine]));
        let wanted = disks.len().min(world.scenario.copies as usize);
        let copies = |key: &PieceKey| disks.iter().filter(|disk| disk.contents.pieces.contains_key(key)).count();
        let needed = (is_steady && record.store.is_none()).then(|| record.needed().map(|location| location.key));
        let lacking = needed.into_iter().flatten().find(|key| copies(key) < wanted);

        let copying = ms(world.scenario.words * world.scenario.word_bytes / COPIED_PER_MS);
        let (now, since) = (world.now, &mut self.world.oracle.copies.lacking_since);
        let Some(PieceKey { kind, index, step, .. }) = lacking else {
            *since = None;
            return Ok(true);
        };
        let in_time = now < *since.get_or_insert(now) + REPLACED_WITHIN + copying;
        demand!(in_time, Saved, "a lost copy of {kind:?} {index} of step {step} is not replaced");
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_change_of_a_snapshot_is_judged_except_the_mark_of_a_lost_copy() {
        let host = |disk| HostId { disk, boot: 0 };
        let snapshot = |id, hosts: &[HostId]| Manifest {
            id,
            replicas: vec![hosts.iter().copied().collect()],
            ..Manifest::default()
        };
        let old = snapshot(1, &[host(1), host(2)]);
        assert!(!is_news(&old, &old));
        assert!(!is_news(&old, &snapshot(1, &[host(1), HostId::lost(2)])));
        assert!(is_news(&old, &snapshot(2, &[host(1), HostId::lost(2)])));
        assert!(is_news(&old, &snapshot(1, &[host(3), HostId::lost(2)])));
        assert!(is_news(&old, &snapshot(1, &[host(1), HostId::lost(2), host(3)])));
        assert!(is_news(&old, &snapshot(1, &[host(1)])));
    }
}
