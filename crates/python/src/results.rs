//! A committed step's results, lent to `apply` as read-only views that are made when asked for.

use std::ops::Range;

use instep_worker::{Shape, Tensor};
use numpy::PyUntypedArray;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use pyo3::exceptions::PyKeyError;
use pyo3::prelude::*;
use pyo3::types::PyString;
use rustc_hash::FxHashMap;

use crate::array::{self, Element};
use crate::error::misuse;

/// The tensors behind `barrier` and `all_gather` have names that start so, and are not the user's business.
const INTERNAL: &str = "instep::";

struct Entry {
    element: &'static Element,
    shape: Shape,
    data: &'static [u8],
    lent: Option<Py<PyUntypedArray>>,
}

/// The lifetimes are not really static: [`Results::lend`] empties this before the borrow ends.
type Entries = FxHashMap<&'static str, Entry>;

#[pyclass(frozen, module = "instep._native")]
pub struct Results(Mutex<Option<Entries>>);

impl Results {
    /// Runs `borrower` on the tensors, and returns the addresses of those that it kept a reference to.
    pub fn lend(
        py: Python<'_>,
        tensors: &[Tensor<'_>],
        borrower: impl FnOnce(&Bound<'_, Self>) -> PyResult<()>,
    ) -> PyResult<Vec<Range<usize>>> {
        let mut entries = Entries::with_capacity_and_hasher(tensors.len(), Default::default());
        for tensor in tensors.iter().filter(|tensor| !tensor.name.starts_with(INTERNAL)) {
            let element = Element::of(tensor.dtype);
            // This may import a module and so switch threads, which must not happen later, under the lock.
            element.descr(py)?;
            // SAFETY: the entries are taken out again below, whatever the borrower returns.
            let (name, data) = unsafe { (&*std::ptr::from_ref(tensor.name), &*std::ptr::from_ref(tensor.data)) };
            entries.insert(name, Entry { element, shape: tensor.shape.clone(), data, lent: None });
        }
        let results = Bound::new(py, Self(Mutex::new(Some(entries))))?;
        let outcome = borrower(&results);
        let entries = results.get().0.lock().take().unwrap_or_default();
        let lent = entries.into_values().filter_map(|entry| entry.lent);
        let kept = lent.filter_map(|view| array::reclaim(view.into_bound(py)).transpose()).collect();
        outcome.and(kept)
    }

    fn entries(&self) -> PyResult<MappedMutexGuard<'_, Entries>> {
        MutexGuard::try_map(self.0.lock(), Option::as_mut)
            .map_err(|_| misuse("an update is valid only during `apply`; copy there what you need later"))
    }
}

#[pymethods]
impl Results {
    fn get(&self, key: &Bound<'_, PyAny>) -> PyResult<Py<PyUntypedArray>> {
        let py = key.py();
        let name = key.cast::<PyString>().ok().and_then(|name| name.to_str().ok());
        let mut entries = self.entries()?;
        let Some(entry) = name.and_then(|name| entries.get_mut(name)) else {
            return Err(PyKeyError::new_err((key.clone().unbind(),)));
        };
        if let Some(view) = &entry.lent {
            return Ok(view.clone_ref(py));
        }
        // SAFETY: the view is read-only, and `lend` reclaims it while the data is still there.
        let view = unsafe { array::view(py, entry.element, &entry.shape, entry.data, false) }?;
        Ok(entry.lent.insert(view.unbind()).clone_ref(py))
    }

    /// Sorted, because an `apply` that loops over the update must do the same on every worker and in every replay.
    fn names<'py>(&self, py: Python<'py>) -> PyResult<Vec<Bound<'py, PyString>>> {
        let entries = self.entries()?;
        let mut names: Vec<_> = entries.keys().copied().collect();
        names.sort_unstable();
        Ok(names.into_iter().map(|name| PyString::new(py, name)).collect())
    }

    fn __len__(&self) -> PyResult<usize> {
        Ok(self.entries()?.len())
    }
}
