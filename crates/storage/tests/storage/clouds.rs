//! What is particular to each cloud's store. `store.rs` runs what they have in common.

use std::sync::Arc;

use instep_protocol::coordinator::StoreAnswer::{Absent, Done, Failed, Records, Unsuitable};
use instep_protocol::coordinator::StoreRequest::{ListRecords, Prepare};
use instep_protocol::transfer::FailureKind;
use instep_storage::{Error, Store};
use s3s::HttpRequest;

use crate::cloud_mock::Cloud::{Azure, Google};
use crate::cloud_mock::Deleted;
use crate::s3_server::Server;
use crate::store::{assert_unavailable, get, put, s3, s3_error, serve_s3_with};

#[tokio::test]
async fn a_bucket_that_keeps_what_is_deleted_is_refused_with_the_remedy() {
    for (cloud, deleted, words) in [
        (Google, Deleted::KeptForDays, "has soft delete on"),
        (Google, Deleted::KeptAsVersion, "has versioning on"),
        (Google, Deleted::Unknown, "storage.buckets.get"),
        (Azure, Deleted::KeptForDays, "has soft delete on"),
        (Azure, Deleted::KeptAsVersion, "has versioning on"),
    ] {
        let dir = tempfile::tempdir().unwrap();
        let answer = cloud.store("bucket/a%20job", cloud.serve(dir.path(), deleted)).answer(Prepare).await;
        assert!(matches!(&answer, Unsuitable(why) if why.contains(words) && why.contains("hint: ")), "{answer:?}");
    }
}

#[tokio::test]
async fn neither_a_wrong_token_nor_a_missing_bucket_is_taken_for_a_missing_object() {
    for cloud in [Google, Azure] {
        let dir = tempfile::tempdir().unwrap();
        let address = cloud.serve(dir.path(), Deleted::Freed);
        let stranger = cloud.store_with_token("bucket/job", address, "wrong-secret");
        assert_unavailable(&stranger).await;
        assert!(matches!(stranger.answer(ListRecords).await, Failed(_)));

        let elsewhere = cloud.store("other/job", address);
        assert!(matches!(elsewhere.answer(Prepare).await, Unsuitable(why) if why.contains("doesn't exist")));
        assert_eq!(elsewhere.answer(ListRecords).await, Absent);
        assert!(
            matches!(get(&elsewhere, 1).await, Err(Error::Store { cause, .. }) if cause.kind == FailureKind::NoStore)
        );
    }
}

#[tokio::test]
async fn each_clouds_way_to_say_slow_down_is_understood() {
    for (cloud, status, code) in [(Google, 429, "TooManyRequests"), (Azure, 503, "ServerBusy")] {
        let dir = tempfile::tempdir().unwrap();
        let address = serve_s3_with(dir.path(), move |_, _| async move { s3_error(status, code) }).await;
        let outcome = put(&cloud.store("bucket", address), 1).await;
        assert!(matches!(outcome, Err(Error::Store { cause, .. }) if cause.kind == FailureKind::SlowDown), "{cloud:?}");
    }
}

#[tokio::test]
async fn a_signature_in_azures_urls_is_in_no_error() {
    let options = "azure_storage_account_name=a&azure_storage_endpoint=http://127.0.0.1:1";
    let store = Store::open(&format!("az://bucket?{options}&azure_storage_sas_token=sig%3Dsecret")).unwrap();
    assert_unavailable(&store).await;
}

#[test]
fn azure_needs_the_name_of_an_account() {
    let opened = Store::open("az://bucket/job?azure_storage_endpoint=http://127.0.0.1:1&azure_storage_token=secret");
    assert!(matches!(opened, Err(Error::Config(why)) if why.contains("azure_storage_account_name")));
}

#[tokio::test]
async fn the_first_request_finds_the_region_of_a_bucket() {
    for (status, code) in [(301, "PermanentRedirect"), (400, "AuthorizationHeaderMalformed")] {
        let dir = tempfile::tempdir().unwrap();
        let in_stockholm = move |server: Arc<Server>, request: HttpRequest| async move {
            if request.headers()["authorization"].to_str()?.contains("/eu-north-1/") {
                return server.answer(request).await;
            }
            let mut refusal = s3_error(status, code)?;
            refusal.headers_mut().insert("x-amz-bucket-region", "eu-north-1".parse()?);
            Ok(refusal)
        };
        let endpoint = format!("http://{}", serve_s3_with(dir.path(), in_stockholm).await);
        let new_client = || s3("bucket/job", &endpoint, "secret");
        assert_eq!(new_client().answer(ListRecords).await, Records(vec![]));
        assert_eq!(new_client().answer(Prepare).await, Done);
        put(&new_client(), 1).await.unwrap();
        assert_eq!(get(&new_client(), 1).await.unwrap().unwrap(), "x");
    }
}

#[tokio::test]
async fn a_host_that_may_not_list_learns_that_an_object_is_missing_and_no_other_denial_says_so() {
    for (action, is_missing) in [("s3:ListBucket", true), ("s3:GetObject", false), ("kms:Decrypt", false)] {
        let dir = tempfile::tempdir().unwrap();
        let deny = move |_, _| async move {
            let message =
                format!("User: arn:aws:iam::1:user/host is not authorized to perform: {action} on resource: r");
            let body = format!("<Error><Code>AccessDenied</Code><Message>{message}</Message></Error>");
            Ok(hyper::Response::builder().status(403).body(body.into())?)
        };
        let store = s3("bucket/job", &format!("http://{}", serve_s3_with(dir.path(), deny).await), "secret");
        assert_eq!(get(&store, 1).await.ok(), is_missing.then_some(None), "{action}");
        assert!(matches!(store.answer(ListRecords).await, Failed(_)));
    }
}
