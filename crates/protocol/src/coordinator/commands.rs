//! An operator's commands, each handed to the part that answers it in the coordinator's present role.

use super::ending::{final_snapshot, finish};
use super::operator::decisions::{self, Outcome};
use super::operator::explain;
use super::operator::view::{RoleView, View};
use super::{Context, Coordinator, Role, durability};
use crate::Time;
use crate::clock::ms;
use crate::demand::{Change, Demand};
use crate::job_state::Item;
use crate::message::{Answer, Command, Decision};
use crate::status::Status;

impl Role {
    fn view(&self) -> RoleView<'_> {
        match self {
            Self::Standby(_) | Self::Claiming => RoleView::Standby,
            Self::Recovering(recovery) => RoleView::Recovering(recovery),
            Self::Leading(leader) => RoleView::Leading(leader.view()),
        }
    }
}

impl Coordinator {
    pub fn handle_command(&mut self, now: Time, command: Command) -> Answer {
        self.advance_clock(now);
        let Context { job: record, committed, fleet, config, .. } = &self.cx;
        let proposing = matches!(&self.appending, Some((Item::Entry(entry), _)) if entry.body.proposal().is_some());
        match (&mut self.role, command) {
            (_, Command::Status) => Answer::Status(Box::new(self.status())),
            (_, Command::Decide(decision)) => self.handle_decision(decision),
            (_, Command::ScalarLog(..)) => Answer::Refused("this coordinator keeps no log of the scalars".into()),
            (_, Command::FinalSnapshot) => self.final_snapshot(),
            (Role::Leading(_), Command::Snapshot) if committed.snapshot.is_some() => Answer::Snapshot {
                record: committed.clone(),
                hosts: fleet.directory(),
                store: config.store.clone(),
                ended_at: finish::last_step(&self.cx, committed),
            },
            (Role::Leading(_), Command::Snapshot) if record.commit.snapshot.is_some() => {
                Answer::Waiting("its first commit record, to be saved".into())
            }
            (Role::Leading(_), Command::Snapshot) => Answer::Refused("the job has no committed state yet".into()),
            (Role::Recovering(recovery), Command::Snapshot) if let Some(record) = recovery.exportable.clone() => {
                let ended_at = finish::last_step(&self.cx, &record);
                Answer::Snapshot { record, hosts: fleet.directory(), store: config.store.clone(), ended_at }
            }
            (Role::Leading(_) | Role::Recovering(_), Command::Hold(hold)) => {
                durability::retention::handle_export(&mut self.cx, hold);
                Answer::Done(String::new())
            }
            (Role::Leading(leader), Command::Timeline(from)) => Answer::Timeline(leader.timing.traces.page(from)),
            (Role::Leading(leader), Command::Keep(chosen)) => {
                let has_ended = finish::is_no_step_coming(&self.cx);
                leader.durability.handle_keep(&mut self.cx, chosen, has_ended)
            }
            (Role::Leading(_), Command::Insist(demand)) if demand.is_met(record) => Answer::Met(demand),
            (Role::Recovering(_), Command::Insist(demand @ Demand { change: Change::Resume(_), .. }))
                if demand.is_met(record) =>
            {
                Answer::Met(demand)
            }
            // It may be in the entry that is on its way, and must not make a second epoch.
            (Role::Leading(_), Command::Insist(demand)) if proposing => Answer::Pending(demand),
            (Role::Leading(leader), command) => leader.admission.handle_command(&mut self.cx, command),
            (Role::Recovering(recovery), command) => recovery.handle_command(&self.cx, command),
            (Role::Standby(_) | Role::Claiming, _) => Answer::NotLeader(self.view().leader_address(&self.cx)),
        }
    }

    pub fn status(&self) -> Status {
        explain::status(&self.cx, &self.view())
    }

    /// The scalars of the steps that were committed since the last call, for the log. After the last call, no gap will close.
    pub fn take_committed_scalars(&mut self, is_last_call: bool) -> Vec<crate::status::StepScalars> {
        let Role::Leading(leader) = &mut self.role else { return Vec::new() };
        let Context { now, committed, job, config, .. } = &self.cx;
        // One host's reports are in order, and its coordinator may exit with it at any moment.
        let wait = if config.embedded || is_last_call { Time::ZERO } else { crate::scalars::GAP_WAIT };
        leader.timing.scalars.release(*now, committed.step, &job.history, wait)
    }

    /// The answer to [`Command::FinalSnapshot`].
    pub fn final_snapshot(&self) -> Answer {
        match &self.role {
            Role::Leading(leader) => final_snapshot::answer(&self.cx, Some(&leader.snapshots)),
            Role::Recovering(_) => final_snapshot::answer(&self.cx, None),
            Role::Standby(_) | Role::Claiming => Answer::NotLeader(self.view().leader_address(&self.cx)),
        }
    }

    pub(super) fn handle_decision(&mut self, decision: Decision) -> Answer {
        let view = View {
            removals: &self.removals,
            role: self.role.view(),
            is_ledger_silent: self.is_ledger_silent(),
            append_refusal: self.append_refusal.as_deref(),
        };
        let otherwise = match decisions::handle_decision(&mut self.cx, &view, &decision) {
            Outcome::Answer(answer) => return answer,
            Outcome::Pending(awaited) => awaited,
            Outcome::NeedsRecovery(awaited) => {
                self.step_down("an operator has asked to go on without the store".into());
                awaited
            }
        };
        decisions::awaited(&self.cx, &self.view(), &decision, otherwise)
    }

    pub(super) fn view(&self) -> View<'_> {
        View {
            removals: &self.removals,
            role: self.role.view(),
            is_ledger_silent: self.is_ledger_silent(),
            append_refusal: self.append_refusal.as_deref(),
        }
    }

    /// The shell goes on trying, so this changes only what `status` says.
    pub fn handle_append_refused(&mut self, why: String) {
        self.append_refusal = Some(why);
    }

    fn is_ledger_silent(&self) -> bool {
        let is_append_late = self.appending.as_ref().is_some_and(|(_, since)| self.cx.since(*since) > ms(500));
        is_append_late || (self.reading.is_some() && self.cx.since(self.last_read) > ms(1_000))
    }
}
