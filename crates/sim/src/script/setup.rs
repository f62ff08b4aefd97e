//! The cluster with which a script begins.

use std::time::Duration;

use fastrand::Rng;
use instep_protocol::Step;
use instep_protocol::coordinator::SaveMode;
use instep_protocol::cursor::Pace;
use instep_protocol::delegation::Grouping;
use instep_protocol::kept::KeepPolicy;
use instep_protocol::local::Finish;
use instep_protocol::membership::Limits;
use instep_protocol::message::DecisionKind;
use instep_reduce::Tuning;

use super::faults::NEVER;
use super::perturbation::Perturbation;
use super::{Script, secs};
use crate::Verbosity;
use crate::cluster::Cluster;
use crate::dice::Dice;
use crate::finishing::Finishing;
use crate::nemesis::Fault;
use crate::scenario::Scenario;
use crate::world::{Event, World, ms};

/// A fixed cluster. Hosts are numbered from 0: first `hosts`, then `spares`, then `late_hosts`.
#[derive(Clone, Debug)]
pub struct Setup {
    /// Hosts whose workers are members when the script begins.
    pub hosts: usize,
    /// Hosts whose workers find no room under `--max-workers`, until a member leaves.
    pub spares: usize,
    /// Hosts that are down until the script starts them, or settles.
    pub late_hosts: usize,
    /// Hosts are dealt out to so many zones in turn.
    pub zones: usize,
    /// How many lanes the all-reduce has.
    pub lanes: u16,
    /// When hosts get delegates and relays. There are no relays unless a script asks, since a hold can't pick a message out of a batch.
    pub grouping: Grouping,
    /// How many workers each host runs.
    pub workers_per_host: u32,
    /// `--min-workers`.
    pub min_workers: u32,
    /// How many coordinators there are. More than one implies `etcd`.
    pub coordinators: usize,
    /// The ledger is etcd, across the network, and not a coordinator's file.
    pub etcd: bool,
    /// The only host has the coordinator in its own process.
    pub embedded: bool,
    /// The job is created with a store.
    pub store: bool,
    /// `--copies`.
    pub copies: u32,
    /// `--save` or `--save-every`.
    pub save: SaveMode,
    /// `--keep-every` and `--keep-last`.
    pub keep: Option<KeepPolicy>,
    /// Each step has half a megabyte of results, and not a few bytes.
    pub large_steps: bool,
    /// Every step is as one of wide.toml near its end, and is exchanged as the real agent would.
    pub is_regular: bool,
    /// How every worker ends its steps.
    pub finish: Finish,
    /// In place of that, every fourth worker calls `commit` and the others `advance`.
    pub mixes_finishes: bool,
    /// In place of that, each worker calls `commit` in one step of so many, at random, and otherwise `advance`.
    pub commits_one_in: Option<u32>,
    /// One in so many of the shards that are passed on to a listening host is dropped.
    pub drops_one_in: Option<u32>,
    /// The job's last step, if it has one.
    pub last_step: Option<u64>,
    /// The `samples` of `join`.
    pub samples: Option<u64>,
    /// The job has a global batch of so many micro-batches, of this size.
    pub micro_batches: Option<(u64, u64)>,
    /// The `additive` of `join`, which needs `micro_batches`.
    pub additive: bool,
    /// The program has two loops, and the first ends at this step.
    pub first_loop: Option<u64>,
    /// After each step the loop changes the state for a while, and then puts it back.
    pub borrows: bool,
    /// What a step's computation usually takes.
    pub compute: Duration,
    /// What a request to the store usually takes, on top of the network's millisecond.
    pub store_delay: Duration,
    /// The same for a write to a disk.
    pub disk_delay: Duration,
    /// The size that the state is said to have. A small one makes for frequent snapshots.
    pub state_bytes: u64,
    /// How long a leader with a strange ledger watches the store before it takes over.
    pub takeover_wait: Duration,
    /// Learners join from the members' memory, as they would if steps were large.
    pub prefers_frozen_states: bool,
    /// The script begins with nothing started and no job created.
    pub cold: bool,
    /// No step or message takes ten times its usual time, and no loop leaves in the middle of a step, as one now and then
    /// does. For a script that would otherwise meet another case than its own.
    pub steady: bool,
    /// The script's figures hold for its own `compute` and a latency of 1 ms, so a perturbation changes neither.
    pub fixed_pace: bool,
    /// With how many sets of random delays the script is played.
    pub timings: u64,
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            hosts: 3,
            spares: 0,
            late_hosts: 0,
            zones: 1,
            grouping: Grouping { relays_from: usize::MAX, ..Grouping::default() },
            lanes: 1,
            workers_per_host: 1,
            min_workers: 1,
            coordinators: 1,
            etcd: false,
            embedded: false,
            store: false,
            copies: 3,
            save: SaveMode::Auto,
            keep: None,
            large_steps: false,
            is_regular: false,
            finish: Finish::Commit,
            mixes_finishes: false,
            commits_one_in: None,
            drops_one_in: None,
            last_step: None,
            samples: None,
            micro_batches: None,
            additive: false,
            first_loop: None,
            borrows: false,
            compute: ms(100),
            store_delay: Duration::ZERO,
            disk_delay: Duration::ZERO,
            state_bytes: 2 << 20,
            takeover_wait: secs(3),
            prefers_frozen_states: false,
            cold: false,
            steady: false,
            fixed_pace: false,
            timings: 4,
        }
    }
}

impl Setup {
    /// Plays a script once for each timing. Unless the setup is `cold`, the job has by then committed a step with all
    /// the workers of `hosts`, and the spares have connected.
    #[track_caller]
    pub fn play(&self, script: impl Fn(&mut Script)) {
        // More timings find races that the usual four miss: with 60, 14 of 504 scripts failed. It is off because the
        // time grows in proportion. Turn it on for a new script, or after a change to a rule. See journal/sweeps.md.
        let timings = number_from_environment("INSTEP_SIM_TIMINGS").unwrap_or(self.timings);
        // Shows which scripts the next change to the protocol may break. It is off because each number costs another
        // run. Turn it on for a new script, with `make perturbed`. See journal/scripted-scenarios.md.
        let perturbation = Perturbation::numbered(number_from_environment("INSTEP_SIM_PERTURB").unwrap_or(0));
        for timing in 0..timings {
            println!("---- timing {timing} ----");
            let mut job = self.build(perturbation.first_seed + timing, perturbation.clone());
            if !self.cold {
                self.warm_up(&mut job);
            }
            script(&mut job);
            job.ask_oracle();
        }
    }

    fn build(&self, seed: u64, perturbation: Perturbation) -> Script {
        // Puts every message in the story. It is off because the story gets far longer. Turn it on to explain a failing
        // script. The gain was not measured. journal/scripted-scenarios.md describes the scripts, but not this
        // variable.
        let is_verbose = std::env::var_os("INSTEP_SIM_MESSAGES").is_some();
        let verbosity = if is_verbose { Verbosity::Messages } else { Verbosity::Story };
        let finishing = Finishing::fixed(self.finish, self.store_delay, self.disk_delay, seed);
        let finishing = if self.mixes_finishes { finishing.mixed() } else { finishing };
        let finishing = self.commits_one_in.into_iter().fold(finishing, Finishing::committing_one_in);
        let finishing = finishing.dropping_one_in(self.drops_one_in);
        let dice = Dice::new(Rng::with_seed(seed), self.steady);
        let mut world =
            World::with(self.scenario(&perturbation), finishing, crate::worker::Watching::draw(seed), dice, verbosity);
        world.after(ms(100), Event::Inspect);
        Script {
            cluster: Cluster::of(world),
            faults: Default::default(),
            holds: Vec::new(),
            may_fork: false,
            perturbation,
        }
    }

    #[track_caller]
    fn warm_up(&self, job: &mut Script) {
        (0..self.hosts).for_each(|host| job.start_host(host));
        if !self.embedded {
            (0..self.coordinators).for_each(|coordinator| job.start_coordinator(coordinator));
            job.begin_decision(DecisionKind::Init, false);
        }
        job.run_until_members(self.hosts * self.workers_per_host as usize);
        let all = self.hosts + self.spares;
        (self.hosts..all).for_each(|host| job.start_host(host));
        job.run_until("every host is connected", |job| {
            job.status().hosts.len() == all && job.cluster.world.operator.running().is_none()
        });
    }

    fn scenario(&self, perturbation: &Perturbation) -> Scenario {
        const WORDS: u64 = 4;
        let perturbation = if self.fixed_pace { &Perturbation::numbered(0) } else { perturbation };
        let members = self.hosts as u32 * self.workers_per_host;
        let small_parts = Tuning { direct_up_to: 48, radix: 6, intake: 4096, links: 1, window: 2 };
        Scenario {
            crews: vec![self.workers_per_host; self.hosts + self.spares + self.late_hosts],
            coordinators: self.coordinators,
            shared_ledger: self.etcd || self.coordinators > 1,
            embedded: self.embedded,
            store: self.store,
            takeover_wait: self.takeover_wait,
            devices: false,
            faulty_replays: false,
            borrows: self.borrows,
            copies: self.copies,
            save: self.save,
            forgets_save_flag: false,
            keep: self.keep,
            has_keep_flags: true,
            is_steered: false,
            limits: Limits {
                min_workers: self.min_workers,
                max_workers: if self.spares > 0 { members } else { u32::MAX },
            },
            pace: Pace {
                limit: self.samples,
                global_batch: self.micro_batches.map(|(count, size)| count * size),
                micro_batch: self.micro_batches.map(|(_, size)| size),
            },
            additive: self.additive,
            plain_one_in: None,
            speeds: Default::default(),
            until: self.last_step.map(Step),
            first_loop: self.first_loop.map(Step),
            compute: self.compute.mul_f64(perturbation.compute),
            latency: perturbation.latency,
            zones: self.zones,
            lanes: self.lanes,
            grouping: self.grouping,
            tuning: if self.is_regular { Tuning::default() } else { small_parts },
            tensors: 2,
            renames: false,
            is_planned: false,
            is_regular: self.is_regular,
            ballast: self.large_steps.then_some(1),
            prefers_frozen_states: self.prefers_frozen_states,
            words: WORDS,
            word_bytes: (self.state_bytes / WORDS).max(8),
            // The nemesis never runs. This only has the hosts dial a rival coordinator too.
            faults: vec![Fault::SecondLedger],
            fault_gap: secs(1),
            ambushes: false,
            longest_fault: secs(1),
            storm: NEVER,
            reckless: true,
        }
    }
}

fn number_from_environment(name: &str) -> Option<u64> {
    let text = std::env::var(name).ok()?;
    Some(text.parse().unwrap_or_else(|_| panic!("{name} must be a number, and is {text:?}")))
}
