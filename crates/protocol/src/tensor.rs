//! What a submission says about itself: name, type, shape and operation.

use std::fmt;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use smallvec::SmallVec;

use crate::Rank;

/// The element types that can be combined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum DType {
    F16,
    Bf16,
    F32,
    F64,
    I32,
    I64,
}

impl DType {
    pub const ALL: [Self; 6] = [Self::F16, Self::Bf16, Self::F32, Self::F64, Self::I32, Self::I64];

    /// Bytes in one element.
    pub fn size(self) -> usize {
        match self {
            Self::F16 | Self::Bf16 => 2,
            Self::F32 | Self::I32 => 4,
            Self::F64 | Self::I64 => 8,
        }
    }

    pub fn is_integer(self) -> bool {
        matches!(self, Self::I32 | Self::I64)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::F16 => "f16",
            Self::Bf16 => "bf16",
            Self::F32 => "f32",
            Self::F64 => "f64",
            Self::I32 => "i32",
            Self::I64 => "i64",
        }
    }
}

/// How the members' contributions become one result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Op {
    /// Over members; integers round down.
    Mean,
    /// Weighted by each member's [`crate::weight::Weight`]. A member of weight zero is left out, whatever it sent.
    SampleMean,
    Sum,
    Min,
    Max,
    /// The bits of one member; what the others sent is ignored.
    Broadcast(Rank),
    /// The bitwise or of all. Members that each fill their own part of zeros gather with it.
    Gather,
    /// A [`Self::Mean`] of bfloat16 whose partial sums are rounded to that type, and so take half the bytes.
    RoundedMean,
    /// The same for a [`Self::SampleMean`].
    RoundedSampleMean,
}

impl Op {
    /// This operation, with its partial sums rounded if it has that choice. Only bfloat16 has the range for them.
    pub fn rounded(self, dtype: DType) -> Self {
        match (self, dtype) {
            (Self::Mean, DType::Bf16) => Self::RoundedMean,
            (Self::SampleMean, DType::Bf16) => Self::RoundedSampleMean,
            _ => self,
        }
    }

    /// The operation that the program has asked for.
    pub fn unrounded(self) -> Self {
        match self {
            Self::RoundedMean => Self::Mean,
            Self::RoundedSampleMean => Self::SampleMean,
            other => other,
        }
    }

    pub fn is_rounded(self) -> bool {
        self != self.unrounded()
    }

    /// Whether a member may no longer set its weight once it has submitted such a tensor. An adapter may gather
    /// something before the loop has the step, so the other operations leave the weight open.
    pub fn fixes_weight(self) -> bool {
        matches!(self.unrounded(), Self::Mean | Self::SampleMean)
    }
}

impl fmt::Display for Op {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Mean => f.write_str("mean"),
            Self::SampleMean => f.write_str("sample_mean"),
            Self::Sum => f.write_str("sum"),
            Self::Min => f.write_str("min"),
            Self::Max => f.write_str("max"),
            Self::Broadcast(root) => write!(f, "broadcast from rank {root}"),
            Self::Gather => f.write_str("all_gather"),
            Self::RoundedMean | Self::RoundedSampleMean => write!(f, "{} with round_partial_sums", self.unrounded()),
        }
    }
}

pub type Shape = SmallVec<[u64; 4]>;

/// Everything that members must agree on before a tensor is combined. `Signature<&str>` has the same encoding.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Signature<Name = String> {
    pub name: Name,
    pub dtype: DType,
    pub op: Op,
    pub shape: Shape,
}

impl<Name> Signature<Name> {
    /// The size of the tensor. It saturates, so that an absurd shape fails a bounds check instead of wrapping.
    pub fn bytes(&self) -> u64 {
        self.shape.iter().fold(self.dtype.size() as u64, |bytes, &extent| bytes.saturating_mul(extent))
    }

    /// The room that the tensor takes among a round's results.
    pub fn padded_bytes(&self) -> u64 {
        self.bytes().saturating_add(ALIGN - 1) / ALIGN * ALIGN
    }

    /// Type and shape, as in `f32[8192, 2048]`.
    pub fn form(&self) -> String {
        format!("{}{:?}", self.dtype.name(), self.shape.as_slice())
    }
}

/// What suggests that a floating-point sum or mean is a gradient, from the weakest sign to the strongest.
///
/// A step's gradients are those of its tensors that have the strongest sign. The rest may be metrics, or a model's
/// buffers, which need not be finite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum GradientSign {
    OneElement,
    SeveralElements,
    /// Its name begins with `grad/`, or has `/grad/` in it.
    Name,
}

impl<Name: AsRef<str>> Signature<Name> {
    pub fn gradient_sign(&self) -> Option<GradientSign> {
        if self.dtype.is_integer() || !matches!(self.op.unrounded(), Op::Mean | Op::SampleMean | Op::Sum) {
            None
        } else if self.name.as_ref().starts_with("grad/") || self.name.as_ref().contains("/grad/") {
            Some(GradientSign::Name)
        } else if self.bytes() > self.dtype.size() as u64 {
            Some(GradientSign::SeveralElements)
        } else {
            Some(GradientSign::OneElement)
        }
    }
}

impl<Name: Serialize> Signature<Name> {
    pub fn key(&self) -> Key {
        Key::of(&crate::encode(self))
    }
}

/// Every tensor starts at a multiple of this in a round's results, which suits any element type.
pub const ALIGN: u64 = 16;

/// A signature's number in the catalogue: the hash of its encoding, so it needs no agreement and can't go stale.
///
/// Tensors with one key are summed unseen, so it is half of a SHA-256, for which nobody can find two signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key(#[serde(with = "postcard::fixint::le")] pub u128);

impl Key {
    pub fn of(encoded_signature: &[u8]) -> Self {
        Self(strong_hash(encoded_signature))
    }
}

/// The first half of a SHA-256.
pub(crate) fn strong_hash(bytes: &[u8]) -> u128 {
    let digest = Sha256::digest(bytes);
    u128::from_le_bytes(std::array::from_fn(|index| digest[index]))
}
