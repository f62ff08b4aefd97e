//! What the last dry run of each job printed, kept on the operator's machine and in the job's `--dir`, in case the
//! ledger lacks it.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use instep_protocol::JobId;
use instep_protocol::loss::Forecast;

fn folder() -> Option<PathBuf> {
    let chosen = std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    let state = chosen.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?;
    Some(state.join("instep/dry-runs"))
}

fn paths(job: JobId, dir: Option<&Path>) -> impl Iterator<Item = PathBuf> {
    let own = folder().map(|folder| folder.join(format!("{job}.json")));
    own.into_iter().chain(dir.map(|dir| dir.join(format!("dry-run-{job}.json"))))
}

/// Keeps it in place of the job's last one. It fails only if no place takes it.
pub fn save(forecast: &Forecast, dir: Option<&Path>) -> anyhow::Result<()> {
    let outcomes = paths(forecast.job, dir).map(|path| save_at(&path, forecast));
    outcomes.fold(Err(anyhow!("there is no home directory")), Result::or)
}

/// If it fails, as on a full disk, nothing is left: half a file would refuse every later command, and no repeated dry run
/// could mend it.
fn save_at(path: &Path, forecast: &Forecast) -> anyhow::Result<()> {
    let folder = path.parent().expect("it was joined to a folder");
    let remove = || _ = std::fs::remove_file(path);
    let write = || {
        std::fs::create_dir_all(folder)?;
        // The old file may be a hard link to that of another directory.
        remove();
        let file = std::fs::File::create(path)?;
        serde_json::to_writer(&file, forecast)?;
        file.sync_all()?;
        std::fs::File::open(folder)?.sync_all()
    };
    write().inspect_err(|_| remove()).with_context(|| format!("can't write {}", path.display()))
}

/// The job's last one, or the stricter if the two places differ. A file that can't be read is an error, since it may be all
/// that binds the command.
pub fn load(job: JobId, dir: Option<&Path>) -> anyhow::Result<Option<Forecast>> {
    let mut strictest: Option<Forecast> = None;
    for path in paths(job, dir).filter(|path| path.is_file()) {
        let read = || anyhow::Ok(serde_json::from_slice::<Forecast>(&std::fs::read(&path)?)?);
        let found = read().with_context(|| format!("can't read the last dry run in {}; repeat it", path.display()))?;
        if strictest.as_ref().is_none_or(|other| !other.loss.is_within(&found.loss)) {
            strictest = Some(found);
        }
    }
    Ok(strictest)
}

/// Removes the job's last one. A file that stays can only make a later command ask for another dry run.
pub fn forget(job: JobId, dir: Option<&Path>) {
    for path in paths(job, dir) {
        std::fs::remove_file(path).ok();
    }
}
