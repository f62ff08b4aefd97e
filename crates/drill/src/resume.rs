//! The final resume, which proves that a receipt meant saved.
//!
//! Just after a worker has had a receipt, every host and the ledger are destroyed. One new host and one new coordinator
//! then resume from the store alone. The checker holds what they commit against every earlier receipt.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use instep_workload::events::Event;
use instep_workload::{Batch, Workload};

use crate::news::News;
use crate::plan::{Node, Order};
use crate::receipts::Receipts;
use crate::runner::{Clock, Ending, GLANCE, Runner, WHILE_STARTING};
use crate::watch::Wish;

const LABEL: &str = "resumed";
/// How many workers' histories are watched for a receipt. One might just have been removed.
const WATCHED: usize = 4;
/// The shorter it is, the less time a step has to be saved after a receipt that came too early.
const RECEIPT_POLL: Duration = Duration::from_micros(250);

/// The drill was told to stop.
struct Interrupted;

/// How long a job has to find and repair damage to its store: 20 s, ten steps, and its state's bytes at 4 MB/s.
fn time_to_repair(Workload { model, step, .. }: &Workload) -> Duration {
    Duration::from_secs_f64((20.0 + step.compute_ms / 100.0 + model.state_bytes() as f64 / 4e6).min(1e6))
}

impl Runner<'_> {
    /// A fleet that can't step can't repair damage, so nothing is then expected of its store.
    pub fn can_resume(&self) -> bool {
        self.workload.fleet.store && (self.agenda.could_step() || self.state.damaged_at().is_none())
    }

    pub fn destroy_and_resume(&mut self) -> Ending {
        if self.allow_repair().and_then(|()| self.await_receipt()).is_err() {
            self.wind_down();
            return Ending::Interrupted;
        }
        self.destroy();
        if self.layout.place().0 != 0 {
            return Ending::Completed;
        }
        self.resume().unwrap_or_else(|error| {
            self.fail(format!("the final resume could not be started: {error}"));
            Ending::Flawed
        })
    }

    fn allow_repair(&self) -> Result<(), Interrupted> {
        let Some(damaged_at) = self.state.damaged_at() else { return Ok(()) };
        let deadline = damaged_at
            + time_to_repair(self.workload)
            + if self.state.has_program() { self.patience() } else { Duration::ZERO };
        if let Some(left) = deadline.checked_duration_since(Instant::now()) {
            self.tell(&format!("giving the job another {:.0} s to repair its store", left.as_secs_f64()));
            self.ask_every(10 * GLANCE, true);
        }
        while Instant::now() < deadline {
            self.wait(GLANCE)?;
        }
        Ok(())
    }

    /// It goes by the workers' histories and not by the leader's status, since it is the receipts that are in doubt.
    fn await_receipt(&self) -> Result<(), Interrupted> {
        let workers = self.agenda.healthy_workers().into_iter().filter(|(host, _)| self.layout.is_here(*host));
        let labels: Vec<String> = workers.map(|(_, label)| label).collect();
        let spread = labels.iter().step_by(labels.len().div_ceil(WATCHED).max(1));
        let mut followers: Vec<_> =
            spread.filter_map(|label| Receipts::open(&self.layout, label, self.state.has_program()).ok()).collect();
        // The receipts that are already there are too old.
        followers.iter_mut().for_each(|follower| _ = follower.has_new());
        let deadline = Instant::now() + self.patience();
        while self.agenda.could_step() && !followers.is_empty() && Instant::now() < deadline {
            if followers.iter_mut().any(Receipts::has_new) {
                break;
            }
            self.wait(RECEIPT_POLL)?;
        }
        Ok(())
    }

    fn destroy(&mut self) {
        // Otherwise a put that was on its way could still save a step whose receipt had come too early.
        self.store.iter().for_each(|store| store.close());
        self.recorder.record(Event::Destroyed);
        if self.layout.place().1 > 1 {
            self.rig.destroy(|node| matches!(node, Node::Host { .. }));
            self.await_departures(Instant::now() + self.patience());
        }
        self.rig.destroy(|_| true);
        self.store.iter().for_each(|store| store.reopen());
        self.tell("destroyed every host and the ledger");
    }

    fn resume(&mut self) -> io::Result<Ending> {
        let layout = Arc::new(self.layout.for_resume()?);
        let (control, host) = (Node::Control(0), Node::Host { seat: 0, serial: 0 });
        // A lone worker gets the whole of a global batch, and must not take as long over it as a fleet would together.
        let factor = match self.workload.step.batch() {
            Batch::PerWorker(_) => 1.0,
            Batch::Global(total) => self.workload.starting_share() / total as f64,
        };
        // What is left is news of the fleet that was destroyed.
        if self.news.try_iter().any(|news| matches!(news, News::Interrupted)) {
            return Ok(Ending::Interrupted);
        }
        let mut rig = self.rig.successor(layout.clone());
        self.recorder.record(Event::Resume { label: LABEL.to_owned() });
        rig.carry_out(vec![
            (control, Order::Boot { workers: 0 }),
            (host, Order::Boot { workers: 1 }),
            (host, Order::Launch { label: LABEL.to_owned(), slot: 0, factor }),
        ])?;
        let leader = layout.address(control).to_string();
        self.wish.send_replace(Wish { controls: vec![(0, leader.clone())], every: 5 * GLANCE });

        let (deadline, mut follower) = (Instant::now() + 4 * self.patience(), None);
        let mut waiting_for = "no leader answered".to_owned();
        let failure = loop {
            follower = follower.or_else(|| Receipts::open(&layout, LABEL, self.state.has_program()).ok());
            if follower.as_mut().is_some_and(Receipts::has_new) {
                break None;
            }
            match self.news.recv_timeout(WHILE_STARTING) {
                Ok(News::Interrupted) => {
                    self.recorder.record(Event::ResumeInterrupted);
                    return Ok(Ending::Interrupted);
                }
                Ok(News::Exited(why) | News::Failed(why)) => break Some(why),
                Ok(News::ProgramEnded { .. }) => return Ok(Ending::Completed),
                Ok(News::Status(_, status)) if status.leader.as_ref() == Some(&leader) => {
                    waiting_for = status.waiting_for.unwrap_or_default();
                    if status.data_lost {
                        break Some(waiting_for);
                    }
                }
                _ => {}
            }
            if Instant::now() > deadline {
                break Some(waiting_for);
            }
        };
        // The verdict is the checker's, which finds no receipt in the worker's history.
        match failure {
            Some(why) => self.progress.warn(None, &format!("the job did not resume from the store: {why}")),
            None => self.tell("resumed from the store"),
        }
        Ok(Ending::Completed)
    }

    fn wait(&self, at_most: Duration) -> Result<(), Interrupted> {
        if matches!(self.news.recv_timeout(at_most), Ok(News::Interrupted)) { Err(Interrupted) } else { Ok(()) }
    }

    fn tell(&self, text: &str) {
        self.progress.tell(self.clock.map(Clock::now), text);
    }
}
