//! The CPU's kernels for `instep.torch.AdamW`. `python/instep/torch/_adamw/plain.py` defines the bits that they give.
//!
//! Each takes a table with a row for each parameter: its number of elements, and the addresses of its tensors.
//! The caller answers for those, as with any kernel. They are dense, don't overlap, and outlive the call.

mod adamw;
mod elements;
mod squares;

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use numpy::{PyArray1, PyReadonlyArray2};
use pyo3::prelude::*;
use smallvec::SmallVec;

use self::elements::{Column, Kind};
use crate::error::misuse;
use crate::tensor::Tensor;

/// A thread takes so many elements at a time.
const PIECE: usize = 1 << 16;
/// With fewer elements for each, a further thread isn't worth its start.
const LEAST_FOR_A_THREAD: usize = 1 << 18;

/// Shares the rows' elements out among threads. Returns what each thread has made of its own `T`.
fn in_pieces<const N: usize, T: Default + Send>(
    table: &PyReadonlyArray2<'_, i64>,
    threads: usize,
    work: impl Fn(&mut T, [usize; N], Range<usize>) + Sync,
) -> PyResult<Vec<T>> {
    let (rows, rest) = table.as_slice()?.as_chunks::<N>();
    if !rest.is_empty() {
        return Err(misuse("the kernel's table has rows of another length"));
    }
    let mut pieces = Vec::new();
    for row in rows.iter().map(|row| row.map(|number| number as usize)) {
        pieces.extend((0..row[0]).step_by(PIECE).map(|start| (row, start..row[0].min(start + PIECE))));
    }
    let elements: usize = pieces.iter().map(|(_, range)| range.len()).sum();
    let next = AtomicUsize::new(0);
    let take_pieces = || {
        let mut own = T::default();
        while let Some((row, range)) = pieces.get(next.fetch_add(1, Ordering::Relaxed)) {
            work(&mut own, *row, range.clone());
        }
        own
    };
    Ok(table.py().detach(|| {
        std::thread::scope(|scope| {
            // If a thread can't be started, the others take its pieces.
            let helpers: Vec<_> = (1..threads.min(elements / LEAST_FOR_A_THREAD))
                .filter_map(|_| std::thread::Builder::new().spawn_scoped(scope, take_pieces).ok())
                .collect();
            let own = take_pieces();
            let theirs =
                helpers.into_iter().map(|it| it.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
            theirs.chain([own]).collect()
        })
    }))
}

/// The table of these columns of tensors, row by row. In Python it would take longer than a small model's step.
///
/// `None` unless all are plain, dense and on one device, each column has one type, and each row has one shape.
#[pyfunction]
pub fn table_of<'py>(py: Python<'py>, columns: Vec<Vec<Bound<'py, PyAny>>>) -> Option<Bound<'py, PyArray1<i64>>> {
    let row = |index: usize| -> Option<SmallVec<[Tensor; 5]>> {
        columns.iter().map(|column| Tensor::of(column.get(index)?).filter(Tensor::is_contiguous)).collect()
    };
    let (count, first) = (columns.first()?.len(), row(0)?);
    let mut table = Vec::with_capacity(count * (columns.len() + 1));
    for index in 0..count {
        let row = row(index)?;
        table.push(row[0].shape.iter().product::<u64>() as i64);
        for (tensor, top) in row.iter().zip(&first) {
            let is_alike = std::ptr::eq(tensor.element, top.element) && tensor.device == first[0].device;
            if !is_alike || tensor.shape != row[0].shape {
                return None;
            }
            table.push(tensor.address as i64);
        }
    }
    Some(PyArray1::from_vec(py, table))
}

/// A row has the parameter, its gradient, both moments, and AMSGrad's maximum or 0.
#[pyfunction]
pub fn adamw_step(
    table: PyReadonlyArray2<'_, i64>,
    kind: &str,
    gradient_kind: &str,
    constants: [f64; 8],
    threads: usize,
) -> PyResult<()> {
    let (kind, gradient_kind) = (Kind::named(kind)?, Kind::named(gradient_kind)?);
    if (kind == Kind::F64) != (gradient_kind == Kind::F64) {
        return Err(misuse("only a float64 parameter has a float64 gradient"));
    }
    in_pieces(&table, threads, |(), [_, weight, gradient, mean, square, most], range| {
        let column = |address| Column { kind, address };
        let tensors = adamw::Tensors {
            weight: column(weight),
            gradient: Column { kind: gradient_kind, address: gradient },
            mean: column(mean),
            square: column(square),
            most: (most != 0).then(|| column(most)),
        };
        // SAFETY: the caller answers for the table, and no two threads have the same range.
        unsafe { adamw::step(&tensors, range, constants) }
    })
    .map(drop)
}

/// A row has one tensor, which is multiplied in place.
#[pyfunction]
pub fn scale_tensors(table: PyReadonlyArray2<'_, i64>, kind: &str, factor: f32, threads: usize) -> PyResult<()> {
    let kind = Kind::named(kind)?;
    // SAFETY: the caller answers for the table, and no two threads have the same range.
    in_pieces(&table, threads, |(), [_, address], range| unsafe {
        adamw::scale(Column { kind, address }, range, factor)
    })
    .map(drop)
}

/// A row has one tensor. Returns the sums that `python/instep/torch/_adamw/norm.py` describes.
#[pyfunction]
pub fn sums_of_squares<'py>(
    table: PyReadonlyArray2<'py, i64>,
    kind: &str,
    threads: usize,
) -> PyResult<Bound<'py, PyArray1<i64>>> {
    let kind = Kind::named(kind)?;
    let parts = in_pieces(&table, threads, |sums: &mut squares::Sums, [_, address], range| {
        // SAFETY: the caller answers for the table.
        unsafe { sums.add(Column { kind, address }, range) }
    })?;
    let mut total = vec![0; squares::Sums::default().numbers().len()];
    for part in parts {
        total.iter_mut().zip(part.numbers()).for_each(|(sum, number)| *sum += number);
    }
    Ok(PyArray1::from_vec(table.py(), total))
}
