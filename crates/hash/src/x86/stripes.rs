//! XXH3's loop over a long input. It is plain arithmetic on eight words, which the compiler vectorises for each processor.

use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
use std::array::from_fn;
use std::sync::LazyLock;

use multiversion::multiversion;
use twox_hash::XxHash3_64;

use crate::rounds::{FIRST_SUMS, PRIME_32, merge};

pub const STRIPE_BYTES: usize = 64;
pub type Stripe = [u8; STRIPE_BYTES];
type Words = [u64; 8];

const SECRET_BYTES: usize = 192;
type Secret = [u8; SECRET_BYTES];
/// The accumulators are scrambled after so many stripes.
const BLOCK_STRIPES: usize = 16;
/// A processor's own reading ahead stops at the end of each page.
const READ_AHEAD_BYTES: usize = 2048;

static STANDARD_SECRET: LazyLock<Box<[u8]>> = LazyLock::new(|| XxHash3_64::new().into_secret());

#[repr(C, align(64))]
pub struct Accumulators {
    /// For each stripe of a block. They overlap in the secret, where each would straddle two cache lines.
    keys: [Words; BLOCK_STRIPES],
    sums: Words,
    stripes: u64,
    secret: Secret,
}

impl Accumulators {
    pub fn new(seed: u64) -> Self {
        let (standard, mut secret) = (STANDARD_SECRET.as_chunks().0, [0; SECRET_BYTES]);
        for (nth, (word, standard)) in secret.as_chunks_mut().0.iter_mut().zip(standard).enumerate() {
            let offset = if nth % 2 == 0 { seed } else { seed.wrapping_neg() };
            *word = u64::from_le_bytes(*standard).wrapping_add(offset).to_le_bytes();
        }
        Self { keys: from_fn(|place| words(&secret[8 * place..])), sums: FIRST_SUMS, stripes: 0, secret }
    }

    /// How many have been added.
    pub fn bytes(&self) -> u64 {
        self.stripes * STRIPE_BYTES as u64
    }

    /// At least one more byte must follow these.
    pub fn add(&mut self, stripes: &[Stripe]) {
        add(self, stripes);
    }

    /// The hash of an input of `len` bytes that ends with `last`, and whose earlier stripes have been added.
    pub fn finish(&self, last: &Stripe, len: u64) -> u64 {
        let (mut sums, mut terms) = (self.sums, Terms::default());
        terms.add(last, &words(&self.secret[SECRET_BYTES - STRIPE_BYTES - 7..]));
        terms.add_to(&mut sums);
        merge(sums, &self.secret, len)
    }
}

/// All that this calls is inlined, so that it is compiled anew for each target.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn add(to: &mut Accumulators, mut stripes: &[Stripe]) {
    let (mut sums, mut place) = (to.sums, (to.stripes % BLOCK_STRIPES as u64) as usize);
    let last_keys = words(&to.secret[SECRET_BYTES - STRIPE_BYTES..]);
    to.stripes += stripes.len() as u64;
    while !stripes.is_empty() {
        let (block, rest) = stripes.split_at(stripes.len().min(BLOCK_STRIPES - place));
        let mut terms = Terms::default();
        for (stripe, keys) in block.iter().zip(&to.keys[place..]) {
            // SAFETY: every x86-64 has SSE, and a prefetch of any address is harmless.
            unsafe { _mm_prefetch::<_MM_HINT_T1>(stripe.as_ptr().wrapping_add(READ_AHEAD_BYTES).cast()) };
            terms.add(stripe, keys);
        }
        terms.add_to(&mut sums);
        (place, stripes) = ((place + block.len()) % BLOCK_STRIPES, rest);
        if place == 0 {
            sums = from_fn(|lane| (sums[lane] ^ sums[lane] >> 47 ^ last_keys[lane]).wrapping_mul(PRIME_32));
        }
    }
    to.sums = sums;
}

/// What some stripes of one block add to the accumulators. A word goes to its neighbour's, and that swap is made only once.
#[derive(Default)]
struct Terms {
    products: Words,
    words: Words,
}

impl Terms {
    #[inline(always)]
    fn add(&mut self, stripe: &Stripe, keys: &Words) {
        let data = words(stripe);
        for lane in 0..8 {
            let keyed = data[lane] ^ keys[lane];
            self.products[lane] = self.products[lane].wrapping_add((keyed & 0xFFFF_FFFF) * (keyed >> 32));
            self.words[lane] = self.words[lane].wrapping_add(data[lane]);
        }
    }

    #[inline(always)]
    fn add_to(&self, sums: &mut Words) {
        *sums = from_fn(|lane| sums[lane].wrapping_add(self.products[lane]).wrapping_add(self.words[lane ^ 1]));
    }
}

/// The first eight.
#[inline(always)]
fn words(bytes: &[u8]) -> Words {
    let words = &bytes.as_chunks().0[..8];
    from_fn(|lane| u64::from_le_bytes(words[lane]))
}
