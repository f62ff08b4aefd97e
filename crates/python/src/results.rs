//! An agreed step's results, lent to `apply` as read-only views that are made when asked for.

use std::ops::Range;

use instep_worker::{DType, Tensor};
use numpy::PyUntypedArray;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use pyo3::exceptions::PyKeyError;
use pyo3::prelude::*;
use pyo3::types::PyString;
use rustc_hash::FxHashMap;

use crate::array::{self, Element};
use crate::error::misuse;
use crate::step::text;

/// The tensors behind `barrier`, `all_gather` and `instep.data` have names that start so, and are hidden from the user.
pub const INTERNAL: &str = "instep::";

/// The lifetimes are not really static: [`Results::lend`] takes this back before the borrow ends.
struct Loan {
    tensors: &'static [Tensor<'static>],
    /// Made at the first lookup. All of a host's workers are woken by a commit at once, and queue for its cores.
    places: Option<FxHashMap<&'static str, usize>>,
    views: Vec<Option<Py<PyUntypedArray>>>,
}

impl Loan {
    fn places(&mut self) -> &FxHashMap<&'static str, usize> {
        self.places.get_or_insert_with(|| {
            self.views.resize_with(self.tensors.len(), || None);
            let mut places = FxHashMap::with_capacity_and_hasher(self.tensors.len(), Default::default());
            let names = self.tensors.iter().map(|tensor| tensor.name).zip(0..);
            places.extend(names.filter(|(name, _)| !name.starts_with(INTERNAL)));
            places
        })
    }
}

/// The base of `instep.Update`.
#[pyclass(frozen, mapping, subclass, module = "instep._native")]
pub struct Results {
    #[pyo3(get)]
    step: u64,
    #[pyo3(get)]
    epoch: u64,
    /// True if this worker is catching up on a step that others computed.
    #[pyo3(get)]
    replayed: bool,
    loan: Mutex<Option<Loan>>,
}

impl Results {
    /// Holds the tensors while `borrower` runs, and returns the addresses of those that it kept a reference to.
    pub fn lend(
        &self,
        py: Python<'_>,
        tensors: &[Tensor<'_>],
        borrower: impl FnOnce() -> PyResult<()>,
    ) -> PyResult<Vec<Range<usize>>> {
        // This may import a module and so switch threads, which must not happen later, under the lock.
        let mut known = [false; DType::I64 as usize + 1];
        for tensor in tensors {
            if !std::mem::replace(&mut known[tensor.dtype as usize], true) {
                Element::of(tensor.dtype).descr(py)?;
            }
        }
        // SAFETY: the loan is taken out again below, whatever the borrower returns.
        let tensors = unsafe { std::mem::transmute::<&[Tensor<'_>], &'static [Tensor<'static>]>(tensors) };
        *self.loan.lock() = Some(Loan { tensors, places: None, views: Vec::new() });
        let outcome = borrower();
        let loan = self.loan.lock().take();
        let views = loan.into_iter().flat_map(|loan| loan.views).flatten();
        let kept = views.filter_map(|view| array::reclaim(view.into_bound(py)).transpose()).collect();
        outcome.and(kept)
    }

    fn loan(&self) -> PyResult<MappedMutexGuard<'_, Loan>> {
        MutexGuard::try_map(self.loan.lock(), Option::as_mut)
            .map_err(|_| misuse("an update is valid only during `apply`; copy there what you need later"))
    }
}

#[pymethods]
impl Results {
    #[new]
    fn new(step: u64, epoch: u64, replayed: bool) -> Self {
        Self { step, epoch, replayed, loan: Mutex::new(None) }
    }

    fn __getitem__(&self, key: &Bound<'_, PyAny>) -> PyResult<Py<PyUntypedArray>> {
        let (py, name) = (key.py(), text(key));
        let mut loan = self.loan()?;
        let Some(place) = name.and_then(|name| loan.places().get(name).copied()) else {
            return Err(PyKeyError::new_err((key.clone().unbind(),)));
        };
        if let Some(view) = &loan.views[place] {
            return Ok(view.clone_ref(py));
        }
        let Tensor { dtype, shape, data, .. } = &loan.tensors[place];
        // SAFETY: the view is read-only, and `lend` reclaims it while the data is still there.
        let view = unsafe { array::view(py, Element::of(*dtype), shape, *data, false) }?;
        Ok(loan.views[place].insert(view.unbind()).clone_ref(py))
    }

    /// Sorted, because an `apply` that loops over the update must do the same on every worker and in every replay.
    fn _names<'py>(&self, py: Python<'py>) -> PyResult<Vec<Bound<'py, PyString>>> {
        let mut loan = self.loan()?;
        let mut names: Vec<_> = loan.places().keys().copied().collect();
        names.sort_unstable();
        Ok(names.into_iter().map(|name| PyString::new(py, name)).collect())
    }

    fn __len__(&self) -> PyResult<usize> {
        Ok(self.loan()?.places().len())
    }
}
