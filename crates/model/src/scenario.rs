//! What is checked: a pace, a number of steps and a budget of faults, handed to stateright.

use std::collections::{BTreeMap, BTreeSet};

use instep_protocol::Step;
use instep_protocol::cursor::Pace;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::world::{Stage, World};
use crate::{Move, Rule, Sight};

/// The job is started in one fixed order, and exploring begins once this step is committed.
pub const WARM_UP: Step = Step(1);
const PROGRESS: &str = "every path ends with all steps committed, a blackout settled, or an operator named";

/// How many of each fault may happen. Each may come in any state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Faults {
    /// A standby takes over from a leader that goes on as if nothing had happened.
    pub warm_takeovers: u8,
    /// The same by one that has never seen the leader.
    pub cold_takeovers: u8,
    pub silences: u8,
    pub crashes: u8,
    pub reconnects: u8,
    pub failed_writes: u8,
    /// A timer about saving fires although messages or syncs are on their way: the leader leaves out a disk, orders a
    /// snapshot, or writes a record with no steps. Without this, such a timer fires only when nothing else can happen.
    pub stalls: u8,
    /// At most one, and the last fault of its path.
    pub blackouts: u8,
}

/// A rule taken away, to show that the check would notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Flaw {
    AppendWithoutCompare,
    /// A leader announces an entry without waiting for the ledger.
    TellBeforeAppend,
    /// A host reports a part as saved before its sync.
    SavedBeforeSync,
    /// A host reports a commit record as witnessed before its sync.
    WitnessedBeforeSync,
    OneVoteIsEnough,
    /// The first replica host to save a part answers for all.
    OneCopyIsEnough,
    /// The first witness to sync a commit record answers for all.
    OneWitnessIsEnough,
    /// A worker carries its gradients although its samples have changed.
    CarryAnything,
    /// A cold leader hears of no commit record but the ledger's.
    TrustTheLedger,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Scenario {
    pub pace: Pace,
    pub steps: u64,
    /// By default, one on each host.
    pub copies: Option<u32>,
    pub faults: Faults,
    /// After a blackout the job must finish its steps. Otherwise the path ends with the new leader's fence.
    pub resumes: bool,
    /// Workers call `advance`, and the coordinators have `--save snapshots`.
    pub by_snapshots: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Debug)]
pub struct Checked {
    pub states: usize,
    /// Each with the moves that break it. The search stops at the first.
    pub broken: BTreeMap<Rule, Vec<Move>>,
    /// Moves after which nothing can happen, though the job is not done.
    pub stuck: Option<Vec<Move>>,
    pub seen: BTreeSet<Sight>,
}

macro_rules! named {
    ($kind:ident: $($name:ident),*; $property:expr) => {
        [$(($kind::$name, stringify!($name), {
            const IT: $kind = $kind::$name;
            $property(stringify!($name), |_: &Stage, world: &World| IT.is_in(world))
        })),*]
    };
}

impl Rule {
    fn is_in(self, world: &World) -> bool {
        !world.oracle.broken.contains(&self)
    }

    fn all() -> [(Self, &'static str, Property<Stage>); 7] {
        named!(Rule: OneCommitAStep, ResultsBeforeAgreement, SyncedBeforeCommit, DeposedLeadersAreFenced,
            VerdictsAreTheLedgers, SamplesMatchTheCursor, NoCommitIsLost; Property::always)
    }
}

impl Sight {
    fn is_in(self, world: &World) -> bool {
        world.sight == Some(self)
    }

    fn all() -> [(Self, &'static str, Property<Stage>); 12] {
        named!(Sight: AgreementFenced, CommitFenced, ClaimOvertaken, LateAppend, StepRecovered, AgreedStepKept,
            AgreedStepGivenUp, GradientsCarried, SamplesOwed, WitnessDropped, CommittedBySnapshot, LogResumed; Property::sometimes)
    }
}

impl Scenario {
    pub(crate) fn last(&self) -> Step {
        Step(WARM_UP.0 + self.steps)
    }

    /// Moves that break this rule, whatever else they break. They may go on beyond the breach.
    pub fn find_breach(self, rule: Rule) -> Option<Vec<Move>> {
        let (_, name, _) = Rule::all().into_iter().find(|(other, ..)| *other == rule)?;
        let checker = Stage::new(self).checker().finish_when(HasDiscoveries::AnyOf([name].into())).spawn_bfs().join();
        checker.discovery(name).map(|path| path.into_actions())
    }

    pub fn check(self, threads: usize) -> Checked {
        let until = HasDiscoveries::AnyOf(Rule::all().map(|(_, name, _)| name).into());
        let checker = Stage::new(self).checker().threads(threads).finish_when(until).spawn_dfs().join();
        let found = |name| checker.discovery(name).map(|path| path.into_actions());
        Checked {
            states: checker.unique_state_count(),
            broken: Rule::all().into_iter().filter_map(|(rule, name, _)| Some((rule, found(name)?))).collect(),
            stuck: found(PROGRESS),
            seen: Sight::all().into_iter().filter_map(|(sight, name, _)| found(name).map(|_| sight)).collect(),
        }
    }
}

impl Model for Stage {
    type State = World;
    type Action = Move;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::new(self);
        world.run_in_order(self, WARM_UP);
        if self.scenario.by_snapshots {
            // The next snapshot is due only some time after the last.
            world.wait(self, 0, None);
        }
        assert_eq!(world.oracle.committed(), WARM_UP, "the job did not start");
        if self.scenario.flaw.is_some() {
            // Whatever it has done so far, the search must find for itself.
            world.oracle.edit(|oracle| oracle.broken.clear());
        }
        world.faults = self.scenario.faults;
        vec![world]
    }

    fn actions(&self, world: &World, moves: &mut Vec<Move>) {
        // A host without the results makes its worker fail, which the model takes for a fault of its own.
        if Rule::ResultsBeforeAgreement.is_in(world) {
            world.moves(self.scenario.last(), moves);
        }
    }

    fn next_state(&self, world: &World, next: Move) -> Option<World> {
        world.after(self, next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let done = |stage: &Self, world: &World| {
            // With one copy, a host that is lost for good takes along what would check the survivor's last step.
            let may_need_operator = stage.scenario.copies == Some(1) && stage.scenario.faults.crashes > 0;
            (world.recovered && !stage.scenario.resumes)
                || world.oracle.committed() == stage.scenario.last()
                || (may_need_operator && world.awaits_operator())
        };
        let rules = Rule::all().map(|(.., property)| property);
        let sights = Sight::all().map(|(.., property)| property);
        rules.into_iter().chain(sights).chain([Property::eventually(PROGRESS, done)]).collect()
    }
}
