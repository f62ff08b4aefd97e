//! Pinging every peer, to find out which of this host's links work.
//!
//! A small round uses few links, and the next attempt uses others. Without a survey, a split or a firewall that has
//! forgotten every connection would show as one faulty host after another. It is made at most once in an attempt.

use std::collections::BTreeSet;
use std::time::Duration;

use instep_protocol::HostId;
use instep_protocol::message::LinkSurvey;

use super::TICK;

/// In a step that is being run again, a stall of so many deadlines is reason enough. The leader then needs to hear also
/// from the hosts that only wait for working links.
const LONG_STALL: u32 = 3;

pub struct Survey {
    is_retry: bool,
    stalled: Duration,
    results: Option<LinkSurvey>,
    is_of_interest: bool,
}

impl Survey {
    pub fn new(is_retry: bool) -> Self {
        Self { is_retry, stalled: Duration::ZERO, results: None, is_of_interest: false }
    }

    pub fn handle_finished_shard(&mut self) {
        self.stalled = Duration::ZERO;
    }

    /// Takes a tick at which a shard is unfinished. Returns whether every peer is to be pinged now.
    pub fn handle_stalled_tick(&mut self, peers: &[HostId], deadline: Duration, is_any_suspected: bool) -> bool {
        self.stalled += TICK;
        self.is_of_interest |= self.is_retry && self.stalled >= deadline * LONG_STALL;
        let begins = self.results.is_none() && (is_any_suspected || self.is_of_interest);
        if begins {
            self.results = Some(LinkSurvey { answered: BTreeSet::new(), unanswered: peers.iter().copied().collect() });
        }
        begins
    }

    pub fn handle_pong(&mut self, peer: HostId) {
        if let Some(results) = &mut self.results
            && results.unanswered.remove(&peer)
        {
            results.answered.insert(peer);
        }
    }

    pub fn unanswered(&self) -> impl Iterator<Item = HostId> {
        self.results.iter().flat_map(|results| &results.unanswered).copied()
    }

    /// The leader is told only after a failed link or a long stall.
    pub fn for_leader(&mut self, has_link_failed: bool) -> Option<LinkSurvey> {
        self.is_of_interest |= has_link_failed;
        self.results.as_ref().filter(|_| self.is_of_interest).cloned()
    }
}
