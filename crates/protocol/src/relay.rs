//! A trial: hosts talk to the leader through relays, which merge what goes up and fan out what comes down.
//!
//! Every host keeps its direct link. A link's messages are numbered and kept until they are acknowledged, so they may
//! take either path, and when a relay fails both ends say the rest again directly. The machines see no difference.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::message::{Report, ToLeader};

/// Holds the fan-in. It must be set for every agent and coordinator of a job, or for none.
pub const SWITCH: &str = "INSTEP_TRIAL_RELAYS";

pub fn fan_in(switch: Option<String>) -> Option<usize> {
    switch?.parse().ok().filter(|hosts| *hosts > 1)
}

/// A message's place among those of its link.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamp {
    /// The coordinator's number for the direct link.
    pub link: u64,
    pub number: u64,
    /// How many messages have come the other way.
    pub heard: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Up {
    /// Where this host would take children.
    Serving(String),
    Own(Stamp, ToLeader),
    Merged(Vec<(Stamp, ToLeader)>),
    /// The connection to its relay has failed.
    Detached,
}

/// The payload of a frame with a stamp is an encoded `ToHost`.
#[derive(Debug, Serialize, Deserialize)]
pub enum Down {
    /// Go through the relay at this address, as this link.
    Attach(String, u64),
    Detach,
    /// One of the stamps may be the relay's own.
    Fan {
        own: Option<Stamp>,
        children: Vec<Stamp>,
    },
}

/// Whether a step may be waiting for this message.
pub fn is_urgent(message: &ToLeader) -> bool {
    match message {
        ToLeader::Ping | ToLeader::Heartbeat(_) => false,
        ToLeader::Report(_, Report::Progress(news)) => {
            !news.wanted.is_empty() || news.declined.is_some() || news.suspect || news.closed.is_some()
        }
        _ => true,
    }
}

/// One end of a link. It makes one ordered stream of messages that arrive twice, or by two paths.
#[derive(Debug)]
pub struct End<Out, In> {
    pub link: u64,
    sent: u64,
    unacknowledged: VecDeque<(u64, Out)>,
    heard: u64,
    early: BTreeMap<u64, In>,
}

impl<Out, In> End<Out, In> {
    pub fn new(link: u64) -> Self {
        Self { link, sent: 0, unacknowledged: VecDeque::new(), heard: 0, early: BTreeMap::new() }
    }

    pub fn send(&mut self, message: Out) -> Stamp {
        let number = self.sent;
        self.sent += 1;
        self.unacknowledged.push_back((number, message));
        Stamp { link: self.link, number, heard: self.heard }
    }

    /// All that the other end may lack.
    pub fn again(&self) -> impl Iterator<Item = (Stamp, &Out)> {
        let stamp = |number| Stamp { link: self.link, number, heard: self.heard };
        self.unacknowledged.iter().map(move |(number, message)| (stamp(*number), message))
    }

    pub fn receive(&mut self, stamp: Stamp, message: In, mut deliver: impl FnMut(In)) {
        while self.unacknowledged.front().is_some_and(|(number, _)| *number < stamp.heard) {
            self.unacknowledged.pop_front();
        }
        if stamp.number > self.heard {
            self.early.insert(stamp.number, message);
        } else if stamp.number == self.heard {
            let mut next = Some(message);
            while let Some(message) = next {
                self.heard += 1;
                deliver(message);
                next = self.early.remove(&self.heard);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_relay_swallowed_arrives_once_and_in_order() {
        let (mut host, mut leader) = (End::<char, ()>::new(0), End::<(), char>::new(0));
        let (stamps, mut heard) = (['a', 'b', 'c'].map(|letter| host.send(letter)), String::new());
        leader.receive(stamps[0], 'a', |letter| heard.push(letter));
        leader.receive(stamps[2], 'c', |letter| heard.push(letter));
        host.receive(leader.send(()), (), drop);
        assert_eq!((&*heard, host.again().count()), ("a", 2));
        host.again().for_each(|(stamp, letter)| leader.receive(stamp, *letter, |letter| heard.push(letter)));
        assert_eq!(heard, "abc");
    }
}
