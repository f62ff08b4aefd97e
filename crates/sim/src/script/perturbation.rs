//! Other timings for every script, such as a change to the protocol would bring. See journal/scripted-scenarios.md.

use std::time::Duration;

use fastrand::Rng;

use crate::world::{Event, World, ms};
use crate::{agent, control};

/// Random delays are seeded from this many apart for each perturbation.
const MOST_TIMINGS: u64 = 1_000_000;
const EXTRA_MESSAGE_ONE_IN: u32 = 8;

#[derive(Clone, Debug)]
pub struct Perturbation {
    pub first_seed: u64,
    /// What a message usually takes. Disks, the store and the ledger take multiples of it.
    pub latency: Duration,
    /// The setup's `compute` is multiplied by this.
    pub compute: f64,
    extra_messages: Option<Rng>,
}

impl Perturbation {
    /// Number 0 changes nothing. The next twelve have every pair of four latencies and three speeds of computation.
    pub fn numbered(number: u64) -> Self {
        if number == 0 {
            return Self { first_seed: 0, latency: ms(1), compute: 1., extra_messages: None };
        }
        Self {
            first_seed: number * MOST_TIMINGS,
            latency: Duration::from_micros([1_400, 1_000, 400, 2_000][number as usize % 4]),
            compute: [1.1, 1., 0.9][number as usize % 3],
            extra_messages: Some(Rng::with_seed(number)),
        }
    }

    /// Now and then, answers a message between a host and a coordinator with one that only takes its turn on the link.
    pub fn handle_event(&mut self, world: &mut World, event: &Event) {
        let Some(rng) = &mut self.extra_messages else { return };
        let ends = |connection: usize| {
            let connection = world.net.connections[connection];
            (world.homes[connection.agent], world.net.seat(connection.seat))
        };
        let (from, to) = match event {
            Event::Agent(_, agent::Input::Link(connection, _)) => ends(*connection),
            Event::Control(_, control::Input::Link(connection, _)) => {
                let (host, coordinator) = ends(*connection);
                (coordinator, host)
            }
            _ => return,
        };
        if rng.u32(..EXTRA_MESSAGE_ONE_IN) == 0 {
            world.send(from, to, Event::Nothing);
        }
    }
}
