//! A worker: its real machine, in a process reduced to what the rules are about. That is which steps it has applied,
//! and which samples it computed on.

use instep_protocol::audit::{Duty, Hashes};
use instep_protocol::cursor::Samples;
use instep_protocol::local::{AttemptStart, Copied, JobEnd, SliceHashes, SnapshotTask, ToAgent, ToWorker};
use instep_protocol::message::Holdup;
use instep_protocol::piece::Buffer;
use instep_protocol::tensor::Key;
use instep_protocol::worker::{self, Error, LocalAttempt, Next, Outcome, Process, Snapshot, StepResults};
use instep_protocol::{AttemptId, Step};

use crate::Flaw;
use crate::oracle::Fact;

pub const STATE_BYTES: u64 = 16;
const SOUND: &str = "nothing in the model makes a worker fail";

#[derive(Clone, Debug, Default)]
pub struct Worker {
    machine: worker::Worker<Buffer>,
    memory: Memory,
    /// It ends its steps with `advance`, and not with `commit`.
    pub advances: bool,
}

#[derive(Clone, Debug, Default)]
struct Memory {
    applied: Step,
    /// The samples that its gradients are of. They are the attempt's unless a carry was wrong.
    computed: Option<Samples>,
    /// It has called `commit` with those gradients.
    contributed: bool,
    /// It may be told to load the state again.
    may_reload: bool,
}

/// The process during one move.
struct Modelled<'a> {
    memory: &'a mut Memory,
    flaw: Option<Flaw>,
    advances: bool,
    facts: &'a mut Vec<Fact>,
    sent: Vec<ToAgent>,
}

impl Worker {
    /// The step that it has been offered and has not called `commit` for.
    pub fn open_step(&self) -> Option<Step> {
        self.machine.attempt().filter(|attempt| !attempt.is_closed()).map(|attempt| attempt.start().step)
    }

    /// Calls `commit`, and returns what it sends.
    pub fn close(&mut self, facts: &mut Vec<Fact>) -> Vec<ToAgent> {
        let (Some(attempt), Some(computed)) = (self.machine.attempt(), &self.memory.computed) else {
            return Vec::new();
        };
        facts.push(Fact::Contributed(attempt.start().attempt, attempt.start().rank, computed.clone()));
        self.memory.contributed = true;
        let mut process =
            Modelled { memory: &mut self.memory, flaw: None, advances: self.advances, facts, sent: Vec::new() };
        assert!(!finish(&mut self.machine, &mut process));
        process.sent
    }

    /// No state is ever wrong here, so a reload is an error unless this allows it.
    pub fn allow_reload(&mut self, is_allowed: bool) {
        self.memory.may_reload = is_allowed;
    }

    /// Runs the user's loop up to its next call of `commit`, and returns what it sends.
    pub fn hear(&mut self, message: ToWorker<Buffer>, flaw: Option<Flaw>, facts: &mut Vec<Fact>) -> Vec<ToAgent> {
        // The search decides where the loop ends.
        if !matches!(message, ToWorker::End(_)) {
            self.machine.receive(message);
        }
        let mut process = Modelled { memory: &mut self.memory, flaw, advances: self.advances, facts, sent: Vec::new() };
        loop {
            if self.machine.attempt().is_none() {
                if self.machine.poll_next_step(&mut process, None).expect(SOUND) == Next::Pending {
                    break;
                }
            } else if self.machine.update_attempt(&mut process).expect(SOUND).outcome().is_some() {
                assert!(finish(&mut self.machine, &mut process));
            } else {
                break;
            }
        }
        while self.advances
            && let Some(receipt) = self.machine.take_receipt()
        {
            process.facts.push(Fact::Receipt(receipt.start.attempt, receipt.start.step));
        }
        process.sent
    }
}

/// Calls `commit` or `advance`, and returns whether the call has ended.
fn finish(machine: &mut worker::Worker<Buffer>, process: &mut Modelled) -> bool {
    if process.advances {
        machine.poll_advance(process).expect(SOUND).is_ready()
    } else {
        machine.poll_commit(process).expect(SOUND).is_ready()
    }
}

impl Process for Modelled<'_> {
    type Buffer = Buffer;
    type Error = Error;

    fn send(&mut self, message: ToAgent) -> Result<(), Error> {
        self.sent.push(message);
        Ok(())
    }

    fn has_unread_messages(&self) -> bool {
        false
    }

    fn has_notice(&self) -> bool {
        false
    }

    fn note_holdup(&mut self, _: Holdup) {}

    fn note_given_up(&mut self, _: Step) {}

    fn note_missed_end(&mut self, _: JobEnd, _: Step) {}

    fn note_drift(&mut self, step: Step) {
        assert!(self.memory.may_reload, "the step after {step} was not the next to be replayed");
    }

    fn load(&mut self, snapshot: Snapshot<Buffer>) -> Result<(), Error> {
        self.memory.applied = snapshot.step;
        Ok(())
    }

    fn apply(&mut self, StepResults { attempt, step, .. }: StepResults<Buffer>) -> Result<(), Error> {
        let onto = self.memory.applied;
        self.facts.push(if self.advances {
            Fact::Advanced { attempt, step, onto }
        } else {
            Fact::Applied { attempt, step, onto }
        });
        self.memory.applied = step;
        self.memory.computed = None;
        Ok(())
    }

    fn hash_state(&mut self) -> Result<u64, Error> {
        Ok(0)
    }

    fn start_copy(&mut self, chore: SnapshotTask) -> Result<(), Error> {
        let slices = chore.copy.iter().map(|&index| SliceHashes { index, checksum: 0, blocks: 0 }).collect();
        let copied = Copied { state_bytes: STATE_BYTES, model: 0, slices };
        self.send(ToAgent::Copied { snapshot: chore.snapshot, place: 0, copied })
    }

    fn audit(&mut self, _: Step, _: Duty) -> Result<Hashes, Error> {
        Ok(Hashes::of_one_block(STATE_BYTES, 0))
    }

    fn begin_attempt(&mut self, attempt: &LocalAttempt<Buffer>) {
        self.memory.computed.get_or_insert_with(|| attempt.start().samples.clone());
    }

    fn carry_attempt(&mut self, from: AttemptId, _: &LocalAttempt<Buffer>) {
        self.facts.push(Fact::Refused(from));
        if std::mem::take(&mut self.memory.contributed) {
            self.facts.push(Fact::Carried);
        }
    }

    fn end_attempt(&mut self, local: &LocalAttempt<Buffer>) {
        let AttemptStart { attempt, .. } = *local.start();
        if let Some(Outcome::Aborted(_)) = local.outcome() {
            self.facts.push(Fact::Refused(attempt));
        }
        self.memory.contributed = false;
        if self.flaw != Some(Flaw::CarryAnything) {
            self.memory.computed = None;
        }
    }

    fn keep_results(&mut self, _: AttemptId, _: Buffer) -> Result<(), Error> {
        unreachable!("no worker in the model waits for a result");
    }

    fn has_result(&self, _: Key) -> bool {
        false
    }
}
