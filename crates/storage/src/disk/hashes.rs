//! The file of the [hash archive](instep_protocol::hash_archive).
//!
//! Entries have a fixed size and are only appended. Each has a checksum that also covers the job's id, so one that is
//! torn, damaged or of another job is left out, and costs no other.

use std::io::{BufReader, Read};
use std::os::unix::fs::FileExt;

use instep_protocol::commit::ResultHash;
use instep_protocol::{AttemptId, JobId};
use rustix::fs::OFlags;
use twox_hash::XxHash3_64;

use super::Disk;
use crate::error::{Doing, Result};

const FILE: &str = "hashes";
const ENTRY_BYTES: usize = 32;

fn encode(job: JobId, result: ResultHash) -> Vec<u8> {
    let mut entry = [result.attempt.index, result.attempt.hash, result.hash].map(u64::to_le_bytes).concat();
    entry.extend(XxHash3_64::oneshot_with_seed(job.0, &entry).to_le_bytes());
    entry
}

fn decode(job: JobId, entry: &[u8; ENTRY_BYTES]) -> Option<ResultHash> {
    let [index, attempt_hash, hash] = [0, 1, 2].map(|word| u64::from_le_bytes(entry.as_chunks().0[word]));
    let result = ResultHash { attempt: AttemptId { index, hash: attempt_hash }, hash };
    (encode(job, result) == entry).then_some(result)
}

impl Disk {
    /// The archived hashes of the directory's job, as far as they can be read. The leader sends those that are missing.
    pub fn archived_hashes(&self) -> Vec<ResultHash> {
        let Some(job) = self.record().map(|record| record.job).or(self.label) else { return Vec::new() };
        let Ok(file) = self.dir.open_file(FILE, OFlags::RDONLY) else { return Vec::new() };
        let len = file.metadata().map_or(0, |metadata| metadata.len());
        let mut reader = BufReader::new(file.take(len));
        let (mut hashes, mut entry) = (Vec::new(), [0; ENTRY_BYTES]);
        while reader.read_exact(&mut entry).is_ok() {
            hashes.extend(decode(job, &entry));
        }
        hashes
    }

    /// Appends these hashes and syncs them. No room is set aside for them. One thread at a time may call this.
    pub fn archive_hashes(&self, job: JobId, hashes: &[ResultHash]) -> Result<()> {
        self.writable()?;
        let bytes = Vec::from_iter(hashes.iter().flat_map(|result| encode(job, *result)));
        let is_replaced = self.dir.is_shared(FILE);
        self.dir.unshare(FILE)?;
        let outcome = self.dir.open_file(FILE, OFlags::WRONLY | OFlags::CREATE).and_then(|file| {
            let len = file.metadata()?.len();
            let end = len - len % ENTRY_BYTES as u64;
            // Otherwise each try on a full disk would leave another copy of the first entries.
            file.write_all_at(&bytes, end).and_then(|()| file.sync_data()).inspect_err(|_| _ = file.set_len(end))?;
            Ok(end)
        });
        let end = outcome.doing("write", &self.dir.join(FILE))?;
        if end == 0 || is_replaced { self.dir.sync() } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use instep_protocol::commit::CommitRecord;

    use super::*;

    #[test]
    fn entries_that_are_torn_damaged_or_of_another_job_cost_no_others() {
        let dir = tempfile::tempdir().unwrap();
        let result = |index| ResultHash { attempt: AttemptId { index, hash: 7 }, hash: !index };
        let disk = Disk::open(dir.path()).unwrap();
        disk.save_record(&Arc::new(CommitRecord { job: JobId(1), ..CommitRecord::default() })).unwrap();
        assert_eq!(disk.archived_hashes(), []);
        disk.archive_hashes(JobId(2), &[result(0)]).unwrap();
        disk.archive_hashes(JobId(1), &[1, 2, 3, 4].map(result)).unwrap();

        let path = dir.path().join(FILE);
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[2 * ENTRY_BYTES + 16] ^= 1;
        bytes.pop();
        std::fs::write(&path, bytes).unwrap();
        disk.archive_hashes(JobId(1), &[result(5)]).unwrap();
        assert_eq!(disk.archived_hashes(), [1, 3, 5].map(result));

        std::fs::remove_file(&path).unwrap();
        std::fs::create_dir(&path).unwrap();
        assert!(disk.archive_hashes(JobId(1), &[result(6)]).is_err() && disk.archived_hashes().is_empty());
    }
}
