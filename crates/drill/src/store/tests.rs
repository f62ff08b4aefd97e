//! The store, as a real S3 client sees it.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::{Duration, Instant};

use instep_workload::Workload;
use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::path::Path;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use tokio::task::JoinSet;

use super::{Store, lock};
use crate::plan::{Amount, Random};

/// Runs a test against a new store whose requests are delayed like this.
fn with_store(store_ms: &str, test: impl AsyncFnOnce(&Store, AmazonS3)) {
    with_setting(format!("fleet.store_ms={store_ms}"), test);
}

fn with_setting(setting: String, test: impl AsyncFnOnce(&Store, AmazonS3)) {
    let overrides = [setting];
    let workload = Workload::parse(include_str!("../../../../workloads/lumenfold.toml"), &overrides).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let store = Store::start(&workload, SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0), folder.path(), "bucket").unwrap();
    // Opening it as the runtime does shows that the URL is sound, and chooses this process's cryptography.
    instep_storage::Store::open(store.url()).unwrap();
    let mut builder = AmazonS3Builder::new().with_bucket_name("bucket").with_allow_http(true);
    for (key, value) in form_urlencoded::parse(store.url().split_once('?').unwrap().1.as_bytes()) {
        builder = builder.with_config(key.parse().unwrap(), value);
    }
    let client = builder.with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() }).build().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(test(&store, client));
}

fn put_many(client: &AmazonS3, count: usize) -> JoinSet<bool> {
    let put = |index| {
        let client = client.clone();
        async move { client.put(&Path::from(format!("data/{index}")), vec![0; 8].into()).await.is_ok() }
    };
    (0..count).map(put).collect()
}

async fn names(client: &AmazonS3) -> Vec<Path> {
    let listing = client.list_with_delimiter(Some(&Path::from("data"))).await.unwrap();
    listing.objects.into_iter().map(|object| object.location).collect()
}

#[test]
fn objects_come_back_whole_or_by_range_and_are_counted() {
    with_store("[0,0]", async |store, client| {
        let (path, body) = (Path::from("data/large"), Vec::from_iter((0..9_000_000u32).map(|n| (n % 251) as u8)));
        client.put(&path, body.clone().into()).await.unwrap();
        assert!(client.get(&path).await.unwrap().bytes().await.unwrap() == body);
        assert!(client.get_range(&path, 8_999_990..9_000_100).await.unwrap() == body[8_999_990..]);
        assert!(client.get_range(&path, 9_000_000..9_000_100).await.unwrap_err().to_string().contains("InvalidRange"));
        client.delete(&path).await.unwrap();
        assert!(client.get(&path).await.unwrap_err().to_string().contains("<Code>NoSuchKey</Code>"));
        let traffic = store.take_traffic();
        assert_eq!(
            (traffic.requests, traffic.puts, traffic.bytes_put, traffic.bytes_got),
            (6, 1, 9_000_000, 9_000_010)
        );
    });
}

#[test]
fn a_long_listing_has_every_key_once_and_in_order() {
    with_store("[0,0]", async |store, client| {
        for key in (0..2500).map(|index| format!("data/{index}")).chain(["data/deeper/1".into(), "datum".into()]) {
            store.server.bucket.put(key, store.server.bucket.draft(), false);
        }
        let names = names(&client).await;
        assert!(names.len() == 2500 && names.is_sorted_by(|one, next| one < next));
        assert_eq!(store.take_traffic().requests, 3);
    });
}

#[test]
fn of_many_conditional_puts_exactly_one_wins() {
    with_store("[2,10]", async |_, client| {
        let create = |index: u8| {
            let client = client.clone();
            async move {
                match client.put_opts(&Path::from("fence"), vec![index; 100_000].into(), PutMode::Create.into()).await {
                    Ok(_) => Some(index),
                    Err(Error::AlreadyExists { .. }) => None,
                    Err(error) => panic!("{error}"),
                }
            }
        };
        let winners: Vec<u8> = JoinSet::from_iter((0..64).map(create)).join_all().await.into_iter().flatten().collect();
        assert_eq!(winners.len(), 1);
        assert!(client.get(&Path::from("fence")).await.unwrap().bytes().await.unwrap() == vec![winners[0]; 100_000]);
    });
}

#[test]
fn in_an_outage_every_request_hangs_or_fails_and_some_take_effect() {
    with_store("[0,0]", async |store, client| {
        store.set_outage(true);
        let mut puts = put_many(&client, 100);
        while lock(&store.server.traffic).puts < 100 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
        while let Ok(Some(is_ok)) = tokio::time::timeout(Duration::from_millis(200), puts.join_next()).await {
            assert!(!is_ok.unwrap());
        }
        assert!((20..80).contains(&puts.len()), "{} hang", puts.len());
        store.set_outage(false);
        assert!(puts.join_all().await.iter().all(|is_ok| !is_ok));
        assert!((20..80).contains(&names(&client).await.len()));
        assert!(put_many(&client, 10).join_all().await.iter().all(|is_ok| *is_ok));
    });
}

#[test]
fn a_put_that_is_under_way_when_the_store_is_closed_never_takes_effect() {
    with_store("[0,0]", async |store, _| {
        let passage = store.server.conditions.admit();
        store.close();
        assert_eq!(store.server.conditions.admit().carry(async || ()).await, None);
        store.reopen();
        assert_eq!(passage.carry(async || panic!("it took effect")).await, None::<()>);
        assert_eq!(store.server.conditions.admit().carry(async || ()).await, Some(()));
    });
}

#[test]
fn damage_deletes_some_objects_and_flips_one_bit_of_others() {
    with_store("[0,0]", async |store, client| {
        put_many(&client, 40).join_all().await;
        assert!(store.damage(Amount::Count(41), Random::new(1, [0, 0])).is_err());
        assert_eq!(store.damage(Amount::Share(0.5), Random::new(1, [0, 0])).unwrap().len(), 20);
        let (left, mut flipped) = (names(&client).await, 0);
        for name in &left {
            let bytes = client.get(name).await.unwrap().bytes().await.unwrap();
            flipped += bytes.iter().map(|byte| byte.count_ones() as usize).sum::<usize>();
        }
        assert!(flipped > 0 && left.len() < 40 && 40 - left.len() + flipped == 20);
    });
}

#[test]
fn puts_and_gets_are_no_faster_than_the_bandwidth() {
    with_setting("fleet.store_mb_s=[5,20]".into(), async |_, client| {
        let (path, body) = (Path::from("data/large"), Vec::from_iter((0..1_000_000u32).map(|n| (n % 251) as u8)));
        let start = Instant::now();
        client.put(&path, body.clone().into()).await.unwrap();
        assert!(start.elapsed() >= Duration::from_millis(199));
        assert!(client.get(&path).await.unwrap().bytes().await.unwrap() == body);
        assert!(start.elapsed() >= Duration::from_millis(398));
        assert_eq!(client.head(&path).await.unwrap().size, 1_000_000);
    });
}
