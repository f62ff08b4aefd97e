//! The user's calls for an evaluation that the members share, and for other long work.

use std::time::Duration;

use instep_protocol::evaluation::JobPosition;

use crate::status::LoopPhase;
use crate::{Error, EvaluationTask, Job, Replica, Sums};

impl<R: Replica> Job<R> {
    /// `label` tells this call from others on the same state. Give the phase to
    /// [`Self::end_evaluation`], however the evaluation ends.
    pub fn begin_evaluation(&mut self, label: u64, items: u64) -> Result<LoopPhase, Error> {
        self.machine.begin_evaluation(&mut self.process, label, items)?;
        let phase = self.process.link.status.phase();
        if phase != LoopPhase::Elsewhere {
            self.process.link.status.set_phase(LoopPhase::LongWork);
        }
        Ok(phase)
    }

    /// Hands in the sums of the last share, if there was one, and waits for the next thing to do.
    pub fn continue_evaluation(&mut self, sums: Option<Sums>) -> Result<EvaluationTask, Error> {
        if let Some(sums) = sums {
            self.machine.finish_share(&mut self.process, sums)?;
        }
        self.wait_until("an evaluation", |machine, process| machine.poll_evaluation(process))
    }

    pub fn end_evaluation(&mut self, phase: LoopPhase) -> Result<(), Error> {
        self.process.link.status.set_phase(phase);
        self.machine.end_evaluation(&mut self.process)
    }

    /// Where the job stood when the last evaluation returned. `None` if this worker's state was not the job's.
    pub fn position_at_evaluation(&self) -> Option<JobPosition> {
        self.machine.position_at_evaluation()
    }

    /// Says that this worker is getting on. No member is removed as late for this long, or until the next call.
    pub fn excuse(&mut self, time: Duration) -> Result<(), Error> {
        self.process.link.status.note_activity();
        self.machine.excuse(&mut self.process, time)
    }
}
