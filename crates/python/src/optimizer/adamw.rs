//! AdamW's step, and the clip's multiplication. Rust never contracts or reorders floating-point operations.

use std::ops::{Add, Div, Mul, Range, Sub};

use multiversion::multiversion;

use super::elements::{Column, Kind, TILE, tiles};

pub struct Tensors {
    pub weight: Column,
    pub gradient: Column,
    pub mean: Column,
    pub square: Column,
    pub most: Option<Column>,
}

trait Float: Copy + PartialOrd + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self> + Div<Output = Self> {
    fn root(self) -> Self;
    /// Processors give NaNs different bits, so every one that is stored becomes the same.
    fn settled(self) -> Self;
}

macro_rules! float {
    ($type:ty, $nan:expr) => {
        impl Float for $type {
            #[inline(always)]
            fn root(self) -> Self {
                self.sqrt()
            }

            #[inline(always)]
            fn settled(self) -> Self {
                Self::from_bits(if self.is_nan() { $nan } else { self.to_bits() })
            }
        }
    };
}
float!(f32, 0x7FC0_0000);
float!(f64, 0x7FF8_0000_0000_0000);

/// The constants are those of `Constants` in plain.py.
#[inline(always)]
fn update<F: Float>(
    weights: &mut [F],
    gradients: &[F],
    means: &mut [F],
    squares: &mut [F],
    mosts: Option<&mut [F]>,
    [beta1, share1, beta2, share2, eps, kept, rate, correction]: [F; 8],
) {
    let elements = weights.iter_mut().zip(gradients).zip(means).zip(squares);
    let move_moments = |gradient: F, mean: &mut F, square: &mut F| {
        let moments = (beta1 * *mean + share1 * gradient, beta2 * *square + share2 * (gradient * gradient));
        (*mean, *square) = (moments.0.settled(), moments.1.settled());
        moments
    };
    let moved =
        |weight: F, mean: F, square: F| (kept * weight - rate * (mean / (square.root() * correction + eps))).settled();
    if let Some(mosts) = mosts {
        for ((((weight, gradient), mean), square), most) in elements.zip(mosts) {
            let (mean, square) = move_moments(*gradient, mean, square);
            *most = if *most > square { *most } else { square.settled() };
            *weight = moved(*weight, mean, *most);
        }
    } else {
        for (((weight, gradient), mean), square) in elements {
            let (mean, square) = move_moments(*gradient, mean, square);
            *weight = moved(*weight, mean, square);
        }
    }
}

/// # Safety
/// The tensors have these elements, and nothing else uses them meanwhile.
#[multiversion(targets("x86_64+avx2+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
pub unsafe fn step(tensors: &Tensors, range: Range<usize>, constants: [f64; 8]) {
    let Tensors { weight, gradient, mean, square, most } = *tensors;
    // SAFETY: the caller's promise.
    unsafe {
        if weight.kind == Kind::F64 {
            let all = |column: Column| column.elements::<f64>(&range);
            return update(all(weight), all(gradient), all(mean), all(square), most.map(all), constants);
        }
        let constants = constants.map(|number| number as f32);
        let [weights, gradients, means, squares, mosts] = &mut [[0.0; TILE]; 5];
        for range in tiles(range) {
            update(
                weight.load(&range, weights),
                gradient.load(&range, gradients),
                mean.load(&range, means),
                square.load(&range, squares),
                most.map(|most| most.load(&range, mosts)),
                constants,
            );
            weight.store(&range, weights);
            mean.store(&range, means);
            square.store(&range, squares);
            if let Some(most) = most {
                most.store(&range, mosts);
            }
        }
    }
}

/// # Safety
/// As for [`step`].
#[multiversion(targets("x86_64+avx2"))]
pub unsafe fn scale(tensor: Column, range: Range<usize>, factor: f32) {
    // SAFETY: the caller's promise.
    unsafe {
        if tensor.kind == Kind::F64 {
            return multiply(tensor.elements(&range), f64::from(factor));
        }
        let tile = &mut [0.0; TILE];
        for range in tiles(range) {
            multiply(tensor.load(&range, tile), factor);
            tensor.store(&range, tile);
        }
    }
}

#[inline(always)]
fn multiply<F: Float>(values: &mut [F], factor: F) {
    for value in values {
        *value = (*value * factor).settled();
    }
}
