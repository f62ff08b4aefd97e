//! Which control machine was seen in charge, and when: the one thing that a plan can't know from the seed.

/// A sighting this long before a fault falls due is still good enough to aim by.
const FRESH_S: f64 = 0.6;
/// On many machines a new leader is left alone for this long, so that all of them have seen it before it is hit.
const SETTLE_S: f64 = 0.4;

struct Reign {
    control: usize,
    first_seen: f64,
    last_seen: f64,
}

#[derive(Default)]
pub struct Leaders(Vec<Reign>);

impl Leaders {
    pub fn saw(&mut self, control: usize, now: f64) {
        match self.0.last_mut() {
            Some(reign) if reign.control == control => reign.last_seen = now,
            _ => self.0.push(Reign { control, first_seen: now, last_seen: now }),
        }
    }

    /// A machine that was hit must be seen in charge anew.
    pub fn depose(&mut self, control: usize) {
        self.0.retain(|reign| reign.control != control);
    }

    /// The leader for a fault that fell due at `due`.
    ///
    /// One machine alone aims at the newest. Many must agree, although the quickest of them may already have struck
    /// and caused a takeover, so they aim at the first.
    pub fn aim(&self, due: f64, now: f64, many_machines: bool) -> Option<usize> {
        let mut fresh = self.0.iter().filter(|reign| reign.last_seen >= due - FRESH_S);
        let reign = if many_machines {
            fresh.next().filter(|reign| now >= reign.first_seen + SETTLE_S)
        } else {
            fresh.next_back()
        };
        reign.map(|reign| reign.control)
    }
}
