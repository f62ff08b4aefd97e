//! What learners catch up from: a snapshot and steps of the log, fetched once for the whole host.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::{Action, Context, Keep, Wanted};
use crate::clock::ms;
use crate::membership::HostInfo;
use crate::message::ToLeader;
use crate::record::Record;
use crate::saved::{Commit, Manifest};
use crate::{Step, Time};

/// A worker this many steps behind a snapshot loads it instead of replaying.
const WORTH_LOADING: u64 = 32;

/// How many steps are fetched, and handed to a worker, ahead of what it has applied. Large steps cost memory.
pub fn depth(record: &Record) -> u64 {
    if record.log.back().is_some_and(|commit| commit.bytes() > 64 << 20) { 1 } else { 6 }
}

/// What a worker should be given next.
pub enum Feed {
    Load(Arc<Manifest>),
    Apply(Arc<Commit>),
}

#[derive(Clone, Debug, Default)]
pub struct Supply {
    /// Each with whether it has arrived.
    steps: BTreeMap<Step, (Arc<Commit>, bool)>,
    image: Option<(Arc<Manifest>, bool)>,
    /// What was asked for in this pass over the workers: the states to go on from, and whether any needs the image.
    asked: BTreeSet<Step>,
    image_needed: bool,
    prefetched: bool,
    /// Steps that could not be fetched, which a snapshot may get a worker past.
    gaps: BTreeSet<Step>,
    tries: u32,
    retry_at: Time,
    directory: Vec<HostInfo>,
    kept: Keep,
    pub lease: Option<Step>,
}

impl Supply {
    /// This host took part in the step, and has its results.
    pub fn hold(&mut self, commit: Arc<Commit>) {
        self.steps.insert(commit.step, (commit, true));
    }

    /// Fetches what a worker with the state after `state` needs, and returns the first of it that is here.
    pub fn next(&mut self, cx: &mut Context, state: Option<Step>) -> Option<Feed> {
        let newest = cx.record.snapshot.clone()?;
        let replays = state.filter(|&state| {
            let shortcut = cx.record.finished
                || self.has_gap(state, newest.step)
                || newest.step.0.saturating_sub(state.0) > WORTH_LOADING;
            cx.record.replays_from(state) && !(shortcut && newest.step > state)
        });
        let from = replays.unwrap_or_else(|| self.need_image(cx, &newest, state));
        self.asked.insert(from);
        for step in (1..=depth(&cx.record)).map(|ahead| Step(from.0.saturating_add(ahead))) {
            let Some(commit) = cx.record.commit_of(step).cloned() else { break };
            if !self.steps.contains_key(&step) && cx.now >= self.retry_at {
                self.steps.insert(step, (commit.clone(), false));
                self.fetch(cx, Wanted::Step(commit));
            }
        }
        match replays {
            Some(state) => {
                self.steps.get(&state.next()).filter(|(_, here)| *here).map(|(commit, _)| Feed::Apply(commit.clone()))
            }
            // Always forwards, or a record whose log doesn't follow its snapshot would have it loaded for ever.
            None => {
                let image = self.image.as_ref().filter(|(manifest, here)| *here && Some(manifest.step) > state);
                image.map(|(manifest, _)| Feed::Load(manifest.clone()))
            }
        }
    }

    /// Returns the step of the snapshot that will be loaded. One that is on its way is seen through while it serves.
    fn need_image(&mut self, cx: &mut Context, newest: &Arc<Manifest>, state: Option<Step>) -> Step {
        self.image_needed = true;
        let serves = |held: &Manifest| {
            let useful =
                Some(held.step) > state && cx.record.replays_from(held.step) && !self.has_gap(held.step, newest.step);
            held.id == newest.id || (useful && !cx.record.finished)
        };
        if !self.image.as_ref().is_some_and(|(held, _)| serves(held)) {
            self.image = (cx.now >= self.retry_at).then(|| (newest.clone(), false));
            if self.image.is_some() {
                self.fetch(cx, Wanted::Snapshot(newest.clone()));
            }
        }
        self.image.as_ref().map_or(newest.step, |(held, _)| held.step)
    }

    /// Whether a replay from the state after `from` to that after `to` would need a step that could not be fetched.
    fn has_gap(&self, from: Step, to: Step) -> bool {
        self.gaps.range(from.next()..).next().is_some_and(|gap| *gap <= to)
    }

    fn fetch(&self, cx: &mut Context, what: Wanted) {
        let members = cx.record.membership.crews.iter().map(|crew| &crew.host);
        let peers = members.chain(&self.directory).cloned().collect();
        cx.out.push_back(Action::Fetch { what, peers });
    }

    /// Ends a pass over the workers, and lets go of what none asked for. Workers that are still starting will want
    /// the image, so it is fetched for them once, and kept. The last one is fetched in any case, since its keepers
    /// are about to go.
    pub fn end_pass(&mut self, cx: &mut Context, starting: bool) {
        let last = cx.record.finished;
        if starting && (self.image.is_some() || !self.prefetched || last) && cx.record.snapshot.is_some() {
            self.prefetched = true;
            let stale = self.image.as_ref().is_some_and(|(held, _)| !cx.record.replays_from(held.step));
            if !stale || last {
                self.next(cx, None);
            }
        }
        if !std::mem::take(&mut self.image_needed) {
            self.image = None;
        }
        let asked = std::mem::take(&mut self.asked);
        let oldest = asked.first().copied();
        self.lease =
            oldest.filter(|oldest| *oldest < cx.record.committed || self.image.as_ref().is_some_and(|(_, here)| !here));
        let reach = 2 * depth(&cx.record);
        // Every worker keeps its own window. One that lost it to a slower worker would ask again in every pass.
        self.steps.retain(|step, _| {
            let nearest = asked.range(..*step).next_back();
            nearest.is_some_and(|from| step.0 <= from.0 + reach || step.0 + reach > cx.record.committed.0)
        });
        let keep = Keep {
            attempts: self.steps.values().map(|(commit, _)| commit.attempt).collect(),
            open: cx.record.attempt,
            snapshot: self.image.as_ref().map(|(manifest, _)| manifest.id),
        };
        if keep != self.kept {
            self.kept = keep.clone();
            cx.out.push_back(Action::Keep(keep));
        }
    }

    pub fn handle_fetched(&mut self, cx: &mut Context, what: &Wanted, outcome: Result<(), String>) {
        let here = match what {
            Wanted::Step(commit) => self
                .steps
                .get_mut(&commit.step)
                .filter(|(held, _)| held.attempt == commit.attempt)
                .map(|held| &mut held.1),
            Wanted::Snapshot(manifest) => {
                self.image.as_mut().filter(|(held, _)| held.id == manifest.id).map(|held| &mut held.1)
            }
        };
        let Some(here) = here.filter(|here| !**here) else { return };
        let Err(missing) = outcome else {
            *here = true;
            if let Wanted::Step(commit) = what {
                self.gaps.remove(&commit.step);
            }
            self.gaps.retain(|gap| *gap > cx.record.keep_from);
            if cx.now >= self.retry_at && (self.gaps.is_empty() || matches!(what, Wanted::Snapshot(_))) {
                self.tries /= 2;
            }
            return;
        };
        match what {
            Wanted::Step(commit) => {
                self.steps.remove(&commit.step);
                self.gaps.insert(commit.step);
            }
            // The log gets another try, since it may be back first.
            Wanted::Snapshot(_) => (self.image, self.gaps) = (None, BTreeSet::new()),
        }
        if cx.now >= self.retry_at {
            self.tries += 1;
            self.retry_at = cx.now + ms(100) * self.tries.min(5);
            cx.send(ToLeader::Missing { what: missing, tries: self.tries });
        }
    }

    pub fn handle_directory(&mut self, now: Time, hosts: Vec<HostInfo>) {
        if hosts != self.directory {
            (self.directory, self.retry_at) = (hosts, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::host::Host;
    use crate::message::Hello;

    #[test]
    fn workers_far_apart_in_the_log_each_fetch_their_steps_once() {
        let mut cx = Host::new(Hello { host: HostInfo::default(), job: None, sealed: None }).cx;
        cx.record.snapshot = Some(Arc::default());
        cx.record.log = (1..=100).map(|step| Arc::new(Commit { step: Step(step), ..Commit::default() })).collect();
        cx.record.committed = Step(100);
        let mut supply = Supply::default();
        for _ in 0..3 {
            supply.next(&mut cx, Some(Step(1)));
            supply.next(&mut cx, Some(Step(50)));
            supply.end_pass(&mut cx, false);
        }
        let fetches = cx.out.iter().filter(|action| matches!(action, Action::Fetch { .. })).count();
        assert_eq!(fetches as u64, 2 * depth(&cx.record));
    }

    #[test]
    fn a_snapshot_that_the_log_does_not_follow_is_loaded_only_once() {
        let mut cx = Host::new(Hello { host: HostInfo::default(), job: None, sealed: None }).cx;
        let snapshot = Arc::new(Manifest { step: Step(3), ..Manifest::default() });
        (cx.record.snapshot, cx.record.committed) = (Some(snapshot.clone()), Step(9));
        let mut supply = Supply::default();
        supply.next(&mut cx, None);
        supply.handle_fetched(&mut cx, &Wanted::Snapshot(snapshot), Ok(()));
        assert!(matches!(supply.next(&mut cx, None), Some(Feed::Load(_))));
        assert!(supply.next(&mut cx, Some(Step(3))).is_none());
    }

    #[test]
    fn a_snapshot_gets_a_worker_past_a_step_that_nobody_has() {
        let mut cx = Host::new(Hello { host: HostInfo::default(), job: None, sealed: None }).cx;
        let snapshot = Arc::new(Manifest { step: Step(3), ..Manifest::default() });
        cx.record.snapshot = Some(snapshot.clone());
        cx.record.log = (1..=3).map(|step| Arc::new(Commit { step: Step(step), ..Commit::default() })).collect();
        cx.record.committed = Step(3);
        let (mut supply, lost) = (Supply::default(), Wanted::Step(cx.record.log[1].clone()));
        supply.next(&mut cx, Some(Step(1)));
        supply.handle_fetched(&mut cx, &lost, Err("it".into()));
        cx.now = ms(1_000);
        supply.next(&mut cx, Some(Step(1)));
        supply.handle_fetched(&mut cx, &Wanted::Snapshot(snapshot), Ok(()));
        assert!(matches!(supply.next(&mut cx, Some(Step(1))), Some(Feed::Load(_))));
    }
}
