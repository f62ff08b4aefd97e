//! Applies a step, undoes it if it spoils the state, and keeps count of the steps that were skipped so.

use instep_protocol::non_finite::{LossScale, NonFiniteHistory, UndoRule};
use instep_protocol::tensor::GradientSign;

use crate::chores::Guarded;
use crate::non_finite::{Effect, Fault, Savepoint};
use crate::{Error, Replica, Tensor, Update, UserError, status, tell_user};

/// As many as the leader allows, whose error comes a step earlier and names the worker and the samples.
const MOST_IN_A_ROW: u32 = 128;
const RECORDS_HINT: &str = "\nhint: if an entry only keeps a record, such as a norm, name it in `join(records=[...])`";

#[derive(Default)]
pub(crate) struct Skips {
    /// The steps whose results were not finite, also where no member's own gradients were to blame.
    pub history: NonFiniteHistory,
    /// What `apply` has done with the last gradients that were not finite.
    pub last_effect: Option<Effect>,
    in_a_row: u32,
}

impl Skips {
    pub fn note_load(&mut self) {
        (self.history, self.in_a_row) = (NonFiniteHistory::default(), 0);
    }

    /// `signs` has an entry for each result. The inner result is that of the user's `apply`.
    pub fn apply<R: Replica>(
        &mut self,
        state: &mut Guarded<R>,
        update: &Update,
        signs: &[Option<GradientSign>],
        rule: UndoRule,
        worker: &impl std::fmt::Display,
    ) -> Result<Result<(), UserError>, Error> {
        if state.get().loss_scale().map_err(Error::User)? != LossScale::Unknown {
            return Ok(state.get_mut().apply(update));
        }
        let strongest = signs.iter().copied().max().flatten();
        let is_gradient = |(tensor, sign): (_, &Option<_>)| (sign.is_some() && *sign == strongest).then_some(tensor);
        let gradients: Vec<&Tensor> = update.tensors.iter().zip(signs).filter_map(is_gradient).collect();
        let Some(fault) = Fault::of(rule, &update.tensors, &gradients, strongest) else {
            self.count(false);
            return Ok(state.get_mut().apply(update));
        };
        let savepoint = Savepoint::of(state, fault)?;
        if let Err(error) = state.get_mut().apply(update) {
            return Ok(Err(error));
        }
        let effect = savepoint.undo_if_spoilt(state, &update.tensors, &gradients)?;
        self.count(fault.is_certain() || matches!(effect, Effect::Undone(_)));
        if self.in_a_row == 0 {
            return Ok(Ok(()));
        }
        if let Effect::Undone(entries) = &effect
            && self.last_effect.as_ref() != Some(&effect)
        {
            warn_of_undoing(update, entries, worker);
        }
        self.last_effect = Some(effect);
        if self.in_a_row > MOST_IN_A_ROW && !update.replayed {
            status::note_skipped_steps();
            return Err(Error::Misuse(format!(
                "the averaged gradients have not been finite for {} steps in a row, so the job has learned nothing from \
                 them\nhint: look for a sum that overflows its type, or for minus infinity in a gradient. Name \
                  gradients `grad/...` if other results may be infinite. Then resume \
                 with `instep run --mended {}`",
                self.in_a_row, update.step
            )));
        }
        Ok(Ok(()))
    }

    pub fn count(&mut self, is_skipped: bool) {
        self.history = self.history.then(is_skipped);
        self.in_a_row = if is_skipped { self.in_a_row + 1 } else { 0 };
    }
}

fn warn_of_undoing(update: &Update, entries: &[String], worker: &impl std::fmt::Display) {
    let (place, hint) = match entries {
        [] => ("the state".into(), ""),
        [only] => (format!("{only:?} in the state"), RECORDS_HINT),
        [first, others @ ..] => (format!("{first:?} and {} more of the state's entries", others.len()), RECORDS_HINT),
    };
    tell_user(&format!(
        "warning: the gradients of step {} are not finite, and `apply` has let them into {place}. Worker {worker} puts \
         the state back, as every worker does, so the job skips this step and any like it{hint}",
        update.step
    ));
}
