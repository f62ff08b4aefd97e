//! Reading an object back after its put. A store may confirm a put and keep other bytes, or only the first of them.
//! See journal/reading-back.md.

use std::collections::VecDeque;
use std::io;

use bytes::{Buf, Bytes};
use instep_protocol::piece::{ObjectName, PieceKey};
use instep_protocol::transfer::Kind;

use super::backend::Answer;
use super::{Store, compute, object, object_path};
use crate::Result;

/// The bytes that have yet to come back. It compares what is written to it, so that no object is held in memory twice.
pub struct Expected {
    rest: VecDeque<Bytes>,
    has_differed: bool,
}

impl Expected {
    pub fn new(parts: &[Bytes]) -> Self {
        Self { rest: parts.iter().filter(|part| !part.is_empty()).cloned().collect(), has_differed: false }
    }

    pub fn is_met(&self) -> bool {
        self.rest.is_empty() && !self.has_differed
    }
}

impl io::Write for Expected {
    fn write(&mut self, read: &[u8]) -> io::Result<usize> {
        let Some(part) = self.rest.front_mut() else {
            self.has_differed |= !read.is_empty();
            return Ok(read.len());
        };
        let len = part.len().min(read.len());
        self.has_differed |= part[..len] != read[..len];
        part.advance(len);
        self.rest.pop_front_if(|part| part.is_empty());
        Ok(len)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Store {
    /// Fails unless the store gives back exactly what [`Self::put`] was given. No record may name an object before that.
    pub async fn read_back(&self, object: ObjectName, pieces: Vec<(PieceKey, Bytes)>) -> Result<()> {
        let len = pieces.iter().map(|(_, body)| body.len()).sum();
        let parts = compute(len, move || object::assemble(pieces)).await?;
        let path = object_path(&object);
        let compared = self.0.requests.throttled(self.compare(&path, &parts)).await;
        compared.map_err(|failure| self.unavailable(failure.into()))
    }

    pub(super) async fn compare(&self, path: &str, parts: &[Bytes]) -> Answer<()> {
        let kind = Kind::get(parts.iter().map(|part| part.len() as u64).sum());
        if self.send(kind, || self.0.backend.has(path, Expected::new(parts))).await? {
            Ok(())
        } else {
            Err(format!("the put of {path} was confirmed, but not all of it is there unchanged").into())
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn only_the_very_bytes_are_accepted_however_they_are_cut() {
        let is_met = |runs: &[&str]| {
            let mut expected = Expected::new(&["ab".into(), Bytes::new(), "cde".into()]);
            runs.iter().for_each(|run| expected.write_all(run.as_bytes()).unwrap());
            expected.is_met()
        };
        assert!(is_met(&["abcde"]) && is_met(&["a", "", "bcd", "e"]));
        assert!(!is_met(&[]) && !is_met(&["abcd"]) && !is_met(&["abcde", "f"]) && !is_met(&["aB", "cde"]));
    }
}
