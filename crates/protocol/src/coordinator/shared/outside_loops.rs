//! For how long a host's workers have been outside their loops. Nothing tells long work there from a hang, so no deadline ends
//! it, and `status` names them instead.

use std::collections::BTreeMap;

use crate::message::Roster;
use crate::{Serial, Time};

#[derive(Clone, Debug, Default)]
pub struct OutsideLoops {
    /// Since when each worker has been aside, or past the end of its loop.
    pub resting: BTreeMap<Serial, Time>,
    /// Since when some worker has been starting or catching up.
    pub coming: Option<Time>,
    /// Since when all have left the job, in a host that has had some in it.
    pub detached: Option<Time>,
}

impl OutsideLoops {
    pub fn handle_roster(&mut self, now: Time, roster: &Roster) {
        let since = |serial: Serial| (serial, self.resting.get(&serial).copied().unwrap_or(now));
        self.resting = roster.resting.iter().map(|(serial, _)| since(*serial)).collect();
        self.coming = (roster.coming > 0).then(|| self.coming.unwrap_or(now));
        let have_left = roster.alive.is_empty() && roster.finished_by.or(roster.closed_by).or(roster.left_by).is_some();
        self.detached = (have_left && roster.coming == 0).then(|| self.detached.unwrap_or(now));
    }
}
