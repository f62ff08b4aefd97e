//! The layout of a store: its folders, and the names in them. A name that we didn't make is never listed or deleted.

use instep_protocol::piece::{ObjectName, Owner};
use instep_protocol::{Generation, JobId, Step, Term};
use twox_hash::XxHash3_64;

pub const RECORDS: &str = "records";
/// One flat folder, so that a put never has to make one.
pub const DATA: &str = "data";
/// A file beside the folders, on which a second conditional put must fail.
pub const CONDITIONAL_PUT_CHECK: &str = "conditional-put-check";

/// Names sort by sequence number.
pub fn of_record(sequence: u64) -> String {
    format!("{sequence:020}")
}

pub fn parse_record(name: &str) -> Option<u64> {
    name.parse().ok().filter(|sequence| of_record(*sequence) == name)
}

/// S3 limits the rate of requests for each prefix, so the name starts with a hash of the rest.
pub fn of_object(object: &ObjectName) -> String {
    let rest = object.to_string();
    format!("{:04x}-{rest}", XxHash3_64::oneshot(rest.as_bytes()) as u16)
}

pub fn parse_object(name: &str) -> Option<ObjectName> {
    let [_hash, job, generation, term, step, id, index] = name.split('-').collect::<Vec<_>>()[..] else { return None };
    let owner = Owner {
        job: JobId(u64::from_str_radix(job, 16).ok()?),
        generation: Generation(generation.strip_prefix('g')?.parse().ok()?),
        term: Term(term.strip_prefix('t')?.parse().ok()?),
    };
    let step = Step(step.strip_prefix('s')?.parse().ok()?);
    let object = ObjectName { owner, step, id: u64::from_str_radix(id, 16).ok()?, index: index.parse().ok()? };
    (of_object(&object) == name).then_some(object)
}
