//! A change that the members' loops have made to the state, and that no other worker may go on without.
//!
//! The members get an error for it. A spare or a newcomer has not run that part of the loop, and would train on as if the
//! program had never made the change. So once no member of the last step is left, every other worker gets the error too.
//! If one is left and takes the next step, the change was not the whole job's, and nothing follows.

use std::collections::BTreeSet;

use super::Context;
use crate::Step;
use crate::membership::Proposal;
use crate::message::ToHost;

#[derive(Clone, Debug, Default)]
pub struct ChangedState {
    /// The step after which the state was changed.
    after: Option<Step>,
    /// The others are told only once, since those that come later may have a mended program.
    has_told: bool,
}

impl ChangedState {
    /// A member of step `after` has an error for changing the state since.
    pub fn handle_report(&mut self, after: Step) {
        if Some(after) > self.after {
            *self = Self { after: Some(after), has_told: false };
        }
    }

    /// Tells the other workers if that is due, and returns the removal of those that are members.
    pub fn decide(&mut self, cx: &mut Context) -> Option<Proposal> {
        let record = &cx.record;
        let is_open = !self.has_told && self.after == Some(record.agreed);
        if !is_open || record.veteran_count() > 0 || record.finished || record.is_over() {
            return None;
        }
        self.has_told = true;
        let leave: BTreeSet<_> = record.membership.workers().collect();
        // The members' own hosts too, since a launcher acts only once a member's process has failed.
        let others: Vec<_> = cx.fleet.iter().filter_map(|peer| Some((peer.info().id, peer.roster.clone()?))).collect();
        for (host, roster) in others.into_iter().filter(|(_, roster)| !roster.alive.is_empty()) {
            cx.send(host, ToHost::StateChanged(roster.alive.iter().copied().collect()));
        }
        let reason = format!("the members' loops have changed the state after step {}", cx.record.agreed);
        cx.note(format!("warning: {reason}, so no other worker may go on. Mend the program"));
        (!leave.is_empty()).then(|| Proposal { changes: cx.record.epoch(), leave, reason, ..Proposal::default() })
    }
}
