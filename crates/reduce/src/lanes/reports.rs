//! One report for the leader, from those of a host's lanes. A link has failed if it has in any lane.

use std::collections::{BTreeMap, BTreeSet};

use instep_protocol::message::LinkReport;
use instep_protocol::{AttemptId, HostId};

#[derive(Debug, Default)]
pub struct LaneReports {
    attempt: AttemptId,
    by_lane: BTreeMap<usize, LinkReport>,
}

impl LaneReports {
    pub fn new(attempt: AttemptId) -> Self {
        Self { attempt, by_lane: BTreeMap::new() }
    }

    /// The peers that other lanes will dial again. Whatever has cut their connections has probably cut this lane's too,
    /// even if the attempt did not get far enough to show it, and the leader takes a second failure for a broken link.
    pub fn dead_beside(&self, lane: usize) -> BTreeSet<HostId> {
        let others = self.by_lane.iter().filter(|(other, report)| **other != lane && !report.failed.is_empty());
        let dead = others.flat_map(|(_, it)| it.failed.iter().chain(it.survey.iter().flat_map(|it| &it.unanswered)));
        dead.copied().collect()
    }

    /// Returns the host's report, unless the lane has yet to hear that its attempt is over.
    pub fn merge(&mut self, attempt: AttemptId, lane: usize, report: LinkReport) -> Option<LinkReport> {
        if attempt != self.attempt {
            return None;
        }
        self.by_lane.insert(lane, report);
        let mut merged = LinkReport::default();
        for LinkReport { failed, survey } in self.by_lane.values() {
            merged.failed.extend(failed);
            let Some(survey) = survey else { continue };
            let all = merged.survey.get_or_insert_default();
            all.unanswered.extend(&survey.unanswered);
            all.answered = &(&all.answered | &survey.answered) - &all.unanswered;
        }
        Some(merged)
    }
}

#[cfg(test)]
mod tests {
    use instep_protocol::HostId;
    use instep_protocol::message::LinkSurvey;

    use super::*;

    fn report(failed: &[u32], answered: &[u32]) -> LinkReport {
        let hosts = |disks: &[u32]| disks.iter().map(|&disk| HostId { disk, boot: 0 }).collect();
        let survey = LinkSurvey { answered: hosts(answered), unanswered: hosts(failed) };
        LinkReport { failed: hosts(failed), survey: Some(survey) }
    }

    #[test]
    fn a_link_works_only_if_it_does_in_every_lane() {
        let [old, attempt] = [1, 2].map(|index| AttemptId { index, hash: index });
        let mut reports = LaneReports::new(attempt);
        reports.merge(attempt, 0, report(&[1], &[2, 3]));
        assert_eq!(reports.merge(old, 2, report(&[3], &[])), None);
        assert_eq!(reports.merge(attempt, 1, report(&[2], &[1, 3])), Some(report(&[1, 2], &[3])));
        assert_eq!(reports.merge(attempt, 0, report(&[], &[1, 2, 3])), Some(report(&[2], &[1, 3])));
    }
}
