//! When each host and each round did what in a committed step, for `instep timeline`.
//!
//! Every time is the moment at which the leader heard or said something, so there are no clocks to align. Some hosts keep
//! copies of the newest traces, and give them to the next leader.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::lineage::Shared;
use crate::membership::Membership;
use crate::{Epoch, HostId, Step, Time};

/// Steps whose traces are kept: 12 MB with a thousand hosts.
pub const KEPT: usize = 256;
/// Steps in one answer, which bounds what a question costs the leader.
const PAGE: usize = 16;
/// How many of a step's hosts are sent its trace. Each keeps one page.
pub const COPIES: usize = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Trace {
    pub step: Step,
    pub epoch: Epoch,
    /// The commit before. Any time from then until `opened` went to void attempts, or had too few members.
    pub began: Time,
    pub opened: Time,
    pub rounds: Vec<RoundTrace>,
    /// When each host's workers had all called `commit`, earliest first.
    pub closed: Vec<(HostId, Time)>,
    /// When the last round had been announced.
    pub sealed: Time,
    /// When each host had every result and had saved its share, earliest first.
    pub voted: Vec<(HostId, Time)>,
    pub committed: Time,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RoundTrace {
    /// When the first of its tensors was ready on every host.
    pub ready: Time,
    pub announced: Time,
    pub tensors: u32,
    pub bytes: u64,
}

/// Consecutive steps, with the names of their hosts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    pub steps: Vec<Arc<Trace>>,
    pub names: BTreeMap<HostId, String>,
}

/// The newest traces, each with the membership that it ran under.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Traces(VecDeque<(Arc<Trace>, Arc<Membership>)>);

impl Traces {
    pub fn push(&mut self, trace: Arc<Trace>, membership: Arc<Membership>) {
        self.0.push_back((trace, membership));
        self.0.drain(..self.0.len().saturating_sub(KEPT));
    }

    /// As [`Self::push`], for a host's copies.
    pub fn push_copy(&mut self, trace: Arc<Trace>, membership: Arc<Membership>) {
        self.0.push_back((trace, membership));
        self.0.drain(..self.0.len().saturating_sub(PAGE));
    }

    /// Forgets the steps that a new leader has given up.
    pub fn keep_shared(&mut self, shared: Shared) {
        self.0.retain(|(trace, _)| shared.includes(Some(trace.step)));
    }

    /// Adds the steps up to `agreed` that a host has kept of earlier leaders, and that are missing here.
    pub fn merge(&mut self, copies: Self, agreed: Step) {
        for (trace, membership) in copies.0.into_iter().filter(|(trace, _)| trace.step <= agreed) {
            if let Err(index) = self.0.binary_search_by_key(&trace.step, |(known, _)| known.step) {
                self.0.insert(index, (trace, membership));
            }
        }
        self.0.drain(..self.0.len().saturating_sub(KEPT));
    }

    pub fn newest(&self) -> Option<&Trace> {
        self.0.back().map(|(trace, _)| &**trace)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The first few that are kept, from this step on.
    pub fn page(&self, from: Step) -> Timeline {
        let mut timeline = Timeline::default();
        for (trace, membership) in self.0.iter().filter(|(trace, _)| trace.step >= from).take(PAGE) {
            if timeline.steps.last().is_none_or(|last| last.epoch != trace.epoch) {
                timeline.names.extend(membership.hosts.iter().map(|crew| (crew.host.id, crew.host.name.clone())));
            }
            timeline.steps.push(trace.clone());
        }
        timeline
    }
}
