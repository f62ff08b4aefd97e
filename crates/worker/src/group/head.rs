//! The replica of the head's job, which turns each call into an order to all processes, and compares their answers.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use instep_protocol::audit::{Duty, Hashes, Plan};
use serde::de::DeserializeOwned;

use super::board::SPARE;
use super::channel::decoded;
use super::orders::{Attachment, Audited, Hashed, Local, Located, Order, Question, Survey, boxed, misplaced, unboxed};
use super::pulse::Pulse;
use super::snapshot::Arrivals;
use crate::link::Link;
use crate::shm::Mapping;
use crate::watch::Watch;
use crate::{Array, DeviceCopy, Error, FloatCounts, Image, LossScale, Replica, StepNumber, Tensor, Update, UserError};

const SAME_BITS: &str = "hint: `apply` must give the same bits in every process, so it can't depend on `job.process` or \
                         on a process's own samples. If it doesn't, suspect this machine's memory";

/// A replica that stands for those of several processes. Each of them checks its own load, and watches its own state.
///
/// Most of the methods stand in for their namesakes of the job's guarded state.
pub trait Relay {
    /// In place of [`Replica::fetch`], for these bytes of the state.
    fn fetch(&self, range: Range<u64>) -> Result<(), Error>;

    fn hash_blocks(&self, blocks: Range<u64>) -> Result<u64, Error>;

    /// Has each process of a sharded state start to copy its bytes of these runs. The last such copy must have ended.
    fn start_own_copies(&mut self, runs: Vec<Range<u64>>, place: u64, may_freeze: bool) -> Result<Arrivals, Error>;

    fn expect_audit(&mut self, step: StepNumber, duty: Duty);

    fn audit(&mut self, step: StepNumber, duty: Duty) -> Result<Hashes, Error>;

    /// Has each process watch its result, or else hash all of it. Returns whether any watches it.
    fn secure_result(&mut self, step: StepNumber) -> Result<bool, Error>;

    /// The hashes of the whole result that was secured last.
    fn audit_result(&mut self) -> Result<Hashes, Error>;

    fn is_result_untouched(&mut self) -> Result<bool, Error>;

    /// That of the head's own state.
    fn watch(&mut self) -> &mut Watch;

    fn pause_watch(&mut self);
}

/// The replica that the head's job has.
pub struct Head<R> {
    pub local: Local<R>,
    /// Until the first load, each process may have a state of its own.
    has_loaded: bool,
    /// The blocks in which the processes have agreed since the job last changed the state.
    agreed: RefCell<Vec<Range<u64>>>,
    expected_audit: Option<(StepNumber, Duty)>,
    /// Questions that came with the last order, and that the job has yet to ask. Each has every process's answer.
    answered: VecDeque<(Question, Vec<Vec<u8>>)>,
    /// Of the last result that was secured, unless some process has yet to hash it.
    whole_result: Option<Hashes>,
    /// Some process watches the result of the last `apply`.
    is_watched: bool,
}

impl<R: Replica> Head<R> {
    pub fn new(local: Local<R>) -> Self {
        Self {
            local,
            has_loaded: false,
            agreed: RefCell::default(),
            expected_audit: None,
            answered: VecDeque::new(),
            whole_result: None,
            is_watched: false,
        }
    }

    /// Lets the followers into the memory that the agent has just handed over, before the agent is told of them.
    pub fn attach(&self, link: &Link) -> Result<(), Error> {
        let (group, worker) = (self.local.group, link.worker.to_string());
        let files = [link.heap.file(), link.voice.arena.memory().file(), link.status.file()];
        group.order(&Order::Attach(worker.clone()), &files, || {
            link.voice.arena.set_followers(group.peers.iter().map(|peer| peer.pid));
            let (heap, arena) = (link.heap.clone(), link.voice.arena.clone());
            let _pulse = Pulse::of_head(group, link.voice.clone(), link.status.clone())?;
            self.local.attachment.get_or_init(|| Attachment { worker, heap, arena, _pulse });
            Ok(Vec::new())
        })?;
        Ok(())
    }

    fn change(&mut self, order: &Order) -> Result<Vec<Vec<u8>>, UserError> {
        self.answered.clear();
        self.local.group.order(order, &[], || self.local.change(order)).map_err(boxed)
    }

    /// The expected audit, if it may come with an earlier question. That of a sharded state has exchanges, which would
    /// hide one process's error behind those of the others.
    fn take_expected_audit(&mut self) -> Option<(StepNumber, Duty)> {
        self.expected_audit.take().filter(|_| !self.is_sharded())
    }

    /// Gives an order that ends with these questions, and keeps the answers.
    fn change_and_ask(&mut self, order: &Order, questions: Vec<Question>) -> Result<(), UserError> {
        let answers = self.change(order)?;
        self.answered.extend(questions.into_iter().map(|question| (question, Vec::new())));
        for of_process in answers {
            for ((_, all), answer) in self.answered.iter_mut().zip(decoded::<Vec<Vec<u8>>>(&of_process)?) {
                all.push(answer);
            }
        }
        Ok(())
    }

    /// Every process's answer. `next` must be asked before any of the user's code runs.
    fn ask<T: DeserializeOwned>(&mut self, question: Question, next: Option<Question>) -> Result<Vec<T>, Error> {
        if self.answered.front().is_none_or(|(asked, _)| *asked != question) {
            let questions = Vec::from_iter([question].into_iter().chain(next));
            self.change_and_ask(&Order::Ask(questions.clone()), questions).map_err(|it| unboxed(Error::User(it)))?;
        }
        self.answered.pop_front().iter().flat_map(|(_, all)| all).map(|answer| decoded(answer)).collect()
    }

    /// Fails unless the processes' answers are the same. They are hashes of these runs of blocks.
    fn compare<T: PartialEq>(&self, answers: &[T], runs: &[Range<u64>]) -> Result<(), Error> {
        if self.has_loaded && answers.iter().any(|answer| *answer != answers[0]) {
            runs.iter().try_for_each(|run| self.hash_blocks(run.clone()).map(drop))?;
            return Err(Error::StateMismatch(format!(
                "the states of this worker's processes have differed\n{SAME_BITS}"
            )));
        }
        Ok(())
    }

    /// Before the first load the processes' states may differ. But each process of a sharded one places its own rows, so
    /// no snapshot could be proved if the arrays lay elsewhere in one of them.
    fn check_layouts(&self, answers: &[Audited]) -> Result<(), Error> {
        let differs = |answer: &Audited| answer.hashes.state_bytes() != answers[0].hashes.state_bytes();
        let Some(process) = answers.iter().position(differs).filter(|_| self.is_sharded() && !self.has_loaded) else {
            return Ok(());
        };
        let surveys = self.read(&Order::Survey(0..0))?;
        let difference = decoded::<Survey>(&surveys[0])?.difference(&decoded(&surveys[process])?);
        Err(Error::Misuse(format!(
            "the initial states of processes 0 and {process} of this worker differ in {difference}\n\
             hint: with a sharded model, give every process the same numbers, strings and shapes in its state"
        )))
    }

    fn note_agreed(&self, blocks: Range<u64>) {
        if !self.has_agreed(&blocks) {
            self.agreed.borrow_mut().push(blocks);
        }
    }

    fn has_agreed(&self, blocks: &Range<u64>) -> bool {
        self.agreed.borrow().iter().any(|agreed| agreed.start <= blocks.start && blocks.end <= agreed.end)
    }

    /// `hashes` are those that some or all of the processes have of the whole result.
    fn compare_results(&mut self, hashes: &[Hashes]) -> Result<(), Error> {
        let blocks = 0..self.local.blocks();
        self.compare(hashes, std::slice::from_ref(&blocks))?;
        self.whole_result = hashes.first().copied().filter(|_| hashes.len() == self.local.group.processes());
        self.whole_result.iter().for_each(|_| self.note_agreed(blocks.clone()));
        Ok(())
    }

    fn read(&self, order: &Order) -> Result<Vec<Vec<u8>>, Error> {
        self.local.group.order(order, &[], || self.local.read(order))
    }

    /// Only the head's state is hashed and saved, so no other worker could ever see this difference.
    fn describe_drift(&self, process: usize, blocks: Range<u64>) -> Result<Error, Error> {
        let surveys = self.read(&Order::Survey(blocks.clone()))?;
        let difference = decoded::<Survey>(&surveys[0])?.difference(&decoded(&surveys[process])?);
        let text = format!("the states of processes 0 and {process} of this worker differ in {difference}");
        if self.has_agreed(&blocks) {
            // A worker that was started again would train on without the change.
            crate::status::note_changed_state();
            let hint = "hint: change the state only in `apply`";
            return Ok(Error::Misuse(format!("{text}, which the loop has changed\n{hint}")));
        }
        Ok(Error::StateMismatch(format!("{text}\n{SAME_BITS}")))
    }
}

/// Every array of the image in shared memory. One that is not in the heap is copied to the board's spare room.
fn locate(image: &Image, heap: &Mapping, spare: &Mapping) -> Result<Order, Error> {
    let is_in_heap = image.arrays.iter().all(|array| heap.range_of(array.data).is_some());
    let mut end = SPARE.start;
    let mut place = |data: &[u8]| {
        if is_in_heap {
            return heap.range_of(data);
        }
        let start = end.next_multiple_of(instep_protocol::tensor::ALIGN);
        end = Some(start + data.len() as u64).filter(|end| *end <= SPARE.end)?;
        // SAFETY: the board is writable, and the others read its spare room only during the order that follows.
        unsafe { spare.get_mut(start, data.len() as u64) }.copy_from_slice(data);
        Some(start..end)
    };
    let locate = |array: &Array| {
        let bytes = place(array.data).ok_or_else(misplaced)?;
        Ok(Located { name: array.name.into(), dtype: array.dtype.into(), shape: array.shape.clone(), bytes })
    };
    let arrays = image.arrays.iter().map(locate).collect::<Result<_, Error>>()?;
    Ok(Order::Restore { meta: image.meta.into(), sharing: image.sharing.into(), arrays, is_in_heap })
}

impl<R: Replica> Relay for Head<R> {
    fn fetch(&self, range: Range<u64>) -> Result<(), Error> {
        let order = Order::Fetch(range);
        if self.is_sharded() { self.read(&order).map(drop) } else { self.local.read(&order).map(drop) }
    }

    fn hash_blocks(&self, blocks: Range<u64>) -> Result<u64, Error> {
        let answers = self.read(&Order::Hash(blocks.clone()))?;
        if let Some(process) = answers.iter().position(|answer| *answer != answers[0]).filter(|_| self.has_loaded) {
            return Err(self.describe_drift(process, blocks)?);
        }
        self.note_agreed(blocks);
        Ok(decoded::<Hashed>(&answers[0])?.blocks)
    }

    fn start_own_copies(&mut self, runs: Vec<Range<u64>>, place: u64, may_freeze: bool) -> Result<Arrivals, Error> {
        self.change(&Order::Copy { runs, place, may_freeze }).map_err(|error| unboxed(Error::User(error)))?;
        Ok(Arrivals(self.local.group))
    }

    fn expect_audit(&mut self, step: StepNumber, duty: Duty) {
        self.expected_audit = Some((step, duty));
    }

    fn audit(&mut self, step: StepNumber, duty: Duty) -> Result<Hashes, Error> {
        self.expected_audit = None;
        let answers: Vec<Audited> = self.ask(Question::Audit(step, duty), None)?;
        self.check_layouts(&answers)?;
        let plan = Plan::new(step, duty, self.local.blocks());
        let runs = [plan.share_blocks(), plan.window()];
        self.compare(&answers, &runs)?;
        runs.into_iter().for_each(|run| self.note_agreed(run));
        Ok(answers[0].hashes)
    }

    fn secure_result(&mut self, step: StepNumber) -> Result<bool, Error> {
        let answers: Vec<Option<Hashes>> = self.ask(Question::Secure(step), None)?;
        self.compare_results(&Vec::from_iter(answers.into_iter().flatten()))?;
        self.is_watched = self.whole_result.is_none();
        Ok(self.is_watched)
    }

    fn audit_result(&mut self) -> Result<Hashes, Error> {
        if self.whole_result.is_none() {
            let answers = self.ask(Question::AuditResult, None)?;
            self.compare_results(&answers)?;
        }
        Ok(self.whole_result.expect("every process has answered"))
    }

    fn is_result_untouched(&mut self) -> Result<bool, Error> {
        Ok(!self.ask(Question::IsUntouched, None)?.contains(&false))
    }

    fn watch(&mut self) -> &mut Watch {
        self.local.state.watch()
    }

    fn pause_watch(&mut self) {
        self.watch().pause();
        if self.is_watched {
            self.local.group.pause_watches();
        }
    }
}

impl<R: Replica> Replica for Head<R> {
    fn prepare(&mut self) -> Result<(), UserError> {
        let audit = self.take_expected_audit().map(|(step, duty)| Question::Audit(step, duty));
        self.ask::<()>(Question::Prepare, audit).map(drop).map_err(boxed)
    }

    fn view(&self) -> Image<'_> {
        self.local.state.get().view()
    }

    fn relay(&self) -> Option<&dyn Relay> {
        Some(self)
    }

    fn relay_mut(&mut self) -> Option<&mut dyn Relay> {
        Some(self)
    }

    fn is_sharded(&self) -> bool {
        self.local.state.get().is_sharded()
    }

    fn device_copy(&self, parts: &[&[u8]], may_freeze: bool) -> Result<Option<Box<dyn DeviceCopy>>, UserError> {
        self.local.state.get().device_copy(parts, may_freeze)
    }

    fn has_device(&self) -> bool {
        self.local.state.get().has_device()
    }

    fn preview(&self, results: &[Tensor<'_>]) -> Result<(), UserError> {
        self.read(&Order::Preview(Located::all_of(self.local.heap()?, results)?)).map(drop).map_err(boxed)
    }

    fn forget_previews(&self) {
        // It fails only in a group that is broken, which the meeting reports.
        self.read(&Order::ForgetPreviews).ok();
    }

    fn has_own_guard(&self) -> bool {
        self.local.state.get().has_own_guard()
    }

    fn has_had_signal(&self) -> bool {
        self.local.share_signals();
        self.local.group.board.flags().has_had_signal.swap(false, SeqCst)
    }

    fn has_other_threads(&self) -> bool {
        self.local.state.get().has_other_threads()
    }

    fn judges_difference(&mut self, difference: &str) -> Result<bool, UserError> {
        Ok(decoded(&self.change(&Order::JudgeDifference(difference.into()))?[0])?)
    }

    fn restore(&mut self, image: &Image<'_>) -> Result<(), UserError> {
        let spare = self.local.group.board.memory();
        let order = locate(image, self.local.heap()?, spare)?;
        self.has_loaded = true;
        self.agreed.get_mut().clear();
        let restored = self.change(&order);
        spare.discard(SPARE.start, SPARE.end - SPARE.start);
        restored.map(drop)
    }

    fn apply(&mut self, update: &Update<'_>) -> Result<(), UserError> {
        let &Update { step, epoch, replayed, is_format_4, ref tensors } = update;
        let tensors = Located::all_of(self.local.heap()?, tensors)?;
        self.agreed.get_mut().clear();
        self.is_watched = false;
        let audit = self.take_expected_audit().into_iter();
        let then = Vec::from_iter(
            audit.flat_map(|(next, duty)| [Question::Prepare, Question::Audit(next, duty), Question::Secure(next)]),
        );
        self.change_and_ask(&Order::Apply { step, epoch, replayed, is_format_4, tensors, then: then.clone() }, then)
    }

    fn loss_scale(&self) -> Result<LossScale, UserError> {
        self.local.state.get().loss_scale()
    }

    fn note_undone(&mut self) -> Result<(), UserError> {
        self.change(&Order::NoteUndone).map(drop)
    }

    fn non_finite_entries(&self) -> Result<Vec<FloatCounts>, UserError> {
        if self.is_sharded() {
            return Ok(crate::non_finite::non_finite_arrays(&self.view()));
        }
        self.local.state.get().non_finite_entries()
    }

    fn unusual_floats(&self) -> Result<Vec<FloatCounts>, UserError> {
        self.local.state.get().unusual_floats()
    }

    /// An `apply` that fails only in a follower, or since one has died, says nothing about the step either.
    fn is_interrupt(&self, error: &UserError) -> bool {
        error.is::<Error>() || self.local.group.breakage().is_some() || self.local.state.get().is_interrupt(error)
    }
}
