//! The priority of the threads that send and judge heartbeats.

use rustix::process::{getpriority_process, setpriority_process};

/// About nine times an ordinary thread's share of a busy core.
const BOOST: i32 = 10;

/// Lets the calling thread run ahead of workers and their data loaders, so that a busy machine does not seem silent. Without
/// `CAP_SYS_NICE` or a raised `ulimit -e` nothing changes, and the failure timeout follows the longer silences. Threads that
/// it starts don't inherit that. See journal/failure-detector.md.
pub fn raise_thread_priority() {
    if instep_protocol::is_off('N') {
        return;
    }
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: both calls are about the calling thread, and the second only reads `parameters`.
    let is_ordinary = unsafe {
        libc::sched_getscheduler(0) == libc::SCHED_OTHER
            && libc::sched_setscheduler(0, (if instep_protocol::is_off('B') { libc::SCHED_BATCH } else { libc::SCHED_OTHER }) | libc::SCHED_RESET_ON_FORK, &parameters) == 0
    };
    // On Linux these are about the calling thread too.
    if is_ordinary && let Ok(niceness) = getpriority_process(None) {
        setpriority_process(None, niceness - instep_protocol::knob("BOOST").map_or(BOOST, |it| it as i32)).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_the_rest_of_the_process_nor_a_later_thread_runs_ahead_of_ordinary_ones() {
        let niceness = || getpriority_process(None).unwrap();
        let before = niceness();
        let raised = std::thread::spawn(move || {
            raise_thread_priority();
            (niceness(), std::thread::spawn(niceness).join().unwrap())
        });
        let (own, later) = raised.join().unwrap();
        assert!([before, (before - BOOST).max(-20)].contains(&own));
        assert_eq!((niceness(), later), (before, own.max(0)));
    }
}
