//! NumPy arrays as bytes, and bytes as NumPy arrays, without copies.
//!
//! This uses NumPy's C interface and not the buffer protocol, which has no code for bfloat16.

use std::ffi::c_int;
use std::ops::Range;
use std::ptr;

use instep_worker::{DType, Shape};
use numpy::npyffi::{self, NPY_ARRAY_WRITEABLE, NpyTypes, PY_ARRAY_API, npy_intp};
use numpy::{PyArrayDescr, PyArrayDescrMethods, PyUntypedArray, PyUntypedArrayMethods};
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use smallvec::SmallVec;

use crate::error::{misuse, unsupported};

/// An element type that both safetensors and NumPy have a name for.
pub struct Element {
    pub safetensors: &'static str,
    pub numpy: &'static str,
    kind: u8,
    pub size: usize,
    pub combinable: Option<DType>,
    descr: PyOnceLock<Py<PyArrayDescr>>,
}

const fn element(names: [&'static str; 2], kind: u8, size: usize, combinable: Option<DType>) -> Element {
    Element { safetensors: names[0], numpy: names[1], kind, size, combinable, descr: PyOnceLock::new() }
}

/// The kind of a type that NumPy learns from `ml_dtypes`.
const EXTENSION: u8 = 0;

/// NumPy numbers its own types below this.
const BUILT_IN_TYPES: c_int = 24;

/// The first six are in the order of [`DType`].
static ELEMENTS: [Element; 19] = [
    element(["F16", "float16"], b'f', 2, Some(DType::F16)),
    element(["BF16", "bfloat16"], EXTENSION, 2, Some(DType::Bf16)),
    element(["F32", "float32"], b'f', 4, Some(DType::F32)),
    element(["F64", "float64"], b'f', 8, Some(DType::F64)),
    element(["I32", "int32"], b'i', 4, Some(DType::I32)),
    element(["I64", "int64"], b'i', 8, Some(DType::I64)),
    element(["I16", "int16"], b'i', 2, None),
    element(["I8", "int8"], b'i', 1, None),
    element(["U64", "uint64"], b'u', 8, None),
    element(["U32", "uint32"], b'u', 4, None),
    element(["U16", "uint16"], b'u', 2, None),
    element(["U8", "uint8"], b'u', 1, None),
    element(["BOOL", "bool"], b'b', 1, None),
    element(["C64", "complex64"], b'c', 8, None),
    element(["F8_E4M3", "float8_e4m3fn"], EXTENSION, 1, None),
    element(["F8_E5M2", "float8_e5m2"], EXTENSION, 1, None),
    element(["F8_E4M3FNUZ", "float8_e4m3fnuz"], EXTENSION, 1, None),
    element(["F8_E5M2FNUZ", "float8_e5m2fnuz"], EXTENSION, 1, None),
    element(["F8_E8M0", "float8_e8m0fnu"], EXTENSION, 1, None),
];

impl Element {
    pub fn of(dtype: DType) -> &'static Self {
        &ELEMENTS[dtype as usize]
    }

    pub fn named(safetensors: &str) -> Option<&'static Self> {
        ELEMENTS.iter().find(|element| element.safetensors == safetensors)
    }

    /// Only the types that can be combined. A complex tensor may have a conjugation pending, which DLPack doesn't show.
    pub fn of_dlpack(code: u8, bits: u8) -> Option<&'static Self> {
        const INT: u8 = 0;
        const FLOAT: u8 = 2;
        const BFLOAT: u8 = 4;
        Some(Self::of(match (code, bits) {
            (FLOAT, 16) => DType::F16,
            (BFLOAT, 16) => DType::Bf16,
            (FLOAT, 32) => DType::F32,
            (FLOAT, 64) => DType::F64,
            (INT, 32) => DType::I32,
            (INT, 64) => DType::I64,
            _ => return None,
        }))
    }

    pub fn described_by(descr: &Bound<'_, PyArrayDescr>) -> Option<&'static Self> {
        if descr.is_native_byteorder() == Some(false) {
            return None;
        }
        if (0..BUILT_IN_TYPES).contains(&descr.num()) {
            let (kind, size) = (descr.kind(), descr.itemsize());
            return ELEMENTS.iter().find(|element| element.kind == kind && element.size == size);
        }
        let mut extensions = ELEMENTS.iter().filter(|element| element.kind == EXTENSION);
        extensions.find(|element| element.descr(descr.py()).is_ok_and(|known| known.num() == descr.num()))
    }

    /// Imports `ml_dtypes` at the first of its types, so that other jobs start without it.
    pub fn descr<'py>(&self, py: Python<'py>) -> PyResult<&Bound<'py, PyArrayDescr>> {
        let descr = self.descr.get_or_try_init(py, || {
            if self.kind == EXTENSION {
                py.import("ml_dtypes")?;
            }
            PyArrayDescr::new(py, self.numpy).map(Bound::unbind)
        })?;
        Ok(descr.bind(py))
    }
}

/// The type under which a tensor called `name` is combined.
pub fn combinable(name: &str, descr: &Bound<'_, PyArrayDescr>) -> PyResult<DType> {
    Element::described_by(descr).and_then(|element| element.combinable).ok_or_else(|| {
        unsupported(format!(
            "{name:?} is {descr}; only float16, bfloat16, float32, float64, int32 and int64 are combined"
        ))
    })
}

/// A C-contiguous array that is kept alive so that its bytes can be read without the interpreter lock.
pub struct Pinned {
    array: Py<PyUntypedArray>,
    pub addresses: Range<usize>,
    pub shape: Shape,
}

impl Pinned {
    /// Copies the array only if it is not contiguous.
    pub fn new(array: &Bound<'_, PyUntypedArray>) -> PyResult<Self> {
        let array = if array.is_c_contiguous() { array.clone() } else { contiguous_copy(array)? };
        let shape = array.shape().iter().map(|&extent| extent as u64).collect();
        Ok(Self { addresses: addresses(&array), shape, array: array.unbind() })
    }

    pub fn clone_ref(&self, py: Python<'_>) -> Self {
        Self { array: self.array.clone_ref(py), addresses: self.addresses.clone(), shape: self.shape.clone() }
    }

    pub fn copy<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyUntypedArray>> {
        contiguous_copy(self.array.bind(py))
    }

    pub fn bytes(&self) -> &[u8] {
        if self.addresses.is_empty() {
            return &[];
        }
        // SAFETY: NumPy neither frees nor resizes an array that is referenced, and this one is contiguous.
        unsafe { std::slice::from_raw_parts(self.addresses.start as *const u8, self.addresses.len()) }
    }
}

pub fn contiguous_copy<'py>(array: &Bound<'py, PyUntypedArray>) -> PyResult<Bound<'py, PyUntypedArray>> {
    // SAFETY: the argument is an array, and NumPy returns a new reference to another, or null with an error set.
    unsafe {
        let copy = PY_ARRAY_API.PyArray_NewCopy(array.py(), array.as_array_ptr(), npyffi::NPY_ORDER::NPY_CORDER);
        Ok(Bound::from_owned_ptr_or_err(array.py(), copy)?.cast_into_unchecked())
    }
}

/// The address of an array's first element.
pub fn address(array: &Bound<'_, PyUntypedArray>) -> usize {
    // SAFETY: the pointer is that of a live array.
    unsafe { (*array.as_array_ptr()).fields.data as usize }
}

/// Where a contiguous array lies.
pub fn addresses(array: &Bound<'_, PyUntypedArray>) -> Range<usize> {
    let start = address(array);
    start..start + array.len() * array.dtype().itemsize()
}

/// An array over memory that Python does not own.
///
/// # Safety
/// `data` must stay valid while the array is in use, and be ours to change if `writable`.
pub unsafe fn view<'py>(
    py: Python<'py>,
    element: &Element,
    shape: &[u64],
    data: *const [u8],
    writable: bool,
) -> PyResult<Bound<'py, PyUntypedArray>> {
    // SAFETY: the caller's promise is the same.
    unsafe { view_with_owner(&py.None().into_bound(py), element, shape, data, writable) }
}

/// A [`view`] that keeps `owner` alive, as does every slice of it. `owner` must not have the buffer protocol.
///
/// # Safety
/// As for [`view`].
pub unsafe fn view_with_owner<'py>(
    owner: &Bound<'py, PyAny>,
    element: &Element,
    shape: &[u64],
    data: *const [u8],
    writable: bool,
) -> PyResult<Bound<'py, PyUntypedArray>> {
    let py = owner.py();
    if shape.iter().fold(element.size as u64, |bytes, &extent| bytes.saturating_mul(extent)) != data.len() as u64 {
        return Err(misuse(format!("{} bytes are not {}{shape:?}", data.len(), element.numpy)));
    }
    let mut extents: SmallVec<[_; 4]> = shape.iter().map(|&extent| extent as npy_intp).collect();
    let descr = element.descr(py)?.clone();
    // SAFETY: the extents cover exactly `data`. Both calls take over the reference that they are given. With a base
    // that has no buffer, NumPy refuses to make a read-only view writable.
    unsafe {
        let array = PY_ARRAY_API.PyArray_NewFromDescr(
            py,
            npyffi::get_type_object(py, NpyTypes::PyArray_Type),
            descr.into_dtype_ptr(),
            extents.len() as c_int,
            extents.as_mut_ptr(),
            ptr::null_mut(),
            data.cast_mut().cast(),
            if writable { NPY_ARRAY_WRITEABLE } else { 0 },
            ptr::null_mut(),
        );
        let array: Bound<'py, PyUntypedArray> = Bound::from_owned_ptr_or_err(py, array)?.cast_into_unchecked();
        PY_ARRAY_API.PyArray_SetBaseObject(py, array.as_array_ptr(), owner.clone().into_ptr());
        Ok(array)
    }
}

/// Ends the loan of a [`view`]. One that Python still refers to is moved onto a copy of its own, and the addresses
/// that it left are returned, since slices taken from it still point there.
pub fn reclaim(lent: Bound<'_, PyUntypedArray>) -> PyResult<Option<Range<usize>>> {
    // SAFETY: the pointer is that of a live object.
    if unsafe { pyo3::ffi::Py_REFCNT(lent.as_ptr()) } == 1 {
        return Ok(None);
    }
    let left = addresses(&lent);
    let copy = contiguous_copy(&lent)?;
    // SAFETY: the view owns no memory, and the copy has its layout and becomes its base, so lives as long.
    unsafe {
        let fields = &mut (*lent.as_array_ptr()).fields;
        fields.data = (*copy.as_array_ptr()).fields.data;
        fields.flags |= NPY_ARRAY_WRITEABLE;
        pyo3::ffi::Py_DecRef(std::mem::replace(&mut fields.base, copy.into_ptr()));
    }
    Ok(Some(left))
}
