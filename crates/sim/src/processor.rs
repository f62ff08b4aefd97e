//! Processor time: a process handles one event after another, and each message and handshake takes a while.
//!
//! Events take no time unless a script has starved the process, or made its machine noisy.

use std::time::Duration;

use instep_protocol::Time;

use crate::agent::{self, PeerPacket};
use crate::control::{self, Packet};
use crate::world::{Event, World};

/// What a starved process spends on an event.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    /// For each message that it receives.
    pub message: Duration,
    /// For its half of each handshake.
    pub handshake: Duration,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Processor {
    pub costs: Costs,
    pub starved_until: Time,
    busy_until: Time,
}

impl Processor {
    /// The bytes a second that it can echo, at one message for each frame, if it is starved.
    pub fn echo_rate(&self, now: Time) -> Option<u64> {
        const FRAME_BYTES: f64 = 32_768.0;
        (now < self.starved_until).then(|| (FRAME_BYTES / self.costs.message.as_secs_f64()) as u64)
    }

    /// Queues an event. Returns when it is handled, unless that is now.
    fn enqueue(&mut self, now: Time, cost: impl FnOnce(Costs) -> Duration) -> Option<Time> {
        let is_starved = now < self.starved_until;
        if !is_starved && self.busy_until < now {
            return None;
        }
        self.busy_until = self.busy_until.max(now) + if is_starved { cost(self.costs) } else { Duration::ZERO };
        Some(self.busy_until)
    }
}

impl World {
    /// Returns the event if it is to be handled now. Otherwise it comes again when it has had its turn.
    pub fn await_processor(&mut self, mut event: Event) -> Option<Event> {
        let now = self.now;
        if let Event::Agent(pid, _) = &event
            && let Some(until) = self.noise.get_mut(self.homes[*pid]).and_then(|noise| noise.stalled_until(now))
        {
            let processor = &mut self.machines[self.homes[*pid]].processor;
            processor.busy_until = processor.busy_until.max(until);
        }
        let turn = match &mut event {
            Event::Agent(pid, input) => self.machines[self.homes[*pid]].processor.enqueue(now, |costs| match input {
                agent::Input::Peer(_, PeerPacket::Greeting(_) | PeerPacket::Proof(_)) => costs.handshake,
                agent::Input::Peer(..) | agent::Input::Link(..) | agent::Input::Passed(_) => costs.message,
                agent::Input::Delegated(..) => costs.message,
                _ => Duration::ZERO,
            }),
            // As in the real shell, the ledger's answers don't wait behind the hosts' messages.
            Event::Control(_, control::Input::Appended(_) | control::Input::Page(_) | control::Input::Uptime(_)) => {
                None
            }
            Event::Control(pid, input) => {
                let seat = self.seats.iter_mut().find(|seat| seat.process == Some(*pid));
                seat.and_then(|seat| {
                    let turn = seat.processor.enqueue(now, |costs| match input {
                        control::Input::Link(_, Packet::Hello(_)) => costs.handshake,
                        control::Input::Link(..) => costs.message,
                        _ => Duration::ZERO,
                    })?;
                    if let control::Input::Tick { waited } = input {
                        *waited = turn - now;
                    }
                    Some(turn)
                })
            }
            _ => None,
        };
        match (turn, event) {
            (Some(turn), event) => {
                self.at(turn, Event::Dequeued(Box::new(event)));
                None
            }
            (None, Event::Dequeued(event)) => Some(*event),
            (None, event) => Some(event),
        }
    }
}
