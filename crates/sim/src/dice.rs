//! Random streams. Each source of chance has its own, so that one more message on a link changes neither the other
//! links' delays, nor the disks', nor the faults that are drawn.

use std::ops::{Deref, DerefMut, Range};
use std::time::Duration;

use fastrand::Rng;

/// One stream.
#[derive(Clone, Debug)]
pub struct Dice {
    rng: Rng,
    /// See [`crate::script::Setup::steady`].
    is_steady: bool,
}

impl Dice {
    pub fn new(rng: Rng, is_steady: bool) -> Self {
        Self { rng, is_steady }
    }

    pub fn is_steady(&self) -> bool {
        self.is_steady
    }

    fn split(&mut self) -> Self {
        Self::new(self.rng.fork(), self.is_steady)
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_micros(self.rng.u64(..=longest.as_micros() as u64))
    }

    /// Usually near `typical`, and now and then far more, so that races go both ways.
    pub fn about(&mut self, typical: Duration) -> Duration {
        let tail = if !self.is_steady && self.one_in(50) { typical * 10 } else { typical };
        typical / 2 + self.up_to(tail)
    }

    pub fn one_of(&mut self, numbers: Range<usize>) -> usize {
        self.rng.usize(numbers)
    }

    pub fn one_in(&mut self, n: u32) -> bool {
        self.rng.u32(..n) == 0
    }
}

impl Deref for Dice {
    type Target = Rng;

    fn deref(&self) -> &Rng {
        &self.rng
    }
}

impl DerefMut for Dice {
    fn deref_mut(&mut self) -> &mut Rng {
        &mut self.rng
    }
}

/// The streams of everything around the processes.
pub struct Streams {
    /// Which fault comes when, whom it strikes, and for how long.
    pub faults: Dice,
    /// Which delicate moments get a fault. They are many, and their number changes with the protocol.
    pub ambushes: Dice,
    pub ledger: Dice,
    pub store: Dice,
    /// Each machine's reads and writes.
    pub disks: Vec<Dice>,
    /// By the node that sends, and then by the one that receives.
    pub links: Vec<Vec<Dice>>,
}

impl Streams {
    pub fn new(source: &mut Dice, machines: usize, nodes: usize) -> Self {
        Self {
            faults: source.split(),
            ambushes: source.split(),
            ledger: source.split(),
            store: source.split(),
            disks: (0..machines).map(|_| source.split()).collect(),
            links: (0..nodes).map(|_| (0..nodes).map(|_| source.split()).collect()).collect(),
        }
    }
}
