//! Which part of the host gets each message from a coordinator.

use std::sync::Arc;

use super::attempt::KnownPlan;
use super::persist::saving::Saving;
use super::persist::{copying, disk_snapshots, segments};
use super::workers::Worker;
use super::{Action, Exit, Host, Link};
use crate::Time;
use crate::WorkerId;
use crate::evaluation::EvaluationReply;
use crate::job_state::Body;
use crate::local::ToWorker;
use crate::membership::Proposal;
use crate::message::{Reachable, Report, ToHost, ToLeader};

impl Host {
    pub fn handle_message(&mut self, now: Time, link: Link, message: ToHost) {
        self.cx.now = self.clock.advance(now);
        self.ages.handle_time(now);
        let leads = self.cx.leader == Some(link);
        if leads {
            if self.cx.since(self.last_heard) >= copying::MISSES_LEADER_AFTER {
                self.cx.back_in_touch = self.cx.now;
            }
            (self.last_heard, self.cx.has_answered_inquiry) = (self.cx.now, false);
        }
        if matches!(message, ToHost::Ping { .. } | ToHost::Holdup(_)) {
            self.hold_timeouts_until_end();
        }
        match message {
            ToHost::Welcome { record, store, is_in_herd, ages } => {
                if record.stopped && self.cx.job.job.is_none() {
                    let warning = "the job is stopped, so this host takes no step. To go on, run `instep resume` and then start the hosts";
                    self.cx.out.push_back(Action::Warn(warning.into()));
                }
                self.ages.merge(ages);
                self.supply.handle_welcome(is_in_herd);
                self.handle_welcome(link, *record, store);
            }
            ToHost::Inquiry(inquiry) => self.handle_inquiry(link, inquiry),
            ToHost::ListPieces(known) => self.list_pieces(link, known),
            // A stray coordinator's troubles are not the job's.
            ToHost::Holdup(holdup) if leads || !self.has_live_leader() => {
                self.last_holdup = self.cx.now;
                self.pass_on_holdup(holdup);
            }
            ToHost::ForgetTies if leads || !self.has_live_leader() => self.forget_ties(),
            ToHost::SaveReserve(id) => self.begin_reserve(id),
            ToHost::Copy(order) if !leads => self.copy_reserve(link, order),
            ToHost::Needed { why, is_moving } => self.departure.handle_needed(self.cx.now, why, is_moving),
            ToHost::Finished(_) if self.has_live_leader() => self.cx.reported_finish = None,
            ToHost::Finished(record) => self.handle_finished(*record),
            // A host that has been part of the job stays, since it may be the coordinator that is set up wrong.
            ToHost::TurnedAway(why) if self.job().is_some() => self.cx.out.push_back(Action::Warn(why)),
            ToHost::TurnedAway(why) => self.cx.out.push_back(Action::Exit(Exit::TurnedAway(why))),
            ToHost::OverBudget(why) => self.handle_over_budget(why),
            ToHost::Ping { leading: false } if !leads => {
                self.standbys.insert(link);
                let (workers, has_followed) = (self.workers.len() as u32, self.job().is_some());
                let reachable = Reachable { workers, hears_leader: self.has_live_leader(), has_followed };
                self.cx.out.push_back(Action::Send(link, ToLeader::Reachable(reachable)));
            }
            _ if !leads => {}
            ToHost::Ping { leading: false } => self.handle_unlinked(link),
            ToHost::Entry(entry) => {
                let was_stopped = self.cx.job.stopped;
                if self.cx.job.apply(&entry).is_err() {
                    // It can only be a leader that has gone back without a new welcome.
                    self.cx.send(ToLeader::Ahead);
                    return self.handle_unlinked(link);
                }
                if !was_stopped && !self.cx.job.stopped {
                    // A resume that is repeated on a restored ledger raises the count, and lifts no stop.
                    self.first_stops = Some(self.cx.job.stops);
                }
                if let Some(Proposal { rollout: Some(rollout), evict, .. }) = entry.body.proposal()
                    && evict.contains(&WorkerId::all_on(self.cx.id()))
                {
                    let warning =
                        format!("this host leaves, since the job requires version {} of the program", rollout.version);
                    self.cx.out.push_back(Action::Warn(warning));
                }
                match entry.body {
                    Body::Agree { .. } => self.check_paces(),
                    Body::Commit(_) => {
                        self.witness.keep_safer_state(&mut self.cx);
                        self.witness.follow(&mut self.cx);
                    }
                    _ => {}
                }
                self.follow_record();
            }
            ToHost::Committed(id) if id == self.cx.job.commit.id => self.handle_committed(),
            // A host that has only just started would otherwise have nothing to give its workers until that wait ends.
            ToHost::LastCommitted(record) => {
                if self.cx.committed.id < record.id {
                    self.cx.committed = record;
                    self.tend_workers();
                }
            }
            ToHost::Save(order) => {
                segments::report_lacking(&mut self.cx, &self.supply, &order.segment);
                segments::save(&mut self.cx, &order);
            }
            ToHost::Copy(order) => self.copying.handle_order(&mut self.cx, order),
            ToHost::CheckStore { fence, probe } => self.cx.out.push_back(Action::CheckStore { fence, probe }),
            ToHost::Plan { attempt, id, plan } => {
                self.plan = plan.map(|plan| Arc::new(KnownPlan::new(plan, &self.catalogue))).or(self.plan.take());
                self.planned = Some((attempt, id));
            }
            ToHost::CancelPlan(attempt) => {
                if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
                    open.handle_cancel_plan(&mut self.cx);
                }
            }
            ToHost::Round { attempt, index, keys, extent } => {
                if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
                    open.handle_round(&mut self.cx, index, &keys, extent);
                }
            }
            ToHost::Withdraw { attempt, rounds } => {
                if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
                    open.handle_withdraw(&mut self.cx, rounds);
                }
            }
            ToHost::Prepare { attempt, state_hash } => {
                if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
                    open.handle_prepare(&mut self.cx, state_hash);
                }
            }
            ToHost::Inquire(attempt) => {
                if let Some(open) = self.attempt.as_ref().filter(|open| open.id == attempt) {
                    self.cx.send(ToLeader::Report(
                        attempt,
                        Report::Submissions(open.submissions(|serial| self.tenure(serial))),
                    ));
                }
            }
            ToHost::Describe(keys) => {
                let known = keys.iter().filter_map(|key| self.catalogue.get(*key));
                self.cx.send(ToLeader::Signatures(known.map(|listing| listing.signature.clone()).collect()));
            }
            ToHost::ResultHash(result) => self.check_learners(result),
            ToHost::ConfirmedHash(attempt, hash) => self.handle_confirmed_hash(attempt, hash),
            ToHost::ReleaseOlderState => self.release_older_state(),
            ToHost::HoldFrom(step) => self.hold_from(step),
            ToHost::KeepSnapshots(ids) => self.exported = Some((ids, self.cx.now)),
            ToHost::Trace(trace) => self.traces.push_copy(trace, self.cx.job.membership.clone()),
            ToHost::ArchivePage(page, hashes) => self.handle_archive_page(page, hashes),
            ToHost::TakeOffer(attempt) => self.handle_take_offer(attempt),
            ToHost::SkipSnapshot(step) => self.handle_skip_snapshot(step),
            ToHost::Progress => {
                self.workers.values_mut().for_each(|worker| worker.keep_waiting(self.cx.now));
                self.handle_progress();
            }
            ToHost::StateIsHere => {
                let last = Some(self.cx.job.agreed);
                for worker in self.workers.values_mut().filter(|worker| worker.applied() != last) {
                    worker.keep_waiting(self.cx.now);
                }
            }
            ToHost::Order(order) => {
                self.saving = Some(Saving::handle_order(self.saving.take(), &mut self.cx, &self.workers, order));
            }
            ToHost::PutSlices { snapshot, objects } => {
                if let Some(saving) = self.saving.as_mut().filter(|saving| saving.is(snapshot)) {
                    saving.handle_puts(&mut self.cx, objects);
                }
            }
            ToHost::EndSnapshot(snapshot) => {
                if let Some(saving) = self.saving.take_if(|saving| saving.is(snapshot)) {
                    saving.end(&mut self.cx);
                }
            }
            ToHost::DiscardSnapshots(abandoned) => {
                let discarded = disk_snapshots::discard(&mut self.cx, self.witness.synced_snapshot(), &abandoned);
                self.copying.handle_discarded(&discarded);
                self.earlier_copies.handle_discarded(&discarded);
            }
            ToHost::Heal(mut serials) => {
                serials.retain(|serial| self.workers.get(serial).is_some_and(Worker::may_be_judged));
                self.for_workers(&serials, Worker::heal);
                serials.into_iter().for_each(|serial| self.cx.tell(serial, ToWorker::Drifted));
            }
            ToHost::Tied { serial, step, hash } => self.handle_tied(serial, step, hash),
            ToHost::Replay(serial) => self.handle_replay_order(serial),
            ToHost::FirstStateIsHeld => self.join_first_try(),
            ToHost::FailedFirstTry(serials) => self.refuse_first_state(serials),
            ToHost::StateChanged(serials) => {
                self.changed_state_at = Some(self.cx.now);
                self.for_workers(&serials, Worker::heal);
                let after = self.cx.job.agreed;
                serials.into_iter().for_each(|serial| self.cx.tell(serial, ToWorker::StateChanged { after }));
            }
            ToHost::Faulty(serial, why) => self.for_workers(&[serial], |worker| worker.handle_faulty(&why)),
            ToHost::FailingSamples(samples) => {
                let now = self.cx.now;
                for (serial, _) in self.workers.iter().filter(|(_, worker)| worker.is_in_a_loop(now)) {
                    self.cx.tell(*serial, ToWorker::FailingSamples(samples.clone()));
                }
            }
            ToHost::ResultCovered { attempt, sum } => {
                self.result_hashes.handle_covered(&self.cx, attempt, sum);
                for (serial, _) in self.workers.iter().filter(|(_, worker)| worker.has_taken_part_in(attempt)) {
                    self.cx.tell(*serial, ToWorker::ResultCovered(attempt));
                }
            }
            ToHost::HashResult(attempt) => self.result_hashes.handle_request(&mut self.cx, &self.workers, attempt),
            ToHost::TrialRead(attempt) => self.trial_read.handle_request(&self.cx, attempt),
            ToHost::SnapshotFailed { is_unproved } => {
                self.pass_on(&ToWorker::SnapshotFailed { is_unproved }, Worker::waits_for_commit)
            }
            ToHost::Evaluation(serial, id, reply) => {
                // Reminders would fill the socket of a worker that is paused.
                let listens = |worker: &Worker| reply != EvaluationReply::Wait || worker.silence(self.cx.now).is_none();
                if self.workers.get(&serial).is_some_and(listens) {
                    self.cx.tell(serial, ToWorker::Evaluation(id, reply));
                }
            }
            ToHost::Evict(serials) => self.for_workers(&serials, Worker::dismiss),
            ToHost::MustReach(peer) => {
                self.copying.probe(&mut self.cx, vec![peer.clone()]);
                self.must_reach.retain(|other| other.id != peer.id);
                self.must_reach.push(peer);
            }
            ToHost::TestLine(test) => self.line_tests.handle_request(&mut self.cx, test),
            ToHost::LineTooThin(rate, test) => self.line_tests.handle_too_thin(&self.cx, rate, test),
            ToHost::Join(message) => self.handle_join_message(message),
            ToHost::Directory(hosts) => self.supply.handle_directory(self.cx.now, hosts),
            ToHost::KeepDiskFor(decision) => self.keep_mark.handle_told(&mut self.cx, decision),
            ToHost::Damaged(objects) => self.damaged = objects,
            ToHost::MemberStays => self.cx.member_stayed = Some(self.cx.now),
            ToHost::Dismissed { keep } => self.handle_dismissed(keep),
            ToHost::Ping { .. }
            | ToHost::Holdup(_)
            | ToHost::ForgetTies
            | ToHost::Committed(_)
            | ToHost::Delegation(_) => {}
        }
    }
}
