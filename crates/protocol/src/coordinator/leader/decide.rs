//! The ledger's next entry: the parts are asked in order of urgency, and the first answer wins.

use super::Leader;
use crate::audit::Finding;
use crate::coordinator::Context;
use crate::coordinator::durability::{Protection, ReportedHashes};
use crate::coordinator::ending::wind_down::WindDown;
use crate::coordinator::ending::{early_leavers, finish};
use crate::coordinator::integrity::changed_state;
use crate::coordinator::integrity::healing::{heal, order_replay, refuse_changes, reload_all};
use crate::coordinator::integrity::result_hash::ResultHashes;
use crate::coordinator::membership::failure_detector::unanswered_snapshot::remove_unanswering;
use crate::coordinator::membership::{admission, failure_detector};
use crate::coordinator::operator::decisions;
use crate::coordinator::shared::members;
use crate::coordinator::step::culprits::Consequences;
use crate::coordinator::step::negotiation::Negotiation;
use crate::coordinator::step::non_finite::{self, Objection};
use crate::electorate::Electorate;
use crate::job_state::{Body, Cause};
use crate::membership::Proposal;
use crate::message::ToHost;
use crate::mismatch::Mismatch;
use crate::removal::RemovalCause;

impl Leader {
    /// The next entry, if one is due. Anything that costs a look at every host is left for ticks.
    pub fn decide(&mut self, cx: &mut Context, tick: bool) -> Option<Body> {
        // Before any removal, since a lone member's hash counts only while it is one.
        if self.result_hashes.is_dispute_due(cx, tick) {
            return Some(Body::Retry { cause: Cause::Dispute, proposal: None });
        }
        let is_in_question = self.result_hashes.is_in_question(cx);
        self.withhold_snapshot(cx, is_in_question);
        if let Some(contest) = self.result_hashes.unrecorded_contest(&cx.job) {
            return Some(Body::Contest(contest.into()));
        }
        if is_in_question {
            self.durability.forget_result_hash();
        } else if let Some(hash) = self.result_hashes.decide(cx, self.is_saving_newest(cx)) {
            self.durability.save_result_hash(hash);
        }
        if let Some(hash) = finish::unsaved_initial_result(cx) {
            self.durability.save_result_hash(hash);
        }
        if let Some(body) = self.durability.decide(cx, &self.snapshots) {
            return Some(body);
        }
        if let Some(forecast) = decisions::due_forecast(cx, &self.view()) {
            return Some(Body::Forecast(forecast));
        }
        // Almost any entry may begin an epoch, and only a committed record can reserve its number.
        if cx.job.next_epoch >= cx.committed.epoch_limit {
            return None;
        }
        if let Some(body) = self.changed_state.decide(cx, tick) {
            return Some(body);
        }
        if is_in_question {
            self.snapshots.take_finding();
        } else if let Some(body) = self.conclude_attempt(cx) {
            return Some(body);
        }
        if !tick {
            return None;
        }
        if self.result_hashes.is_replay_due(cx) {
            return Some(Body::Retry { cause: self.result_hashes.cause_of_replay(), proposal: None });
        }
        if let Some(replay) = self.result_hashes.replay_to_repeat(cx) {
            return Some(Body::Retry { cause: Cause::LoneReplay(replay), proposal: None });
        }
        if let Some(reserve) = cx.fleet.awake(cx.now).find_map(|(_, it)| it.reserve.as_ref()?.if_news_to(&cx.job)) {
            return Some(Body::Reserve(reserve));
        }
        if let Some(body) = self.durability.reserve_copies.due_entry(cx) {
            return Some(body);
        }
        if let Some(proposal) = self.lone_member.decide(cx) {
            return Some(Body::Propose(proposal));
        }
        if let Some(body) = self.replays.decide(cx) {
            return Some(body);
        }
        if finish::is_closed_by_a_worker(cx) {
            return Some(Body::Closed);
        }
        if let Some(proposal) = self.detector.losses(cx, self.census) {
            self.retry_policy.handle_losses(cx, &proposal, &self.culprits);
            if let Some(negotiation) = &self.negotiation {
                self.shares.handle_losses(&cx.job, &proposal, cx.since(negotiation.opened()));
            }
            early_leavers::keep_offer(cx, &proposal);
            if failure_detector::is_takeover(cx, &proposal) {
                cx.send_to_all(ToHost::Progress);
            }
            return Some(Body::Propose(proposal));
        }
        if self.exchange(cx).is_some()
            && let Some(proposal) = self.thin_lines.remove_thin(cx, &mut self.detector)
        {
            return Some(Body::Propose(proposal));
        }
        let (idle, unanswering) = (cx.since(self.timing.last_agreed), self.snapshots.unanswering_workers(cx));
        if let Some(proposal) = remove_unanswering(cx, self.census, idle, unanswering) {
            return Some(Body::Propose(proposal));
        }
        let body = self.retry_policy.decide(cx, &mut self.detector).or_else(|| self.wind_down(cx));
        let body = body.filter(|body| !(is_in_question && matches!(body, Body::Finish)));
        let body = body.or_else(|| {
            let is_hash_known = self.census.resting > 0 && self.newest_result_hash(cx).is_some();
            self.early_leavers.decide(cx, self.census, &mut self.snapshots, is_hash_known)
        });
        let saving = self.negotiation.as_ref().is_some_and(|it| it.is_sealed() || self.retry_policy.is_broken());
        let keeping = self.snapshots.wait_for_keeping(cx);
        let is_keeping = keeping.is_some() && !self.snapshots.is_failing(cx);
        let keeping = keeping.filter(|_| self.negotiation.as_ref().is_some_and(Negotiation::is_voted));
        let is_data_lost = !cx.job.can_step() && self.failed_downloads.shows_loss(cx);
        let mut proposal = || {
            let proposal = self.admission.between_commits(cx, &self.detector, is_data_lost);
            let proposal = proposal.or_else(|| self.admission.release(cx, saving, is_keeping));
            proposal.or_else(|| self.admission.while_keeping(cx, &self.detector, keeping?))
        };
        body.or_else(|| proposal().map(Body::Propose)).or_else(|| self.snapshots.due_entry(cx))
    }

    /// A snapshot that a sole survivor's hash has proved is not committed while that hash is in question, or once it is outvoted.
    fn withhold_snapshot(&mut self, cx: &Context, is_in_question: bool) {
        let saved = self.snapshots.saved().filter(|it| it.step == cx.job.agreed).map(|it| it.state_hash);
        let saved = saved.filter(|_| self.result_hashes.has_believed(&cx.job));
        let is_withheld =
            saved.is_some_and(|saved| is_in_question || self.result_hashes.known(cx).is_some_and(|it| it != saved));
        self.snapshots.handle_doubt(is_withheld, self.result_hashes.is_contested(&cx.job));
    }

    fn conclude_attempt(&mut self, cx: &mut Context) -> Option<Body> {
        if let Some(mismatch) = self.mismatch_check.take_mismatch() {
            return Some(self.pronounce(cx, mismatch));
        }
        let finding = self.snapshots.take_finding();
        if Electorate::of(&cx.job).is_vacant() {
            return None;
        }
        if let Some(body) = finding.and_then(|finding| heal_after_snapshot(cx, &finding, &mut self.result_hashes)) {
            return Some(body);
        }
        let negotiation = self.negotiation.as_mut()?;
        negotiation.judge_again(cx, &mut self.result_hashes);
        let retry = |cause| Some(Body::Retry { cause, proposal: None });
        match &negotiation.finding {
            Some(Finding::Disputed) => return retry(Cause::Audit),
            // The result's hash may have become known while the attempt waited for that.
            Some(finding @ (Finding::Agreed(_) | Finding::Drifted(_)))
                if cx.job.veteran_count() < 2 && self.result_hashes.judge(cx, &negotiation.audit) != *finding =>
            {
                return retry(Cause::Audit);
            }
            Some(Finding::Agreed(_) | Finding::Drifted(_))
                if self.result_hashes.poll_unconfirmed(cx, &negotiation.audit) =>
            {
                return None;
            }
            Some(Finding::Drifted(workers))
                if cx.job.dispute.is_open()
                    && let Some(hash) = negotiation.audit.confirmed_without(workers) =>
            {
                self.result_hashes.handle_settled(&cx.job, hash);
                return Some(Body::Retry { cause: Cause::Settlement, proposal: Some(heal(cx, workers)) });
            }
            Some(Finding::Drifted(workers)) => return Some(Body::Propose(heal(cx, workers))),
            // No worker gets the error before the ledger has the reason for it. A change before the first step is one
            // that every later worker makes too.
            Some(Finding::Changed(_)) if !cx.job.is_at_its_beginning() && !cx.job.has_changed_state() => {
                return Some(Body::StateChanged);
            }
            Some(Finding::Changed(workers)) => return Some(Body::Propose(refuse_changes(cx, workers))),
            Some(Finding::Tied(hashes)) if !self.result_hashes.poll_tie(cx, hashes) => return None,
            Some(Finding::Tied(hashes)) => return Some(order_replay(reload_all(cx, hashes), &cx.job)),
            _ if !negotiation.is_voted() || self.result_hashes.awaits_spare(cx) => return None,
            _ if changed_state::is_blocking(cx) => return None,
            _ => {}
        }
        let Some(step) = negotiation.step(cx) else {
            if self.culprits.handle_different_results() {
                let mismatch = Mismatch::different_results(&cx.job, &negotiation.votes());
                return Some(self.pronounce(cx, mismatch));
            }
            return retry(Cause::Trouble("hosts hold different results".into()));
        };
        match self.non_finite.judge(&cx.job, &negotiation.gradients) {
            Some(Objection::Faulty(workers)) => return Some(Body::Propose(non_finite::give_up(cx, workers))),
            Some(Objection::TooMany(mismatch)) => return Some(self.pronounce(cx, *mismatch)),
            None => {}
        }
        self.snapshots.handle_state_size(negotiation.audit.state_bytes());
        cx.room.handle_state_size(self.snapshots.state_bytes);
        // When all leave together they stay members, to save the last snapshot.
        let ending = negotiation.leaving.len() == cx.job.assignment.by_rank.len();
        if self.snapshots.await_kept(cx, &step, ending) {
            return None;
        }
        if self.snapshots.needs_remaining_room(cx) {
            self.snapshots.order_for_room(cx);
            return None;
        }
        if !self.durability.may_agree(cx, &step) || members::is_short_of_hosts(cx) {
            return None;
        }
        let protection = *self.protection.insert(Protection::of(cx));
        // An agreed step would settle the hash of a sole survivor, although a member with another may yet return.
        let is_unchecked = self.result_hashes.is_unchecked(&cx.job);
        if (step.finishes.commit || is_unchecked) && !protection.allows_commit(cx) {
            self.snapshots.order_repair(cx, protection);
            return None;
        }
        let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
        if !ending && let Some(first) = negotiation.leaving.first() {
            let (count, first) = (negotiation.leaving.len(), cx.job.membership.whereabouts(*first));
            proposal.because(match count {
                1 => format!("{first} left as announced"),
                _ => format!("{count} left as announced, among them {first}"),
            });
            proposal.remove_all(negotiation.take_leaving(), RemovalCause::Left);
        }
        if let Some(warning) = self.non_finite.handle_step(cx.now, &cx.job, &negotiation.gradients) {
            cx.note(warning);
        }
        self.detector.forgive_lateness(cx);
        self.detector.add_dead(cx, &mut proposal);
        if !ending {
            if !negotiation.may_be_partial() {
                self.detector.add_stragglers(cx, &mut proposal);
            }
            self.thin_lines.add_thin(cx, &mut self.detector, &mut proposal);
        }
        let proposal = self.admission.at_commit(cx, &self.detector, proposal, ending);
        let costs = self.shares.end_step(cx, negotiation, proposal.as_ref());
        Some(Body::Agree {
            step,
            proposal,
            listeners: admission::listeners(cx),
            typical_ms: self.timing.typical_ms(cx),
            costs,
            untested: non_finite::untested(&cx.job, &negotiation.gradients),
        })
    }

    fn pronounce(&mut self, cx: &Context, mismatch: Mismatch) -> Body {
        let Consequences { mismatch, remove, suspect_hosts } =
            self.culprits.handle_mismatch(cx.now, &cx.job, mismatch, self.detector.ready_learners(cx));
        // From its third strike on, a host waits ever longer before its workers are admitted.
        suspect_hosts.into_iter().for_each(|host| self.detector.strike(cx.now, failure_detector::whole(host)));
        let mut proposal = Proposal { changes: cx.job.epoch(), ..Proposal::default() };
        for worker in remove {
            proposal.remove(worker, RemovalCause::Misbehaved);
            proposal.because(format!("{} was wrong twice running", cx.job.membership.whereabouts(worker)));
            self.detector.keep_out(cx.now, worker);
        }
        Body::Retry { cause: Cause::Mismatch(Box::new(mismatch)), proposal: (!proposal.is_empty()).then_some(proposal) }
    }

    fn wind_down(&mut self, cx: &mut Context) -> Option<Body> {
        let Self { census, snapshots, last_snapshot, result_hashes, negotiation, .. } = self;
        let agreed_hash = negotiation.as_ref().and_then(Negotiation::agreed_hash);
        WindDown { census: *census, snapshots, last_snapshot, result_hashes, agreed_hash }.decide(cx)
    }
}

/// A snapshot also compares workers outside the membership. They load the state again, and no epoch removes them.
fn heal_after_snapshot(cx: &mut Context, finding: &Finding, result_hashes: &mut ResultHashes) -> Option<Body> {
    let mut proposal = match finding {
        Finding::Drifted(workers) | Finding::Changed(workers) => heal(cx, workers),
        // The next snapshot finds the tie again.
        Finding::Tied(hashes) if !result_hashes.poll_tie(cx, hashes) => return None,
        Finding::Tied(hashes) => reload_all(cx, hashes),
        Finding::Disputed => {
            return cx.job.can_step().then_some(Body::Retry { cause: Cause::Audit, proposal: None });
        }
        Finding::Agreed(_) => return None,
    };
    proposal.leave.retain(|worker| cx.job.membership.contains(*worker));
    early_leavers::keep_offer(cx, &proposal);
    match finding {
        _ if proposal.is_empty() => None,
        Finding::Tied(_) => Some(order_replay(proposal, &cx.job)),
        _ => Some(Body::Propose(proposal)),
    }
}
