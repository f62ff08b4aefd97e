//! The ledger: compare-and-append, with appends that are on their way and may outlive their author.

use instep_protocol::coordinator::Page;
use instep_protocol::job_state::{Item, JobState};

use crate::keyed::Keyed;

/// A coordinator's process. `process % PAIR` is its place in the hosts' list.
pub type Process = usize;

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Append {
    pub author: Process,
    pub position: u64,
    pub after: Option<u64>,
    pub item: Keyed<Item>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Ledger {
    pub items: Keyed<Vec<Keyed<Item>>>,
    /// By author, each of which has at most one.
    pub in_flight: Vec<Append>,
}

impl Ledger {
    pub fn submit(&mut self, append: Append) {
        self.in_flight.push(append);
        self.in_flight.sort_by_key(|append| append.author);
    }

    /// Lets an append arrive, and returns it with whether it was taken.
    pub fn land(&mut self, author: Process, compare: bool) -> Option<(Append, bool)> {
        let append = self.in_flight.remove(self.in_flight.iter().position(|append| append.author == author)?);
        let follows = || append.after.is_none() || append.after == self.items.last().map(|item| item.mark());
        let taken = !compare || (append.position == self.items.len() as u64 && follows());
        if taken {
            self.items.edit(|items| items.push(append.item.clone()));
        }
        Some((append, taken))
    }
}

/// The job's state according to these items.
pub fn fold(items: &[Keyed<Item>]) -> JobState {
    let mut record = JobState::default();
    for item in items {
        match &**item {
            Item::Entry(entry) => record.apply(entry).expect("a ledger that compares is one chain"),
            Item::Checkpoint(whole) => record.clone_from(whole),
        }
    }
    record
}

pub fn page(items: &[Keyed<Item>], from: u64, pulse: u64) -> Page {
    let first = from.min(items.len() as u64);
    Page::decode(first, items[first as usize..].iter().map(|item| item.to_saved()), pulse).expect("our own items")
}
