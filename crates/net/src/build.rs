//! Which build is at each end of a connection, and whether the two can work together. See journal/two-builds.md.

use std::fmt;
use std::sync::OnceLock;

use instep_protocol::message::layout_fingerprint;

use crate::VERSION;

const NAME_BYTES: usize = 12;
/// The fingerprint of the messages, and then the name.
pub(crate) const BUILD_BYTES: usize = 4 + NAME_BYTES;

/// These releases send only their version of the protocol.
const RELEASES: [(u16, &str); 3] = [(4, "0.1.0"), (7, "0.2.0"), (8, "0.2.0 594fb2")];

static OWN_NAME: OnceLock<String> = OnceLock::new();

/// Gives this process the name by which the other end reports it: as much of `--version` as a greeting has room for.
pub fn name_this_build(version: &str) {
    OWN_NAME.get_or_init(|| version.chars().filter(|it| is_in_names(*it)).take(NAME_BYTES).collect());
}

fn is_in_names(character: char) -> bool {
    character.is_ascii_alphanumeric() || " .-".contains(character)
}

/// What a greeting says of its sender.
#[derive(Clone, Debug)]
pub struct Build {
    pub protocol: u16,
    messages: u32,
    /// `None` if the greeting has none, and then `messages` means nothing.
    name: Option<String>,
}

impl Build {
    pub(crate) fn own() -> Self {
        let name = OWN_NAME.get().map_or("unnamed", String::as_str);
        Self { protocol: VERSION, messages: layout_fingerprint(), name: Some(name.into()) }
    }

    pub(crate) fn to_bytes(&self) -> [u8; BUILD_BYTES] {
        let mut bytes = [b' '; BUILD_BYTES];
        let name = self.name.as_deref().unwrap_or_default().as_bytes();
        bytes[..4].copy_from_slice(&self.messages.to_be_bytes());
        bytes[4..][..name.len()].copy_from_slice(name);
        bytes
    }

    /// The bytes may be anything: an earlier build has a part of its nonce there.
    pub(crate) fn from_bytes(protocol: u16, bytes: &[u8; BUILD_BYTES]) -> Self {
        let [a, b, c, d, name @ ..] = bytes;
        let name = str::from_utf8(name).ok().filter(|name| name.chars().all(is_in_names));
        Self { protocol, messages: u32::from_be_bytes([*a, *b, *c, *d]), name: name.map(|name| name.trim_end().into()) }
    }

    pub(crate) fn works_with(&self, other: &Self) -> bool {
        self.protocol == other.protocol && self.messages == other.messages
    }
}

impl fmt::Display for Build {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { protocol, messages, name } = self;
        match (RELEASES.iter().find(|(released, _)| released == protocol), name) {
            (Some((_, release)), _) => write!(f, "instep {release} (protocol version {protocol})"),
            (None, Some(name)) => write!(f, "instep {name} (protocol version {protocol}, messages {messages:08x})"),
            (None, None) => write!(f, "another build of instep (protocol version {protocol})"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_build_is_named_by_its_greeting_or_its_release_and_never_by_other_bytes() {
        let named = |protocol, bytes| Build::from_bytes(protocol, bytes).to_string();
        assert_eq!(named(10, b"\0\0\0\x070.3.0       "), "instep 0.3.0 (protocol version 10, messages 00000007)");
        assert_eq!(named(4, &[200; BUILD_BYTES]), "instep 0.1.0 (protocol version 4)");
        assert_eq!(named(9, b"1234\x1b[2J\nabcdefg"), "another build of instep (protocol version 9)");
    }
}
