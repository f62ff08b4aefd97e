//! The host's events that concern attempts: the start of the next, and the shell's news of the open one.

use std::sync::Arc;

use super::{Attempt, Schedule};
use crate::host::{Host, NonFinitePart, Worker};
use crate::message::{LinkReport, Report, ToLeader, Trouble};
use crate::tensor::Signature;
use crate::{AttemptId, HostId, Serial, WorkerId};

impl Host {
    pub(in crate::host) fn next_attempt(&mut self) {
        let members = self.cx.job.membership.host(self.cx.id()).into_iter().flat_map(|crew| &crew.members);
        let crew: Vec<Serial> = members.map(|member| member.serial).collect();
        if crew != self.crew.0 {
            self.last_tenures.retain(|serial, _| crew.contains(serial));
            self.crew = (crew, self.cx.job.epoch());
        }
        self.begun = self.cx.job.attempt;
        let (record, host) = (&self.cx.job, self.cx.id());
        let is_evicted = |&serial: &Serial| record.is_evicted(WorkerId { host, serial });
        let evicted: Vec<Serial> = self.workers.keys().copied().filter(is_evicted).collect();
        self.for_workers(&evicted, Worker::dismiss);
        self.doubt_unchecked_states();
        self.supply.follow_record(&self.cx);
        self.catalogue.next_attempt();
        let schedule = match (self.planned.take().filter(|(attempt, _)| *attempt == self.begun), &self.plan) {
            (None, _) => Schedule::Negotiated,
            (Some((_, id)), Some(known)) if known.plan.id == id => Schedule::Planned(known.clone()),
            (Some(_), _) => Schedule::Leaving,
        };
        let has_device = |serial| self.workers.get(&serial).is_some_and(Worker::has_device);
        let over = std::mem::replace(&mut self.attempt, Attempt::begin(&mut self.cx, schedule, has_device));
        if let Some(over) = over {
            self.attempt.iter_mut().for_each(|next| next.count_work_in(self.cx.now, &over));
            self.give_verdicts(&over);
        }
        self.expected_peers.follow(&mut self.cx);
    }

    /// A shard of the open attempt is finished and in its buffer.
    pub fn handle_shard(&mut self, attempt: AttemptId, round: u32, _shard: u32, hash: u64) {
        if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
            open.handle_shard(&mut self.cx, round, hash);
        }
    }

    /// The members' parts of a finished shard that are not finite. Call it before that shard's [`Self::handle_shard`].
    pub fn handle_non_finite(&mut self, attempt: AttemptId, parts: Vec<NonFinitePart>) {
        if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
            open.handle_non_finite(parts);
        }
    }

    /// The sum of this tensor is too large for its integer type, so the attempt can finish on no host.
    pub fn handle_overflow(&mut self, attempt: AttemptId, tensor: Arc<Signature>) {
        if self.attempt.as_ref().is_some_and(|open| open.id == attempt) {
            self.cx.send(ToLeader::Report(attempt, Report::Overflow(tensor)));
        }
    }

    pub fn handle_link_report(&mut self, attempt: AttemptId, report: LinkReport) {
        if self.open_attempt() == Some(attempt) {
            self.cx.send(ToLeader::Report(attempt, Report::Links(report)));
        }
    }

    /// A chunk of the attempt from that peer had to be dropped.
    pub fn handle_peer_trouble(&mut self, attempt: AttemptId, peer: HostId) {
        if let Some(open) = self.attempt.as_mut().filter(|open| open.id == attempt) {
            open.complain(&mut self.cx, Trouble::Peer(peer));
        }
    }
}
