//! The other processes of a stand-in that is a group. Only its head keeps a history, which is that of the whole worker.

use std::ops::Range;

use instep_worker::group::Group;
use instep_worker::{Error, Receipt, Samples};
use serde::Serialize;
use serde::de::DeserializeOwned;

#[derive(Clone, Copy)]
pub struct Fellows(Option<&'static Group>);

impl Fellows {
    pub fn meet() -> Result<Self, Error> {
        Group::of_this_process().map(Self)
    }

    /// With this one.
    pub fn count(self) -> u64 {
        self.0.map_or(1, |group| group.processes() as u64)
    }

    /// This process's part of a tensor's elements. `None` in a plain worker.
    pub fn part(self, elements: u64) -> Option<Range<u64>> {
        let edge = |process: usize| elements * process as u64 / self.count();
        self.0.map(|group| edge(group.process())..edge(group.process() + 1))
    }

    /// Every process's value, in process order.
    pub fn gather<T: Serialize + DeserializeOwned>(self, label: &str, own: T) -> Result<Vec<T>, Error> {
        let Some(group) = self.0 else { return Ok(vec![own]) };
        let ours = |error: serde_json::Error| Error::User(error.into());
        let all = group.exchange(label, &serde_json::to_vec(&own).map_err(ours)?)?;
        all.iter().map(|bytes| serde_json::from_slice(bytes).map_err(ours)).collect()
    }

    /// The worker's receipt, from this process's.
    pub fn whole_receipt(self, own: &Receipt) -> Result<Receipt, Error> {
        let samples = together(self.gather("receipts", own.samples.clone())?)?;
        Ok(Receipt { samples, ..own.clone() })
    }
}

/// The worker's samples. The checker never sees the processes' own, so it couldn't tell if two had the same.
pub fn together(each: Vec<Samples>) -> Result<Samples, Error> {
    let all: Samples = each.iter().flat_map(|samples| samples.ranges().iter().cloned()).collect();
    if all.len() != each.iter().map(Samples::len).sum::<u64>() {
        return Err(Error::User(format!("the processes' samples overlap: {each:?}").into()));
    }
    Ok(all)
}
