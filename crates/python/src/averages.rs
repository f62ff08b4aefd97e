//! The first test of whether a tensor has changed as an average would. See `python/instep/torch/_checks/is_average.py`.

use numpy::PyReadonlyArray1;
use pyo3::prelude::*;

/// The rows whose move lies in one plane with their old value and one of the `targets`. The rows lie end to end.
///
/// A move may leave the plane by `sine` of its own length, and by `rounding` of the new value's.
#[pyfunction]
pub fn rows_in_a_plane(
    olds: PyReadonlyArray1<'_, f64>,
    news: PyReadonlyArray1<'_, f64>,
    targets: [PyReadonlyArray1<'_, f64>; 2],
    sine: f64,
    rounding: f64,
) -> PyResult<Vec<usize>> {
    let targets = [targets[0].as_slice()?, targets[1].as_slice()?];
    let is_in_a_plane = |old: &[f64], new: &[f64]| {
        let change = Vec::from_iter(new.iter().zip(old).map(|(new, old)| new - old));
        let limit = sine * norm(&change) + rounding * norm(new);
        let distance = |target| norm(&across(&across(&change, target), &across(old, target)));
        norm(&change) > 0.0 && targets.into_iter().any(|target| distance(target) <= limit)
    };
    let width = targets[0].len().max(1);
    let rows = olds.as_slice()?.chunks(width).zip(news.as_slice()?.chunks(width));
    Ok(rows.enumerate().filter(|(_, (old, new))| is_in_a_plane(old, new)).map(|(index, _)| index).collect())
}

/// The part of the vector that is at a right angle to the direction.
fn across(vector: &[f64], direction: &[f64]) -> Vec<f64> {
    let squares = dot(direction, direction);
    let along = if squares == 0.0 { 0.0 } else { dot(vector, direction) / squares };
    vector.iter().zip(direction).map(|(element, direction)| element - direction * along).collect()
}

fn dot(one: &[f64], other: &[f64]) -> f64 {
    one.iter().zip(other).map(|(one, other)| one * other).sum()
}

fn norm(vector: &[f64]) -> f64 {
    dot(vector, vector).sqrt()
}
