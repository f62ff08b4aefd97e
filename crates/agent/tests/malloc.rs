//! It measures the whole process's memory, so no other test may share its program.
#![cfg(target_env = "gnu")]

use std::hint::black_box;
use std::sync::Barrier;

const THREADS: usize = 4;
const BURST_MIB: usize = 10;

fn private_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let mut words = status.split_whitespace().skip_while(|word| *word != "RssAnon:");
    words.nth(1).unwrap().parse::<usize>().unwrap() >> 10
}

fn use_buffers(count: usize) {
    black_box(vec![vec![1u8; 256 << 10]; count]);
}

#[tokio::test]
async fn the_memory_of_a_burst_is_kept_until_it_is_released() {
    tokio::spawn(instep_agent::malloc::manage_freed_memory());
    tokio::task::yield_now().await;
    let (barrier, before) = (Barrier::new(THREADS + 1), private_mib());
    let let_them_work = || (0..2).for_each(|_| _ = barrier.wait());
    let [kept, released, kept_again] = std::thread::scope(|scope| {
        for _ in 0..THREADS {
            scope.spawn(|| {
                for buffers in [4 * BURST_MIB, 1, 4 * BURST_MIB] {
                    barrier.wait();
                    use_buffers(buffers);
                    barrier.wait();
                }
            });
        }
        let_them_work();
        let kept = private_mib();
        instep_agent::malloc::release_freed_memory(let_them_work);
        let released = private_mib();
        let_them_work();
        [kept, released, private_mib()].map(|mib| mib.saturating_sub(before))
    });
    assert!(kept.min(kept_again) > (THREADS - 1) * BURST_MIB, "{kept} and {kept_again} MiB are kept");
    assert!(released < BURST_MIB / 2, "{released} MiB are left");
}
