//! The shell that runs the coordinator's machine: sockets, the ledger, the store and a clock. It decides nothing.

mod client;
mod links;
mod shell;

pub use client::ask;
pub use shell::{Desk, Shell};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the ledger's entry {0} can't be read\nhint: was it written by another version of instep?")]
    Unreadable(u64),
    #[error("no leader answered: {0}")]
    NoLeader(String),
    #[error(transparent)]
    Net(#[from] instep_net::Error),
}
