//! What every part of a leader works with.

use std::collections::VecDeque;
use std::time::Duration;

use twox_hash::XxHash3_64;

use super::action::{Action, Config};
use super::fleet::Fleet;
use super::trail::Trail;
use crate::message::ToHost;
use crate::record::Record;
use crate::{HostId, Time};

#[derive(Clone, Debug)]
pub struct Context {
    pub now: Time,
    pub config: Config,
    pub record: Record,
    pub fleet: Fleet,
    pub trail: Trail,
    pub out: VecDeque<Action>,
    pub draws: u64,
}

impl Context {
    pub fn waits_for_store(&self) -> bool {
        self.config.store.is_some() && !(self.config.store_trails && self.record.may_trail())
    }

    pub fn send(&mut self, to: HostId, message: ToHost) {
        self.out.push_back(Action::Send(vec![to], message));
    }

    pub fn send_to_members(&mut self, message: ToHost) {
        let members = self.record.membership.crews.iter().map(|crew| crew.host.id);
        self.out.push_back(Action::Send(members.collect(), message));
    }

    pub fn send_to_all(&mut self, message: ToHost) {
        self.out.push_back(Action::Send(self.fleet.ids().collect(), message));
    }

    pub fn note(&mut self, note: String) {
        self.out.push_back(Action::Note(note));
    }

    pub fn random(&mut self) -> u64 {
        self.draws += 1;
        XxHash3_64::oneshot_with_seed(self.config.seed, &self.draws.to_le_bytes())
    }

    /// The workers that were in a position to work, spares beyond the limit aside.
    pub fn able(&self) -> u32 {
        let awake = self.fleet.awake(self.now);
        let able = awake
            .map(|(peer, roster)| roster.alive.len().saturating_sub(roster.resting.len() + peer.beat.silent.len()));
        (able.sum::<usize>() as u32).min(self.record.limits.max_workers)
    }

    pub fn since(&self, then: Time) -> Duration {
        self.now.saturating_sub(then)
    }
}
