//! Looking names up. A lookup outlives the caller that gives up on it, so the next try finds its result.
//!
//! A resolver whose first name server is down takes 5 s for every lookup, which is longer than any dial's deadline.
//! So a name's last addresses are used while a lookup is slow or fails. The handshake shows who is there now.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::time::timeout;

/// How long a new lookup is waited for when an earlier one has a result to fall back on.
const FRESH_WAIT: Duration = Duration::from_millis(250);
/// Hosts come and go under ever new names, so beyond this many the one that has been unused for longest is
/// forgotten. Time alone would not do: a connection can last for days, and a fleet dials all of them anew at once.
const MOST_NAMES: usize = 16_384;

static NAMES: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());

struct Name {
    used: Instant,
    state: watch::Sender<State>,
}

#[derive(Default)]
struct State {
    is_running: bool,
    /// The result of the last lookup that has succeeded, or else of the last that has ended.
    last: Option<Result<Vec<SocketAddr>, String>>,
    /// Why the last lookup that has ended failed, if it did.
    failure: Option<String>,
}

/// The addresses of `HOST:PORT`. Every call begins a new lookup, unless one is running.
pub async fn look_up(name: &str) -> io::Result<Vec<SocketAddr>> {
    match name.parse() {
        Ok(address) => Ok(vec![address]),
        Err(_) => look_up_with(name, |name| Ok(name.to_socket_addrs()?.collect())).await,
    }
}

/// Whether [`look_up`] has addresses to give, however slow the resolver is.
pub fn has_addresses(name: &str) -> bool {
    let names = NAMES.lock().unwrap_or_else(PoisonError::into_inner);
    name.parse::<SocketAddr>().is_ok()
        || names.get(name).is_some_and(|it| matches!(it.state.borrow().last, Some(Ok(_))))
}

/// Fails if the name's last lookup did. It may then have been deleted, and its last addresses given to others.
pub fn check_last_lookup(name: &str) -> io::Result<()> {
    let names = NAMES.lock().unwrap_or_else(PoisonError::into_inner);
    let failure = names.get(name).and_then(|name| name.state.borrow().failure.clone());
    failure.map_or(Ok(()), |why| Err(io::Error::other(why)))
}

async fn look_up_with(name: &str, resolver: fn(&str) -> io::Result<Vec<SocketAddr>>) -> io::Result<Vec<SocketAddr>> {
    let state = state_of(name);
    if state.send_if_modified(|state| !std::mem::replace(&mut state.is_running, true)) {
        let (name, shared) = (name.to_owned(), state.clone());
        let thread = std::thread::Builder::new().name("instep-lookup".into()).spawn(move || {
            let found = resolver(&name).map_err(|error| error.to_string());
            shared.send_modify(|state| {
                state.is_running = false;
                state.failure = found.as_ref().err().cloned();
                if found.is_ok() || !matches!(state.last, Some(Ok(_))) {
                    state.last = Some(found);
                }
            });
        });
        if let Err(error) = thread {
            state.send_modify(|state| state.is_running = false);
            return Err(error);
        }
    }
    let has_fallback = matches!(state.borrow().last, Some(Ok(_)));
    let mut changes = state.subscribe();
    let ended = async { drop(changes.wait_for(|state| !state.is_running).await) };
    timeout(if has_fallback { FRESH_WAIT } else { Duration::MAX }, ended).await.ok();
    let last = state.borrow().last.clone();
    last.unwrap_or_else(|| Err("the lookup could not be started".into())).map_err(io::Error::other)
}

fn state_of(name: &str) -> watch::Sender<State> {
    let mut names = NAMES.lock().unwrap_or_else(PoisonError::into_inner);
    let now = Instant::now();
    if names.len() > MOST_NAMES {
        let oldest = names.values().map(|name| name.used).min();
        names.retain(|_, name| Some(name.used) > oldest);
    }
    let entry = names.entry(name.to_owned()).or_insert_with(|| Name { used: now, state: Default::default() });
    entry.used = now;
    entry.state.clone()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn tries_that_are_each_shorter_than_a_lookup_get_its_result() {
        let slow = |_: &str| {
            std::thread::sleep(4 * FRESH_WAIT);
            Ok(vec![([127, 0, 0, 1], 7).into()])
        };
        for _ in 0..40 {
            if let Ok(found) = timeout(2 * FRESH_WAIT, look_up_with("slow:7", slow)).await {
                return assert_eq!(found.unwrap()[0].port(), 7);
            }
        }
        panic!("no try got the addresses");
    }

    /// A connection may last for days, and is then dialled anew together with all others.
    #[tokio::test]
    async fn a_name_that_has_not_been_used_for_long_is_still_known() {
        let quick = |_: &str| Ok(vec![([127, 0, 0, 1], 7).into()]);
        look_up_with("old:7", quick).await.unwrap();
        // The clock may have begun only at boot.
        let Some(long_ago) = Instant::now().checked_sub(Duration::from_secs(700)) else { return };
        NAMES.lock().unwrap().get_mut("old:7").unwrap().used = long_ago;
        look_up_with("new:7", quick).await.unwrap();
        assert!(state_of("old:7").borrow().last.is_some());
    }
}
