//! `instep status` as one screen: why the job isn't moving first, then its pace, its hosts and its epochs.

mod learners;
mod versions;

use std::collections::BTreeMap;

use instep_coordinator::Figures;
use instep_protocol::status::{HostStatus, Status, WorkerState};

/// So many fit in 24 lines with the rest.
const HOSTS: usize = 5;
const EPOCHS: usize = 5;
const LONGEST_REASON: usize = 72;
/// A mismatch may list hundreds of ranks. `--json` has all of it.
const LONGEST_MISMATCH: usize = 280;
const LONGEST_REFUSAL: usize = 400;
/// A host that is silent for this long is more than slow to report.
const SILENT_MS: u64 = 1_000;
/// Any lost host may cost one snapshot, which is no news.
const FAILED_SNAPSHOTS: u32 = 2;

pub fn screen(status: &Status) -> String {
    let figures = Figures::of(status);
    let mut blocks = vec![columns(&summary(status, figures.as_ref()))];
    if !status.hosts.is_empty() {
        blocks.push(hosts(status));
    }
    if !status.epochs.is_empty() {
        blocks.push(epochs(status));
    }
    blocks.join("\n")
}

fn summary(status: &Status, figures: Option<&Figures>) -> Vec<[String; 2]> {
    let mut rows = Vec::new();
    let mut row = |label: &str, text: String| rows.push([label.into(), text]);
    let when = match figures {
        _ if status.finished => ", and the job has finished".into(),
        _ if status.stopped => ", and the job was stopped".into(),
        Some(_) => format!(", {:.1} s ago", status.since_commit_ms as f64 / 1e3),
        None => String::new(),
    };
    let snapshot = status.snapshot.map(|step| format!("; snapshot of step {step}")).unwrap_or_default();
    let agreed = (status.agreed > status.committed).then(|| format!("; step {} is agreed", status.agreed));
    let agreed = agreed.unwrap_or_default();
    let committed = match &status.job {
        None => "nothing is known, since no job has been created or found".into(),
        Some(_) if status.recovering => {
            format!(
                "unknown until the leader has recovered; the ledger, which may be old, has step {}",
                status.committed
            )
        }
        Some(_) => format!("step {} ({} samples){when}{snapshot}{agreed}", status.committed, status.samples),
    };
    row("committed", committed);

    let nothing = if status.leading { "nothing" } else { "a leader: only a standby answered, from the ledger" };
    row(
        if status.data_lost { "MISSING" } else { "waiting for" },
        status.waiting_for.as_deref().unwrap_or(nothing).into(),
    );
    if status.stopped {
        row("hint", "to go on, run `instep resume`, and then start the hosts".into());
    }
    if status.data_lost {
        row("hint", "bring it back, or run `instep recover`, which says what going on without it would lose".into());
    }
    if status.leading && status.job.is_some() && !status.recovering {
        row("survives", status.survives.clone());
    }
    if let Some(saving) = status.saving.as_ref().filter(|it| it.by == instep_protocol::status::SavedBy::Snapshots) {
        row("saving", saving.to_string());
    }
    match status.kept.as_slice() {
        [] => {}
        [only] => row("kept", format!("step {only}")),
        all @ [first, .., last] => row("kept", format!("{} steps, from {first} to {last}", all.len())),
    }
    if !status.missed.is_empty() {
        let steps = Vec::from_iter(status.missed.iter().map(ToString::to_string)).join(", ");
        row("missed", format!("step {steps}: not kept, since every copy of a slice was lost"));
    }
    if let Some(why) = status.snapshot_failure.as_ref().filter(|_| status.failed_snapshots >= FAILED_SNAPSHOTS) {
        let steps = count(status.committed.0.saturating_sub(status.snapshot.unwrap_or_default().0) as usize, "step");
        row(
            "SNAPSHOTS",
            format!("{} in a row failed, so the log has grown to {steps}: {why}", status.failed_snapshots),
        );
    }
    for warning in &status.warnings {
        row("WARNING", warning.clone());
    }
    if let Some(last) = &status.last_mismatch {
        let of = if status.mismatches > 1 { format!(" (the last of {})", status.mismatches) } else { String::new() };
        let message = shorten(&last.message, LONGEST_MISMATCH);
        row("mismatch", format!("{:.1} s ago{of}, in {message}", last.ago_ms as f64 / 1e3));
    }
    if let [last, others @ ..] = &status.refused[..] {
        let version = last.program_version.as_ref().map(|it| format!(" with version {it}")).unwrap_or_default();
        let (ago, reason) = (last.ago_ms / 1_000, shorten(&last.reason, LONGEST_REFUSAL));
        let others = match others.len() {
            0 => String::new(),
            more => format!(" (--json lists {more} more)"),
        };
        row("refused", format!("{}{version}, {ago} s ago{others}: {reason}", last.host));
    }
    let most = status.max_workers.map(|most| format!(", at most {most}")).unwrap_or_default();
    let (members, learners) = (count(status.members.len(), "member"), count(status.learners.len(), "learner"));
    row("workers", format!("{members} (at least {}{most}) and {learners}", status.min_workers));
    if let Some(text) = shares(status) {
        row("shares", text);
    }
    if let Some(text) = versions::summary(status) {
        row("program", text);
    }
    if let Some(text) = learners::summary(status) {
        row("catching up", text);
    }

    if let Some(figures) = figures {
        let Figures { steps_per_s, samples_per_s, goodput, mean, .. } = figures;
        let steps = count(figures.steps, "step");
        row(
            "pace",
            format!("{steps_per_s:.1} steps/s, {samples_per_s:.0} samples/s, goodput about {goodput:.2}, over {steps}"),
        );
        let parts = mean.named().map(|(part, ms)| format!("{} {part}", millis(ms)));
        row("a step", format!("{} ms = {}", millis(mean.total()), parts.join(" + ")));
        // Some host is always last. It is news only if it costs a fiftieth of the job.
        let costly = |ms: f64| ms > mean.total() * figures.steps as f64 / 50.;
        if let Some(worst) = figures.stragglers.first().filter(|one| costly(one.behind_ms * one.times as f64)) {
            row(
                "straggler",
                format!("{}, last in {} of {steps}, by {} ms", worst.host, worst.times, millis(worst.behind_ms)),
            );
        }
    }
    let mut leader = format!("{} (term {})", status.leader.as_deref().unwrap_or("none"), status.term);
    if let Some(job) = &status.job {
        let store = status.store.as_ref().map_or("no store".into(), |url| format!("store {url}"));
        leader += &format!("; job {job}, generation {}; {store}", status.generation);
    }
    row("leader", leader);
    if let Some(page) = &status.page {
        row("page", page.clone());
    }
    rows
}

/// The least and the most samples that a host gets for each of its members, if shares follow speed.
fn shares(status: &Status) -> Option<String> {
    let each = |host: &HostStatus| {
        let members = host.workers.iter().filter(|(worker, _)| status.members.contains(worker)).count();
        Some((host.share?.checked_div(members as u64)?, host.name.clone()))
    };
    let shares = Vec::from_iter(status.hosts.iter().filter_map(each));
    let ((least, slowest), (most, quickest)) = (shares.iter().min()?, shares.iter().max()?);
    Some(match most - least {
        0 => format!("by speed, {} for each member", count(*most as usize, "sample")),
        _ => format!("by speed, from {least} for each member of {slowest} to {most} samples for each of {quickest}"),
    })
}

fn hosts(status: &Status) -> String {
    let mut ranks: BTreeMap<&str, (usize, usize)> = BTreeMap::new();
    for (rank, worker) in status.members.iter().enumerate() {
        ranks.entry(worker.split('.').next().unwrap_or(worker)).or_insert((rank, rank)).1 = rank;
    }
    let mut hosts: Vec<_> = status.hosts.iter().collect();
    hosts.sort_by_key(|host| (concern(host), host.name.len(), &host.name));
    let row = |host: &&HostStatus| {
        let ranks = match ranks.get(&*host.id) {
            None => "-".into(),
            Some((first, last)) if first == last => first.to_string(),
            Some((first, last)) => format!("{first}-{last}"),
        };
        [host.name.clone(), host.address.clone(), ranks, activity(host)]
    };
    let head = ["host", "address", "ranks", "workers"].map(String::from);
    let table = columns(&[head].into_iter().chain(hosts.iter().take(HOSTS).map(row)).collect::<Vec<_>>());
    match hosts.len().saturating_sub(HOSTS) {
        0 => table,
        more => format!("{table}and {more} more, which --json lists\n"),
    }
}

/// Lower for the hosts that an operator should see first.
fn concern(host: &HostStatus) -> u8 {
    let any = |state| host.workers.iter().any(|(_, theirs)| *theirs == state);
    match () {
        () if host.disk_failing || host.silent_ms >= SILENT_MS || any(WorkerState::Silent) => 0,
        () if any(WorkerState::Stalled) || !host.cannot_reach.is_empty() || host.thin_line.is_some() => 0,
        () if any(WorkerState::Learning) || any(WorkerState::Resting) => 1,
        () if any(WorkerState::Computing) => 2,
        () => 3,
    }
}

fn activity(host: &HostStatus) -> String {
    let doing = WorkerState::ALL.into_iter().filter_map(|state| {
        let workers = host.workers.iter().filter(|(_, theirs)| *theirs == state).count();
        (workers > 0).then(|| format!("{workers} {}", state.name()))
    });
    let silence = (host.silent_ms >= SILENT_MS).then(|| format!("not heard for {:.1} s", host.silent_ms as f64 / 1e3));
    let disk = host.disk_failing.then(|| "its disk is failing".into());
    let unreached = host.cannot_reach.split_first().map(|(first, rest)| match rest.len() {
        0 => format!("can't reach {first}"),
        more => format!("can't reach {first} and {more} more"),
    });
    doing
        .chain(host.workers.is_empty().then(|| "none".into()))
        .chain(host.share.map(|samples| format!("{} a step", count(samples as usize, "sample"))))
        .chain(host.catching_up.as_ref().map(learners::of_host))
        .chain(silence)
        .chain(disk)
        .chain(unreached)
        .chain(host.thin_line.map(|line| line.to_string()))
        .chain(host.program_version.as_ref().map(|version| format!("version {version}")))
        .collect::<Vec<_>>()
        .join(", ")
}

fn epochs(status: &Status) -> String {
    let mut rows = vec![["epoch", "from step", "members", "why"].map(String::from)];
    for note in status.epochs.iter().rev().take(EPOCHS) {
        let reason = shorten(&note.reason, LONGEST_REASON);
        rows.push([note.epoch.to_string(), note.step.to_string(), note.members.to_string(), reason]);
    }
    columns(&rows)
}

fn shorten(text: &str, characters: usize) -> String {
    match text.char_indices().nth(characters) {
        Some((end, _)) => format!("{}...", &text[..end]),
        None => text.into(),
    }
}

fn columns<const N: usize>(rows: &[[String; N]]) -> String {
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0) + 2;
    let line = |row: &[String; N]| {
        let cells: String = row.iter().enumerate().map(|(column, cell)| format!("{cell:0$}", width(column))).collect();
        format!("{}\n", cells.trim_end())
    };
    rows.iter().map(line).collect()
}

fn count(number: usize, thing: &str) -> String {
    format!("{number} {thing}{}", if number == 1 { "" } else { "s" })
}

fn millis(ms: f64) -> String {
    if (0.05..10.).contains(&ms) { format!("{ms:.1}") } else { format!("{ms:.0}") }
}

#[cfg(test)]
mod tests;
