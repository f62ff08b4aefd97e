//! Was every worker that nothing held back given steps to compute?

use std::collections::HashMap;

use crate::history::Record;
use crate::run::Run;
use crate::{Promise, Verdict, admission_us};

pub fn check(run: &Run, verdict: &mut Verdict) {
    let circumstances = run.circumstances;
    let Some(ended_us) = circumstances.watched_us.or(circumstances.ended_us) else { return };
    let allowed_us = run.patience_us() + admission_us(circumstances.state_bytes);
    let histories: HashMap<_, _> = run.histories.iter().map(|history| (&history.birth.label, history)).collect();
    for (label, spans) in &circumstances.healthy {
        let history = histories.get(label);
        // Its offers may have gone with its machine.
        if circumstances.unsynced.contains(label) || (history.is_none() && circumstances.histories_lost) {
            continue;
        }
        let records = history.iter().flat_map(|history| &history.records);
        let offers: Vec<u64> = records.filter(|(_, it)| matches!(it, Record::Offer(_))).map(|(at, _)| *at).collect();
        let waits = spans.iter().map(|span| span.start..span.end.min(ended_us)).flat_map(|span| {
            let inside = offers.iter().copied().filter(|at_us| span.contains(at_us));
            let marks: Vec<u64> = [span.start].into_iter().chain(inside).chain([span.end]).collect();
            marks.windows(2).map(|pair| pair[0]..pair[1]).collect::<Vec<_>>()
        });
        let long = waits.filter(|wait| wait.end.saturating_sub(wait.start) > allowed_us);
        let longest_us = long.map(|wait| run.elapsed_us(wait.start, wait.end)).max().unwrap_or(0);
        if longest_us > allowed_us {
            let what = if offers.is_empty() { "was never admitted" } else { "was left out" };
            let message = format!("{label} {what}: it got no step for {} s under no fault", longest_us / 1_000_000);
            verdict.broke(Promise::Progress, None, message);
        }
    }
}
