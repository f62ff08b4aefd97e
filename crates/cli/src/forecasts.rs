//! What the last dry run of each job printed, kept on the operator's machine in case the ledger is lost.

use std::path::PathBuf;

use anyhow::Context;
use instep_protocol::JobId;
use instep_protocol::loss::Forecast;

fn folder() -> Option<PathBuf> {
    let chosen = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    let state = chosen.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?;
    Some(state.join("instep/dry-runs"))
}

fn path(job: JobId) -> Option<PathBuf> {
    Some(folder()?.join(format!("{job}.json")))
}

/// Keeps it in place of the job's last one. If that fails, as on a full disk, nothing is left: half a file would refuse
/// every later command, and no repeated dry run could mend it.
pub fn save(forecast: &Forecast) -> anyhow::Result<()> {
    let (folder, path) = folder().zip(path(forecast.job)).context("there is no home directory")?;
    let write = || {
        std::fs::create_dir_all(&folder)?;
        let file = std::fs::File::create(&path)?;
        serde_json::to_writer(&file, forecast)?;
        file.sync_all()?;
        std::fs::File::open(&folder)?.sync_all()
    };
    write().inspect_err(|_| forget(forecast.job)).with_context(|| format!("can't write {}", path.display()))
}

/// The job's last one. A file that can't be read is an error, since it may be all that binds the command.
pub fn load(job: JobId) -> anyhow::Result<Option<Forecast>> {
    let Some(path) = path(job).filter(|path| path.is_file()) else { return Ok(None) };
    let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(&path)?)?);
    read().map(Some).with_context(|| format!("can't read the last dry run in {}; repeat it", path.display()))
}

/// Removes the job's last one. A file that stays can only make a later command ask for another dry run.
pub fn forget(job: JobId) {
    if let Some(path) = path(job) {
        std::fs::remove_file(path).ok();
    }
}
