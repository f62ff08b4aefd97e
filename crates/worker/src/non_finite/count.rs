//! Counts the numbers that are not finite in an array's bytes.

use instep_protocol::tensor::GradientSign;

use crate::{Array, DType};

pub fn float_type(array: &Array) -> Option<DType> {
    match array.dtype {
        "F16" => Some(DType::F16),
        "BF16" => Some(DType::Bf16),
        "F32" | "C64" => Some(DType::F32),
        "F64" | "C128" => Some(DType::F64),
        _ => None,
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Count {
    pub non_finite: usize,
    pub elements: usize,
    pub infinite: usize,
    pub minus_infinite: usize,
}

impl Count {
    pub fn nans(self) -> usize {
        self.non_finite - self.infinite
    }

    /// Whether a result has only minus infinity among finite numbers, and no gradient's name.
    pub fn may_be_mask(self, sign: Option<GradientSign>) -> bool {
        sign != Some(GradientSign::Name) && self.minus_infinite == self.non_finite && self.non_finite < self.elements
    }

    pub fn of(dtype: DType, bytes: &[u8]) -> Self {
        // The exponent, within an element's top 16 bits.
        let exponent: u16 = match dtype {
            DType::F16 => 0x7c00,
            DType::Bf16 | DType::F32 => 0x7f80,
            DType::F64 => 0x7ff0,
            DType::I32 | DType::I64 => return Self::default(),
        };
        let size = dtype.size();
        let mut count = Self { elements: bytes.len() / size, ..Self::default() };
        let has_any = match size {
            2 => has_exponent::<2>(bytes, exponent),
            4 => has_exponent::<4>(bytes, exponent),
            _ => has_exponent::<8>(bytes, exponent),
        };
        if !has_any {
            return count;
        }
        for element in bytes.chunks_exact(size).filter(|element| top(element) & exponent == exponent) {
            let is_infinite = top(element) & !SIGN == exponent && element[..size - 2].iter().all(|byte| *byte == 0);
            count.non_finite += 1;
            count.infinite += usize::from(is_infinite);
            count.minus_infinite += usize::from(is_infinite && top(element) & SIGN != 0);
        }
        count
    }
}

pub const SIGN: u16 = 0x8000;

#[inline(always)]
pub fn top(element: &[u8]) -> u16 {
    u16::from_le_bytes([element[element.len() - 2], element[element.len() - 1]])
}

/// Every step pays for this loop. It has no exit, so it vectorises.
fn has_exponent<const SIZE: usize>(bytes: &[u8], exponent: u16) -> bool {
    bytes.chunks_exact(SIZE).fold(false, |any, element| any | (top(element) & exponent == exponent))
}
