//! A real S3 server (s3s-fs) for the tests that run whole jobs: `s3_server HOST:PORT DIR`.
//!
//! Each folder of DIR is a bucket. The key is `id` and its secret is `secret`. Nothing is synced.

mod server;

use std::sync::Arc;

use instep_storage::bounded_listener::BoundedListener;
use server::{Failure, Server};

#[tokio::main]
async fn main() -> Result<(), Failure> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [address, root] = &arguments[..] else { return Err("usage: s3_server HOST:PORT DIR".into()) };
    let address = tokio::net::lookup_host(address).await?.next().ok_or("the host has no address")?;
    let server = Arc::new(Server::new(root.as_ref())?);
    server::serve(BoundedListener::bind(address)?, move |request| server.clone().answer(request)).await
}
