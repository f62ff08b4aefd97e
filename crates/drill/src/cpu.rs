//! This machine's CPU time and CPU steal, from `/proc/stat`.

use instep_workload::events::Event;

/// The columns up to and including `steal`. Those after it are counted in `user` and `nice` as well.
const COLUMNS: usize = 8;

/// In clock ticks since the machine started, over all cores.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CpuTimes {
    total: u64,
    steal: u64,
}

impl CpuTimes {
    pub fn read() -> Option<Self> {
        Self::parse(&std::fs::read_to_string("/proc/stat").ok()?)
    }

    fn parse(stat: &str) -> Option<Self> {
        let columns = stat.lines().next()?.strip_prefix("cpu ")?.split_whitespace().take(COLUMNS);
        let ticks: Vec<u64> = columns.map(|column| column.parse().ok()).collect::<Option<_>>()?;
        Some(Self { total: ticks.iter().sum(), steal: *ticks.get(COLUMNS - 1)? })
    }

    pub fn since(self, earlier: Self, machine: u32) -> Event {
        let seconds = |now: u64, then| now.saturating_sub(then) as f64 / rustix::param::clock_ticks_per_second() as f64;
        Event::Cpu { machine, total_s: seconds(self.total, earlier.total), steal_s: seconds(self.steal, earlier.steal) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steal_is_the_eighth_column_and_guests_are_not_counted_twice() {
        let times = CpuTimes::parse("cpu  100 1 20 800 5 0 4 70 33 9\ncpu0 1 2 3\n");
        assert_eq!(times, Some(CpuTimes { total: 1000, steal: 70 }));
    }
}
