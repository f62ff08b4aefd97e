//! Promise 1: a result has one contribution from each member, and the same bits for everyone.

use bytes::Bytes;
use instep_protocol::tensor::{DType, Op, Signature};
use instep_protocol::{AttemptId, encode};

use super::{Oracle, Promise, Violation, broken, demand};

impl Oracle {
    /// A worker is handed results, whether or not their step will commit.
    pub fn receives(&mut self, attempt: AttemptId, tensors: &[(Signature, Bytes)]) -> Result<(), Violation> {
        let Some(seen) = self.attempts.get_mut(&attempt) else {
            return broken(Promise::Sums, format!("#{} has results although nobody computed it", attempt.index));
        };
        for (signature, result) in tensors {
            let (encoded, name, step) = (encode(signature), &signature.name, seen.step);
            if let Some(first) = seen.results.get(&encoded) {
                demand!(first == result, Sums, "members get different bits for {name:?} in step {step}");
                continue;
            }
            let parts = seen.entrants.iter().map(|entrant| {
                entrant.as_ref()?.passes().map(|pass| Some((pass.tensor(&encoded)?, pass.weight))).collect()
            });
            let Some(parts) = parts.collect::<Option<Vec<Vec<_>>>>().map(|parts| parts.concat()) else {
                return broken(
                    Promise::Sums,
                    format!("{name:?} has a result in step {step}, but not all submitted it"),
                );
            };
            demand!(is_combined(signature, &parts, result), Sums, "{name:?} is not the members' sum in step {step}");
            seen.results.insert(encoded, result.clone());
        }
        Ok(())
    }
}

/// Each part is a pass, and comes with its weight. Integers are exact; the order of a float's sum is not ours to know.
fn is_combined(signature: &Signature, parts: &[(&[u8], u64)], result: &[u8]) -> bool {
    if signature.dtype == DType::F32 {
        let at = |bytes: &[u8], index: usize| f64::from(f32::from_le_bytes(bytes.as_chunks().0[index]));
        let factor = |weight: &u64| if signature.op == Op::SampleMean { *weight as f64 } else { 1.0 };
        let counted = || parts.iter().map(|(part, weight)| (part, factor(weight))).filter(|(_, factor)| *factor > 0.0);
        let is_mean = matches!(signature.op, Op::Mean | Op::SampleMean);
        let divisor = if is_mean { counted().map(|(_, factor)| factor).sum::<f64>().max(1.0) } else { 1.0 };
        let expected = |index| counted().map(|(part, factor)| at(part, index) * factor).sum::<f64>() / divisor;
        let is_close = |left: f64, right: f64| (left - right).abs() < 1e-5 || (left.is_nan() && right.is_nan());
        return (0..result.len() / 4).all(|index| is_close(expected(index), at(result, index)));
    }
    let at = |bytes: &[u8], index: usize| i64::from_le_bytes(bytes.as_chunks().0[index]);
    let total_weight: i64 = parts.iter().map(|(_, weight)| *weight as i64).sum();
    (0..result.len() / 8).all(|index| {
        let values = parts.iter().map(|(part, _)| at(part, index));
        let expected = match signature.op {
            Op::Max => values.max().unwrap_or(0),
            Op::Min => values.min().unwrap_or(0),
            Op::SampleMean => values
                .zip(parts)
                .map(|(value, (_, weight))| value * *weight as i64)
                .sum::<i64>()
                .div_euclid(total_weight.max(1)),
            _ => values.sum(),
        };
        expected == at(result, index)
    })
}
