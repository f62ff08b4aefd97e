//! Applies a step, undoes it if it spoils the state, and keeps count of the steps that were skipped so.

use instep_protocol::non_finite::{LossScale, NonFiniteHistory, UndoRule};
use instep_protocol::tensor::GradientSign;

use crate::chores::Guarded;
use crate::non_finite::{Effect, Flaw, Savepoint, damage};
use crate::{Error, Replica, Tensor, Update, UserError, status, tell_user};

/// As many as the leader allows, whose error comes a step earlier and names the worker and the samples.
const MOST_IN_A_ROW: u32 = 128;
/// For so many steps after one that was not undone, what it has left in the state is watched.
const WATCHED_STEPS: u32 = 64;

#[derive(Default)]
pub(crate) struct Skips {
    /// The steps whose results were not finite, also where no member's own gradients were to blame.
    pub history: NonFiniteHistory,
    /// What `apply` has done with the last gradients that were not finite.
    pub last_effect: Option<Effect>,
    in_a_row: u32,
    steps_to_watch: u32,
}

impl Skips {
    pub fn note_load(&mut self, jobs: NonFiniteHistory) {
        (self.history, self.in_a_row) = (NonFiniteHistory::default(), 0);
        self.steps_to_watch = if jobs == self.history { 0 } else { WATCHED_STEPS };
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
        let flaw = match rule {
            UndoRule::KnownFinite => None,
            UndoRule::ByResults => strongest.and_then(|sign| Flaw::worst(&gradients, sign)),
            UndoRule::ByMembers => Flaw::worst_of_any(&update.tensors),
        };
        let Some(worst) = flaw else {
            self.count(false);
            return self.apply_finite(state, update, &gradients);
        };
        let savepoint = Savepoint::of(state, rule)?;
        if let Err(error) = state.get_mut().apply(update) {
            return Ok(Err(error));
        }
        let effect = savepoint.undo_if_spoilt(state, worst, &gradients)?;
        if effect == Effect::Recorded {
            self.steps_to_watch = WATCHED_STEPS;
        }
        self.count(worst.is_certain() || effect == Effect::Undone);
        if self.in_a_row == 0 {
            return Ok(Ok(()));
        }
        if self.last_effect.replace(effect) != Some(Effect::Undone) && effect == Effect::Undone {
            tell_user(&format!(
                "warning: the gradients of step {} are not finite, and `apply` has let them into the state. Worker \
                 {worker} puts the state back, as every worker does, so the job skips this step and any like it",
                update.step
            ));
        }
        if self.in_a_row > MOST_IN_A_ROW && !update.replayed {
            status::note_skipped_steps();
            return Err(Error::Misuse(format!(
                "the averaged gradients have not been finite for {} steps in a row, so the job has learned nothing from \
                 them\nhint: look for a sum that overflows its type, or for minus infinity in a gradient. Then resume \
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

    /// A number that a skipped step has left looks like a record, until a later step computes with it.
    fn apply_finite<R: Replica>(
        &mut self,
        state: &mut Guarded<R>,
        update: &Update,
        gradients: &[&Tensor],
    ) -> Result<Result<(), UserError>, Error> {
        let before = if self.steps_to_watch > 0 { damage(state, gradients)? } else { None };
        self.steps_to_watch = if before.is_some() { self.steps_to_watch - 1 } else { 0 };
        let applied = state.get_mut().apply(update);
        if let Some(before) = before.filter(|_| applied.is_ok())
            && let Some(after) = damage(state, gradients)?
            && let Some(name) = after.spread_since(&before)
        {
            status::note_wrong_apply();
            status::note_changed_state();
            return Err(Error::Misuse(format!(
                "`apply` has left no finite element in {name:?} in step {}, although that step's gradients are finite. \
                 An earlier step's were not, and have left a number such as a running norm in the state\nhint: make \
                 `apply` replace such a number with a finite one before it uses it",
                update.step
            )));
        }
        Ok(applied)
    }
}
