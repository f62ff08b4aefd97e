//! When each host and each round did what in a committed step, for `instep timeline`.
//!
//! Every time is the moment at which the leader heard or said something, so there are no clocks to align.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::membership::Membership;
use crate::{Epoch, HostId, Step, Time};

/// Steps whose traces are kept: 12 MB with a thousand hosts.
pub const KEPT: usize = 256;
/// Steps in one answer, which bounds what a question costs the leader.
const PAGE: usize = 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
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

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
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
#[derive(Clone, Debug, Default)]
pub struct Traces(VecDeque<(Arc<Trace>, Arc<Membership>)>);

impl Traces {
    pub fn push(&mut self, trace: Trace, membership: Arc<Membership>) {
        self.0.push_back((Arc::new(trace), membership));
        self.0.drain(..self.0.len().saturating_sub(KEPT));
    }

    /// The first few that are kept, from this step on.
    pub fn page(&self, from: Step) -> Timeline {
        let mut timeline = Timeline::default();
        for (trace, membership) in self.0.iter().filter(|(trace, _)| trace.step >= from).take(PAGE) {
            if timeline.steps.last().is_none_or(|last| last.epoch != trace.epoch) {
                timeline.names.extend(membership.crews.iter().map(|crew| (crew.host.id, crew.host.name.clone())));
            }
            timeline.steps.push(trace.clone());
        }
        timeline
    }
}
