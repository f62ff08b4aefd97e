//! The job's token and the choice of TLS: where they come from, and what is proved with them.

use std::env::{self, VarError};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::{fmt, fs};

use ring::hmac;
use ring::rand::SystemRandom;

use crate::guessing::is_guessable;
use crate::tls::Tls;
use crate::{Error, same_user};

/// Where the token is found when there is no `--token-file`. It is never an argument, which any user could read.
pub const TOKEN_ENV: &str = "INSTEP_TOKEN";

/// The fewest characters in a token. Whoever is dialled by mistake gets a proof, and can test guesses against it offline.
pub const MIN_TOKEN_CHARS: usize = 16;

// The flags of every command that opens a connection. A doc comment here would replace that command's own help.
#[derive(clap::Args, Clone, Debug, Default)]
pub struct SecurityArgs {
    // A token lets other machines and users join, and turns TLS on. There is none by default because only the operator
    // can hand a secret out. Give one, here or in the environment, whenever the job spans machines. The gain was not
    // measured. See journal/handshake.md.
    /// A file with the job's token [default: $INSTEP_TOKEN; with no token, only this user on this machine is served]
    #[arg(long, value_name = "FILE")]
    pub token_file: Option<PathBuf>,
    // Turns a forgotten token into an error. It is off because a job on one machine needs no token. Turn it on in a
    // fleet's scripts. The gain was not measured. See journal/handshake.md.
    /// Fail unless there is a token. With a token, TLS is on even without this flag
    #[arg(long)]
    pub tls: bool,
    // Saves the cost of encryption. That gain was not measured by itself. It is off because a stranger who is dialled
    // by mistake can then take a connection over, and did stop a job that way in a review. Turn it on only if every
    // machine on the network is trusted. See journal/handshake.md.
    /// Turn TLS off although there is a token. Anyone on the network can then read traffic and take over connections
    #[arg(long, conflicts_with = "tls")]
    pub no_tls: bool,
}

impl SecurityArgs {
    /// Reads the token from the file, or else from the environment.
    pub fn load(&self) -> Result<Security, Error> {
        let token = match &self.token_file {
            Some(path) => {
                Some(fs::read_to_string(path).map_err(|cause| Error::TokenFile { path: path.clone(), cause })?)
            }
            None => match env::var(TOKEN_ENV) {
                Ok(token) => Some(token).filter(|token| !token.is_empty()),
                Err(VarError::NotPresent) => None,
                Err(VarError::NotUnicode(_)) => return Err(Error::BadToken),
            },
        };
        if token.is_none() && same_user::is_own_user_ambiguous() {
            return Err(Error::AmbiguousUser);
        }
        let tls = self.tls || (token.is_some() && !self.no_tls);
        let security = Security::new(token.as_deref(), tls)?;
        if token.is_some_and(|token| is_guessable(token.trim())) {
            return Err(Error::GuessableToken);
        }
        Ok(security)
    }
}

/// What a process asks of the other end of a connection. The default has no token, so it keeps to loopback.
#[derive(Clone, Default)]
pub struct Security {
    key: Option<hmac::Key>,
    tls: Option<Tls>,
}

impl Security {
    /// White space around the token is dropped, so that a file's final newline doesn't count.
    pub fn new(token: Option<&str>, tls: bool) -> Result<Self, Error> {
        match token.map(str::trim) {
            Some("") => Err(Error::BadToken),
            Some(token) if token.chars().count() < MIN_TOKEN_CHARS => Err(Error::ShortToken),
            None if tls => Err(Error::TlsWithoutToken),
            token => Ok(Self { key: token.map(key_of), tls: tls.then(Tls::new).transpose()? }),
        }
    }

    /// With a random token that only this process knows, for a job that nobody else has to reach.
    pub fn private() -> Result<Self, Error> {
        let key = hmac::Key::generate(hmac::HMAC_SHA256, &SystemRandom::new());
        Ok(Self { key: Some(key.map_err(|_| std::io::Error::other("the system gives no random numbers"))?), tls: None })
    }

    pub fn has_token(&self) -> bool {
        self.key.is_some()
    }

    /// What a browser shows instead of the token. It travels in clear, so it opens only what is read-only.
    pub fn viewer_key(&self) -> Option<String> {
        let tag = hmac::sign(self.key.as_ref()?, b"instep viewer key");
        Some(tag.as_ref()[..16].iter().map(|byte| format!("{byte:02x}")).collect())
    }

    /// Whether this is the viewer key, in a time that doesn't depend on it. With no token, anything is admitted.
    pub fn admits_viewer(&self, presented: &str) -> bool {
        self.viewer_key()
            .is_none_or(|ours| hmac::verify(&key_of(&ours), b"", hmac::sign(&key_of(presented), b"").as_ref()).is_ok())
    }

    /// Whether this address may be served, dialled or listened on.
    pub fn allows(&self, addr: SocketAddr) -> bool {
        self.has_token() || addr.ip().to_canonical().is_loopback()
    }

    pub(crate) fn key(&self) -> Option<&hmac::Key> {
        self.key.as_ref()
    }

    pub(crate) fn tls(&self) -> Option<&Tls> {
        self.tls.as_ref()
    }
}

/// Hashed first, because HMAC pads a short key with zeros and would take "a" and "a\0" for the same.
fn key_of(token: &str) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, ring::digest::digest(&ring::digest::SHA256, token.as_bytes()).as_ref())
}

impl fmt::Debug for Security {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Security").field("token", &self.has_token()).field("tls", &self.tls.is_some()).finish()
    }
}
