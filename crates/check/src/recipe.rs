//! What a stand-in's gradients are, and so what their mean must be.
//!
//! One number stands for a whole gradient. It gives a pattern of [`PERIOD`] small integers, which every tensor repeats
//! from a phase of its own. Small integers are exact in every element type and add up exactly in any order, so the mean
//! of any set of gradients can be worked out to the bit, from the sum of their patterns.
//!
//! In an additive job the workers submit sums, and a gradient depends only on the state and the samples. Each sample
//! position has a pattern, and a run of samples gives the pattern at its end less that at its start. So any passes over
//! the same samples have the same sum, and that stays small enough to be exact however many samples it has.

use std::ops::Range;

use half::{bf16, f16};
use instep_workload::{Element, Workload};
use multiversion::multiversion;
use serde::{Deserialize, Serialize};

use crate::digest::{Digest, GOLDEN, Rows, mix};

/// A prime, so that a piece put in the wrong place is unlikely to fit there.
pub const PERIOD: usize = 1021;

/// The values of one gradient, or the sums of several.
pub type Pattern = [i32; PERIOD];

/// The tensors of a step, without their names.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Model {
    /// Element type and element count.
    pub tensors: Vec<(Element, u64)>,
    pub seed: u64,
    /// The share of tensors that are left out of a step, in units of 2^-32.
    pub skip: u64,
    /// The workers join as additive, and submit sums in place of means.
    pub is_additive: bool,
}

impl Model {
    pub fn of(workload: &Workload) -> Self {
        let tensors = workload.model.specs().iter().map(|spec| (spec.dtype, spec.elements())).collect();
        let (skip, is_additive) = ((workload.step.skip * 2f64.powi(32)) as u64, workload.step.global_batch.is_some());
        Self { tensors, seed: workload.seed, skip, is_additive }
    }

    /// What the sum of so many members' gradients is divided by.
    fn divisor(&self, members: usize) -> usize {
        if self.is_additive { 1 } else { members }
    }

    /// Whether every worker leaves this tensor out of this step.
    pub fn skips(&self, step: u64, tensor: usize) -> bool {
        self.skip > 0 && mix(mix(self.seed ^ step).wrapping_add(GOLDEN.wrapping_mul(tensor as u64))) >> 32 < self.skip
    }

    pub fn bytes(&self, tensor: usize) -> usize {
        let (dtype, elements) = self.tensors[tensor];
        (elements * dtype.size()) as usize
    }

    /// The element types in use, each once.
    pub fn dtypes(&self) -> Vec<Element> {
        let mut dtypes = Vec::new();
        for (dtype, _) in &self.tensors {
            if !dtypes.contains(dtype) {
                dtypes.push(*dtype);
            }
        }
        dtypes
    }

    /// Each tensor and its place in the flat update that is digested and applied, in the order of their places.
    /// Tensors of one type lie together, so that no element straddles a row.
    pub fn layout(&self) -> Vec<(usize, Range<usize>)> {
        let (mut places, mut end) = (Vec::new(), 0usize);
        for dtype in self.dtypes() {
            end = end.next_multiple_of(8);
            for tensor in (0..self.tensors.len()).filter(|&tensor| self.tensors[tensor].0 == dtype) {
                places.push((tensor, end..end + self.bytes(tensor)));
                end += self.bytes(tensor);
            }
        }
        places
    }
}

/// Where in the pattern a tensor starts.
pub fn phase(tensor: usize) -> usize {
    tensor * 389 % PERIOD
}

/// The number that stands for this worker's gradient on these samples, from the state with this digest.
pub fn gradient(worker: &str, samples: &[Range<u64>], state: u64) -> u64 {
    let start = mix(state ^ u64::from(crc32fast::hash(worker.as_bytes())));
    samples.iter().fold(start, |hash, range| mix(mix(hash ^ range.start) ^ range.end))
}

/// Adds a gradient's values, each from -128 to 127, `times` times.
pub fn add(sum: &mut Pattern, gradient: u64, times: i32) {
    add_bits(sum, gradient, 8, times);
}

/// Adds an additive job's gradient of these samples, from the state with this digest, `times` times.
///
/// Each run of samples adds values from -15 to 15, so even in bfloat16 a worker's sum of 17 runs is sure to be exact.
pub fn add_samples(sum: &mut Pattern, samples: &[Range<u64>], state: u64, times: i32) {
    for run in samples {
        add_bits(sum, mix(mix(state) ^ run.end), 4, times);
        add_bits(sum, mix(mix(state) ^ run.start), 4, -times);
    }
}

/// What one member, or one of its passes, adds to a step.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Term {
    /// The number from [`gradient`].
    Gradient(u64),
    /// In an additive job.
    Samples { samples: Vec<Range<u64>>, state: u64 },
}

impl Term {
    pub fn add_to(&self, sum: &mut Pattern, times: i32) {
        match self {
            Self::Gradient(gradient) => add(sum, *gradient, times),
            Self::Samples { samples, state } => add_samples(sum, samples, *state, times),
        }
    }
}

impl From<u64> for Term {
    fn from(gradient: u64) -> Self {
        Self::Gradient(gradient)
    }
}

/// Adds the pattern of a number, whose values are signed and have so many bits.
#[multiversion(targets("x86_64+avx2"))]
fn add_bits(sum: &mut Pattern, number: u64, bits: u32, times: i32) {
    let (low, high) = (number as u32, (number >> 32) as u32);
    for (index, sum) in sum.iter_mut().enumerate() {
        let x = low.wrapping_add((index as u32).wrapping_mul(0x9e37_79b9));
        let x = (x ^ (x >> 16)).wrapping_mul(0x7feb_352d) ^ high;
        let x = (x ^ (x >> 15)).wrapping_mul(0x846c_a68b);
        *sum += (x as i32 >> (32 - bits)) * times;
    }
}

pub fn sum(terms: impl IntoIterator<Item = impl Into<Term>>) -> Pattern {
    let mut sum = [0; PERIOD];
    terms.into_iter().for_each(|term| term.into().add_to(&mut sum, 1));
    sum
}

/// Writes one period of the mean of `members` gradients, given their sum. With one member, that is its gradient.
///
/// Integers are scaled up, so that rounding the mean down can't hide one contribution among thousands.
pub fn write_mean(sum: &Pattern, members: usize, dtype: Element, out: &mut [u8]) {
    fn each<const N: usize>(sum: &Pattern, out: &mut [u8], encode: impl Fn(i32) -> [u8; N]) {
        out.as_chunks_mut().0.iter_mut().zip(sum).for_each(|(out, &sum)| *out = encode(sum));
    }
    let single = |sum| sum as f32 / members as f32;
    let whole = |sum, shift| (i64::from(sum) << shift as u32).div_euclid(members as i64);
    match dtype {
        Element::F16 => each(sum, out, |sum| f16::from_f32(single(sum)).to_le_bytes()),
        Element::Bf16 => each(sum, out, |sum| bf16::from_f32(single(sum)).to_le_bytes()),
        Element::F32 => each(sum, out, |sum| single(sum).to_le_bytes()),
        Element::F64 => each(sum, out, |sum| (f64::from(sum) / members as f64).to_le_bytes()),
        Element::I32 => each(sum, out, |sum| (whole(sum, 10) as i32).to_le_bytes()),
        Element::I64 => each(sum, out, |sum| whole(sum, 32).to_le_bytes()),
    }
}

/// The digest of the whole update of a step, whose members' gradients have this sum.
pub fn update_digest(model: &Model, step: u64, sum: &Pattern, members: usize) -> u64 {
    let mut digest = Digest::default();
    let mut rows = Rows::new(|row| digest.add(row));
    let mut period: Option<(Element, Vec<u8>)> = None;
    for (tensor, place) in model.layout() {
        let dtype = model.tensors[tensor].0;
        period.take_if(|(made_for, _)| *made_for != dtype);
        let (_, period) = period.get_or_insert_with(|| (dtype, mean(sum, model.divisor(members), dtype)));
        if !model.skips(step, tensor) {
            rows.pad_to(place.start);
            repeat(&mut rows, period, model, tensor);
        }
        rows.pad_to(place.end);
    }
    rows.finish();
    digest.finish()
}

/// The digest of one tensor's result, by itself.
pub fn tensor_digest(model: &Model, tensor: usize, sum: &Pattern, members: usize) -> u64 {
    let mut digest = Digest::default();
    let mut rows = Rows::new(|row| digest.add(row));
    repeat(&mut rows, &mean(sum, model.divisor(members), model.tensors[tensor].0), model, tensor);
    rows.finish();
    digest.finish()
}

fn mean(sum: &Pattern, members: usize, dtype: Element) -> Vec<u8> {
    let mut period = vec![0; PERIOD * dtype.size() as usize];
    write_mean(sum, members, dtype, &mut period);
    period
}

fn repeat(rows: &mut Rows<impl FnMut(&crate::digest::Row)>, period: &[u8], model: &Model, tensor: usize) {
    let (mut from, mut left) = (phase(tensor) * period.len() / PERIOD, model.bytes(tensor));
    while left > 0 {
        let piece = &period[from..period.len().min(from + left)];
        rows.push(piece);
        (from, left) = (0, left - piece.len());
    }
}
