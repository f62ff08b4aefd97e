//! How long a departing host stays while other hosts fetch what may be the only copy of the state from its disk.
//!
//! That disk may go with the machine, and a large state takes minutes on a slow line. The host keeps the time itself, since
//! each new leader would begin it again. A running leader dismisses it earlier: see `coordinator/durability/replication/last_sources.rs`.

use std::time::Duration;

use crate::clock::ms;
use crate::notice::COPY_STANDSTILL;
use crate::{Step, Time};

/// A copy that fails at its end and begins again would move bytes for ever. No provider's notice is as long as this.
const LONGEST_STAY: Duration = ms(600_000);

/// When a leader last said that a copy is under way, and when that its bytes move.
#[derive(Clone, Copy, Debug, Default)]
pub struct SourceStay {
    last_report: Option<Time>,
    last_moved: Time,
    /// The last agreed step at the time of that report. A later one shows that members have the state again.
    agreed: Step,
}

impl SourceStay {
    pub fn handle_report(&mut self, now: Time, agreed: Step, is_moving: bool) {
        self.agreed = agreed;
        self.last_report = Some(now);
        if is_moving {
            self.last_moved = now;
        }
    }

    /// Whether a host that has been ready to go since `departing_since` must stay.
    pub fn lasts(&self, now: Time, agreed: Step, departing_since: Time) -> bool {
        let is_recent = |time: Time| now.saturating_sub(time) < COPY_STANDSTILL;
        agreed <= self.agreed
            && self.last_report.is_some_and(is_recent)
            && is_recent(self.last_moved.max(departing_since))
            && now.saturating_sub(departing_since) < LONGEST_STAY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second at which a host leaves that is ready from second 100 on. `report` gives what it is told in each second.
    fn leaves_at(report: impl Fn(u64) -> Option<bool>) -> Option<u64> {
        let mut stay = SourceStay::default();
        (0..1_000).find(|second| {
            let now = ms(second * 1_000);
            if let Some(is_moving) = report(*second) {
                stay.handle_report(now, Step(7), is_moving);
            }
            *second >= 100 && !stay.lasts(now, Step(7), ms(100_000))
        })
    }

    #[test]
    fn a_host_stays_while_a_copy_moves_and_never_for_ever() {
        assert_eq!(leaves_at(|_| None), Some(100));
        assert_eq!(leaves_at(|second| (second <= 10).then_some(true)), Some(100));
        assert_eq!(leaves_at(|_| Some(false)), Some(140));
        assert_eq!(leaves_at(|second| Some(second <= 300)), Some(340));
        assert_eq!(leaves_at(|_| Some(true)), Some(700));
    }

    #[test]
    fn a_report_is_void_once_the_job_has_gone_on() {
        let mut stay = SourceStay::default();
        stay.handle_report(ms(1_000), Step(7), true);
        assert!(stay.lasts(ms(5_000), Step(7), ms(2_000)));
        assert!(!stay.lasts(ms(5_000), Step(8), ms(2_000)));
    }
}
