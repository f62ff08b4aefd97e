//! Prints the GB/s of one core, in the cache and from memory, beside those of `twox-hash`.

use std::hash::Hasher;
use std::hint::black_box;
use std::time::Instant;

use instep_hash::{Xxh3, xxh3};
use twox_hash::XxHash3_64;

const BLOCK_BYTES: usize = 256 << 10;
const TOTAL_BYTES: usize = 1 << 30;

type Hash = fn(&[u8]) -> u64;

fn main() {
    let memory = Vec::from_iter((0..TOTAL_BYTES).map(|it| it as u8));
    let ways: [(&str, Hash); 4] = [
        ("twox-hash, at once", |block| XxHash3_64::oneshot_with_seed(7, block)),
        ("instep, at once", |block| xxh3(7, block)),
        ("twox-hash, in pieces", |block| {
            let mut hasher = XxHash3_64::with_seed(7);
            block.chunks(64 << 10).for_each(|piece| hasher.write(piece));
            hasher.finish()
        }),
        ("instep, in pieces", |block| {
            let mut hasher = Xxh3::new(7);
            block.chunks(64 << 10).for_each(|piece| hasher.write(piece));
            hasher.finish()
        }),
    ];
    for (place, bytes) in [("cache", &memory[..BLOCK_BYTES]), ("memory", &memory[..])] {
        for (name, hash) in ways {
            let rates = [(); 5].map(|()| {
                let (began, blocks) = (Instant::now(), bytes.chunks(BLOCK_BYTES).cycle());
                blocks.take(TOTAL_BYTES / BLOCK_BYTES).for_each(|block| _ = black_box(hash(black_box(block))));
                TOTAL_BYTES as f64 / began.elapsed().as_secs_f64() / 1e9
            });
            println!("{place:7}{name:22}{rates:5.1?}");
        }
    }
}
