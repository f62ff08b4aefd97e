//! The region and the keys of a profile in `~/.aws`, which `object_store` doesn't read.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use aws_config::Region;
use aws_config::meta::region::ProvideRegion;
use aws_config::profile::{ProfileFileCredentialsProvider, ProfileFileRegionProvider};
use aws_config::provider_config::ProviderConfig;
use aws_credential_types::provider::ProvideCredentials;
use aws_credential_types::provider::error::CredentialsError;
use aws_smithy_http_client::tls::Provider;
use aws_smithy_http_client::tls::rustls_provider::CryptoMode;
use futures_util::FutureExt;
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use tokio::sync::Mutex;

/// Temporary keys are fetched again this long before they expire.
const MARGIN: Duration = Duration::from_secs(300);
/// Keys are used for at least this long, so that a wrong clock doesn't have them fetched for every request.
const SHORTEST_USE: Duration = Duration::from_secs(10);

/// The profile that the user has named, or else the default one.
#[derive(Clone, Debug)]
pub struct Profile(Option<String>);

impl Profile {
    pub fn new(name: Option<String>) -> Self {
        Self(name.filter(|name| !name.is_empty()))
    }

    fn name(&self) -> &str {
        self.0.as_deref().unwrap_or("default")
    }

    pub fn region(&self) -> Option<String> {
        // It reads the files without yielding.
        let region = ProfileFileRegionProvider::builder().profile_name(self.name()).build().region().now_or_never();
        region.flatten().map(|region| region.to_string())
    }

    /// The profile's keys, or those of `otherwise` if it has none. That is the order of AWS's own tools.
    pub fn keys_or(&self, otherwise: AwsCredentialProvider, region: &str) -> AwsCredentialProvider {
        let http =
            aws_smithy_http_client::Builder::new().tls_provider(Provider::Rustls(CryptoMode::Ring)).build_https();
        let region = Some(Region::new(region.to_owned()));
        let config = ProviderConfig::without_region().with_region(region).with_http_client(http);
        let files = ProfileFileCredentialsProvider::builder().configure(&config).profile_name(self.name()).build();
        Arc::new(ProfileKeys { profile: self.clone(), files, otherwise, known: Mutex::default() })
    }
}

#[derive(Debug)]
struct ProfileKeys {
    profile: Profile,
    files: ProfileFileCredentialsProvider,
    otherwise: AwsCredentialProvider,
    known: Mutex<Option<Known>>,
}

#[derive(Clone, Debug)]
struct Known {
    /// `None` if the profile has no keys.
    keys: Option<Arc<AwsCredential>>,
    until: Option<Instant>,
}

impl ProfileKeys {
    async fn load(&self) -> object_store::Result<Known> {
        match self.files.provide_credentials().await {
            Ok(found) => {
                let left = found.expiry().map(|at| at.duration_since(SystemTime::now()).unwrap_or_default());
                let keys = AwsCredential {
                    key_id: found.access_key_id().into(),
                    secret_key: found.secret_access_key().into(),
                    token: found.session_token().map(Into::into),
                };
                let until = left.map(|left| Instant::now() + left.saturating_sub(MARGIN).max(SHORTEST_USE));
                Ok(Known { keys: Some(Arc::new(keys)), until })
            }
            // A named profile with neither keys nor a region is misspelt, and the machine's role may be another account's.
            Err(CredentialsError::CredentialsNotLoaded(_))
                if self.profile.0.is_none() || self.profile.region().is_some() =>
            {
                Ok(Known { keys: None, until: None })
            }
            Err(error) => {
                let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
                let causes: Vec<_> = causes.map(ToString::to_string).collect();
                let source = format!("the AWS profile `{}` gives no keys: {}", self.profile.name(), causes.join(": "));
                Err(object_store::Error::Generic { store: "S3", source: source.into() })
            }
        }
    }
}

#[async_trait::async_trait]
impl CredentialProvider for ProfileKeys {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let mut known = self.known.lock().await;
        if known.as_ref().is_none_or(|known| known.until.is_some_and(|until| Instant::now() >= until)) {
            *known = Some(self.load().await?);
        }
        let keys = known.as_ref().and_then(|known| known.keys.clone());
        drop(known);
        match keys {
            Some(keys) => Ok(keys),
            None => self.otherwise.get_credential().await,
        }
    }
}
