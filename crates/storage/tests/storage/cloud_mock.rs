//! Mocks of Google Cloud Storage and Azure Blob Storage, written from their documentation. Objects are files.
//!
//! They check a bearer token, and no signature. Each obeys only its own cloud's header for a conditional put.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use hyper::{Method, Response, StatusCode};
use instep_storage::Store;
use instep_storage::bounded_listener::BoundedListener;
use percent_encoding::percent_decode_str;
use s3s::{HttpRequest, HttpResponse};

use crate::s3_server::{self, Failure};
use crate::store::s3_error as error;

const PAGE: usize = 200;
const DATE: &str = "Fri, 01 Jan 2027 00:00:00 GMT";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cloud {
    Google,
    Azure,
}

/// What becomes of a deleted object.
#[derive(Clone, Copy, PartialEq)]
pub enum Deleted {
    Freed,
    KeptForDays,
    KeptAsVersion,
    /// The bucket's settings may not be read.
    Unknown,
}

impl Cloud {
    /// Serves `root`, with one bucket called `bucket`.
    pub fn serve(self, root: &Path, deleted: Deleted) -> SocketAddr {
        std::fs::create_dir(root.join("bucket")).unwrap();
        let mock = Arc::new(Mutex::new(Mock { cloud: self, root: root.into(), deleted }));
        let listener = BoundedListener::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let answer = move |request| std::future::ready(mock.lock().unwrap().answer(&request));
        tokio::spawn(s3_server::serve(listener, answer));
        address
    }

    pub fn store(self, place: &str, address: SocketAddr) -> Store {
        self.store_with_token(place, address, "secret")
    }

    pub fn store_with_token(self, place: &str, address: SocketAddr, token: &str) -> Store {
        let google = format!("gs://{place}?google_base_url=http://{address}&google_bearer_token={token}");
        let azure = format!(
            "az://{place}?azure_storage_account_name=a&azure_storage_endpoint=http://{address}&azure_storage_token={token}"
        );
        Store::open(&self.pick(google, azure)).unwrap()
    }

    pub fn pick<T>(self, google: T, azure: T) -> T {
        if self == Self::Google { google } else { azure }
    }
}

struct Mock {
    cloud: Cloud,
    root: PathBuf,
    deleted: Deleted,
}

type Answer = Result<HttpResponse, Failure>;

fn header<'a>(request: &'a HttpRequest, name: &str) -> Option<&'a str> {
    request.headers().get(name).map(|value| value.to_str().unwrap())
}

impl Mock {
    fn answer(&self, request: &HttpRequest) -> Answer {
        if header(request, "authorization") != Some("Bearer secret") {
            return error(401, self.cloud.pick("AuthenticationRequired", "InvalidAuthenticationInfo"));
        }
        let body = request.body().bytes().unwrap_or_default();
        if request.uri().path() == "/batch/storage/v1" {
            return self.delete_batch(std::str::from_utf8(&body)?);
        }
        let (bucket, file) = self.locate(request.uri().path());
        match *request.method() {
            _ if !bucket.exists() => error(404, self.cloud.pick("NoSuchBucket", "ContainerNotFound")),
            Method::POST => self.delete_batch(std::str::from_utf8(&body)?),
            Method::GET if request.uri().path().starts_with("/storage/v1/") => self.settings(),
            Method::GET if file.is_dir() => self.list(&bucket, request.uri().query().unwrap()),
            Method::GET => self.get(&file, header(request, "range")),
            Method::PUT => self.put(&file, request, &body),
            _ if !file.exists() => error(404, self.cloud.pick("NoSuchKey", "BlobNotFound")),
            _ => {
                std::fs::remove_file(file)?;
                let is_permanent = (self.deleted != Deleted::KeptForDays).to_string();
                Ok(Response::builder()
                    .status(202)
                    .header("x-ms-delete-type-permanent", is_permanent)
                    .body(s3s::Body::empty())?)
            }
        }
    }

    /// The bucket's folder and the object's file, from a path of Azure's API or of either of Google's.
    fn locate(&self, path: &str) -> (PathBuf, PathBuf) {
        let path = path.strip_prefix("/storage/v1/b").map_or(path.into(), |rest| rest.replacen("/o/", "/", 1));
        let path = percent_decode_str(&path[1..]).decode_utf8().unwrap();
        (self.root.join(path.split('/').next().unwrap()), self.root.join(&*path))
    }

    fn put(&self, file: &Path, request: &HttpRequest, body: &[u8]) -> Answer {
        let (name, value) = self.cloud.pick(("x-goog-if-generation-match", "0"), ("if-none-match", "*"));
        if header(request, name) == Some(value) && file.exists() {
            return self.cloud.pick(error(412, "PreconditionFailed"), error(409, "BlobAlreadyExists"));
        }
        std::fs::create_dir_all(file.parent().unwrap())?;
        std::fs::write(file, body)?;
        let response = Response::builder().status(self.cloud.pick(200, 201)).header("etag", "\"1\"");
        let response = match (self.cloud, self.deleted) {
            (Cloud::Google, _) => response.header("x-goog-generation", "1"),
            (Cloud::Azure, Deleted::KeptAsVersion) => response.header("x-ms-version-id", "2027-01-01T00:00:00Z"),
            (Cloud::Azure, _) => response,
        };
        Ok(response.body(s3s::Body::empty())?)
    }

    fn get(&self, file: &Path, range: Option<&str>) -> Answer {
        let Ok(bytes) = std::fs::read(file) else { return error(404, self.cloud.pick("NoSuchKey", "BlobNotFound")) };
        let response = Response::builder().header("etag", "\"1\"").header("last-modified", DATE);
        let Some(range) = range else { return Ok(response.body(bytes.into())?) };
        let (first, last) = range.trim_start_matches("bytes=").split_once('-').unwrap();
        let (first, end) = (first.parse::<usize>()?, bytes.len().min(last.parse::<usize>()? + 1));
        if first >= end {
            return error(416, "InvalidRange");
        }
        let response =
            response.status(206).header("content-range", format!("bytes {first}-{}/{}", end - 1, bytes.len()));
        Ok(response.body(bytes[first..end].to_vec().into())?)
    }

    fn list(&self, bucket: &Path, query: &str) -> Answer {
        let query: BTreeMap<_, _> = url::form_urlencoded::parse(query.as_bytes()).into_owned().collect();
        let (prefix, after) = (&query["prefix"], query.get(self.cloud.pick("continuation-token", "marker")));
        let files = std::fs::read_dir(bucket.join(prefix)).into_iter().flatten().flatten();
        let sized = files.map(|it| (format!("{prefix}{}", it.file_name().display()), it.metadata().unwrap().len()));
        let rest: BTreeMap<_, _> = sized.filter(|(name, _)| Some(name) > after).collect();
        let row = |(name, size)| {
            let google = format!(
                "<Contents><Key>{name}</Key><LastModified>2027-01-01T00:00:00Z</LastModified><Size>{size}</Size></Contents>"
            );
            let azure = format!(
                "<Blob><Name>{name}</Name><Properties><Last-Modified>{DATE}</Last-Modified>\
                 <Content-Length>{size}</Content-Length><Content-Type>a/b</Content-Type></Properties></Blob>"
            );
            self.cloud.pick(google, azure)
        };
        let rows: String = rest.iter().take(PAGE).map(row).collect();
        let tag = self.cloud.pick("NextContinuationToken", "NextMarker");
        let next = rest.keys().nth(PAGE - 1).map(|last| format!("<{tag}>{last}</{tag}>")).unwrap_or_default();
        let google = format!("<ListBucketResult>{rows}{next}</ListBucketResult>");
        let azure = format!("<EnumerationResults><Blobs>{rows}</Blobs>{next}</EnumerationResults>");
        Ok(Response::new(self.cloud.pick(google, azure).into()))
    }

    fn delete_batch(&self, body: &str) -> Answer {
        let ids =
            body.lines().filter_map(|line| line.split_once(": ").filter(|it| it.0.eq_ignore_ascii_case("content-id")));
        let paths = body.lines().filter_map(|line| line.strip_prefix("DELETE ")?.split([' ', '?']).next());
        let mut parts = String::new();
        for ((_, id), path) in ids.zip(paths) {
            let status =
                if std::fs::remove_file(self.locate(path).1).is_ok() { self.cloud.pick(204, 202) } else { 404 };
            let (id, status) = (id.replacen('<', "<response-", 1), StatusCode::from_u16(status)?);
            parts += &format!(
                "--b\r\nContent-Type: application/http\r\nContent-ID: {id}\r\n\r\nHTTP/1.1 {status}\r\nContent-Length: 0\r\n\r\n\r\n"
            );
        }
        let response = Response::builder().header("content-type", "multipart/mixed; boundary=b");
        Ok(response.status(self.cloud.pick(200, 202)).body((parts + "--b--\r\n").into())?)
    }

    fn settings(&self) -> Answer {
        let (seconds, is_versioned) = match self.deleted {
            Deleted::Freed => (0, false),
            Deleted::KeptForDays => (604_800, false),
            Deleted::KeptAsVersion => (0, true),
            Deleted::Unknown => return error(403, "forbidden"),
        };
        let settings = serde_json::json!({
            "softDeletePolicy": { "retentionDurationSeconds": seconds.to_string() },
            "versioning": { "enabled": is_versioned },
        });
        Ok(Response::new(settings.to_string().into()))
    }
}
