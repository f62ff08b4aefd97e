//! When the job goes on without an overtaken step that it was to keep.
//!
//! | the hosts that are heard | the step |
//! | --- | --- |
//! | hold all of its slices | is saved, however long the store is down |
//! | lack one of the uncommitted steps too | is waited for. If those are given up, it is computed again |
//! | lack a slice, and have the later steps | is missed after [`LONGEST_WAIT`], and the commit record says so |
//!
//! In the last case only giving up applied steps could bring it back, and healthy workers would have to reload.

use std::time::Duration;

use super::held::HeldCopy;
use crate::Step;
use crate::clock::ms;
use crate::coordinator::Context;
use crate::coordinator::shared::fleet::{Peer, StoreAccess};

/// By then a running host has dialled a new leader, and has had its store checked. No step is committed meanwhile.
const LONGEST_WAIT: Duration = ms(5_000);

/// The wait for the holders of an overtaken step's slices.
#[derive(Clone, Debug, Default)]
pub struct MissingSlices(Option<(Step, Duration)>);

impl MissingSlices {
    /// `step` is the overtaken step, unless it is being saved or the steps around it are out of reach.
    pub fn handle_tick(&mut self, cx: &Context, step: Option<Step>, elapsed: Duration) {
        let waited = self.0.filter(|(awaited, _)| Some(*awaited) == step).map_or(Duration::ZERO, |(_, time)| time);
        self.0 = step.filter(|step| !may_be_saved(cx, *step)).map(|step| (step, waited + elapsed));
    }

    pub fn is_missed(&self, step: Step) -> bool {
        self.0.is_some_and(|(awaited, waited)| awaited == step && waited >= LONGEST_WAIT)
    }
}

/// A host that can't write to the store is of no use while others can.
fn may_be_saved(cx: &Context, step: Step) -> bool {
    let does_store_work = cx.own_store_trouble().is_none() && cx.fleet.heard(cx.now).any(|it| it.can_write(cx.sink()));
    let counts = |peer: &Peer| !(does_store_work && matches!(peer.store, StoreAccess::Failed { .. }));
    HeldCopy::find(cx, step, counts).is_some()
}
