//! Tells whether a signal has come for which Python runs a handler. Such a handler may change the state.

use std::io::{ErrorKind, Read};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use pyo3::exceptions::PyValueError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::IntoPyDict;

const NO_FILE: RawFd = -1;

/// While it listens, Python writes each signal's number to its socket. The program's handlers stay as they are.
pub struct Signals {
    set_wakeup_fd: Py<PyAny>,
    reader: UnixStream,
    writer: UnixStream,
    /// Where the program has those numbers written, as asyncio does.
    programs_file: AtomicI32,
}

impl Signals {
    pub fn new(py: Python<'_>) -> PyResult<Self> {
        let (reader, writer) = UnixStream::pair()?;
        reader.set_nonblocking(true)?;
        writer.set_nonblocking(true)?;
        let set_wakeup_fd = py.import("signal")?.getattr("set_wakeup_fd")?.unbind();
        Ok(Self { set_wakeup_fd, reader, writer, programs_file: NO_FILE.into() })
    }

    /// Listens during this call.
    pub fn during<R>(&self, py: Python<'_>, call: impl FnOnce() -> R) -> PyResult<R> {
        let own = self.writer.as_raw_fd();
        let programs = match self.write_to(py, own) {
            // Only the main thread may listen, and only it runs handlers.
            Err(error) if error.is_instance_of::<PyValueError>(py) => return Ok(call()),
            other => other?,
        };
        self.programs_file.store(programs, Relaxed);
        let outcome = call();
        // A callback may have chosen another file meanwhile.
        let current = self.write_to(py, NO_FILE)?;
        let wanted = if current == own { programs } else { current };
        self.programs_file.store(wanted, Relaxed);
        // It fails only if the program has closed that file.
        self.write_to(py, wanted).ok();
        self.take();
        Ok(outcome)
    }

    /// Returns the earlier file.
    fn write_to(&self, py: Python<'_>, file: RawFd) -> PyResult<RawFd> {
        let options = [(intern!(py, "warn_on_full_buffer"), false)].into_py_dict(py)?;
        self.set_wakeup_fd.call(py, (file,), Some(&options))?.extract(py)
    }

    /// Whether any has come since the last call. Their numbers are passed on to the program's file.
    pub fn take(&self) -> bool {
        let mut numbers = Vec::new();
        let read = (&self.reader).read_to_end(&mut numbers);
        debug_assert!(read.is_err_and(|error| error.kind() == ErrorKind::WouldBlock));
        let file = self.programs_file.load(Relaxed);
        if file != NO_FILE && !numbers.is_empty() {
            // SAFETY: the bytes are ours, and Python would have written them to this file.
            unsafe { libc::write(file, numbers.as_ptr().cast(), numbers.len()) };
        }
        !numbers.is_empty()
    }
}
