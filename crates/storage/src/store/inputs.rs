//! Reads a user's own files in a bucket, such as training data, with the URLs and the keys that a store takes.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use instep_protocol::commit::store_name;
use instep_protocol::transfer::{Failure, FailureKind};
use object_store::GetOptions;
use object_store::list::PaginatedListOptions;
use object_store::path::Path;

use super::backend::{Answer, classify};
use super::bucket::Bucket;
use super::cloud::Client;
use super::{Address, wrong_url};
use crate::retry::Retry;
use crate::{Error, Result};

/// The time that a request gets at first, and at most. Each try has twice that of the last.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(40));

/// A range of an object, with the size and the ETag that the whole object had at that moment.
pub struct Input {
    pub bytes: Bytes,
    pub size: u64,
    pub tag: String,
}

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

    /// The answer is short if the object ends within the range, which must not be empty.
    pub async fn read(&self, key: &str, range: Range<u64>) -> Result<Input> {
        let path = &Path::parse(key).map_err(|error| Error::Config(error.to_string()))?;
        let options = &GetOptions::new().with_range(Some(range));
        let get = |client: Arc<Client>| async move {
            let answer = client.objects().get_opts(path, options.clone()).await?;
            let (size, tag) = (answer.meta.size, answer.meta.e_tag.clone().unwrap_or_default());
            Ok(Input { bytes: answer.bytes().await?, size, tag })
        };
        self.repeat(|| self.bucket.call(get)).await
    }

    async fn repeat<T, F: Future<Output = Answer<T>>>(&self, request: impl Fn() -> F) -> Result<T> {
        let mut next_patience = PATIENCE.0;
        let timed = || {
            let (patience, request) = (next_patience, request());
            next_patience = (2 * patience).min(PATIENCE.1);
            async move {
                let stalled = |_| Failure::new(FailureKind::Stalled, format!("no answer in {} s", patience.as_secs()));
                tokio::time::timeout(patience, request).await.map_err(stalled)?.map_err(classify)
            }
        };
        let outcome = Retry::ThroughOutages.repeat(&self.name, timed).await;
        outcome.map_err(|cause| Error::Store { url: self.name.clone(), cause })
    }
}
