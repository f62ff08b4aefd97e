//! What a step does once for each tensor. A worker that has just woken finds the interpreter out of the cache, so the
//! usual `submit` runs no Python at all. The rest of a step is in `python/instep/_step.py`.

use numpy::{PyArrayDescrMethods, PyUntypedArray, PyUntypedArrayMethods};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyString;

use crate::job::Job;
use crate::results::INTERNAL;

/// The base of `instep.Step`.
#[pyclass(frozen, subclass, module = "instep._native")]
pub struct Submitter {
    #[pyo3(get, name = "_job")]
    pub job: Py<Job>,
    #[pyo3(get, name = "_ticket")]
    pub ticket: u64,
}

#[pymethods]
impl Submitter {
    #[new]
    fn new(job: Py<Job>, ticket: u64) -> Self {
        Self { job, ticket }
    }

    /// Copies the tensor and returns at once. Every member must submit the same names, in any order.
    #[pyo3(signature = (name, tensor, op = OpName::Default), text_signature = "($self, name, tensor, op='mean')")]
    fn submit<'py>(
        this: &Bound<'py, Self>,
        name: &Bound<'py, PyAny>,
        tensor: &Bound<'py, PyAny>,
        op: OpName<'py>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let py = this.py();
        let op = match &op {
            OpName::Given(op) => op,
            OpName::Default => intern!(py, "mean").as_any(),
        };
        let array = tensor.cast_exact::<PyUntypedArray>().ok();
        let array = array.filter(|array| array.dtype().is_native_byteorder() != Some(false));
        let (Some(name), Some(array), Some(op)) =
            (text(name).filter(|name| !name.starts_with(INTERNAL)), array, text(op))
        else {
            return this.call_method1(intern!(py, "_check_and_submit"), (name, tensor, op));
        };
        let index = this.get().job.get().submit(this.get().ticket, name, array, op, 0)?;
        Ok(Bound::new(py, Handle::new(this, index, None))?.into_any())
    }
}

/// Unlike an `Option`, it tells a missing argument from `None`, which is an error.
enum OpName<'py> {
    Default,
    Given(Bound<'py, PyAny>),
}

impl<'py> FromPyObject<'_, 'py> for OpName<'py> {
    type Error = std::convert::Infallible;

    fn extract(op: Borrowed<'_, 'py, PyAny>) -> Result<Self, Self::Error> {
        Ok(Self::Given(op.to_owned()))
    }
}

pub fn text<'a>(value: &'a Bound<'_, PyAny>) -> Option<&'a str> {
    value.cast::<PyString>().ok()?.to_str().ok()
}

/// A submitted tensor.
#[pyclass(frozen, generic, module = "instep")]
pub struct Handle {
    job: Py<Job>,
    ticket: u64,
    index: usize,
    /// Turns the result into the kind of thing that was submitted.
    convert: Option<Py<PyAny>>,
}

#[pymethods]
impl Handle {
    #[new]
    fn new(step: &Bound<'_, Submitter>, index: usize, convert: Option<Py<PyAny>>) -> Self {
        Self { job: step.get().job.clone_ref(step.py()), ticket: step.get().ticket, index, convert }
    }

    /// A copy of the result, of the same kind as what was submitted. Call it before `advance` or `commit`.
    ///
    /// It ties the step to its epoch, and raises `Refused` if the attempt is aborted.
    fn wait<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let result = self.job.get().wait(py, self.ticket, self.index)?;
        match &self.convert {
            Some(convert) => convert.bind(py).call1((result,)),
            None => Ok(result),
        }
    }
}
