//! Whoever connects can't make the thread that accepts compute key exchanges and signatures.

use instep_net::{Listener, Security, dial};
use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::Builder;

const CONNECTIONS: usize = 200;

fn processor_seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

#[tokio::test]
async fn incoming_handshakes_are_computed_by_another_thread() {
    let security = Security::new(Some("the job's own secret"), true).unwrap();
    let mut listener = Listener::bind("127.0.0.1:0", &security).await.unwrap();
    let address = listener.local_addr().to_string();
    let before = [ClockId::ProcessCPUTime, ClockId::ThreadCPUTime].map(processor_seconds);
    let dialler = std::thread::spawn(move || {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        for _ in 0..CONNECTIONS {
            runtime.block_on(dial(&address, &security)).unwrap();
        }
        processor_seconds(ClockId::ThreadCPUTime)
    });
    for _ in 0..CONNECTIONS {
        listener.accept().await;
    }
    let dialling = dialler.join().unwrap();
    let accepting = processor_seconds(ClockId::ThreadCPUTime) - before[1];
    let elsewhere = processor_seconds(ClockId::ProcessCPUTime) - before[0] - dialling - accepting;
    assert!(elsewhere > accepting / 4.0, "{accepting} s on the thread that accepts, and {elsewhere} s elsewhere");
}
