//! Delegates: in a wide job, one host of each group carries the group's messages to and from the leader in batches.
//! See journal/delegates.md.
//!
//! This is a transport, between the shells and the machines. Every message still arrives whole, once, in order and under its
//! sender's name, so no rule of the protocol knows of it. Each host keeps its direct link, which still tells of its exit.
//! Only TCP's own keepalive uses it meanwhile, since a message that met a cut would leave it in backoff when it is needed.
//!
//! | who | sends | on | after which |
//! | --- | --- | --- | --- |
//! | the leader | `Assign` | the direct link | the host dials its delegate |
//! | the host | an empty parcel | the delegate's | the leader knows that this way works |
//! | the leader, and in reply the host | `Switch` | the direct link | that end's messages are numbered, go through the delegate, and are kept until acknowledged |
//! | the leader, and in reply the host | `Close`, with all that it has kept | the direct link | that end's messages go directly again |
//!
//! Only the leader's [`Dispatcher`] decides. It closes a session well before the host could be removed for its silence.
//!
//! In a narrower job each host is its own delegate. Every delegate has dialled two others as *relays*. If its direct link stalls,
//! both ends send everything through those too. So any host is asked in a second way before it is removed, and only its own
//! control thread can answer for it. See journal/failure-detector.md.

mod dispatcher;
mod message;
mod stream;
#[cfg(test)]
mod tests;
mod uplink;

pub use self::dispatcher::{Dispatch, Dispatcher, Grouping, Rerouted};
pub use self::message::{Down, PeerMessage, Up};
pub use self::uplink::{Uplink, UplinkAction};

/// How often the leader asks a host through its relays, for as long as it wants them used.
const ASK_EVERY: std::time::Duration = crate::clock::ms(100);
