//! The recent values of the loop's scalars.

use std::collections::{BTreeMap, VecDeque};

use instep_protocol::Step;
use instep_protocol::scalars::MOST_SCALARS;
use instep_protocol::status::StepScalars;

const POINTS: usize = 600;

#[derive(Default)]
pub struct ScalarHistory {
    /// A name that is submitted only now and then, as after an evaluation, keeps its values in between.
    pub series: BTreeMap<String, VecDeque<(Step, f64)>>,
    newest: Step,
}

impl ScalarHistory {
    /// Takes a status's reports, oldest first, of which most have been seen before.
    pub fn update(&mut self, reports: &[StepScalars]) {
        let (Some(first), Some(last)) = (reports.first(), reports.last()) else { return };
        if last.step < self.newest {
            // The job has given steps up.
            self.series.values_mut().for_each(|points| points.retain(|(step, _)| *step < first.step));
            self.newest = Step(0);
        }
        for report in reports.iter().filter(|report| report.step > self.newest) {
            for (name, value) in &report.values {
                let points = self.series.entry(name.clone()).or_default();
                points.push_back((report.step, *value));
                points.drain(..points.len().saturating_sub(POINTS));
            }
        }
        self.newest = last.step;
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
    use super::*;

    fn report(step: u64, name: &str, value: f64) -> StepScalars {
        StepScalars { step: Step(step), values: [(name.into(), value)].into() }
    }

    #[test]
    fn a_step_is_shown_once_and_one_that_was_given_up_is_dropped() {
        let mut history = ScalarHistory::default();
        history.update(&[report(1, "loss", 9.), report(2, "loss", 8.)]);
        history.update(&[report(2, "loss", 8.), report(3, "loss", 7.)]);
        assert_eq!(history.series["loss"].len(), 3);
        history.update(&[report(2, "loss", 5.)]);
        assert_eq!(history.series["loss"], [(Step(1), 9.), (Step(2), 5.)]);
    }

    #[test]
    fn names_that_change_in_every_step_do_not_pile_up() {
        let mut history = ScalarHistory::default();
        history.update(&Vec::from_iter((1..=100).map(|step| report(step, &format!("loss {step}"), 0.))));
        assert!(history.series.len() == MOST_SCALARS && history.series.contains_key("loss 100"));
    }
}
