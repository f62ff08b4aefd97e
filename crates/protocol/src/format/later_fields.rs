//! Fields that 0.2.0 would refuse, in the entries that a leader writes before its fence.
//!
//! A dry run writes no others, and must leave a job that 0.2.0 can run. So these fields are left out while they say
//! nothing. `skip_serializing_if` can't do that, since it would break the positional encoding of the messages.

use rmpv::Value;

use super::tagged;
use crate::job_state::{Body, Item};

pub fn may_precede_fence(body: &Body) -> bool {
    matches!(body, Body::Term { .. } | Body::LaterPieces(_) | Body::Reserve(_) | Body::Forecast(_))
}

/// The tagged encoding, without the later fields that have their defaults.
pub fn encode_without_defaults(item: &Item) -> Vec<u8> {
    let mut value = rmpv::decode::read_value(&mut &tagged::encode(item)[..]).expect("we have just encoded it");
    drop_defaults(&mut value);
    let mut bytes = Vec::new();
    rmpv::encode::write_value(&mut bytes, &value).expect("a value encodes into memory without fail");
    bytes
}

fn drop_defaults(value: &mut Value) {
    let Value::Map(fields) = value else { return };
    fields.retain(|(name, field)| name.as_str().and_then(default_of).as_ref() != Some(field));
    fields.iter_mut().for_each(|(_, field)| drop_defaults(field));
}

fn default_of(field: &str) -> Option<Value> {
    match field {
        "keeps_stop" | "risks_kept_steps" => Some(false.into()),
        "kept_steps_at_risk" | "epoch_ends" => Some(Value::Array(Vec::new())),
        "kept_of_other" => Some(Value::Nil),
        "non_finite" => Some(0.into()),
        _ => None,
    }
}
