//! Buckets with more objects than fit in one page of a listing.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use hyper::{Method, Response};
use instep_protocol::coordinator::StoreAnswer::{Done, Failed, Objects};
use instep_protocol::coordinator::StoreRequest::{Delete, ListObjects};
use instep_protocol::transfer::FailureKind;
use s3s::HttpRequest;

use crate::store::{object, put, s3, s3_error, serve_s3_with};

fn option(request: &HttpRequest, name: &str) -> Option<String> {
    let mut options = url::form_urlencoded::parse(request.uri().query()?.as_bytes());
    options.find(|(key, _)| key == name).map(|(_, value)| value.into())
}

fn key(request: &HttpRequest) -> String {
    request.uri().path().trim_start_matches("/bucket/").into()
}

#[tokio::test]
async fn a_listing_goes_on_with_the_page_that_was_refused_and_reports_a_refusal_of_its_first() {
    let (disk, keys, asked) = (tempfile::tempdir().unwrap(), Mutex::new(Vec::new()), Arc::new(Mutex::new(Vec::new())));
    let pages = asked.clone();
    // Each page has one object, and is refused once.
    let answer = move |request: HttpRequest| {
        let (mut keys, mut pages) = (keys.lock().unwrap(), pages.lock().unwrap());
        if request.method() == Method::PUT {
            keys.push(key(&request));
            return Ok(Response::builder().header("etag", "1").body(s3s::Body::empty())?);
        }
        let page: usize = option(&request, "continuation-token").map_or(0, |token| token.parse().unwrap());
        if !pages.contains(&page) {
            pages.push(page);
            return s3_error(503, "SlowDown");
        }
        pages.push(page);
        let mut xml = format!(
            "<Contents><Key>{}</Key><LastModified>2027-01-01T00:00:00Z</LastModified><Size>1</Size></Contents>",
            keys[page]
        );
        if page + 1 < keys.len() {
            xml += &format!("<NextContinuationToken>{}</NextContinuationToken>", page + 1);
        }
        Ok(Response::new(format!("<ListBucketResult>{xml}</ListBucketResult>").into()))
    };
    let address = serve_s3_with(disk.path(), move |_, request| std::future::ready(answer(request))).await;
    let store = s3("bucket/job", &format!("http://{address}"), "secret");
    for step in 0..4 {
        put(&store, step).await.unwrap();
    }
    assert!(matches!(store.answer(ListObjects).await, Failed(failure) if failure.kind == FailureKind::SlowDown));
    assert_eq!(store.answer(ListObjects).await, Objects((0..4).map(|step| (object(step), 1)).collect()));
    assert!(asked.lock().unwrap().ends_with(&[3, 3]));
}

#[tokio::test]
async fn a_deletion_in_a_versioned_bucket_lists_only_what_it_deletes_and_takes_every_version() {
    let (disk, shared) = (tempfile::tempdir().unwrap(), Arc::new(Mutex::new(BTreeMap::<String, Vec<&str>>::new())));
    let versions = shared.clone();
    let answer = move |request: HttpRequest| {
        let mut versions = versions.lock().unwrap();
        let mut xml = String::new();
        if request.method() == Method::PUT {
            versions.insert(key(&request), vec!["old", "new"]);
            // Somebody else's object, whose name begins with ours.
            versions.insert(key(&request) + ".copy", vec!["other"]);
        } else if request.method() == Method::DELETE {
            let version = option(&request, "versionId").unwrap();
            versions.get_mut(&key(&request)).unwrap().retain(|it| *it != version);
        } else {
            let prefix = option(&request, "prefix").unwrap();
            if !prefix.contains("-s1-") {
                return s3_error(400, "ListsTooMuch");
            }
            for (key, ids) in versions.iter().filter(|(key, _)| key.starts_with(&prefix)) {
                for id in ids {
                    let latest = format!("<IsLatest>{}</IsLatest>", *id != "old");
                    xml += &format!("<Version><Key>{key}</Key><VersionId>{id}</VersionId>{latest}</Version>");
                }
            }
            xml = format!("<ListVersionsResult><IsTruncated>false</IsTruncated>{xml}</ListVersionsResult>");
        }
        Ok(Response::builder().header("etag", "1").header("x-amz-version-id", "new").body(xml.into())?)
    };
    let address = serve_s3_with(disk.path(), move |_, request| std::future::ready(answer(request))).await;
    let store = s3("bucket/job", &format!("http://{address}"), "secret");
    for step in [1, 2] {
        put(&store, step).await.unwrap();
    }
    assert_eq!(store.answer(Delete { records: Vec::new(), objects: vec![object(1)] }).await, Done);
    for (key, ids) in shared.lock().unwrap().iter() {
        assert_eq!(ids.is_empty(), key.contains("-s1-") && !key.ends_with(".copy"), "{key}");
    }
}
