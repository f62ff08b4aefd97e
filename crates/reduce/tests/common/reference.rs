//! What the result must be, one element at a time, with none of the crate's code.

use std::ops::{Add, Div, Mul};

use half::{bf16, f16};
use instep_protocol::tensor::{DType, Op, Signature};

use super::Job;

/// One member's part in one element.
#[derive(Clone, Copy)]
struct Term {
    bits: u64,
    weight: u64,
}

/// The brackets around the hosts' sums.
#[derive(Clone)]
enum Order {
    Host(usize),
    Circle(Vec<Order>),
}

impl Order {
    fn of(job: &Job, direct_up_to: usize) -> Self {
        if job.zones.len() == 1 && job.hosts.len() <= direct_up_to {
            return Self::Circle((0..job.hosts.len()).map(Self::Host).collect());
        }
        Self::Circle(job.zones.iter().map(|zone| Self::of_zone(zone, job.radix)).collect())
    }

    fn of_zone(hosts: &[usize], radix: usize) -> Self {
        let (mut sums, mut level) = (Vec::from_iter(hosts.iter().copied().map(Self::Host)), 0);
        while sums.len() > 1 {
            let mut circles = Vec::from_iter(sums.chunks(radix).map(<[_]>::to_vec));
            if level < 2 && circles.len() > 1 {
                let left_over = circles.pop_if(|last| last.len() < radix).unwrap_or_default();
                left_over.into_iter().zip((0..circles.len()).rev().cycle()).for_each(|(sum, to)| circles[to].push(sum));
            }
            (sums, level) = (circles.into_iter().map(Self::Circle).collect(), level + 1);
        }
        sums.remove(0)
    }

    /// A single zone's last circle finishes the sum itself.
    fn without_circles_of_one(&self) -> &Self {
        match self {
            Self::Circle(sums) if matches!(sums[..], [Self::Circle(_)]) => sums[0].without_circles_of_one(),
            other => other,
        }
    }

    fn fold<T>(&self, host: &impl Fn(usize) -> T, circle: &impl Fn(Vec<T>) -> T) -> T {
        match self {
            Self::Host(index) => host(*index),
            Self::Circle(sums) => circle(sums.iter().map(|sum| sum.fold(host, circle)).collect()),
        }
    }
}

struct Tree<'a> {
    order: &'a Order,
    /// By host, then by member.
    terms: Vec<Vec<Term>>,
}

/// Every tensor's result with its padding, end to end.
pub fn expected(job: &Job, direct_up_to: usize) -> Vec<u8> {
    let order = &Order::of(job, direct_up_to);
    let mut out = Vec::new();
    for (index, tensor) in job.tensors.iter().enumerate() {
        let size = tensor.dtype.size();
        for at in (0..tensor.bytes() as usize).step_by(size) {
            let term = |member: &instep_reduce::Contributor| {
                let bytes = &job.inputs[member.rank.0 as usize][index][at..at + size];
                let bits = bytes.iter().rev().fold(0, |bits, &byte| bits << 8 | u64::from(byte));
                let is_weighted = matches!(tensor.op, Op::SampleMean | Op::RoundedSampleMean);
                Term { bits, weight: if is_weighted { member.weight.whole_part() } else { 1 } }
            };
            let tree =
                Tree { order, terms: job.hosts.iter().map(|members| members.iter().map(term).collect()).collect() };
            out.extend_from_slice(&element(tensor, &tree).to_le_bytes()[..size]);
        }
        out.resize(out.len().next_multiple_of(16), 0);
    }
    out
}

fn element(&Signature { dtype, op, .. }: &Signature, tree: &Tree) -> u64 {
    let terms: Vec<Term> = tree.terms.concat();
    let divisor = if op == Op::Sum { 1 } else { terms.iter().map(|term| term.weight).sum() };
    let floats = terms.iter().map(|term| to_float(dtype, term.bits));
    // Counts are halved until they add up to at most 1, or to a half if an f32 may round them.
    let mut scale = if divisor > 1 << 24 { 0.5 } else { 1.0 };
    for _ in (0..64).take_while(|power| 1 << power < divisor) {
        scale /= 2.0;
    }
    // That must change no bit of a mean whose terms are far from both ends of the range, so it is made without.
    if floats.clone().all(|value| value == 0.0 || (1e-15..1e15).contains(&value.abs())) {
        scale = 1.0;
    }
    match (op, dtype) {
        (Op::Broadcast(root), _) => terms[root.0 as usize].bits,
        (Op::Gather, _) => terms.iter().fold(0, |bits, term| bits | term.bits),
        _ if divisor == 0 => 0,
        (_, DType::I32 | DType::I64) => integer(dtype, op, &terms, divisor) as u64,
        (Op::Min | Op::Max, _) if floats.clone().any(f64::is_nan) => from_float(dtype, f64::NAN),
        (Op::Min, _) => from_float(dtype, floats.min_by(f64::total_cmp).unwrap()),
        (Op::Max, _) => from_float(dtype, floats.max_by(f64::total_cmp).unwrap()),
        (Op::Sum, DType::F64) => from_float(dtype, sum(tree, f64::from_bits)),
        (Op::Sum, _) => from_float(dtype, sum(tree, |bits| to_float(dtype, bits) as f32).into()),
        (_, DType::F64) => from_float(dtype, mean(tree, f64::from_bits, |count| count as f64 * scale, divisor)),
        (Op::RoundedMean | Op::RoundedSampleMean, DType::Bf16) => {
            from_float(dtype, rounded_mean(tree, scale as f32 / 2.0, divisor).into())
        }
        _ => {
            let count = |count| count as f32 * scale as f32;
            from_float(dtype, mean(tree, |bits| to_float(dtype, bits) as f32, count, divisor).into())
        }
    }
}

fn integer(dtype: DType, op: Op, terms: &[Term], divisor: u64) -> i128 {
    let value =
        |term: &Term| if dtype == DType::I32 { i128::from(term.bits as i32) } else { (term.bits as i64).into() };
    let values = terms.iter().map(|term| value(term) * i128::from(term.weight));
    match op {
        Op::Min => values.min().unwrap(),
        Op::Max => values.max().unwrap(),
        _ => values.sum::<i128>().div_euclid(divisor.into()),
    }
}

fn mean<F>(tree: &Tree, value: impl Fn(u64) -> F, count: impl Fn(u64) -> F, divisor: u64) -> F
where
    F: Add<Output = F> + Mul<Output = F> + Div<Output = F>,
{
    let host = |index: usize| {
        tree.terms[index]
            .iter()
            .filter(|term| term.weight > 0)
            .map(|term| value(term.bits) * count(term.weight))
            .reduce(F::add)
    };
    tree.order.fold(&host, &|sums| sums.into_iter().flatten().reduce(F::add)).unwrap() / count(divisor)
}

/// Every sum that a host passes on is rounded to bfloat16, and so is not the last.
fn rounded_mean(tree: &Tree, scale: f32, divisor: u64) -> f32 {
    let term = |term: &Term| bf16::from_bits(term.bits as u16).to_f32() * (term.weight as f32 * scale);
    let host = |index: usize| tree.terms[index].iter().filter(|term| term.weight > 0).map(term).reduce(f32::add);
    let round = |sum: f32| bf16::from_f32(sum).to_f32();
    let circle = |sums: Vec<Option<f32>>| sums.into_iter().flatten().map(round).reduce(f32::add);
    let sum = tree.order.without_circles_of_one().fold(&host, &circle).unwrap();
    let (mean, most) = (sum / (divisor as f32 * scale), bf16::MAX.to_f32());
    if sum.is_finite() { mean.clamp(-most, most) } else { mean }
}

/// Each host, each circle and the whole job add their terms as they are. If that is not finite, a second sum stands in for
/// it, of terms that are divided by 2^20.
fn sum<F>(tree: &Tree, value: impl Fn(u64) -> F) -> F
where
    F: Add<Output = F> + Mul<Output = F> + Div<Output = F> + From<f32> + Into<f64> + Copy,
{
    let scale = F::from(1_048_576.0);
    let add = |terms: Vec<(F, F)>| {
        let (plain, scaled) = terms.into_iter().reduce(|left, right| (left.0 + right.0, left.1 + right.1)).unwrap();
        (plain, if plain.into().is_finite() { plain / scale } else { scaled })
    };
    let host =
        |index: usize| add(tree.terms[index].iter().map(|term| (value(term.bits), value(term.bits) / scale)).collect());
    let (plain, scaled) = tree.order.fold(&host, &add);
    if plain.into().is_finite() { plain } else { scaled * scale }
}

fn to_float(dtype: DType, bits: u64) -> f64 {
    match dtype {
        DType::F16 => f16::from_bits(bits as u16).to_f64(),
        DType::Bf16 => bf16::from_bits(bits as u16).to_f64(),
        DType::F32 => f32::from_bits(bits as u32).into(),
        _ => f64::from_bits(bits),
    }
}

/// Unless `dtype` is f64, `value` is one that an f32 holds exactly.
fn from_float(dtype: DType, value: f64) -> u64 {
    match (dtype, value.is_nan()) {
        (DType::F16, true) => 0x7e00,
        (DType::Bf16, true) => 0x7fc0,
        (DType::F32, true) => 0x7fc0_0000,
        (_, true) => 0x7ff8 << 48,
        (DType::F16, _) => f16::from_f32(value as f32).to_bits().into(),
        (DType::Bf16, _) => bf16::from_f32(value as f32).to_bits().into(),
        (DType::F32, _) => (value as f32).to_bits().into(),
        _ => value.to_bits(),
    }
}
