//! The shell that runs the coordinator's machine: sockets, the ledger, the store and a clock. It decides nothing.

mod archive;
mod client;
mod event_sender;
mod figures;
mod ledger_calls;
mod links;
mod monitor;
mod shell;
pub mod timeline;

pub use self::ledger_calls::LedgerCalls;
pub use archive::Archive;
pub use client::Client;
pub use event_sender::EventSender;
pub use figures::Figures;
pub use monitor::Monitor;
pub use shell::Shell;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The ledger or the store was saved in another format.
    #[error("{0}")]
    OtherVersion(String),
    #[error("no leader answered: {0}")]
    NoLeader(String),
    #[error("the addresses lead to different jobs: {0}\nhint: give --join the coordinators of one job only")]
    DifferentJobs(String),
    #[error("can't serve the page on {0}: {1}")]
    Http(String, std::io::Error),
    #[error(transparent)]
    Net(#[from] instep_net::Error),
}
