//! Workers of several processes. See journal/group-runtime.md.
//!
//! To the job, a group is one worker. Only process 0, the head, has a [`crate::Job`], and polls it only at *meetings*:
//! the calls that all processes make. The others, its followers, do to their own replicas what the head does to its.
//!
//! | file | what it has |
//! | --- | --- |
//! | `meeting` | what is done when each process has said what it wants, as a pure machine |
//! | `shares` | how the group's samples are cut |
//! | `table` | which process has submitted what, and where it lies, also pure |
//! | `channel`, `sockets`, `board` | the shell around the meetings: local sockets, and a shared page |
//! | `submissions` | the shell around the table |
//! | `head`, `orders` | the calls of the replica: how the head orders them, and what every process does |
//! | `snapshot` | how the processes of a sharded state copy it together |
//! | `waking` | how a process that waits gets a core at once |
//! | `pulse` | the thread that beats, and passes notices on |
//! | `job`, `any` | the user's calls |

mod any;
mod board;
mod channel;
mod head;
mod job;
mod meeting;
#[cfg(test)]
mod model;
mod orders;
mod pulse;
mod shares;
pub(crate) mod snapshot;
mod sockets;
mod submissions;
mod table;
mod waking;

use std::fmt;
use std::str::FromStr;

pub use self::any::AnyJob;
pub use self::channel::Group;
pub use self::head::Relay;
pub use self::job::GroupJob;
pub use self::sockets::Peer;
use crate::Error;

/// Has the [`Place`] of a process that is part of a group.
pub const GROUP_VARIABLE: &str = "INSTEP_GROUP";
/// Each has a slot in the arena's header.
pub const MOST_PROCESSES: usize = 64;

/// What the launcher tells each process of a group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Place {
    pub process: usize,
    pub processes: usize,
    /// Where the head listens. It is new for each start of the group.
    pub socket: String,
}

impl Place {
    /// `None` in a plain worker.
    pub fn of_this_process() -> Result<Option<Self>, Error> {
        std::env::var(GROUP_VARIABLE).ok().map(|text| text.parse()).transpose()
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}/{}", self.process, self.processes, self.socket)
    }
}

impl FromStr for Place {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let mut fields = text.splitn(3, '/');
            let (process, processes) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
            let is_valid = process < processes && (2..=MOST_PROCESSES).contains(&processes);
            is_valid.then_some(Self { process, processes, socket: fields.next()?.into() })
        };
        parse().ok_or_else(|| {
            Error::Misuse(format!("{GROUP_VARIABLE} is {text:?}\nhint: leave it as `instep run --processes` sets it"))
        })
    }
}

/// As in "processes 0, 2 and 3".
fn named(processes: &[usize]) -> String {
    match processes {
        [] => "no process".into(),
        [only] => format!("process {only}"),
        [others @ .., last] => {
            let others = Vec::from_iter(others.iter().map(usize::to_string));
            format!("processes {} and {last}", others.join(", "))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_reads_back_and_nonsense_is_refused() {
        let place = Place { process: 2, processes: 3, socket: "@a/b".into() };
        assert_eq!(place.to_string().parse::<Place>().unwrap(), place);
        for text in ["", "3/3/@a", "0/1/@a", "0/65/@a", "0/2", "-1/2/@a"] {
            assert!(text.parse::<Place>().is_err(), "{text}");
        }
    }
}
