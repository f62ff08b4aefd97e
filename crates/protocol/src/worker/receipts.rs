//! Receipts: which of the steps that the worker has applied are committed.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::local::AttemptStart;
use crate::{Step, WorkerId};

/// A step that this worker took part in, and that is applied and committed.
#[derive(Clone, Debug, Hash)]
pub struct Receipt {
    pub start: AttemptStart,
    pub members: Arc<[WorkerId]>,
}

/// The host says in order which steps are committed and which are given up. So a step that is given up has left
/// `uncommitted` before another attempt at the same step can be reported, and no receipt goes to the wrong attempt.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Receipts {
    committed: Step,
    /// Oldest first. The leader bounds it, by not agreeing steps far ahead of the commits.
    uncommitted: VecDeque<Receipt>,
    /// Committed, and not yet handed to the user.
    ready: VecDeque<Receipt>,
    /// The state has steps after this one that are given up, so news of later commits is not about them.
    kept: Option<Step>,
    /// An applied step has been given up since the last flush.
    has_lost_steps: bool,
}

impl Receipts {
    pub fn committed(&self) -> Step {
        self.kept.map_or(self.committed, |kept| kept.min(self.committed))
    }

    /// The worker's state has been replaced by a snapshot.
    pub fn handle_loaded(&mut self) {
        self.kept = None;
    }

    pub fn is_empty(&self) -> bool {
        self.uncommitted.is_empty()
    }

    /// The worker has applied a step that it took part in.
    pub fn push(&mut self, receipt: Receipt) {
        self.uncommitted.push_back(receipt);
        self.handle_committed(self.committed);
    }

    pub fn handle_committed(&mut self, step: Step) {
        self.committed = self.committed.max(step);
        while let Some(receipt) = self.uncommitted.pop_front_if(|receipt| receipt.start.step <= self.committed) {
            self.ready.push_back(receipt);
        }
    }

    /// The steps after `kept` are given up. `had_applied`: some of them were in the worker's state.
    pub fn handle_given_up(&mut self, kept: Option<Step>, had_applied: bool) {
        let before = self.uncommitted.len();
        self.uncommitted.retain(|receipt| Some(receipt.start.step) <= kept);
        self.has_lost_steps |= had_applied || self.uncommitted.len() < before;
        self.committed = self.committed.min(kept.unwrap_or_default());
    }

    /// The state has steps after `kept`, which are given up.
    pub fn limit_to(&mut self, kept: Step) {
        self.kept = Some(self.kept.map_or(kept, |earlier| earlier.min(kept)));
    }

    pub fn take_ready(&mut self) -> Option<Receipt> {
        self.ready.pop_front()
    }

    pub fn take_has_lost_steps(&mut self) -> bool {
        std::mem::take(&mut self.has_lost_steps)
    }
}
