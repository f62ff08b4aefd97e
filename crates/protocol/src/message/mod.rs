//! What hosts and coordinators say to each other, by topic.

mod copying;
mod greeting;
mod heartbeat;
mod holdup;
mod joining;
mod layout;
mod line;
mod operator;
mod recovery;
mod roster;
mod saving;
mod step;
mod to_host;
mod to_leader;

pub use self::copying::*;
pub use self::greeting::*;
pub use self::heartbeat::*;
pub use self::holdup::*;
pub use self::joining::{FreezeOrder, FrozenUse, JoinMessage, JoinRequests, RelayList, Ticket};
pub use self::layout::layout_fingerprint;
pub use self::line::*;
pub use self::operator::*;
pub use self::recovery::*;
pub use self::roster::*;
pub use self::saving::*;
pub use self::step::*;
pub use self::to_host::*;
pub use self::to_leader::*;
