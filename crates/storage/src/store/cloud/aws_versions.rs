//! Deletion in a versioned S3 bucket, where a plain delete only hides an object. See journal/clouds.md.

use std::collections::BTreeMap;

use futures_util::{StreamExt, stream};
use hyper::{Method, StatusCode};
use object_store::path::Path;
use serde::Deserialize;

use super::aws::Client;
use super::{PARALLEL_DELETES, successful};
use crate::store::backend::Answer;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Page {
    is_truncated: bool,
    next_key_marker: Option<String>,
    next_version_id_marker: Option<String>,
    #[serde(default)]
    version: Vec<Version>,
    #[serde(default)]
    delete_marker: Vec<Version>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Version {
    key: String,
    version_id: String,
    is_latest: bool,
}

impl Client {
    /// An object that can't be deleted keeps no other from being deleted.
    pub async fn delete_all_versions(&self, folder: &Path, paths: &[Path]) -> Answer<()> {
        let mut listed = self.list_versions(folder).await?;
        let objects: Vec<_> = paths.iter().filter_map(|it| Some((it.clone(), listed.remove(it.as_ref())?))).collect();
        let deletions = stream::iter(objects).map(|(path, versions)| self.delete_versions(path, versions));
        deletions.buffer_unordered(PARALLEL_DELETES).collect::<Vec<_>>().await.into_iter().collect()
    }

    /// The latest goes last, or an older one would take its place and could be read.
    async fn delete_versions(&self, path: Path, mut versions: Vec<Version>) -> Answer<()> {
        versions.sort_by_key(|version| version.is_latest);
        for version in versions {
            let response = self.send(Method::DELETE, &path, &[("versionId", &version.version_id)]).await?;
            if response.status() != StatusCode::NOT_FOUND {
                successful(response, "delete from a versioned bucket, which takes s3:DeleteObjectVersion")?;
            }
        }
        Ok(())
    }

    async fn list_versions(&self, folder: &Path) -> Answer<BTreeMap<String, Vec<Version>>> {
        let (prefix, mut by_key) = (format!("{folder}/"), BTreeMap::<_, Vec<_>>::new());
        let (mut key_marker, mut version_marker): (Option<String>, Option<String>) = (None, None);
        loop {
            let mut query = vec![("versions", ""), ("prefix", prefix.as_str())];
            query.extend(key_marker.as_deref().map(|marker| ("key-marker", marker)));
            query.extend(version_marker.as_deref().filter(|it| !it.is_empty()).map(|it| ("version-id-marker", it)));
            let response = self.send(Method::GET, &Path::default(), &query).await?;
            let response = successful(response, "list a versioned bucket, which takes s3:ListBucketVersions")?;
            let page: Page = quick_xml::de::from_reader(&response.body()[..])?;
            for version in page.version.into_iter().chain(page.delete_marker) {
                by_key.entry(version.key.clone()).or_default().push(version);
            }
            if !page.is_truncated {
                return Ok(by_key);
            }
            key_marker = Some(page.next_key_marker.ok_or("a listing of versions doesn't say where it goes on")?);
            version_marker = page.next_version_id_marker;
        }
    }
}
