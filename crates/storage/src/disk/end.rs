//! Where a job stood when it ended and a host left it.
//!
//! The last snapshot may have been skipped, or be on other disks, and no commit record says that a job has ended. With this
//! mark, `instep export` can tell an older snapshot from the job's result. It is an empty file's name, so it needs no free block.

use instep_protocol::commit::CommitRecord;
use instep_protocol::{Generation, JobId, Step};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct End {
    pub job: JobId,
    pub generation: Generation,
    pub step: Step,
}

impl End {
    /// Whether the job has, by this record, neither gone further since nor given steps up.
    pub fn is_current(self, newest: &CommitRecord) -> bool {
        self.job == newest.job && self.step >= newest.step && self.generation >= newest.last_loss
    }

    pub(super) fn file(self) -> String {
        format!("end-{:016x}-{}-{}", self.job.0, self.generation.0, self.step.0)
    }

    pub(super) fn parse(name: &str) -> Option<Self> {
        let mut fields = name.strip_prefix("end-")?.split('-');
        Some(Self {
            job: JobId(u64::from_str_radix(fields.next()?, 16).ok()?),
            generation: Generation(fields.next()?.parse().ok()?),
            step: Step(fields.next()?.parse().ok()?),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_end_counts_until_the_job_goes_further_or_gives_steps_up() {
        let end = End { job: JobId(7), generation: Generation(1), step: Step(30) };
        assert_eq!(End::parse(&end.file()), Some(end));
        let is_current = |job, step, last_loss| {
            let (job, step, last_loss) = (JobId(job), Step(step), Generation(last_loss));
            end.is_current(&CommitRecord { job, step, last_loss, ..CommitRecord::default() })
        };
        assert!(is_current(7, 30, 1) && is_current(7, 20, 0));
        assert!(!is_current(8, 30, 1) && !is_current(7, 31, 1) && !is_current(7, 20, 2));
    }
}
