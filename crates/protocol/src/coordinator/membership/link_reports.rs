//! The hosts' reports on their links, and whether they show a faulty link, an overloaded fleet, or a split.
//!
//! | the links that have failed lately | verdict |
//! | --- | --- |
//! | all have one of a few hosts at an end | Those links are [at fault](super::broken_links) |
//! | many are unrelated | The fleet may be overloaded. Wait, since a host withdraws its report when the link answers |
//! | the same, and one stays dead for [`REDIAL_AFTER`] | Run the attempt again, once, so that the dead links are dialled anew |
//! | the same again, and no step for the limit for a [`SPLIT`] | The fleet is split. Keep its largest connected part |

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::verdict::Verdict;
use crate::clock::ms;
use crate::coordinator::shared::limits::SPLIT;
use crate::membership::Membership;
use crate::message::LinkReport;
use crate::removal::RemovalCause;
use crate::{HostId, Time};

/// Reports are gathered for this long. If their cause is a death, the loss is known by then and explains them.
pub const GATHERING: Duration = ms(100);
/// This many links of which no two share a host are many.
const MANY_LINKS: usize = 4;
/// A link that has answered again still counts among them for this long.
const MEMORY: Duration = ms(10_000);
const REDIAL_AFTER: Duration = ms(3_000);
/// While reports change, links are still answering, so the picture is incomplete. That is waited for, but not for ever.
const SETTLED_AFTER: Duration = ms(1_000);

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Remedy {
    FaultyLinks,
    Redial,
    /// The hosts outside the largest connected part. If there are none, every link that has failed is at fault.
    Split(BTreeSet<HostId>, Verdict),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Complaint {
    pub by: HostId,
    pub about: HostId,
}

#[derive(Clone, Copy, Debug)]
struct Standing {
    since: Time,
    /// The leader was hearing the host that it is about. Otherwise the link is not what has failed.
    is_about_link: bool,
}

/// The time from a step's first failed link until that step is agreed.
#[derive(Clone, Copy, Debug)]
struct Stall {
    since: Time,
    has_redialled: bool,
}

#[derive(Clone, Debug, Default)]
pub struct LinkReports {
    /// The complaints of the open attempt that have not been withdrawn.
    standing: BTreeMap<Complaint, Standing>,
    /// For each host that has pinged all its peers in the open attempt, those that have answered.
    working: BTreeMap<HostId, BTreeSet<HostId>>,
    last_change: Time,
    /// When each complaint about a link was last known to stand.
    recent: BTreeMap<Complaint, Time>,
    stall: Option<Stall>,
}

impl LinkReports {
    pub fn handle_report(&mut self, now: Time, by: HostId, report: LinkReport, is_heard: impl Fn(HostId) -> bool) {
        let [first, last] = [u32::MIN, u32::MAX].map(|id| Complaint { by, about: HostId { disk: id, boot: id } });
        self.standing.extract_if(first..=last, |it, _| !report.failed.contains(&it.about)).for_each(drop);
        for about in report.failed {
            let complaint = Complaint { by, about };
            let standing = Standing { since: now, is_about_link: is_heard(about) };
            if self.standing.entry(complaint).or_insert(standing).is_about_link {
                self.recent.insert(complaint, now);
                self.stall.get_or_insert(Stall { since: now, has_redialled: false });
            }
        }
        if let Some(survey) = report.survey {
            // These hold nothing up, so nobody is blamed for them. They show how far the trouble goes.
            let unanswered = survey.unanswered.into_iter().filter(|about| is_heard(*about));
            self.recent.extend(unanswered.map(|about| (Complaint { by, about }, now)));
            self.working.insert(by, survey.answered);
        }
        self.last_change = now;
    }

    pub fn next_attempt(&mut self, now: Time, is_new_step: bool, membership: &Membership) {
        self.recent.extend(Vec::from_iter(self.failed_links().map(|complaint| (complaint, now))));
        // A loss explains the failure of that host's links.
        let is_member = |host| membership.host(host).is_some();
        self.recent.retain(|it, at| now < *at + MEMORY && is_member(it.by) && is_member(it.about));
        if is_new_step || self.recent.is_empty() {
            self.stall = None;
        }
        self.standing.clear();
        self.working.clear();
    }

    pub fn any_complaint(&self) -> Option<Complaint> {
        self.standing.keys().next().copied()
    }

    /// How many hosts have lately not reached this one, also by a ping that held nothing up.
    pub fn recent_complaints_about(&self, host: HostId) -> usize {
        self.recent.keys().filter(|complaint| complaint.about == host).count()
    }

    pub fn failed_links(&self) -> impl Iterator<Item = Complaint> {
        self.standing.iter().filter(|(_, standing)| standing.is_about_link).map(|(complaint, _)| *complaint)
    }

    /// `None` while the open attempt is to go on.
    pub fn judge(&mut self, now: Time, slack: Duration, membership: &Membership) -> Option<Remedy> {
        let oldest = self.standing.values().map(|standing| standing.since).min()?;
        let has_lasted = |time| now >= oldest + time + slack;
        if !self.are_many_unrelated() {
            return has_lasted(GATHERING).then_some(Remedy::FaultyLinks);
        }
        let stall = self.stall.get_or_insert(Stall { since: now, has_redialled: false });
        if !has_lasted(REDIAL_AFTER) {
            return None;
        }
        if !std::mem::replace(&mut stall.has_redialled, true) {
            return Some(Remedy::Redial);
        }
        let is_surveyed = 2 * self.working.len() > membership.hosts.len();
        let is_settled = is_surveyed && now >= self.last_change + SETTLED_AFTER + slack;
        let limit = if is_settled { SPLIT.usual } else { SPLIT.cap + slack };
        let verdict = Verdict::of(RemovalCause::BrokenLink, now.saturating_sub(stall.since), limit)?;
        Some(Remedy::Split(if is_surveyed { self.outside_largest_part(membership) } else { BTreeSet::new() }, verdict))
    }

    fn are_many_unrelated(&self) -> bool {
        let mut ends = BTreeSet::new();
        self.recent.keys().any(|&Complaint { by, about }| {
            if !ends.contains(&by) && !ends.contains(&about) {
                ends.extend([by, about]);
            }
            ends.len() >= 2 * MANY_LINKS
        })
    }

    /// A part's size is its number of workers.
    fn outside_largest_part(&self, membership: &Membership) -> BTreeSet<HostId> {
        let mut neighbours: BTreeMap<HostId, Vec<HostId>> = BTreeMap::new();
        for (&host, peers) in &self.working {
            neighbours.entry(host).or_default().extend(peers);
            peers.iter().for_each(|peer| neighbours.entry(*peer).or_default().push(host));
        }
        let all: BTreeSet<HostId> = membership.hosts.iter().map(|it| it.host.id).collect();
        let mut unvisited = all.clone();
        let parts = std::iter::from_fn(|| {
            let mut frontier = vec![unvisited.pop_first()?];
            let mut part = BTreeSet::new();
            while let Some(host) = frontier.pop() {
                part.insert(host);
                frontier.extend(neighbours.get(&host).into_iter().flatten().filter(|peer| unvisited.remove(peer)));
            }
            Some(part)
        });
        let workers = |host: &HostId| membership.host(*host).map_or(0, |it| it.members.len());
        let largest = parts.max_by_key(|part| part.iter().map(workers).sum::<usize>());
        &all - &largest.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::membership::{HostInfo, HostMembers, Member};
    use crate::message::LinkSurvey;

    fn host(disk: u32) -> HostId {
        HostId { disk, boot: 0 }
    }

    /// Ten hosts. The first has this many workers, and the others have one.
    fn fleet(workers_on_first: usize) -> Membership {
        let members = |disk| {
            vec![Member { serial: 1, batch: 1, ..Member::default() }; if disk == 0 { workers_on_first } else { 1 }]
        };
        let info = |disk| HostInfo { id: host(disk), ..HostInfo::default() };
        let hosts = (0..10).map(|disk| HostMembers { host: info(disk), members: members(disk) });
        Membership { hosts: hosts.collect(), ..Membership::default() }
    }

    fn report(reports: &mut LinkReports, at: u64, by: u32, failed: &[u32], working: Option<u32>) {
        let failed = failed.iter().copied().map(host).collect();
        let survey = working.map(|peer| LinkSurvey { answered: [host(peer)].into(), ..LinkSurvey::default() });
        let report = LinkReport { failed, survey };
        reports.handle_report(ms(at), host(by), report, |_| true);
    }

    fn judge(reports: &mut LinkReports, at: u64) -> Option<Remedy> {
        reports.judge(ms(at), Duration::ZERO, &fleet(1))
    }

    fn split(outside: std::ops::Range<u32>, waited: u64) -> Option<Remedy> {
        let verdict = Verdict { cause: RemovalCause::BrokenLink, waited: ms(waited), limit: SPLIT.usual };
        Some(Remedy::Split(outside.map(host).collect(), verdict))
    }

    #[test]
    fn any_number_of_links_of_three_hosts_are_at_fault() {
        let mut reports = LinkReports::default();
        (3..10).for_each(|by| report(&mut reports, 0, by, &[0, 1, 2], None));
        assert_eq!([99, 100].map(|at| judge(&mut reports, at)), [None, Some(Remedy::FaultyLinks)]);
    }

    #[test]
    fn links_that_have_answered_again_show_overload_and_break_no_attempt() {
        let mut reports = LinkReports::default();
        for by in 0..4 {
            report(&mut reports, 0, by, &[by + 4], None);
            report(&mut reports, 50, by, &[], None);
        }
        assert_eq!(judge(&mut reports, 5_000), None);
        report(&mut reports, 5_000, 8, &[9], None);
        assert_eq!([7_999, 8_000].map(|at| judge(&mut reports, at)), [None, Some(Remedy::Redial)]);
    }

    #[test]
    fn a_lasting_split_keeps_the_part_with_the_most_workers_once_the_reports_have_settled() {
        let mut reports = LinkReports::default();
        (0..4).for_each(|by| report(&mut reports, 0, by, &[by + 4], None));
        assert_eq!(judge(&mut reports, 3_000), Some(Remedy::Redial));
        reports.next_attempt(ms(3_000), false, &fleet(1));
        (0..4).for_each(|by| report(&mut reports, 4_000, by, &[by + 4], Some(0)));
        (4..9).for_each(|by| report(&mut reports, 6_000, by, &[], Some(by + 1)));
        assert_eq!(judge(&mut reports, 9_999), None);
        assert_eq!(judge(&mut reports, 10_000), split(0..4, 10_000));
        let by_workers = reports.judge(ms(10_000), Duration::ZERO, &fleet(4));
        assert_eq!(by_workers, split(4..10, 10_000));
        report(&mut reports, 10_000, 9, &[], Some(0));
        assert_eq!([10_999, 11_000].map(|at| judge(&mut reports, at)), [None, split(0..0, 11_000)]);
    }
}
