//! The store's objects: an index in memory, and a file for each.
//!
//! A body is written whole before the index names it, so a put is atomic, and one lock decides conditional puts.
//! Nothing is synced, since no fault of a drill reaches these files.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::{Bound, Range};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use super::lock;
use crate::plan::{Amount, Random};

pub struct Bucket {
    pub name: String,
    folder: PathBuf,
    serials: AtomicU64,
    objects: Mutex<BTreeMap<String, Arc<Object>>>,
}

/// One body. Its file is removed when neither the index nor a request refers to it any more.
pub struct Object {
    pub serial: u64,
    pub len: u64,
    path: PathBuf,
}

impl Object {
    pub fn append(&mut self, parts: &[impl AsRef<[u8]>]) -> io::Result<()> {
        let file = File::options().create(true).write(true).truncate(false).open(&self.path)?;
        for part in parts.iter().map(AsRef::as_ref) {
            file.write_all_at(part, self.len)?;
            self.len += part.len() as u64;
        }
        Ok(())
    }

    pub fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        File::open(&self.path)?.read_exact_at(&mut bytes, range.start)?;
        Ok(bytes)
    }

    fn flip(&self, bit: u64) -> io::Result<()> {
        let byte = self.read(bit / 8..bit / 8 + 1)?[0] ^ (1 << (bit % 8));
        File::options().write(true).open(&self.path)?.write_all_at(&[byte], bit / 8)
    }
}

impl Drop for Object {
    fn drop(&mut self) {
        fs::remove_file(&self.path).ok();
    }
}

impl Bucket {
    pub fn create(folder: &Path, name: &str) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let (serials, objects) = Default::default();
        Ok(Self { name: name.to_owned(), folder: folder.to_owned(), serials, objects })
    }

    /// An empty body that has no name yet.
    pub fn draft(&self) -> Object {
        let serial = self.serials.fetch_add(1, Ordering::Relaxed);
        Object { serial, len: 0, path: self.folder.join(serial.to_string()) }
    }

    /// Returns whether it was put.
    pub fn put(&self, key: String, object: Object, only_if_absent: bool) -> bool {
        let mut objects = lock(&self.objects);
        if only_if_absent && objects.contains_key(&key) {
            return false;
        }
        let replaced = objects.insert(key, Arc::new(object));
        // Removing a large file is slow, so it is done outside the lock.
        drop(objects);
        drop(replaced);
        true
    }

    pub fn get(&self, key: &str) -> Option<Arc<Object>> {
        lock(&self.objects).get(key).cloned()
    }

    pub fn bytes(&self) -> u64 {
        lock(&self.objects).values().map(|object| object.len).sum()
    }

    pub fn delete(&self, key: &str) {
        let deleted = lock(&self.objects).remove(key);
        drop(deleted);
    }

    /// The first keys with this prefix that sort after `after`, in order, each with its length.
    pub fn list(&self, prefix: &str, after: &str, most: usize) -> Vec<(String, u64)> {
        let start = if after < prefix { Bound::Included(prefix) } else { Bound::Excluded(after) };
        let objects = lock(&self.objects);
        let found = objects.range::<str, _>((start, Bound::Unbounded)).take_while(|(key, _)| key.starts_with(prefix));
        found.take(most).map(|(key, object)| (key.clone(), object.len)).collect()
    }

    pub fn damage(&self, amount: Amount, mut random: Random) -> io::Result<Vec<String>> {
        let mut objects = lock(&self.objects);
        let (wanted, found) = (amount.of(objects.len()), objects.len());
        if wanted > found {
            return Err(io::Error::other(format!("it needs {wanted} objects, and the store has {found}")));
        }
        let mut victims: Vec<_> = objects.iter().map(|(key, object)| (key.clone(), object.clone())).collect();
        random.shuffle(&mut victims);
        let mut done = Vec::new();
        for (key, object) in victims.into_iter().take(wanted) {
            if object.len == 0 || random.below(2) == 0 {
                objects.remove(&key);
                done.push(format!("{key} (deleted)"));
            } else {
                let bit = random.below(8 * object.len);
                object.flip(bit)?;
                done.push(format!("{key} (bit {bit} flipped)"));
            }
        }
        Ok(done)
    }
}
