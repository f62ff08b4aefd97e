//! Notices which of many Python objects have changed, by comparing the addresses of what each refers to.
//!
//! It runs before and after every `apply`, over thousands of dicts for a PyTorch model. It only says where to look:
//! `python/instep/_checks/changes.py` decides what a change means.

use std::ffi::{c_int, c_void};
use std::sync::OnceLock;

use numpy::PyUntypedArray;
use pyo3::ffi::{self, PyObject};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use pyo3::{PyTraverseError, PyVisit};
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

enum Holder {
    /// Everything that an object refers to directly.
    Whole(Py<PyAny>),
    /// One item of a dict, such as a global variable.
    Item(Py<PyDict>, Py<PyAny>),
}

struct Entry {
    key: usize,
    holders: SmallVec<[Holder; 1]>,
    /// The hash of the addresses that the holders had.
    fingerprint: u64,
    /// What they held. It is kept alive, so that no new object can get one of those addresses.
    pinned: Vec<Py<PyAny>>,
    children: Vec<usize>,
}

/// The version that an entry's only holder, a dict, had when it was last found unchanged.
///
/// CPython up to 3.12 gives a dict a new version at each write (PEP 509). Comparing that reads one cache line, where
/// comparing the items of a module's `__dict__` reads ten. Later releases have no such field, and so no stamps.
#[derive(Clone, Copy)]
struct Stamp {
    /// The address of the dict, which its entry keeps alive.
    dict: usize,
    version: u64,
}

/// The start of `PyDictObject` in those releases.
#[repr(C)]
struct VersionedDict {
    base: PyObject,
    used: ffi::Py_ssize_t,
    version: u64,
}

/// A number that grows with every write to any of these dicts. `None` if they have no versions.
#[pyfunction]
pub fn version_of_dicts(dicts: &Bound<'_, PyList>) -> Option<u64> {
    let version = |dict: Bound<'_, PyAny>| Some(Stamp::of_items(dict.cast().ok()?)?.version);
    dicts.iter().try_fold(0, |sum: u64, dict| Some(sum.wrapping_add(version(dict)?)))
}

impl Stamp {
    fn of(py: Python<'_>, holders: &[Holder]) -> Option<Self> {
        let [Holder::Whole(holder)] = holders else { return None };
        Self::of_items(holder.bind(py).cast_exact().ok()?)
    }

    /// A subclass may have attributes too, which this doesn't cover.
    fn of_items(dict: &Bound<'_, PyDict>) -> Option<Self> {
        static HAS_VERSIONS: OnceLock<bool> = OnceLock::new();
        let has_versions = *HAS_VERSIONS.get_or_init(|| dict.py().version_info() < (3, 13));
        has_versions.then(|| Self { dict: dict.as_ptr() as usize, version: 0 }.renewed(dict.py()))
    }

    fn renewed(self, _: Python<'_>) -> Self {
        // SAFETY: a stamp is made only for a live dict of that layout, and this thread has the interpreter lock.
        Self { version: unsafe { (*(self.dict as *const VersionedDict)).version }, ..self }
    }
}

/// A set of entries, each with some holders. The entries may form a graph, whose garbage `sweep` removes.
#[pyclass(module = "instep._native")]
pub struct Watch {
    ignores_numbers: bool,
    pins: bool,
    /// In the order of their arrival, which is roughly that of the objects in memory.
    entries: Vec<Entry>,
    /// One for each entry. They are kept apart, since most passes read nothing else.
    stamps: Vec<Option<Stamp>>,
    index_of: FxHashMap<usize, usize>,
}

#[pymethods]
impl Watch {
    #[new]
    #[pyo3(signature = (*, ignores_numbers = false, pins = true))]
    fn new(ignores_numbers: bool, pins: bool) -> Self {
        Self { ignores_numbers, pins, entries: Vec::new(), stamps: Vec::new(), index_of: FxHashMap::default() }
    }

    #[pyo3(signature = (key, holders, children = Vec::new()))]
    fn put(
        &mut self,
        py: Python<'_>,
        key: usize,
        holders: Vec<Bound<'_, PyAny>>,
        children: Vec<usize>,
    ) -> PyResult<()> {
        let holders: SmallVec<[Holder; 1]> = holders.into_iter().map(Holder::new).collect::<PyResult<_>>()?;
        let mut pinned = Vec::new();
        if self.pins {
            for holder in &holders {
                holder.visit(py, &mut |held| pinned.push(held.to_owned().unbind()))?;
            }
        }
        let stamp = Stamp::of(py, &holders);
        let entry = Entry { key, fingerprint: self.fingerprint(py, &holders)?, holders, pinned, children };
        match self.index_of.get(&key) {
            Some(&index) => (self.stamps[index], self.entries[index]) = (stamp, entry),
            None => {
                self.index_of.insert(key, self.entries.len());
                self.entries.push(entry);
                self.stamps.push(stamp);
            }
        }
        Ok(())
    }

    fn changed(&mut self, py: Python<'_>) -> PyResult<Vec<usize>> {
        let mut keys = Vec::new();
        for (index, entry) in self.entries.iter().enumerate() {
            let stamp = self.stamps[index];
            if stamp.is_some_and(|stamp| stamp.renewed(py).version == stamp.version) {
                continue;
            }
            if self.fingerprint(py, &entry.holders)? == entry.fingerprint {
                self.stamps[index] = stamp.map(|stamp| stamp.renewed(py));
            } else {
                keys.push(entry.key);
            }
        }
        Ok(keys)
    }

    fn sweep(&mut self, root: usize) -> Vec<usize> {
        let mut reached = FxHashSet::from_iter([root]);
        let mut pending = vec![root];
        while let Some(key) = pending.pop() {
            if let Some(&index) = self.index_of.get(&key) {
                pending.extend(self.entries[index].children.iter().filter(|&&child| reached.insert(child)));
            }
        }
        let mut is_reached = self.entries.iter().map(|entry| reached.contains(&entry.key));
        self.stamps.retain(|_| is_reached.next() == Some(true));
        let garbage = self.entries.extract_if(.., |entry| !reached.contains(&entry.key));
        let removed: Vec<usize> = garbage.map(|entry| entry.key).collect();
        if !removed.is_empty() {
            self.index_of.clear();
            self.index_of.extend(self.entries.iter().map(|entry| entry.key).zip(0..));
        }
        removed
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        for entry in &self.entries {
            entry.pinned.iter().try_for_each(|held| visit.call(held))?;
            for holder in &entry.holders {
                match holder {
                    Holder::Whole(object) => visit.call(object)?,
                    Holder::Item(dict, _) => visit.call(dict)?,
                }
            }
        }
        Ok(())
    }

    fn __clear__(&mut self) {
        self.index_of.clear();
        self.stamps.clear();
        self.entries.clear();
    }
}

impl Watch {
    fn fingerprint(&self, py: Python<'_>, holders: &[Holder]) -> PyResult<u64> {
        let mut hash = 0;
        for holder in holders {
            holder.visit(py, &mut |held| {
                let is_ignored = self.ignores_numbers && is_scalar(&held);
                hash = mix(hash, if is_ignored { 1 } else { held.as_ptr() as u64 });
                // An array that is not pinned may be replaced by one at the same address.
                if !self.pins
                    && let Ok(array) = held.cast::<PyUntypedArray>()
                {
                    hash = mix(hash, crate::array::address(&array) as u64);
                }
            })?;
            hash = mix(hash, 2);
        }
        Ok(hash)
    }
}

/// For a given `hash`, no two words have one result, so a change of a single reference always shows.
fn mix(hash: u64, word: u64) -> u64 {
    (hash ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
}

fn is_scalar(value: &Bound<'_, PyAny>) -> bool {
    value.is_exact_instance_of::<PyFloat>()
        || value.is_instance_of::<PyInt>()
        || value.is_instance_of::<PyString>()
        || value.is_none()
}

impl Holder {
    fn new(holder: Bound<'_, PyAny>) -> PyResult<Self> {
        // A tuple never changes, so it is free to mean something else.
        if holder.is_exact_instance_of::<PyTuple>() {
            let (dict, key) = holder.extract()?;
            return Ok(Self::Item(dict, key));
        }
        Ok(Self::Whole(holder.unbind()))
    }

    /// `each` must run no Python code, since the object may not change meanwhile.
    fn visit<F: FnMut(Borrowed<'_, '_, PyAny>)>(&self, py: Python<'_>, each: &mut F) -> PyResult<()> {
        let object = match self {
            Self::Whole(object) => object.bind(py),
            Self::Item(dict, key) => {
                if let Some(value) = dict.bind(py).get_item(key)? {
                    each(value.as_borrowed());
                }
                return Ok(());
            }
        };
        // The garbage collector is not shown a dict's keys if they are strings.
        if let Ok(dict) = object.cast::<PyDict>() {
            visit_items(dict, each);
        }
        if !object.is_exact_instance_of::<PyDict>() {
            visit_referents(object, each);
        }
        Ok(())
    }
}

/// It changes no reference count, and so reads no memory but the dict's own.
fn visit_items<F: FnMut(Borrowed<'_, '_, PyAny>)>(dict: &Bound<'_, PyDict>, each: &mut F) {
    let (mut position, mut key, mut value) = (0, std::ptr::null_mut(), std::ptr::null_mut());
    // SAFETY: this thread has the interpreter lock and runs no Python code here, so the dict keeps its items alive.
    unsafe {
        while ffi::PyDict_Next(dict.as_ptr(), &mut position, &mut key, &mut value) != 0 {
            each(Borrowed::from_ptr(dict.py(), key));
            each(Borrowed::from_ptr(dict.py(), value));
        }
    }
}

/// The same objects as `gc.get_referents` returns.
fn visit_referents<F: FnMut(Borrowed<'_, '_, PyAny>)>(object: &Bound<'_, PyAny>, each: &mut F) {
    unsafe extern "C" fn call<F: FnMut(Borrowed<'_, '_, PyAny>)>(held: *mut PyObject, each: *mut c_void) -> c_int {
        // SAFETY: `each` is the closure that is passed below, on this thread, and a traversal visits only live objects.
        unsafe { (*each.cast::<F>())(Borrowed::from_ptr(Python::assume_attached(), held)) };
        0
    }
    // SAFETY: this thread has the interpreter lock, and an object that the collector tracks can always be traversed.
    unsafe {
        if ffi::PyObject_GC_IsTracked(object.as_ptr()) != 0 {
            let slot = ffi::PyType_GetSlot(ffi::Py_TYPE(object.as_ptr()), ffi::Py_tp_traverse);
            if let Some(traverse) = std::mem::transmute::<*mut c_void, Option<ffi::traverseproc>>(slot) {
                traverse(object.as_ptr(), call::<F>, std::ptr::from_mut(each).cast());
            }
        }
    }
}
