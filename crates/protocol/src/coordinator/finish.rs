//! Whether members that all rest have finished the job, or have only left it. See journal/end-of-a-loop.md.

use crate::message::Rest;
use crate::record::Record;

/// A job is finished by its last sample, or by a member whose loop has reached its end. Members that leave before that,
/// by a notice, a `break` or `sys.exit`, leave the job to whoever comes next.
pub fn is_finished_by(record: &Record, mut rests: impl Iterator<Item = Rest>) -> bool {
    record.cursor.is_exhausted(record.pace) || rests.any(|rest| rest == Rest::Ended)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn members_that_leave_do_not_finish_a_job_with_samples_left() {
        let is_finished = |limit, rests: [Rest; 2]| {
            let mut record = Record::default();
            (record.cursor.next, record.pace.limit) = (10, limit);
            is_finished_by(&record, rests.into_iter())
        };
        assert!(!is_finished(None, [Rest::Left; 2]) && !is_finished(Some(11), [Rest::Left; 2]));
        assert!(is_finished(Some(10), [Rest::Left; 2]) && is_finished(Some(11), [Rest::Left, Rest::Ended]));
    }
}
