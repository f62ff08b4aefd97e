//! A listener short of descriptors. This is a program of its own, because it lowers the whole process's limit.

use std::fs::File;
use std::time::{Duration, Instant};

use instep_net::{Listener, Security, dial};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpStream;
use tokio::time::timeout;

fn limit_descriptors(to: u64) {
    setrlimit(Resource::Nofile, Rlimit { current: Some(to), ..getrlimit(Resource::Nofile) }).unwrap();
}

#[tokio::test]
async fn a_real_host_gets_in_behind_a_thousand_idle_connections_and_after_descriptors_ran_out() {
    let security = Security::new(Some("the job's own secret"), false).unwrap();
    // The listener sizes itself by a common limit; the idle ends, which live in this process too, need more.
    limit_descriptors(1024);
    let mut listener = Listener::bind("127.0.0.1:0", &security).await.unwrap();
    limit_descriptors(1500);
    let addr = listener.local_addr().to_string();
    let mut idle = Vec::new();
    for _ in 0..1000 {
        idle.push(TcpStream::connect(&addr).await.unwrap());
    }

    // Well under the handshake's deadline, so the idle ones must have been evicted and not just waited out.
    let (patience, start) = (Duration::from_secs(5), Instant::now());
    let (dialled, _) =
        timeout(patience, async { tokio::join!(dial(&addr, &security), listener.accept()) }).await.unwrap();
    dialled.unwrap();
    println!("admitted after {:?}", start.elapsed());

    let mut listener = Listener::bind("127.0.0.1:0", &security).await.unwrap();
    let addr = listener.local_addr().to_string();
    let mut hoard: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    hoard.pop();
    let dialling = tokio::spawn(async move { dial(&addr, &security).await });
    assert!(timeout(Duration::from_millis(200), listener.accept()).await.is_err());
    drop(hoard);
    timeout(patience, listener.accept()).await.unwrap();
    dialling.await.unwrap().unwrap();
}
