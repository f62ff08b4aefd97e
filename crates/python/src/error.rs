//! The worker's errors as the exceptions of `instep._errors`.

use instep_worker::Error;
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

pub fn exception(py: Python<'_>, error: Error) -> PyErr {
    let message = error.to_string();
    match error {
        Error::Refused => class::Refused::new_err(message),
        Error::StateMismatch(_) => class::StateMismatch::new_err(message),
        Error::Unreachable(_) => class::Unreachable::new_err(message),
        Error::DataLost(_) => class::DataLost::new_err(message),
        Error::Misuse(_) => misuse(message),
        Error::System(_) => class::HostError::new_err(message),
        // What `apply` or a signal handler raised comes back as the same object, with its traceback.
        Error::User(cause) => cause.downcast::<PyErr>().map_or_else(|_| misuse(message), |raised| *raised),
        Error::Mismatch(mismatch) => {
            let numbers = |ranks: &[instep_worker::Rank]| ranks.iter().map(|rank| rank.0).collect::<Vec<_>>();
            let groups = PyDict::new(py);
            for (sent, ranks) in &mismatch.groups {
                if let Err(error) = groups.set_item(sent, numbers(ranks)) {
                    return error;
                }
            }
            let (kind, ranks) = (mismatch.kind.to_string(), numbers(&mismatch.ranks));
            let (step, epoch) = (mismatch.step.0, mismatch.epoch.0);
            class::MismatchError::new_err((message, kind, mismatch.tensor, ranks, groups.unbind(), step, epoch))
        }
    }
}
