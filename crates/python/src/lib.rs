//! `instep._native`: the worker API as Python sees it.
//!
//! Only what must be fast or must touch memory is here. The API that users type is in `python/instep`.

mod array;
mod averages;
mod bucket;
mod error;
mod evaluation;
mod flatten;
mod floats;
mod group;
mod guarded;
mod heap;
mod hooks;
mod job;
mod memory;
mod mirror;
mod optimizer;
mod pinning;
mod prefetch;
mod receipt;
mod replica;
mod results;
mod sharing;
mod signals;
mod step;
mod tensor;
mod tensors;
mod watch;

use std::os::fd::{IntoRawFd, RawFd};

use pyo3::prelude::*;

#[pyfunction]
fn note_changed_state() {
    instep_worker::status::note_changed_state();
}

#[pyfunction]
fn note_wrong_program() {
    instep_worker::status::note_wrong_program();
}

#[pyfunction]
fn note_wrong_arguments() {
    instep_worker::status::note_wrong_arguments();
}

#[pyfunction]
fn note_wrong_apply() {
    instep_worker::status::note_wrong_apply();
}

#[pyfunction]
fn note_error(text: &[u8]) {
    instep_worker::status::note_error(&String::from_utf8_lossy(text));
}

#[pyfunction]
fn note_loop_left() {
    instep_worker::status::note_loop_left();
}

#[pyfunction]
fn outlive_notices(worker: i32) {
    instep_worker::outlive_notices(worker);
}

/// As `os.memfd_create`, which a Python lacks if it was built for an old C library, as conda's are.
#[pyfunction]
fn memfd_create(name: &str) -> std::io::Result<RawFd> {
    Ok(rustix::fs::memfd_create(name, rustix::fs::MemfdFlags::CLOEXEC)?.into_raw_fd())
}

#[pymodule(gil_used = true)]
fn _native(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add("__version__", env!("CARGO_PKG_VERSION"))?;
    module.add_function(wrap_pyfunction!(outlive_notices, module)?)?;
    module.add_function(wrap_pyfunction!(memfd_create, module)?)?;
    module.add_function(wrap_pyfunction!(note_changed_state, module)?)?;
    module.add_function(wrap_pyfunction!(note_wrong_program, module)?)?;
    module.add_function(wrap_pyfunction!(note_wrong_apply, module)?)?;
    module.add_function(wrap_pyfunction!(note_wrong_arguments, module)?)?;
    module.add_function(wrap_pyfunction!(note_error, module)?)?;
    module.add_function(wrap_pyfunction!(note_loop_left, module)?)?;
    module.add_function(wrap_pyfunction!(flatten::image_of, module)?)?;
    module.add_function(wrap_pyfunction!(heap::group_by_class, module)?)?;
    module.add_function(wrap_pyfunction!(memory::addresses_of, module)?)?;
    module.add_function(wrap_pyfunction!(memory::checksums, module)?)?;
    module.add_function(wrap_pyfunction!(optimizer::table_of, module)?)?;
    module.add_function(wrap_pyfunction!(optimizer::adamw_step, module)?)?;
    module.add_function(wrap_pyfunction!(optimizer::scale_tensors, module)?)?;
    module.add_function(wrap_pyfunction!(optimizer::sums_of_squares, module)?)?;
    module.add_function(wrap_pyfunction!(tensor::know_tensors, module)?)?;
    module.add_function(wrap_pyfunction!(tensors::hash_of_layouts, module)?)?;
    module.add_function(wrap_pyfunction!(tensors::versions_of, module)?)?;
    module.add_function(wrap_pyfunction!(tensors::elements_of, module)?)?;
    module.add_function(wrap_pyfunction!(tensors::samples_of, module)?)?;
    module.add_function(wrap_pyfunction!(averages::rows_in_a_plane, module)?)?;
    module.add_function(wrap_pyfunction!(tensors::compare_tensors, module)?)?;
    module.add_function(wrap_pyfunction!(tensors::fill_tensors, module)?)?;
    module.add_function(wrap_pyfunction!(hooks::checksum_of_gradient, module)?)?;
    module.add_function(wrap_pyfunction!(watch::version_of_dicts, module)?)?;
    module.add_function(wrap_pyfunction!(group::await_group, module)?)?;
    module.add_function(wrap_pyfunction!(group::group, module)?)?;
    module.add_function(wrap_pyfunction!(group::place_in_group, module)?)?;
    module.add_class::<group::Group>()?;
    module.add_class::<bucket::Bucket>()?;
    module.add_class::<hooks::Hooks>()?;
    module.add_class::<pinning::PinnableBlock>()?;
    module.add_class::<watch::Watch>()?;
    module.add_class::<job::Job>()?;
    module.add_class::<step::Submitter>()?;
    module.add_class::<step::Handle>()?;
    module.add_class::<results::Results>()
}
