//! A store in a shared directory.
//!
//! This is not `object_store`'s local backend, which takes a directory that has gone (an unmounted share) for an empty
//! one, and makes it anew on the next put. Here that is an outage.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Semaphore;
use url::Url;

use super::Answer;
use crate::error::{Doing, Result};
use crate::{files, unblock};

/// A call to a hung file server can't be cancelled, so retries must not take every blocking thread of the process.
const MAX_THREADS: usize = 64;

pub struct Directory {
    /// The pieces have a folder of their own, which is absent from a bare mount point.
    dir: PathBuf,
    delay: Duration,
    threads: Arc<Semaphore>,
}

impl Directory {
    pub fn new(root: PathBuf, delay: Duration) -> Self {
        Self { dir: root.join("pieces"), delay, threads: Arc::new(Semaphore::new(MAX_THREADS)) }
    }

    pub fn create(&self) -> Result<()> {
        files::create_dir(&self.dir)
    }

    /// The name appears only once the bytes are synced, so whatever is listed is whole, even after a power loss.
    pub async fn put(&self, name: &str, parts: [Bytes; 2]) -> Answer<()> {
        let (path, draft) = (self.dir.join(name), self.dir.join(format!("{name}.{:016x}", files::random())));
        self.run(move |dir| {
            let written = File::create_new(&draft).and_then(|mut file| {
                parts.iter().try_for_each(|part| file.write_all(part))?;
                file.sync_data()?;
                fs::rename(&draft, &path)
            });
            if written.is_err() {
                // If it stays, `trim` takes it.
                let _ = fs::remove_file(&draft);
            }
            written.doing("write", &path)?;
            files::sync_dir(dir)
        })
        .await
    }

    pub async fn get(&self, name: &str) -> Answer<Option<Bytes>> {
        let path = self.dir.join(name);
        self.run(move |dir| match fs::read(&path) {
            Ok(bytes) => Ok(Some(bytes.into())),
            Err(error) if error.kind() == io::ErrorKind::NotFound && dir.is_dir() => Ok(None),
            Err(error) => Err(error).doing("read", &path),
        })
        .await
    }

    pub async fn names(&self) -> Answer<Vec<String>> {
        self.run(|dir| {
            let names = files::names(dir)?;
            // A writer may have died between its rename and its sync, and the caller is about to rely on that piece.
            files::sync_dir(dir)?;
            Ok(names)
        })
        .await
    }

    pub async fn delete(&self, names: Vec<String>) -> Answer<()> {
        self.run(move |dir| {
            names.iter().map(|name| dir.join(name)).try_for_each(|path| match fs::remove_file(&path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                other => other.doing("delete", &path),
            })
        })
        .await
    }

    async fn run<T: Send + 'static>(&self, work: impl FnOnce(&Path) -> Result<T> + Send + 'static) -> Answer<T> {
        if !self.delay.is_zero() {
            tokio::time::sleep(self.delay).await;
        }
        let (thread, dir) = (self.threads.clone().acquire_owned().await?, self.dir.clone());
        let work = move || {
            let _held = thread;
            work(&dir)
        };
        Ok(unblock(work).await?)
    }
}

/// The name that a draft was going to get. Any other name is returned as it is.
pub fn final_name(name: &str) -> &str {
    let is_draft = |(_, suffix): &(&str, &str)| suffix.len() == 16 && suffix.bytes().all(|c| c.is_ascii_hexdigit());
    name.split_once('.').filter(is_draft).map_or(name, |(name, _)| name)
}

/// The `delay_ms` option of `url`.
pub fn delay(url: &Url) -> Result<Duration, String> {
    url.query_pairs().try_fold(Duration::ZERO, |_, (option, value)| match (&*option, value.parse()) {
        ("delay_ms", Ok(ms)) => Ok(Duration::from_millis(ms)),
        _ => Err(format!("{option}={value} is not understood; the only option is delay_ms, a whole number")),
    })
}
