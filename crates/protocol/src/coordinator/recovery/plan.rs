//! Whether a starting leader may go on, and from where. Each check either passes or says what the job waits for.
//!
//! | check | the leader waits while |
//! | --- | --- |
//! | which job | there is none, or the ledger, the store and the hosts don't point to one |
//! | which record | committed steps are on two histories, or a host may have refused one of them |
//! | which store | the coordinator's store is not the job's, has no record that can be read, or has lost some that nobody else has |
//! | the last leader | it is on another ledger, and its records in the store are still moving |
//! | a new job | there is no store, the ledger names no host, and this process has not seen the job led |
//! | the quorum | there is no store, or it was rolled back, and too few witnesses have answered |
//! | agreed steps | hosts that may hold them have not had the time to answer |
//! | the store's log | its names show committed steps that no record in sight has |
//!
//! `job.rs` has the first and the third, `history.rs` the second, `agreed.rs` the agreed steps and `checks.rs` the rest. Only
//! the agreed steps are decided by a timer. `accept.rs` has what an operator may overrule, and `fence.rs` how the term begins.

use super::checks::{
    check_job_is_new, check_newest_readable, check_no_record_is_lost, check_some_record_readable, is_ledger_old,
    is_rolled_back,
};
use super::history::{Fork, Sighting};
use super::{Recovery, resume};
use crate::commit::{CommitRecord, store_name};
use crate::coordinator::shared::start::Start;
use crate::coordinator::{Action, Context};
use crate::job_state::Dispute;
use crate::job_state::JobState;
use crate::loss::Doubt;
use crate::message::{Answer, Awaited, Decision, DecisionKind, Holdup, ToHost};

/// How a reason for waiting ends, if an operator may overrule it.
pub const IF_GONE: &str = "If they are gone for good, run `instep recover`";
pub const IF_NEW: &str = "If the job has had none, run `instep recover`";

pub enum Plan {
    Begin(Box<Start>),
    /// The job has left our store. The ledger is told, so that a coordinator with the right store can go on.
    Remember(Box<JobState>),
}

pub fn wait<T>(awaited: Awaited, reason: impl Into<String>) -> Result<T, Holdup> {
    Err(awaited.said_as(reason))
}

impl Recovery {
    pub(super) fn plan(&mut self, cx: &mut Context) -> Result<Plan, Holdup> {
        let decision = cx.decisions.current().cloned();
        if self.is_own_store_of_no_use(cx) {
            cx.decisions.allow_giving_up_store(self.is_own_store_readable(cx));
        }
        (self.is_misconfigured, self.lacks_access) = (false, false);
        self.exportable = None;
        // An operator who gives the job's store up names the one to go on with.
        let (store, abandons_store) = match &decision {
            Some(Decision { kind: DecisionKind::Store(url), .. }) if cx.decisions.gives_up_store() => {
                (url.clone(), true)
            }
            Some(Decision { kind: DecisionKind::Store(url), is_dry_run: false, .. })
                if self.is_moving_to(cx, url.as_deref()) =>
            {
                (url.clone(), false)
            }
            _ => (cx.config.store.clone(), false),
        };
        let listing = self.list_store(cx, store.as_deref(), abandons_store)?;
        let Some(job) = self.find_job(cx, listing.as_ref())? else { return self.create(cx, decision, listing) };
        if let Some(init) = decision.as_ref().filter(|it| it.kind == DecisionKind::Init && it.id != job.0) {
            cx.decisions.conclude(init.id, init.answer_for_existing(job));
        }
        let recovering = decision.filter(|it| it.kind == DecisionKind::Recover || abandons_store);

        // What an earlier command found is out of date.
        self.search.take_if(|search| recovering.as_ref().is_none_or(|decision| decision.id != search.decision));

        let mut overruled = Vec::new();
        let mut overrule = |doubt: Doubt, check: Result<(), Holdup>| match check {
            Err(holdup) if recovering.is_some() => {
                overruled.push((doubt, holdup.reason));
                Ok(())
            }
            check => check,
        };
        let ledger = cx.job.job.map(|_| cx.job.commit.id);
        let commit = match self.sightings.choose(job, ledger) {
            None => return wait(Awaited::Answers, "a host, to send its commit record"),
            Some(Ok(chosen)) => {
                if let Some(refusing) = self.sightings.refusing(&chosen.record) {
                    overrule(Doubt::TwoHistories, wait(Awaited::OneHistory, describe_refusal(chosen, refusing)))?;
                }
                chosen.record.clone()
            }
            Some(Err(fork)) => {
                overrule(Doubt::TwoHistories, wait(Awaited::OneHistory, describe_fork(&fork)))?;
                fork.0.record
            }
        };
        let commit = self.with_late_step(cx, commit);
        if let Some(decision) = recovering.as_ref().filter(|_| abandons_store)
            && store.as_deref().map(store_name) != commit.store
            && let Some(why) = listing.as_ref().and(self.scan.as_ref()).and_then(|scan| scan.describe_foreign_data(job))
        {
            cx.decisions.conclude(decision.id, Answer::Refused(why));
            // The store may be emptied before the next command, and only preparing it again shows that.
            self.is_prepared = false;
            return Err(self.holdup.clone());
        }
        self.chosen = Some(commit.clone());
        if abandons_store {
            self.check_store_was_judged(cx, &commit, store.as_deref(), listing.as_ref())?;
        } else if let Err(holdup) = self.check_store(cx, &commit, store.as_deref(), listing.as_ref()) {
            if commit.is_closing && (cx.job.job.is_none() || cx.job.commit.id < commit.id) {
                let known = resume::newest_state([&cx.job].into_iter(), &commit).cloned();
                // The leader that goes on will ask who holds the agreed steps.
                let steps = known.iter().flat_map(|known| resume::savable_steps(known, &commit, |_| true)).collect();
                return Ok(Plan::Remember(Box::new(resume::resume(&cx.job, known.as_ref(), commit, steps))));
            }
            return Err(holdup);
        }
        if cx.job.job == Some(job) || listing.as_ref().is_some_and(|listing| listing.record.is_some()) {
            cx.turn_away_strangers(job, |host| self.answers.get(&host).and_then(|answer| answer.job));
        }
        if let Some(listing) = &listing {
            // The store may be a copy on a server that ignores conditional puts, and then no fence would hold.
            if cx.job.job.is_none() && listing.record.is_some() {
                self.list_store(cx, store.as_deref(), true)?;
            }
            // The log is listed during the wait for the last leader, so that it costs no time.
            if let Some(scan) = self.scan.as_ref().filter(|_| listing.record.is_some() && is_ledger_old(cx, &commit)) {
                scan.list_objects(cx);
            }
            let last_leader = self.check_last_leader(cx, &commit, listing);
            if let Some(decision) = recovering.as_ref().filter(|_| last_leader.is_err()) {
                self.search_store_early(cx, decision.id, &commit, listing, store.as_deref());
            }
            last_leader?;
            let readable = check_newest_readable(&commit, listing).and_then(|()| check_some_record_readable(listing));
            overrule(Doubt::DamagedRecord, readable)?;
        }
        self.outbid(cx, job)?;
        let is_stored = listing.as_ref().is_some_and(|listing| !is_rolled_back(&commit, listing));
        if commit.quorums.is_provisional() && !is_stored && cx.job.commit.id != commit.id {
            overrule(
                Doubt::AbsentHosts,
                wait(
                    Awaited::FormerHosts,
                    format!("hosts that have taken part in the job: those that are here saw only its start. {IF_GONE}"),
                ),
            )?;
        }
        // A record that our ledger lacks shows that another leader has come since, which may still be committing steps.
        self.is_trusted &= cx.job.commit.id == commit.id;
        // A new store has no record yet, but no host knows more than the leader that has just closed the old one.
        let has_just_closed = self.is_trusted && commit.is_closing;
        if commit.quorums.is_provisional() && !is_stored && !has_just_closed {
            overrule(Doubt::AbsentHosts, self.check_holders_answered(cx, job))?;
        }
        let is_new = check_job_is_new(cx, &commit);
        // A standby may have followed the job since its creation.
        self.lacks_access = is_new.is_err();
        overrule(Doubt::AbsentHosts, is_new)?;
        // `instep recover` must report the hosts that it gives up, also those that a trusted leader would not wait for.
        let is_trusted = self.is_trusted && (recovering.is_none() || abandons_store);
        if !is_stored && !is_trusted {
            let quorum = match self.check_quorum(cx, &commit) {
                Err(_) if recovering.is_none() && self.is_between_stores(cx, &commit) => Ok(()),
                quorum => quorum,
            };
            // What shows that the ledger is behind may be known to this process alone.
            self.lacks_access = quorum.is_err() && cx.job.commit.id == commit.id;
            let quorum = match quorum {
                Err(holdup) if recovering.is_none() => Err(self.report_finish(cx, &commit, holdup)),
                other => other,
            };
            overrule(Doubt::AbsentHosts, quorum)?;
        }
        self.exportable = (is_stored && commit.snapshot.is_some() && recovering.is_none()).then(|| commit.clone());
        self.check_hosts_had_time(cx, &commit)?;
        if listing.as_ref().is_some_and(|listing| listing.record.is_some()) {
            let step_in_log = self.find_step_in_log(cx, &commit)?;
            overrule(Doubt::DamagedRecord, check_no_record_is_lost(&commit, step_in_log))?;
        }

        let Some(decision) = recovering else {
            if cx.config.is_for_dry_run {
                return wait(Awaited::Operator, "the operator's command");
            }
            if self.is_failed_first_try(cx, &commit, is_stored) {
                cx.note("the last run committed no step, so the job begins anew with this run's initial state".into());
                let mut commit = CommitRecord::clone(&commit);
                commit.truncate(None);
                self.states.clear();
                return Ok(Plan::Begin(Box::new(self.start(cx, commit, store, listing.as_ref(), true))));
            }
            let commit = self.choose_snapshot(cx, &commit, store.as_deref())?;
            let start = self.start(cx, commit, store, listing.as_ref(), false);
            return Ok(Plan::Begin(Box::new(start)));
        };
        self.check_all_have_promised(cx, job)?;
        let accepted = self.accept(cx, &decision, &commit, store.as_deref(), &overruled)?;
        if !accepted.record.contains(&commit, commit.state()) {
            self.states.clear();
        }
        let is_new_generation = abandons_store || accepted.is_new_generation;
        let mut start = self.start(cx, accepted.record, store, listing.as_ref(), is_new_generation);
        start.state.forecast = None;
        start.state.accepted_result = Some(start.state.last_agreed);
        start.state.contest = self.remaining_contest(cx, &start.state).map(Into::into);
        if self.is_one_side_left(cx) {
            start.state.dispute = Dispute::None;
            let chosen = self.answers.keys().filter(|host| cx.fleet.is_heard(cx.now, **host));
            cx.out.push_back(Action::Send(chosen.copied().collect(), ToHost::ForgetTies));
        }
        start.outcome = Some((decision.id, accepted.report));
        Ok(Plan::Begin(Box::new(start)))
    }
}

fn describe_fork(Fork(first, second): &Fork) -> String {
    format!(
        "an operator: the job has two histories, and both have committed steps. The first: {first}. The second: {second}. \
         `instep recover` keeps the first. To keep the second, stop the first's hosts, and start a coordinator with an \
         empty ledger and only the second's hosts or store"
    )
}

fn describe_refusal(chosen: &Sighting, refusing: &Sighting) -> String {
    format!(
        "an operator: the job has two histories, since the store or the ledger has lost a record. The first: {chosen}. The second: \
         {refusing}, and its workers may have been told that a step of the first is refused. `instep recover` keeps the \
         first, whose steps those workers then apply. The second may have later steps."
    )
}
