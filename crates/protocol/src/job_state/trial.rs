//! Which versions of the program are proved, and which workers are on trial. See journal/votes.md.
//!
//! [`Electorate`](crate::electorate::Electorate) says what follows from that.
//!
//! | event | what changes |
//! | --- | --- |
//! | a worker of an unproved version joins | It is on trial. |
//! | it has taken [`TRIAL_STEPS`] finite steps with some weight, and one more has compared their result | Its version is proved, which ends the trials of all its workers. |
//! | a result is disputed | Every trial begins again. |
//! | a step is agreed without a version | That version is no longer proved. |
//! | the leader gives up waiting for a voter | No version is proved, and every member counts as a newcomer. |
//! | a version is required while the job rests | That one alone is proved, since the program before it has ended. |
//! | a step is agreed while none is proved | Its members' versions are, except a required one, which must pass its trial to replace any host. |

use serde::{Deserialize, Serialize};

use super::JobState;
use crate::electorate::Electorate;
use crate::membership::{HostMembers, Proposal};
use crate::rollout::Version;
use crate::{AttemptId, Step, WorkerId};

/// A wrong program shows in its first steps, by a crash, a mismatch or a drift.
const TRIAL_STEPS: u8 = 10;

/// The versions whose workers vote.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Standing {
    /// Oldest first. While there is none, every worker votes.
    pub proved: Vec<Version>,
    /// How many members have no vote. The leader needs these counts for every message, so they are kept.
    pub non_voters: u32,
    /// How many of those took part in the last step.
    pub non_voters_of_last_step: u32,
    /// The last step that is in no log, and had one voter beside non-voters. No replay could decide between them, so it counts as
    /// that voter's alone.
    pub lone_step: Option<AttemptId>,
}

impl JobState {
    pub fn is_on_trial(&self, worker: WorkerId) -> bool {
        self.trials.contains_key(&worker)
    }

    /// The members that took part in the last step, and are not on trial.
    pub fn established(&self) -> impl Iterator<Item = WorkerId> + '_ {
        self.membership.workers().filter(|worker| !self.newcomers.contains(worker) && !self.is_on_trial(*worker))
    }

    fn needs_trial(&self, version: Version) -> bool {
        match &self.standing.proved[..] {
            [] => self.rollout.as_ref().is_some_and(|rollout| Version::of(Some(&rollout.version)) == version),
            proved => !proved.contains(&version),
        }
    }

    /// Whether the job has no members and a snapshot of its last step, as after a stop or the end of its program.
    fn rests(&self) -> bool {
        let is_saved = self.commit.snapshot.as_ref().is_some_and(|snapshot| snapshot.step == self.agreed);
        self.membership.is_empty() && self.agreed > Step(0) && is_saved
    }

    /// The membership has changed by this proposal.
    pub(super) fn begin_trials(&mut self, proposal: &Proposal) {
        if proposal.ends_standing {
            self.standing.proved.clear();
            // No voter may have compared their last result.
            self.newcomers.extend(self.membership.workers());
        }
        if let Some(rollout) = proposal.rollout.as_ref().filter(|_| self.rests()) {
            self.standing.proved = vec![Version::of(Some(&rollout.version))];
        }
        let unproved = proposal.join.iter().filter(|crew| self.needs_trial(crew.host.version));
        let joiners = Vec::from_iter(unproved.flat_map(HostMembers::workers));
        self.trials.extend(joiners.into_iter().map(|worker| (worker, TRIAL_STEPS)));
        self.count_non_voters();
    }

    /// A step is agreed. Those that have left stay on trial until now, since their reports of the last result may still have come.
    pub(super) fn advance_trials(&mut self, counts_for: impl Fn(WorkerId) -> bool) {
        let electorate = Electorate::of(self);
        let is_alone = electorate.has_non_voters() && electorate.voter_count() == 1;
        self.standing.lone_step = (is_alone && self.has_unlogged_steps()).then_some(self.last_agreed);
        let has_passed = |worker| self.trials.get(&worker).is_none_or(|steps_left| *steps_left == 0);
        let is_proved = |crew: &&HostMembers| !self.needs_trial(crew.host.version) || crew.workers().any(has_passed);
        let present = Vec::from_iter(self.membership.hosts.iter().filter(is_proved).map(|crew| crew.host.version));
        let proved = &mut self.standing.proved;
        proved.retain(|version| present.contains(version));
        for version in present {
            if !proved.contains(&version) {
                proved.push(version);
            }
        }
        self.trials.retain(|worker, steps_left| {
            *steps_left = steps_left.saturating_sub(counts_for(*worker).into());
            let crew = self.membership.host(worker.host).filter(|_| self.membership.contains(*worker));
            crew.is_some_and(|crew| !proved.contains(&crew.host.version))
        });
        self.count_non_voters();
    }

    /// A worker that has drifted may load the state again without leaving the membership.
    pub(super) fn restart_trials(&mut self) {
        self.trials.values_mut().for_each(|steps_left| *steps_left = TRIAL_STEPS);
    }

    pub(crate) fn count_non_voters(&mut self) {
        let tried = self.trials.keys().filter(|it| !self.standing.proved.is_empty() && self.membership.contains(**it));
        let of_last_step = tried.clone().filter(|worker| !self.newcomers.contains(worker)).count();
        (self.standing.non_voters, self.standing.non_voters_of_last_step) = (tried.count() as u32, of_last_step as u32);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::HostId;
    use crate::job_state::Body;
    use crate::membership::{HostInfo, Member};
    use crate::rollout::Rollout;
    use crate::saved::AgreedStep;

    /// A capital letter is a host of that version which joins, and a small one removes that version. A digit is so many finite
    /// steps, `x` is one that is not finite, `!` requires version `N`, and `-` ends the standing. Returns the proved versions.
    fn proved_after(events: &str) -> String {
        let version = |letter: char| Version::of(Some(&letter.to_ascii_uppercase().to_string()));
        let mut job = JobState::default();
        for (event, disk) in events.chars().zip(0..) {
            let mut proposal = Proposal { changes: job.epoch(), ends_standing: event == '-', ..Proposal::default() };
            proposal.rollout = (event == '!').then(|| Rollout { version: "N".into(), ..Rollout::default() });
            let crews =
                job.membership.hosts.iter().filter(|it| event.is_lowercase() && it.host.version == version(event));
            proposal.leave.extend(crews.flat_map(HostMembers::workers));
            let host = HostInfo { id: HostId { disk, boot: 0 }, version: version(event), ..HostInfo::default() };
            let members = vec![Member { serial: 1, batch: 1, ..Member::default() }];
            proposal.join.extend(event.is_uppercase().then_some(HostMembers { host, members }));
            job.apply(&job.entry(Body::Propose(proposal))).unwrap();
            for _ in 0..event.to_digit(10).unwrap_or((event == 'x').into()) {
                let step = job.next_step(Vec::new(), 0, 0, Default::default());
                let step = Arc::new(AgreedStep { non_finite: job.non_finite.then(event == 'x'), ..step });
                let body = Body::Agree {
                    step,
                    proposal: None,
                    listeners: Vec::new(),
                    typical_ms: 0,
                    untested: Default::default(),
                    costs: None,
                };
                job.apply(&job.entry(body)).unwrap();
            }
        }
        let letter = |proved: &Version| "ON".chars().find(|letter| version(*letter) == *proved);
        job.standing.proved.iter().filter_map(letter).collect()
    }

    #[test]
    fn each_row_of_the_table() {
        let table = [
            ("O1", "O"),
            ("O1N91", "O"),
            ("O1N92", "ON"),
            ("O1N9N2", "ON"),
            ("O1N9nN9", "O"),
            ("O1Nxxxxxxxxxxxx91", "O"),
            ("O1N5xx6", "ON"),
            ("O1N1oO1", "O"),
            ("O1N92o1", "N"),
            ("O1N1o-1", "N"),
            ("O1!N1o-1", ""),
            ("O1!N1o-1O1", "O"),
            ("O1!N1o-91", "N"),
            ("!ON1", "O"),
        ];
        for (events, proved) in table {
            assert_eq!(proved_after(events), proved, "{events}");
        }
    }
}
