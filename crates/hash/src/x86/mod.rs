//! Cuts what is written to the hasher into stripes.

mod stripes;

use twox_hash::XxHash3_64;

use self::stripes::{Accumulators, STRIPE_BYTES, Stripe};

/// Up to this length XXH3 is another function.
const SHORT_BYTES: usize = 240;

/// Gives the [`xxh3`](crate::xxh3) of all that is written to it.
pub struct Xxh3 {
    seed: u64,
    accumulators: Accumulators,
    len: u64,
    /// Ends with the last bytes that were written. The last stripe is hashed differently, so it waits here for more.
    tail: [u8; SHORT_BYTES],
}

impl Xxh3 {
    pub fn new(seed: u64) -> Self {
        Self { seed, accumulators: Accumulators::new(seed), len: 0, tail: [0; SHORT_BYTES] }
    }

    pub fn write(&mut self, bytes: &[u8]) {
        let waiting = (self.len - self.accumulators.bytes()) as usize;
        if waiting + bytes.len() > STRIPE_BYTES {
            let mut first: Stripe = [0; STRIPE_BYTES];
            let (fill, rest) = bytes.split_at(STRIPE_BYTES - waiting);
            first[..waiting].copy_from_slice(&self.tail[SHORT_BYTES - waiting..]);
            first[waiting..].copy_from_slice(fill);
            self.accumulators.add(&[first]);
            self.accumulators.add(rest[..rest.len() - 1].as_chunks().0);
        }
        let kept = bytes.len().min(SHORT_BYTES);
        self.tail.copy_within(kept.., 0);
        self.tail[SHORT_BYTES - kept..].copy_from_slice(&bytes[bytes.len() - kept..]);
        self.len += bytes.len() as u64;
    }

    pub fn finish(&self) -> u64 {
        if self.len <= SHORT_BYTES as u64 {
            return XxHash3_64::oneshot_with_seed(self.seed, &self.tail[SHORT_BYTES - self.len as usize..]);
        }
        self.accumulators.finish(self.tail.last_chunk().expect("the tail is longer than a stripe"), self.len)
    }
}
