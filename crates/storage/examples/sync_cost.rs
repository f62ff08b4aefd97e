//! What a small synced write costs when many hosts share one file system, for each way of doing it.
//!
//! `sync_cost DIR WRITERS BYTES WAY...`. The writers start each step together, as hosts do, and the step waits for the
//! slowest, so that is the figure to compare. The ways take turns, so that they meet the same background noise.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Barrier;
use std::time::{Duration, Instant};

use instep_protocol::Step;
use instep_protocol::coordinator::StoreRequest;
use instep_protocol::piece::{ObjectName, PieceKey, PieceKind};
use instep_storage::{Disk, Store};
use object_store::ObjectStoreExt;
use object_store::local::LocalFileSystem;
use rustix::fs::{FallocateFlags, OFlags};

const STEPS: u64 = 150;
const PAUSE: Duration = Duration::from_millis(10);
/// As if a snapshot let the log go this often.
const TRIM_EVERY: u64 = 30;

type Failure = Box<dyn std::error::Error>;
type Write = Box<dyn FnMut(u64, &[u8]) -> Result<(), Failure>>;

fn key(step: u64, writer: usize) -> PieceKey {
    PieceKey { step: Step(step), kind: PieceKind::Shard, origin: 0, index: writer as u32 }
}

fn prepare(way: &str, root: &Path, writer: usize, bytes: usize) -> Result<Write, Failure> {
    let (shared, own) = (root.join(way), root.join(way).join(writer.to_string()));
    fs::create_dir_all(&own)?;
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_all().build();
    Ok(match way {
        "disk" | "disk-untrimmed" => {
            let (disk, trims) = (Disk::open(&own)?, way == "disk");
            Box::new(move |step, data| {
                if trims && step % TRIM_EVERY == 0 {
                    disk.trim(Step(step));
                }
                Ok(disk.write(&[(key(step, writer), data)])?)
            })
        }
        "store" => {
            let (store, runtime) = (Store::open(&format!("file://{}", shared.display()))?, runtime()?);
            runtime.block_on(store.answer(StoreRequest::Prepare));
            Box::new(move |step, data| {
                let object = ObjectName { step: Step(step), index: writer as u32, ..ObjectName::default() };
                Ok(runtime.block_on(store.put(object, vec![(key(step, writer), data.to_vec().into())]))?)
            })
        }
        "object_store" => {
            let (store, runtime) = (LocalFileSystem::new_with_prefix(&shared)?.with_fsync(true), runtime()?);
            Box::new(move |step, data| {
                runtime.block_on(store.put(&format!("{step}-{writer}").into(), data.to_vec().into()))?;
                Ok(())
            })
        }
        _ => bare_file(way, &own.join("file"), bytes as u64)?,
    })
}

fn bare_file(way: &str, path: &Path, bytes: u64) -> Result<Write, Failure> {
    let (file, slots) = (File::create(path)?, if way.starts_with("overwrite") { 16 } else { STEPS });
    match way.trim_end_matches("-direct") {
        "append" => {}
        "fallocate" => rustix::fs::fallocate(&file, FallocateFlags::empty(), 0, bytes * slots)?,
        "overwrite" => file.write_all_at(&vec![0; (bytes * slots) as usize], 0)?,
        _ => return Err(format!("unknown way {way}").into()),
    }
    file.sync_all()?;
    let flags = if way.ends_with("-direct") { OFlags::DIRECT } else { OFlags::empty() };
    let file = File::options().write(true).custom_flags(flags.bits().cast_signed()).open(path)?;
    Ok(Box::new(move |step, data| Ok(file.write_all_at(data, step % slots * bytes).and_then(|()| file.sync_data())?)))
}

fn main() -> Result<(), Failure> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [dir, writers, bytes, ways @ ..] = &args[..] else { return Err("usage: DIR WRITERS BYTES WAY...".into()) };
    let (root, writers, bytes) = (tempfile::tempdir_in(dir)?, writers.parse()?, bytes.parse::<usize>()?);
    let (buffer, barrier) = (vec![7; bytes + 4096], Barrier::new(writers));
    let data = &buffer[buffer.as_ptr().align_offset(4096)..][..bytes];
    let run = |writer: usize| -> Result<Vec<Duration>, Failure> {
        let mut writes =
            ways.iter().map(|way| prepare(way, root.path(), writer, bytes)).collect::<Result<Vec<_>, _>>()?;
        let mut times = Vec::new();
        for turn in 0..STEPS as usize * ways.len() {
            std::thread::sleep(PAUSE);
            barrier.wait();
            let start = Instant::now();
            writes[turn % ways.len()]((turn / ways.len()) as u64, data)?;
            times.push(start.elapsed());
            barrier.wait();
        }
        Ok(times)
    };
    // The others would wait at the barrier for ever.
    let give_up = |error: Failure| -> Vec<Duration> {
        eprintln!("{error}");
        std::process::exit(1)
    };
    let times: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..writers).map(|n| scope.spawn(move || run(n).unwrap_or_else(give_up))).collect();
        threads.into_iter().flat_map(|thread| thread.join()).collect()
    });
    for (n, way) in ways.iter().enumerate() {
        let turns = (n..times[0].len()).step_by(ways.len());
        let mut slowest: Vec<_> = turns.flat_map(|turn| times.iter().map(|own| own[turn]).max()).collect();
        slowest.sort();
        let [p50, p90] = [50, 90].map(|percent| slowest[slowest.len() * percent / 100].as_secs_f64() * 1e3);
        let mean = slowest.iter().sum::<Duration>().as_secs_f64() * 1e3 / STEPS as f64;
        println!(
            "{writers:3} x {bytes:7} B {way:17} slowest writer, ms: p50 {p50:6.2}  p90 {p90:6.2}  mean {mean:6.2}"
        );
    }
    Ok(())
}
