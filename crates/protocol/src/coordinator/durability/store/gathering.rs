//! The wait for workers before a job that has ended leaves its store for none.
//!
//! Only workers can save the snapshot that the disks then need, and those of such a job exit as soon as they have loaded
//! the state. So they are kept while `instep store --none` runs, and the job stays in its store until enough have come.
//!
//! | hosts whose workers wait with the state | the move |
//! | --- | --- |
//! | `--copies`, or the one of a job on one machine | begins |
//! | fewer, but two at least | begins [`LONGEST_WAIT`] after the first came |
//! | fewer than two | is refused then, so that the workers can exit |
//!
//! A store that is lost is given up at once. The same wait then comes before the snapshot.

use std::time::Duration;

use crate::Time;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::durability::replication::{copies, handover};
use crate::coordinator::shared::members;

/// It is short, since the workers' `timeout` runs meanwhile.
const LONGEST_WAIT: Duration = ms(20_000);

#[derive(Clone, Debug, Default)]
pub struct Gathering {
    first_came: Option<Time>,
}

impl Gathering {
    /// Whether the move may begin, once that is known.
    pub fn poll(&mut self, cx: &Context) -> Option<Result<(), String>> {
        let rosters = copies::replica_hosts(cx).filter_map(|peer| peer.roster.as_ref());
        let hosts = rosters.filter(|roster| members::stays_for_last_snapshot(cx, roster)).count();
        if !handover::has_ended(cx) || cx.job.commit.snapshot.is_none() || hosts >= wanted_hosts(cx) {
            return Some(Ok(()));
        }
        if hosts > 0 {
            self.first_came.get_or_insert(cx.now);
        }
        if cx.since(self.first_came?) < LONGEST_WAIT {
            return None;
        }
        let why = "the job has ended, and only one host has come to keep its state, so it stays in its store\n\
                   hint: run this command again, and then the job on two hosts at once. If one disk is enough, start the \
                   coordinators with --copies 1";
        Some(if hosts >= 2 { Ok(()) } else { Err(why.into()) })
    }

    pub fn describe(cx: &Context) -> String {
        format!("workers on {} host(s), to save a snapshot on their disks. Run the job again", wanted_hosts(cx))
    }
}

fn wanted_hosts(cx: &Context) -> usize {
    if cx.config.embedded { 1 } else { cx.config.copies.max(1) as usize }
}
