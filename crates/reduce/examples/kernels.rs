//! Times the kernels on one core: `cargo run --release -p instep-reduce --example kernels`.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use instep_protocol::grid::{Grid, Shape};
use instep_protocol::tensor::{DType, Op, Signature};
use instep_protocol::{AttemptId, Rank};
use instep_reduce::{Action, Contributor, Exchange, Layout, SHARD_BYTES, Team, Tuning, sum_local};

/// Inputs are taken in turn from this much memory, so that they come from RAM and not from a cache.
const POOL_BYTES: usize = 256 << 20;
const REPEATS: usize = 61;
const STRIPE_BYTES: u64 = 256 << 10;

fn main() {
    println!("type op          workers tensors    bytes  sum_local ms  GB/s read  finish ms");
    for dtype in DType::ALL {
        let pool = pool(dtype);
        for op in [Op::Sum, Op::Mean, Op::SampleMean, Op::Min, Op::Max, Op::Broadcast(Rank(0))] {
            measure(&pool, dtype, op, 6, 1, STRIPE_BYTES);
        }
    }
    let pool = pool(DType::F32);
    for (workers, tensors, bytes) in [(16, 400, SHARD_BYTES), (16, 400, 400 * 64), (1, 1, SHARD_BYTES)] {
        measure(&pool, DType::F32, Op::Mean, workers, tensors, bytes);
    }
}

/// Random numbers of both signs, whose sums fit their type.
fn pool(dtype: DType) -> Vec<u8> {
    let mut random = fastrand::Rng::with_seed(1);
    let mut element = || match dtype {
        DType::F16 => u64::from(half::f16::from_f32(random.f32() - 0.5).to_bits()),
        DType::Bf16 => half::bf16::from_f32(random.f32() - 0.5).to_bits().into(),
        DType::F32 => (random.f32() - 0.5).to_bits().into(),
        DType::F64 => (random.f64() - 0.5).to_bits(),
        DType::I32 | DType::I64 => random.i64(-1 << 20..1 << 20).cast_unsigned(),
    };
    let mebibyte = (0..(1 << 20) / dtype.size()).flat_map(|_| element().to_le_bytes().into_iter().take(dtype.size()));
    Vec::from_iter(mebibyte).repeat(POOL_BYTES >> 20)
}

fn measure(pool: &[u8], dtype: DType, op: Op, workers: usize, tensors: usize, bytes: u64) {
    let shape = [bytes / tensors as u64 / 16 * 16 / dtype.size() as u64].into_iter().collect();
    let signature = Arc::new(Signature { name: String::new(), dtype, op, shape });
    let layout = Arc::new(Layout::new(vec![signature; tensors]));
    let members: Vec<_> = (0..workers as u32).map(|rank| Contributor { rank: Rank(rank), weight: 8.into() }).collect();
    let (attempt, count) = (AttemptId::default(), workers as u64);
    let grid = Arc::new(Grid::new(vec![vec![0]], Shape::default()));
    let team =
        Team { grid, attempt, hosts: 1, me: 0, members: count, total_weight: 8 * count, tuning: Tuning::default() };
    let (mut sums, mut finishes) = (Vec::new(), Vec::new());
    // Not a whole number of pages apart, as workers' tensors are not.
    for inputs in pool.chunks_exact(workers * (bytes as usize + 320)).cycle().take(REPEATS) {
        let source = |who, tensor| &inputs[who * (bytes as usize + 320) + layout.offset(tensor) as usize..];
        let mut exchange = Exchange::new(team.clone());
        exchange.handle_round(0, layout.clone());
        while let Some(action) = exchange.poll() {
            match action {
                Action::SumLocal { round, shard, range, totals } => {
                    exchange.handle_local(
                        round,
                        shard,
                        timed(&mut sums, || sum_local(&layout, range, &members, totals, source)),
                    );
                }
                Action::Compute(task) => exchange.handle_done(timed(&mut finishes, || task.run())),
                other => drop(black_box(other)),
            }
        }
    }
    let (sum, finish) = (median(sums), median(finishes));
    let (name, op, rate) = (dtype.name(), op.to_string(), (count * bytes) as f64 / sum / 1e6);
    println!("{name:4} {op:11} {workers:7} {tensors:7} {bytes:8} {sum:13.3} {rate:10.1} {finish:10.3}");
}

fn timed<T>(milliseconds: &mut Vec<f64>, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let outcome = work();
    milliseconds.push(start.elapsed().as_secs_f64() * 1e3);
    outcome
}

fn median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}
