//! Measuring the memory that the machine and the process's control groups leave.

use std::fs::read_to_string;
use std::path::Path;
use std::time::Duration;

use instep_protocol::budget::{Budget, MachineMemory};

use crate::event_sender::{Event, EventSender};

const MEASURE_EVERY: Duration = Duration::from_secs(1);

/// The names in one version of the kernel's control groups.
struct Version {
    /// As in `/proc/self/cgroup`, and below the mount point.
    controller: &'static str,
    limit: &'static str,
    usage: &'static str,
    /// The entries of `memory.stat` for pages that the kernel can drop.
    cache: [&'static str; 2],
}

const VERSIONS: [Version; 2] = [
    Version { controller: "", limit: "memory.max", usage: "memory.current", cache: ["active_file", "inactive_file"] },
    Version {
        controller: "memory",
        limit: "memory.limit_in_bytes",
        usage: "memory.usage_in_bytes",
        cache: ["total_active_file", "total_inactive_file"],
    },
];

/// Posts the budget with a new measurement, for as long as the task runs.
pub async fn watch(budget: Budget, event_sender: EventSender) {
    while let Ok(machine) = tokio::task::spawn_blocking(|| measure(Path::new("/"))).await {
        event_sender.post(Event::Budget(Budget { machine, ..budget }));
        tokio::time::sleep(MEASURE_EVERY).await;
    }
}

fn measure(root: &Path) -> Option<MachineMemory> {
    let machine = read_to_string(root.join("proc/meminfo")).ok()?;
    let mut least = MachineMemory {
        total: entry(&machine, "MemTotal:")? << 10,
        available: entry(&machine, "MemAvailable:")? << 10,
    };
    for line in read_to_string(root.join("proc/self/cgroup")).unwrap_or_default().lines() {
        let Some((controller, group)) = line.split_once(':').and_then(|(_, rest)| rest.split_once(":/")) else {
            continue;
        };
        let Some(version) = VERSIONS.iter().find(|version| version.controller == controller) else { continue };
        let mount = root.join("sys/fs/cgroup").join(controller);
        for memory in Path::new(group).ancestors().filter_map(|group| of_group(&mount.join(group), version)) {
            least = MachineMemory {
                total: least.total.min(memory.total),
                available: least.available.min(memory.available),
            };
        }
    }
    Some(least)
}

/// `None` if the group has no limit.
fn of_group(group: &Path, version: &Version) -> Option<MachineMemory> {
    let number = |name| read_to_string(group.join(name)).ok()?.trim().parse::<u64>().ok();
    let (total, usage) = (number(version.limit)?, number(version.usage)?);
    let statistics = read_to_string(group.join("memory.stat")).ok()?;
    let cache: u64 = version.cache.iter().filter_map(|name| entry(&statistics, name)).sum();
    Some(MachineMemory { total, available: total.saturating_sub(usage.saturating_sub(cache)) })
}

/// The number on the line that begins with this word.
fn entry(text: &str, name: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next()?.parse().ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tightest_group_counts_and_its_page_cache_is_available() {
        let root = tempfile::tempdir().unwrap();
        let write = |name: &str, text: &str| {
            let path = root.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        };
        write("proc/meminfo", "MemTotal:   100 kB\nMemFree:   1 kB\nMemAvailable:   50 kB\n");
        write("proc/self/cgroup", "0::/job/task\n");
        write("sys/fs/cgroup/job/task/memory.max", "max\n");
        assert_eq!(measure(root.path()), Some(MachineMemory { total: 102_400, available: 51_200 }));

        write("sys/fs/cgroup/job/memory.max", "9000\n");
        write("sys/fs/cgroup/job/memory.current", "8000\n");
        write("sys/fs/cgroup/job/memory.stat", "anon 5000\ninactive_file 2000\nactive_file 1000\n");
        assert_eq!(measure(root.path()), Some(MachineMemory { total: 9_000, available: 4_000 }));
    }
}
