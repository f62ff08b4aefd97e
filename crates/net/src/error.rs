//! What can go wrong with a connection, in words that tell an operator what to change.

use std::io;
use std::path::PathBuf;

use crate::Build;
use crate::security::MIN_TOKEN_CHARS;

/// A failure to set up or use a connection. After any of them the connection is of no further use.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the connection was closed")]
    Closed,
    #[error(transparent)]
    Io(io::Error),
    #[error(transparent)]
    Frame(#[from] instep_protocol::frame::Error),
    #[error("a message can't be decoded: {0}")]
    Decode(#[from] postcard::Error),
    #[error("can't listen on {addr}: {cause}")]
    Bind { addr: String, cause: io::Error },
    #[error("the other end does not speak instep's protocol")]
    Stranger,
    #[error("the other end did not prove the job's token in time")]
    Slow,
    #[error("the other end runs {theirs}, and this one {ours}; run the same release everywhere")]
    Version { ours: Build, theirs: Build },
    #[error("{} uses TLS; give --no-tls to every command or to none", only(*.here))]
    TlsOnOneSide { here: bool },
    #[error("{} has a token; give every machine the same INSTEP_TOKEN or --token-file", only(*.here))]
    TokenOnOneSide { here: bool },
    #[error("the two ends have different tokens; give every machine the same INSTEP_TOKEN or --token-file")]
    WrongToken,
    #[error("{0} is not a loopback address, and other machines need a token; set INSTEP_TOKEN or give --token-file")]
    NotLoopback(String),
    #[error(
        "the other end belongs to another user (uid {0}), and other users need a token; give both ends the same \
         INSTEP_TOKEN or --token-file"
    )]
    OtherUser(u32),
    #[error("can't tell which user the other end belongs to ({0}); set INSTEP_TOKEN or give --token-file")]
    UnknownUser(io::Error),
    #[error(
        "this process runs as \"nobody\" in a user namespace, where other users look the same; set INSTEP_TOKEN or give \
         --token-file"
    )]
    AmbiguousUser,
    #[error("--tls needs a token, which is what proves the other end; set INSTEP_TOKEN or give --token-file")]
    TlsWithoutToken,
    #[error("can't take a token from {}: {cause}", .path.display())]
    TokenFile { path: PathBuf, cause: io::Error },
    #[error("the token is empty or is not UTF-8")]
    BadToken,
    #[error(
        "the token is too short: it needs at least {MIN_TOKEN_CHARS} characters\n\
         hint: make one with `head -c 32 /dev/urandom | base64`"
    )]
    ShortToken,
    #[error(
        "the token could be guessed, since too little of it is random\n\
         hint: make one with `head -c 32 /dev/urandom | base64`, and give it to every machine"
    )]
    GuessableToken,
    #[error("TLS failed: {0}")]
    Tls(String),
}

fn only(here: bool) -> &'static str {
    if here { "only this end" } else { "only the other end" }
}

impl Error {
    /// Whether the other machine has answered that nothing listens at the address.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Io(error) if error.kind() == io::ErrorKind::ConnectionRefused)
    }

    /// Whether the two ends are set up differently, so that trying again won't help.
    pub fn is_rejection(&self) -> bool {
        matches!(
            self,
            Self::Version { .. }
                | Self::TlsOnOneSide { .. }
                | Self::TokenOnOneSide { .. }
                | Self::WrongToken
                | Self::NotLoopback(_)
                | Self::OtherUser(_)
        )
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof { Self::Closed } else { Self::Io(error) }
    }
}
