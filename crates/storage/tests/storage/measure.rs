//! The figures in journal/ledger.md: `cargo test -p instep-storage measure -- --ignored --nocapture --test-threads 1`.

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use instep_storage::{Appended, Ledger};
use rustix::process::Signal;
use tokio::time::sleep;

use crate::cluster::{Etcd, ledger_at};

/// The time until the entry has landed, retries included.
async fn append(ledger: &Ledger, position: &mut u64, len: usize) -> Duration {
    let start = Instant::now();
    while !ledger.append(*position, &vec![1; len]).await.is_ok_and(|answer| answer == Appended::Yes) {
        assert!(start.elapsed() < Duration::from_secs(60), "no progress");
    }
    *position += 1;
    start.elapsed()
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [p50, p90, p99, max] = [50, 90, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!("{what:32} p50 {p50:8.2?}  p90 {p90:8.2?}  p99 {p99:8.2?}  max {max:8.2?}");
}

#[tokio::test]
#[ignore = "a measurement"]
async fn appends() {
    let (etcd, dir) = (Etcd::start(3), tempfile::tempdir().unwrap());
    let follower = etcd.cluster.members[(etcd.leader().await + 1) % 3].client_url();
    let ledgers = [Ledger::embedded(dir.path()).unwrap(), etcd.ledger().await, ledger_at(vec![follower]).await];
    let mut ends = [0, 0];
    for (len, count) in [(1000, 500), (1 << 20, 30)] {
        let mut times = [const { Vec::new() }; 3];
        for turn in 0..3 * count {
            times[turn % 3].push(append(&ledgers[turn % 3], &mut ends[(turn % 3).min(1)], len).await);
            sleep(Duration::from_millis(3)).await;
        }
        let ways = ["embedded", "etcd", "etcd by a follower"].into_iter().zip(times);
        ways.for_each(|(way, times)| report(&format!("{way}, {len} B"), times));
    }
}

#[tokio::test]
#[ignore = "a measurement"]
async fn elections() {
    let etcd = Etcd::start(3);
    let (ledger, mut end, mut times) = (etcd.ledger().await, 0, Vec::new());
    for _ in 0..20 {
        let leader = etcd.leader().await;
        etcd.signal(leader, Signal::STOP);
        times.push(append(&ledger, &mut end, 1000).await);
        etcd.signal(leader, Signal::CONT);
        sleep(Duration::from_millis(600)).await;
    }
    report("append with the leader paused", times);
}

#[tokio::test]
#[ignore = "a measurement, which needs strace"]
async fn slow_disks() {
    let etcd = Etcd::start(3);
    let (ledger, mut end, mut times) = (etcd.ledger().await, 0, Vec::new());
    append(&ledger, &mut end, 1000).await;
    let mut strace = Command::new("strace");
    strace.args(["-f", "-e", "trace=fdatasync,fsync", "-e", "inject=fdatasync,fsync:delay_enter=500000"]);
    let mut strace = strace.args((0..3).map(|n| format!("-p{}", etcd.pid(n)))).stderr(Stdio::null()).spawn().unwrap();
    sleep(Duration::from_millis(300)).await;
    for _ in 0..12 {
        times.push(append(&ledger, &mut end, 1000).await);
    }
    println!("etcd's term: {}", etcd.status(0).await.raft_term());
    strace.kill().unwrap();
    strace.wait().unwrap();
    report("append, every sync 500 ms", times);
}
