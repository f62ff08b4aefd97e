//! A pass over many bytes, on as many threads as pay. No thread outlives it, so a program may fork at any time.

use std::num::NonZero;
use std::sync::{LazyLock, Mutex};

/// Starting a thread costs about a tenth of the time that this takes.
pub const BYTES_PER_THREAD: usize = 4 << 20;
static MOST_THREADS: LazyLock<usize> =
    LazyLock::new(|| std::thread::available_parallelism().map_or(1, NonZero::get).min(8));

/// Adds up the results of `work` on all pieces, in any order. `bytes` is their size together.
pub fn combine<P, R: Default + Send>(
    bytes: usize,
    pieces: impl Iterator<Item = P> + Send,
    work: impl Fn(P) -> R + Sync,
    add: impl Fn(R, R) -> R + Sync,
) -> R {
    if bytes as u64 <= instep_protocol::knob("PAR").unwrap_or(32) << 20 {
        return pieces.map(work).fold(R::default(), add);
    }
    let pieces = Mutex::new(pieces);
    let drain = || std::iter::from_fn(|| pieces.lock().ok()?.next()).map(&work).fold(R::default(), &add);
    std::thread::scope(|scope| {
        let helpers = 1..(bytes / BYTES_PER_THREAD).min(*MOST_THREADS);
        // The others take over the work of a thread that can't be started.
        let helpers = Vec::from_iter(helpers.flat_map(|_| std::thread::Builder::new().spawn_scoped(scope, drain)));
        let own = drain();
        helpers.into_iter().map(|helper| helper.join().expect("the work can't panic")).fold(own, &add)
    })
}
