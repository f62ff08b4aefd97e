//! Liveness. From a given state, each check inflicts a loss and drives the survivors until they commit a new step.

use super::moves::LeaderId;
use super::rule::k;
use super::sets::{HostSet, HostSets, MAX_HOSTS};
use super::state::{Budget, Contact, MAX_LEADERS, Phase, State, Term};
use super::{Move, Scenario};

pub const LEADER_LIVES: &str = "a live leader goes on with any one witness";
pub const LEADER_AND_A_THIRD: &str = "the job goes on after losing the leader and a third of each witness set";
pub const BLACKOUT: &str = "the job goes on after a blackout that loses k - 1 disks of each witness set, or the ledger";
pub const FULL_DISKS: &str = "a new leader goes on if all hosts answer and one witness has room on its disk";

/// The nonce of the leader that these checks start. No scenario's own takeovers reach it.
const RESCUER: LeaderId = MAX_LEADERS - 1;
/// Enough for one new step, with a bit that no scenario's own steps use.
const RESCUE_BUDGET: Budget = Budget { takeovers: 0, set_changes: 1, steps: 8, rollbacks: 0, old_disks: 0 };

impl Scenario {
    pub(super) fn survives_host_losses(&self, state: &State) -> bool {
        state.leaders.iter().enumerate().all(|(id, leader)| {
            let Some(leader) = leader else { return true };
            let Phase::Leading(writing) = leader.phase else { return true };
            if leader.ledger != state.ledger || leader.contact != Contact::InTouch {
                return true;
            }
            self.common_hosts(writing.base).iter().all(|survivor| {
                let mut rescue = Rescue::new(self, state);
                // After a rollback a host may have promised a term that the ledger forgot. It never was this leader's.
                let refuses = !state.hosts[survivor.index()].promise.admits(leader.term);
                let survivors = HostSet::EMPTY.with(survivor);
                rescue.try_move(Move::SetWitnesses(id, survivors));
                (refuses && self.was_rolled_back(state)) || rescue.commit_a_step(id, survivors)
            })
        })
    }

    pub(super) fn survives_leader_loss(&self, state: &State) -> bool {
        if self.was_rolled_back(state) {
            return true;
        }
        self.all_hosts().subsets().all(|survivors| {
            // A host that restarted at about the same time counts among the lost third.
            let unharmed = self.never_restarted(state).intersection(survivors);
            let tolerated = state.sets_in_force().iter().all(|set| 3 * set.difference(unharmed).len() <= set.len());
            !tolerated || survivors.is_empty() || Rescue::new(self, state).take_over(survivors, survivors)
        })
    }

    pub(super) fn survives_blackout(&self, state: &State) -> bool {
        let mut after = *state;
        after.hosts.iter_mut().for_each(|host| host.restart());
        self.all_hosts().subsets().all(|survivors| {
            let mut records = survivors.iter().filter_map(|host| state.hosts[host.index()].disk.record);
            let is_ledger_behind = records.any(|record| record.is_newer_than(state.ledger.record));
            let spare = |set| if is_ledger_behind && self.was_rolled_back(state) { 0 } else { k(set, self.copies) - 1 };
            let tolerated = |set: HostSet| set.is_empty() || set.difference(survivors).len() <= spare(set);
            let tolerated = state.sets_in_force().iter().all(tolerated);
            !tolerated || survivors.is_empty() || Rescue::new(self, &after).take_over(survivors, survivors)
        })
    }

    pub(super) fn survives_full_disks(&self, state: &State) -> bool {
        let mut witnesses = self.common_hosts(state.sets_in_force()).iter();
        witnesses.all(|writer| Rescue::new(self, state).take_over(self.all_hosts(), HostSet::EMPTY.with(writer)))
    }

    fn was_rolled_back(&self, state: &State) -> bool {
        state.budget.rollbacks < self.budget.rollbacks
    }

    fn never_restarted(&self, state: &State) -> HostSet {
        let hosts = self.all_hosts().iter();
        let following = hosts.filter(|host| state.hosts[host.index()].following || !self.restarts_are_tracked());
        following.fold(HostSet::EMPTY, HostSet::with)
    }

    /// The hosts that are in every one of the sets that has any.
    fn common_hosts(&self, sets: HostSets) -> HostSet {
        sets.iter().filter(|set| !set.is_empty()).fold(self.all_hosts(), HostSet::intersection)
    }
}

impl State {
    /// The sets of the ledger's record, and of any newer record on a disk.
    fn sets_in_force(&self) -> HostSets {
        let on_disks = self.hosts.iter().filter_map(|host| host.disk.record);
        let newer = on_disks.filter(|record| record.is_newer_than(self.ledger.record));
        let records = newer.chain(self.ledger.record);
        records.flat_map(|record| record.sets().iter()).fold(HostSets::NONE, HostSets::with)
    }
}

/// A run without further faults, made of the same moves as the search.
pub(super) struct Rescue {
    scenario: Scenario,
    pub state: State,
}

impl Rescue {
    pub fn new(scenario: &Scenario, state: &State) -> Self {
        let unbounded = Scenario { stale_hosts: MAX_HOSTS, dropped_hosts_were_killed: false, ..*scenario };
        Self { scenario: Scenario { full_disks: true, ..unbounded }, state: State { budget: RESCUE_BUDGET, ..*state } }
    }

    /// Starts a new leader, which hears from `answering`. Only `writers` have room on their disks.
    pub fn take_over(&mut self, answering: HostSet, writers: HostSet) -> bool {
        let term = Term { number: self.state.ledger.claim.number + 1, nonce: RESCUER as u8 };
        self.state.leaders = [None; MAX_LEADERS];
        self.state.start_leader(term);
        // The first pass finds the highest term, and the second collects the promises for a higher one.
        for host in answering.iter().chain(answering.iter()) {
            if writers.contains(host) {
                self.try_move(Move::Answer(RESCUER, host));
            } else {
                self.try_move(Move::AnswerWithFullDisk(RESCUER, host));
            }
        }
        self.try_move(Move::Fence(RESCUER, writers)) && self.commit_a_step(RESCUER, writers)
    }

    /// Finishes the record in flight, and then commits a new step.
    pub fn commit_a_step(&mut self, id: LeaderId, writers: HostSet) -> bool {
        self.commit(id, writers);
        self.try_move(Move::Step(id)) && self.commit(id, writers)
    }

    fn commit(&mut self, id: LeaderId, writers: HostSet) -> bool {
        self.try_move(Move::LateAppend(id));
        for host in writers.iter() {
            self.try_move(Move::Sync(id, host));
        }
        self.try_move(Move::Commit(id))
    }

    pub fn try_move(&mut self, next: Move) -> bool {
        let Some(after) = self.scenario.after(&self.state, next) else { return false };
        self.state = after;
        true
    }
}
