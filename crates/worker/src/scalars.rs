//! Picks the loop's scalars out of a step's results, and keeps them until this worker is one that reports them.

use instep_protocol::local::ToAgent;
use instep_protocol::scalars::{KEPT_BY_WORKER, LONGEST_NAME, MOST_SCALARS, Reports, Scalars};

use crate::{DType, Tensor, Update};

/// Gradients, and what instep and its adapters submit for themselves.
const HIDDEN_PREFIXES: [&str; 3] = ["grad/", "instep::", "torch/"];

#[derive(Default)]
pub(crate) struct Reporter {
    unsent: Reports,
    /// It has the first or the last rank of its attempt.
    is_on_duty: bool,
}

impl Reporter {
    pub fn handle_attempt<B>(&mut self, attempt: &instep_protocol::worker::LocalAttempt<B>) {
        let rank = attempt.start().rank.0 as usize;
        self.is_on_duty = rank == 0 || rank + 1 == attempt.members().len();
    }

    /// Returns the message that is due.
    pub fn handle_update(&mut self, update: &Update) -> Option<ToAgent> {
        if let Some(scalars) = pick(update) {
            self.unsent.add(&scalars, KEPT_BY_WORKER);
        }
        let is_due = self.is_on_duty && !update.replayed && !self.unsent.is_empty();
        is_due.then(|| ToAgent::Scalars(std::mem::take(&mut self.unsent).into_vec()))
    }
}

/// `None` if there are none. Of too many, those with the shortest names are kept, so that `loss` is among them.
fn pick(&Update { step, epoch, ref tensors, .. }: &Update) -> Option<Scalars> {
    let is_shown = |name: &str| name.len() <= LONGEST_NAME && !HIDDEN_PREFIXES.iter().any(|it| name.starts_with(it));
    let scalars = tensors.iter().filter(|tensor| tensor.data.len() == tensor.dtype.size() && is_shown(tensor.name));
    let mut scalars = Vec::from_iter(scalars);
    scalars.sort_unstable_by_key(|tensor| (tensor.name.len(), tensor.name));
    scalars.truncate(MOST_SCALARS);
    let bits = Vec::from_iter(scalars.into_iter().filter_map(|it| Some((it.name.into(), value(it)?.to_bits()))));
    (!bits.is_empty()).then_some(Scalars { step, epoch, bits })
}

fn value(&Tensor { dtype, data, .. }: &Tensor) -> Option<f64> {
    Some(match dtype {
        DType::F16 => half::f16::from_ne_bytes(*data.first_chunk()?).into(),
        DType::Bf16 => half::bf16::from_ne_bytes(*data.first_chunk()?).into(),
        DType::F32 => f32::from_ne_bytes(*data.first_chunk()?).into(),
        DType::F64 => f64::from_ne_bytes(*data.first_chunk()?),
        DType::I32 => i32::from_ne_bytes(*data.first_chunk()?).into(),
        DType::I64 => i64::from_ne_bytes(*data.first_chunk()?) as f64,
    })
}
