//! What an operator's commands may read of the coordinator.

use crate::catalogue::Catalogue;
use crate::coordinator::Context;
use crate::coordinator::durability::Durability;
use crate::coordinator::durability::Snapshots;
use crate::coordinator::durability::replication::lone_disk;
use crate::coordinator::integrity::replays::Replays;
use crate::coordinator::integrity::result_hash::ResultHashes;
use crate::coordinator::membership::failure_detector::FailureDetector;
use crate::coordinator::membership::removal_log::RemovalLog;
use crate::coordinator::membership::thin_lines::ThinLines;
use crate::coordinator::recovery::Recovery;
use crate::coordinator::shared::members;
use crate::coordinator::shared::moving::FailedDownloads;
use crate::coordinator::step::culprits::Culprits;
use crate::coordinator::step::negotiation::Negotiation;
use crate::coordinator::step::retry_policy::RetryPolicy;
use crate::coordinator::step::timing::Timing;

#[derive(Clone, Copy)]
pub struct View<'a> {
    pub removals: &'a RemovalLog,
    pub role: RoleView<'a>,
    /// A read or an append has gone unanswered for unusually long.
    pub is_ledger_silent: bool,
    pub append_refusal: Option<&'a str>,
}

#[derive(Clone, Copy)]
pub enum RoleView<'a> {
    Standby,
    Recovering(&'a Recovery),
    Leading(LeaderView<'a>),
}

#[derive(Clone, Copy)]
pub struct LeaderView<'a> {
    pub negotiation: Option<&'a Negotiation>,
    pub catalogue: &'a Catalogue,
    pub result_hashes: &'a ResultHashes,
    pub replays: &'a Replays,
    pub detector: &'a FailureDetector,
    pub retry_policy: &'a RetryPolicy,
    pub snapshots: &'a Snapshots,
    pub failed_downloads: &'a FailedDownloads,
    pub durability: &'a Durability,
    pub culprits: &'a Culprits,
    pub timing: &'a Timing,
    pub thin_lines: &'a ThinLines,
}

impl<'a> View<'a> {
    pub fn leader(&self) -> Option<&LeaderView<'a>> {
        if let RoleView::Leading(leader) = &self.role { Some(leader) } else { None }
    }

    pub fn has_office(&self) -> bool {
        !matches!(self.role, RoleView::Standby)
    }

    pub fn leader_address(&self, cx: &Context) -> Option<String> {
        let is_named = !cx.job.leader.is_empty() && (self.has_office() || cx.job.leader != cx.config.address);
        is_named.then(|| cx.job.leader.clone())
    }
}

impl LeaderView<'_> {
    /// Whether there is nothing that an operator could have to give up.
    pub fn has_all_it_needs(&self, cx: &Context) -> bool {
        let lacks_second_host = lone_disk::Wait::of(cx).is_some_and(|wait| wait.is_for_absent_hosts());
        let is_in_doubt = self.result_hashes.is_contested(&cx.job) || self.result_hashes.awaits_operator(&cx.job);
        members::has_state(cx) && !self.durability.lacks_witnesses() && !lacks_second_host && !is_in_doubt
    }
}
