//! A bucket whose clock differs from ours, behind a server that checks signatures.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use instep_protocol::coordinator::StoreAnswer::{Done, Objects};
use instep_protocol::coordinator::StoreRequest::{Delete, ListObjects};

use crate::store::{object, put, s3, s3_error, serve_s3_with};

#[tokio::test]
async fn a_request_that_is_signed_again_with_the_servers_time_is_accepted() {
    static HAS_REFUSED: AtomicBool = AtomicBool::new(false);
    let dir = tempfile::tempdir().unwrap();
    let address = serve_s3_with(dir.path(), |server, request| async move {
        if HAS_REFUSED.swap(true, SeqCst) {
            return server.answer(request).await;
        }
        // Enough for the client to sign anew, and little enough for this server, whose real clock is ours.
        let date = httpdate::fmt_http_date(SystemTime::now() + Duration::from_secs(300));
        let mut refusal = s3_error(403, "RequestTimeTooSkewed")?;
        refusal.headers_mut().insert("date", date.parse().unwrap());
        Ok(refusal)
    })
    .await;
    let store = s3("bucket/a job+1", &format!("http://{address}"), "secret");
    put(&store, 1).await.unwrap();
    assert!(matches!(store.answer(ListObjects).await, Objects(found) if found.len() == 1));
    assert_eq!(store.answer(Delete { records: vec![], objects: vec![object(1)] }).await, Done);
}
