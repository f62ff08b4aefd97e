//! The worker's errors as the exceptions of `instep._errors`.

use instep_worker::{Error, Refusal};
use pyo3::exceptions::PySystemExit;
use pyo3::prelude::*;
use pyo3::types::PyDict;

mod class {
    pyo3::import_exception!(instep._errors, DataLost);
    pyo3::import_exception!(instep._errors, HostError);
    pyo3::import_exception!(instep._errors, MismatchError);
    pyo3::import_exception!(instep._errors, Refused);
    pyo3::import_exception!(instep._errors, StateMismatch);
    pyo3::import_exception!(instep._errors, Unreachable);
    pyo3::import_exception!(instep._errors, UnsupportedType);
    pyo3::import_exception!(instep._errors, UsageError);
}

pub fn misuse(message: impl Into<String>) -> PyErr {
    class::UsageError::new_err(message.into())
}

pub fn unsupported(message: impl Into<String>) -> PyErr {
    class::UnsupportedType::new_err(message.into())
}

/// The value of `step.refusal`.
pub fn refusal(py: Python<'_>, refusal: Refusal) -> PyErr {
    match refusal {
        Refusal::Mismatch(mismatch) => exception(py, Error::Mismatch(mismatch)),
        other => exception(py, Error::Refused(other)),
    }
}

pub fn exception(py: Python<'_>, error: Error) -> PyErr {
    let message = error.to_string();
    match error {
        Error::Refused(_) => class::Refused::new_err(message),
        Error::StateMismatch(_) => class::StateMismatch::new_err(message),
        Error::Unreachable(_) => class::Unreachable::new_err(message),
        // Any value that the call could return would claim a verdict.
        Error::Preempted(_) => PySystemExit::new_err(0),
        Error::DataLost(_) => class::DataLost::new_err(message),
        Error::Misuse(_) => misuse(message),
        Error::System(_) => class::HostError::new_err(message),
        // What `apply` or a signal handler raised comes back as the same object, with its traceback.
        Error::User(cause) => cause.downcast::<PyErr>().map_or_else(|_| misuse(message), |raised| *raised),
        Error::Mismatch(mismatch) => {
            if mismatch.kind == instep_worker::Kind::NonFinite {
                instep_worker::status::note_skipped_steps();
            }
            let numbers = |ranks: &[instep_worker::Rank]| ranks.iter().map(|rank| rank.0).collect::<Vec<_>>();
            let groups = PyDict::new(py);
            for (sent, ranks) in &mismatch.groups {
                if let Err(error) = groups.set_item(sent, numbers(ranks)) {
                    return error;
                }
            }
            let (kind, ranks) = (mismatch.kind.to_string(), numbers(&mismatch.ranks));
            let (step, epoch) = (mismatch.step.0, mismatch.epoch.0);
            let workers: Vec<String> = mismatch.workers.iter().map(ToString::to_string).collect();
            let (tensor, groups, on_all) = (mismatch.tensor, groups.unbind(), mismatch.raised_on_all);
            class::MismatchError::new_err((message, kind, tensor, ranks, groups, step, epoch, workers, on_all))
        }
    }
}
