//! Shared memory that an accelerator may pin, for `python/instep/torch/_devices/pinning.py`.

use pyo3::prelude::*;

#[pyclass(frozen, module = "instep._native")]
pub struct PinnableBlock(instep_worker::PinnableBlock);

#[pymethods]
impl PinnableBlock {
    #[staticmethod]
    fn around(py: Python<'_>, address: usize) -> PyResult<Option<Self>> {
        Ok(py.detach(|| instep_worker::PinnableBlock::around(address))?.map(Self))
    }

    #[getter]
    fn original(&self) -> (usize, usize) {
        (self.0.original.start, self.0.original.end)
    }

    #[getter]
    fn address(&self) -> usize {
        self.0.address
    }

    #[getter]
    fn is_writable(&self) -> bool {
        self.0.is_writable
    }
}
