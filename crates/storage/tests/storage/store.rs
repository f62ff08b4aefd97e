//! The store, as a directory and behind a real S3 server (s3s-fs, which checks signatures).

use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use instep_protocol::Step;
use instep_protocol::piece::PieceKind::{Manifest, Seal, Shard, Slice};
use instep_storage::{Error, Store};
use s3s::auth::SimpleAuth;
use s3s::service::S3ServiceBuilder;
use tokio::net::TcpListener;

use crate::proxy::Proxy;
use crate::{body, edit, files, key, shard};

/// Serves `root`, with one bucket called `bucket`.
async fn serve_s3(root: &Path) -> SocketAddr {
    std::fs::create_dir(root.join("bucket")).unwrap();
    let mut service = S3ServiceBuilder::new(s3s_fs::FileSystem::new(root).unwrap());
    service.set_auth(SimpleAuth::from_single("id", "secret"));
    let (service, listener) = (service.build(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let server = Builder::new(TokioExecutor::new());
            tokio::spawn(server.serve_connection(TokioIo::new(socket), service.clone()).into_owned());
        }
    });
    address
}

fn s3(place: &str, endpoint: &str, secret: &str) -> Store {
    let options = format!("aws_endpoint={endpoint}&aws_access_key_id=id&aws_secret_access_key={secret}");
    Store::open(&format!("s3://{place}?{options}")).unwrap()
}

/// `objects` is the folder where the store's objects end up.
async fn keeps_its_promises(store: Store, objects: std::path::PathBuf) {
    assert_eq!(store.keys().await.unwrap(), []);
    let pieces = [(Shard, 20_000), (Seal, 300), (Slice, 3 << 20), (Manifest, 0)].into_iter().zip(8..);
    let pieces: Vec<_> = pieces.map(|((kind, len), step)| (key(kind, step), body(step, len))).collect();
    let keys: Vec<_> = pieces.iter().map(|(key, _)| *key).collect();
    for (key, body) in pieces.iter().chain(&pieces) {
        store.put(*key, body.clone().into()).await.unwrap();
        assert!(store.get(*key).await.unwrap().unwrap() == body);
    }
    assert_eq!(store.get(shard(99)).await.unwrap(), None);

    let paths = files(&objects, "0");
    std::fs::write(objects.join("notes.txt"), "not ours").unwrap();
    std::fs::write(paths[0].with_extension("0123456789abcdef"), "a dead writer's draft").unwrap();
    assert_eq!(store.keys().await.unwrap(), keys);

    std::fs::copy(&paths[1], &paths[3]).unwrap();
    edit(&paths[0], |bytes| bytes[9000] ^= 1);
    edit(&paths[1], |bytes| bytes.truncate(20));
    edit(&paths[2], |bytes| bytes.truncate(2 << 20));
    for &key in &keys {
        assert!(matches!(store.get(key).await, Err(Error::Corrupt { .. })));
    }

    for _ in 0..2 {
        store.trim(Step(10)).await.unwrap();
        assert_eq!(store.keys().await.unwrap(), keys[2..]);
    }
    assert_eq!(files(&objects, "0"), paths[2..]);
    assert!(objects.join("notes.txt").exists());
}

#[tokio::test]
async fn a_directory_keeps_its_promises() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(&format!("file://{}/a job", dir.path().display())).unwrap();
    // Spawned, to show that the futures are `Send`.
    tokio::spawn(keeps_its_promises(store, dir.path().join("a job/pieces"))).await.unwrap();
}

#[tokio::test]
async fn a_bucket_keeps_its_promises() {
    let dir = tempfile::tempdir().unwrap();
    let endpoint = format!("http://{}", serve_s3(dir.path()).await);
    let other = s3("bucket/job2", &endpoint, "secret");
    other.put(shard(1), "theirs".into()).await.unwrap();
    keeps_its_promises(s3("bucket/job", &endpoint, "secret"), dir.path().join("bucket/job/pieces")).await;
    assert_eq!(other.keys().await.unwrap(), [shard(1)]);
}

async fn assert_unavailable(store: &Store) {
    let (put, get, keys) = tokio::join!(store.put(shard(1), "x".into()), store.get(shard(1)), store.keys());
    for error in [put.unwrap_err(), get.unwrap_err(), keys.unwrap_err()] {
        assert!(matches!(error, Error::Store { .. }) && !error.to_string().contains("secret"), "{error}");
    }
}

#[tokio::test]
async fn an_outage_is_never_taken_for_an_empty_store() {
    let dir = tempfile::tempdir().unwrap();
    let endpoint = format!("http://{}", serve_s3(dir.path()).await);
    assert_unavailable(&s3("bucket", &endpoint, "wrong-secret")).await;
    assert_unavailable(&s3("bucket", "http://127.0.0.1:1", "secret")).await;

    let (share, unmounted) = (dir.path().join("share"), dir.path().join("unmounted"));
    let store = Store::open(&format!("file://{}", share.display())).unwrap();
    std::fs::rename(&share, &unmounted).unwrap();
    std::fs::create_dir(&share).unwrap();
    assert_unavailable(&store).await;
    std::fs::rename(&unmounted, &share).unwrap();
    store.put(shard(1), "x".into()).await.unwrap();
}

#[tokio::test]
async fn a_put_on_a_silent_connection_is_overtaken_and_a_silent_store_times_out() {
    let dir = tempfile::tempdir().unwrap();
    let link = Proxy::to(serve_s3(dir.path()).await).await;
    let store = s3("bucket", &link.url, "secret");
    store.put(shard(1), "x".into()).await.unwrap();

    // Silences the pooled connection, and no later one.
    link.set_cut(false);
    let start = Instant::now();
    store.put(shard(2), "y".into()).await.unwrap();
    assert!(start.elapsed() < Duration::from_secs(2));
    assert_eq!(store.get(shard(2)).await.unwrap().unwrap(), "y");

    link.set_cut(true);
    tokio::time::pause();
    assert!(store.put(shard(3), "z".into()).await.is_err());
}

#[tokio::test]
async fn urls_are_checked_and_a_delay_is_obeyed() {
    let dir = tempfile::tempdir().unwrap();
    let url = format!("file://{}", dir.path().display());
    let wrong = ["/a/path", "file://relative/path", "gs://bucket", "s3://", "s3://b?what=1", &format!("{url}?delay=1")];
    wrong.iter().for_each(|url| assert!(matches!(Store::open(url), Err(Error::Config(_))), "{url}"));

    let (store, start) = (Store::open(&format!("{url}?delay_ms=80")).unwrap(), Instant::now());
    store.put(shard(1), "x".into()).await.unwrap();
    assert!(start.elapsed() >= Duration::from_millis(80));
}
