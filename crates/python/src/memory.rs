//! Where arrays lie, and checksums of their bytes, for the check that `apply` changes no array outside the state.

use std::ops::Range;

use instep_hash::xxh3;
use numpy::{PyUntypedArray, PyUntypedArrayMethods};
use pyo3::intern;
use pyo3::prelude::*;

use crate::sharing::Layout;

/// An array that is not read in full is sampled in this many evenly spaced runs.
const RUNS: usize = 16;
const RUN_BYTES: usize = 32;

/// The lowest address of a NumPy array's elements, and the address just past the highest.
#[pyfunction]
pub fn addresses_of(array: &Bound<'_, PyUntypedArray>) -> (i64, i64) {
    let layout = Layout::of(array);
    (layout.start(), layout.end())
}

/// A checksum of each NumPy array or PyTorch tensor, or `None` unless it is contiguous and in host memory.
///
/// They are read in full, in order, as far as they fit into `budget` bytes. The others are sampled.
#[pyfunction]
pub fn checksums(arrays: Vec<Bound<'_, PyAny>>, mut budget: usize) -> Vec<Option<u64>> {
    let checksum = |array| {
        let range = contiguous_bytes(array).ok().flatten().filter(|range| !range.is_empty())?;
        // SAFETY: the array is alive and has just reported this memory, and no Python code has run since.
        let bytes = unsafe { std::slice::from_raw_parts(range.start as *const u8, range.len()) };
        if bytes.len() <= budget.max(RUNS * RUN_BYTES) {
            budget = budget.saturating_sub(bytes.len());
            return Some(xxh3(0, bytes));
        }
        let mut sample = [0; RUNS * RUN_BYTES];
        for (index, run) in sample.chunks_exact_mut(RUN_BYTES).enumerate() {
            let start = (bytes.len() - RUN_BYTES) * index / (RUNS - 1);
            run.copy_from_slice(&bytes[start..start + RUN_BYTES]);
        }
        Some(xxh3(bytes.len() as u64, &sample))
    };
    arrays.iter().map(checksum).collect()
}

fn contiguous_bytes(array: &Bound<'_, PyAny>) -> PyResult<Option<Range<usize>>> {
    if let Ok(array) = array.cast::<PyUntypedArray>() {
        return Ok(array.is_contiguous().then(|| crate::array::addresses(array)));
    }
    let py = array.py();
    if !array.getattr(intern!(py, "is_cpu"))?.is_truthy()?
        || !array.call_method0(intern!(py, "is_contiguous"))?.is_truthy()?
    {
        return Ok(None);
    }
    let len: usize = array.getattr(intern!(py, "nbytes"))?.extract()?;
    let offset: usize = array.call_method0(intern!(py, "storage_offset"))?.extract()?;
    let itemsize: usize = if offset == 0 { 0 } else { array.getattr(intern!(py, "itemsize"))?.extract()? };
    let start: usize = array.call_method0(intern!(py, "data_ptr"))?.extract()?;
    // A tensor whose storage has been released keeps its shape, and its address then counts from zero.
    Ok((start > offset * itemsize).then_some(start..start + len))
}
