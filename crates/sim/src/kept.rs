//! The stored bytes stay bounded: once nobody has caught up on anything for a while, nothing is kept on anybody's behalf.
//!
//! A worker that hangs is no excuse. Every other fault is, since deletions may fail and puts may land late.

use std::time::Duration;

use instep_protocol::piece::ObjectName;
use instep_protocol::{Epoch, Step, Term, Time};

use crate::Violation;
use crate::cluster::Cluster;
use crate::oracle::demand;
use crate::progress::INSPECT_EVERY;
use crate::storage::{StoreId, size_of_object};
use crate::world::ms;

/// How long a hold may outlast the last progress, on top of twice a step's time.
const HOLD_OUTLASTS: Duration = ms(16_000);
/// From the commit of a snapshot until what it has replaced is gone.
const DELETED_WITHIN: Duration = ms(4_000);

/// What the check remembers between two inspections.
#[derive(Default)]
pub struct Kept {
    /// The leader's term and epoch, and since when. A worker becomes a learner as an epoch begins.
    members: (Term, Epoch, Time),
    /// The id and the step of the newest snapshot.
    snapshot: Option<(u64, Step)>,
    unheld: Option<Unheld>,
}

/// A snapshot that was committed after every hold should have expired.
struct Unheld {
    step: Step,
    /// The step of the snapshot before it.
    replaced: Step,
    /// The ids of the kept snapshots at that time.
    kept_then: Vec<u64>,
    since: Time,
}

impl Cluster {
    /// A paused host's clock stands still, and with it the time that it allows a hung worker for its load.
    fn extend_paused_loads(&mut self) {
        let world = &mut self.world;
        let mut hung = self.workers.iter().flatten().filter(|worker| worker.user.hangs_until > world.now);
        let is_paused = hung.any(|worker| world.machines[world.homes[worker.agent()]].paused_until > world.now);
        if is_paused && world.learning_until > world.now {
            world.learning_until += INSPECT_EVERY;
        }
    }

    pub fn check_stored_bytes(&mut self) -> Result<(), Violation> {
        self.extend_paused_loads();
        let Some(record) = self.leader().map(|leader| leader.machine.record()) else { return Ok(()) };
        let (commit, term, epoch, typical_ms) = (record.commit.clone(), record.term, record.epoch(), record.typical_ms);
        let (world, kept) = (&mut self.world, &mut self.progress.kept);
        if (kept.members.0, kept.members.1) != (term, epoch) {
            kept.members = (term, epoch, world.now);
        }
        let last_progress = world.learning_until.max(kept.members.2).max(self.nemesis.disturbed_until);
        let expiry = last_progress + HOLD_OUTLASTS + 2 * ms(typical_ms.into());
        let Some(snapshot) = &commit.snapshot else { return Ok(()) };
        let replaced = kept.snapshot.replace((snapshot.id, snapshot.step)).filter(|(id, _)| *id != snapshot.id);
        if world.now < expiry {
            kept.unheld = None;
        } else if let Some((_, replaced)) = replaced.filter(|_| kept.unheld.is_none()) {
            kept.unheld = Some(Unheld {
                step: snapshot.step,
                replaced,
                kept_then: commit.kept.ids().collect(),
                since: world.now,
            });
        }
        let Some(Unheld { step, replaced, kept_then, .. }) =
            kept.unheld.take_if(|it| world.now > it.since + DELETED_WITHIN)
        else {
            return Ok(());
        };
        world.count("checks that nothing is held");
        let was_kept = |id: u64| kept_then.contains(&id) || commit.kept.with_id(id).is_some();
        // The step before a snapshot is kept for a learner that may be on its way.
        if let Some(store) = StoreId::of(&commit) {
            let is_ours = |name: &ObjectName| name.owner.job == commit.job && name.owner <= commit.owner();
            let objects = world.storage.store(store).contents.objects.iter();
            let old = objects.filter(|(name, _)| is_ours(name) && name.step.next() < step && !was_kept(name.id));
            let bytes: u64 = old.map(|(_, object)| size_of_object(object)).sum();
            demand!(bytes == 0, Bounded, "the store keeps {bytes} bytes from before the snapshot of step {step}");
        }
        // A write to a disk may land just after the trim that it was too late for, and goes with the next.
        for machine in world.fleet().filter(|machine| world.machines[*machine].process.is_some()) {
            let old = world.storage.disks[machine]
                .contents
                .pieces
                .keys()
                .filter(|key| key.step.next() < replaced && !was_kept(key.origin))
                .count();
            let is_ours = world.storage.disks[machine].contents.job() == Some(commit.job);
            demand!(
                old == 0 || !is_ours,
                Bounded,
                "m{machine} keeps {old} pieces from before the snapshot of step {replaced}"
            );
        }
        Ok(())
    }
}
