//! Handing the office to a standby, when what holds the job up may be this coordinator's own fault.
//!
//! A leader can't tell hosts or a store that are gone from ones that only it can't reach. So after a while it stops its
//! pulse, and a standby, if there is one, has a try. If the fault is everyone's, the turns get longer and longer.

use std::time::Duration;

use super::{Coordinator, Role, StoreRequest};
use crate::Time;
use crate::clock::ms;

/// How long a hindered leader keeps the office. It doubles with each turn, up to about four minutes.
const FIRST_TURN: Duration = ms(4_000);
const MOST_DOUBLINGS: u32 = 6;

#[derive(Clone, Debug, Default)]
pub struct Handover {
    hindered_since: Option<Time>,
    /// Terms in a row that ended while this coordinator was hindered.
    turns: u32,
}

impl Handover {
    pub fn handle_claim(&mut self) {
        if self.hindered_since.take().is_some() {
            self.turns = (self.turns + 1).min(MOST_DOUBLINGS);
        }
    }
}

impl Coordinator {
    /// Whether this leader has been hindered for its whole turn.
    pub(super) fn is_turn_over(&mut self) -> bool {
        if !self.is_hindered() {
            if matches!(self.role, Role::Leading(_)) && self.cx.fleet.heard(self.cx.now).next().is_some() {
                self.handover = Handover::default();
            }
            return false;
        }
        let since = *self.handover.hindered_since.get_or_insert(self.cx.now);
        self.cx.decisions.current().is_none() && self.cx.since(since) >= FIRST_TURN * (1 << self.handover.turns)
    }

    fn is_hindered(&self) -> bool {
        let cx = &self.cx;
        let has_no_hosts = cx.fleet.iter().next().is_none();
        let has_store_trouble = cx.store_calls.trouble(cx.now).is_some();
        match &self.role {
            Role::Recovering(recovery) => has_no_hosts || has_store_trouble || recovery.is_hindered(),
            Role::Leading(_) => {
                // Without a store, a successor would need a quorum, where this leader needs only one host.
                let needs_no_quorum = cx.config.store.is_some() || cx.record.commit.quorums.is_provisional();
                let is_storing = cx
                    .store_calls
                    .is_pending(|it| matches!(it, StoreRequest::CreateRecord { .. } | StoreRequest::FindObjects(_)));
                (has_no_hosts && needs_no_quorum) || (has_store_trouble && is_storing)
            }
            Role::Standby(_) | Role::Claiming => false,
        }
    }
}
