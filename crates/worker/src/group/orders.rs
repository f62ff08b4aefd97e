//! What the head's job does to its replica, every process of the group does to its own, at the same time.

use std::cell::RefCell;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::{Arc, OnceLock};

use instep_protocol::audit::BLOCK_BYTES;
use instep_protocol::encode;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::Group;
use super::board::SPARE;
use super::channel::{Outcome, decoded};
use super::job::SentReceipt;
use super::pulse::Pulse;
use super::shares::Cut;
use crate::chores::Guarded;
use crate::image::Flat;
use crate::link::{Link, map_shared};
use crate::shm::{Arena, Mapping};
use crate::status::StatusPage;
use crate::{
    Array, DType, DeviceCopy, Epoch, Error, FloatCounts, Image, LossScale, OnCommit, Position, Replica, Shape,
};
use crate::{StepNumber, Tensor, Update, UserError};

/// A replica that stands for those of several processes. Each of them checks its own load.
pub trait Relay {
    /// In place of [`Replica::fetch`], for these bytes of the state.
    fn fetch(&self, range: Range<u64>) -> Result<(), Error>;

    fn hash_blocks(&self, blocks: Range<u64>) -> Result<u64, Error>;
}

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

    fn all_of(heap: &Mapping, tensors: &[Tensor]) -> Result<Vec<Self>, Error> {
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

fn misplaced() -> Error {
    Error::System("an array is not in the shared memory of this worker's processes".into())
}

#[derive(Serialize, Deserialize)]
pub enum Order {
    /// It brings the files of the heap, the arena and the status page, and has the worker's name.
    Attach(String),
    Prepare,
    Fetch(Range<u64>),
    Hash(Range<u64>),
    /// For a [`Survey`] of these blocks.
    Survey(Range<u64>),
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
    },
    NoteUndone,
    Preview(Vec<Located<DType>>),
    ForgetPreviews,
    Receipt(SentReceipt, Position),
}

/// The answer to [`Order::Hash`], which must be the same in every process.
#[derive(PartialEq, Serialize, Deserialize)]
struct Hashed {
    header: u64,
    blocks: u64,
}

/// Enough of a process's state to say how it differs from another's.
#[derive(Serialize, Deserialize)]
struct Survey {
    meta: String,
    /// Each array's name, and a hash of its form and of its bytes in the blocks.
    arrays: Vec<(String, u64)>,
}

impl Survey {
    fn difference(&self, other: &Self) -> String {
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
    _pulse: Pulse,
}

/// One process's replica, and its part in the job's shared memory.
pub struct Local<R> {
    pub group: &'static Group,
    pub state: Guarded<R>,
    /// From the last [`Order::Prepare`], until the state changes.
    flat: Option<Arc<Flat<'static>>>,
    pub attachment: Arc<OnceLock<Attachment>>,
}

impl<R: Replica> Local<R> {
    pub fn new(group: &'static Group, replica: R) -> Self {
        Self { group, state: Guarded::new(replica), flat: None, attachment: Arc::default() }
    }

    fn heap(&self) -> Result<&Mapping, Error> {
        self.attachment.get().map(|attachment| &*attachment.heap).ok_or_else(misplaced)
    }

    fn tensors<'a>(&self, located: &'a [Located<DType>]) -> Result<Vec<Tensor<'a>>, Error> {
        located.iter().map(|located| located.tensor(self.heap()?)).collect()
    }

    fn replica_mut(&mut self) -> &mut R {
        self.flat = None;
        self.state.get_mut()
    }

    /// Any order, in a follower.
    pub fn follow(&mut self, order: &[u8], files: Vec<OwnedFd>, cut: Cut, on_commit: &mut Option<OnCommit>) -> Outcome {
        match decoded(order)? {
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
    fn change(&mut self, order: &Order) -> Outcome {
        match order {
            Order::Prepare => {
                self.replica_mut();
                self.flat = Some(self.state.outline()?);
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
                self.flat = None;
                self.state.restore(&image)?;
            }
            &Order::Apply { step, epoch, replayed, is_format_4, ref tensors } => {
                let tensors = self.tensors(tensors)?;
                let update = Update { step, epoch, replayed, is_format_4, tensors };
                self.replica_mut().apply(&update).map_err(Error::User)?;
            }
            Order::NoteUndone => self.replica_mut().note_undone().map_err(Error::User)?,
            order => return self.read(order),
        }
        Ok(Vec::new())
    }

    fn read(&self, order: &Order) -> Outcome {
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

/// The replica that the head's job has.
pub struct Head<R> {
    pub local: Local<R>,
    /// Until the first load, each process may have a state of its own.
    has_loaded: bool,
    /// The blocks in which the processes have agreed since the job last changed the state.
    agreed: RefCell<Vec<Range<u64>>>,
}

impl<R: Replica> Head<R> {
    pub fn new(local: Local<R>) -> Self {
        Self { local, has_loaded: false, agreed: RefCell::default() }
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
        self.local.group.order(order, &[], || self.local.change(order)).map_err(boxed)
    }

    fn read(&self, order: &Order) -> Result<Vec<Vec<u8>>, Error> {
        self.local.group.order(order, &[], || self.local.read(order))
    }

    /// Only the head's state is hashed and saved, so no other worker could ever see this difference.
    fn describe_drift(&self, process: usize, blocks: Range<u64>) -> Result<Error, Error> {
        let surveys = self.read(&Order::Survey(blocks.clone()))?;
        let difference = decoded::<Survey>(&surveys[0])?.difference(&decoded(&surveys[process])?);
        let text = format!("the states of processes 0 and {process} of this worker differ in {difference}");
        if self.agreed.borrow().contains(&blocks) {
            // A worker that was started again would train on without the change.
            crate::status::note_changed_state();
            let hint = "hint: change the state only in `apply`";
            return Ok(Error::Misuse(format!("{text}, which the loop has changed\n{hint}")));
        }
        Ok(Error::StateMismatch(format!(
            "{text}\nhint: `apply` must give the same bits in every process, so it can't depend on `job.process` or on \
             a process's own samples. If it doesn't, suspect this machine's memory"
        )))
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
        if !self.agreed.borrow().contains(&blocks) {
            self.agreed.borrow_mut().push(blocks);
        }
        Ok(decoded::<Hashed>(&answers[0])?.blocks)
    }
}

impl<R: Replica> Replica for Head<R> {
    fn prepare(&mut self) -> Result<(), UserError> {
        self.change(&Order::Prepare).map(drop)
    }

    fn view(&self) -> Image<'_> {
        self.local.state.get().view()
    }

    fn relay(&self) -> Option<&dyn Relay> {
        Some(self)
    }

    fn is_sharded(&self) -> bool {
        self.local.state.get().is_sharded()
    }

    /// Only the head's thread reads it, so a sharded state is fetched instead.
    fn device_copy(&self, parts: &[&[u8]], may_freeze: bool) -> Result<Option<Box<dyn DeviceCopy>>, UserError> {
        if self.is_sharded() { Ok(None) } else { self.local.state.get().device_copy(parts, may_freeze) }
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
        self.change(&Order::Apply { step, epoch, replayed, is_format_4, tensors }).map(drop)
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
