//! One wait with a deadline, which answers Ctrl-C and says now and then what it is for.

use std::time::{Duration, Instant};

use instep_protocol::message::Holdup;

use crate::{Error, Options, tell_user};

/// How often a wait looks for Ctrl-C, and how often it says what it is waiting for.
pub const POLL: Duration = Duration::from_millis(100);
pub const SPEAK: Duration = Duration::from_secs(5);

pub struct Wait {
    pub since: Instant,
    spoken: Instant,
    pub what: &'static str,
}

impl Wait {
    pub fn new(what: &'static str) -> Self {
        let now = Instant::now();
        Self { since: now, spoken: now, what }
    }

    pub fn check(&mut self, options: &mut Options, who: &str, holdup: Option<&Holdup>) -> Result<(), Error> {
        options.interrupt.as_mut().map_or(Ok(()), |interrupt| interrupt()).map_err(Error::User)?;
        let waited = self.since.elapsed();
        if waited < options.timeout && self.spoken.elapsed() < SPEAK {
            return Ok(());
        }
        let why = holdup.map(|holdup| format!("; the job is waiting for {}", holdup.reason)).unwrap_or_default();
        let text = format!("{who} has been waiting {:.0} s for {}{why}", waited.as_secs_f64(), self.what);
        match holdup {
            _ if waited < options.timeout => {
                self.spoken = Instant::now();
                tell_user(&text);
                Ok(())
            }
            Some(Holdup { data_lost: true, .. }) => Err(Error::DataLost(format!(
                "a committed step can't be rebuilt: {text}\nhint: bring the disks back, or see what `instep recover` would give up"
            ))),
            _ => Err(Error::Unreachable(text)),
        }
    }
}
