//! Whether the members' states are right: the hashes of each result, and what follows when they differ or are missing.

pub mod archive_copies;
pub mod changed_state;
mod first_state;
pub mod healing;
pub mod lone_member;
mod lone_replay;
pub mod newest_hash;
pub mod replays;
pub mod result_hash;
pub mod returning_members;
pub mod second_opinion;
pub mod tie;
pub mod unconfirmed_result;
