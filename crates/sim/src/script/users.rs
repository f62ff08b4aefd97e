//! What a script has the users' programs do.

use super::Script;
use crate::nemesis::Reach;
use crate::worker::Whim;

impl Script {
    /// One worker leaves after its next step, as by `break` or `sys.exit(0)`.
    pub fn make_leave(&mut self, host: usize, worker: usize) {
        self.note(&format!("worker {worker} of m{host} will leave its loop"), Reach::Workers);
        self.user(host, worker).whim = Some(Whim::Leave);
    }
}
