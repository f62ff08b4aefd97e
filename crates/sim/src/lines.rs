//! Lines of limited bandwidth: one to the stores, and one between the hosts. Each is shared fairly by its transfers.
//!
//! A line is as good as unlimited unless a fault has made it thin.

use std::collections::BTreeMap;
use std::time::Duration;

use instep_protocol::Time;
use instep_protocol::piece::ObjectName;

use crate::world::{Pid, ms};

/// An agent that has not been ticked for this long is paused or dead, and takes no share.
const IDLE: Duration = ms(100);

/// Which line a transfer takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Puts and reads of the store.
    Store,
    /// Reads from other hosts.
    Hosts,
}

/// A line while it is thin.
#[derive(Clone, Copy, Debug, Default)]
pub struct Line {
    pub until: Time,
    pub bytes_per_second: f64,
    /// What each of a coordinator's own requests spends behind the others.
    pub delay: Duration,
}

/// A transfer that is moving.
#[derive(Clone, Copy)]
pub struct Use {
    pub route: Route,
    /// The object, if it is a put.
    pub put: Option<ObjectName>,
}

#[derive(Default)]
pub struct Lines {
    pub lines: [Line; 2],
    /// What each agent moved at its last tick, and when that was.
    users: BTreeMap<Pid, (Time, Vec<Use>)>,
}

impl Lines {
    /// The line, if it is thin now.
    pub fn thin(&self, route: Route, now: Time) -> Option<Line> {
        Some(self.lines[route as usize]).filter(|line| now < line.until)
    }

    pub fn set_uses(&mut self, agent: Pid, now: Time, uses: Vec<Use>) {
        if uses.is_empty() {
            self.users.remove(&agent);
        } else {
            self.users.insert(agent, (now, uses));
        }
    }

    pub fn uses(&self, now: Time) -> impl Iterator<Item = (Pid, &Use)> {
        let awake = self.users.iter().filter(move |(_, (at, _))| now < *at + IDLE);
        awake.flat_map(|(agent, (_, uses))| uses.iter().map(|it| (*agent, it)))
    }

    /// The bytes that each transfer on this line moves in so much time.
    pub fn share(&self, route: Route, now: Time, time: Duration) -> f64 {
        let transfers = self.uses(now).filter(|(_, it)| it.route == route).count().max(1);
        self.thin(route, now)
            .map_or(f64::INFINITY, |line| line.bytes_per_second * time.as_secs_f64() / transfers as f64)
    }
}
