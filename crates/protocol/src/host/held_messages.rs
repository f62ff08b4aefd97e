//! Messages to workers that wait until the host has synced a new leader's fence.
//!
//! A worker hears that its steps are given up only once its host is a witness of that, for the reason in
//! [`super::workers::refusals`]. Later messages wait behind that one, so to the worker its agent is merely slow. The wait ends
//! with the write, or when the disk counts as failed. Buffers may be released meanwhile, so such a worker is given no
//! state, step or attempt until then.

use std::collections::BTreeMap;

use super::Action;
use crate::Serial;
use crate::local::ToWorker;
use crate::piece::Buffer;

#[derive(Clone, Debug, Default)]
pub struct HeldMessages(BTreeMap<Serial, Vec<ToWorker<Buffer>>>);

impl HeldMessages {
    /// Holds this worker's messages from now on.
    pub fn begin(&mut self, serial: Serial) {
        self.0.entry(serial).or_default();
    }

    pub fn is_holding(&self, serial: Serial) -> bool {
        self.0.contains_key(&serial)
    }

    /// Returns the message if it is to be sent at once. What only explains or extends a wait is never held.
    pub fn pass(&mut self, serial: Serial, message: ToWorker<Buffer>) -> Option<Action> {
        match self.0.get_mut(&serial) {
            Some(held) if !matches!(message, ToWorker::Progress | ToWorker::Holdup(_)) => {
                held.push(message);
                None
            }
            _ => Some(Action::Tell(serial, message)),
        }
    }

    /// Ends all holds, and returns each worker's messages in order.
    pub fn release(&mut self) -> impl Iterator<Item = Action> {
        let held = std::mem::take(&mut self.0).into_iter();
        held.flat_map(|(serial, messages)| messages.into_iter().map(move |message| Action::Tell(serial, message)))
    }
}
