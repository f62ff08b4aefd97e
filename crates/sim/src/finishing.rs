//! How the workers of one run end their steps, and how slow saving is.
//!
//! All of it is drawn from a generator of its own. So in the runs whose workers only call `commit`, a seed gives the
//! same cluster and the same faults whatever is changed here.

use std::time::Duration;

use fastrand::Rng;
use instep_protocol::local::Finish;

use crate::scenario::pick;
use crate::world::{Pid, ms};

/// Which workers call `advance`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Advancing {
    None,
    All,
    /// Each worker always does the same.
    SomeWorkers,
    /// Each worker decides anew in every step, and calls `commit` in one of so many.
    SomeSteps(u32),
}

#[derive(Clone, Debug)]
pub struct Finishing {
    advancing: Advancing,
    /// A worker calls `flush` after one step in so many.
    pub flush_one_in: Option<u32>,
    /// One in so many of the shards that are passed on to a listening host is dropped.
    drop_one_in: Option<u32>,
    /// What a write usually takes on top of the network's latency.
    store_delay: Duration,
    pub disk_delay: Duration,
    rng: Rng,
}

impl Finishing {
    /// Some workers at least call `advance`, and a snapshot takes longer than most steps.
    pub fn let_steps_overtake(&mut self) {
        if matches!(self.advancing, Advancing::None | Advancing::SomeWorkers) {
            self.advancing = Advancing::All;
        }
        self.store_delay = ms(pick(&mut self.rng, &[60, 200]));
        self.disk_delay = self.disk_delay.max(ms(60));
    }

    /// Some workers at least call `advance`, since a step that ends with `commit` is always logged.
    pub fn let_steps_go_unlogged(&mut self) {
        if self.advancing == Advancing::None {
            self.advancing = Advancing::All;
        }
    }

    pub fn draw(seed: u64) -> Self {
        let mut rng = Rng::with_seed(!seed);
        let mixed = pick(&mut rng, &[Advancing::SomeWorkers, Advancing::SomeSteps(2), Advancing::SomeSteps(12)]);
        let advancing = pick(&mut rng, &[Advancing::None, Advancing::All, Advancing::All, mixed]);
        let is_quick = advancing == Advancing::None;
        Self {
            advancing,
            flush_one_in: pick(&mut rng, &[None, None, Some(3), Some(30)]),
            drop_one_in: pick(&mut rng, &[None, None, Some(4), Some(40)]),
            store_delay: ms(if is_quick { 0 } else { pick(&mut rng, &[0, 30, 30, 150]) }),
            disk_delay: ms(if is_quick { 0 } else { pick(&mut rng, &[0, 0, 20, 100]) }),
            rng,
        }
    }

    /// Every worker ends every step alike. Nothing is dropped, and nobody flushes.
    pub fn fixed(finish: Finish, store_delay: Duration, disk_delay: Duration, seed: u64) -> Self {
        let advancing = if finish == Finish::Advance { Advancing::All } else { Advancing::None };
        Self { advancing, flush_one_in: None, drop_one_in: None, store_delay, disk_delay, rng: Rng::with_seed(!seed) }
    }

    /// The same, but every fourth worker calls `commit` and the others `advance`.
    pub fn mixed(self) -> Self {
        Self { advancing: Advancing::SomeWorkers, ..self }
    }

    /// The same, but each worker ends one step in so many with `commit`, and the others with `advance`.
    pub fn committing_one_in(self, steps: u32) -> Self {
        Self { advancing: Advancing::SomeSteps(steps), ..self }
    }

    pub fn dropping_one_in(self, drop_one_in: Option<u32>) -> Self {
        Self { drop_one_in, ..self }
    }

    /// How this worker ends its next step.
    pub fn next_finish(&mut self, worker: Pid) -> Finish {
        let advances = match self.advancing {
            Advancing::None => false,
            Advancing::All => true,
            Advancing::SomeWorkers => worker % 4 != 1,
            Advancing::SomeSteps(one_in) => self.rng.u32(..one_in) > 0,
        };
        if advances { Finish::Advance } else { Finish::Commit }
    }

    pub fn flushes_now(&mut self) -> bool {
        self.flush_one_in.is_some_and(|one_in| self.rng.u32(..one_in) == 0)
    }

    /// How long a shard that is passed on takes to arrive, if it does.
    pub fn passing_time(&mut self, latency: Duration) -> Option<Duration> {
        let is_dropped = self.drop_one_in.is_some_and(|one_in| self.rng.u32(..one_in) == 0);
        (!is_dropped).then(|| self.about(2 * latency))
    }

    pub fn store_write_time(&mut self) -> Duration {
        self.about(self.store_delay)
    }

    pub fn disk_write_time(&mut self) -> Duration {
        self.about(self.disk_delay)
    }

    /// Like [`crate::world::World::about`].
    fn about(&mut self, typical: Duration) -> Duration {
        let tail = if self.rng.u32(..50) == 0 { typical * 6 } else { typical };
        typical / 2 + Duration::from_micros(self.rng.u64(..=tail.as_micros() as u64))
    }
}
