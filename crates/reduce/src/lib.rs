//! Tensors end to end, their summation, and who sends which chunk to whom. It does no I/O and starts no threads.
//!
//! A *partial* is an unfinished sum in a type wide enough to add more to. Each host makes one for each shard with
//! [`sum_local`], and an [`Exchange`] turns the hosts' partials into the result. The bits of that result depend on the
//! inputs and on which members share a host, and never on timing, the CPU, or how rounds, shards and chunks were cut.
#![forbid(unsafe_code)]

mod combination;
mod exchange;
mod kernel;
mod lanes;
mod layout;
mod links;
mod sum;

pub use combination::Combination;
pub use exchange::{Action, BadChunk, ChunkHead, ChunkKind, Done, Exchange, Place, Task, Team, Tuning};
pub use instep_protocol::host::Contributor;
pub use instep_protocol::piece::SHARD_BYTES;
pub use lanes::{LanePlan, LaneReports, MOST_LANES, Stripe, Striping};
pub use layout::Layout;
pub use links::{ConnectionEvent, ConnectionId, Errand, Inflow, LinkAction, LinkMessage, Links};
pub use sum::{Chunk, Summary, Terms, Totals, borrow_local, find_non_finite, sum_local};
