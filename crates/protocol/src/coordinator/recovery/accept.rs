//! Carrying out `instep recover`, or `instep store` when the store is lost: what is kept, what the operator is told, and
//! when steps may be given up.
//!
//! | the command | the leader |
//! | --- | --- |
//! | would lose steps that an unreadable object or a hung disk may hold | fails it |
//! | would lose steps, although the store that it leaves can be read | fails it |
//! | is a dry run | puts its forecast in the ledger, and answers with it |
//! | accepts a loss beyond the ledger's forecast, or beyond its own bound | fails it |
//! | has no bound for this job | announces the loss, and waits for the command to come back with one |
//! | accepts a loss within both | goes on |

use std::collections::BTreeSet;

use super::Recovery;
use super::plan::{IF_GONE, IF_NEW, wait};
use super::reserve::Finding;
use super::salvage::{alternatives, newest_in_memory, other_history, reach};
use super::search::Search;
use crate::commit::{CommitRecord, store_name};
use crate::coordinator::Context;
use crate::coordinator::durability::store::scan::Listing;
use crate::coordinator::shared::decisions::describe_earlier_loss;
use crate::coordinator::shared::moving::way_to_old_store;
use crate::job_state::{Contest, JobState};
use crate::loss::{Doubt, Forecast, Loss};
use crate::message::{Answer, Awaited, Decision, Holdup};
use crate::{Step, older_states};

/// The checks that an operator's command has overruled, each with what the job was waiting for.
pub type Overruled = Vec<(Doubt, String)>;

/// A decision that may be carried out now.
pub struct Accepted {
    /// The record to make the fence from, without the steps that are given up.
    pub record: CommitRecord,
    /// It gives something up, or rests on other pieces than the chosen record names.
    pub is_new_generation: bool,
    /// What the operator is told.
    pub report: String,
}

/// The way to the newest state that is left.
struct Salvaged {
    /// The chosen record, or one with another snapshot and log.
    record: CommitRecord,
    kept: Option<Step>,
    /// Workers have failed to replay the step after that.
    is_unreplayable: bool,
    /// No state of the chosen history is left, and this is of another.
    is_of_other_history: bool,
    /// The record's snapshot is a reserve that no hash can check.
    is_unverified: bool,
}

impl Salvaged {
    /// The last step of the chosen history that is not given up.
    fn kept_of_chosen(&self) -> Option<Step> {
        if self.is_of_other_history { Some(Step(0)) } else { self.kept }
    }
}

impl Recovery {
    /// Takes the command as far as it can go. It ends here unless it is accepted.
    pub(super) fn accept(
        &mut self,
        cx: &mut Context,
        decision: &Decision,
        chosen: &CommitRecord,
        store: Option<&str>,
        overruled: &Overruled,
    ) -> Result<Accepted, Holdup> {
        let id = decision.id;
        if decision.is_dry_run && self.answers.is_empty() && store.is_none() && cx.job.has_left_state_on_hosts() {
            let why = format!(
                "the job has finished at step {}, and its state is on the disks of hosts that have exited, so nothing can \
                 be checked\nhint: to see what those disks hold, start the hosts and run this command again",
                cx.job.agreed
            );
            return self.end(cx, id, Answer::Refused(why));
        }
        let salvaged = self.salvage(cx, id, chosen, store)?;
        let unverified = salvaged.is_unverified.then_some(Doubt::UnverifiedState);
        let doubts = overruled.iter().map(|(doubt, _)| *doubt).chain(unverified).collect();
        let kept = salvaged.kept_of_chosen();
        let gives_up_a_store = cx.decisions.gives_up_store() && chosen.store.is_some();
        let at_risk = BTreeSet::from_iter(chosen.kept.iter().filter(|_| gives_up_a_store).map(|it| it.step));
        let kept_of_other = salvaged.kept.filter(|_| salvaged.is_of_other_history);
        let loss = Loss {
            had: chosen.state().max(kept),
            kept,
            doubts,
            kept_of_other,
            risks_kept_steps: !at_risk.is_empty(),
            kept_steps_at_risk: at_risk,
        };
        let obstacle = self.search.as_ref().and_then(|search| search.obstacle(cx));
        if let Some(why) = obstacle.filter(|_| loss.kept < loss.had) {
            return self.end(cx, id, Answer::Refused(format!("nothing has been given up, since {why}")));
        }
        let leaves_store = cx.decisions.gives_up_store() && chosen.store != store.map(store_name);
        if leaves_store && cx.decisions.was_store_readable && loss.kept < loss.had && loss.had > Some(Step(0)) {
            let why = "nothing has been given up, since the old store takes no writes and can still be read\nhint: copy all \
                       of it to a new store, and run this command with that one's URL. If the old store lacks those \
                       steps too, start the coordinators with the copy's URL first";
            return self.end(cx, id, Answer::Refused(why.into()));
        }
        let is_new_generation = !loss.is_nothing() || salvaged.record != *chosen;
        let retried = replay_limit(cx, chosen).filter(|limit| self.may_replay_again() && Some(*limit) < loss.kept);
        let retried = retried.map_or(String::new(), |limit| {
            format!(
                "\nEarlier workers could not replay the steps after {limit}, but others may. To give those steps up, run \
                 this command while no worker is running."
            )
        });
        let notes =
            retried + &self.describe_contest(cx).unwrap_or_else(|| self.describe_unconfirmed(cx).unwrap_or_default());
        let describe = |is_accepted| {
            // Once it is done, the leader says which of them were left behind.
            let at_risk = if is_accepted { String::new() } else { loss.describe_kept_steps() };
            let way_back = if !is_accepted && loss.kept < loss.had { way_to_old_store(chosen) } else { "" };
            describe(&loss, &salvaged, overruled, is_accepted) + way_back + &at_risk + &notes
        };

        let forecast = Forecast { job: chosen.job, loss: loss.clone() };
        if decision.is_dry_run {
            self.record_forecast(cx, &forecast)?;
            let next = "\nNothing has been changed. To go on, run the command again with --accept-data-loss.";
            let has_work = is_new_generation || decision.may_give_up_store();
            return self.end(cx, id, Answer::Forecast(describe(false) + if has_work { next } else { "" }, forecast));
        }
        let [bound, in_ledger] =
            [&decision.bound, &cx.job.forecast].map(|it| it.as_ref().filter(|it| it.job == chosen.job));
        if bound.into_iter().chain(in_ledger).any(|printed| !loss.is_within(&printed.loss)) {
            let how = if decision.may_give_up_store() { "with --dry-run in place of" } else { "without" };
            let why = format!(
                "nothing has been given up, since more would be lost than was printed before. {}\nhint: bring back what \
                 has gone since, or run the command {how} --accept-data-loss and then accept what it prints",
                describe(false)
            );
            return self.end(cx, id, Answer::Refused(why));
        }
        // Even a loss of nothing is announced: the steps that a dry run counted on may have gone without a trace.
        if bound.is_none() {
            cx.decisions.announce(id, describe(false), forecast);
            return wait(Awaited::Operator, "the operator's command, to say how much it may give up");
        }
        let earlier = describe_earlier_loss(decision, chosen).filter(|_| bound.is_some_and(|it| it.loss != loss));
        let report = describe(true) + &earlier.unwrap_or_default();
        let mut record = salvaged.record;
        if salvaged.kept < record.state() {
            record.truncate(salvaged.kept);
        }
        Ok(Accepted { record, is_new_generation, report })
    }

    /// Reads the store during the wait for the last leader, so that the two times don't add up. A leader that is alive
    /// writes a record within a quarter of that wait, and deletes objects, so nothing is read until it has missed one.
    pub(super) fn search_store_early(
        &mut self,
        cx: &mut Context,
        decision: u64,
        chosen: &CommitRecord,
        listing: &Listing,
        store: Option<&str>,
    ) {
        if listing.unchanged_for < cx.config.takeover_wait / 3 {
            self.search = None;
            return;
        }
        let search = self.search.get_or_insert_with(|| Search::begin(decision, chosen, store));
        search.seek(chosen);
        search.read_store(cx);
    }

    /// Waits until the ledger has the forecast. The next command may come from another machine.
    fn record_forecast(&mut self, cx: &Context, forecast: &Forecast) -> Result<(), Holdup> {
        // An earlier release can't read this entry. A command that has started its own leader keeps it in the directory.
        let is_kept_by_command = cx.config.is_for_dry_run && cx.job.forecast.is_none();
        if is_kept_by_command || cx.job.forecast.as_ref() == Some(forecast) {
            return Ok(());
        }
        self.forecast = Some(forecast.clone());
        wait(Awaited::Ledger, "the ledger, to take what would be lost")
    }

    /// Ends the command, and leaves the job as it is.
    fn end(&mut self, cx: &mut Context, id: u64, answer: Answer) -> Result<Accepted, Holdup> {
        cx.decisions.conclude(id, answer);
        self.search = None;
        Err(self.holdup.clone())
    }

    /// An operator decides a contest by stopping a host. While both sides run, they would repeat their hashes to the
    /// new leader, and its dispute would make a worker drop what may be the only right state.
    pub(super) fn remaining_contest(&self, cx: &Context, state: &JobState) -> Option<Contest> {
        state.contest.as_ref()?.among(|host| self.answers.contains_key(&host) && cx.fleet.is_heard(cx.now, host))
    }

    /// Whether just one host is left whose workers keep their states for want of a replay. The operator has chosen it.
    pub(super) fn is_one_side_left(&self, cx: &Context) -> bool {
        self.hosts_in_doubt(cx) == 1
    }

    fn hosts_in_doubt(&self, cx: &Context) -> usize {
        self.answers.iter().filter(|(host, it)| it.has_state_in_doubt && cx.fleet.is_heard(cx.now, **host)).count()
    }

    /// The command may end a contest too, although `instep status` may have named only another wait.
    fn describe_contest(&self, cx: &Context) -> Option<String> {
        if (cx.job.contest.is_none() && self.hosts_in_doubt(cx) == 0) || cx.job.hash_after(cx.job.agreed).is_some() {
            return None;
        }
        let outcome = if self.remaining_contest(cx, &cx.job).is_some() || self.hosts_in_doubt(cx) > 1 {
            "Their hosts are still running. To choose, first stop the host that you don't trust."
        } else {
            "With --accept-data-loss, those that are still running are believed."
        };
        Some(format!("\nWorkers have had different hashes of the result of step {}. {outcome}", cx.job.agreed))
    }

    /// The command also ends the wait for a second hash of a sole survivor's result, or of a lone replay.
    fn describe_unconfirmed(&self, cx: &Context) -> Option<String> {
        let job = &cx.job;
        let is_unconfirmed = job.wants_second_opinion() || job.must_replay();
        let is_left = !job.membership.is_empty() || job.reserve.is_some();
        ((is_unconfirmed && is_left) || self.answers.values().any(|it| it.has_unchecked_state)).then(|| {
            format!(
                "\nNo second worker has confirmed the result of step {}. If the saved data can't check it, \
                 --accept-data-loss takes the state that is left as it is, unverified.",
                job.agreed
            )
        })
    }

    /// Whether a worker is there that may replay what others could not. Steps that are whole are not given up meanwhile.
    fn may_replay_again(&self) -> bool {
        self.answers.values().any(|answer| answer.has_workers)
    }

    /// The newest state of `chosen` that a worker has, or that can be rebuilt.
    fn salvage(
        &mut self,
        cx: &mut Context,
        decision: u64,
        chosen: &CommitRecord,
        store: Option<&str>,
    ) -> Result<Salvaged, Holdup> {
        let ours = self.answers.values().filter(|answer| self.is_on_history(cx, answer, chosen, answer.applied));
        // A worker that has applied an agreed step drops its state unless the new term keeps that step.
        let last_kept = self.held_steps(cx, chosen).last().map_or(chosen.step, |last| last.step);
        let ours = ours.filter(|answer| answer.applied <= Some(last_kept));
        let in_memory = ours.filter_map(|answer| newest_in_memory(chosen, answer)).max();
        let mut best = Salvaged {
            record: chosen.clone(),
            kept: in_memory,
            is_unreplayable: false,
            is_of_other_history: false,
            is_unverified: false,
        };
        if in_memory.is_some() && in_memory == chosen.state() {
            return Ok(best);
        }
        if store.is_none() && self.answers.is_empty() {
            return wait(Awaited::Answers, "a host: with none, there is nothing to go on from");
        }
        let limit = replay_limit(cx, chosen).filter(|_| !self.may_replay_again());
        let named = self.newest_state(cx, chosen).reserve.clone();
        let have_archives_answered = self.seek_in_archives(cx, chosen);
        let hosts_reserves = self.all_reserves(cx, chosen, Finding::Sound);
        let unverified = self.all_reserves(cx, chosen, Finding::Unverified);
        let search = self.search.get_or_insert_with(|| Search::begin(decision, chosen, store));
        let searching = || wait(Awaited::Answers, "the hosts and the store, to check every piece that they hold");
        search.seek(chosen);
        search.advance(cx);
        if !search.is_idle(cx) && !search.seeks_older() {
            return searching();
        }
        // The newest state that can be rebuilt if the workers die.
        let mut saved = reach(chosen, &search.found, limit);
        best.kept = best.kept.max(saved);
        if best.kept == chosen.state() {
            return if search.has_waited_for_hosts(cx) { Ok(best) } else { searching() };
        }

        // Older snapshots are read while hosts may still arrive. Nobody waits for those reads if a host makes them needless.
        let sighted = self.sightings.of(chosen.job).map(|sighting| &sighting.record);
        let records = Vec::from_iter(sighted.chain(search.older.values().rev()).cloned());
        let mut others = Vec::from_iter(records.iter().flat_map(|other| alternatives(chosen, other)));
        others.retain(|other| other.snapshot.as_ref().is_some_and(|snapshot| search.may_be_whole(snapshot)));
        search.seek_older();
        others.iter().for_each(|other| search.seek(other));
        named.iter().filter_map(|reserve| reserve.in_place_of(chosen)).for_each(|record| search.seek(&record));
        search.advance(cx);
        if !search.is_idle(cx) || !search.has_waited_for_hosts(cx) || !have_archives_answered {
            return searching();
        }
        for record in others {
            let kept = reach(&record, &search.found, limit);
            if kept > best.kept {
                (best, saved) = (Salvaged { record, kept, ..best }, kept);
            }
        }
        // Only now, since it may have steps that were never committed.
        for record in named.iter().chain(&hosts_reserves).filter_map(|reserve| reserve.in_place_of(chosen)) {
            let kept = reach(&record, &search.found, limit);
            // It is taken even if a worker has as much, since the fence ends its use, and that worker may go.
            if kept > saved && best.kept < chosen.state() {
                (best, saved) = (Salvaged { record, kept: kept.max(best.kept), ..best }, kept);
            }
        }
        let mut snapshots = older_states::snapshots(chosen, records.iter().map(|record| &**record));
        snapshots.retain(|snapshot| search.may_be_whole(snapshot));
        // The kept steps are read one at a time, since each is as large as the state.
        for record in snapshots.iter().map(|kept| chosen.back_at(kept)) {
            if record.state() <= best.kept {
                break;
            }
            search.seek(&record);
            search.advance(cx);
            if !search.is_idle(cx) {
                return searching();
            }
            if let kept @ Some(_) = reach(&record, &search.found, limit) {
                best = Salvaged { record, kept, ..best };
            }
        }
        for record in unverified.iter().filter_map(|reserve| reserve.in_place_of(chosen)) {
            let kept = reach(&record, &search.found, limit);
            if kept > best.kept {
                best = Salvaged { record, kept, is_unverified: true, ..best };
            }
        }
        if best.kept.is_none() {
            let sighted = self.sightings.of(chosen.job).map(|sighting| (&sighting.record, sighting.committed));
            let all = sighted.chain(search.older.values().rev().map(|record| (record, record.confirmed)));
            let others = Vec::from_iter(all.filter_map(|(other, committed)| other_history(chosen, other, committed)));
            others.iter().for_each(|other| search.seek(other));
            search.advance(cx);
            if !search.is_idle(cx) {
                return searching();
            }
            for record in others {
                let kept = reach(&record, &search.found, None);
                if kept > best.kept {
                    best = Salvaged { record, kept, is_of_other_history: true, ..best };
                }
            }
            return Ok(best);
        }
        // The steps that are given up may have displaced kept ones that a backup or an old disk still has.
        if best.kept < chosen.state() {
            let was_kept = |id| records.iter().any(|record| record.kept.with_id(id).is_some());
            snapshots.iter().filter(|it| was_kept(it.id)).for_each(|kept| best.record.kept.insert(kept));
        }
        best.is_unreplayable = limit.is_some() && best.kept >= limit && best.kept < chosen.state();
        Ok(best)
    }
}

/// The last step of `chosen` that could be replayed, if the workers that last tried didn't get to its end.
fn replay_limit(cx: &Context, chosen: &CommitRecord) -> Option<Step> {
    cx.job.replay_limit.filter(|limit| limit.applies_to(chosen)).map(|limit| limit.step)
}

fn describe(loss: &Loss, salvaged: &Salvaged, overruled: &Overruled, is_accepted: bool) -> String {
    let (goes_on, given_up) = if is_accepted { ("goes on", "are given up") } else { ("would go on", "would be lost") };
    let Salvaged { is_unreplayable, is_of_other_history, .. } = *salvaged;
    let from = match salvaged.kept.unwrap_or_default() {
        step if is_of_other_history && step > Step(0) => format!("step {step} of its other history"),
        step => format!("step {step}"),
    };
    let mut report = match (loss.had, loss.kept) {
        (None, _) => format!("The job has no state yet, and {goes_on} from the beginning."),
        (Some(had), None) => format!(
            "No whole snapshot is left. The job {goes_on} from the beginning, and all {had} committed steps {given_up}."
        ),
        (Some(had), Some(kept)) if kept < had => {
            format!("The job {goes_on} after {from}. Committed steps {} to {had} {given_up}.", kept.next())
        }
        (Some(_), Some(_)) => {
            format!("The job {goes_on} after {from}, the newest that is known to be committed.")
        }
    };
    if salvaged.is_unverified {
        report.push_str(
            "\nThat state is unverified: one worker has saved it, and no hash is left to show that this worker had not drifted.",
        );
    }
    if salvaged.is_unverified && !is_accepted {
        report.push_str(" To do without it, stop the hosts that have it, and run this command again.");
    }
    if is_unreplayable {
        report.push_str("\nThe workers that last tried could not replay those steps with the saved hashes.");
    }
    if is_unreplayable && !is_accepted {
        report.push_str(" With the program, settings and kind of machine that took them, nothing may need to be lost.");
    }
    for (_, reason) in overruled {
        let reason = reason.trim_end_matches(IF_GONE).trim_end_matches(IF_NEW).trim_end();
        report.push_str(&format!("\nIt was waiting for {reason} Any such steps {given_up}."));
    }
    report
}
