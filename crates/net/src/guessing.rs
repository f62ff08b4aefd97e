//! A rough estimate of how hard a token is to guess. It finds repeats, sequences and a few words, but can't know a quotation.

/// A token of 16 random hexadecimal digits usually has this many bits by the estimate.
const LEAST_BITS: f64 = 56.0;
const SEQUENCES: [&str; 5] = ["abcdefghijklmnopqrstuvwxyz", "01234567890", "qwertyuiop", "asdfghjkl", "zxcvbnm"];

pub fn is_guessable(token: &str) -> bool {
    let chars = Vec::from_iter(token.chars());
    let is_hex = chars.iter().all(char::is_ascii_hexdigit) && !chars.iter().all(char::is_ascii_digit);
    let mut bits = 0.0;
    for (index, char) in chars.iter().enumerate() {
        bits += match char {
            _ if is_last_predictable(&chars[..=index]) => 0.0,
            _ if is_hex => 4.0,
            '0'..='9' => 3.3,
            ' ' | '-' | '_' | '.' | '!' => 2.0,
            // It may continue a word.
            'a'..='z' if chars[..index].last().is_some_and(char::is_ascii_alphabetic) => 2.5,
            'a'..='z' => 4.0,
            _ => 6.0,
        };
        if bits >= LEAST_BITS {
            return false;
        }
    }
    true
}

/// Whether the last three characters have come before, or follow each other in the alphabet or on a keyboard.
fn is_last_predictable(chars: &[char]) -> bool {
    let Some(last) = chars.last_chunk::<3>() else { return false };
    let (forwards, backwards) = (String::from_iter(last), String::from_iter(last.iter().rev()));
    let is_in_sequence = |text: &str| SEQUENCES.iter().any(|sequence| sequence.contains(&text.to_lowercase()));
    chars[..chars.len() - 1].windows(3).any(|earlier| earlier == last)
        || is_in_sequence(&forwards)
        || is_in_sequence(&backwards)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn patterns_and_a_few_words_are_guessable_and_random_tokens_are_not() {
        let weak = [
            &"a".repeat(99),
            "0123456789abcdef",
            "passwordpassword",
            "MySecretToken123!",
            "lumenfold-2027-run1",
            "qwertyuiopasdfghjkl",
            "4929174820375561",
        ];
        assert_eq!(weak.into_iter().find(|token| !is_guessable(token)), None);
        let random = ["9f3b07c1d85e2a64", "Zk3vQ8pXw1LmT7cR", "q0n8Yc0t3m9Xk2v+Jb7w1uHhZr5eLs4aPd6fGi/oNxE="];
        assert_eq!(random.into_iter().find(|token| is_guessable(token)), None);
    }
}
