//! `report.html`: one file with the report, the curves and the script that draws them.

use std::ops::Range;

use instep_check::Phases;
use serde::Serialize;

use crate::Summary;
use crate::figures::{millis, rounded};
use crate::score::{Yield, mean_phases};

/// About one for each pixel of a chart. A longer run has several steps to a point.
const POINTS: usize = 1200;
/// Goodput is averaged over whole steps, for at least this long.
const SMOOTHING_US: u64 = 3_000_000;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Series {
    steps: Vec<Point>,
    /// Seconds, and workers able to work from then on.
    able: Vec<(f64, f64)>,
    /// Seconds, and the goodput up to then.
    goodput: Vec<(f64, f64)>,
}

#[derive(Clone, Debug, Serialize)]
struct Point {
    at_s: f64,
    step: u64,
    epoch: u64,
    members: usize,
    /// The longest of the steps that this point stands for.
    step_ms: f64,
    phases: Phases,
}

impl Series {
    pub(crate) fn of(run: &Yield, window: &Range<u64>) -> Self {
        let seconds = |at_us| rounded(millis(&(window.start..at_us)) / 1e3);
        let commits = run.commits(window);
        let mut series = Self::default();
        let mut last_us = run.commits(&(0..window.start)).last().map_or(window.start, |commit| commit.at_us);
        let (mut smoothed_us, smoothing_us) = (last_us, SMOOTHING_US.min((window.end - window.start) / 20));
        for chunk in commits.chunks(commits.len().div_ceil(POINTS).max(1)) {
            let gaps =
                chunk.iter().map(|commit| millis(&(std::mem::replace(&mut last_us, commit.at_us)..commit.at_us)));
            let (step_ms, last) = (gaps.fold(0.0, f64::max), &chunk[chunk.len() - 1]);
            let (at_s, phases) = (seconds(last.at_us), mean_phases(chunk));
            series.steps.push(Point {
                at_s,
                step: last.step,
                epoch: last.epoch,
                members: last.members,
                step_ms,
                phases,
            });
            if last_us >= smoothed_us + smoothing_us {
                series.goodput.extend(run.goodput(&(smoothed_us..last_us)).map(|goodput| (at_s, goodput)));
                smoothed_us = last_us;
            }
        }
        for point in 0..POINTS as u64 {
            let at_us = window.start + (window.end - window.start) * point / POINTS as u64;
            let able = (run.able_s(&(at_us..at_us + 1000)) * 1e5).round() / 100.0;
            if series.able.last().is_none_or(|&(_, before)| before != able) {
                series.able.push((seconds(at_us), able));
            }
        }
        series
    }
}

pub fn render(summary: &Summary) -> serde_json::Result<String> {
    let data = serde_json::to_string(&(summary, summary.scores.as_ref().map(|scores| &scores.series)))?;
    // Labels and messages come from files, and must not be able to end the script.
    let data = data.replace('<', "\\u003c");
    let script = [include_str!("charts.js"), include_str!("page.js")].concat();
    Ok(format!(
        "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n\
         <meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">\n<title>instep drill</title>\n\
         <style>\n{style}</style>\n<main><noscript>This page needs scripts. The figures are in report.json.</noscript></main>\n\
         <script>\n\"use strict\";\nconst [report, series] = {data};\n{script}</script>\n</html>\n",
        style = include_str!("page.css"),
    ))
}
