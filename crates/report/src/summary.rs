//! How a run went: `report.json` when serialised, and a few plain lines when shown.

use std::fmt;
use std::path::PathBuf;

use instep_check::{Coverage, Phases, Timeline, Verdict, Violation};
use instep_workload::{Do, Workload};
use serde::Serialize;

use crate::Scores;
use crate::account::Account;
use crate::environment::{CpuSteal, SlowestHost, StoreUse};
use crate::figures::Spread;
use crate::network::{NetworkBytes, PerStep};
use crate::program::{CalmPace, Program};

/// How many of a list are printed, and how many are kept in the report.
const SHOWN: usize = 8;
const KEPT: usize = 200;

#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    passed: bool,
    pub violations: Vec<Violation>,
    pub violations_left_out: usize,
    /// What the drill failed to do, and processes that ended unasked.
    pub errors: Vec<String>,
    /// `None` for histories that come with no drill's events.
    #[serde(flatten)]
    pub scores: Option<Scores>,
    /// `None` if the workers were stand-ins.
    pub program: Option<Program>,
    pub checked: Coverage,
    pub unchecked: Vec<String>,
    pub unchecked_count: usize,
    pub workload: Option<Workload>,
    /// Where `report.html` was written.
    #[serde(skip)]
    pub page: Option<PathBuf>,
}

impl Summary {
    pub(crate) fn new(
        account: &Account,
        mut verdict: Verdict,
        scores: Option<Scores>,
        workload: Option<Workload>,
        program: Option<Program>,
    ) -> Self {
        verdict.unchecked.extend(account.changed_faults.iter().cloned());
        let errors: Vec<_> =
            account.errors.iter().cloned().chain(mismatches_not_made(account, &verdict.timeline)).collect();
        if workload.as_ref().is_some_and(|workload| workload.fleet.store) && account.resume.is_none() {
            verdict.unchecked.insert(0, "the final resume from the store was not tried".to_owned());
        } else if account.is_resume_interrupted {
            verdict.unchecked.insert(0, "the final resume from the store was interrupted".to_owned());
        }
        Self {
            passed: verdict.passed() && errors.is_empty(),
            violations: verdict.violations,
            violations_left_out: verdict.violations_left_out,
            errors,
            scores,
            program,
            checked: verdict.coverage,
            unchecked_count: verdict.unchecked.len(),
            unchecked: verdict.unchecked.into_iter().take(KEPT).collect(),
            workload,
            page: None,
        }
    }

    /// No violation, and no error of the drill's own.
    pub fn passed(&self) -> bool {
        self.passed
    }
}

/// A drill only leaves an order for a mismatch. A worker that then went through step after step without being wrong (it
/// was alone, say) means that the fault was not applied.
fn mismatches_not_made<'a>(account: &'a Account, timeline: &'a Timeline) -> impl Iterator<Item = String> + 'a {
    let orders = account.faults.iter().filter(|fault| fault.applied.kind == Do::Mismatch);
    let orders = orders.flat_map(|fault| fault.applied.workers.iter().map(|label| (label, fault.at_us)));
    let ignored = orders.filter(|&(label, at_us)| {
        let made = timeline.mistakes.iter().any(|(by, then_us)| by == label && then_us + 100_000 >= at_us);
        let later = timeline.commits.iter().filter(|commit| commit.at_us > at_us);
        let mut took_part = later.filter(|it| timeline.rosters.get(&it.epoch).is_some_and(|all| all.contains(label)));
        !made && took_part.nth(3).is_some()
    });
    ignored.map(|(label, _)| {
        format!("{label} was told to be wrong, but had nobody to differ from or nothing to get wrong")
    })
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        // The figures of a program that never got to its schedule would all be zero.
        if let Some(scores) = self.scores.as_ref().filter(|it| self.program.is_none() || it.calm_pace.is_some()) {
            write!(f, "{scores}")?;
        }
        let Coverage { histories, steps, results, admissions, mismatches, .. } = self.checked;
        match &self.program {
            Some(_) if steps == 0 => {}
            Some(program) => write!(f, "{program}")?,
            None => writeln!(
                f,
                "checked   {histories} histories: {results} of {steps} results to the bit, {admissions} admissions, \
             {mismatches} mismatch errors"
            )?,
        }
        list(f, "unchecked", &self.unchecked, self.unchecked_count)?;
        list(f, "error", &self.errors, self.errors.len())?;
        let violations = self.violations.len() + self.violations_left_out;
        list(f, "violation", &self.violations, violations)?;
        match (violations, self.errors.len()) {
            (0, 0) if self.program.is_some() => writeln!(f, "PASSED    no check failed, and the job never hung")?,
            (0, 0) => writeln!(f, "PASSED    no promise was broken, and the job never hung")?,
            (violations, errors) => writeln!(f, "FAILED    violations: {violations}, errors: {errors}")?,
        }
        self.page.iter().try_for_each(|page| writeln!(f, "report    {}", page.display()))
    }
}

impl fmt::Display for Program {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { start_s, catch_up_s, promises, .. } = self;
        write!(f, "joining   {:.2} s until the program calls join (worst {:.2} s)", start_s.p50, start_s.max)?;
        if catch_up_s.count > 0 {
            write!(f, ", then {:.2} s to catch up (worst {:.2} s)", catch_up_s.p50, catch_up_s.max)?;
        }
        writeln!(f)?;
        for it in promises {
            it.checked.iter().try_for_each(|what| writeln!(f, "checked   {}: {what}", it.promise))?;
        }
        for it in promises {
            it.unchecked.iter().try_for_each(|why| writeln!(f, "unchecked {}: {why}", it.promise))?;
        }
        Ok(())
    }
}

fn mib(bytes: u64) -> f64 {
    bytes as f64 / f64::from(1 << 20)
}

fn list(f: &mut fmt::Formatter<'_>, heading: &str, items: &[impl fmt::Display], count: usize) -> fmt::Result {
    items.iter().take(SHOWN).try_for_each(|item| writeln!(f, "{heading:9} {item}"))?;
    if count > SHOWN { writeln!(f, "{heading:9} and {} more", count - SHOWN) } else { Ok(()) }
}

impl fmt::Display for Scores {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { steps, duration_s, steps_per_s, reports_per_s, step_ms, epochs, healthy_removed, admit_s, .. } =
            self;
        if let Some(goodput) = self.goodput {
            write!(f, "goodput   {goodput:.3}")?;
            if let Some(CalmPace { steps, workers, step_ms, samples_per_s }) = self.calm_pace {
                write!(
                    f,
                    " of the calm pace: {samples_per_s:.1} samples a second from {workers} workers, by the median of \
                     {steps} steps before the schedule ({step_ms:.1} ms)"
                )?;
            }
            writeln!(f)?;
        }
        if let Some(share) = self.time_in_steps {
            writeln!(
                f,
                "in steps  {share:.3} of the able workers' time; the rest went to stalls, starting and catching up"
            )?;
        }
        writeln!(
            f,
            "steps     {steps} in {duration_s:.1} s: {steps_per_s:.2} a second, {reports_per_s} reports a second"
        )?;
        let Phases { delivery_ms, restart_ms, compute_ms, stragglers_ms, commit_ms } = self.step_phases;
        writeln!(f, "step      p50 {:.1} ms, p99 {:.1} ms", step_ms.p50, step_ms.p99)?;
        writeln!(
            f,
            "mean ms   {compute_ms:.1} compute + {stragglers_ms:.1} stragglers + {commit_ms:.1} commit + \
             {delivery_ms:.1} delivery + {restart_ms:.1} restarts"
        )?;
        let lag = self.commit_lag_ms;
        write!(f, "commit    lag p50 {:.1} ms, p99 {:.1} ms, worst {:.1} ms", lag.p50, lag.p99, lag.max)?;
        if let Some(rate) = self.plan_hit_rate {
            write!(f, "; {:.0}% of steps followed the plan", 100.0 * rate)?;
        }
        writeln!(f)?;
        write!(f, "members   {epochs} epochs, {healthy_removed} healthy workers removed, {} reloads", self.reloads)?;
        if self.replays > 0 {
            write!(f, ", {} replays by a sole survivor", self.replays)?;
        }
        if admit_s.count > 0 {
            write!(f, ", joiners admitted in {:.2} s (worst {:.2} s)", admit_s.p50, admit_s.max)?;
        }
        if self.never_admitted > 0 {
            write!(f, ", {} never admitted", self.never_admitted)?;
        }
        writeln!(f)?;
        for it in &self.stalls_by_kind {
            let what = format!("{} {}{}", it.kind, it.target, if it.undo { ", undone" } else { "" });
            writeln!(
                f,
                "stall     {what:26} {:3} x  median {:5.0} ms  worst {:5.0} ms",
                it.count, it.median_ms, it.worst_ms
            )?;
        }
        if let Spread { count: count @ 1.., p50, max, .. } = self.join_stall_ms {
            writeln!(f, "stall     {:26} {count:3} x  median {p50:5.0} ms  worst {max:5.0} ms", "steps that admit")?;
        }
        if self.leader_changes > 0 {
            writeln!(f, "leader    {} changes", self.leader_changes)?;
        }
        if let Some(PerStep { leader_messages, host_messages, handshakes }) = self.per_step {
            writeln!(
                f,
                "per step  {leader_messages:.0} messages at the leader, {host_messages:.0} at the hosts, \
                 {handshakes:.1} handshakes"
            )?;
        }
        self.fmt_environment(f)?;
        let (leader, total) = (self.leader_cpu_cores, &self.runtime.total);
        writeln!(
            f,
            "runtime   {:.2} cores (the leader {leader:.2}), {:.0} MiB at most",
            total.cpu_cores, total.peak_mib
        )
    }
}

impl Scores {
    fn fmt_environment(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(NetworkBytes { sent, sent_per_step, .. }) = self.bytes {
            writeln!(f, "network   {:.1} MiB sent, {:.2} MiB a step", mib(sent), mib(sent_per_step))?;
        }
        if let Some(StoreUse { puts_per_s, bytes_put, bytes_got, bytes_held, .. }) = self.store {
            let [put, got, held] = [bytes_put, bytes_got, bytes_held].map(mib);
            writeln!(
                f,
                "store     {puts_per_s:.1} puts a second, {put:.1} MiB put, {got:.1} MiB got, {held:.1} MiB held at most"
            )?;
        } else if let Some(NetworkBytes { stored: stored @ 1.., stored_per_step, .. }) = self.bytes {
            writeln!(f, "store     {:.1} MiB put by the hosts, {:.2} MiB a step", mib(stored), mib(stored_per_step))?;
        }
        if let Some(resume_s) = self.resume_s {
            writeln!(f, "resume    from the store alone, in {resume_s:.2} s")?;
        }
        if let Some(SlowestHost { name, last_in, late_ms }) = &self.slowest_host {
            writeln!(f, "slowest   {name}: last to be ready in {:.0}% of steps, by {late_ms:.1} ms", 100.0 * last_in)?;
        }
        if let Some(CpuSteal { mean, worst, worst_machine }) = self.cpu_steal {
            let [mean, worst] = [mean, worst].map(|share| 100.0 * share);
            writeln!(f, "steal     {mean:.1}% of CPU time; at worst {worst:.1}%, on machine {worst_machine}")?;
        }
        Ok(())
    }
}
