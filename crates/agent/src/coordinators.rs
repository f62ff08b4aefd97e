//! A link to each coordinator, leader or not, kept up for as long as the agent runs.

use std::time::Duration;

use instep_net::{Frame, Outbox, Reader, Security, Writer};
use instep_protocol::host::Link;
use instep_protocol::message::ToLeader;
use tokio::time::{MissedTickBehavior, sleep, timeout};

use crate::desk::{Desk, Event};

const PING_EVERY: Duration = Duration::from_millis(500);
/// After this many of our pings without a word back, a new connection is tried. They are counted, not timed, so
/// that our own pause doesn't count.
const QUIET_PINGS: u32 = 3;
const DIAL: Duration = Duration::from_millis(1_500);

pub async fn keep_linked(link: Link, address: String, security: Security, desk: Desk) {
    let mut replacement = None;
    loop {
        let connection = match replacement.take() {
            Some(connection) => connection,
            None => dial(link, &address, &security, &desk).await,
        };
        replacement = converse(link, connection, dial(link, &address, &security, &desk), &desk).await;
        desk.post(Event::Unlinked(link));
        if replacement.is_none() {
            sleep(Duration::from_millis(20)).await;
        }
    }
}

async fn dial(link: Link, address: &str, security: &Security, desk: &Desk) -> (Reader, Writer) {
    let mut tries = 0u32;
    loop {
        tries += 1;
        let why = match timeout(DIAL, instep_net::dial(address, security)).await {
            Ok(Ok(connection)) => return connection,
            Ok(Err(error)) if error.is_rejection() => {
                desk.post(Event::Rejected(link, format!("{address}: {error}")));
                sleep(DIAL).await;
                error.to_string()
            }
            Ok(Err(error)) => error.to_string(),
            Err(_) => "no answer".into(),
        };
        if tries % 50 == 10 {
            tracing::warn!("can't reach the coordinator at {address}, and will keep trying: {why}");
        }
        sleep(Duration::from_millis(10 << tries.min(4))).await;
    }
}

/// Returns the connection that replaces this one, if it went quiet instead of closing.
///
/// A quiet connection is kept until there is a better one: closing it would tell a leader that was only paused that
/// we are dead, while keeping it for ever would leave us waiting out TCP's backoff after a partition heals.
async fn converse(
    link: Link,
    (mut reader, writer): (Reader, Writer),
    redial: impl Future<Output = (Reader, Writer)>,
    desk: &Desk,
) -> Option<(Reader, Writer)> {
    let (outbox, queue) = Outbox::channel();
    desk.post(Event::Linked(link, outbox.clone()));
    let writing = writer.drain(queue);
    tokio::pin!(writing, redial);
    let mut pings = tokio::time::interval_at(tokio::time::Instant::now() + PING_EVERY, PING_EVERY);
    pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut quiet = 0;
    loop {
        tokio::select! {
            biased;
            _ = &mut writing => return None,
            received = reader.recv() => {
                desk.post(Event::Heard(link, received.ok()?.0));
                quiet = 0;
            }
            _ = pings.tick() => {
                quiet += 1;
                // Not before the greeting, which the control loop sends.
                desk.post(Event::Say(link, Frame::of(&ToLeader::Ping)));
            }
            connection = &mut redial, if quiet >= QUIET_PINGS => return Some(connection),
        }
    }
}
