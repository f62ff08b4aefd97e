//! XXH3 in stages, for an input of whole KiB that several devices hold between them.
//!
//! Each KiB is a *round*, which adds eight sums to the accumulators. Those depend only on its bytes and on the seed.

use std::array::from_fn;

use twox_hash::XxHash3_64;

pub const ROUND_BYTES: usize = 1024;
/// Eight words, least significant byte first.
pub type Sums = [u8; 64];

pub(crate) const PRIME_32: u64 = 0x9E37_79B1;
const PRIME_64: u64 = 0x9E37_79B1_85EB_CA87;
pub(crate) const FIRST_SUMS: [u64; 8] = [
    0xC2B2_AE3D,
    PRIME_64,
    0xC2B2_AE3D_27D4_EB4F,
    0x1656_67B1_9E37_79F9,
    0x85EB_CA77_C2B2_AE63,
    0x85EB_CA77,
    0x27D4_EB2F_1656_67C5,
    PRIME_32,
];

fn words(bytes: &[u8]) -> [u64; 8] {
    from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

/// The 192 bytes from which the keys of this seed are taken.
pub fn secret(seed: u64) -> Box<[u8]> {
    XxHash3_64::with_seed(seed).into_secret()
}

/// What a round adds. The last round of an input has another key for its last 64 bytes.
pub fn sums_of(round: &[u8; ROUND_BYTES], secret: &[u8], is_last: bool) -> Sums {
    let mut sums = [0u64; 8];
    for (place, stripe) in round.chunks(64).map(words).enumerate() {
        let keys = words(&secret[if is_last && place == 15 { 121 } else { 8 * place }..]);
        for lane in 0..8 {
            let keyed = stripe[lane] ^ keys[lane];
            sums[lane] = sums[lane].wrapping_add((keyed >> 32) * (keyed & 0xFFFF_FFFF)).wrapping_add(stripe[lane ^ 1]);
        }
    }
    from_fn(|at| sums[at / 8].to_le_bytes()[at % 8])
}

/// The hash of an input whose rounds have these sums.
pub fn hash_of_sums(rounds: &[Sums], secret: &[u8]) -> u64 {
    let (mut total, keys) = (FIRST_SUMS, words(&secret[128..]));
    for (number, sums) in rounds.iter().map(|sums| words(sums)).enumerate() {
        if number > 0 {
            total = from_fn(|lane| (total[lane] ^ total[lane] >> 47 ^ keys[lane]).wrapping_mul(PRIME_32));
        }
        total = from_fn(|lane| total[lane].wrapping_add(sums[lane]));
    }
    merge(total, secret, (rounds.len() * ROUND_BYTES) as u64)
}

/// The hash of `len` bytes, from the accumulators after the last of them.
pub fn finish(accumulators: &Sums, secret: &[u8], len: u64) -> u64 {
    merge(words(accumulators), secret, len)
}

pub(crate) fn merge(sums: [u64; 8], secret: &[u8], len: u64) -> u64 {
    let (keys, mut hash) = (words(&secret[11..]), len.wrapping_mul(PRIME_64));
    for pair in [0, 2, 4, 6] {
        let product = u128::from(sums[pair] ^ keys[pair]) * u128::from(sums[pair + 1] ^ keys[pair + 1]);
        hash = hash.wrapping_add(product as u64 ^ (product >> 64) as u64);
    }
    hash = (hash ^ hash >> 37).wrapping_mul(0x1656_6791_9E37_79F9);
    hash ^ hash >> 32
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rounds_sums_give_the_standard_hash() {
        let bytes = Vec::from_iter((0..9 * 1024u32).map(|it| (it.wrapping_mul(2_654_435_761) >> 13) as u8));
        for (count, seed) in [(1, 0), (2, 7), (9, u64::MAX)] {
            let (input, secret) = (&bytes[..count * ROUND_BYTES], secret(seed));
            let rounds = input.as_chunks().0.iter().enumerate();
            let sums = Vec::from_iter(rounds.map(|(number, round)| sums_of(round, &secret, number + 1 == count)));
            assert_eq!(hash_of_sums(&sums, &secret), XxHash3_64::oneshot_with_seed(seed, input));
        }
    }
}
