//! Becoming the Python stand-in. It gets the workload already worked out, as JSON on its standard input, so that the
//! sizes and places of tensors have one definition.

use std::hash::{BuildHasher, RandomState};
use std::io::{self, Seek, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use instep_check::history::Birth;
use instep_check::recipe;
use instep_workload::{Batch, Do, Element, Workload, clock};
use serde_json::json;

use crate::Args;

/// Fails if a PyTorch program can't do what the workload asks.
pub fn check_fits_torch(workload: &Workload) -> Result<(), String> {
    let hint = "hint: use --stand-in python";
    if workload.model.specs().iter().any(|spec| matches!(spec.dtype, Element::I32 | Element::I64)) {
        return Err(format!("`model.dtypes`: PyTorch has no gradients of integers\n{hint}"));
    }
    match workload.faults.iter().position(|fault| fault.kind == Do::Mismatch) {
        Some(index) => {
            Err(format!("`fault[{index}]`: instep.torch submits the gradients itself, so none can be wrong\n{hint}"))
        }
        None => Ok(()),
    }
}

/// Returns only if it fails.
pub fn exec(interpreter: &Path, workload: &Workload, birth: &Birth, history: &Path, args: &Args) -> io::Error {
    let (specs, model) = (workload.model.specs(), &birth.job.model);
    let mut places = model.layout();
    places.sort_by_key(|(tensor, _)| *tensor);
    let tensors = places.into_iter().zip(&specs).map(|((tensor, place), spec)| {
        json!([spec.name, spec.dtype, spec.elements(), recipe::phase(tensor), place.start, place.end])
    });
    let batch = match workload.step.batch() {
        Batch::PerWorker(each) => json!({ "batch": each }),
        Batch::Global(total) => json!({ "global_batch": total, "additive": model.is_additive }),
    };
    let plan = json!({
        "label": birth.label,
        "born_us": birth.at_us as i64 - clock::offset_us(),
        "history": history.to_string_lossy(),
        "control": args.control.to_string_lossy(),
        "torch": args.torch,
        "seed": workload.seed,
        "tensors": tensors.collect::<Vec<_>>(),
        "skip": model.skip,
        "state_bytes": workload.model.state_bytes(),
        "batch": batch,
        "starting_share": workload.starting_share(),
        "compute_s": workload.step.compute_ms / 1e3,
        "jitter": workload.step.jitter,
        "order": workload.step.order,
        "finish": workload.step.finish,
        "waits": crate::waits_every_step(workload),
        "give_way_s": crate::pace::give_way(workload, RandomState::new().hash_one(())).as_secs_f64(),
    });
    let input = tempfile::tempfile().and_then(|mut file| {
        file.write_all(plan.to_string().as_bytes())?;
        file.rewind().map(|()| file)
    });
    // Otherwise NumPy starts a thread for every core, in each of hundreds of processes, and uses none.
    let mut python = Command::new(interpreter);
    python.args(["-m", "instep.standin"]).env("OPENBLAS_NUM_THREADS", "1");
    let error = input.map_or_else(|error| error, |input| python.stdin(input).exec());
    io::Error::new(error.kind(), format!("can't run {}: {error}", interpreter.display()))
}
