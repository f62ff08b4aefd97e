//! The page's charts of goodput and of the steps' times. They follow whoever leads, and are saved for a restart.

use std::collections::VecDeque;

use instep_protocol::status::{Status, StepTimes};
use instep_protocol::{Step, Term};
use serde::{Deserialize, Serialize};

use crate::Figures;
use crate::figures::Parts;

/// Five minutes of goodput, and this many steps.
const GOODPUT_POINTS: usize = 600;
const STEP_POINTS: usize = 160;

#[derive(Default, Serialize, Deserialize)]
pub struct Charts {
    /// One for each refresh.
    pub goodput: VecDeque<Option<f64>>,
    pub steps: VecDeque<(Step, Parts)>,
    /// The leader of the newest step, and when that was agreed by its clock. Unlike its number, that never goes back.
    #[serde(skip)]
    seen: (Term, f64),
}

impl Charts {
    /// Takes the leader's status, if one has answered. Returns the steps that are new.
    pub fn update<'a>(&mut self, status: Option<&'a Status>) -> &'a [StepTimes] {
        self.goodput.push_back(status.and_then(Figures::of).map(|figures| (figures.goodput * 1e3).round() / 1e3));
        self.goodput.drain(..self.goodput.len().saturating_sub(GOODPUT_POINTS));
        let Some(status) = status else { return &[] };
        let new = &status.steps[status.steps.partition_point(|step| (status.term, step.at_ms) <= self.seen)..];
        for step in new {
            self.steps.retain(|(earlier, _)| *earlier < step.step);
            self.steps.push_back((step.step, Parts::of(step)));
            self.seen = (status.term, step.at_ms);
        }
        self.steps.drain(..self.steps.len().saturating_sub(STEP_POINTS));
        new
    }
}
