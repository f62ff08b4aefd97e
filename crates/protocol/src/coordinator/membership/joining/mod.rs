//! Where learners get the state. `herd` has hosts that download together pass pieces on, and `freezing` has members copy
//! their state for joiners. See journal/joiners-from-memory.md and journal/herds.md.
//!
//! All of this is advice. A host checks every piece that it gets, and falls back on the saved data.

mod freezing;
mod herd;

use self::freezing::Freezing;
pub use self::herd::is_herd_coming;
use self::herd::{Herd, Tickets};
use crate::HostId;
use crate::coordinator::Context;
use crate::local::Copied;
use crate::message::{JoinMessage, JoinRequests, ToHost};

#[derive(Clone, Debug, Default)]
pub struct Joining {
    tickets: Tickets,
    /// The hosts that download the job's snapshot, and its id.
    herd: (Option<u64>, Herd),
    freezing: Freezing,
}

impl Joining {
    /// `before` is what the host's last roster on this link had.
    pub fn handle_requests(&mut self, cx: &mut Context, host: HostId, before: JoinRequests, requests: JoinRequests) {
        if requests.frozen != before.frozen {
            self.freezing.handle_use(cx, host, requests.frozen);
        }
        if requests.relays.is_some() && requests.relays != before.relays {
            if self.herd.0 != cx.job.commit.snapshot_id() {
                self.herd = (cx.job.commit.snapshot_id(), Herd::default());
            }
            let roots = cx.job.commit.snapshot.as_ref().map_or(1, |snapshot| herd::roots(cx, snapshot));
            let relays = self.herd.1.add(cx, &mut self.tickets, host, roots);
            if relays.hosts.is_empty() {
                // The replica hosts may be no members, or may have restarted at other addresses.
                cx.send(host, ToHost::Directory(cx.fleet.directory()));
            }
            cx.send(host, ToHost::Join(JoinMessage::Relays(relays)));
        }
    }

    /// Called when a step is agreed, before it is announced, so that workers copy their slices while they compute.
    /// Also called while the next step waits for a kept one.
    /// `has_room`: the members' hosts can hold [`Self::bytes_per_donor`].
    pub fn freeze_if_wanted(&mut self, cx: &mut Context, has_room: bool) {
        self.freezing.begin_if_wanted(cx, has_room);
    }

    /// About how much of the frozen states each donor holds, with the one that hosts are waiting for.
    pub fn bytes_per_donor(&self, cx: &Context) -> u64 {
        self.freezing.bytes_per_donor(cx)
    }

    pub fn handle_frozen(&mut self, cx: &mut Context, host: HostId, id: u64, copied: Copied) {
        self.freezing.handle_copied(host, id, copied);
        self.handle_tick(cx);
    }

    pub fn handle_tick(&mut self, cx: &mut Context) {
        self.freezing.advance(cx, &mut self.tickets);
    }
}
