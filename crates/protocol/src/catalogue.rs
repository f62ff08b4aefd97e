//! The signatures behind the keys in use.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::encode;
use crate::tensor::{Key, Signature, strong_hash};

/// Attempts that a signature stays unused before it may be forgotten, which bounds the catalogue when names change
/// every step. Forgetting is always safe: whoever submits a key can say again what it stands for.
const IDLE_ATTEMPTS: u64 = 16;

#[derive(Clone, Debug)]
pub struct Listing {
    pub signature: Arc<Signature>,
    pub name_hash: u128,
    /// Its share of a round's payload and table.
    pub payload: u64,
    pub table: u64,
    used: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Catalogue {
    listings: FxHashMap<Key, Listing>,
    attempts: u64,
}

impl Catalogue {
    pub fn insert(&mut self, signature: Arc<Signature>) {
        let encoded = encode(&signature);
        let listing = Listing {
            name_hash: strong_hash(signature.name.as_bytes()),
            payload: signature.padded_bytes(),
            table: encoded.len() as u64,
            used: self.attempts,
            signature,
        };
        self.listings.insert(Key::of(&encoded), listing);
    }

    /// Looks a key up, and keeps it from being forgotten.
    pub fn touch(&mut self, key: Key) -> Option<&Listing> {
        let listing = self.listings.get_mut(&key)?;
        listing.used = self.attempts;
        Some(listing)
    }

    pub fn get(&self, key: Key) -> Option<&Listing> {
        self.listings.get(&key)
    }

    pub fn next_attempt(&mut self) {
        self.attempts += 1;
        if self.attempts.is_multiple_of(IDLE_ATTEMPTS) {
            self.listings.retain(|_, listing| listing.used + IDLE_ATTEMPTS >= self.attempts);
        }
    }
}
