//! How long a starting leader waits for hosts that may hold steps which are agreed and not committed.
//!
//! These are the only waits of recovery that a timer ends, and they can cost only steps that were never committed.
//! While no host at all has answered, no timer ends the wait. An operator's command does, and the term then begins with
//! the agreed steps, in the state of a running leader that has lost all its hosts. It also begins with them while absent
//! workers may have the only copy of the committed state.

use std::sync::Arc;
use std::time::Duration;

use super::plan::wait;
use super::{Recovery, resume};
use crate::clock::ms;
use crate::commit::CommitRecord;
use crate::coordinator::Context;
use crate::coordinator::shared::fleet::REDIAL;
use crate::coordinator::shared::members::has_able_successor;
use crate::job_state::JobState;
use crate::message::{Awaited, DecisionKind, Holdup};
use crate::saved::AgreedStep;
use crate::{AttemptId, DiskId, HostId};

/// How long a coordinator that has just started gives running hosts to connect. They redial several times a second.
pub const ARRIVAL: Duration = ms(700);
/// Hosts ping a starting leader twice a second, so one that was heard within this time is alive.
pub const ALIVE: Duration = ms(600);
/// How long a connected host that is alive gets to answer.
const ANSWER: Duration = ms(250);
/// How long hosts get to answer, or to dial again, before agreed steps that none of the others holds are given up.
const ANSWER_BEFORE_GIVING_UP: Duration = ms(1_000);
/// A command that waits is repeated within this time.
const COMMAND_REPEATS: Duration = ms(3_000);

impl Recovery {
    /// Whether an operator waits for the term to begin, and no host is there to say which steps it holds.
    fn is_asked_to_begin_alone(&self, cx: &Context) -> bool {
        let has_decision = cx.decisions.current().is_some_and(|it| it.kind != DecisionKind::Init);
        self.answers.is_empty() && (has_decision || self.change_asked.is_some_and(|at| cx.since(at) < COMMAND_REPEATS))
    }

    /// Whether a host that is alive has been asked only a moment ago, and has yet to answer.
    pub(super) fn is_any_answer_due(&self, cx: &Context) -> bool {
        let has_answered = |host| self.answers.get(&host).is_some_and(|answer| answer.asked == self.ballot);
        let mut alive = cx.fleet.iter().filter(|peer| cx.since(peer.heard) < ALIVE);
        cx.since(self.asked) < ANSWER && alive.any(|peer| !has_answered(peer.info().id))
    }

    pub(super) fn known_state<'a>(&'a self, cx: &'a Context, commit: &CommitRecord) -> Option<&'a JobState> {
        // The ledger's comes last, and so wins a tie.
        resume::newest_state(self.states.values().chain([&cx.job]), commit)
    }

    pub(super) fn holders(&self, attempt: AttemptId) -> Vec<HostId> {
        self.answers.iter().filter(|(_, answer)| answer.held.contains(&attempt)).map(|(host, _)| *host).collect()
    }

    /// The agreed steps after `commit` that the hosts can still save.
    pub(super) fn held_steps(&self, cx: &Context, commit: &CommitRecord) -> Vec<Arc<AgreedStep>> {
        let mut steps = self.held_steps_of_known_state(cx, commit);
        steps.extend(self.late_steps(cx, commit, &steps).unwrap_or_default());
        steps
    }

    fn held_steps_of_known_state(&self, cx: &Context, commit: &CommitRecord) -> Vec<Arc<AgreedStep>> {
        let Some(known) = self.known_state(cx, commit) else { return Vec::new() };
        if self.may_absent_workers_have_last_copy(cx, known, commit) {
            let mut steps = resume::savable_steps(known, commit, |_| true);
            resume::drop_unapplied(&mut steps);
            if !steps.is_empty() {
                return steps;
            }
        }
        if !self.is_asked_to_begin_alone(cx) {
            // This process may have ended its last term because the only holders can't use the store.
            let counts = |host| !(self.is_trusted && known.has_unlogged_steps() && has_able_successor(cx, host));
            return resume::savable_steps(known, commit, |attempt| self.holders(attempt).into_iter().any(counts));
        }
        // The hosts may yet return. But a step that a member waits for would hold up a change of the store until then.
        let mut steps = resume::savable_steps(known, commit, |_| true);
        steps.truncate(steps.iter().take_while(|step| !step.finishes.commit).count());
        steps
    }

    /// What is saved may be gone without anybody knowing, until a worker that is here has the committed state. Absent workers
    /// that have applied agreed steps would drop their copy of it if the term began without those steps.
    fn may_absent_workers_have_last_copy(&self, cx: &Context, known: &JobState, commit: &CommitRecord) -> bool {
        let members = known.membership.hosts.iter().map(|crew| crew.host.id.disk);
        let is_back = |disk| self.answers.keys().any(|host| host.disk == disk);
        let is_any_absent = self.answers.values().any(|answer| answer.has_absent_worker)
            || !members.chain(other_holders(&cx.job, Some(known), commit)).all(is_back);
        self.answers.values().all(|answer| answer.applied < Some(commit.step)) && is_any_absent
    }

    /// Steps that are agreed and not committed live in the hosts' memory. Going on without them would be safe, but
    /// would make the workers that have applied them reload.
    pub(super) fn check_hosts_had_time(&self, cx: &Context, commit: &CommitRecord) -> Result<(), Holdup> {
        let known = self.known_state(cx, commit);
        let is_back = |disk| self.answers.keys().any(|host| host.disk == disk);
        let crews = known.map_or(&[][..], |known| &known.membership.hosts);
        let are_all_back = !crews.is_empty() && crews.iter().all(|crew| is_back(crew.host.id.disk));
        let is_early = if cx.config.embedded { self.answers.is_empty() } else { cx.now < ARRIVAL && !are_all_back };
        if is_early || self.is_any_answer_due(cx) {
            return wait(Awaited::Answers, "the hosts, to say what they hold");
        }
        let are_all_back = are_all_back && other_holders(&cx.job, known, commit).all(is_back);
        let is_held = |attempt| !self.holders(attempt).is_empty();
        // The last leader may have had learners that no record names, and that are dialling again.
        let knows_all = are_all_back && cx.config.embedded;
        let unheld = known.filter(|known| {
            let kept = resume::savable_steps(known, commit, is_held).len() as u64;
            commit.step.0 + kept < known.agreed.0 && !self.is_trusted && !knows_all
        });
        let may_be_redialling = !cx.config.embedded && cx.now < REDIAL && !are_all_back;
        let may_miss_step =
            self.may_miss_agreed_steps(known, commit) || known.is_some_and(|it| self.may_be_released(it));
        if may_be_redialling && may_miss_step {
            return wait(Awaited::Answers, "the last members' hosts, to say which steps they hold");
        }
        let waited = cx.since(self.asked.max(self.holder_left));
        let awaits_any_host = self.answers.is_empty() && !self.is_asked_to_begin_alone(cx);
        let may_unnamed_host_come = !cx.config.embedded && cx.now < REDIAL;
        let is_patient = awaits_any_host || waited < ANSWER_BEFORE_GIVING_UP || may_unnamed_host_come;
        match unheld.filter(|_| is_patient) {
            Some(known) => {
                wait(Awaited::AgreedStep, format!("a host, since step {} is agreed and may yet be saved", known.agreed))
            }
            None => Ok(()),
        }
    }

    /// Whether workers may have applied steps that the ledger has lost, and that no host has told of yet.
    ///
    /// | the newest known state | yes, if the last known step was advanced and |
    /// | --- | --- |
    /// | is of a finished job | never |
    /// | has members | none of their hosts, which vote on every step, has answered |
    /// | has none | one of the witnesses has not answered |
    /// | is older than `commit` | always, since nobody knows who the members were |
    fn may_miss_agreed_steps(&self, known: Option<&JobState>, commit: &CommitRecord) -> bool {
        let last = known.map_or(commit.logged(commit.step), |known| known.step(known.agreed));
        let is_unheard = match known {
            Some(JobState { finished: true, .. }) => false,
            Some(JobState { membership, .. }) if !membership.is_empty() => {
                membership.hosts.iter().all(|crew| !self.answers.contains_key(&crew.host.id))
            }
            Some(_) => commit.quorums.witnesses.iter().any(|disk| self.answers.keys().all(|host| host.disk != *disk)),
            None => true,
        };
        is_unheard && last.is_none_or(|step| step.finishes.advance)
    }
}

/// The disks of hosts that are no longer members, or not yet, and may hold agreed steps too. The newest record alone
/// doesn't name them all, since a host whose disk has just failed is no witness.
fn other_holders<'a>(
    ledger: &'a JobState,
    known: Option<&'a JobState>,
    commit: &'a CommitRecord,
) -> impl Iterator<Item = DiskId> + 'a {
    let witnesses = commit.quorums.all().chain(ledger.commit.quorums.all()).flatten().copied();
    let in_state = known.into_iter().flat_map(|known| {
        let is_pending = |attempt: &AttemptId| known.pending.iter().any(|step| step.attempt == *attempt);
        let removed = known.farewells.iter().filter(move |(_, last)| is_pending(last)).map(|(host, _)| host.disk);
        removed.chain(known.listeners.iter().map(|host| host.id.disk))
    });
    witnesses.chain(in_state)
}
