//! Keeping workers within a cgroup's limits on processor time and memory.

use rustix::process::Pid;

pub const THREADS_VARIABLE: &str = "OMP_NUM_THREADS";

/// The agent maps every worker's shared memory, and so can look like the largest process. Its death would end them all.
/// This much makes a worker count as if it had half of the memory more.
const WORKER_OOM_SCORE: i32 = 500;

/// The threads for each worker, if a quota gives the host fewer cores than it sees and the user has set no number.
/// PyTorch and BLAS start a thread for each core that they see, and the kernel then throttles the whole cgroup,
/// heartbeats included.
pub fn threads_per_worker(workers: u32) -> Option<usize> {
    let visible = rustix::thread::sched_getaffinity(None).ok()?.count() as usize;
    let granted = std::thread::available_parallelism().ok()?.get();
    share_of_quota(visible, granted, workers).filter(|_| std::env::var_os(THREADS_VARIABLE).is_none())
}

fn share_of_quota(visible: usize, granted: usize, workers: u32) -> Option<usize> {
    (granted < visible).then(|| (granted / workers.max(1) as usize).max(1))
}

/// Has the kernel kill this worker before the agent when memory runs out.
pub fn prefer_as_oom_victim(worker: Pid) {
    let own = std::fs::read_to_string("/proc/self/oom_score_adj").ok().and_then(|text| text.trim().parse::<i32>().ok());
    // The lowest score exempts a process, which an operator has then asked for.
    if let Some(own) = own.filter(|own| *own > -1_000) {
        let score = (own + WORKER_OOM_SCORE).min(1_000);
        std::fs::write(format!("/proc/{}/oom_score_adj", worker.as_raw_pid()), score.to_string()).ok();
    }
}

/// How many processes the kernel has killed for lack of memory, in any cgroup.
pub fn oom_kills() -> Option<u64> {
    let counters = std::fs::read_to_string("/proc/vmstat").ok()?;
    counters.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::share_of_quota;

    #[test]
    fn only_a_quota_is_shared_out() {
        assert_eq!(share_of_quota(96, 96, 8), None);
        assert_eq!(share_of_quota(96, 20, 8), Some(2));
        assert_eq!(share_of_quota(96, 2, 8), Some(1));
    }
}
