//! Keeps requests valid on a machine whose clock is wrong, whose keys have changed, or that doesn't know the bucket's region.
//!
//! S3 refuses a signature whose time is 15 minutes off, and the S3 client can sign only with this machine's time. So
//! after such a refusal, each request is signed again with the server's time. Every cloud's client also judges by this
//! machine's clock how long its keys last, and reads a file of keys only once. So it is built anew when the server refuses
//! its keys, and when it names another region.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use aws_credential_types::Credentials;
use aws_sigv4::http_request::{
    PayloadChecksumKind, PercentEncodingMode, SignableBody, SignableRequest, SigningSettings, UriPathNormalizationMode,
    sign,
};
use aws_sigv4::sign::v4::SigningParams;
use hyper::HeaderMap;
use hyper::header::{AUTHORIZATION, DATE};
use object_store::aws::AwsCredentialProvider;
use object_store::client::HttpRequest;

use crate::store::backend::Answer;

/// With a smaller difference between the clocks, the client's own signature is left alone.
const HARMLESS_SKEW_S: i64 = 60;
/// How the codes begin with which S3 and Azure refuse keys. A token is refused with the status 401.
const BAD_KEYS: [&str; 6] = [
    "ExpiredToken",
    "TokenRefreshRequired",
    "InvalidToken",
    "InvalidAccessKeyId",
    "SignatureDoesNotMatch",
    "AuthenticationFailed",
];
const PAYLOAD_HASH: &str = "x-amz-content-sha256";

#[derive(Debug, Default)]
pub struct Signing {
    /// How far the server's clock is ahead of ours.
    skew_s: AtomicI64,
    are_keys_in_doubt: AtomicBool,
    keys: Mutex<Option<AwsCredentialProvider>>,
    /// The bucket's region, if a refusal has named it.
    region: Mutex<Option<String>>,
}

impl Signing {
    pub fn use_keys(&self, keys: AwsCredentialProvider) {
        *self.keys.lock().expect("nothing panics under this lock") = Some(keys);
    }

    pub fn doubt_keys(&self) {
        self.are_keys_in_doubt.store(true, Relaxed);
    }

    pub fn handle_new_client(&self) {
        self.are_keys_in_doubt.store(false, Relaxed);
    }

    pub fn are_keys_in_doubt(&self) -> bool {
        self.are_keys_in_doubt.load(Relaxed)
    }

    pub fn note_region(&self, refusal: &HeaderMap) {
        // It becomes part of a host's name.
        let is_plain = |region: &&str| region.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        let named = refusal.get("x-amz-bucket-region").and_then(|region| region.to_str().ok());
        if let Some(region) = named.filter(|region| !region.is_empty()).filter(is_plain) {
            *crate::lock(&self.region) = Some(region.into());
        }
    }

    pub fn region(&self) -> Option<String> {
        crate::lock(&self.region).clone()
    }

    /// Learns from a refusal, and says whether the same request may now succeed.
    pub fn note_refusal(&self, headers: &HeaderMap, answer: &str) -> bool {
        if BAD_KEYS.iter().any(|code| answer.contains(&format!("<Code>{code}"))) {
            self.doubt_keys();
        }
        let date = headers.get(DATE).and_then(|date| httpdate::parse_http_date(date.to_str().ok()?).ok());
        let Some(date) = date.filter(|_| answer.contains("<Code>RequestTimeTooSkewed")) else { return false };
        let skew_s = match date.duration_since(SystemTime::now()) {
            Ok(ahead) => ahead.as_secs() as i64,
            Err(behind) => -(behind.duration().as_secs() as i64),
        };
        if (self.skew_s.swap(skew_s, Relaxed) - skew_s).abs() > HARMLESS_SKEW_S {
            tracing::warn!("the store's clock differs from this machine's by {skew_s} s; requests now use its time");
        }
        true
    }

    /// Replaces the signature of a request to S3, if the clocks are known to differ.
    pub async fn correct(&self, request: &mut HttpRequest) -> Answer<()> {
        let skew_s = self.skew_s.load(Relaxed);
        if skew_s.abs() <= HARMLESS_SKEW_S {
            return Ok(());
        }
        let keys = self.keys.lock().expect("nothing panics under this lock").clone();
        let (Some(region), Some(keys)) = (signed_region(request.headers()), keys) else { return Ok(()) };
        let keys = keys.get_credential().await?;
        let identity = Credentials::new(&keys.key_id, &keys.secret_key, keys.token.clone(), None, "instep").into();
        let (now, skew) = (SystemTime::now(), Duration::from_secs(skew_s.unsigned_abs()));
        let time = if skew_s > 0 { now.checked_add(skew) } else { now.checked_sub(skew) };

        let mut settings = SigningSettings::default();
        settings.percent_encoding_mode = PercentEncodingMode::Single;
        settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
        settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
        let parameters = SigningParams::builder().identity(&identity).region(&region).name("s3").settings(settings);
        let parameters = parameters.time(time.ok_or("the store's time is out of range")?).build()?.into();

        let hash = request.headers_mut().remove(PAYLOAD_HASH).ok_or("a signed request has no hash of its body")?;
        for name in [AUTHORIZATION.as_str(), "x-amz-date", "x-amz-security-token"] {
            request.headers_mut().remove(name);
        }
        let headers = request.headers().iter().filter_map(|(name, value)| Some((name.as_str(), value.to_str().ok()?)));
        let body = SignableBody::Precomputed(hash.to_str()?.to_owned());
        let signable = SignableRequest::new(request.method().as_str(), request.uri().to_string(), headers, body)?;
        let (instructions, _) = sign(signable, &parameters)?.into_parts();
        instructions.apply_to_request_http1x(request);
        Ok(())
    }
}

/// The region in `Credential=KEY/DAY/REGION/s3/aws4_request`. A request for keys has no such signature.
fn signed_region(headers: &HeaderMap) -> Option<String> {
    let (scope, _) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once("/s3/aws4_request")?;
    Some(scope.rsplit_once('/')?.1.to_owned())
}
