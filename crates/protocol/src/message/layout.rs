//! The fingerprint of the messages' layout, which tells apart builds that have one version of the protocol.

use std::sync::LazyLock;

use sha2::{Digest, Sha256};

/// A test fails unless this file describes every message of this build.
const LAYOUT: &[u8] = include_bytes!("../../../mangle/tests/golden/messages.txt");

/// Two builds can read each other's messages only if they have the same.
pub fn layout_fingerprint() -> u32 {
    static FINGERPRINT: LazyLock<u32> = LazyLock::new(|| {
        let digest = Sha256::digest(LAYOUT);
        u32::from_be_bytes([digest[0], digest[1], digest[2], digest[3]])
    });
    *FINGERPRINT
}
