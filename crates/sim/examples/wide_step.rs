//! Times the calm steps of a wide fleet on noisy machines: `cargo run --profile sim -p instep-sim --example wide_step`.
//! See journal/wide-step.md.

use clap::Parser;
use instep_protocol::delegation::Grouping;
use instep_protocol::local::Finish;
use instep_sim::script::{Setup, measured_theft, ms};

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 252)]
    hosts: usize,
    /// The machines are those between these quantiles of the measured ones, by their noise.
    #[arg(long, num_args = 2, default_values_t = [0.0, 1.0])]
    quantiles: Vec<f64>,
    /// What a host's line carries, in both directions together.
    #[arg(long, default_value_t = 200)]
    mb_s: u64,
    #[arg(long, default_value_t = 100)]
    steps: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() {
    let Args { hosts, quantiles, mb_s, steps, seed } = Args::parse();
    let fleet =
        Setup { hosts, store: true, finish: Finish::Advance, grouping: Grouping::default(), ..Setup::default() };
    Setup { compute: ms(300), steady: true, is_regular: true, timings: 1, ..fleet }.play(|job| {
        let quantile = |nth| quantiles[0] + (quantiles[1] - quantiles[0]) * (nth as f64 + 0.5) / hosts as f64;
        let mut stolen = Vec::from_iter((0..hosts).map(quantile).map(measured_theft));
        fastrand::Rng::with_seed(seed).shuffle(&mut stolen);
        if let Ok(seats) = std::env::var("X_QUIET") {
            let seats: usize = seats.parse().unwrap();
            let order = job.hosts_by_slot();
            let mut sorted = stolen.clone();
            sorted.sort_by(f64::total_cmp);
            let mut slots = Vec::from_iter(0..hosts);
            slots.sort_by_key(|slot| (slot % 6 >= seats || *slot >= hosts / 6 * 6, slot / 6 % 6 >= 1, slot % 6 >= 1));
            let mut rest = sorted.split_off(hosts / 6 * seats);
            fastrand::Rng::with_seed(seed).shuffle(&mut rest);
            slots.into_iter().zip(sorted.into_iter().chain(rest)).for_each(|(slot, it)| stolen[order[slot]] = it);
        }
        (0..hosts).for_each(|host| _ = job.throttle_host(host, mb_s * 1_000_000));
        job.steal_time(&stolen, seed);
        job.run_steps(6);
        let mut time_step = || {
            let (began, agreed) = (job.now(), job.ledger().agreed);
            job.run_until("a step is agreed", |job| job.ledger().agreed > agreed);
            (job.now() - began).as_millis()
        };
        time_step();
        let mut times = Vec::from_iter((0..steps).map(|_| time_step()));
        times.sort_unstable();
        let (mean, members) = (times.iter().sum::<u128>() / steps as u128, job.ledger().membership.len());
        println!("a step takes {} ms in the median and {mean} on average, with {members} members", times[steps / 2]);
    });
}
