//! A host's part in saving the log: it writes the parts of a segment that the leader gives it, from its memory.

use std::collections::{BTreeMap, BTreeSet};

use crate::host::learning::supply::Supply;
use crate::host::{Context, Source, Write, WriteId};
use crate::message::{SaveOrder, Sink, ToLeader};
use crate::saved::Segment;
use crate::transfer::Failure;

/// Tells the leader of the segment's agreed steps whose results are not here. A host may have dropped them since it told a
/// starting leader that it has them, if it followed a rival meanwhile.
pub fn report_lacking(cx: &mut Context, supply: &Supply, segment: &Segment) {
    let held = BTreeSet::from_iter(supply.held(cx.committed.step));
    for step in &segment.steps {
        let is_pending = cx.job.pending.iter().any(|pending| pending.attempt == step.attempt);
        if is_pending && !held.contains(&step.attempt) {
            cx.send(ToLeader::LacksResults(step.attempt));
        }
    }
}

pub fn save(cx: &mut Context, order: &SaveOrder) {
    let SaveOrder { segment, writes } = order;
    let mut parts: BTreeMap<u32, (Write, u64)> = BTreeMap::new();
    for &(part, sink) in writes {
        let id = WriteId::Part { segment: segment.id, part };
        let blank = Write { id, pieces: Vec::new(), to_disk: false, to_store: None };
        let (write, _) = parts.entry(part).or_insert((blank, 0));
        match sink {
            Sink::Store => write.to_store = Some(segment.object(part)),
            Sink::Disk if cx.job.commit.store.is_some() => write.to_disk = true,
            Sink::Disk if cx.disk.is_hung(cx.now) => {
                let error = Some("its disk doesn't answer".into());
                cx.send(ToLeader::PartSaved { segment: segment.id, part, sink, error });
            }
            Sink::Disk => write.to_disk = true,
        }
    }
    for placed in segment.layout() {
        if let Some((write, bytes)) = parts.get_mut(&placed.part) {
            let source = Source::Shard { round: placed.shard.buffer, shard: placed.shard.number };
            write.pieces.push((placed.shard.key, source));
            *bytes = bytes.saturating_add(placed.shard.len);
        }
    }
    let has_memory = cx.has_memory_to_cache(segment.bytes());
    for (mut write, bytes) in parts.into_values() {
        write.to_disk &= cx.job.commit.store.is_none() || (has_memory && cx.disk.can_cache(cx.now, bytes));
        cx.write(write, bytes);
    }
    cx.disk.segment_started(segment.id, segment.bytes());
}

pub fn handle_written(cx: &mut Context, segment: u64, part: u32, sink: Sink, error: Option<Failure>) {
    // Nobody waits for a cache.
    if sink == Sink::Store || cx.job.commit.store.is_none() {
        cx.send(ToLeader::PartSaved { segment, part, sink, error });
    }
}
