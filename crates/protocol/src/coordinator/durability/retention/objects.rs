//! Which objects are deleted from the store.

use std::collections::{BTreeMap, BTreeSet};

use super::wanted::InStore;
use crate::Step;
use crate::commit::CommitRecord;
use crate::piece::ObjectName;

/// What the leader knows about the objects in its store. Objects are told apart by the id of their segment, snapshot or
/// probe, and an id that has gone out of use never comes back. So each verdict holds even if we have been deposed.
#[derive(Debug)]
pub struct Retained<'a> {
    pub committed: &'a CommitRecord,
    /// See `wanted.rs`.
    pub wanted: BTreeMap<u64, InStore>,
    /// Given out by this leader. An owner doesn't show that, since leaders with different ledgers may have the same term.
    pub issued: BTreeSet<u64>,
    /// Replaced snapshots that no learner reads, although their steps are not released.
    pub skipped: BTreeSet<u64>,
    /// A learner needs what earlier leaders wrote from this step on. See `held_log.rs`.
    pub inherited_lease: Option<Step>,
    /// Room is short, and `wanted` is known to include the fallback.
    pub is_short_of_room: bool,
    /// This term has committed a snapshot.
    pub has_snapshot: bool,
    /// See `last_state.rs`.
    pub keeps_older_states: bool,
    /// Every witness of this term's fence follows us, so none has a later record that the store has lost.
    pub has_all_witnesses: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Class {
    /// Of another job, of a later term, or perhaps of another leader with our term.
    Foreign,
    Needed,
    Held,
    /// No record from the committed one on can name it.
    Released,
    /// The remains of a snapshot or segment that this leader gave up, or a probe that has been read.
    Abandoned,
    /// Of an earlier term, and named by no record that we know. A witness may know one.
    Unknown,
}

impl Retained<'_> {
    /// Whether the object is to be deleted now.
    pub fn lets_go(&self, object: &ObjectName) -> bool {
        match self.class(object) {
            Class::Foreign | Class::Needed => false,
            Class::Held | Class::Released | Class::Unknown if self.keeps_older_states => false,
            Class::Held => self.is_short_of_room,
            Class::Released => is_dropped(self.committed, object) || self.has_snapshot || self.is_short_of_room,
            Class::Abandoned => true,
            Class::Unknown => self.is_short_of_room && self.has_all_witnesses,
        }
    }

    /// Whether only an absent witness keeps the object from being deleted when room is short.
    pub fn awaits_witnesses(&self, object: &ObjectName) -> bool {
        !self.has_all_witnesses && self.class(object) == Class::Unknown
    }

    fn is_leased(&self, object: &ObjectName) -> bool {
        let committed = self.committed;
        let is_inherited = object.owner.generation == committed.id.generation && object.owner < committed.owner();
        is_inherited && self.inherited_lease.is_some_and(|lease| (lease..=committed.keep_from).contains(&object.step))
    }

    fn class(&self, object: &ObjectName) -> Class {
        let committed = self.committed;
        let is_before_snapshot = committed.snapshot.as_ref().is_some_and(|snapshot| object.step < snapshot.step);
        let wanted = self.wanted.get(&object.id).copied().unwrap_or(InStore::Never);
        if object.owner.job != committed.job || object.owner > committed.owner() {
            Class::Foreign
        } else if wanted == InStore::Always {
            Class::Needed
        } else if wanted == InStore::WhileThereIsRoom || self.is_leased(object) {
            Class::Held
        } else if is_released(committed, object) || self.skipped.contains(&object.id) {
            Class::Released
        } else if wanted == InStore::UntilReleased {
            Class::Held
        } else if object.owner == committed.owner() {
            if self.issued.contains(&object.id) { Class::Abandoned } else { Class::Foreign }
        } else if is_before_snapshot {
            Class::Held
        } else if is_of_inherited_step(committed, object) {
            Class::Needed
        } else {
            Class::Unknown
        }
    }
}

/// Whether it is no newer than a kept step that the operator has had dropped.
pub fn is_dropped(committed: &CommitRecord, object: &ObjectName) -> bool {
    Some(object.step) <= committed.kept.newest_dropped
}

/// Whether it is of an agreed step that this term began with, and has not committed yet. The leader before may have
/// committed that step in a record which the store has lost. Should it take over again, it goes on from that record.
fn is_of_inherited_step(committed: &CommitRecord, object: &ObjectName) -> bool {
    object.step > committed.step && Some(object.step) <= committed.lineage.current().kept
}

/// Whether it is of a step that is released, or of a history that an operator has given up.
fn is_released(committed: &CommitRecord, object: &ObjectName) -> bool {
    let named = || committed.snapshot.iter().map(|it| it.owner).chain(committed.log.iter().map(|it| it.owner));
    let is_given_up = || named().map(|owner| owner.generation).min().is_some_and(|it| object.owner.generation < it);
    object.step < committed.keep_from || (object.owner.generation < committed.id.generation && is_given_up())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::commit::RecordId;
    use crate::piece::Owner;
    use crate::saved::Manifest;
    use crate::{Generation, JobId, Step, Term};

    const NEEDED: u64 = 1;
    const HELD: u64 = 2;
    const EXPORTED: u64 = 3;
    const OTHER: u64 = 4;
    const ISSUED: u64 = 5;

    #[test]
    fn only_our_own_objects_are_deleted_and_never_one_that_is_needed() {
        let owner =
            |job, generation, term| Owner { job: JobId(job), generation: Generation(generation), term: Term(term) };
        let committed = CommitRecord {
            job: JobId(1),
            id: RecordId { generation: Generation(2), term: Term(5), ..RecordId::default() },
            snapshot: Some(Arc::new(Manifest { owner: owner(1, 2, 5), step: Step(20), ..Manifest::default() })),
            keep_from: Step(10),
            ..CommitRecord::default()
        };
        // Whether it goes: in a new term; as a rule; when room is short; and then if every witness has been heard.
        let rows = [
            (owner(1, 2, 5), 9, OTHER, [false, true, true, true]),
            (owner(1, 2, 4), 9, HELD, [false, true, true, true]),
            (owner(1, 1, 3), 400, OTHER, [false, true, true, true]),
            (owner(1, 2, 5), 10, HELD, [false, false, true, true]),
            (owner(1, 2, 4), 10, OTHER, [false, false, true, true]),
            (owner(1, 2, 5), 9, EXPORTED, [false, false, true, true]),
            (owner(1, 2, 5), 25, ISSUED, [true; 4]),
            (owner(1, 2, 5), 25, OTHER, [false; 4]),
            (owner(1, 2, 5), 15, OTHER, [false; 4]),
            (owner(1, 2, 4), 20, OTHER, [false, false, false, true]),
            (owner(1, 2, 5), 20, NEEDED, [false; 4]),
            (owner(1, 2, 4), 25, NEEDED, [false; 4]),
            (owner(1, 2, 6), 9, OTHER, [false; 4]),
            (owner(1, 3, 1), 9, OTHER, [false; 4]),
            (owner(0, 1, 1), 9, OTHER, [false; 4]),
        ];
        for (owner, step, id, expected) in rows {
            let object = ObjectName { owner, step: Step(step), id, index: 0 };
            let goes = [0, 1, 2, 3].map(|column| {
                let retained = Retained {
                    committed: &committed,
                    wanted: [
                        (NEEDED, InStore::Always),
                        (EXPORTED, InStore::WhileThereIsRoom),
                        (HELD, InStore::UntilReleased),
                    ]
                    .into(),
                    issued: [NEEDED, HELD, ISSUED].into(),
                    skipped: BTreeSet::new(),
                    inherited_lease: None,
                    has_snapshot: column == 1,
                    keeps_older_states: false,
                    is_short_of_room: column >= 2,
                    has_all_witnesses: column != 2,
                };
                retained.lets_go(&object)
            });
            assert_eq!(goes, expected, "{object:?}");
        }
    }
}
