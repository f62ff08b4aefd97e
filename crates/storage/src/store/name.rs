//! The name of a piece in a store. Names sort by step, and all are in one folder, so that a put never makes one.

use instep_protocol::Step;
use instep_protocol::piece::{PieceKey, PieceKind};

pub fn of(key: PieceKey) -> String {
    let kind = match key.kind {
        PieceKind::Shard => "shard",
        PieceKind::Seal => "seal",
        PieceKind::Slice => "slice",
        PieceKind::Manifest => "manifest",
    };
    format!("{:012}-{kind}-{:016x}-{}", key.step.0, key.origin, key.index)
}

/// `None` for anything that we didn't name, which is therefore never listed or deleted.
pub fn parse(name: &str) -> Option<PieceKey> {
    let mut parts = name.split('-');
    let step = Step(parts.next()?.parse().ok()?);
    let kind = match parts.next()? {
        "shard" => PieceKind::Shard,
        "seal" => PieceKind::Seal,
        "slice" => PieceKind::Slice,
        "manifest" => PieceKind::Manifest,
        _ => return None,
    };
    let origin = u64::from_str_radix(parts.next()?, 16).ok()?;
    let key = PieceKey { step, kind, origin, index: parts.next()?.parse().ok()? };
    (of(key) == name).then_some(key)
}
