//! One end of a session: it numbers and keeps what it sends, and hands on what it receives once and in order.

use std::collections::VecDeque;

use serde::de::DeserializeOwned;

use super::message::{Encoded, Parcel, SessionId};
use crate::Time;

#[derive(Clone, Debug)]
pub struct Stream {
    session: SessionId,
    /// With the times at which they were sent.
    unacknowledged: VecDeque<(Time, Encoded)>,
    acknowledged: u64,
    received: u64,
    /// Messages that have overtaken the other end's `Switch`, and so perhaps its last direct ones. `None` after that.
    early: Option<Vec<Encoded>>,
}

impl Stream {
    pub fn new(session: SessionId) -> Self {
        Self { session, unacknowledged: VecDeque::new(), acknowledged: 0, received: 0, early: Some(Vec::new()) }
    }

    /// An empty parcel, for the messages that are sent from now on.
    pub fn next_parcel<M>(&self) -> Parcel<M> {
        let first = self.acknowledged + self.unacknowledged.len() as u64;
        Parcel { session: self.session, received: self.received, first, messages: Vec::new() }
    }

    pub fn keep(&mut self, now: Time, message: Encoded) {
        self.unacknowledged.push_back((now, message));
    }

    /// All that the other end may lack.
    pub fn kept(&self) -> Parcel {
        let messages = self.unacknowledged.iter().map(|(_, message)| message.clone()).collect();
        Parcel { first: self.acknowledged, messages, ..self.next_parcel() }
    }

    pub fn unacknowledged_since(&self) -> Option<Time> {
        self.unacknowledged.front().map(|(sent, _)| *sent)
    }

    /// Returns the messages to hand on now, or `None` if the parcel is of another session or follows a gap.
    pub fn accept<M: DeserializeOwned>(&mut self, parcel: Parcel) -> Option<Vec<M>> {
        let seen = self.received.checked_sub(parcel.first).filter(|_| parcel.session == self.session)?;
        while self.acknowledged < parcel.received && self.unacknowledged.pop_front().is_some() {
            self.acknowledged += 1;
        }
        let new = parcel.messages.get(seen as usize..).unwrap_or_default();
        self.received += new.len() as u64;
        let Some(early) = &mut self.early else { return Some(decode_all(new)) };
        early.extend_from_slice(new);
        Some(Vec::new())
    }

    /// The other end's last direct message has arrived. Returns those that were waiting for it.
    pub fn handle_switch<M: DeserializeOwned>(&mut self) -> Vec<M> {
        decode_all(&self.early.take().unwrap_or_default())
    }
}

/// Both ends have proved the token and the version, and every frame has a checksum, so all of them decode.
fn decode_all<M: DeserializeOwned>(messages: &[Encoded]) -> Vec<M> {
    messages.iter().filter_map(|bytes| crate::decode(bytes).ok()).collect()
}
