//! What the user's loop does in one step, rightly or wrongly.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use instep_protocol::local::AttemptStart;
use instep_protocol::saved::part_hash;
use instep_protocol::tensor::{DType, Key, Op, Signature};
use instep_protocol::worker::LocalAttempt;
use instep_protocol::{Step, WorkerId, encode};

use crate::oracle::Pass;
use crate::world::{Pid, World};

/// Elements that make a tensor worth a round of its own, of two shards.
const BALLAST: u64 = 66_000;

/// The shape of a tensor that is worth a planned round of its own.
const PLANNED_SHAPE: [u64; 2] = [2, 9_000];

pub enum Move {
    Compute(Duration),
    /// Read the membership.
    Tie,
    Submit(Signature),
    Wait(Key),
    /// `advance` or `commit`, as the step has it.
    Finish,
    /// Go on with the loop without `commit`.
    Abandon,
    Abort,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    Shape,
    DType,
    Op,
    Name,
    Missing,
    Extra,
    Twice,
    Cycle,
}

impl Mistake {
    pub const ALL: [Self; 8] =
        [Self::Shape, Self::DType, Self::Op, Self::Name, Self::Missing, Self::Extra, Self::Twice, Self::Cycle];
}

fn signature(name: String, dtype: DType, op: Op, shape: &[u64]) -> Signature {
    Signature { name, dtype, op, shape: shape.into() }
}

/// All members have the same tensors, and in some steps all wait for the first before they submit the rest.
pub fn write(world: &mut World, step: Step, mistake: Option<Mistake>) -> VecDeque<Move> {
    if world.scenario.is_regular {
        return regular(world);
    }
    let (scenario, dice) = (&world.scenario, part_hash(step.0, b"script"));
    let kinds = [(DType::I64, Op::Sum), (DType::F32, Op::Mean), (DType::I64, Op::SampleMean), (DType::I64, Op::Max)];
    let additive_kinds =
        [(DType::I64, Op::Sum), (DType::F32, Op::SampleMean), (DType::I64, Op::Min), (DType::I64, Op::Max)];
    let kinds = if scenario.additive { additive_kinds } else { kinds };
    let (is_planned, shape) = (scenario.is_planned, if scenario.is_planned { PLANNED_SHAPE } else { [2, 3] });
    let tensor = |(index, (dtype, op))| signature(format!("t{index}"), dtype, op, &shape);
    let mut tensors: Vec<Signature> = (0..scenario.tensors).zip(kinds).map(tensor).collect();
    if scenario.renames {
        tensors.push(signature(format!("only in {step}"), DType::I64, Op::Sum, &[dice % 3]));
    }
    if scenario.ballast.is_some_and(|steps| dice % steps == 0) {
        tensors.push(signature("ballast".into(), DType::I64, Op::Sum, &[BALLAST]));
    }
    if is_planned && dice % 7 == 0 {
        // The others are summed ahead, in rounds that are then withdrawn.
        tensors.remove((dice / 7 % 4) as usize);
    }
    let mut pivot = (dice % if is_planned { 23 } else { 3 } == 0).then_some(0);
    match mistake {
        Some(Mistake::Shape) => tensors[0].shape.reverse(),
        Some(Mistake::DType) => tensors[0].dtype = DType::F32,
        Some(Mistake::Op) => tensors[0].op = Op::Max,
        Some(Mistake::Name) => tensors[0].name.push('x'),
        Some(Mistake::Missing) => drop(tensors.remove(0)),
        Some(Mistake::Extra) => tensors.push(signature("extra".into(), DType::I64, Op::Sum, &[])),
        Some(Mistake::Twice) => tensors.push(tensors[0].clone()),
        Some(Mistake::Cycle) => pivot = Some(tensors.len() - 1),
        None => {}
    }

    let compute = if world.is_steady && world.scenario.additive {
        world.scenario.compute.mul_f64(0.98 + 0.04 * world.rng.f64())
    } else {
        world.about(world.scenario.compute)
    };
    let mut script = VecDeque::from([Move::Compute(compute / 2)]);
    if world.one_in(6) {
        script.push_back(Move::Tie);
    }
    if let Some(first) = pivot.filter(|_| !tensors.is_empty()).map(|pivot| tensors.remove(pivot)) {
        let key = first.key();
        script.extend([Move::Submit(first), Move::Wait(key)]);
    }
    world.rng.shuffle(&mut tensors);
    let last_look = tensors
        .first()
        .filter(|_| world.one_in(if is_planned { 100 } else { 8 }))
        .map(|tensor| Move::Wait(tensor.key()));
    if is_planned {
        // Mostly in the plan's order.
        if !world.one_in(4) {
            tensors.sort_by_key(Signature::key);
        }
        script.extend(tensors.into_iter().flat_map(|tensor| [Move::Compute(compute / 8), Move::Submit(tensor)]));
    } else {
        let late = tensors.split_off(tensors.len() / 2);
        script.extend(tensors.into_iter().map(Move::Submit));
        script.push_back(Move::Compute(compute / 2));
        script.extend(late.into_iter().map(Move::Submit));
    }
    script.extend(last_look.into_iter().chain([Move::Finish]));
    script
}

/// In an additive job, compute takes a time that follows the worker's samples and its machine's speed.
pub fn follow_speed(script: &mut VecDeque<Move>, world: &World, worker: WorkerId, attempt: &LocalAttempt<Bytes>) {
    let start = attempt.start();
    let even_shares =
        (attempt.pass().len() * attempt.members().len() as u64) as f64 / start.total_samples.max(1) as f64;
    let slowdown = world.scenario.speeds.slowdown(world.homes[worker.host.boot as Pid], world.now);
    for next in script.iter_mut().filter(|_| world.scenario.additive) {
        if let Move::Compute(time) = next {
            *time = time.mul_f64(even_shares.min(2.0) * slowdown);
        }
    }
}

/// A round of 256 KiB shortly before the end of the compute, which varies by 2%, and the last round of as much.
fn regular(world: &mut World) -> VecDeque<Move> {
    const BEFORE_END: Duration = Duration::from_millis(50);
    let compute = world.scenario.compute.mul_f64(0.98 + 0.04 * world.rng.f64());
    let op = if world.scenario.additive { Op::SampleMean } else { Op::Mean };
    let submit = |name: &str| Move::Submit(signature(name.into(), DType::F32, op, &[64 << 10]));
    [Move::Compute(compute - BEFORE_END), submit("early"), Move::Compute(BEFORE_END), submit("last"), Move::Finish]
        .into()
}

/// In every other step, most workers set a weight. It is drawn without the world's generator, so it moves no fault.
pub fn weight(worker: Pid, start: &AttemptStart) -> Option<u64> {
    let dice = part_hash(worker as u64, &start.attempt.hash.to_le_bytes());
    let weights = [None, Some(0), Some(dice >> 60), Some(dice >> 54), Some(dice >> 48)];
    weights[(dice % 5) as usize].filter(|_| start.step.0.is_multiple_of(2))
}

/// In an additive job, a mean is NaN in every pass of weight zero, which must stay unread, and in a few others.
pub fn is_nan(worker: Pid, pass: &Pass, signature: &Signature) -> bool {
    let dice = part_hash(worker as u64, &encode(&(pass.step, &pass.samples)));
    signature.op == Op::SampleMean && (pass.weight == 0 || dice.is_multiple_of(61))
}

/// What a faulty device computes. Its floats are NaN.
pub fn faulty_gradient(signature: &Signature) -> Bytes {
    vec![0xff; signature.bytes() as usize].into()
}

/// Fresh numbers every time, so that a contribution from any other turn shows in the sum.
pub fn gradient(world: &mut World, signature: &Signature) -> Bytes {
    let mut bytes = Vec::with_capacity(signature.bytes() as usize);
    while bytes.len() < signature.bytes() as usize {
        match signature.dtype {
            DType::F32 => bytes.extend(world.rng.f32().to_le_bytes()),
            _ => bytes.extend(world.rng.i64(-(1 << 40)..1 << 40).to_le_bytes()),
        }
    }
    bytes.into()
}
