//! A user's own program in place of the stand-ins: which faults it can suffer, and when its schedule begins.

use std::ffi::OsString;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;
use std::time::{Duration, Instant};

use instep_protocol::Step;
use instep_workload::{Do, Target, Workload};

/// A program has its own model and steps, so these replace the workload's, which may also be left out.
pub const UNUSED_TABLES: [&str; 2] = ["model={tensors=1,bytes=1}", "step={compute_ms=0}"];

/// The whole fleet runs without a fault for at least this many steps, and this long. Goodput is measured against them.
const CALM: (u64, Duration) = (10, Duration::from_secs(3));
/// How much of a failed worker's output is quoted.
const TAIL_LINES: usize = 12;
const TAIL_BYTES: u64 = 8 << 10;

pub fn check(program: &[OsString]) -> Result<(), String> {
    let name = program.first().and_then(|first| Path::new(first).file_name()).unwrap_or_default();
    if name == "instep" || name == "torchrun" {
        return Err(format!(
            "the drill starts the workers itself, so PROGRAM can't be `{}`\n\
             hint: give the command of one worker, such as `-- python train.py`",
            name.display()
        ));
    }
    Ok(())
}

/// Replaces or removes the faults that need a stand-in's help, and returns what was done to each.
pub fn adapt_faults(workload: &mut Workload) -> Vec<String> {
    let mut changes = Vec::new();
    for (index, mut fault) in std::mem::take(&mut workload.faults).into_iter().enumerate() {
        let instead = match (fault.kind, fault.target) {
            (Do::Stall, _) => Some(Do::Pause),
            (Do::Slow, Target::Host) if fault.factor >= Some(1.0) => Some(Do::Throttle),
            (Do::Slow | Do::Mismatch, _) => None,
            (kind, _) => Some(kind),
        };
        if instead != Some(fault.kind) {
            let fate = instead.map_or("left out".to_owned(), |kind| format!("applied as `{kind}`"));
            changes.push(format!("`fault[{index}]` ({} {}) needs a stand-in, and is {fate}", fault.kind, fault.target));
        }
        if let Some(kind) = instead {
            fault.kind = kind;
            workload.faults.push(fault);
        }
    }
    changes
}

/// The calm before the schedule.
#[derive(Default)]
pub struct Calm {
    began: Option<(Step, Instant)>,
}

impl Calm {
    /// To be called whenever the whole fleet is seen at work.
    pub fn is_over(&mut self, agreed: Step) -> bool {
        let (first, since) = *self.began.get_or_insert((agreed, Instant::now()));
        agreed.0 >= first.0 + CALM.0 && since.elapsed() >= CALM.1
    }
}

/// The last lines of a log.
pub fn tail(log: &Path) -> std::io::Result<String> {
    let (mut file, mut bytes) = (File::open(log)?, Vec::new());
    file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(TAIL_BYTES)))?;
    file.read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let lines: Vec<_> = text.lines().collect();
    Ok(lines[lines.len().saturating_sub(TAIL_LINES)..].join("\n"))
}
