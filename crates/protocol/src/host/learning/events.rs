//! The host's events that concern joiners: the leader's orders, fetches, shards that are passed on, and followers' requests.

use crate::host::{Host, Wanted};
use crate::message::{JoinMessage, Ticket};
use crate::piece::PieceKey;
use crate::transfer::FetchFailure;
use crate::{AttemptId, Time};

impl Host {
    /// Learners ask the members for the state however short the log is. This is for the simulator, whose steps are a few bytes.
    pub fn prefer_frozen_states(&mut self) {
        self.supply.prefer_frozen_states();
    }

    /// After a failure, the buffers keep the pieces that have arrived.
    pub fn handle_fetched(&mut self, now: Time, what: &Wanted, outcome: Result<(), FetchFailure>) {
        self.cx.now = self.clock.advance(now);
        self.supply.handle_fetched(&mut self.cx, what, outcome);
        self.tend_workers();
    }

    /// A member has passed on a shard of so many bytes, which is now in its buffer.
    pub fn handle_passed(&mut self, now: Time, attempt: AttemptId, bytes: u64) {
        self.cx.now = self.clock.advance(now);
        if self.supply.handle_passed(self.cx.now, attempt, bytes) {
            self.tend_workers();
        }
    }

    /// A follower with this ticket asks for a piece. Returns whether it should wait, if the piece is not in its buffer yet.
    pub fn handle_follower(&mut self, ticket: Ticket, key: PieceKey) -> bool {
        let actions = self.cx.out.len();
        let is_coming = self.supply.handle_follower(&mut self.cx, ticket, key);
        // The buffers of a fetch that has just begun must be kept.
        if self.cx.out.len() > actions {
            self.tend_workers();
        }
        is_coming
    }

    pub(in crate::host) fn handle_join_message(&mut self, message: JoinMessage) {
        match message {
            JoinMessage::Freeze(order) => return self.donor.handle_order(&mut self.cx, order),
            JoinMessage::Release(id) => return self.donor.release(&mut self.cx, |it| it == id),
            JoinMessage::Relays(relays) => self.supply.handle_relays(&self.cx, relays),
            JoinMessage::Offer(manifest, relays) => self.supply.handle_offer(&mut self.cx, manifest, relays),
        }
        self.tend_workers();
    }

    /// Messages on the old link may have been lost, and a new leader knows of no frozen state.
    pub(in crate::host) fn release_frozen_states(&mut self) {
        self.donor.release(&mut self.cx, |_| true);
    }
}
