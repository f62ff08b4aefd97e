//! Deletion in a versioned S3 bucket, where a plain delete only hides an object. See journal/clouds.md.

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
    pub async fn delete_all_versions(&self, paths: Vec<Path>) -> Answer<()> {
        let deletions = stream::iter(paths).map(|path| self.delete_versions(path));
        deletions.buffer_unordered(PARALLEL_DELETES).collect::<Vec<_>>().await.into_iter().collect()
    }

    /// The latest goes last, or an older one would take its place and could be read.
    async fn delete_versions(&self, path: Path) -> Answer<()> {
        let mut versions = self.list_versions(&path).await?;
        versions.sort_by_key(|version| version.is_latest);
        for version in versions {
            let response = self.send(Method::DELETE, &path, &[("versionId", &version.version_id)]).await?;
            if response.status() != StatusCode::NOT_FOUND {
                successful(response, "delete from a versioned bucket, which takes s3:DeleteObjectVersion")?;
            }
        }
        Ok(())
    }

    /// Each object is listed by itself, since its folder also has every kept step.
    async fn list_versions(&self, path: &Path) -> Answer<Vec<Version>> {
        let (key, mut versions): (&str, _) = (path.as_ref(), Vec::new());
        let (mut key_marker, mut version_marker): (Option<String>, Option<String>) = (None, None);
        loop {
            let mut query = vec![("versions", ""), ("prefix", key)];
            query.extend(key_marker.as_deref().map(|marker| ("key-marker", marker)));
            query.extend(version_marker.as_deref().filter(|it| !it.is_empty()).map(|it| ("version-id-marker", it)));
            let response = self.send(Method::GET, &Path::default(), &query).await?;
            let response = successful(response, "list a versioned bucket, which takes s3:ListBucketVersions")?;
            let page: Page = quick_xml::de::from_reader(&response.body()[..])?;
            versions.extend(page.version.into_iter().chain(page.delete_marker).filter(|version| version.key == key));
            if !page.is_truncated {
                return Ok(versions);
            }
            key_marker = Some(page.next_key_marker.ok_or("a listing of versions doesn't say where it goes on")?);
            version_marker = page.next_version_id_marker;
        }
    }
}
