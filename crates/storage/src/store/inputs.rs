//! Reads a user's own files in a bucket, such as training data, with the URLs and the keys that a store takes.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use instep_protocol::commit::store_name;
use instep_protocol::transfer::{Failure, FailureKind, Retries};
use object_store::GetOptions;
use object_store::list::PaginatedListOptions;
use object_store::path::Path;

use super::backend::{Answer, classify};
use super::bucket::Bucket;
use super::cloud::Client;
use super::{Address, STALL_REPEATS, wrong_url};
use crate::{Error, Result, files};

/// A request that has taken this long is sent again, with twice the time.
const FIRST_PATIENCE: Duration = Duration::from_secs(5);

pub struct Inputs {
    name: String,
    bucket: Bucket,
}

impl Inputs {
    /// Sends no request. The keys of all methods are relative to the bucket, whatever path the URL has.
    pub fn open(url: &str) -> Result<Self> {
        let Address::Bucket(parsed) = Address::parse(url)? else { return Err(wrong_url(url, "it names no bucket")) };
        let bucket = Bucket::new(&parsed).map_err(|error| wrong_url(url, error))?;
        Ok(Self { name: store_name(url).to_owned(), bucket })
    }

    /// The key and the size of each object whose key begins with `prefix`.
    pub async fn list(&self, prefix: &str) -> Result<Vec<(String, u64)>> {
        let (mut all, mut page_token) = (Vec::new(), None);
        loop {
            let options = &PaginatedListOptions { page_token, ..Default::default() };
            let list = |client: Arc<Client>| async move {
                client.pages().list_paginated(Some(prefix).filter(|it| !it.is_empty()), options.clone()).await
            };
            let page = self.repeat(|| self.bucket.call(list)).await?;
            all.extend(page.result.objects.into_iter().map(|object| (object.location.into(), object.size)));
            page_token = page.page_token.filter(|token| !token.is_empty());
            if page_token.is_none() {
                return Ok(all);
            }
        }
    }

    /// The answer is short if the object ends within the range.
    pub async fn read(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let path = &Path::parse(key).map_err(|error| Error::Config(error.to_string()))?;
        let options = &GetOptions::new().with_range(Some(range));
        let get =
            |client: Arc<Client>| async move { client.objects().get_opts(path, options.clone()).await?.bytes().await };
        self.repeat(|| self.bucket.call(get)).await
    }

    async fn repeat<T, F: Future<Output = Answer<T>>>(&self, request: impl Fn() -> F) -> Result<T> {
        let (mut retries, mut stalls) = (Retries::default(), 0);
        let cause = loop {
            let patience = FIRST_PATIENCE * (1 << stalls);
            let failure = match tokio::time::timeout(patience, request()).await {
                Ok(Ok(answer)) => return Ok(answer),
                Ok(Err(error)) => classify(error),
                Err(_) if stalls < STALL_REPEATS => {
                    stalls += 1;
                    continue;
                }
                Err(_) => Failure::new(FailureKind::Stalled, format!("it gave no answer in {} s", patience.as_secs())),
            };
            let Some(pause) = retries.pause_after(failure.kind, files::random()) else { break failure };
            tokio::time::sleep(pause).await;
        };
        Err(Error::Store { url: self.name.clone(), cause })
    }
}
