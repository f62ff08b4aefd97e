//! The tensors that are ready everywhere and in no round yet, with a running total of their bytes.

use crate::catalogue::Catalogue;
use crate::tensor::Key;

#[derive(Clone, Debug, Default)]
pub struct FusionQueue {
    keys: Vec<Key>,
    /// How many of the keys are in `payload`. The catalogue forgets nothing within an attempt, so none is counted again.
    counted: usize,
    payload: u64,
}

impl FusionQueue {
    pub fn keys(&self) -> &[Key] {
        &self.keys
    }

    pub fn push(&mut self, key: Key) {
        self.keys.push(key);
    }

    /// `None` while a signature is on its way.
    pub fn payload(&mut self, catalogue: &Catalogue) -> Option<u64> {
        while let Some(key) = self.keys.get(self.counted) {
            self.payload = self.payload.saturating_add(catalogue.get(*key)?.payload);
            self.counted += 1;
        }
        Some(self.payload)
    }

    pub fn take(&mut self) -> Vec<Key> {
        std::mem::take(self).keys
    }
}
