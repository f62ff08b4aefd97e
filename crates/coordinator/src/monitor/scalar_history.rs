//! The recent values of the loop's scalars.

use std::collections::{BTreeMap, VecDeque};

use instep_protocol::Step;
use instep_protocol::scalars::MOST_SCALARS;
use instep_protocol::status::StepScalars;

use crate::archive::log::Mark;

const POINTS: usize = 600;

#[derive(Clone, Default)]
pub struct ScalarHistory {
    /// A name that is submitted only now and then, as after an evaluation, keeps its values in between.
    pub series: BTreeMap<String, VecDeque<(Step, f64)>>,
    pub newest: Mark,
}

impl ScalarHistory {
    /// Takes reports, oldest first, of which some may have been seen before.
    pub fn update(&mut self, reports: &[StepScalars]) {
        for report in reports {
            let mark = Mark { step: report.step, epoch: report.epoch };
            if !mark.follows(self.newest) {
                continue;
            }
            if mark.step <= std::mem::replace(&mut self.newest, mark).step {
                // The job has given steps up.
                self.series.values_mut().for_each(|points| points.retain(|(step, _)| *step < mark.step));
            }
            for (name, value) in &report.values {
                let points = self.series.entry(name.clone()).or_default();
                points.push_back((report.step, *value));
                points.drain(..points.len().saturating_sub(POINTS));
            }
        }
        self.series.retain(|_, points| !points.is_empty());
        while self.series.len() > MOST_SCALARS {
            let stalest = self.series.iter().min_by_key(|(_, points)| points.back().map(|(step, _)| *step));
            let Some(name) = stalest.map(|(name, _)| name.clone()) else { return };
            self.series.remove(&name);
        }
    }

    pub fn latest(&self) -> impl Iterator<Item = (&str, f64)> {
        self.series.iter().filter_map(|(name, points)| Some((name.as_str(), points.back()?.1)))
    }
}

#[cfg(test)]
mod tests {
    use instep_protocol::Epoch;

    use super::*;

    fn report(step: u64, name: &str, value: f64) -> StepScalars {
        StepScalars { step: Step(step), epoch: Epoch(1), values: [(name.into(), value)].into() }
    }

    #[test]
    fn a_step_is_shown_once_and_one_that_was_given_up_is_dropped() {
        let mut history = ScalarHistory::default();
        history.update(&[report(1, "loss", 9.), report(2, "loss", 8.)]);
        history.update(&[report(2, "loss", 8.), report(3, "loss", 7.)]);
        assert_eq!(history.series["loss"].len(), 3);
        history.update(&[StepScalars { epoch: Epoch(2), ..report(2, "loss", 5.) }]);
        assert_eq!(history.series["loss"], [(Step(1), 9.), (Step(2), 5.)]);
    }

    #[test]
    fn names_that_change_in_every_step_do_not_pile_up() {
        let mut history = ScalarHistory::default();
        history.update(&Vec::from_iter((1..=100).map(|step| report(step, &format!("loss {step}"), 0.))));
        assert!(history.series.len() == MOST_SCALARS && history.series.contains_key("loss 100"));
    }
}
