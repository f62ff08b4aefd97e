//! An input read as small changes to sound bytes. That gets further than noise, which the first check turns away.

/// Any six bytes are one.
#[derive(Clone, Copy, Debug)]
pub struct Edit {
    /// Which of many messages or pages it is for.
    pub whom: usize,
    at: usize,
    how: u8,
    value: u8,
}

impl Edit {
    pub fn all(input: &[u8]) -> impl Iterator<Item = Self> {
        input.as_chunks().0.iter().map(|&[a, b, c, d, how, value]| {
            let word = |low, high| usize::from(u16::from_le_bytes([low, high]));
            Self { whom: word(a, b), at: word(c, d), how, value }
        })
    }

    pub fn apply(self, bytes: &mut Vec<u8>) {
        let Some(at) = self.at.checked_rem(bytes.len()) else { return };
        match self.how % 8 {
            0 => bytes[at] ^= 1 << (self.value % 8),
            1 => bytes[at] = self.value % 8,
            2 => bytes[at] = self.value,
            3 => bytes.insert(at, self.value),
            4 => drop(bytes.remove(at)),
            5 => bytes[at..].iter_mut().take(self.value.into()).for_each(|byte| *byte = self.how >> 3),
            // A small number becomes a huge one, and what follows it still parses.
            6 => drop(bytes.splice(at..=at, [0xff; 4].into_iter().chain([self.value % 16]))),
            _ => drop(bytes.splice(at..=at, [0xff; 9].into_iter().chain([self.value % 2]))),
        }
    }
}
