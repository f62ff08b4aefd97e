//! The hooks that autograd calls for each parameter, and what they have seen in the present step.
//!
//! A plain gradient in host memory is counted, checksummed and submitted without any Python. The rules are explained in
//! `python/instep/torch/_gradients/checks.py`, which is called back for everything else.

use std::sync::OnceLock;

use instep_worker::{DType, Op};
use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::array::Element;
use crate::error::{exception, misuse};
use crate::floats::Checksum;
use crate::job::{LONG_COPY_BYTES, Worker};
use crate::step::Submitter;
use crate::tensor::{Tensor, local_part, storage_of};

struct Parameter {
    /// That of its gradient in a step.
    name: String,
    tensor: Py<PyAny>,
}

/// What the hook of one parameter has seen in this step.
#[derive(Default)]
struct Seen {
    firings: u32,
    is_sent: bool,
    last: Option<Gradient>,
}

/// A gradient as the last hook has left it.
struct Gradient {
    tensor: Py<PyAny>,
    version: u64,
    /// Taken at each hook that may be the last. A write through `.data` changes no version.
    mark: Option<Mark>,
}

enum Mark {
    Native(Checksum),
    /// From `take_checksum`.
    Python(Py<PyAny>),
}

impl Gradient {
    fn clone_ref(&self, py: Python<'_>) -> Self {
        let mark = self.mark.as_ref().map(|mark| match mark {
            Mark::Native(checksum) => Mark::Native(*checksum),
            Mark::Python(checksum) => Mark::Python(checksum.clone_ref(py)),
        });
        Self { tensor: self.tensor.clone_ref(py), version: self.version, mark }
    }
}

struct OpenStep {
    step: Py<Submitter>,
    samples: usize,
    may_go_early: bool,
}

/// No Python code may run while this is locked, so no object is dropped then either.
#[derive(Default)]
struct Table {
    /// The `Gradients`, until the job is closed.
    owner: Option<Py<PyAny>>,
    open: Option<OpenStep>,
    seen: Vec<Seen>,
    is_unpredictable: Vec<bool>,
    /// Firings, by the number of samples in the step, which a resize changes along with the number of micro-batches.
    usual: FxHashMap<usize, Vec<u32>>,
}

/// What one firing calls for.
struct Duties {
    may_be_last: bool,
    send_to: Option<Py<Submitter>>,
}

impl Table {
    fn count_firing(&mut self, py: Python<'_>, index: usize) -> Option<Duties> {
        let (open, seen) = (self.open.as_ref()?, &mut self.seen[index]);
        seen.firings += 1;
        let usual = self.usual.get(&open.samples).map(|usual| usual[index]);
        let goes = open.may_go_early && !self.is_unpredictable[index] && usual == Some(seen.firings);
        seen.is_sent |= goes;
        Some(Duties {
            may_be_last: self.is_unpredictable[index] || seen.firings >= usual.unwrap_or(0),
            send_to: goes.then(|| open.step.clone_ref(py)),
        })
    }
}

/// The gradients that were edited, and the checksums that only Python can compare.
type Edits = (Vec<usize>, Vec<(usize, Py<PyAny>)>);

/// A sharded gradient's whole shape, and the start and the end of this process's elements.
type Part = (Vec<u64>, u64, u64);

#[pyclass(frozen, module = "instep._native")]
pub struct Hooks {
    parameters: Vec<Parameter>,
    /// `None` if each gradient is sent in its own type.
    wire: Option<&'static Element>,
    reports_passes: bool,
    /// Only in a group, where any gradient that is not among them goes to Python to be reduced.
    parts: OnceLock<FxHashMap<usize, Part>>,
    table: Mutex<Table>,
}

#[pymethods]
impl Hooks {
    #[new]
    fn new(
        owner: Py<PyAny>,
        parameters: Vec<(String, Py<PyAny>)>,
        wire: Option<Bound<'_, numpy::PyArrayDescr>>,
        reports_passes: bool,
    ) -> Self {
        let parameters = Vec::from_iter(parameters.into_iter().map(|(name, tensor)| Parameter { name, tensor }));
        let table = Table {
            owner: Some(owner),
            seen: parameters.iter().map(|_| Seen::default()).collect(),
            is_unpredictable: vec![false; parameters.len()],
            ..Table::default()
        };
        Self {
            parameters,
            wire: wire.as_ref().and_then(Element::described_by),
            reports_passes,
            parts: OnceLock::new(),
            table: table.into(),
        }
    }

    fn send_parts(&self, parts: FxHashMap<usize, Part>) {
        self.parts.get_or_init(|| parts);
    }

    fn begin(&self, step: Py<Submitter>, samples: usize, may_go_early: bool) {
        let _earlier = self.table.lock().open.replace(OpenStep { step, samples, may_go_early });
    }

    fn discard(&self, py: Python<'_>) -> PyResult<()> {
        let unseen = self.parameters.iter().map(|_| Seen::default()).collect();
        let _open = self.table.lock().open.take();
        let _seen = std::mem::replace(&mut self.table.lock().seen, unseen);
        for (index, parameter) in self.parameters.iter().enumerate() {
            if self.gradient(py, index)?.is_some() {
                parameter.tensor.setattr(py, intern!(py, "grad"), py.None())?;
            }
        }
        Ok(())
    }

    fn close(&self) {
        let _owner = self.table.lock().owner.take();
    }

    fn before_pass(&self, py: Python<'_>, index: usize, _addend: &Bound<'_, PyAny>) -> PyResult<()> {
        if self.table.lock().seen[index].firings == 0 {
            return Ok(());
        }
        let (edited, undecided) = self.edits(py, vec![index])?;
        if !(edited.is_empty() && undecided.is_empty()) {
            self.call_owner(py, "handle_edit_between_passes", index)?;
        }
        Ok(())
    }

    fn after_pass(&self, py: Python<'_>, index: usize, _parameter: &Bound<'_, PyAny>) -> PyResult<()> {
        let gradient = self.gradient(py, index)?;
        let duties = gradient.as_ref().and_then(|_| self.table.lock().count_firing(py, index));
        let (Some(gradient), Some(Duties { may_be_last, send_to })) = (gradient, duties) else {
            return self.call_owner(py, "note_late_gradient", index).map(drop);
        };
        if self.reports_passes {
            self.call_owner(py, "note_pass", index)?;
        }
        let sent = send_to.map(|step| self.send_one(step.bind(py), index, Some(&gradient))).transpose()?.flatten();
        let mark = match sent {
            Some(checksum) => Some(Mark::Native(checksum)),
            None if may_be_last => Some(self.mark(index, &gradient)?),
            None => None,
        };
        let last = Gradient { version: version(&gradient)?, tensor: gradient.unbind(), mark };
        let _earlier = self.table.lock().seen[index].last.replace(last);
        Ok(())
    }

    fn send(&self, step: &Bound<'_, Submitter>, indices: Vec<usize>) -> PyResult<()> {
        for index in indices {
            self.send_one(step, index, self.gradient(step.py(), index)?.as_ref())?;
        }
        Ok(())
    }

    fn edits(&self, py: Python<'_>, indices: Vec<usize>) -> PyResult<Edits> {
        let (mut edited, mut undecided) = Edits::default();
        for index in indices {
            let Some(last) = self.last(py, index) else { continue };
            let tensor = last.tensor.bind(py);
            if !self.gradient(py, index)?.is_some_and(|now| now.is(tensor)) || version(tensor)? != last.version {
                edited.push(index);
                continue;
            }
            match last.mark {
                Some(Mark::Python(checksum)) => undecided.push((index, checksum)),
                Some(Mark::Native(checksum))
                    if read(tensor, |_, bytes| Checksum::hash_of(bytes)) != Some(checksum.hash) =>
                {
                    edited.push(index);
                }
                _ => {}
            }
        }
        Ok((edited, undecided))
    }

    fn checksum<'py>(&self, py: Python<'py>, index: usize) -> PyResult<Option<Bound<'py, PyAny>>> {
        Ok(match self.last(py, index).and_then(|last| last.mark) {
            Some(Mark::Native(checksum)) => Some(for_python(checksum).into_pyobject(py)?.into_any()),
            Some(Mark::Python(checksum)) => Some(checksum.into_bound(py)),
            None => None,
        })
    }

    fn firings(&self) -> Vec<u32> {
        self.table.lock().seen.iter().map(|seen| seen.firings).collect()
    }

    fn unsent(&self) -> Vec<usize> {
        self.table.lock().seen.iter().enumerate().filter(|(_, seen)| !seen.is_sent).map(|(index, _)| index).collect()
    }

    fn note_unpredictable(&self, index: usize) {
        self.table.lock().is_unpredictable[index] = true;
    }

    fn learn(&self, samples: usize, edited: FxHashSet<usize>) -> bool {
        let Table { seen, usual, is_unpredictable, .. } = &mut *self.table.lock();
        let usual = usual.entry(samples).or_insert_with(|| seen.iter().map(|seen| seen.firings).collect());
        let mut is_any_stale = false;
        for (index, seen) in seen.iter().enumerate() {
            let is_unusual = edited.contains(&index) || seen.firings != usual[index];
            is_unpredictable[index] |= is_unusual;
            is_any_stale |= is_unusual && seen.is_sent;
        }
        is_any_stale
    }
}

impl Hooks {
    fn gradient<'py>(&self, py: Python<'py>, index: usize) -> PyResult<Option<Bound<'py, PyAny>>> {
        let gradient = self.parameters[index].tensor.bind(py).getattr(intern!(py, "grad"))?;
        Ok((!gradient.is_none()).then_some(gradient))
    }

    fn last(&self, py: Python<'_>, index: usize) -> Option<Gradient> {
        self.table.lock().seen[index].last.as_ref().map(|last| last.clone_ref(py))
    }

    fn call_owner(&self, py: Python<'_>, method: &str, index: usize) -> PyResult<Py<PyAny>> {
        let owner = self.table.lock().owner.as_ref().map(|owner| owner.clone_ref(py));
        owner.map_or(Ok(py.None()), |owner| owner.call_method1(py, method, (index,)))
    }

    fn mark(&self, index: usize, gradient: &Bound<'_, PyAny>) -> PyResult<Mark> {
        match read(gradient, |dtype, bytes| Checksum::of(dtype, bytes, &mut [])) {
            Some(checksum) => Ok(Mark::Native(checksum)),
            None => self.call_owner(gradient.py(), "take_checksum", index).map(Mark::Python),
        }
    }

    /// Returns the gradient's checksum if the copy has given it.
    fn send_one(
        &self,
        step: &Bound<'_, Submitter>,
        index: usize,
        gradient: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Option<Checksum>> {
        let py = step.py();
        let has = |attribute| step.getattr(attribute)?.is_truthy();
        let goes_as_it_is = match self.parts.get() {
            // A shard has the group's mean, whatever this process weighs.
            Some(parts) => parts.contains_key(&index),
            None => has(intern!(py, "_weight"))? && has(intern!(py, "samples"))?,
        };
        let Submitter { job, ticket } = step.get();
        if let Some(gradient) = gradient.filter(|_| goes_as_it_is)
            && let Some(checksum) = job.get().with_worker(py, *ticket, |worker| self.submit(worker, index, gradient))?
        {
            return Ok(Some(checksum));
        }
        self.call_owner(py, "convert_and_send", index).map(|_| None)
    }

    /// `None` if the gradient must be converted first.
    fn submit(&self, worker: &mut Worker, index: usize, gradient: &Bound<'_, PyAny>) -> PyResult<Option<Checksum>> {
        let (py, name, gradient) = (gradient.py(), &self.parameters[index].name, &*local_part(gradient));
        let Some(tensor) = Tensor::plain_on_host(gradient) else { return Ok(None) };
        let fits_the_wire = self.wire.is_none_or(|wire| std::ptr::eq(wire, tensor.element));
        let Some(dtype) = tensor.element.combinable.filter(|_| fits_the_wire) else { return Ok(None) };
        let (reserved, room) = match self.parts.get().and_then(|parts| parts.get(&index)) {
            Some((shape, start, end)) => worker.reserve_part(name, dtype, shape, Op::SampleMean, *start..*end),
            None => worker.reserve(name, dtype, &tensor.shape, Op::SampleMean),
        }
        .map_err(|error| exception(py, error))?;
        if room.len() != tensor.len() {
            return Err(misuse(format!("{name:?} has another shape than its parameter's shard")));
        }
        // SAFETY: it is plain, and no Python code runs unless its storage is held.
        let mut copy = || Checksum::of(dtype, unsafe { tensor.bytes() }, room);
        let checksum = if tensor.len() < LONG_COPY_BYTES {
            copy()
        } else {
            storage_of(gradient).map(|_storage| py.detach(copy))?
        };
        worker.publish(reserved).map(|_| Some(checksum)).map_err(|error| exception(py, error))
    }
}

/// The norm and a hash of a plain gradient in host memory, or else `None`.
#[pyfunction]
pub fn checksum_of_gradient(gradient: &Bound<'_, PyAny>) -> Option<(f64, u64)> {
    read(gradient, |dtype, bytes| for_python(Checksum::of(dtype, bytes, &mut [])))
}

fn for_python(checksum: Checksum) -> (f64, u64) {
    (checksum.squares.sqrt(), checksum.hash)
}

fn version(tensor: &Bound<'_, PyAny>) -> PyResult<u64> {
    tensor.getattr(intern!(tensor.py(), "_version"))?.extract()
}

/// `None` unless the gradient is plain and in host memory.
fn read<R>(gradient: &Bound<'_, PyAny>, pass: impl FnOnce(DType, &[u8]) -> R) -> Option<R> {
    let tensor = Tensor::plain_on_host(&local_part(gradient))?;
    // SAFETY: it is plain, and this thread keeps the interpreter lock and runs no Python code.
    Some(pass(tensor.element.combinable?, unsafe { tensor.bytes() }))
}
