//! The window of steps that are agreed and not committed is bounded, and nobody waits for a commit for ever.

use std::time::Duration;

use instep_protocol::coordinator::SaveMode;
use instep_protocol::{AttemptId, Step, Time};

use crate::Violation;
use crate::cluster::Cluster;
use crate::oracle::demand;
use crate::worker::name;
use crate::world::ms;

/// The design's 10 s, and the time between two inspections.
const LONGEST: Duration = ms(10_000 + 200);
/// While steps are committed by snapshot, or wait for that of a kept step, the design allows 60 s.
const LONGEST_BY_SNAPSHOT: Duration = ms(60_000 + 200);
const MOST_STEPS: usize = 1_024;

/// The oldest step that no commit record has.
pub struct OldestPending {
    attempt: AttemptId,
    /// Since when it has been that, under any leader.
    since: Time,
    /// The last agreed step when its time was up.
    closed_at: Option<Step>,
}

impl Cluster {
    pub fn check_window(&mut self) -> Result<(), Violation> {
        if self.leader().is_none_or(|leader| leader.machine.record().recovering) {
            return Ok(());
        }
        let (before, now) = (self.progress.oldest_pending.take(), self.world.now);
        let Some(leader) = self.leader() else { return Ok(()) };
        let record = leader.machine.record();
        let Some(first) = record.pending.front() else { return Ok(()) };
        let (attempt, agreed, steps) = (first.attempt, record.agreed, record.pending.len());
        demand!(steps <= MOST_STEPS, Bounded, "{steps} steps are agreed and not committed");
        let before = before.filter(|it| it.attempt == attempt);
        let mut oldest = before.unwrap_or(OldestPending { attempt, since: now, closed_at: None });
        let kept = &record.commit.kept;
        let is_unsaved = |step: Step| kept.wants(step) && kept.of_step(step).is_none();
        let is_keeping = kept.policy.every > 0 && (record.commit.step.0..agreed.0).map(Step).any(is_unsaved);
        let longest = if leader.machine.has_chosen_snapshots() || is_keeping { LONGEST_BY_SNAPSHOT } else { LONGEST };
        let longest = match self.world.scenario.save {
            SaveMode::Every(interval) => interval + LONGEST_BY_SNAPSHOT,
            _ => longest,
        };
        oldest.closed_at.take_if(|_| now <= oldest.since + longest);
        if now > oldest.since + longest {
            self.world.tally.add("windows that closed", u64::from(oldest.closed_at.is_none()));
            // One more step may have been on its way to the ledger.
            let last = oldest.closed_at.get_or_insert(agreed).next();
            demand!(agreed <= last, Bounded, "step {agreed} is agreed while one has waited over {longest:?}");
        }
        self.progress.oldest_pending = Some(oldest);
        Ok(())
    }

    /// Describes a worker that has been waiting for a receipt, or in `flush`, since before this time.
    pub fn waiting_worker(&self, time: Time) -> Option<String> {
        self.workers.iter().flatten().find_map(|worker| {
            if let Some((step, _)) = self.world.oracle.oldest_owed(worker.id).filter(|(_, since)| *since < time) {
                return Some(format!("{} never gets its receipt for step {step}", name(&worker.id)));
            }
            let flush = worker.flush.as_ref().filter(|flush| flush.since < time);
            flush.map(|_| format!("the flush of {} never ends", name(&worker.id)))
        })
    }
}
