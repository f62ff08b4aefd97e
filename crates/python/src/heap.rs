//! Sorts the process's objects, for `python/instep/torch/_program/search.py`.

use std::collections::hash_map::Entry;

use pyo3::prelude::*;
use pyo3::types::PyList;
use rustc_hash::FxHashMap;

/// A list of the objects of each wanted class, in their order. `is_wanted` is called once for each class.
#[pyfunction]
pub fn group_by_class<'py>(
    objects: &Bound<'py, PyList>,
    is_wanted: &Bound<'py, PyAny>,
) -> PyResult<Vec<Vec<Bound<'py, PyAny>>>> {
    let mut places: FxHashMap<usize, Option<usize>> = FxHashMap::default();
    let mut groups = Vec::new();
    for object in objects {
        let place = match places.entry(object.get_type_ptr().addr()) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => {
                let place = is_wanted.call1((object.get_type(),))?.is_truthy()?.then_some(groups.len());
                groups.extend(place.map(|_| Vec::new()));
                *new.insert(place)
            }
        };
        if let Some(place) = place {
            groups[place].push(object);
        }
    }
    Ok(groups)
}
