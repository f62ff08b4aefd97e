//! The library that a training process links: shared memory and one local socket. It never touches the network.
//!
//! Start at [`Job::join`]. The agent's side of the shared memory is here too, in [`shm`] and [`heap`],
//! so that the layout and all
//! `unsafe` have one home.

mod api;
mod chores;
mod embedded;
pub mod heap;
mod image;
mod job;
mod link;
mod notice;
pub mod shm;
mod turn;

pub use instep_protocol::cursor::{Cursor, Samples};
pub use instep_protocol::mismatch::{Kind, Mismatch};
pub use instep_protocol::tensor::{DType, Op, Shape};
pub use instep_protocol::{Epoch, Rank, Step as StepNumber};

pub use self::api::*;
pub use self::image::{Array, Image};
pub use self::job::Job;
pub use self::link::{AGENT_VARIABLE, LAUNCH_VARIABLE, Reception, socket_address};
pub use self::turn::{Handle, Reserved};
