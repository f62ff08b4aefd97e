//! One process's part in its group's step. The last process to submit a tensor hands it to the agent, with no meeting.

use std::ops::Range;
use std::time::Duration;

use instep_protocol::encode;
use instep_protocol::local::ARENA_TENSORS;
use instep_protocol::tensor::Signature;
use instep_protocol::weight::Weight;
use instep_protocol::worker;
use instep_reduce::Contributor;
use rustc_hash::FxHashSet;

use super::Group;
use super::board::Log;
use super::shares::Cut;
use super::table::{Declaration, Entry, Record, Table};
use crate::passes::{KeptSum, combine};
use crate::shm::Arena;
use crate::step::{fractional_weight_error, too_many_tensors_error};
use crate::{DType, Error, Op, Rank};

/// How long a process sleeps before it tries again for a lock whose holder is not running.
const REST: Duration = Duration::from_micros(200);

/// A group finishes its own mean in the tensor's type, and the hosts then average those.
pub fn check_can_be_combined(name: &str, dtype: DType, op: Op) -> Result<(), Error> {
    if dtype.is_integer() && matches!(op, Op::Mean | Op::SampleMean) {
        return Err(Error::Misuse(format!(
            "{name:?} is a mean of integers, which a worker of several processes would round down twice\n\
             hint: submit it as floats, or as a sum"
        )));
    }
    Ok(())
}

pub struct Submissions {
    group: &'static Group,
    pub table: Table,
    /// How much of the log is in the table.
    read: usize,
    /// The entries that this process has reserved.
    reserved: FxHashSet<usize>,
    /// How many samples each process has, apart from those that are padding.
    samples: Vec<u64>,
    /// This process has submitted a mean.
    is_weight_fixed: bool,
    /// What this pass is added to, if it is not the first.
    kept: Option<KeptSum>,
}

impl Submissions {
    pub fn new(
        group: &'static Group,
        cut: Cut,
        samples: u64,
        mut leased: Vec<Range<u64>>,
        kept: Option<KeptSum>,
    ) -> Self {
        leased.extend(kept.as_ref().map(KeptSum::room));
        let runs = (0..cut.counted(samples)).map(|process| cut.run(samples, process));
        Self {
            group,
            table: Table::new(group.processes(), leased),
            read: 0,
            reserved: FxHashSet::default(),
            samples: runs.map(|run| run.end - run.start).collect(),
            is_weight_fixed: false,
            kept,
        }
    }

    pub fn is_padding(&self) -> bool {
        self.group.process() >= self.samples.len()
    }

    /// Brings the table up to date, and keeps the other processes from changing it.
    pub fn lock(&mut self) -> Result<Log<'static>, Error> {
        // Most of the work is done while the others may still have the log.
        self.catch_up()?;
        let log = self.group.board.lock_log(|| self.group.watch_peers(REST))?;
        self.catch_up()?;
        Ok(log)
    }

    fn catch_up(&mut self) -> Result<(), Error> {
        let unreadable = || Error::System("the submissions in shared memory can't be read".into());
        let mut news = self.group.board.log().get(self.read..).ok_or_else(unreadable)?;
        while !news.is_empty() {
            let (record, rest) = postcard::take_from_bytes(news).map_err(|_| unreadable())?;
            self.table.apply(record);
            self.read += news.len() - rest.len();
            news = rest;
        }
        Ok(())
    }

    fn append(&mut self, log: &mut Log, record: &Record) -> Result<(), Error> {
        log.append(record).ok_or_else(too_many_tensors_error)?;
        self.catch_up()
    }

    pub fn set_weight(&mut self, value: f64) -> Result<(), Error> {
        if self.is_weight_fixed {
            return Err(worker::Error::LateWeight.into());
        }
        let mut log = self.lock()?;
        self.append(&mut log, &Record::Weight { process: self.group.process(), value })
    }

    /// The first entry of this name that this process has not reserved, or else a new one.
    fn entry_for(&mut self, tensor: &Declaration) -> Result<usize, Error> {
        let known = |it: &Self| {
            it.table.entries_named(&tensor.signature.name).iter().copied().find(|at| !it.reserved.contains(at))
        };
        if let Some(index) = known(self) {
            return Ok(index);
        }
        let mut log = self.lock()?;
        if let Some(index) = known(self) {
            return Ok(index);
        }
        self.append(&mut log, &Record::Declared { process: self.group.process(), tensor: tensor.clone() })?;
        Ok(self.table.entries.len() - 1)
    }

    /// Returns the tensor's entry, and the bytes of the arena that this process is to write.
    pub fn reserve(&mut self, signature: Signature, part: Option<&Range<u64>>) -> Result<(usize, Range<u64>), Error> {
        let (process, size) = (self.group.process(), signature.dtype.size() as u64);
        let tensor = Declaration { signature, is_in_parts: part.is_some() };
        let index = self.entry_for(&tensor)?;
        let entry = &self.table.entries[index];
        if let Some(objection) = entry.objection(process, &tensor) {
            return Err(Error::Misuse(objection));
        }
        let Some(place) = entry.place else {
            let (name, most) = (&tensor.signature.name, ARENA_TENSORS.end >> 30);
            return Err(Error::Misuse(format!("{name:?} takes the step of this worker's processes beyond {most} GiB")));
        };
        self.reserved.insert(index);
        let copy = place + entry.offset_of_copy(process);
        let whole = copy..copy + tensor.signature.bytes();
        Ok((index, part.map_or(whole, |part| place + part.start * size..place + part.end * size)))
    }

    /// This process has written the bytes that `reserve` gave it.
    pub fn publish(&mut self, arena: &Arena, index: usize, room: Range<u64>) -> Result<(), Error> {
        let Entry { tensor, place, .. } = &self.table.entries[index];
        let (mut place, signature) = (place.unwrap_or_default(), tensor.signature.clone());
        let element = |at: u64| (at - place) / signature.dtype.size() as u64;
        let elements = element(room.start)..element(room.end);
        let mut log = self.lock()?;
        self.append(&mut log, &Record::Written { process: self.group.process(), entry: index, elements })?;
        self.is_weight_fixed |= signature.op.fixes_weight();
        let entry = &self.table.entries[index];
        if !entry.is_written() {
            return Ok(());
        }
        if let Some(flaw) = entry.flaw() {
            return Err(Error::Misuse(flaw));
        }
        if signature.op.fixes_weight() {
            self.publish_weight(arena, &signature)?;
        }
        if !entry.tensor.is_in_parts {
            drop(log);
            self.combine(arena, entry, place)?;
            log = self.lock()?;
        }
        let (encoded, weight) = (encode(&signature), self.weights().sum());
        if let Some(kept) = &mut self.kept {
            // Another process may have added the name's first entry.
            let is_first = self.table.entries_named(&signature.name).first() == Some(&index);
            drop(log);
            let sum = is_first.then(|| kept.add(arena.memory(), &encoded, place, weight)).flatten();
            log = self.lock()?;
            let Some(sum) = sum else { return self.append(&mut log, &Record::Stray) };
            place = sum;
        }
        let mut queued = self.table.queued;
        // SAFETY: only the holder of the log pushes.
        unsafe { arena.push(&mut queued, place, &encoded) }.ok_or_else(too_many_tensors_error)?;
        self.append(&mut log, &Record::Published { entry: index, queued })
    }

    /// Those of the processes that are no padding.
    fn weights(&self) -> impl Iterator<Item = Weight> {
        let weight = |(samples, set): (&u64, &Option<f64>)| set.and_then(Weight::new).unwrap_or((*samples).into());
        self.samples.iter().zip(&self.table.weights).map(weight)
    }

    /// Every process has submitted this mean, so no weight can change any more.
    fn publish_weight(&self, arena: &Arena, mean: &Signature) -> Result<(), Error> {
        if mean.op == Op::SampleMean && mean.dtype.is_integer() && !self.weights().all(Weight::is_whole) {
            return Err(fractional_weight_error());
        }
        if let Some(kept) = &self.kept {
            arena.set_weight(kept.weight_with(self.weights().sum())?);
        } else if self.table.weights.iter().any(Option::is_some) {
            let total = self.weights().sum::<Weight>().to_f64();
            if Weight::new(total).is_none() {
                let most = Weight::RANGE.end();
                return Err(Error::Misuse(format!("the weights of this worker's processes add up to over {most:e}")));
            }
            arena.set_weight(total);
        }
        Ok(())
    }

    /// Makes the group's tensor from the processes' copies, as a host does from its workers'.
    fn combine(&self, arena: &Arena, entry: &Entry, place: u64) -> Result<(), Error> {
        let (signature, memory) = (&entry.tensor.signature, arena.memory());
        let contributor = |(weight, rank)| Contributor { rank: Rank(rank), weight };
        let contributors = match signature.op {
            Op::Mean | Op::SampleMean | Op::RoundedMean | Op::RoundedSampleMean | Op::Sum => {
                self.weights().zip(0..).map(contributor).collect()
            }
            Op::Min | Op::Max | Op::Gather => vec![contributor((Weight::ONE, 0)); self.group.processes()],
            Op::Broadcast(root) => vec![contributor((Weight::ONE, root.0))],
        };
        let copy = |process| place + entry.offset_of_copy(process);
        // SAFETY: the arena is writable, and only the last process to submit writes the group's tensor.
        if !unsafe { combine(memory, signature, contributors, self.samples.iter().sum(), copy, place) } {
            let (name, dtype) = (&signature.name, signature.dtype.name());
            return Err(Error::Misuse(format!("the sum of {name:?} over this worker's processes overflows {dtype}")));
        }
        Ok(())
    }
}
