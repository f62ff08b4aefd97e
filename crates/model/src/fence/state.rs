//! The state of the store and the leaders, and the receipts given so far.

pub const MAX_LEADERS: usize = 3;
pub const MAX_LATE_PUTS: usize = 2;
/// How many sequence numbers there are, and how many steps there can be.
pub const SLOTS: usize = 8;

pub type Term = u8;

/// A set of numbers below [`SLOTS`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Set(u8);

/// Every step that any leader computes has a number of its own, which also names its data object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Record {
    pub sequence: u8,
    /// With the term, this stands for the leader's nonce.
    pub author: u8,
    pub term: Term,
    pub is_fence: bool,
    pub steps: Set,
    /// The objects that are still needed.
    pub data: Set,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Leader {
    Standby,
    PuttingFence(Record),
    /// The second listing has yet to visit the sequence numbers in `unvisited`.
    Listing {
        fence: Record,
        unvisited: Set,
    },
    Leading {
        committed: Record,
        in_flight: Option<Record>,
    },
}

/// How many more times each of these may happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Attempts to take over, by any leader. One that was deposed may try again.
    pub fences: u8,
    pub steps: u8,
    pub unknown_outcomes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub records: [Option<Record>; SLOTS],
    /// The term in the name of each data object that exists.
    pub objects: [Option<Term>; SLOTS],
    /// Puts whose senders have stopped waiting for them. They may land at any time, or never.
    pub late_puts: [Option<Record>; MAX_LATE_PUTS],
    /// Sequence numbers for which a delete was sent. It may land at any time, and again if it was retried.
    pub late_deletes: Set,
    pub leaders: [Leader; MAX_LEADERS],
    /// The last term that the first leader's ledger gave out.
    pub ledger_term: Term,
    pub budget: Budget,
    pub receipts: Set,
    /// Receipts were given for two chains.
    pub forked: bool,
}

impl Set {
    pub fn above(number: u8) -> Self {
        Self(u8::MAX << number << 1)
    }

    pub fn contains(self, number: usize) -> bool {
        self.0 & (1 << number) != 0
    }

    pub fn includes(self, other: Self) -> bool {
        other.0 & !self.0 == 0
    }

    pub fn with(self, number: usize) -> Self {
        Self(self.0 | (1 << number))
    }

    pub fn without(self, number: usize) -> Self {
        Self(self.0 & !(1 << number))
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..SLOTS).filter(move |&number| self.contains(number))
    }
}

impl State {
    pub fn new(budget: Budget) -> Self {
        // The term is above the one that a fresh ledger gives out.
        let first = Record { sequence: 0, author: 0, term: 2, is_fence: true, steps: Set(0), data: Set(0) };
        let mut state = Self {
            records: [None; SLOTS],
            objects: [None; SLOTS],
            late_puts: [None; MAX_LATE_PUTS],
            late_deletes: Set(0),
            leaders: [Leader::Standby; MAX_LEADERS],
            ledger_term: first.term,
            budget,
            receipts: Set(0),
            forked: false,
        };
        state.records[0] = Some(first);
        state.leaders[0] = Leader::Leading { committed: first, in_flight: None };
        state
    }

    pub fn newest(&self) -> Option<Record> {
        self.records.iter().flatten().last().copied()
    }

    pub fn give_receipts(&mut self, steps: Set) {
        if steps.includes(self.receipts) {
            self.receipts = steps;
        } else if !self.receipts.includes(steps) {
            self.forked = true;
        }
    }
}
