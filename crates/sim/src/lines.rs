//! Lines of limited bandwidth: one to the stores, and one between the hosts. Each is shared fairly by its transfers.
//!
//! A line is as good as unlimited unless a fault has made it thin.

use std::collections::BTreeMap;
use std::time::Duration;

use instep_protocol::Time;
use instep_protocol::piece::ObjectName;

use crate::Violation;
use crate::cluster::Cluster;
use crate::oracle::demand;
use crate::world::{Pid, ms};

/// An agent that has not been ticked for this long is paused or dead, and takes no share.
const IDLE: Duration = ms(100);
/// The time in which a leader must have learnt that bytes are moving.
const NEWS: Duration = ms(1_500);

/// Which line a transfer takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Puts and reads of the store.
    Store,
    /// Reads from other hosts.
    Hosts,
    /// Writes of pieces. Each disk has the whole rate, and takes them in turn.
    Disks,
    /// Puts alone, as on a thin uplink. They leave the line to the store while this one is thin.
    Puts,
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
    pub lines: [Line; 4],
    /// What each agent moved at its last tick, and when that was.
    users: BTreeMap<Pid, (Time, Vec<Use>)>,
    /// Since when the leader has spoken of a loss while an agent that it hears has moved bytes.
    false_alarm_since: Option<Time>,
}

impl Lines {
    /// The line, if it is thin now.
    pub fn thin(&self, route: Route, now: Time) -> Option<Line> {
        Some(self.lines[route as usize]).filter(|line| now < line.until)
    }

    pub fn route_of_puts(&self, now: Time) -> Route {
        if self.thin(Route::Puts, now).is_some() { Route::Puts } else { Route::Store }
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

impl Cluster {
    /// While a download moves, `status` doesn't say that data is lost. While anything moves, it doesn't advise accepting
    /// a loss.
    pub fn check_advice(&mut self) -> Result<(), Violation> {
        let (now, since) = (self.world.now, self.world.lines.false_alarm_since.take());
        let Some(leader) = self.leader().filter(|_| self.world.lines.uses(now).next().is_some()) else { return Ok(()) };
        let status = leader.machine.status();
        let reason = status.waiting_for.unwrap_or_default();
        let is_heard = |agent: Pid| {
            self.agents[agent].as_ref().is_some_and(|agent| {
                agent.host.record().commit.ballot() == leader.machine.record().commit.ballot()
                    && status.hosts.iter().any(|host| host.id == agent.id.to_string() && host.silent_ms < 200)
            })
        };
        let is_false = |it: &Use| reason.contains("--accept-data-loss") || (status.data_lost && it.put.is_none());
        let is_awake = self.world.seats[leader.seat].paused_until < now;
        if is_awake && self.world.lines.uses(now).any(|(agent, it)| is_false(it) && is_heard(agent)) {
            let since = *self.world.lines.false_alarm_since.insert(since.unwrap_or(now));
            demand!(now < since + NEWS, Contract, "bytes are moving, and the status says that it waits for {reason}");
        }
        Ok(())
    }
}
