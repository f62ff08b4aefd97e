//! The part of S3's protocol that a job needs: put, conditional put, get by range, list and delete.
//!
//! Anything else is answered with `NotImplemented`, never with a guess. Signatures are not checked.

use std::collections::{BTreeSet, HashMap};
use std::fmt::Display;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::{Method, StatusCode};

use super::bandwidth::Paced;
use super::bucket::{Bucket, Object};

/// As on S3, where a long listing takes several requests.
const KEYS_PER_PAGE: usize = 1000;
/// A body is written in parts of about this size, so that large ones don't pile up in memory.
const WRITE_BYTES: usize = 4 << 20;
/// Clients insist on a time, and the runtime must never go by it.
const MODIFIED_HTTP: &str = "Thu, 01 Jan 1970 00:00:00 GMT";
const MODIFIED_XML: &str = "1970-01-01T00:00:00Z";

pub type Response = hyper::Response<Full<Bytes>>;

/// A request that has arrived whole, and has had no effect yet.
pub enum Request {
    Put { key: String, object: Object, only_if_absent: bool },
    Get { key: String, range: Option<Range<u64>> },
    List { prefix: String, after: String, has_delimiter: bool },
    Delete { keys: Vec<String> },
    Refused { status: StatusCode, code: &'static str },
}

pub struct Answer {
    pub response: Response,
    /// Of objects, without listings and errors.
    pub bytes_got: u64,
}

const NOT_IMPLEMENTED: Request = Request::Refused { status: StatusCode::NOT_IMPLEMENTED, code: "NotImplemented" };

impl Request {
    pub async fn receive(request: hyper::Request<Paced<Incoming>>, bucket: &Bucket) -> io::Result<Self> {
        let (head, body) = request.into_parts();
        let path = head.uri.path().trim_start_matches('/');
        let key =
            path.strip_prefix(&bucket.name).and_then(|rest| rest.strip_prefix('/').or(rest.is_empty().then_some("")));
        let (is_ours, key) = (key.is_some(), key.unwrap_or_default().to_owned());
        let query: HashMap<_, _> = form_urlencoded::parse(head.uri.query().unwrap_or("").as_bytes()).collect();
        let parameter = |name: &str| query.get(name).map(|value| value.to_string());
        let header = |name: HeaderName| head.headers.get(name).and_then(|value| value.to_str().ok());
        // Keys that would have to be escaped in a URL or in XML are not supported.
        let is_plain = key.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"/-_.".contains(&byte));
        let is_object = !key.is_empty() && is_plain && query.is_empty() && header(header::IF_MATCH).is_none();
        Ok(match head.method {
            _ if !is_ours => Self::Refused { status: StatusCode::NOT_FOUND, code: "NoSuchBucket" },
            Method::PUT if is_object && !head.headers.contains_key("x-amz-copy-source") => {
                let only_if_absent = header(header::IF_NONE_MATCH) == Some("*");
                Self::Put { key, object: receive_object(body, bucket.draft()).await?, only_if_absent }
            }
            Method::GET | Method::HEAD if is_object => match header(header::RANGE).map(parse_range) {
                Some(None) => NOT_IMPLEMENTED,
                range => Self::Get { key, range: range.flatten() },
            },
            Method::DELETE if is_object => Self::Delete { keys: vec![key] },
            Method::GET if key.is_empty() && query.contains_key("list-type") => Self::List {
                prefix: parameter("prefix").unwrap_or_default(),
                after: parameter("continuation-token").or(parameter("start-after")).unwrap_or_default(),
                has_delimiter: query.contains_key("delimiter"),
            },
            Method::POST if key.is_empty() && query.contains_key("delete") => {
                let xml = body.collect().await.map_err(io::Error::other)?.to_bytes();
                let xml = String::from_utf8_lossy(&xml);
                let keys = xml.split("<Key>").filter_map(|rest| rest.split_once("</Key>"));
                Self::Delete { keys: keys.map(|(key, _)| key.to_owned()).collect() }
            }
            _ => NOT_IMPLEMENTED,
        })
    }

    /// `None` unless it is a put.
    pub fn bytes_put(&self) -> Option<u64> {
        if let Self::Put { object, .. } = self { Some(object.len) } else { None }
    }

    pub fn perform(self, bucket: &Bucket) -> io::Result<Answer> {
        let response = match self {
            Self::Put { key, object, only_if_absent } => {
                let serial = object.serial;
                if bucket.put(key, object, only_if_absent) {
                    describe(Response::default(), serial)?
                } else {
                    error(StatusCode::PRECONDITION_FAILED, "PreconditionFailed", "")
                }
            }
            Self::Get { key, range } => match bucket.get(&key) {
                Some(object) => return get(&object, range),
                None => error(StatusCode::NOT_FOUND, "NoSuchKey", ""),
            },
            Self::List { prefix, after, has_delimiter } => list(bucket, &prefix, &after, has_delimiter),
            Self::Delete { keys } => {
                keys.iter().for_each(|key| bucket.delete(key));
                let deleted = keys.iter().map(|key| format!("<Deleted><Key>{key}</Key></Deleted>"));
                Response::new(format!("<DeleteResult>{}</DeleteResult>", String::from_iter(deleted)).into())
            }
            Self::Refused { status, code } => error(status, code, ""),
        };
        Ok(Answer { response, bytes_got: 0 })
    }
}

async fn receive_object(mut body: Paced<Incoming>, mut object: Object) -> io::Result<Object> {
    let mut is_whole = false;
    while !is_whole {
        let (mut parts, mut bytes) = (Vec::new(), 0);
        while !is_whole && bytes < WRITE_BYTES {
            let frame = body.frame().await.transpose().map_err(io::Error::other)?;
            is_whole = frame.is_none();
            if let Some(part) = frame.and_then(|frame| frame.into_data().ok()) {
                bytes += part.len();
                parts.push(part);
            }
        }
        object = tokio::task::spawn_blocking(move || object.append(&parts).map(|()| object)).await??;
    }
    Ok(object)
}

/// Takes `bytes=FIRST-LAST` and `bytes=FIRST-`.
fn parse_range(text: &str) -> Option<Range<u64>> {
    let (first, last) = text.strip_prefix("bytes=")?.split_once('-')?;
    let last = if last.is_empty() { u64::MAX } else { last.parse().ok()? };
    Some(first.parse().ok()?..last.saturating_add(1))
}

fn get(object: &Object, range: Option<Range<u64>>) -> io::Result<Answer> {
    let served = range.as_ref().map_or(0..object.len, |range| range.start..range.end.min(object.len));
    if range.is_some() && served.is_empty() {
        return Ok(Answer { response: error(StatusCode::RANGE_NOT_SATISFIABLE, "InvalidRange", ""), bytes_got: 0 });
    }
    let mut response = describe(Response::new(object.read(served.clone())?.into()), object.serial)?;
    if range.is_some() {
        let text = format!("bytes {}-{}/{}", served.start, served.end - 1, object.len);
        response.headers_mut().insert(header::CONTENT_RANGE, text.parse().map_err(io::Error::other)?);
        *response.status_mut() = StatusCode::PARTIAL_CONTENT;
    }
    Ok(Answer { response, bytes_got: served.end - served.start })
}

fn describe(mut response: Response, serial: u64) -> io::Result<Response> {
    let headers = response.headers_mut();
    headers.insert(header::ETAG, format!("\"{serial}\"").parse().map_err(io::Error::other)?);
    headers.insert(header::LAST_MODIFIED, HeaderValue::from_static(MODIFIED_HTTP));
    Ok(response)
}

fn list(bucket: &Bucket, prefix: &str, after: &str, has_delimiter: bool) -> Response {
    let mut page = bucket.list(prefix, after, KEYS_PER_PAGE + 1);
    let is_truncated = page.len() > KEYS_PER_PAGE;
    page.truncate(KEYS_PER_PAGE);
    let mut xml = format!("<ListBucketResult><IsTruncated>{is_truncated}</IsTruncated>");
    let mut folders = BTreeSet::new();
    for (key, len) in &page {
        if let Some(slash) = key[prefix.len()..].find('/').filter(|_| has_delimiter) {
            folders.insert(&key[..=prefix.len() + slash]);
        } else {
            xml += &format!(
                "<Contents><Key>{key}</Key><Size>{len}</Size><LastModified>{MODIFIED_XML}</LastModified></Contents>"
            );
        }
    }
    xml.extend(folders.iter().map(|folder| format!("<CommonPrefixes><Prefix>{folder}</Prefix></CommonPrefixes>")));
    if let Some((last, _)) = page.last().filter(|_| is_truncated) {
        xml += &format!("<NextContinuationToken>{last}</NextContinuationToken>");
    }
    Response::new((xml + "</ListBucketResult>").into())
}

pub fn unavailable() -> Response {
    error(StatusCode::SERVICE_UNAVAILABLE, "ServiceUnavailable", "")
}

pub fn internal_error(cause: &impl Display) -> Response {
    error(StatusCode::INTERNAL_SERVER_ERROR, "InternalError", &cause.to_string())
}

fn error(status: StatusCode, code: &str, message: &str) -> Response {
    let mut response = Response::new(format!("<Error><Code>{code}</Code><Message>{message}</Message></Error>").into());
    *response.status_mut() = status;
    response
}
