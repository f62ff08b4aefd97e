//! What follows from an entry that the ledger has taken: the parts and the hosts are told of it.

use super::Leader;
use crate::coordinator::Context;
use crate::coordinator::durability::kept;
use crate::coordinator::integrity::{changed_state, replays};
use crate::coordinator::operator::decisions;
use crate::coordinator::step::negotiation::Negotiation;
use crate::job_state::{Body, Cause, Entry};
use crate::message::ToHost;

impl Leader {
    /// Our entry is in the ledger and in the record.
    pub fn enact(&mut self, cx: &mut Context, entry: Entry) {
        if cx.job.veteran_count() == 0 {
            self.result_hashes.announce(cx);
        }
        if let Some(proposal) = entry.body.proposal() {
            let (epoch, members) = (cx.job.epoch(), cx.job.membership.len());
            cx.note(format!(
                "epoch {epoch} has {members} members from step {}: {}",
                cx.job.agreed.next(),
                proposal.reason
            ));
            let hosts =
                proposal.leave.iter().map(|worker| worker.host).chain(proposal.join.iter().map(|crew| crew.host.id));
            for host in hosts {
                cx.fleet.get_mut(host).into_iter().for_each(|peer| peer.crew_changed(epoch));
            }
        }
        match &entry.body {
            Body::Agree { step, proposal, .. } => {
                if let Some(negotiation) = &mut self.negotiation {
                    self.planner.learn(cx, &mut self.catalogue, negotiation.take_observation());
                }
                self.timing.handle_agreed(cx, step, self.negotiation.as_mut());
                let is_whole = !self.negotiation.as_ref().is_some_and(Negotiation::may_be_partial);
                if let Some(trace) = self.timing.traces.newest().filter(|trace| trace.step == step.step && is_whole) {
                    self.thin_lines.handle_step(cx, trace, step.bytes());
                }
                self.culprits.handle_commit();
                let has_room = self.durability.reserve_for_frozen_states(cx, self.joining.bytes_per_donor(cx));
                self.joining.freeze_if_wanted(cx, has_room);
                // Those who leave are still listed only if all do.
                let do_all_leave = self.negotiation.as_ref().is_some_and(|it| !it.leaving.is_empty());
                if do_all_leave || cx.job.is_over() {
                    self.snapshots.order_last(cx);
                } else if kept::is_owed(cx) {
                    let has_room = self.durability.has_room_for_whole_copy(cx, self.snapshots.state_bytes);
                    self.snapshots.order_kept(cx, has_room);
                } else {
                    if self.durability.is_snapshot_due_with(cx, step) {
                        self.snapshots.order_next(cx);
                    }
                    self.snapshots.consider(cx, self.protection.filter(|_| proposal.is_none()));
                }
            }
            Body::Commit(update) if update.snapshot.is_some() => self.snapshots.handle_recorded(cx),
            // The host, which shares this process and its log, reports it.
            Body::Retry { cause: Cause::Mismatch(_), .. } if cx.config.embedded => {}
            Body::Retry { cause, .. } => cx.note(format!("step {} runs again: {cause}", cx.job.agreed.next())),
            Body::Finish => cx.note(format!("finished at step {}", cx.job.agreed)),
            Body::Closed | Body::Damaged(_) | Body::Resumed(_) => {}
            Body::StateChanged | Body::ProgramWrong => cx.note(format!("warning: {}", changed_state::cause(cx))),
            Body::Deserted => cx.note(format!("the members have left their loops after step {}", cx.job.agreed)),
            Body::ReplayLimit(Some(limit)) => {
                cx.note(format!("warning: waiting for {}", replays::describe(*limit, cx)))
            }
            Body::Forecast(forecast) => decisions::handle_forecast_recorded(cx, forecast),
            Body::Reserve(reserve) if reserve.is_on_several_disks() => {
                cx.note(format!(
                    "several hosts have a snapshot of step {}, from which `instep recover` can go on",
                    reserve.snapshot.step
                ));
                self.snapshots.handle_reserved(cx);
            }
            Body::Reserve(reserve) => {
                cx.note(format!(
                "the only host has saved a snapshot of step {}, from which `instep recover` can go on if its workers die",
                reserve.snapshot.step
            ));
                self.snapshots.handle_reserved(cx);
            }
            Body::LaterPieces(_) | Body::FailedReplay(..) | Body::SnapshotBegun(..) | Body::Contest(_) => {}
            Body::Term { .. } | Body::Propose(_) | Body::Commit(_) | Body::ReplayLimit(None) => {}
        }
        // The workers that a snapshot was ordered from are about to drop their states.
        let must_replay = cx.job.must_replay();
        let is_ordered = !std::mem::replace(&mut self.must_replay, must_replay) && must_replay;
        let is_repeated = matches!(entry.body, Body::Retry { cause: Cause::LoneReplay(_), .. });
        if (is_ordered || is_repeated) && self.is_saving_newest(cx) {
            self.snapshots.cancel(cx);
        }
        if cx.job.attempt == cx.job.head {
            self.durability.next_attempt(cx);
            self.catalogue.next_attempt();
            self.detector.next_attempt(cx.now);
            let is_first_attempt = matches!(entry.body, Body::Agree { .. });
            self.thin_lines.next_attempt(cx.now, is_first_attempt);
            self.retry_policy.next_attempt(cx, &mut self.detector, is_first_attempt);
            (self.mismatch_check, self.census) = Default::default();
            self.blocked_since = None;
            let plan = self.planner.publish(cx);
            self.negotiation = cx.job.can_step().then(|| Negotiation::new(cx, plan, is_first_attempt));
        }
        let body = entry.body.clone();
        cx.send_to_all(ToHost::Entry(entry));
        match body {
            Body::Agree { step, .. } => self.durability.handle_agreed(cx, &step),
            Body::Commit(_) => self.durability.handle_recorded(cx),
            Body::Propose(_) | Body::Retry { cause: Cause::Settlement, .. } => self.snapshots.order_from_successors(cx),
            _ => {}
        }
    }
}
