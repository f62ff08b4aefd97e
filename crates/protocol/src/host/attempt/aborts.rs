//! When a worker that keeps giving its step up gets an error. See journal/giving-a-step-up.md.

use std::time::Duration;

use crate::Time;
use crate::clock::ms;

/// A loop may give a step up several times for good reason, as when it lowers a loss scale.
const MOST_IN_A_ROW: u32 = 10;
/// Quick tries may be waiting for something that passes, such as a data server's restart.
const LEAST_TIME: Duration = ms(20_000);

/// The attempts that one worker has given up since it last took part in a step, or stepped aside.
#[derive(Clone, Copy, Debug, Default)]
pub struct Aborts {
    count: u32,
    first: Option<Time>,
}

impl Aborts {
    /// Counts one more. Returns how many there have been if the worker has now failed, and starts counting again.
    pub fn handle_abort(&mut self, now: Time) -> Option<u32> {
        self.count += 1;
        let lasted = now.saturating_sub(*self.first.get_or_insert(now));
        (self.count >= MOST_IN_A_ROW && lasted >= LEAST_TIME).then(|| std::mem::take(self).count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_worker_fails_once_it_has_given_up_both_often_and_for_long() {
        let failures = |gap_ms: u64| {
            let mut aborts = Aborts::default();
            Vec::from_iter((0..45).filter_map(|turn| aborts.handle_abort(ms(turn * gap_ms))))
        };
        assert_eq!([failures(100), failures(1_000), failures(60_000)], [vec![], vec![21; 2], vec![10; 4]]);
    }
}
