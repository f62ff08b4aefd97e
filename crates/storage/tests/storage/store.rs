//! The store, as a directory, behind a real S3 server (s3s-fs, which checks signatures), and on mocks of the other clouds.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant, SystemTime};

use futures_util::future::join_all;
use hyper::header::IF_NONE_MATCH;
use instep_protocol::coordinator::StoreAnswer::{
    self, Absent, Damaged, Done, Failed, Objects, Pieces, Record, Records, Taken, Unsuitable,
};
use instep_protocol::coordinator::StoreRequest::{
    self, CreateRecord, Delete, FindObjects, GetRecord, ListObjects, ListRecords, Prepare, ReadObject,
};
use instep_protocol::piece::PieceKind::{Probe, Shard, Slice};
use instep_protocol::piece::{ExportHold, Location, ObjectName, Owner, PIECE_HEADER_BYTES, PieceKey};
use instep_protocol::{Generation, JobId, Step, Term};
use instep_storage::bounded_listener::BoundedListener;
use instep_storage::{Error, Store};
use s3s::{HttpRequest, HttpResponse};
use tempfile::TempDir;
use tokio::net::TcpListener;

use crate::cloud_mock::{Cloud, Deleted};
use crate::proxy::Proxy;
use crate::s3_server::{self, Failure, Server};
use crate::{body, edit, files, key, record, shard};

/// Serves `root`, with one bucket called `bucket`. Every request goes through `answer`.
pub async fn serve_s3_with<F>(
    root: &Path,
    answer: impl Fn(Arc<Server>, HttpRequest) -> F + Send + Sync + 'static,
) -> SocketAddr
where
    F: Future<Output = Result<HttpResponse, Failure>> + Send + 'static,
{
    std::fs::create_dir(root.join("bucket")).unwrap();
    let (server, answer) = (Arc::new(Server::new(root).unwrap()), Arc::new(answer));
    let listener = BoundedListener::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(s3_server::serve(listener, move |request| answer(server.clone(), request)));
    address
}

async fn serve_s3(root: &Path) -> SocketAddr {
    serve_s3_with(root, Server::answer).await
}

pub fn s3(place: &str, endpoint: &str, secret: &str) -> Store {
    let options = format!("aws_endpoint={endpoint}&aws_access_key_id=id&aws_secret_access_key={secret}");
    Store::open(&format!("s3://{place}?{options}")).unwrap()
}

pub fn s3_error(status: u16, code: &str) -> Result<HttpResponse, Failure> {
    Ok(hyper::Response::builder().status(status).body(format!("<Error><Code>{code}</Code></Error>").into())?)
}

/// The listing of the objects of these steps, each with one piece of `len` bytes.
fn listing<const N: usize>(steps: [u64; N], len: u64) -> StoreAnswer {
    Objects(steps.map(|step| (object(step), PIECE_HEADER_BYTES + len)).into())
}

/// A prepared store, and the folder where its files end up.
struct Fixture {
    store: Store,
    root: PathBuf,
    _dir: TempDir,
}

/// A directory, then a bucket of each cloud.
async fn every_kind() -> [Fixture; 4] {
    let (share, disk) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let root = share.path().join("a job");
    let directory = Fixture { store: Store::open(&format!("file://{}", root.display())).unwrap(), root, _dir: share };
    let store = s3("bucket/job", &format!("http://{}", serve_s3(disk.path()).await), "secret");
    let aws = Fixture { store, root: disk.path().join("bucket/job"), _dir: disk };
    let [google, azure] = [Cloud::Google, Cloud::Azure].map(|cloud| {
        let dir = tempfile::tempdir().unwrap();
        let store = cloud.store("bucket/job", cloud.serve(dir.path(), Deleted::Freed));
        Fixture { store, root: dir.path().join("bucket/job"), _dir: dir }
    });
    let all = [directory, aws, google, azure];
    for Fixture { store, .. } in all.iter().chain(&all) {
        assert_eq!(store.answer(Prepare).await, Done);
    }
    all
}

pub fn object(step: u64) -> ObjectName {
    let owner = Owner { job: JobId(0xabc), generation: Generation(2), term: Term(7) };
    ObjectName { owner, step: Step(step), id: u64::MAX - 1, index: 3 }
}

fn location(object: ObjectName, key: PieceKey, offset: u64, len: usize) -> Location {
    Location { key, len: len as u64, hash: None, replicas: Default::default(), object, offset }
}

/// Puts an object of one byte.
pub async fn put(store: &Store, step: u64) -> Result<(), Error> {
    store.put(object(step), vec![(shard(step), "x".into())]).await
}

pub async fn get(store: &Store, step: u64) -> Result<Option<bytes::Bytes>, Error> {
    store.get(&location(object(step), shard(step), 0, 1)).await
}

fn create(sequence: u64, rival: u64) -> StoreRequest {
    CreateRecord { sequence, record: record(sequence, rival) }
}

fn object_file(root: &Path, step: u64) -> PathBuf {
    let is_it = |path: &PathBuf| path.to_string_lossy().contains(&format!("-0000000000000abc-g2-t7-s{step}-"));
    files(&root.join("data"), "").into_iter().find(is_it).unwrap()
}

#[tokio::test]
async fn a_copy_from_another_store_reports_only_the_pieces_that_are_sound() {
    let [source, ..] = every_kind().await;
    let from = format!("file://{}", source.root.display());
    for step in [1, 2] {
        put(&source.store, step).await.unwrap();
    }
    edit(&object_file(&source.root, 2), |bytes| *bytes.last_mut().unwrap() ^= 1);
    for Fixture { store, _dir, .. } in every_kind().await {
        for (step, sound) in [(1, vec![shard(1)]), (2, vec![]), (3, vec![])] {
            let copy = StoreRequest::CopyObject { from: from.clone(), object: object(step) };
            assert_eq!(store.answer(copy).await, Pieces(sound));
        }
        assert_eq!(store.answer(ListObjects).await, listing([1], 1));
        assert_eq!(get(&store, 1).await.unwrap().unwrap(), "x");
    }
}

#[tokio::test]
async fn a_lookup_of_many_objects_outlasts_a_slow_down_for_each() {
    let (disk, refused) = (tempfile::tempdir().unwrap(), Arc::new(std::sync::Mutex::new(Vec::new())));
    let address = serve_s3_with(disk.path(), move |server, request| {
        let mut refused = refused.lock().unwrap();
        let is_first_read = request.method() == "GET" && !refused.contains(request.uri());
        refused.extend(is_first_read.then(|| request.uri().clone()));
        async move { if is_first_read { s3_error(503, "SlowDown") } else { server.answer(request).await } }
    });
    let store = s3("bucket/job", &format!("http://{}", address.await), "secret");
    for step in 1..=3 {
        put(&store, step).await.unwrap();
    }
    assert_eq!(store.answer(FindObjects((1..=4).map(object).collect())).await, listing([1, 2, 3], 1));
}

#[test]
fn a_url_that_would_be_read_as_another_place_is_refused() {
    for url in ["file:///runs/run#1", "file:///runs/run#", "s3://bucket/run#1", "file:store", "file:/store"] {
        assert!(matches!(Store::open(url), Err(Error::Config(_))), "{url}");
    }
    assert!(Store::open("file:///runs/run%231").is_ok());
}

#[tokio::test]
async fn the_source_of_many_copies_is_opened_once() {
    let (disk, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let (server, front) = (serve_s3(disk.path()).await, listener.local_addr().unwrap());
    let connections = Arc::new(AtomicU64::new(0));
    let counter = connections.clone();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            counter.fetch_add(1, SeqCst);
            let mut server = tokio::net::TcpStream::connect(server).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut server).await });
        }
    });
    put(&s3("bucket/job", &format!("http://{server}"), "secret"), 1).await.unwrap();
    let from = format!("s3://bucket/job?aws_endpoint=http://{front}&aws_access_key_id=id&aws_secret_access_key=secret");
    let [target, ..] = every_kind().await;
    for _ in 0..20 {
        let copy = StoreRequest::CopyObject { from: from.clone(), object: object(1) };
        assert_eq!(target.store.answer(copy).await, Pieces(vec![shard(1)]));
    }
    // Each client has connections of its own.
    assert!(connections.load(SeqCst) < 20);
}

#[tokio::test]
async fn fillers_are_deleted_one_at_a_time_and_put_back_and_are_no_objects() {
    for Fixture { store, root, _dir } in every_kind().await {
        let bytes = || files(&root.join("reserve"), "").iter().map(|it| it.metadata().unwrap().len()).sum::<u64>();
        assert_eq!(store.answer(StoreRequest::DrawOnReserve).await, Done);
        for size in [1024, 1024, 2048] {
            assert_eq!((store.answer(StoreRequest::FillReserve(size)).await, bytes()), (Done, 8 * size));
            assert_eq!((store.answer(StoreRequest::DrawOnReserve).await, bytes()), (Done, 7 * size));
        }
        assert_eq!(store.answer(ListObjects).await, Objects([].into()));
    }
}

#[tokio::test]
async fn pieces_are_read_by_range_and_damage_costs_only_those_that_it_touches() {
    for Fixture { store, root, _dir } in every_kind().await {
        let pieces = [(Shard, 20_000), (Shard, 300), (Probe, 0), (Slice, 3 << 20), (Shard, 1000)].into_iter().zip(8..);
        let pieces: Vec<_> = pieces.map(|((kind, len), step)| (key(kind, step), body(step, len).into())).collect();
        let mut offset = 0;
        let locate = |(key, body): &(PieceKey, bytes::Bytes)| {
            let location = location(object(1), *key, offset, body.len());
            offset += PIECE_HEADER_BYTES + location.len;
            location
        };
        let locations: Vec<_> = pieces.iter().map(locate).collect();
        let keys: Vec<_> = pieces.iter().map(|(key, _)| *key).collect();
        for _retry in 0..2 {
            // Spawned, to show that the future is `Send`.
            let (putter, pieces_put) = (store.clone(), pieces.clone());
            tokio::spawn(async move { putter.put(object(1), pieces_put).await }).await.unwrap().unwrap();
            for (location, (_, body)) in locations.iter().zip(&pieces) {
                assert!(store.get(location).await.unwrap().unwrap() == body);
            }
        }
        assert_eq!(object_file(&root, 1).metadata().unwrap().len(), offset);
        assert_eq!(store.answer(ReadObject(object(1))).await, Pieces(keys.clone()));
        assert_eq!(store.answer(ReadObject(object(99))).await, Pieces(vec![]));
        assert_eq!(get(&store, 99).await.unwrap(), None);

        edit(&object_file(&root, 1), |bytes| {
            bytes[9000] ^= 1;
            bytes[locations[1].offset as usize + 33] ^= 1;
            bytes.truncate(2 << 20);
        });
        assert_eq!(store.answer(ReadObject(object(1))).await, Pieces(vec![keys[2]]));
        assert!(store.get(&locations[2]).await.unwrap().is_some());
        for damaged in [0, 1, 3, 4] {
            let outcome = store.get(&locations[damaged]).await;
            assert!(matches!(outcome, Err(Error::Corrupt { .. })), "{damaged}: {outcome:?}");
        }

        for step in [2, 3] {
            put(&store, step).await.unwrap();
        }
        std::fs::copy(object_file(&root, 2), object_file(&root, 3)).unwrap();
        assert!(matches!(get(&store, 3).await, Err(Error::Corrupt { .. })));
    }
}

#[tokio::test]
async fn named_objects_are_found_with_the_sizes_that_a_listing_gives() {
    for Fixture { store, _dir, .. } in every_kind().await {
        for number in [9, 10, 100] {
            put(&store, number).await.unwrap();
        }
        assert_eq!(store.answer(FindObjects([9, 11, 100].map(object).into())).await, listing([9, 100], 1));
    }
}

#[tokio::test]
async fn only_our_own_names_are_listed_and_only_what_is_named_is_deleted() {
    for Fixture { store, root, _dir } in every_kind().await {
        assert_eq!(
            (store.answer(ListObjects).await, store.answer(ListRecords).await),
            (Objects([].into()), Records(vec![]))
        );
        for number in [100, 9, 10] {
            put(&store, number).await.unwrap();
            assert_eq!(store.answer(create(number, 0)).await, Done);
        }
        let foreign = ["data/notes.txt", "data/draft-0123456789abcdef", "records/7"].map(|name| root.join(name));
        foreign.iter().for_each(|path| std::fs::write(path, "not a piece").unwrap());
        assert_eq!(store.answer(ListObjects).await, listing([9, 10, 100], 1));
        assert_eq!(store.answer(ListRecords).await, Records(vec![9, 10, 100]));
        let prefixes: Vec<_> =
            [9, 10].map(|step| object_file(&root, step).file_name().unwrap().as_encoded_bytes()[..4].to_vec()).into();
        assert_ne!(prefixes[0], prefixes[1]);

        for _retry in 0..2 {
            assert_eq!(store.answer(Delete { records: vec![7, 9], objects: vec![object(10)] }).await, Done);
            assert_eq!(store.answer(ListObjects).await, listing([9, 100], 1));
            assert_eq!(store.answer(ListRecords).await, Records(vec![10, 100]));
        }
        assert!(foreign.iter().all(|path| path.exists()));
    }
}

#[tokio::test]
async fn jobs_under_different_prefixes_of_a_bucket_are_apart() {
    let dir = tempfile::tempdir().unwrap();
    let endpoint = format!("http://{}", serve_s3(dir.path()).await);
    let [ours, theirs] = ["bucket/job", "bucket/job2"].map(|place| s3(place, &endpoint, "secret"));
    put(&theirs, 1).await.unwrap();
    assert_eq!(ours.answer(ListObjects).await, Objects([].into()));
    assert_eq!(ours.answer(Delete { records: vec![], objects: vec![object(1)] }).await, Done);
    assert_eq!(theirs.answer(ListObjects).await, listing([1], 1));
}

#[tokio::test]
async fn the_drafts_of_dead_writers_are_deleted() {
    let [Fixture { store, root, _dir }, ..] = every_kind().await;
    let drafts = ["data", "records", "."].map(|folder| root.join(folder).join("draft-0123456789abcdef"));
    let notes = root.join("draft-notes.txt");
    for path in drafts.iter().chain([&notes]) {
        std::fs::File::create(path).unwrap().set_modified(SystemTime::now() - Duration::from_secs(3600)).unwrap();
    }
    store.answer(ListObjects).await;
    store.answer(ListRecords).await;
    assert!(drafts.iter().all(|draft| !draft.exists()) && notes.exists());
}

#[tokio::test]
async fn a_record_is_created_once_and_repaired_when_damaged() {
    for Fixture { store, root, _dir } in every_kind().await {
        assert_eq!(store.answer(GetRecord(5)).await, Absent);
        assert!(store.newest_record().await.unwrap().is_none());
        for (request, answer) in
            [(create(4, 0), Done), (create(5, 0), Done), (create(5, 1), Taken), (create(5, 0), Done)]
        {
            assert_eq!(store.answer(request).await, answer);
        }
        assert_eq!(store.answer(GetRecord(5)).await, Record(record(5, 0)));
        store.check(record(5, 0).id, object(1)).await.unwrap();
        assert_eq!(store.answer(ReadObject(object(1))).await, Pieces(vec![object(1).probe_key()]));
        for other in [record(5, 1), record(6, 0)] {
            assert!(matches!(store.check(other.id, object(2)).await, Err(Error::OtherStore { .. })));
        }
        assert_eq!(store.answer(ListObjects).await, listing([1], "probe".len() as u64));

        let [fourth, fifth] = [4, 5].map(|sequence| root.join(format!("records/{sequence:020}")));
        let mut flipped = std::fs::read(&fifth).unwrap();
        flipped[45] ^= 1;
        for damaged in [flipped, Vec::new(), std::fs::read(&fourth).unwrap()] {
            std::fs::write(&fifth, damaged).unwrap();
            assert_eq!((store.answer(GetRecord(5)).await, store.answer(create(5, 0)).await), (Damaged, Taken));
            let newest = store.newest_record().await.unwrap().unwrap();
            assert!(newest.record == record(4, 0) && newest.is_followed_by_damage);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn of_racing_creators_exactly_one_wins() {
    for Fixture { store, _dir, .. } in every_kind().await {
        for sequence in 0..60 {
            let race = |rival| {
                let store = store.clone();
                tokio::spawn(async move { store.answer(create(sequence, rival)).await })
            };
            let answers: Vec<StoreAnswer> = join_all((0..6).map(race)).await.into_iter().map(Result::unwrap).collect();
            assert_eq!(answers.iter().filter(|answer| **answer == Taken).count(), 5, "{answers:?}");
            let winner = answers.iter().position(|answer| *answer == Done).unwrap();
            assert_eq!(store.answer(GetRecord(sequence)).await, Record(record(sequence, winner as u64)));
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_listing_has_the_newest_record_while_a_leader_replaces_it() {
    for (Fixture { store, root, _dir }, others) in every_kind().await.into_iter().zip([30_000, 500, 500, 500]) {
        assert_eq!(store.answer(create(0, 0)).await, Done);
        // These make a listing take longer than a replacement.
        (0..others).for_each(|n| std::fs::write(root.join(format!("records/{n:060}")), "").unwrap());
        let newest = Arc::new(AtomicU64::new(0));
        let (leader, published) = (store.clone(), newest.clone());
        let leader = tokio::spawn(async move {
            for sequence in 1..40 {
                assert_eq!(leader.answer(create(sequence, 0)).await, Done);
                published.store(sequence, SeqCst);
                assert_eq!(leader.answer(Delete { records: vec![sequence - 1], objects: vec![] }).await, Done);
            }
        });
        while !leader.is_finished() {
            let before = newest.load(SeqCst);
            match store.answer(ListRecords).await {
                Records(sequences) => assert!(sequences.last() >= Some(&before), "{sequences:?} lacks {before}"),
                other => assert!(matches!(other, Failed(_))),
            }
        }
        leader.await.unwrap();
        assert_eq!(store.answer(ListRecords).await, Records(vec![39]));
    }
}

#[tokio::test]
async fn a_store_that_cannot_fence_or_be_created_is_unsuitable() {
    let dir = tempfile::tempdir().unwrap();
    let root = dir.path().to_owned();
    // The header is signed, so it is ignored by forgetting the object.
    let ignore_the_header = move |server: Arc<Server>, request: HttpRequest| {
        if request.headers().contains_key(IF_NONE_MATCH) {
            std::fs::remove_file(root.join(&request.uri().path()[1..])).ok();
        }
        server.answer(request)
    };
    let store = s3("bucket", &format!("http://{}", serve_s3_with(dir.path(), ignore_the_header).await), "secret");
    assert!(matches!(store.answer(Prepare).await, Unsuitable(why) if why.contains("If-None-Match")));

    for (status, code) in [(501, "NotImplemented"), (404, "NoSuchBucket")] {
        let dir = tempfile::tempdir().unwrap();
        let address = serve_s3_with(dir.path(), move |_, _| async move { s3_error(status, code) }).await;
        let answer = s3("bucket", &format!("http://{address}"), "secret").answer(Prepare).await;
        assert!(matches!(answer, Unsuitable(_)), "{answer:?}");
    }

    std::fs::write(dir.path().join("file"), "").unwrap();
    let store = Store::open(&format!("file://{}/file/store", dir.path().display())).unwrap();
    assert!(matches!(store.answer(Prepare).await, Unsuitable(_)));
}

#[tokio::test]
async fn a_conflict_is_not_taken_for_a_rival_and_neither_is_our_own_lost_put() {
    let dir = tempfile::tempdir().unwrap();
    let counts = Arc::new([const { AtomicU64::new(0) }; 2]);
    let [conflicts, lost_answers] = &*counts.clone();
    let misbehave = move |server: Arc<Server>, request: HttpRequest| {
        let is_conditional = request.headers().contains_key(IF_NONE_MATCH);
        let take = |count: &AtomicU64| is_conditional && count.try_update(SeqCst, SeqCst, |n| n.checked_sub(1)).is_ok();
        let [conflict, lose_answer] = counts.each_ref().map(take);
        async move {
            if conflict {
                return s3_error(409, "ConditionalRequestConflict");
            }
            let response = server.answer(request).await;
            if lose_answer { s3_error(500, "InternalError") } else { response }
        }
    };
    let store = s3("bucket", &format!("http://{}", serve_s3_with(dir.path(), misbehave).await), "secret");
    lost_answers.store(1, SeqCst);
    assert_eq!((store.answer(create(1, 0)).await, lost_answers.load(SeqCst)), (Done, 0));
    conflicts.store(1, SeqCst);
    assert_eq!((store.answer(create(2, 0)).await, conflicts.load(SeqCst)), (Done, 0));
    conflicts.store(u64::MAX, SeqCst);
    assert!(matches!(store.answer(create(3, 0)).await, Failed(_)));
    assert_eq!(store.answer(ListRecords).await, Records(vec![1, 2]));
}

/// Asks everything but for a listing of the records.
pub async fn assert_unavailable(store: &Store) {
    let (put, get) = tokio::join!(put(store, 1), get(store, 1));
    for error in [put.unwrap_err(), get.unwrap_err()] {
        assert!(matches!(error, Error::Store { .. }) && !error.to_string().contains("secret"), "{error}");
    }
    let delete = Delete { records: vec![1], objects: vec![object(1)] };
    let requests = [GetRecord(1), create(1, 0), ListObjects, ReadObject(object(1)), delete];
    for answer in join_all(requests.map(|request| store.answer(request))).await {
        assert!(matches!(&answer, Failed(why) if !why.message.contains("secret")), "{answer:?}");
    }
    assert!(store.newest_record().await.is_err());
}

#[tokio::test]
async fn slow_down_and_a_full_bucket_are_told_from_other_errors() {
    use instep_protocol::transfer::FailureKind::{Full, Other, Outage, SlowDown};
    let rows = [
        (503, "SlowDown", SlowDown),
        (429, "Any", SlowDown),
        (507, "QuotaExceeded", Full),
        (500, "InternalError", Outage),
        (403, "AccessDenied", Other),
    ];
    let check = async |(status, code, kind)| {
        let dir = tempfile::tempdir().unwrap();
        let address = serve_s3_with(dir.path(), move |_, _| async move { s3_error(status, code) }).await;
        let store = s3("bucket", &format!("http://{address}"), "secret");
        for answer in join_all([ReadObject(object(1)), ListObjects, create(1, 0)].map(|it| store.answer(it))).await {
            assert!(matches!(&answer, Failed(failure) if failure.kind == kind), "{code}: {answer:?}");
        }
        assert!(matches!(put(&store, 1).await, Err(Error::Store { cause, .. }) if cause.kind == kind));
    };
    join_all(rows.map(check)).await;
}

#[tokio::test]
async fn an_outage_is_never_taken_for_an_empty_store() {
    let dir = tempfile::tempdir().unwrap();
    let endpoint = format!("http://{}", serve_s3(dir.path()).await);
    for store in [s3("bucket", &endpoint, "wrong-secret"), s3("bucket", "http://127.0.0.1:1", "secret")] {
        assert_unavailable(&store).await;
        assert!(matches!(tokio::join!(store.answer(ListRecords), store.answer(Prepare)), (Failed(_), Failed(_))));
    }
    assert_eq!(s3("no-such-bucket", &endpoint, "secret").answer(ListRecords).await, Absent);

    let (share, unmounted) = (dir.path().join("share"), dir.path().join("unmounted"));
    let store = Store::open(&format!("file://{}", share.display())).unwrap();
    assert!(store.answer(ListRecords).await == Absent && !share.exists());
    assert_eq!(store.answer(Prepare).await, Done);
    std::fs::rename(&share, &unmounted).unwrap();
    std::fs::create_dir(&share).unwrap();
    assert_unavailable(&store).await;
    assert_eq!(store.answer(ListRecords).await, Absent);
    // This fails unless the mount point is still empty.
    std::fs::rename(&unmounted, &share).unwrap();
    put(&store, 1).await.unwrap();
}

#[tokio::test]
async fn a_put_on_a_silent_connection_is_overtaken_and_a_silent_store_times_out() {
    let dir = tempfile::tempdir().unwrap();
    let link = Proxy::to(serve_s3(dir.path()).await).await;
    let store = s3("bucket", &link.url, "secret");
    put(&store, 1).await.unwrap();

    // Silences the pooled connection, and no later one.
    link.set_cut(false);
    let start = Instant::now();
    put(&store, 2).await.unwrap();
    assert!(start.elapsed() < Duration::from_secs(2));
    assert_eq!(get(&store, 2).await.unwrap().unwrap(), "x");

    link.set_cut(false);
    let start = Instant::now();
    assert_eq!(store.answer(create(1, 0)).await, Done);
    assert!(start.elapsed() < Duration::from_secs(2));

    link.set_cut(true);
    tokio::time::pause();
    assert!(put(&store, 3).await.is_err());
    assert!(matches!(store.answer(create(2, 0)).await, Failed(_)));
}

#[tokio::test]
async fn urls_are_checked_and_a_delay_is_obeyed() {
    let dir = tempfile::tempdir().unwrap();
    let url = format!("file://{}", dir.path().display());
    let wrong =
        ["/a/path", "file://relative/path", "ftp://bucket", "s3://", "s3://b?what=1", &format!("{url}?delay=1")];
    wrong.iter().for_each(|url| assert!(matches!(Store::open(url), Err(Error::Config(_))), "{url}"));

    assert_eq!(Store::open(&url).unwrap().answer(Prepare).await, Done);
    let (store, start) = (Store::open(&format!("{url}?delay_ms=80")).unwrap(), Instant::now());
    put(&store, 1).await.unwrap();
    assert!(start.elapsed() >= Duration::from_millis(80));
}

#[tokio::test]
async fn a_renewed_hold_replaces_the_last_and_is_no_object() {
    for Fixture { store, _dir, .. } in every_kind().await {
        assert_eq!(store.answer(StoreRequest::ListHolds).await, StoreAnswer::Holds(vec![]));
        let first = ExportHold { job: JobId(7), export: u64::MAX, snapshot: 3, step: Step(12), bytes_read: 0 };
        let renewed = ExportHold { bytes_read: 1 << 40, ..first };
        store.put_hold(first, None).await.unwrap();
        store.put_hold(renewed, Some(first)).await.unwrap();
        assert_eq!(store.answer(StoreRequest::ListHolds).await, StoreAnswer::Holds(vec![renewed]));
        assert_eq!(store.answer(ListObjects).await, Objects([].into()));
        assert_eq!(store.answer(StoreRequest::DeleteHolds(vec![first, renewed])).await, Done);
        assert_eq!(store.answer(StoreRequest::ListHolds).await, StoreAnswer::Holds(vec![]));
    }
}

/// The oldest name comes first in every deletion, so it would keep all later ones for good.
#[tokio::test]
async fn a_file_that_cannot_be_deleted_keeps_no_other() {
    let dir = tempfile::tempdir().unwrap();
    let store = Store::open(&format!("file://{}", dir.path().display())).unwrap();
    assert_eq!(store.answer(Prepare).await, Done);
    for number in [1, 2] {
        assert_eq!(store.answer(CreateRecord { sequence: number, record: record(1, 0) }).await, Done);
        store.put(object(number), vec![(object(number).probe_key(), "bytes".into())]).await.unwrap();
        for folder in ["records", "data"].into_iter().filter(|_| number == 1) {
            // Not even the superuser can unlink a directory.
            let path = std::fs::read_dir(dir.path().join(folder)).unwrap().next().unwrap().unwrap().path();
            std::fs::remove_file(&path).unwrap();
            std::fs::create_dir(&path).unwrap();
        }
    }
    let records = Delete { records: vec![1, 2], objects: Vec::new() };
    let objects = Delete { records: Vec::new(), objects: vec![object(1), object(2)] };
    for (folder, deletion) in [("records", records), ("data", objects)] {
        assert!(matches!(store.answer(deletion).await, Failed(_)));
        assert_eq!(std::fs::read_dir(dir.path().join(folder)).unwrap().count(), 1, "{folder}");
    }
}

#[tokio::test]
async fn a_deletion_spares_the_record_of_another_job_whose_share_was_mounted_meanwhile() {
    let dir = tempfile::tempdir().unwrap();
    let mount = dir.path().join("mount");
    let mut stores = Vec::new();
    for (name, job) in [("theirs", JobId(2)), ("ours", JobId(1))] {
        std::fs::create_dir(dir.path().join(name)).unwrap();
        let _ = std::fs::remove_file(&mount);
        std::os::unix::fs::symlink(name, &mount).unwrap();
        let store = Store::open(&format!("file://{}", mount.display())).unwrap();
        let record = Arc::new(instep_protocol::commit::CommitRecord { job, ..(*record(1, 0)).clone() });
        assert_eq!(store.answer(Prepare).await, Done);
        assert_eq!(store.answer(CreateRecord { sequence: 1, record }).await, Done);
        stores.push(store);
    }
    let ours = &stores[1];
    for (name, left) in [("theirs", vec![1]), ("ours", vec![])] {
        std::fs::remove_file(&mount).unwrap();
        std::os::unix::fs::symlink(name, &mount).unwrap();
        assert_eq!(ours.answer(Delete { records: vec![1], objects: Vec::new() }).await, Done);
        assert_eq!(ours.answer(ListRecords).await, Records(left), "{name}");
    }

    // A damaged record may be anybody's.
    std::fs::write(mount.join("records/00000000000000000001"), "damaged").unwrap();
    assert_eq!(ours.answer(Delete { records: vec![1], objects: Vec::new() }).await, Done);
    assert_eq!(ours.answer(ListRecords).await, Records(vec![1]));
}
