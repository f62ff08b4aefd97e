//! What the head's job does to its replica, every process of the group does to its own, at the same time.

use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};

use instep_protocol::audit::{BLOCK_BYTES, Duty, Hashes};
use instep_protocol::encode;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::Group;
use super::channel::{Follower, Outcome, decoded};
use super::job::SentReceipt;
use super::pulse::Pulse;
use super::shares::Cut;
use super::snapshot::Progress;
use crate::chores::Guarded;
use crate::image::Flat;
use crate::link::map_shared;
use crate::shm::{Arena, Mapping};
use crate::status::StatusPage;
use crate::{Array, DType, Epoch, Error, Image, OnCommit, Position, Replica, Shape};
use crate::{StepNumber, Tensor, Update, UserError};

/// An array or a result, with where its bytes lie in shared memory.
#[derive(Serialize, Deserialize)]
pub struct Located<T> {
    pub name: String,
    pub dtype: T,
    pub shape: Shape,
    pub bytes: Range<u64>,
}

impl Located<DType> {
    pub fn of(heap: &Mapping, tensor: &Tensor) -> Result<Self, Error> {
        let bytes = heap.range_of(tensor.data).ok_or_else(misplaced)?;
        Ok(Self { name: tensor.name.into(), dtype: tensor.dtype, shape: tensor.shape.clone(), bytes })
    }

    pub fn all_of(heap: &Mapping, tensors: &[Tensor]) -> Result<Vec<Self>, Error> {
        tensors.iter().map(|tensor| Self::of(heap, tensor)).collect()
    }

    pub fn tensor<'a>(&'a self, heap: &Mapping) -> Result<Tensor<'a>, Error> {
        Ok(Tensor { name: &self.name, dtype: self.dtype, shape: self.shape.clone(), data: self.data(heap)? })
    }
}

impl<T> Located<T> {
    fn data(&self, memory: &Mapping) -> Result<&'static [u8], Error> {
        memory.lend(self.bytes.start, self.bytes.end - self.bytes.start).ok_or_else(misplaced)
    }
}

pub fn misplaced() -> Error {
    Error::System("an array is not in the shared memory of this worker's processes".into())
}

#[derive(Serialize, Deserialize)]
pub enum Order {
    /// It brings the files of the heap, the arena and the status page, and has the worker's name.
    Attach(String),
    /// The answer has one for each.
    Ask(Vec<Question>),
    Fetch(Range<u64>),
    Hash(Range<u64>),
    /// For a [`Survey`] of these blocks.
    Survey(Range<u64>),
    /// Each process starts to copy its bytes of these runs of a sharded state, which go end to end at this place in the arena.
    Copy {
        runs: Vec<Range<u64>>,
        place: u64,
        may_freeze: bool,
    },
    JudgeDifference(String),
    Restore {
        meta: String,
        sharing: String,
        arrays: Vec<Located<String>>,
        is_in_heap: bool,
    },
    Apply {
        step: StepNumber,
        epoch: Epoch,
        replayed: bool,
        is_format_4: bool,
        tensors: Vec<Located<DType>>,
        /// They are answered after it, as for [`Order::Ask`].
        then: Vec<Question>,
    },
    NoteUndone,
    Preview(Vec<Located<DType>>),
    ForgetPreviews,
    Receipt(SentReceipt, Position),
}

/// What the head asks about each process's state. Every round trip waits for the slowest process, so an order brings all
/// the questions that are known to come next. See journal/group-goodput.md.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// It looks the state's arrays up anew, and has no answer.
    Prepare,
    /// For an [`Audited`].
    Audit(StepNumber, Duty),
    /// For the hashes of the whole result, or `None` if that is watched instead.
    Secure(StepNumber),
    /// For those hashes in either case.
    AuditResult,
    IsUntouched,
}

/// It must be the same in every process.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Audited {
    header: u64,
    pub hashes: Hashes,
}

/// What a process has of the whole result of the last `apply`.
#[derive(Clone, Copy)]
enum WholeResult {
    Hashed(Hashes),
    Watched,
}

/// The answer to [`Order::Hash`], which must be the same in every process.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Hashed {
    header: u64,
    pub blocks: u64,
}

/// Enough of a process's state to say how it differs from another's.
#[derive(Serialize, Deserialize)]
pub struct Survey {
    meta: String,
    /// Each array's name, and a hash of its form and of its bytes in the blocks.
    arrays: Vec<(String, u64)>,
}

impl Survey {
    pub fn difference(&self, other: &Self) -> String {
        let pairs = self.arrays.iter().zip(&other.arrays);
        if let Some(((name, _), _)) = pairs.into_iter().find(|(ours, theirs)| ours != theirs) {
            return format!("{name:?}");
        }
        let excerpts = crate::image::differing_excerpts(&self.meta, &other.meta);
        excerpts.map_or("its arrays' strides".into(), |[ours, theirs]| format!("`{ours}` and `{theirs}`"))
    }
}

/// What a process shares with the agent, once the head has connected.
pub struct Attachment {
    pub worker: String,
    pub heap: Arc<Mapping>,
    pub arena: Arc<Arena>,
    pub _pulse: Pulse,
}

/// One process's replica, and its part in the job's shared memory.
pub struct Local<R> {
    pub group: &'static Group,
    pub state: Guarded<R>,
    /// From the last [`Question::Prepare`], until the state changes.
    flat: Option<Arc<Flat<'static>>>,
    whole_result: Option<WholeResult>,
    /// The hashes of the last audit, unless the state was prepared since.
    audited: Option<Hashes>,
    pub attachment: Arc<OnceLock<Attachment>>,
}

impl<R: Replica> Local<R> {
    pub fn new(group: &'static Group, replica: R) -> Self {
        Self {
            group,
            state: Guarded::new(replica),
            flat: None,
            whole_result: None,
            audited: None,
            attachment: Arc::default(),
        }
    }

    pub fn heap(&self) -> Result<&Mapping, Error> {
        self.attachment.get().map(|attachment| &*attachment.heap).ok_or_else(misplaced)
    }

    fn tensors<'a>(&self, located: &'a [Located<DType>]) -> Result<Vec<Tensor<'a>>, Error> {
        located.iter().map(|located| located.tensor(self.heap()?)).collect()
    }

    fn replica_mut(&mut self) -> &mut R {
        (self.flat, self.whole_result) = (None, None);
        self.state.get_mut()
    }

    /// Tells the head if this process has had a signal.
    pub fn share_signals(&self) {
        if self.state.get().has_had_signal() {
            self.group.board.flags().has_had_signal.store(true, SeqCst);
        }
    }

    /// How many the state has.
    pub fn blocks(&self) -> u64 {
        self.flat.as_ref().map_or(0, |flat| flat.blocks())
    }

    /// Any order, in a follower.
    fn follow(&mut self, order: Order, files: Vec<OwnedFd>, cut: Cut, on_commit: &mut Option<OnCommit>) -> Outcome {
        if !matches!(order, Order::Apply { .. }) {
            self.state.watch().resume();
        }
        match order {
            Order::Attach(worker) => {
                let [heap, arena, status] = files.try_into().map_err(|_| misplaced())?;
                let (heap, arena) = map_shared(heap, arena)?;
                let status = StatusPage::open_in_follower(status, self.group.process()).map_err(|_| misplaced())?;
                let _pulse = Pulse::of_follower(self.group, arena.clone(), status)?;
                self.attachment.get_or_init(|| Attachment { worker, heap, arena, _pulse });
                Ok(Vec::new())
            }
            Order::Receipt(receipt, position) => hand_out(self.group, cut, &receipt, position, on_commit),
            order => self.change(&order),
        }
    }

    /// An order that may change the replica, or only reads it.
    pub fn change(&mut self, order: &Order) -> Outcome {
        match order {
            Order::Ask(questions) => return self.answer_all(questions),
            &Order::Copy { ref runs, place, may_freeze } => {
                let arena = self.attachment.get().ok_or_else(misplaced)?.arena.clone();
                self.state.start_own_copy(runs, arena, place, may_freeze, Progress::begin(self.group))?;
            }
            Order::JudgeDifference(difference) => {
                return Ok(encode(&self.replica_mut().judges_difference(difference).map_err(Error::User)?));
            }
            Order::Restore { meta, sharing, arrays, is_in_heap } => {
                let memory = if *is_in_heap { self.heap()? } else { self.group.board.memory() };
                let arrays = arrays.iter().map(|it| {
                    Ok(Array { name: &it.name, dtype: &it.dtype, shape: it.shape.clone(), data: it.data(memory)? })
                });
                let image = Image { meta, sharing, arrays: arrays.collect::<Result<_, Error>>()? };
                self.replica_mut();
                self.state.restore(&image)?;
            }
            &Order::Apply { step, epoch, replayed, is_format_4, ref tensors, ref then } => {
                let tensors = self.tensors(tensors)?;
                let update = Update { step, epoch, replayed, is_format_4, tensors };
                self.replica_mut().apply(&update).map_err(Error::User)?;
                return self.answer_all(then);
            }
            Order::NoteUndone => self.replica_mut().note_undone().map_err(Error::User)?,
            order => return self.read(order),
        }
        Ok(Vec::new())
    }

    fn answer_all(&mut self, questions: &[Question]) -> Outcome {
        Ok(encode(&questions.iter().map(|question| self.answer(*question)).collect::<Result<Vec<_>, _>>()?))
    }

    fn answer(&mut self, question: Question) -> Outcome {
        Ok(match question {
            Question::Prepare => {
                (self.flat, self.audited) = (None, None);
                self.state.drop_view();
                self.flat = Some(self.state.outline()?);
                Vec::new()
            }
            Question::Audit(step, duty) => {
                let hashes = *self.audited.insert(self.state.audit(step, duty)?);
                encode(&Audited { header: self.state.outline()?.hash_of_header(), hashes })
            }
            Question::Secure(step) => encode(&match self.secure_result(step)? {
                WholeResult::Hashed(hashes) => Some(hashes),
                WholeResult::Watched => None,
            }),
            Question::AuditResult => encode(&match self.whole_result.expect("the job secures a result first") {
                WholeResult::Hashed(hashes) => hashes,
                WholeResult::Watched => self.state.audit_watched_result()?,
            }),
            Question::IsUntouched => encode(&self.state.is_result_untouched()?),
        })
    }

    fn secure_result(&mut self, step: StepNumber) -> Result<WholeResult, Error> {
        let known = self.whole_result.or(self.audited.filter(|it| it.whole().is_some()).map(WholeResult::Hashed));
        let whole = match known {
            Some(whole) => whole,
            // The processes of a sharded state hash it together.
            None if !self.state.get().is_sharded() && self.state.watch_result(step)? => WholeResult::Watched,
            None => WholeResult::Hashed(self.state.audit_whole_result(step)?),
        };
        Ok(*self.whole_result.insert(whole))
    }

    pub fn read(&self, order: &Order) -> Outcome {
        match order {
            Order::Preview(tensors) => self.state.get().preview(&self.tensors(tensors)?).map_err(Error::User)?,
            Order::ForgetPreviews => self.state.get().forget_previews(),
            order => return self.read_state(order),
        }
        Ok(Vec::new())
    }

    fn read_state(&self, order: &Order) -> Outcome {
        let flat = self.flat.as_ref().expect("the job prepares a state before it reads it");
        // A process whose state has another size than the head's says so by its header.
        let clamp = |range: &Range<u64>, end: u64| range.start.min(end)..range.end.min(end);
        Ok(match order {
            Order::Fetch(range) => self.state.fetch(flat, clamp(range, flat.bytes)).map(|()| Vec::new())?,
            Order::Hash(blocks) => {
                let blocks = self.state.hash_blocks(flat, clamp(blocks, flat.blocks()))?;
                encode(&Hashed { header: flat.hash_of_header(), blocks })
            }
            Order::Survey(blocks) => {
                let bytes = clamp(&(blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES), flat.bytes);
                self.state.fetch(flat, bytes.clone())?;
                let image = self.state.get().view();
                let hash = |(array, place): (&Array, Range<u64>)| {
                    let form = XxHash3_64::oneshot(&encode(&(array.dtype, &array.shape)));
                    let surveyed = place.start.clamp(bytes.start, bytes.end)..place.end.clamp(bytes.start, bytes.end);
                    (array.name.into(), flat.hash(form, surveyed))
                };
                let arrays = image.arrays.iter().zip(flat.places()).map(hash).collect();
                encode(&Survey { meta: image.meta.into(), arrays })
            }
            _ => unreachable!("`follow`, `change` and `read` carry out the other orders"),
        })
    }
}

/// A follower that waits at a meeting.
pub struct Following<'a, R> {
    pub local: &'a mut Local<R>,
    pub cut: Cut,
    pub on_commit: &'a mut Option<OnCommit>,
}

impl<R: Replica> Follower for Following<'_, R> {
    fn obey(&mut self, order: &[u8], files: Vec<OwnedFd>) -> Outcome {
        self.local.follow(decoded(order)?, files, self.cut, self.on_commit).map_err(unboxed)
    }

    fn pause_watch(&mut self) {
        self.local.state.watch().pause();
    }

    fn prepare_for_users_code(&mut self) {
        self.local.share_signals();
        self.local.state.watch().resume();
    }
}

/// Gives this process's `on_commit` its own part of a receipt.
pub fn hand_out(
    group: &Group,
    cut: Cut,
    receipt: &SentReceipt,
    position: Position,
    on_commit: &mut Option<OnCommit>,
) -> Outcome {
    if let Some(on_commit) = on_commit {
        on_commit(&receipt.own(group, cut), position).map_err(Error::User)?;
    }
    Ok(Vec::new())
}

/// An error on its way through the job, which knows only the user's. [`unboxed`] gets it back.
pub fn boxed(error: Error) -> UserError {
    match error {
        Error::User(cause) => cause,
        error => Box::new(error),
    }
}

pub fn unboxed(error: Error) -> Error {
    match error {
        Error::User(cause) => cause.downcast().map_or_else(Error::User, |error| *error),
        error => error,
    }
}
