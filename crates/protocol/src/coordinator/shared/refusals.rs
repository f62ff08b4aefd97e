//! The joiners that were refused, for `instep status`. Their hosts have usually exited by the time that anybody looks.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::clock::ms;
use crate::message::Hello;
use crate::status::{RefusedJoiner, printable};

/// A wrong program on a whole fleet is refused on every host, for one reason.
const MOST: usize = 16;
const REMEMBERED_FOR: Duration = ms(3_600_000);

/// The last refusal of each host, by its name, newest first.
#[derive(Clone, Debug, Default)]
pub struct Refusals(VecDeque<(Time, RefusedJoiner)>);

impl Refusals {
    /// Returns whether this is news, and not the host's last refusal once more.
    pub fn add(&mut self, now: Time, hello: &Hello, reason: &str) -> bool {
        let (host, reason) = (hello.host.name.clone(), printable(reason));
        let is_news = !self.0.iter().any(|(_, it)| it.host == host && it.reason == reason);
        self.0.retain(|(_, it)| it.host != host);
        self.0.push_front((
            now,
            RefusedJoiner { host, program_version: hello.program_version.clone(), reason, ago_ms: 0 },
        ));
        self.0.truncate(MOST);
        is_news
    }

    pub fn recent(&self, now: Time) -> Vec<RefusedJoiner> {
        let aged = self.0.iter().map(|(at, refusal)| (now.saturating_sub(*at), refusal));
        let recent = aged.filter(|(age, _)| *age < REMEMBERED_FOR);
        recent.map(|(age, refusal)| RefusedJoiner { ago_ms: age.as_millis() as u64, ..refusal.clone() }).collect()
    }
}
