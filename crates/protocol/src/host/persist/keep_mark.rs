//! The mark on a disk that says that the job may be leaving its store, and may then need this disk.
//!
//! The leader may be lost before it can tell the host of the closing record, and the host may be restarted before it hears
//! the next. So it acknowledges [`ToHost::KeepDiskFor`](crate::message::ToHost::KeepDiskFor) only once the mark is synced.

use std::time::Duration;

use crate::Time;
use crate::clock::ms;
use crate::host::{Action, Context};

/// A disk that hangs for this long holds up no move, just as one that fails. The host then knows only until it exits.
const LONGEST_WRITE: Duration = ms(3_000);
/// A restarted host reports this decision, so that a leader either names its own or takes the mark back.
const FORGOTTEN_DECISION: u64 = 0;

#[derive(Clone, Copy, Debug, Default)]
pub struct KeepMark {
    decision: Option<u64>,
    /// What the disk was last told to have.
    is_written: bool,
    writing_since: Option<Time>,
}

impl KeepMark {
    pub fn new(is_on_disk: bool) -> Self {
        Self { decision: is_on_disk.then_some(FORGOTTEN_DECISION), is_written: is_on_disk, writing_since: None }
    }

    pub fn is_set(&self) -> bool {
        self.decision.is_some()
    }

    /// The decision that heartbeats acknowledge.
    pub fn acknowledged(&self, cx: &Context) -> Option<u64> {
        self.decision.filter(|_| self.writing_since.is_none_or(|since| cx.since(since) >= LONGEST_WRITE))
    }

    pub fn handle_told(&mut self, cx: &mut Context, decision: Option<u64>) {
        self.decision = decision;
        if self.writing_since.is_none() && self.is_written != self.is_set() {
            (self.is_written, self.writing_since) = (self.is_set(), Some(cx.now));
            cx.out.push_back(Action::SaveKeepMark(self.is_written));
        }
    }

    pub fn handle_saved(&mut self, cx: &mut Context) {
        self.writing_since = None;
        self.handle_told(cx, self.decision);
    }
}
