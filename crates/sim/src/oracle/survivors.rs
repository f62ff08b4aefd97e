//! An agreed step is given up only when no host that holds it can answer. So no healthy worker reloads because a host,
//! another worker, the leader or the ledger was lost.

use std::time::Duration;

use instep_protocol::commit::CommitRecord;
use instep_protocol::job_state::JobState;
use instep_protocol::{HostId, Step, Time};

use super::receipts::Position;
use super::takeovers::SETTLED;
use super::unlogged::Reload;
use super::{Violation, demand};
use crate::world::{Pid, World, ms};

/// By then every running host has dialled a coordinator that has just started.
const DIALLED_WITHIN: Duration = ms(3_500);

impl World {
    /// The coordinator `control` has decided on this fence. `ledger` is what it has read in its ledger.
    pub fn judge_steps_kept(
        &mut self,
        control: Pid,
        seat: usize,
        ledger: &JobState,
        fence: &CommitRecord,
    ) -> Result<(), Violation> {
        let (leader, oracle) = (&self.knowledge[control], &self.oracle);
        let Some(kept) = fence.lineage.current().kept else { return Ok(()) };
        if leader.accepted.is_some() || seat == self.stray_seat() {
            return Ok(());
        }
        let step = kept.next();
        // A host with learners alone, which no record names yet and which has not dialled this leader, is silent to it.
        let is_unknown = |host: HostId, position: Position| {
            let mut witnesses = ledger.commit.quorums.all().chain(fence.quorums.all());
            !oracle.attempts[&position.attempt].members.iter().any(|member| member.host == host)
                && ledger.membership.host(host).is_none()
                && !witnesses.any(|set| set.contains(&host.disk))
                && !leader.heard.contains_key(&host.disk)
                && self.now < leader.started + DIALLED_WITHIN
        };
        // A host that gave a worker the step holds it. So does every member's host, and a ledger may say which.
        // A frozen state comes without the results of the steps in it, so only a learner may have an uncommitted one.
        // Only a worker's state holds an unlogged step, however it got there.
        let given = oracle.histories.iter().filter(|(worker, history)| {
            history.loaded < step
                || ledger.membership.contains(**worker)
                || history.last.is_some_and(|last| oracle.unlogged.contains(last.attempt))
        });
        let applied = given.filter_map(|(worker, history)| {
            let position = oracle.path(history.last).take_while(|it| it.step >= step).last()?;
            let is_early = oracle.agreed[&position.attempt].first_applied < leader.claimed;
            (is_early && !is_unknown(worker.host, position)).then_some((position, *worker))
        });
        let pending =
            ledger.pending.iter().filter(|pending| pending.step == step && !pending.is_unlogged).flat_map(|pending| {
                let members = oracle.attempts.get(&pending.attempt).into_iter().flat_map(|seen| seen.members.iter());
                members.map(|member| (Position { step, attempt: pending.attempt }, *member))
            });
        let base = fence.position();
        let mut reloads = Vec::new();
        for (position, worker) in applied.chain(pending).filter(|(_, it)| self.can_answer(it.host, control, seat)) {
            let continues_fence = oracle.records.origin(position.attempt).job == fence.job
                && (base.step == Step(0) || oracle.path(Some(position)).any(|it| it.attempt == base.attempt));
            // Hosts let go of a committed step's results. A fence that lacks one is judged by `records`.
            let is_open =
                !oracle.records.is_dropped(position.attempt, step) && !oracle.records.is_recorded(position.attempt);
            if oracle.unlogged.contains(position.attempt) {
                reloads.extend((continues_fence && is_open).then_some(Reload {
                    worker,
                    step,
                    claimed: leader.claimed,
                }));
                continue;
            }
            demand!(
                !continues_fence || !is_open,
                Progress as NeedlessReload,
                "step {step} is given up, though a{} holds it",
                worker.host.boot
            );
        }
        self.oracle.unlogged.reloads.append(&mut reloads);
        Ok(())
    }

    /// Whether a host runs, and has been neither paused nor cut off from this coordinator since a while before its claim.
    fn can_answer(&self, host: HostId, control: Pid, seat: usize) -> bool {
        let is_long_over = |end: Time| end == Time::ZERO || end + SETTLED < self.knowledge[control].claimed;
        self.machine_of(host).is_some_and(|machine| {
            self.fleet().contains(&machine)
                && is_long_over(self.machines[machine].paused_until)
                && is_long_over(self.net.cut_until(machine, self.net.seat(seat)))
        })
    }
}
