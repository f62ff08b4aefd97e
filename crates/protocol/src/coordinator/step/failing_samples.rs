//! A sample that makes whichever worker is dealt it give its step up, or crash. See journal/giving-a-step-up.md.
//!
//! Each such worker is removed, and the sample goes to the next. So the job limps on, and few workers ever get the error
//! for giving up. Here the attempts are counted for the samples, and all workers get an error.
//!
//! A faulty host or worker doesn't count, since it takes several of each, and one that is restarted is not another. Nor does
//! a data server that is down, since other samples must be consumed meanwhile. Nor does a worker without a vote.
//!
//! The count stays until the sample is consumed, so restarted workers fail again at its first try.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::clock::ms;
use crate::cursor::Samples;
use crate::electorate::Electorate;
use crate::job_state::JobState;
use crate::{DiskId, Serial, Step, Time, WorkerId};

/// The samples must have been given up at this many different steps, and by as many workers and hosts if the job has them.
const LEAST_HOSTS_AND_STEPS: usize = 3;
/// It outlasts the restart of a server that has only some of the data.
const LEAST_TIME: Duration = ms(60_000);
/// Crashes use a host's restarts up within seconds, so a warning names the samples as early as this.
const EXITS_FOR_A_WARNING: u32 = 3;
/// An exit may be a kill from outside, which can hit the same samples a few times by chance.
const EXITS_FOR_AN_ERROR: u32 = 10;
/// A broken shard makes a suspect of each batch in it, and `instep status` must fit one screen.
const MOST_WARNINGS: usize = 3;
const ADVICE: &str = "If one of those can't be read, catch that error in the loop, and leave the sample out of the \
                      loss and of `step.weight`";

#[derive(Clone, Debug, Default)]
pub struct FailingSamples {
    suspects: Vec<Suspect>,
}

/// Samples that are not consumed, and were in every one of some attempts that workers gave up or exited in.
#[derive(Clone, Debug)]
struct Suspect {
    samples: Samples,
    /// Workers that have given them up, of which none can be a restart of another.
    aborts: Vec<Abort>,
    /// The most that `aborts` has had.
    workers: usize,
    hosts: BTreeSet<DiskId>,
    steps: BTreeSet<Step>,
    since: Time,
    exits: u32,
    /// The name of the host of all those exits, while the job has other hosts or workers that have not had them.
    sole_source: Option<String>,
}

impl Suspect {
    fn describe_exits(&self, samples: &Samples) -> String {
        let (exits, ranges) = (self.exits, samples.ranges());
        match &self.sole_source {
            Some(host) => format!(
                "workers on {host} have exited {exits} times in a row, and no other has. Its log says why: one of its \
                 devices may be broken"
            ),
            None => format!(
                "{exits} workers in a row have exited while they had the samples {ranges:?}. {ADVICE}{}",
                if self.hosts.len() == 1 {
                    ". All ran on one host, so a device of that may be broken instead"
                } else {
                    ""
                }
            ),
        }
    }

    fn is_established(&self, now: Time, job: &JobState) -> bool {
        self.steps.len() == LEAST_HOSTS_AND_STEPS
            && self.workers >= Electorate::of(job).voter_count().min(LEAST_HOSTS_AND_STEPS)
            && self.hosts.len() >= Electorate::of(job).host_count().min(LEAST_HOSTS_AND_STEPS)
            && now.saturating_sub(self.since) >= LEAST_TIME
    }
}

/// Samples that several workers have had when they exited.
#[derive(Debug)]
pub struct Crashes {
    pub samples: Samples,
    pub warning: String,
    /// The samples are to blame, so all workers get an error.
    pub is_established: bool,
}

#[derive(Clone, Copy, Debug)]
struct Abort {
    worker: WorkerId,
    /// The newest member of its host at that time.
    newest: Serial,
}

impl Abort {
    /// Whether a worker that gives a step up later may be this one, or its restart. One that had attached before this
    /// abort ran beside it, and so is another.
    fn may_be_by(self, later: WorkerId) -> bool {
        let has_run_beside = later.host == self.worker.host && later.serial <= self.newest;
        later == self.worker || (later.host.disk == self.worker.host.disk && !has_run_beside)
    }
}

impl FailingSamples {
    /// What `instep status` says of the suspects that are still not consumed.
    pub fn warnings(&self, job: &JobState) -> Vec<String> {
        let describe = |suspect: &Suspect| {
            let samples = Some(job.cursor.unconsumed(&suspect.samples)).filter(|samples| !samples.is_empty())?;
            if suspect.exits >= EXITS_FOR_A_WARNING {
                return Some(suspect.describe_exits(&samples));
            }
            (suspect.steps.len() == LEAST_HOSTS_AND_STEPS)
                .then(|| format!("workers keep failing in steps with the samples {:?}. {ADVICE}", samples.ranges()))
        };
        self.suspects.iter().filter_map(describe).take(MOST_WARNINGS).collect()
    }

    /// The member has given the open attempt up. Returns the samples that are to blame, if that is now established.
    pub fn handle_abort(&mut self, now: Time, job: &JobState, worker: WorkerId) -> Option<Samples> {
        let suspect = self.count_failure(now, job, worker)?;
        suspect.is_established(now, job).then(|| suspect.samples.clone())
    }

    /// The member's process has exited in the open attempt, and its host has not.
    pub fn handle_exit(&mut self, now: Time, job: &JobState, worker: WorkerId) -> Option<Crashes> {
        let suspect = self.count_failure(now, job, worker)?;
        suspect.exits += 1;
        let is_one_host = suspect.hosts.len() == 1 && job.membership.hosts.len() > 1;
        let is_one_worker = suspect.hosts.len() == 1 && suspect.workers == 1 && job.membership.len() > 1;
        let host = job.membership.host(worker.host).filter(|_| is_one_host || is_one_worker);
        suspect.sole_source = host.map(|crew| crew.host.name.clone());
        (suspect.exits >= EXITS_FOR_A_WARNING).then(|| Crashes {
            samples: suspect.samples.clone(),
            warning: suspect.describe_exits(&suspect.samples),
            is_established: suspect.exits >= EXITS_FOR_AN_ERROR && suspect.is_established(now, job),
        })
    }

    fn count_failure(&mut self, now: Time, job: &JobState, worker: WorkerId) -> Option<&mut Suspect> {
        let (_, hand) = job.membership.workers().zip(&job.assignment.by_rank).find(|(member, _)| *member == worker)?;
        if !Electorate::of(job).has_vote(worker) {
            return None;
        }
        self.suspects.retain_mut(|suspect| {
            suspect.samples = job.cursor.unconsumed(&suspect.samples);
            !suspect.samples.is_empty()
        });
        let index = self.suspects.iter().position(|suspect| suspect.samples.overlaps(hand)).unwrap_or_else(|| {
            let (aborts, hosts, steps) = Default::default();
            self.suspects.push(Suspect {
                samples: hand.clone(),
                aborts,
                workers: 0,
                hosts,
                steps,
                since: now,
                exits: 0,
                sole_source: None,
            });
            self.suspects.len() - 1
        });
        let suspect = &mut self.suspects[index];
        suspect.samples = suspect.samples.shared_with(hand);
        if suspect.workers < LEAST_HOSTS_AND_STEPS {
            let neighbours = job.membership.workers().filter(|member| member.host == worker.host);
            let newest = neighbours.map(|member| member.serial).max().unwrap_or(worker.serial);
            suspect.aborts.retain(|earlier| !earlier.may_be_by(worker));
            suspect.aborts.push(Abort { worker, newest });
            suspect.workers = suspect.workers.max(suspect.aborts.len());
        }
        if suspect.hosts.len() < LEAST_HOSTS_AND_STEPS {
            suspect.hosts.insert(worker.host.disk);
        }
        if suspect.steps.len() < LEAST_HOSTS_AND_STEPS {
            suspect.steps.insert(job.agreed);
        }
        Some(suspect)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::membership::Member;
    use crate::mismatch::tests::{record, rollout};

    /// Plays a job of three hosts, with one event every 20 s. A digit is an abort by that rank while it has sample 0, `+` an
    /// agreed step without that sample, and `!` one with it. Returns whether the last abort has blamed the sample.
    fn is_blamed(events: &str) -> bool {
        let (mut failing, mut record, mut blamed) = (FailingSamples::default(), record("AAA"), None);
        let sample = Samples::from_iter(std::iter::once(0..1));
        (record.cursor.next, record.cursor.owed, record.assignment.by_rank) = (9, sample.clone(), vec![sample; 3]);
        for (event, turn) in events.chars().zip(0..) {
            let worker = event.to_digit(10).and_then(|rank| record.membership.workers().nth(rank as usize));
            match worker {
                Some(worker) => blamed = failing.handle_abort(ms(turn * 20_000), &record, worker),
                None => record.agreed = record.agreed.next(),
            }
            if event == '!' {
                record.cursor.owed = Samples::default();
            }
        }
        blamed.is_some()
    }

    #[test]
    fn a_sample_is_blamed_only_if_it_fails_on_several_hosts_while_others_are_consumed() {
        assert_eq!(["0+1+2", "012012", "0+0+1+1", "0+1!2"].map(is_blamed), [true, false, false, false]);
    }

    #[test]
    fn workers_without_a_vote_get_no_sample_blamed() {
        for is_proved in [false, true] {
            let (mut failing, mut job) = (FailingSamples::default(), rollout("AAAAA", 2, is_proved));
            let sample = Samples::from_iter(std::iter::once(0..1));
            (job.cursor.next, job.cursor.owed, job.assignment.by_rank) = (9, sample.clone(), vec![sample; 5]);
            let new = Vec::from_iter(job.membership.workers().skip(2));
            let is_blamed = (0..9).any(|turn| {
                job.agreed = job.agreed.next();
                failing.handle_abort(ms(turn * 20_000), &job, new[turn as usize % 3]).is_some()
            });
            assert_eq!(is_blamed, is_proved);
        }
    }

    #[test]
    fn exits_name_the_samples_early_and_blame_them_late() {
        let (mut failing, mut job) = (FailingSamples::default(), record("AAA"));
        let sample = Samples::from_iter(std::iter::once(0..1));
        (job.cursor.next, job.cursor.owed, job.assignment.by_rank) = (9, sample.clone(), vec![sample; 3]);
        let workers = Vec::from_iter(job.membership.workers());
        let mut verdicts = Vec::new();
        for turn in 0..10 {
            let crashes = failing.handle_exit(ms(turn * 20_000), &job, workers[turn as usize % 3]);
            verdicts.push(crashes.map(|it| it.is_established));
            job.agreed = job.agreed.next();
        }
        assert_eq!(verdicts, [&[None; 2][..], &[Some(false); 7], &[Some(true)]].concat());
        job.cursor.owed = Samples::default();
        assert!(failing.handle_exit(ms(200_000), &job, workers[0]).is_none(), "the sample was consumed");
    }

    #[test]
    fn the_exits_of_one_host_among_several_name_that_host_and_no_samples() {
        let warning = |ranks: [usize; 3]| {
            let (mut failing, mut job) = (FailingSamples::default(), record("AAA"));
            let sample = Samples::from_iter(std::iter::once(0..1));
            (job.cursor.next, job.cursor.owed, job.assignment.by_rank) = (9, sample.clone(), vec![sample; 3]);
            let workers = Vec::from_iter(job.membership.workers());
            for rank in ranks {
                failing.handle_exit(Time::ZERO, &job, workers[rank]);
            }
            failing.warnings(&job).concat()
        };
        assert!(warning([1, 1, 1]).contains("devices may be broken") && !warning([1, 1, 1]).contains("samples"));
        assert!(warning([1, 1, 2]).contains("the samples [0..1]") && !warning([1, 1, 2]).contains("device"));
    }

    #[test]
    fn workers_of_one_host_count_as_several_only_if_they_have_run_side_by_side() {
        // Each worker is restarted after its abort, and then has the highest serial.
        let is_blamed = |ranks: [usize; 4]| {
            let (mut failing, mut record, mut blamed) = (FailingSamples::default(), record("AAA"), None);
            let sample = Samples::from_iter(std::iter::once(0..1));
            (record.cursor.next, record.cursor.owed, record.assignment.by_rank) = (9, sample.clone(), vec![sample; 3]);
            let mut host = record.membership.hosts[0].clone();
            host.members = (0..3).map(|serial| Member { serial, batch: 1, ..Member::default() }).collect();
            for (rank, turn) in ranks.into_iter().zip(0..) {
                Arc::make_mut(&mut record.membership).hosts = vec![host.clone()].into();
                let worker = record.membership.workers().nth(rank).expect("there are three");
                blamed = failing.handle_abort(ms(u64::from(turn) * 20_000), &record, worker);
                let members = &mut host.members;
                members.remove(rank);
                members.push(Member { serial: 3 + turn, batch: 1, ..Member::default() });
                record.agreed = record.agreed.next();
            }
            blamed.is_some()
        };
        assert_eq!([[0, 0, 0, 0], [0, 2, 2, 2], [0, 0, 1, 1]].map(is_blamed), [true, false, false]);
    }
}
