//! When each tensor falls due, and the sleep that stands in for computing it.

use std::io;
use std::ops::Range;
use std::thread::sleep;
use std::time::{Duration, Instant};

use instep_check::digest::{GOLDEN, mix};
use instep_check::recipe::{self, Model};
use instep_workload::{Order, Workload};

use crate::{Control, run_queue};

/// Tensors that fall due within this of each other are submitted in one waking, when the last of them is due.
const WAKING_S: f64 = 0.005;
const NEARBY: usize = 16;
/// How long a stand-in that is stalled, or asleep for long, takes to notice a new order.
const POLL: Duration = Duration::from_millis(10);
const LONGEST_SLEEP: Duration = Duration::from_millis(250);

/// How long `apply` sleeps before its work, out of the forward pass. Hundreds of stand-ins that are woken together
/// queue for a few cores, and the last would start their clocks late, as workers with cores of their own would not.
pub fn give_way(workload: &Workload, random: u64) -> Duration {
    let most_s = if workload.step.compute_ms < 30.0 { 0.0 } else { (workload.step.compute_ms / 1e4).min(0.03) };
    Duration::from_secs_f64(most_s * (0.2 + 0.8 * unit(random)))
}

fn unit(random: u64) -> f64 {
    (random >> 11) as f64 / (1u64 << 53) as f64
}

/// One worker's plan for a step.
pub struct Schedule<'a> {
    workload: &'a Workload,
    model: &'a Model,
    /// Makes this worker's draws its own.
    key: u64,
    starting_share: f64,
    pin_last_two: bool,
    /// The tensors to submit, in order.
    pub tensors: Vec<usize>,
    /// Seconds of compute, at normal speed.
    pub compute_s: f64,
}

impl<'a> Schedule<'a> {
    pub fn new(workload: &'a Workload, model: &'a Model, label: &str) -> Self {
        Self {
            workload,
            model,
            key: recipe::gradient(label, &[], workload.seed),
            starting_share: workload.starting_share(),
            pin_last_two: crate::waits_every_step(workload),
            tensors: Vec::new(),
            compute_s: 0.0,
        }
    }

    pub fn draw(&mut self, step: u64, samples: u64) {
        let mut counter = mix(self.key ^ step);
        let mut random = || {
            counter = counter.wrapping_add(GOLDEN);
            mix(counter)
        };
        let pace = &self.workload.step;
        let jitter = 1.0 + pace.jitter * (2.0 * unit(random()) - 1.0);
        self.compute_s = pace.compute_ms / 1e3 * jitter * samples as f64 / self.starting_share;

        self.tensors.clear();
        self.tensors.extend((0..self.model.tensors.len()).rev().filter(|&tensor| !self.model.skips(step, tensor)));
        let free = self.tensors.len().saturating_sub(if self.pin_last_two { 2 } else { 0 });
        let window = match pace.order {
            Order::Backward => return,
            Order::Nearby => NEARBY,
            Order::Shuffled => free.max(1),
        };
        for window in self.tensors[..free].chunks_mut(window) {
            for last in (1..window.len()).rev() {
                window.swap(last, (((random() >> 32) * (last as u64 + 1)) >> 32) as usize);
            }
        }
    }

    /// Each waking's time into the compute, and its places in `tensors`. The last is at the end of the compute.
    pub fn wakings(&self) -> Vec<(f64, Range<usize>)> {
        let mut wakings = Vec::new();
        let (mut first, mut first_due_s, mut last_due_s, mut done) = (0, 0.0, 0.0, 0);
        if self.compute_s > WAKING_S {
            let total: usize = self.tensors.iter().map(|&tensor| self.model.bytes(tensor)).sum();
            for (place, &tensor) in self.tensors.iter().enumerate() {
                done += self.model.bytes(tensor);
                let due_s = self.compute_s * (1.0 + 2.0 * done as f64 / total as f64) / 3.0;
                if place > 0 && due_s > first_due_s + WAKING_S {
                    wakings.push((last_due_s, first..place));
                    first = place;
                }
                if first == place {
                    first_due_s = due_s;
                }
                last_due_s = due_s;
            }
        }
        wakings.push((self.compute_s, first..self.tensors.len()));
        wakings
    }
}

/// What the next step's clock needs to know of an `apply`.
#[derive(Clone, Copy)]
pub struct ApplyTime {
    took: Duration,
    /// The thread's total wait for a core when the `apply` ended.
    queued: Duration,
}

impl ApplyTime {
    pub fn since(start: Instant) -> Self {
        let queued = run_queue::total_wait();
        Self { took: start.elapsed(), queued }
    }
}

/// Measures a step's compute, which runs slower or not at all when the drill says so.
pub struct Clock<'a> {
    control: &'a Control,
    /// At `mark`, this much compute was done, and from then on it took `factor` times as long.
    mark: Instant,
    done_s: f64,
    factor: f64,
}

impl<'a> Clock<'a> {
    /// Compute includes the `apply` that led to this step, but none of the time that the runtime has taken since.
    pub fn start(control: &'a Control, factor: f64, apply: Option<ApplyTime>) -> Self {
        // The mark comes first, so that no wait for a core can fall between the two readings and be missed.
        let mark = Instant::now();
        let done = apply.map_or(Duration::ZERO, |it| it.took + run_queue::total_wait().saturating_sub(it.queued));
        Self { control, mark, done_s: done.as_secs_f64() / factor, factor }
    }

    /// Makes calls to the runtime. The time that they take is not compute, except for any wait for a core.
    pub fn stop_for<T>(&mut self, calls: impl FnOnce() -> T) -> T {
        let queued_before = run_queue::total_wait();
        let stopped = Instant::now();
        let outcome = calls();
        let took = stopped.elapsed();
        self.mark += took.saturating_sub(run_queue::total_wait().saturating_sub(queued_before));
        outcome
    }

    /// How much compute was done at its last reading.
    pub fn done_s(&self) -> f64 {
        self.done_s
    }

    /// The processes of a group wait for the slowest `apply`, so that one's time counts as compute for all.
    pub fn catch_up(&mut self, done_s: f64) {
        self.done_s = self.done_s.max(done_s);
    }

    pub fn sleep_until(&mut self, due_s: f64) -> io::Result<()> {
        loop {
            let orders = self.control.read()?;
            let now = Instant::now();
            self.done_s += (now - self.mark).as_secs_f64() / self.factor;
            (self.mark, self.factor) = (now, if orders.stalled { f64::INFINITY } else { orders.factor });
            let left_s = (due_s - self.done_s) * orders.factor;
            if orders.stalled {
                sleep(POLL);
            } else if left_s > LONGEST_SLEEP.as_secs_f64() {
                sleep(LONGEST_SLEEP);
            } else {
                sleep(Duration::from_secs_f64(left_s.max(0.0)));
                return Ok(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn workload(overrides: &[&str]) -> (Workload, Model) {
        let overrides: Vec<_> = overrides.iter().map(|text| text.to_string()).collect();
        let workload = Workload::parse(include_str!("../../../workloads/lumenfold.toml"), &overrides).unwrap();
        let model = Model::of(&workload);
        (workload, model)
    }

    #[test]
    fn no_tensor_is_early_or_more_than_one_waking_late() {
        let (workload, model) = workload(&["step.order=shuffled", "step.skip=0.1"]);
        let mut schedule = Schedule::new(&workload, &model, "a");
        schedule.draw(7, 8);
        assert!((0.294..=0.306).contains(&schedule.compute_s) && (330..390).contains(&schedule.tensors.len()));
        let total: usize = schedule.tensors.iter().map(|&tensor| model.bytes(tensor)).sum();
        let mut done = 0;
        for (at_s, places) in schedule.wakings() {
            for &tensor in &schedule.tensors[places] {
                done += model.bytes(tensor);
                let due_s = schedule.compute_s / 3.0 + schedule.compute_s * 2.0 / 3.0 * done as f64 / total as f64;
                assert!((due_s - 1e-9..=due_s + WAKING_S + 1e-9).contains(&at_s));
            }
        }
        assert_eq!(done, total);
    }

    #[test]
    fn workers_skip_the_same_tensors_in_orders_of_their_own() {
        let (workload, model) = workload(&["step.skip=0.05"]);
        let [one, mut two, mut later] = [("a", 1), ("b", 1), ("a", 2)].map(|(label, step)| {
            let mut schedule = Schedule::new(&workload, &model, label);
            schedule.draw(step, 8);
            schedule.tensors
        });
        assert_ne!(one, two);
        let mut sorted = one.clone();
        for order in [&mut sorted, &mut two, &mut later] {
            order.chunks_mut(NEARBY).for_each(<[_]>::sort);
        }
        assert_eq!(sorted, two);
        assert_ne!(sorted, later);
    }

    #[test]
    fn apply_counts_as_compute_and_time_in_the_runtime_does_not() {
        let folder = tempfile::tempdir().unwrap();
        let control = Control::open(&folder.path().join("control")).unwrap();
        let (began, queued) = (Instant::now(), run_queue::total_wait());
        let mut clock = Clock::start(&control, 1.0, Some(ApplyTime { took: Duration::from_secs(3600), queued }));
        clock.stop_for(|| sleep(Duration::from_millis(30)));
        let credited = run_queue::total_wait() - queued;
        clock.sleep_until(3600.03).unwrap();
        assert!(began.elapsed() + credited >= Duration::from_millis(55));
    }

    #[test]
    fn with_a_global_batch_compute_follows_the_share() {
        let (mut workload, model) = workload(&["step.jitter=0"]);
        (workload.step.samples_per_worker, workload.step.global_batch) = (None, Some(4096));
        let mut schedule = Schedule::new(&workload, &model, "a");
        schedule.draw(1, 16);
        assert_eq!(schedule.compute_s, 0.6);
    }
}
