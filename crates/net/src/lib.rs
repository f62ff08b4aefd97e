//! Authenticated, framed connections between machines. It knows nothing of what the messages mean.
#![forbid(unsafe_code)]

mod build;
mod connect;
mod counters;
mod error;
mod frame;
mod guessing;
mod handshake;
mod lookup;
mod outbox;
mod progress;
mod reader;
mod same_user;
mod security;
mod socket;
mod tls;
mod writer;

pub use build::{Build, name_this_build};
pub use connect::{Listener, dial, dial_within};
pub use counters::network_counts;
pub use error::Error;
pub use frame::Frame;
pub use handshake::VERSION;
pub use lookup::{check_last_lookup, has_addresses, look_up};
pub use outbox::{Outbox, Queue};
pub use progress::ProgressCheck;
pub use reader::Reader;
pub use same_user::check as check_same_user;
pub use security::{Security, SecurityArgs, TOKEN_ENV};
use tokio::io::{AsyncRead, AsyncWrite};
pub use writer::Writer;

/// Frames a stream with no handshake. It is for sockets that only the job's user can open.
pub fn framed(
    read: impl AsyncRead + Send + Unpin + 'static,
    write: impl AsyncWrite + Send + Unpin + 'static,
) -> (Reader, Writer) {
    (Reader::new(read, ([0, 0, 0, 0], 0).into(), None, None, false), Writer::new(write, false, None))
}
