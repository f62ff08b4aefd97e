//! What the last steps say about the next one's last round.
//!
//! The last round is the only one that a step waits for. If it is announced beforehand, each host starts on it the
//! moment that its own workers are done, instead of after the slowest host's report has been to the leader and back.
//! It is only a guess: a host that can't go along declines it, and its tensors are negotiated as usual.

use std::collections::VecDeque;

use crate::tensor::Key;

/// Steps over which the size of the last round is judged, so that one that was run twice doesn't count.
const MEMORY: usize = 5;

/// How a committed step went.
#[derive(Clone, Debug, Default)]
pub struct Hindsight {
    pub keys: Vec<Key>,
    /// Bytes that became ready only with a host's last report.
    pub tail: u64,
    /// A member waited for a result, and so may have tensors that it submits only afterwards.
    pub waited: bool,
}

#[derive(Clone, Debug, Default)]
pub struct Foresight {
    keys: Vec<Key>,
    tails: VecDeque<u64>,
}

impl Foresight {
    pub fn learn(&mut self, mut step: Hindsight) {
        step.keys.sort_unstable();
        if step.waited || step.keys != self.keys {
            self.tails.clear();
        }
        self.keys = step.keys;
        self.tails.push_front(step.tail);
        self.tails.truncate(MEMORY);
    }

    /// The next step's tensors and how many bytes of them come last, if the last few steps were alike.
    pub fn forecast(&self) -> Option<(&[Key], u64)> {
        let mut tails: Vec<u64> = self.tails.iter().copied().collect();
        tails.sort_unstable();
        // A little too much costs a little. Too little, and the moment to announce it never comes.
        (tails.len() >= 3).then(|| (&self.keys[..], tails[tails.len() / 2] * 9 / 8))
    }
}
