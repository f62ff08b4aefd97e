//! The tensors of a group's step: where each lies, and which processes have submitted it.
//!
//! The processes append [`Record`]s to one log, and each folds all of them into a table of its own. So all come to the
//! same places in the arena, in whichever order they submit.

use std::ops::Range;

use instep_protocol::tensor::Signature;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use super::named;
use crate::places::{Places, TENSOR_ALIGN};

/// What the processes must agree on before they submit a tensor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declaration {
    pub signature: Signature,
    /// Each process writes a part of the group's tensor. Otherwise each has a copy, and those are combined.
    pub is_in_parts: bool,
}

impl Declaration {
    /// The room of the group's tensor, and of each copy after it.
    fn stride(&self) -> u64 {
        self.signature.bytes().checked_next_multiple_of(TENSOR_ALIGN).unwrap_or(u64::MAX)
    }

    fn describe(&self) -> String {
        let extent = if self.is_in_parts { "a part of " } else { "" };
        format!("{extent}{} for a {}", self.signature.form(), self.signature.op)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    Declared {
        process: usize,
        tensor: Declaration,
    },
    Written {
        process: usize,
        entry: usize,
        elements: Range<u64>,
    },
    /// It is in the arena's queue, which now has this length.
    Published {
        entry: usize,
        queued: u64,
    },
    Weight {
        process: usize,
        value: f64,
    },
    /// A tensor of a later pass could not be added to the earlier passes, and is not in the queue.
    Stray,
}

pub struct Entry {
    pub tensor: Declaration,
    declared_by: usize,
    /// `None` if the arena has no room for it.
    pub place: Option<u64>,
    /// The elements that each process has submitted.
    written: SmallVec<[Option<Range<u64>>; 8]>,
    /// Its index in the arena's queue, once it is there.
    pub index: Option<usize>,
}

impl Entry {
    /// Where the bytes of this process's copy begin, counted from the tensor's place.
    pub fn offset_of_copy(&self, process: usize) -> u64 {
        self.tensor.stride() * (process as u64 + 1)
    }

    pub fn is_written(&self) -> bool {
        self.written.iter().all(Option::is_some)
    }

    /// Why a process may not submit this tensor under the entry's name.
    pub fn objection(&self, process: usize, tensor: &Declaration) -> Option<String> {
        (*tensor != self.tensor).then(|| {
            format!(
                "the processes of this worker differ in {:?}: process {process} submits {}, and process {} {}",
                tensor.signature.name,
                tensor.describe(),
                self.declared_by,
                self.tensor.describe()
            )
        })
    }

    /// Why the group's tensor is not there in full. The arena is not zeroed, so a gap would hold an earlier step's bytes.
    pub fn flaw(&self) -> Option<String> {
        let Signature { name, shape, .. } = &self.tensor.signature;
        if !self.is_written() {
            let (have, lack): (Vec<usize>, Vec<usize>) =
                (0..self.written.len()).partition(|at| self.written[*at].is_some());
            return Some(format!(
                "the processes of this worker differ in {name:?}: it was submitted by {}, and not by {}\n\
                 hint: every process of a group must submit the same tensors",
                named(&have),
                named(&lack)
            ));
        }
        let parts = SmallVec::<[_; 8]>::from_iter(self.written.iter().flatten());
        let mut sorted = SmallVec::<[_; 8]>::from_iter(parts.iter().filter(|part| !part.is_empty()));
        sorted.sort_unstable_by_key(|part| part.start);
        let end = sorted.iter().try_fold(0, |end, part| (part.start == end).then_some(part.end));
        let elements: u64 = shape.iter().product();
        (self.tensor.is_in_parts && end != Some(elements)).then(|| {
            format!(
                "the processes' parts of {name:?} are {parts:?}; they must cover each of its {elements} elements once"
            )
        })
    }

    fn is_touched(&self) -> bool {
        self.written.iter().any(Option::is_some)
    }
}

#[derive(Default)]
pub struct Table {
    pub entries: Vec<Entry>,
    /// A name has several entries if it is submitted twice, which the job then reports as for any worker.
    by_name: FxHashMap<String, SmallVec<[usize; 1]>>,
    places: Places,
    /// Those that the processes have set.
    pub weights: Vec<Option<f64>>,
    /// The entries in the arena's queue, in its order.
    pub published: Vec<usize>,
    pub queued: u64,
    pub has_stray: bool,
}

impl Table {
    /// `leased` is memory of earlier steps that some process still refers to.
    pub fn new(processes: usize, leased: Vec<Range<u64>>) -> Self {
        Self { places: Places::around(leased), weights: vec![None; processes], ..Self::default() }
    }

    pub fn entries_named(&self, name: &str) -> &[usize] {
        self.by_name.get(name).map_or(&[], SmallVec::as_slice)
    }

    pub fn apply(&mut self, record: Record) {
        let processes = self.weights.len();
        match record {
            Record::Declared { process, tensor } => {
                let rooms = if tensor.is_in_parts { 1 } else { 1 + processes as u64 };
                let place = self.places.take(tensor.stride().saturating_mul(rooms)).map(|room| room.start);
                self.by_name.entry(tensor.signature.name.clone()).or_default().push(self.entries.len());
                self.entries.push(Entry {
                    tensor,
                    declared_by: process,
                    place,
                    written: smallvec![None; processes],
                    index: None,
                });
            }
            Record::Written { process, entry, elements } => self.entries[entry].written[process] = Some(elements),
            Record::Published { entry, queued } => {
                self.entries[entry].index = Some(self.published.len());
                self.published.push(entry);
                self.queued = queued;
            }
            Record::Weight { process, value } => self.weights[process] = Some(value),
            Record::Stray => self.has_stray = true,
        }
    }

    /// Why the step can't end: a process has submitted a tensor that the group has not.
    pub fn unfinished(&self) -> Option<String> {
        (0..self.entries.len()).filter(|entry| self.entries[*entry].is_touched()).find_map(|entry| self.lack(entry))
    }

    /// Why the group has not submitted this entry, if it has not.
    pub fn lack(&self, entry: usize) -> Option<String> {
        let entry = &self.entries[entry];
        let failed = || format!("a process of this worker has failed to submit {:?}", entry.tensor.signature.name);
        entry.index.is_none().then(|| entry.flaw().unwrap_or_else(failed))
    }
}

#[cfg(test)]
mod tests {
    use instep_protocol::local::ARENA_TENSORS;

    use super::*;
    use crate::{DType, Op};

    fn tensor(name: &str, rows: u64, is_in_parts: bool) -> Declaration {
        let signature = Signature { name: name.into(), dtype: DType::F32, op: Op::Sum, shape: [rows, 2][..].into() };
        Declaration { signature, is_in_parts }
    }

    fn flaw(parts: &[Range<u64>]) -> Option<String> {
        let mut table = Table::new(3, Vec::new());
        table.apply(Record::Declared { process: 0, tensor: tensor("w", 5, true) });
        for (process, elements) in parts.iter().cloned().enumerate() {
            table.apply(Record::Written { process, entry: 0, elements });
        }
        table.entries[0].flaw()
    }

    #[test]
    fn parts_must_cover_a_tensor_once_and_may_be_empty() {
        assert_eq!(flaw(&[4..10, 7..7, 0..4]), None);
        for parts in [[0..4, 5..10, 0..0], [0..5, 4..10, 0..0], [0..4, 4..9, 0..0], [0..10, 0..10, 0..0]] {
            assert!(flaw(&parts).unwrap().contains("must cover each of its 10 elements once"));
        }
        assert!(flaw(&[0..4, 4..10]).unwrap().contains("submitted by processes 0 and 1, and not by process 2"));
    }

    #[test]
    fn no_copy_overlaps_another_or_what_is_leased() {
        let leased = ARENA_TENSORS.start + 64..ARENA_TENSORS.start + 100;
        let mut table = Table::new(2, vec![leased.clone()]);
        for (name, rows, is_in_parts) in [("a", 3, true), ("b", 9, false), ("c", 1, true), ("huge", u64::MAX, false)] {
            table.apply(Record::Declared { process: 1, tensor: tensor(name, rows, is_in_parts) });
        }
        let [a, b, c, huge] = [0, 1, 2, 3].map(|entry| table.entries[entry].place);
        let (a, b, c) = (a.unwrap(), b.unwrap(), c.unwrap());
        let [first, second] = [0, 1].map(|process| b + table.entries[1].offset_of_copy(process));
        assert!(a + 24 <= leased.start && leased.end <= b && b + 72 <= first && first + 72 <= second);
        assert!(second + 72 <= c && huge.is_none());
    }
}
