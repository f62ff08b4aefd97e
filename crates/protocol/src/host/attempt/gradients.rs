//! Which of a host's members have submitted gradients that are not finite.

use super::Attempt;
use crate::Serial;
use crate::host::NonFinitePart;
use crate::message::Gradients;
use crate::weight::Weight;

impl Attempt {
    /// For each member it keeps the first of the tensors that are most likely to be gradients.
    pub fn handle_non_finite(&mut self, parts: Vec<NonFinitePart>) {
        self.has_non_finite = true;
        for NonFinitePart { member, tensor } in parts {
            let known = &mut self.seats[member].non_finite;
            if known.as_ref().and_then(|known| known.gradient_sign()) < tensor.gradient_sign() {
                *known = Some(tensor);
            }
        }
    }

    /// The member has found the results of the step before not to be finite, which the leader couldn't know.
    pub fn handle_previous_skip(&mut self, seat: usize) {
        self.seats[seat].skipped_previous = true;
    }

    /// The members that have not added finite gradients to the step, or have skipped the last. Usually there are none.
    pub(super) fn unusual_gradients(&self) -> Vec<(Serial, Gradients)> {
        let strongest_sign = || self.tally.signatures().filter_map(|tensor| tensor.gradient_sign()).max();
        let mut unusual = Vec::new();
        for seat in &self.seats {
            if let Some(tensor) = seat.non_finite.as_ref().filter(|it| it.gradient_sign() == strongest_sign()) {
                unusual.push((seat.serial, Gradients::NonFinite { tensor: tensor.name.clone() }));
            } else if seat.weight == Weight::ZERO {
                unusual.push((seat.serial, Gradients::Weightless));
            } else if seat.skipped_previous {
                unusual.push((seat.serial, Gradients::AfterSkip));
            }
        }
        unusual
    }
}
