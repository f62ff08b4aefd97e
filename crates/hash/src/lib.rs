//! The 64-bit XXH3 of large inputs. The values are the standard ones, and are saved, so they must never change.
//!
//! Only the loop over long inputs on x86-64 is ours, since no library both picks AVX-512 at run time and reads ahead.
//! The rest comes from `twox-hash`, which the tests also compare with. See journal/hash.md.

pub mod rounds;
#[cfg(target_arch = "x86_64")]
mod x86;

use twox_hash::XxHash3_64;

#[cfg(target_arch = "x86_64")]
pub use self::x86::Xxh3;

/// Below this, deriving the keys costs more than the quicker loop gains.
const LARGE_BYTES: usize = 32 << 10;

pub fn xxh3(seed: u64, bytes: &[u8]) -> u64 {
    if bytes.len() < LARGE_BYTES || !cfg!(target_arch = "x86_64") {
        return XxHash3_64::oneshot_with_seed(seed, bytes);
    }
    let mut hasher = Xxh3::new(seed);
    hasher.write(bytes);
    hasher.finish()
}

/// Gives the [`xxh3`] of all that is written to it.
#[cfg(not(target_arch = "x86_64"))]
pub struct Xxh3(XxHash3_64);

#[cfg(not(target_arch = "x86_64"))]
impl Xxh3 {
    pub fn new(seed: u64) -> Self {
        Self(XxHash3_64::with_seed(seed))
    }

    pub fn write(&mut self, bytes: &[u8]) {
        std::hash::Hasher::write(&mut self.0, bytes);
    }

    pub fn finish(&self) -> u64 {
        std::hash::Hasher::finish(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_cut_of_any_length_gives_the_standard_hash() {
        let all = Vec::from_iter((0..70_000u32).map(|it| (it.wrapping_mul(2_654_435_761) >> 13) as u8));
        for len in (0..2_200).chain([LARGE_BYTES - 1, LARGE_BYTES, LARGE_BYTES + 1, 65_536, 69_990]) {
            let (bytes, seed) = (&all[len % 7..][..len], [0, 1, u64::MAX, 0x1234_5678_9abc_def0][len % 4]);
            let standard = XxHash3_64::oneshot_with_seed(seed, bytes);
            assert_eq!(xxh3(seed, bytes), standard, "{len} bytes");
            for piece in [1, 48, 64, 65, 1_024, 1_100, 70_000] {
                let mut hasher = Xxh3::new(seed);
                for piece in bytes.chunks(piece) {
                    hasher.write(piece);
                    hasher.write(&[]);
                }
                assert_eq!(hasher.finish(), standard, "{len} bytes in pieces of {piece}");
            }
        }
    }
}
