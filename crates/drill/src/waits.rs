//! The workload's `[[wait]]`s, which stop the schedule's clock until the job has a given size.

use std::collections::VecDeque;

use instep_workload::Wait;

pub struct Waits {
    /// Those that are not over, earliest first.
    left: VecDeque<Wait>,
}

/// How a wait has ended. The schedule goes on from its time.
#[derive(Debug, PartialEq)]
pub struct Ended {
    pub at_s: f64,
    pub error: Option<String>,
}

impl Waits {
    pub fn new(waits: &[Wait], duration_s: f64) -> Self {
        let mut left: Vec<Wait> = waits.iter().copied().filter(|wait| wait.at_s < duration_s).collect();
        left.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        Self { left: left.into() }
    }

    /// The time in the schedule, when a clock that the present wait has not stopped reads `clock_s`.
    pub fn time(&self, clock_s: f64) -> f64 {
        self.left.front().map_or(clock_s, |wait| clock_s.min(wait.at_s))
    }

    /// Ends the present wait if a status has just shown the right number of `members`, or if its time is up.
    pub fn poll(&mut self, clock_s: f64, members: Option<usize>) -> Option<Ended> {
        let Wait { at_s, members: wanted, within_s } = *self.left.front().filter(|wait| wait.at_s <= clock_s)?;
        let is_met = members == Some(wanted as usize);
        if !is_met && clock_s - at_s <= within_s {
            return None;
        }
        self.left.pop_front();
        let error = (!is_met).then(|| format!("the wait at {at_s} s did not see {wanted} members within {within_s} s"));
        Some(Ended { at_s, error })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn waits_at(times: &[f64]) -> Waits {
        Waits::new(&times.iter().map(|&at_s| Wait { at_s, members: 8, within_s: 30.0 }).collect::<Vec<_>>(), 10.0)
    }

    #[test]
    fn the_schedule_stands_still_until_the_job_has_its_size() {
        let mut waits = waits_at(&[7.0, 2.0, 10.0]);
        assert_eq!((waits.poll(1.0, Some(8)), waits.time(1.0)), (None, 1.0));
        assert_eq!((waits.poll(5.0, Some(6)), waits.poll(5.0, None), waits.time(5.0)), (None, None, 2.0));
        assert_eq!(waits.poll(6.0, Some(8)), Some(Ended { at_s: 2.0, error: None }));
        assert_eq!(waits.time(9.0), 7.0);
        assert_eq!(waits.poll(9.0, Some(8)), Some(Ended { at_s: 7.0, error: None }));
        assert_eq!(waits.time(11.0), 11.0, "a wait at the end never falls due");
    }

    #[test]
    fn a_wait_that_takes_too_long_is_an_error_and_the_schedule_goes_on() {
        let mut waits = waits_at(&[2.0]);
        assert_eq!(waits.poll(32.0, None), None);
        assert!(waits.poll(32.1, Some(9)).is_some_and(|ended| ended.at_s == 2.0 && ended.error.is_some()));
        assert_eq!(waits.time(3.0), 3.0);
    }
}
