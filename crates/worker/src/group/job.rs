//! The user's calls in one process of a group. They are those of [`Job`], which has their documentation.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use instep_protocol::cursor::Pace;
use instep_protocol::encode;
use instep_protocol::evaluation::JobPosition;
use instep_protocol::local::AttemptStart;
use instep_protocol::tensor::Signature;
use instep_protocol::worker;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Group;
use super::channel::{self, Answer, Outcome, Stage, decoded};
use super::head::Head;
use super::meeting::{Call, Deeds, Word};
use super::orders::{Attachment, Following, Local, Located, Order, boxed, hand_out, unboxed};
use super::pulse::share_notice;
use super::shares::Cut;
use super::submissions::{Submissions, check_can_be_combined};
use crate::job::{pace_of, upcoming};
use crate::notice::Notice;
use crate::passes::{KeptSum, check_is_additive};
use crate::places::Places;
use crate::status::LoopPhase;
use crate::step::{Pending, check_name, check_part, checked_weight};
use crate::{Batch, Cursor, DType, Ending, Epoch, Error, EvaluationTask, Handle, Job, Lease, Membership, Offer};
use crate::{OnCommit, Op, Options, Rank, Receipt, Refusal, Replica, Reserved, Samples, StepNumber, Sums, Tensor};

/// A receipt without its members, which the head has announced just before.
#[derive(Clone, Serialize, Deserialize)]
pub struct SentReceipt {
    step: StepNumber,
    epoch: Epoch,
    rank: Rank,
    samples: Samples,
    cursor: Cursor,
}

impl SentReceipt {
    fn announce(group: &Group, receipt: &Receipt) -> Result<Self, Error> {
        let Receipt { step, epoch, rank, members, samples, cursor } = receipt.clone();
        group.announce_members(&members).map(|()| Self { step, epoch, rank, samples, cursor })
    }

    pub fn own(&self, group: &Group, cut: Cut) -> Receipt {
        let &Self { step, epoch, rank, ref samples, ref cursor } = self;
        let samples = cut.own(samples, group.process());
        Receipt { step, epoch, rank, members: group.members(), samples, cursor: cursor.clone() }
    }
}

/// Where the head's job stands as a meeting ends. It can't change before the next.
#[derive(Default, Serialize, Deserialize)]
struct Standing {
    applied: StepNumber,
    committed: StepNumber,
    ended: Option<Ending>,
    position_at_evaluation: Option<JobPosition>,
    last_start: Option<AttemptStart>,
    /// The step's verdict has not been given yet.
    is_in_step: bool,
}

#[derive(Serialize, Deserialize)]
struct NewStep {
    /// The whole worker's.
    offer: Offer,
    /// The memory of earlier steps that some process still refers to.
    leased: Vec<Range<u64>>,
    kept: Option<KeptSum>,
}

enum Role<R> {
    /// The replica is here until it is given to the job.
    Joining(Option<Box<(Head<R>, Options)>>),
    Head(Box<Job<Head<R>>>),
    Follower {
        local: Box<Local<R>>,
        on_commit: Option<OnCommit>,
        _notice: Notice,
    },
}

/// This process's part in the step that it was offered last.
struct OwnStep {
    submissions: Submissions,
    deeds: Deeds,
    /// It has called `advance` or `commit`.
    is_closed: bool,
}

/// One process's part in a job.
pub struct GroupJob<R> {
    group: &'static Group,
    role: Role<R>,
    cut: Cut,
    pace: Pace,
    round_partial_sums: bool,
    is_additive: bool,
    attachment: Arc<OnceLock<Attachment>>,
    standing: Standing,
    /// Counts the steps that it was offered.
    offer: u64,
    step: Option<OwnStep>,
    /// Only for its leases.
    places: Places,
    /// The last that `wait` has returned.
    result: Option<Located<DType>>,
    /// What the head hands in for its share of an evaluation.
    sums: Option<Sums>,
    /// Where the head's loop was when the evaluation began.
    before_evaluation: Option<LoopPhase>,
    has_left: bool,
}

impl<R: Replica> GroupJob<R> {
    /// The batch and the micro-batch of `options` are this process's own.
    pub(super) fn join(group: &'static Group, replica: R, mut options: Options) -> Result<Self, Error> {
        pace_of(&options)?;
        let cut =
            Cut { processes: group.processes(), micro_batch: options.micro_batch, is_sharded: replica.is_sharded() };
        let call = Call::Join(describe(&options, cut));
        scale_up(&mut options, cut)?;
        let pace = pace_of(&options)?;
        let (round_partial_sums, is_additive) = (options.round_partial_sums, options.additive);
        let (local, mut on_commit) = (Local::new(group, replica), options.on_commit.take());
        let attachment = local.attachment.clone();
        let role = if group.process() == 0 {
            options.interrupt = Some(Box::new(channel::interrupt));
            options.on_commit = on_commit.is_some().then(|| -> OnCommit {
                Box::new(move |receipt, position| {
                    let receipt = SentReceipt::announce(group, receipt)?;
                    let own = || hand_out(group, cut, &receipt, position, &mut on_commit);
                    group.order(&Order::Receipt(receipt.clone(), position), &[], own).map(drop).map_err(boxed)
                })
            });
            Role::Joining(Some(Box::new((Head::new(local), options))))
        } else {
            Role::Follower { local: Box::new(local), on_commit, _notice: Notice::listen() }
        };
        let mut job = Self {
            group,
            role,
            cut,
            pace,
            round_partial_sums,
            is_additive,
            attachment,
            standing: Standing::default(),
            offer: 0,
            step: None,
            places: Places::default(),
            result: None,
            sums: None,
            before_evaluation: None,
            // If it fails to join, so do the others, and they may all try again.
            has_left: true,
        };
        job.meet::<()>(call, Vec::new())?;
        job.has_left = false;
        Ok(job)
    }

    fn attachment(&self) -> &Attachment {
        self.attachment.get().expect("a process that has joined is attached")
    }

    /// Waits until the head has made this call of the job, and returns its result.
    fn meet<T: DeserializeOwned>(&mut self, call: Call, payload: Vec<u8>) -> Result<T, Error> {
        let (group, cut) = (self.group, self.cut);
        let word = Word::Call(call, self.step.as_ref().map(|step| step.deeds).unwrap_or_default());
        share_notice(group);
        let answer = match &mut self.role {
            Role::Follower { local, on_commit, .. } => {
                group.follow(word, payload, &mut Following { local, cut, on_commit })
            }
            Role::Joining(_) | Role::Head(_) => group.lead(word, payload, &mut |call, deeds, payloads| {
                share_notice(group);
                let outcome = self.serve(call, deeds, &payloads).map_err(unboxed);
                Answer { standing: self.announce_standing(), outcome }
            }),
        };
        let Answer { standing, outcome } = answer?;
        if let Some(standing) = standing {
            self.standing = decoded(&standing)?;
            group.set_stage(match self.standing {
                Standing { is_in_step: true, .. } => Stage::InStep,
                Standing { ended: Some(_), .. } => Stage::Resting,
                _ => Stage::BetweenSteps,
            });
        }
        decoded(&outcome?)
    }

    fn announce_standing(&mut self) -> Option<Vec<u8>> {
        let Role::Head(job) = &mut self.role else { return None };
        if let Some(attempt) = job.machine.attempt() {
            // A failure breaks the group, which the meeting reports.
            self.group.announce_members(&job.member_names.of(attempt.members())).ok()?;
        }
        Some(encode(&Standing {
            applied: job.applied(),
            committed: job.committed(),
            ended: job.ended(),
            position_at_evaluation: job.position_at_evaluation(),
            last_start: job.process.last_start.clone().map(|start| AttemptStart { members: None, ..start }),
            is_in_step: job.machine.attempt().is_some(),
        }))
    }

    /// In the head, while every process waits. The call need not be the head's own.
    fn serve(&mut self, call: Call, deeds: Deeds, payloads: &[Vec<u8>]) -> Outcome {
        let job = match &mut self.role {
            Role::Head(job) => job,
            Role::Joining(parts) => {
                let (head, options) = *parts.take().expect("it joins once");
                self.role = Role::Head(Box::new(Job::join_with(head, options, Head::attach)?));
                return Ok(Vec::new());
            }
            Role::Follower { .. } => unreachable!("only the head serves"),
        };
        let is_open = job.machine.attempt().is_some_and(|attempt| !attempt.is_closed());
        let mut index = 0;
        if let Some(OwnStep { submissions, .. }) = self.step.as_mut().filter(|_| job.machine.attempt().is_some()) {
            drop(submissions.lock()?);
            let table = &submissions.table;
            let ops = table.published.iter().map(|entry| table.entries[*entry].tensor.signature.op);
            job.note_submissions(table.queued, ops);
            if deeds.is_tied {
                job.machine.tie_as_offered();
            }
            let refusal = match (is_open, deeds.has_aborted, table.has_stray) {
                (true, true, _) => Some(job.abort()?),
                (true, false, true) => Some(job.abort_later_pass()?),
                _ => None,
            };
            let lack = match (&call, refusal) {
                (Call::Wait(_), Some(refusal)) => return Err(Error::Refused(refusal)),
                (Call::Wait(entry), None) => {
                    index = table.entries[*entry].index.unwrap_or_default();
                    table.lack(*entry)
                }
                (Call::Advance | Call::Commit, None) => table.unfinished(),
                _ => None,
            };
            lack.map_or(Ok(()), |lack| Err(Error::Misuse(lack)))?;
        }
        Ok(match call {
            Call::Join(_) => unreachable!("it has joined"),
            Call::NextStep(until) => {
                let leases = payloads.iter().map(|payload| decoded(payload)).collect::<Result<Vec<Vec<_>>, _>>()?;
                self.step = None;
                job.process.link.status.set_all_in_loop(true);
                let leased = leases.concat();
                job.process.submissions.leased_in_group.clone_from(&leased);
                let offer = job.next_step(until)?;
                job.process.link.status.set_all_in_loop(offer.is_some());
                self.group.board.clear_log();
                encode(&offer.map(|offer| NewStep { offer, leased, kept: job.process.submissions.kept.clone() }))
            }
            Call::Wait(_) => {
                let (heap, offer) = (job.process.link.heap.clone(), job.process.submissions.offer);
                encode(&Located::of(&heap, &job.wait(Handle { offer, index })?)?)
            }
            Call::Advance => encode(&job.advance()?),
            Call::Commit => match job.commit()? {
                Ok(receipt) => encode(&Ok::<_, Refusal>(SentReceipt::announce(self.group, &receipt)?)),
                Err(refusal) => encode(&Err::<SentReceipt, _>(refusal)),
            },
            Call::Flush => encode(&job.flush()?),
            Call::StepAside => encode(&job.step_aside()?),
            Call::BeginEvaluation { label, items } => {
                self.before_evaluation = Some(job.begin_evaluation(label, items)?);
                Vec::new()
            }
            Call::ContinueEvaluation => encode(&job.continue_evaluation(self.sums.take())?),
            Call::Leave => {
                job.process.link.status.set_all_in_loop(false);
                encode(&job.leave()?)
            }
        })
    }

    pub fn worker(&self) -> &str {
        &self.attachment().worker
    }

    pub fn applied(&self) -> StepNumber {
        self.standing.applied
    }

    pub fn committed(&self) -> StepNumber {
        self.standing.committed
    }

    pub fn ended(&self) -> Option<Ending> {
        self.standing.ended
    }

    pub fn state(&self) -> &R {
        match &self.role {
            Role::Head(job) => job.state().local.state.get(),
            Role::Follower { local, .. } => local.state.get(),
            Role::Joining(_) => unreachable!("it has joined"),
        }
    }

    pub fn next_step(&mut self, until: Option<StepNumber>) -> Result<Option<Offer>, Error> {
        let leases = encode(&self.places.leased());
        let offer = self.meet::<Option<NewStep>>(Call::NextStep(until), leases);
        self.step = None;
        let Some(NewStep { offer, leased, kept }) = offer? else { return Ok(None) };
        let submissions = Submissions::new(self.group, self.cut, offer.samples.len(), leased, kept);
        self.step = Some(OwnStep { submissions, deeds: Deeds::default(), is_closed: false });
        self.offer += 1;
        Ok(Some(Offer { samples: self.cut.dealt(&offer.samples, self.group.process()), ..offer }))
    }

    pub fn is_padding(&self) -> bool {
        self.step.as_ref().is_some_and(|step| step.submissions.is_padding())
    }

    /// How many processes have samples in the last attempt on offer.
    pub fn busy_processes(&self) -> usize {
        let Some(start) = &self.standing.last_start else { return 0 };
        (0..self.cut.processes).filter(|process| !self.cut.dealt(&start.samples, *process).is_empty()).count()
    }

    pub fn upcoming(&self, k: usize) -> Vec<Samples> {
        let steps = upcoming(self.standing.last_start.as_ref(), self.pace, k);
        steps.iter().map(|samples| self.cut.dealt(samples, self.group.process())).collect()
    }

    pub fn fresh_positions(&self) -> Option<std::ops::Range<u64>> {
        self.standing.last_start.as_ref().map(AttemptStart::fresh_positions)
    }

    fn own_step(&mut self) -> Result<&mut OwnStep, Error> {
        Ok(self.step.as_mut().filter(|_| self.standing.is_in_step).ok_or(worker::Error::NoAttempt)?)
    }

    fn open_step(&mut self) -> Result<&mut OwnStep, Error> {
        Ok(Some(self.own_step()?).filter(|step| !step.is_closed).ok_or(worker::Error::NoAttempt)?)
    }

    pub fn membership(&mut self) -> Result<Membership, Error> {
        self.own_step()?.deeds.is_tied = true;
        let start = self.standing.last_start.as_ref().ok_or(worker::Error::NoAttempt)?;
        let AttemptStart { epoch, rank, total_samples, .. } = *start;
        Ok(Membership { epoch, rank, members: self.group.members(), total_samples })
    }

    pub fn set_weight(&mut self, value: f64) -> Result<(), Error> {
        checked_weight(value)?;
        self.open_step()?.submissions.set_weight(value)
    }

    /// With a `part`, the processes write those elements of one tensor. Otherwise their tensors are combined.
    pub fn reserve(
        &mut self,
        name: &str,
        dtype: DType,
        shape: &[u64],
        op: Op,
        part: Option<Range<u64>>,
    ) -> Result<(Reserved, &mut [u8]), Error> {
        check_name(name)?;
        part.as_ref().map_or(Ok(()), |part| check_part(name, shape, part))?;
        if self.is_additive {
            check_is_additive(name, dtype, op)?;
        }
        if part.is_none() {
            check_can_be_combined(name, dtype, op)?;
        }
        if self.own_step()?.is_closed {
            return Err(worker::Error::SubmittedAfterCommit(name.into()).into());
        }
        if let Op::Broadcast(root) = op {
            let members = self.membership()?.members.len();
            if root.0 as usize >= members {
                return Err(worker::Error::NoSuchRoot { root, members }.into());
            }
        }
        let op = if self.round_partial_sums { op.rounded(dtype) } else { op };
        let signature = Signature { name: name.into(), dtype, op, shape: shape.into() };
        let (entry, range) = self.own_step()?.submissions.reserve(signature, part.as_ref())?;
        let (memory, len) = (self.attachment().arena.memory(), range.end - range.start);
        memory.lend(range.start, len);
        // SAFETY: the arena is writable, this process was not given these bytes before in this step, and `self` stays
        // borrowed. If another process has been given some of them too, the tensor is never published.
        let room = unsafe { memory.get_mut(range.start, len) };
        Ok((Reserved { offer: self.offer, range, pending: Pending::Entry(entry) }, room))
    }

    pub fn lease(&mut self, reserved: &Reserved) -> Lease {
        self.places.lease(reserved.range.clone())
    }

    pub fn publish(&mut self, reserved: Reserved) -> Result<Handle, Error> {
        let Reserved { offer, range, pending: Pending::Entry(index) } = reserved else {
            return Err(worker::Error::NoAttempt.into());
        };
        if offer != self.offer {
            return Err(worker::Error::NoAttempt.into());
        }
        let arena = self.attachment().arena.clone();
        self.open_step()?.submissions.publish(&arena, index, range)?;
        Ok(Handle { offer, index })
    }

    pub fn wait(&mut self, handle: Handle) -> Result<Tensor<'_>, Error> {
        handle.check_is_of(self.offer)?;
        self.own_step()?;
        self.result = Some(self.meet(Call::Wait(handle.index), Vec::new())?);
        self.result.as_ref().expect("it has just been set").tensor(&self.attachment().heap)
    }

    pub fn advance(&mut self) -> Result<Result<(), Refusal>, Error> {
        self.own_step()?.is_closed = true;
        self.meet(Call::Advance, Vec::new())
    }

    pub fn commit(&mut self) -> Result<Result<Receipt, Refusal>, Error> {
        self.own_step()?.is_closed = true;
        let verdict: Result<SentReceipt, Refusal> = self.meet(Call::Commit, Vec::new())?;
        Ok(verdict.map(|receipt| receipt.own(self.group, self.cut)))
    }

    /// The other processes may be in a collective, so the head acts on it only at the next meeting.
    pub fn abort(&mut self) -> Result<Refusal, Error> {
        let step = self.own_step()?;
        if step.is_closed {
            return Err(worker::Error::AbortedAfterCommit.into());
        }
        step.deeds.has_aborted = true;
        Ok(Refusal::ByUser)
    }

    pub fn flush(&mut self) -> Result<bool, Error> {
        self.meet(Call::Flush, Vec::new())
    }

    pub fn step_aside(&mut self) -> Result<(), Error> {
        self.meet::<()>(Call::StepAside, Vec::new())?;
        self.group.set_stage(Stage::Resting);
        Ok(())
    }

    pub fn begin_evaluation(&mut self, label: u64, items: u64) -> Result<LoopPhase, Error> {
        self.meet::<()>(Call::BeginEvaluation { label, items }, Vec::new())?;
        Ok(self.before_evaluation.take().unwrap_or(LoopPhase::Elsewhere))
    }

    /// Every process is given the group's whole share. The sums of the head count for all.
    pub fn continue_evaluation(&mut self, sums: Option<Sums>) -> Result<EvaluationTask, Error> {
        self.sums = sums;
        self.meet(Call::ContinueEvaluation, Vec::new())
    }

    /// It is no meeting, since a process may be here with an error while the others wait for it in a collective.
    pub fn end_evaluation(&mut self, phase: LoopPhase) -> Result<(), Error> {
        if let Role::Head(job) = &mut self.role { job.end_evaluation(phase) } else { Ok(()) }
    }

    pub fn position_at_evaluation(&self) -> Option<JobPosition> {
        self.standing.position_at_evaluation
    }

    /// The worker is excused for as long as any of its processes is.
    pub fn excuse(&mut self, time: Duration) -> Result<(), Error> {
        self.group.board.set_excuse(self.group.process(), time);
        if let Role::Head(job) = &mut self.role { job.excuse(self.group.board.excuse()) } else { Ok(()) }
    }

    pub fn leave(&mut self) -> Result<(), Error> {
        if self.has_left {
            return Ok(());
        }
        self.meet::<()>(Call::Leave, Vec::new())?;
        self.has_left = true;
        self.group.set_stage(Stage::Resting);
        Ok(())
    }
}

impl<R> Drop for GroupJob<R> {
    fn drop(&mut self) {
        if !self.has_left {
            self.group.break_up(format!("process {} of this worker has failed or ended", self.group.process()));
        }
    }
}

/// The arguments in which the processes must agree.
fn describe(options: &Options, cut: Cut) -> String {
    let mut arguments = vec![match options.batch {
        Batch::PerWorker(batch) => format!("batch={batch}"),
        Batch::Global(batch) => format!("global_batch={batch}"),
    }];
    arguments.extend(options.micro_batch.map(|size| format!("micro_batch={size}")));
    arguments.extend(options.samples.map(|limit| format!("samples={limit}")));
    arguments
        .extend((options.beginning.step > StepNumber(0)).then(|| format!("start_step={}", options.beginning.step)));
    arguments.extend(options.on_commit.as_ref().map(|_| "a callback".into()));
    arguments.extend(options.round_partial_sums.then(|| "round_partial_sums=True".into()));
    arguments.extend(options.additive.then(|| "additive=True".into()));
    arguments.extend(cut.is_sharded.then(|| "a sharded state".into()));
    arguments.join(", ")
}

/// Turns a process's batch into the group's.
fn scale_up(options: &mut Options, cut: Cut) -> Result<(), Error> {
    let processes = cut.processes as u64;
    match (&mut options.batch, &mut options.micro_batch) {
        (Batch::PerWorker(batch), _) => *batch = batch.saturating_mul(processes),
        (Batch::Global(total), Some(size)) if cut.is_sharded => {
            if !total.is_multiple_of(size.saturating_mul(processes)) {
                return Err(Error::Misuse(format!(
                    "the {processes} processes of a sharded model make their passes together, so global_batch={total} \
                     must be a multiple of {processes} times micro_batch={size}"
                )));
            }
            *size *= processes;
        }
        (Batch::Global(_), _) => {}
    }
    Ok(())
}
