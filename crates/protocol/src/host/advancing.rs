//! Which of a host's bytes are progress for a worker's `timeout`. `coordinator/operator/advancing.rs` says who waits for them.

use std::collections::HashSet;
use std::time::Duration;

use super::{Context, WriteId};
use crate::clock::ms;
use crate::message::{Advancing, CopyId, Sink};
use crate::transfer::{Flow, STALL};
use crate::{Step, Time};

/// Longer than the time between two reports to the workers, so that no byte is missed.
const RECENT: Duration = ms(700);
/// A write that fails is sent again from its start, and could be for ever. This outlasts a pause and a try that stalls.
const DISTRUST: Duration = STALL.saturating_mul(3);

/// The writes that count: when one last failed, and which have finished nevertheless.
#[derive(Clone, Debug, Default)]
pub struct WriteFailures {
    last_failure: Option<Time>,
    /// The parts that have been written since the step in `committed` was. They are named without their segment or snapshot,
    /// so that tries which are given up and begun again add nothing, and a job that is stuck runs out of them.
    finished: HashSet<WriteId>,
    committed: Step,
    last_finished: Option<Time>,
}

impl WriteFailures {
    pub fn handle_failed(&mut self, cx: &Context, sink: Sink) {
        if sink == required_sink(cx) {
            self.last_failure = Some(cx.now);
        }
    }

    pub fn handle_finished(&mut self, cx: &Context, id: WriteId, sink: Sink) {
        if std::mem::replace(&mut self.committed, cx.committed.step) != self.committed {
            self.finished.clear();
        }
        let part = match id {
            WriteId::Part { part, .. } => WriteId::Part { segment: 0, part },
            WriteId::Slice { index, .. } => WriteId::Slice { snapshot: 0, index },
            WriteId::Copy(copy) => WriteId::Copy(CopyId { of: 0, ..copy }),
        };
        if sink == required_sink(cx) && self.finished.insert(part) {
            self.last_finished = Some(cx.now);
        }
    }

    pub fn advancing(&self, cx: &Context) -> Advancing {
        let has_moved = |flow| cx.activity.moved()[flow] > 0 && cx.since(cx.activity.last_moved(flow)) < RECENT;
        let writes = if required_sink(cx) == Sink::Store { Flow::Store } else { Flow::Disk };
        let is_failing = self.last_failure.is_some_and(|at| cx.since(at) < DISTRUST);
        let has_finished_one = self.last_finished.is_some_and(|at| cx.since(at) < RECENT);
        Advancing {
            downloads: has_moved(Flow::Fetch),
            writes: if is_failing { has_finished_one } else { has_moved(writes) },
        }
    }
}

fn required_sink(cx: &Context) -> Sink {
    if cx.job.commit.store.is_some() { Sink::Store } else { Sink::Disk }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::host::{DiskContents, Host};
    use crate::membership::HostInfo;
    use crate::transfer::Moved;

    /// The seconds, of ten minutes, in which the host reports that its writes advance. Bytes move in each, one write fails
    /// every twenty, and `finished` gives the part whose write ends well in that second.
    fn advancing_seconds(finished: impl Fn(u32) -> u32) -> Vec<u32> {
        let (mut host, mut moved) = (Host::new(HostInfo::default(), DiskContents::default()), Moved::default());
        let is_advancing = |second: &u32| {
            host.cx.now = ms(u64::from(*second) * 1_000);
            moved.add(Flow::Disk, 1 << 20);
            host.handle_moved(moved);
            let write = |part| WriteId::Part { segment: (*second).into(), part };
            if second.is_multiple_of(20) {
                host.handle_written(write(u32::MAX), Sink::Disk, Err("the line broke".into()));
            }
            host.handle_written(write(finished(*second)), Sink::Disk, Ok(()));
            host.write_failures.advancing(&host.cx).writes
        };
        (0..600).filter(is_advancing).collect()
    }

    #[test]
    fn writes_count_although_another_fails_every_twenty_seconds() {
        assert_eq!(advancing_seconds(|second| second).len(), 600, "writes did not count as progress");
    }

    #[test]
    fn parts_that_are_written_again_and_again_are_no_progress() {
        assert!(advancing_seconds(|second| second % 5).iter().all(|second| *second < 5));
    }

    /// A limit: journal/bugs/k20-progress-that-is-not-seen.md.
    #[test]
    #[should_panic(expected = "the write is taken for none")]
    fn a_write_that_a_proxy_has_taken_whole_counts_while_the_proxy_passes_it_on() {
        let (mut cx, mut moved) = (Context::default(), Moved::default());
        moved.add(Flow::Store, 1 << 30);
        std::sync::Arc::make_mut(&mut cx.job.commit).store = Some("s3://bucket".into());
        cx.store_backlog.handle_begun(1 << 30, 0);
        cx.activity.observe(cx.now, moved);
        assert!(WriteFailures::default().advancing(&cx).writes);
        cx.now = ms(60_000);
        assert!(WriteFailures::default().advancing(&cx).writes, "the write is taken for none");
    }

    #[test]
    fn only_recent_bytes_count_and_no_writes_that_keep_failing() {
        let (mut cx, mut failures, mut moved) = (Context::default(), WriteFailures::default(), Moved::default());
        let mut at = |second: u64, flow, failed: Option<Sink>| {
            cx.now = ms(second * 1_000);
            moved.add(flow, 1);
            cx.activity.observe(cx.now, moved);
            failed.into_iter().for_each(|sink| failures.handle_failed(&cx, sink));
            let Advancing { downloads, writes } = failures.advancing(&cx);
            (downloads, writes)
        };
        assert_eq!(at(0, Flow::Fetch, None), (true, false));
        assert_eq!(at(1, Flow::Store, None), (false, false));
        assert_eq!(at(2, Flow::Disk, Some(Sink::Store)), (false, true));
        assert_eq!(at(3, Flow::Disk, Some(Sink::Disk)), (false, false));
        assert_eq!(at(32, Flow::Disk, None), (false, false));
        assert_eq!(at(33, Flow::Disk, None), (false, true));
    }
}
