//! Where a PyTorch tensor lies, read through DLPack's C interface. That is some fifty times as fast as `numpy()`.
//!
//! It knows only plain, dense tensors of PyTorch 2.10 or later. Each caller leaves any other to Python.

use std::borrow::Cow;
use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::ops::Range;

use instep_worker::Shape;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::{ffi, intern};
use smallvec::SmallVec;

use crate::array::Element;

/// DLPack's number for the kind of device, and the device's index.
pub type Device = [i32; 2];
const CPU: i32 = 1;

#[repr(C)]
struct DlTensor {
    data: usize,
    device: Device,
    ndim: i32,
    code: u8,
    bits: u8,
    lanes: u16,
    shape: *const i64,
    strides: *const i64,
    byte_offset: u64,
}

type Describe = unsafe extern "C" fn(*mut ffi::PyObject, *mut DlTensor) -> c_int;

/// The start of `DLPackExchangeAPI` in DLPack 1.
#[repr(C)]
struct ExchangeApi {
    version: [u32; 2],
    unused: [*const c_void; 4],
    describe: Option<Describe>,
}

struct Torch {
    /// `Tensor` and `Parameter`.
    classes: [Py<PyAny>; 2],
    describe: Describe,
}

static TORCH: PyOnceLock<Torch> = PyOnceLock::new();

/// Called when the adapter is imported. `api` is `Tensor.__dlpack_c_exchange_api__`.
#[pyfunction]
pub fn know_tensors(classes: [Py<PyAny>; 2], api: &Bound<'_, PyAny>) -> PyResult<()> {
    let py = api.py();
    // SAFETY: a capsule of this name holds such a table, which lives as long as the process.
    let api = unsafe {
        ffi::PyCapsule_GetPointer(api.as_ptr(), c"dlpack_exchange_api".as_ptr()).cast::<ExchangeApi>().as_ref()
    };
    if let ExchangeApi { version: [1, _], describe: Some(describe), .. } = *api.ok_or_else(|| PyErr::fetch(py))? {
        TORCH.get_or_init(py, || Torch { classes, describe });
    }
    Ok(())
}

/// Whether it is a `Tensor` or a `Parameter`, and of no subclass.
pub fn is_plain(value: &Bound<'_, PyAny>) -> bool {
    let is_its = |class: &Py<PyAny>| class.as_ptr() == value.get_type_ptr().cast();
    TORCH.get(value.py()).is_some_and(|torch| torch.classes.iter().any(is_its))
}

/// The plain tensor in a `DTensor`, or else the value itself. See `python/instep/_arrays/view.py`.
pub fn local_part<'a, 'py>(value: &'a Bound<'py, PyAny>) -> Cow<'a, Bound<'py, PyAny>> {
    if !is_plain(value)
        && value.get_type().name().is_ok_and(|name| name == "DTensor")
        && let Ok(local) = value.getattr(intern!(value.py(), "_local_tensor"))
    {
        return Cow::Owned(local);
    }
    Cow::Borrowed(value)
}

pub struct Tensor {
    pub device: Device,
    pub address: usize,
    pub element: &'static Element,
    pub shape: Shape,
    /// In elements.
    pub strides: SmallVec<[i64; 4]>,
}

impl Tensor {
    pub fn of(value: &Bound<'_, PyAny>) -> Option<Self> {
        let torch = TORCH.get(value.py()).filter(|_| is_plain(value))?;
        let mut raw = MaybeUninit::uninit();
        // SAFETY: the value is a tensor, and this thread has the interpreter lock.
        if unsafe { (torch.describe)(value.as_ptr(), raw.as_mut_ptr()) } != 0 {
            PyErr::take(value.py());
            return None;
        }
        // SAFETY: the call has succeeded, so it has filled the struct.
        let raw: DlTensor = unsafe { raw.assume_init() };
        // SAFETY: both arrays have `ndim` numbers, and are valid until Python code runs.
        let axes = |numbers: *const i64| (0..raw.ndim as usize).map(move |axis| unsafe { *numbers.add(axis) });
        let tensor = Self {
            device: raw.device,
            address: raw.data + raw.byte_offset as usize,
            element: Element::of_dlpack(raw.code, raw.bits).filter(|_| raw.lanes == 1)?,
            shape: axes(raw.shape).map(|extent| extent as u64).collect(),
            strides: axes(raw.strides).collect(),
        };
        // A tensor whose storage has been released keeps its shape.
        (raw.data != 0 && tensor.len() > 0).then_some(tensor)
    }

    /// `None` unless its elements lie end to end in host memory.
    pub fn plain_on_host(value: &Bound<'_, PyAny>) -> Option<Self> {
        Self::of(value).filter(|tensor| tensor.is_on_host() && tensor.is_contiguous())
    }

    pub fn is_on_host(&self) -> bool {
        self.device[0] == CPU
    }

    pub fn is_contiguous(&self) -> bool {
        let mut inner = 1;
        self.shape.iter().zip(&self.strides).rev().all(|(&extent, &stride)| {
            let fits = extent == 1 || stride == inner;
            inner *= extent as i64;
            fits
        })
    }

    /// In bytes.
    pub fn len(&self) -> usize {
        self.shape.iter().product::<u64>() as usize * self.element.size
    }

    pub fn addresses(&self) -> Range<usize> {
        self.address..self.address + self.len()
    }

    /// # Safety
    /// It must be [`Self::plain_on_host`], and its memory must stay: no Python code may run, or [`storage_of`] is held.
    pub unsafe fn bytes<'a>(&self) -> &'a [u8] {
        // SAFETY: the caller's promise.
        unsafe { std::slice::from_raw_parts(self.address as *const u8, self.len()) }
    }
}

/// Keeps a tensor's memory alive, even if another thread assigns to its `data`.
pub fn storage_of<'py>(tensor: &Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
    tensor.call_method0(intern!(tensor.py(), "untyped_storage"))
}
