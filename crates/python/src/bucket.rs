//! A bucket that holds training data, for `instep.data`.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use instep_storage::{Error, Input, Inputs};
use pyo3::exceptions::PyOSError;
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use tokio::runtime::{Builder, Runtime};

use crate::error::misuse;

/// At 30 ms each, this opens 5,000 files in 2.4 s, and stays below the 5,500 reads a second that S3 takes for a prefix.
const PARALLEL_READS: usize = 64;
const SIGNAL_INTERVAL: Duration = Duration::from_millis(100);

/// It belongs to the process that made it. A forked child must neither use it nor drop it, since they share its sockets.
#[pyclass(frozen, module = "instep._native")]
pub struct Bucket {
    inputs: Inputs,
    runtime: Runtime,
}

#[pymethods]
impl Bucket {
    #[new]
    fn new(url: &str) -> PyResult<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        Ok(Self { inputs: Inputs::open(url).map_err(exception)?, runtime })
    }

    fn list(&self, py: Python<'_>, prefix: &str) -> PyResult<Vec<(String, u64)>> {
        self.wait(py, self.inputs.list(prefix))
    }

    /// Each answer has the bytes, and the size and the ETag of their object.
    fn read(&self, py: Python<'_>, ranges: Vec<(String, u64, u64)>) -> PyResult<Vec<(Py<PyBytes>, u64, String)>> {
        let reads = ranges.into_iter().map(|(key, start, end)| async move { self.inputs.read(&key, start..end).await });
        let all: Vec<Input> = self.wait(py, stream::iter(reads).buffered(PARALLEL_READS).try_collect())?;
        Ok(all.into_iter().map(|it| (PyBytes::new(py, &it.bytes).unbind(), it.size, it.tag)).collect())
    }
}

impl Bucket {
    /// Lets other threads run, and lets a signal's handler end the wait.
    fn wait<T: Send>(&self, py: Python<'_>, work: impl Future<Output = Result<T, Error>> + Send) -> PyResult<T> {
        let mut work = std::pin::pin!(work);
        loop {
            let for_a_while = async { tokio::time::timeout(SIGNAL_INTERVAL, &mut work).await };
            match py.detach(|| self.runtime.block_on(for_a_while)) {
                Ok(answer) => return answer.map_err(exception),
                Err(_) => py.check_signals()?,
            }
        }
    }
}

fn exception(error: Error) -> PyErr {
    match error {
        Error::Config(message) => misuse(message),
        other => PyOSError::new_err(other.to_string()),
    }
}
