//! An evaluation's sums and tasks as Python's values.

use std::collections::BTreeMap;

use instep_worker::{EvaluationTask, Number, Sums};
use pyo3::prelude::*;

#[derive(FromPyObject, IntoPyObject)]
pub enum PythonNumber {
    Integer(i64),
    Float(f64),
}

pub type PythonSums = BTreeMap<String, PythonNumber>;

#[derive(IntoPyObject)]
pub enum Task {
    Compute(u64, u64),
    Return(PythonSums),
}

pub fn sums(sums: PythonSums) -> Sums {
    let convert = |number| match number {
        PythonNumber::Integer(value) => Number::Integer(value),
        PythonNumber::Float(value) => Number::Float(value.to_bits()),
    };
    sums.into_iter().map(|(name, number)| (name, convert(number))).collect()
}

/// `None` if the worker is to compute everything alone.
pub fn task(task: EvaluationTask) -> Option<Task> {
    let convert = |number: Number| match number {
        Number::Integer(value) => PythonNumber::Integer(value),
        Number::Float(_) => PythonNumber::Float(number.as_f64()),
    };
    match task {
        EvaluationTask::Compute(items) => Some(Task::Compute(items.start, items.end)),
        EvaluationTask::Return(sums) => {
            Some(Task::Return(sums.into_iter().map(|(name, it)| (name, convert(it))).collect()))
        }
        EvaluationTask::ComputeAlone => None,
    }
}
