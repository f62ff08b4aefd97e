//! Did the job keep moving to the end, and do the histories reach that far?

use crate::chain::Outcome;
use crate::history::{History, Record};
use crate::run::Run;
use crate::{Promise, Verdict};

pub fn check(run: &Run, verdict: &mut Verdict) {
    let Some(last_step) = run.chain.committed().last() else {
        return verdict.broke(Promise::Progress, None, "no step was committed".into());
    };
    gaps(run, verdict);
    resume(run, verdict);
    let halted_at_end = run.circumstances.ended_us.is_some_and(|end| run.elapsed_us(end.saturating_sub(1), end) == 0);
    for history in run.histories {
        let label = &history.birth.label;
        if halted_at_end || run.circumstances.stopped.contains(label) {
            continue;
        }
        match ending(history) {
            Some((at_us, Some(error))) if run.circumstances.ended_us.is_none_or(|end| at_us < end) => {
                verdict.broke(Promise::Progress, None, format!("{label} failed under no fault: {error}"));
            }
            // Where the fleet was destroyed, a history that was cut shows as a member's missing offer.
            None if run.circumstances.destroyed_us.is_some() => {}
            None if run.circumstances.ended_us.is_some() && has_receipt(history) => {
                let message =
                    format!("the history of {label} stops short under no fault: it was cut, or the worker hung");
                verdict.broke(Promise::Evidence, None, message);
            }
            _ => {}
        }
    }
    // With no account of the run, a kill can't be told from a cut file. But somebody must have seen it through.
    let seen_through = last_step.applied.iter().any(|applied| ending(&run.histories[applied.by]).is_some());
    if run.circumstances.ended_us.is_none() && !seen_through {
        verdict.broke(Promise::Evidence, None, "the histories stop short: no worker of the last step ended".into());
    }
}

/// What the resumed job committed is judged like any other step, so here it is enough that it did.
fn resume(run: &Run, verdict: &mut Verdict) {
    let Some(label) = &run.circumstances.resumed_by else { return };
    let history = run.histories.iter().find(|history| history.birth.label == *label);
    if !history.is_some_and(has_receipt) {
        let why = history.and_then(ending).and_then(|(_, error)| error).map_or(String::new(), |it| format!(": {it}"));
        verdict.broke(Promise::Saved, None, format!("the job did not resume from its store alone{why}"));
    }
}

fn has_receipt(history: &History) -> bool {
    history.records.iter().any(|(_, record)| matches!(record, Record::Receipt(_)))
}

fn ending(history: &History) -> Option<(u64, Option<&String>)> {
    match history.records.last()? {
        (at_us, Record::Ended { error }) => Some((*at_us, error.as_ref())),
        _ => None,
    }
}

fn gaps(run: &Run, verdict: &mut Verdict) {
    let histories = || run.histories.iter();
    let began_us = histories().map(|history| history.birth.at_us).min().unwrap_or(0);
    let last_word_us = histories().filter_map(|history| history.records.last()).map(|(at_us, _)| *at_us).max();
    let ended_us = run.circumstances.watched_us.or(run.circumstances.ended_us).or(last_word_us).unwrap_or(0);
    let commits = run.chain.all().filter_map(|agreed| match agreed.outcome {
        Outcome::Committed { at_us } => Some((Some(agreed.step), at_us)),
        Outcome::Pending | Outcome::Abandoned => None,
    });
    // Starting a fleet takes longer than any step.
    let mut from_us = began_us + 2 * run.patience_us();
    for (step, at_us) in commits.chain([(None, ended_us)]) {
        let waited_us = run.elapsed_us(from_us, at_us);
        if waited_us > run.patience_us() {
            let (seconds, ever) = (waited_us / 1_000_000, if step.is_some() { "" } else { ", to the end" });
            let message = format!("the job hung: nothing was committed for {seconds} s in which it could run{ever}");
            verdict.broke(Promise::Progress, step, message);
        }
        from_us = at_us;
    }
}
