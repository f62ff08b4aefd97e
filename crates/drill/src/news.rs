//! What the drill's other threads tell its main loop.

use instep_protocol::status::Status;

pub enum News {
    /// From this control machine, which leads.
    Status(u32, Box<Status>),
    /// The etcd member of this control machine has come back, and votes.
    Voting(u32),
    Exited(String),
    /// A worker of a user's program has ended by itself.
    ProgramEnded {
        is_success: bool,
    },
    /// An order could not be carried out. It is on record.
    Failed(String),
    Interrupted,
}
