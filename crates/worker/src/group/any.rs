//! The job of a program that may be run as a plain worker or as one process of a group.

use std::ops::Range;
use std::time::Duration;

use instep_protocol::evaluation::JobPosition;

use super::orders::unboxed;
use super::{Group, GroupJob, Place};
use crate::status::LoopPhase;
use crate::step::{check_part, copy_in};
use crate::{DType, Ending, Error, EvaluationTask, Handle, Job, Lease, Membership, Offer, Op, Options, Receipt};
use crate::{Refusal, Replica, Reserved, Samples, StepNumber, Sums, Tensor};

/// It has the calls of [`Job`], which documents them.
#[allow(clippy::large_enum_variant, reason = "a process has one")]
pub enum AnyJob<R> {
    Plain(Job<R>),
    Grouped(GroupJob<R>),
}

/// Defines methods that only call their namesakes.
macro_rules! forward {
    ($receiver:tt: $(fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty;)*) => {
        $(forward!(@one $receiver $name($($argument: $type),*) $result);)*
    };
    (@one shared $name:ident($($argument:ident: $type:ty),*) $result:ty) => {
        pub fn $name(&self, $($argument: $type),*) -> $result {
            match self {
                Self::Plain(job) => job.$name($($argument),*),
                Self::Grouped(job) => job.$name($($argument),*),
            }
        }
    };
    (@one mutable $name:ident($($argument:ident: $type:ty),*) $result:ty) => {
        pub fn $name(&mut self, $($argument: $type),*) -> $result {
            match self {
                Self::Plain(job) => job.$name($($argument),*),
                Self::Grouped(job) => job.$name($($argument),*),
            }
        }
    };
}

impl<R: Replica> AnyJob<R> {
    pub fn join(replica: R, mut options: Options) -> Result<Self, Error> {
        if Place::of_this_process()?.is_some() {
            options.interrupt.take().into_iter().for_each(Group::set_interrupt);
        }
        match Group::for_join(options.timeout)? {
            Some(group) => GroupJob::join(group, replica, options).map(Self::Grouped).map_err(unboxed),
            None => Job::join(replica, options).map(Self::Plain),
        }
    }

    forward! { shared:
        fn worker() -> &str;
        fn applied() -> StepNumber;
        fn committed() -> StepNumber;
        fn ended() -> Option<Ending>;
        fn state() -> &R;
        fn upcoming(k: usize) -> Vec<Samples>;
        fn fresh_positions() -> Option<std::ops::Range<u64>>;
        fn position_at_evaluation() -> Option<JobPosition>;
    }

    forward! { mutable:
        fn next_step(until: Option<StepNumber>) -> Result<Option<Offer>, Error>;
        fn membership() -> Result<Membership, Error>;
        fn set_weight(value: f64) -> Result<(), Error>;
        fn lease(reserved: &Reserved) -> Lease;
        fn publish(reserved: Reserved) -> Result<Handle, Error>;
        fn wait(handle: Handle) -> Result<Tensor<'_>, Error>;
        fn advance() -> Result<Result<(), Refusal>, Error>;
        fn commit() -> Result<Result<Receipt, Refusal>, Error>;
        fn abort() -> Result<Refusal, Error>;
        fn flush() -> Result<bool, Error>;
        fn step_aside() -> Result<(), Error>;
        fn begin_evaluation(label: u64, items: u64) -> Result<LoopPhase, Error>;
        fn continue_evaluation(sums: Option<Sums>) -> Result<EvaluationTask, Error>;
        fn end_evaluation(phase: LoopPhase) -> Result<(), Error>;
        fn excuse(time: Duration) -> Result<(), Error>;
        fn leave() -> Result<(), Error>;
    }

    /// Whether this process only repeats another's samples in this step, so that a sharded model can make its passes.
    pub fn is_padding(&self) -> bool {
        matches!(self, Self::Grouped(job) if job.is_padding())
    }

    /// How many of a group's processes have samples in the last attempt on offer.
    pub fn busy_processes(&self) -> Option<usize> {
        if let Self::Grouped(job) = self { Some(job.busy_processes()) } else { None }
    }

    /// A group gets its previews only at meetings.
    pub fn poll_previews(&mut self) -> Result<(), Error> {
        if let Self::Plain(job) = self { job.poll_previews() } else { Ok(()) }
    }

    pub fn submit(&mut self, name: &str, dtype: DType, shape: &[u64], op: Op, data: &[u8]) -> Result<Handle, Error> {
        let (reserved, room) = self.reserve(name, dtype, shape, op)?;
        copy_in(name, room, data)?;
        self.publish(reserved)
    }

    /// In a group, the processes' tensors are combined in process order, as a host's workers' are.
    pub fn reserve(&mut self, name: &str, dtype: DType, shape: &[u64], op: Op) -> Result<(Reserved, &mut [u8]), Error> {
        match self {
            Self::Plain(job) => job.reserve(name, dtype, shape, op),
            Self::Grouped(job) => job.reserve(name, dtype, shape, op, None),
        }
    }

    /// Lends room for these elements, in C order, of the worker's tensor. The parts of its processes must cover that once.
    pub fn reserve_part(
        &mut self,
        name: &str,
        dtype: DType,
        shape: &[u64],
        op: Op,
        part: Range<u64>,
    ) -> Result<(Reserved, &mut [u8]), Error> {
        match self {
            Self::Plain(job) if part.end.checked_sub(part.start) == crate::step::elements(shape) => {
                check_part(name, shape, &part)?;
                job.reserve(name, dtype, shape, op)
            }
            Self::Plain(_) => Err(Error::Misuse(format!(
                "this worker has one process, so its part of {name:?} must be all of {shape:?}, and not {part:?}"
            ))),
            Self::Grouped(job) => job.reserve(name, dtype, shape, op, Some(part)),
        }
    }
}
