//! The processes of one worker, as Python sees them.

use std::time::Duration;

use instep_worker::group::{Group as WorkerGroup, Place};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::error::exception;
use crate::job::check_signals;

#[pyclass(frozen, module = "instep._native")]
pub struct Group(&'static WorkerGroup);

/// This process's number in its group, and the group's size. It waits for nobody.
#[pyfunction]
pub fn place_in_group(py: Python<'_>) -> PyResult<(usize, usize)> {
    let place = Place::of_this_process().map_err(|error| exception(py, error))?;
    Ok(place.map_or((0, 1), |place| (place.process, place.processes)))
}

/// `None` in a plain worker. The first call waits until every process has made it.
#[pyfunction]
pub fn group(py: Python<'_>) -> PyResult<Option<Group>> {
    WorkerGroup::set_interrupt(check_signals());
    Ok(py.detach(WorkerGroup::of_this_process).map_err(|error| exception(py, error))?.map(Group))
}

/// Waits for the group's other processes as `join` does with this timeout, which then also holds for exchanges.
#[pyfunction]
pub fn await_group(py: Python<'_>, timeout: f64) -> PyResult<()> {
    WorkerGroup::set_interrupt(check_signals());
    let timeout = Duration::try_from_secs_f64(timeout).unwrap_or(Duration::MAX);
    py.detach(|| WorkerGroup::for_join(timeout)).map(drop).map_err(|error| exception(py, error))
}

#[pymethods]
impl Group {
    #[getter]
    fn process(&self) -> usize {
        self.0.process()
    }

    #[getter]
    fn processes(&self) -> usize {
        self.0.processes()
    }

    fn exchange<'py>(&self, py: Python<'py>, label: &str, data: &[u8]) -> PyResult<Vec<Bound<'py, PyBytes>>> {
        let all = py.detach(|| self.0.exchange(label, data)).map_err(|error| exception(py, error))?;
        Ok(all.iter().map(|bytes| PyBytes::new(py, bytes)).collect())
    }
}
