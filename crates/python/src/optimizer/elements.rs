//! Reads and writes a tensor of any floating-point type as `f32`, a tile at a time.

use std::ops::Range;

use half::f16;
use half::slice::HalfFloatSliceExt;
use pyo3::PyResult;

use crate::error::misuse;

/// Small enough that the loads of a step's tensors still overlap in the processor.
pub const TILE: usize = 256;
pub type Tile = [f32; TILE];

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    F64,
    F32,
    Bf16,
    F16,
}

impl Kind {
    pub fn named(name: &str) -> PyResult<Self> {
        match name {
            "torch.float64" => Ok(Self::F64),
            "torch.float32" => Ok(Self::F32),
            "torch.bfloat16" => Ok(Self::Bf16),
            "torch.float16" => Ok(Self::F16),
            _ => Err(misuse("the kernel takes only floating-point tensors of 16 bits or more")),
        }
    }
}

pub fn tiles(range: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    range.clone().step_by(TILE).map(move |start| start..range.end.min(start + TILE))
}

/// A dense tensor in host memory.
#[derive(Clone, Copy)]
pub struct Column {
    pub kind: Kind,
    pub address: usize,
}

impl Column {
    /// # Safety
    /// It has these elements, of type `T`, and nothing else uses them meanwhile.
    #[inline(always)]
    pub unsafe fn elements<'a, T>(self, range: &Range<usize>) -> &'a mut [T] {
        // SAFETY: the caller's promise.
        unsafe { std::slice::from_raw_parts_mut((self.address as *mut T).add(range.start), range.len()) }
    }

    /// The elements themselves if they are `f32`, and otherwise a copy in `tile`.
    ///
    /// # Safety
    /// As for [`Self::elements`].
    #[inline(always)]
    pub unsafe fn load<'a>(self, range: &Range<usize>, tile: &'a mut Tile) -> &'a mut [f32] {
        let tile = &mut tile[..range.len()];
        // SAFETY: the caller's promise.
        unsafe {
            match self.kind {
                Kind::F32 => return self.elements(range),
                Kind::F16 => self.elements::<f16>(range).convert_to_f32_slice(tile),
                Kind::Bf16 => convert(tile, self.elements(range), |bits: u16| f32::from_bits(u32::from(bits) << 16)),
                Kind::F64 => convert(tile, self.elements(range), |value: f64| value as f32),
            }
        }
        tile
    }

    /// Rounds what [`Self::load`] has copied back into the tensor. Its NaNs must be `f32::NAN`.
    ///
    /// # Safety
    /// As for [`Self::elements`].
    #[inline(always)]
    pub unsafe fn store(self, range: &Range<usize>, tile: &Tile) {
        let tile = &tile[..range.len()];
        // SAFETY: the caller's promise.
        unsafe {
            match self.kind {
                Kind::F32 => {}
                Kind::F16 => self.elements::<f16>(range).convert_from_f32_slice(tile),
                Kind::Bf16 => convert(self.elements(range), tile, to_bf16),
                Kind::F64 => convert(self.elements(range), tile, f64::from),
            }
        }
    }
}

#[inline(always)]
fn convert<From: Copy, To>(target: &mut [To], source: &[From], convert: impl Fn(From) -> To) {
    for (to, from) in target.iter_mut().zip(source) {
        *to = convert(*from);
    }
}

/// To the nearest, and ties to even. `half`'s has branches, and is not vectorised.
#[inline(always)]
fn to_bf16(value: f32) -> u16 {
    let bits = value.to_bits();
    (bits.wrapping_add(0x7FFF + (bits >> 16 & 1)) >> 16) as u16
}
