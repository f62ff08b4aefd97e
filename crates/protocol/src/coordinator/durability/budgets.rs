//! Holding the job to its hosts' [budgets](crate::budget).

use std::collections::{BTreeMap, BTreeSet};

use super::piece_map::is_state_only_in_memory;
use crate::HostId;
use crate::budget::{Saving, Sizes};
use crate::coordinator::Context;
use crate::coordinator::shared::action::SaveMode;
use crate::coordinator::shared::fleet::Peer;
use crate::coordinator::shared::members;
use crate::coordinator::shared::room::Demand;
use crate::message::ToHost;

/// What the hosts' last heartbeats allow.
#[derive(Clone, Debug, Default)]
pub struct Budgets {
    /// Of the newest step that has been summed.
    step_bytes: Option<u64>,
    /// The least that any member's host has for uncommitted results.
    room_for_results: Option<u64>,
    /// The same among all hosts with `--memory`, since listeners hold those results too. The others leave half of their machines free.
    strict_room: Option<u64>,
    /// What each member's host holds for joiners, or is about to.
    frozen_bytes: u64,
    /// What each member's host holds for a kept step, or is about to.
    pub whole_copy_bytes: u64,
    /// The hosts that must exit.
    refused: BTreeSet<HostId>,
}

impl Budgets {
    pub fn room_for_results(&self) -> Option<u64> {
        self.room_for_results
    }

    /// Whether a whole copy of a state leaves room for some further steps.
    pub fn has_room_for_whole_copy(&self, cx: &Context, state_bytes: u64) -> bool {
        let Demand { pending, next_step, .. } = Demand::of(cx);
        let needed = state_bytes.saturating_add(pending).saturating_add(next_step.saturating_mul(2));
        self.room_for_window().is_none_or(|room| needed <= room)
    }

    /// The room for results that frozen states and a whole copy leave.
    pub fn room_for_window(&self) -> Option<u64> {
        let beside_frozen = self.strict_room.map(|room| room.saturating_sub(self.frozen_bytes));
        let room = self.room_for_results.into_iter().chain(beside_frozen).min()?;
        Some(room.saturating_sub(self.whole_copy_bytes))
    }

    /// Shrinks the window by so many bytes. Returns whether they are free.
    ///
    /// The window always takes one step, so it doesn't shrink for bytes that would never fit beside that.
    pub fn reserve(&mut self, cx: &Context, frozen_bytes: u64) -> bool {
        let Some(room) = self.strict_room else {
            self.frozen_bytes = frozen_bytes;
            return true;
        };
        let Demand { pending, next_step, .. } = Demand::of(cx);
        let room = room.saturating_sub(self.whole_copy_bytes);
        let fits_beside = |results: u64| results.saturating_add(frozen_bytes) <= room;
        self.frozen_bytes = if fits_beside(next_step) { frozen_bytes } else { self.frozen_bytes.min(frozen_bytes) };
        fits_beside(pending)
    }

    /// Whether a member's host has too little, so that no step may be agreed with it.
    pub fn refuses_a_member(&self, cx: &Context) -> bool {
        self.refused.iter().any(|host| cx.job.membership.host(*host).is_some())
    }

    /// A step of this size is about to be agreed.
    pub fn handle_step(&mut self, cx: &mut Context, bytes: u64) {
        if self.step_bytes.replace(bytes) < Some(bytes) {
            self.review(cx, 0);
        }
    }

    /// `state_bytes` is the size of a state that no snapshot or step has shown yet.
    pub fn review(&mut self, cx: &mut Context, state_bytes: u64) {
        let demand = Demand::of(cx);
        let (state, step) = (demand.snapshot.max(state_bytes), self.step_bytes.or(cx.job.step_bytes()));
        let sizes = |peer: &Peer| {
            let workers = peer.roster.as_ref().map_or(0, |roster| roster.alive.len() as u64);
            (workers > 0).then_some(Sizes { state, step, workers, is_initial: cx.job.is_at_its_beginning() })
        };
        let members = cx.job.membership.hosts.iter().filter_map(|members| cx.fleet.get(members.host.id));
        let room = |peer: &Peer| peer.beat.budget.room_for_results(sizes(peer)?, demand.pending);
        self.room_for_results = members.filter_map(room).min();
        self.strict_room = cx.fleet.iter().filter(|peer| peer.beat.budget.memory.is_some()).filter_map(room).min();

        let has_no_log = cx.config.save == SaveMode::Snapshots || cx.usual_save_interval().is_some();
        let saving = Saving { has_store: cx.config.store.is_some(), has_no_log };
        let shortfall = |peer: &Peer| Some((peer.info().id, peer.beat.budget.shortfall(sizes(peer)?, saving)?));
        let before = std::mem::take(&mut self.refused);
        let short = BTreeMap::from_iter(cx.fleet.heard(cx.now).filter_map(shortfall));
        let is_emptied = cx.job.membership.hosts.iter().all(|crew| short.contains_key(&crew.host.id));
        let is_unsaved = || cx.committed.step < cx.job.agreed || is_state_only_in_memory(cx);
        let have_last_copy = is_emptied && members::has_state(cx) && is_unsaved();
        for (host, why) in short {
            if !before.contains(&host) && !cx.config.embedded {
                cx.note(format!("turned away {}: {}", cx.fleet.name(host), why.lines().next().unwrap_or_default()));
            }
            self.refused.insert(host);
            // They take no further step, and go once their state is saved.
            if !(have_last_copy && cx.job.membership.host(host).is_some()) {
                cx.send(host, ToHost::OverBudget(why));
            }
        }
    }
}

/// Why the job can't leave its store for none, if some host would then be turned away.
pub fn refusal_to_leave_store(cx: &Context) -> Option<String> {
    let (state, step) = (Demand::of(cx).snapshot, cx.job.step_bytes());
    let sizes = Sizes { state, step, workers: 1, is_initial: cx.job.is_at_its_beginning() };
    let lack = |peer: &Peer| Some((peer.info().name.clone(), peer.beat.budget.lack_without_store(sizes)?));
    let (name, lack) = cx.fleet.heard(cx.now).find_map(lack)?;
    Some(format!(
        "nothing was moved, since {name} can't run the job without a store: {lack}\nhint: choose another store, or start \
         the hosts again with a larger --disk, one at a time"
    ))
}
