//! What a user's program is offered, applies and has receipts for, recorded for `instep drill -- PROGRAM`.
//!
//! Outside a drill each call here is one load and a branch. `crates/report/src/program/record.rs` reads the lines.

use std::fs::File;
use std::io::Write;
use std::sync::LazyLock;
use std::time::Duration;

use instep_protocol::Step;
use instep_protocol::worker::Receipt;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};

use crate::{Update, tell_user};

/// `OFFSET:PATH`: what the drill's clock adds to the monotonic one, in microseconds, and the file to append to.
pub const DRILL_VARIABLE: &str = "INSTEP_DRILL";

static RECORD: LazyLock<Option<Record>> = LazyLock::new(|| {
    let setting = std::env::var(DRILL_VARIABLE).ok()?;
    let (offset_us, path) = setting.split_once(':')?;
    let offset_us = offset_us.parse().ok()?;
    let file = File::options().create(true).append(true).open(path);
    let file = file.inspect_err(|error| tell_user(&format!("warning: the drill's record {path}: {error}"))).ok()?;
    Some(Record { file, offset_us })
});

struct Record {
    file: File,
    offset_us: i64,
}

fn write(event: impl FnOnce() -> Value) {
    let Some(Record { file, offset_us }) = &*RECORD else { return };
    let monotonic = Duration::try_from(clock_gettime(ClockId::Monotonic)).unwrap_or_default();
    let mut line = event();
    line["t_us"] = (monotonic.as_micros() as i64 + offset_us).into();
    // One write for each line, so that a kill loses nothing earlier. The report finds a line that is missing.
    (&*file).write_all(format!("{line}\n").as_bytes()).ok();
}

pub(crate) fn joined(worker: &str) {
    write(|| json!({ "event": "joined", "worker": worker }));
}

pub(crate) fn loaded(step: Step) {
    write(|| json!({ "event": "loaded", "step": step }));
}

pub(crate) fn drifted(step: Step) {
    write(|| json!({ "event": "drifted", "step": step }));
}

pub(crate) fn unconfirmed() {
    write(|| json!({ "event": "unconfirmed" }));
}

/// The loop asks for its next step.
pub(crate) fn asked() {
    write(|| json!({ "event": "asked" }));
}

pub(crate) fn offered() {
    write(|| json!({ "event": "offered" }));
}

pub(crate) fn submitted() {
    write(|| json!({ "event": "submitted" }));
}

/// Called before `apply`.
pub(crate) fn applying(update: &Update) {
    write(|| {
        let hashes =
            update.tensors.iter().map(|it| instep_hash::xxh3(instep_hash::xxh3(0, it.name.as_bytes()), it.data));
        json!({
            "event": "applied",
            "step": update.step,
            "epoch": update.epoch,
            "replayed": update.replayed,
            "tensors": update.tensors.len(),
            "results": hashes.fold(0, u64::wrapping_add),
        })
    });
}

pub(crate) fn receipt(Receipt { start, members }: &Receipt) {
    write(|| {
        json!({
            "event": "receipt",
            "step": start.step,
            "epoch": start.epoch,
            "members": members.len(),
            "roster": instep_hash::xxh3(0, &instep_protocol::encode(members)),
            "samples": start.samples.ranges(),
            "consumed": start.after.trained_count(),
        })
    });
}
