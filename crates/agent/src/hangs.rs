//! Watching the workers' status pages for hangs in a running job. The rule is [`instep_protocol::host::hang`].

use std::collections::BTreeMap;
use std::time::Instant;

use instep_protocol::Serial;
use instep_protocol::host::Host;
use instep_protocol::host::hang::{HangWatch, LOOK_EVERY};
use instep_worker::status::LoopPhase;
use rustix::process::Pid;
use tokio::sync::mpsc::UnboundedSender;

use crate::child::kill_with_descendants;
use crate::launcher::Tiding;
use crate::locals::Local;
use crate::process_tree::SignsOfWork;

#[derive(Default)]
struct Watched {
    activity: u64,
    watch: HangWatch,
    /// Of each of its processes.
    signs: Vec<SignsOfWork>,
}

#[derive(Default)]
pub struct Hangs {
    last_look: Option<Instant>,
    workers: BTreeMap<Serial, Watched>,
}

impl Hangs {
    pub fn kill_hung(
        &mut self,
        now: Instant,
        host: &Host,
        locals: &BTreeMap<Serial, Local>,
        tidings: &UnboundedSender<Tiding>,
    ) {
        if self.last_look.is_some_and(|last| now - last < LOOK_EVERY) {
            return;
        }
        self.last_look = Some(now);
        self.workers.retain(|serial, _| locals.contains_key(serial));
        for (&serial, local @ Local { status, pid, .. }) in locals {
            let (watched, activity) = (self.workers.entry(serial).or_default(), status.activity());
            if activity != watched.activity || status.phase() == LoopPhase::Elsewhere {
                *watched = Watched { activity, ..Watched::default() };
                continue;
            }
            watched.signs.resize_with(local.pids().count(), SignsOfWork::default);
            let is_blocked = || {
                let each = local.pids().zip(&mut watched.signs).map(|(pid, signs)| signs.is_blocked(pid));
                each.reduce(|all, one| all & one).unwrap_or(false)
            };
            let is_in_long_work = status.phase() == LoopPhase::LongWork;
            if let Some(idle) = watched.watch.look(host, serial, status.timeout(), is_in_long_work, is_blocked) {
                let why = if host.time_since_notice().is_some() {
                    tidings.send(Tiding::KilledAfterNotice(serial)).ok();
                    "this host has had a notice. Put long work in `with job.aside():`"
                } else {
                    "others have the job's state. Put long work in `with job.aside():`, or give `join` a longer `timeout`"
                };
                let (number, seconds) = (Pid::as_raw(*pid), idle.as_secs());
                tracing::warn!(
                    "killing the worker with pid {number}: it has stayed in one step for {seconds} s, and {why}"
                );
                local.pids().for_each(kill_with_descendants);
            }
        }
    }
}
