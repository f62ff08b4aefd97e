//! The flags that say where etcd is and how to be let in.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use etcd_client::{Certificate, ConnectOptions, Identity, TlsOptions};
use url::Url;

use crate::error::{Doing, Error, Result};

/// There is no flag for the password itself, since any user of the machine can read a command line.
const PASSWORD_VARIABLE: &str = "INSTEP_ETCD_PASSWORD";

#[derive(clap::Args, Clone, Debug, Default)]
pub struct EtcdArgs {
    // Lets a standby take over from a lost coordinator. It is off because it needs an etcd cluster. Turn it on when the
    // coordinator's machine may be lost. The gain over restarting a lone coordinator was not measured. See
    // journal/ledger.md.
    /// Keep the ledger in the etcd with these client URLs. Coordinators that share it are a leader and standbys
    #[arg(long, value_name = "URL,...", value_delimiter = ',')]
    pub etcd: Vec<String>,
    /// Where the job's keys are, so that several jobs can share one etcd [default: /instep]
    #[arg(long, value_name = "PREFIX", requires = "etcd")]
    pub etcd_prefix: Option<String>,
    /// The authority that signed etcd's certificates, as PEM [default: the system's]
    #[arg(long, value_name = "FILE", requires = "etcd")]
    pub etcd_ca: Option<PathBuf>,
    /// The certificate to show to etcd, as PEM
    #[arg(long, value_name = "FILE", requires = "etcd_key")]
    pub etcd_cert: Option<PathBuf>,
    /// The private key of --etcd-cert, as PEM
    #[arg(long, value_name = "FILE", requires = "etcd_cert")]
    pub etcd_key: Option<PathBuf>,
    /// The etcd user. The password comes from --etcd-password-file or INSTEP_ETCD_PASSWORD
    #[arg(long, value_name = "NAME", env = "INSTEP_ETCD_USER")]
    pub etcd_user: Option<String>,
    /// A file that holds the password of --etcd-user
    #[arg(long, value_name = "FILE", requires = "etcd_user")]
    pub etcd_password_file: Option<PathBuf>,
    // Keeps the old revisions that etcd's other users may need. It is off because an etcd that nobody compacts grows
    // until it is full. Turn it on for a shared etcd that compacts by itself. The gain was not measured. See
    // journal/ledger.md.
    /// Leave etcd's revision history alone, for an etcd that has other users and compacts by itself
    #[arg(long, requires = "etcd")]
    pub etcd_keep_history: bool,
}

impl EtcdArgs {
    pub(super) fn prefix(&self) -> &str {
        self.etcd_prefix.as_deref().unwrap_or("/instep").trim_end_matches('/')
    }

    /// Each member's URL, with the options to connect to it.
    pub(super) fn connections(&self) -> Result<Vec<(String, ConnectOptions)>> {
        if self.etcd.is_empty() {
            return Err(Error::Config("--etcd needs at least one URL".into()));
        }
        // The URL is not repeated in the error, since errors are logged.
        if self.etcd.iter().any(|url| url.contains('@')) {
            let hint = format!("use --etcd-user, with --etcd-password-file or {PASSWORD_VARIABLE}");
            return Err(Error::Config(format!("an --etcd URL can't hold a user or a password; {hint}")));
        }
        // A member that knows of no leader then refuses at once, instead of sitting on the request.
        let mut options = ConnectOptions::new().with_require_leader(true).with_connect_timeout(Duration::from_secs(1));
        if let Some(user) = &self.etcd_user {
            options = options.with_user(user, self.password()?).with_auto_token_refresh(true);
        }
        self.etcd.iter().map(|url| self.connection(url.trim(), options.clone())).collect()
    }

    fn connection(&self, given: &str, options: ConnectOptions) -> Result<(String, ConnectOptions)> {
        let wants_tls = self.etcd_ca.is_some() || self.etcd_cert.is_some();
        let url = match (given.contains("://"), wants_tls) {
            (true, _) => given.to_owned(),
            (false, true) => format!("https://{given}"),
            (false, false) => format!("http://{given}"),
        };
        let wrong = |why: &str| Error::Config(format!("--etcd {given}: {why}"));
        match Url::parse(&url).map_err(|error| wrong(&error.to_string()))?.scheme() {
            "https" => {
                let tls = self.tls()?;
                // Building an endpoint parses the PEM files, so that a bad one is reported now.
                let endpoint = tonic::transport::Endpoint::from_shared(url.clone());
                endpoint.and_then(|endpoint| endpoint.tls_config(tls.clone())).map_err(|error| {
                    let cause = std::error::Error::source(&error).unwrap_or(&error);
                    wrong(&format!("its TLS files can't be used: {cause}"))
                })?;
                Ok((url, options.with_tls(tls)))
            }
            "http" if wants_tls => Err(wrong("certificates were given, so the URL must start with https://")),
            "http" => Ok((url, options)),
            _ => Err(wrong("the URL must start with http:// or https://")),
        }
    }

    fn tls(&self) -> Result<TlsOptions> {
        let read = |path: &Path| fs::read(path).doing("read", path);
        let tls = match &self.etcd_ca {
            Some(ca) => TlsOptions::new().ca_certificate(Certificate::from_pem(read(ca)?)),
            None => TlsOptions::new().with_native_roots(),
        };
        match (&self.etcd_cert, &self.etcd_key) {
            (Some(cert), Some(key)) => Ok(tls.identity(Identity::from_pem(read(cert)?, read(key)?))),
            (None, None) => Ok(tls),
            _ => Err(Error::Config("--etcd-cert and --etcd-key go together".into())),
        }
    }

    fn password(&self) -> Result<String> {
        match &self.etcd_password_file {
            Some(path) => Ok(fs::read_to_string(path).doing("read", path)?.trim_end_matches(['\r', '\n']).to_owned()),
            None => std::env::var(PASSWORD_VARIABLE)
                .map_err(|_| Error::Config(format!("--etcd-user needs --etcd-password-file or {PASSWORD_VARIABLE}"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn urls(given: &str) -> Result<Vec<String>> {
        let args = EtcdArgs { etcd: given.split(',').map(String::from).collect(), ..EtcdArgs::default() };
        Ok(args.connections()?.into_iter().map(|(url, _)| url).collect())
    }

    #[test]
    fn spaces_around_a_url_are_dropped() {
        assert_eq!(urls("http://a:1, http://b:2 , c:3").unwrap(), ["http://a:1", "http://b:2", "http://c:3"]);
    }

    #[test]
    fn a_url_with_a_password_is_refused_without_repeating_it() {
        for given in ["http://job:hunter2@a:1", "b:2,job:hunter2@a:1", "http://job:hunter2,x@a:1"] {
            let error = urls(given).unwrap_err().to_string();
            assert!(error.contains("--etcd-user") && !error.contains("hunter2"), "{error}");
        }
    }
}
