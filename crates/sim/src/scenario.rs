//! The shape of one run, drawn from its seed.

use std::time::Duration;

use clap::ValueEnum;
use fastrand::Rng;
use instep_protocol::Step;
use instep_protocol::coordinator::SaveMode;
use instep_protocol::cursor::Pace;
use instep_protocol::delegation::Grouping;
use instep_protocol::kept::KeepPolicy;
use instep_protocol::membership::Limits;
use instep_reduce::{Striping, Tuning};

use crate::nemesis::Fault;
use crate::speeds::Speeds;
use crate::world::ms;

/// The longest fault of all. It outlasts every timeout in the protocol.
pub const MINUTES: Duration = ms(180_000);

/// A kind of run that a plain sweep has only now and then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Rarity {
    /// A state of 3 to 16 GB. Otherwise 1 run in 500.
    HugeState,
    /// Faults that last for minutes. Otherwise 1 run in 40.
    LongFaults,
    /// Thousands of steps of 1 ms. Otherwise 1 run in 100. Such a run has neither of the above.
    ManySteps,
    /// More disks may be lost than the copies allow for. Otherwise 1 run in 4.
    Reckless,
    /// Learners join from the members' memory. Otherwise 1 run in 3.
    FrozenStates,
    /// A store or one machine, and coordinators with `--save snapshots`. Otherwise no run.
    Snapshots,
    /// The same in a fleet without a store. Otherwise no run.
    DiskSnapshots,
    /// A store, and coordinators with `--save-every`, of which some are started without it. Otherwise no run.
    SaveEvery,
    /// Coordinators with `--keep-every`. Otherwise no run.
    Kept,
    /// The same with a slow store or one machine's slow disk, so that later steps overtake a kept one. Otherwise no run.
    Overtaking,
    /// Four to nine machines, which reach the leader through delegates. Otherwise 1 run in 6.
    Delegates,
    /// Twelve to sixteen machines of one worker, so that a job with a store defers its audit. Otherwise no run.
    Wide,
    /// Large tensors come one by one and few steps wait, so plans have several rounds, which are summed ahead. Otherwise no run.
    Planned,
    /// The loop has a last step, so that faults also strike a job that has finished. Otherwise 1 run in 8.
    Ending,
    /// A global batch of up to 40 samples or micro-batches, whose workers add up their passes. Otherwise 1 run in 12, with a small batch.
    Additive,
    /// An operator keeps steps, stops and resumes the job, and requires versions, during the faults. Otherwise no run.
    Steered,
    /// Half of the machines start a required version that goes wrong in its trial. Otherwise no run.
    BadVersion,
}

/// The kinds of fault, and of run, that a sweep has.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Mix {
    /// Each run has some of all kinds.
    Full,
    /// The same, without a second ledger, a stray run, a rollback of the store or a change of the store.
    Everyday,
    /// Every run has exactly these, which aims a sweep at one rule.
    Only(Vec<Fault>),
    /// The faults of the other mix, in runs that all have these rarities.
    Always(Vec<Rarity>, Box<Mix>),
}

impl Mix {
    /// Leaves a scenario with this mix's faults.
    pub(crate) fn apply(&self, scenario: &mut Scenario) {
        match self {
            Self::Full => {}
            Self::Everyday => scenario.faults.retain(|fault| fault.is_everyday()),
            Self::Only(faults) => scenario.faults.clone_from(faults),
            Self::Always(_, mix) => mix.apply(scenario),
        }
    }

    /// Whether every run has this rarity.
    pub(crate) fn always_has(&self, rarity: Rarity) -> bool {
        matches!(self, Self::Always(rarities, mix) if rarities.contains(&rarity) || mix.always_has(rarity))
    }

    /// The options that select it on the command line, each followed by a space.
    pub(crate) fn options(&self) -> String {
        match self {
            Self::Full => String::new(),
            Self::Everyday => "--everyday ".into(),
            Self::Only(faults) => {
                let names: Vec<String> = faults.iter().map(|fault| format!("{fault:?}")).collect();
                format!("--faults {} ", names.join(","))
            }
            Self::Always(rarities, mix) => {
                let values = rarities.iter().filter_map(Rarity::to_possible_value);
                let names: Vec<String> = values.map(|value| value.get_name().into()).collect();
                format!("{}--always {} ", mix.options(), names.join(","))
            }
        }
    }
}

#[derive(Clone, Debug)]
pub struct Scenario {
    /// How many workers each machine runs.
    pub crews: Vec<u32>,
    pub coordinators: usize,
    pub shared_ledger: bool,
    /// One machine, whose agent has the coordinator in its own process.
    pub embedded: bool,
    /// The job is created with a store.
    pub store: bool,
    pub save: SaveMode,
    /// One in four starts of a coordinator has the default in place of `save`.
    pub forgets_save_flag: bool,
    pub keep: Option<KeepPolicy>,
    /// Without the flags, only the job remembers that policy.
    pub has_keep_flags: bool,
    pub takeover_wait: Duration,
    /// Some workers' `apply` gets one word wrong when it replays a step.
    pub faulty_replays: bool,
    /// Some workers are on accelerators: they get previews, and report a snapshot's slices up to several steps later.
    pub devices: bool,
    /// After each step the loop changes the state for a while, as to evaluate averaged weights, and then puts it back.
    pub borrows: bool,
    pub copies: u32,
    pub limits: Limits,
    pub pace: Pace,
    /// Every tensor adds up over samples, and the workers say so as they join.
    pub additive: bool,
    /// One worker in so many doesn't say so.
    pub plain_one_in: Option<usize>,
    pub until: Option<Step>,
    /// The program has two loops, and the first ends at this step.
    pub first_loop: Option<Step>,

    pub compute: Duration,
    pub speeds: Speeds,
    pub latency: Duration,
    pub tuning: Tuning,
    pub lanes: u16,
    /// Machines are dealt out to so many zones in turn.
    pub zones: usize,
    pub grouping: Grouping,
    pub tensors: u32,
    /// One tensor has another name in every step.
    pub renames: bool,
    /// One tensor is large enough to be worth a round of its own, of two shards. It is in one step of so many.
    pub ballast: Option<u64>,
    /// See [`Rarity::Planned`].
    pub is_planned: bool,
    /// See [`crate::script::Setup::is_regular`].
    pub is_regular: bool,
    /// Learners join from the members' memory, as they would if steps were large.
    pub prefers_frozen_states: bool,
    /// The state's words, and how many bytes each is said to have. Large ones make several slices, and tiny ones make
    /// the log outgrow the state.
    pub words: u64,
    pub word_bytes: u64,

    /// Each run has only some kinds of fault, so that no kind is always drowned out by the others.
    pub faults: Vec<Fault>,
    pub fault_gap: Duration,
    /// Faults also come around votes, appends and snapshots.
    pub ambushes: bool,
    pub longest_fault: Duration,
    pub storm: Duration,
    /// Disks may be lost beyond what is survived.
    pub reckless: bool,
    /// See [`Rarity::Steered`].
    pub is_steered: bool,
}

impl Scenario {
    pub fn draw(rng: &mut Rng, mix: &Mix) -> Self {
        let mut one_in = |n: u32| rng.u32(..n) == 0;
        let (embedded, marathon, store, shared) = (one_in(12), one_in(100), one_in(2), one_in(2));
        let is_planned = mix.always_has(Rarity::Planned);
        let wants_slow_steps = is_planned || mix.always_has(Rarity::LongFaults) || mix.always_has(Rarity::HugeState);
        let marathon = (marathon && !wants_slow_steps) || mix.always_has(Rarity::ManySteps);
        let long_faults = (one_in(40) || mix.always_has(Rarity::LongFaults)) && !marathon;
        let huge = (one_in(500) || mix.always_has(Rarity::HugeState)) && !marathon;
        let (renames, ballast, reckless, sliced) = (one_in(3), one_in(80), one_in(4), one_in(2));
        let reckless = reckless || mix.always_has(Rarity::Reckless);
        let (is_wide, has_delegates) = (mix.always_has(Rarity::Wide), mix.always_has(Rarity::Delegates));
        let on_disks = mix.always_has(Rarity::DiskSnapshots);
        let embedded = embedded && !is_wide && !has_delegates && !on_disks;
        let has_bad_version = mix.always_has(Rarity::BadVersion);
        let embedded = embedded && !has_bad_version;
        let machines = if is_wide {
            pick(rng, &[12, 14, 16])
        } else if has_delegates {
            pick(rng, &[4, 5, 7, 9])
        } else if has_bad_version {
            pick(rng, &[2, 3, 4, 5, 5])
        } else if embedded {
            1
        } else {
            pick(rng, &[1, 2, 2, 3, 3, 3, 4, 4, 5, 7])
        };
        let crews: Vec<u32> = (0..machines).map(|_| if is_wide { 1 } else { pick(rng, &[1, 1, 2, 2, 3]) }).collect();
        let workers: u32 = crews.iter().sum();
        let min_workers = if rng.u32(..4) == 0 { rng.u32(1..=workers) } else { 1 };
        let max_workers = if rng.u32(..6) == 0 { rng.u32(min_workers..=workers) } else { u32::MAX };
        let computes: &[u64] = if long_faults || huge { &[300] } else { &[15, 40, 40, 100, 100, 300] };
        // With 300 ms, the rare steps that take ten times as long would keep removing some of a dozen workers.
        let computes = if is_planned { &[140] } else { computes };
        let compute = if marathon { ms(1) } else { ms(pick(rng, computes)) };
        let overtakes = mix.always_has(Rarity::Overtaking);
        let storm = ms(if marathon || overtakes || has_bad_version {
            20_000
        } else if is_planned {
            12_000
        } else {
            pick(rng, &[3_000, 6_000, 12_000])
        });
        let steps = rng.u64(1..=(storm.as_millis() / (compute.as_millis() + 10)) as u64);
        let global_batch = (rng.u32(..3) == 0).then(|| rng.u64(1..=12));
        let is_always_additive = mix.always_has(Rarity::Additive);
        let micro_batch = (is_always_additive && rng.u32(..3) == 0).then_some(3);
        let global_batch =
            if is_always_additive { Some(rng.u64(1..=40) * micro_batch.unwrap_or(1)) } else { global_batch };
        let ending = if mix.always_has(Rarity::Ending) { 1 } else { rng.u32(..8) };
        let limit = (ending == 0).then(|| steps * global_batch.unwrap_or(workers.into()) + rng.u64(..3));
        let share = pick(rng, &[2, 3, 5, 8, 12]);
        let by_snapshots = mix.always_has(Rarity::Snapshots);
        let saves_every = mix.always_has(Rarity::SaveEvery);
        let intervals: &[u64] = if overtakes { &[3, 4, 6, 10] } else { &[1, 2, 3, 5, 10] };
        let shared_ledger = shared && !embedded;
        let additive = is_always_additive || matches!(global_batch, Some(8 | 10 | 12));
        Self {
            coordinators: if shared_ledger { pick(rng, &[1, 2, 2, 3]) } else { 1 },
            crews,
            shared_ledger,
            embedded,
            store: !on_disks && (store || saves_every || ((by_snapshots || overtakes) && !embedded)),
            save: if saves_every {
                SaveMode::Every(ms(pick(rng, &[100, 500, 1_000, 2_000, 5_000])))
            } else if by_snapshots || on_disks {
                SaveMode::Snapshots
            } else {
                SaveMode::Auto
            },
            forgets_save_flag: saves_every && rng.u32(..4) == 0,
            keep: (overtakes || mix.always_has(Rarity::Kept)).then(|| KeepPolicy {
                every: pick(rng, if marathon { &[200, 1_000] } else { intervals }),
                last: pick(rng, &[1, 2, 5, 100]),
            }),
            has_keep_flags: true,
            is_steered: mix.always_has(Rarity::Steered),
            takeover_wait: ms(pick(rng, &[1_500, 3_000, 10_000])),
            // In a marathon, steps are so short that a worker which follows the members doesn't hash at each.
            devices: steps.is_multiple_of(3),
            faulty_replays: !marathon && steps.is_multiple_of(2),
            borrows: !marathon && steps % 7 < 2,
            copies: pick(rng, &[1, 2, 2, 3, 3, 3]),
            limits: Limits { min_workers, max_workers },
            pace: Pace { global_batch, limit, micro_batch },
            additive,
            plain_one_in: steps.is_multiple_of(6).then_some(5),
            until: (ending == 1).then_some(Step(steps)),
            first_loop: (steps % 5 == 3).then_some(Step(steps / 2)),
            compute,
            speeds: if additive { Speeds::draw(rng, machines) } else { Speeds::default() },
            latency: Duration::from_micros(if marathon { 200 } else { pick(rng, &[200, 1_000, 4_000]) }),
            zones: if steps % 7 < 5 { 1 } else { steps as usize % 7 - 3 },
            grouping: match if has_delegates { 1 } else { steps % 4 } {
                1 => Grouping { from_hosts: 3, group_size: 3, relays_from: 2 },
                2 => Grouping { relays_from: 3, ..Grouping::default() },
                _ => Grouping::default(),
            },
            tuning: Tuning {
                direct_up_to: pick(rng, &[3, 48]),
                intake: pick(rng, &[16, 4096]),
                radix: 2,
                links: 1,
                window: rng.usize(1..4) * if is_planned { 4 } else { 1 },
            },
            lanes: if steps % 4 == 1 { 2 } else { 1 },
            tensors: rng.u32(1..=4).max(if is_planned { 4 } else { 1 }),
            renames: renames && !is_planned,
            is_planned,
            is_regular: false,
            ballast: (ballast && !marathon && !is_planned).then_some(5),
            prefers_frozen_states: steps % 3 == 1 || mix.always_has(Rarity::FrozenStates),
            words: rng.u64(1..=5),
            word_bytes: if huge {
                3 << 30
            } else if sliced {
                512 << 10
            } else {
                8
            },
            faults: Fault::ALL.into_iter().filter(|_| rng.u32(..share) == 0).collect(),
            // A job that is struck all the time seldom gets as far as overtaking a step.
            fault_gap: ms(pick(
                rng,
                if overtakes || is_planned || has_bad_version {
                    &[1_000, 2_000, 4_000]
                } else {
                    &[100, 300, 600, 1_000, 2_000]
                },
            )),
            ambushes: rng.bool() && !marathon,
            longest_fault: if long_faults { MINUTES } else { ms(pick(rng, &[300, 1_000, 1_000, 3_000, 12_000])) },
            storm,
            reckless,
        }
    }

    pub fn workers(&self) -> u32 {
        self.crews.iter().sum()
    }

    /// With several lanes, even a few bytes use them all, and are cut into stripes.
    pub fn striping(&self) -> Striping {
        let part_bytes = if self.is_planned {
            32 << 10
        } else if self.lanes > 1 && self.ballast.is_none() {
            16
        } else {
            instep_reduce::SHARD_BYTES
        };
        Striping { part_bytes, lane_work: 1, link_bytes: 1, window_bytes: 0 }
    }

    pub fn ends(&self) -> bool {
        self.until.is_some() || self.pace.limit.is_some()
    }
}

pub fn pick<T: Copy>(rng: &mut Rng, among: &[T]) -> T {
    among[rng.usize(..among.len())]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_run_has_the_rarities_that_were_asked_for() {
        let slow = Mix::Always(vec![Rarity::HugeState, Rarity::LongFaults], Box::new(Mix::Everyday));
        let fast = Mix::Always(vec![Rarity::ManySteps, Rarity::Reckless], Box::new(Mix::Full));
        for seed in 0..1_000 {
            let scenario = Scenario::draw(&mut Rng::with_seed(seed), &slow);
            assert_eq!((scenario.word_bytes, scenario.longest_fault), (3 << 30, MINUTES));
            let scenario = Scenario::draw(&mut Rng::with_seed(seed), &fast);
            assert_eq!((scenario.compute, scenario.reckless), (ms(1), true));
        }
        assert_eq!(slow.options(), "--everyday --always huge-state,long-faults ");
    }
}
