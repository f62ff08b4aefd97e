//! Asks for memory ahead of its use. A pass over thousands of small tensors otherwise waits for one miss after another.

use pyo3::prelude::*;

/// How many objects ahead each stage runs.
const AHEAD: usize = 6;
/// The words of a tensor's Python object, after its header, among which the address of its `TensorImpl` is.
const FIRST_WORDS: usize = 2;
const IMPL_BYTES: usize = 192;

/// Any address will do, since nothing is read.
pub fn line(address: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch can't fault.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address as *const i8);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// To be called in a pass over `count` objects, before the one at `index` is used.
pub fn tensors_after<'a, 'py: 'a>(index: usize, count: usize, object: impl Fn(usize) -> &'a Bound<'py, PyAny>) {
    if index + 2 * AHEAD < count {
        line(object(index + 2 * AHEAD).as_ptr().addr());
    }
    if index + AHEAD < count && crate::tensor::is_plain(object(index + AHEAD)) {
        // SAFETY: a tensor's object has at least its `TensorImpl`'s address and that of its hooks after its header.
        let words = unsafe { object(index + AHEAD).as_ptr().add(1).cast::<[usize; FIRST_WORDS]>().read() };
        for address in words.into_iter().filter(|word| *word > 1) {
            (0..=IMPL_BYTES).step_by(64).for_each(|offset| line(address.wrapping_add(offset)));
        }
    }
}

/// The items, of which the later ones are fetched while the earlier are used.
pub fn each<'a, 'py>(items: &'a [Bound<'py, PyAny>]) -> impl Iterator<Item = &'a Bound<'py, PyAny>> {
    (0..items.len()).map(|index| {
        tensors_after(index, items.len(), |later| &items[later]);
        &items[index]
    })
}
