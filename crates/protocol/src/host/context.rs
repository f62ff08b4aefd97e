//! What every part of a host's machine works with.

use std::collections::VecDeque;
use std::time::Duration;

use super::action::{Action, Link, Sink, Source};
use super::puts::Puts;
use crate::local::ToWorker;
use crate::message::{Cadence, Hello, ToLeader};
use crate::piece::{Buffer, PieceKey};
use crate::record::Record;
use crate::{HostId, Serial, Time};

#[derive(Clone, Debug)]
pub struct Context {
    pub now: Time,
    pub hello: Hello,
    pub record: Record,
    pub leader: Option<Link>,
    pub has_store: bool,
    pub store_trails: bool,
    pub puts: Puts,
    pub disk_failing: bool,
    pub out: VecDeque<Action>,
}

impl Context {
    pub fn id(&self) -> HostId {
        self.hello.host.id
    }

    pub fn runs_ahead_of_store(&self) -> bool {
        self.store_trails && self.record.may_trail()
    }

    /// With no leader a message is dropped: the next one voids the attempt, and is told the rest anew.
    pub fn send(&mut self, message: ToLeader) {
        self.out.extend(self.leader.map(|link| Action::Send(link, message)));
    }

    pub fn tell(&mut self, serial: Serial, message: ToWorker<Buffer>) {
        self.out.push_back(Action::Tell(serial, message));
    }

    pub fn save(&mut self, key: PieceKey, source: Source, to: Sink) {
        self.out.push_back(Action::Save { key, source, to });
    }

    pub fn since(&self, then: Time) -> Duration {
        self.now.saturating_sub(then)
    }

    pub fn cadence(&self) -> Cadence {
        Cadence::of(self.record.membership.crews.len())
    }
}
